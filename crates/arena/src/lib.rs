//! A lock-free slab allocator for a server's cached pages and I/O buffers.
//!
//! An [`Arena`] is one mapping of equal *slabs*. A slab in use is divided into the *extents* of one size
//! class, and an empty slab can serve any class. Extents have two uses, which never share a slab:
//!
//! | Use | Allocation | When the arena is full |
//! |---|---|---|
//! | Buffer | [`Arena::allocate_buffer`] | The cache gives up a slab. |
//! | Cache | [`Arena::allocate_cached`] | The allocation fails. |
//!
//! The cache can move or evict its extents, so memory follows the workload between classes and uses.
//! See `journal/arena.md`.

mod allocator;
mod bit_set;
mod buffer;
mod evacuation;
mod mapping;
mod packed_buffer;
mod size_class;
mod slab_pool;
mod tag_table;
#[cfg(test)]
mod tests;

pub use allocator::{Arena, CachedExtent, ExtentEvictor};
pub use buffer::{AppendBuffer, ArenaBuffer, SharedBuffer};
pub use evacuation::Evacuation;
pub use packed_buffer::PackedBuffer;

const SLAB_BYTES: usize = 256 << 10;
/// A longer buffer is allocated on the heap.
pub const MAX_EXTENT_BYTES: usize = SLAB_BYTES;
/// A buffer whose length is a multiple of this is aligned to it, as direct I/O requires.
pub const BUFFER_ALIGNMENT: usize = 4096;

/// Starts to load the first CPU cache line of `value`, so that several misses can overlap.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: *const T) {
    let _pointer = value.cast::<i8>();
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 CPU has SSE, and a prefetch accepts any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch(_pointer, std::arch::x86_64::_MM_HINT_T0);
    }
}
