//! Values the parts of entries, and evicts the least valuable ones.
//!
//! A *score* is the disk reads per second that one byte saves, as in the block cache. A *sweep* visits one
//! leaf of any database, and evicts each part whose score is below a threshold. The threshold adapts so
//! that a fixed fraction of the visited bytes is evicted.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicU8, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use pagestore_arena::prefetch_value;
use pagestore_platform::yield_after_time_slice;
use parking_lot::Mutex;
use slab::Slab;

use super::{
    AtomicFloat, PageDirectory,
    entry::{BASE_READS, Entry, IMAGE_READS},
    entry_memory::EntryMemory,
    leaf::{EntryLock, LEAF_BYTES, Leaf, LeafTable, decode_tag, spin_for_lock},
    tail::TailRecord,
};
use crate::cache::ADMISSION_FACTOR;

/// Sweeps evict one part in this many of the bytes that they visit.
const EVICTED_BYTES_DIVISOR: f32 = 24.0;
/// A sweep that evicts this much too little raises the threshold by a factor of e.
const THRESHOLD_STEP_BYTES: f32 = 262_144.0;
/// After this many sweeps without a victim, the threshold is far too low and rises faster.
const MAX_IDLE_SWEEP_COUNT: u32 = 32;
const IDLE_THRESHOLD_FACTOR: f32 = 1.5;
const MIN_THRESHOLD: f32 = 1e-9;
/// No part has a higher score.
const MAX_THRESHOLD: f32 = 1e3;
/// A prime, so that consecutive sweeps visit unrelated leaves.
const SWEEP_STRIDE: usize = 1_000_003;
const MAX_PROBE_COUNT: usize = 256;

/// The read counts are halved once the server has had this many reads for each 8 KiB of its cache,
/// but within these limits.
const READS_PER_TICK_AND_PAGE: u64 = 16;
const MIN_TICK_S: f32 = 2.0;
const MAX_TICK_S: f32 = 120.0;
/// The mean rate of a database's pages counts as much as this many reads of each.
const PRIOR_READ_COUNT: f32 = 0.5;
/// The prior of a page that has been read counts for at most this long, since it says little about the
/// few pages of a large database that are read at all.
const MAX_PRIOR_S: f32 = 30.0;
const MAX_UNREAD_PRIOR_S: f32 = 3600.0;
/// Without its records, a read needs a chunk for about each this many bytes of them.
const TAIL_BYTES_PER_CHUNK: usize = 256;
const MAX_CHUNK_COUNT: usize = 4;
/// A search or a long replay takes about this part of the time of a disk read.
const SEARCH_COST: f32 = 0.25;
/// A miss does not bring back a pinned page for less than a chunk of each run.
const PINNED_WEIGHT: f32 = 4.0;

/// The read rate of a database is the mean of about this long.
const RECENT_WINDOW_S: f32 = 2.0;
/// A change of that rate counts only if it exceeds about this many reads.
const SIGNIFICANT_READ_COUNT: f32 = 32.0;
const MAX_WINDOW_FACTOR: f32 = 16.0;

/// The reads of one database.
#[derive(Default)]
pub(super) struct ReadTotals {
    /// It is halved like the read counts of the entries, and as of `tick`.
    decayed_count: f32,
    tick: u8,
    /// The reads of the last [`RECENT_WINDOW_S`].
    recent_count: f32,
}

/// The leaves of all directories, and the clock of their read counts.
#[derive(Default)]
pub(crate) struct LeafRegistry {
    tick: AtomicU8,
    time_s: AtomicFloat,
    tick_time_s: AtomicFloat,
    /// The time for which the read counts stood at the last tick.
    tick_window_s: AtomicFloat,
    threshold: AtomicFloat,
    /// The reads since the last tick.
    read_count: AtomicU64,
    next_key: AtomicUsize,
    idle_sweep_count: AtomicU32,
    pub(super) slab: Mutex<Slab<Weak<Leaf>>>,
    discarded_tables: Mutex<Vec<Arc<LeafTable>>>,
}

impl LeafRegistry {
    pub(super) fn discard_tables(&self, tables: impl Iterator<Item = Arc<LeafTable>>) {
        self.discarded_tables.lock().extend(tables);
    }

    /// Frees the entries of closed directories. Their leaves refer to the cache, so its owner must call this.
    pub fn drop_discarded_tables(&self) {
        drop(std::mem::take(&mut *self.discarded_tables.lock()));
    }

