//! The segments that no stored checkpoint covers, as they were encoded. Every destination is
//! written from here, so a position has the same bytes everywhere.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::run_table::MAX_INDEX_BYTES_PER_RUN;

/// The entry in `segments`, with its unused capacity, and the reference count of the content.
pub(in crate::owner) const BYTES_PER_SEGMENT: usize = 2 * size_of::<(Bytes, u64)>() + 32;

#[derive(Default)]
pub(super) struct Tail {
    first_position: u64,
    /// Each segment, with the value of `pushed_bytes` before it.
    segments: VecDeque<(Bytes, u64)>,
    /// The memory of all segments so far. It includes the ledger's entries for the runs, which outweigh
    /// very small commits.
    pushed_bytes: u64,
}

impl Tail {
    pub fn get_first_position(&self) -> u64 {
        self.first_position
    }

    pub fn get_end(&self) -> u64 {
        self.first_position + self.segments.len() as u64
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.segments.front().map_or(0, |(_, earlier_bytes)| self.pushed_bytes - earlier_bytes)
    }

    pub fn get_segment(&self, position: u64) -> Option<Bytes> {
        let index = position.checked_sub(self.first_position)?;
        self.segments.get(index as usize).map(|(content, _)| content.clone())
    }

    pub fn push_segment(&mut self, content: Bytes, run_count: usize) {
        let memory_bytes =
            (content.len() + BYTES_PER_SEGMENT + run_count * MAX_INDEX_BYTES_PER_RUN) as u64;
        self.segments.push_back((content, self.pushed_bytes));
        self.pushed_bytes += memory_bytes;
    }

    /// Returns the trimmed segments, because freeing them takes long enough to delay commits.
    pub fn trim_segments(&mut self, trim_position: u64) -> impl Send + use<> {
        let rest = self.segments.split_off((trim_position - self.first_position) as usize);
        self.first_position = trim_position;
        std::mem::replace(&mut self.segments, rest)
    }
}
