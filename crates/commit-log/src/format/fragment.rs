//! The encoding of entries. An entry is one fragment per record batch, so that a large commit can
//! span objects.

use bytes::Bytes;
use pagestore_types::{
    Commit, Lsn, Record, RecordBatch, Timestamp, WriterEpochStart, envelope::FormatError,
};
use serde::{Deserialize, Serialize};

use super::RunBounds;
use crate::LogPayload;

/// The fields that every fragment of a commit repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CommitHeader {
    pub previous_lsn: Lsn,
    pub lsn: Lsn,
    pub page_count: u64,
    pub time: Timestamp,
    /// A commit without batches has one empty fragment.
    pub batch_count: u64,
}

impl CommitHeader {
    pub fn is_last_batch(&self, batch_index: u64) -> bool {
        batch_index >= self.batch_count.saturating_sub(1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FragmentHeader {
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
    pub header: FragmentHeader,
    pub(super) data: Bytes,
}

impl Fragment {
    /// A tag and seven 64-bit varints.
    pub const MAX_HEADER_BYTES: usize = 71;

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
    fn decode(input: &mut Bytes) -> Result<Self, FormatError> {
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

/// Returns `commit` with batches that end with the first record that takes them to `target_bytes`. No
/// records are copied. Malformed records stay in one batch.
pub(crate) fn split_batches(commit: &Commit, target_bytes: usize) -> Commit {
    let mut batches = Vec::new();
    for RecordBatch(content) in &commit.batches {
        let (mut start, mut rest) = (0, &content[..]);
        while Record::decode(&mut rest).is_ok() && !rest.is_empty() {
            let end = content.len() - rest.len();
            if end - start >= target_bytes {
                batches.push(RecordBatch(content.slice(start..end)));
                start = end;
            }
        }
        batches.push(RecordBatch(content.slice(start..)));
    }
    Commit { batches, ..*commit }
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

/// Decodes the content of a run. Iteration ends after the first error.
pub(crate) fn decode_fragments(
    mut content: Bytes,
) -> impl Iterator<Item = Result<Fragment, FormatError>> {
    std::iter::from_fn(move || {
        (!content.is_empty())
            .then(|| Fragment::decode(&mut content).inspect_err(|_| content.clear()))
    })
}
