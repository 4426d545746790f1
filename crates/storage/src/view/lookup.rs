//! Page reads that never wait: a hit, or the plan of one disk read and its completion.
//!
//! Invariants:
//! - A lookup loads the durable LSN before the page table and the layer map.
//! - A [`PlannedRead`] owns all records of its page, so its result does not depend on later changes of
//!   the map. It refers to no memory that a disk read writes.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use pagestore_layer_store::{
    Attempt, BlockProvider, CacheProvider, FileMap, Layer, LayerStore, Priority, ScanProvider,
    VersionEntry,
};
use pagestore_layers::{
    BlockAddress, MemoryLayer, PageSearch, PageVersion, Reconstruction, has_only_zeros,
};
use pagestore_types::{ApiError, Lsn};

use super::DatabaseView;
use crate::Result;

pub(crate) fn create_expired_error(lsn: Lsn, oldest_lsn: Lsn) -> ApiError {
    ApiError::lsn_expired(format!("lsn {lsn} is below oldest_lsn {oldest_lsn}"))
}

pub enum PageLookup {
    Hit(Bytes),
    /// Exactly one block is missing. Pass its bytes to [`DatabaseView::complete_read`].
    DiskRead(PlannedRead),
    /// The LSN is not durable, or the page needs [`DatabaseView::read_page`].
    Slow,
}

/// A search that lacks one chunk. It may be dropped at any time.
pub struct PlannedRead(Box<ReadPlan>);

struct ReadPlan {
    layer: Arc<Layer>,
    address: BlockAddress,
    query: PageQuery,
    search: PageSearch,
}

impl PlannedRead {
    pub fn get_layer(&self) -> &Arc<Layer> {
        &self.0.layer
    }

    /// Returns the bytes of the layer that the read needs.
    pub fn get_range(&self) -> Range<u64> {
        self.0.address.extent.get_range()
    }
}

/// A client's read of `page` at a durable `lsn`.
#[derive(Clone, Copy)]
pub(super) struct PageQuery {
    page: u64,
    lsn: Lsn,
    /// The page does not change above this LSN through `lsn`.
    write_lsn: Lsn,
}

impl PageQuery {
    /// Returns `None` if `source` lacks a block of the commit table.
    #[inline]
    pub fn search_map<'a>(
        self,
        map: &'a FileMap,
        source: &mut Attempt<CacheProvider>,
        version: Option<PageVersion>,
    ) -> Option<Result<PageSearch<&'a Arc<MemoryLayer>>>> {
        let Self { page, lsn, write_lsn } = self;
        if lsn < map.oldest_lsn {
            return Some(Err(create_expired_error(lsn, map.oldest_lsn)));
        }
        if page >= map.get_min_page_count(lsn) {
            let page_count = map.find_commit(source, |commit_lsn, _| commit_lsn <= lsn)?.page_count;
            if page >= page_count {
                let message =
                    format!("page {page} is not below page_count {page_count} at lsn {lsn}");
                return Some(Err(ApiError::page_out_of_range(message)));
            }
        }
        Some(Ok(map.search_page(source, page, (write_lsn, lsn), version)))
    }

    /// Replays `search`, and caches the result. Returns `None` if that needs another attempt.
    #[inline]
    pub fn replay_search(
        self,
        store: &LayerStore,
        source: &mut Attempt<CacheProvider>,
        entry: &VersionEntry,
        replay: impl FnOnce(&mut Attempt<CacheProvider>) -> Option<Reconstruction>,
    ) -> Option<Bytes> {
        let maintained_reads_per_s = store.get_maintained_page_reads_per_s();
        source.keeps_bases = entry.is_newer_than(self.lsn) || maintained_reads_per_s.is_some();
        let result = replay(source)?;
        if !source.keeps_bases {
            let lsns = (self.write_lsn, self.lsn);
            entry.record_read(&result, lsns, store.get_page_reads_per_s(), &mut source.fetched);
        } else if let Some(rate) =
            maintained_reads_per_s.filter(|_| entry.is_vacant() && result.is_above_files)
        {
            entry.insert_maintained_version(&result, self.lsn, rate);
        }
        Some(result.content)
    }
}

impl DatabaseView {
    #[inline]
    pub(super) fn ensure_readable(&self) -> Result<()> {
        self.store.activity.record_request();
        if self.is_readable() { Ok(()) } else { Err(self.store.create_refusal()) }
    }

    pub(super) fn count_uncached_read(&self) {
        self.traffic.read_count.add(1);
        self.traffic.raise_read_rate(&self.store, || self.get_durable_commit().page_count);
        self.store.counters.uncached_page_reads.add(1);
    }

