//! Tells the controller that this log server can join ensembles. Serving never depends on it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{BoxFuture, ready};
use pagestore_log_protocol::LogServerRecord;
use pagestore_node::ProcessMarker;
use pagestore_protocol::{
    ControllerLink, StoreBinding,
    control::{ControllerRequest, LogServerHeartbeat, LogServerHeartbeatReply, LogServerRequest},
};
use pagestore_store_identity::StoreIdentity;
use pagestore_types::{ApiError, ProcessId, ServerId, envelope::FormatLevel};
use tokio::time::{Instant, sleep, timeout};

use crate::{node::Node, replicas::HeaderView};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
/// Every owner asks the controller about its ensemble within this time.
const OWNER_POLL_PERIOD: Duration = Duration::from_millis(750);
/// A controller refuses a process whose marker is lost, so failing heartbeats store it again.
const MARKER_WRITE_INTERVAL: Duration = Duration::from_secs(5);
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns what the controller last heard from the previous process with this `id`. That is more recent
/// than its record in object storage, above all after an outage of the store.
pub(crate) async fn fetch_last_report(
    link: &ControllerLink,
    id: &ServerId,
) -> Option<LogServerRecord> {
    let request =
        ControllerRequest::LogServer(LogServerRequest::GetLastHeartbeat { server: id.clone() });
    let heartbeat: Option<LogServerHeartbeat> = link.call(request, ATTEMPT_TIMEOUT).await.ok()?;
    heartbeat.map(|LogServerHeartbeat { member, state_version, .. }| LogServerRecord {
        member,
        state_version,
    })
}

/// Presents this process's id, which the controller checks, but does not check the controller's.
pub(crate) struct OneWayBinding(pub ProcessId);

impl StoreBinding for OneWayBinding {
    fn get_process_id(&self) -> ProcessId {
        self.0
    }

    fn verify_peer(&self, _: ProcessId) -> BoxFuture<'_, Result<(), ApiError>> {
        Box::pin(ready(Ok(())))
    }
}

pub(crate) struct Heartbeats {
    node: Arc<Node>,
    link: ControllerLink,
    /// Has a [`OneWayBinding`], so it reaches a controller that has started since the store became unreadable.
    unverified_link: ControllerLink,
    marker: Arc<ProcessMarker>,
    identity: Arc<StoreIdentity>,
    is_registered: AtomicBool,
    is_stopping: AtomicBool,
}

impl Heartbeats {
    pub fn new(
        node: Arc<Node>,
        link: ControllerLink,
        unverified_link: ControllerLink,
        marker: Arc<ProcessMarker>,
        identity: Arc<StoreIdentity>,
    ) -> Self {
        let is_registered = node.settings.controller_addresses.is_empty().into();
        let is_stopping = false.into();
        Self { node, link, unverified_link, marker, identity, is_registered, is_stopping }
    }

    /// Succeeds from the first accepted heartbeat until the shutdown, while the disk works.
    pub fn check_health(&self) -> Result<(), ApiError> {
        if self.is_stopping.load(Relaxed) {
            Err(ApiError::unavailable("the log server is shutting down"))
        } else if !self.is_registered.load(Relaxed) {
            Err(ApiError::unavailable("the log server has not registered with a controller yet"))
        } else {
            self.node.get_failure().map_or(Ok(()), |failure| Err(ApiError::unavailable(failure)))
        }
    }

    pub async fn send_heartbeats(self: Arc<Self>) {
        let (mut was_accepted, mut marker_write_time) = (None, Instant::now());
        loop {
            let result = self.send_heartbeat().await;
            if was_accepted.replace(result.is_ok()) != Some(result.is_ok()) {
                match &result {
                    Ok(_) => tracing::info!("a controller accepts heartbeats"),
                    Err(error) => tracing::warn!(%error, "no controller accepts heartbeats"),
                }
            }
            if result.is_err() && self.node.store_failure.lock().is_some() {
                self.request_fences().await;
            }
            if result.is_err() && marker_write_time.elapsed() >= MARKER_WRITE_INTERVAL {
                marker_write_time = Instant::now();
                let _ = timeout(ATTEMPT_TIMEOUT, self.marker.store_marker()).await;
            }
            sleep(result.map_or(RETRY_INTERVAL, |reply| Duration::from_millis(reply.interval_ms)))
                .await;
        }
    }

