//! Keeps the allocator from growing the heap beyond a limit while it has free pages to return.
//!
//! jemalloc first withdraws all free pages from use, and then returns them to the kernel one range at
//! a time, which takes seconds in a large heap. Meanwhile every allocation needs new pages.
//!
//! Invariants:
//! - `committed_bytes` counts the pages that are in use, free or being purged, before their first touch.
//! - An allocation that takes it above `max_committed_bytes` waits until it no longer does, or until
//!   a purge that began after the allocation has ended. So free pages never cause an excess.
//! - Nothing here allocates, and the purging thread takes no lock that a waiting allocation holds.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst},
    },
    thread::{self, Thread},
    time::{Duration, Instant},
};

const POLL_INTERVAL: Duration = Duration::from_micros(100);
/// An allocation stops waiting once no page has been purged for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 600 } else { 1 });

pub(super) static HEAP_LIMIT: HeapLimit = HeapLimit {
    committed_bytes: AtomicI64::new(0),
    max_committed_bytes: AtomicI64::new(i64::MAX),
    is_purge_requested: AtomicBool::new(false),
    started_purge_count: AtomicU64::new(0),
    finished_purge_count: AtomicU64::new(0),
    purging_thread: OnceLock::new(),
};

pub(super) struct HeapLimit {
    committed_bytes: AtomicI64,
    max_committed_bytes: AtomicI64,
    is_purge_requested: AtomicBool,
    started_purge_count: AtomicU64,
    finished_purge_count: AtomicU64,
    purging_thread: OnceLock<Thread>,
}

impl HeapLimit {
    pub fn get_committed_bytes(&self) -> u64 {
        self.committed_bytes.load(SeqCst).max(0) as u64
    }

    pub fn set_max_committed_bytes(&self, byte_count: u64) {
        self.max_committed_bytes.store(byte_count.try_into().unwrap_or(i64::MAX), SeqCst);
    }

    pub fn is_exceeded(&self) -> bool {
        self.committed_bytes.load(SeqCst) > self.max_committed_bytes.load(SeqCst)
    }

    /// Counts `byte_count` new bytes, and blocks the calling thread until they may be touched.
    pub fn commit_bytes(&self, byte_count: usize) {
        let byte_count = byte_count as i64;
        let mut lowest_bytes = self.committed_bytes.fetch_add(byte_count, SeqCst) + byte_count;
        let (earlier_purge_count, mut progress_time) =
            (self.count_started_purges(), Instant::now());
        while self.is_exceeded()
            && self.count_finished_purges() <= earlier_purge_count
            && progress_time.elapsed() < PROGRESS_TIMEOUT
        {
            self.request_purge();
            thread::sleep(POLL_INTERVAL);
            let committed_bytes = self.committed_bytes.load(SeqCst);
            if committed_bytes < lowest_bytes {
                (lowest_bytes, progress_time) = (committed_bytes, Instant::now());
            }
        }
        if self.is_exceeded() {
            // Only eviction can help, so no allocation waits until the limit is set again.
            self.max_committed_bytes.store(i64::MAX, SeqCst);
        }
    }

    pub fn decommit_bytes(&self, byte_count: usize) {
        self.committed_bytes.fetch_sub(byte_count as i64, SeqCst);
    }

    /// Does nothing while a purge is in progress.
    pub fn request_purge(&self) {
        if self.count_started_purges() == self.count_finished_purges() {
            self.is_purge_requested.store(true, SeqCst);
            self.purging_thread.get().inspect(|thread| thread.unpark());
        }
    }

    pub fn count_started_purges(&self) -> u64 {
        self.started_purge_count.load(SeqCst)
    }

    pub fn count_finished_purges(&self) -> u64 {
        self.finished_purge_count.load(SeqCst)
    }

    /// Calls `purge_free_pages` on request, until the process ends. One thread may call this.
    pub fn serve_purges(&self, purge_free_pages: fn()) {
        self.purging_thread.get_or_init(thread::current);
        loop {
            if self.is_purge_requested.load(SeqCst) {
                self.started_purge_count.fetch_add(1, SeqCst);
                purge_free_pages();
                self.is_purge_requested.store(false, SeqCst);
                self.finished_purge_count.fetch_add(1, SeqCst);
            }
            thread::park();
        }
    }
}
