//! Memory limits that include the kernel page cache, with cgroup v1 or v2.
//!
//! Each server gets a child of the cgroup that this process is in, so it stays under any limit
//! that applies to this process. Dropping the set removes the children.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

const MOUNT_POINT: &str = "/sys/fs/cgroup";

/// The control files of one cgroup version.
#[derive(Debug, PartialEq, Eq)]
struct ControlFiles {
    limit: &'static str,
    /// Set to 0, this keeps the cgroup out of swap.
    swap: &'static str,
    peak: &'static str,
    /// Has a line `oom_kill COUNT`.
    events: &'static str,
}

const VERSION_1: ControlFiles = ControlFiles {
    limit: "memory.limit_in_bytes",
    swap: "memory.swappiness",
    peak: "memory.max_usage_in_bytes",
    events: "memory.oom_control",
};

const VERSION_2: ControlFiles = ControlFiles {
    limit: "memory.max",
    swap: "memory.swap.max",
    peak: "memory.peak",
    events: "memory.events",
};

/// One memory cgroup per server.
pub(crate) struct MemoryCgroups {
    files: &'static ControlFiles,
    parent: PathBuf,
    children: Vec<PathBuf>,
    /// Version 2 gives limits only to the children of a cgroup without processes, so this process
    /// moves into a child of its own until the run ends.
    runner_cgroup: Option<PathBuf>,
}

impl MemoryCgroups {
    pub fn create(name_prefix: &str, count: usize, limit_bytes: u64) -> io::Result<Self> {
        let (files, parent) = parse_membership(&fs::read_to_string("/proc/self/cgroup")?)
            .ok_or_else(|| io::Error::other("/proc/self/cgroup lists no memory controller"))?;
        let mut cgroups = Self { files, parent, children: Vec::new(), runner_cgroup: None };
        if *files == VERSION_2 && cgroups.write_subtree_control("+memory").is_err() {
            let runner_cgroup = cgroups.create_child(&format!("{name_prefix}-runner"))?;
            join_cgroup(cgroups.runner_cgroup.insert(runner_cgroup))?;
            cgroups.write_subtree_control("+memory")?;
        }
        for index in 0..count {
            let child = cgroups.create_child(&format!("{name_prefix}-server-{index}"))?;
            cgroups.children.push(child.clone());
            write_control_file(&child.join(files.limit), &limit_bytes.to_string())?;
            // The file is absent if the kernel has no swap accounting.
            let _ = write_control_file(&child.join(files.swap), "0");
        }
        Ok(cgroups)
    }

    pub fn get_directory(&self, index: usize) -> &Path {
        &self.children[index]
    }

    pub fn read_peak_bytes(&self, index: usize) -> Option<u64> {
        fs::read_to_string(self.children[index].join(self.files.peak)).ok()?.trim().parse().ok()
    }

    pub fn read_oom_kill_count(&self, index: usize) -> Option<u64> {
        let text = fs::read_to_string(self.children[index].join(self.files.events)).ok()?;
        text.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
    }

    fn create_child(&self, name: &str) -> io::Result<PathBuf> {
        let path = self.parent.join(name);
        fs::create_dir(&path).map_err(|error| add_path(error, &path))?;
        Ok(path)
    }

    fn write_subtree_control(&self, change: &str) -> io::Result<()> {
        write_control_file(&self.parent.join("cgroup.subtree_control"), change)
    }
}

impl Drop for MemoryCgroups {
    fn drop(&mut self) {
        for child in &self.children {
            let _ = fs::remove_dir(child);
        }
        if let Some(runner_cgroup) = &self.runner_cgroup {
            let _ = self.write_subtree_control("-memory");
            let _ = join_cgroup(&self.parent).and_then(|()| fs::remove_dir(runner_cgroup));
        }
    }
}

/// Finds the memory cgroup in the content of `/proc/self/cgroup`. A hybrid system lists both
/// versions, and then the memory controller belongs to version 1.
fn parse_membership(text: &str) -> Option<(&'static ControlFiles, PathBuf)> {
    let find_directory = |controllers: &str| {
        let path = text.lines().find_map(|line| {
            let (line_controllers, path) = line.split_once(':')?.1.split_once(':')?;
            (line_controllers == controllers).then_some(path)
        })?;
        Some(Path::new(MOUNT_POINT).join(controllers).join(path.trim_start_matches('/')))
    };
    let version_1 = find_directory("memory").map(|directory| (&VERSION_1, directory));
    version_1.or_else(|| find_directory("").map(|directory| (&VERSION_2, directory)))
}

pub(super) fn join_cgroup(directory: &Path) -> io::Result<()> {
    write_control_file(&directory.join("cgroup.procs"), "0")
}

fn write_control_file(path: &Path, value: &str) -> io::Result<()> {
    let file = File::options().write(true).open(path);
    file.and_then(|mut file| io::Write::write_all(&mut file, value.as_bytes()))
        .map_err(|error| add_path(error, path))
}

fn add_path(error: io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn membership_selects_the_version_that_has_the_memory_controller() {
        let hybrid = parse_membership("4:memory:/jobs/7\n1:cpu:/\n0::/\n");
        assert_eq!(hybrid, Some((&VERSION_1, "/sys/fs/cgroup/memory/jobs/7".into())));
        let unified = parse_membership("0::/user.slice/run.scope\n");
        assert_eq!(unified, Some((&VERSION_2, "/sys/fs/cgroup/user.slice/run.scope".into())));
        assert_eq!(parse_membership("1:cpu:/\n"), None);
    }
}