    /// Announces the shutdown, and waits for a bounded time until spares have taken over.
    pub async fn hand_over_logs(&self) {
        self.is_stopping.store(true, Relaxed);
        let start_time = Instant::now();
        let handover = async {
            while let Ok(reply) = self.send_heartbeat().await
                && !self.node.replicas.lock().list_logs().is_empty()
                && (reply.leaving_log_count > 0 || start_time.elapsed() < OWNER_POLL_PERIOD)
            {
                sleep(RETRY_INTERVAL).await;
            }
        };
        if timeout(HANDOVER_TIMEOUT, handover).await.is_err() {
            tracing::warn!(timeout = ?HANDOVER_TIMEOUT, "some logs have not moved to a spare");
        }
    }

    fn create_request(&self) -> ControllerRequest {
        let node = &self.node;
        let headerless_logs = node.replicas.lock().list_headerless_logs();
        let pending_fences = node.replicas.lock().pending_fences.iter().copied().collect();
        let store_failure = node.store_failure.lock().clone();
        let is_draining = node.is_draining.load(Relaxed);
        let has_unstored_drain_state = *node.stored_drain_state.lock() != Some(is_draining);
        // In this order, a concurrent trim shows in at least one of the two.
        let load = node.measure_load();
        let has_unerased_segments = node.replicas.lock().files.has_unerased_segments();
        let heartbeat = LogServerHeartbeat {
            headerless_logs,
            store_failure,
            pending_fences,
            member: node.member.clone(),
            zone: Some(node.settings.zone.clone()),
            is_draining,
            has_unstored_drain_state,
            may_be_member: node.may_be_member.load(Relaxed),
            is_stopping: self.is_stopping.load(Relaxed),
            failure: node.get_failure(),
            load,
            has_unerased_segments,
            state_version: node.state_version.load(Relaxed),
            supported_format_level: FormatLevel::LATEST,
            sentinel_file_time: self.identity.get_file_time(),
        };
        ControllerRequest::LogServer(LogServerRequest::Heartbeat(heartbeat.into()))
    }

    async fn send_heartbeat(&self) -> Result<LogServerHeartbeatReply, ApiError> {
        let (node, request) = (&self.node, self.create_request());
        let reply: LogServerHeartbeatReply = self.link.call(request, ATTEMPT_TIMEOUT).await?;
        node.is_draining.store(reply.is_draining, Relaxed);
        node.replicas.lock().files.has_no_erasure_delay = reply.is_draining;
        reply
            .abandoned_logs
            .iter()
            .for_each(|&log_id| node.replicas.lock().discard_abandoned_log(log_id));
        self.apply_fences(&reply);
        self.identity.record_accepted_heartbeat(reply.catalog_version);
        self.is_registered.store(true, Relaxed);
        Ok(reply)
    }

    /// That controller may use a copy of the store, so only the fences of its reply count. A wrong one
    /// restarts a page server, and loses no commit.
    async fn request_fences(&self) {
        if let Ok(reply) = self.unverified_link.call(self.create_request(), ATTEMPT_TIMEOUT).await {
            self.apply_fences(&reply);
        }
    }

    fn apply_fences(&self, reply: &LogServerHeartbeatReply) {
        for &log_id in &reply.sealing_logs {
            let header = HeaderView::Unsealed { trim_position: 0, is_sealing: true };
            self.node.replicas.lock().apply_header(log_id, header);
        }
    }
}
