//! The spare files, and the thread that creates and removes them off the request path.
//!
//! Overwriting the file of a deleted object changes no file system metadata, and saves the discard
//! that its removal would send to the disk. A file that is not reused is truncated, and removed
//! only later, because ext4 without a journal creates files slowly after many removals.
//!
//! Invariants:
//! - A spare file has a durable directory entry and, durably, no header.
//! - A file keeps its first block for as long as it durably has a name. Without a journal, a power
//!   loss can return a released block to its former file, with what another file has written to it.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};

use super::{
    buffer::{AlignedBuffer, BLOCK_SIZE},
    directory::{Directory, FileId},
};

/// The largest reserve of new files, which absorbs a stall of the maintenance thread.
const MAX_RESERVE_FILE_COUNT: usize = 256;
/// This many creations or removals share one sync of the directory. Their files are open at once.
pub(crate) const FILE_BATCH_SIZE: usize = 64;
const TRUNCATED_FILE_SIZE: u64 = BLOCK_SIZE as u64;
/// A released file is truncated above this total size, or after the lifetime. It is removed after
/// another lifetime.
const MAX_SPARE_BYTES: u64 = 1 << 30;
const SPARE_FILE_LIFETIME: Duration = Duration::from_secs(10);
const DISCARD_PAUSE_FACTOR: u32 = 7;
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
struct PoolState {
    empty_files: Vec<FileId>,
    /// The target length of `empty_files`. It grows with their use, so that no request waits behind the
    /// creation of a whole reserve.
    reserve_file_count: usize,
    /// Maps the capacity and id of each released file to the time of its release or truncation.
    released_files: BTreeMap<(u64, FileId), Instant>,
    spare_bytes: u64,
    is_closed: bool,
}

impl PoolState {
    /// Prefers a file that is at most 25% too large, then one that grows by at most a factor of 2,
    /// then a truncated one, then a new one.
    fn take_file(&mut self, size: u64) -> Option<(u64, FileId)> {
        let get_range =
            |min, max| self.released_files.range((min, FileId(0))..=(max, FileId(u64::MAX)));
        let best_fit = (get_range(size, size.saturating_add(size / 4)).next())
            .or_else(|| get_range(size / 2, size).next_back())
            .or_else(|| get_range(0, TRUNCATED_FILE_SIZE).next());
        match best_fit {
            Some((&file, _)) => self.take_released_file(file).then_some(file),
            None => {
                self.reserve_file_count = MAX_RESERVE_FILE_COUNT.min(self.reserve_file_count + 1);
                self.empty_files.pop().map(|id| (0, id))
            }
        }
    }

    /// Returns the size of the next batch of new files, if the reserve needs one.
    fn compute_batch_size(&self) -> Option<usize> {
        (self.empty_files.len() < self.reserve_file_count && !self.is_closed)
            .then(|| self.reserve_file_count.min(FILE_BATCH_SIZE))
    }

    fn take_released_file(&mut self, file: (u64, FileId)) -> bool {
        let is_present = self.released_files.remove(&file).is_some();
        self.spare_bytes -= if is_present { file.0 } else { 0 };
        is_present
    }

    fn release_file(&mut self, capacity: u64, id: FileId) {
        self.released_files.insert((capacity, id), Instant::now());
        self.spare_bytes += capacity;
    }

    /// Returns the expired files, and the largest ones above [`MAX_SPARE_BYTES`].
    fn list_surplus_files(&self) -> Vec<(u64, FileId)> {
        let (now, mut kept_bytes) = (Instant::now(), 0);
        let mut surplus_files = Vec::new();
        for (&(capacity, id), &release_time) in &self.released_files {
            if now - release_time < SPARE_FILE_LIFETIME && kept_bytes + capacity <= MAX_SPARE_BYTES
            {
                kept_bytes += capacity;
            } else {
                surplus_files.push((capacity, id));
            }
        }
        surplus_files
    }
}

struct SharedPool {
    directory: Directory,
    next_file_id: AtomicU64,
    state: Mutex<PoolState>,
    maintenance_signal: Condvar,
}

impl SharedPool {
    fn create_files(&self, file_count: usize, created_ids: &mut Vec<FileId>) -> io::Result<()> {
        let first_id = self.next_file_id.fetch_add(file_count as u64, Relaxed);
        let ids: Vec<_> = (first_id..).take(file_count).map(FileId).collect();
        self.directory.create_files(&ids, created_ids)
    }

    fn replenish_empty_files(&self) -> io::Result<()> {
        loop {
            let Some(file_count) = self.state.lock().compute_batch_size() else { return Ok(()) };
            let mut ids = Vec::new();
            let result = self.create_files(file_count, &mut ids);
            self.state.lock().empty_files.extend(ids);
            result?;
        }
    }

