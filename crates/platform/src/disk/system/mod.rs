//! A directory of the local file system.
//!
//! Invariant: an operation's guard is owned by the thread or the io_uring driver that makes its
//! system calls, never by the future that awaits them. That owner checks for revocation before each.

mod cost_model;
mod device;
mod file;
mod read;
mod ring;
mod ring_account;
mod ring_queue;
mod shared_ring;
mod thread_pool;
mod write;

use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use pagestore_scheduler::Resource;

pub(super) use self::{cost_model::PIECE_BYTES, ring::Ring};
use self::{
    device::Device,
    file::{SystemFile, detect_direct_alignment},
    thread_pool::JobContext,
    write::{ContentReader, WriteMode},
};
pub use self::{read::RingRequest, shared_ring::get_disk_queue_age, write::shrink_file_gradually};
use super::{DirectoryEntry, Disk, DiskFile, OperationGuard, validate_path};
use crate::list_allowed_cpus;

/// Files written with `O_DIRECT` are padded to a multiple of this, the largest supported alignment.
const MAX_ALIGNMENT: usize = 4096;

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
    device: Arc<Device>,
    _root_lock: File,
}

impl SystemDisk {
    /// Creates `root` if necessary and locks it. Fails with `ResourceBusy` if it is already locked.
    pub fn open(root: impl Into<PathBuf>, options: DiskOptions) -> io::Result<Self> {
        Self::open_with_cpus(root.into(), options, list_allowed_cpus()?)
    }

    /// Like [`Self::open`], with the disk's threads confined to `cpus`.
    pub fn open_with_cpus(
        root: PathBuf,
        options: DiskOptions,
        cpus: Vec<usize>,
    ) -> io::Result<Self> {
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
            device: Device::new(cpus),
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
        let (device, content) = (self.device.clone(), Arc::new(content));
        let reader =
            ContentReader::new(Arc::downgrade(&content), content.iter().map(Bytes::len).sum());
        let write = move |job: &JobContext<'_>| {
            write::write_file(&device, job, &path, reader, mode, is_direct)
        };
        self.device.write_pool.run_job(guard, write).await
    }

    fn resolve_path(&self, path: &Path) -> io::Result<PathBuf> {
        validate_path(path)?;
        Ok(self.root.join(path))
    }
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

    async fn extend_file(
        &self,
        path: &Path,
        offset: u64,
        content: Vec<Bytes>,
        guard: OperationGuard,
    ) -> io::Result<()> {
        self.write_content(path, content, WriteMode::Extend { offset }, guard).await
    }

    async fn open_file(&self, path: &Path, guard: OperationGuard) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.resolve_path(path)?;
        let (direct_alignment, uses_io_uring) = (self.direct_alignment, self.uses_io_uring);
        let device = self.device.clone();
        let open = move |job: &JobContext<'_>| {
            SystemFile::open(device, job, &path, direct_alignment, uses_io_uring)
        };
        Ok(Arc::new(self.device.read_pool.run_job(guard, open).await?))
    }

    async fn rename(&self, from: &Path, to: &Path, guard: OperationGuard) -> io::Result<()> {
        let (from, to) = (self.resolve_path(from)?, self.resolve_path(to)?);
        self.device.write_pool.run_job(guard, |job| job.make_call(|| fs::rename(from, to))).await
    }

    async fn remove_file(&self, path: &Path, guard: OperationGuard) -> io::Result<()> {
        let (device, path) = (self.device.clone(), self.resolve_path(path)?);
        self.device
            .write_pool
            .run_job(guard, move |job| write::remove_file(&device, job, &path))
            .await
    }

    async fn create_directory(&self, path: &Path, guard: OperationGuard) -> io::Result<()> {
        let path = self.resolve_path(path)?;
        self.device.write_pool.run_job(guard, move |job| create_directories(job, &path)).await
    }

    async fn remove_directory(&self, path: &Path, guard: OperationGuard) -> io::Result<()> {
        let path = self.resolve_path(path)?;
        self.device.write_pool.run_job(guard, move |job| write::remove_directory(job, &path)).await
    }

    async fn list_directory(&self, path: &Path) -> io::Result<Vec<DirectoryEntry>> {
        let path = self.resolve_path(path)?;
        self.device.read_pool.run_job(Box::new(()), move |job| list_entries(job, &path)).await
    }

    fn get_resource(&self) -> Option<Resource> {
        Some(self.device.disk_time.clone())
    }
}

/// Like [`fs::create_dir_all`], but each call can be revoked.
fn create_directories(job: &JobContext<'_>, path: &Path) -> io::Result<()> {
    let Err(error) = job.make_call(|| fs::create_dir(path)) else { return Ok(()) };
    match (error.kind(), path.parent()) {
        (ErrorKind::AlreadyExists, _) if job.make_call(|| path.metadata())?.is_dir() => Ok(()),
        (ErrorKind::NotFound, Some(parent)) if !job.make_call(|| parent.try_exists())? => {
            create_directories(job, parent).and_then(|()| create_directories(job, path))
        }
        _ => Err(error),
    }
}

fn list_entries(job: &JobContext<'_>, directory: &Path) -> io::Result<Vec<DirectoryEntry>> {
    let mut entries = Vec::new();
    for entry in job.make_call(|| fs::read_dir(directory))? {
        let entry = entry?;
        let byte_count = match job.make_call(|| entry.metadata()) {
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
