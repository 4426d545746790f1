//! A hash table whose lookups take no shared lock, and touch one bucket and one slot.
//!
//! The address of a bucket follows from the hash, so it can be prefetched, and a miss writes nothing.
//! Each shard grows by linear hashing, one bucket at a time. Slots never move. See `journal/slot-table.md`.
//!
//! Invariants:
//! - While its shard is not locked, each used slot is listed exactly once, in the bucket of its hash.
//! - A lookup that races with a writer may miss a slot, or get one that has been reused. The caller
//!   must therefore compare the key in the slot.

use std::sync::{
    OnceLock,
    atomic::{
        AtomicU32,
        Ordering::{Acquire, Relaxed, Release},
    },
};

use pagestore_arena::prefetch_value;
use parking_lot::{Mutex, MutexGuard};

const SEGMENT_LENGTH: usize = 1024;
const BUCKET_LENGTH: usize = 16;
/// A bucket that has not been split has up to twice this mean, and at most one in 5,000 overflows.
const MAX_SLOTS_PER_BUCKET: usize = 3;
/// In a table that has been emptied, a sample ends after this many buckets if it has a slot.
const MAX_SAMPLED_BUCKET_COUNT: usize = 128;
const PREFETCHED_BUCKET_COUNT: usize = 6;

/// Identifies a slot within its shard. The first is 1.
pub(super) type SlotNumber = u16;

pub(super) trait TableSlot: Default {
    /// Belongs to the table. It has the low bits of a used slot's hash, or the next free slot.
    fn get_link(&self) -> &AtomicU32;
}

/// An array whose segments are allocated at their first write.
struct SegmentedArray<T>(Box<[OnceLock<Box<[T; SEGMENT_LENGTH]>>]>);

impl<T: Default> SegmentedArray<T> {
    fn new(length: usize) -> Self {
        Self((0..length.div_ceil(SEGMENT_LENGTH)).map(|_| OnceLock::new()).collect())
    }

    #[inline]
    fn get_element(&self, index: usize) -> Option<&T> {
        Some(&self.0[index / SEGMENT_LENGTH].get()?[index % SEGMENT_LENGTH])
    }

    fn get_or_create_element(&self, index: usize) -> &T {
        self.get_element(index).unwrap_or_else(|| {
            // Built outside the cell, so that no other thread waits for the allocation.
            let segment: Box<[T]> = (0..SEGMENT_LENGTH).map(|_| T::default()).collect();
            let segment = segment.try_into().ok().expect("the segment has SEGMENT_LENGTH elements");
            &self.0[index / SEGMENT_LENGTH].get_or_init(|| segment)[index % SEGMENT_LENGTH]
        })
    }
}

/// Each word has 16 bits of a hash above a [`SlotNumber`]. The unused words are zero, and come last.
#[derive(Default)]
#[repr(align(64))]
struct Bucket([AtomicU32; BUCKET_LENGTH]);

impl Bucket {
    #[inline]
    fn iter_words(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|word| word.load(Acquire)).take_while(|&word| word != 0)
    }

    fn push_word(&self, word: u32) {
        self.0[self.iter_words().count()].store(word, Release);
    }

    fn remove_word(&self, number: SlotNumber) {
        let index = self.iter_words().position(|word| word as SlotNumber == number);
        let last_word = &self.0[self.iter_words().count() - 1];
        self.0[index.expect("a used slot is listed")].store(last_word.load(Relaxed), Release);
        last_word.store(0, Release);
    }
}

static EMPTY_BUCKET: Bucket = Bucket([const { AtomicU32::new(0) }; BUCKET_LENGTH]);

#[inline]
fn get_tag(hash: u64) -> u32 {
    (hash >> 48) as u32
}

#[inline]
fn compute_bucket_index(hash: u32, bucket_count: usize) -> usize {
    let modulus = bucket_count.next_power_of_two();
    let index = hash as usize & (modulus - 1);
    if index < bucket_count { index } else { index - modulus / 2 }
}

#[derive(Default)]
struct ShardState {
    used_slot_count: SlotNumber,
    /// Zero if all slots through `used_slot_count` are used.
    first_free_slot: SlotNumber,
    /// Where the next sample starts.
    next_bucket_index: usize,
}

/// Aligned so that the locks of two shards share no CPU cache line.
#[derive(Default)]
#[repr(align(64))]
struct Shard(Mutex<ShardState>);

/// The shards' buckets and slots are interleaved, so all shards fill the same segments.
pub(super) struct SlotTable<S> {
    buckets: SegmentedArray<Bucket>,
    slots: SegmentedArray<S>,
    /// One for each shard. They are apart from the locks, since lookups read them.
    bucket_counts: Box<[AtomicU32]>,
    shards: Box<[Shard]>,
    max_slots_per_shard: SlotNumber,
}

