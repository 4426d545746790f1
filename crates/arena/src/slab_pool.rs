//! The slabs that no size class uses, and the limit on resident ones.
//!
//! Invariant: a slab is in `free`, or in `unpopulated`, or belongs to the one caller that has removed
//! it from there.

use std::{
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use crate::{
    SLAB_BYTES,
    bit_set::BitSet,
    mapping::{Mapping, WordArray},
};

pub(crate) struct SlabPool {
    pub mapping: Mapping,
    pub slab_count: usize,
    /// Unused slabs that are resident.
    free: WordArray,
    /// Unused slabs that are not.
    unpopulated: WordArray,
    /// Slabs from this index on are vacated and released.
    limit_index: AtomicUsize,
    /// No slab from this index on has ever been populated.
    end_index: AtomicUsize,
    resident_count: AtomicUsize,
}

fn get_slab_range(slab_index: usize) -> Range<usize> {
    slab_index * SLAB_BYTES..(slab_index + 1) * SLAB_BYTES
}

impl SlabPool {
    pub fn new(slab_count: usize) -> Self {
        let unpopulated = WordArray::new(slab_count.div_ceil(64));
        BitSet(&unpopulated).fill_below(slab_count);
        Self {
            mapping: Mapping::new(slab_count * SLAB_BYTES),
            slab_count,
            free: WordArray::new(slab_count.div_ceil(64)),
            unpopulated,
            limit_index: AtomicUsize::new(slab_count),
            end_index: AtomicUsize::new(0),
            resident_count: AtomicUsize::new(0),
        }
    }

    #[inline]
    pub fn get_limit_index(&self) -> usize {
        self.limit_index.load(Relaxed)
    }

    pub fn set_limit_index(&self, limit_index: usize) {
        self.limit_index.store(limit_index.min(self.slab_count), Relaxed);
    }

    pub fn lower_limit_index(&self, limit_index: usize) {
        self.limit_index.fetch_min(limit_index, Relaxed);
    }

    #[inline]
    pub fn get_end_index(&self) -> usize {
        self.end_index.load(Relaxed)
    }

    pub fn count_resident_slabs(&self) -> usize {
        self.resident_count.load(Relaxed)
    }

    /// Takes the lowest resident slab below `limit_index`, or else the lowest other one.
    pub fn take_slab(&self, limit_index: usize) -> Option<usize> {
        let slab_index = BitSet(&self.free).take_first(0..limit_index.min(self.get_end_index()));
        slab_index.or_else(|| self.take_unpopulated_slab(limit_index))
    }

    fn take_unpopulated_slab(&self, limit_index: usize) -> Option<usize> {
        let slab_index = BitSet(&self.unpopulated).take_first(0..limit_index)?;
        self.end_index.fetch_max(slab_index + 1, Relaxed);
        self.resident_count.fetch_add(1, Relaxed);
        Some(slab_index)
    }

    /// The caller must own the slab, and give it up.
    pub fn return_slab(&self, slab_index: usize) {
        BitSet(&self.free).insert(slab_index);
    }

    /// Faults in up to `max_count` slabs below `limit_index`. Returns whether there was one.
    pub fn populate_slabs(&self, limit_index: usize, max_count: usize) -> bool {
        let slab_indexes = std::iter::from_fn(|| self.take_unpopulated_slab(limit_index));
        let slab_indexes = Vec::from_iter(slab_indexes.take(max_count));
        for &slab_index in &slab_indexes {
            // SAFETY: this call has removed the slab from `unpopulated`.
            unsafe { self.mapping.populate_range(get_slab_range(slab_index)) };
            self.return_slab(slab_index);
        }
        !slab_indexes.is_empty()
    }

    /// Returns the free slabs above the limit to the kernel.
    pub fn release_excess_slabs(&self) {
        let free = BitSet(&self.free);
        while let Some(slab_index) = free.take_first(self.get_limit_index()..self.get_end_index()) {
            // SAFETY: this call has removed the slab from `free`.
            unsafe { self.mapping.release_range(get_slab_range(slab_index)) };
            self.resident_count.fetch_sub(1, Relaxed);
            BitSet(&self.unpopulated).insert(slab_index);
        }
    }
}
