//! The moves that one pass of the reconciler adds to the catalog, within the limits of their classes.

use std::collections::BTreeMap;

use pagestore_types::{DatabaseId, ServerId};

use super::{
    class::{Class, QueueId},
    operation_table::OperationTable,
};
use crate::{
    catalog::{CatalogState, Change, MoveReason, Operation, Transaction},
    operations::begin_move,
};

pub(super) struct PlannedMove {
    pub source: ServerId,
    pub destination: ServerId,
    pub reason: MoveReason,
}

#[derive(Default)]
pub(super) struct Plan {
    moves: BTreeMap<DatabaseId, PlannedMove>,
    /// The new servers that now have their share.
    filled_servers: Vec<ServerId>,
}

pub(super) struct MoveBatch<'a> {
    pub table: &'a OperationTable,
    plan: Plan,
    class_counts: [usize; Class::ALL.len()],
    queue_counts: BTreeMap<QueueId, usize>,
}

impl<'a> MoveBatch<'a> {
    pub fn new(table: &'a OperationTable) -> Self {
        Self {
            table,
            plan: Plan::default(),
            class_counts: Default::default(),
            queue_counts: BTreeMap::new(),
        }
    }

    /// Returns how many more moves a queue takes, if `queue_count` queues share its class equally.
    pub fn get_capacity(&self, queue_id: &QueueId, queue_count: usize) -> usize {
        let (QueueId { class, server }, limits) = (queue_id, queue_id.class.get_limits());
        let queue_limit = limits.server_count.min(limits.fleet_count / queue_count.max(1)).max(1);
        let queue_length = self.table.count_pending_in_queue(*class, server)
            + self.queue_counts.get(queue_id).unwrap_or(&0);
        let class_length =
            self.table.count_pending_in_class(*class) + self.class_counts[*class as usize];
        queue_limit
            .saturating_sub(queue_length)
            .min(limits.fleet_count.saturating_sub(class_length))
    }

    /// Returns whether the database has no operation, neither pending nor in this batch.
    pub fn is_idle(&self, id: DatabaseId) -> bool {
        !self.table.has_operation(id) && !self.plan.moves.contains_key(&id)
    }

    pub fn push_move(&mut self, queue_id: &QueueId, id: DatabaseId, planned: PlannedMove) {
        self.class_counts[queue_id.class as usize] += 1;
        *self.queue_counts.entry(queue_id.clone()).or_default() += 1;
        self.plan.moves.insert(id, planned);
    }

    pub fn finish_fill(&mut self, server: ServerId) {
        self.plan.filled_servers.push(server);
    }

    /// Returns `None` if nothing was planned.
    pub fn into_plan(self) -> Option<Plan> {
        Some(self.plan).filter(|plan| !plan.moves.is_empty() || !plan.filled_servers.is_empty())
    }
}

impl Plan {
    /// Records the moves that no transaction has made obsolete since `planned_state`.
    pub fn record_changes(self, transaction: &mut Transaction, planned_state: &CatalogState) {
        for (id, PlannedMove { source, destination, reason }) in self.moves {
            let Some(record) = transaction.databases.get(&id) else { continue };
            let is_needed = match reason {
                MoveReason::Refill => record.home_server.as_ref() == Some(&destination),
                MoveReason::Rebalance => !record.is_pinned && !transaction.is_rebalance_paused,
                _ => transaction.servers.get(&source) == planned_state.servers.get(&source),
            };
            let is_possible = record.server == source
                && record.operation.is_none()
                && transaction.is_schedulable(&destination);
            match reason {
                _ if !is_needed || !is_possible => {}
                // A fill leaves the home server as it is, so a displaced database still returns.
                MoveReason::Rebalance => transaction.edit_database(id, |record| {
                    record.operation = Some(Operation::Move { destination, reason });
                }),
                _ => begin_move(transaction, id, destination, reason),
            }
        }
        for server in self.filled_servers {
            transaction.push(Change::SetServerFilling(server, false));
        }
    }
}
