//! Plans the moves that give a new server its share of the databases.
//!
//! Invariant: a database moves only from a server above the mean count to a new server below it, so
//! a fill makes no more moves than the new servers' shares.

use std::collections::{BTreeMap, BTreeSet};

use pagestore_types::{DatabaseId, ServerId};

use super::{
    batch::{MoveBatch, PlannedMove},
    class::{Class, QueueId},
    operation_table::OperationTable,
};
use crate::{
    catalog::{CatalogState, MoveReason, ProcessState},
    placement::Placement,
};

/// `suspended_ids` has the new servers that have reached their share with databases of a stopped server.
/// Their fills plan no move until those have left, since that could revert a requested one.
pub(super) fn plan_fills(
    placement: Placement,
    suspended_ids: &mut BTreeSet<ServerId>,
    batch: &mut MoveBatch,
) {
    let Placement { state, view } = placement;
    suspended_ids.retain(|id| placement.has_temporary_database(id));
    let is_fillable = |id: &&ServerId| {
        let condition = view.get_condition(id);
        state.is_schedulable(id)
            && !suspended_ids.contains(*id)
            && condition.may_refill
            && !(condition.is_degraded && condition.is_unstable)
    };
    let new_servers: Vec<_> = state.filling_servers.iter().filter(is_fillable).collect();
    if new_servers.is_empty() || state.is_rebalance_paused || has_migration(placement, batch.table)
    {
        return;
    }
    let mut counts = predict_counts(state, &new_servers, batch);
    let total_count = state.databases.len() - batch.table.count_pending_in_class(Class::Delete);
    let mean_count = total_count / counts.len();

    for &destination in &new_servers {
        let queue_id = QueueId { class: Class::Refill, server: destination.clone() };
        let mut is_finished =
            state.incoming.iter(destination).all(|id| batch.table.has_persistent_failure(id));
        while counts.get(destination).is_some_and(|&count| count < mean_count) {
            if batch.get_capacity(&queue_id, new_servers.len()) == 0 {
                is_finished = false;
                break;
            }
            let Some((source, id)) = take_database(placement, &mut counts, mean_count, batch)
            else {
                // A server above the mean may be able to give databases once its fault has ended.
                is_finished &= (counts.iter())
                    .all(|(id, &count)| count <= mean_count || view.get_condition(id).is_ready);
                break;
            };
            *counts.entry(destination).or_default() += 1;
            let (destination, reason) = (destination.clone(), MoveReason::Rebalance);
            batch.push_move(&queue_id, id, PlannedMove { source, destination, reason });
            is_finished = false;
        }
        if is_finished && placement.has_temporary_database(destination) {
            suspended_ids.insert(destination.clone());
        } else if is_finished {
            batch.finish_fill(destination.clone());
        }
    }
}

/// A drain, a failover and a refill are about to change the counts, so a fill and the rebalancer wait for
/// them. They do not wait for a database whose operation has failed, which may last until a repair.
pub(super) fn has_migration(Placement { state, view }: Placement, table: &OperationTable) -> bool {
    let is_awaited = |id| !table.has_failed_operation(id);
    state.servers.values().any(|server| match server.process_state {
        ProcessState::Running if !server.is_drained => {
            let withheld_ids = &view.get_condition(&server.id).withheld_ids;
            state.displaced.iter(&server.id).any(|id| is_awaited(id) && !withheld_ids.contains(&id))
        }
        _ => state.hosted.iter(&server.id).any(is_awaited),
    })
}

/// Returns the count of each schedulable server after its deletes and the moves to `new_servers`.
fn predict_counts<'a>(
    state: &'a CatalogState,
    new_servers: &[&ServerId],
    batch: &MoveBatch,
) -> BTreeMap<&'a ServerId, usize> {
    let predict_count =
        |id| (id, state.count_assigned(id) - batch.table.count_pending_in_queue(Class::Delete, id));
    let mut counts: BTreeMap<_, _> =
        state.servers.keys().filter(|id| state.is_schedulable(id)).map(predict_count).collect();
    for id in new_servers.iter().flat_map(|server| state.incoming.iter(server)) {
        counts.entry(&state.databases[&id].server).and_modify(|count| *count -= 1);
    }
    counts
}

/// Selects a database of the fullest server that is above `mean_count`. Ids are random, so the
/// databases that a new server gets are a uniform sample of the load.
fn take_database(
    Placement { state, view }: Placement,
    counts: &mut BTreeMap<&ServerId, usize>,
    mean_count: usize,
    batch: &MoveBatch,
) -> Option<(ServerId, DatabaseId)> {
    let is_movable = |id: &DatabaseId| batch.is_idle(*id) && !state.databases[id].is_pinned;
    loop {
        let (&source, count) = (counts.iter_mut())
            .filter(|(id, count)| **count > mean_count && view.get_condition(id).is_ready)
            .max_by_key(|(_, count)| **count)?;
        if let Some(id) = state.hosted.iter(source).find(is_movable) {
            *count -= 1;
            return Some((source.clone(), id));
        }
        counts.remove(source);
    }
}
