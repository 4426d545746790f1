//! Proves that the last process with this data directory has exited, so that nothing waits for its lease.
//!
//! A server holds the lock of its directory for as long as it can read a page. Whoever holds the same lock
//! later has that proof. A copy of the directory, or one that another machine has mounted, can have another
//! lock, so the record names the kernel and the inode. Without a matching record, calls only wait longer.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

use pagestore_types::LogId;

const FILE_NAME: &str = "last-process";

fn describe_lock(directory: &Path) -> io::Result<String> {
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let metadata = fs::metadata(directory)?;
    Ok(format!(" {} {} {}\n", boot_id.trim(), metadata.dev(), metadata.ino()))
}

/// The caller must hold the lock of `directory`.
pub(super) fn read_log_id(directory: &Path) -> Option<LogId> {
    let record = fs::read_to_string(directory.join(FILE_NAME)).ok()?;
    record.strip_suffix(&describe_lock(directory).ok()?)?.parse().ok()
}

/// The caller must hold the lock of `directory`. The record is void after a reboot, so it needs no fsync.
pub(super) fn store_log_id(directory: &Path, log_id: LogId) {
    let write_record = |lock| fs::write(directory.join(FILE_NAME), format!("{log_id}{lock}"));
    // A full cache disk must not stop the server.
    if let Err(error) = describe_lock(directory).and_then(write_record) {
        tracing::warn!(%error, "cannot record the log id in data_dir");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_complete_record_of_the_same_directory_and_kernel_names_a_log() {
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        assert_eq!(read_log_id(original.path()), None);
        store_log_id(original.path(), LogId(7));
        assert_eq!(read_log_id(original.path()), Some(LogId(7)));

        let path = original.path().join(FILE_NAME);
        fs::copy(&path, copy.path().join(FILE_NAME)).unwrap();
        assert_eq!(read_log_id(copy.path()), None);
        let record = fs::read_to_string(&path).unwrap();
        let other_kernel = record.replacen('-', "0", 1);
        for content in (0..record.len()).map(|length| &record[..length]).chain([&*other_kernel]) {
            fs::write(&path, content).unwrap();
            assert_eq!(read_log_id(original.path()), None, "{content:?}");
        }
    }
}
