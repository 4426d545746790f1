//! Which journal file holds which segments.
//!
//! There is one entry per file and log, and none per segment, so memory does not grow with the
//! commit rate. The records of the newest files are cached, so a normal failover reads no disk.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use pagestore_types::LogId;
use tokio::time::Instant;

use crate::format::{FileNumber, Record};

/// A file that is being written or has untrimmed segments.
struct UsedFile {
    number: FileNumber,
    ranges: BTreeMap<LogId, Vec<Range<u64>>>,
    /// All records of the file, or `None` if they are only on the disk.
    cached_records: Option<Vec<Record>>,
    /// Whether the file has its full size, so that it can be written again.
    is_reusable: bool,
}

impl UsedFile {
    fn index_records(&mut self, records: &[Record]) {
        for &Record { log_id, position, .. } in records {
            let ranges = self.ranges.entry(log_id).or_default();
            match ranges.last_mut() {
                Some(range) if range.end == position => range.end += 1,
                _ => ranges.push(position..position + 1),
            }
        }
    }
}

pub(crate) enum SegmentLocation {
    Cached(Vec<Bytes>),
    /// Each of these files should hold the segment.
    OnDisk(Vec<FileNumber>),
}

#[derive(Default)]
pub(crate) struct FileTable {
    /// Oldest first.
    closed_files: Vec<UsedFile>,
    active_file: Option<UsedFile>,
    /// With the time at which each became unused, oldest first.
    spare_files: VecDeque<(FileNumber, Instant)>,
    unusable_files: Vec<FileNumber>,
}

/// Cached records that are no longer needed. Freeing thousands of them takes long enough to delay
/// a commit, so the caller drops this outside the lock.
#[must_use]
pub(crate) struct EvictedRecords(#[expect(dead_code)] Vec<Vec<Record>>);

impl FileTable {
    fn list_used_files(&self) -> impl DoubleEndedIterator<Item = &UsedFile> {
        self.closed_files.iter().chain(&self.active_file)
    }

    pub fn count_used_files(&self) -> usize {
        self.closed_files.len() + usize::from(self.active_file.is_some())
    }

    pub fn count_spare_files(&self) -> usize {
        self.spare_files.len()
    }

    pub fn add_recovered_file(
        &mut self,
        number: FileNumber,
        records: &[Record],
        is_reusable: bool,
    ) {
        let mut file =
            UsedFile { number, ranges: BTreeMap::new(), cached_records: None, is_reusable };
        file.index_records(records);
        self.closed_files.push(file);
    }

    pub fn find_unused_number(&self) -> FileNumber {
        let numbers: BTreeSet<_> = (self.list_used_files().map(|file| file.number))
            .chain(self.spare_files.iter().map(|&(number, _)| number))
            .chain(self.unusable_files.iter().copied())
            .collect();
        let mut candidates = (0..=u32::MAX).map(FileNumber);
        candidates.find(|number| !numbers.contains(number)).expect("there are fewer files")
    }

    pub fn add_spare_file(&mut self, number: FileNumber) {
        self.spare_files.push_back((number, Instant::now()));
    }

    /// Forgets and returns a file that is unusable, or has been spare for `max_idle_time`.
    pub fn take_removable_file(
        &mut self,
        min_spare_count: usize,
        max_idle_time: Duration,
    ) -> Option<FileNumber> {
        self.unusable_files.pop().or_else(|| {
            let has_excess = self.spare_files.len() > min_spare_count;
            (self.spare_files)
                .pop_front_if(|(_, idle_start)| has_excess && idle_start.elapsed() >= max_idle_time)
                .map(|(number, _)| number)
        })
    }

    /// Closes the active file, and activates a spare one if there is any.
    pub fn switch_active_file(&mut self) -> Option<FileNumber> {
        self.closed_files.extend(self.active_file.take());
        let (number, _) = self.spare_files.pop_back()?;
        let (ranges, cached_records) = (BTreeMap::new(), Some(Vec::new()));
        self.active_file = Some(UsedFile { number, ranges, cached_records, is_reusable: true });
        Some(number)
    }

    pub fn add_synced_records(&mut self, records: Vec<Record>) {
        let file = self.active_file.as_mut().expect("the records were written to the active file");
        file.index_records(&records);
        file.cached_records.get_or_insert_default().extend(records);
    }

    /// Forgets the segments of a log below `trim_position`.
    pub fn trim_log(&mut self, log_id: LogId, trim_position: u64) {
        for file in self.closed_files.iter_mut().chain(&mut self.active_file) {
            let Some(ranges) = file.ranges.get_mut(&log_id) else { continue };
            ranges.retain_mut(|range| {
                range.start = range.start.max(trim_position);
                range.start < range.end
            });
            if ranges.is_empty() {
                file.ranges.remove(&log_id);
            }
        }
    }

    /// Makes the closed files without untrimmed segments spare, and evicts the cached records of
    /// all but the newest `max_cached_count` others.
    pub fn release_files(&mut self, max_cached_count: usize) -> EvictedRecords {
        let mut evicted = Vec::new();
        for file in self.closed_files.extract_if(.., |file| file.ranges.is_empty()) {
            evicted.extend(file.cached_records);
            match file.is_reusable {
                true => self.spare_files.push_back((file.number, Instant::now())),
                false => self.unusable_files.push(file.number),
            }
        }
        let old_files = self.closed_files.iter_mut().rev().skip(max_cached_count);
        evicted.extend(old_files.filter_map(|file| file.cached_records.take()));
        EvictedRecords(evicted)
    }

    /// Returns the stored positions of a log: ascending, disjoint and not adjacent.
    pub fn list_ranges(&self, log_id: LogId) -> Vec<Range<u64>> {
        let file_ranges = self.list_used_files().filter_map(|file| file.ranges.get(&log_id));
        let mut ranges: Vec<_> = file_ranges.flatten().cloned().collect();
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, previous| {
            let is_merged = next.start <= previous.end;
            if is_merged {
                previous.end = previous.end.max(next.end);
            }
            is_merged
        });
        ranges
    }

    pub fn locate_segments(&self, log_id: LogId, position: u64) -> SegmentLocation {
        let mut numbers = Vec::new();
        for file in self.list_used_files().rev() {
            if file.ranges.get(&log_id).into_iter().flatten().any(|range| range.contains(&position))
            {
                match &file.cached_records {
                    Some(records) => {
                        return SegmentLocation::Cached(select_segments(records, log_id, position));
                    }
                    None => numbers.push(file.number),
                }
            }
        }
        SegmentLocation::OnDisk(numbers)
    }
}

/// Returns the consecutive segments of a log that start at `first_position`.
pub(crate) fn select_segments(
    records: &[Record],
    log_id: LogId,
    first_position: u64,
) -> Vec<Bytes> {
    let mut segments = Vec::new();
    for record in records {
        if record.log_id == log_id && record.position == first_position + segments.len() as u64 {
            segments.push(record.content.clone());
        }
    }
    segments
}
