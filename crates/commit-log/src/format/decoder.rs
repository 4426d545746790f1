//! Reassembles the entries of one stream from its fragments.
//!
//! The owner never withdraws or interleaves the entries of a stream, so the fragments of a commit
//! are consecutive, and only the last commit can lack its end. Any other sequence is an error:
//! fragments are never joined merely because their headers are equal.

use bytes::Bytes;
use pagestore_types::{Commit, Lsn, RecordBatch, envelope::FormatError};

use super::fragment::{CommitHeader, Fragment, FragmentHeader, decode_fragments};
use crate::{CommitPart, RecoveredEntry};

/// A commit whose last fragment has not been decoded yet.
struct OpenCommit {
    header: CommitHeader,
    next_batch_index: u64,
    /// The batches that no part has taken.
    batches: Vec<RecordBatch>,
    byte_count: u64,
    has_earlier_part: bool,
}

impl OpenCommit {
    fn is_complete(&self) -> bool {
        self.next_batch_index >= self.header.batch_count
    }

    fn take_part(&mut self) -> RecoveredEntry {
        let CommitHeader { previous_lsn, lsn, page_count, time, .. } = self.header;
        let batches = std::mem::take(&mut self.batches);
        self.byte_count = 0;
        RecoveredEntry::CommitPart(CommitPart {
            commit: Commit { previous_lsn, lsn, page_count, batches },
            time,
            is_first: !std::mem::replace(&mut self.has_earlier_part, true),
            is_last: self.is_complete(),
        })
    }
}

/// Decodes runs into writer epochs and the commits above `above_lsn`.
pub(crate) struct EntryDecoder {
    above_lsn: Lsn,
    open_commit: Option<OpenCommit>,
}

impl EntryDecoder {
    pub fn new(above_lsn: Lsn) -> Self {
        Self { above_lsn, open_commit: None }
    }

    /// Returns the entries that end in `runs`, which follow the runs of the previous call.
    pub fn decode_runs(
        &mut self,
        runs: impl IntoIterator<Item = Bytes>,
    ) -> Result<Vec<RecoveredEntry>, FormatError> {
        let mut entries = Vec::new();
        for fragment in runs.into_iter().flat_map(decode_fragments) {
            entries.extend(self.add_fragment(fragment?)?);
        }
        Ok(entries)
    }

    /// Returns the size of the part that [`Self::take_open_part`] would return.
    pub fn count_open_bytes(&self) -> u64 {
        self.open_commit.as_ref().map_or(0, |open| open.byte_count)
    }

    /// Returns the buffered batches of the commit that continues in later runs.
    pub fn take_open_part(&mut self) -> Option<RecoveredEntry> {
        self.open_commit.as_mut().map(OpenCommit::take_part)
    }

    /// Returns whether a stream that ends with `last_run` lacks the end of the open commit.
    pub fn is_open_commit_incomplete(&self, last_run: Bytes) -> Result<bool, FormatError> {
        let last_header = decode_fragments(last_run).last().transpose()?.map(|last| last.header);
        let Some(FragmentHeader::Batch { commit, batch_index, .. }) = last_header else {
            return Ok(false);
        };
        let is_open_commit = self.open_commit.as_ref().is_some_and(|open| open.header == commit);
        Ok(is_open_commit && !commit.is_last_batch(batch_index))
    }

    fn add_fragment(&mut self, fragment: Fragment) -> Result<Option<RecoveredEntry>, FormatError> {
        let actual = match fragment.header {
            FragmentHeader::Batch { commit, batch_index, .. } => Some((commit, batch_index)),
            FragmentHeader::WriterEpoch(_) => None,
        };
        if let Some(open) = &self.open_commit
            && actual != Some((open.header, open.next_batch_index))
        {
            return Err(create_gap_error(open.header, open.next_batch_index));
        }
        let (header, batch_index) = match fragment.header {
            FragmentHeader::WriterEpoch(start) => {
                return Ok(Some(RecoveredEntry::WriterEpoch(start)));
            }
            FragmentHeader::Batch { commit, .. } if commit.lsn <= self.above_lsn => {
                return Ok(None);
            }
            FragmentHeader::Batch { commit, batch_index, .. } => (commit, batch_index),
        };
        if self.open_commit.is_none() && batch_index > 0 {
            return Err(create_gap_error(header, 0));
        }
        let open = self.open_commit.get_or_insert(OpenCommit {
            header,
            next_batch_index: 0,
            batches: Vec::new(),
            byte_count: 0,
            has_earlier_part: false,
        });
        open.next_batch_index += 1;
        open.byte_count += fragment.estimate_byte_count() as u64;
        if header.batch_count > 0 {
            open.batches.push(RecordBatch(fragment.data));
        }
        Ok(self.open_commit.take_if(|open| open.is_complete()).map(|mut open| open.take_part()))
    }
}

fn create_gap_error(commit: CommitHeader, batch_index: u64) -> FormatError {
    let CommitHeader { lsn, batch_count, .. } = commit;
    FormatError::Malformed(format!(
        "the commit at lsn {lsn} lacks batch_index {batch_index} of batch_count {batch_count}"
    ))
}
