//! Keeps single blocks of a layer on the local disk, if the whole layer is not worth its space.
//!
//! A layer's *block file* has the blocks in the order of their arrival. It is a [`LocalFile`], so it is
//! evicted through the layer's handle and unlinked with it. Its index is only in memory, so no later
//! attachment uses it. See `journal/disk-block-cache.md`.
//!
//! Invariants:
//! - A block enters the index after it has been written, and an append changes no earlier byte.
//! - Only the first append creates the file, so a late write cannot bring back an unlinked one.

use std::{hash::BuildHasher, io, ops::Range, sync::Arc};

use bytes::Bytes;
use pagestore_layers::{BlockAddress, LayerHandle};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{
    Layer,
    fetch::{MIN_READ_RATE_RATIO, REQUEST_EQUIVALENT_BYTES},
    local_file::LocalFile,
};
use crate::{byte_budget::Reservation, disk_cache::FILE_BLOCK_BYTES, process::Priority};

/// An entry of 13 bytes in a hash table that has just grown.
const INDEX_ENTRY_BYTES: u64 = 30;
/// The offset of a block in its layer, and its length.
type BlockKey = (u32, u32);

fn get_block_key(range: &Range<u64>) -> Option<BlockKey> {
    Some((range.start.try_into().ok()?, (range.end - range.start).try_into().ok()?))
}

pub(super) struct BlockFile {
    pub file: Arc<LocalFile>,
    /// The offset of each block in `file`.
    index: Mutex<FxHashMap<BlockKey, u32>>,
    /// Taken during an append, so it is `None` after one that failed or was cancelled.
    tail: tokio::sync::Mutex<Option<Tail>>,
}

/// The incomplete last sector of a file. The next append writes it again, so blocks need no padding.
struct Tail {
    offset: u64,
    content: Bytes,
    /// The memory of the whole [`BlockFile`].
    memory: Reservation,
}

impl BlockFile {
    /// Does nothing if the block is present, or if memory or disk space is lacking.
    async fn append_block(&self, layer: &Layer, key: BlockKey, block: &[u8]) -> io::Result<()> {
        let disk_cache = &layer.store.disk_cache;
        let services = &disk_cache.block_files;
        let mut guard = self.tail.lock().await;
        let Some(tail) = guard.as_ref().filter(|_| !self.index.lock().contains_key(&key)) else {
            return Ok(());
        };
        let start = tail.offset + tail.content.len() as u64;
        let end = start + block.len() as u64;
        let added_bytes =
            end.next_multiple_of(FILE_BLOCK_BYTES) - start.next_multiple_of(FILE_BLOCK_BYTES);
        if let Some(memory) =
            services.memory.try_reserve(INDEX_ENTRY_BYTES, services.max_memory_bytes)
            && let Ok(_permit) = services.appends.acquire().await
            && let Some(space) = disk_cache.reserve(added_bytes).await
            && let Some(mut tail) = guard.take()
        {
            let content = Bytes::from([&tail.content, block].concat());
            self.file.extend(tail.offset, content.clone(), space).await?;
            self.index.lock().insert(key, start as u32);
            layer.store.counters.local_written_blocks.add(1);
            let offset = end - end % FILE_BLOCK_BYTES;
            let content = Bytes::copy_from_slice(&content[(offset - tail.offset) as usize..]);
            tail.memory.merge(memory);
            *guard = Some(Tail { offset, content, ..tail });
        }
        Ok(())
    }
}

impl Layer {
    /// Returns the local file that has `range` of this layer, and the range in that file.
    #[inline]
    pub(super) fn locate_range(&self, range: Range<u64>) -> Option<(Arc<LocalFile>, Range<u64>)> {
        if let Some(file) = self.local_file.load_full() {
            return Some((file, range));
        }
        let blocks = self.block_file.load_full()?;
        let start = u64::from(*blocks.index.lock().get(&get_block_key(&range)?)?);
        Some((blocks.file.clone(), start..start + (range.end - range.start)))
    }

    /// Offers a verified block that came from object storage. A full disk keeps it if it is read more
    /// often per byte than what it would evict.
    pub(super) fn offer_remote_block(self: &Arc<Self>, address: BlockAddress, stored: &[u8]) {
        let (disk_cache, byte_count) = (&self.store.disk_cache, self.descriptor.byte_count);
        if byte_count <= REQUEST_EQUIVALENT_BYTES
            || self.is_local()
            || disk_cache.has_room_for_download(byte_count)
        {
            return;
        }
        let hash = FxBuildHasher.hash_one((self.get_cache_id(), address.extent.offset));
        let victims = disk_cache.get_victim_estimate();
        let max_interval_s = victims.read_interval_s * victims.layer_bytes as f32
            / stored.len() as f32
            / MIN_READ_RATE_RATIO;
        let interval_s = disk_cache.block_files.record_remote_read(hash, disk_cache.get_clock_s());
        if interval_s.is_some_and(|interval_s| f32::from(interval_s) <= max_interval_s) {
            self.start_append(address, stored);
        }
    }

    fn start_append(self: &Arc<Self>, address: BlockAddress, stored: &[u8]) {
        let store = &self.store;
        let queued_bytes = store.disk_cache.block_files.queued_bytes.clone();
        // The task of a small block occupies more memory than its content.
        let cost = address.extent.length.max(FILE_BLOCK_BYTES as u32);
        if let Some(key) = get_block_key(&address.extent.get_range())
            && let Ok(permit) = queued_bytes.try_acquire_many_owned(cost)
        {
            let (layer, blocks, stored) = (self.clone(), self.open_block_file(), stored.to_vec());
            let append = async move {
                if let Err(error) = blocks.append_block(&layer, key, &stored).await {
                    layer.block_file.compare_and_swap(&Some(blocks), None);
                    layer.report_write_error(&error);
                }
                drop(permit);
            };
            let _ = store.spawn(&store.scope, Priority::Prefetch, "block copy", append);
        }
    }

    /// Of two concurrent calls that create one, the later replaces the other's, which loses one block.
    fn open_block_file(self: &Arc<Self>) -> Arc<BlockFile> {
        self.block_file.load_full().unwrap_or_else(|| {
            let memory = self.store.disk_cache.block_files.memory.reserve(FILE_BLOCK_BYTES);
            let blocks = Arc::new(BlockFile {
                file: LocalFile::new_partial(self),
                index: Mutex::default(),
                tail: Some(Tail { offset: 0, content: Bytes::new(), memory }).into(),
            });
            self.block_file.store(Some(blocks.clone()));
            blocks
        })
    }
}