    /// Like [`Self::drop_discarded_tables`], and yields in between.
    pub async fn free_discarded_tables(&self) {
        while let Some(table) = { self.discarded_tables.lock().pop() } {
            let leaves = Vec::from_iter(table.iter_leaves().cloned());
            drop(table);
            for leaf in leaves {
                drop(leaf);
                yield_after_time_slice().await;
            }
        }
    }

    #[inline]
    pub(super) fn get_tick(&self) -> u8 {
        self.tick.load(Relaxed)
    }

    #[inline]
    pub(super) fn get_time_s(&self) -> f32 {
        self.time_s.get()
    }

    fn get_window_s(&self) -> f32 {
        self.tick_window_s.get() + self.time_s.get() - self.tick_time_s.get()
    }

    /// Sets the time since the start of the engine.
    pub fn set_clock(&self, time_s: f32, capacity_bytes: u64, is_full: bool) {
        // Entries lose worth over time, also while none is evicted. The threshold of an earlier, smaller
        // capacity would keep all pages out once the cache is full again.
        let decay = 1.0 + (time_s - self.time_s.get()) / 4.0;
        self.threshold.set(if is_full { self.threshold.get() / decay } else { 0.0 });
        self.time_s.set(time_s);
        let tick_s = time_s - self.tick_time_s.get();
        let is_due =
            self.read_count.load(Relaxed) > READS_PER_TICK_AND_PAGE * (capacity_bytes >> 13);
        if tick_s >= if is_due { MIN_TICK_S } else { MAX_TICK_S } {
            self.tick_window_s.set(self.get_window_s() / 2.0);
            self.tick_time_s.set(time_s);
            self.read_count.store(0, Relaxed);
            self.tick.fetch_add(1, Relaxed);
        }
    }

    /// Returns the score below which a sweep evicts.
    pub fn get_threshold(&self) -> f32 {
        self.threshold.get().max(MIN_THRESHOLD)
    }

    /// Sweeps one leaf. Returns `false` if further calls would free nothing.
    pub fn sweep_next_leaf(&self) -> bool {
        let Some(leaves) = spin_for_lock(&self.slab).filter(|it| !it.is_empty()) else {
            return false;
        };
        let mut key = self.next_key.load(Relaxed);
        let leaf = (0..MAX_PROBE_COUNT).find_map(|_| {
            key = (key + SWEEP_STRIDE) % leaves.capacity();
            leaves.get(key).cloned()
        });
        self.next_key.store(key, Relaxed);
        drop(leaves);
        let Some(leaf) = leaf.as_ref().map(Weak::upgrade) else { return true };
        let threshold = self.get_threshold();
        let sweep =
            leaf.and_then(|leaf| Some(leaf.directory.upgrade()?.sweep_leaf(&leaf, threshold)));
        let (visited_bytes, evicted_bytes) = sweep.unwrap_or_default();
        let idle_count = if evicted_bytes > 0 {
            0
        } else {
            self.idle_sweep_count.load(Relaxed).saturating_add(1)
        };
        self.idle_sweep_count.store(idle_count, Relaxed);
        let deficit_bytes = visited_bytes as f32 / EVICTED_BYTES_DIVISOR - evicted_bytes as f32;
        let factor = match idle_count > MAX_IDLE_SWEEP_COUNT {
            true => IDLE_THRESHOLD_FACTOR,
            false => (deficit_bytes / THRESHOLD_STEP_BYTES).exp(),
        };
        self.threshold.set((threshold * factor).min(MAX_THRESHOLD));
        threshold < MAX_THRESHOLD || evicted_bytes > 0
    }

    /// Frees the extent at `address`, if `tag` names the entry that holds it. With `relocates`, the content
    /// moves to another extent if there is one. Returns `false` if it has not found the entry,
    /// on whose lock it never sleeps.
    pub fn evacuate_extent(&self, tag: u64, address: usize, relocates: bool) -> bool {
        let Some((key, index)) = decode_tag(tag) else { return false };
        let leaf = spin_for_lock(&self.slab).and_then(|leaves| leaves.get(key)?.upgrade());
        let Some(leaf) = leaf else { return false };
        let Some(mut entry) = spin_for_lock(&leaf.entries[index].0) else { return false };
        let (entry, memory) = (&mut *entry, leaf.get_memory(index));
        let is_base = entry.base.get_address() == address;
        let buffer = if is_base { &mut entry.base } else { &mut entry.tail.0 };
        if buffer.get_address() != address {
            return false;
        }
        match relocates.then(|| memory.copy_to_buffer(buffer)).flatten() {
            Some(copy) => memory.replace_buffer(buffer, copy),
            None if is_base => memory.free_buffer(buffer),
            None => entry.reset_to(entry.end_lsn, memory),
        }
        true
    }
}

