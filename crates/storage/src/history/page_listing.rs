//! Lists the pages that may have content.
//!
//! The indexes of the layers name every page that was ever written. If the caller cannot read all of
//! that history, the pages are read too, and the result depends only on the version that it lists.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use pagestore_layer_store::{BlockProvider, CacheProvider, LayerStore};
use pagestore_types::{ErrorCode, Lsn, VersionQuery, WrittenPages};
use tokio::time::Instant;

use super::commit_sizes::count_changed_pages;
use crate::{
    Result,
    context::DatabaseContext,
    ingest::queue::IngestQueue,
    metadata::manifest_update::ManifestWriter,
    view::{DatabaseView, read::create_expired_error},
};

/// A database with more unflushed bytes runs one search at a time.
const MAX_UNLOCKED_LISTING_BYTES: u64 = 256 << 10;
/// An exact listing ends after this many pages with content, or after [`MAX_EXACT_LISTING_TIME`].
const MAX_EXACT_PAGE_COUNT: usize = 2048;
const MAX_EXACT_LISTING_TIME: Duration = Duration::from_secs(1);
/// It reads at least this many pages, so that its end does not single out one of zeros.
const MIN_READ_COUNT: usize = 256;
const MAX_CONCURRENT_READS: usize = 64;

/// Returns the multiple of the highest power of two that is above `first_page` and at most `end_page`.
fn round_end_page(first_page: u64, end_page: u64) -> u64 {
    let bit_index = (first_page ^ end_page).ilog2();
    end_page >> bit_index << bit_index
}

/// Runs the listings of one database.
pub struct PageListings {
    store: Arc<LayerStore>,
    view: Arc<DatabaseView>,
    manifest: Arc<ManifestWriter>,
    queue: Arc<IngestQueue>,
    /// Held by a listing that sorts the pages of large memory layers.
    listing_lock: tokio::sync::Mutex<()>,
}

impl PageListings {
    pub(crate) fn new(
        context: &DatabaseContext,
        manifest: &Arc<ManifestWriter>,
        queue: &Arc<IngestQueue>,
    ) -> Self {
        Self {
            store: context.store.clone(),
            view: context.view.clone(),
            manifest: manifest.clone(),
            queue: queue.clone(),
            listing_lock: Default::default(),
        }
    }

    /// Returns the next pages from `first_page` on that may have content at the durable `lsn`.
    pub async fn list_written_pages(&self, first_page: u64, lsn: Lsn) -> Result<WrittenPages> {
        self.list_readable_pages(first_page, lsn, Lsn::ZERO).await
    }

    /// Like [`Self::list_written_pages`], for a caller that cannot read the versions below `hidden_lsn`.
    pub async fn list_readable_pages(
        &self,
        first_page: u64,
        lsn: Lsn,
        hidden_lsn: Lsn,
    ) -> Result<WrittenPages> {
        let is_branch = self.manifest.peek_committed().stored.manifest.branch_point.is_some();
        match is_branch || hidden_lsn > Lsn::ZERO {
            true => self.list_nonzero_pages(first_page, lsn).await,
            false => self.search_written_pages(first_page, lsn).await,
        }
    }

    /// Returns the number of pages that the commit at each of `lsns` has changed, where that is known.
    pub async fn count_changed_pages(&self, lsns: &[Lsn]) -> Result<Vec<Option<u64>>> {
        let count = async {
            let _guard = self.listing_lock.lock().await;
            count_changed_pages(&self.store, &self.view, lsns).await
        };
        let counts = self.view.wait_while_active(count, Duration::MAX).await?;
        counts.ok_or_else(|| self.store.create_refusal())?
    }

    /// The ranges of the result are empty only if its `end_page` is `u64::MAX`.
    async fn search_written_pages(&self, mut first_page: u64, lsn: Lsn) -> Result<WrittenPages> {
        self.view.ensure_active()?;
        if lsn > self.view.get_durable_lsn() {
            return Err(self.view.create_not_durable_error(lsn));
        }
        // A search copies the page numbers of a memory layer, a fraction of what that is charged.
        let _guard = if self.queue.get_unflushed_bytes() > MAX_UNLOCKED_LISTING_BYTES {
            self.view.wait_while_active(self.listing_lock.lock(), Duration::MAX).await?
        } else {
            None
        };
        let map = self.view.load_map()?;
        if lsn < map.oldest_lsn {
            return Err(create_expired_error(lsn, map.oldest_lsn));
        }
        let mut provider = CacheProvider::for_client(&self.store);
        loop {
            let WrittenPages { ranges, end_page } =
                provider.resolve(|source| map.find_written_pages(source, first_page, lsn)).await?;
            match ranges.last().map(|range| range.end) {
                _ if end_page == u64::MAX => return Ok(WrittenPages { ranges, end_page }),
                Some(end_page) => return Ok(WrittenPages { ranges, end_page }),
                None => first_page = end_page,
            }
            pagestore_platform::yield_after_time_slice().await;
        }
    }

    async fn list_nonzero_pages(&self, first_page: u64, lsn: Lsn) -> Result<WrittenPages> {
        let deadline = Instant::now() + MAX_EXACT_LISTING_TIME;
        let mut candidates = self.search_written_pages(first_page, lsn).await?;
        let page_count = match self.view.search_version(VersionQuery::Lsn(lsn)).await {
            Err(error) if error.code == ErrorCode::DataCorrupt => u64::MAX,
            version => version?.page_count,
        };
        let (mut pages, mut read_count, mut min_end_page) = (Vec::new(), 0, first_page);
        let end_page = 'search: loop {
            let WrittenPages { ranges, end_page } = candidates;
            let existing_pages =
                stream::iter(ranges.into_iter().flat_map(|it| it.start..it.end.min(page_count)));
            let mut checks = existing_pages
                .map(|page| self.check_page_content(page, lsn))
                .buffered(MAX_CONCURRENT_READS)
                .boxed();
            while let Some((page, has_content)) = checks.try_next().await? {
                pages.extend(has_content.then_some(page));
                read_count += 1;
                if read_count == MIN_READ_COUNT / 2 {
                    min_end_page = page;
                }
                if pages.len() == MAX_EXACT_PAGE_COUNT
                    || (read_count >= MIN_READ_COUNT && Instant::now() >= deadline)
                {
                    // A page of zeros must not show as the end of the result either.
                    let end_page = pages.last().map(|page| page + 1);
                    break 'search end_page.unwrap_or(round_end_page(min_end_page, page + 1));
                }
                pagestore_platform::yield_after_time_slice().await;
            }
            if end_page >= page_count {
                break u64::MAX;
            }
            candidates = self.search_written_pages(end_page, lsn).await?;
        };
        let runs = pages.chunk_by(|page, next| *next == page + 1);
        let ranges = runs.map(|run| run[0]..run[run.len() - 1] + 1).collect();
        Ok(WrittenPages { ranges, end_page })
    }

    /// Returns `page`, and whether it may have content. A damaged one may.
    async fn check_page_content(&self, page: u64, lsn: Lsn) -> Result<(u64, bool)> {
        match self.view.read_page(page, lsn).await {
            Ok(content) => Ok((page, content.iter().any(|&byte| byte != 0))),
            Err(error) if error.code == ErrorCode::DataCorrupt => Ok((page, true)),
            Err(error) if error.code == ErrorCode::PageOutOfRange => Ok((page, false)),
            Err(error) => Err(error),
        }
    }
}
