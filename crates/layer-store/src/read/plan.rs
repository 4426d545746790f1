//! Turns a miss of the directory into a list of disk reads, and their blocks into the page.
//!
//! If the entry has the address of its base, that is the one block. Otherwise one search of the indexes
//! names all chunks. Its result restores the address and the tail, so that the next miss needs no search.
//!
//! A plan holds its layers and refers to no memory that a disk read writes. It does not lock its entry,
//! so its completion can find that evicted.

use std::sync::Arc;

use bytes::Bytes;
use pagestore_layers::{
    BaseKey, BaseOrigin, Block, BlockAddress, BlockKind, BlockSource, Chunk, LayerHandle,
    PageSearch,
};
use pagestore_platform::DiskRead;
use pagestore_types::Lsn;
use smallvec::SmallVec;

use super::provider::{Attempt, BlockProvider, CacheProvider};
use crate::{
    FileMap, Layer, LayerStore,
    cache::{
        CachedLayer,
        directory::{Admission, BaseAddress, Coverage, Miss, PageHistory, SearchStart, TailRecord},
    },
};

/// No block of a [`ReadPlan`] is larger.
pub const MAX_PLANNED_BLOCK_BYTES: usize = 96 << 10;
const MAX_CHUNK_COUNT: usize = 32;
/// A plan holds no more than this of decoded chunks, since nothing is charged for them.
const MAX_HELD_BYTES: usize = 256 << 10;
/// A search restores a tail of at most this part of the page size. It caches the result of more records.
const RESTORED_TAIL_DIVISOR: usize = 2;

type ChunkAddress = (Arc<Layer>, BlockAddress);

/// The result of a read that never waits.
pub enum PageRead {
    /// The output buffer has the page.
    Served,
    /// The page needs the blocks of the plan.
    Planned(ReadPlan),
    /// The LSN is not durable, or the page needs the read that can wait.
    Slow,
}

/// The result of adding a block to a [`ReadPlan`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockOutcome {
    /// The output buffer has the page.
    Served,
    /// The plan lacks further blocks.
    Pending,
    /// The read that can wait has the page or the error.
    Slow,
}

/// A read that lacks blocks. It may be dropped at any time.
pub struct ReadPlan {
    pub page: u64,
    pub lsn: Lsn,
    missing_count: usize,
    blocks: PlannedBlocks,
}

enum PlannedBlocks {
    Base(ChunkAddress),
    Search(Box<SearchPlan>),
    Failed,
}

struct SearchPlan {
    search: PageSearch,
    search_lsn: Lsn,
    /// The files do not tell the page below this LSN.
    oldest_lsn: Lsn,
    is_stored: bool,
    read_count: u8,
    /// All chunks of the search, newest first.
    chunks: SmallVec<[ChunkAddress; 4]>,
    /// The indexes in `chunks` of those that were not in memory.
    missing_indexes: SmallVec<[u8; 16]>,
    held_bytes: usize,
}

impl ReadPlan {
    pub fn count_blocks(&self) -> usize {
        match &self.blocks {
            PlannedBlocks::Search(plan) => plan.missing_indexes.len(),
            _ => 1,
        }
    }

    pub fn count_missing_blocks(&self) -> usize {
        self.missing_count
    }

    /// Returns the layer and the address of a block, unless the plan has failed.
    #[inline]
    pub fn get_block(&self, index: usize) -> Option<(&Arc<Layer>, BlockAddress)> {
        let (layer, address) = match &self.blocks {
            PlannedBlocks::Base(chunk) => chunk,
            PlannedBlocks::Search(plan) => &plan.chunks[usize::from(plan.missing_indexes[index])],
            PlannedBlocks::Failed => return None,
        };
        Some((layer, *address))
    }

    #[inline]
    pub fn get_block_bytes(&self, index: usize) -> usize {
        self.get_block(index).map_or(0, |(_, address)| address.extent.length as usize)
    }

