//! Clients' reads of pages: from the page directory, by a plan of disk reads, or by a search that can wait.
//!
//! Reads are served only at or below the durable LSN (I3). Such a page never changes, so it is right even
//! if this server has lost the database meanwhile.
//!
//! Invariant: a read loads the durable LSN before the page directory and the layer map.

use bytes::Bytes;
use pagestore_layer_store::{
    Attempt, BlockOutcome, BlockProvider, CacheProvider, FileMap, Lookup, Miss, PageRead, Priority,
    ReadPlan, ScanProvider, SearchStart,
};
use pagestore_layers::{BaseOrigin, has_only_zeros};
use pagestore_types::{ApiError, Lsn};

use super::DatabaseView;
use crate::Result;

pub(crate) fn create_expired_error(lsn: Lsn, oldest_lsn: Lsn) -> ApiError {
    ApiError::lsn_expired(format!("lsn {lsn} is below oldest_lsn {oldest_lsn}"))
}

/// Fails unless `page` exists at `lsn`. Returns `None` if `source` lacks a block of the commit table.
fn check_range(
    map: &FileMap,
    source: &mut Attempt<CacheProvider>,
    page: u64,
    lsn: Lsn,
) -> Option<Result<()>> {
    if lsn < map.oldest_lsn {
        return Some(Err(create_expired_error(lsn, map.oldest_lsn)));
    }
    if page >= map.get_min_page_count(lsn) {
        let page_count = map.find_commit(source, |commit_lsn, _| commit_lsn <= lsn)?.page_count;
        if page >= page_count {
            let message = format!("page {page} is not below page_count {page_count} at lsn {lsn}");
            return Some(Err(ApiError::page_out_of_range(message)));
        }
    }
    Some(Ok(()))
}

impl DatabaseView {
    #[inline]
    pub(super) fn ensure_readable(&self) -> Result<()> {
        self.store.activity.record_request();
        if self.is_readable() { Ok(()) } else { Err(self.store.create_refusal()) }
    }

    /// Starts the loads from memory that [`Self::read_page_into`] begins with.
    #[inline]
    pub fn prefetch_page(&self, page: u64) {
        self.page_directory.prefetch_entry(page);
    }

    /// Writes `page` as of `lsn` to `output`, whose length is the page size, if that needs no I/O.
    #[inline]
    pub fn read_page_into(&self, page: u64, lsn: Lsn, output: &mut [u8]) -> Result<PageRead> {
        self.ensure_readable()?;
        if lsn > self.get_durable_lsn() {
            return Ok(PageRead::Slow);
        }
        let oldest_lsn = self.get_oldest_lsn();
        if lsn < oldest_lsn {
            return Err(create_expired_error(lsn, oldest_lsn));
        }
        let read = match self.page_directory.look_up_page(page, lsn, output) {
            Lookup::Served => PageRead::Served,
            Lookup::Miss(miss) => self.continue_read(miss, page, lsn, output)?,
        };
        if matches!(read, PageRead::Served) {
            if !self.confirm_page(page, lsn, output)? {
                return Ok(PageRead::Slow);
            }
            self.traffic.read_count.add(1);
            self.check_page(page, lsn, output);
        }
        Ok(read)
    }

    /// Passes the map for a read at `lsn` to `visit`, without counting a reference.
    fn visit_map<T>(&self, lsn: Lsn, visit: impl FnOnce(&FileMap) -> Result<T>) -> Result<T> {
        match self.map.load().as_ref() {
            Some(map) if lsn < map.oldest_lsn => Err(create_expired_error(lsn, map.oldest_lsn)),
            Some(map) => visit(map),
            None => Err(self.store.create_refusal()),
        }
    }

    /// Fails unless `page` exists, given its `content`. Only one of zeros may be at or above the page
    /// count. Returns `false` if the answer needs I/O.
    #[inline]
    fn confirm_page(&self, page: u64, lsn: Lsn, content: &[u8]) -> Result<bool> {
        if !has_only_zeros(content) {
            return Ok(true);
        }
        self.visit_map(lsn, |map| {
            let provider = CacheProvider::for_client(&self.store);
            Ok(provider
                .try_resolve(|source| check_range(map, source, page, lsn))
                .transpose()?
                .is_some())
        })
    }