impl<S: TableSlot> SlotTable<S> {
    /// `shard_count` must be a power of two.
    pub fn new(shard_count: usize, max_slot_count: usize) -> Self {
        let slot_count = (max_slot_count / shard_count).clamp(1, SlotNumber::MAX.into());
        Self {
            buckets: SegmentedArray::new(shard_count * slot_count.div_ceil(MAX_SLOTS_PER_BUCKET)),
            slots: SegmentedArray::new(shard_count * slot_count),
            bucket_counts: (0..shard_count).map(|_| AtomicU32::new(1)).collect(),
            shards: (0..shard_count).map(|_| Shard::default()).collect(),
            max_slots_per_shard: slot_count as SlotNumber,
        }
    }

    pub fn count_shards(&self) -> usize {
        self.shards.len()
    }

    #[inline]
    pub fn get_shard_index(&self, hash: u64) -> usize {
        (hash >> 32) as usize & (self.shards.len() - 1)
    }

    #[inline]
    fn count_buckets(&self, shard_index: usize) -> usize {
        self.bucket_counts[shard_index].load(Acquire) as usize
    }

    #[inline]
    fn interleave_index(&self, shard_index: usize, index: usize) -> usize {
        index * self.shards.len() + shard_index
    }

    #[inline]
    fn get_bucket(&self, shard_index: usize, bucket_index: usize) -> &Bucket {
        let index = self.interleave_index(shard_index, bucket_index);
        self.buckets.get_element(index).unwrap_or(&EMPTY_BUCKET)
    }

    #[inline]
    fn find_bucket(&self, shard_index: usize, hash: u32) -> &Bucket {
        self.get_bucket(shard_index, compute_bucket_index(hash, self.count_buckets(shard_index)))
    }

    #[inline]
    fn get_slot(&self, shard_index: usize, number: SlotNumber) -> &S {
        let index = self.interleave_index(shard_index, usize::from(number) - 1);
        self.slots.get_element(index).expect("a slot is allocated before it is listed")
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: u64) {
        prefetch_value(self.find_bucket(self.get_shard_index(hash), hash as u32));
    }

    /// Returns the slots that may have a key with `hash`.
    #[inline]
    pub fn iter_candidates(&self, hash: u64) -> impl Iterator<Item = (SlotNumber, &S)> {
        let shard_index = self.get_shard_index(hash);
        let words = self.find_bucket(shard_index, hash as u32).iter_words();
        words.filter(move |word| word >> 16 == get_tag(hash)).map(move |word| {
            let slot = self.get_slot(shard_index, word as SlotNumber);
            prefetch_value(std::ptr::from_ref(slot).wrapping_byte_add(size_of::<S>() - 1));
            (word as SlotNumber, slot)
        })
    }

    pub fn try_lock_shard(&self, shard_index: usize) -> Option<ShardWriter<'_, S>> {
        Some(ShardWriter {
            table: self,
            shard_index,
            state: self.shards[shard_index].0.try_lock()?,
        })
    }
}

/// The exclusive right to add and remove the slots of one shard. Only an insertion allocates.
pub(super) struct ShardWriter<'a, S> {
    table: &'a SlotTable<S>,
    shard_index: usize,
    state: MutexGuard<'a, ShardState>,
}

