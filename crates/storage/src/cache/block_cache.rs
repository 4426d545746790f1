//! The memory cache of decoded blocks and reconstructed pages.
//!
//! Keys name immutable content and are never reused, so entries are never invalidated: those of a
//! dropped layer or database just stop being hit.
//!
//! A `page_reads_per_s` is the mean read rate of one page of the block's database.

use std::{hash::BuildHasher, sync::Arc, time::Duration};

use bytes::Bytes;
use pagestore_layers::{
    BaseKey, Block, BlockAddress, BlockKind, Chunk, FileContent, IndexEntry, LayerHandle,
    LayerIdentity, decompress_chunk, visit_blocks,
};
use pagestore_manifest::LayerId;
use pagestore_types::envelope::FormatError;
use rustc_hash::FxBuildHasher;

use super::sampled_cache::{CacheKey, Estimate, SampledCache};
use crate::{
    StorageConfig,
    byte_budget::{ByteBudget, Reservation},
};

/// The slot in a hash table that is two thirds full, and the reference count of the content.
const ENTRY_OVERHEAD_BYTES: u32 = 192;
/// A block that was just read is expected to be read again within a minute, even in an idle database.
const MIN_FETCHED_READS_PER_S: f32 = 1.0 / 60.0;
/// One that was only written is expected to be read within an hour.
const MIN_WRITTEN_READS_PER_S: f32 = 1.0 / 3600.0;
/// With skewed reads, a page that no read has selected is read less often than the mean.
const WRITTEN_RATE_FACTOR: f32 = 0.25;
/// The `page` of a key that names a block. No page has this number, since it is below a count.
const BLOCK_MARKER: u64 = u64::MAX;

#[derive(Clone)]
enum Entry {
    Decoded(Block),
    /// A verified chunk that is one page, as it is stored.
    CompressedPage(Arc<[u8]>),
}

impl Entry {
    fn get_byte_count(&self) -> usize {
        match self {
            Self::Decoded(block) => block.get_byte_count(),
            Self::CompressedPage(stored) => stored.len(),
        }
    }

    #[inline]
    fn into_block(self) -> Block {
        match self {
            Self::Decoded(block) => block,
            Self::CompressedPage(stored) => {
                let page = decompress_chunk(&stored).expect("the chunk has been decoded before");
                Block::Chunk(Chunk::from_image(page.into()))
            }
        }
    }
}

impl CacheKey for BaseKey {
    fn get_group_hash(&self) -> u64 {
        FxBuildHasher.hash_one(self.layer_id)
    }
}

#[inline]
pub(crate) fn get_block_key(layer_id: LayerId, address: BlockAddress) -> BaseKey {
    match address.kind {
        BlockKind::Chunk { final_page: Some(page), .. } => BaseKey::for_file(layer_id, page),
        _ => BaseKey { layer_id, page: BLOCK_MARKER, position: address.get_cache_key() },
    }
}

/// Names the empty entry which records that a whole file has been offered to the cache.
fn get_file_key(layer_id: LayerId) -> BaseKey {
    BaseKey::for_file(layer_id, BLOCK_MARKER)
}

fn create_estimate(byte_count: usize, reads_per_s: f32) -> Estimate {
    // Allocators have four size classes between two powers of two.
    let allocated_bytes = byte_count.next_multiple_of((byte_count.next_power_of_two() / 8).max(1));
    let byte_count =
        u32::try_from(allocated_bytes).unwrap_or(u32::MAX).saturating_add(ENTRY_OVERHEAD_BYTES);
    Estimate { byte_count, reads_per_s }
}

/// Returns about how many pages need a block in order to be read.
fn count_dependent_pages(address: BlockAddress) -> f32 {
    match address.kind {
        BlockKind::Chunk { .. } => 1.0,
        _ => address.extent.length.div_ceil(size_of::<IndexEntry>() as u32) as f32,
    }
}

pub(crate) struct BlockCache {
    entries: SampledCache<BaseKey, Entry>,
    /// The summaries that layer handles hold.
    pinned_memory: Arc<ByteBudget>,
    max_pinned_bytes: u64,
    is_page_cache_enabled: bool,
    keeps_pages_compressed: bool,
}

impl BlockCache {
    pub fn new(config: &StorageConfig) -> Self {
        Self {
            entries: SampledCache::new(config.shared_memory_bytes),
            pinned_memory: Arc::default(),
            max_pinned_bytes: config.shared_memory_bytes / 32,
            is_page_cache_enabled: config.is_page_cache_enabled,
            keeps_pages_compressed: config.keeps_pages_compressed,
        }
    }

    #[inline]
    pub fn get(&self, layer_id: LayerId, address: BlockAddress) -> Option<Block> {
        self.entries.get(&get_block_key(layer_id, address), true).map(Entry::into_block)
    }

    /// Like [`Self::get`], but does not count as a read of the block.
    pub fn peek(&self, layer_id: LayerId, address: BlockAddress) -> Option<Block> {
        self.entries.get(&get_block_key(layer_id, address), false).map(Entry::into_block)
    }

