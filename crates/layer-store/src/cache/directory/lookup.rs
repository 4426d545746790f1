//! Serves a read from its entry, and stores the results of searches in entries.

use std::{
    any::Any,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use pagestore_layers::{BlockAddress, LayerHandle, LayerMap, PageVersion, compress_chunk};
use pagestore_types::Lsn;

use super::{
    PageDirectory,
    entry::{BASE_READS, BaseAddress, Entry, IMAGE_READS, LayerReference, decode_base},
    entry_memory::EntryMemory,
    leaf::{Leaf, spin_for_lock},
};

/// A read that applies this many records leaves its result in the tail.
const MIN_FOLDED_RECORD_COUNT: usize = 12;
/// A compressed page may be cached uncompressed from this read count on.
const MIN_UNCOMPRESSED_READ_COUNT: u8 = 64;
/// The CPU itself prefetches the rest of a base or a tail.
const PREFETCHED_BYTES: usize = 512;
/// A read of history needs a given chunk about once in this many reads of its page.
const READS_PER_HISTORY_CHUNK: f32 = 4.0;
const PINNED_READS_PER_HISTORY_CHUNK: f32 = 32.0;

/// The result of [`PageDirectory::look_up_page`].
pub enum Lookup {
    /// The output has the page. If that is zeros, it may be at or above the page count.
    Served,
    Miss(Miss),
}

/// What the entry of a page offers a read that it cannot serve.
#[derive(Default)]
pub struct Miss {
    pub(crate) coverage: Coverage,
    pub(crate) read_count: u8,
    is_pinned: bool,
}

#[derive(Default)]
pub(crate) enum Coverage {
    /// The read is below the range of the entry, or the entry is not available.
    #[default]
    None,
    /// The entry has the records above `start_lsn` through the LSN of the read, but not their base.
    Records { start_lsn: Lsn, base: Option<(Arc<dyn Any + Send + Sync>, BlockAddress)> },
    /// The entry starts at this LSN above that of the read, and its base is unknown.
    Later { start_lsn: Lsn, is_blank: bool },
    /// The range of the entry ends below the read, with this version if the content is cached.
    Earlier(Option<PageVersion>),
}

/// How to search for a page that the directory has missed.
pub struct SearchStart {
    /// The LSN to search at. The entry has the records from there through the LSN of the read.
    pub lsn: Lsn,
    pub version: Option<PageVersion>,
    /// Whether [`PageDirectory::store_page`] may keep the result. Otherwise only the block cache can.
    pub is_stored: bool,
}

impl Miss {
    /// `lsn` is that of the read, and must not be below the `oldest_lsn` of `map`.
    pub fn into_search(self, map: &LayerMap<impl LayerHandle>, page: u64, lsn: Lsn) -> SearchStart {
        let (lsn, version, is_stored) = match self.coverage {
            // A newer image makes the files below it obsolete.
            Coverage::Records { start_lsn, .. } => {
                (start_lsn.max(map.oldest_lsn).max(map.find_image_lsn(page, lsn)), None, true)
            }
            Coverage::Earlier(version) => {
                // An image needs a pinned page at the flushed LSN, so only a flush advances it.
                let is_flushed = version.as_ref().is_some_and(|it| it.end_lsn >= map.flushed.lsn);
                (lsn, version, !(self.is_pinned && is_flushed))
            }
            Coverage::Later { is_blank, .. } => (lsn, None, is_blank),
            Coverage::None => (lsn, None, false),
        };
        SearchStart { lsn, version, is_stored }
    }
}

/// The page from `start_lsn` through `end_lsn`, as a search has found it.
pub(crate) struct PageHistory<'a> {
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    /// The uncompressed base, unless it is zeros or has not been read.
    pub base: Option<&'a [u8]>,
    pub address: Option<(Option<&'a LayerReference>, BaseAddress)>,
    /// As a tail stores them.
    pub records: &'a [u8],
}

/// When the directory caches a base that a read has fetched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admission {
    /// The base replaces a block in the cache.
    Always,
    ByScore,
    Never,
}

pub(crate) struct BaseOutcome {
    pub is_cached: bool,
    pub read_count: u8,
}

/// An entry under its lock.
pub(super) struct LockedEntry<'a> {
    pub entry: &'a mut Entry,
    pub leaf: &'a Leaf,
    index: usize,
}

impl<'a> LockedEntry<'a> {
    /// It loads the header of the leaf, which a hit does not need.
    pub(super) fn get_memory(&self) -> EntryMemory<'a> {
        self.leaf.get_memory(self.index)
    }
}

