//! The memory cache of decoded blocks and reconstructed pages.
//!
//! Every entry states a fact that never changes, and keys are never reused. So entries are never
//! invalidated: those of a dropped layer or database just stop being hit.
//!
//! A `page_reads_per_s` is the mean read rate of one page of the block's database.

use std::{hash::BuildHasher, sync::Arc, time::Duration};

use bytes::Bytes;
use pagestore_layers::{
    BaseKey, Block, BlockAddress, BlockKind, Chunk, FileContent, IndexEntry, LayerHandle,
    LayerIdentity, PageImage, PageVersion, visit_blocks,
};
use pagestore_manifest::LayerId;
use pagestore_types::envelope::FormatError;
use rustc_hash::FxBuildHasher;

use super::{
    chunk_group::{ChunkGroup, get_group_index},
    sampled_cache::{CacheKey, CacheValue, Estimate, SampledCache},
};
use crate::{
    StorageConfig,
    byte_budget::{ByteBudget, Reservation},
};

/// The slot in a hash table that is two thirds full, and the reference count of the content.
const ENTRY_OVERHEAD_BYTES: u32 = 192;
/// A block that was just read is expected to be read again within a minute, even in an idle database.
pub(super) const MIN_FETCHED_READS_PER_S: f32 = 1.0 / 60.0;
/// One that was only written is expected to be read within an hour.
const MIN_WRITTEN_READS_PER_S: f32 = 1.0 / 3600.0;
/// With skewed reads, a page that no read has selected is read less often than the mean.
const WRITTEN_RATE_FACTOR: f32 = 0.25;
/// The mean of the several pages of a chunk group is closer to that of their database.
const GROUP_RATE_FACTOR: f32 = 0.5;
/// A read of history needs a given overwritten chunk only if its LSN is within that chunk.
const HISTORY_RATE_FACTOR: f32 = WRITTEN_RATE_FACTOR / 16.0;
/// A disk read takes about 20 µs of CPU time, as long as applying this many records.
const DISK_READ_WORK: f32 = 200.0;
/// Is set in the `position` of a key that names a chunk group. No file has 2^61 bytes.
const GROUP_FLAG: u64 = 1 << 63;

#[derive(Clone)]
pub(super) enum Entry {
    Decoded(Block),
    /// A verified chunk that is one page, as it is stored.
    CompressedPage(Arc<[u8]>),
    Group(ChunkGroup),
    Version(PageVersion),
}

impl Entry {
    fn get_byte_count(&self) -> usize {
        match self {
            Self::Decoded(block) => block.get_byte_count(),
            Self::CompressedPage(stored) => stored.len(),
            Self::Group(group) => group.get_byte_count(),
            Self::Version(version) => version.image.get_stored_bytes().len(),
        }
    }

    #[inline]
    fn into_block(self) -> Option<Block> {
        match self {
            Self::Decoded(block) => Some(block),
            Self::CompressedPage(stored) => {
                Some(Block::Chunk(Chunk::from_image(PageImage::Compressed(stored).into_page())))
            }
            Self::Group(_) | Self::Version(_) => None,
        }
    }
}

impl CacheValue for Entry {
    /// An uncompressed page may share its content with another entry, so it stays.
    fn reallocate_content(&mut self) {
        if let Self::CompressedPage(stored)
        | Self::Version(PageVersion { image: PageImage::Compressed(stored), .. }) = self
        {
            *stored = Arc::from(&stored[..]);
        }
    }

    fn get_heap_address(&self) -> usize {
        match self {
            Self::Decoded(block) => block.get_heap_address(),
            Self::CompressedPage(stored) => stored.as_ptr().addr(),
            Self::Group(group) => group.get_heap_address(),
            Self::Version(version) => version.image.get_stored_bytes().as_ptr().addr(),
        }
    }
}

impl CacheKey for BaseKey {
    fn get_group_hash(&self) -> u64 {
        FxBuildHasher.hash_one(self.layer_id)
    }
}

/// Names the empty entry which records that a whole file has been offered to the cache.
fn get_file_key(layer_id: LayerId) -> BaseKey {
    BaseKey::for_file(layer_id, BaseKey::BLOCK_MARKER)
}

fn get_group_key(layer_id: LayerId, group_index: u64) -> BaseKey {
    BaseKey { layer_id, page: BaseKey::BLOCK_MARKER, position: GROUP_FLAG | group_index }
}

pub(super) fn create_estimate(byte_count: usize, reads_per_s: f32) -> Estimate {
    // Allocators have four size classes between two powers of two.
    let allocated_bytes = byte_count.next_multiple_of((byte_count.next_power_of_two() / 8).max(1));
    let byte_count =
        u32::try_from(allocated_bytes).unwrap_or(u32::MAX).saturating_add(ENTRY_OVERHEAD_BYTES);
    Estimate { byte_count, reads_per_s, is_irreplaceable: false }
}

