//! Moves databases from overloaded servers, by measured reads, ingest and stored bytes.

mod planner;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use pagestore_platform::TimeBounds;
use pagestore_protocol::control::LoadRates;
use pagestore_types::{ApiError, ServerId, Timestamp};
use planner::{Load, PlannedMove, ServerModel, plan_moves};
use tokio::time::{sleep, timeout};

use crate::{
    catalog::{CatalogState, Change, DatabaseRecord, MoveReason},
    fleet::Fleet,
    operations::run_move,
    placement::Placement,
    reconciler::Reconciler,
    term::Term,
};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Each round plans on the mean of this many samples, all taken after the previous round's moves.
const SAMPLES_PER_ROUND: u32 = 5;
const MAX_MOVES_PER_ROUND: usize = 4;
const MOVE_TIMEOUT: Duration = Duration::from_secs(30);
/// A database that was rebalanced stays for at least this long.
const COOLDOWN: Duration = Duration::from_secs(600);
/// The object store refuses the requests of a controller whose clock is further from its own.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(15 * 60);

pub(crate) struct Rebalancer {
    term: Term,
    fleet: Arc<Fleet>,
    reconciler: Arc<Reconciler>,
}

impl Rebalancer {
    pub fn new(term: Term, fleet: Arc<Fleet>, reconciler: Arc<Reconciler>) -> Arc<Self> {
        Arc::new(Self { term, fleet, reconciler })
    }

    pub async fn run_rounds(self: Arc<Self>) {
        loop {
            let mut servers = self.measure_load().await;
            let state = self.term.catalog.get_state();
            if state.is_rebalance_paused || !self.is_cluster_stable(&state) {
                continue;
            }
            let now = self.term.environment.get_cluster_time();
            servers.retain(|id, _| self.is_eligible(&state, id));
            for (server_id, server) in &mut servers {
                server.databases.retain(|id, _| {
                    let record = state.databases.get(id);
                    state.rebalance_times.get(id).is_none_or(|&time| has_cooled_down(time, now))
                        && record.is_some_and(|record| is_movable(record, server_id))
                });
            }
            let moves = plan_moves(servers, MAX_MOVES_PER_ROUND);
            if moves.is_empty() || self.record_move_times(&moves, now).await.is_err() {
                continue;
            }
            let executions = moves.iter().map(|planned| self.execute_planned_move(planned));
            _ = timeout(MOVE_TIMEOUT, join_all(executions)).await;
        }
    }

    /// A server that is slow or that clients cannot reach has little load for that very reason.
    fn is_eligible(&self, state: &CatalogState, id: &ServerId) -> bool {
        let view = self.fleet.get_view();
        let condition = view.get_condition(id);
        state.is_schedulable(id) && !condition.is_degraded && !condition.is_unstable
    }

    async fn record_move_times(
        &self,
        moves: &[PlannedMove],
        now: TimeBounds,
    ) -> Result<(), ApiError> {
        let transaction = self.term.catalog.transact(|transaction| {
            for (id, time) in transaction.rebalance_times.clone() {
                if has_cooled_down(time, now) {
                    transaction.push(Change::SetRebalanceTime(id, None));
                }
            }
            for planned in moves {
                transaction.push(Change::SetRebalanceTime(planned.database_id, Some(now.latest)));
            }
            Ok(())
        });
        transaction.await
    }

    async fn measure_load(&self) -> BTreeMap<ServerId, ServerModel> {
        let mut servers = BTreeMap::<ServerId, ServerModel>::new();
        let weight = 1.0 / f64::from(SAMPLES_PER_ROUND);
        for _ in 0..SAMPLES_PER_ROUND {
            sleep(SAMPLE_INTERVAL).await;
            let state = self.term.catalog.get_state();
            let view = self.fleet.get_view();
            for id in state.servers.keys() {
                let condition = view.get_condition(id);
                let load = condition.load;
                let server = servers.entry(id.clone()).or_default();
                server.is_saturated = condition.is_saturated;
                server.local_disk_limit_bytes = load.local_disk_limit_bytes;
                server.load.add_scaled(Load::from(load.total), weight);
                for &(database_id, rates) in condition.busiest_databases.iter() {
                    let database = server.databases.entry(database_id).or_default();
                    // A move takes only the owner's own reads along.
                    let reads_per_s = rates.reads_per_s.saturating_sub(rates.follower_reads_per_s);
                    database.add_scaled(Load::from(LoadRates { reads_per_s, ..rates }), weight);
                }
            }
        }
        servers
    }

    /// Loads measured during a drain, failover, fill or refill are about to change anyway.
    fn is_cluster_stable(&self, state: &CatalogState) -> bool {
        let view = self.fleet.get_view();
        let placement = Placement { state, view: &view };
        let mut servers = state.servers.values().filter(|server| server.is_schedulable());
        !self.reconciler.has_migration(placement) && servers.all(|server| {
                view.get_condition(&server.id).may_refill
                    // Such a fill stays open for a server that may never return.
                    && (!state.filling_servers.contains(&server.id) || placement.has_temporary_database(&server.id))
        })
    }

    async fn execute_planned_move(&self, planned: &PlannedMove) {
        let PlannedMove { database_id, source, destination } = planned;
        tracing::info!(%database_id, %source, %destination, "rebalancing");
        let execution =
            run_move(&self.term.catalog, *database_id, MoveReason::Rebalance, |state, record| {
                let is_allowed = is_movable(record, source)
                    && self.is_eligible(state, destination)
                    && !state.is_rebalance_paused;
                Ok(is_allowed.then(|| destination.clone()))
            });
        if let Err(error) = execution.await {
            tracing::debug!(%database_id, %error, "a planned move was not made");
        }
    }
}

/// A time beyond the [`MAX_CLOCK_SKEW`] must not keep the database for longer.
fn has_cooled_down(move_time: Timestamp, now: TimeBounds) -> bool {
    move_time.saturating_add(COOLDOWN) <= now.earliest
        || now.latest.saturating_add(MAX_CLOCK_SKEW) < move_time
}

fn is_movable(record: &DatabaseRecord, source: &ServerId) -> bool {
    record.server == *source && !record.is_pinned && record.operation.is_none()
}