    /// Returns `None` unless the block is in an open local file.
    #[inline]
    pub fn prepare_disk_read(&self, index: usize) -> Option<DiskRead> {
        let (layer, address) = self.get_block(index)?;
        layer.prepare_local_read(address.extent.get_range())
    }
}

/// Supplies the indexes that are in memory, and lists the chunks instead of supplying them.
struct ChunkLister<'a, 'b, 'c> {
    source: &'a mut Attempt<'b, CacheProvider<'c>>,
    /// Whether the search may end at a page that an earlier one has left in the block cache.
    uses_bases: bool,
    chunks: SmallVec<[ChunkAddress; 4]>,
    is_too_long: bool,
}

impl BlockSource<Layer> for ChunkLister<'_, '_, '_> {
    #[inline]
    fn get_block(&mut self, layer: &Arc<Layer>, address: BlockAddress) -> Option<Block> {
        if !matches!(address.kind, BlockKind::Chunk { .. }) {
            return (!self.is_too_long).then(|| self.source.get_block(layer, address))?;
        }
        self.is_too_long |= self.chunks.len() == MAX_CHUNK_COUNT;
        self.chunks.extend((!self.is_too_long).then(|| (layer.clone(), address)));
        None
    }

    #[inline]
    fn get_base(&mut self, file: Option<&Layer>, key: BaseKey) -> Option<Bytes> {
        (self.uses_bases || file.is_none()).then(|| self.source.get_base(file, key))?
    }

    fn put_base(&mut self, _key: BaseKey, _page: &[u8], _work: usize) {}
}

impl SearchPlan {
    /// Returns the chunk with the base, if the search has ended at one.
    fn get_base_chunk(&self) -> Option<(Lsn, &ChunkAddress)> {
        let BaseOrigin::Chunk(lsn) = self.search.get_base_origin() else { return None };
        Some((lsn, self.chunks.last()?))
    }

    /// Returns the chunk that is the whole result, and its LSN.
    fn get_only_image(&self) -> Option<(Lsn, &ChunkAddress)> {
        self.get_base_chunk().filter(|(_, (_, address))| {
            self.chunks.len() == 1 && !self.search.has_memory_records() && is_only_image(*address)
        })
    }

    /// Returns `false` if the plan would hold too much.
    fn add_chunk(&mut self, index: usize, chunk: Chunk) -> bool {
        self.held_bytes += chunk.get_byte_count();
        self.search.supply_chunk(index, chunk);
        self.held_bytes <= MAX_HELD_BYTES
    }

    /// Returns the records above a base that a miss can restore without a search, if they are few.
    fn encode_tail(&self, store: &LayerStore) -> Option<Vec<u8>> {
        let has_address = match self.get_base_chunk() {
            Some((_, (_, address))) => BaseAddress::new(*address).is_some(),
            None => matches!(self.search.get_base_origin(), BaseOrigin::Zeros(_)),
        };
        let (mut records, mut content) = (Vec::new(), Vec::new());
        let is_complete = has_address
            && !store.page_directory.is_pinned()
            && self.search.visit_records(|lsn, operation| {
                content.clear();
                operation.encode(&mut content);
                TailRecord { lsn, is_image: false, content: &content }.append_to(&mut records);
                records.len() <= store.page_size.as_usize() / RESTORED_TAIL_DIVISOR
            });
        is_complete.then_some(records)
    }
}

#[inline]
fn is_only_image(address: BlockAddress) -> bool {
    matches!(address.kind, BlockKind::Chunk { final_page: Some(_), .. })
}

/// Where the content of a base has come from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum BaseSource {
    BlockCache,
    File,
}

