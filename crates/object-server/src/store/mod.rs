//! A durable map from keys to objects, with one file per object.
//!
//! The key is in the header of the file and not in its name. A write therefore takes a spare file
//! whose directory entry is already durable, and costs one `pwrite` and one `fdatasync`, besides its
//! entry in the inventory.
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
mod inventory;
mod object;
mod pool;
mod recovery;
mod scheduler;
mod skipped_sequences;
#[cfg(test)]
pub(crate) mod tests;
mod upload;
mod version_file;

use std::{
    collections::BTreeSet,
    io,
    ops::Range,
    panic::resume_unwind,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::SystemTime,
};

use bytes::Bytes;
use futures::{Stream, stream};
use pagestore_types::compute_checksum;
use parking_lot::{Mutex, MutexGuard, RwLock};

pub use self::inspection::{StoredObjectFile, list_stored_objects};
use self::{
    buffer::BufferPool,
    directory::Directory,
    header::Header,
    index::{Index, ListPage},
    inventory::Inventory,
    pool::FilePool,
    recovery::RecoveredObject,
    scheduler::{BULK_PIECE_SIZE, DiskScheduler, MAX_SMALL_TRANSFER_SIZE},
    skipped_sequences::SkippedSequences,
    upload::{CompleteUpload, Upload},
    version_file::{check_version_file, create_version_file},
};
pub(crate) use self::{
    header::MAX_KEY_LENGTH,
    index::ListQuery,
    object::{Metadata, Object, Version},
    pool::FILE_BATCH_SIZE,
};

/// Objects up to this size, such as log headers and most manifests, are also kept in memory.
const MAX_CACHED_OBJECT_SIZE: u64 = 1 << 10;
const KEY_LOCK_COUNT: usize = 4096;
const MAX_DELETE_THREAD_COUNT: usize = 8;
const MIN_KEYS_PER_THREAD: usize = 64;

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
    pub damaged_object_count: u64,
}

struct Sequences {
    next: u64,
    pending: BTreeSet<u64>,
}

pub(crate) struct Store {
    index: RwLock<Index>,
    key_locks: Box<[Mutex<()>]>,
    sequences: Mutex<Sequences>,
    /// Above the sequence number of every completed write. A restart does not lower it.
    write_sequence: AtomicU64,
    skipped_sequences: RwLock<SkippedSequences>,
    has_version_file: Mutex<bool>,
    root: PathBuf,
    inventory: Inventory,
    scheduler: Arc<DiskScheduler>,
    buffers: BufferPool,
    files: FilePool,
    fatal_error: OnceLock<String>,
}

