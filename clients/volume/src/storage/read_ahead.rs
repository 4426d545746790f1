//! Detects sequential reads. The kernel reads only 128 KiB ahead, which does not cover a round trip.

use std::{num::NonZeroUsize, ops::Range};

use lru::LruCache;
use rustc_hash::FxBuildHasher;

use crate::file_system::format::InodeNumber;

/// A longer sequence is a scan.
const MIN_SCAN_SIZE: u64 = 4 << 20;
/// The size of one read-ahead request.
pub const CHUNK_SIZE: u64 = 512 << 10;
const MAX_WINDOW_SIZE: u64 = 16 << 20;
/// The kernel's concurrent requests arrive out of order by up to this distance.
const MAX_REORDER_DISTANCE: u64 = 512 << 10;
/// The workers of a parallel scan are further apart. A sequence tolerates its own size, up to this limit.
const MAX_SCAN_REORDER_DISTANCE: u64 = 4 << 20;
/// A shorter read continues a shorter sequence only if it starts exactly at its end.
const MIN_REORDERED_READ_SIZE: u64 = 64 << 10;
const MAX_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();
const STREAMS_PER_FILE: usize = 8;

#[derive(Default)]
struct Stream {
    read_size: u64,
    read_end: u64,
    requested_end: u64,
}

pub struct ReadAhead {
    /// The most recent stream of a file is first.
    streams: LruCache<InodeNumber, [Stream; STREAMS_PER_FILE], FxBuildHasher>,
    max_window_size: u64,
}

impl ReadAhead {
    pub fn new(cache_size_bytes: u64) -> Self {
        Self {
            streams: LruCache::with_hasher(MAX_FILE_COUNT, FxBuildHasher),
            max_window_size: MAX_WINDOW_SIZE.min(cache_size_bytes / 16),
        }
    }

    /// Returns whether the last read of the file has continued a scan.
    pub fn is_scanning(&self, number: InodeNumber) -> bool {
        self.streams.peek(&number).is_some_and(|streams| streams[0].read_size >= MIN_SCAN_SIZE)
    }

    /// Returns the range to fetch in advance. The window is as large as the sequence so far.
    pub fn record_read(&mut self, number: InodeNumber, range: &Range<u64>) -> Option<Range<u64>> {
        let streams = self.streams.get_or_insert_mut(number, Default::default);
        let size = range.end - range.start;
        let is_continued = |stream: &Stream| {
            let max_distance = if size.max(stream.read_size) < MIN_REORDERED_READ_SIZE {
                0
            } else {
                stream.read_size.clamp(MAX_REORDER_DISTANCE, MAX_SCAN_REORDER_DISTANCE)
            };
            range.start.abs_diff(stream.read_end) <= max_distance
        };
        let index = streams.iter().position(is_continued).unwrap_or_else(|| {
            // Random reads replace each other, and so evict no scan.
            let index = streams.iter().rposition(|it| it.read_size < MIN_REORDERED_READ_SIZE);
            let index = index.unwrap_or(STREAMS_PER_FILE - 1);
            streams[index] = Stream::default();
            index
        });
        streams[..=index].rotate_right(1);
        let stream = &mut streams[0];
        stream.read_size += size;
        stream.read_end = stream.read_end.max(range.end);
        let start = stream.requested_end.max(stream.read_end);
        let window_end = stream.read_end + stream.read_size.min(self.max_window_size);
        stream.requested_end = start + window_end.saturating_sub(start) / CHUNK_SIZE * CHUNK_SIZE;
        (stream.requested_end > start).then_some(start..stream.requested_end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READ_SIZE: u64 = 128 << 10;

    fn list_requests(read_indexes: impl Iterator<Item = u64>) -> Vec<Range<u64>> {
        let mut read_ahead = ReadAhead::new(1 << 30);
        let ranges = read_indexes.map(|index| index * READ_SIZE..(index + 1) * READ_SIZE);
        ranges.filter_map(|range| read_ahead.record_read(2, &range)).collect()
    }

    #[test]
    fn reordered_scan_is_requested_once_and_a_window_ahead() {
        let requests = list_requests((0..1000).map(|index| index ^ 1));
        assert!(requests.windows(2).all(|pair| pair[0].end == pair[1].start));
        let distance = requests.last().unwrap().end - 1000 * READ_SIZE;
        assert!((MAX_WINDOW_SIZE - CHUNK_SIZE..=MAX_WINDOW_SIZE).contains(&distance));
    }

    #[test]
    fn interleaved_scans_of_one_file_are_all_requested_ahead() {
        let requests = list_requests((0..900).map(|index| index % 3 * 10_000 + index / 3));
        for next_index in [300, 10_300, 20_300] {
            assert!(requests.iter().any(|range| range.contains(&(next_index * READ_SIZE))));
        }
    }

    #[test]
    fn parallel_scan_with_small_reads_is_one_sequence() {
        const CHUNK_COUNT: u64 = 1200;
        let (mut read_ahead, mut requests) = (ReadAhead::new(1 << 30), Vec::new());
        // Three workers take chunks of 256 KiB, and the kernel restarts with small reads in each.
        for first_chunk in (0..CHUNK_COUNT).step_by(3) {
            for (start, end) in [(0, 8), (8, 40), (40, 104), (104, 256)] {
                for offset in (first_chunk..first_chunk + 3).map(|chunk| chunk * 256) {
                    let range = (offset + start) << 10..(offset + end) << 10;
                    requests.extend(read_ahead.record_read(2, &range));
                }
            }
        }
        assert!(read_ahead.is_scanning(2));
        assert!(requests.windows(2).skip(10).all(|pair| pair[0].end == pair[1].start));
        assert!(requests.last().unwrap().end >= (CHUNK_COUNT << 18) + MAX_WINDOW_SIZE - CHUNK_SIZE);
    }

    #[test]
    fn random_reads_request_nothing() {
        assert_eq!(list_requests((0..1000).map(|index| index * 7919 % 10_007)), []);
    }
}
