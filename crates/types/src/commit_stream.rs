//! A commit whose records are sent as a stream of parts, so that it need not fit in memory.

use serde::{Deserialize, Serialize};

use crate::{Commit, Lsn, RecordBatch};

/// The limit for the encoded records of one part.
pub const MAX_STREAM_PART_BYTES: usize = 1 << 20;

/// A [`Commit`] without its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitHeader {
    pub previous_lsn: Lsn,
    pub lsn: Lsn,
    pub page_count: u64,
}

impl CommitHeader {
    pub fn with_batches(self, batches: Vec<RecordBatch>) -> Commit {
        let Self { previous_lsn, lsn, page_count } = self;
        Commit { previous_lsn, lsn, page_count, batches }
    }
}

/// The result of every request on a commit stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum StreamState {
    /// The server is receiving the parts or storing the commit.
    Open,
    /// The server does not have the stream. Beginning another one shows whether the commit is stored.
    Unknown,
    Committed {
        durable_lsn: Lsn,
    },
}