impl Store {
    pub fn open(path: &Path, bulk_io_depth: usize) -> io::Result<Self> {
        let directory = Directory::open(path)?;
        let has_version_file = check_version_file(path)?.into();
        let recovered = recovery::recover_directory(&directory)?;
        let files = FilePool::start(directory, recovered.next_file_id)?;
        let mut index = Index::default();
        for (key, RecoveredObject { metadata, file, is_damaged }) in recovered.objects {
            let file = file.map(|file| files.lease_existing_file(file.id, file.capacity));
            let object = Object { metadata, file, is_damaged, cached_content: None };
            index.insert_object(key, Arc::new(object));
        }
        let next_sequence = recovered.inventory.get_next_sequence();
        let skipped_sequences = SkippedSequences::load(path, next_sequence)?;
        let next = next_sequence.max(skipped_sequences.get_min_next_sequence());
        Ok(Self {
            skipped_sequences: RwLock::new(skipped_sequences),
            has_version_file,
            root: std::path::absolute(path)?,
            index: RwLock::new(index),
            key_locks: (0..KEY_LOCK_COUNT).map(|_| Mutex::new(())).collect(),
            sequences: Mutex::new(Sequences { next, pending: BTreeSet::new() }),
            write_sequence: next_sequence.into(),
            inventory: recovered.inventory,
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
        let spare_bytes = self.files.get_spare_bytes();
        let index = self.index.read();
        let (object_count, stored_bytes) = index.get_totals();
        let damaged_object_count = index.count_damaged_objects();
        StoreUsage { object_count, stored_bytes, spare_bytes, damaged_object_count }
    }

    pub fn get_write_sequence(&self) -> u64 {
        self.write_sequence.load(SeqCst)
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.sequences.lock().next
    }

    /// Raises the sequence number of the next write by `skipped_count`, and durably records the
    /// values that [`Self::get_write_sequence`] will therefore never have.
    pub fn skip_sequences(&self, skipped_count: u64) {
        let sequences = &mut *self.sequences.lock();
        let min_sequence = sequences.next + skipped_count;
        let mut skipped = self.skipped_sequences.read().clone();
        skipped.add_range(sequences.next + 1..min_sequence + 1);
        // After a failure the file may have the range, so the numbers are skipped in any case.
        if let Err(error) = skipped.store(&self.root) {
            tracing::warn!(%error, "cannot record the skipped sequence numbers");
        }
        *self.skipped_sequences.write() = skipped;
        sequences.next = min_sequence;
    }

    /// Returns whether earlier releases refuse to open this directory.
    pub fn excludes_earlier_releases(&self) -> bool {
        *self.has_version_file.lock()
    }

    /// Durably keeps earlier releases from opening this directory.
    pub fn exclude_earlier_releases(&self) -> io::Result<()> {
        let mut has_version_file = self.has_version_file.lock();
        if !*has_version_file {
            create_version_file(&self.root)?;
            *has_version_file = true;
        }
        Ok(())
    }

    pub fn is_sequence_skipped(&self, sequence: u64) -> bool {
        self.skipped_sequences.read().contains(sequence)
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
            let read_piece = || object.read_range(start..end);
            let piece =
                if is_bulk { scheduler.run_bulk_piece(read_piece).await? } else { read_piece()? };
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
        let previous_file = previous.as_deref().map(Object::open_file).transpose()?.flatten();

        let metadata = Metadata {
            version: Version(rand::random_range(1..=u64::MAX)),
            byte_count: upload.get_byte_count(),
            write_time: SystemTime::now(),
        };
        let (sequence, lowest_pending_sequence) = self.allocate_sequence();
        let header = Header {
            metadata,
            sequence,
            lowest_pending_sequence,
            content_checksum: upload.get_content_checksum(),
            content_digest: Some(upload.get_content_digest()),
        };
        let result = self.scheduler.run_small_write(|| upload.write_header(&header, &key));
        if result.is_err() {
            self.disable_writes_on_error(upload.remove_file())?;
        }
        self.sequences.lock().pending.remove(&sequence);
        result?;
        self.write_sequence.fetch_max(sequence + 1, SeqCst);
        // Without a durable entry, damage to the file would look like an interrupted write.
        self.inventory.record_entry(&key, &header);
        if let Err(error) = self.inventory.sync_entries(0) {
            tracing::warn!(%error, key, "cannot sync an inventory entry");
        }

        let object = Arc::new(upload.into_object(metadata));
        self.index.write().insert_object(key.clone(), object);
        if let Some((lease, file)) = previous_file {
            self.disable_writes_on_error(lease.erase_header(&file))?;
        }
        Ok(metadata.version)
    }

    /// Erases the object at `key`. The inventory entry of `cleared_version` is durably cleared.
    fn erase_object(&self, key: &str, cleared_version: Version) -> io::Result<()> {
        let _key_guard = self.lock_key(key)?;
        let Some(object) = self.find_object(key) else { return Ok(()) };
        if object.metadata.version != cleared_version {
            self.inventory.clear_entry(key);
            self.inventory.sync_entries(self.get_write_sequence())?;
        }
        if let Some((lease, file)) = object.open_file()? {
            self.disable_writes_on_error(lease.erase_header(&file))?;
        }
        self.index.write().remove_object(key);
        Ok(())
    }

    /// Durably clears the inventory entries of `keys`, and returns the objects that exist.
    fn clear_inventory_entries<'a>(
        &self,
        keys: &'a [String],
    ) -> io::Result<Vec<(&'a str, Version)>> {
        let mut objects = Vec::new();
        for key in keys {
            let _key_guard = self.lock_key(key)?;
            self.inventory.clear_entry(key);
            objects.extend(self.find_object(key).map(|object| (&**key, object.metadata.version)));
        }
        if !objects.is_empty() {
            self.inventory.sync_entries(self.get_write_sequence())?;
        }
        Ok(objects)
    }

    /// Deletes `keys` durably. Each waits for a write and a sync, so a long list is divided among threads.
    pub fn delete_objects(&self, keys: &[String]) -> io::Result<()> {
        let objects = self.clear_inventory_entries(keys)?;
        let delete_all = |objects: &[(&str, Version)]| {
            objects.iter().try_for_each(|&(key, version)| self.erase_object(key, version))
        };
        let mut groups = objects
            .chunks(objects.len().div_ceil(MAX_DELETE_THREAD_COUNT).max(MIN_KEYS_PER_THREAD));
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
