//! The spare files, and the thread that creates and removes them off the request path.
//!
//! Overwriting the file of a deleted object changes no file system metadata, and saves the discard
//! that its removal would send to the disk.
//!
//! Invariant: a spare file has a durable directory entry and, durably, no header.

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

/// Empty files are created in batches of this size, when fewer than a batch remain.
const EMPTY_FILE_BATCH_SIZE: usize = 64;
/// Spare files are removed above this total size, or when they have been unused for the lifetime.
const MAX_SPARE_BYTES: u64 = 1 << 30;
const SPARE_FILE_LIFETIME: Duration = Duration::from_secs(10);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
struct PoolState {
    empty_files: Vec<FileId>,
    /// Maps the capacity and id of each non-empty spare file to the time of its release.
    used_files: BTreeMap<(u64, FileId), Instant>,
    spare_bytes: u64,
    is_closed: bool,
}

impl PoolState {
    /// Prefers a file that is at most 25% too large, then one that grows by at most a factor of 2.
    fn take_file(&mut self, size: u64) -> Option<(u64, FileId)> {
        let get_range =
            |min, max| self.used_files.range((min, FileId(0))..=(max, FileId(u64::MAX)));
        let best_fit = (get_range(size, size.saturating_add(size / 4)).next())
            .or_else(|| get_range(size / 2, size).next_back());
        match best_fit {
            Some((&file, _)) => self.take_used_file(file).then_some(file),
            None => self.empty_files.pop().map(|id| (0, id)),
        }
    }

    fn take_used_file(&mut self, file: (u64, FileId)) -> bool {
        let is_present = self.used_files.remove(&file).is_some();
        self.spare_bytes -= if is_present { file.0 } else { 0 };
        is_present
    }

    /// Returns the expired files, and the largest ones above [`MAX_SPARE_BYTES`].
    fn list_surplus_files(&self) -> Vec<(u64, FileId)> {
        let (now, mut kept_bytes) = (Instant::now(), 0);
        let mut surplus_files = Vec::new();
        for (&(capacity, id), &release_time) in &self.used_files {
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
    fn create_file(&self) -> io::Result<FileId> {
        let id = FileId(self.next_file_id.fetch_add(1, Relaxed));
        self.directory.create_file(id).map(|()| id)
    }

    fn replenish_empty_files(&self) -> io::Result<()> {
        while self.state.lock().empty_files.len() < EMPTY_FILE_BATCH_SIZE {
            let ids: Vec<_> =
                (0..EMPTY_FILE_BATCH_SIZE).map(|_| self.create_file()).collect::<Result<_, _>>()?;
            self.directory.sync_entries()?;
            self.state.lock().empty_files.extend(ids);
        }
        Ok(())
    }

    fn maintain_files(&self) -> io::Result<()> {
        let surplus_files = self.state.lock().list_surplus_files();
        for file in surplus_files {
            if self.state.lock().is_closed {
                return Ok(());
            }
            if self.state.lock().take_used_file(file) {
                self.directory.remove_file(file.1)?;
            }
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
        if state.empty_files.len() < EMPTY_FILE_BATCH_SIZE {
            self.shared.maintenance_signal.notify_one();
        }
        drop(state);
        let (capacity, id) = match spare_file {
            Some(file) => file,
            None => {
                let id = self.shared.create_file()?;
                self.shared.directory.sync_entries()?;
                (0, id)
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
            let mut state = self.pool.state.lock();
            state.used_files.insert((self.capacity, self.id), Instant::now());
            state.spare_bytes += self.capacity;
        }
    }
}