impl LayerStore {
    /// Continues a read that the directory has missed, if its entry has the address of the base and that
    /// is in memory or on the local disk.
    #[inline]
    pub fn read_known_base(
        &self,
        miss: &mut Miss,
        page: u64,
        lsn: Lsn,
        output: &mut [u8],
    ) -> Option<PageRead> {
        let Coverage::Records { base, .. } = &mut miss.coverage else { return None };
        // A search finds the image that has replaced the layer.
        let (layer, address) = base.take()?;
        let layer =
            layer.downcast::<Layer>().ok().filter(|it| it.is_current() && it.is_cached())?;
        Some(self.read_base((layer, address), page, lsn, output))
    }

    fn read_base(&self, chunk: ChunkAddress, page: u64, lsn: Lsn, output: &mut [u8]) -> PageRead {
        let (layer, address) = (&chunk.0, chunk.1);
        layer.record_access(self.get_clock_s());
        let key = BaseKey::for_block(layer.get_cache_id(), address);
        let is_served = if let Some(content) = self.block_cache.get_image(key, output.len()) {
            self.complete_base(&chunk, (&content, BaseSource::BlockCache), (page, lsn), output)
        } else if let Some(is_served) = layer.visit_buffered_block(address, |stored| {
            self.supply_base(&chunk, stored, (page, lsn), output)
        }) {
            is_served
        } else if address.extent.length as usize <= MAX_PLANNED_BLOCK_BYTES {
            let blocks = PlannedBlocks::Base(chunk);
            return PageRead::Planned(ReadPlan { page, lsn, missing_count: 1, blocks });
        } else {
            false
        };
        if is_served { PageRead::Served } else { PageRead::Slow }
    }

    /// Verifies the `stored` chunk with the base, and completes the read.
    #[inline]
    fn supply_base(
        &self,
        chunk @ (layer, address): &ChunkAddress,
        stored: &[u8],
        read: (u64, Lsn),
        output: &mut [u8],
    ) -> bool {
        let is_compressed = matches!(address.kind, BlockKind::Chunk { is_compressed: true, .. });
        if is_only_image(*address) && is_compressed == (stored.len() < output.len()) {
            return address.verify_checksum(stored).is_ok()
                && self.complete_base(chunk, (stored, BaseSource::File), read, output);
        }
        let image = Block::decode(*address, stored, &layer.get_identity()).map(Block::into_image);
        let Ok(Some(image)) = image else { return false };
        self.complete_base(chunk, (&image, BaseSource::File), read, output)
    }

    /// Applies the tail to the verified `content` of `chunk`, and caches that. Returns `false` if the entry
    /// no longer has this base.
    #[inline]
    fn complete_base(
        &self,
        (layer, address): &ChunkAddress,
        (content, source): (&[u8], BaseSource),
        (page, lsn): (u64, Lsn),
        output: &mut [u8],
    ) -> bool {
        // Branches share the blocks of an inherited file.
        let admission = match (layer.descriptor.origin, source) {
            (Some(_), _) => Admission::Never,
            (None, BaseSource::BlockCache) => Admission::Always,
            (None, BaseSource::File) => Admission::ByScore,
        };
        let (directory, chunk) = (&*self.page_directory, (layer.get_reference(), *address));
        let Some(outcome) =
            directory.complete_base((page, lsn), chunk, (content, admission), output)
        else {
            return false;
        };
        let key = BaseKey::for_block(layer.get_cache_id(), *address);
        if admission == Admission::Always && outcome.is_cached {
            self.block_cache.supersede_block(key);
        } else if admission == Admission::Never
            && source == BaseSource::File
            && is_only_image(*address)
        {
            let reads_per_s = directory.estimate_chunk_rate(outcome.read_count, false);
            self.block_cache.offer_image(key, content, output.len(), reads_per_s);
        }
        true
    }

