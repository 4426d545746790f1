//! Plans the moves off servers that are down. Databases with traffic go first.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use pagestore_types::{DatabaseId, LogId, ServerId};
use tokio::time::Instant;

use super::{
    batch::{MoveBatch, PlannedMove},
    class::{Class, QueueId},
    failover_plan::{Assignment, FailedServer, plan_failover},
};
use crate::{
    catalog::{DatabaseRecord, MoveReason, ServerRecord},
    fleet::FollowerCandidates,
    placement::Placement,
};

/// Idle databases stay for this long after a failure, since a fenced process restarts by itself.
const RESTART_DELAY: Duration = Duration::from_secs(2);
/// They also stay for this long after a server has joined, since theirs may be starting too.
const CLUSTER_START_DELAY: Duration = Duration::from_secs(3);
/// If most servers are down, their idle databases stay for this long. They would overload the
/// survivors, and a failure of that size, such as a power loss, is usually repaired.
const MAJORITY_FAILURE_DELAY: Duration = Duration::from_secs(600);
/// That delay does not apply to this many databases or fewer.
const MAX_UNDELAYED_DATABASE_COUNT: usize = 1024;

pub(super) struct RecoveryPlanner {
    /// The databases that have traffic or a waiting client, by their server. A server that has a
    /// fault collects them too, so that they are known when it is declared down.
    urgent_ids: BTreeMap<ServerId, BTreeSet<DatabaseId>>,
    assignments: Vec<Assignment>,
    /// The failed processes and the destinations for which `assignments` were made.
    planned_log_ids: BTreeSet<LogId>,
    planned_destinations: Vec<ServerId>,
    live_server_count: usize,
    /// No idle database moves before this time.
    idle_start_time: Instant,
    majority_failure_time: Option<Instant>,
}

impl RecoveryPlanner {
    pub fn new() -> Self {
        Self {
            urgent_ids: BTreeMap::new(),
            assignments: Vec::new(),
            planned_log_ids: BTreeSet::new(),
            planned_destinations: Vec::new(),
            live_server_count: 0,
            idle_start_time: Instant::now(),
            majority_failure_time: None,
        }
    }

    /// Returns the number of servers that are down and still have databases.
    pub fn count_failed_servers(&self) -> usize {
        self.planned_log_ids.len()
    }

    pub fn mark_urgent(&mut self, record: &DatabaseRecord) {
        self.urgent_ids.entry(record.server.clone()).or_default().insert(record.id);
    }

    /// Clears the mark of a database whose operation has begun, and returns whether it had one.
    pub fn take_urgency(&mut self, record: &DatabaseRecord) -> bool {
        self.urgent_ids.get_mut(&record.server).is_some_and(|ids| ids.remove(&record.id))
    }

    pub fn plan_moves(
        &mut self,
        placement: Placement,
        destinations: &[&ServerId],
        batch: &mut MoveBatch,
    ) {
        let Placement { state, view } = placement;
        let is_failed =
            |server: &ServerRecord| server.is_down() && state.hosted.count(&server.id) > 0;
        let failed: Vec<_> = state.servers.values().filter(|server| is_failed(server)).collect();
        self.urgent_ids.retain(|id, _| {
            view.get_condition(id).has_fault || state.servers.get(id).is_some_and(is_failed)
        });
        self.update_assignments(placement, &failed, destinations);
        let may_move_idle = self.may_move_idle_databases(placement, &failed, destinations.len());

        if failed.is_empty() {
            return;
        }
        let is_hosted = |source: &ServerId, id: &DatabaseId| {
            state.databases.get(id).is_some_and(|it| it.server == *source)
        };
        let destination_ids: BTreeSet<_> =
            self.assignments.iter().map(|it| &it.destination).collect();
        let mut push_moves =
            |class, assignment: &Assignment, ids: &mut dyn Iterator<Item = DatabaseId>| {
                let Assignment { source, destination, .. } = assignment;
                let queue_id = QueueId { class, server: destination.clone() };
                let capacity = batch.get_capacity(&queue_id, destination_ids.len());
                let ids: Vec<_> = ids.filter(|&id| batch.is_idle(id)).take(capacity).collect();
                for id in ids {
                    let (source, destination) = (source.clone(), destination.clone());
                    let planned = PlannedMove { source, destination, reason: MoveReason::Recovery };
                    batch.push_move(&queue_id, id, planned);
                }
            };
        // A database with traffic has a follower, whose caches its next attachment takes over.
        let (followers, mut promoted_ids) = (FollowerCandidates::new(state, view), BTreeSet::new());
        for (source, ids) in failed.iter().filter_map(|it| self.urgent_ids.get_key_value(&it.id)) {
            let mut ids_by_follower = BTreeMap::<_, Vec<_>>::new();
            for &id in ids.iter().filter(|id| is_hosted(source, id)) {
                ids_by_follower
                    .entry(followers.find_follower(state, id, source))
                    .or_default()
                    .push(id);
            }
            for (follower, ids) in ids_by_follower {
                let Some(follower) = follower.filter(|it| destinations.contains(it)) else {
                    continue;
                };
                let (source, destination) = (source.clone(), follower.clone());
                let assignment =
                    Assignment { source, ids: ids[0]..=ids[ids.len() - 1], destination };
                push_moves(Class::UrgentRecovery, &assignment, &mut ids.iter().copied());
                promoted_ids.extend(ids);
            }
        }
        let no_ids = BTreeSet::new();
        for assignment @ Assignment { source, ids, .. } in &self.assignments {
            let urgent_ids = self.urgent_ids.get(source).unwrap_or(&no_ids);
            let mut candidates = (urgent_ids.range(ids.clone()).copied())
                .filter(|id| is_hosted(source, id) && !promoted_ids.contains(id));
            push_moves(Class::UrgentRecovery, assignment, &mut candidates);
            if may_move_idle || state.servers[source].is_drained {
                let hosted_ids = state.hosted.iter_range(source, ids.clone());
                let mut candidates = hosted_ids.filter(|id| !urgent_ids.contains(id));
                push_moves(Class::IdleRecovery, assignment, &mut candidates);
            }
        }
    }

