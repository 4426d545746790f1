//! The page cache of a process, and the rules that keep it valid while databases change.
//!
//! Invariants:
//! - An entry is the content of its page at every LSN from `valid_from` through the latest LSN of
//!   its generation. No snapshot of a generation is above that LSN, so a lookup takes no lock of
//!   the database.
//! - [`CacheState`] removes or updates changed pages before it publishes a later snapshot.
//! - A page that was read at an older snapshot gets such an entry only if it is known not to have changed
//!   since. `&mut CacheState` serializes that check with removals. Otherwise its key has that snapshot's
//!   LSN, and no other snapshot finds it.
//! - A restore of the cluster reuses LSNs, so they are compared only within one [`History`].

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use pagestore_client::{ChangeSet, Lsn, PageSize, RecordBatch, WriterEpoch};
use quick_cache::{Weighter, sync::Cache};
use rustc_hash::{FxBuildHasher, FxHashMap};

/// Bounds both the remembered changes and the pages that one shrink removes individually.
const MAX_TRACKED_PAGE_COUNT: usize = 16_384;
/// After other processes' commits, this many of the removed pages are fetched in one request.
const MAX_REFETCHED_PAGE_COUNT: usize = 16;
const ENTRY_OVERHEAD_BYTES: u64 = 96;

pub type Page = Arc<[u8]>;

/// Namespaces the cache keys. Changing it drops all pages of a database in constant time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Generation(u64);

/// Counts the restores of the cluster that have discarded a known version of the database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct History(u64);

/// One version of a database. The default is an empty database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    pub lsn: Lsn,
    pub page_count: u64,
    pub history: History,
    generation: Generation,
}

impl Snapshot {
    /// Returns an earlier version in the same history, with a generation of its own.
    pub fn create_past_version(self, store: &PageStore, lsn: Lsn, page_count: u64) -> Self {
        Self { lsn, page_count, generation: store.allocate_generation(), ..self }
    }
}

/// The last field is the LSN of an entry that is valid for only one snapshot.
type Key = (Generation, u64, Option<Lsn>);

