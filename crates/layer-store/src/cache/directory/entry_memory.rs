//! The buffers of the entries, which are cached extents of the arena.

use pagestore_arena::PackedBuffer;

use crate::cache::EntryStore;

/// Allocates and frees the buffers of one entry, and charges them to the cache.
#[derive(Clone, Copy)]
pub(super) struct EntryMemory<'a> {
    pub cache: &'a EntryStore,
    /// By this the arena names the entry when it evacuates one of its buffers.
    pub tag: u64,
    pub page_bytes: usize,
}

impl EntryMemory<'_> {
    /// Evicts nothing, so the caller first calls [`EntryStore::make_room`] if the entry grows.
    pub fn allocate_buffer(self, length: usize) -> Option<PackedBuffer> {
        let buffer = self.cache.arena.allocate_packed(length, self.tag)?;
        self.cache.charge_directory(self.cache.arena.get_cached_size(length));
        Some(buffer)
    }

    pub fn copy_to_buffer(self, content: &[u8]) -> Option<PackedBuffer> {
        let mut buffer = self.allocate_buffer(content.len())?;
        buffer.copy_from_slice(content);
        Some(buffer)
    }

    pub fn replace_buffer(self, slot: &mut PackedBuffer, buffer: PackedBuffer) {
        let previous = std::mem::replace(slot, buffer);
        if !previous.is_empty() {
            self.cache.release_directory(self.cache.arena.get_cached_size(previous.len()));
            self.cache.arena.free_packed(previous);
        }
    }

    pub fn free_buffer(self, slot: &mut PackedBuffer) {
        self.replace_buffer(slot, PackedBuffer::default());
    }
}
