//! The local disk as a cache of uploaded layers: space accounting, eviction and open files.
//!
//! Invariants:
//! - Space is reserved before a file is written and returned after it is unlinked.
//! - Eviction acts on layer handles, never on paths. It only drops a layer's reference to its
//!   local file, so it cannot affect a file that compaction has put in that layer's place (R4).
//! - A spare directory belongs to no attachment. Whoever takes it from the map owns it.
//! - The removal of a directory is repeated until it succeeds after the last call of its attachment.

pub(crate) mod block_files;
pub(crate) mod copy_usage;
pub(crate) mod delayed_layers;
pub(crate) mod evictable_layer;

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    io::ErrorKind::{NotADirectory, NotFound},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering},
    },
    time::Duration,
};

use pagestore_lifecycle::Gate;
use pagestore_manifest::LayerId;
use pagestore_platform::{DirectoryEntry, Disk, DiskFile};
use pagestore_types::DatabaseId;
use parking_lot::Mutex;
use quick_cache::{
    UnitWeighter,
    sync::{Cache, DefaultLifecycle},
};
use rustc_hash::FxBuildHasher;
use tokio::time::{Instant, timeout};

use self::{
    block_files::BlockFileServices,
    copy_usage::{Candidate, CopyUsage, VictimEstimate},
    delayed_layers::DelayedLayers,
};
use crate::{
    StorageConfig,
    byte_budget::{ByteBudget, Reservation},
};

const ROOT_DIRECTORY: &str = "attachments";
pub(crate) const FILE_BLOCK_BYTES: u64 = 4096;
/// How long a writer waits for eviction before it does without a local copy.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);
/// An eviction that has not returned its space after this long is repeated.
const EVICTION_TIMEOUT: Duration = Duration::from_millis(100);
/// How long a shutdown waits for the disk to remove or list its directory.
const DISPOSAL_TIMEOUT: Duration = Duration::from_secs(2);
const STALL_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The victims are estimated from at least this many copies, which gives their rank to about 1%.
const VICTIM_SAMPLE_LENGTH: usize = 1024;
const MAX_SPARE_AGE: Duration = Duration::from_secs(600);
/// How often the database of a spare directory is checked for deletion.
const SPARE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Layer files that a former process, an earlier attachment or a prefetch left for the next
/// attachment of their database.
pub struct SpareDirectory {
    pub path: PathBuf,
    pub files: Vec<DirectoryEntry>,
    reservation: Reservation,
    creation_time: Instant,
    check_time: Instant,
}

pub struct DiskCache {
    pub(crate) disk: Arc<dyn Disk>,
    limit_bytes: u64,
    budget: Arc<ByteBudget>,
    /// The layers whose download is queued or in progress.
    pub(crate) pending_downloads: Arc<ByteBudget>,
    /// Only its holder waits for the release of space, so a release wakes one writer.
    writer_queue: tokio::sync::Mutex<()>,
    /// Its start, and the total of released bytes at which it is complete.
    last_eviction: Mutex<Option<(Instant, u64)>>,
    /// Keyed by the id of the local copy.
    copies: Mutex<BTreeMap<u64, Arc<CopyUsage>>>,
    pub delayed_layers: DelayedLayers,
    pub block_files: BlockFileServices,
    spare_directories: Mutex<BTreeMap<DatabaseId, SpareDirectory>>,
    /// Each with the gate that the unfinished operations in it hold.
    deferred_removals: Mutex<Vec<(PathBuf, Gate)>>,
    pub open_files: Cache<u64, Arc<dyn DiskFile>, UnitWeighter, FxBuildHasher>,
    /// Seconds since the start of the engine, as of the last housekeeping tick.
    clock_s: AtomicU32,
    victim_estimate: Mutex<VictimEstimate>,
    is_estimate_in_use: AtomicBool,
}

