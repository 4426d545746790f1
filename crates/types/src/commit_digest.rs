//! The digest by which a server tells a resend from another commit with the same LSNs.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{Commit, CommitHeader, Lsn, RecordBatch};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitDigest {
    pub lsn: Lsn,
    /// XXH3-64 of `previous_lsn`, `lsn` and `page_count` in little-endian order, and the encoded records.
    pub hash: u64,
}

/// The result does not depend on how the records are divided into batches.
pub struct CommitHasher {
    lsn: Lsn,
    state: Xxh3Default,
}

impl CommitHasher {
    pub fn new(CommitHeader { previous_lsn, lsn, page_count }: CommitHeader) -> Self {
        let mut state = Xxh3Default::new();
        state.update([previous_lsn.0, lsn.0, page_count].map(u64::to_le_bytes).as_flattened());
        Self { lsn, state }
    }

    pub fn add_batch(&mut self, batch: &RecordBatch) {
        self.state.update(&batch.0);
    }

    pub fn compute_digest(&self) -> CommitDigest {
        CommitDigest { lsn: self.lsn, hash: self.state.digest() }
    }
}

impl Commit {
    pub fn get_header(&self) -> CommitHeader {
        let &Self { previous_lsn, lsn, page_count, .. } = self;
        CommitHeader { previous_lsn, lsn, page_count }
    }

    pub fn compute_digest(&self) -> CommitDigest {
        let mut hasher = CommitHasher::new(self.get_header());
        self.batches.iter().for_each(|batch| hasher.add_batch(batch));
        hasher.compute_digest()
    }
}
