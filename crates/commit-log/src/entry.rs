//! What callers append to a log, and what makes it obsolete.

use std::sync::Arc;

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

/// The entries of one generation that a committed manifest makes unnecessary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coverage {
    /// Commits through `flushed_lsn`, and writer epochs through `writer_epoch`.
    Through { flushed_lsn: Lsn, writer_epoch: WriterEpoch },
    /// Every entry of this and all lower generations: the manifest is released or deleted, or has
    /// a later generation.
    All,
}
