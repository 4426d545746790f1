//! A cached extent whose owner needs only one word.

use std::{
    mem::{ManuallyDrop, forget},
    ops::{Deref, DerefMut},
    ptr::{self, NonNull},
    slice,
    sync::Arc,
};

use crate::{MAX_EXTENT_BYTES, allocator::Arena, prefetch_value, size_class::MIN_EXTENT_BYTES};

const LENGTH_BITS: u32 = MAX_EXTENT_BYTES.ilog2() + 1;

/// Exclusive access to a cached extent, as its address and its length in one word. The default is empty.
///
/// The word has no room for the arena, so the owner must call [`Arena::free_packed`]. Like a leaked
/// `Arena`, a buffer holds one strong count of its allocator, which keeps the memory mapped. Its initial
/// content is that of an earlier use.
#[derive(Debug, Default)]
pub struct PackedBuffer(u64);

impl Arena {
    /// Like [`Self::allocate_cached`]. `length` must not be zero.
    pub fn allocate_packed(&self, length: usize, tag: u64) -> Option<PackedBuffer> {
        assert!(length > 0, "an empty buffer has no extent");
        let class_index = self.0.sizes.find_class_index(length, true)?;
        let start = self.0.allocate_extent(class_index, self.0.pool.get_limit_index(), tag)?;
        let unit_index = (start.expose_provenance().get() / MIN_EXTENT_BYTES) as u64;
        assert!(unit_index.leading_zeros() >= LENGTH_BITS, "address {start:?} exceeds 51 bits");
        forget(self.clone());
        Some(PackedBuffer(unit_index << LENGTH_BITS | length as u64))
    }

    /// # Panics
    /// If `buffer` is neither empty nor from this arena.
    pub fn free_packed(&self, buffer: PackedBuffer) {
        let Some(start) = ManuallyDrop::new(buffer).get_start() else { return };
        assert!(self.0.pool.mapping.contains(start), "the buffer belongs to another arena");
        // SAFETY: `start` is in this arena, so `allocate_packed` has taken the extent and a strong count
        // from it. `buffer` was the only owner of both, and `self` has another strong count.
        unsafe {
            self.0.free_extent(start);
            Arc::decrement_strong_count(Arc::as_ptr(&self.0));
        }
    }
}

impl PackedBuffer {
    #[inline]
    pub fn get_address(&self) -> usize {
        (self.0 >> LENGTH_BITS) as usize * MIN_EXTENT_BYTES
    }

    #[inline]
    fn get_start(&self) -> Option<NonNull<u8>> {
        NonNull::new(ptr::with_exposed_provenance_mut(self.get_address()))
    }

    #[inline]
    fn get_length(&self) -> usize {
        (self.0 & ((1 << LENGTH_BITS) - 1)) as usize
    }

    /// Starts to load the first `max_bytes` of the content.
    #[inline]
    pub fn prefetch_content(&self, max_bytes: usize) {
        self[..self.len().min(max_bytes)].chunks(64).for_each(|line| prefetch_value(line));
    }
}

impl Deref for PackedBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        let start = self.get_start().unwrap_or(NonNull::dangling());
        // SAFETY: the buffer owns this many initialized bytes, and keeps them mapped.
        unsafe { slice::from_raw_parts(start.as_ptr(), self.get_length()) }
    }
}

impl DerefMut for PackedBuffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        let start = self.get_start().unwrap_or(NonNull::dangling());
        // SAFETY: as in `deref`.
        unsafe { slice::from_raw_parts_mut(start.as_ptr(), self.get_length()) }
    }
}

impl Drop for PackedBuffer {
    #[inline]
    fn drop(&mut self) {
        debug_assert!(self.0 == 0 || std::thread::panicking(), "a packed buffer has been leaked");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_of_every_length_keep_their_content_and_return_their_extents() {
        let arena = Arena::new(8 << 20);
        let lengths = [1, 63, 64, 65, 8192, MAX_EXTENT_BYTES];
        let mut buffers = lengths.map(|length| arena.allocate_packed(length, 0).unwrap());
        (1..).zip(&mut buffers).for_each(|(value, buffer)| buffer.fill(value));
        for ((value, buffer), length) in (1..).zip(buffers).zip(lengths) {
            assert_eq!(*buffer, *vec![value; length]);
            arena.free_packed(buffer);
        }
        arena.free_packed(PackedBuffer::default());
        assert!(arena.allocate_packed(MAX_EXTENT_BYTES + 1, 0).is_none());
        assert_eq!(Arc::strong_count(&arena.0), 1);
    }

    #[test]
    #[should_panic(expected = "another arena")]
    fn another_arena_does_not_free_a_buffer() {
        let buffer = Arena::new(1 << 20).allocate_packed(64, 0).unwrap();
        Arena::new(1 << 20).free_packed(buffer);
    }
}