    /// Plans again if another server has failed or the destinations have changed.
    fn update_assignments(
        &mut self,
        placement: Placement,
        failed: &[&ServerRecord],
        destinations: &[&ServerId],
    ) {
        let Placement { state, view } = placement;
        let previous_log_ids = std::mem::replace(
            &mut self.planned_log_ids,
            failed.iter().map(|server| server.log_id).collect(),
        );
        let has_new_failure = !self.planned_log_ids.is_subset(&previous_log_ids);
        if !has_new_failure && self.planned_destinations.iter().eq(destinations.iter().copied()) {
            if self.planned_log_ids != previous_log_ids {
                self.assignments.retain(|it| failed.iter().any(|server| server.id == it.source));
            }
            return;
        }
        if destinations.len() > self.planned_destinations.len() {
            self.idle_start_time = Instant::now() + CLUSTER_START_DELAY;
        } else if has_new_failure {
            self.idle_start_time = self.idle_start_time.max(Instant::now() + RESTART_DELAY);
        }
        self.planned_destinations = destinations.iter().copied().cloned().collect();
        let describe_failure = |server: &&ServerRecord| {
            let busiest_ids: Vec<_> = view.get_condition(&server.id).iter_active_ids().collect();
            // Only at the time of the failure does the last heartbeat tell where the traffic is.
            if !previous_log_ids.contains(&server.log_id) && !destinations.is_empty() {
                self.urgent_ids.entry(server.id.clone()).or_default().extend(&busiest_ids);
            }
            FailedServer {
                id: server.id.clone(),
                database_ids: state.hosted.list(&server.id),
                busiest_ids,
            }
        };
        let failed: Vec<_> = failed.iter().map(describe_failure).collect();
        let mut survivors = destinations.to_vec();
        survivors.sort_by_cached_key(|id| placement.count_expected(id));
        self.assignments = plan_failover(&failed, &survivors);
    }

    fn may_move_idle_databases(
        &mut self,
        placement: Placement,
        failed: &[&ServerRecord],
        destination_count: usize,
    ) -> bool {
        // A server that has registered ends a majority failure before it is a destination.
        let live_count = placement.state.servers.values().filter(|it| !it.is_down()).count();
        if live_count > std::mem::replace(&mut self.live_server_count, live_count) {
            self.idle_start_time = Instant::now() + CLUSTER_START_DELAY;
        }
        let count_hosted = |server: &&ServerRecord| placement.state.hosted.count(&server.id);
        let is_majority_failure = failed.len() > destination_count
            && failed.iter().map(count_hosted).sum::<usize>() > MAX_UNDELAYED_DATABASE_COUNT;
        self.majority_failure_time =
            is_majority_failure.then(|| self.majority_failure_time.unwrap_or_else(Instant::now));
        Instant::now() >= self.idle_start_time
            && self
                .majority_failure_time
                .is_none_or(|time| time.elapsed() >= MAJORITY_FAILURE_DELAY)
    }
}
