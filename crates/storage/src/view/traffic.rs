//! Counts the reads and writes of a database, and derives the rates by which the cache values its pages.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use pagestore_layer_store::{Counter, LayerStore};
use parking_lot::Mutex;

const READS_PER_RATE_UPDATE: u64 = 16;

#[derive(Default)]
pub(crate) struct Traffic {
    pub read_count: Counter,
    /// Unlike `read_count`, it excludes the lookups of reads that were repeated or refused.
    pub served_page_count: Counter,
    /// The part of `served_page_count` that followers have reported.
    pub follower_read_count: Counter,
    /// It excludes the commits that an attach has replayed.
    pub ingested_bytes: Counter,
    /// The value of `read_count` at the last sample.
    sampled_read_count: AtomicU64,
    /// `ingested_bytes` and the page count at that sample.
    sampled_ingest: Mutex<(u64, u64)>,
}

impl Traffic {
    pub(super) fn start_sampling(&self, page_count: u64) {
        *self.sampled_ingest.lock() = (self.ingested_bytes.get(), page_count);
    }

    pub(super) fn sample_rates(&self, store: &LayerStore, page_count: u64, interval: Duration) {
        let (total_count, page_count) = (self.read_count.get(), page_count.max(1));
        let read_count = total_count - self.sampled_read_count.swap(total_count, Relaxed);
        store.page_directory.record_reads(read_count, interval.as_secs_f32());
        let rate = read_count as f32 / interval.as_secs_f32() / page_count as f32;
        store.set_page_reads_per_s(rate.max(store.get_page_reads_per_s() / 2.0));

        let (total_bytes, page_bytes) = (self.ingested_bytes.get(), store.page_size.as_usize());
        let (earlier_bytes, earlier_page_count) =
            std::mem::replace(&mut *self.sampled_ingest.lock(), (total_bytes, page_count));
        // Appended pages overwrite nothing.
        let overwritten_count = (total_bytes - earlier_bytes) as f32 / page_bytes as f32
            - page_count.saturating_sub(earlier_page_count) as f32;
        store.record_overwrite_rate(overwritten_count / interval.as_secs_f32() / page_count as f32)
    }

    /// Raises the read rate before the next sample, which is at most a second away. The cache would
    /// otherwise evict the first pages that it fetches for a database which has just become busy.
    pub(super) fn raise_read_rate(&self, store: &LayerStore, get_page_count: impl FnOnce() -> u64) {
        let read_count =
            self.read_count.get().saturating_sub(self.sampled_read_count.load(Relaxed));
        if read_count.is_multiple_of(READS_PER_RATE_UPDATE) {
            let rate = read_count as f32 / get_page_count().max(1) as f32;
            store.set_page_reads_per_s(rate.max(store.get_page_reads_per_s()));
        }
    }
}
