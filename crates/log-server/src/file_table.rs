//! Which journal file holds which segments.
//!
//! There is one entry per file and log, and none per segment, so memory does not grow with the
//! commit rate. The records of the newest files are cached, so a normal failover reads no disk.
//!
//! Invariants:
//! - Only a file that both state files list as writable becomes active.
//! - A file that may contain a trimmed segment has an `obsolete_time`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use pagestore_types::LogId;
use tokio::time::Instant;

use crate::format::{FileNumber, JOURNAL_FILE_BYTES, Record};

/// How long trimmed segments stay in a file. Under load, most are overwritten by then at no cost.
const ERASURE_DELAY: Duration = Duration::from_secs(30);
/// The same for a file with untrimmed segments, which have to be copied.
const COPY_DELAY: Duration = Duration::from_secs(40);
/// What remains of `COPY_DELAY` after a restart, which forgets the times of the trims.
const RECOVERED_COPY_DELAY: Duration = Duration::from_secs(5);

pub(crate) type PositionRanges = BTreeMap<LogId, Vec<Range<u64>>>;

fn is_due(obsolete_time: Option<Instant>, delay: Duration) -> bool {
    obsolete_time.is_some_and(|time| time.elapsed() >= delay)
}

/// A file that is being written or has untrimmed segments.
struct UsedFile {
    number: FileNumber,
    ranges: PositionRanges,
    /// All records of the file, or `None` if they are only on the disk.
    cached_records: Option<Vec<Record>>,
    /// Whether the file is complete and undamaged, so that it can be written again.
    is_reusable: bool,
    /// Since when the file contains a trimmed segment.
    obsolete_time: Option<Instant>,
}

struct ActiveFile {
    file: UsedFile,
    /// The end of the synced batches.
    offset: usize,
    /// The `obsolete_time` of the earlier content from `offset`.
    inherited_time: Option<Instant>,
}

/// Whether the state files list a spare file as writable.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reservation {
    None,
    Pending,
    Stored,
}