#[derive(Clone)]
struct Entry {
    valid_from: Lsn,
    content: Page,
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<Key, Entry> for EntryWeighter {
    fn weight(&self, _: &Key, entry: &Entry) -> u64 {
        entry.content.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// The cached pages of all databases, within one memory limit.
pub struct PageStore {
    entries: Cache<Key, Entry, EntryWeighter, FxBuildHasher>,
    last_generation: AtomicU64,
}

impl PageStore {
    pub fn new(capacity_bytes: u64) -> Self {
        let estimated_page_count = (capacity_bytes / 4096) as usize;
        let entries = Cache::with(
            estimated_page_count,
            capacity_bytes,
            EntryWeighter,
            FxBuildHasher,
            Default::default(),
        );
        Self { entries, last_generation: AtomicU64::new(0) }
    }

    #[inline]
    pub fn get_page(&self, snapshot: Snapshot, page: u64) -> Option<Page> {
        find_content(snapshot, page, |key| self.entries.get(&key))
    }

    /// Like [`Self::get_page`], but it does not count as a use for eviction.
    pub fn contains_page(&self, snapshot: Snapshot, page: u64) -> bool {
        find_content(snapshot, page, |key| self.entries.peek(&key)).is_some()
    }

    /// Returns the content after `records` of the pages that they change and that are cached for
    /// `snapshot`, or `None` if a record is invalid.
    fn replay_records(
        &self,
        snapshot: Snapshot,
        records: &RecordBatch,
    ) -> Option<FxHashMap<u64, Page>> {
        let mut pages = FxHashMap::default();
        for record in records.iter() {
            let record = record.ok()?;
            let get_cached_page = || self.get_page(snapshot, record.page);
            if let Some(content) = pages.entry(record.page).or_insert_with(get_cached_page) {
                record.operation.validate(PageSize::try_from(content.len() as u64).ok()?).ok()?;
                record.operation.apply(Arc::make_mut(content));
            }
        }
        Some(pages.into_iter().filter_map(|(page, content)| Some((page, content?))).collect())
    }

    fn allocate_generation(&self) -> Generation {
        Generation(self.last_generation.fetch_add(1, Relaxed) + 1)
    }
}

#[inline]
fn find_content(
    snapshot: Snapshot,
    page: u64,
    get_entry: impl Fn(Key) -> Option<Entry>,
) -> Option<Page> {
    let Snapshot { generation, lsn, .. } = snapshot;
    let current = get_entry((generation, page, None)).filter(|entry| entry.valid_from <= lsn);
    Some(current.or_else(|| get_entry((generation, page, Some(lsn))))?.content)
}

/// The latest known version of one database, and the recent changes that led to it.
pub struct CacheState {
    latest: Snapshot,
    /// With the latest LSN, it names that version to a server.
    epoch: WriterEpoch,
    /// Some of the cached pages that the last change has removed.
    removed_pages: Vec<u64>,
    /// `change_lsns` covers every change above this LSN.
    tracking_start: Lsn,
    /// For each page, an LSN at or above its last change.
    change_lsns: FxHashMap<u64, Lsn>,
}

impl CacheState {
    pub fn new(store: &PageStore, lsn: Lsn, page_count: u64, epoch: WriterEpoch) -> Self {
        let generation = store.allocate_generation();
        let latest = Snapshot { lsn, page_count, generation, ..Snapshot::default() };
        let (removed_pages, change_lsns) = Default::default();
        Self { latest, epoch, removed_pages, tracking_start: lsn, change_lsns }
    }

    pub fn get_epoch(&self) -> WriterEpoch {
        self.epoch
    }

    pub fn take_removed_pages(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.removed_pages)
    }

    pub fn get_latest_snapshot(&self) -> Snapshot {
        self.latest
    }

    /// Returns a snapshot at `lsn`, which must not be above the latest LSN.
    pub fn get_earlier_snapshot(&self, lsn: Lsn, page_count: u64) -> Snapshot {
        Snapshot { lsn, page_count, ..self.latest }
    }

    /// Applies `changes`, which follow `base`, the latest snapshot or an earlier one.
    pub fn apply_changes(&mut self, store: &PageStore, base: Snapshot, changes: &ChangeSet) {
        let ChangeSet { lsn, page_count, min_page_count, writer_epoch, is_diverged, .. } = *changes;
        if base.history != self.latest.history || (lsn < self.latest.lsn && !is_diverged) {
            return;
        }
        let dropped_pages = min_page_count..self.latest.page_count;
        let dropped_page_count = self.latest.page_count.saturating_sub(min_page_count);
        if lsn == self.latest.lsn && !is_diverged && (base.lsn < lsn || changes.pages.is_some()) {
            self.epoch = self.epoch.max(writer_epoch);
            return;
        }
        let Some(pages) = (changes.pages.as_ref())
            .filter(|_| !is_diverged && dropped_page_count <= MAX_TRACKED_PAGE_COUNT as u64)
        else {
            *self = Self::new(store, lsn, page_count, writer_epoch);
            self.latest.history = History(base.history.0 + u64::from(is_diverged));
            return;
        };
        self.epoch = writer_epoch;
        self.removed_pages.clear();
        // The records apply only to the version that they follow.
        let mut updated_pages = (changes.records.as_ref().filter(|_| base.lsn == self.latest.lsn))
            .and_then(|records| store.replay_records(self.latest, records))
            .unwrap_or_default();
        for page in pages.iter().copied().chain(dropped_pages) {
            let key = (self.latest.generation, page, None);
            let was_cached = store.entries.remove(&key).is_some();
            if let Some(content) = updated_pages.remove(&page) {
                store.entries.insert(key, Entry { valid_from: lsn, content });
            } else if was_cached && self.removed_pages.len() < MAX_REFETCHED_PAGE_COUNT {
                self.removed_pages.push(page);
            }
            self.change_lsns.insert(page, lsn);
        }
        if self.change_lsns.len() > MAX_TRACKED_PAGE_COUNT {
            self.change_lsns = FxHashMap::default();
            self.tracking_start = lsn;
        }
        self.latest = Snapshot { lsn, page_count, ..self.latest };
    }

    /// Caches the content that `page` has in `snapshot`.
    pub fn insert_page(&mut self, store: &PageStore, snapshot: Snapshot, page: u64, content: Page) {
        let change_lsn = self.change_lsns.get(&page).copied().unwrap_or(self.tracking_start);
        if snapshot.generation == self.latest.generation
            && (change_lsn..=self.latest.lsn).contains(&snapshot.lsn)
        {
            let entry = Entry { valid_from: change_lsn, content };
            store.entries.insert((self.latest.generation, page, None), entry);
        } else {
            let entry = Entry { valid_from: snapshot.lsn, content };
            store.entries.insert((snapshot.generation, page, Some(snapshot.lsn)), entry);
        }
    }
}

#[cfg(test)]
mod tests {
    use pagestore_client::{Operation, RecordBatchBuilder};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// Returns the records between consecutive `versions`, unless one is a shrink. They are
    /// additions, so applying one twice gives a wrong page.
    fn encode_records(versions: &[(Vec<u64>, u64)]) -> Option<RecordBatch> {
        let mut records = RecordBatchBuilder::default();
        for [(old_pages, _), (new_pages, page)] in versions.array_windows() {
            if new_pages.len() < old_pages.len() {
                return None;
            }
            let value = new_pages[*page as usize] - old_pages.get(*page as usize).unwrap_or(&0);
            records.push(*page, Operation::Add { offset: 0, value });
        }
        records.finish().pop()
    }

    /// Interleaves overlapping change sets with insertions and lookups at old snapshots.
    #[test]
    fn cached_pages_equal_the_content_at_the_snapshot() {
        let mut random = StdRng::seed_from_u64(1);
        let store = PageStore::new(1 << 20);
        let mut state = CacheState::new(&store, Lsn(0), 0, WriterEpoch::ZERO);
        // Per LSN: the pages, each as the LSN of its last write, and the page that was written.
        let mut versions: Vec<(Vec<u64>, u64)> = vec![(Vec::new(), 0)];
        let (mut snapshots, mut hit_count) = (vec![state.get_latest_snapshot()], 0);
        for lsn in 1..5000 {
            let mut pages = versions.last().unwrap().0.clone();
            pages.resize(random.random_range(6..10), 0);
            let written_page = random.random_range(0..pages.len());
            pages[written_page] = lsn;
            let page_count = pages.len() as u64;
            versions.push((pages, written_page as u64));
            if random.random_bool(0.6) {
                let after_lsn = state.latest.lsn.0.saturating_sub(random.random_range(0..2));
                let range = &versions[after_lsn as usize + 1..];
                let min_page_count = range.iter().map(|(pages, _)| pages.len() as u64).min();
                let changes = ChangeSet {
                    lsn: Lsn(lsn),
                    page_count,
                    min_page_count: min_page_count.unwrap(),
                    writer_epoch: WriterEpoch::ZERO,
                    is_diverged: false,
                    is_start_unknown: false,
                    max_rewind_lsn: Lsn::ZERO,
                    records: encode_records(&versions[after_lsn as usize..]),
                    pages: random
                        .random_bool(0.98)
                        .then(|| range.iter().map(|version| version.1).collect()),
                };
                state.apply_changes(
                    &store,
                    Snapshot { lsn: Lsn(after_lsn), ..state.latest },
                    &changes,
                );
                snapshots.push(state.get_latest_snapshot());
            }
            for _ in 0..10 {
                let index = snapshots.len().saturating_sub(random.random_range(1..5));
                let snapshot = snapshots[index];
                let pages = &versions[snapshot.lsn.0 as usize].0;
                let page = random.random_range(0..10);
                let Some(expected) = pages.get(page as usize).map(|lsn| lsn.to_le_bytes()) else {
                    continue;
                };
                let expected = [&expected[..], &[0; 504]].concat();
                match store.get_page(snapshot, page) {
                    Some(content) => {
                        assert_eq!(*content, *expected, "page {page} at {snapshot:?}");
                        hit_count += 1;
                    }
                    None => state.insert_page(&store, snapshot, page, expected.into()),
                }
            }
        }
        assert!(hit_count > 10_000, "hit_count is {hit_count}");
    }
}
