//! The requests on servers: shutdown, drain, activation, removal and the cluster's status.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use pagestore_protocol::Fence;
use pagestore_protocol::control::{
    ClusterInfo, DatabaseRates, DefaultsUpdate, RebalanceState, ServerInfo, ServerLoad, ServerState,
};
use pagestore_types::{ApiError, LogId, ProcessId, ServerId};
use tokio::time::{sleep, timeout};

use crate::{
    catalog::{CatalogState, Change, ProcessState, ServerRecord},
    default_limits::DefaultLimitsWriter,
    fleet::Fleet,
    log_servers::LogServers,
    placement::Placement,
    reconciler::Reconciler,
    routes::Routes,
    setting::Setting,
    term::Term,
};

/// How many databases are reported for each kind of load.
const BUSIEST_DATABASE_COUNT: usize = 10;
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const OWNERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct ServerAdministration {
    pub term: Term,
    pub fleet: Arc<Fleet>,
    pub reconciler: Arc<Reconciler>,
    pub routes: Arc<Routes>,
    pub log_servers: Arc<LogServers>,
    pub default_limits: Arc<DefaultLimitsWriter>,
    pub is_rebalance_enabled: bool,
    pub process_id: Option<ProcessId>,
    pub location_checksum: Option<u32>,
}

impl ServerAdministration {
    fn has_other_destination(&self, state: &CatalogState, id: &ServerId) -> bool {
        let placement = Placement { state, view: &self.fleet.get_view() };
        state.servers.keys().any(|other| other != id && placement.is_possible_destination(other))
    }

