//! The memory cache of decoded blocks and reconstructed pages.
//!
//! Keys name immutable content and are never reused, so entries are never invalidated: those of a
//! dropped layer or database just stop being hit. Metadata and small chunks have a cache of their
//! own. Each of them saves a disk read, as a page does, for a fraction of the memory, and the
//! replacement policy alone would not favor them.
//!
//! A read never waits for a shard's lock, whose holder may have been preempted. It treats the entry
//! as missing, which costs that one read an I/O instead of stalling its whole reactor.

use std::sync::Arc;

use bytes::Bytes;
use pagestore_layers::{
    BaseKey, Block, BlockAddress, BlockKind, Chunk, FileContent, LayerIdentity, decompress_chunk,
    visit_blocks,
};
use pagestore_manifest::{LayerDescriptor, LayerId};
use pagestore_types::envelope::FormatError;
use quick_cache::{
    OptionsBuilder, Weighter,
    sync::{Cache, DefaultLifecycle},
};
use rustc_hash::FxBuildHasher;

use crate::{
    StorageConfig,
    memory_budget::{ByteBudget, Reservation},
};

/// The key, the value, the policy's links, the hash table slot and allocation headers.
const ENTRY_OVERHEAD_BYTES: u64 = 224;
const MAX_SMALL_CHUNK_BYTES: u32 = 2048;
/// The `page` of a key that names a block. No page has this number, since it is below a count.
const BLOCK_MARKER: u64 = u64::MAX;

#[derive(Clone)]
enum Entry {
    Decoded(Block),
    /// A verified chunk that is one page, as it is stored.
    CompressedPage(Arc<[u8]>),
}

impl Entry {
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

#[derive(Clone, Copy)]
struct BlockWeighter;

impl Weighter<BaseKey, Entry> for BlockWeighter {
    fn weight(&self, _key: &BaseKey, entry: &Entry) -> u64 {
        let byte_count = match entry {
            Entry::Decoded(block) => block.get_byte_count(),
            Entry::CompressedPage(stored) => stored.len(),
        };
        round_up_to_size_class(byte_count as u64) + ENTRY_OVERHEAD_BYTES
    }
}

/// Allocators have four size classes between two powers of two.
fn round_up_to_size_class(byte_count: u64) -> u64 {
    byte_count.next_multiple_of((byte_count.next_power_of_two() / 8).max(1))
}

type Pool = Cache<BaseKey, Entry, BlockWeighter, FxBuildHasher>;

fn create_pool(capacity_bytes: u64, typical_entry_bytes: u64, hot_fraction: f64) -> Pool {
    let options = OptionsBuilder::new()
        .weight_capacity(capacity_bytes)
        .estimated_items_capacity((capacity_bytes / typical_entry_bytes) as usize)
        .shards((capacity_bytes >> 21).clamp(1, 256) as usize)
        .hot_allocation(hot_fraction)
        .build()
        .expect("the options are in range");
    Cache::with_options(options, BlockWeighter, FxBuildHasher, DefaultLifecycle::default())
}

#[inline]
pub(crate) fn get_block_key(layer_id: LayerId, address: BlockAddress) -> BaseKey {
    match address.kind {
        BlockKind::Chunk { final_page: Some(page), .. } => BaseKey::for_file(layer_id, page),
        _ => BaseKey { layer_id, page: BLOCK_MARKER, position: address.get_cache_key() },
    }
}

/// Whether the pages of a whole file enter a cache that is full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PageAdmission {
    /// They enter its probationary tenth, if the file is so small that the pages which reads have
    /// brought in keep their chance. One read then promotes a page.
    Probation,
    /// They do not, because a scan may be about to read each of them once.
    FreeSpaceOnly,
}

pub(crate) struct BlockCache {
    small_blocks: Pool,
    pages: Pool,
    /// The summaries that layer handles hold.
    pinned_memory: Arc<ByteBudget>,
    max_pinned_bytes: u64,
    is_page_cache_enabled: bool,
    keeps_pages_compressed: bool,
}

impl BlockCache {
    pub fn new(config: &StorageConfig) -> Self {
        Self {
            // New small blocks come from flushes, and must stay until their first read.
            small_blocks: create_pool(config.shared_memory_bytes / 5, 1024, 0.4),
            pages: create_pool(config.shared_memory_bytes, 8192, 0.9),
            pinned_memory: Arc::default(),
            max_pinned_bytes: config.shared_memory_bytes / 32,
            is_page_cache_enabled: config.is_page_cache_enabled,
            keeps_pages_compressed: config.keeps_pages_compressed,
        }
    }

    #[inline]
    fn select_pool(&self, address: BlockAddress) -> &Pool {
        if is_small(address) { &self.small_blocks } else { &self.pages }
    }

    #[inline]
    pub fn get(&self, layer_id: LayerId, address: BlockAddress) -> Option<Block> {
        self.select_pool(address)
            .try_get(&get_block_key(layer_id, address))
            .ok()?
            .map(Entry::into_block)
    }