/// Estimates the scores in one directory.
pub(super) struct Valuation {
    window_s: f32,
    prior_s: f32,
    pinned_reads_per_s: f32,
}

impl Valuation {
    pub fn estimate_reads_per_s(&self, read_count: u8) -> f32 {
        let prior_s = if read_count > 0 { self.prior_s.min(MAX_PRIOR_S) } else { self.prior_s };
        (f32::from(read_count) + PRIOR_READ_COUNT) / (self.window_s + prior_s)
    }

    fn compute_page_score(&self, read_count: u8, byte_count: usize) -> f32 {
        let weight = if self.pinned_reads_per_s > 0.0 { PINNED_WEIGHT } else { 1.0 };
        weight * (self.estimate_reads_per_s(read_count) + self.pinned_reads_per_s)
            / byte_count as f32
    }

    /// `byte_count` is the size of records without the last image.
    fn compute_record_score(&self, read_count: u8, byte_count: usize) -> f32 {
        let chunk_count = byte_count.div_ceil(TAIL_BYTES_PER_CHUNK).min(MAX_CHUNK_COUNT);
        self.estimate_reads_per_s(read_count) * chunk_count as f32 / byte_count as f32
    }

    /// Returns the disk reads per second that the whole `entry` saves.
    fn estimate_saved_reads(&self, entry: &Entry, page_bytes: usize) -> f32 {
        let (read_count, tail_bytes) = (entry.count_reads(), entry.tail.0.len());
        let chunk_count = tail_bytes.div_ceil(TAIL_BYTES_PER_CHUNK).min(MAX_CHUNK_COUNT);
        let has_page = !entry.base.is_empty() || tail_bytes > page_bytes;
        self.estimate_reads_per_s(read_count) * (SEARCH_COST + chunk_count as f32)
            + if has_page { self.compute_page_score(read_count, 1) } else { 0.0 }
    }
}

impl PageDirectory {
    /// Records the reads of the last `interval_s`.
    ///
    /// The read counts of the entries tell each page's share of the database's reads. So when the rate of
    /// those changes, the estimates of all pages follow it at once, without waiting for their counts.
    pub fn record_reads(&self, read_count: u64, interval_s: f32) {
        let (registry, totals) = (&self.cache.leaves, &mut *self.read_totals.lock());
        registry.read_count.fetch_add(read_count, Relaxed);
        let tick_count = registry.get_tick().wrapping_sub(totals.tick);
        totals.tick = totals.tick.wrapping_add(tick_count);
        totals.decayed_count =
            totals.decayed_count * 0.5f32.powi(tick_count.into()) + read_count as f32;
        totals.recent_count =
            totals.recent_count * (1.0 - interval_s / RECENT_WINDOW_S).max(0.0) + read_count as f32;
        let expected_count =
            totals.decayed_count * RECENT_WINDOW_S / registry.get_window_s().max(RECENT_WINDOW_S);
        let factor = (expected_count + SIGNIFICANT_READ_COUNT)
            / (totals.recent_count + SIGNIFICANT_READ_COUNT);
        self.window_factor.set(factor.min(MAX_WINDOW_FACTOR));
    }

    pub(super) fn create_valuation(&self) -> Valuation {
        // With skewed reads, most pages are read less often than the mean.
        let prior_s = PRIOR_READ_COUNT / (self.page_reads_per_s.get() / 2.0);
        Valuation {
            window_s: (self.cache.leaves.get_window_s() * self.window_factor.get())
                .max(RECENT_WINDOW_S),
            prior_s: prior_s.min(MAX_UNREAD_PRIOR_S),
            pinned_reads_per_s: self.pinned_reads_per_s.get(),
        }
    }

    /// Returns whether `byte_count` bytes are worth `score`, and makes room for them.
    fn admit_bytes(&self, score: f32, byte_count: usize) -> bool {
        self.cache.is_worth_score(score, byte_count) && self.cache.make_room(byte_count)
    }

    pub(super) fn is_page_worth_caching(&self, read_count: u8, byte_count: usize) -> bool {
        let score = self.create_valuation().compute_page_score(read_count, byte_count);
        self.cache.is_worth_score(score / ADMISSION_FACTOR, byte_count)
    }

