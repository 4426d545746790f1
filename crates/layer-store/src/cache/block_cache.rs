//! The memory cache of decoded blocks and reconstructed pages.
//!
//! Every entry states a fact that never changes, and keys are never reused. So entries are never
//! invalidated: those of a dropped layer or database just stop being hit.
//!
//! A `page_reads_per_s` is the mean read rate of one page of the block's database.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use pagestore_arena::Arena;
use pagestore_layers::{
    BaseKey, Block, BlockAddress, BlockKind, FileContent, IndexEntry, LayerHandle, LayerIdentity,
    PageHashState, visit_blocks,
};
use pagestore_manifest::LayerId;
use pagestore_platform::yield_after_time_slice;
use pagestore_types::envelope::FormatError;

use super::{
    chunk_group::{ChunkGroup, get_group_index},
    entry_store::{ContentKind, ENTRY_OVERHEAD_BYTES, Entry, EntryStore},
    sampled_cache::{CacheKey, Estimate},
};
use crate::{
    StorageConfig,
    byte_budget::{ByteBudget, Reservation},
};

/// The cache loses useful entries whenever it shrinks, so each resize takes back only one part in this
/// many of what the arena has regained.
const REGROWTH_DIVISOR: u64 = 32;
/// About half a slab for each size class.
const MAX_PARTIAL_SLAB_BYTES: u64 = 12 << 20;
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

/// Names the empty entry which records that a whole file has been offered to the cache.
fn get_file_key(layer_id: LayerId) -> BaseKey {
    BaseKey::for_file(layer_id, BaseKey::BLOCK_MARKER)
}

fn get_group_key(layer_id: LayerId, group_index: u64) -> BaseKey {
    BaseKey { layer_id, page: BaseKey::BLOCK_MARKER, position: GROUP_FLAG | group_index }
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
    pub(super) form: CachedForm<'a>,
}

pub(super) enum CachedForm<'a> {
    Decoded(Block),
    CompressedPage(&'a [u8]),
}

impl CachedForm<'_> {
    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Decoded(block) => block.get_byte_count(),
            Self::CompressedPage(stored) => stored.len(),
        }
    }
}

pub struct BlockCache {
    pub(super) entries: Arc<EntryStore>,
    /// The part of the arena that the capacity was last derived from.
    arena_bytes: AtomicU64,
    /// The summaries that layer handles hold.
    pinned_memory: Arc<ByteBudget>,
    max_pinned_bytes: u64,
    page_table_memory: Arc<ByteBudget>,
    pub(super) is_page_cache_enabled: bool,
    pub(super) keeps_pages_compressed: bool,
}

impl BlockCache {
    pub fn new(config: &StorageConfig, arena: &Arena, hash_state: &PageHashState) -> Self {
        Self {
            entries: EntryStore::new(config.shared_memory_bytes, arena, hash_state),
            arena_bytes: AtomicU64::new(u64::MAX),
            pinned_memory: Arc::default(),
            page_table_memory: Arc::default(),
            max_pinned_bytes: config.shared_memory_bytes / 32,
            is_page_cache_enabled: config.is_page_cache_enabled,
            keeps_pages_compressed: config.keeps_pages_compressed,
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
            && let Some(Entry::Content(ContentKind::Group, content)) =
                self.entries.get_entry(&get_group_key(layer_id, index), counts_as_read)
            && let group = ChunkGroup(content)
            && let Some(stored) = group.find_member(address)
            && let Ok(block) = Block::decode(address, stored, &layer.get_identity())
        {
            return Some(block);
        }
        self.entries.get_entry(&BaseKey::for_block(layer_id, address), counts_as_read)?.into_block()
    }

    #[inline]
    pub fn get_base(&self, key: BaseKey) -> Option<Bytes> {
        self.entries.get_entry(&key, true)?.into_block()?.into_image()
    }

    /// Like [`Self::get_base`], but does not count as a read of the page.
    pub fn peek_base(&self, key: BaseKey) -> Option<Bytes> {
        self.entries.get_entry(&key, false)?.into_block()?.into_image()
    }

    /// Adds a block that a read has fetched. `stored` is what it was decoded from, if that was on the local disk.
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
        let form = self.select_form(address, &block, stored);
        let key = BaseKey::for_block(layer_id, address);
        match (address.kind, stored) {
            (BlockKind::Chunk { .. }, Some(_)) => {
                self.offer_chunk(FetchedChunk { key, form }, page_reads_per_s)
            }
            _ => self.insert_block(key, &form, reads_per_s),
        }
    }