    /// Searches the indexes at `start.lsn`. Returns `None` if one is not in memory, or the chunks are too many.
    fn list_chunks(&self, map: &FileMap, page: u64, start: SearchStart) -> Option<SearchPlan> {
        self.counters.page_searches.add(1);
        let SearchStart { lsn: search_lsn, version, is_stored } = start;
        CacheProvider::for_client(self).try_resolve(|source| {
            let (chunks, uses_bases) = (SmallVec::new(), !is_stored);
            let mut lister = ChunkLister { source, uses_bases, chunks, is_too_long: false };
            let search = map.search_page(&mut lister, page, search_lsn, version);
            Some(SearchPlan {
                search: search.suspend().filter(|_| !lister.is_too_long)?,
                search_lsn,
                oldest_lsn: map.oldest_lsn,
                is_stored,
                read_count: 0,
                chunks: lister.chunks,
                missing_indexes: SmallVec::new(),
                held_bytes: 0,
            })
        })
    }

    /// If the result of `plan` is one chunk, stores its address. Returns that if the entry then covers `lsn`.
    fn store_address(&self, plan: &SearchPlan, page: u64, lsn: Lsn) -> Option<ChunkAddress> {
        let (start_lsn, chunk @ (layer, address)) = plan.get_only_image()?;
        let lsns = (start_lsn.max(plan.oldest_lsn), plan.search_lsn);
        let is_base =
            self.page_directory.store_address((page, lsn), lsns, (layer.get_reference(), *address));
        is_base.then(|| chunk.clone())
    }

    /// Continues a read that the directory has missed with a search. `lsn` must be between the `oldest_lsn`
    /// of `map` and `durable_lsn`. A page at or above the page count is zeros.
    pub fn plan_search(
        &self,
        map: &FileMap,
        miss: Miss,
        page: u64,
        (lsn, durable_lsn): (Lsn, Lsn),
        output: &mut [u8],
    ) -> PageRead {
        // Most pages have not changed for long before their leaf was created.
        if let Coverage::Later { start_lsn, .. } = miss.coverage
            && start_lsn <= durable_lsn
            && let start = (SearchStart { lsn: start_lsn, version: None, is_stored: true })
            && let Some(plan) = self.list_chunks(map, page, start)
            && let Some(chunk) = self.store_address(&plan, page, lsn)
        {
            return self.read_base(chunk, page, lsn, output);
        }
        let read_count = miss.read_count;
        let Some(mut plan) = self.list_chunks(map, page, miss.into_search(map, page, lsn)) else {
            return PageRead::Slow;
        };
        if let Some(chunk) = plan.is_stored.then(|| self.store_address(&plan, page, lsn)).flatten()
        {
            return self.read_base(chunk, page, lsn, output);
        }
        let (provider, mut missing_bytes) = (CacheProvider::for_client(self), 0);
        for index in 0..plan.chunks.len() {
            let (layer, address) = &plan.chunks[index];
            let byte_count = address.extent.length as usize;
            let is_within_limits = match provider.get_cached(layer, *address) {
                Some(Block::Chunk(chunk)) => plan.add_chunk(index, chunk),
                _ => {
                    plan.missing_indexes.push(index as u8);
                    missing_bytes += byte_count;
                    byte_count <= MAX_PLANNED_BLOCK_BYTES && missing_bytes <= MAX_HELD_BYTES
                }
            };
            if !is_within_limits {
                return PageRead::Slow;
            }
        }
        plan.read_count = read_count;
        match plan.missing_indexes.len() {
            0 if self.complete_search(&mut plan, (page, lsn), output) => PageRead::Served,
            0 => PageRead::Slow,
            missing_count => {
                let blocks = PlannedBlocks::Search(Box::new(plan));
                PageRead::Planned(ReadPlan { page, lsn, missing_count, blocks })
            }
        }
    }

