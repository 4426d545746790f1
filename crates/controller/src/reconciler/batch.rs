//! The moves that one pass of the reconciler adds to the catalog, within the limits of their classes.

use std::collections::BTreeMap;

use pagestore_types::{DatabaseId, ServerId};

use super::{
    class::{Class, QueueId},
    operation_table::OperationTable,
};
use crate::{
    catalog::{MoveReason, Transaction},
    operations::begin_move,
};

pub(super) struct PlannedMove {
    pub source: ServerId,
    pub destination: ServerId,
    pub reason: MoveReason,
}

pub(super) type PlannedMoves = BTreeMap<DatabaseId, PlannedMove>;

pub(super) struct MoveBatch<'a> {
    table: &'a OperationTable,
    moves: PlannedMoves,
    class_counts: [usize; Class::ALL.len()],
    queue_counts: BTreeMap<QueueId, usize>,
}

impl<'a> MoveBatch<'a> {
    pub fn new(table: &'a OperationTable) -> Self {
        Self {
            table,
            moves: BTreeMap::new(),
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
        !self.table.has_operation(id) && !self.moves.contains_key(&id)
    }

    pub fn push_move(&mut self, queue_id: &QueueId, id: DatabaseId, planned: PlannedMove) {
        self.class_counts[queue_id.class as usize] += 1;
        *self.queue_counts.entry(queue_id.clone()).or_default() += 1;
        self.moves.insert(id, planned);
    }

    pub fn into_moves(self) -> PlannedMoves {
        self.moves
    }
}

/// Records those of `moves` that no transaction has made obsolete since they were planned.
pub(super) fn begin_moves(transaction: &mut Transaction, moves: PlannedMoves) {
    for (id, PlannedMove { source, destination, reason }) in moves {
        let record = transaction.databases.get(&id);
        if record.is_some_and(|record| record.server == source && record.operation.is_none())
            && transaction.is_schedulable(&destination)
            && match reason {
                MoveReason::Refill => {
                    transaction.databases[&id].home_server.as_ref() == Some(&destination)
                }
                _ => !transaction.is_schedulable(&source),
            }
        {
            begin_move(transaction, id, destination, reason);
        }
    }
}
