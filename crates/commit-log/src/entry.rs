//! What callers append to a log, and what makes it obsolete.

use std::{ops::RangeInclusive, sync::Arc};

use pagestore_manifest::{LogStream, Manifest, Ownership};
use pagestore_types::{
    Commit, DatabaseId, Generation, Lsn, Timestamp, WriterEpoch, WriterEpochStart,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogPayload {
    Commit { commit: Arc<Commit>, time: Timestamp },
    WriterEpoch(WriterEpochStart),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogEntry {
    pub database_id: DatabaseId,
    pub generation: Generation,
    pub payload: LogPayload,
}

/// What an [`EntryReader`](crate::EntryReader) yields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecoveredEntry {
    CommitPart(CommitPart),
    WriterEpoch(WriterEpochStart),
}

/// Consecutive record batches of a commit whose last batch is durable. The parts of a commit follow
/// each other directly, and most commits have one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitPart {
    /// The commit, with only the batches of this part.
    pub commit: Commit,
    pub time: Timestamp,
    pub is_first: bool,
    pub is_last: bool,
}

/// The position of a whole entry in the history of its database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntrySpan {
    pub previous_lsn: Lsn,
    /// Equals `previous_lsn` for a writer epoch.
    pub lsn: Lsn,
    /// `None` for a writer epoch.
    pub commit_time: Option<Timestamp>,
}

impl EntrySpan {
    pub fn from_writer_epoch(start: WriterEpochStart) -> Self {
        Self { previous_lsn: start.start_lsn, lsn: start.start_lsn, commit_time: None }
    }

    /// Returns the LSNs from which, and to which, each sequence of consecutive `spans` leads.
    pub fn merge_into_ranges(spans: impl IntoIterator<Item = Self>) -> Vec<RangeInclusive<Lsn>> {
        let mut ranges = Vec::<RangeInclusive<Lsn>>::new();
        for span in spans {
            let continued = ranges.pop_if(|range| *range.end() == span.previous_lsn);
            ranges.push(continued.map_or(span.previous_lsn, |range| *range.start())..=span.lsn);
        }
        ranges
    }
}

/// The entries of one generation that a committed manifest makes unnecessary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coverage {
    /// Commits through `flushed_lsn`, and writer epochs through `writer_epoch`.
    Through { flushed_lsn: Lsn, writer_epoch: WriterEpoch },
    /// Every entry of this and all lower generations: the manifest is released or deleted, or has
    /// a later generation that does not inherit this one.
    All,
}

impl Coverage {
    /// Returns what `manifest` covers of the entries of `stream`, unless it precedes that generation.
    /// [`Self::All`] then says nothing about lower generations, which the manifest may inherit.
    pub fn from_manifest(manifest: &Manifest, stream: LogStream) -> Option<Self> {
        if manifest.owner.list_log_streams().contains(&stream) {
            let (flushed_lsn, writer_epoch) = (manifest.flushed.lsn, manifest.get_writer_epoch());
            return Some(Self::Through { flushed_lsn, writer_epoch });
        }
        (manifest.owner.generation >= stream.generation
            || manifest.owner.ownership == Ownership::Deleted)
            .then_some(Self::All)
    }
}
