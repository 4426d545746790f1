//! The classes of operations. Each has its own limits, so that none waits behind another.

use pagestore_types::ServerId;

use crate::{
    budget::{StoreBudget, WorkKind},
    catalog::{DatabaseRecord, MoveReason, Operation},
};

/// Classes that share a rate take its permits in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    /// The recovery of a database that has traffic or that a client waits for.
    UrgentRecovery,
    /// A move that waits for the seal of a log, or for the repair of an object. Any number of them can
    /// be pending, and they would otherwise fill the classes that other databases need.
    BlockedMove,
    Create,
    Delete,
    RequestedMove,
    Shutdown,
    Drain,
    IdleRecovery,
    /// A refill, a fill or a rebalancing move.
    Refill,
}

/// The most attempts that run at once. The planner also keeps no more operations than this pending.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub fleet_count: usize,
    pub server_count: usize,
}

impl Class {
    pub const ALL: [Self; 9] = [
        Self::UrgentRecovery,
        Self::BlockedMove,
        Self::Create,
        Self::Delete,
        Self::RequestedMove,
        Self::Shutdown,
        Self::Drain,
        Self::IdleRecovery,
        Self::Refill,
    ];

    pub fn get_limits(self) -> Limits {
        let (fleet_count, server_count) = match self {
            Self::UrgentRecovery | Self::BlockedMove => (4096, 2048),
            Self::Create | Self::Delete | Self::RequestedMove => (512, 256),
            Self::Shutdown => (1024, 384),
            // Nearly half of them are waiting for the catalog at any time, and not for their server.
            Self::IdleRecovery => (1280, 1280),
            Self::Drain | Self::Refill => (1024, 64),
        };
        Limits { fleet_count, server_count }
    }

    /// Returns whether `budget` lets an attempt start now. The failover of a single server is bounded
    /// by that server's size, so only the failover of several has a rate.
    pub fn try_acquire_permit(self, budget: &StoreBudget, failed_server_count: usize) -> bool {
        match self {
            // The retries of a blocked move achieve nothing, so they must not use up the budget.
            Self::Create | Self::BlockedMove => true,
            Self::Delete => budget.try_acquire_permit(WorkKind::Delete),
            Self::Drain | Self::Refill => budget.try_acquire_permit(WorkKind::Move),
            Self::IdleRecovery if failed_server_count > 1 => {
                budget.try_acquire_permit(WorkKind::Move)
            }
            Self::UrgentRecovery | Self::IdleRecovery | Self::RequestedMove | Self::Shutdown => {
                budget.charge_permit(WorkKind::Move);
                true
            }
        }
    }
}

/// Identifies the queue of one class at the server that does most of the work. A server that is
/// stuck fills only its own queues.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueueId {
    pub class: Class,
    pub server: ServerId,
}

impl QueueId {
    pub fn new(record: &DatabaseRecord, operation: &Operation, is_urgent: bool) -> Self {
        let (class, server) = match operation {
            Operation::Create { .. } | Operation::Branch { .. } | Operation::Undelete { .. } => {
                (Class::Create, &record.server)
            }
            Operation::Delete | Operation::RecoverableDelete { .. } => {
                (Class::Delete, &record.server)
            }
            Operation::Move { destination, .. } if is_urgent => {
                (Class::UrgentRecovery, destination)
            }
            Operation::Move { destination, reason } => match reason {
                MoveReason::Request => (Class::RequestedMove, &record.server),
                MoveReason::Shutdown => (Class::Shutdown, &record.server),
                MoveReason::Drain => (Class::Drain, &record.server),
                MoveReason::Recovery => (Class::IdleRecovery, destination),
                MoveReason::Refill | MoveReason::Rebalance => (Class::Refill, destination),
            },
        };
        Self { class, server: server.clone() }
    }
}
