//! The latest content of pages, and the records that have not been committed.
//!
//! Invariants:
//! - A page stays in `dirty_pages` until its last change is durable. Any other page therefore has its
//!   latest content at `durable_lsn`.
//! - A change removes its page from `fetches`, so an outdated fetch inserts nothing.
//! - At most one group of commits is in flight.

use std::{
    collections::{BTreeMap, VecDeque},
    num::NonZeroUsize,
    sync::{Arc, LazyLock},
};

use lru::LruCache;
use pagestore_client::{Commit, Lsn, Operation, RecordBatchBuilder};
use pagestore_session::{Page, compute_operations};
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::sync::SetOnce;

use super::{
    MAX_TRANSACTION_SIZE, MIN_COMMIT_LIMIT,
    format::{InodeNumber, PAGE_SIZE},
};

/// After this many records, a page is sent whole, which bounds the server's replay of it.
const MAX_DELTA_COUNT: usize = 1024;

/// A released page stays cached until this many others have been released, because the next request
/// can overlap it.
const MAX_RELEASED_PAGE_COUNT: usize = 512;

pub static ZERO_PAGE: LazyLock<Page> = LazyLock::new(|| [0; PAGE_SIZE].into());

/// Is set when a fetch has ended, with or without success.
pub type FetchSignal = Arc<SetOnce<()>>;

pub struct CachedPage {
    pub content: Page,
    pub has_valid_checksum: bool,
    delta_count: usize,
}

impl CachedPage {
    fn new(content: Page) -> Self {
        Self { content, has_valid_checksum: false, delta_count: 0 }
    }
}

/// A read that the caller must perform, and pass to [`PageCache::end_fetch`].
pub struct Fetch {
    pub pages: Vec<u64>,
    pub lsn: Lsn,
    signal: FetchSignal,
}

pub struct PageCache {
    clean_pages: LruCache<u64, CachedPage, FxBuildHasher>,
    /// With the LSN of the last change.
    dirty_pages: FxHashMap<u64, (CachedPage, Lsn)>,
    fetches: FxHashMap<u64, FetchSignal>,
    /// By file and page index. They have no page in the database yet.
    pub(super) deferred_pages: BTreeMap<(InodeNumber, u64), Page>,
    /// The oldest is first.
    released_pages: VecDeque<u64>,
    /// The commits of the open group before `open_lsn`.
    closed_commits: Vec<Commit>,
    open_records: RecordBatchBuilder,
    open_lsn: Lsn,
    durable_lsn: Lsn,
    durable_page_count: u64,
}

impl PageCache {
    pub fn new(capacity_pages: NonZeroUsize, durable_lsn: Lsn, durable_page_count: u64) -> Self {
        let mut clean_pages = LruCache::unbounded_with_hasher(FxBuildHasher);
        // Unlike a bounded constructor, this allocates nothing in advance.
        clean_pages.resize(capacity_pages);
        Self {
            clean_pages,
            dirty_pages: FxHashMap::default(),
            fetches: FxHashMap::default(),
            deferred_pages: BTreeMap::new(),
            released_pages: VecDeque::new(),
            closed_commits: Vec::new(),
            open_records: RecordBatchBuilder::default(),
            open_lsn: durable_lsn.next(),
            durable_lsn,
            durable_page_count,
        }
    }

    pub fn get_durable_lsn(&self) -> Lsn {
        self.durable_lsn
    }

    pub fn get_durable_page_count(&self) -> u64 {
        self.durable_page_count
    }

    /// Returns the LSN that includes every change so far.
    pub fn get_latest_lsn(&self) -> Lsn {
        Lsn(self.open_lsn.0 - u64::from(self.open_records.get_byte_count() == 0))
    }

    /// Returns the size of the records that are not in flight yet.
    pub fn get_open_commit_size(&self) -> usize {
        self.closed_commits.iter().map(Commit::get_byte_count).sum::<usize>()
            + self.open_records.get_byte_count()
    }

    pub fn get_dirty_page_count(&self) -> usize {
        self.dirty_pages.len()
    }

    pub fn list_dirty_pages(&self) -> Vec<(u64, Page)> {
        self.dirty_pages.iter().map(|(&page, (entry, _))| (page, entry.content.clone())).collect()
    }

    pub fn get_page(&mut self, page: u64) -> Option<&mut CachedPage> {
        match self.dirty_pages.get_mut(&page) {
            Some((entry, _)) => Some(entry),
            None => self.clean_pages.get_mut(&page),
        }
    }

    /// Evicts `pages` soon unless they are dirty, so that streamed data reuses its memory and evicts nothing else.
    pub(super) fn release_pages(&mut self, pages: Vec<u64>) {
        self.released_pages.extend(pages);
        let excess_count = self.released_pages.len().saturating_sub(MAX_RELEASED_PAGE_COUNT);
        for page in self.released_pages.drain(..excess_count) {
            self.clean_pages.pop(&page);
        }
    }

