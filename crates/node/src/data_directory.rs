//! The ownership of data directories.
//!
//! A process deletes and overwrites files in its data directory, so it uses only a directory that
//! was created for its role. The role is the name of an empty marker file, whose creation is atomic.

use std::{
    fs::{self, DirBuilder, DirEntry, File},
    io::{self, ErrorKind},
    os::unix::fs::DirBuilderExt,
    path::Path,
};

/// The directory that `mkfs` creates at the root of a file system.
const MOUNT_POINT_ENTRY: &str = "lost+found";

/// Durably creates `directory` if necessary, and marks it as the data directory of `role`.
///
/// Without the marker of `role`, a directory must be empty, or `has_unmarked_layout` must recognize
/// it as one that release 0.1.0 created. Otherwise the call changes nothing and fails with
/// [`ErrorKind::DirectoryNotEmpty`].
pub fn claim_directory(
    directory: &Path,
    role: &str,
    has_unmarked_layout: impl FnOnce(&Path) -> io::Result<bool>,
) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let created_count = count_missing_directories(&directory);
    DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
    let marker_path = directory.join(format!("pagestore-{role}.marker"));
    if marker_path.try_exists()? {
        return Ok(());
    }
    let entries = list_directory_entries(&directory)?.unwrap_or_default();
    if let Some(name) = entries.iter().map(DirEntry::file_name).min()
        && !has_unmarked_layout(&directory)?
    {
        let message = format!(
            "it contains {name:?} and was not created by `pagestore {role}`; use a new or empty \
             directory"
        );
        return Err(io::Error::new(ErrorKind::DirectoryNotEmpty, message));
    }
    File::create(marker_path)?.sync_all()?;
    directory.ancestors().take(created_count + 1).try_for_each(|path| File::open(path)?.sync_all())
}

/// Counts `directory` and its ancestors that do not exist. The parent of each needs an fsync.
fn count_missing_directories(directory: &Path) -> usize {
    directory.ancestors().take_while(|ancestor| !ancestor.exists()).count()
}

/// Lists `directory` without `lost+found`. Returns `None` if it is missing or is not a directory.
pub fn list_directory_entries(directory: &Path) -> io::Result<Option<Vec<DirEntry>>> {
    if !directory.is_dir() {
        return Ok(None);
    }
    let mut entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    entries.retain(|entry| entry.file_name() != MOUNT_POINT_ENTRY);
    Ok(Some(entries))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claimed_directory_accepts_only_its_role() {
        let directory = tempfile::tempdir().unwrap();
        let claim_for_role = |role| claim_directory(directory.path(), role, |_| Ok(false));
        fs::create_dir(directory.path().join(MOUNT_POINT_ENTRY)).unwrap();
        claim_for_role("server").unwrap();
        fs::write(directory.path().join("file"), "content").unwrap();
        claim_for_role("server").unwrap();
        assert_eq!(claim_for_role("dev").unwrap_err().kind(), ErrorKind::DirectoryNotEmpty);
    }

    #[test]
    fn unmarked_directory_is_claimed_only_if_its_layout_is_recognized() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("file"), "content").unwrap();
        let results = [false, false, true, false].map(|is_recognized| {
            claim_directory(directory.path(), "server", |_| Ok(is_recognized)).is_ok()
        });
        assert_eq!(results, [false, false, true, true]);
    }

    #[test]
    fn every_directory_to_create_is_counted() {
        let directory = tempfile::tempdir().unwrap();
        for (path, expected) in [("", 0), ("a", 1), ("a/b", 2)] {
            assert_eq!(count_missing_directories(&directory.path().join(path)), expected);
        }
    }
}