/// Creates the root directory of the cache unless it exists, and returns its entries. It waits while the disk
/// is stalled, and fails on any other error.
pub async fn prepare_cache_directory(disk: &dyn Disk) -> std::io::Result<Vec<DirectoryEntry>> {
    let root = Path::new(ROOT_DIRECTORY);
    loop {
        let listing = async {
            disk.create_directory(root, Box::new(())).await?;
            disk.list_directory(root).await
        };
        match listing.await {
            Err(error) if error.kind() == std::io::ErrorKind::TimedOut => {
                tracing::warn!(%error, "waiting for the disk of the local cache");
                tokio::time::sleep(STALL_RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

impl DiskCache {
    pub fn new(config: &StorageConfig, disk: Arc<dyn Disk>) -> Self {
        let file_count = config.max_open_file_count;
        let lifecycle = DefaultLifecycle::default();
        Self {
            disk,
            // The rest is for directories and other file system metadata.
            limit_bytes: config.local_disk_bytes - config.local_disk_bytes / 50,
            budget: Arc::default(),
            pending_downloads: Arc::default(),
            writer_queue: Default::default(),
            last_eviction: Mutex::default(),
            copies: Mutex::default(),
            delayed_layers: DelayedLayers::default(),
            block_files: BlockFileServices::new(config),
            spare_directories: Mutex::default(),
            deferred_removals: Mutex::default(),
            open_files: Cache::with(
                file_count,
                file_count as u64,
                UnitWeighter,
                FxBuildHasher,
                lifecycle,
            ),
            clock_s: AtomicU32::new(0),
            victim_estimate: Mutex::new(VictimEstimate::INITIAL),
            is_estimate_in_use: AtomicBool::new(false),
        }
    }

    /// Returns a directory name that is never used again.
    pub fn get_directory_path(database_id: DatabaseId, id: LayerId) -> PathBuf {
        Path::new(ROOT_DIRECTORY).join(format!("{database_id}-{}-{}", id.log_id, id.sequence))
    }

    #[inline]
    pub fn get_clock_s(&self) -> u32 {
        self.clock_s.load(Ordering::Relaxed)
    }

    pub fn set_clock_s(&self, clock_s: u32) {
        self.clock_s.store(clock_s, Ordering::Relaxed);
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.budget.get_used_bytes()
    }

    /// Returns whether a file fits without causing eviction.
    pub fn has_free_space(&self, byte_count: u64) -> bool {
        self.get_used_bytes() + byte_count <= self.get_eviction_threshold()
    }

    /// What an eviction has just freed does not count as room, or each would cause the next.
    pub fn has_room_for_download(&self, byte_count: u64) -> bool {
        let pending_bytes = self.pending_downloads.get_used_bytes();
        self.has_free_space(byte_count + pending_bytes + self.limit_bytes / 16)
    }

    /// Housekeeping updates the estimate only while it is in use.
    pub(crate) fn get_victim_estimate(&self) -> VictimEstimate {
        self.is_estimate_in_use.store(true, Ordering::Relaxed);
        *self.victim_estimate.lock()
    }

    fn get_eviction_threshold(&self) -> u64 {
        self.limit_bytes - self.limit_bytes / 16
    }

    /// Accounts for a file that exists already.
    pub fn reserve_existing(&self, byte_count: u64) -> Reservation {
        self.budget.reserve(byte_count.next_multiple_of(FILE_BLOCK_BYTES))
    }

    /// Reserves space for a new file. Returns `None` if eviction does not free it in time.
    pub async fn reserve(&self, byte_count: u64) -> Option<Reservation> {
        let byte_count = byte_count.next_multiple_of(FILE_BLOCK_BYTES);
        if byte_count > self.limit_bytes / 2 {
            return None;
        }
        let wait_for_space = async {
            if let Some(reservation) = self.budget.try_reserve(byte_count, self.limit_bytes) {
                return reservation;
            }
            let _first_writer = self.writer_queue.lock().await;
            loop {
                let released = self.budget.released.notified();
                if let Some(reservation) = self.budget.try_reserve(byte_count, self.limit_bytes) {
                    return reservation;
                }
                self.evict_layers(
                    (self.get_used_bytes() + byte_count).saturating_sub(self.limit_bytes),
                );
                _ = timeout(EVICTION_TIMEOUT, released).await;
            }
        };
        timeout(RESERVATION_TIMEOUT, wait_for_space).await.ok()
    }

    pub(crate) fn register(&self, copy_id: u64, usage: Arc<CopyUsage>) {
        self.copies.lock().insert(copy_id, usage);
    }

    pub fn unregister(&self, copy_id: u64) {
        self.copies.lock().remove(&copy_id);
        self.open_files.remove(&copy_id);
    }

    /// Returns a sample of at least `min_count` copies, or all, the least useful first.
    fn list_candidates(&self, min_count: usize) -> Vec<Candidate> {
        let copies = self.copies.lock();
        let sample =
            Vec::from_iter(copies.values().step_by((copies.len() / min_count).max(1)).cloned());
        drop(copies);
        let clock_s = self.get_clock_s();
        let mut candidates =
            Vec::from_iter(sample.iter().filter_map(|usage| usage.create_candidate(clock_s)));
        // The bits of nonnegative numbers have their order.
        candidates.sort_by_cached_key(|it| {
            Reverse((it.layer.is_obsolete(clock_s), it.read_interval_s.to_bits()))
        });
        candidates
    }

    /// Starts the eviction of at least `byte_count` bytes, unless an earlier one is still returning that much.
    /// The search copies and sorts the list of all files, so only one runs at a time.
    pub fn evict_layers(&self, byte_count: u64) {
        let Some(mut last_eviction) = self.last_eviction.try_lock() else { return };
        let released_bytes = self.budget.get_released_bytes();
        if last_eviction.is_some_and(|(time, end_bytes)| {
            time.elapsed() < EVICTION_TIMEOUT && released_bytes + byte_count <= end_bytes
        }) {
            return;
        }
        let mut remaining_bytes =
            byte_count.max(self.limit_bytes / 64).next_multiple_of(FILE_BLOCK_BYTES);
        *last_eviction = Some((Instant::now(), released_bytes + remaining_bytes));
        let mut candidates = self.list_candidates(usize::MAX).into_iter();
        while remaining_bytes > 0
            && let Some(victim) = candidates.next()
        {
            remaining_bytes = remaining_bytes
                .saturating_sub(victim.byte_count.next_multiple_of(FILE_BLOCK_BYTES));
            victim.start_eviction();
        }
    }

    /// Removes old spare directories, and keeps some space free so that writers need not wait.
    pub async fn free_space(&self) {
        let is_unused = |(_, gate): &mut (_, Gate)| gate.list_holders().is_empty();
        let removals: Vec<_> = self.deferred_removals.lock().extract_if(.., is_unused).collect();
        for (path, _) in removals {
            self.remove_directory(&path).await;
        }
        loop {
            let is_full = !self.has_free_space(0);
            let is_removable = |_: &_, spare: &mut SpareDirectory| {
                is_full || spare.creation_time.elapsed() > MAX_SPARE_AGE
            };
            let Some((_, spare)) =
                self.spare_directories.lock().extract_if(.., is_removable).next()
            else {
                break;
            };
            self.remove_directory(&spare.path).await;
        }
        if self.is_estimate_in_use.swap(false, Ordering::Relaxed)
            && let Some(estimate) = VictimEstimate::new(&self.list_candidates(VICTIM_SAMPLE_LENGTH))
        {
            *self.victim_estimate.lock() = estimate;
        }
        if self.block_files.is_memory_short() {
            let mut candidates = self.list_candidates(usize::MAX);
            candidates.retain(Candidate::is_partial);
            candidates.truncate(candidates.len().div_ceil(16));
            candidates.into_iter().for_each(Candidate::start_eviction);
        }
        if !self.has_free_space(0) {
            self.evict_layers(self.get_used_bytes().saturating_sub(self.get_eviction_threshold()));
        }
    }

    /// Turns the directories of earlier processes into spare directories.
    pub async fn scan_directories(&self) -> std::io::Result<()> {
        let root = Path::new(ROOT_DIRECTORY);
        for entry in prepare_cache_directory(&*self.disk).await? {
            let path = root.join(&entry.name);
            match entry.name.split('-').next().and_then(|id| id.parse().ok()) {
                Some(database_id) => self.add_spare_directory(database_id, path).await,
                None => tracing::warn!(?path, "ignoring an unknown entry in the cache directory"),
            }
        }
        Ok(())
    }

    /// Keeps the files in `path` for the next attachment. Of two directories, the larger stays.
    pub async fn add_spare_directory(&self, database_id: DatabaseId, path: PathBuf) {
        let files = match self.disk.list_directory(&path).await {
            Ok(files) => files,
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return,
            Err(_) => return self.defer_removal(path, Gate::new()),
        };
        let sizes = files.iter().map(|file| file.byte_count.next_multiple_of(FILE_BLOCK_BYTES));
        let reservation = self.budget.reserve(sizes.sum());
        let now = Instant::now();
        let spare =
            SpareDirectory { path, files, reservation, creation_time: now, check_time: now };
        let redundant = {
            let mut spares = self.spare_directories.lock();
            let size = spare.reservation.get_byte_count();
            match spares.get(&database_id) {
                Some(other) if other.reservation.get_byte_count() > size => Some(spare),
                _ => spares.insert(database_id, spare),
            }
        };
        if let Some(redundant) = redundant {
            self.remove_directory(&redundant.path).await;
        }
    }

    pub fn take_spare_directory(&self, database_id: DatabaseId) -> Option<SpareDirectory> {
        self.spare_directories.lock().remove(&database_id)
    }

    /// Returns the databases of up to `max_count` spare directories whose check is due, the most
    /// overdue first, and schedules their next check.
    pub fn select_spares_to_check(&self, max_count: usize) -> Vec<DatabaseId> {
        let now = Instant::now();
        let mut spares = self.spare_directories.lock();
        let mut due_spares: Vec<_> = spares
            .iter_mut()
            .filter(|(_, spare)| now >= spare.check_time + SPARE_CHECK_INTERVAL)
            .collect();
        due_spares.sort_by_key(|(_, spare)| spare.check_time);
        let schedule_check = |(database_id, spare): (&DatabaseId, &mut SpareDirectory)| {
            spare.check_time = now;
            *database_id
        };
        due_spares.into_iter().take(max_count).map(schedule_check).collect()
    }

    pub async fn remove_spare_directory(&self, database_id: DatabaseId) {
        if let Some(spare) = self.take_spare_directory(database_id) {
            self.remove_directory(&spare.path).await;
        }
    }

    /// Keeps the directory of an attachment that has ended as a spare of `kept_for`, or removes it.
    pub async fn dispose_of_directory(&self, path: PathBuf, kept_for: Option<DatabaseId>) {
        let disposal = async {
            match kept_for {
                Some(database_id) => self.add_spare_directory(database_id, path.clone()).await,
                None => self.remove_directory(&path).await,
            }
        };
        if timeout(DISPOSAL_TIMEOUT, disposal).await.is_err() {
            self.defer_removal(path, Gate::new());
        }
    }

    /// Has housekeeping remove `path` once `gate` is empty.
    pub fn defer_removal(&self, path: PathBuf, gate: Gate) {
        self.deferred_removals.lock().push((path, gate));
    }

    /// Removes a directory that no attachment uses, now or when the disk works again.
    async fn remove_directory(&self, path: &Path) {
        if let Err(error) = self.disk.remove_directory(path, Box::new(())).await
            && error.kind() != NotFound
        {
            tracing::debug!(?path, %error, "deferring the removal of a cache directory");
            self.defer_removal(path.to_owned(), Gate::new());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use futures::future::join_all;
    use pagestore_platform::MemoryDisk;

    use super::{evictable_layer::*, *};

    /// Counts how often an eviction has considered it.
    #[derive(Default)]
    struct CountingLayer(AtomicUsize);

    impl EvictableLayer for CountingLayer {
        fn get_byte_count(&self) -> u64 {
            FILE_BLOCK_BYTES
        }

        fn get_creation_s(&self) -> u32 {
            0
        }

        fn get_last_access_s(&self) -> u32 {
            self.0.fetch_add(1, Ordering::Relaxed);
            0
        }

        fn is_obsolete(&self, _: u32) -> bool {
            false
        }

        fn has_local_file(&self) -> bool {
            true
        }

        fn take_unused_file(&self) -> Option<UnusedFile> {
            None
        }

        fn drop_block_file(&self) {}

        fn start_eviction(self: Arc<Self>) {}

        fn end_write_delay(self: Arc<Self>) {}
    }

    #[tokio::test(start_paused = true)]
    async fn writers_that_wait_for_space_share_one_search_for_victims() {
        const WRITER_COUNT: usize = 50;
        let cache =
            DiskCache::new(&StorageConfig::new(64 << 20, 1 << 20), Arc::new(MemoryDisk::new()));
        let layer = Arc::new(CountingLayer::default());
        cache.register(
            0,
            CopyUsage::new(Arc::<CountingLayer>::downgrade(&layer), FILE_BLOCK_BYTES, 0),
        );
        let files = (0..cache.limit_bytes / FILE_BLOCK_BYTES).map(|_| cache.reserve_existing(1));
        let mut files = Vec::from_iter(files);
        let unlink_files = async {
            for _ in 0..WRITER_COUNT {
                tokio::time::sleep(Duration::from_millis(1)).await;
                files.pop();
            }
        };
        let writers = join_all((0..WRITER_COUNT).map(|_| cache.reserve(FILE_BLOCK_BYTES)));
        let (reservations, ()) = tokio::join!(writers, unlink_files);
        assert!(reservations.iter().all(Option::is_some));
        let search_count = layer.0.load(Ordering::Relaxed);
        assert!((1..=WRITER_COUNT / 4 + 1).contains(&search_count), "{search_count} searches");
    }
}