    fn continue_read(
        &self,
        mut miss: Miss,
        page: u64,
        lsn: Lsn,
        output: &mut [u8],
    ) -> Result<PageRead> {
        let (store, lsns) = (&*self.store, (lsn, self.get_durable_lsn()));
        if let Some(read) = store.read_known_base(&mut miss, page, lsn, output) {
            return Ok(read);
        }
        self.traffic.raise_read_rate(store, || self.get_durable_commit().page_count);
        self.visit_map(lsn, |map| Ok(store.plan_search(map, miss, page, lsns, output)))
    }

    /// Adds the `stored` bytes of block `index` to `plan`, and caches what is worth it. Only the last
    /// missing block writes `output`.
    #[inline]
    pub fn supply_block(
        &self,
        plan: &mut ReadPlan,
        index: usize,
        stored: &[u8],
        output: &mut [u8],
    ) -> BlockOutcome {
        let outcome = self.store.supply_block(plan, index, stored, output);
        if outcome != BlockOutcome::Served {
            return outcome;
        }
        let (page, lsn) = (plan.page, plan.lsn);
        if !(self.is_readable() && self.confirm_page(page, lsn, output) == Ok(true)) {
            return BlockOutcome::Slow;
        }
        self.count_uncached_read();
        self.check_page(page, lsn, output);
        outcome
    }

    fn count_uncached_read(&self) {
        self.traffic.read_count.add(1);
        self.traffic.raise_read_rate(&self.store, || self.get_durable_commit().page_count);
        self.store.counters.uncached_page_reads.add(1);
    }

    /// Returns `page` as of `lsn`, which must be durable: see [`Self::wait_for_lsn`].
    pub async fn read_page(&self, page: u64, lsn: Lsn) -> Result<Bytes> {
        self.ensure_readable()?;
        if lsn > self.get_durable_lsn() {
            return Err(self.create_not_durable_error(lsn));
        }
        let (map, store) = (self.load_map()?, &*self.store);
        self.count_uncached_read();
        store.reach_failpoint("read.after_map_load").await?;
        let mut provider = CacheProvider::for_client(store);
        provider.resolve(|source| check_range(&map, source, page, lsn)).await??;
        let mut start = {
            let mut output = vec![0; store.page_size.as_usize()];
            match self.page_directory.look_up_page(page, lsn, &mut output) {
                Lookup::Served => {
                    self.check_page(page, lsn, &output);
                    return Ok(output.into());
                }
                Lookup::Miss(miss) => miss.into_search(&map, page, lsn),
            }
        };
        loop {
            store.counters.page_searches.add(1);
            let search = provider.resolve(|source| {
                source.keeps_bases = !start.is_stored || self.page_directory.is_pinned();
                map.reconstruct_from_version(source, page, start.lsn, start.version.clone())
            });
            let result = search.await?;
            // The block cache has such a page. A later read moves it to the directory, with its address.
            let is_block = !result.is_replayed && matches!(result.base, BaseOrigin::Chunk(_));
            if start.lsn == lsn && (is_block || !start.is_stored) {
                self.check_page(page, lsn, &result.content);
                return Ok(result.content);
            }
            let mut output = Vec::from(result.content);
            let start_lsn = (!is_block).then_some(result.start_lsn);
            if self.page_directory.store_page(page, (start_lsn, start.lsn), lsn, &mut output) {
                self.check_page(page, lsn, &output);
                return Ok(output.into());
            }
            start = SearchStart { lsn, version: None, is_stored: false };
        }
    }

    /// Returns the page if it is in memory, or `None` if it needs I/O or `lsn` is not durable yet.
    pub fn try_read_page(&self, page: u64, lsn: Lsn) -> Result<Option<Bytes>> {
        let mut output = vec![0; self.store.page_size.as_usize()];
        let read = self.read_page_into(page, lsn, &mut output)?;
        Ok(matches!(read, PageRead::Served).then(|| output.into()))
    }

    /// In a debug build, compares `content` with a search that does not use the page directory, if the
    /// blocks of that search are in memory.
    #[inline]
    pub(crate) fn check_page(&self, page: u64, lsn: Lsn, content: &[u8]) {
        if cfg!(debug_assertions)
            && let Some(map) = self.map.load().as_ref().filter(|map| lsn >= map.oldest_lsn)
        {
            let provider = ScanProvider::new(&self.store, Priority::Foreground);
            let expected = provider.try_resolve(|source| map.reconstruct_page(source, page, lsn));
            assert!(
                expected.is_none_or(|expected| expected == content),
                "page {page} at lsn {lsn} differs from the result of the full search"
            );
        }
    }
}
