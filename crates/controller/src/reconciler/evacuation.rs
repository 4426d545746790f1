//! Plans the moves of databases whose clients cannot reach a server that the controller reaches.
//!
//! The server releases them as in any planned move. Their clients are already waiting, so the moves
//! have no rate limit and no warm-up.

use std::sync::Arc;

use pagestore_types::ServerId;

use super::{
    batch::{MoveBatch, PlannedMove},
    class::{Class, QueueId},
};
use crate::{
    catalog::{DatabaseRecord, MoveReason},
    placement::{DestinationHeap, Placement},
};

pub(super) fn plan_evacuations(
    placement: Placement,
    destinations: &[&ServerId],
    batch: &mut MoveBatch,
) {
    let Placement { state, view } = placement;
    let get_unreachable_ids = |server| &view.get_condition(server).unreachable_ids;
    if state.servers.keys().all(|server| get_unreachable_ids(server).is_empty()) {
        return;
    }
    let healthy = destinations.iter().copied().filter(|id| !view.get_condition(id).is_degraded);
    let Some(mut destinations) = DestinationHeap::new(placement, healthy) else { return };
    for source in state.servers.keys() {
        for &id in get_unreachable_ids(source) {
            let is_movable = |record: &&Arc<DatabaseRecord>| {
                record.server == *source
                    && (!record.is_pinned || view.get_condition(source).is_widely_reported)
            };
            if !batch.is_idle(id) || state.databases.get(&id).filter(is_movable).is_none() {
                continue;
            }
            let (source, destination) = (source.clone(), destinations.assign_database());
            let queue_id = QueueId { class: Class::UrgentRecovery, server: destination.clone() };
            if batch.get_capacity(&queue_id, 1) > 0 {
                let planned = PlannedMove { source, destination, reason: MoveReason::Recovery };
                batch.push_move(&queue_id, id, planned);
            }
        }
    }
}
