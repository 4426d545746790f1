//! Bounds the attaches that wait for memory or for object storage.
//!
//! An attach keeps its position after its request has been refused or has timed out, so that a retry does
//! not start again at the end. `attachment_bytes` is granted in order of arrival.
//!
//! Invariants:
//! - Each attach task owns an entry, and a database has at most one such task for its clients.
//! - A task allocates the state of its takeover only once it has its permits.

use std::sync::Arc;

use futures::FutureExt;
use pagestore_layer_store::FileServices;
use pagestore_scheduler::{Consumer, MemoryAccount, Permit, Resource, WorkClass};
use pagestore_types::DatabaseId;
use tokio::task::coop::unconstrained;

use super::{AttachMode, StorageEngine};
use crate::Result;

/// The task of a waiting attach, its slot, and its entries in the queues of resources.
const BYTES_PER_ENTRY: u64 = 3 << 10;
const MIN_ENTRY_COUNT: u64 = 1024;

/// The queue has room for about one and a third times as many databases as can be attached.
pub(super) fn create_attach_queue(files: &FileServices) -> Resource {
    let capacity = (files.config.max_attachment_bytes / 3).max(MIN_ENTRY_COUNT * BYTES_PER_ENTRY);
    files.memory.create_resource(MemoryAccount::Metadata, "attach_queue_bytes", capacity)
}

impl StorageEngine {
    /// Refuses a client if the queue is full. The controller's attaches, each of which is an
    /// administrative operation, are bounded by the limit on those.
    pub(super) fn enter_attach_queue(&self, id: DatabaseId, mode: AttachMode) -> Result<Permit> {
        let (queue, consumer) = (&self.attach_queue, Consumer::new(WorkClass::Read, id));
        if mode == AttachMode::Ordered {
            return Ok(queue.force_acquire(consumer, BYTES_PER_ENTRY));
        }
        Ok(queue.try_acquire(consumer, BYTES_PER_ENTRY).ok_or_else(|| queue.record_refusal())?)
    }

    /// Queues the attach for a request that cannot wait for it, unless it is queued or the queue is full.
    pub fn queue_attach(self: &Arc<Self>, database_id: DatabaseId) {
        _ = unconstrained(self.attach(database_id, AttachMode::OnDemand)).now_or_never();
    }
}