/// Returns what a reconstructed page saves each of its reads, as a part of one disk read.
pub(super) fn convert_work_to_disk_reads(work: usize) -> f32 {
    (work as f32 / DISK_READ_WORK).min(1.0)
}

/// Returns about how many pages need a block in order to be read.
fn count_dependent_pages(address: BlockAddress) -> f32 {
    match address.kind {
        BlockKind::Chunk { .. } => 1.0,
        _ => address.extent.length.div_ceil(size_of::<IndexEntry>() as u32) as f32,
    }
}

/// A layer whose blocks can be verified.
pub trait CachedLayer: LayerHandle {
    fn get_identity(&self) -> LayerIdentity;
}

/// A verified chunk that a read has fetched, and that has not been cached yet.
pub struct FetchedChunk<'a> {
    pub(super) key: BaseKey,
    pub(super) entry: Entry,
    _stored: &'a [u8],
}

pub struct BlockCache {
    pub(super) entries: SampledCache<BaseKey, Entry>,
    /// The summaries that layer handles hold.
    pinned_memory: Arc<ByteBudget>,
    max_pinned_bytes: u64,
    page_table_memory: Arc<ByteBudget>,
    pub(super) is_page_cache_enabled: bool,
    pub(super) keeps_pages_compressed: bool,
    shrinks_by_address: bool,
}

impl BlockCache {
    pub fn new(config: &StorageConfig) -> Self {
        Self {
            entries: SampledCache::new(config.shared_memory_bytes),
            pinned_memory: Arc::default(),
            page_table_memory: Arc::default(),
            max_pinned_bytes: config.shared_memory_bytes / 32,
            is_page_cache_enabled: config.is_page_cache_enabled,
            keeps_pages_compressed: config.keeps_pages_compressed,
            shrinks_by_address: config.shrinks_cache_by_address,
        }
    }

    #[inline]
    pub fn get(&self, layer: &impl CachedLayer, address: BlockAddress) -> Option<Block> {
        self.find_block(layer, address, true)
    }

    /// Like [`Self::get`], but does not count as a read of the block.
    pub fn peek(&self, layer: &impl CachedLayer, address: BlockAddress) -> Option<Block> {
        self.find_block(layer, address, false)
    }

    #[inline]
    fn find_block(
        &self,
        layer: &impl CachedLayer,
        address: BlockAddress,
        counts_as_read: bool,
    ) -> Option<Block> {
        let layer_id = layer.get_cache_id();
        if let Some(index) = get_group_index(address)
            && let Some(Entry::Group(group)) =
                self.entries.get(&get_group_key(layer_id, index), counts_as_read)
            && let Some(stored) = group.find_member(address)
            && let Ok(block) = Block::decode(address, stored, &layer.get_identity())
        {
            return Some(block);
        }
        self.entries.get(&BaseKey::for_block(layer_id, address), counts_as_read)?.into_block()
    }

    #[inline]
    pub fn get_base(&self, key: BaseKey) -> Option<Bytes> {
        self.entries.get(&key, true)?.into_block()?.into_image()
    }

