//! The files of a cluster directory.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};

use crate::ClusterError;

/// Replaces the file at `path` atomically and durably. Only its owner can read it.
pub fn write_private_file(path: &Path, content: &[u8]) -> Result<(), ClusterError> {
    let write_file = || {
        let path = std::path::absolute(path)?;
        // A temporary file is created with mode 0600.
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(path).map(drop).map_err(io::Error::from)
    };
    write_file().map_err(ClusterError::for_file("write", path))
}

pub(crate) fn write_json_file(path: &Path, value: &impl Serialize) -> Result<(), ClusterError> {
    let text = serde_json::to_string_pretty(value)
        .map_err(|error| ClusterError::for_file("encode", path)(error.into()))?;
    write_private_file(path, (text + "\n").as_bytes())
}

pub(crate) fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, ClusterError> {
    ignore_not_found(fs::read(path).and_then(|content| Ok(serde_json::from_slice(&content)?)))
        .map_err(ClusterError::for_file("read", path))
}

pub(crate) fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Creates a directory with its parents and returns its absolute path.
pub(crate) fn create_directory(path: &Path) -> Result<PathBuf, ClusterError> {
    fs::create_dir_all(path)
        .and_then(|()| std::path::absolute(path))
        .map_err(ClusterError::for_file("create the directory", path))
}

/// Excludes other launchers from a directory until it is dropped.
pub(crate) struct DirectoryLock(File);

impl Drop for DirectoryLock {
    /// Closing is not enough, because a child that is being spawned shares the file until `exec`.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

pub(crate) fn lock_directory(directory: &Path) -> Result<DirectoryLock, ClusterError> {
    let path = directory.join("cluster.lock");
    let file = File::create(&path).map_err(ClusterError::for_file("create", &path))?;
    match file.try_lock() {
        Ok(()) => Ok(DirectoryLock(file)),
        Err(TryLockError::WouldBlock) => Err(ClusterError::DirectoryInUse(directory.to_owned())),
        Err(TryLockError::Error(cause)) => Err(ClusterError::for_file("lock", path)(cause)),
    }
}
