//! Passes durable commits to the entries of their pages.
//!
//! The more a database writes in proportion to its reads, the less the applier does for a commit:
//! it appends the records to the tails, only ends the ranges of the changed pages, or raises the gap LSN.

use std::sync::{Weak, atomic::Ordering::Relaxed};

use pagestore_types::{Commit, Lsn, Operation, PageSize, varint::read_varint};

use super::{PageDirectory, RetainedVersions, tail::TailRecord};

/// Each second, the tails of a database get this much, and [`APPENDED_BYTES_PER_READ`] for each read.
const MIN_APPENDED_BYTES_PER_S: u64 = 2 << 20;
/// Appending this much takes less time than the search that it saves a read.
const APPENDED_BYTES_PER_READ: f32 = 1024.0;
/// The entries of this many records are loaded at once.
const PREFETCHED_RECORD_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct WriterState {
    /// The entries and the gap LSNs have all commits through this LSN. `None` while the directory is closed.
    pub applied_lsn: Option<Lsn>,
    /// Whether a leaf has been created since the last removal of all.
    pub has_leaves: bool,
    pub retained_versions: Weak<RetainedVersions>,
    /// The clock in seconds, and the record bytes of that second and of the one before.
    second: u32,
    byte_counts: [u64; 2],
}

impl WriterState {
    /// Adds `byte_count`, and returns the higher byte count of the last two seconds.
    fn measure_write_rate(&mut self, second: u32, byte_count: u64) -> u64 {
        self.byte_counts = match second.wrapping_sub(std::mem::replace(&mut self.second, second)) {
            0 => self.byte_counts,
            1 => [0, self.byte_counts[0]],
            _ => [0; 2],
        };
        self.byte_counts[0] += byte_count;
        self.byte_counts[0].max(self.byte_counts[1])
    }
}

/// Returns the page of each record of a validated commit, and the record as a tail stores it.
fn iter_records(
    commit: &Commit,
    page_size: PageSize,
) -> impl Iterator<Item = (u64, TailRecord<'_>)> {
    commit.batches.iter().flat_map(move |batch| {
        let mut input = &batch.0[..];
        std::iter::from_fn(move || {
            let page = read_varint(&mut input)?;
            let encoded = input;
            let operation = Operation::decode(&mut input).expect("ingest validated the record");
            let image = operation.as_image(page_size);
            let content = image.unwrap_or(&encoded[..encoded.len() - input.len()]);
            Some((page, TailRecord { lsn: commit.lsn, is_image: image.is_some(), content }))
        })
    })
}

impl PageDirectory {
    /// Covers the log through `lsn`. A commit that has not been recorded counts as a change of every page.
    pub fn advance_to(&self, lsn: Lsn) {
        self.advance_writer(&mut self.writer.lock(), lsn);
    }

    fn advance_writer(&self, writer: &mut WriterState, lsn: Lsn) {
        if let Some(applied_lsn) = writer.applied_lsn.as_mut().filter(|it| **it != lsn) {
            *applied_lsn = lsn;
            self.gap_lsn.fetch_max(lsn.0, Relaxed);
        }
    }

    /// Records a durable `commit` that has not been published. `pages` has the page of each record.
    pub fn record_commit(
        &self,
        commit: &Commit,
        previous_page_count: u64,
        page_size: PageSize,
        pages: impl Iterator<Item = u64> + Clone,
    ) {
        let writer = &mut *self.writer.lock();
        if !writer.has_leaves || self.is_pinned() {
            return self.advance_writer(writer, commit.lsn);
        }
        self.advance_writer(writer, commit.previous_lsn);
        writer.applied_lsn = writer.applied_lsn.and(Some(commit.lsn));
        if commit.page_count < previous_page_count {
            self.first_dropped_page.fetch_min(commit.page_count, Relaxed);
            self.shrink_lsn.store(commit.lsn.0, Relaxed);
        }
        pages.clone().take(PREFETCHED_RECORD_COUNT).for_each(|page| self.prefetch_entry(page));
        let reads_per_s = self.page_reads_per_s.get() * commit.page_count as f32;
        let max_bytes_per_s =
            MIN_APPENDED_BYTES_PER_S.saturating_add((reads_per_s * APPENDED_BYTES_PER_READ) as u64);
        let second = self.cache.leaves.get_time_s() as u32;
        if writer.measure_write_rate(second, commit.get_byte_count() as u64) > max_bytes_per_s {
            pages.for_each(|page| self.record_change(page, commit.lsn, None));
        } else {
            let records = iter_records(commit, page_size);
            records.for_each(|(page, record)| self.record_change(page, commit.lsn, Some(record)));
        }
    }

    /// Appends `record` to the tail of `page`. Otherwise the entry keeps its content for the LSNs below
    /// `lsn`, or starts anew at `lsn`.
    #[inline]
    fn record_change(&self, page: u64, lsn: Lsn, record: Option<TailRecord<'_>>) {
        self.visit_leaf(page, |leaf, index| {
            let (entry, memory) = (&mut *leaf.entries[index].0.lock(), leaf.get_memory(index));
            if entry.is_current(self.get_gap_lsn(page))
                && let Some(record) = record
                && self.admit_record(entry, record)
                && entry.append_record(record, memory)
            {
                return;
            }
            // A tail that has earlier records of this commit is complete for no LSN of its own.
            entry.is_open = entry.end_lsn == lsn || !entry.has_content(self.page_bytes);
            match entry.is_open {
                true => entry.reset_to(lsn, memory),
                false => leaf.missed_lsn.store(lsn.0, Relaxed),
            }
        });
    }
}
