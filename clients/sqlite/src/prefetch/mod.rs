//! Reads the pages of one snapshot, and fetches ahead of scans.
//!
//! Predictors watch the pages that miss the cache. Each grows its window with the length of the scan,
//! so point queries fetch nothing extra. A misprediction costs only an extra read.
//!
//! | Predictor | Follows |
//! |---|---|
//! | [`SequentialPredictor`] | runs of page numbers: tables that were filled in order, overflow chains and backups |
//! | [`TreePredictor`] | the children of B-tree interior pages, wherever they are stored |
//! | [`RowPredictor`] | the entries of index leaves, to their table rows |
//!
//! Once a query reads an overflow page of a prefetched leaf, those of the leaf's batch are fetched too.

mod rows;
mod sequential;
mod tree;

use std::{collections::VecDeque, sync::Arc};

use futures::FutureExt;
use pagestore_client::MAX_PAGES_PER_READ;
use pagestore_session::{DatabaseHandle, Page, PendingResult, Snapshot, WaitPolicy};
use rustc_hash::{FxHashMap, FxHashSet};

use self::{
    rows::{RowPredictor, Table},
    sequential::SequentialPredictor,
    tree::TreePredictor,
};
use crate::{
    btree::{self, TreePage},
    error::{Result, SessionError},
    failpoint::check_failpoint,
    interface::Connection,
};

const MAX_BATCH_BYTES: usize = 512 << 10;
/// How far one scan is fetched ahead.
const MAX_WINDOW_BYTES: usize = 8 << 20;
/// Beyond this, the oldest batches are left to the cache.
const MAX_RETAINED_BYTES: usize = 3 * MAX_WINDOW_BYTES;

/// The process's cache can evict a page while SQLite's own cache keeps it in use.
const MAX_INTERIOR_BYTES: usize = 2 << 20;

struct Batch {
    pages: Vec<u64>,
    pending: Option<PendingResult<Result<Vec<Page>, SessionError>>>,
    /// Empty while the batch is pending, and after it has failed.
    contents: Vec<Page>,
    /// The sorted ids of the predicted rows, if an index scan has predicted the batch.
    row_ids: Option<Arc<[i64]>>,
    /// The overflow pages of this many leaves have been requested.
    expanded_count: usize,
}

/// The sequence number of a batch, and an index in it.
type Position = (usize, usize);

pub struct SnapshotReader {
    pub database: Arc<DatabaseHandle>,
    pub snapshot: Snapshot,
    connection: Connection,
    sequential_predictor: SequentialPredictor,
    tree_predictor: TreePredictor,
    row_predictor: RowPredictor,
    /// The interior pages that this transaction has fetched.
    interior_pages: FxHashMap<u64, Page>,
    /// The successor of the last page, if that was an overflow page.
    next_overflow_page: Option<u64>,
    /// The last leaf that was read from a batch.
    last_leaf: Option<Position>,
    batches: VecDeque<Batch>,
    /// The sequence number of the front of `batches`.
    first_batch_number: usize,
    retained_page_count: usize,
    /// The batch number and index of each page that has been requested and not read yet.
    unread_pages: FxHashMap<u64, Position>,
}

impl SnapshotReader {
    pub fn new(database: Arc<DatabaseHandle>, snapshot: Snapshot, connection: Connection) -> Self {
        Self {
            connection,
            database,
            snapshot,
            sequential_predictor: SequentialPredictor::default(),
            tree_predictor: TreePredictor::default(),
            row_predictor: RowPredictor::default(),
            interior_pages: FxHashMap::default(),
            next_overflow_page: None,
            last_leaf: None,
            batches: VecDeque::new(),
            first_batch_number: 0,
            retained_page_count: 0,
            unread_pages: FxHashMap::default(),
        }
    }

    /// Moves to `snapshot`, and releases all prefetched pages.
    pub fn reset(&mut self, snapshot: Snapshot) {
        self.row_predictor.end_scans();
        self.interior_pages.clear();
        if snapshot != self.snapshot || !self.batches.is_empty() {
            let tree_predictor = std::mem::take(&mut self.tree_predictor);
            *self = Self {
                tree_predictor,
                row_predictor: std::mem::take(&mut self.row_predictor),
                ..Self::new(self.database.clone(), snapshot, self.connection)
            };
        }
    }

