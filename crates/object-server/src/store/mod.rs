//! A durable map from keys to objects, with one file per object.
//!
//! The key is in the header of the file and not in its name. A write therefore takes a spare file
//! whose directory entry is already durable, and costs one `pwrite` and one `fdatasync`.
//!
//! Invariants:
//! - The index changes only after the change is durable, and under the lock of the key.
//! - When the lock of a key is free, at most one file has a header with that key.
//! - A file is reused only after its header is durably erased and its last reader has finished.
//! - A sequence number is pending until its file is durably complete or durably removed.
//! - After a failure that leaves a header in an unknown state, the store refuses all writes.

mod buffer;
mod directory;
mod header;
mod index;
mod inspection;
mod pool;
mod recovery;
mod scheduler;
#[cfg(test)]
mod tests;
mod upload;

use std::{
    collections::BTreeSet,
    io,
    ops::Range,
    panic::resume_unwind,
    path::Path,
    sync::{Arc, OnceLock},
    thread,
    time::SystemTime,
};

use bytes::Bytes;
use futures::{Stream, stream};
use pagestore_types::compute_checksum;
use parking_lot::{Mutex, MutexGuard, RwLock};

pub use self::inspection::{StoredObjectFile, list_stored_objects};
use self::{
    buffer::{BLOCK_SIZE, BufferPool},
    directory::Directory,
    header::Header,
    index::{Index, ListPage},
    pool::{FileLease, FilePool},
    scheduler::{BULK_PIECE_SIZE, DiskScheduler, MAX_SMALL_TRANSFER_SIZE},
    upload::{CompleteUpload, Upload},
};
pub(crate) use self::{header::MAX_KEY_LENGTH, index::ListQuery};

/// Objects up to this size, such as log headers and most manifests, are also kept in memory.
const MAX_CACHED_OBJECT_SIZE: u64 = 1 << 10;
const KEY_LOCK_COUNT: usize = 4096;
const MAX_DELETE_THREAD_COUNT: usize = 8;
const MIN_KEYS_PER_THREAD: usize = 64;

/// A random number that identifies one write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Version(pub u64);

