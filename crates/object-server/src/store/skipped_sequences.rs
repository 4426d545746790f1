//! The write sequence numbers that this directory has skipped. A node that reports one of them has
//! received it from another directory.

use std::{fs, io, ops::Range, path::Path};

use pagestore_types::envelope::StoredFormat;
use serde::{Deserialize, Serialize};

use super::directory::replace_file;

const FILE_NAME: &str = "skipped-sequences";
/// Each process adds one range.
const MAX_RANGE_COUNT: usize = 1000;

/// In ascending order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct SkippedSequences(Vec<Range<u64>>);

impl StoredFormat for SkippedSequences {
    const MAGIC: [u8; 4] = *b"PSSQ";
    const FORMAT_VERSION: u32 = 1;
}

impl SkippedSequences {
    /// A damaged file counts as empty. A range that contains `write_sequence` is dropped, because a
    /// release that ignores this file has used it.
    pub fn load(root: &Path, write_sequence: u64) -> io::Result<Self> {
        let mut skipped = match fs::read(root.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Self::default(),
            content => Self::decode(&content?).unwrap_or_else(|error| {
                tracing::warn!(%error, "ignoring the damaged file {FILE_NAME}");
                Self::default()
            }),
        };
        skipped.0.retain(|range| !range.contains(&write_sequence));
        Ok(skipped)
    }

    pub fn contains(&self, sequence: u64) -> bool {
        self.0.iter().rev().take_while(|range| range.end > sequence).any(|it| it.start <= sequence)
    }

    /// Returns the lowest sequence number of a write after which the write sequence is in no range.
    pub fn get_min_next_sequence(&self) -> u64 {
        self.0.last().map_or(0, |range| range.end - 1)
    }

    pub fn add_range(&mut self, range: Range<u64>) {
        self.0.push(range);
        self.0.drain(..self.0.len().saturating_sub(MAX_RANGE_COUNT));
    }

    /// Replaces the file atomically and durably.
    pub fn store(&self, root: &Path) -> io::Result<()> {
        replace_file(root, FILE_NAME, &self.encode())
    }
}