    #[inline]
    pub fn read_page(&mut self, page: u64) -> Result<Page> {
        check_failpoint()?;
        let content = match self.unread_pages.remove(&page) {
            Some(position) => self.read_uncached_page(page, Some(position))?,
            None => match self.database.get_store().get_page(self.snapshot, page) {
                Some(content) => content,
                None => self.read_uncached_page(page, None)?,
            },
        };
        self.next_overflow_page = None;
        match content[0] {
            btree::INDEX_INTERIOR_TYPE | btree::TABLE_INTERIOR_TYPE => {
                self.tree_predictor.record_parent(page, &content);
            }
            btree::INDEX_LEAF_TYPE => self.row_predictor.record_index_leaf(page, &content),
            btree::TABLE_LEAF_TYPE => {}
            _ => self.next_overflow_page = btree::read_page_number(&content),
        }
        Ok(content)
    }

    fn read_uncached_page(&mut self, page: u64, position: Option<Position>) -> Result<Page> {
        let content = self.fetch_page(page, position)?;
        match TreePage::parse(page, &content, 0) {
            Some(tree_page) if tree_page.is_interior => self.retain_interior_page(page, &content),
            Some(leaf) => {
                self.last_leaf = position;
                let batch = position.and_then(|(number, _)| self.get_batch(number));
                if leaf.is_table && batch.is_none_or(|batch| batch.row_ids.is_some()) {
                    let get_cached_page = |page| {
                        let content = self.interior_pages.get(&page).cloned();
                        content.or_else(|| self.database.get_store().get_page(self.snapshot, page))
                    };
                    if let Some((table, row_ids)) =
                        self.row_predictor.predict_rows(page, leaf, get_cached_page)
                    {
                        self.prefetch_rows(table, row_ids)?;
                    }
                }
            }
            None if self.next_overflow_page != Some(page) => self.prefetch_overflow_pages(page)?,
            None => {}
        }
        Ok(content)
    }

    fn retain_interior_page(&mut self, page: u64, content: &Page) {
        if self.interior_pages.len() * content.len() < MAX_INTERIOR_BYTES {
            self.interior_pages.insert(page, content.clone());
        }
    }

    /// Descends to the leaves of all `row_ids` together, with one round trip for each uncached level.
    fn prefetch_rows(&mut self, table: Table, mut row_ids: Vec<i64>) -> Result<()> {
        let mut paths = Vec::from_iter(row_ids.iter().map(|&row_id| (row_id, table.root_page)));
        row_ids.sort_unstable();
        let row_ids = Some(Arc::from(row_ids));
        for _ in 0..table.interior_level_count {
            self.prefetch_pages(paths.iter().map(|(_, page)| *page), row_ids.clone())?;
            for (row_id, page) in std::mem::take(&mut paths) {
                let content = match self.unread_pages.get(&page) {
                    Some(&position) => self.wait_for_page(position)?,
                    None => (self.interior_pages.get(&page).cloned())
                        .or_else(|| self.database.get_store().get_page(self.snapshot, page)),
                };
                let child =
                    content.and_then(|it| TreePage::parse(page, &it, 0)?.find_child(row_id));
                paths.extend(child.map(|child| (row_id, child)));
            }
        }
        self.prefetch_pages(paths.into_iter().map(|(_, page)| page), row_ids)
    }

    /// If `page` starts an overflow chain of `last_leaf`, requests the chains of the next leaves in its
    /// batch. It assumes that each chain is contiguous.
    fn prefetch_overflow_pages(&mut self, page: u64) -> Result<()> {
        let Some((batch_number, leaf_index)) = self.last_leaf else { return Ok(()) };
        let header = self.database.get_store().get_page(self.snapshot, 0);
        let reserved_bytes = header.map_or(0, |header| header[btree::RESERVED_BYTES_OFFSET]);
        let max_page_count = MAX_WINDOW_BYTES / self.database.get_page_size();
        let Some(batch) = self.get_batch(batch_number).filter(|it| it.expanded_count <= leaf_index)
        else {
            return Ok(());
        };
        let Batch { pages, contents, row_ids, expanded_count, .. } = batch;
        let list_chains = |index: usize| {
            let leaf = TreePage::parse(pages[index], &contents[index], reserved_bytes);
            (leaf.into_iter().flat_map(TreePage::iter_cells))
                .filter(|cell| {
                    row_ids.as_ref().is_none_or(|it| it.binary_search(&cell.row_id).is_ok())
                })
                .filter_map(|cell| cell.overflow_pages)
        };
        if contents.is_empty() || !list_chains(leaf_index).any(|chain| chain.start == page) {
            return Ok(());
        }
        let mut overflow_pages = Vec::new();
        *expanded_count = leaf_index;
        while *expanded_count < contents.len() && overflow_pages.len() < max_page_count {
            let chain_pages = list_chains(*expanded_count).flatten().filter(|it| *it != page);
            overflow_pages.extend(chain_pages.take(max_page_count - overflow_pages.len()));
            *expanded_count += 1;
        }
        self.prefetch_pages(overflow_pages, None)
    }

