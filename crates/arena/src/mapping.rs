//! Anonymous memory, which occupies nothing until it is touched.

use std::{
    alloc::{Layout, handle_alloc_error},
    ops::{Deref, Range},
    ptr::{self, NonNull},
    slice,
    sync::atomic::AtomicU64,
};

use rustix::{
    mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap},
    param::page_size,
};

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Zeroed memory that starts at a huge page, and stays readable and writable until it is dropped.
pub(crate) struct Mapping {
    unaligned_start: NonNull<u8>,
    start: NonNull<u8>,
    byte_count: usize,
}

// SAFETY: the mapping belongs to no thread, and its users synchronize their accesses to the content.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub fn new(byte_count: usize) -> Self {
        let mapped_bytes = byte_count + HUGE_PAGE_BYTES;
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE;
        // SAFETY: the kernel chooses an unused range.
        let result = unsafe { mmap_anonymous(ptr::null_mut(), mapped_bytes, protection, flags) };
        let Some(unaligned_start) = result.ok().and_then(|it| NonNull::new(it.cast::<u8>())) else {
            handle_alloc_error(Layout::array::<u8>(mapped_bytes).expect("the size fits an isize"));
        };
        // SAFETY: the advice changes no content, and the padding is shorter than the added huge page.
        let start = unsafe {
            _ = madvise(unaligned_start.as_ptr().cast(), mapped_bytes, Advice::LinuxNoHugepage);
            unaligned_start.add(unaligned_start.align_offset(HUGE_PAGE_BYTES))
        };
        Self { unaligned_start, start, byte_count }
    }

    #[inline]
    pub fn get_pointer(&self, range: Range<usize>) -> NonNull<u8> {
        assert!(range.start <= range.end && range.end <= self.byte_count);
        // SAFETY: the offset is within the mapping.
        unsafe { self.start.add(range.start) }
    }

    #[inline]
    pub fn contains(&self, pointer: NonNull<u8>) -> bool {
        pointer.addr().get().wrapping_sub(self.start.addr().get()) < self.byte_count
    }

    /// `pointer` must come from [`Self::get_pointer`].
    #[inline]
    pub fn get_offset(&self, pointer: NonNull<u8>) -> usize {
        pointer.addr().get() - self.start.addr().get()
    }

    /// Asks the kernel for huge pages from `start_offset` on.
    pub fn enable_huge_pages(&self, start_offset: usize) {
        let range = start_offset.min(self.byte_count)..self.byte_count;
        let (length, start) = (range.len(), self.get_pointer(range));
        // SAFETY: the advice changes no content.
        _ = unsafe { madvise(start.as_ptr().cast(), length, Advice::LinuxHugepage) };
    }

    /// Faults in `range`. Unlike `MADV_POPULATE_WRITE`, this does not hold the memory map lock.
    ///
    /// # Safety
    ///
    /// Nothing else may access `range`.
    pub unsafe fn populate_range(&self, range: Range<usize>) {
        for offset in range.step_by(page_size()) {
            // SAFETY: the byte is within the mapping, and the caller has exclusive access.
            unsafe { self.get_pointer(offset..offset + 1).write_volatile(0) };
        }
    }

    /// Returns the whole pages of `range` to the kernel. The result is their size.
    ///
    /// # Safety
    ///
    /// Nothing else may access `range`.
    pub unsafe fn release_range(&self, range: Range<usize>) -> usize {
        let range = range.start.next_multiple_of(page_size())..range.end - range.end % page_size();
        if range.is_empty() {
            return 0;
        }
        let (length, start) = (range.len(), self.get_pointer(range).as_ptr().cast());
        // SAFETY: the range is within the mapping, and the caller has exclusive access.
        unsafe {
            // This splits a huge page at once. Otherwise all of it would stay charged to the cgroup.
            _ = madvise(start, page_size(), Advice::LinuxFree);
            _ = madvise(start, length, Advice::LinuxDontNeed);
        }
        length
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        let mapped_bytes = self.byte_count + HUGE_PAGE_BYTES;
        // SAFETY: this is the range of `Self::new`, and every user of the content keeps `self` alive.
        _ = unsafe { munmap(self.unaligned_start.as_ptr().cast(), mapped_bytes) };
    }
}

/// Words that are initially zero. Only those near a written one occupy memory.
pub(crate) struct WordArray(Mapping);

impl WordArray {
    pub fn new(word_count: usize) -> Self {
        Self(Mapping::new(word_count * size_of::<AtomicU64>()))
    }

    /// Returns the whole pages of the byte `range` to the kernel, which zeroes their words.
    ///
    /// # Safety
    ///
    /// Nothing else may access `range`.
    pub unsafe fn release_bytes(&self, range: Range<usize>) {
        // SAFETY: the caller has exclusive access.
        unsafe { self.0.release_range(range) };
    }
}

impl Deref for WordArray {
    type Target = [AtomicU64];

    #[inline]
    fn deref(&self) -> &[AtomicU64] {
        let word_count = self.0.byte_count / size_of::<AtomicU64>();
        // SAFETY: the mapping is aligned and initialized, and is accessed only through this slice.
        unsafe { slice::from_raw_parts(self.0.start.as_ptr().cast(), word_count) }
    }
}
