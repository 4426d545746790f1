//! Erases the covered entries of one database from an open log while a caller waits.
//!
//! 1. A checkpoint ends the segments that have them, and follows any checkpoint that has copied them.
//! 2. A merge rewrites the packs that have them beside uncovered entries.
//! 3. A second checkpoint publishes that merge, and its cleanup deletes the sources.

use pagestore_types::DatabaseId;
use tokio::sync::oneshot;

use super::{ledger::CheckpointDemand, shared::SharedState};
use crate::{LogClosed, LogError};

/// A caller that waits for step 2.
pub(super) struct ErasureWaiter {
    pub database_id: DatabaseId,
    pub merged: oneshot::Sender<()>,
}

impl SharedState {
    pub async fn erase_covered_entries(&self, database_id: DatabaseId) -> Result<(), LogError> {
        let erasure = async {
            self.trim_immediately().await?;
            let (merged, merge) = oneshot::channel();
            self.ledger.lock().erasure_waiters.push(ErasureWaiter { database_id, merged });
            self.merger_wakeup.notify_one();
            merge.await.map_err(|_| LogClosed)?;
            self.trim_immediately().await
        };
        self.stopped.run_until_cancelled(erasure).await.ok_or(LogClosed)?
    }

    /// Waits for the cleanup of a checkpoint that begins after this call.
    async fn trim_immediately(&self) -> Result<(), LogError> {
        let earlier_number = {
            let mut ledger = self.ledger.lock();
            ledger.request_checkpoint(CheckpointDemand::Immediate);
            ledger.snapshot_count
        };
        let mut cleanups = self.last_cleanup.subscribe();
        let cleanup = cleanups.wait_for(|&(number, _)| number > earlier_number).await;
        cleanup.expect("`self` owns the sender").1.clone()
    }
}
