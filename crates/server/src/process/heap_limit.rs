//! Keeps the heap and the arena together within a limit, however fast the heap grows.
//!
//! A heap that grows beyond the limit takes its memory from the arena: at once from free slabs, and
//! otherwise from slabs that the *reclaim thread* evicts. Only if the cache is at its minimum does an
//! allocation wait for a purge of the heap's free pages.
//!
//! Invariants:
//! - `committed_bytes` counts the pages that are in use, free or being purged, before their first touch.
//! - An allocation that exceeds `max_bytes` waits until it no longer does, or until a purge that began
//!   after the allocation has ended. So neither the cache nor free pages cause an excess.
//! - Nothing here allocates, and the reclaim thread takes no lock that a waiting allocation holds.

use std::{
    cell::Cell,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst},
    },
    thread::{self, Thread},
    time::{Duration, Instant},
};

use pagestore_arena::Arena;

const POLL_INTERVAL: Duration = Duration::from_micros(100);
/// An allocation stops waiting once no memory has been reclaimed for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 600 } else { 1 });

/// What the arena keeps beside its buffers, so that the cache is never empty.
const MIN_CACHE_BYTES: u64 = 4 << 20;

pub(super) fn get_min_arena_bytes(arena: &Arena) -> u64 {
    arena.get_buffer_bytes() + MIN_CACHE_BYTES
}

thread_local! {
    static IS_RECLAIM_THREAD: Cell<bool> = const { Cell::new(false) };
}

pub(super) static HEAP_LIMIT: HeapLimit = HeapLimit::new();

pub(super) struct HeapLimit {
    committed_bytes: AtomicI64,
    peak_committed_bytes: AtomicI64,
    /// The limit for `committed_bytes` plus the resident size of the arena.
    max_bytes: AtomicU64,
    arena: OnceLock<Arena>,
    is_purge_requested: AtomicBool,
    started_purge_count: AtomicU64,
    finished_purge_count: AtomicU64,
    wait_us: AtomicU64,
    reclaim_thread: OnceLock<Thread>,
}

impl HeapLimit {
    const fn new() -> Self {
        Self {
            committed_bytes: AtomicI64::new(0),
            peak_committed_bytes: AtomicI64::new(0),
            max_bytes: AtomicU64::new(u64::MAX),
            arena: OnceLock::new(),
            is_purge_requested: AtomicBool::new(false),
            started_purge_count: AtomicU64::new(0),
            finished_purge_count: AtomicU64::new(0),
            wait_us: AtomicU64::new(0),
            reclaim_thread: OnceLock::new(),
        }
    }

    pub fn set_arena(&self, arena: Arena) {
        _ = self.arena.set(arena);
    }

    pub fn get_committed_bytes(&self) -> u64 {
        self.committed_bytes.load(SeqCst).max(0) as u64
    }

    /// Returns the highest committed size since the previous call.
    pub fn take_peak_committed_bytes(&self) -> u64 {
        self.peak_committed_bytes.swap(0, SeqCst).max(0) as u64
    }

    /// Returns the time for which allocations have waited, summed over all threads.
    pub fn get_wait_us(&self) -> u64 {
        self.wait_us.load(SeqCst)
    }

    pub fn set_max_bytes(&self, byte_count: u64) {
        self.max_bytes.store(byte_count, SeqCst);
    }

    fn get_excess_bytes(&self) -> u64 {
        let arena_bytes = self.arena.get().map_or(0, Arena::get_resident_bytes);
        (self.get_committed_bytes() + arena_bytes).saturating_sub(self.max_bytes.load(SeqCst))
    }

    /// Lowers the limit of the arena to what the heap leaves, but not below its minimum.
    fn limit_arena(&self) -> Option<&Arena> {
        let available_bytes =
            self.max_bytes.load(SeqCst).saturating_sub(self.get_committed_bytes());
        self.arena.get().inspect(|arena| {
            arena.lower_limit_bytes(available_bytes.max(get_min_arena_bytes(arena)))
        })
    }