    /// Caches a page of a free extent, which is known to be zeros.
    pub fn insert_zero_page(&mut self, page: u64) {
        if !self.dirty_pages.contains_key(&page) {
            self.clean_pages.put(page, CachedPage::new(ZERO_PAGE.clone()));
        }
    }

    pub fn write_page(&mut self, page: u64, content: &Page, has_valid_checksum: bool) {
        let differences = (self.get_page(page))
            .map(|base| (compute_operations(&base.content, content), base.delta_count));
        let (operations, base_delta_count) = match differences {
            Some((operations, _)) if operations.is_empty() => return,
            Some((operations, delta_count))
                if delta_count < MAX_DELTA_COUNT
                    && !is_image(&operations)
                    && *content != *ZERO_PAGE =>
            {
                (operations, delta_count)
            }
            _ => (encode_whole_page(content), 0),
        };
        let delta_count = base_delta_count + operations.len();
        operations.into_iter().for_each(|operation| self.open_records.push(page, operation));
        self.clean_pages.pop(&page);
        self.fetches.remove(&page);
        let entry = CachedPage { content: content.clone(), has_valid_checksum, delta_count };
        self.dirty_pages.insert(page, (entry, self.open_lsn));
    }

    /// Returns the fetch of those `pages` that are neither cached nor being fetched.
    pub fn begin_fetch(&mut self, pages: &[u64]) -> Option<Fetch> {
        let is_needed = |page: &u64| {
            !self.fetches.contains_key(page)
                && !self.dirty_pages.contains_key(page)
                && !self.clean_pages.contains(page)
        };
        let pages: Vec<u64> = pages.iter().copied().filter(is_needed).collect();
        let signal = FetchSignal::default();
        self.fetches.extend(pages.iter().map(|&page| (page, signal.clone())));
        (!pages.is_empty()).then_some(Fetch { pages, lsn: self.durable_lsn, signal })
    }

    pub fn find_fetch(&self, pages: &[u64]) -> Option<FetchSignal> {
        pages.iter().find_map(|page| self.fetches.get(page)).cloned()
    }

    /// `contents` is empty after a failure.
    pub fn end_fetch(&mut self, fetch: Fetch, contents: Vec<Page>) {
        let mut contents = contents.into_iter();
        for page in fetch.pages {
            let content = contents.next();
            if self.fetches.get(&page).is_some_and(|signal| Arc::ptr_eq(signal, &fetch.signal)) {
                self.fetches.remove(&page);
                if let Some(content) = content {
                    self.clean_pages.put(page, CachedPage::new(content));
                }
            }
        }
        _ = fetch.signal.set(());
    }

    /// Starts another commit if the next transaction could take the open one above [`MIN_COMMIT_LIMIT`].
    pub(super) fn end_transaction(&mut self) {
        if self.open_records.get_byte_count() as u64 + MAX_TRANSACTION_SIZE > MIN_COMMIT_LIMIT {
            self.close_commit(self.durable_page_count);
        }
    }

    fn close_commit(&mut self, page_count: u64) {
        let (previous_lsn, lsn) = (Lsn(self.open_lsn.0 - 1), self.open_lsn);
        self.open_lsn = lsn.next();
        let batches = std::mem::take(&mut self.open_records).finish();
        self.closed_commits.push(Commit { previous_lsn, lsn, page_count, batches });
    }

    /// Returns the open group. A higher `page_count` adds a last commit without records.
    pub(super) fn begin_commits(&mut self, page_count: u64) -> Vec<Commit> {
        if self.open_records.get_byte_count() > 0 {
            self.close_commit(self.durable_page_count);
        }
        if page_count > self.durable_page_count {
            self.close_commit(page_count);
        }
        let is_next = |commit: &Commit| commit.previous_lsn == self.durable_lsn;
        assert!(self.closed_commits.first().is_none_or(is_next), "another group is in flight");
        std::mem::take(&mut self.closed_commits)
    }

    /// Records that the group in flight is durable. `lsn` and `page_count` are those of its last commit.
    pub fn end_commits(&mut self, lsn: Lsn, page_count: u64) {
        // A commit that was closed meanwhile must not shrink the volume.
        self.closed_commits.iter_mut().for_each(|commit| commit.page_count = page_count);
        (self.durable_lsn, self.durable_page_count) = (lsn, page_count);
        for (page, (entry, _)) in self.dirty_pages.extract_if(|_, entry| entry.1 <= lsn) {
            self.clean_pages.put(page, entry);
        }
        // The scan above takes time in proportion to the capacity.
        self.dirty_pages.shrink_to(256.max(4 * self.dirty_pages.len()));
    }
}

fn is_image(operations: &[Operation<'_>]) -> bool {
    matches!(operations, [Operation::Image { .. }])
}

/// Returns operations that do not depend on the former content. They omit long runs of zeros.
fn encode_whole_page(content: &[u8]) -> Vec<Operation<'_>> {
    if content == &ZERO_PAGE[..] {
        return vec![Operation::Discard];
    }
    let mut operations = compute_operations(&ZERO_PAGE, content);
    if !is_image(&operations) {
        operations.insert(0, Operation::Discard);
    }
    operations
}
