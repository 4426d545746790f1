//! Plans the moves off a server that is drained, stopping or slow, and back once it is active.
//!
//! The server's record is the whole intent, so a migration resumes after a controller crash and
//! stops as soon as the server's state changes.

use std::collections::BTreeMap;

use pagestore_types::{DatabaseId, ServerId};

use super::{
    batch::{MoveBatch, PlannedMove},
    class::{Class, QueueId},
};
use crate::{
    budget::RateLimiter,
    catalog::{MoveReason, ProcessState, ServerRecord},
    placement::{DestinationHeap, Placement},
};

const MIN_MOVE_RATE_PER_S: usize = 300;
/// The moves of one server start evenly over this time. After SIGTERM it is part of the exit time.
const SHUTDOWN_DURATION_S: usize = 3;
const MIGRATION_DURATION_S: usize = 4;
/// Each database that returns on probation has shown the outcome before the next one does.
const PROBATION_MOVE_RATE_PER_S: f64 = 0.25;

#[derive(Default)]
pub(super) struct MigrationPlanner {
    /// One for each migration in progress.
    limiters: BTreeMap<Migration, RateLimiter>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Migration {
    queue_id: QueueId,
    is_probation: bool,
}

/// Returns the migration that `server` needs, and its rate per second.
fn find_migration(placement: Placement, server: &ServerRecord) -> Option<(Migration, f64)> {
    let (state, condition) = (placement.state, placement.view.get_condition(&server.id));
    let hosted_count = state.hosted.count(&server.id);
    let (class, database_count, duration_s) = match server.process_state {
        ProcessState::Stopping => (Class::Shutdown, hosted_count, SHUTDOWN_DURATION_S),
        ProcessState::Running if server.is_drained || condition.needs_drain => {
            (Class::Drain, hosted_count, MIGRATION_DURATION_S)
        }
        ProcessState::Running if condition.may_refill => {
            (Class::Refill, placement.count_returning(&server.id), MIGRATION_DURATION_S)
        }
        ProcessState::Running | ProcessState::Down => return None,
    };
    let is_probation = class == Class::Refill && condition.is_on_probation;
    let rate_per_s = match is_probation {
        true => PROBATION_MOVE_RATE_PER_S,
        false => (database_count / duration_s).max(MIN_MOVE_RATE_PER_S) as f64,
    };
    (database_count > 0).then(|| {
        let queue_id = QueueId { class, server: server.id.clone() };
        (Migration { queue_id, is_probation }, rate_per_s)
    })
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
        if migrations.is_empty() {
            return;
        }
        let destinations = DestinationHeap::new(placement, destinations.iter().copied());
        let Some(mut destinations) = destinations else { return };

        for (migration, rate_per_s) in &migrations {
            let queue_id @ QueueId { class, server } = &migration.queue_id;
            let limiter = previous_limiters.remove(migration);
            let mut limiter = limiter.unwrap_or_else(|| RateLimiter::new(*rate_per_s));
            let queue_count =
                migrations.iter().filter(|(it, _)| it.queue_id.class == *class).count();
            let get_source = |id: &DatabaseId| state.databases.get(id).map(|record| &record.server);
            let candidates: Box<dyn Iterator<Item = DatabaseId>> = match class {
                Class::Refill => Box::new(state.displaced.iter(server).filter(|id| {
                    get_source(id).is_some_and(|source| !view.get_condition(source).has_fault)
                        && !view.get_condition(server).withheld_ids.contains(id)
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
                    Class::Shutdown => (destinations.assign_database(), MoveReason::Shutdown),
                    _ => (destinations.assign_database(), MoveReason::Drain),
                };
                let source = state.databases[&id].server.clone();
                batch.push_move(queue_id, id, PlannedMove { source, destination, reason });
            }
            self.limiters.insert(migration.clone(), limiter);
        }
    }
}