    /// Replays a search that has all its chunks, and stores the result. Returns `false` if the replay is
    /// long, or the entry has lost the records above the search.
    fn complete_search(
        &self,
        plan: &mut SearchPlan,
        (page, lsn): (u64, Lsn),
        output: &mut [u8],
    ) -> bool {
        let directory = &*self.page_directory;
        // An image does not shorten a read of history.
        if let Some((layer, _)) = plan.chunks.last().filter(|_| plan.is_stored) {
            layer.avoidable_read_count.add(plan.missing_indexes.len().saturating_sub(1) as u64);
        }
        let records = plan.is_stored.then(|| plan.encode_tail(self)).flatten();
        let base = records.as_ref().and(plan.search.get_base()).cloned();
        let Some(result) = CacheProvider::for_client(self).try_resolve(|source| {
            source.keeps_bases = !plan.is_stored || directory.is_pinned();
            plan.search.replay(source)
        }) else {
            return false;
        };
        output.copy_from_slice(&result.content);
        let Some(records) = records else {
            let lsns = (Some(result.start_lsn), plan.search_lsn);
            return !plan.is_stored || directory.store_page(page, lsns, lsn, output);
        };
        let chunk = plan.get_base_chunk();
        let (start_lsn, address) = match (chunk, result.base) {
            (Some((lsn, (layer, address))), _) => (
                lsn,
                BaseAddress::new(*address).map(|address| (Some(layer.get_reference()), address)),
            ),
            (None, BaseOrigin::Zeros(lsn)) => (lsn, Some((None, BaseAddress::ZEROS))),
            _ => unreachable!("a tail is restored only above a chunk or zeros"),
        };
        // Branches share the blocks of an inherited file.
        let own_chunk = chunk.map(|it| it.1).filter(|(layer, _)| layer.descriptor.origin.is_none());
        let (end_lsn, base) = (plan.search_lsn, own_chunk.and(base.as_deref()));
        let start_lsn = start_lsn.max(plan.oldest_lsn);
        let history = PageHistory { start_lsn, end_lsn, base, address, records: &records };
        let (is_advanced, has_base) = directory.restore_page(page, history, lsn, output);
        if let Some((layer, address)) = own_chunk.filter(|_| has_base) {
            self.block_cache.supersede_block(BaseKey::for_block(layer.get_cache_id(), *address));
        }
        is_advanced
    }

    /// Verifies the `stored` bytes of block `index` of `plan`, and adds them. Only the last missing block
    /// writes `output`. After [`BlockOutcome::Slow`], that is the result for the other blocks too.
    #[inline]
    pub fn supply_block(
        &self,
        plan: &mut ReadPlan,
        index: usize,
        stored: &[u8],
        output: &mut [u8],
    ) -> BlockOutcome {
        self.counters.disk_block_reads.add(1);
        plan.missing_count -= 1;
        let (read, is_last) = ((plan.page, plan.lsn), plan.missing_count == 0);
        let is_valid = match &mut plan.blocks {
            PlannedBlocks::Base(chunk) => self.supply_base(chunk, stored, read, output),
            PlannedBlocks::Search(search) => {
                self.supply_chunk(search, index, stored)
                    && (!is_last || self.complete_search(search, read, output))
            }
            PlannedBlocks::Failed => false,
        };
        match (is_valid, is_last) {
            (true, true) => BlockOutcome::Served,
            (true, false) => BlockOutcome::Pending,
            (false, _) => {
                plan.blocks = PlannedBlocks::Failed;
                BlockOutcome::Slow
            }
        }
    }

    fn supply_chunk(&self, plan: &mut SearchPlan, index: usize, stored: &[u8]) -> bool {
        let index = usize::from(plan.missing_indexes[index]);
        let (layer, address) = &plan.chunks[index];
        let Ok(block) = Block::decode(*address, stored, &layer.get_identity()) else {
            return false;
        };
        if !plan.is_stored || layer.descriptor.origin.is_some() {
            let reads_per_s =
                self.page_directory.estimate_chunk_rate(plan.read_count, !plan.is_stored);
            self.block_cache.offer_chunk(
                layer.get_cache_id(),
                *address,
                &block,
                stored,
                reads_per_s,
            );
        }
        let Block::Chunk(chunk) = block else { return false };
        plan.add_chunk(index, chunk)
    }
}
