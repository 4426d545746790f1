//! The resource use of a process and of a directory, as the kernel reports it.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

/// Counters since the start of a process, and its current resident size.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ProcessUsage {
    pub cpu_s: f64,
    pub resident_bytes: u64,
    pub disk_read_bytes: u64,
    pub disk_written_bytes: u64,
    pub descriptor_count: usize,
}

/// Returns `None` if the process has exited.
pub(crate) fn read_process_usage(pid: u32) -> Option<ProcessUsage> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // proc(5) numbers the fields from 1. The second is the command name, in parentheses.
    let fields: Vec<&str> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let get_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    let get_io_counter = |name| io.lines().find_map(|line| line.strip_prefix(name)?.parse().ok());
    let tick_count = get_field(14)? + get_field(15)?;
    Some(ProcessUsage {
        cpu_s: tick_count as f64 / rustix::param::clock_ticks_per_second() as f64,
        resident_bytes: get_field(24)? * rustix::param::page_size() as u64,
        disk_read_bytes: get_io_counter("read_bytes: ").unwrap_or(0),
        disk_written_bytes: get_io_counter("write_bytes: ").unwrap_or(0),
        descriptor_count: fs::read_dir(format!("/proc/{pid}/fd")).map_or(0, Iterator::count),
    })
}

/// Returns the space that a directory tree occupies. Hard links to one file count once, and files
/// that are removed during the walk do not count.
pub(crate) fn measure_directory(directory: &Path) -> u64 {
    let entries = walkdir::WalkDir::new(directory).into_iter();
    let mut seen_inodes = std::collections::HashSet::new();
    entries
        .filter_map(|entry| entry.ok()?.metadata().ok())
        .filter(|metadata| seen_inodes.insert(metadata.ino()))
        .map(|metadata| metadata.blocks() * 512)
        .sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hard_link_adds_no_space() {
        let directory = tempfile::tempdir().unwrap();
        let content: Vec<u8> = rand::random_iter().take(1 << 20).collect();
        fs::write(directory.path().join("a"), content).unwrap();
        fs::hard_link(directory.path().join("a"), directory.path().join("b")).unwrap();
        assert!((1 << 20..2 << 20).contains(&measure_directory(directory.path())));
    }

    #[test]
    fn this_process_has_memory_and_descriptors() {
        let usage = read_process_usage(std::process::id()).unwrap();
        assert!(usage.resident_bytes > 100_000 && usage.descriptor_count >= 3, "{usage:?}");
    }
}
