//! The failure detector, and the latest load report of each server.
//!
//! Time is counted in ticks of the detector's own loop. A controller that was paused or starved
//! has counted no ticks meanwhile, so its own pause does not count as silence of the servers.

use std::{collections::BTreeMap, time::Duration};

use pagestore_protocol::control::{Heartbeat, LoadRates, ServerLoad};
use pagestore_types::{DatabaseId, LogId, ServerId};

use crate::catalog::{CatalogState, ProcessState};

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// After a takeover, servers need this long to find the new controller.
const TAKEOVER_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// If most servers are silent but some are not, failover resumes after this long.
const MAJORITY_FAILURE_TIMEOUT: Duration = Duration::from_secs(10);
/// A server whose log is stalled for this long, while the controller reaches object storage, is
/// cut off from object storage. It exceeds a request timeout plus a retry.
const STORAGE_STALL_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct HealthMonitor {
    failure_timeout: Duration,
    servers: BTreeMap<ServerId, ServerHealth>,
    /// Outlasts the entry in `servers`, because a failover starts with these databases.
    busiest_databases: BTreeMap<ServerId, Vec<(DatabaseId, LoadRates)>>,
    term_duration: Duration,
    /// How long the controller has had no reason to suspect itself.
    confident_duration: Duration,
    majority_failure_duration: Duration,
    suspension_reason: Option<&'static str>,
}

#[derive(Default)]
struct ServerHealth {
    silence: Duration,
    storage_stall: Duration,
    load: ServerLoad,
}

impl ServerHealth {
    /// Half of each timeout, so that servers that were lost together are all suspects by the time
    /// the first of them would fail.
    fn is_suspect(&self, failure_timeout: Duration) -> bool {
        self.silence >= failure_timeout / 2 || self.storage_stall >= STORAGE_STALL_TIMEOUT / 2
    }
}

impl HealthMonitor {
    pub fn new(failure_timeout: Duration) -> Self {
        Self {
            failure_timeout,
            servers: BTreeMap::new(),
            busiest_databases: BTreeMap::new(),
            term_duration: Duration::ZERO,
            confident_duration: Duration::ZERO,
            majority_failure_duration: Duration::ZERO,
            suspension_reason: None,
        }
    }

    pub fn record_heartbeat(&mut self, heartbeat: Heartbeat) {
        let server = self.servers.entry(heartbeat.server.id.clone()).or_default();
        server.silence = Duration::ZERO;
        server.storage_stall = Duration::from_millis(heartbeat.storage_stall_ms);
        server.load = heartbeat.load;
        if let Some(mut databases) = heartbeat.busiest_databases {
            databases.truncate(Heartbeat::MAX_DATABASE_COUNT);
            self.busiest_databases.insert(heartbeat.server.id, databases);
        }
    }

    /// Returns the processes to declare down. `has_lease` tells whether object storage responds.
    pub fn advance_tick(
        &mut self,
        state: &CatalogState,
        has_lease: bool,
    ) -> Vec<(ServerId, LogId)> {
        self.term_duration += TICK_INTERVAL;
        self.servers.retain(|id, _| state.get_live_server(id).is_some());
        self.busiest_databases.retain(|id, _| state.servers.contains_key(id));
        let live_servers = || state.servers.values().filter(|server| !server.is_down());
        let (mut suspect_count, mut healthy_count) = (0, 0);
        for server in live_servers() {
            let health = self.servers.entry(server.id.clone()).or_default();
            health.silence += TICK_INTERVAL;
            if !health.is_suspect(self.failure_timeout) {
                healthy_count += 1;
            } else if server.process_state == ProcessState::Running {
                suspect_count += 1;
            }
        }

        let is_majority_suspect = suspect_count > healthy_count;
        self.majority_failure_duration = match is_majority_suspect && healthy_count > 0 {
            true => self.majority_failure_duration + TICK_INTERVAL,
            false => Duration::ZERO,
        };
        let suspension_reason = if !has_lease {
            Some("the catalog cannot be written")
        } else if is_majority_suspect && self.majority_failure_duration < MAJORITY_FAILURE_TIMEOUT {
            Some("most servers are unreachable")
        } else {
            None
        };
        if std::mem::replace(&mut self.suspension_reason, suspension_reason) != suspension_reason {
            match suspension_reason {
                Some(reason) => {
                    tracing::warn!(reason, suspect_count, healthy_count, "failover is suspended")
                }
                None => tracing::info!("failover is no longer suspended"),
            }
        }
        let is_confident =
            suspension_reason.is_none() && self.term_duration >= TAKEOVER_GRACE_PERIOD;
        self.confident_duration =
            if is_confident { self.confident_duration + TICK_INTERVAL } else { Duration::ZERO };

        live_servers()
            .filter(|server| {
                let health = &self.servers[&server.id];
                health.silence.min(self.confident_duration) >= self.failure_timeout
                    || health.storage_stall.min(self.confident_duration) >= STORAGE_STALL_TIMEOUT
            })
            .map(|server| (server.id.clone(), server.log_id))
            .collect()
    }

    /// Returns whether the controller trusts its own view of the cluster.
    pub fn is_confident(&self) -> bool {
        self.confident_duration > Duration::ZERO
    }

    pub fn is_suspect(&self, id: &ServerId) -> bool {
        self.servers.get(id).is_some_and(|server| server.is_suspect(self.failure_timeout))
    }

    pub fn is_any_server_in_contact(&self) -> bool {
        self.servers.values().any(|server| server.silence < self.failure_timeout)
    }

    pub fn get_load(&self, id: &ServerId) -> ServerLoad {
        self.servers.get(id).map(|server| server.load).unwrap_or_default()
    }

    pub fn get_busiest_databases(&self, id: &ServerId) -> &[(DatabaseId, LoadRates)] {
        self.busiest_databases.get(id).map_or(&[], Vec::as_slice)
    }

    pub fn is_among_busiest(&self, server: &ServerId, database_id: DatabaseId) -> bool {
        self.get_busiest_databases(server).iter().any(|(id, _)| *id == database_id)
    }
}