impl<'a, S: TableSlot> ShardWriter<'a, S> {
    pub fn get_slot(&self, number: SlotNumber) -> &'a S {
        self.table.get_slot(self.shard_index, number)
    }

    fn get_or_create_bucket(&self, bucket_index: usize) -> &'a Bucket {
        let index = self.table.interleave_index(self.shard_index, bucket_index);
        self.table.buckets.get_or_create_element(index)
    }

    pub fn is_full(&self) -> bool {
        self.state.used_slot_count == self.table.max_slots_per_shard
    }

    /// Returns the slots of the bucket of `hash`, if that has no room for another.
    pub fn list_full_bucket(&self, hash: u64) -> Option<[SlotNumber; BUCKET_LENGTH]> {
        let Bucket(words) = self.table.find_bucket(self.shard_index, hash as u32);
        (words[BUCKET_LENGTH - 1].load(Relaxed) != 0)
            .then(|| words.each_ref().map(|word| word.load(Relaxed) as SlotNumber))
    }

    /// Lists a free slot under `hash`, unless the shard or the bucket is full, or `fill` returns `false`.
    pub fn insert_slot(&mut self, hash: u64, fill: impl FnOnce(&S) -> bool) {
        if self.is_full() || self.list_full_bucket(hash).is_some() {
            return;
        }
        let Self { table, shard_index, .. } = *self;
        let number = match self.state.first_free_slot {
            0 => self.state.used_slot_count + 1,
            number => number,
        };
        let index = table.interleave_index(shard_index, usize::from(number) - 1);
        let slot = table.slots.get_or_create_element(index);
        if !fill(slot) {
            return;
        }
        self.state.first_free_slot = slot.get_link().swap(hash as u32, Relaxed) as SlotNumber;
        self.state.used_slot_count += 1;
        let bucket_count = table.count_buckets(shard_index);
        self.get_or_create_bucket(compute_bucket_index(hash as u32, bucket_count))
            .push_word(get_tag(hash) << 16 | u32::from(number));
        if usize::from(self.state.used_slot_count) > bucket_count * MAX_SLOTS_PER_BUCKET {
            self.split_bucket(bucket_count);
        }
    }

    /// Adds the bucket `new_index`. Its slots are listed there before they leave their former bucket.
    fn split_bucket(&mut self, new_index: usize) {
        let source = self.table.find_bucket(self.shard_index, new_index as u32);
        let destination = self.get_or_create_bucket(new_index);
        for word in source.iter_words() {
            let hash = self.get_slot(word as SlotNumber).get_link().load(Relaxed);
            if compute_bucket_index(hash, new_index + 1) == new_index {
                destination.push_word(word);
            }
        }
        self.table.bucket_counts[self.shard_index].store(new_index as u32 + 1, Release);
        destination.iter_words().for_each(|word| source.remove_word(word as SlotNumber));
    }

    pub fn free_slot(&mut self, number: SlotNumber) {
        let next_free_slot = std::mem::replace(&mut self.state.first_free_slot, number);
        let hash = self.get_slot(number).get_link().swap(next_free_slot.into(), Relaxed);
        self.table.find_bucket(self.shard_index, hash).remove_word(number);
        self.state.used_slot_count -= 1;
    }

    /// Returns used slots with unrelated keys in `buffer`, and prefetches their first CPU cache lines.
    /// Successive calls cycle through the shard.
    pub fn sample_slots<'b>(&mut self, buffer: &'b mut [SlotNumber]) -> &'b [SlotNumber] {
        let Self { table, shard_index, .. } = *self;
        let (bucket_count, start) =
            (table.count_buckets(shard_index), self.state.next_bucket_index);
        let indexes = (start..bucket_count).chain(0..start);
        for index in indexes.clone().take(PREFETCHED_BUCKET_COUNT) {
            prefetch_value(table.get_bucket(shard_index, index));
        }
        let (max_length, mut length) = (buffer.len().min(self.state.used_slot_count.into()), 0);
        for (visited_count, index) in indexes.enumerate() {
            if length == max_length || (length > 0 && visited_count >= MAX_SAMPLED_BUCKET_COUNT) {
                break;
            }
            let mut words = table.get_bucket(shard_index, index).iter_words();
            for word in words.by_ref().take(max_length - length) {
                prefetch_value(self.get_slot(word as SlotNumber));
                buffer[length] = word as SlotNumber;
                length += 1;
            }
            self.state.next_bucket_index = index + usize::from(words.next().is_none());
        }
        &buffer[..length]
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, hash::BuildHasher};

    use super::*;

    impl TableSlot for AtomicU32 {
        fn get_link(&self) -> &AtomicU32 {
            self
        }
    }

    fn compute_hash(key: u64) -> u64 {
        std::hash::BuildHasherDefault::<std::hash::DefaultHasher>::default().hash_one(key)
    }

    fn find_slot(table: &SlotTable<AtomicU32>, hash: u64) -> Option<SlotNumber> {
        let mut candidates = table.iter_candidates(hash);
        candidates.find(|(_, link)| link.load(Relaxed) == hash as u32).map(|(number, _)| number)
    }

    #[test]
    fn slots_stay_reachable_through_splits_and_reuse() {
        let table = SlotTable::new(4, 100_000);
        let lock_shard = |hash| table.try_lock_shard(table.get_shard_index(hash)).unwrap();
        for key in 0..3000 {
            lock_shard(compute_hash(key)).insert_slot(compute_hash(key), |_| true);
            if key % 3 == 2 {
                let hash = compute_hash(key / 3);
                lock_shard(hash).free_slot(find_slot(&table, hash).unwrap());
            }
        }
        for key in 0..3000 {
            assert_eq!(find_slot(&table, compute_hash(key)).is_some(), key >= 1000, "key {key}");
        }
        let mut sampled_slots = BTreeSet::new();
        for shard_index in (0..4).cycle().take(400) {
            let (mut shard, mut buffer) = (table.try_lock_shard(shard_index).unwrap(), [0; 16]);
            sampled_slots
                .extend(shard.sample_slots(&mut buffer).iter().map(|&it| (shard_index, it)));
        }
        assert_eq!(sampled_slots.len(), 2000);
    }

    #[test]
    fn a_full_bucket_or_shard_refuses_insertions() {
        for (max_slot_count, expected_count) in [(1000, BUCKET_LENGTH), (5, 5)] {
            let table = SlotTable::<AtomicU32>::new(1, max_slot_count);
            let mut shard = table.try_lock_shard(0).unwrap();
            (0..20).for_each(|_| shard.insert_slot(7, |_| true));
            assert_eq!(table.iter_candidates(7).count(), expected_count);
            assert_ne!(shard.is_full(), shard.list_full_bucket(7).is_some());
        }
    }
}
