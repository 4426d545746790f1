//! Counts the reads of keys that are not cached, so that a key is admitted only once it has shown its rate.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Older reads are discounted. It is about a minute.
const MAX_AGE_TICK_COUNT: u32 = 600;

/// The reads of a key after its first one.
#[derive(Clone, Copy)]
pub(super) struct ReadCount {
    pub start_tick: u32,
    pub hit_count: u32,
}

/// Each word has 16 bits of a key's hash, 16 of its `hit_count`, and its `start_tick`.
#[derive(Default)]
#[repr(align(64))]
struct Bucket([AtomicU64; 8]);

/// A set-associative table. A collision or a race only distorts the estimate for one key.
pub(super) struct ReadHistory(Box<[Bucket]>);

fn get_tag(hash: u64) -> u64 {
    hash >> 48 | 1
}

fn decode_count(word: u64, tick: u32) -> ReadCount {
    let (start_tick, hit_count) = (word as u32, u32::from((word >> 32) as u16));
    match tick.saturating_sub(start_tick) {
        ..=MAX_AGE_TICK_COUNT => ReadCount { start_tick, hit_count },
        age => ReadCount {
            start_tick: tick - MAX_AGE_TICK_COUNT / 2,
            hit_count: hit_count * (MAX_AGE_TICK_COUNT / 2) / age,
        },
    }
}

impl ReadHistory {
    pub fn new(byte_count: usize) -> Self {
        Self((0..=byte_count / size_of::<Bucket>()).map(|_| Bucket::default()).collect())
    }

    fn get_words(&self, hash: u64) -> &[AtomicU64; 8] {
        &self.0[((u64::from(hash as u32) * self.0.len() as u64) >> 32) as usize].0
    }

    pub fn find_count(&self, hash: u64, tick: u32) -> Option<ReadCount> {
        let mut words = self.get_words(hash).iter().map(|word| word.load(Relaxed));
        words.find(|word| word >> 48 == get_tag(hash)).map(|word| decode_count(word, tick))
    }

    /// In a full bucket, this replaces the oldest of the keys with the fewest reads.
    pub fn store_count(&self, hash: u64, count: ReadCount, tick: u32) {
        let rank_word = |word: &&AtomicU64| {
            let word = word.load(Relaxed);
            (
                word >> 48 != get_tag(hash),
                word != 0,
                decode_count(word, tick).hit_count,
                word as u32,
            )
        };
        let word = self.get_words(hash).iter().min_by_key(rank_word).expect("a bucket has words");
        let hit_count = u64::from(count.hit_count.min(u16::MAX.into()));
        word.store(get_tag(hash) << 48 | hit_count << 32 | u64::from(count.start_tick), Relaxed);
    }
}
