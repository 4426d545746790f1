//! A concurrent cache that keeps the entries with the most expected reads per byte.
//!
//! Every miss costs one disk read whatever the entry's size, so that order minimizes disk reads. An
//! entry's read rate starts at an estimate from its caller and then follows its hits. The victim is
//! the worst of a few entries. A full cache remembers the reads of evicted and rejected keys, and admits
//! one only if it is clearly worth more than a victim. See `journal/read-cache.md`.
//!
//! Invariants:
//! - `used_bytes` is the sum of the sizes of all entries whenever no shard is locked for writing.
//! - Nothing sleeps on a shard's lock, whose holder may have been preempted. A lookup misses and an
//!   insertion is skipped instead, which costs one read an I/O and does not stall its thread.

use std::{
    hash::{BuildHasher, Hash},
    sync::{
        OnceLock,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use hashbrown::HashTable;
use pagestore_layers::PageHashState;
use parking_lot::RwLock;

use super::read_history::{ReadCount, ReadHistory};

/// The bits of a hash that select the shard. A table uses the lowest bits and the highest seven.
pub(super) const SHARD_MASK: u64 = 1023 << 40;
const SAMPLE_LENGTH: usize = 16;
/// About 5 µs, which is less than the CPU time of the disk read that a miss costs.
const LOCK_ATTEMPT_COUNT: usize = 32;
const MAX_BUCKETS_PER_ENTRY: usize = 16;
/// The caller's estimate of a read rate counts as much as this many hits.
const PRIOR_HIT_COUNT: f32 = 0.5;
/// An entry is unlikely to miss more than this many of its expected reads in a row, so idle time
/// bounds its rate however often it was read before.
const MAX_SKIPPED_READ_COUNT: f32 = 3.0;
/// An estimate from a few hits can be too low by about this factor.
const IRREPLACEABLE_WEIGHT: f32 = 3.0;
/// Even a rarely read entry can have this many hits soon after its insertion.
const ACCIDENTAL_HIT_COUNT: u32 = 2;
/// A key must be worth this many victims. Exchanging entries of about equal worth only costs CPU time.
const ADMISSION_FACTOR: f32 = 1.5;
/// The read history has one part in this many of the initial capacity.
const HISTORY_DIVISOR: u64 = 256;
const TICK_S: f32 = 0.1;
/// The expected read rate of a redundant entry, which is below that of any other.
const REDUNDANT_READS_PER_S: f32 = 1e-7;
const MAX_EVICTIONS_PER_INSERTION: usize = 8;
const RETIRED_GROUP_SLOT_COUNT: usize = 1 << 14;
/// The share of its reads that an entry of a retired group is expected to keep.
const RETIRED_RATE_FACTOR: f32 = 1.0 / 16.0;
/// An entry of a retired group keeps its worth for this long after a hit.
const RETIREMENT_IDLE_TICK_COUNT: u32 = 30;

pub(super) trait CacheKey: Copy + Eq + Hash {
    /// Identifies the entries that lose their readers together.
    fn get_group_hash(&self) -> u64;

    #[inline]
    fn compute_hash(&self, state: &PageHashState) -> u64 {
        state.hash_one(self)
    }
}

/// Outlasts a holder that is running, but not one that has been preempted.
#[inline]
fn spin_for_lock<T>(try_lock: impl Fn() -> Option<T>) -> Option<T> {
    for _ in 0..LOCK_ATTEMPT_COUNT {
        match try_lock() {
            None => (0..8).for_each(|_| std::hint::spin_loop()),
            guard => return guard,
        }
    }
    None
}

/// The size of a new entry, and how often it is expected to be read.
#[derive(Clone, Copy)]
pub(super) struct Estimate {
    pub byte_count: u32,
    pub reads_per_s: f32,
    /// A miss does not bring the entry back, so a wrong eviction costs all its later reads.
    pub is_irreplaceable: bool,
}

impl Estimate {
    fn compute_mean_rate(self, count: ReadCount, tick: u32) -> f32 {
        let age_s = tick.saturating_sub(count.start_tick) as f32 * TICK_S;
        (count.hit_count as f32 + PRIOR_HIT_COUNT) / (age_s + PRIOR_HIT_COUNT / self.reads_per_s)
    }
}

/// All that eviction examines is in the first CPU cache line.
#[repr(C, align(64))]
struct Slot<K, V> {
    key: K,
    estimate: Estimate,
    insertion_tick: u32,
    last_read_tick: AtomicU32,
    hit_count: AtomicU32,
    /// Another entry has taken over its reads.
    is_redundant: bool,
    value: V,
}

impl<K, V> Slot<K, V> {
    fn get_read_count(&self) -> ReadCount {
        ReadCount { start_tick: self.insertion_tick, hit_count: self.hit_count.load(Relaxed) }
    }

    fn estimate_reads_per_s(&self, tick: u32) -> f32 {
        let get_elapsed_s = |start_tick| tick.saturating_sub(start_tick) as f32 * TICK_S;
        let (hit_count, idle_s) = (
            self.hit_count.load(Relaxed),
            get_elapsed_s(self.last_read_tick.load(Relaxed)) + TICK_S,
        );
        let mean_rate = self.estimate.compute_mean_rate(self.get_read_count(), tick);
        // An entry that was idle for long and is now read again gets time to show its new rate.
        let min_rate = hit_count.min(2) as f32 * PRIOR_HIT_COUNT / idle_s;
        mean_rate.clamp(min_rate, MAX_SKIPPED_READ_COUNT / idle_s)
    }
}

/// Aligned so that the locks of two shards share no CPU cache line.
#[repr(align(64))]
struct Shard<K, V>(RwLock<Table<K, V>>);

struct Table<K, V> {
    slots: HashTable<Slot<K, V>>,
    /// Where the next sample starts. Adjacent buckets hold unrelated keys.
    next_bucket_index: usize,
}

pub(super) struct SampledCache<K, V> {
    shards: Box<[Shard<K, V>]>,
    hash_state: PageHashState,
    /// One for each shard. It is allocated once the cache is half full.
    histories: Box<[OnceLock<ReadHistory>]>,
    history_bytes_per_shard: usize,
    tick: AtomicU32,
    /// The hashes of recently retired groups. A collision only forgets a retirement.
    retired_groups: Box<[AtomicU64]>,
    /// Boxed, since lookups read the other fields and insertions write these.
    usage: Box<Usage>,
}

#[derive(Default)]
struct Usage {
    capacity_bytes: AtomicU64,
    used_bytes: AtomicU64,
    /// The part of `used_bytes` that redundant entries have.
    redundant_bytes: AtomicU64,
    entry_count: AtomicU64,
    /// The bits of the moving average of the victims' reads per second and byte.
    victim_score: AtomicU32,
}

impl<K: CacheKey, V: Clone> SampledCache<K, V> {
    pub fn new(capacity_bytes: u64, hash_state: PageHashState) -> Self {
        let shard_count = (capacity_bytes >> 21).clamp(1, 1024).next_power_of_two();
        let create_shard =
            |_| Shard(RwLock::new(Table { slots: HashTable::new(), next_bucket_index: 0 }));
        Self {
            shards: (0..shard_count).map(create_shard).collect(),
            hash_state,
            histories: (0..shard_count).map(|_| OnceLock::new()).collect(),
            history_bytes_per_shard: (capacity_bytes / HISTORY_DIVISOR / shard_count) as usize,
            tick: AtomicU32::new(0),
            retired_groups: (0..RETIRED_GROUP_SLOT_COUNT).map(|_| AtomicU64::new(0)).collect(),
            usage: Box::new(Usage { capacity_bytes: capacity_bytes.into(), ..Usage::default() }),
        }
    }

    #[inline]
    pub fn compute_hash(&self, key: &K) -> u64 {
        key.compute_hash(&self.hash_state)
    }

    #[inline]
    fn find_shard(&self, key: &K) -> (&RwLock<Table<K, V>>, u64) {
        let hash = self.compute_hash(key);
        (self.get_shard(hash), hash)
    }

    #[inline]
    fn get_shard(&self, hash: u64) -> &RwLock<Table<K, V>> {
        &self.shards[self.get_shard_index(hash)].0
    }

    #[inline]
    fn get_shard_index(&self, hash: u64) -> usize {
        (hash >> SHARD_MASK.trailing_zeros()) as usize & (self.shards.len() - 1)
    }

    fn get_history(&self, hash: u64) -> Option<&ReadHistory> {
        self.histories[self.get_shard_index(hash)].get()
    }

    /// Counts a read of `key`, which is not cached. Returns whether it should be inserted.
    pub fn record_miss(&self, key: &K, estimate: Estimate) -> bool {
        let (hash, tick) = (self.compute_hash(key), self.tick.load(Relaxed));
        let Some(history) = self.get_history(hash) else { return true };
        let count = match history.find_count(hash, tick) {
            Some(count) => ReadCount { hit_count: count.hit_count + 1, ..count },
            None => ReadCount { start_tick: tick, hit_count: 0 },
        };
        history.store_count(hash, count, tick);
        // The caller's estimate is the higher one if the database has just become busy.
        let reads_per_s = estimate.compute_mean_rate(count, tick).max(estimate.reads_per_s / 2.0);
        self.is_worth_inserting(Estimate {
            reads_per_s: reads_per_s / ADMISSION_FACTOR,
            ..estimate
        })
    }

    #[inline]
    pub fn prefetch_shard(&self, key: &K) {
        pagestore_arena::prefetch_value(self.find_shard(key).0);
    }

    #[cfg(test)]
    fn get(&self, key: &K, counts_as_read: bool) -> Option<V> {
        self.read_entry(key, counts_as_read, |value, _| value.clone())
    }

    /// `read` also gets a low estimate of the entry's reads per second.
    #[inline]
    pub fn read_entry<T>(
        &self,
        key: &K,
        counts_as_read: bool,
        read: impl FnOnce(&V, f32) -> T,
    ) -> Option<T> {
        let (shard, hash) = self.find_shard(key);
        let table = spin_for_lock(|| shard.try_read())?;
        let slot = table.slots.find(hash, |slot| slot.key == *key)?;
        if counts_as_read {
            // Concurrent hits may count as one.
            slot.hit_count.store(slot.hit_count.load(Relaxed).saturating_add(1), Relaxed);
            slot.last_read_tick.store(self.tick.load(Relaxed), Relaxed);
        }
        let age_s =
            (self.tick.load(Relaxed).saturating_sub(slot.insertion_tick) + 1) as f32 * TICK_S;
        let hit_count = slot.hit_count.load(Relaxed).saturating_sub(ACCIDENTAL_HIT_COUNT);
        Some(read(&slot.value, hit_count as f32 / age_s))
    }

    /// Returns whether an entry fits easily, or is worth more than the entries that are being evicted.
    pub fn is_worth_inserting(&self, Estimate { byte_count, reads_per_s, .. }: Estimate) -> bool {
        self.has_room_for(byte_count)
            || reads_per_s / byte_count as f32
                > f32::from_bits(self.usage.victim_score.load(Relaxed))
    }

    pub fn has_room_for(&self, byte_count: u32) -> bool {
        // The capacity of a full cache fluctuates, and misses fill a small gap within milliseconds.
        let capacity_bytes = self.get_capacity_bytes();
        self.get_needed_bytes() + u64::from(byte_count) <= capacity_bytes - capacity_bytes / 16
    }

    /// Changes an entry, which keeps its read rate. `update` returns the new size, if it differs.
    pub fn update_entry(&self, key: &K, update: impl FnOnce(&mut V) -> Option<u32>) {
        let (shard, hash) = self.find_shard(key);
        if let Some(mut table) = shard.try_write()
            && let Some(slot) = table.slots.find_mut(hash, |slot| slot.key == *key)
            && let Some(byte_count) = update(&mut slot.value)
        {
            self.charge_bytes(byte_count);
            self.release_bytes(slot);
            (slot.estimate.byte_count, slot.is_redundant) = (byte_count, false);
        }
    }

    pub fn remove_entry(&self, key: &K) -> Option<V> {
        let (shard, hash) = self.find_shard(key);
        let mut table = shard.try_write()?;
        let (slot, _) = table.slots.find_entry(hash, |slot| slot.key == *key).ok()?.remove();
        self.release_bytes(&slot);
        Some(slot.value)
    }

    /// Returns an entry whose reads another one takes over. It stays only while there is room.
    pub fn supersede_entry(&self, key: &K) -> Option<V> {
        if !self.has_room_for(0) {
            return self.remove_entry(key);
        }
        let (shard, hash) = self.find_shard(key);
        let mut table = shard.try_write()?;
        let slot = table.slots.find_mut(hash, |slot| slot.key == *key)?;
        if !std::mem::replace(&mut slot.is_redundant, true) {
            (slot.estimate.reads_per_s, slot.hit_count) = (REDUNDANT_READS_PER_S, 0.into());
            self.usage.redundant_bytes.fetch_add(slot.estimate.byte_count.into(), Relaxed);
        }
        Some(slot.value.clone())
    }

    fn charge_bytes(&self, byte_count: u32) {
        self.usage.entry_count.fetch_add(1, Relaxed);
        self.usage.used_bytes.fetch_add(byte_count.into(), Relaxed);
    }

    fn release_bytes(&self, slot: &Slot<K, V>) {
        self.usage.entry_count.fetch_sub(1, Relaxed);
        self.usage.used_bytes.fetch_sub(slot.estimate.byte_count.into(), Relaxed);
        if slot.is_redundant {
            self.usage.redundant_bytes.fetch_sub(slot.estimate.byte_count.into(), Relaxed);
        }
    }

    /// Does nothing if `key` is present.
    pub fn insert(&self, key: K, value: V, estimate: Estimate) {
        if u64::from(estimate.byte_count) > self.usage.capacity_bytes.load(Relaxed) / 4 {
            return;
        }
        // Declared before the guard, so that they are freed after the lock is released.
        let mut victims = [const { None }; MAX_EVICTIONS_PER_INSERTION];
        let (shard, hash) = self.find_shard(&key);
        let Some(mut table) = shard.try_write() else { return };
        if table.slots.find(hash, |slot| slot.key == key).is_some() {
            return;
        }
        for victim in victims.iter_mut().take_while(|_| self.is_over_capacity(estimate.byte_count))
        {
            *victim = self.evict_entry(&mut table);
        }
        let tick = self.tick.load(Relaxed);
        let count = self
            .get_history(hash)
            .filter(|_| !estimate.is_irreplaceable)
            .and_then(|it| it.find_count(hash, tick));
        let slot = Slot {
            key,
            value,
            estimate,
            insertion_tick: count.map_or(tick, |count| count.start_tick),
            last_read_tick: tick.into(),
            hit_count: count.map_or(0, |count| count.hit_count).into(),
            is_redundant: false,
        };
        table.slots.insert_unique(hash, slot, |slot| self.compute_hash(&slot.key));
        self.charge_bytes(estimate.byte_count);
    }

    /// Evicts one entry, as an insertion of `key` into a full cache would.
    pub fn evict_for(&self, key: &K) {
        drop(self.find_shard(key).0.try_write().and_then(|mut table| self.evict_entry(&mut table)));
    }

    /// Finds the entry whose key has `hash` and whose value `is_match`. Removes it if it is redundant,
    /// or `relocate` returns `false`.
    pub fn relocate_entry(
        &self,
        hash: u64,
        is_match: impl Fn(&V) -> bool,
        relocate: impl FnOnce(&K, &mut V) -> bool,
    ) {
        if let Some(mut table) = spin_for_lock(|| self.get_shard(hash).try_write())
            && let Ok(mut entry) = table.slots.find_entry(hash, |slot| is_match(&slot.value))
            && let Slot { key, value, is_redundant, .. } = entry.get_mut()
            && (*is_redundant || !relocate(key, value))
        {
            self.release_bytes(&entry.remove().0);
        }
    }

    fn is_over_capacity(&self, added_bytes: u32) -> bool {
        self.get_used_bytes() + u64::from(added_bytes) > self.usage.capacity_bytes.load(Relaxed)
    }

    fn evict_entry(&self, table: &mut Table<K, V>) -> Option<V> {
        // After the capacity has fallen, a sample would scan a table of empty buckets.
        if table.slots.num_buckets() > MAX_BUCKETS_PER_ENTRY * table.slots.len().max(SAMPLE_LENGTH)
        {
            table.slots.shrink_to(2 * table.slots.len(), |slot| self.compute_hash(&slot.key));
        }
        let (tick, bucket_count) = (self.tick.load(Relaxed), table.slots.num_buckets());
        let start = table.next_bucket_index;
        let (victim_index, score) = (start..start + bucket_count)
            .map(|index| index & (bucket_count - 1))
            .filter_map(|index| {
                Some((index, self.compute_score(table.slots.get_bucket(index)?, tick)))
            })
            .take(SAMPLE_LENGTH)
            .inspect(|(index, _)| table.next_bucket_index = index + 1)
            .min_by(|(_, a), (_, b)| a.total_cmp(b))?;
        let (victim, _) = table.slots.get_bucket_entry(victim_index).ok()?.remove();
        self.release_bytes(&victim);
        self.record_victim_score(score);
        let (hash, count) = (self.compute_hash(&victim.key), victim.get_read_count());
        if let Some(history) = self.get_history(hash).filter(|_| count.hit_count > 0) {
            history.store_count(hash, count, tick);
        }
        Some(victim.value)
    }

    fn record_victim_score(&self, score: f32) {
        let average = f32::from_bits(self.usage.victim_score.load(Relaxed));
        self.usage.victim_score.store((average + (score - average) / 32.0).to_bits(), Relaxed);
    }

    fn compute_score(&self, slot: &Slot<K, V>, tick: u32) -> f32 {
        let group_hash = slot.key.get_group_hash();
        let is_in_use = slot.hit_count.load(Relaxed) > 0
            && tick < slot.last_read_tick.load(Relaxed) + RETIREMENT_IDLE_TICK_COUNT;
        let is_retired = !is_in_use && self.find_group_slot(group_hash).load(Relaxed) == group_hash;
        let factor = if is_retired { RETIRED_RATE_FACTOR } else { 1.0 };
        let weight = if slot.estimate.is_irreplaceable { IRREPLACEABLE_WEIGHT } else { 1.0 };
        weight * factor * slot.estimate_reads_per_s(tick) / slot.estimate.byte_count as f32
    }

    fn find_group_slot(&self, group_hash: u64) -> &AtomicU64 {
        &self.retired_groups[group_hash as usize % RETIRED_GROUP_SLOT_COUNT]
    }

    /// Makes the entries of a group preferred victims whenever they are idle, or reverts that.
    pub fn set_group_retired(&self, group_hash: u64, is_retired: bool) {
        let slot = self.find_group_slot(group_hash);
        match is_retired {
            true => slot.store(group_hash, Relaxed),
            false => _ = slot.compare_exchange(group_hash, 0, Relaxed, Relaxed),
        }
    }

    /// Sets the time since the start, at least every [`TICK_S`].
    pub fn set_clock(&self, elapsed: Duration) {
        let tick = (elapsed.as_secs_f64() / f64::from(TICK_S)) as u32;
        if self.tick.swap(tick, Relaxed) != tick {
            // Entries lose worth over time, also while none is evicted.
            self.record_victim_score(0.0);
        }
    }

    /// Evicts entries until they fit `capacity_bytes`, and yields in between.
    pub async fn set_capacity(&self, capacity_bytes: u64) {
        self.usage.capacity_bytes.store(capacity_bytes, Relaxed);
        if self.get_used_bytes() > capacity_bytes / 2 {
            for history in self.histories.iter().filter(|history| history.get().is_none()) {
                history.get_or_init(|| ReadHistory::new(self.history_bytes_per_shard));
                pagestore_platform::yield_after_time_slice().await;
            }
        }
        let first_index = self.tick.load(Relaxed) as usize % self.shards.len();
        let shards = self.shards.iter().cycle().skip(first_index);
        for Shard(shard) in
            shards.take_while(|_| self.get_used_bytes() > capacity_bytes + capacity_bytes / 256)
        {
            drop(shard.try_write().and_then(|mut table| self.evict_entry(&mut table)));
            pagestore_platform::yield_after_time_slice().await;
        }
    }

    pub fn count_entries(&self) -> u64 {
        self.usage.entry_count.load(Relaxed)
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        self.usage.capacity_bytes.load(Relaxed)
    }

    /// Returns the size of the entries that are not redundant.
    pub fn get_needed_bytes(&self) -> u64 {
        self.get_used_bytes().saturating_sub(self.usage.redundant_bytes.load(Relaxed))
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.usage.used_bytes.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    impl CacheKey for u64 {
        fn get_group_hash(&self) -> u64 {
            1 + self / 100
        }
    }

    fn create_cache(capacity_bytes: u64) -> SampledCache<u64, ()> {
        SampledCache::new(capacity_bytes, PageHashState::new([0; 4]))
    }

    fn insert_entries(cache: &SampledCache<u64, ()>, keys: Range<u64>, byte_count: u32) {
        keys.for_each(|key| {
            cache.insert(
                key,
                (),
                Estimate { byte_count, reads_per_s: 0.1, is_irreplaceable: false },
            )
        });
    }

    fn count_entries(
        cache: &SampledCache<u64, ()>,
        keys: Range<u64>,
        counts_as_read: bool,
    ) -> usize {
        keys.filter_map(|key| cache.get(&key, counts_as_read)).count()
    }

    #[test]
    fn a_scan_displaces_neither_entries_that_are_read_nor_small_ones() {
        let cache = create_cache(1_000_000);
        insert_entries(&cache, 0..100, 1000);
        insert_entries(&cache, 100..200, 100);
        count_entries(&cache, 0..100, true);
        insert_entries(&cache, 1000..20_000, 1000);
        assert_eq!(count_entries(&cache, 0..200, false), 200);
        assert_eq!(cache.get_used_bytes(), 1_000_000);
        assert!(!cache.is_worth_inserting(Estimate {
            byte_count: 1000,
            reads_per_s: 0.05,
            is_irreplaceable: false
        }));
        assert!(cache.is_worth_inserting(Estimate {
            byte_count: 100,
            reads_per_s: 0.05,
            is_irreplaceable: false
        }));
    }

    #[test]
    fn entries_that_are_no_longer_read_give_way_however_often_they_were() {
        let cache = create_cache(100_000);
        insert_entries(&cache, 0..100, 1000);
        (0..1000).for_each(|_| _ = count_entries(&cache, 0..100, true));
        cache.set_clock(Duration::from_secs(60));
        insert_entries(&cache, 100..300, 1000);
        assert_eq!(count_entries(&cache, 0..100, false), 0);
    }

    #[tokio::test]
    async fn a_full_cache_admits_a_key_only_after_repeated_reads() {
        let cache = create_cache(1_000_000);
        let estimate = Estimate { byte_count: 1000, reads_per_s: 0.1, is_irreplaceable: false };
        insert_entries(&cache, 0..600, 1000);
        cache.set_capacity(1_000_000).await;
        assert!(cache.record_miss(&5000, estimate), "the cache has room");

        insert_entries(&cache, 600..2000, 1000);
        assert!(!(10_000..10_100).any(|key| cache.record_miss(&key, estimate)));
        assert_eq!([(); 2].map(|()| cache.record_miss(&6000, estimate)), [false, true]);
    }

    #[tokio::test]
    async fn a_lower_capacity_evicts_retired_groups_first() {
        let cache = create_cache(1_000_000);
        insert_entries(&cache, 0..1000, 1000);
        cache.set_group_retired(0.get_group_hash(), true);
        cache.set_capacity(600_000).await;
        assert_eq!((count_entries(&cache, 0..100, false), cache.get_used_bytes()), (0, 602_000));
    }
}