    fn shrink_file(&self, (capacity, id): (u64, FileId)) -> io::Result<()> {
        let result = (self.directory.open_file(id))
            .and_then(|file| pagestore_platform::shrink_file_gradually(&file, TRUNCATED_FILE_SIZE));
        let capacity = if result.is_ok() { TRUNCATED_FILE_SIZE } else { capacity };
        self.state.lock().release_file(capacity, id);
        result
    }

    /// `files` are truncated ones, or a single other one. The next start removes those that a
    /// failed removal leaves.
    fn shrink_or_remove_files(&self, files: &[(u64, FileId)]) -> io::Result<()> {
        match *files {
            [] => Ok(()),
            [file] if file.0 > TRUNCATED_FILE_SIZE => self.shrink_file(file),
            _ => self.directory.remove_files(&files.iter().map(|file| file.1).collect::<Vec<_>>()),
        }
    }

    /// Leaves most of the disk's time to writes, unless the space is needed.
    fn pause_after_discard(&self, discard_time: Duration) {
        let free_bytes = self.directory.get_free_bytes().unwrap_or(0);
        let mut state = self.state.lock();
        if state.spare_bytes < free_bytes / 4 && !state.is_closed {
            self.maintenance_signal.wait_for(&mut state, discard_time * DISCARD_PAUSE_FACTOR);
        }
    }

    fn maintain_files(&self) -> io::Result<()> {
        let surplus_files = self.state.lock().list_surplus_files();
        let truncated_count = surplus_files.partition_point(|file| file.0 <= TRUNCATED_FILE_SIZE);
        let (truncated_files, other_files) = surplus_files.split_at(truncated_count);
        for batch in truncated_files.chunks(FILE_BATCH_SIZE).chain(other_files.chunks(1)) {
            let (mut state, mut files) = (self.state.lock(), batch.to_vec());
            if state.is_closed {
                return Ok(());
            }
            files.retain(|&file| state.take_released_file(file));
            drop(state);
            let start_time = Instant::now();
            self.shrink_or_remove_files(&files)?;
            self.pause_after_discard(start_time.elapsed());
            // On a full disk this fails, and the removals must continue.
            let _ = self.replenish_empty_files();
        }
        self.replenish_empty_files()
    }

    fn run_maintenance(&self) {
        loop {
            if let Err(error) = self.maintain_files() {
                tracing::warn!(%error, "cannot create or remove spare files");
            }
            let mut state = self.state.lock();
            if state.is_closed {
                return;
            }
            self.maintenance_signal.wait_for(&mut state, MAINTENANCE_INTERVAL);
        }
    }
}

pub(super) struct FilePool {
    shared: Arc<SharedPool>,
    maintenance_thread: Option<JoinHandle<()>>,
}

impl FilePool {
    pub fn start(directory: Directory, next_file_id: FileId) -> io::Result<Self> {
        let shared = Arc::new(SharedPool {
            directory,
            next_file_id: AtomicU64::new(next_file_id.0),
            state: Mutex::default(),
            maintenance_signal: Condvar::new(),
        });
        let thread_pool = shared.clone();
        let thread = thread::Builder::new().name("spare-files".to_owned());
        let maintenance_thread = Some(thread.spawn(move || thread_pool.run_maintenance())?);
        Ok(Self { shared, maintenance_thread })
    }

    pub fn get_spare_bytes(&self) -> u64 {
        self.shared.state.lock().spare_bytes
    }

    /// Returns a file without a header, which the caller will write up to `size`.
    pub fn lease_spare_file(&self, size: u64) -> io::Result<FileLease> {
        let mut state = self.shared.state.lock();
        let spare_file = state.take_file(size);
        if state.compute_batch_size().is_some() {
            self.shared.maintenance_signal.notify_one();
        }
        drop(state);
        let (capacity, id) = match spare_file {
            Some(file) => file,
            None => {
                let mut ids = Vec::new();
                self.shared.create_files(1, &mut ids)?;
                (0, ids[0])
            }
        };
        let (pool, capacity) = (self.shared.clone(), capacity.max(size));
        Ok(FileLease { pool, id, capacity, is_reusable: AtomicBool::new(true) })
    }

    /// Returns the lease of a recovered file that has a header.
    pub fn lease_existing_file(&self, id: FileId, capacity: u64) -> FileLease {
        FileLease { pool: self.shared.clone(), id, capacity, is_reusable: AtomicBool::new(false) }
    }
}

