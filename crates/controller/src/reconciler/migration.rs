//! Plans the moves off a server that is drained or stopping, and back once it is active.
//!
//! The server's record is the whole intent, so a migration resumes after a controller crash and
//! stops as soon as the server's state changes.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};

use pagestore_types::{DatabaseId, ServerId};

use super::{
    batch::{MoveBatch, PlannedMove},
    class::{Class, QueueId},
};
use crate::{
    budget::RateLimiter,
    catalog::{MoveReason, ProcessState, ServerRecord},
    placement::Placement,
};

const MIN_MOVE_RATE_PER_S: usize = 300;
/// The moves of one server start evenly over this time. After SIGTERM it is part of the exit time.
const SHUTDOWN_DURATION_S: usize = 3;
const MIGRATION_DURATION_S: usize = 4;

#[derive(Default)]
pub(super) struct MigrationPlanner {
    /// One for each migration in progress.
    limiters: BTreeMap<QueueId, RateLimiter>,
}

/// Returns the migration that `server` needs, and its rate per second.
fn find_migration(placement: Placement, server: &ServerRecord) -> Option<(QueueId, usize)> {
    let Placement { state, view } = placement;
    let (class, index, duration_s) = match server.process_state {
        ProcessState::Stopping => (Class::Shutdown, &state.hosted, SHUTDOWN_DURATION_S),
        ProcessState::Running if server.is_drained => {
            (Class::Drain, &state.hosted, MIGRATION_DURATION_S)
        }
        ProcessState::Running if view.get_condition(&server.id).may_refill => {
            (Class::Refill, &state.displaced, MIGRATION_DURATION_S)
        }
        ProcessState::Running | ProcessState::Down => return None,
    };
    let database_count = index.count(&server.id);
    let rate_per_s = (database_count / duration_s).max(MIN_MOVE_RATE_PER_S);
    (database_count > 0).then(|| (QueueId { class, server: server.id.clone() }, rate_per_s))
}

impl MigrationPlanner {
    pub fn has_migrations(&self) -> bool {
        !self.limiters.is_empty()
    }

    pub fn plan_moves(
        &mut self,
        placement: Placement,
        destinations: &[&ServerId],
        batch: &mut MoveBatch,
    ) {
        let Placement { state, view } = placement;
        let mut previous_limiters = std::mem::take(&mut self.limiters);
        let migrations: Vec<_> =
            state.servers.values().filter_map(|server| find_migration(placement, server)).collect();
        if migrations.is_empty() || destinations.is_empty() {
            return;
        }
        let mut destinations: BinaryHeap<_> =
            destinations.iter().map(|&id| Reverse((placement.count_expected(id), id))).collect();
        let mut take_emptiest_destination = || {
            let mut emptiest = destinations.peek_mut().expect("there is a destination");
            emptiest.0.0 += 1;
            emptiest.0.1.clone()
        };

        for (queue_id @ QueueId { class, server }, rate_per_s) in &migrations {
            let limiter = previous_limiters.remove(queue_id);
            let mut limiter = limiter.unwrap_or_else(|| RateLimiter::new(*rate_per_s as f64));
            let queue_count = migrations.iter().filter(|(other, _)| other.class == *class).count();
            let get_source = |id: &DatabaseId| state.databases.get(id).map(|record| &record.server);
            let candidates: Box<dyn Iterator<Item = DatabaseId>> = match class {
                Class::Refill => Box::new(state.displaced.iter(server).filter(|id| {
                    get_source(id).is_some_and(|source| !view.get_condition(source).has_fault)
                })),
                // The busiest go first, since they take the longest to warm up.
                _ => {
                    let busiest_ids = view.get_condition(server).iter_busiest_ids();
                    let hosted_ids = busiest_ids.filter(|id| get_source(id) == Some(server));
                    Box::new(hosted_ids.chain(state.hosted.iter(server)))
                }
            };
            let ids: Vec<_> = (candidates.filter(|&id| batch.is_idle(id)))
                .take(batch.get_capacity(queue_id, queue_count))
                .take_while(|_| limiter.try_acquire_permit())
                .collect();
            for id in ids {
                let (destination, reason) = match class {
                    Class::Refill => (server.clone(), MoveReason::Refill),
                    Class::Shutdown => (take_emptiest_destination(), MoveReason::Shutdown),
                    _ => (take_emptiest_destination(), MoveReason::Drain),
                };
                let source = state.databases[&id].server.clone();
                batch.push_move(queue_id, id, PlannedMove { source, destination, reason });
            }
            self.limiters.insert(queue_id.clone(), limiter);
        }
    }
}
