//! The page directory of one attachment: an [entry](entry::Entry) for each page that is being read, from
//! which a read gets the page or the address of its one missing block without a search.
//!
//! | Module | Job |
//! |---|---|
//! | `lookup` | Serves reads, and stores the results of searches. `read::plan` handles its misses. |
//! | `append` | Passes durable commits to the entries. |
//! | `pinned` | Keeps the pages of a busy database current in its flushes instead. |
//! | `eviction` | Values entries, and evicts them in competition with the blocks. |
//!
//! An entry states facts about durable LSNs, which no change of the layer map makes wrong. So nothing is
//! invalidated: a change that bypasses the entries only raises a *gap LSN*, which ends their ranges.
//! See `journal/page-directory.md`.
//!
//! Invariants:
//! - The applier holds `writer` for each commit, and so does whoever changes the set of leaves. A leaf
//!   therefore sees all commits after its creation for as long as it is in a table.
//! - A commit reaches the entries or the gap LSNs before it is published, and a read loads the durable LSN
//!   before the table. So the leaf that it finds has seen its LSN, even if it is being removed.
//! - A read never sleeps on the lock of an entry or of the applier. It searches the layer map instead.

mod append;
mod entry;
mod entry_memory;
mod eviction;
mod leaf;
mod lookup;
mod pinned;
mod tail;

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
};

use arc_swap::ArcSwapOption;
use pagestore_arena::prefetch_value;
use pagestore_layers::PageHashState;
use pagestore_platform::PrefetchList;
use pagestore_types::{Lsn, PageSize};
use parking_lot::Mutex;

use self::{
    append::WriterState,
    eviction::ReadTotals,
    leaf::{LEAF_BYTES, Leaf, LeafTable, locate_page, spin_for_lock},
};
pub(crate) use self::{
    entry::{BaseAddress, LayerReference},
    eviction::LeafRegistry,
    lookup::{Admission, Coverage, PageHistory},
    pinned::VersionUpdater,
    tail::TailRecord,
};
pub use self::{
    lookup::{Lookup, Miss, SearchStart},
    pinned::RetainedVersions,
};
use crate::{StorageConfig, cache::EntryStore};

/// Replacing a table takes time in proportion to its leaves, so a large database has several.
const TABLE_COUNT: usize = 64;
/// This many consecutive leaves are in the same table.
const LEAVES_PER_REGION: u64 = 2048;

type TableSlot = ArcSwapOption<LeafTable>;

/// A number that one thread sets and others read.
#[derive(Default)]
struct AtomicFloat(AtomicU32);

impl AtomicFloat {
    #[inline]
    fn get(&self) -> f32 {
        f32::from_bits(self.0.load(Relaxed))
    }

    fn set(&self, value: f32) {
        self.0.store(value.to_bits(), Relaxed);
    }
}

/// A hit needs only the first CPU cache line.
#[repr(C, align(64))]
pub struct PageDirectory {
    first_table: TableSlot,
    /// Any page may have been changed at this LSN without its entry.
    gap_lsn: AtomicU64,
    shrink_lsn: AtomicU64,
    /// No shrink above `gap_lsn` has dropped a page below this one.
    first_dropped_page: AtomicU64,
    page_bytes: usize,
    cache: Arc<EntryStore>,
    /// The mean number of reads per second of one page.
    page_reads_per_s: AtomicFloat,
    /// If the pages are pinned, the disk reads per second that each saves the images. Otherwise zero.
    pinned_reads_per_s: AtomicFloat,
    /// The mean read rate during the window of the read counts, divided by the current one.
    window_factor: AtomicFloat,
    is_enabled: bool,
    compresses_pages: bool,
    other_tables: OnceLock<Box<[TableSlot]>>,
    hash_state: PageHashState,
    writer: Mutex<WriterState>,
    read_totals: Mutex<ReadTotals>,
}

impl PageDirectory {
    /// It gets no leaf before [`Self::start_at`].
    pub(crate) fn new(
        cache: &Arc<EntryStore>,
        config: &StorageConfig,
        page_size: PageSize,
        hash_state: &PageHashState,
    ) -> Arc<Self> {
        Arc::new(Self {
            first_table: TableSlot::empty(),
            gap_lsn: AtomicU64::new(0),
            shrink_lsn: AtomicU64::new(0),
            first_dropped_page: AtomicU64::new(u64::MAX),
            page_bytes: page_size.as_usize(),
            cache: cache.clone(),
            page_reads_per_s: AtomicFloat::default(),
            pinned_reads_per_s: AtomicFloat::default(),
            window_factor: AtomicFloat::default(),
            is_enabled: config.is_page_cache_enabled,
            compresses_pages: config.keeps_pages_compressed,
            other_tables: OnceLock::new(),
            hash_state: hash_state.clone(),
            writer: Mutex::default(),
            read_totals: Mutex::default(),
        })
    }

    #[inline]
    pub fn get_page_reads_per_s(&self) -> f32 {
        self.page_reads_per_s.get()
    }

    pub fn set_page_reads_per_s(&self, rate: f32) {
        self.page_reads_per_s.set(rate);
    }