    pub fn describe_chunk<'a>(
        &self,
        layer_id: LayerId,
        address: BlockAddress,
        block: &Block,
        stored: &'a [u8],
    ) -> FetchedChunk<'a> {
        let form = self.select_form(address, block, Some(stored));
        FetchedChunk { key: BaseKey::for_block(layer_id, address), form }
    }

    /// Adds a chunk from the local disk, if it is read often enough.
    pub fn offer_chunk(&self, FetchedChunk { key, form }: FetchedChunk, page_reads_per_s: f32) {
        let reads_per_s = page_reads_per_s.max(MIN_FETCHED_READS_PER_S);
        let estimate = self.entries.create_estimate(form.get_byte_count(), reads_per_s);
        if self.entries.table.record_miss(&key, estimate) {
            self.insert_block(key, &form, reads_per_s);
        }
    }

    /// Adds a reconstructed page that saves each of its reads `work`, unless the entries that it
    /// would displace save more.
    pub fn insert_base(&self, key: BaseKey, page: &[u8], page_reads_per_s: f32, work: usize) {
        let saved_read_count = convert_work_to_disk_reads(work);
        let reads_per_s = page_reads_per_s.max(MIN_FETCHED_READS_PER_S);
        let estimate = self.entries.create_estimate(page.len(), reads_per_s * saved_read_count);
        if self.is_page_cache_enabled
            && (saved_read_count >= 1.0 || self.entries.table.is_worth_inserting(estimate))
        {
            let kind = ContentKind::Chunk { image_length: page.len() as u32 };
            self.entries.insert_content(key, kind, &[page], estimate.reads_per_s);
        }
    }

    /// Adds the indexes of a file in memory, and those chunks that are worth more than what they
    /// would displace. `has_version` tells whether a page has a cached version above the file.
    pub async fn insert_file(
        &self,
        layer: &impl CachedLayer,
        content: &FileContent,
        page_reads_per_s: f32,
        has_version: impl Fn(u64) -> bool,
    ) -> Result<(), FormatError> {
        let (layer_id, identity) = (layer.get_cache_id(), layer.get_identity());
        let page_reads_per_s = page_reads_per_s.max(MIN_WRITTEN_READS_PER_S);
        let mut index = Vec::new();
        let insert_index = |address, block: Block| {
            if let Block::Index(entries) = &block {
                index.extend_from_slice(entries);
            }
            let reads_per_s = page_reads_per_s * count_dependent_pages(address);
            self.insert_block(
                BaseKey::for_block(layer_id, address),
                &CachedForm::Decoded(block),
                reads_per_s,
            );
        };
        let estimate = self.entries.create_estimate(0, page_reads_per_s * WRITTEN_RATE_FACTOR);
        self.entries.table.insert(get_file_key(layer_id), Entry::FileMarker, estimate);
        let summary_address = BlockAddress::for_summary(layer.get_descriptor());
        visit_blocks(content, summary_address, &identity, |_| false, insert_index)?;

        index.sort_by_key(|entry| entry.get_address().extent.offset);
        let mut members = Vec::new();
        let pages = Vec::from_iter(index.chunk_by(|a, b| a.get_page() == b.get_page()));
        for entries in pages {
            yield_after_time_slice().await;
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
                    || self.entries.table.is_worth_inserting(
                        self.entries.create_estimate(stored.len(), reads_per_s),
                    );
                if is_selected && is_member {
                    members.push((address, stored));
                } else if is_selected {
                    let block = Block::decode(address, stored, &identity)?;
                    let form = self.select_form(address, &block, Some(stored));
                    self.insert_block(BaseKey::for_block(layer_id, address), &form, reads_per_s);
                }
            }
        }
        self.insert_groups(layer_id, &members, page_reads_per_s).await;
        Ok(())
    }

    async fn insert_groups(
        &self,
        layer_id: LayerId,
        members: &[(BlockAddress, &[u8])],
        page_reads_per_s: f32,
    ) {
        let groups = Vec::from_iter(
            members.chunk_by(|(a, _), (b, _)| get_group_index(*a) == get_group_index(*b)),
        );
        for members in groups {
            yield_after_time_slice().await;
            let byte_count = members.iter().map(|(_, stored)| stored.len()).sum();
            let reads_per_s = page_reads_per_s * GROUP_RATE_FACTOR * members.len() as f32;
            let estimate = Estimate {
                is_irreplaceable: true,
                ..self.entries.create_estimate(byte_count, reads_per_s)
            };
            if let Some(index) = get_group_index(members[0].0)
                && self.entries.table.is_worth_inserting(estimate)
                && let key = get_group_key(layer_id, index)
                && let Some(content) =
                    self.entries.copy_content(&key, &[&ChunkGroup::new(members).0])
            {
                let byte_count =
                    self.entries.create_estimate(content.len(), reads_per_s).byte_count;
                let entry = Entry::Content(ContentKind::Group, content);
                self.entries.table.insert(key, entry, Estimate { byte_count, ..estimate });
            }
        }
    }

    /// Returns whether [`Self::insert_file`] has recently been called for a layer.
    pub fn has_file(&self, layer_id: LayerId) -> bool {
        self.entries.get_entry(&get_file_key(layer_id), false).is_some()
    }

    /// Like [`Self::has_file`], but `false` if the cache is so full that it may have dropped blocks.
    pub fn has_whole_file(&self, layer_id: LayerId) -> bool {
        self.entries.table.get_used_bytes() < self.entries.table.get_capacity_bytes() / 8 * 7
            && self.has_file(layer_id)
    }

    /// Returns whether `byte_count` more bytes leave a margin for expansion and for other borrowers.
    pub fn has_free_space(&self, byte_count: u64) -> bool {
        self.entries.table.get_needed_bytes() + byte_count
            <= self.entries.table.get_capacity_bytes() / 4 * 3
    }

    fn select_form<'a>(
        &self,
        address: BlockAddress,
        block: &Block,
        stored: Option<&'a [u8]>,
    ) -> CachedForm<'a> {
        let is_compressed_page = matches!(
            address.kind,
            BlockKind::Chunk { is_compressed: true, final_page: Some(_), .. }
        );
        match stored
            .filter(|_| self.keeps_pages_compressed && is_compressed_page && block.is_only_image())
        {
            Some(stored) => CachedForm::CompressedPage(stored),
            None => CachedForm::Decoded(block.clone()),
        }
    }

    pub(super) fn insert_block(&self, key: BaseKey, form: &CachedForm, reads_per_s: f32) {
        let (kind, parts) = match form {
            CachedForm::CompressedPage(stored) => (ContentKind::CompressedPage, [*stored, &[]]),
            CachedForm::Decoded(Block::Index(entries)) => {
                (ContentKind::Index, [entries.get_stored_bytes(), &[]])
            }
            CachedForm::Decoded(Block::Commits(entries)) => {
                (ContentKind::Commits, [entries.get_stored_bytes(), &[]])
            }
            CachedForm::Decoded(Block::Chunk(chunk)) => {
                let parts = chunk.get_parts();
                (ContentKind::Chunk { image_length: parts[0].len() as u32 }, parts)
            }
            CachedForm::Decoded(block @ Block::Summary(summary)) => {
                let estimate = self.entries.create_estimate(block.get_byte_count(), reads_per_s);
                return self.entries.table.insert(key, Entry::Summary(summary.clone()), estimate);
            }
        };
        self.entries.insert_content(key, kind, &parts, reads_per_s);
    }

    /// Records whether reads of the latest version have stopped using a layer.
    pub fn set_layer_retired(&self, layer_id: LayerId, is_retired: bool) {
        self.entries
            .table
            .set_group_retired(BaseKey::for_file(layer_id, 0).get_group_hash(), is_retired);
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
        self.entries.table.set_clock(elapsed);
    }

    pub async fn set_capacity(&self, capacity_bytes: u64) {
        let capacity_bytes = capacity_bytes.saturating_sub(
            self.pinned_memory.get_used_bytes() + self.page_table_memory.get_used_bytes(),
        );
        let cacheable_bytes = self.entries.arena.get_cacheable_bytes();
        let regained_bytes = cacheable_bytes.saturating_sub(self.arena_bytes.load(Relaxed));
        let arena_bytes =
            cacheable_bytes - regained_bytes + regained_bytes.div_ceil(REGROWTH_DIVISOR);
        self.arena_bytes.store(arena_bytes, Relaxed);
        // Free extents let the mix of sizes change between two evacuations.
        let free_bytes = arena_bytes / 128 + (arena_bytes / 8).min(MAX_PARTIAL_SLAB_BYTES);
        let heap_bytes = self.entries.table.count_entries() * u64::from(ENTRY_OVERHEAD_BYTES);
        self.entries
            .table
            .set_capacity(capacity_bytes.min(arena_bytes - free_bytes + heap_bytes))
            .await;
        self.entries.evacuate_slabs().await;
    }

    /// Redundant entries do not count, since most share their content with another.
    pub fn get_used_bytes(&self) -> u64 {
        self.entries.table.get_needed_bytes() + self.pinned_memory.get_used_bytes()
    }
}
