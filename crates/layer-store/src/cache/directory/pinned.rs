//! Keeps the pages of a busy database in the directory, as of its last flush.
//!
//! Such a database overwrites its pages more often than every few seconds, so tails would cost more than
//! they save. Its pages are *pinned* instead: they are uncompressed, valued highly, and changed in place by
//! each flush, which has their records sorted. Neither a read of the latest pages nor an image then needs the disk.
//!
//! Invariant: a flush applies its records only to a page that has all earlier ones, and first copies a page
//! that an image still needs.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use pagestore_arena::ArenaBuffer;
use pagestore_layers::{PageMap, PageVersion};
use pagestore_platform::yield_after_time_slice;
use pagestore_types::{CommitInfo, Lsn, Operation, PageSize};
use parking_lot::Mutex;

use super::{
    PageDirectory,
    entry::{BaseAddress, Entry},
    leaf::{EntryLock, LEAF_LENGTH},
    lookup::LockedEntry,
    tail::{MAX_WORK, compute_work},
};
use crate::cache::EntryStore;

/// A copy of a page that is charged to the cache.
struct RetainedPage(ArenaBuffer, Arc<EntryStore>);

impl AsRef<[u8]> for RetainedPage {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for RetainedPage {
    fn drop(&mut self) {
        self.1.release_directory(self.0.len());
    }
}

/// The pages that images have yet to read, each with its version at their LSN once a flush has changed it.
pub struct RetainedVersions(Mutex<PageMap<(Lsn, Option<PageVersion>)>>);

impl RetainedVersions {
    pub fn contains_page(&self, page: u64) -> bool {
        self.0.lock().contains_key(&page)
    }

    /// Ends the retention of `page`. Call it after [`PageDirectory::find_version`], whose result it replaces.
    pub fn take_version(&self, page: u64) -> Option<PageVersion> {
        self.0.lock().remove(&page)?.1
    }

    fn retain_page(&self, page: u64, entry: &Entry, cache: &Arc<EntryStore>) {
        if let Some((lsn, version @ None)) = self.0.lock().get_mut(&page)
            && entry.covers_lsn(*lsn)
            && cache.make_room(entry.base.len())
            && let Some(mut buffer) = cache.arena.allocate_cached(entry.base.len(), 0)
        {
            buffer.copy_from_slice(&entry.base);
            cache.charge_directory(buffer.len());
            let image = Bytes::from_owner(RetainedPage(buffer, cache.clone()));
            *version = Some(PageVersion { image, start_lsn: *lsn, end_lsn: *lsn });
        }
    }
}

/// Returns whether the page is the same throughout the range of `entry`, and needs no decoding.
fn is_plain(entry: &Entry, page_bytes: usize) -> bool {
    entry.tail.is_empty() && (entry.base.len() == page_bytes || entry.address == BaseAddress::ZEROS)
}

impl PageDirectory {
    #[inline]
    pub fn is_pinned(&self) -> bool {
        self.pinned_reads_per_s.get() > 0.0
    }

    /// Pins the pages if each saves the images `reads_per_s` disk reads. Zero ends that.
    pub(crate) fn set_pinned_rate(&self, reads_per_s: f32) {
        self.pinned_reads_per_s.set(if self.is_enabled { reads_per_s } else { 0.0 });
    }

    /// Returns whether the next flush above `flushed_lsn` could not advance `page`, and that is worth its memory.
    pub fn needs_pinned_page(self: &Arc<Self>, page: u64, flushed_lsn: Lsn) -> bool {
        let check_entry = || {
            self.visit_entry(page, flushed_lsn, |LockedEntry { entry, .. }| {
                !(is_plain(entry, self.page_bytes) && entry.end_lsn >= flushed_lsn)
                    && self.is_page_worth_caching(entry.count_reads(), self.page_bytes)
            })
        };
        let is_needed = check_entry().or_else(|| {
            self.create_leaf(page);
            check_entry()
        });
        is_needed == Some(true)
    }

    /// Stores `content` as `page` from `start_lsn` through the durable `lsn`, unless the entry is newer.
    pub fn pin_page(&self, page: u64, (start_lsn, lsn): (Lsn, Lsn), content: &[u8]) {
        self.visit_entry(page, Lsn::ZERO, |locked| {
            let (memory, entry) = (locked.get_memory(), locked.entry);
            if entry.end_lsn <= lsn {
                entry.reset_to(lsn, memory);
                entry.start_lsn = start_lsn;
                match pagestore_layers::has_only_zeros(content) {
                    true => entry.set_address(None, BaseAddress::ZEROS),
                    false => _ = self.store_base(entry, content, memory),
                }
            }
        });
    }