    /// Returns once the server has released its databases, without waiting for their destinations.
    pub async fn prepare_shutdown(&self, id: &ServerId, log_id: LogId) -> Result<(), ApiError> {
        let mark_stopping = self.term.catalog.transact(|transaction| {
            if let Some(server) = transaction.get_live_process(id, log_id).cloned() {
                let process_state = ProcessState::Stopping;
                transaction.push(Change::PutServer(ServerRecord { process_state, ..server }));
            }
            Ok(())
        });
        mark_stopping.await?;
        let is_finished = |state: &CatalogState| {
            (state.incoming.count(id) == 0 && self.reconciler.are_released(state.hosted.iter(id)))
                || state.get_live_process(id, log_id).is_none()
                || !self.has_other_destination(state, id)
        };
        while !is_finished(&self.term.catalog.get_state()) {
            sleep(RELEASE_POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub async fn drain_server(&self, id: &ServerId, fence: &Fence) -> Result<ServerInfo, ApiError> {
        let mark_drained = self.term.catalog.transact(|transaction| {
            let server = transaction.get_server(id)?.clone();
            let is_other_active = |other: &ServerRecord| other.id != *id && other.is_schedulable();
            let database_count = transaction.count_assigned(id);
            if database_count > 0 && !transaction.servers.values().any(is_other_active) {
                return Err(ApiError::invalid_argument(format!(
                    "server {id} has {database_count} databases and no other server is active"
                )));
            }
            if database_count > 0 && !self.has_other_destination(transaction, id) {
                return Err(ApiError::unavailable(format!(
                    "server {id} has {database_count} databases and every other server that could \
                     take them is unreachable"
                )));
            }
            fence.record_change(Setting::ServerState(id))?;
            transaction.push(Change::PutServer(ServerRecord { is_drained: true, ..server }));
            Ok(())
        });
        mark_drained.await?;
        let is_finished = |state: &CatalogState| {
            state.count_assigned(id) == 0
                || state.get_server(id).is_ok_and(|server| !server.is_drained)
        };
        loop {
            let drain = self.term.catalog.wait_until(is_finished);
            if timeout(OWNERSHIP_POLL_INTERVAL, drain).await.is_err() {
                self.check_drain_damage(id).await?;
                continue;
            }
            let may_own_database = self.routes.may_own_misrouted_database(id).await;
            let state = self.term.catalog.get_state();
            let server = state.get_server(id)?;
            if !server.is_drained {
                let message = format!("the drain cannot finish: server {id} was activated");
                return Err(ApiError::invalid_argument(message));
            } else if !may_own_database && state.count_assigned(id) == 0 {
                return Ok(self.describe_server(&state, server));
            }
            drop(state);
            sleep(OWNERSHIP_POLL_INTERVAL).await;
        }
    }

    /// Fails once every database that the drained server `id` still has needs a damaged object.
    async fn check_drain_damage(&self, id: &ServerId) -> Result<(), ApiError> {
        let state = self.term.catalog.get_state();
        let list_ids = || state.hosted.iter(id).chain(state.incoming.iter(id));
        let Some(database_id) = list_ids().next() else { return Ok(()) };
        if !list_ids().all(|it| self.reconciler.has_damage(it)) {
            return Ok(());
        }
        // The object may have been repaired since the last attempt.
        let repair = async {
            while self.reconciler.has_damage(database_id) {
                sleep(OWNERSHIP_POLL_INTERVAL).await;
            }
        };
        let database_count = state.count_assigned(id);
        self.reconciler.wait_unless_damaged(database_id, repair).await.map_err(|error| {
            ApiError::data_corrupt(format!(
                "server {id} keeps {database_count} databases that need a damaged object; {}",
                error.message
            ))
        })
    }

    pub async fn activate_server(
        &self,
        id: &ServerId,
        fence: &Fence,
    ) -> Result<ServerInfo, ApiError> {
        self.term
            .catalog
            .transact(|transaction| {
                let server =
                    ServerRecord { is_drained: false, ..transaction.get_server(id)?.clone() };
                fence.record_change(Setting::ServerState(id))?;
                transaction.push(Change::PutServer(server.clone()));
                Ok(self.describe_server(transaction, &server))
            })
            .await
    }

    pub async fn remove_server(
        &self,
        id: &ServerId,
        call_digest: Option<u128>,
        fence: &Fence,
    ) -> Result<(), ApiError> {
        self.term
            .catalog
            .transact(|transaction| {
                if transaction.has_removal(call_digest) {
                    return Ok(());
                }
                let is_down = transaction.get_server(id)?.is_down();
                let database_count = transaction.count_assigned(id);
                if database_count > 0 {
                    let message = format!("server {id} has {database_count} databases; drain it");
                    return Err(ApiError::invalid_argument(message));
                } else if !is_down {
                    let message = format!("server {id} is not down; stop its process first");
                    return Err(ApiError::invalid_argument(message));
                }
                fence.record_change(Setting::ServerState(id))?;
                for database_id in transaction.displaced.list(id) {
                    transaction.edit_database(database_id, |record| record.home_server = None);
                }
                transaction.push(Change::RemoveServer(id.clone()));
                transaction.record_removal(call_digest);
                Ok(())
            })
            .await
    }

    pub async fn set_rebalance_paused(
        &self,
        is_paused: bool,
        fence: &Fence,
    ) -> Result<ClusterInfo, ApiError> {
        let set_paused = self.term.catalog.transact(|transaction| {
            fence.record_change(Setting::Rebalancing)?;
            transaction.push(Change::SetRebalancePaused(is_paused));
            Ok(())
        });
        set_paused.await.map(|()| self.describe_cluster())
    }

    pub async fn update_defaults(
        &self,
        update: DefaultsUpdate,
        fence: &Fence,
    ) -> Result<ClusterInfo, ApiError> {
        update.limits.validate_values()?;
        let set_defaults = self.term.catalog.transact(|transaction| {
            let (mut defaults, version) =
                (transaction.defaults, transaction.default_retention_version);
            if let Some((new_s, condition)) = update.retention_s.zip(update.retention_condition) {
                condition.check_change(defaults.retention_s, version, new_s)?;
            }
            fence.record_change(Setting::Defaults)?;
            if update.retention_s.is_some() {
                transaction.push(Change::SetDefaultRetentionVersion(version + 1));
            }
            defaults.retention_s = update.retention_s.unwrap_or(defaults.retention_s);
            update.limits.apply_to(&mut defaults.limits);
            transaction.push(Change::SetDefaults(defaults));
            Ok(())
        });
        set_defaults.await?;
        self.default_limits.store_limits().await.map(|()| self.describe_cluster())
    }

    pub fn get_server(&self, id: &ServerId) -> Result<ServerInfo, ApiError> {
        let state = self.term.catalog.get_state();
        Ok(self.describe_server(&state, state.get_server(id)?))
    }

    pub fn list_servers(&self) -> Vec<ServerInfo> {
        let state = self.term.catalog.get_state();
        state.servers.values().map(|server| self.describe_server(&state, server)).collect()
    }

    pub fn describe_cluster(&self) -> ClusterInfo {
        let state = self.term.catalog.get_state();
        ClusterInfo {
            database_count: state.databases.len(),
            servers: self.list_servers(),
            rebalance_state: match (self.is_rebalance_enabled, state.is_rebalance_paused) {
                (false, _) => RebalanceState::Disabled,
                (true, true) => RebalanceState::Paused,
                (true, false) => RebalanceState::Running,
            },
            operation_count: state.busy_databases.len(),
            operations: self.reconciler.list_operations(),
            pending_purge_count: state.pending_purges.len(),
            format_level: self.term.bucket.get_format_level(),
            retired_log_count: state.retired_logs.len(),
            defaults: state.defaults,
            default_retention_version: state.default_retention_version,
            replication: self.log_servers.describe_replication(),
            busiest_databases: self.list_busiest_databases(&state),
            process_id: self.process_id,
            location_checksum: self.location_checksum,
        }
    }

    fn list_busiest_databases(&self, state: &CatalogState) -> Vec<DatabaseRates> {
        let (view, mut databases) = (self.fleet.get_view(), Vec::new());
        for server in state.servers.values() {
            let condition = view.get_condition(&server.id);
            // The list outlasts the server's process and its ownership of a database.
            if !condition.is_ready {
                continue;
            }
            for &(id, load) in condition.busiest_databases.iter() {
                if let Some(record) = state.databases.get(&id)
                    && record.server == server.id
                    && (load.reads_per_s > 0 || load.ingested_bytes_per_s > 0)
                {
                    databases.push(DatabaseRates {
                        id: Some(id),
                        name: record.name.clone(),
                        server: server.id.clone(),
                        load,
                    });
                }
            }
        }
        databases.sort_by_key(|database| Reverse(database.load.ingested_bytes_per_s));
        if let Some(others) = databases.get_mut(BUSIEST_DATABASE_COUNT..) {
            others.sort_by_key(|database| Reverse(database.load.reads_per_s));
        }
        databases.truncate(2 * BUSIEST_DATABASE_COUNT);
        databases.sort_by_key(|database| Reverse(database.load.reads_per_s));
        databases
    }

    fn describe_server(&self, state: &CatalogState, server: &ServerRecord) -> ServerInfo {
        let view = self.fleet.get_view();
        let condition = view.get_condition(&server.id);
        ServerInfo {
            id: server.id.clone(),
            address: server.address.clone(),
            zone: condition.zone.clone(),
            state: match server.process_state {
                ProcessState::Down => ServerState::Down,
                ProcessState::Stopping => ServerState::Stopping,
                ProcessState::Running if condition.has_fault => ServerState::Unreachable,
                ProcessState::Running if !server.is_drained => ServerState::Active,
                ProcessState::Running if state.count_assigned(&server.id) > 0 => {
                    ServerState::Draining
                }
                ProcessState::Running => ServerState::Drained,
            },
            database_count: state.hosted.count(&server.id),
            log_id: server.log_id,
            load: if condition.has_fault { ServerLoad::default() } else { condition.load },
        }
    }
}