    #[inline]
    pub fn get_base(&self, key: BaseKey) -> Option<Bytes> {
        self.entries.get(&key, true)?.into_block().into_image()
    }

    /// Like [`Self::get_base`], but does not count as a read of the page.
    pub fn peek_base(&self, key: BaseKey) -> Option<Bytes> {
        self.entries.get(&key, false)?.into_block().into_image()
    }

    /// Adds a block that a read has fetched. `stored` is what it was decoded from, if known.
    pub fn insert(
        &self,
        layer_id: LayerId,
        address: BlockAddress,
        block: Block,
        stored: Option<&[u8]>,
        page_reads_per_s: f32,
    ) {
        let reads_per_s =
            (page_reads_per_s * count_dependent_pages(address)).max(MIN_FETCHED_READS_PER_S);
        self.insert_entry(
            get_block_key(layer_id, address),
            self.create_entry(address, block, stored),
            reads_per_s,
        );
    }

    pub fn insert_base(&self, key: BaseKey, page: &[u8], page_reads_per_s: f32) {
        if self.is_page_cache_enabled {
            let block = Block::Chunk(Chunk::from_image(Bytes::copy_from_slice(page)));
            self.insert_entry(
                key,
                Entry::Decoded(block),
                page_reads_per_s.max(MIN_FETCHED_READS_PER_S),
            );
        }
    }

    /// Adds those blocks of a file in memory that are worth more than what they would displace.
    pub fn insert_file(
        &self,
        layer: &impl LayerHandle,
        identity: &LayerIdentity,
        content: &FileContent,
        page_reads_per_s: f32,
    ) -> Result<(), FormatError> {
        let page_reads_per_s =
            (page_reads_per_s * WRITTEN_RATE_FACTOR).max(MIN_WRITTEN_READS_PER_S);
        let is_selected = |address: BlockAddress| {
            self.entries.is_worth_inserting(create_estimate(
                address.extent.length as usize,
                page_reads_per_s,
            ))
        };
        let insert = |address: BlockAddress, block| {
            let entry = self.create_entry(address, block, content.get_block(address.extent).ok());
            let reads_per_s = page_reads_per_s * count_dependent_pages(address);
            self.insert_entry(get_block_key(layer.get_cache_id(), address), entry, reads_per_s);
        };
        self.insert_entry(
            get_file_key(layer.get_cache_id()),
            Entry::Decoded(Block::Index(Arc::default())),
            page_reads_per_s,
        );
        visit_blocks(
            content,
            BlockAddress::for_summary(layer.get_descriptor()),
            identity,
            is_selected,
            insert,
        )
    }

    /// Returns whether [`Self::insert_file`] has recently been called for a layer.
    pub fn has_file(&self, layer_id: LayerId) -> bool {
        self.entries.get(&get_file_key(layer_id), false).is_some()
    }

    /// Like [`Self::has_file`], but `false` if the cache is so full that it may have dropped blocks.
    pub fn has_whole_file(&self, layer_id: LayerId) -> bool {
        self.entries.get_used_bytes() < self.entries.get_capacity_bytes() / 8 * 7
            && self.has_file(layer_id)
    }

    /// Returns whether `byte_count` more bytes leave a margin for expansion and for other borrowers.
    pub fn has_free_space(&self, byte_count: u64) -> bool {
        self.entries.get_used_bytes() + byte_count <= self.entries.get_capacity_bytes() / 4 * 3
    }

    fn create_entry(&self, address: BlockAddress, block: Block, stored: Option<&[u8]>) -> Entry {
        let is_compressed_page = matches!(
            address.kind,
            BlockKind::Chunk { is_compressed: true, final_page: Some(_), .. }
        );
        match stored
            .filter(|_| self.keeps_pages_compressed && is_compressed_page && block.is_only_image())
        {
            Some(stored) => Entry::CompressedPage(stored.into()),
            None => Entry::Decoded(block),
        }
    }

    fn insert_entry(&self, key: BaseKey, entry: Entry, reads_per_s: f32) {
        let estimate = create_estimate(entry.get_byte_count(), reads_per_s);
        self.entries.insert(key, entry, estimate);
    }

    /// Records whether reads of the latest version have stopped using a layer.
    pub fn set_layer_retired(&self, layer_id: LayerId, is_retired: bool) {
        self.entries.set_group_retired(BaseKey::for_file(layer_id, 0).get_group_hash(), is_retired);
    }

    pub fn reserve_pinned_bytes(&self, block: &Block) -> Option<Reservation> {
        self.pinned_memory.try_reserve(block.get_byte_count() as u64, self.max_pinned_bytes)
    }

    /// Sets the time since the start of the engine.
    pub fn set_clock(&self, elapsed: Duration) {
        self.entries.set_clock(elapsed);
    }

    pub async fn set_capacity(&self, capacity_bytes: u64) {
        self.entries
            .set_capacity(capacity_bytes.saturating_sub(self.pinned_memory.get_used_bytes()))
            .await;
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.entries.get_used_bytes() + self.pinned_memory.get_used_bytes()
    }
}