    /// Makes later flushes keep each page at its LSN until the result is dropped. No flush may be running.
    pub fn retain_versions(
        &self,
        pages: impl Iterator<Item = (u64, Lsn)>,
    ) -> Arc<RetainedVersions> {
        let mut versions = self.hash_state.create_map();
        versions.extend(pages.filter_map(|(page, lsn)| {
            let is_cached = self.visit_entry(page, Lsn::ZERO, |LockedEntry { entry, .. }| {
                entry.covers_lsn(lsn) && entry.has_content(self.page_bytes)
            });
            is_cached?.then_some((page, (lsn, None)))
        }));
        let versions = Arc::new(RetainedVersions(Mutex::new(versions)));
        self.writer.lock().retained_versions = Arc::downgrade(&versions);
        versions
    }
}

/// Advances the pinned pages over the records of one flush.
pub(crate) struct VersionUpdater<'a> {
    directory: &'a Arc<PageDirectory>,
    page_size: PageSize,
    start_lsn: Lsn,
    end_lsn: Lsn,
    /// No shrink of the run drops a page below this one.
    first_dropped_page: u64,
    retained_versions: Weak<RetainedVersions>,
    /// The records of the current page from its last image on, unless their `work` is too much.
    records: Vec<(Lsn, Operation<'a>)>,
    work: u32,
}

impl<'a> VersionUpdater<'a> {
    /// `commits` are those of the run, preceded by the one at which it starts. Returns `None` unless the
    /// pages are pinned.
    pub fn new(
        directory: &'a Arc<PageDirectory>,
        page_size: PageSize,
        commits: &[CommitInfo],
    ) -> Option<Self> {
        let shrinks = commits.array_windows().filter(|[a, b]| b.page_count < a.page_count);
        let (first, last) =
            commits.first().zip(commits.last()).filter(|_| directory.is_pinned())?;
        Some(Self {
            directory,
            page_size,
            start_lsn: first.lsn,
            end_lsn: last.lsn,
            first_dropped_page: shrinks.map(|[_, it]| it.page_count).min().unwrap_or(u64::MAX),
            retained_versions: directory.writer.lock().retained_versions.clone(),
            records: Vec::new(),
            work: 0,
        })
    }

    /// Extends the range of each page that the run does not change. `changed_pages` must be sorted.
    pub async fn advance_unchanged_pages(&self, changed_pages: &[u64]) {
        for table in self.directory.iter_table_slots().filter_map(|slot| slot.load_full()) {
            for leaf in table.iter_leaves() {
                let pages = (leaf.index * LEAF_LENGTH as u64)..self.first_dropped_page;
                let mut changed_pages =
                    &changed_pages[changed_pages.partition_point(|&it| it < pages.start)..];
                for (page, EntryLock(entry)) in pages.zip(&leaf.entries) {
                    if changed_pages.first() == Some(&page) {
                        changed_pages = &changed_pages[1..];
                    } else if let mut entry = entry.lock()
                        && entry.end_lsn >= self.start_lsn
                    {
                        entry.end_lsn = entry.end_lsn.max(self.end_lsn);
                    }
                }
                yield_after_time_slice().await;
            }
        }
    }

    /// Adds the next record of the current page.
    #[inline]
    pub fn push_record(&mut self, lsn: Lsn, operation: Operation<'a>) {
        if operation.as_image(self.page_size).is_some() {
            self.records.clear();
            self.work = 0;
        }
        self.work = self.work.saturating_add(compute_work(operation, self.page_size.as_usize()));
        if self.work <= MAX_WORK {
            self.records.push((lsn, operation));
        }
    }

    /// Starts to load what [`Self::end_page`] will change.
    #[inline]
    pub fn prefetch_page(&self, page: u64) {
        self.directory.prefetch_entry(page);
    }

    /// Applies the records since the last call, which must be all those of `page`.
    pub fn end_page(&mut self, page: u64) {
        let first_record = self.records.first();
        let has_image = first_record.is_some_and(|(_, it)| it.as_image(self.page_size).is_some());
        if self.work <= MAX_WORK && page < self.first_dropped_page {
            self.directory
                .visit_entry(page, Lsn::ZERO, |it| self.update_entry(it, page, has_image));
        }
        self.records.clear();
        self.work = 0;
    }

    fn update_entry(&self, locked: LockedEntry<'_>, page: u64, has_image: bool) {
        let (memory, entry, directory) = (locked.get_memory(), locked.entry, self.directory);
        let page_bytes = directory.page_bytes;
        let starts_at_image = has_image && self.records[0].0 > entry.end_lsn;
        let is_continuous = is_plain(entry, page_bytes) && entry.end_lsn >= self.start_lsn;
        if entry.end_lsn >= self.end_lsn || !(is_continuous || starts_at_image) {
            return;
        }
        let records = &self.records[self.records.partition_point(|it| it.0 <= entry.end_lsn)..];
        let Some(&(last_lsn, _)) = records.last() else { return entry.end_lsn = self.end_lsn };
        if entry.base.len() == page_bytes && entry.tail.is_empty() {
            if let Some(versions) = self.retained_versions.upgrade() {
                versions.retain_page(page, entry, &directory.cache);
            }
            entry.set_address(None, BaseAddress::default());
        } else {
            let is_admitted = directory.is_page_worth_caching(entry.count_reads(), page_bytes)
                && directory.cache.make_room(page_bytes);
            let buffer = is_admitted.then(|| memory.allocate_buffer(page_bytes)).flatten();
            let Some(mut buffer) = buffer else { return };
            buffer.fill(0);
            entry.reset_to(self.end_lsn, memory);
            entry.base = buffer;
        }
        records.iter().for_each(|(_, operation)| operation.apply(&mut entry.base));
        (entry.start_lsn, entry.end_lsn) = (last_lsn, self.end_lsn);
    }
}
