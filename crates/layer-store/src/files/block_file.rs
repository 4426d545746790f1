//! Keeps single blocks of a layer on the local disk, if the whole layer is not worth its space.
//!
//! A layer's *block file* has the blocks in the order of their arrival. It is a [`LocalFile`], so it is
//! evicted through the layer's handle and unlinked with it. Its index is only in memory, so no later
//! attachment uses it. See `journal/disk-block-cache.md`.
//!
//! Invariants:
//! - A block enters the index after it has been written, and an append changes no earlier byte.
//! - Only the first append creates the file, so a late write cannot bring back an unlinked one.

use std::{
    hash::BuildHasher,
    io,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use pagestore_layers::{BlockAddress, LayerHandle};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::sync::Semaphore;

use super::{
    Layer,
    disk_cache::FILE_BLOCK_BYTES,
    fetch::{MIN_READ_RATE_RATIO, REQUEST_EQUIVALENT_BYTES},
    local_file::LocalFile,
};
use crate::{
    StorageConfig,
    byte_budget::{ByteBudget, Reservation},
    process::Priority,
};

/// An entry of 13 bytes in a hash table that has just grown.
const INDEX_ENTRY_BYTES: u64 = 30;
/// Blocks that arrive while this much waits for the disk are not kept.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// The other threads of the disk remain for new layers.
const MAX_CONCURRENT_APPENDS: usize = 4;
/// The history has one slot for each part of the disk of this size, which is that of a common page.
const DISK_BYTES_PER_HISTORY_SLOT: u64 = 8 << 10;

/// What all block files of a server share.
pub struct BlockFileServices {
    /// Recent reads from object storage: 16 bits of the block's hash, and 16 bits of the clock.
    history: OnceLock<(Box<[AtomicU32]>, Reservation)>,
    history_length: u64,
    memory: Arc<ByteBudget>,
    max_memory_bytes: u64,
    queued_bytes: Arc<Semaphore>,
    appends: Semaphore,
}

impl BlockFileServices {
    pub fn new(config: &StorageConfig) -> Self {
        let max_memory_bytes = config.file_buffer_bytes.max(config.shared_memory_bytes / 16) / 2;
        Self {
            history: OnceLock::new(),
            history_length: (config.local_disk_bytes / DISK_BYTES_PER_HISTORY_SLOT)
                .min(max_memory_bytes / 16)
                .max(1),
            memory: Arc::default(),
            max_memory_bytes,
            queued_bytes: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            appends: Semaphore::new(MAX_CONCURRENT_APPENDS),
        }
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.memory.get_used_bytes()
    }

    pub fn is_memory_short(&self) -> bool {
        self.get_memory_bytes() > self.max_memory_bytes - self.max_memory_bytes / 16
    }

    /// Records a read of the block with `hash`, and returns the seconds since the last, if known.
    fn record_remote_read(&self, hash: u64, clock_s: u32) -> Option<u16> {
        let (slots, _) = self.history.get_or_init(|| {
            let slots = Box::from_iter((0..self.history_length).map(|_| AtomicU32::new(0)));
            (slots, self.memory.reserve(4 * self.history_length))
        });
        let tag = (hash >> 48).max(1) as u32;
        let previous = slots[(hash % self.history_length) as usize]
            .swap(tag << 16 | clock_s & 0xffff, Relaxed);
        (previous >> 16 == tag).then(|| (clock_s as u16).wrapping_sub(previous as u16))
    }
}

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
