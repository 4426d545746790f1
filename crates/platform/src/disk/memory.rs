//! A disk in memory, with fault injection, for tests and simulation.
//!
//! Invariants:
//! - Every operation takes effect atomically under one mutex, after its latency has elapsed.
//! - The parent of every entry is a directory; the root is implicit.
//! - A file's bytes count against the capacity until its last name and open handle are gone.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use super::{DirectoryEntry, Disk, DiskFile, OperationGuard, validate_path, validate_range};
use crate::WriteFault;

/// An in-memory [`Disk`]. Clones share one directory tree.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    state: Arc<Mutex<DiskState>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskOperationKind {
    WriteFile,
    OpenFile,
    ReadRange,
    Rename,
    RemoveFile,
    CreateDirectory,
    RemoveDirectory,
    ListDirectory,
}

/// An attempted operation. For a rename, `path` is the destination.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DiskOperation {
    pub kind: DiskOperationKind,
    pub path: PathBuf,
}

#[derive(Default)]
struct DiskState {
    entries: BTreeMap<PathBuf, Entry>,
    used_bytes: Arc<AtomicU64>,
    capacity_bytes: Option<u64>,
    latency: Duration,
    is_failing: bool,
    is_stalled: bool,
    write_fault: Option<WriteFault>,
    /// The other target of a misdirected or stale write.
    last_written_file: Weak<Inode>,
    operation_log: Option<Vec<DiskOperation>>,
}

#[derive(Clone)]
enum Entry {
    Directory,
    File(Arc<Inode>),
}

struct Inode {
    content: Mutex<Bytes>,
    used_bytes: Arc<AtomicU64>,
}

impl Inode {
    fn replace_content(&self, content: Bytes) {
        self.used_bytes.fetch_add(content.len() as u64, Ordering::Relaxed);
        let previous = std::mem::replace(&mut *self.content.lock(), content);
        self.used_bytes.fetch_sub(previous.len() as u64, Ordering::Relaxed);
    }
}

impl Drop for Inode {
    fn drop(&mut self) {
        self.used_bytes.fetch_sub(self.content.get_mut().len() as u64, Ordering::Relaxed);
    }
}

impl MemoryDisk {
    /// Creates an empty disk without a capacity limit or latency.
    pub fn new() -> Self {
        Self::default()
    }

    /// Makes a write fail with `StorageFull` if usage would exceed `capacity_bytes`.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// Delays every later operation by `latency`.
    pub fn set_latency(&self, latency: Duration) {
        self.state.lock().latency = latency;
    }

    /// Makes every operation fail with `EIO` while `is_failing` is set.
    pub fn set_failing(&self, is_failing: bool) {
        self.state.lock().is_failing = is_failing;
    }

    /// Makes every operation time out while `is_stalled` is set, as a stalled [`crate::SystemDisk`] does.
    pub fn set_stalled(&self, is_stalled: bool) {
        self.state.lock().is_stalled = is_stalled;
    }

    /// Applies `write_fault` to every later write. A new file whose write is lost has zeros.
    pub fn set_write_fault(&self, write_fault: Option<WriteFault>) {
        self.state.lock().write_fault = write_fault;
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().used_bytes.load(Ordering::Relaxed)
    }

    /// Returns the path and length of every file, sorted by path.
    pub fn list_files(&self) -> Vec<(PathBuf, u64)> {
        let state = self.state.lock();
        let files = state.entries.iter().filter(|(_, entry)| matches!(entry, Entry::File(_)));
        files.map(|(path, entry)| (path.clone(), entry.get_byte_count())).collect()
    }

    /// Inverts bit `bit_index` of a file, modulo its length. Open handles see the change.
    pub fn flip_bit(&self, path: &Path, bit_index: u64) -> io::Result<()> {
        let inode = self.state.lock().get_inode(path)?;
        let mut content = inode.content.lock();
        let mut bytes = content.to_vec();
        let byte_index =
            (bit_index / 8).checked_rem(bytes.len() as u64).ok_or(ErrorKind::UnexpectedEof)?;
        bytes[byte_index as usize] ^= 1 << (bit_index % 8);
        *content = bytes.into();
        Ok(())
    }

    /// Shortens a file to at most `byte_count` bytes, as a power loss can.
    pub fn truncate_file(&self, path: &Path, byte_count: usize) -> io::Result<()> {
        let inode = self.state.lock().get_inode(path)?;
        let mut content = inode.content.lock();
        let removed_bytes = content.len().saturating_sub(byte_count);
        inode.used_bytes.fetch_sub(removed_bytes as u64, Ordering::Relaxed);
        content.truncate(byte_count);
        Ok(())
    }

    /// Returns an independent disk with the current files and no injected faults.
    #[must_use]
    pub fn create_snapshot(&self) -> Self {
        let mut snapshot = DiskState::default();
        for (path, entry) in &self.state.lock().entries {
            let copy = match entry {
                Entry::Directory => Entry::Directory,
                Entry::File(inode) => snapshot.allocate_file(inode.content.lock().clone()),
            };
            snapshot.entries.insert(path.clone(), copy);
        }
        Self { state: Arc::new(Mutex::new(snapshot)) }
    }

