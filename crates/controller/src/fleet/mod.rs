//! The page servers as the controller sees them: registration, health and calls.
//!
//! ```text
//! heartbeats, pings, stored heartbeats ─► observation ─► detector ─► a process is declared down
//!                                               └──────► view ─────► placement
//! ```
//!
//! Invariants:
//! - A server is called, or named in a route, only after it has proved during this term that it
//!   uses this controller's object store. The catalog is no proof, because it may be a copy.
//! - Every call ends when the log of its process does.

mod detector;
mod health;
mod links;
mod observation;
mod registration;
mod view;

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use pagestore_protocol::{
    Authenticator,
    control::{ServerRequest, StoredHeartbeat},
};
use pagestore_types::{ApiError, DatabaseId, LogId, ServerId, envelope::FormatLevel};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::view::FleetView;
use self::{
    health::{HealthMonitor, TICK_INTERVAL},
    links::ServerLinks,
    observation::LinkState,
};
use crate::{
    catalog::{CatalogState, Change, EndedLogState, ProcessState, ServerRecord, Transaction},
    term::Term,
};

/// It exceeds the 30 s that the shutdown of an attachment may take.
const CALL_TIMEOUT: Duration = Duration::from_secs(35);
/// A server whose heartbeat is overdue is pinged at every tick instead.
const PING_INTERVAL: Duration = Duration::from_secs(1);
const STORE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const STORE_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// Checks overlap, so that one slow request does not delay a failover.
const MAX_CONCURRENT_STORE_CHECKS: usize = 3;

pub(crate) struct Fleet {
    term: Term,
    links: ServerLinks,
    health: Mutex<HealthMonitor>,
}

impl Fleet {
    pub fn new(term: Term, authenticator: Authenticator, failure_timeout: Duration) -> Arc<Self> {
        Arc::new(Self {
            links: ServerLinks::new(term.environment.clone(), authenticator),
            health: Mutex::new(HealthMonitor::new(failure_timeout)),
            term,
        })
    }

    pub fn get_view(&self) -> Arc<FleetView> {
        self.health.lock().get_view(&self.term.catalog.get_state())
    }

    /// Returns whether the controller trusts its own view of the cluster.
    pub fn is_view_reliable(&self) -> bool {
        self.health.lock().is_view_reliable()
    }

    /// Returns the supported and the current format level in the process's latest heartbeat.
    pub fn get_format_levels(&self, server: &ServerRecord) -> Option<(FormatLevel, FormatLevel)> {
        self.health.lock().get_observation(server.log_id)?.format_levels
    }

    pub fn is_any_server_in_contact(&self) -> bool {
        self.health.lock().is_any_server_in_contact()
    }

    /// Records that a client has refreshed a route to `server`, as it does after a failed request.
    pub fn record_lookup(&self, server: &ServerRecord) {
        self.health.lock().record_lookup(server.log_id);
    }

    /// Records that an operator's request needs an answer from `server`.
    pub fn record_blocked_request(&self, server: &ServerRecord) {
        self.health.lock().record_blocked_request(server.log_id);
    }

    /// Fails unless `server` has proved that it uses this controller's object store.
    pub fn check_verified(&self, server: &ServerRecord) -> Result<(), ApiError> {
        let health = self.health.lock();
        let observation = health.get_observation(server.log_id);
        let cause =
            match observation.map(|observation| (observation.is_verified, &observation.link)) {
                Some((true, _)) => return Ok(()),
                Some((false, LinkState::Failed { cause, .. })) => cause,
                _ => "it sends no heartbeat to this controller",
            };
        Err(ApiError::unavailable(format!(
            "server {} has not proved that it uses this controller's object store: {cause}",
            server.id
        )))
    }

    /// Fails as soon as the process is declared down, even if its connection still responds.
    pub async fn call_server<T: DeserializeOwned>(
        &self,
        server: &ServerRecord,
        database_id: DatabaseId,
        request: ServerRequest,
    ) -> Result<T, ApiError> {
        let call = async {
            let connection = self.links.connect(server).await?;
            if connection.get_peer_id().is_none() {
                self.check_verified(server)?;
            }
            connection.call_server(database_id, request, CALL_TIMEOUT).await
        };
        tokio::select! {
            biased;
            () = self.term.catalog.wait_for_log_end(server.log_id) => {
                Err(ApiError::unavailable(format!("server {} has failed", server.id)))
            }
            result = call => result,
        }
    }

