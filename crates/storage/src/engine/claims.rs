//! Starts the claims of a failover, and orders them.
//!
//! A follower answers the reads of its database, so only commits wait for its claim. The claims with a
//! waiting commit, and those with a long replay, therefore go first. See `journal/claim-order.md`.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use pagestore_scheduler::{Consumer, WorkClass};
use pagestore_types::{DatabaseId, LogId};
use tokio::{sync::oneshot, time::sleep};

use super::{AttachMode, Slot, StorageEngine, takeover::Claim};

/// The claims that no request waits for get one part in this many of the concurrent attaches.
pub(super) const DEFERRABLE_CLAIM_DIVISOR: u64 = 4;
/// After this long they compete with all others, so that they end within the lease of their follower.
const MAX_CLAIM_DELAY: Duration = Duration::from_secs(1);
/// A follower with this much memory has a replay that takes about as long as a store round trip.
const LONG_REPLAY_BYTES: u64 = 4 << 20;

impl StorageEngine {
    /// Starts to attach a database whose owner's log, `log_id`, the controller is sealing. Returns once
    /// requests wait for that attach. [`Self::attach`] then joins or repeats it. It does nothing if the queue
    /// of attaches is full.
    pub async fn start_claim(self: &Arc<Self>, database_id: DatabaseId, log_id: LogId) {
        // A claim outlives its administrative operation.
        let Ok(queue_entry) = self.enter_attach_queue(database_id, AttachMode::OnDemand) else {
            return;
        };
        let (start_sender, start_receiver) = oneshot::channel::<()>();
        let attach = self.run_operation(database_id, "attach", |engine, slot| async move {
            let _queue_entry = queue_entry;
            let _operation = slot.operation_lock.lock().await;
            drop(start_sender);
            let claim = Some(Claim { log_id, permits: Vec::new() });
            engine.attach_locked(database_id, &slot, AttachMode::Ordered, claim).await
        });
        tokio::select! {
            biased;
            _ = attach => {}
            _ = start_receiver => {}
        }
    }

    /// Waits until `claim` may queue for a permit of `attaches`. Returns whether it is urgent.
    pub(super) async fn admit_claim(
        &self,
        database_id: DatabaseId,
        slot: &Slot,
        claim: &mut Claim,
    ) -> bool {
        let request = slot.owner_request_signal.notified();
        let Some(follower) = self.attachments.followers.get_follower(database_id) else {
            return request.now_or_never().is_some();
        };
        if follower.get_memory_bytes() >= LONG_REPLAY_BYTES {
            return true;
        }
        drop(follower);
        let consumer = Consumer::new(WorkClass::Prefetch, database_id);
        tokio::select! {
            biased;
            () = request => return true,
            permit = self.deferrable_claims.acquire(consumer, 1) => claim.permits.push(permit),
            () = sleep(MAX_CLAIM_DELAY) => {}
        }
        false
    }
}