    /// `lsn` must have been found durable.
    #[inline]
    pub(super) fn create_query(&self, page: u64, lsn: Lsn) -> PageQuery {
        PageQuery { page, lsn, write_lsn: self.page_table.get_last_write_lsn(page).min(lsn) }
    }

    /// Starts the loads from memory that [`Self::look_up_page`] begins with.
    #[inline]
    pub fn prefetch_page(&self, page: u64) {
        self.store.prefetch_version(page);
        self.page_table.prefetch_entry(page);
    }

    /// Returns the page if it is in memory, or `None` if it needs I/O or `lsn` is not durable yet.
    #[inline]
    pub fn try_read_page(&self, page: u64, lsn: Lsn) -> Result<Option<Bytes>> {
        Ok(if let PageLookup::Hit(page) = self.look_up_page(page, lsn)? {
            Some(page)
        } else {
            None
        })
    }

    #[inline]
    pub fn look_up_page(&self, page: u64, lsn: Lsn) -> Result<PageLookup> {
        self.ensure_readable()?;
        if lsn > self.get_durable_lsn() {
            return Ok(PageLookup::Slow);
        }
        let query = self.create_query(page, lsn);
        let (mut entry, mut version) = self.store.find_version(page, true);
        let is_current =
            |it: &mut PageVersion| it.start_lsn <= lsn && query.write_lsn <= it.end_lsn;
        if let Some(PageVersion { image, .. }) = version.take_if(is_current) {
            let content = image.into_page();
            // Only a page of zeros can be above the page count.
            if lsn >= self.get_oldest_lsn() && !has_only_zeros(&content) {
                entry.record_hit(&content);
                self.traffic.read_count.add(1);
                return Ok(PageLookup::Hit(self.check_page(query, content)));
            }
            (entry, version) = self.store.find_version(page, false);
        }
        self.search_page(query, &entry, version)
    }

    fn search_page(
        &self,
        query: PageQuery,
        entry: &VersionEntry,
        version: Option<PageVersion>,
    ) -> Result<PageLookup> {
        let (store, map) = (&*self.store, self.map.load());
        let map = map.as_ref().ok_or_else(|| store.create_refusal())?;
        let lookup = CacheProvider::for_client(store).try_resolve(|source| {
            let mut search = match query.search_map(map, source, version)? {
                Ok(search) => search,
                Err(error) => return Some(Err(error)),
            };
            if let Some((layer, address)) = source.take_missing_chunk() {
                let plan = ReadPlan { layer, address, query, search: search.suspend()? };
                return Some(Ok(PageLookup::DiskRead(PlannedRead(Box::new(plan)))));
            }
            let content = query.replay_search(store, source, entry, |it| search.replay(it))?;
            self.traffic.read_count.add(1);
            Some(Ok(PageLookup::Hit(self.check_page(query, content))))
        });
        lookup.unwrap_or(Ok(PageLookup::Slow))
    }

    /// Returns the page of `read`, given the `stored` bytes of its range, and caches it. Returns `None`
    /// if they fail their checksum, the replay is long, or the view is closed. [`Self::read_page`] then
    /// has the result or the error.
    pub fn complete_read(&self, mut read: PlannedRead, stored: &[u8]) -> Option<Bytes> {
        self.ensure_readable().ok()?;
        let (store, ReadPlan { layer, address, query, search }) = (&*self.store, &mut *read.0);
        let entry = store.find_version_entry(query.page);
        let provider = CacheProvider::for_client(store);
        let content = provider.resume_search(layer, *address, stored, |source, chunk| {
            search.supply_chunk(chunk);
            query.replay_search(store, source, &entry, |source| search.replay(source))
        })?;
        self.count_uncached_read();
        Some(self.check_page(*query, content))
    }

    /// In a debug build, compares `content` with a search that uses neither the page table nor a cached
    /// version, if the blocks of that search are in memory.
    #[inline]
    pub(super) fn check_page(
        &self,
        PageQuery { page, lsn, .. }: PageQuery,
        content: Bytes,
    ) -> Bytes {
        if cfg!(debug_assertions)
            && let Some(map) = self.map.load().as_ref().filter(|map| lsn >= map.oldest_lsn)
        {
            let provider = ScanProvider::new(&self.store, Priority::Foreground);
            let expected = provider.try_resolve(|source| map.reconstruct_page(source, page, lsn));
            assert!(
                expected.is_none_or(|expected| expected == content),
                "the lookup of page {page} at lsn {lsn} differs from the full search"
            );
        }
        content
    }
}