    /// Fails unless `server` answers at its advertised address now.
    pub async fn probe_link(&self, server: &ServerRecord) -> Result<(), ApiError> {
        let probe_time = self.health.lock().get_time();
        let result = self.links.ping_server(server).await;
        let mut health = self.health.lock();
        match result {
            Ok(connection) => {
                health.record_link_success(server.log_id, connection.get_peer_id().is_some());
                Ok(())
            }
            Err(failure) => {
                let message = format!("server {} is unreachable: {}", server.id, failure.cause);
                health.record_link_failure(server.log_id, failure, probe_time);
                Err(ApiError::unavailable(message))
            }
        }
    }

    pub async fn supervise_link_probes(self: Arc<Self>) {
        self.term.supervise_tasks(&self, list_live_processes, Self::run_link_probes).await;
    }

    async fn run_link_probes(self: Arc<Self>, (id, log_id): (ServerId, LogId)) {
        let Some(server) = self.term.catalog.get_state().get_live_process(&id, log_id).cloned()
        else {
            return;
        };
        let is_overdue = || {
            let health = self.health.lock();
            health.get_observation(log_id).is_some_and(|it| it.is_overdue(health.get_time()))
        };
        let (mut next_probe_time, mut was_reachable) = (Instant::now(), true);
        loop {
            let is_overdue = is_overdue();
            if is_overdue || Instant::now() >= next_probe_time {
                let result = self.probe_link(&server).await;
                if let Err(error) = &result
                    && was_reachable
                {
                    tracing::info!(%error, "a server does not answer at its advertised address");
                }
                was_reachable = result.is_ok();
                // When heartbeats resume, the next probe follows at once.
                if !is_overdue {
                    next_probe_time = Instant::now() + PING_INTERVAL;
                }
            }
            sleep(TICK_INTERVAL).await;
        }
    }

    /// While a server has a fault, reads the evidence that object storage has.
    pub async fn run_store_checks(self: Arc<Self>) {
        let ticks = stream::repeat(()).then(|()| sleep(STORE_CHECK_INTERVAL));
        ticks.for_each_concurrent(MAX_CONCURRENT_STORE_CHECKS, |()| self.check_store()).await;
    }

    async fn check_store(&self) {
        let Some(log_ids) = self.health.lock().plan_store_check() else { return };
        let (bucket, start_time) = (&self.term.bucket, self.health.lock().get_time());
        let read_heartbeat = async |log_id| {
            let key = StoredHeartbeat::get_key(log_id);
            if let Ok(Ok(object)) = timeout(STORE_CHECK_TIMEOUT, bucket.get(&key)).await {
                let stored = object.and_then(|it| StoredHeartbeat::decode(log_id, &it.content));
                self.health.lock().record_stored_heartbeat(log_id, stored, start_time);
            }
        };
        // Like a seal, a listing needs every endpoint that stores commit logs.
        let list_heartbeats = async {
            let listing = timeout(STORE_CHECK_TIMEOUT, bucket.list(StoredHeartbeat::KEY_PREFIX));
            let is_success = matches!(listing.await, Ok(Ok(_)));
            self.health.lock().record_log_store_check(is_success);
        };
        futures::join!(join_all(log_ids.into_iter().map(read_heartbeat)), list_heartbeats);
    }

    pub async fn run_failure_detector(self: Arc<Self>) {
        let catalog = &self.term.catalog;
        loop {
            sleep(TICK_INTERVAL).await;
            let state = catalog.get_state();
            self.links.retain_live(&state);
            let failures = self.health.lock().advance_tick(&state, catalog.has_lease());
            if failures.is_empty() {
                continue;
            }
            let mark_down = catalog.transact(|transaction| {
                for (server, evidence) in &failures {
                    self.mark_down(transaction, server, evidence);
                }
                Ok(())
            });
            // After a refusal the next tick reports the same servers.
            _ = mark_down.await;
        }
    }

    fn mark_down(&self, transaction: &mut Transaction, server: &ServerRecord, evidence: &str) {
        let (id, log_id) = (&server.id, server.log_id);
        let Some(server) = transaction.get_live_process(id, log_id).cloned() else { return };
        if server.process_state == ProcessState::Running {
            let database_count = transaction.hosted.count(id);
            tracing::warn!(server = %id, %log_id, database_count, evidence, "server failed");
            self.term.metrics.count_failover();
            self.health.lock().record_failure(id);
        }
        transaction.push(Change::PutEndedLog(log_id, EndedLogState::Retired));
        transaction
            .push(Change::PutServer(ServerRecord { process_state: ProcessState::Down, ..server }));
    }
}

pub(crate) fn list_live_processes(state: &CatalogState) -> Vec<(ServerId, LogId)> {
    let servers = state.servers.values().filter(|server| !server.is_down());
    servers.map(|server| (server.id.clone(), server.log_id)).collect()
}
