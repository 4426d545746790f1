//! The registry of log servers, and the advice that it gives to the owners of commit logs.
//!
//! Invariants:
//! - All state is rebuilt from the heartbeats of log servers and the periodic requests of owners.
//!   None of it is in the catalog, so a copy of the bucket knows no log server.
//! - The controller never contacts a log server and never writes a log header. Wrong advice costs
//!   an ensemble change, which is always safe.

mod placement;
mod registry;
mod store_access;
#[cfg(test)]
mod tests;

use std::{sync::Arc, time::Duration};

use pagestore_commit_log::LogRecovery;
use pagestore_protocol::{
    Fence, Response,
    control::{
        LogServerHeartbeat, LogServerInfo, LogServerRequest, LogServerState, ReplicationInfo,
    },
};
use pagestore_types::{ApiError, LogId, ServerId, envelope::FormatLevel};
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::{family::Family, gauge::Gauge};
use tokio::time::{sleep, sleep_until};

use self::{registry::Registry, store_access::read_headers};
use crate::{
    catalog::{Catalog, CatalogState},
    setting::Setting,
};

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const HEADER_READ_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct LogServers {
    registry: Mutex<Registry>,
}

impl LogServers {
    pub async fn handle_request(
        &self,
        request: LogServerRequest,
        catalog: &Catalog,
        fence: &Fence,
    ) -> Result<Response, ApiError> {
        Ok(match request {
            LogServerRequest::Heartbeat(heartbeat) => {
                let abandoned_logs = list_abandoned_logs(&heartbeat, &catalog.get_state());
                let mut reply = self.registry.lock().record_heartbeat(*heartbeat)?;
                reply.catalog_version = catalog.get_head_version();
                reply.abandoned_logs = abandoned_logs;
                Response::encode_json(&reply)
            }
            LogServerRequest::GetLastHeartbeat { server } => {
                Response::encode_json(&self.registry.lock().get_last_heartbeat(&server))
            }
            LogServerRequest::PlaceEnsemble(request) => {
                Response::encode_json(&self.registry.lock().place_ensemble(*request))
            }
            LogServerRequest::Drain { server } => {
                Response::encode_json(&self.drain_server(&server, fence).await?)
            }
            LogServerRequest::Activate { server } => {
                Response::encode_json(&self.activate_server(&server, fence).await?)
            }
            LogServerRequest::Remove { server } => {
                Response::encode_json(&self.begin_change(&server, fence)?.remove_server(&server)?)
            }
        })
    }

    /// Sends no request while all log servers can read the store.
    pub async fn run_header_reads(self: Arc<Self>, recovery: LogRecovery) {
        loop {
            sleep(HEADER_READ_INTERVAL).await;
            let log_ids = self.registry.lock().list_unread_logs();
            let reads = read_headers(&recovery, log_ids).await;
            self.registry.lock().record_header_reads(reads);
        }
    }

    pub fn describe_server(&self, id: &ServerId) -> Result<LogServerInfo, ApiError> {
        let registry = self.registry.lock();
        registry.ensure_reported(id)?;
        registry.describe_server(id)
    }

    pub fn describe_replication(&self) -> ReplicationInfo {
        self.registry.lock().describe_replication()
    }

    /// Returns the running log servers that could not start at `level`.
    pub async fn list_servers_below(&self, level: FormatLevel) -> Vec<ServerId> {
        let startup_end_time = self.registry.lock().get_startup_end_time();
        sleep_until(startup_end_time).await;
        self.registry.lock().list_servers_below(level)
    }

    fn begin_change(
        &self,
        id: &ServerId,
        fence: &Fence,
    ) -> Result<MutexGuard<'_, Registry>, ApiError> {
        let registry = self.registry.lock();
        registry.ensure_reported(id)?;
        fence.record_change(Setting::LogServerState(id)).map(|()| registry)
    }

    /// Returns once the log server has stored the activation, since no controller stores it.
    async fn activate_server(
        &self,
        id: &ServerId,
        fence: &Fence,
    ) -> Result<LogServerInfo, ApiError> {
        self.begin_change(id, fence)?.set_draining(id, false)?;
        loop {
            let (info, is_stored) = {
                let registry = self.registry.lock();
                (registry.describe_server(id)?, registry.is_drain_state_stored(id))
            };
            match info.state {
                LogServerState::Draining | LogServerState::Drained => {
                    let message =
                        format!("the activation cannot finish: log server {id} was drained");
                    return Err(ApiError::invalid_argument(message));
                }
                _ if is_stored => return Ok(info),
                LogServerState::Down => {
                    let message =
                        format!("log server {id} is down, and cannot store its activation");
                    return Err(ApiError::unavailable(message));
                }
                _ => sleep(DRAIN_POLL_INTERVAL).await,
            }
        }
    }

    async fn drain_server(&self, id: &ServerId, fence: &Fence) -> Result<LogServerInfo, ApiError> {
        let mut info = self.begin_change(id, fence)?.set_draining(id, true)?;
        loop {
            let obstacle = match info.state {
                LogServerState::Drained => return Ok(info),
                LogServerState::Down => Some("is down, and its disk may hold untrimmed segments"),
                LogServerState::Active | LogServerState::Failed => Some("was activated"),
                LogServerState::Draining | LogServerState::Stopping => None,
            };
            if let Some(obstacle) = obstacle {
                let message = format!("the drain cannot finish: log server {id} {obstacle}");
                return Err(ApiError::invalid_argument(message));
            }
            sleep(DRAIN_POLL_INTERVAL).await;
            info = self.registry.lock().describe_server(id)?;
        }
    }
}

/// A log that neither the store nor the catalog knows is from before a restore of the store. No seal
/// or recovery will ask for its segments, and nothing else would trim them.
fn list_abandoned_logs(heartbeat: &LogServerHeartbeat, state: &CatalogState) -> Vec<LogId> {
    let is_abandoned = |log_id: &&LogId| {
        !state.retired_logs.contains(*log_id)
            && state.servers.values().all(|server| server.log_id != **log_id)
    };
    heartbeat.headerless_logs.iter().filter(is_abandoned).copied().collect()
}

pub(crate) fn register_replication_gauges(
    registry: &mut prometheus_client::registry::Registry,
    replication: &ReplicationInfo,
) {
    let server_counts = [
        ("active", LogServerState::Active),
        ("draining", LogServerState::Draining),
        ("drained", LogServerState::Drained),
        ("stopping", LogServerState::Stopping),
        ("failed", LogServerState::Failed),
        ("down", LogServerState::Down),
    ]
    .map(|(label, state)| {
        (label, replication.log_servers.iter().filter(|server| server.state == state).count())
    });
    let log_counts = [
        ("replicated", replication.replicated_log_count),
        ("degraded", replication.degraded_log_count),
        ("unreplicated", replication.unreplicated_log_count),
    ];
    for (name, help, counts) in [
        ("log_servers", "Registered log servers", &server_counts[..]),
        ("commit_logs", "Commit logs of running servers", &log_counts[..]),
    ] {
        let gauges = Family::<[(&str, &str); 1], Gauge>::default();
        for &(state, count) in counts {
            gauges.get_or_create(&[("state", state)]).set(count as i64);
        }
        registry.register(name, help, gauges);
    }
}
