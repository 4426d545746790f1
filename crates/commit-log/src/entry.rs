//! What callers append to a log, and what makes it obsolete.

use std::sync::Arc;

use pagestore_manifest::{Manifest, Ownership};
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
    /// Returns what `manifest` covers of the entries of `generation`, unless it precedes that generation.
    pub fn from_manifest(manifest: &Manifest, generation: Generation) -> Option<Self> {
        if manifest.list_log_streams().iter().any(|stream| stream.generation == generation) {
            let (flushed_lsn, writer_epoch) = (manifest.flushed.lsn, manifest.get_writer_epoch());
            return Some(Self::Through { flushed_lsn, writer_epoch });
        }
        (manifest.generation >= generation || manifest.ownership == Ownership::Deleted)
            .then_some(Self::All)
    }
}
