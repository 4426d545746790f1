//! The owners of extents.

use std::{
    alloc::{Layout, alloc_zeroed, dealloc, handle_alloc_error},
    fmt,
    ops::{Deref, DerefMut, Range},
    ptr::NonNull,
    slice,
    sync::Arc,
};

use bytes::Bytes;

use crate::{BUFFER_ALIGNMENT, allocator::Arena};

/// An eviction frees no slab if a reader still holds one of its extents.
const MAX_EVICTION_COUNT: usize = 8;

enum Origin {
    Arena(Arena),
    Heap { byte_count: usize },
}

/// Exclusive access to an extent, which is freed on drop. Its initial content is that of an earlier use,
/// possibly by another database, so only bytes that have been written may be sent or stored.
pub struct ArenaBuffer {
    start: NonNull<u8>,
    length: usize,
    origin: Origin,
}

// SAFETY: the buffer owns its bytes, like a `Box<[u8]>`.
unsafe impl Send for ArenaBuffer {}
// SAFETY: as above.
unsafe impl Sync for ArenaBuffer {}

fn create_heap_layout(byte_count: usize) -> Layout {
    Layout::from_size_align(byte_count.max(1), BUFFER_ALIGNMENT).expect("the size fits an isize")
}

impl Arena {
    /// Returns a buffer of `length` bytes, without waiting. The caller's budget must bound its buffers.
    ///
    /// At the limit, the cache gives up a slab. Failing that, the buffer exceeds the limit. The heap
    /// supplies it if the whole capacity is in use, or `length` exceeds [`crate::MAX_EXTENT_BYTES`].
    pub fn allocate_buffer(&self, length: usize) -> ArenaBuffer {
        let start = self.0.sizes.find_class_index(length, false).and_then(|class_index| {
            let allocate = || self.0.allocate_extent(class_index, self.0.pool.get_limit_index(), 0);
            let mut evictions = (0..MAX_EVICTION_COUNT).take_while(|_| self.evict_slab());
            allocate()
                .or_else(|| evictions.find_map(|_| allocate()))
                .or_else(|| self.0.allocate_extent(class_index, self.0.pool.slab_count, 0))
        });
        if let Some(start) = start {
            return ArenaBuffer { start, length, origin: Origin::Arena(self.clone()) };
        }
        let layout = create_heap_layout(length);
        // SAFETY: the size of the layout is not zero.
        let start = NonNull::new(unsafe { alloc_zeroed(layout) });
        let start = start.unwrap_or_else(|| handle_alloc_error(layout));
        ArenaBuffer { start, length, origin: Origin::Heap { byte_count: length } }
    }

    /// Returns a copy of `content` in a buffer.
    pub fn copy_to_buffer(&self, content: &[u8]) -> Bytes {
        let mut buffer = self.allocate_buffer(content.len());
        buffer.copy_from_slice(content);
        buffer.freeze()
    }

    /// Returns an extent for a cache entry, or `None` if none is free within the limit. An evacuation
    /// reports `tag`, by which the cache finds the entry.
    pub fn allocate_cached(&self, length: usize, tag: u64) -> Option<ArenaBuffer> {
        let class_index = self.0.sizes.find_class_index(length, true)?;
        let start = self.0.allocate_extent(class_index, self.0.pool.get_limit_index(), tag)?;
        Some(ArenaBuffer { start, length, origin: Origin::Arena(self.clone()) })
    }
}

impl ArenaBuffer {
    /// Shortens the buffer to at most `length` bytes. It still occupies its whole extent.
    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }

    /// Makes the buffer immutable and shared. The last clone or slice frees the extent.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl Deref for ArenaBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        // SAFETY: the buffer owns `length` initialized bytes.
        unsafe { slice::from_raw_parts(self.start.as_ptr(), self.length) }
    }
}

impl DerefMut for ArenaBuffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: the buffer owns `length` initialized bytes.
        unsafe { slice::from_raw_parts_mut(self.start.as_ptr(), self.length) }
    }
}

impl AsRef<[u8]> for ArenaBuffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl AsMut<[u8]> for ArenaBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        self
    }
}

impl fmt::Debug for ArenaBuffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ArenaBuffer").field("length", &self.length).finish()
    }
}

impl Drop for ArenaBuffer {
    fn drop(&mut self) {
        // SAFETY: `start` was allocated by `origin`, and this is its only owner.
        unsafe {
            match &self.origin {
                Origin::Arena(arena) => arena.0.free_extent(self.start),
                Origin::Heap { byte_count } => {
                    dealloc(self.start.as_ptr(), create_heap_layout(*byte_count));
                }
            }
        }
    }
}

/// A buffer whose start is shared with readers while its rest is still being written.
///
/// Invariant: the bytes below `frozen_length` are never written, and the others are never shared.
#[derive(Debug)]
pub struct AppendBuffer {
    /// It is never dereferenced as a whole.
    buffer: Arc<ArenaBuffer>,
    frozen_length: usize,
}

struct FrozenRange(Arc<ArenaBuffer>, Range<usize>);

impl AsRef<[u8]> for FrozenRange {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the range is below `frozen_length`.
        unsafe { slice::from_raw_parts(self.0.start.add(self.1.start).as_ptr(), self.1.len()) }
    }
}

impl AppendBuffer {
    pub fn new(buffer: ArenaBuffer) -> Self {
        Self { buffer: Arc::new(buffer), frozen_length: 0 }
    }

    pub fn get_spare_length(&self) -> usize {
        self.buffer.length - self.frozen_length
    }

    /// Returns the bytes that have not been frozen.
    pub fn get_spare_mut(&mut self) -> &mut [u8] {
        // SAFETY: these bytes are within the buffer, and not shared.
        unsafe {
            let start = self.buffer.start.add(self.frozen_length);
            slice::from_raw_parts_mut(start.as_ptr(), self.get_spare_length())
        }
    }

    /// Freezes and returns the first `length` spare bytes. The result keeps the whole extent allocated.
    pub fn split_frozen(&mut self, length: usize) -> Bytes {
        let spare_length = self.get_spare_length();
        assert!(length <= spare_length, "length {length} exceeds the {spare_length} spare bytes");
        let range = self.frozen_length..self.frozen_length + length;
        self.frozen_length = range.end;
        Bytes::from_owner(FrozenRange(self.buffer.clone(), range))
    }
}

/// An immutable buffer whose clones share the content. It is half as large as a [`Bytes`].
#[derive(Clone, Debug)]
pub struct SharedBuffer {
    owner: Arc<ArenaBuffer>,
    /// A copy from `owner`, so that a search for the holder of an extent does not load that.
    address: usize,
}

struct SharedOwner(Arc<ArenaBuffer>);

impl AsRef<[u8]> for SharedOwner {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl SharedBuffer {
    #[inline]
    pub fn get_address(&self) -> usize {
        self.address
    }

    #[inline]
    pub fn into_bytes(self) -> Bytes {
        Bytes::from_owner(SharedOwner(self.owner))
    }
}

impl From<ArenaBuffer> for SharedBuffer {
    #[inline]
    fn from(buffer: ArenaBuffer) -> Self {
        Self { address: buffer.start.addr().get(), owner: Arc::new(buffer) }
    }
}

impl Deref for SharedBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.owner
    }
}