    /// Starts to record operations, with an empty log.
    pub fn start_operation_log(&self) {
        self.state.lock().operation_log = Some(Vec::new());
    }

    /// Returns the operations recorded since the log was started or last taken.
    pub fn take_operations(&self) -> Vec<DiskOperation> {
        self.state.lock().operation_log.as_mut().map(std::mem::take).unwrap_or_default()
    }

    async fn run_operation<T>(
        &self,
        kind: DiskOperationKind,
        path: &Path,
        operation: impl FnOnce(&mut DiskState) -> io::Result<T>,
    ) -> io::Result<T> {
        validate_path(path)?;
        let latency = self.state.lock().latency;
        if !latency.is_zero() {
            tokio::time::sleep(latency).await;
        }
        let mut state = self.state.lock();
        if let Some(operation_log) = &mut state.operation_log {
            operation_log.push(DiskOperation { kind, path: path.to_owned() });
        }
        if state.is_failing {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        if state.is_stalled {
            return Err(io::ErrorKind::TimedOut.into());
        }
        operation(&mut state)
    }
}

impl Entry {
    fn get_byte_count(&self) -> u64 {
        match self {
            Self::Directory => 0,
            Self::File(inode) => inode.content.lock().len() as u64,
        }
    }
}

impl DiskState {
    fn allocate_file(&self, content: Bytes) -> Entry {
        self.used_bytes.fetch_add(content.len() as u64, Ordering::Relaxed);
        let used_bytes = Arc::clone(&self.used_bytes);
        Entry::File(Arc::new(Inode { content: Mutex::new(content), used_bytes }))
    }

    /// Each file ends with the length that it would have without a fault, so only its bytes differ.
    fn write_content(&mut self, file: &Arc<Inode>, content: Bytes) {
        let other_file = std::mem::replace(&mut self.last_written_file, Arc::downgrade(file));
        let read_content = |file: &Inode| file.content.lock().clone();
        let write_resized = |target: &Inode, source: Bytes, length| {
            let mut resized = Vec::from(source);
            resized.resize(length, 0);
            target.replace_content(resized.into());
        };
        match (self.write_fault, other_file.upgrade()) {
            (None, _) => file.replace_content(content),
            (Some(WriteFault::Stale), Some(other_file)) => {
                write_resized(file, read_content(&other_file), content.len());
            }
            (Some(fault), other_file) => {
                write_resized(file, read_content(file), content.len());
                if let Some(other_file) = other_file.filter(|_| fault == WriteFault::Misdirected) {
                    write_resized(&other_file, content, read_content(&other_file).len());
                }
            }
        }
    }

    fn get_inode(&self, path: &Path) -> io::Result<Arc<Inode>> {
        match self.entries.get(path) {
            Some(Entry::File(inode)) => Ok(Arc::clone(inode)),
            Some(Entry::Directory) => Err(ErrorKind::IsADirectory.into()),
            None => Err(ErrorKind::NotFound.into()),
        }
    }

    fn require_free_space(&self, byte_count: usize) -> io::Result<()> {
        let required_bytes = self.used_bytes.load(Ordering::Relaxed) + byte_count as u64;
        if self.capacity_bytes.is_some_and(|capacity_bytes| required_bytes > capacity_bytes) {
            return Err(io::Error::from_raw_os_error(libc::ENOSPC));
        }
        Ok(())
    }

    fn require_directory(&self, path: &Path) -> io::Result<()> {
        match self.entries.get(path) {
            Some(Entry::Directory) => Ok(()),
            Some(Entry::File(_)) => Err(ErrorKind::NotADirectory.into()),
            None if path.as_os_str().is_empty() => Ok(()),
            None => Err(ErrorKind::NotFound.into()),
        }
    }

    fn require_parent(&self, path: &Path) -> io::Result<()> {
        self.require_directory(path.parent().ok_or(ErrorKind::InvalidInput)?)
    }

    fn require_unused_name(&self, path: &Path) -> io::Result<()> {
        self.require_parent(path)?;
        if self.entries.contains_key(path) { Err(ErrorKind::AlreadyExists.into()) } else { Ok(()) }
    }

    /// Iterates over `root` and all entries below it.
    fn iter_subtree(&self, root: &Path) -> impl Iterator<Item = (&PathBuf, &Entry)> {
        self.entries.range(root.to_owned()..).take_while(move |(path, _)| path.starts_with(root))
    }

    fn remove_subtree(&mut self, root: &Path) -> Vec<(PathBuf, Entry)> {
        let paths: Vec<_> = self.iter_subtree(root).map(|(path, _)| path.clone()).collect();
        paths.iter().filter_map(|path| self.entries.remove_entry(path)).collect()
    }

