//! The in-memory layer: recent commits, as they arrived, with an index by page.
//!
//! Invariants:
//! - Content is only appended, in LSN order, by one writer. An index into a page's records stays
//!   valid after the lock is released.
//! - A commit may be partly indexed while the lock is free. Readers never notice, because they read
//!   at or below the durable LSN, which is published after [`MemoryLayer::append`] returns.
//! - A replayed image is the state of its page after a fixed number of its records, so any reader
//!   may add it. There is at most one per `image_interval` records.
//! - [`MemoryLayer::get_frozen_content`] is called only after the last append.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use pagestore_arena::prefetch_value;
use pagestore_manifest::LayerId;
use pagestore_types::{
    Commit, CommitInfo, Lsn, Operation, PageSize, Record, RecordBatch, Timestamp,
};
use parking_lot::{RwLock, RwLockReadGuard};

use crate::{
    CommitTable, PageHashState, RecordLocation, Shrink,
    record_index::{CACHE_LINE_BYTES, MAX_BATCH_COUNT, RecordIndex, RecordReference},
    shrink_list::ShrinkList,
};

/// Estimates of the index memory, allowing for the unused capacity of growing collections.
const BYTES_PER_RECORD: u64 = 32;
/// The most index memory per record: that of a page with one record, or of a list that has just grown.
const MAX_BYTES_PER_RECORD: u64 = 96;
/// The index of a layer with fewer records is too small to be worth measuring.
const MIN_ESTIMATED_RECORD_COUNT: u64 = 512;
const BYTES_PER_COMMIT: u64 = 160;
/// Records are indexed and loaded this many at a time, so that their CPU cache misses overlap.
const GROUP_LENGTH: usize = 32;
/// A larger batch has been split so that it fills its extent.
const MAX_PADDED_BATCH_BYTES: usize = 32 << 10;

/// Returns what the allocator adds to the batches of `commit`. It has four sizes between two powers of
/// two, so the image of one page with its header takes a quarter more than the page.
fn count_padding_bytes(commit: &Commit) -> u64 {
    let lengths = commit.batches.iter().map(|batch| batch.0.len());
    let compute_padding =
        |length: usize| length.next_multiple_of((length.next_power_of_two() / 8).max(1)) - length;
    lengths.filter(|&length| length <= MAX_PADDED_BATCH_BYTES).map(compute_padding).sum::<usize>()
        as u64
}
/// Replayed images take at most this much of [`BYTES_PER_RECORD`].
const IMAGE_BYTES_PER_RECORD: usize = 8;
const MIN_IMAGE_INTERVAL: usize = 256;

/// The result of [`MemoryLayer::append`].
#[derive(Debug)]
pub struct AppendOutcome {
    /// [`MemoryContent::get_memory_bytes`], which is what the layer is charged.
    pub memory_bytes: u64,
    /// The growth of `memory_bytes`.
    pub added_memory_bytes: u64,
    /// The part of `memory_bytes` that the allocator adds. It does not make a flush due.
    pub padding_bytes: u64,
    /// The pages that are due for a replayed image, in order. Reading them makes it.
    pub long_pages: Vec<u64>,
}

#[derive(Debug)]
pub struct MemoryContent {
    batches: Vec<(Lsn, Bytes)>,
    index: RecordIndex,
    pub(crate) table: CommitTable,
    pub(crate) shrinks: ShrinkList,
    pub(crate) min_page_count: u64,
    byte_count: u64,
    /// The sum of [`count_padding_bytes`] over the commits.
    padding_bytes: u64,
    record_count: u64,
    memory_bytes: u64,
}

impl MemoryContent {
    pub fn get_commit_table(&self) -> &CommitTable {
        &self.table
    }

    pub fn get_last_commit(&self) -> CommitInfo {
        *self.table.commits.last().expect("the table starts with the preceding commit")
    }

    /// Returns the sum of [`MemoryLayer::estimate_bytes`] over the commits.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Returns the estimated size, or the real one if the index has outgrown its estimate.
    pub fn get_memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// Returns the pages that have records, in no particular order.
    pub fn iter_pages(&self) -> impl ExactSizeIterator<Item = u64> {
        self.index.iter_pages()
    }