    /// Returns whether a copy of a cached page is worth its memory, if it saves each read a long replay.
    pub(super) fn admit_copy(&self, read_count: u8, byte_count: usize) -> bool {
        let score = self.create_valuation().compute_page_score(read_count, byte_count);
        self.admit_bytes(SEARCH_COST * score / ADMISSION_FACTOR, byte_count)
    }

    /// Returns whether the tail of `entry` may get `record`, and makes room for it.
    pub(super) fn admit_record(&self, entry: &mut Entry, record: TailRecord<'_>) -> bool {
        let Some(capacity) = entry.tail.compute_growth(record.get_byte_count()) else {
            return true;
        };
        entry.decay_counts(self.cache.leaves.get_tick());
        let (valuation, read_count) = (self.create_valuation(), entry.count_reads());
        let added_bytes = capacity - entry.tail.0.len();
        let score = match record.is_image {
            true => valuation.compute_page_score(read_count, added_bytes),
            false => valuation.compute_record_score(read_count, added_bytes),
        };
        self.admit_bytes(score, added_bytes)
    }

    /// Returns the bytes that the leaf had, and those that have been evicted.
    fn sweep_leaf(&self, leaf: &Leaf, threshold: f32) -> (usize, usize) {
        leaf.entries.iter().for_each(|entry| prefetch_value(entry));
        let (valuation, tick) = (self.create_valuation(), self.cache.leaves.get_tick());
        let (mut visited_bytes, mut remaining_bytes, mut saved_reads_per_s) = (0, 0, 0.0);
        for (index, EntryLock(entry)) in leaf.entries.iter().enumerate() {
            let Some(mut entry) = entry.try_lock() else { return (0, 0) };
            entry.decay_counts(tick);
            visited_bytes += entry.base.len() + entry.tail.0.len();
            evict_parts(&mut entry, leaf.get_memory(index), &valuation, threshold);
            remaining_bytes += entry.base.len() + entry.tail.0.len();
            saved_reads_per_s += valuation.estimate_saved_reads(&entry, self.page_bytes);
        }
        // A few small parts may each be worth their bytes, and yet not the leaf that they keep.
        let is_unused = saved_reads_per_s / (LEAF_BYTES + remaining_bytes) as f32 <= threshold;
        if is_unused && std::mem::take(&mut remaining_bytes) > 0 {
            for (index, EntryLock(entry)) in leaf.entries.iter().enumerate() {
                let Some(mut entry) = entry.try_lock() else { continue };
                let end_lsn = entry.end_lsn;
                entry.reset_to(end_lsn, leaf.get_memory(index));
            }
        }
        let is_new = !leaf.is_unused.swap(is_unused, Relaxed) && is_unused;
        if is_unused {
            self.record_unused_leaf(leaf, is_new);
        }
        (
            visited_bytes + LEAF_BYTES,
            visited_bytes - remaining_bytes + usize::from(is_new) * LEAF_BYTES,
        )
    }
}

fn evict_parts(entry: &mut Entry, memory: EntryMemory<'_>, valuation: &Valuation, threshold: f32) {
    let [base_reads, image_reads] = [BASE_READS, IMAGE_READS].map(|it| entry.read_counts[it]);
    let image = entry.tail.get_last_image(memory.page_bytes);
    // Only reads of history need what precedes an image, so the prior of all reads overstates its worth.
    let history_threshold = threshold * if image.is_some() && base_reads == 0 { 8.0 } else { 1.0 };
    let is_base_evicted = !entry.base.is_empty()
        && valuation.compute_page_score(base_reads, entry.base.len()) <= history_threshold;
    if is_base_evicted {
        memory.free_buffer(&mut entry.base);
    }
    let Some(image) = image else {
        let byte_count = entry.tail.0.len();
        // The cached base is of no use without the records.
        let base_score = valuation.compute_page_score(base_reads, byte_count + entry.base.len());
        if byte_count > 0
            && valuation.compute_record_score(base_reads, byte_count).max(base_score) <= threshold
        {
            entry.reset_to(entry.end_lsn, memory);
        }
        return;
    };
    let byte_count = entry.tail.get_byte_count() - image.start;
    if valuation.compute_page_score(image_reads, byte_count) <= threshold {
        entry.read_counts = [entry.count_reads(), 0];
        if !(entry.tail.is_folded() && entry.tail.replace_records(image, &[], memory)) {
            entry.reset_to(entry.end_lsn, memory);
        }
    } else if image.start > 0
        && valuation.compute_record_score(base_reads, image.start) <= history_threshold
    {
        entry.drop_history(memory);
    }
}
