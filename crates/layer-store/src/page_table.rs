//! The LSN of the last write of each page of one database. With it, a read of a cached version needs no
//! layer map, and a search skips the layers that are newer than its page.
//!
//! The table is direct-mapped, and holds upper bounds: pages can share an entry, and a commit whose
//! pages are unknown counts as a write of all. A bound that is too high only costs a search.
//!
//! Invariant: after [`PageTableWriter::advance_to`] has returned for an LSN, no record or shrink through
//! that LSN changes a page above its [`PageTable::get_last_write_lsn`].

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use arc_swap::ArcSwapOption;
use pagestore_types::{CommitInfo, Lsn};

use crate::{byte_budget::Reservation, store::LayerStore};

/// A database that is hardly written keeps a small table.
const ENTRIES_PER_RECORD: u64 = 16;
/// Bounds the time for which a growing table delays its commit.
const MAX_ENTRY_COUNT: u64 = 1 << 17;

struct Entries {
    /// The length is a power of two.
    lsns: Box<[AtomicU64]>,
    _memory: Reservation,
}

impl Entries {
    #[inline]
    fn get_entry(&self, page: u64) -> &AtomicU64 {
        &self.lsns[page as usize & (self.lsns.len() - 1)]
    }
}

/// Its accesses are ordered by the publication of the durable LSN.
pub struct PageTable {
    entries: ArcSwapOption<Entries>,
    /// Any page may have been written at this LSN.
    floor_lsn: AtomicU64,
    shrink_lsn: AtomicU64,
    /// No shrink above `floor_lsn` has dropped a page below this one.
    first_dropped_page: AtomicU64,
}

impl PageTable {
    #[inline]
    pub fn get_last_write_lsn(&self, page: u64) -> Lsn {
        let entries = self.entries.load();
        let mut lsn = entries.as_ref().map_or(0, |entries| entries.get_entry(page).load(Relaxed));
        if page >= self.first_dropped_page.load(Relaxed) {
            lsn = lsn.max(self.shrink_lsn.load(Relaxed));
        }
        Lsn(lsn.max(self.floor_lsn.load(Relaxed)))
    }

    #[inline]
    pub fn prefetch_entry(&self, page: u64) {
        if let Some(entries) = &*self.entries.load() {
            pagestore_arena::prefetch_value(entries.get_entry(page));
        }
    }
}

/// The one write end of a [`PageTable`].
pub struct PageTableWriter {
    table: Arc<PageTable>,
    entries: Option<Arc<Entries>>,
    /// The table covers the log through this LSN.
    end_lsn: Lsn,
    record_count: u64,
}

impl PageTableWriter {
    pub fn new(lsn: Lsn) -> Self {
        let table = Arc::new(PageTable {
            entries: ArcSwapOption::empty(),
            floor_lsn: lsn.0.into(),
            shrink_lsn: 0.into(),
            first_dropped_page: u64::MAX.into(),
        });
        Self { table, entries: None, end_lsn: lsn, record_count: 0 }
    }

    pub fn get_table(&self) -> &Arc<PageTable> {
        &self.table
    }

    /// Covers the log through `lsn`. A commit that has not been recorded counts as a write of every page.
    pub fn advance_to(&self, lsn: Lsn) {
        if lsn != self.end_lsn {
            self.table.floor_lsn.fetch_max(lsn.0, Relaxed);
        }
    }

    /// Records that `commit` follows `previous_commit`, and has records of `pages` alone.
    pub fn record_commit(
        &mut self,
        store: &LayerStore,
        previous_commit: CommitInfo,
        commit: CommitInfo,
        pages: impl Iterator<Item = u64>,
    ) {
        self.advance_to(previous_commit.lsn);
        self.grow_entries(store, commit.page_count);
        let Some(entries) = &self.entries else { return };
        pages.for_each(|page| {
            entries.get_entry(page).store(commit.lsn.0, Relaxed);
            self.record_count += 1;
        });
        if commit.page_count < previous_commit.page_count {
            self.table.first_dropped_page.fetch_min(commit.page_count, Relaxed);
            self.table.shrink_lsn.store(commit.lsn.0, Relaxed);
        }
        self.end_lsn = commit.lsn;
    }

    fn grow_entries(&mut self, store: &LayerStore, page_count: u64) {
        let max_count = ((self.record_count + 1) * ENTRIES_PER_RECORD).min(MAX_ENTRY_COUNT);
        let entry_count = page_count.min(max_count).next_power_of_two();
        let previous_count = self.entries.as_ref().map_or(0, |entries| entries.lsns.len() as u64);
        if entry_count <= previous_count {
            return;
        }
        let Some(_memory) = store.block_cache.reserve_page_table_bytes(8 * entry_count) else {
            return;
        };
        let get_previous_lsn =
            |page| self.entries.as_ref().map_or(0, |entries| entries.get_entry(page).load(Relaxed));
        let lsns = (0..entry_count).map(|page| get_previous_lsn(page).into()).collect();
        self.entries = Some(Arc::new(Entries { lsns, _memory }));
        self.table.entries.store(self.entries.clone());
    }
}
