//! The segments that no stored checkpoint covers, as they were encoded. Every destination is
//! written from here, so a position has the same bytes everywhere.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::run_table::NumberedRun;

#[derive(Default)]
pub(super) struct Tail {
    first_position: u64,
    /// Each segment with its share of `memory_bytes`.
    segments: VecDeque<(Bytes, u64)>,
    /// Includes the ledger's entries for the runs, which outweigh very small commits.
    memory_bytes: u64,
}

impl Tail {
    pub fn get_first_position(&self) -> u64 {
        self.first_position
    }

    pub fn get_end(&self) -> u64 {
        self.first_position + self.segments.len() as u64
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    pub fn get_segment(&self, position: u64) -> Option<Bytes> {
        let index = position.checked_sub(self.first_position)?;
        self.segments.get(index as usize).map(|(content, _)| content.clone())
    }

    pub fn push_segment(&mut self, content: Bytes, run_count: usize) {
        let memory_bytes = (content.len() + (run_count + 1) * size_of::<NumberedRun>()) as u64;
        self.memory_bytes += memory_bytes;
        self.segments.push_back((content, memory_bytes));
    }

    pub fn trim_segments(&mut self, trim_position: u64) {
        let trimmed = self.segments.drain(..(trim_position - self.first_position) as usize);
        self.memory_bytes -= trimmed.map(|(_, memory_bytes)| memory_bytes).sum::<u64>();
        self.first_position = trim_position;
    }
}