impl Version {
    /// No object has this version.
    pub const UNUSED: Self = Self(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Metadata {
    pub version: Version,
    pub byte_count: u64,
    pub write_time: SystemTime,
}

/// One version of an object. It stays readable after it has been replaced or deleted.
pub(crate) struct Object {
    pub metadata: Metadata,
    file: FileLease,
    cached_content: Option<Bytes>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Precondition {
    None,
    Absent,
    Version(Version),
}

impl Precondition {
    pub fn check_version(self, current: Option<Version>) -> Result<(), CommitError> {
        match (self, current) {
            (Self::None, _) | (Self::Absent, None) => Ok(()),
            (Self::Version(expected), Some(actual)) if expected == actual => Ok(()),
            (Self::Version(_), None) => Err(CommitError::NotFound),
            _ => Err(CommitError::PreconditionFailed),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum CommitError {
    #[error("the key does not exist")]
    NotFound,
    #[error("the precondition does not hold")]
    PreconditionFailed,
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Clone, Copy)]
pub(crate) struct StoreUsage {
    pub object_count: u64,
    pub stored_bytes: u64,
    pub spare_bytes: u64,
}

struct Sequences {
    next: u64,
    pending: BTreeSet<u64>,
}

pub(crate) struct Store {
    index: RwLock<Index>,
    key_locks: Box<[Mutex<()>]>,
    sequences: Mutex<Sequences>,
    scheduler: Arc<DiskScheduler>,
    buffers: BufferPool,
    files: FilePool,
    fatal_error: OnceLock<String>,
}

impl Store {
    pub fn open(path: &Path, bulk_io_depth: usize) -> io::Result<Self> {
        let directory = Directory::open(path)?;
        let recovered = recovery::recover_directory(&directory)?;
        let files = FilePool::start(directory, recovered.next_file_id)?;
        let mut index = Index::default();
        for (key, file) in recovered.objects {
            let metadata = file.header.metadata;
            let file = files.lease_existing_file(file.id, file.capacity);
            index.insert_object(key, Arc::new(Object { metadata, file, cached_content: None }));
        }
        Ok(Self {
            index: RwLock::new(index),
            key_locks: (0..KEY_LOCK_COUNT).map(|_| Mutex::new(())).collect(),
            sequences: Mutex::new(Sequences {
                next: recovered.next_sequence,
                pending: BTreeSet::new(),
            }),
            scheduler: Arc::new(DiskScheduler::new(bulk_io_depth)),
            buffers: BufferPool::default(),
            files,
            fatal_error: OnceLock::new(),
        })
    }

    pub fn check_health(&self) -> io::Result<()> {
        self.fatal_error.get().map_or(Ok(()), |error| {
            Err(io::Error::other(format!("writes are disabled until a restart: {error}")))
        })
    }

    pub fn get_usage(&self) -> StoreUsage {
        let (object_count, stored_bytes) = self.index.read().get_totals();
        StoreUsage { object_count, stored_bytes, spare_bytes: self.files.get_spare_bytes() }
    }

    pub fn find_object(&self, key: &str) -> Option<Arc<Object>> {
        self.index.read().find_object(key)
    }

    pub fn list_objects(&self, query: &ListQuery) -> ListPage {
        self.index.read().list_objects(query)
    }

    /// Returns `range` of the content in pieces. `range` must be within the object.
    pub fn read_object(
        &self,
        object: Arc<Object>,
        range: Range<u64>,
    ) -> impl Stream<Item = io::Result<Bytes>> + use<> {
        let is_bulk = range.end - range.start > MAX_SMALL_TRANSFER_SIZE;
        let state = (object, self.scheduler.clone(), range.start);
        stream::try_unfold(state, move |(object, scheduler, start)| async move {
            if start == range.end {
                return Ok(None);
            }
            let end =
                if is_bulk { range.end.min(start + BULK_PIECE_SIZE as u64) } else { range.end };
            let piece = if let Some(content) = &object.cached_content {
                content.slice(start as usize..end as usize)
            } else {
                let file = object.file.open_file()?;
                let (offset, length) = (BLOCK_SIZE as u64 + start, (end - start) as usize);
                let read_piece = || buffer::read_range(&file, offset, length);
                if is_bulk { scheduler.run_bulk_piece(read_piece).await? } else { read_piece()? }
            };
            Ok(Some((piece, (object, scheduler, end))))
        })
    }

    pub fn start_upload(&self, byte_count: u64) -> io::Result<Upload<'_>> {
        Upload::start(self, byte_count)
    }

    /// Checks `precondition` and stores the object, atomically and durably.
    pub fn commit_upload(
        &self,
        key: String,
        mut upload: CompleteUpload<'_>,
        precondition: Precondition,
    ) -> Result<Version, CommitError> {
        let _key_guard = self.lock_key(&key)?;
        let previous = self.find_object(&key);
        precondition.check_version(previous.as_ref().map(|object| object.metadata.version))?;
        // Opened first, so that a shortage of descriptors fails the request and not the store.
        let previous_file = previous.as_ref().map(|object| object.file.open_file()).transpose()?;

        let metadata = Metadata {
            version: Version(rand::random_range(1..=u64::MAX)),
            byte_count: upload.get_byte_count(),
            write_time: SystemTime::now(),
        };
        let (sequence, lowest_pending_sequence) = self.allocate_sequence();
        let content_checksum = upload.get_content_checksum();
        let header = Header { metadata, sequence, lowest_pending_sequence, content_checksum };
        let result = self.scheduler.run_small_write(|| upload.write_header(&header, &key));
        if result.is_err() {
            self.disable_writes_on_error(upload.remove_file())?;
        }
        self.sequences.lock().pending.remove(&sequence);
        result?;

        let object = Arc::new(upload.into_object(metadata));
        self.index.write().insert_object(key, object);
        if let Some((previous, file)) = previous.zip(previous_file) {
            self.disable_writes_on_error(previous.file.erase_header(&file))?;
        }
        Ok(metadata.version)
    }

    /// Deletes `key` durably, if it exists.
    pub fn delete_object(&self, key: &str) -> io::Result<()> {
        let _key_guard = self.lock_key(key)?;
        if let Some(object) = self.find_object(key) {
            let file = object.file.open_file()?;
            self.disable_writes_on_error(object.file.erase_header(&file))?;
            self.index.write().remove_object(key);
        }
        Ok(())
    }

    /// Deletes `keys` durably. Each waits for a write and a sync, so a long list is divided among threads.
    pub fn delete_objects(&self, keys: &[String]) -> io::Result<()> {
        let delete_all = |keys: &[String]| keys.iter().try_for_each(|key| self.delete_object(key));
        let mut groups =
            keys.chunks(keys.len().div_ceil(MAX_DELETE_THREAD_COUNT).max(MIN_KEYS_PER_THREAD));
        let own_group = groups.next().unwrap_or_default();
        thread::scope(|scope| {
            let spawn =
                |group| thread::Builder::new().spawn_scoped(scope, move || delete_all(group));
            let threads: Vec<_> = groups.map(spawn).collect::<io::Result<_>>()?;
            delete_all(own_group)?;
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
        })
    }

    fn lock_key(&self, key: &str) -> io::Result<MutexGuard<'_, ()>> {
        let guard =
            self.key_locks[compute_checksum(key.as_bytes()) as usize % KEY_LOCK_COUNT].lock();
        self.check_health().map(|()| guard)
    }

    /// Returns a new pending sequence number and the lowest pending one.
    fn allocate_sequence(&self) -> (u64, u64) {
        let sequences = &mut *self.sequences.lock();
        let sequence = sequences.next;
        sequences.next += 1;
        sequences.pending.insert(sequence);
        (sequence, sequences.pending.first().copied().unwrap_or(sequence))
    }

    fn disable_writes_on_error(&self, result: io::Result<()>) -> io::Result<()> {
        result.inspect_err(|error| {
            self.fatal_error.get_or_init(|| error.to_string());
        })
    }
}
