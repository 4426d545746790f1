//! The encoding of entries. An entry is one fragment per record batch, so that a large commit can
//! span objects.

use std::sync::Arc;

use bytes::Bytes;
use pagestore_types::{
    Commit, Lsn, RecordBatch, Timestamp, WriterEpochStart, envelope::FormatError,
};
use serde::{Deserialize, Serialize};

use super::RunBounds;
use crate::LogPayload;

/// The fields that every fragment of a commit repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CommitHeader {
    previous_lsn: Lsn,
    lsn: Lsn,
    page_count: u64,
    time: Timestamp,
    /// A commit without batches has one empty fragment.
    batch_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum FragmentHeader {
    /// Followed by `byte_count` bytes of records.
    Batch {
        commit: CommitHeader,
        batch_index: u64,
        byte_count: u64,
    },
    WriterEpoch(WriterEpochStart),
}

#[derive(Clone, Debug)]
pub(crate) struct Fragment {
    pub(super) header: FragmentHeader,
    pub(super) data: Bytes,
}

impl Fragment {
    /// A tag and seven 64-bit varints.
    pub(super) const MAX_HEADER_BYTES: usize = 71;

    /// Returns an upper bound on the encoded size. It is never zero.
    pub fn estimate_byte_count(&self) -> usize {
        Self::MAX_HEADER_BYTES + self.data.len()
    }

    pub(super) fn get_bounds(&self) -> RunBounds {
        match self.header {
            FragmentHeader::Batch { commit, .. } => {
                RunBounds { max_lsn: commit.lsn, ..RunBounds::default() }
            }
            FragmentHeader::WriterEpoch(start) => {
                RunBounds { max_writer_epoch: start.epoch, ..RunBounds::default() }
            }
        }
    }

    /// Removes one fragment from the front of `input`.
    pub(super) fn decode(input: &mut Bytes) -> Result<Self, FormatError> {
        let (header, rest) = postcard::take_from_bytes(input)
            .map_err(|error| FormatError::Malformed(error.to_string()))?;
        let byte_count = match header {
            FragmentHeader::Batch { byte_count, .. } => byte_count,
            FragmentHeader::WriterEpoch(_) => 0,
        };
        if byte_count > rest.len() as u64 {
            return Err(FormatError::Truncated);
        }
        *input = input.slice(input.len() - rest.len()..);
        Ok(Self { header, data: input.split_to(byte_count as usize) })
    }
}

/// Returns the fragments of `payload`, of which there is at least one. No records are copied.
pub(crate) fn split_payload(payload: &LogPayload) -> impl ExactSizeIterator<Item = Fragment> {
    let fragment_count = match payload {
        LogPayload::Commit { commit, .. } => commit.batches.len().max(1),
        LogPayload::WriterEpoch(_) => 1,
    };
    (0..fragment_count).map(move |index| match payload {
        LogPayload::Commit { commit, time } => {
            let data = commit.batches.get(index).map(|batch| batch.0.clone()).unwrap_or_default();
            let commit = CommitHeader {
                previous_lsn: commit.previous_lsn,
                lsn: commit.lsn,
                page_count: commit.page_count,
                time: *time,
                batch_count: commit.batches.len() as u64,
            };
            let (batch_index, byte_count) = (index as u64, data.len() as u64);
            Fragment { header: FragmentHeader::Batch { commit, batch_index, byte_count }, data }
        }
        LogPayload::WriterEpoch(start) => {
            Fragment { header: FragmentHeader::WriterEpoch(*start), data: Bytes::new() }
        }
    })
}

/// Decodes the runs of one stream into writer epochs and the commits above `above_lsn`.
///
/// An incomplete commit is omitted: either its end never became durable, or a manifest covers it
/// and its start has been trimmed.
pub(crate) struct PayloadDecoder {
    above_lsn: Lsn,
    current_commit: Option<CommitHeader>,
    batches: Vec<RecordBatch>,
}

impl PayloadDecoder {
    pub fn new(above_lsn: Lsn) -> Self {
        Self { above_lsn, current_commit: None, batches: Vec::new() }
    }

    /// Returns the entries that end in `runs`, which follow the runs of the previous call.
    pub fn decode_runs(
        &mut self,
        runs: impl IntoIterator<Item = Bytes>,
    ) -> Result<Vec<LogPayload>, FormatError> {
        let mut payloads = Vec::new();
        for mut run in runs {
            while !run.is_empty() {
                payloads.extend(self.add_fragment(Fragment::decode(&mut run)?));
            }
        }
        Ok(payloads)
    }

    fn add_fragment(&mut self, Fragment { header, data }: Fragment) -> Option<LogPayload> {
        let (commit, batch_index) = match header {
            FragmentHeader::Batch { commit, batch_index, .. } => (commit, batch_index),
            FragmentHeader::WriterEpoch(start) => return Some(LogPayload::WriterEpoch(start)),
        };
        if self.current_commit.replace(commit) != Some(commit) {
            self.batches.clear();
        }
        if commit.lsn <= self.above_lsn || batch_index != self.batches.len() as u64 {
            return None;
        }
        if commit.batch_count > 0 {
            self.batches.push(RecordBatch(data));
        }
        (self.batches.len() as u64 == commit.batch_count).then(|| {
            let CommitHeader { previous_lsn, lsn, page_count, time, .. } = commit;
            let batches = std::mem::take(&mut self.batches);
            let commit = Arc::new(Commit { previous_lsn, lsn, page_count, batches });
            LogPayload::Commit { commit, time }
        })
    }
}
