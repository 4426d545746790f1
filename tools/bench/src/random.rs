//! Seeded randomness. Each purpose has its own generator, derived from the workload's seed, so
//! that no draw depends on the thread count or on timing.

use rand::{RngCore, SeedableRng};

pub(crate) type Generator = rand_xoshiro::SplitMix64;

/// The label that separates the draws of one purpose from all others.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    PageCount,
    DatabaseRanks,
    PageRanks,
    ArrivalTimes,
    Operations,
    RecordContent,
    Actions,
    FinalCheck,
    Shards,
}

/// A node in a tree of independent seeds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seed(u64);

impl Seed {
    pub fn new(workload_seed: i64, purpose: Purpose) -> Self {
        Self(0).derive(workload_seed as u64).derive(purpose as u64)
    }

    #[must_use]
    #[inline]
    pub fn derive(self, label: u64) -> Self {
        Self(Self(self.0 ^ label).create_generator().next_u64())
    }

    #[inline]
    pub fn create_generator(self) -> Generator {
        Generator::seed_from_u64(self.0)
    }

    /// Maps `index` through the pseudorandom permutation of `0..length` that this seed keys.
    ///
    /// A Feistel network permutes the next power of two; results outside the range are mapped
    /// again, which takes fewer than two passes on average and needs no table.
    #[inline]
    pub fn permute(self, mut index: u32, length: u32) -> u32 {
        debug_assert!(index < length);
        let bit_count = length.next_power_of_two().trailing_zeros();
        let low_bit_count = bit_count / 2;
        let low_mask = (1 << low_bit_count) - 1;
        let high_mask = (1 << (bit_count - low_bit_count)) - 1;
        let hash = |round: u64, half: u32| self.derive(round << 32 | u64::from(half)).0 as u32;
        loop {
            let (mut high, mut low) = (index >> low_bit_count, index & low_mask);
            for round in [0, 2] {
                high ^= hash(round, low) & high_mask;
                low ^= hash(round + 1, high) & low_mask;
            }
            index = high << low_bit_count | low;
            if index < length {
                return index;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_permutation_is_a_bijection_that_depends_on_its_seed() {
        let list_images = |seed, length| -> Vec<u32> {
            let seed = Seed::new(seed, Purpose::PageRanks);
            (0..length).map(|index| seed.permute(index, length)).collect()
        };
        for length in [1, 2, 3, 8, 100, 1025] {
            let mut images = list_images(1, length);
            images.sort_unstable();
            assert!(images.into_iter().eq(0..length));
        }
        assert_ne!(list_images(1, 100), list_images(2, 100));
    }
}