    pub fn iter_records(&self, page: u64) -> impl Iterator<Item = (Lsn, Operation<'_>)> {
        let groups =
            self.get_records(page).chunks(GROUP_LENGTH).inspect(|group| self.load_records(group));
        groups.flatten().map(|record| (record.lsn, self.get_operation(record)))
    }

    pub(crate) fn iter_lists(&self) -> impl Iterator<Item = (u64, &[RecordReference])> {
        self.index.iter_lists()
    }

    /// Returns each batch of records above `lsn`, with the LSN of its commit.
    pub(crate) fn list_batches_after(&self, lsn: Lsn) -> &[(Lsn, Bytes)] {
        &self.batches[self.batches.partition_point(|(batch_lsn, _)| *batch_lsn <= lsn)..]
    }

    /// Returns the commits above `lsn` with their times, until they have `max_bytes`.
    pub fn list_commits(&self, lsn: Lsn, max_bytes: u64) -> Vec<(Commit, Timestamp)> {
        let table = &self.table.commits;
        let start = table.partition_point(|commit| commit.lsn <= lsn).saturating_sub(1);
        let (mut commits, mut byte_count) = (Vec::new(), 0);
        for [previous, info] in table[start..].array_windows() {
            let batches = self.list_batches_after(previous.lsn).iter();
            let batches = batches.take_while(|(lsn, _)| *lsn == info.lsn);
            let batches = batches.map(|(_, batch)| RecordBatch(batch.clone())).collect();
            let &CommitInfo { lsn, time, page_count } = info;
            let commit = Commit { previous_lsn: previous.lsn, lsn, page_count, batches };
            byte_count += MemoryLayer::estimate_bytes(&commit, 0);
            commits.push((commit, time));
            if byte_count >= max_bytes {
                break;
            }
        }
        commits
    }

    /// Returns the page of each record above `lsn`.
    pub(crate) fn iter_pages_changed_after(&self, lsn: Lsn) -> impl Iterator<Item = u64> {
        self.list_batches_after(lsn).iter().flat_map(|(_, batch)| {
            let mut input = &batch[..];
            std::iter::from_fn(move || Record::decode(&mut input).ok().map(|record| record.page))
        })
    }

    #[inline]
    pub(crate) fn get_records(&self, page: u64) -> &[RecordReference] {
        self.index.get_records(page)
    }

    #[inline]
    pub(crate) fn get_operation(&self, record: &RecordReference) -> Operation<'_> {
        let mut input = self.get_encoded_record(record);
        Record::decode(&mut input).expect("ingest validated the record").operation
    }

    /// Prefetches `records`, which lie far apart. Their misses overlap here,
    /// whereas replay would wait for each in turn, since it branches on what it decodes.
    #[inline]
    pub(crate) fn load_records(&self, records: &[RecordReference]) {
        records.iter().for_each(|record| self.prefetch_record(record));
    }

    #[inline]
    pub(crate) fn prefetch_record(&self, record: &RecordReference) {
        let start = self.get_encoded_record(record).as_ptr();
        for line_index in 0..record.count_cache_lines() {
            prefetch_value(start.wrapping_add(line_index * CACHE_LINE_BYTES));
        }
    }

    #[inline]
    fn get_encoded_record(&self, record: &RecordReference) -> &[u8] {
        &self.batches[record.get_batch_index()].1[record.get_offset()..]
    }

    pub(crate) fn get_image(&self, record: &RecordReference, page_size: PageSize) -> Option<Bytes> {
        let image = self.get_operation(record).as_image(page_size)?;
        Some(self.batches[record.get_batch_index()].1.slice_ref(image))
    }

    fn index_batch(
        &mut self,
        lsn: Lsn,
        batch: &Bytes,
        mut locations: impl Iterator<Item = RecordLocation>,
        page_size: PageSize,
        long_pages: &mut Vec<u64>,
    ) -> u64 {
        assert!(
            self.batches.len() < MAX_BATCH_COUNT,
            "a layer has under {MAX_BATCH_COUNT} batches"
        );
        let batch_index = self.batches.len() as u32;
        assert!(batch.len() < 1 << 31, "a batch is smaller than 2 GiB");
        self.batches.push((lsn, batch.clone()));
        let (mut group, mut record_count) = ([(0, RecordReference::default()); GROUP_LENGTH], 0);
        loop {
            let mut length = 0;
            for location in locations.by_ref().take(GROUP_LENGTH) {
                let record =
                    RecordReference::new(lsn, batch_index, location.offset, location.is_image);
                group[length] = (location.page, record.with_length(location.length));
                length += 1;
            }
            self.index.push_records(&group[..length], get_image_interval(page_size), long_pages);
            record_count += length as u64;
            if length < GROUP_LENGTH {
                return record_count;
            }
        }
    }
}