    fn rename(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        self.require_parent(to)?;
        match (self.entries.get(from), self.entries.get(to)) {
            (None, _) => return Err(ErrorKind::NotFound.into()),
            (Some(Entry::File(_)), Some(Entry::Directory)) => {
                return Err(ErrorKind::IsADirectory.into());
            }
            (Some(Entry::Directory), Some(Entry::File(_))) => {
                return Err(ErrorKind::NotADirectory.into());
            }
            (Some(Entry::Directory), _) if self.iter_subtree(to).count() > 1 => {
                return Err(ErrorKind::DirectoryNotEmpty.into());
            }
            _ => {}
        }
        for (path, entry) in self.remove_subtree(from) {
            let suffix = path.components().skip(from.components().count());
            self.entries.insert(to.components().chain(suffix).collect(), entry);
        }
        Ok(())
    }
}

#[async_trait]
impl Disk for MemoryDisk {
    async fn write_file(
        &self,
        path: &Path,
        content: Vec<Bytes>,
        _guard: OperationGuard,
    ) -> io::Result<()> {
        let content = Bytes::from(content.concat());
        self.run_operation(DiskOperationKind::WriteFile, path, |state| {
            state.require_unused_name(path)?;
            state.require_free_space(content.len())?;
            let file = state.allocate_file(Bytes::new());
            state.entries.insert(path.to_owned(), file);
            state.write_content(&state.get_inode(path)?, content);
            Ok(())
        })
        .await
    }

    async fn overwrite_file(
        &self,
        path: &Path,
        content: Vec<Bytes>,
        _guard: OperationGuard,
    ) -> io::Result<()> {
        let content = Bytes::from(content.concat());
        self.run_operation(DiskOperationKind::WriteFile, path, |state| {
            let inode = state.get_inode(path)?;
            state.require_free_space(content.len().saturating_sub(inode.content.lock().len()))?;
            state.write_content(&inode, content);
            Ok(())
        })
        .await
    }

    async fn extend_file(
        &self,
        path: &Path,
        offset: u64,
        content: Vec<Bytes>,
        _guard: OperationGuard,
    ) -> io::Result<()> {
        self.run_operation(DiskOperationKind::WriteFile, path, |state| {
            let inode = state.get_inode(path)?;
            let mut extended = inode.content.lock().to_vec();
            let previous_length = extended.len();
            extended.resize(offset as usize, 0);
            extended.extend(content.concat());
            state.require_free_space(extended.len().saturating_sub(previous_length))?;
            state.write_content(&inode, extended.into());
            Ok(())
        })
        .await
    }

    async fn open_file(
        &self,
        path: &Path,
        _guard: OperationGuard,
    ) -> io::Result<Arc<dyn DiskFile>> {
        let kind = DiskOperationKind::OpenFile;
        let inode = self.run_operation(kind, path, |state| state.get_inode(path)).await?;
        Ok(Arc::new(MemoryFile { disk: self.clone(), path: path.to_owned(), inode }))
    }

    async fn rename(&self, from: &Path, to: &Path, _guard: OperationGuard) -> io::Result<()> {
        self.run_operation(DiskOperationKind::Rename, to, |state| state.rename(from, to)).await
    }

    async fn remove_file(&self, path: &Path, _guard: OperationGuard) -> io::Result<()> {
        self.run_operation(DiskOperationKind::RemoveFile, path, |state| {
            state.get_inode(path)?;
            state.entries.remove(path);
            Ok(())
        })
        .await
    }

    async fn create_directory(&self, path: &Path, _guard: OperationGuard) -> io::Result<()> {
        self.run_operation(DiskOperationKind::CreateDirectory, path, |state| {
            let mut directory = PathBuf::new();
            for component in path.components() {
                directory.push(component);
                state.entries.entry(directory.clone()).or_insert(Entry::Directory);
                state.require_directory(&directory)?;
            }
            Ok(())
        })
        .await
    }

    async fn remove_directory(&self, path: &Path, _guard: OperationGuard) -> io::Result<()> {
        self.run_operation(DiskOperationKind::RemoveDirectory, path, |state| {
            state.require_directory(path)?;
            state.remove_subtree(path);
            Ok(())
        })
        .await
    }

    async fn list_directory(&self, path: &Path) -> io::Result<Vec<DirectoryEntry>> {
        self.run_operation(DiskOperationKind::ListDirectory, path, |state| {
            state.require_directory(path)?;
            let children =
                state.iter_subtree(path).filter(|(child, _)| child.parent() == Some(path));
            let entries = children.map(|(child, entry)| DirectoryEntry {
                name: child.file_name().unwrap_or_default().to_string_lossy().into_owned(),
                byte_count: entry.get_byte_count(),
            });
            Ok(entries.collect())
        })
        .await
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    path: PathBuf,
    inode: Arc<Inode>,
}

#[async_trait]
impl DiskFile for MemoryFile {
    async fn read_range(
        &self,
        offset: u64,
        length: usize,
        _guard: OperationGuard,
    ) -> io::Result<Bytes> {
        let read_content = |_: &mut DiskState| {
            let content = self.inode.content.lock();
            let end = validate_range(offset, length, content.len() as u64)?;
            Ok(content.slice(offset as usize..end as usize))
        };
        self.disk.run_operation(DiskOperationKind::ReadRange, &self.path, read_content).await
    }
}
