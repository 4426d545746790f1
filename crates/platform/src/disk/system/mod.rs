//! A directory of the local file system.
//!
//! Invariant: an operation's guard is owned by the blocking closure or the io_uring driver that
//! makes its system calls, never by the future that awaits them.

mod file;
mod read;
mod ring;
mod write;

use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;

use self::{
    file::{SystemFile, detect_direct_alignment},
    write::WriteMode,
};
use super::{DirectoryEntry, Disk, DiskFile, OperationGuard, validate_path};

/// Files written with `O_DIRECT` are padded to a multiple of this, the largest supported alignment.
const MAX_ALIGNMENT: usize = 4096;
const MAX_UNLINKED_FILE_COUNT: usize = 128;
const SHRINK_STEP_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskOptions {
    /// Bypass the page cache, if the file system supports `O_DIRECT`.
    pub direct_io: bool,
    /// Read through io_uring on single-threaded runtimes, if the kernel permits it.
    pub io_uring: bool,
}

impl Default for DiskOptions {
    fn default() -> Self {
        Self { direct_io: true, io_uring: true }
    }
}

/// A [`Disk`] in a directory that this process has locked exclusively.
pub struct SystemDisk {
    root: PathBuf,
    /// The alignment that `O_DIRECT` requires, or `None` for buffered I/O.
    direct_alignment: Option<usize>,
    uses_io_uring: bool,
    /// Lets one removed file at a time release its blocks.
    shrink_lock: tokio::sync::Mutex<()>,
    /// Bounds the descriptors of the unlinked files that wait for `shrink_lock`.
    shrink_permits: tokio::sync::Semaphore,
    _root_lock: File,
}

impl SystemDisk {
    /// Creates `root` if necessary and locks it. Fails with `ResourceBusy` if it is already locked.
    pub fn open(root: impl Into<PathBuf>, options: DiskOptions) -> io::Result<Self> {
        let root = root.into();
        fs::create_dir_all(&root)?;
        let root_lock = File::open(&root)?;
        root_lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::new(
                ErrorKind::ResourceBusy,
                format!("directory {} is locked by another process", root.display()),
            ),
            TryLockError::Error(error) => error,
        })?;
        let direct_alignment =
            if options.direct_io { detect_direct_alignment(&root)? } else { None };
        let uses_io_uring = options.io_uring && ring::is_supported();
        let disk = Self {
            root,
            direct_alignment,
            uses_io_uring,
            shrink_lock: Default::default(),
            shrink_permits: tokio::sync::Semaphore::new(MAX_UNLINKED_FILE_COUNT),
            _root_lock: root_lock,
        };
        if disk.get_options() != options {
            let effective = disk.get_options();
            tracing::warn!(requested = ?options, ?effective, "some disk options are unsupported");
        }
        Ok(disk)
    }

    /// Returns the options in effect, without those that the system does not support.
    pub fn get_options(&self) -> DiskOptions {
        DiskOptions { direct_io: self.direct_alignment.is_some(), io_uring: self.uses_io_uring }
    }

    async fn write_content(
        &self,
        path: &Path,
        content: Vec<Bytes>,
        mode: WriteMode,
        guard: OperationGuard,
    ) -> io::Result<()> {
        let path = self.resolve_path(path)?;
        let is_direct = self.direct_alignment.is_some();
        let caller = Arc::new(());
        let weak_caller = Arc::downgrade(&caller);
        let is_cancelled = move || weak_caller.strong_count() == 0;
        run_blocking(guard, move || {
            write::write_file(&path, &content, mode, is_direct, is_cancelled)
        })
        .await
    }

    fn resolve_path(&self, path: &Path) -> io::Result<PathBuf> {
        validate_path(path)?;
        Ok(self.root.join(path))
    }
}

/// Releases the blocks of `file` down to `min_length`, a megabyte at a time. On a file system that
/// is mounted with `discard`, releasing many at once stalls the device for tens of milliseconds.
pub fn shrink_file_gradually(file: &File, min_length: u64) -> io::Result<()> {
    let mut length = file.metadata()?.len();
    while length > min_length {
        length = length.saturating_sub(SHRINK_STEP_BYTES).max(min_length);
        file.set_len(length)?;
    }
    Ok(())
}

fn shrink_unlinked_file(file: &File) -> io::Result<()> {
    match file.metadata()?.nlink() {
        0 => shrink_file_gradually(file, SHRINK_STEP_BYTES),
        _ => Ok(()),
    }
}

/// Runs `operation` on the blocking pool of the current runtime and drops `guard` afterwards.
async fn run_blocking<T: Send + 'static>(
    guard: OperationGuard,
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(move || {
        let _guard = guard;
        operation()
    })
    .await?
}

#[async_trait]
impl Disk for SystemDisk {
    async fn write_file(
        &self,
        path: &Path,
        content: Vec<Bytes>,
        guard: OperationGuard,
    ) -> io::Result<()> {
        self.write_content(path, content, WriteMode::Create, guard).await
    }

    async fn overwrite_file(
        &self,
        path: &Path,
        content: Vec<Bytes>,
        guard: OperationGuard,
    ) -> io::Result<()> {
        self.write_content(path, content, WriteMode::Overwrite, guard).await
    }

    async fn open_file(&self, path: &Path, guard: OperationGuard) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.resolve_path(path)?;
        let (direct_alignment, uses_io_uring) = (self.direct_alignment, self.uses_io_uring);
        let open = move || SystemFile::open(&path, direct_alignment, uses_io_uring);
        Ok(Arc::new(run_blocking(guard, open).await?))
    }

    async fn rename(&self, from: &Path, to: &Path, guard: OperationGuard) -> io::Result<()> {
        let (from, to) = (self.resolve_path(from)?, self.resolve_path(to)?);
        run_blocking(guard, move || fs::rename(from, to)).await
    }

    async fn remove_file(&self, path: &Path, guard: OperationGuard) -> io::Result<()> {
        let path = self.resolve_path(path)?;
        let _permit = self.shrink_permits.acquire().await;
        let unlink = move || {
            let file = File::options().write(true).open(&path);
            fs::remove_file(path).map(|()| file)
        };
        let guard = Arc::new(parking_lot::Mutex::new(guard));
        if let Ok(file) = run_blocking(Box::new(guard.clone()), unlink).await? {
            let _shrinker = self.shrink_lock.lock().await;
            run_blocking(Box::new(guard), move || shrink_unlinked_file(&file)).await?;
        }
        Ok(())
    }

    async fn create_directory(&self, path: &Path, guard: OperationGuard) -> io::Result<()> {
        let path = self.resolve_path(path)?;
        run_blocking(guard, move || fs::create_dir_all(path)).await
    }

    async fn remove_directory(&self, path: &Path, guard: OperationGuard) -> io::Result<()> {
        let path = self.resolve_path(path)?;
        run_blocking(guard, move || fs::remove_dir_all(path)).await
    }

    async fn list_directory(&self, path: &Path) -> io::Result<Vec<DirectoryEntry>> {
        let path = self.resolve_path(path)?;
        run_blocking(Box::new(()), move || list_entries(&path)).await
    }
}

fn list_entries(directory: &Path) -> io::Result<Vec<DirectoryEntry>> {
    let mut entries = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let byte_count = match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => 0,
            Ok(metadata) => metadata.len(),
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            Err(error) => return Err(error),
        };
        let name = entry.file_name().to_string_lossy().into_owned();
        entries.push(DirectoryEntry { name, byte_count });
    }
    entries.sort_unstable_by(|left, right| left.name.cmp(&right.name));
    Ok(entries)
}
