//! Moves all databases off a server that is drained, stopping or down, and back once it is active.
//!
//! The server's record is the whole intent, so a migration resumes after a controller crash and
//! stops as soon as the server's state changes.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use pagestore_types::{DatabaseId, ServerId};
use tokio::time::{sleep, timeout};

use crate::{
    catalog::{CatalogState, MoveReason, ProcessState, ServerRecord},
    leader::Leader,
    pacer::Pacer,
};

const ROUND_INTERVAL: Duration = Duration::from_millis(50);
const MIN_MOVE_RATE_PER_S: usize = 300;
/// After this long a move stops counting against the concurrency limit, so that stuck databases
/// cannot hold up the others.
const MOVE_SLOT_TIMEOUT: Duration = Duration::from_secs(5);
/// A server must stay up this long before its databases return.
const REFILL_DELAY: Duration = Duration::from_secs(2);
/// When a stopped cluster starts, the first server must not be given the databases of the rest.
const CLUSTER_START_DELAY: Duration = Duration::from_secs(3);

fn list_migrations(state: &CatalogState) -> Vec<(ServerId, MoveReason)> {
    let get_migration = |server: &ServerRecord| {
        let (reason, index) = match server.process_state {
            ProcessState::Down => (MoveReason::Recovery, &state.hosted),
            ProcessState::Stopping => (MoveReason::Shutdown, &state.hosted),
            ProcessState::Running if server.is_drained => (MoveReason::Drain, &state.hosted),
            ProcessState::Running => (MoveReason::Refill, &state.displaced),
        };
        (index.count(&server.id) > 0).then(|| (server.id.clone(), reason))
    };
    state.servers.values().filter_map(get_migration).collect()
}

impl Leader {
    pub async fn supervise_migrations(self: Arc<Self>) {
        loop {
            if !self.catalog.get_state().has_schedulable_server() {
                let state = self.catalog.wait_until(CatalogState::has_schedulable_server).await;
                if !state.databases.is_empty() {
                    sleep(CLUSTER_START_DELAY).await;
                }
            }
            let run_task =
                |leader: Arc<Self>, (server, reason)| leader.run_migration(server, reason);
            tokio::select! {
                biased;
                _ = self.catalog.wait_until(|state| !state.has_schedulable_server()) => {}
                () = self.clone().supervise_tasks(list_migrations, run_task) => {}
            }
        }
    }

    async fn run_migration(self: Arc<Self>, server: ServerId, reason: MoveReason) {
        // The moves start evenly over `duration_s`, which after SIGTERM is part of the exit time.
        let (concurrency, duration_s) = match reason {
            MoveReason::Shutdown => (128, 3),
            // In a failover, databases with clients or uncovered log entries bypass these limits.
            _ => (64, 4),
        };
        if reason == MoveReason::Refill {
            sleep(REFILL_DELAY).await;
        }
        loop {
            let ids = self.list_migration_candidates(&server, reason);
            let pacer = Pacer::new((ids.len() / duration_s).max(MIN_MOVE_RATE_PER_S));
            let migrate = async |id| {
                pacer.wait_for_turn().await;
                self.migrate_database(id, &server, reason).await;
            };
            stream::iter(ids).for_each_concurrent(concurrency, migrate).await;
            sleep(ROUND_INTERVAL).await;
        }
    }

    /// Returns the busiest databases first, since they take the longest to warm up.
    fn list_migration_candidates(&self, server: &ServerId, reason: MoveReason) -> Vec<DatabaseId> {
        let state = self.catalog.get_state();
        let index = if reason == MoveReason::Refill { &state.displaced } else { &state.hosted };
        let mut ids = index.list(server);
        ids.retain(|id| !state.busy_databases.contains(id));
        let health = self.health.lock();
        ids.sort_by_cached_key(|id| {
            let busiest = health.get_busiest_databases(&state.databases[id].server);
            let rates = busiest.iter().find(|(busy_id, _)| busy_id == id);
            Reverse(rates.map(|(_, rates)| rates.ingested_bytes_per_s))
        });
        ids
    }

    async fn migrate_database(&self, id: DatabaseId, server: &ServerId, reason: MoveReason) {
        let migration = self.run_move(id, reason, |state, record| {
            if reason == MoveReason::Refill {
                Ok(record.home_server.clone().filter(|home| state.is_schedulable(home)))
            } else if record.server == *server && !state.is_schedulable(server) {
                let planned = self.find_failover_destination(state, record);
                let preferred: Vec<_> = record.home_server.iter().chain(&planned).collect();
                self.choose_server(state, &preferred).map(Some)
            } else {
                Ok(None)
            }
        });
        // Whatever the outcome, the next round finds the database if it still has to move.
        _ = timeout(MOVE_SLOT_TIMEOUT, migration).await;
    }
}
