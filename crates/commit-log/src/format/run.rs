//! Runs: the unit in which entries are indexed, checksummed, copied and trimmed.

use std::ops::RangeInclusive;

use bytes::Bytes;
use pagestore_types::{DatabaseId, Generation, Lsn, WriterEpoch};
use serde::{Deserialize, Serialize};

use super::ObjectName;
use crate::Coverage;

/// Identifies the entries of one generation of one database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct StreamId {
    pub database_id: DatabaseId,
    pub generation: Generation,
}

impl StreamId {
    /// Returns the range of this stream and the lower generations of its database.
    pub fn get_generation_range(self) -> RangeInclusive<Self> {
        Self { generation: Generation::ZERO, ..self }..=self
    }
}

/// The highest commit LSN and writer epoch in a run. Each is zero if the run has no such entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RunBounds {
    pub max_lsn: Lsn,
    pub max_writer_epoch: WriterEpoch,
}

impl RunBounds {
    pub fn extend(&mut self, other: Self) {
        self.max_lsn = self.max_lsn.max(other.max_lsn);
        self.max_writer_epoch = self.max_writer_epoch.max(other.max_writer_epoch);
    }

    pub fn is_covered_by(self, coverage: Coverage) -> bool {
        match coverage {
            Coverage::Through { flushed_lsn, writer_epoch } => {
                self.max_lsn <= flushed_lsn && self.max_writer_epoch <= writer_epoch
            }
            Coverage::All => true,
        }
    }
}

/// A byte range of a segment or a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ObjectRange {
    pub object: ObjectName,
    pub offset: u64,
    pub length: u64,
}

impl ObjectRange {
    pub fn get_end(self) -> u64 {
        self.offset.saturating_add(self.length)
    }
}

/// Consecutive fragments of one stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Run {
    pub stream: StreamId,
    pub bounds: RunBounds,
    pub checksum: u32,
    pub range: ObjectRange,
    /// A copy of `range`. The owner has one for every run that is in a segment.
    pub content: Option<Bytes>,
}

impl Run {
    pub fn get_byte_count(&self) -> u64 {
        self.range.length
    }

    pub fn get_pack_sequence(&self) -> Option<u64> {
        match self.range.object {
            ObjectName::Pack(sequence) => Some(sequence),
            _ => None,
        }
    }
}
