//! Heartbeats, and the registration of the process that sends its first one.

use std::time::Duration;

use futures::FutureExt;
use pagestore_commit_log::LogState;
use pagestore_protocol::control::{Heartbeat, HeartbeatReply};
use pagestore_types::{ApiError, ErrorCode, LogId, ServerAddress, ServerId, Zone};
use tokio::time::timeout;

use super::{Fleet, follower_candidates::FollowerCandidates};
use crate::catalog::{
    CatalogState, Change, EndedLogState, ProcessState, ServerRecord, Transaction,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A server repeats its request for a confirmation, so these reads must not accumulate in an outage.
const HEADER_READ_TIMEOUT: Duration = Duration::from_secs(1);
/// A new server gets no share that is smaller than this, since such counts say little about load.
const MIN_FILL_DATABASE_COUNT: usize = 32;

impl Fleet {
    pub async fn handle_heartbeat(&self, heartbeat: Heartbeat) -> Result<HeartbeatReply, ApiError> {
        let catalog = &self.term.catalog;
        // A process of an earlier release loses its registration in a migration.
        let is_registered = |state: &CatalogState| {
            state.get_live_process(&heartbeat.server.id, heartbeat.log_id).is_some()
                && heartbeat.supported_format_level >= state.required_level
        };
        let state = catalog.get_state();
        if !is_registered(&state) && !state.has_log_ended(heartbeat.log_id) {
            self.term.check_lease().await?;
            self.check_id_unused(&state, &heartbeat.server)?;
            if self.is_log_open(&heartbeat).await? {
                catalog
                    .transact(|transaction| self.register_server(transaction, &heartbeat))
                    .await?;
                self.health.lock().invalidate_view();
            }
        }
        let is_fenced = !is_registered(&catalog.get_state());
        let takeover_memory_bytes = self.get_view().estimate_takeover_memory(&heartbeat.server.id);
        let id = heartbeat.server.id.clone();
        if !is_fenced {
            if let Some(log_id) = heartbeat.exited_log_id {
                self.term.recovery.get_lease_deadlines().record_exit(log_id);
            }
            let zone = heartbeat.zone.clone();
            self.health.lock().record_heartbeat(heartbeat);
            self.record_zone(id.clone(), zone);
        }
        // The refusal makes the server try the other controllers, one of which may be active.
        self.term.check_lease().await?;
        let write_sizes = self.health.lock().get_cluster_write_sizes(&id);
        let sharing_changes = self.health.lock().sharing_changes.list_changed_ids();
        let follower_candidate_checksum =
            Some(FollowerCandidates::compute_checksum(&catalog.get_state(), &self.get_view()));
        Ok(HeartbeatReply {
            interval_ms: HEARTBEAT_INTERVAL.as_millis() as u64,
            is_fenced,
            takeover_memory_bytes,
            catalog_version: catalog.get_head_version(),
            default_limits: catalog.get_state().defaults.limits,
            time: Some(self.term.environment.get_wall_time()),
            needs_write_probe: self.health.lock().needs_write_probes(),
            write_sizes,
            sharing_changes,
            follower_candidate_checksum,
            format_level: self.term.bucket.get_format_level(),
        })
    }

    /// The catalog alone cannot confirm a process: its successor seals the log before it registers.
    pub async fn confirm_log(&self, id: &ServerId, log_id: LogId) -> Result<bool, ApiError> {
        if self.term.catalog.get_state().get_live_process(id, log_id).is_none() {
            return Ok(false);
        }
        let header = timeout(HEADER_READ_TIMEOUT, self.term.recovery.get_header(log_id))
            .await
            .map_err(|_| {
                ApiError::unavailable(format!(
                    "the header of log {log_id} was not read within {HEADER_READ_TIMEOUT:?}"
                ))
            })?;
        Ok(header?.state == LogState::Open)
    }

    /// Stages the zone of a server if the catalog lacks it. The heartbeat does not wait for the commit.
    fn record_zone(&self, id: ServerId, zone: Option<Zone>) {
        let needs_change = |state: &CatalogState| {
            state.servers.contains_key(&id) && state.server_zones.get(&id) != zone.as_ref()
        };
        if needs_change(&self.term.catalog.get_state()) {
            let transaction = self.term.catalog.transact(|transaction| {
                if needs_change(transaction) {
                    transaction.push(Change::SetServerZone(id.clone(), zone.clone()));
                }
                Ok(())
            });
            _ = transaction.now_or_never();
        }
    }

    /// Fails unless the log of the process is in this controller's store. This covers a separate
    /// log bucket, and servers whose handshake has no process id.
    async fn is_log_open(&self, heartbeat: &Heartbeat) -> Result<bool, ApiError> {
        match self.term.recovery.get_header(heartbeat.log_id).await.map_err(ApiError::from) {
            Ok(header) => Ok(header.state == LogState::Open),
            Err(error) if error.code == ErrorCode::DataCorrupt => {
                Err(ApiError::permission_denied(format!(
                    "server {} and this controller use different object stores: in the \
                     controller's store, {}",
                    heartbeat.server.id, error.message
                )))
            }
            Err(error) => Err(error),
        }
    }

    /// Without this check, two processes with one id would fence each other forever.
    fn check_id_unused(
        &self,
        state: &CatalogState,
        server: &ServerAddress,
    ) -> Result<(), ApiError> {
        let is_other_process = |previous: &&ServerRecord| {
            previous.address != server.address
                && !self.health.lock().is_presumed_dead(previous.log_id)
        };
        let Some(previous) = state.get_live_server(&server.id).filter(is_other_process) else {
            return Ok(());
        };
        let owner = ServerAddress { id: server.id.clone(), address: previous.address.clone() };
        let message =
            format!("server id {} is in use by the process at {}", owner.id, owner.address);
        Err(ApiError::unavailable(message).with_owner(Some(owner)))
    }

    fn register_server(
        &self,
        transaction: &mut Transaction,
        heartbeat: &Heartbeat,
    ) -> Result<(), ApiError> {
        let Heartbeat { server, log_id, .. } = heartbeat;
        let previous = transaction.servers.get(&server.id).cloned();
        let is_known = previous.as_ref().is_some_and(|previous| previous.log_id == *log_id);
        let is_outdated = heartbeat.supported_format_level < transaction.required_level;
        if is_known || is_outdated || transaction.has_log_ended(*log_id) {
            return Ok(());
        }
        self.check_id_unused(transaction, server)?;
        if let Some(previous) = &previous {
            // A log that is already trimmed is trimmed again: a suspended process may have woken
            // up and stored more objects before it noticed the seal.
            transaction.push(Change::PutEndedLog(previous.log_id, EndedLogState::Retired));
        }
        tracing::info!(server = %server.id, address = server.address, %log_id, "server registered");
        self.health.lock().record_heartbeat(heartbeat.clone());
        let active_count = transaction.servers.values().filter(|it| it.is_schedulable()).count();
        if previous.is_none()
            && transaction.databases.len() / (active_count + 1) >= MIN_FILL_DATABASE_COUNT
        {
            transaction.push(Change::SetServerFilling(server.id.clone(), true));
        }
        transaction.push(Change::PutServer(ServerRecord {
            id: server.id.clone(),
            address: server.address.clone(),
            log_id: *log_id,
            process_state: ProcessState::Running,
            is_drained: previous.is_some_and(|previous| previous.is_drained),
        }));
        Ok(())
    }
}