    /// Like [`Self::get`], but does not count as a use of the block.
    pub fn peek(&self, layer_id: LayerId, address: BlockAddress) -> Option<Block> {
        self.select_pool(address).peek(&get_block_key(layer_id, address)).map(Entry::into_block)
    }

    /// `stored` is what `block` was decoded from, if the caller still has that.
    pub fn insert(
        &self,
        layer_id: LayerId,
        address: BlockAddress,
        block: Block,
        stored: Option<&[u8]>,
    ) {
        let entry = self.create_entry(address, block, stored);
        let _ = self.select_pool(address).try_insert(get_block_key(layer_id, address), entry);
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

    #[inline]
    pub fn get_base(&self, key: BaseKey) -> Option<Bytes> {
        self.pages.try_get(&key).ok()??.into_block().into_image()
    }

    /// Like [`Self::get_base`], but does not count as a use of the page.
    pub fn peek_base(&self, key: BaseKey) -> Option<Bytes> {
        self.pages.peek(&key)?.into_block().into_image()
    }

    pub fn insert_base(&self, key: BaseKey, page: &[u8]) {
        if self.is_page_cache_enabled {
            let block = Block::Chunk(Chunk::from_image(Bytes::copy_from_slice(page)));
            let _ = self.pages.try_insert(key, Entry::Decoded(block));
        }
    }

    pub fn reserve_pinned_bytes(&self, block: &Block) -> Option<Reservation> {
        self.pinned_memory.try_reserve(block.get_byte_count() as u64, self.max_pinned_bytes)
    }

    /// Caches the blocks of a file that is in memory anyway.
    pub fn insert_file(
        &self,
        layer_id: LayerId,
        descriptor: &LayerDescriptor,
        content: &FileContent,
        layer: &LayerIdentity,
        admission: PageAdmission,
    ) -> Result<(), FormatError> {
        let capacity = self.pages.capacity();
        let has_space = (admission == PageAdmission::Probation
            && descriptor.byte_count <= capacity / 256)
            || self.pages.weight() + descriptor.byte_count <= capacity / 8 * 7;
        let is_selected = |address| has_space || is_small(address);
        let insert = |address: BlockAddress, block| {
            let entry = self.create_entry(address, block, content.get_block(address.extent).ok());
            self.select_pool(address).insert(get_block_key(layer_id, address), entry);
        };
        visit_blocks(content, BlockAddress::for_summary(descriptor), layer, is_selected, insert)
    }

    /// Lets pages use what remains of `capacity_bytes` after the small blocks.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        let capacity = capacity_bytes.saturating_sub(self.get_metadata_bytes());
        // A change locks every shard, so small ones are skipped.
        if capacity.abs_diff(self.pages.capacity()) > capacity / 256 {
            self.pages.set_capacity(capacity);
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.get_metadata_bytes() + self.pages.weight()
    }

    fn get_metadata_bytes(&self) -> u64 {
        self.small_blocks.weight() + self.pinned_memory.get_used_bytes()
    }
}

#[inline]
fn is_small(address: BlockAddress) -> bool {
    match address.kind {
        BlockKind::Chunk { has_image, .. } => {
            !has_image && address.extent.length <= MAX_SMALL_CHUNK_BYTES
        }
        BlockKind::Summary { .. } | BlockKind::Index | BlockKind::Commits => true,
    }
}

#[cfg(test)]
mod tests {
    use pagestore_layers::{CommitTable, LayerFileWriter};
    use pagestore_manifest::{LayerKind, ObjectName};
    use pagestore_types::{
        DatabaseId, Generation, LogId, Lsn, Operation, PageSize, envelope::FormatLevel,
    };

    use super::*;

    #[test]
    fn a_full_cache_takes_the_pages_of_a_file_only_on_probation() {
        let (page, get_id) = ([1; 512], |sequence| LayerId { log_id: LogId(1), sequence });
        let mut file = LayerFileWriter::new(PageSize::MIN, false, FormatLevel::LATEST);
        file.push(0, Lsn(1), Operation::Image { data: &page });
        let name = ObjectName { generation: Generation(1), id: get_id(1) };
        let lsns = (Lsn(1), Lsn(1));
        let (descriptor, content) =
            file.finish(DatabaseId(1), name, LayerKind::Image, lsns, &CommitTable::default());

        let cache = BlockCache::new(&StorageConfig::new(4 << 20, 0));
        (0..10_000).for_each(|index| cache.insert_base(BaseKey::for_file(get_id(2), index), &page));
        for (admission, is_cached) in
            [(PageAdmission::FreeSpaceOnly, false), (PageAdmission::Probation, true)]
        {
            cache
                .insert_file(
                    get_id(1),
                    &descriptor,
                    &content,
                    &LayerIdentity { database_id: DatabaseId(1), name, page_size: PageSize::MIN },
                    admission,
                )
                .unwrap();
            assert_eq!(cache.peek_base(BaseKey::for_file(get_id(1), 0)).is_some(), is_cached);
        }
    }
}
