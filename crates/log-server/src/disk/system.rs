//! A directory of the local file system, written with direct I/O where that is supported.

use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    thread,
};

use async_trait::async_trait;
use bytes::Bytes;
use pagestore_node::claim_directory;
use pagestore_platform::disable_copy_on_write;
use parking_lot::Mutex;
use rustix::{
    fs::{Advice, OFlags, fadvise, fcntl_setfl},
    io::Errno,
};
use tokio::sync::oneshot;

use super::JournalDisk;
use crate::format::{BLOCK_BYTES, STATE_FILE_NAMES};

/// A larger background write would delay the batches that queue behind it in the device.
const BACKGROUND_WRITE_BYTES: usize = 128 << 10;

/// A [`JournalDisk`] in a directory that this process has locked exclusively.
pub struct SystemJournalDisk {
    directory: PathBuf,
    /// The file that received the last batch, and its name.
    active_file: Mutex<Option<(String, BlockWriter)>>,
    _directory_lock: File,
}

impl SystemJournalDisk {
    /// Creates `directory` if necessary and locks it.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let directory = std::path::absolute(directory)?;
        claim_directory(&directory, "log-server", |path| {
            path.join(STATE_FILE_NAMES[0]).try_exists()
        })?;
        let directory_lock = File::open(&directory)?;
        directory_lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                io::Error::new(ErrorKind::ResourceBusy, "it is locked by another process")
            }
            TryLockError::Error(error) => error,
        })?;
        disable_copy_on_write(&directory_lock);
        // A process that was killed may have created a file without syncing its directory entry.
        directory_lock.sync_all()?;
        Ok(Self { directory, active_file: Mutex::default(), _directory_lock: directory_lock })
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        name: &str,
        operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let path = self.directory.join(name);
        // Tokio's blocking pool would panic if no thread can be created.
        let (sender, receiver) = oneshot::channel();
        thread::Builder::new()
            .name("disk".to_owned())
            .spawn(move || sender.send(operation(&path)))?;
        receiver.await.map_err(io::Error::other)?
    }
}

#[async_trait]
impl JournalDisk for SystemJournalDisk {
    async fn list_files(&self) -> io::Result<Vec<String>> {
        self.run_blocking("", |directory| {
            (fs::read_dir(directory)?)
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect()
        })
        .await
    }

    async fn read_file(&self, name: &str) -> io::Result<Bytes> {
        self.run_blocking(name, |path| {
            let (mut file, mut content) = (File::open(path)?, Vec::new());
            file.read_to_end(&mut content)?;
            // Each later direct write would have to invalidate cached pages.
            let _ = fadvise(&file, 0, None, Advice::DontNeed);
            Ok(content.into())
        })
        .await
    }

    async fn write_file(&self, name: &str, content: Bytes) -> io::Result<()> {
        let directory = self.directory.clone();
        self.run_blocking(name, move |path| {
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            // The entry is synced first, so that a file with content always has a durable name.
            if file.metadata()?.len() == 0 {
                File::open(directory)?.sync_all()?;
            }
            let mut writer = BlockWriter::new(file)?;
            for (index, chunk) in content.chunks(BACKGROUND_WRITE_BYTES).enumerate() {
                writer.write_blocks(index * BACKGROUND_WRITE_BYTES, chunk)?;
            }
            writer.file.sync_data()
        })
        .await
    }

    async fn write_batch(&self, name: &str, offset: usize, content: &[u8]) -> io::Result<()> {
        let mut active_file = self.active_file.lock();
        // At offset 0, the name may belong to a new file.
        let (_, writer) = match active_file.take().filter(|(open, _)| open == name && offset > 0) {
            Some(open_file) => active_file.insert(open_file),
            None => {
                let file = File::options().write(true).open(self.directory.join(name))?;
                active_file.insert((name.to_owned(), BlockWriter::new(file)?))
            }
        };
        writer.write_blocks(offset, content)?;
        writer.file.sync_data()
    }

    async fn remove_file(&self, name: &str) -> io::Result<()> {
        self.run_blocking(name, |path| fs::remove_file(path)).await
    }
}

/// Writes whole blocks from aligned memory, as direct I/O requires.
struct BlockWriter {
    file: File,
    buffer: Vec<u8>,
}

impl BlockWriter {
    fn new(file: File) -> io::Result<Self> {
        match fcntl_setfl(&file, OFlags::DIRECT) {
            // A file system without direct I/O is slower, but equally durable.
            Ok(()) | Err(Errno::INVAL) => Ok(Self { file, buffer: Vec::new() }),
            Err(error) => Err(error.into()),
        }
    }

    fn write_blocks(&mut self, offset: usize, content: &[u8]) -> io::Result<()> {
        let padded_length = content.len().next_multiple_of(BLOCK_BYTES);
        self.buffer.clear();
        self.buffer.reserve(padded_length + BLOCK_BYTES);
        let start = self.buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        self.buffer.resize(start, 0);
        self.buffer.extend_from_slice(content);
        self.buffer.resize(start + padded_length, 0);
        self.file.write_all_at(&self.buffer[start..], offset as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn batch_overwrites_only_its_blocks() {
        let directory = tempfile::tempdir().unwrap();
        let disk = SystemJournalDisk::open(&directory.path().join("a/b")).unwrap();
        disk.write_file("file", vec![1; 3 * BLOCK_BYTES].into()).await.unwrap();
        disk.write_batch("file", BLOCK_BYTES, &[2; 96]).await.unwrap();
        let expected = [&[1; BLOCK_BYTES][..], &[2; 96], &[0; 4000], &[1; BLOCK_BYTES]].concat();
        assert!(disk.read_file("file").await.unwrap() == expected);
        assert!(disk.list_files().await.unwrap().contains(&"file".to_owned()));
    }

    #[test]
    fn directory_is_locked() {
        let directory = tempfile::tempdir().unwrap();
        let _disk = SystemJournalDisk::open(directory.path()).unwrap();
        let error = SystemJournalDisk::open(directory.path()).err().unwrap();
        assert_eq!(error.kind(), ErrorKind::ResourceBusy);
    }
}
