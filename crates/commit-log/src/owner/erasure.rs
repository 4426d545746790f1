//! Erases the covered entries of one database from an open log while a caller waits.
//!
//! 1. A checkpoint ends the segments that have them, and follows any checkpoint that has copied them.
//! 2. A merge rewrites the packs that have them beside uncovered entries.
//! 3. A second checkpoint publishes that merge, and its cleanup deletes the sources.

use pagestore_types::DatabaseId;
use tokio::sync::oneshot;

use super::{ledger::CheckpointDemand, shared::SharedState};
use crate::LogClosed;

/// A caller that waits for step 2.
pub(super) struct ErasureWaiter {
    pub database_id: DatabaseId,
    pub merged: oneshot::Sender<()>,
}

impl SharedState {
    pub async fn erase_covered_entries(&self, database_id: DatabaseId) -> Result<(), LogClosed> {
        let erasure = async {
            self.trim_immediately().await;
            let (merged, merge) = oneshot::channel();
            self.ledger.lock().erasure_waiters.push(ErasureWaiter { database_id, merged });
            self.merger_wakeup.notify_one();
            merge.await.map_err(|_| LogClosed)?;
            self.trim_immediately().await;
            Ok(())
        };
        self.stopped.run_until_cancelled(erasure).await.ok_or(LogClosed)?
    }

    /// Waits for the cleanup of a checkpoint that begins after this call.
    async fn trim_immediately(&self) {
        let earlier_number = {
            let mut ledger = self.ledger.lock();
            ledger.request_checkpoint(CheckpointDemand::Immediate);
            ledger.snapshot_count
        };
        // `self` owns the sender, so the wait cannot fail.
        _ = self.cleaned_snapshot.subscribe().wait_for(|&number| number > earlier_number).await;
    }
}