/// Returns the number of records of a page between its replayed images, a power of two.
#[inline]
fn get_image_interval(page_size: PageSize) -> usize {
    (page_size.as_usize() / IMAGE_BYTES_PER_RECORD).max(MIN_IMAGE_INTERVAL)
}

/// The commits above `start_lsn`. It is open while ingest appends to it, and frozen afterwards.
#[derive(Debug)]
pub struct MemoryLayer {
    pub id: LayerId,
    pub start_lsn: Lsn,
    page_size: PageSize,
    content: RwLock<Arc<MemoryContent>>,
    /// By page and the count of its records that are applied. They bound the replay of a long list,
    /// which cached bases cannot: those exist only after a read, and may be evicted.
    replayed_images: RwLock<BTreeMap<(u64, usize), Bytes>>,
}

impl MemoryLayer {
    /// The most memory per byte of encoded records, the shortest of which has 4 bytes.
    pub const MAX_EXPANSION: u64 = 1 + MAX_BYTES_PER_RECORD / 4;

    pub fn new(
        id: LayerId,
        page_size: PageSize,
        previous_commit: CommitInfo,
        hash_state: &PageHashState,
    ) -> Self {
        let content = MemoryContent {
            batches: Vec::new(),
            index: RecordIndex::new(hash_state),
            table: CommitTable { commits: vec![previous_commit], max_durability_delay_us: 0 },
            shrinks: ShrinkList::default(),
            min_page_count: previous_commit.page_count,
            byte_count: 0,
            padding_bytes: 0,
            record_count: 0,
            memory_bytes: 0,
        };
        let content = RwLock::new(Arc::new(content));
        Self {
            id,
            start_lsn: previous_commit.lsn,
            page_size,
            content,
            replayed_images: RwLock::default(),
        }
    }

    /// Returns the memory that `commit` will occupy in a layer.
    pub fn estimate_bytes(commit: &Commit, record_count: u64) -> u64 {
        commit.get_byte_count() as u64 + record_count * BYTES_PER_RECORD + BYTES_PER_COMMIT
    }

    /// Returns the most memory that `commit` can occupy in a layer, whatever pages it changes.
    pub fn estimate_max_bytes(commit: &Commit, record_count: u64) -> u64 {
        commit.get_byte_count() as u64
            + count_padding_bytes(commit)
            + record_count * MAX_BYTES_PER_RECORD
            + BYTES_PER_COMMIT
    }

    /// Adds a validated commit that was admitted at `time` and becomes the durable LSN at
    /// `durable_time`.
    pub fn append(
        &self,
        commit: &Commit,
        time: Timestamp,
        durable_time: Timestamp,
    ) -> AppendOutcome {
        self.append_located(commit, None, time, durable_time)
    }

    /// Like [`Self::append`]. With the `locations` of a [`PreparedCommit`](crate::PreparedCommit), it
    /// reads no record.
    pub fn append_located(
        &self,
        commit: &Commit,
        locations: Option<&[RecordLocation]>,
        time: Timestamp,
        durable_time: Timestamp,
    ) -> AppendOutcome {
        let (mut long_pages, mut record_count) = (Vec::new(), 0);
        let mut groups = locations.unwrap_or_default().chunk_by(|_, next| next.offset > 0);
        for batch in &commit.batches {
            record_count += match groups.next().map(|group| group.iter().copied()) {
                Some(group) => self.update(|content| {
                    content.index_batch(
                        commit.lsn,
                        &batch.0,
                        group,
                        self.page_size,
                        &mut long_pages,
                    )
                }),
                None => self.index_batch(commit.lsn, batch, &mut long_pages),
            };
        }
        self.complete_commit(commit, (time, durable_time), record_count, long_pages)
    }

