//! Reads the pages of one snapshot, and fetches ahead of scans.
//!
//! Two predictors watch the pages that miss the cache. [`SequentialPredictor`] follows ascending
//! page numbers: tables that were filled in order, overflow chains and backups.
//! [`TreePredictor`] follows the children of B-tree interior pages, wherever they are stored. Both
//! grow their window with the length of the scan, so point queries fetch nothing extra.

mod sequential;
mod tree;

use std::{collections::VecDeque, sync::Arc};

use futures::FutureExt;
use pagestore_client::MAX_PAGES_PER_READ;
use pagestore_session::{DatabaseHandle, Page, PendingResult, Snapshot, WaitPolicy};
use rustc_hash::FxHashMap;

use self::{sequential::SequentialPredictor, tree::TreePredictor};
use crate::{
    error::{Result, SessionError},
    interface::Connection,
};

const MAX_BATCH_BYTES: usize = 512 << 10;
/// How far one scan is fetched ahead.
const MAX_WINDOW_BYTES: usize = 8 << 20;
/// Beyond this, the oldest batches are left to the cache.
const MAX_RETAINED_BYTES: usize = 3 * MAX_WINDOW_BYTES;

struct Batch {
    pages: Vec<u64>,
    pending: Option<PendingResult<Result<Vec<Page>, SessionError>>>,
    /// Empty while the batch is pending, and after it has failed.
    contents: Vec<Page>,
}

pub struct SnapshotReader {
    pub database: Arc<DatabaseHandle>,
    pub snapshot: Snapshot,
    connection: Connection,
    sequential_predictor: SequentialPredictor,
    tree_predictor: TreePredictor,
    batches: VecDeque<Batch>,
    /// The sequence number of the front of `batches`.
    first_batch_number: usize,
    retained_page_count: usize,
    /// The batch number and index of each page that has been requested and not read yet.
    unread_pages: FxHashMap<u64, (usize, usize)>,
}

impl SnapshotReader {
    pub fn new(database: Arc<DatabaseHandle>, snapshot: Snapshot, connection: Connection) -> Self {
        Self {
            connection,
            database,
            snapshot,
            sequential_predictor: SequentialPredictor::default(),
            tree_predictor: TreePredictor::default(),
            batches: VecDeque::new(),
            first_batch_number: 0,
            retained_page_count: 0,
            unread_pages: FxHashMap::default(),
        }
    }

    /// Moves to `snapshot`, and releases all prefetched pages.
    pub fn reset(&mut self, snapshot: Snapshot) {
        if snapshot != self.snapshot || !self.batches.is_empty() {
            let tree_predictor = std::mem::take(&mut self.tree_predictor);
            *self = Self {
                tree_predictor,
                ..Self::new(self.database.clone(), snapshot, self.connection)
            };
        }
    }

    #[inline]
    pub fn read_page(&mut self, page: u64) -> Result<Page> {
        let content = match self.unread_pages.remove(&page) {
            Some(position) => self.read_uncached_page(page, Some(position))?,
            None => match self.database.get_store().get_page(self.snapshot, page) {
                Some(content) => content,
                None => self.read_uncached_page(page, None)?,
            },
        };
        self.tree_predictor.record_content(page, &content);
        Ok(content)
    }

    fn read_uncached_page(&mut self, page: u64, position: Option<(usize, usize)>) -> Result<Page> {
        let runtime = self.database.get_runtime();
        let (database, snapshot) = (self.database.clone(), self.snapshot);
        let start_fetch =
            move || runtime.spawn_task(database.clone().fetch_pages(snapshot, vec![page]));
        // A page that is needed now goes ahead of the predicted ones.
        let fetch = position.is_none().then(&start_fetch).transpose()?;
        let max_window = MAX_WINDOW_BYTES / self.database.get_page_size();
        let predicted_range = self.sequential_predictor.predict_pages(page, max_window as u64);
        let get_cached_page = |page| self.database.get_store().get_page(self.snapshot, page);
        let predicted_children =
            self.tree_predictor.predict_pages(page, max_window, get_cached_page);
        self.prefetch_pages(predicted_range)?;
        self.prefetch_pages(predicted_children.into_iter())?;
        if let Some(position) = position
            && let Some(content) = self.wait_for_page(position)?
        {
            return Ok(content);
        }
        let fetch = fetch.map_or_else(start_fetch, Ok)?;
        Ok(self.connection.wait_interruptibly(fetch)??.swap_remove(0))
    }

    /// Returns `None` if the batch has failed or has been released.
    fn wait_for_page(&mut self, (batch_number, index): (usize, usize)) -> Result<Option<Page>> {
        let batch_index = batch_number.checked_sub(self.first_batch_number);
        let Some(batch) = batch_index.and_then(|index| self.batches.get_mut(index)) else {
            return Ok(None);
        };
        if let Some(pending) = batch.pending.take() {
            batch.contents = self.connection.wait_interruptibly(pending)?.unwrap_or_default();
        }
        Ok(batch.contents.get(index).cloned())
    }

    /// Requests the pages that other processes' commits have just removed from the cache. They
    /// include the header, which every transaction reads, so the others cost no round trip.
    pub fn refetch_changed_pages(&mut self) -> Result<()> {
        self.prefetch_pages(self.database.take_removed_pages().into_iter())
    }

    fn prefetch_pages(&mut self, predicted_pages: impl Iterator<Item = u64>) -> Result<()> {
        let store = self.database.get_store();
        let pages: Vec<u64> = predicted_pages
            .filter(|page| {
                *page < self.snapshot.page_count && !self.unread_pages.contains_key(page)
            })
            .filter(|page| !store.contains_page(self.snapshot, *page))
            .collect();
        let page_size = self.database.get_page_size();
        let batch_page_count = (MAX_BATCH_BYTES / page_size).min(MAX_PAGES_PER_READ);
        for pages in pages.chunks(batch_page_count) {
            let fetch = self.database.clone().fetch_pages(self.snapshot, pages.to_vec());
            let runtime = self.database.get_runtime();
            let work = runtime.begin_background_work();
            let pending = Some(runtime.spawn_task(fetch.inspect(|_| drop(work)))?);
            let batch_number = self.first_batch_number + self.batches.len();
            let positions = (0..).map(|index| (batch_number, index));
            self.unread_pages.extend(pages.iter().copied().zip(positions));
            self.retained_page_count += pages.len();
            self.batches.push_back(Batch { pages: pages.to_vec(), pending, contents: Vec::new() });
        }
        while self.retained_page_count * page_size > MAX_RETAINED_BYTES
            && let Some(batch) = self.batches.pop_front()
        {
            self.first_batch_number += 1;
            self.retained_page_count -= batch.pages.len();
            for page in &batch.pages {
                self.unread_pages.remove(page);
            }
            // Waiting bounds the requests in flight when predictions are wrong.
            batch.pending.map(|pending| self.connection.wait_interruptibly(pending)).transpose()?;
        }
        Ok(())
    }
}