impl Drop for FilePool {
    fn drop(&mut self) {
        self.shared.state.lock().is_closed = true;
        self.shared.maintenance_signal.notify_one();
        // The thread keeps the directory locked.
        let _ = self.maintenance_thread.take().map(JoinHandle::join);
    }
}

/// The ownership of one file. Dropping it returns the file to the pool, unless it may have a header.
pub(super) struct FileLease {
    pool: Arc<SharedPool>,
    id: FileId,
    /// An upper bound on the length of the file.
    capacity: u64,
    is_reusable: AtomicBool,
}

impl FileLease {
    pub fn open_file(&self) -> io::Result<File> {
        self.pool.directory.open_file(self.id)
    }

    pub fn get_capacity(&self) -> u64 {
        self.capacity
    }

    pub fn truncate_file(&mut self, file: &File, size: u64) -> io::Result<()> {
        pagestore_platform::shrink_file_gradually(file, size).map(|()| self.capacity = size)
    }

    /// Durably writes `blocks`, which start with the header, to the opened `file` of this lease.
    pub fn write_header(&self, file: &File, blocks: &mut AlignedBuffer) -> io::Result<()> {
        self.is_reusable.store(false, Relaxed);
        blocks.write_blocks(file, 0)?;
        file.sync_data()
    }

    /// Durably erases the header of the opened `file` of this lease. The content stays readable.
    pub fn erase_header(&self, file: &File) -> io::Result<()> {
        self.write_header(file, &mut AlignedBuffer::with_zeros(BLOCK_SIZE))?;
        self.is_reusable.store(true, Relaxed);
        Ok(())
    }

    /// Durably removes the file after [`Self::write_header`] has failed.
    pub fn remove_file(&self) -> io::Result<()> {
        self.pool.directory.remove_file(self.id)?;
        self.pool.directory.sync_entries()
    }
}

impl Drop for FileLease {
    fn drop(&mut self) {
        if *self.is_reusable.get_mut() {
            self.pool.state.lock().release_file(self.capacity, self.id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_the_file_that_fits_best() {
        let mut state = PoolState { empty_files: vec![FileId(1)], ..PoolState::default() };
        for block_count in [1, 49, 50, 110, 125, 126] {
            state.release_file(block_count * TRUNCATED_FILE_SIZE, FileId(0));
        }
        let files: Vec<_> =
            std::iter::from_fn(|| state.take_file(100 * TRUNCATED_FILE_SIZE)).collect();
        let expected = [(110, 0), (125, 0), (50, 0), (1, 0), (0, 1)];
        assert_eq!(
            files,
            expected.map(|(block_count, id)| (block_count * TRUNCATED_FILE_SIZE, FileId(id)))
        );
        assert_eq!(state.spare_bytes, (49 + 126) * TRUNCATED_FILE_SIZE);
    }

    #[test]
    fn the_reserve_grows_with_its_use() {
        let mut state = PoolState::default();
        assert_eq!(state.compute_batch_size(), None);
        for use_count in 1..1000 {
            state.take_file(1);
            assert_eq!(state.compute_batch_size(), Some(use_count.min(FILE_BATCH_SIZE)));
        }
        state.empty_files = vec![FileId(0); MAX_RESERVE_FILE_COUNT];
        assert_eq!(state.compute_batch_size(), None);
    }

    #[test]
    fn a_batch_that_fails_in_part_leaks_no_file() {
        let root = tempfile::tempdir().unwrap();
        let pool = SharedPool {
            directory: Directory::open(root.path()).unwrap(),
            next_file_id: AtomicU64::new(0),
            state: Mutex::new(PoolState { reserve_file_count: 64, ..PoolState::default() }),
            maintenance_signal: Condvar::new(),
        };
        let conflicting_path = root.path().join("objects/0000000000000020.new");
        File::create(&conflicting_path).unwrap();
        pool.replenish_empty_files().unwrap_err();
        let mut stored_ids = pool.directory.recover_file_ids().unwrap();
        let mut pooled_ids = pool.state.into_inner().empty_files;
        stored_ids.sort();
        pooled_ids.sort();
        assert!(stored_ids.len() >= 0x20);
        assert_eq!(stored_ids, pooled_ids);
    }

    #[test]
    fn surplus_consists_of_expired_and_excess_files() {
        let mut state = PoolState::default();
        let (expired, kept, excess) =
            ((1, FileId(0)), (2, FileId(1)), (MAX_SPARE_BYTES, FileId(2)));
        state.released_files.insert(expired, Instant::now() - SPARE_FILE_LIFETIME);
        state.released_files.extend([kept, excess].map(|file| (file, Instant::now())));
        assert_eq!(state.list_surplus_files(), [expired, excess]);
    }
}
