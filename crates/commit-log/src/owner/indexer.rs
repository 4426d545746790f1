//! Enters durable runs into the run table, so that the writer neither does that nor waits for its lock.
//!
//! The writer only queues them in the ledger. Every user of the table first empties that queue, and so sees
//! each run whose ticket has completed. The table's lock is taken before the ledger's.

use std::sync::Arc;

use parking_lot::MutexGuard;

use super::{
    ledger::{CheckpointDemand, CheckpointSnapshot},
    shared::SharedState,
};
use crate::{Coverage, format::StreamId, run_table::RunTable};

/// The indexer is woken at this many queued runs, which bounds the work that other users of the table find.
pub(super) const INDEXING_BATCH_RUN_COUNT: usize = 128;

pub(super) async fn run_indexer(shared: Arc<SharedState>) {
    while shared.stopped.run_until_cancelled(shared.indexer_wakeup.notified()).await.is_some() {
        drop(shared.lock_runs());
    }
}

impl SharedState {
    /// Returns the table, with every run that was durable before this call.
    pub fn lock_runs(&self) -> MutexGuard<'_, RunTable> {
        let mut runs = self.indexed_runs.lock();
        let unindexed_runs = std::mem::take(&mut self.ledger.lock().unindexed_runs);
        runs.append_runs(unindexed_runs);
        runs
    }

    pub fn remove_covered_runs(&self, stream: StreamId, coverage: Coverage) {
        if self.lock_runs().remove_covered_runs(stream, coverage) {
            let mut ledger = self.ledger.lock();
            ledger.request_checkpoint(CheckpointDemand::AfterInterval);
            // A later purge or compaction happens on another server, which cannot request this.
            if coverage == Coverage::All {
                ledger.request_erasure(stream.database_id);
            }
        }
    }

    pub fn begin_checkpoint(&self) -> CheckpointSnapshot {
        let mut runs = self.lock_runs();
        self.ledger.lock().begin_checkpoint(&mut runs, &self.config)
    }
}
