//! Server membership: registration, failure, drain, activation and removal.

use std::{sync::Arc, time::Duration};

use pagestore_protocol::control::{
    ClusterInfo, Heartbeat, HeartbeatReply, RebalanceState, ServerInfo, ServerState,
};
use pagestore_types::{ApiError, LogId, ServerId};
use tokio::time::sleep;

use crate::{
    catalog::{CatalogState, Change, EndedLogState, ProcessState, ServerRecord, Transaction},
    health::TICK_INTERVAL,
    leader::Leader,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Leader {
    pub async fn handle_heartbeat(&self, heartbeat: Heartbeat) -> Result<HeartbeatReply, ApiError> {
        let is_registered = |state: &CatalogState| {
            state.get_live_process(&heartbeat.server.id, heartbeat.log_id).is_some()
        };
        let state = self.catalog.get_state();
        if !is_registered(&state) && !state.has_log_ended(heartbeat.log_id) {
            self.check_lease().await?;
            self.catalog
                .transact(|transaction| self.register_server(transaction, &heartbeat))
                .await?;
        }
        let is_fenced = !is_registered(&self.catalog.get_state());
        if !is_fenced {
            self.health.lock().record_heartbeat(heartbeat);
        }
        // The refusal makes the server try the other controllers, one of which may be active.
        self.check_lease().await?;
        Ok(HeartbeatReply { interval_ms: HEARTBEAT_INTERVAL.as_millis() as u64, is_fenced })
    }

    fn register_server(
        &self,
        transaction: &mut Transaction,
        heartbeat: &Heartbeat,
    ) -> Result<(), ApiError> {
        let Heartbeat { server, log_id, .. } = heartbeat;
        let previous = transaction.servers.get(&server.id).cloned();
        let is_known = previous.as_ref().is_some_and(|previous| previous.log_id == *log_id);
        if is_known || transaction.has_log_ended(*log_id) {
            return Ok(());
        }
        let mut health = self.health.lock();
        if let Some(previous) = &previous {
            // Otherwise two processes with one id would fence each other forever.
            let is_running = !previous.is_down() && !health.is_suspect(&server.id);
            if is_running && previous.address != server.address {
                return Err(ApiError::unavailable(format!(
                    "server id {} is in use by the process at {}",
                    server.id, previous.address
                )));
            }
            // A log that is already trimmed is trimmed again: a suspended process may have woken
            // up and stored more objects before it noticed the seal.
            transaction.push(Change::PutEndedLog(previous.log_id, EndedLogState::Retired));
        }
        tracing::info!(server = %server.id, address = server.address, %log_id, "server registered");
        health.record_heartbeat(heartbeat.clone());
        transaction.push(Change::PutServer(ServerRecord {
            id: server.id.clone(),
            address: server.address.clone(),
            log_id: *log_id,
            process_state: ProcessState::Running,
            is_drained: previous.is_some_and(|previous| previous.is_drained),
        }));
        Ok(())
    }

    pub async fn run_failure_detector(self: Arc<Self>) {
        loop {
            sleep(TICK_INTERVAL).await;
            let state = self.catalog.get_state();
            self.links.retain_live(&state);
            self.failover_plans.retain_unfinished(&state);
            let failed = self.health.lock().advance_tick(&state, self.catalog.has_lease());
            if failed.is_empty() {
                continue;
            }
            let mark_down = self.catalog.transact(|transaction| {
                failed.iter().for_each(|(id, log_id)| self.mark_down(transaction, id, *log_id));
                Ok(())
            });
            // After a refusal the next tick reports the same servers.
            _ = mark_down.await;
        }
    }

    fn mark_down(&self, transaction: &mut Transaction, id: &ServerId, log_id: LogId) {
        let Some(server) = transaction.get_live_process(id, log_id).cloned() else { return };
        if server.process_state == ProcessState::Running {
            let database_count = transaction.hosted.count(id);
            tracing::warn!(server = %id, %log_id, database_count, "server failed");
            self.metrics.count_failover();
        }
        transaction.push(Change::PutEndedLog(log_id, EndedLogState::Retired));
        transaction
            .push(Change::PutServer(ServerRecord { process_state: ProcessState::Down, ..server }));
    }

    /// Returns once the server has released its databases, without waiting for their destinations.
    pub async fn prepare_shutdown(&self, id: &ServerId, log_id: LogId) -> Result<(), ApiError> {
        let mark_stopping = self.catalog.transact(|transaction| {
            if let Some(server) = transaction.get_live_process(id, log_id).cloned() {
                let process_state = ProcessState::Stopping;
                transaction.push(Change::PutServer(ServerRecord { process_state, ..server }));
            }
            Ok(())
        });
        mark_stopping.await?;
        let is_finished = |state: &CatalogState| {
            (state.incoming.count(id) == 0 && self.are_released(state.hosted.iter(id)))
                || state.get_live_process(id, log_id).is_none()
                || !state.has_schedulable_server()
        };
        while !is_finished(&self.catalog.get_state()) {
            sleep(RELEASE_POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub async fn drain_server(&self, id: &ServerId) -> Result<ServerInfo, ApiError> {
        let mark_drained = self.catalog.transact(|transaction| {
            let server = transaction.get_server(id)?.clone();
            let is_other_active = |other: &ServerRecord| other.id != *id && other.is_schedulable();
            let database_count = transaction.count_assigned(id);
            if database_count > 0 && !transaction.servers.values().any(is_other_active) {
                return Err(ApiError::invalid_argument(format!(
                    "server {id} has {database_count} databases and no other server is active"
                )));
            }
            transaction.push(Change::PutServer(ServerRecord { is_drained: true, ..server }));
            Ok(())
        });
        mark_drained.await?;
        let is_finished = |state: &CatalogState| {
            state.count_assigned(id) == 0
                || state.get_server(id).is_ok_and(|server| !server.is_drained)
        };
        let state = self.catalog.wait_until(is_finished).await;
        Ok(self.describe_server(&state, state.get_server(id)?))
    }

    pub async fn activate_server(&self, id: &ServerId) -> Result<ServerInfo, ApiError> {
        self.catalog
            .transact(|transaction| {
                let server =
                    ServerRecord { is_drained: false, ..transaction.get_server(id)?.clone() };
                transaction.push(Change::PutServer(server.clone()));
                Ok(self.describe_server(transaction, &server))
            })
            .await
    }

    pub async fn remove_server(&self, id: &ServerId) -> Result<(), ApiError> {
        self.catalog
            .transact(|transaction| {
                let is_down = transaction.get_server(id)?.is_down();
                let database_count = transaction.count_assigned(id);
                if database_count > 0 {
                    let message = format!("server {id} has {database_count} databases; drain it");
                    return Err(ApiError::invalid_argument(message));
                } else if !is_down {
                    let message = format!("server {id} is not down; stop its process first");
                    return Err(ApiError::invalid_argument(message));
                }
                for database_id in transaction.displaced.list(id) {
                    transaction.edit_database(database_id, |record| record.home_server = None);
                }
                transaction.push(Change::RemoveServer(id.clone()));
                Ok(())
            })
            .await
    }

    pub async fn set_rebalance_paused(&self, is_paused: bool) -> Result<ClusterInfo, ApiError> {
        let set_paused = self.catalog.transact(|transaction| {
            transaction.push(Change::SetRebalancePaused(is_paused));
            Ok(())
        });
        set_paused.await.map(|()| self.describe_cluster())
    }

    pub fn list_servers(&self) -> Vec<ServerInfo> {
        let state = self.catalog.get_state();
        state.servers.values().map(|server| self.describe_server(&state, server)).collect()
    }

    pub fn describe_cluster(&self) -> ClusterInfo {
        let state = self.catalog.get_state();
        ClusterInfo {
            database_count: state.databases.len(),
            servers: self.list_servers(),
            rebalance_state: match (self.is_rebalance_enabled, state.is_rebalance_paused) {
                (false, _) => RebalanceState::Disabled,
                (true, true) => RebalanceState::Paused,
                (true, false) => RebalanceState::Running,
            },
            operation_count: state.busy_databases.len(),
            operations: self.list_operations(&state),
            pending_purge_count: state.pending_purges.len(),
            retired_log_count: state.retired_logs.len(),
            replication: self.log_servers.describe_replication(),
        }
    }

    fn describe_server(&self, state: &CatalogState, server: &ServerRecord) -> ServerInfo {
        let health = self.health.lock();
        ServerInfo {
            id: server.id.clone(),
            address: server.address.clone(),
            state: match server.process_state {
                ProcessState::Down => ServerState::Down,
                ProcessState::Stopping => ServerState::Stopping,
                ProcessState::Running if health.is_suspect(&server.id) => ServerState::Unreachable,
                ProcessState::Running if !server.is_drained => ServerState::Active,
                ProcessState::Running if state.count_assigned(&server.id) > 0 => {
                    ServerState::Draining
                }
                ProcessState::Running => ServerState::Drained,
            },
            database_count: state.hosted.count(&server.id),
            log_id: server.log_id,
            load: health.get_load(&server.id),
        }
    }
}