    /// Counts `byte_count` new bytes, and blocks the calling thread until they may be touched.
    pub fn commit_bytes(&self, byte_count: usize) {
        let previous_bytes = self.committed_bytes.fetch_add(byte_count as i64, SeqCst);
        self.peak_committed_bytes.fetch_max(previous_bytes + byte_count as i64, SeqCst);
        let arena = self.limit_arena();
        if self.get_excess_bytes() == 0 || IS_RECLAIM_THREAD.get() {
            return;
        }
        let (earlier_purge_count, start_time) = (self.count_started_purges(), Instant::now());
        arena.inspect(|arena| arena.release_excess_slabs());
        let (mut min_excess_bytes, mut progress_time) = (self.get_excess_bytes(), start_time);
        while min_excess_bytes > 0
            && self.count_finished_purges() <= earlier_purge_count
            && progress_time.elapsed() < PROGRESS_TIMEOUT
        {
            self.wake_reclaim_thread();
            thread::sleep(POLL_INTERVAL);
            let excess_bytes = self.get_excess_bytes();
            if excess_bytes < min_excess_bytes {
                (min_excess_bytes, progress_time) = (excess_bytes, Instant::now());
            }
        }
        if min_excess_bytes > 0 && self.get_excess_bytes() > 0 {
            // The waiting threads hold the memory, so none waits until the limit is set again.
            self.set_max_bytes(u64::MAX);
        }
        self.wait_us.fetch_add(start_time.elapsed().as_micros() as u64, SeqCst);
    }

    pub fn decommit_bytes(&self, byte_count: usize) {
        self.committed_bytes.fetch_sub(byte_count as i64, SeqCst);
    }

    fn wake_reclaim_thread(&self) {
        self.reclaim_thread.get().inspect(|thread| thread.unpark());
    }

    /// Buffers can take the arena beyond its limit, and no allocation from the heap need follow.
    pub fn reclaim_excess(&self) {
        if self.get_excess_bytes() > 0 {
            self.wake_reclaim_thread();
        }
    }

    /// Does nothing while a purge is in progress.
    pub fn request_purge(&self) {
        if self.count_started_purges() == self.count_finished_purges() {
            self.is_purge_requested.store(true, SeqCst);
            self.wake_reclaim_thread();
        }
    }

    pub fn count_started_purges(&self) -> u64 {
        self.started_purge_count.load(SeqCst)
    }

    fn count_finished_purges(&self) -> u64 {
        self.finished_purge_count.load(SeqCst)
    }

    /// Runs the reclaim thread until the process ends. One thread may call this.
    pub fn serve_reclaims(&self, purge_free_pages: fn()) {
        self.reclaim_thread.get_or_init(thread::current);
        IS_RECLAIM_THREAD.set(true);
        loop {
            if self.get_excess_bytes() > 0 {
                self.limit_arena().inspect(|arena| arena.evict_excess_slabs());
            }
            if self.is_purge_requested.load(SeqCst) || self.get_excess_bytes() > 0 {
                self.started_purge_count.fetch_add(1, SeqCst);
                purge_free_pages();
                // A reader may have held a slab at the first attempt, or the heap may have grown since.
                if self.get_excess_bytes() > 0 {
                    self.limit_arena().inspect(|arena| arena.evict_excess_slabs());
                }
                self.is_purge_requested.store(false, SeqCst);
                self.finished_purge_count.fetch_add(1, SeqCst);
            }
            thread::park();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pagestore_arena::{ArenaBuffer, CachedExtent, ExtentEvictor};
    use parking_lot::Mutex;

    use super::*;

    struct TestCache(Mutex<Vec<ArenaBuffer>>);

    impl ExtentEvictor for TestCache {
        fn evict_extent(&self, extent: CachedExtent) {
            self.0.lock().retain(|entry| entry.as_ptr().addr() != extent.address);
        }
    }

    #[test]
    fn a_heap_at_the_limit_grows_only_after_the_arena_has_shrunk() {
        static LIMIT: HeapLimit = HeapLimit::new();
        let arena = Arena::new(16 << 20);
        let entries = (0..192).map(|_| arena.allocate_cached(64 << 10, 0).unwrap());
        let cache = Arc::new(TestCache(Mutex::new(entries.collect())));
        arena.set_evictor(Arc::<TestCache>::downgrade(&cache));
        while arena.populate_huge_page(16 << 20) {}
        LIMIT.set_arena(arena.clone());
        LIMIT.set_max_bytes(16 << 20);

        // Free slabs need no other thread.
        LIMIT.commit_bytes(4 << 20);
        assert_eq!((arena.get_resident_bytes(), cache.0.lock().len()), (12 << 20, 192));

        thread::spawn(|| LIMIT.serve_reclaims(|| {}));
        LIMIT.commit_bytes(8 << 20);
        assert_eq!((arena.get_resident_bytes(), cache.0.lock().len()), (4 << 20, 64));
        assert_eq!(LIMIT.count_started_purges(), 0);

        // Without any cache, each read would fetch the indexes of all its layers again.
        LIMIT.commit_bytes(4 << 20);
        assert_eq!(cache.0.lock().len(), 64);
    }
}