    /// Returns the LSN above which each change of `page` has been passed to its entry. The accesses are
    /// ordered by the publication of the durable LSN, and later values only end more ranges.
    #[inline]
    fn get_gap_lsn(&self, page: u64) -> Lsn {
        let is_dropped = page >= self.first_dropped_page.load(Relaxed);
        let shrink_lsn = if is_dropped { self.shrink_lsn.load(Relaxed) } else { 0 };
        Lsn(self.gap_lsn.load(Relaxed).max(shrink_lsn))
    }

    #[inline]
    fn find_table_slot(&self, leaf_index: u64) -> Option<&TableSlot> {
        match (leaf_index / LEAVES_PER_REGION) as usize % TABLE_COUNT {
            0 => Some(&self.first_table),
            index => Some(&self.other_tables.get()?[index - 1]),
        }
    }

    fn iter_table_slots(&self) -> impl Iterator<Item = &TableSlot> {
        std::iter::once(&self.first_table).chain(self.other_tables.get().into_iter().flatten())
    }

    /// Passes the leaf of `page`, if it exists, and the index of its entry to `visit`.
    #[inline]
    fn visit_leaf<T>(&self, page: u64, visit: impl FnOnce(&Leaf, usize) -> T) -> Option<T> {
        let (leaf_index, entry_index) = locate_page(page);
        let table = self.find_table_slot(leaf_index)?.load();
        Some(visit(table.as_ref()?.find_leaf(leaf_index)?, entry_index))
    }

    /// Adds the memory that a read of a small database touches before its entry.
    pub fn list_read_lines(&self, list: &mut PrefetchList) {
        list.add_line(self);
        self.first_table.load().iter().for_each(|table| table.list_read_lines(list));
    }

    /// Starts to load the entry of `page`.
    #[inline]
    pub fn prefetch_entry(&self, page: u64) {
        self.visit_leaf(page, |leaf, index| prefetch_value(&leaf.entries[index]));
    }

    /// Does nothing if the leaf exists, or if that would have to wait for memory or for the applier.
    #[cold]
    fn create_leaf(self: &Arc<Self>, page: u64) {
        if !self.is_enabled || !self.cache.make_room(LEAF_BYTES) {
            return;
        }
        let Some(mut writer) = spin_for_lock(&self.writer) else { return };
        let Some(applied_lsn) = writer.applied_lsn else { return };
        let leaf_index = locate_page(page).0;
        let slot = self.find_table_slot(leaf_index).unwrap_or_else(|| {
            self.other_tables
                .get_or_init(|| (1..TABLE_COUNT).map(|_| TableSlot::empty()).collect());
            self.find_table_slot(leaf_index).expect("all tables have a slot")
        });
        let table = slot.load_full();
        if table.as_ref().is_some_and(|table| table.find_leaf(leaf_index).is_some()) {
            return;
        }
        let Some(leaf) = Leaf::new(self, leaf_index, applied_lsn) else { return };
        writer.has_leaves = true;
        match table {
            Some(table) if !table.is_full() => table.insert_leaf(leaf),
            table => {
                let leaves = table.iter().flat_map(|table| table.iter_leaves()).cloned();
                let leaves = leaves.chain([leaf]).collect();
                slot.store(Some(Arc::new(LeafTable::new(leaves, &self.hash_state))));
            }
        }
    }

    /// Counts a leaf that eviction has marked as unused. Removes those of its table once they are a quarter.
    fn record_unused_leaf(&self, leaf: &Leaf, is_new: bool) {
        let Some(slot) = self.find_table_slot(leaf.index) else { return };
        let Some(_writer) = self.writer.try_lock() else { return };
        let Some(table) = slot.load_full() else { return };
        let unused_count = table.unused_count.fetch_add(is_new.into(), Relaxed) + 1;
        if 4 * unused_count >= table.leaf_count.load(Relaxed) {
            let leaves = table.iter_leaves().filter(|leaf| !leaf.is_unused.load(Relaxed));
            let leaves = Vec::from_iter(leaves.cloned());
            slot.store(
                (!leaves.is_empty()).then(|| LeafTable::new(leaves, &self.hash_state).into()),
            );
        }
    }

    /// Drops all entries. Their memory is freed in the background.
    pub fn clear_entries(&self) {
        let mut writer = self.writer.lock();
        if std::mem::take(&mut writer.has_leaves) {
            let slots = self.iter_table_slots().filter(|slot| slot.load().is_some());
            self.cache.leaves.discard_tables(slots.filter_map(|slot| slot.swap(None)));
        }
    }

    /// Drops all entries. The next commit follows `lsn`.
    pub fn start_at(&self, lsn: Lsn) {
        self.close();
        self.writer.lock().applied_lsn = Some(lsn);
    }

    /// Drops all entries, and creates no further ones.
    pub fn close(&self) {
        self.writer.lock().applied_lsn = None;
        self.clear_entries();
    }
}

impl Drop for PageDirectory {
    fn drop(&mut self) {
        self.clear_entries();
    }
}
