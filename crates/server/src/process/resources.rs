//! The default memory and disk limits, derived from the machine and the process's cgroups.

use std::{fs, io, path::Path};

use rustix::fs::FsWord;

pub(super) struct AvailableMemory {
    pub physical_bytes: u64,
    /// The lowest cgroup limit on this process, if it is below `physical_bytes`.
    pub cgroup_bytes: Option<u64>,
}

/// Returns the memory limit of a server that is given none: the limit of its cgroup, or else half
/// of physical memory.
pub fn get_default_memory_limit() -> u64 {
    let memory = get_available_memory();
    memory.cgroup_bytes.unwrap_or(memory.physical_bytes / 2)
}

pub(super) fn get_available_memory() -> AvailableMemory {
    let information = rustix::system::sysinfo();
    let physical_bytes = information.totalram * u64::from(information.mem_unit);
    let membership = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroup_bytes = find_cgroup_memory_limit(Path::new("/sys/fs/cgroup"), &membership);
    AvailableMemory { physical_bytes, cgroup_bytes: cgroup_bytes.filter(|&it| it < physical_bytes) }
}

/// Returns the lowest memory limit of the cgroups in `membership` (the content of
/// `/proc/self/cgroup`) and of their ancestors, in version 1 or 2. `memory.high` counts, because
/// the kernel throttles a process above it.
fn find_cgroup_memory_limit(mount_point: &Path, membership: &str) -> Option<u64> {
    let hierarchies = membership.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        match controllers {
            "" => Some((mount_point.to_owned(), path, &["memory.max", "memory.high"][..])),
            "memory" => Some((mount_point.join("memory"), path, &["memory.limit_in_bytes"][..])),
            _ => None,
        }
    });
    let limit_files = hierarchies.flat_map(|(root, path, file_names)| {
        let directories = Path::new(path).ancestors().map(move |cgroup| root.join(cgroup));
        directories
            .flat_map(move |directory| file_names.iter().map(move |name| directory.join(name)))
    });
    limit_files.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok()).min()
}

/// Returns the free space of the file system plus the size of the files in `directory`. The sum
/// does not shrink when a server restarts with a full cache.
pub(super) fn get_available_disk_bytes(directory: &Path) -> io::Result<u64> {
    let statistics = rustix::fs::statvfs(directory)?;
    // ramfs has no size, and neither has a tmpfs with `size=0`.
    if statistics.f_blocks == 0 && is_in_memory(directory)? {
        return Ok(get_available_memory().physical_bytes);
    }
    Ok(statistics.f_bavail * statistics.f_frsize + sum_file_bytes(directory)?)
}

/// Returns whether the files in `directory` occupy memory, for which the kernel charges their writer.
pub(super) fn is_in_memory(directory: &Path) -> io::Result<bool> {
    const TMPFS_MAGIC: FsWord = 0x0102_1994;
    const RAMFS_MAGIC: FsWord = 0x8584_58f6_u32 as FsWord;
    Ok([TMPFS_MAGIC, RAMFS_MAGIC].contains(&rustix::fs::statfs(directory)?.f_type))
}

fn sum_file_bytes(directory: &Path) -> io::Result<u64> {
    let sizes = fs::read_dir(directory)?.map(|entry| {
        let entry = entry?;
        let metadata = entry.metadata()?;
        // An unreadable directory, such as `lost+found`, is not part of the cache.
        Ok(if metadata.is_dir() {
            sum_file_bytes(&entry.path()).unwrap_or(0)
        } else {
            metadata.len()
        })
    });
    sizes.sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_limit_of_any_ancestor_applies() {
        let root = tempfile::tempdir().unwrap();
        let files = [
            ("a/memory.max", "2000\n"),
            ("a/b/memory.max", "max\n"),
            ("a/b/c/memory.max", "3000\n"),
            ("e/memory.max", "3000\n"),
            ("e/memory.high", "2500\n"),
            ("memory/d/memory.limit_in_bytes", "1000\n"),
        ];
        for (name, content) in files {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
        assert_eq!(find_cgroup_memory_limit(root.path(), "0::/a/b/c\n"), Some(2000));
        assert_eq!(find_cgroup_memory_limit(root.path(), "5:cpu:/a\n4:memory:/d\n"), Some(1000));
        assert_eq!(find_cgroup_memory_limit(root.path(), "0::/e\n"), Some(2500));
        assert_eq!(find_cgroup_memory_limit(root.path(), "0::/\n"), None);
    }
}
