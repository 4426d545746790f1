//! A concurrent set of small integers.

use std::{
    ops::Range,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

#[derive(Clone, Copy)]
pub(crate) struct BitSet<'a>(pub &'a [AtomicU64]);

impl BitSet<'_> {
    #[inline]
    pub fn insert(self, index: usize) {
        self.0[index / 64].fetch_or(1 << (index % 64), SeqCst);
    }

    /// Returns whether this call has removed `index`.
    #[inline]
    pub fn remove(self, index: usize) -> bool {
        let mask = 1 << (index % 64);
        self.0[index / 64].fetch_and(!mask, SeqCst) & mask != 0
    }

    pub fn contains(self, index: usize) -> bool {
        self.0[index / 64].load(SeqCst) & (1 << (index % 64)) != 0
    }

    /// Returns the lowest member in `range`.
    #[inline]
    pub fn find_first(self, range: Range<usize>) -> Option<usize> {
        let mut index = range.start;
        while index < range.end {
            match self.0[index / 64].load(SeqCst) >> (index % 64) {
                0 => index = (index | 63) + 1,
                bits => {
                    index += bits.trailing_zeros() as usize;
                    return (index < range.end).then_some(index);
                }
            }
        }
        None
    }

    /// Removes and returns the lowest member in `range`.
    #[inline]
    pub fn take_first(self, range: Range<usize>) -> Option<usize> {
        std::iter::from_fn(|| self.find_first(range.clone())).find(|&index| self.remove(index))
    }

    /// Inserts every integer below `end`, and removes those that share a word with one.
    pub fn fill_below(self, end: usize) {
        for (word, start) in self.0.iter().zip((0..end).step_by(64)) {
            word.store(u64::MAX >> (64 - (end - start).min(64)), SeqCst);
        }
    }
}