struct SpareFile {
    number: FileNumber,
    idle_start: Instant,
    obsolete_time: Option<Instant>,
    reservation: Reservation,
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

#[derive(PartialEq, Eq)]
pub(crate) enum SegmentLocation {
    Cached(Vec<Bytes>),
    /// Each of these files should hold the segment.
    OnDisk(Vec<FileNumber>),
}

#[derive(Default)]
pub(crate) struct FileTable {
    /// Oldest first.
    closed_files: Vec<UsedFile>,
    active_file: Option<ActiveFile>,
    /// In the order in which they became unused.
    spare_files: Vec<SpareFile>,
    unusable_files: Vec<FileNumber>,
    /// A file has been taken from this table, and may not have been overwritten yet.
    is_erasing: bool,
    /// Set during a drain, after which the process may never run again.
    pub has_no_erasure_delay: bool,
}

/// Cached records that are no longer needed. Freeing thousands of them takes long enough to delay
/// a commit, so the caller drops this outside the lock.
#[must_use]
pub(crate) struct EvictedRecords(#[expect(dead_code)] Vec<Vec<Record>>);

impl FileTable {
    fn list_used_files(&self) -> impl DoubleEndedIterator<Item = &UsedFile> {
        self.closed_files.iter().chain(self.active_file.iter().map(|active| &active.file))
    }

    fn get_erasure_delay(&self, delay: Duration) -> Duration {
        if self.has_no_erasure_delay { Duration::ZERO } else { delay }
    }

    pub fn has_unerased_segments(&self) -> bool {
        self.is_erasing
            || !self.unusable_files.is_empty()
            || self.spare_files.iter().any(|file| file.obsolete_time.is_some())
            || self.list_used_files().any(|file| file.obsolete_time.is_some())
            || self.active_file.as_ref().is_some_and(|active| active.inherited_time.is_some())
    }

    /// Records that every file which was taken from this table has been overwritten or returned.
    pub fn finish_erasure(&mut self) {
        self.is_erasing = false;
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
        let (ranges, obsolete_time) =
            (BTreeMap::new(), Some(Instant::now() - (COPY_DELAY - RECOVERED_COPY_DELAY)));
        let mut file =
            UsedFile { number, ranges, cached_records: None, is_reusable, obsolete_time };
        file.index_records(records);
        self.closed_files.push(file);
    }

    pub fn find_unused_number(&self) -> FileNumber {
        let numbers: BTreeSet<_> = (self.list_used_files().map(|file| file.number))
            .chain(self.spare_files.iter().map(|file| file.number))
            .chain(self.unusable_files.iter().copied())
            .collect();
        let mut candidates = (0..=u32::MAX).map(FileNumber);
        candidates.find(|number| !numbers.contains(number)).expect("there are fewer files")
    }

    pub fn add_spare_file(&mut self, number: FileNumber, obsolete_time: Option<Instant>) {
        let (idle_start, reservation) = (Instant::now(), Reservation::None);
        self.spare_files.push(SpareFile { number, idle_start, obsolete_time, reservation });
    }

    /// The file is taken last, so that one which keeps failing delays no other.
    pub fn add_unusable_file(&mut self, number: FileNumber) {
        self.unusable_files.insert(0, number);
    }

    fn take_spare_file(&mut self, is_selected: impl Fn(&SpareFile) -> bool) -> Option<SpareFile> {
        let index = self.spare_files.iter().position(is_selected)?;
        Some(self.spare_files.remove(index))
    }

    /// Forgets and returns a file that cannot be reused. It may still contain segments.
    pub fn take_unusable_file(&mut self) -> Option<FileNumber> {
        self.is_erasing |= !self.unusable_files.is_empty();
        self.unusable_files.pop()
    }

    /// Forgets and returns a file that is erased, is not writable, and has been spare for
    /// `max_idle_time`.
    pub fn take_removable_file(&mut self, max_idle_time: Duration) -> Option<FileNumber> {
        let file = self.take_spare_file(|file| {
            file.reservation == Reservation::None
                && file.obsolete_time.is_none()
                && file.idle_start.elapsed() >= max_idle_time
        });
        file.map(|file| file.number)
    }

    /// Forgets and returns a spare file that is not writable.
    pub fn take_unreserved_file(&mut self) -> Option<FileNumber> {
        self.take_spare_file(|file| file.reservation == Reservation::None).map(|file| file.number)
    }

    /// Forgets and returns a spare file that must be erased.
    pub fn take_file_to_erase(&mut self) -> Option<FileNumber> {
        let delay = self.get_erasure_delay(ERASURE_DELAY);
        let file = self.take_spare_file(|file| is_due(file.obsolete_time, delay))?;
        self.is_erasing = true;
        Some(file.number)
    }

    /// Returns a file that must be erased although it has untrimmed segments, and their positions.
    pub fn find_file_to_copy(&self) -> Option<(FileNumber, PositionRanges)> {
        let file = self.closed_files.iter().find(|file| is_due(file.obsolete_time, COPY_DELAY))?;
        Some((file.number, file.ranges.clone()))
    }

    /// Records that `target` has the segments `copied_ranges` of the closed file `source`.
    pub fn replace_file(
        &mut self,
        source: FileNumber,
        target: FileNumber,
        copied_ranges: &PositionRanges,
    ) {
        let mut files = self.closed_files.iter_mut();
        let file =
            files.find(|file| file.number == source).expect("only the caller releases files");
        let copy = UsedFile {
            number: target,
            obsolete_time: (file.ranges != *copied_ranges).then(Instant::now),
            ranges: std::mem::take(&mut file.ranges),
            cached_records: None,
            is_reusable: true,
        };
        self.closed_files.insert(0, copy);
    }

    /// Reserves up to `spare_count` spare files in all. Returns them and the active file, each with
    /// the offset from which later batches may be written.
    pub fn reserve_writable_files(&mut self, spare_count: usize) -> BTreeMap<FileNumber, usize> {
        // The newest are preferred, so that the excess stays idle.
        let mut files: Vec<_> = self.spare_files.iter_mut().rev().collect();
        files.sort_by_key(|file| file.reservation == Reservation::None);
        let reserved = files.into_iter().take(spare_count).map(|file| {
            if file.reservation == Reservation::None {
                file.reservation = Reservation::Pending;
            }
            (file.number, 0)
        });
        reserved
            .chain(self.active_file.iter().map(|active| (active.file.number, active.offset)))
            .collect()
    }

    /// Records that both state files list the result of [`Self::reserve_writable_files`].
    pub fn confirm_reservations(&mut self) {
        for file in
            self.spare_files.iter_mut().filter(|file| file.reservation == Reservation::Pending)
        {
            file.reservation = Reservation::Stored;
        }
    }

    /// Closes the active file if it must be erased. No batch may be in flight.
    pub fn close_expired_file(&mut self) {
        let get_time = |active: &ActiveFile| active.inherited_time.or(active.file.obsolete_time);
        if is_due(
            self.active_file.as_ref().and_then(get_time),
            self.get_erasure_delay(ERASURE_DELAY),
        ) {
            self.close_active_file();
        }
    }

    /// Returns the file and offset of the next batch, unless no file is available.
    pub fn select_write_position(&mut self) -> Option<(FileNumber, usize)> {
        if self.active_file.is_none() {
            let spare = self.take_spare_file(|file| file.reservation == Reservation::Stored)?;
            let file = UsedFile {
                number: spare.number,
                ranges: BTreeMap::new(),
                cached_records: Some(Vec::new()),
                is_reusable: true,
                obsolete_time: None,
            };
            self.active_file =
                Some(ActiveFile { file, offset: 0, inherited_time: spare.obsolete_time });
        }
        self.active_file.as_ref().map(|active| (active.file.number, active.offset))
    }

    pub fn close_active_file(&mut self) {
        if let Some(ActiveFile { mut file, offset, inherited_time }) = self.active_file.take() {
            file.obsolete_time =
                inherited_time.filter(|_| offset < JOURNAL_FILE_BYTES).or(file.obsolete_time);
            self.closed_files.push(file);
        }
    }

    /// Records a batch of `byte_count` bytes, of which `records` are not trimmed yet.
    pub fn add_synced_batch(
        &mut self,
        records: Vec<Record>,
        byte_count: usize,
        has_trimmed_records: bool,
    ) {
        let ActiveFile { file, offset, .. } =
            self.active_file.as_mut().expect("the batch was written to the active file");
        *offset += byte_count;
        file.index_records(&records);
        file.cached_records.get_or_insert_default().extend(records);
        if has_trimmed_records {
            file.obsolete_time.get_or_insert_with(Instant::now);
        }
    }

    /// Forgets the segments of a log below `trim_position`.
    pub fn trim_log(&mut self, log_id: LogId, trim_position: u64) {
        let active_file = self.active_file.iter_mut().map(|active| &mut active.file);
        for file in self.closed_files.iter_mut().chain(active_file) {
            let Some(ranges) = file.ranges.get_mut(&log_id) else { continue };
            for range in ranges.iter_mut().filter(|range| range.start < trim_position) {
                range.start = trim_position;
                file.obsolete_time.get_or_insert_with(Instant::now);
            }
            ranges.retain(|range| range.start < range.end);
            if ranges.is_empty() {
                file.ranges.remove(&log_id);
            }
        }
    }

    /// Makes the closed files without untrimmed segments spare, and evicts the cached records of
    /// all but the newest `max_cached_count` others.
    pub fn release_files(&mut self, max_cached_count: usize) -> EvictedRecords {
        let mut evicted = Vec::new();
        for file in Vec::from_iter(self.closed_files.extract_if(.., |file| file.ranges.is_empty()))
        {
            evicted.extend(file.cached_records);
            match file.is_reusable {
                true => self.add_spare_file(file.number, file.obsolete_time),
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