    /// Like [`Self::append`], but awaits `pause` after each batch of records.
    pub async fn append_in_slices<F: Future>(
        &self,
        commit: &Commit,
        time: Timestamp,
        durable_time: Timestamp,
        pause: impl Fn() -> F,
    ) -> AppendOutcome {
        let (mut long_pages, mut record_count) = (Vec::new(), 0);
        for batch in &commit.batches {
            record_count += self.index_batch(commit.lsn, batch, &mut long_pages);
            pause().await;
        }
        self.complete_commit(commit, (time, durable_time), record_count, long_pages)
    }

    /// The lock is taken per batch, so that a large commit does not block reads.
    fn index_batch(&self, lsn: Lsn, batch: &RecordBatch, long_pages: &mut Vec<u64>) -> u64 {
        let locations = RecordLocation::iter_batch(&batch.0, self.page_size);
        self.update(|content| {
            content.index_batch(lsn, &batch.0, locations, self.page_size, long_pages)
        })
    }

    fn complete_commit(
        &self,
        commit: &Commit,
        (time, durable_time): (Timestamp, Timestamp),
        record_count: u64,
        mut long_pages: Vec<u64>,
    ) -> AppendOutcome {
        let &Commit { previous_lsn, lsn, page_count, .. } = commit;
        let (memory_bytes, added_memory_bytes, padding_bytes) = self.update(|content| {
            let previous_commit = content.get_last_commit();
            assert_eq!(previous_commit.lsn, previous_lsn, "commits must form a chain");
            if page_count < previous_commit.page_count {
                content.shrinks.push(Shrink { lsn, page_count });
                content.min_page_count = content.min_page_count.min(page_count);
            }
            content.table.commits.push(CommitInfo { lsn, time, page_count });
            let max_delay_us = &mut content.table.max_durability_delay_us;
            *max_delay_us = durable_time.0.saturating_sub(time.0).max(*max_delay_us);
            content.byte_count += Self::estimate_bytes(commit, record_count);
            content.record_count += record_count;
            let excess_bytes = (content.index.get_byte_count() as u64).saturating_sub(
                content.record_count.max(MIN_ESTIMATED_RECORD_COUNT) * BYTES_PER_RECORD,
            );
            let (padding_bytes, unpadded_bytes) =
                (count_padding_bytes(commit), content.memory_bytes - content.padding_bytes);
            let added_memory_bytes =
                (content.byte_count + excess_bytes).saturating_sub(unpadded_bytes) + padding_bytes;
            content.padding_bytes += padding_bytes;
            content.memory_bytes += added_memory_bytes;
            (content.memory_bytes, added_memory_bytes, content.padding_bytes)
        });
        long_pages.sort_unstable();
        long_pages.dedup();
        AppendOutcome { memory_bytes, added_memory_bytes, padding_bytes, long_pages }
    }

    /// Returns whether a page can have a replayed image after `position` of its records.
    #[inline]
    pub(crate) fn is_image_position(&self, position: usize) -> bool {
        position & (get_image_interval(self.page_size) - 1) == 0
    }

    #[inline]
    pub(crate) fn get_image_interval(&self) -> usize {
        get_image_interval(self.page_size)
    }

    /// Returns the highest position through `end` at which `page` has a replayed image, or 0.
    pub(crate) fn find_last_image_position(&self, page: u64, end: usize) -> usize {
        let images = self.replayed_images.read();
        images.range((page, 0)..=(page, end)).next_back().map_or(0, |(&(_, position), _)| position)
    }

    /// Does not wait for the lock, since a miss only lengthens one replay.
    pub(crate) fn get_replayed_image(&self, page: u64, position: usize) -> Option<Bytes> {
        self.replayed_images.try_read()?.get(&(page, position)).cloned()
    }

    pub(crate) fn insert_replayed_image(&self, page: u64, position: usize, image: &[u8]) {
        let image = Bytes::copy_from_slice(image);
        self.replayed_images.write().insert((page, position), image);
    }

    fn update<T>(&self, change: impl FnOnce(&mut MemoryContent) -> T) -> T {
        change(
            Arc::get_mut(&mut self.content.write()).expect("a frozen layer is never appended to"),
        )
    }

    /// Locks the content against appends. The guard must not be held for long.
    #[inline]
    pub fn lock_content(&self) -> RwLockReadGuard<'_, Arc<MemoryContent>> {
        self.content.read()
    }

    /// Returns the content of a frozen layer, for use without the lock.
    pub fn get_frozen_content(&self) -> Arc<MemoryContent> {
        self.content.read().clone()
    }
}
