//! The tag of each cached extent, and the memory that the tags occupy.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::param::page_size;

use crate::{SLAB_BYTES, mapping::WordArray, size_class::MIN_EXTENT_BYTES};

/// The tags of this many extents of each slab are stored densely. That covers extents of 4 KiB and more.
const DENSE_COUNT: usize = 64;
const MAX_EXTENT_COUNT: usize = SLAB_BYTES / MIN_EXTENT_BYTES;

pub(crate) struct TagTable {
    dense: WordArray,
    /// Each slab has whole pages for its further tags, which are resident only while its class needs them.
    overflow: WordArray,
    /// For each slab, the part of its `overflow` pages that may be resident.
    resident_bytes: WordArray,
    total_resident_bytes: AtomicU64,
}

impl TagTable {
    pub fn new(slab_count: usize) -> Self {
        Self {
            dense: WordArray::new(slab_count * DENSE_COUNT),
            overflow: WordArray::new(slab_count * MAX_EXTENT_COUNT),
            resident_bytes: WordArray::new(slab_count),
            total_resident_bytes: AtomicU64::new(0),
        }
    }

    #[inline]
    pub fn get_tag(&self, slab_index: usize, extent_index: usize) -> &AtomicU64 {
        match extent_index.checked_sub(DENSE_COUNT) {
            None => &self.dense[slab_index * DENSE_COUNT + extent_index],
            Some(index) => &self.overflow[slab_index * MAX_EXTENT_COUNT + index],
        }
    }

    /// Counts the pages for `tagged_count` extents of a slab, and releases its others.
    ///
    /// # Safety
    ///
    /// The caller must have taken the slab from the pool, so that nothing else accesses its tags.
    pub unsafe fn resize_slab(&self, slab_index: usize, tagged_count: usize) {
        let byte_count = tagged_count.saturating_sub(DENSE_COUNT) * size_of::<AtomicU64>();
        let byte_count = byte_count.next_multiple_of(page_size());
        let old_bytes = self.resident_bytes[slab_index].swap(byte_count as u64, Relaxed);
        if byte_count as u64 != old_bytes {
            self.total_resident_bytes
                .fetch_add((byte_count as u64).wrapping_sub(old_bytes), Relaxed);
            let start = slab_index * MAX_EXTENT_COUNT * size_of::<AtomicU64>();
            // SAFETY: the range belongs to the caller's slab.
            unsafe { self.overflow.release_bytes(start + byte_count..start + old_bytes as usize) };
        }
    }

    pub fn get_overflow_bytes(&self) -> u64 {
        self.total_resident_bytes.load(Relaxed)
    }
}
