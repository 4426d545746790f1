//! The server's side of cluster membership: heartbeats, load reports and the shutdown notice.
//!
//! Serving never depends on a controller. A heartbeat needs no object storage and takes no lock of
//! any database, so neither an outage nor a stuck database makes a live server look dead.

mod load;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use pagestore_commit_log::{CommitLog, LogStatistics};
pub(crate) use pagestore_protocol::ControllerLink;
use pagestore_protocol::control::{ControllerRequest, Heartbeat, HeartbeatReply};
use pagestore_types::{ApiError, ServerAddress};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout},
};
use tokio_util::sync::CancellationToken;

pub(crate) use self::load::{LoadReport, sample_load};

/// Applies until a controller states its own interval.
const INITIAL_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
const MIN_HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Membership {
    address: ServerAddress,
    log: CommitLog,
    link: ControllerLink,
    is_registered: AtomicBool,
    is_stopping: AtomicBool,
    /// Cancelled when a controller reports that the log is sealed.
    fenced: CancellationToken,
}

impl Membership {
    pub fn new(address: ServerAddress, log: CommitLog, link: ControllerLink) -> Self {
        Self {
            address,
            log,
            link,
            is_registered: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
            fenced: CancellationToken::new(),
        }
    }

    pub fn has_controllers(&self) -> bool {
        self.link.count_controllers() > 0
    }

    /// Succeeds from the first accepted heartbeat until the shutdown starts.
    pub fn check_health(&self) -> Result<(), ApiError> {
        if self.is_stopping.load(Relaxed) {
            Err(ApiError::unavailable("the server is shutting down"))
        } else if self.has_controllers() && !self.is_registered.load(Relaxed) {
            Err(ApiError::unavailable("the server has not registered with a controller yet"))
        } else {
            Ok(())
        }
    }

    /// Waits until the log or a controller reports that another process has sealed the log.
    pub async fn wait_until_fenced(&self) {
        tokio::select! {
            biased;
            () = self.log.wait_until_fenced() => {}
            () = self.fenced.cancelled() => {}
        }
    }

    /// Sends heartbeats until the server is fenced.
    pub async fn send_heartbeats(self: Arc<Self>, mut reports: watch::Receiver<LoadReport>) {
        let mut interval = INITIAL_HEARTBEAT_INTERVAL;
        let mut stall_detector = StallDetector::default();
        let mut was_accepted = None;
        loop {
            let start_time = Instant::now();
            let storage_stall = stall_detector.measure_stall(self.log.get_statistics());
            let heartbeat = self.create_heartbeat(&mut reports, storage_stall);
            let attempt_timeout = (interval * 4).max(MIN_HEARTBEAT_TIMEOUT);
            let result =
                self.link.call(ControllerRequest::Heartbeat(heartbeat), attempt_timeout).await;
            match &result {
                Ok(HeartbeatReply { is_fenced: true, .. }) => return self.fenced.cancel(),
                Ok(HeartbeatReply { interval_ms, .. }) => {
                    interval = Duration::from_millis(*interval_ms);
                    self.is_registered.store(true, Relaxed);
                }
                Err(_) => {}
            }
            if was_accepted.replace(result.is_ok()) != Some(result.is_ok()) {
                match result {
                    Ok(_) => tracing::info!("a controller accepts heartbeats"),
                    Err(error) => tracing::warn!(%error, "no controller accepts heartbeats"),
                }
            }
            sleep_until(start_time + interval).await;
        }
    }

    fn create_heartbeat(
        &self,
        reports: &mut watch::Receiver<LoadReport>,
        storage_stall: Duration,
    ) -> Heartbeat {
        let report = reports.borrow_and_update();
        Heartbeat {
            server: self.address.clone(),
            log_id: self.log.get_id(),
            storage_stall_ms: storage_stall.as_millis() as u64,
            load: report.load,
            busiest_databases: report.has_changed().then(|| report.busiest_databases.clone()),
        }
    }

    /// Asks the controller to move all databases away, and waits at most `drain_timeout`.
    pub async fn drain(&self, drain_timeout: Duration) {
        self.is_stopping.store(true, Relaxed);
        if !self.has_controllers() {
            return;
        }
        let (server, log_id) = (self.address.id.clone(), self.log.get_id());
        let request = ControllerRequest::PrepareShutdown { server, log_id };
        match timeout(drain_timeout, self.link.call::<()>(request, drain_timeout)).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => tracing::warn!(%error, "cannot drain before the shutdown"),
            Err(_) => tracing::warn!(?drain_timeout, "the drain did not finish"),
        }
    }
}

/// Measures how long the commit log has had a backlog without storing an object.
#[derive(Default)]
struct StallDetector {
    /// When the backlog was first seen, and the number of objects stored by then.
    stall_start: Option<(Instant, u64)>,
}

impl StallDetector {
    fn measure_stall(&mut self, statistics: LogStatistics) -> Duration {
        let object_count = statistics.segment_count + statistics.bulk_pack_count;
        let ongoing_stall = self.stall_start.filter(|&(_, count)| count == object_count);
        self.stall_start = (statistics.backlog_bytes > 0)
            .then(|| ongoing_stall.unwrap_or((Instant::now(), object_count)));
        self.stall_start.map_or(Duration::ZERO, |(start_time, _)| start_time.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stall_lasts_while_a_backlog_makes_no_progress() {
        let mut detector = StallDetector::default();
        let mut stall_seconds = Vec::new();
        for (backlog_bytes, segment_count) in [(0, 0), (9, 0), (9, 0), (9, 0), (9, 1), (0, 1)] {
            let statistics = LogStatistics { backlog_bytes, segment_count, ..Default::default() };
            stall_seconds.push(detector.measure_stall(statistics).as_secs());
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(stall_seconds, [0, 0, 1, 2, 0, 0]);
    }
}