impl PageDirectory {
    /// Passes the entry of `page` to `visit`, after extending its range to the durable `lsn` if it is
    /// current. Returns `None` if it does not exist or stays locked.
    #[inline]
    pub(super) fn visit_entry<T>(
        &self,
        page: u64,
        lsn: Lsn,
        visit: impl FnOnce(LockedEntry<'_>) -> T,
    ) -> Option<T> {
        let result = self.visit_leaf(page, |leaf, index| {
            let entry = &mut *spin_for_lock(&leaf.entries[index].0)?;
            if entry.is_current(self.get_gap_lsn(page)) {
                entry.end_lsn = entry.end_lsn.max(lsn);
            }
            entry.decay_counts(self.cache.leaves.get_tick());
            Some(visit(LockedEntry { entry, leaf, index }))
        });
        result.flatten()
    }

    /// Counts a client's read of `page`, and writes it to `output` if the entry has all that it needs.
    /// The caller must have found `lsn` durable.
    #[inline]
    pub fn look_up_page(self: &Arc<Self>, page: u64, lsn: Lsn, output: &mut [u8]) -> Lookup {
        let mut read_entry =
            || self.visit_entry(page, lsn, |it| self.read_entry(it, page, lsn, output));
        let lookup = read_entry().or_else(|| {
            self.create_leaf(page);
            read_entry()
        });
        lookup.unwrap_or_else(|| Lookup::Miss(Miss::default()))
    }

    #[inline]
    fn read_entry(
        &self,
        locked: LockedEntry<'_>,
        page: u64,
        lsn: Lsn,
        output: &mut [u8],
    ) -> Lookup {
        let entry = &mut *locked.entry;
        entry.tail.0.prefetch_content(PREFETCHED_BYTES);
        entry.base.prefetch_content(PREFETCHED_BYTES);
        let is_covered = entry.covers_lsn(lsn);
        let image_offset = entry.tail.find_image(lsn, output.len());
        let last_image = entry.tail.get_last_image(output.len());
        let is_last_image = image_offset.is_some() && image_offset == last_image.map(|it| it.start);
        let count = &mut entry.read_counts[if is_last_image { IMAGE_READS } else { BASE_READS }];
        *count = count.saturating_add(1);
        if !is_covered || (image_offset.is_none() && !entry.load_base(output)) {
            return Lookup::Miss(self.describe_miss(locked, page, lsn));
        }
        if image_offset.is_none() && entry.read_counts[BASE_READS] >= MIN_UNCOMPRESSED_READ_COUNT {
            let memory = locked.leaf.get_memory(locked.index);
            self.decompress_base(entry, output, memory);
        }
        self.apply_tail(locked, image_offset.unwrap_or(0), lsn, output);
        Lookup::Served
    }

    fn describe_miss(&self, locked: LockedEntry<'_>, page: u64, lsn: Lsn) -> Miss {
        let (entry, start_lsn) = (&*locked.entry, locked.entry.start_lsn);
        if locked.leaf.is_unused.load(Relaxed) {
            locked.leaf.is_unused.store(false, Relaxed);
        }
        let coverage = if lsn > entry.end_lsn {
            Coverage::Earlier(self.copy_version(entry, entry.end_lsn))
        } else if lsn >= start_lsn {
            let layer = entry.layer.as_ref().and_then(LayerReference::upgrade);
            let base = layer.map(|it| (it, entry.address.get_block_address(page)));
            Coverage::Records { start_lsn, base }
        } else if entry.address == BaseAddress::default() && !entry.has_content(self.page_bytes) {
            Coverage::Later { start_lsn, is_blank: entry.is_blank() }
        } else {
            Coverage::None
        };
        Miss { coverage, read_count: entry.count_reads(), is_pinned: self.is_pinned() }
    }

    /// Returns the page at the covered `lsn`, if that needs no block. `lsn` must be durable, since the entry
    /// may have only some records of the commit at its `end_lsn`.
    fn copy_version(&self, entry: &Entry, lsn: Lsn) -> Option<PageVersion> {
        let mut page = entry.has_content(self.page_bytes).then(|| vec![0; self.page_bytes])?;
        let image = entry.load_page(lsn, &mut page).then(|| Bytes::from(page))?;
        Some(PageVersion { image, start_lsn: lsn, end_lsn: lsn })
    }

    /// Replaces a compressed base by `page`, if the time to decompress it is worth more than the memory.
    fn decompress_base(&self, entry: &mut Entry, page: &[u8], memory: EntryMemory<'_>) {
        if (1..page.len()).contains(&entry.base.len())
            && self.admit_copy(entry.read_counts[BASE_READS], page.len())
            && let Some(buffer) = memory.copy_to_buffer(page)
        {
            memory.replace_buffer(&mut entry.base, buffer);
        }
    }

    /// Applies the records from `offset` through `lsn`. After many, it leaves the result for later reads.
    #[inline]
    fn apply_tail(&self, locked: LockedEntry<'_>, offset: usize, lsn: Lsn, output: &mut [u8]) {
        let applied = locked.entry.tail.apply_records(offset, lsn, output);
        if let Some((MIN_FOLDED_RECORD_COUNT.., last_lsn)) = applied {
            let (memory, entry) = (locked.get_memory(), locked.entry);
            let had_image = entry.tail.get_last_image(output.len()).is_some();
            if (entry.tail.is_folded() || self.admit_copy(entry.count_reads(), output.len()))
                && entry.tail.fold_records(last_lsn, output, memory)
            {
                entry.move_reads_to_image(had_image);
            }
        }
    }

    /// Returns the expected reads per second of a chunk that a search has fetched for a page with
    /// `read_count`, if the directory does not keep the result.
    pub(crate) fn estimate_chunk_rate(&self, read_count: u8, is_history: bool) -> f32 {
        let divisor = match (is_history, self.is_pinned()) {
            (false, _) => 1.0,
            (true, false) => READS_PER_HISTORY_CHUNK,
            (true, true) => PINNED_READS_PER_HISTORY_CHUNK,
        };
        self.create_valuation().estimate_reads_per_s(read_count.max(1)) / divisor
    }

    /// `output` is the result of a search at `search_lsn`. Stores it if it has a `start_lsn`, since which it
    /// has not changed. Then advances it to `lsn`, and returns whether the entry still had the records for that.
    pub fn store_page(
        &self,
        page: u64,
        (start_lsn, search_lsn): (Option<Lsn>, Lsn),
        lsn: Lsn,
        output: &mut [u8],
    ) -> bool {
        let is_advanced = self.visit_entry(page, lsn, |mut locked| {
            if let Some(start_lsn) = start_lsn {
                let (end_lsn, base) = (search_lsn, Some(&*output));
                let history = PageHistory { start_lsn, end_lsn, base, address: None, records: &[] };
                self.store_history(&mut locked, history);
            }
            Self::advance_page(locked.entry, search_lsn, lsn, output)
        });
        search_lsn == lsn || is_advanced == Some(true)
    }

    /// Stores `history` like [`Self::store_page`]. Returns whether `output` has been advanced to `lsn`, and
    /// whether the base is cached.
    pub(crate) fn restore_page(
        &self,
        page: u64,
        history: PageHistory<'_>,
        lsn: Lsn,
        output: &mut [u8],
    ) -> (bool, bool) {
        let search_lsn = history.end_lsn;
        let outcome = self.visit_entry(page, lsn, |mut locked| {
            self.store_history(&mut locked, history);
            (
                Self::advance_page(locked.entry, search_lsn, lsn, output),
                !locked.entry.base.is_empty(),
            )
        });
        let (is_advanced, has_base) = outcome.unwrap_or_default();
        (is_advanced || search_lsn == lsn, has_base)
    }

    /// Records that the image of a chunk is `page` from `start_lsn` through `end_lsn`. Returns whether that
    /// is then the base of a read at `lsn`.
    pub(crate) fn store_address(
        &self,
        (page, lsn): (u64, Lsn),
        (start_lsn, end_lsn): (Lsn, Lsn),
        (layer, block): (&LayerReference, BlockAddress),
    ) -> bool {
        let Some(address) = BaseAddress::new(block).map(|it| (Some(layer), it)) else {
            return false;
        };
        let history =
            PageHistory { start_lsn, end_lsn, base: None, address: Some(address), records: &[] };
        let is_base = self.visit_entry(page, lsn, |mut locked| {
            self.store_history(&mut locked, history);
            locked.entry.covers_lsn(lsn) && locked.entry.has_address(layer, block)
        });
        is_base == Some(true)
    }

    /// Writes `page` as of `lsn` to `output`, given the verified `content` of its base, which is compressed
    /// exactly if it is shorter. Returns `None` if the entry no longer has that base.
    #[inline]
    pub(crate) fn complete_base(
        &self,
        (page, lsn): (u64, Lsn),
        (layer, block): (&LayerReference, BlockAddress),
        (content, admission): (&[u8], Admission),
        output: &mut [u8],
    ) -> Option<BaseOutcome> {
        decode_base(content, output).then_some(())?;
        self.visit_entry(page, lsn, |locked| {
            let (memory, entry) = (locked.get_memory(), &mut *locked.entry);
            (entry.covers_lsn(lsn) && entry.has_address(layer, block)).then_some(())?;
            let read_count = entry.read_counts[BASE_READS];
            let content = if self.compresses_pages { content } else { &*output };
            let is_admitted = match admission {
                Admission::Always => true,
                Admission::ByScore => self.is_page_worth_caching(read_count, content.len()),
                Admission::Never => false,
            };
            let is_cached =
                !entry.base.is_empty() || (is_admitted && self.store_base(entry, content, memory));
            self.apply_tail(locked, 0, lsn, output);
            Some(BaseOutcome { is_cached, read_count })
        })?
    }

    /// Advances `output` from `search_lsn` to `lsn`, if `entry` covers both.
    fn advance_page(entry: &Entry, search_lsn: Lsn, lsn: Lsn, output: &mut [u8]) -> bool {
        let is_covered = entry.covers_lsn(search_lsn) && entry.covers_lsn(lsn);
        if is_covered && search_lsn < lsn {
            entry.tail.apply_records(entry.tail.count_bytes_through(search_lsn), lsn, output);
        }
        is_covered
    }

    /// Joins `history` with the entry, or replaces an entry that is older or blank.
    fn store_history(&self, locked: &mut LockedEntry<'_>, history: PageHistory<'_>) {
        let (memory, entry, leaf) = (locked.get_memory(), &mut *locked.entry, locked.leaf);
        let PageHistory { start_lsn, end_lsn, base, address, records } = history;
        let had_content = entry.has_content(self.page_bytes);
        if end_lsn > entry.end_lsn {
            let is_unchanged = records.is_empty() && start_lsn <= entry.end_lsn;
            entry.is_open = end_lsn.0 >= leaf.missed_lsn.load(Relaxed);
            if is_unchanged && had_content {
                return entry.end_lsn = end_lsn;
            }
            entry.reset_to(end_lsn, memory);
        } else if end_lsn < entry.start_lsn {
            if !entry.is_blank() {
                return;
            }
            leaf.missed_lsn.fetch_max(entry.end_lsn.0, Relaxed);
            entry.reset_to(end_lsn, memory);
            entry.is_open = false;
        }
        let replaced_bytes = entry.tail.count_bytes_through(end_lsn);
        if replaced_bytes > 0 || !records.is_empty() {
            if !(self.cache.make_room(records.len())
                && entry.tail.replace_records(0..replaced_bytes, records, memory))
            {
                return;
            }
            entry.forget_base(memory);
            entry.start_lsn = start_lsn;
        }
        entry.start_lsn = entry.start_lsn.min(start_lsn);
        if let Some((layer, address)) = address {
            entry.set_address(layer, address);
        }
        if let Some(page) = base.filter(|_| entry.base.is_empty()) {
            self.store_plain_base(entry, page, had_content, memory);
        }
    }

    /// Caches the uncompressed `page` as the base, if it is worth that or `replaces_content`.
    fn store_plain_base(
        &self,
        entry: &mut Entry,
        page: &[u8],
        replaces_content: bool,
        memory: EntryMemory<'_>,
    ) {
        if pagestore_layers::has_only_zeros(page) {
            return entry.set_address(None, BaseAddress::ZEROS);
        }
        let read_count = entry.read_counts[BASE_READS];
        if replaces_content || self.is_page_worth_caching(read_count, page.len()) {
            let compresses = self.compresses_pages
                && !self.is_pinned()
                && read_count < MIN_UNCOMPRESSED_READ_COUNT;
            let mut buffer = Vec::new();
            let stored = compresses.then(|| compress_chunk(page, &mut buffer)).flatten();
            self.store_base(entry, stored.unwrap_or(page), memory);
        }
    }

    /// `content` must be as [`decode_base`] needs it. Returns whether there was memory.
    pub(super) fn store_base(
        &self,
        entry: &mut Entry,
        content: &[u8],
        memory: EntryMemory<'_>,
    ) -> bool {
        let buffer = self.cache.make_room(content.len()).then(|| memory.copy_to_buffer(content));
        match buffer.flatten() {
            Some(buffer) => memory.replace_buffer(&mut entry.base, buffer),
            // A victim frees an extent, which may be of the size that a later page needs.
            None => _ = self.cache.evict_next(),
        }
        !entry.base.is_empty()
    }

    /// Returns the page at the durable `lsn`, or else an earlier version, if that needs no block.
    pub fn find_version(&self, page: u64, lsn: Lsn) -> Option<PageVersion> {
        let version = self.visit_entry(page, lsn, |LockedEntry { entry, .. }| {
            (entry.start_lsn <= lsn).then(|| self.copy_version(entry, lsn.min(entry.end_lsn)))?
        });
        version.flatten()
    }

    /// Returns whether reads of `page` at and after `end_lsn` need no chunk of a file with these LSNs.
    pub(crate) fn replaces_chunks(&self, page: u64, (start_lsn, end_lsn): (Lsn, Lsn)) -> bool {
        let is_replaced = self.visit_entry(page, Lsn::ZERO, |LockedEntry { entry, .. }| {
            let has_records = start_lsn < end_lsn && entry.start_lsn <= start_lsn;
            (entry.end_lsn >= end_lsn || entry.is_current(self.get_gap_lsn(page)))
                && (has_records || entry.has_content(self.page_bytes))
        });
        is_replaced == Some(true)
    }
}