    fn fetch_page(&mut self, page: u64, position: Option<Position>) -> Result<Page> {
        let runtime = self.database.get_runtime();
        let (database, snapshot) = (self.database.clone(), self.snapshot);
        let start_fetch =
            move || runtime.spawn_task(database.clone().fetch_pages(snapshot, vec![page]));
        // A page that is needed now goes ahead of the predicted ones.
        let fetch = position.is_none().then(&start_fetch).transpose()?;
        // The pages of an index scan's rows can be adjacent, but the pages between them are not needed.
        let batch = position.and_then(|(number, _)| self.get_batch(number));
        if batch.is_none_or(|batch| batch.row_ids.is_none()) {
            let max_window = MAX_WINDOW_BYTES / self.database.get_page_size();
            let is_chained = self.next_overflow_page == Some(page);
            let predicted_run =
                self.sequential_predictor.predict_pages(page, is_chained, max_window as u64);
            let mut predictor = std::mem::take(&mut self.tree_predictor);
            let predicted_children =
                predictor.predict_pages(page, max_window, |page| self.find_arrived_page(page));
            self.tree_predictor = predictor;
            self.prefetch_pages(predicted_run, None)?;
            self.prefetch_pages(predicted_children, None)?;
        }
        if let Some(position) = position
            && let Some(content) = self.wait_for_page(position)?
        {
            return Ok(content);
        }
        let fetch = fetch.map_or_else(start_fetch, Ok)?;
        Ok(self.connection.wait_interruptibly(fetch)??.swap_remove(0))
    }

    /// Returns `page` if that needs no wait. A full cache evicts a prefetched page before its use, so
    /// the batches come first.
    fn find_arrived_page(&mut self, page: u64) -> Option<Page> {
        let Some(&position) = self.unread_pages.get(&page) else {
            return self.database.get_store().get_page(self.snapshot, page);
        };
        let pending = self.get_batch(position.0)?.pending.as_ref();
        pending
            .is_none_or(PendingResult::is_complete)
            .then(|| self.wait_for_page(position).ok()?)?
    }

    fn get_batch(&mut self, batch_number: usize) -> Option<&mut Batch> {
        self.batches.get_mut(batch_number.checked_sub(self.first_batch_number)?)
    }

    /// Returns `None` if the batch has failed or has been released.
    fn wait_for_page(&mut self, (batch_number, index): Position) -> Result<Option<Page>> {
        let connection = self.connection;
        let Some(batch) = self.get_batch(batch_number) else { return Ok(None) };
        if let Some(pending) = batch.pending.take() {
            batch.contents = connection.wait_interruptibly(pending)?.unwrap_or_default();
        }
        Ok(batch.contents.get(index).cloned())
    }

    /// Requests the pages that other processes' commits have just removed from the cache. They
    /// include the header, which every transaction reads, so the others cost no round trip.
    pub fn refetch_changed_pages(&mut self) -> Result<()> {
        self.prefetch_pages(self.database.take_removed_pages(), None)
    }

    fn prefetch_pages(
        &mut self,
        predicted_pages: impl IntoIterator<Item = u64>,
        row_ids: Option<Arc<[i64]>>,
    ) -> Result<()> {
        let (store, page_size) = (self.database.get_store(), self.database.get_page_size());
        let mut distinct_pages = FxHashSet::default();
        let pages: Vec<u64> = (predicted_pages.into_iter())
            .filter(|page| {
                *page < self.snapshot.page_count && !self.unread_pages.contains_key(page)
            })
            .filter(|page| distinct_pages.insert(*page) && !self.interior_pages.contains_key(page))
            .filter(|page| !store.contains_page(self.snapshot, *page))
            .take(2 * MAX_WINDOW_BYTES / page_size)
            .collect();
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
            self.batches.push_back(Batch {
                pages: pages.to_vec(),
                pending,
                contents: Vec::new(),
                row_ids: row_ids.clone(),
                expanded_count: 0,
            });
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