    /// Like [`Self::get_base`], but does not count as a read of the page.
    pub fn peek_base(&self, key: BaseKey) -> Option<Bytes> {
        self.entries.get(&key, false)?.into_block()?.into_image()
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
            BaseKey::for_block(layer_id, address),
            self.create_entry(address, block, stored),
            reads_per_s,
        );
    }

    pub fn describe_chunk<'a>(
        &self,
        layer_id: LayerId,
        address: BlockAddress,
        block: &Block,
        stored: &'a [u8],
    ) -> FetchedChunk<'a> {
        let entry = self.create_entry(address, block.clone(), Some(stored));
        FetchedChunk { key: BaseKey::for_block(layer_id, address), entry, _stored: stored }
    }

    pub fn insert_chunk(&self, chunk: FetchedChunk, page_reads_per_s: f32) {
        self.insert_entry(chunk.key, chunk.entry, page_reads_per_s.max(MIN_FETCHED_READS_PER_S));
    }

    /// Adds a reconstructed page that saves each of its reads `work`, unless the entries that it
    /// would displace save more.
    pub fn insert_base(&self, key: BaseKey, page: &[u8], page_reads_per_s: f32, work: usize) {
        let saved_read_count = convert_work_to_disk_reads(work);
        let reads_per_s = page_reads_per_s.max(MIN_FETCHED_READS_PER_S);
        let estimate = create_estimate(page.len(), reads_per_s * saved_read_count);
        if self.is_page_cache_enabled
            && (saved_read_count >= 1.0 || self.entries.is_worth_inserting(estimate))
        {
            let block = Block::Chunk(Chunk::from_image(Bytes::copy_from_slice(page)));
            self.entries.insert(key, Entry::Decoded(block), estimate);
        }
    }

    /// Adds the indexes of a file in memory, and those chunks that are worth more than what they
    /// would displace. `has_version` tells whether a page has a cached version above the file.
    pub fn insert_file(
        &self,
        layer: &impl CachedLayer,
        content: &FileContent,
        page_reads_per_s: f32,
        has_version: impl Fn(u64) -> bool,
    ) -> Result<(), FormatError> {
        let (layer_id, identity) = (layer.get_cache_id(), layer.get_identity());
        let page_reads_per_s = page_reads_per_s.max(MIN_WRITTEN_READS_PER_S);
        let mut index_blocks = Vec::new();
        let insert_index = |address, block: Block| {
            if let Block::Index(entries) = &block {
                index_blocks.push(entries.clone());
            }
            let reads_per_s = page_reads_per_s * count_dependent_pages(address);
            self.insert_entry(
                BaseKey::for_block(layer_id, address),
                Entry::Decoded(block),
                reads_per_s,
            );
        };
        let marker = Entry::Decoded(Block::Index(Arc::default()));
        self.insert_entry(get_file_key(layer_id), marker, page_reads_per_s * WRITTEN_RATE_FACTOR);
        let summary_address = BlockAddress::for_summary(layer.get_descriptor());
        visit_blocks(content, summary_address, &identity, |_| false, insert_index)?;

        let mut index = index_blocks.concat();
        index.sort_by_key(|entry| entry.get_address().extent.offset);
        let mut members = Vec::new();
        for entries in index.chunk_by(|a, b| a.get_page() == b.get_page()) {
            let last_image_index = entries.iter().rposition(IndexEntry::has_image).unwrap_or(0);
            let has_version = has_version(entries[0].get_page());
            for (entry_index, entry) in entries.iter().enumerate() {
                // Only reads of history need the chunks below an image or a version.
                let is_current = entry_index >= last_image_index && !has_version;
                let (address, factor) = (
                    entry.get_address(),
                    if is_current { WRITTEN_RATE_FACTOR } else { HISTORY_RATE_FACTOR },
                );
                let stored = content.get_block(address.extent)?;
                let reads_per_s = page_reads_per_s * factor;
                let is_member = get_group_index(address).is_some();
                let is_selected = (is_member && is_current)
                    || self.entries.is_worth_inserting(create_estimate(stored.len(), reads_per_s));
                if is_selected && is_member {
                    members.push((address, stored));
                } else if is_selected {
                    let block = Block::decode(address, stored, &identity)?;
                    let entry = self.create_entry(address, block, Some(stored));
                    self.insert_entry(BaseKey::for_block(layer_id, address), entry, reads_per_s);
                }
            }
        }
        self.insert_groups(layer_id, &members, page_reads_per_s);
        Ok(())
    }

    fn insert_groups(
        &self,
        layer_id: LayerId,
        members: &[(BlockAddress, &[u8])],
        page_reads_per_s: f32,
    ) {
        for members in members.chunk_by(|(a, _), (b, _)| get_group_index(*a) == get_group_index(*b))
        {
            let byte_count = members.iter().map(|(_, stored)| stored.len()).sum();
            let reads_per_s = page_reads_per_s * GROUP_RATE_FACTOR * members.len() as f32;
            if let Some(index) = get_group_index(members[0].0)
                && self.entries.is_worth_inserting(create_estimate(byte_count, reads_per_s))
            {
                let entry = Entry::Group(ChunkGroup::new(members));
                let estimate = Estimate {
                    is_irreplaceable: true,
                    ..create_estimate(entry.get_byte_count(), reads_per_s)
                };
                self.entries.insert(get_group_key(layer_id, index), entry, estimate);
            }
        }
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
        self.entries.get_needed_bytes() + byte_count <= self.entries.get_capacity_bytes() / 4 * 3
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

    /// One table gets at most a quarter of what is left, so that later databases still get theirs.
    pub fn reserve_page_table_bytes(&self, byte_count: u64) -> Option<Reservation> {
        let limit_bytes = (self.max_pinned_bytes / 2).checked_sub(3 * byte_count)?;
        self.page_table_memory.try_reserve(byte_count, limit_bytes)
    }

    /// Sets the time since the start of the engine.
    pub fn set_clock(&self, elapsed: Duration) {
        self.entries.set_clock(elapsed);
    }

    pub async fn set_capacity(&self, capacity_bytes: u64) {
        let capacity_bytes = capacity_bytes.saturating_sub(
            self.pinned_memory.get_used_bytes() + self.page_table_memory.get_used_bytes(),
        );
        match self.shrinks_by_address {
            true => {
                self.entries.set_capacity_by_address(capacity_bytes).await;
                self.entries.defragment_entries().await;
            }
            false => self.entries.set_capacity(capacity_bytes).await,
        }
    }

    /// Redundant entries do not count, since most share their content with another.
    pub fn get_used_bytes(&self) -> u64 {
        self.entries.get_needed_bytes() + self.pinned_memory.get_used_bytes()
    }
}
