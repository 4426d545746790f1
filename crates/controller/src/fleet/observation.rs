//! What the controller has observed of one server process.
//!
//! Every time here is a reading of the failure detector's clock, which starts with the term.

use std::time::Duration;

use pagestore_protocol::control::{Heartbeat, ServerLoad, StoredHeartbeat, WriteSizes};
use pagestore_types::{LogId, Zone, envelope::FormatLevel};

use super::{client_reports::ClientReports, congestion::Congestion, slowness::Slowness};
use crate::catalog::ServerRecord;

/// From this silence on, the controller looks for other evidence. It exceeds a heartbeat interval.
const OVERDUE_SILENCE: Duration = Duration::from_millis(400);
/// A refused connection counts as evidence for this long.
const REFUSAL_VALIDITY: Duration = Duration::from_millis(300);
/// A process whose address refuses connections, but which has not closed its own, fails after this
/// fraction of the failure timeout. One that is behind a firewall has stored a heartbeat by then.
const REFUSED_TIMEOUT_FRACTION: f64 = 0.8;
const MIN_STALL: Duration = Duration::from_secs(1);
/// If a fault of the store is shared, every server reports the lower stall before any reports the higher.
const MAX_HEALTHY_READ_STALL: Duration = Duration::from_millis(500);
const MIN_READ_STALL: Duration = Duration::from_millis(1500);
/// It bounds the delay of a failover after a fault that all servers have shared.
const MAX_PEAK_STALL: Duration = Duration::from_secs(2);
/// A half-life of 35 s.
const PEAK_STALL_DECAY_PER_TICK: f64 = 0.998;
/// It exceeds the time for which one slow probe is the latest.
const MIN_SLOWNESS: Duration = Duration::from_secs(1);
/// Lookups that are at most this far apart come from clients that keep retrying.
const MAX_LOOKUP_GAP: Duration = Duration::from_secs(1);
/// A server is saturated once it has been short of some resource for this long without a break.
const SATURATION_DURATION: Duration = Duration::from_secs(30);

/// The outcome of the controller's latest attempt to reach the advertised address.
pub(super) enum LinkState {
    Unknown,
    Reachable,
    Failed { start_time: Duration, refusal_time: Option<Duration>, cause: String },
}

/// What is known about the connection that carried the latest heartbeat.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ExitEvidence {
    None,
    Disconnected,
    /// After the disconnection, the address has refused a connection and the store had no heartbeat.
    Confirmed,
}

pub(super) struct ObservedServer<'a> {
    pub record: &'a ServerRecord,
    pub observation: &'a Observation,
    pub zone: Option<&'a Zone>,
}

pub(super) struct Observation {
    pub log_id: LogId,
    /// The supported and the current level. `None` until a heartbeat has arrived in this term.
    pub format_levels: Option<(FormatLevel, FormatLevel)>,
    /// Whether the process is known to use the controller's object store.
    pub is_verified: bool,
    pub heartbeat_time: Duration,
    /// The time of the latest heartbeat, sent or stored.
    liveness_time: Duration,
    /// The start of the latest successful read of the stored heartbeat.
    store_check_time: Duration,
    stored_sequence: Option<u64>,
    pub link: LinkState,
    pub exit_evidence: ExitEvidence,
    pub slowness: Slowness,
    pub congestion: Congestion,
    pub client_reports: ClientReports,
    /// The time of the latest heartbeat that reported a backlog of TLS handshakes.
    pub handshake_backlog_time: Duration,
    /// The databases with traffic.
    pub active_database_count: usize,
    /// When the process last had many databases to attach. It is busy and its caches are cold then.
    pub takeover_time: Option<Duration>,
    stall: Duration,
    read_stall: Duration,
    /// The longest stall of either kind that it has recently reported.
    pub peak_stall: Duration,
    /// It cannot read a part of the store, while another server reads all of it.
    pub is_isolated_from_store: bool,
    pub log_write_time: Duration,
    pub write_sizes: WriteSizes,
    pub load: ServerLoad,
    /// The time of the latest heartbeat that reported no shortage.
    headroom_time: Duration,
    /// The time of the latest report with a read or a commit.
    pub traffic_time: Duration,
    /// The first and the last time of the current series of route refreshes.
    lookup_times: Option<(Duration, Duration)>,
    /// When an operator's request last failed to reach the process.
    pub blocked_request_time: Option<Duration>,
    /// The registration or the latest fault, whichever is later.
    pub stable_start_time: Duration,
}

impl Observation {
    pub fn new(log_id: LogId, now: Duration) -> Self {
        Self {
            log_id,
            format_levels: None,
            is_verified: false,
            heartbeat_time: now,
            liveness_time: now,
            store_check_time: now,
            stored_sequence: None,
            link: LinkState::Unknown,
            exit_evidence: ExitEvidence::None,
            slowness: Slowness::default(),
            congestion: Congestion::default(),
            client_reports: ClientReports::default(),
            handshake_backlog_time: Duration::ZERO,
            active_database_count: 0,
            takeover_time: None,
            stall: Duration::ZERO,
            read_stall: Duration::ZERO,
            peak_stall: Duration::ZERO,
            is_isolated_from_store: false,
            log_write_time: Duration::ZERO,
            write_sizes: WriteSizes::default(),
            load: ServerLoad::default(),
            headroom_time: now,
            traffic_time: now,
            lookup_times: None,
            blocked_request_time: None,
            stable_start_time: now,
        }
    }

    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat, now: Duration) {
        self.format_levels = Some((heartbeat.supported_format_level, heartbeat.format_level));
        self.heartbeat_time = now;
        let health = &heartbeat.health;
        self.stored_sequence = Some(health.stored_heartbeat_sequence);
        self.stall = Duration::from_millis(health.storage_stall_ms);
        self.read_stall = Duration::from_millis(health.store_read_stall_ms);
        self.peak_stall = self.peak_stall.max(self.stall).max(self.read_stall).min(MAX_PEAK_STALL);
        self.log_write_time = now.saturating_sub(Duration::from_millis(health.log_write_age_ms));
        self.write_sizes = health.write_sizes;
        if health.has_handshake_backlog {
            self.handshake_backlog_time = now;
        }
        if heartbeat.shortages.is_empty() {
            self.headroom_time = now;
        }
        self.record_liveness(heartbeat.load, now);
        self.slowness.record_heartbeat(heartbeat);
        self.congestion.record_heartbeat(heartbeat.round_trip_ms.map(Duration::from_millis));
        self.active_database_count = heartbeat.active_database_count;
    }

    /// The first sequence that is seen proves nothing, because its age is unknown.
    pub fn record_store_check(
        &mut self,
        stored: Option<StoredHeartbeat>,
        start_time: Duration,
        now: Duration,
    ) {
        self.store_check_time = start_time;
        let known_sequence = self.stored_sequence;
        self.stored_sequence = known_sequence.max(Some(stored.map_or(0, |stored| stored.sequence)));
        if let Some(stored) = stored
            && known_sequence.is_some_and(|sequence| stored.sequence > sequence)
        {
            self.stall = Duration::ZERO;
            self.record_liveness(stored.load, now);
        }
    }

    fn record_liveness(&mut self, load: ServerLoad, now: Duration) {
        (self.is_verified, self.liveness_time, self.load) = (true, now, load);
        self.exit_evidence = ExitEvidence::None;
        if self.has_traffic() {
            self.traffic_time = now;
        }
    }

    /// Call it at every tick.
    pub fn decay_peak_stall(&mut self) {
        self.peak_stall = self.peak_stall.mul_f64(PEAK_STALL_DECAY_PER_TICK);
    }

    pub fn record_lookup(&mut self, now: Duration) {
        self.lookup_times = Some((now - self.measure_lookup_series(now), now));
    }

    /// Returns how long clients have been refreshing routes to the process without a break.
    pub fn measure_lookup_series(&self, now: Duration) -> Duration {
        let series = self.lookup_times.filter(|&(_, last_time)| now - last_time <= MAX_LOOKUP_GAP);
        series.map_or(Duration::ZERO, |(first_time, _)| now - first_time)
    }

    pub fn measure_link_failure(&self, now: Duration) -> Option<Duration> {
        match self.link {
            LinkState::Failed { start_time, .. } => Some(now - start_time),
            LinkState::Unknown | LinkState::Reachable => None,
        }
    }

    pub fn has_traffic(&self) -> bool {
        self.load.total.has_traffic()
    }

    pub fn has_takeover_within(&self, period: Duration, now: Duration) -> bool {
        self.takeover_time.is_some_and(|time| now - time < period)
    }

    pub fn is_slow(&self, now: Duration) -> bool {
        self.slowness.measure_duration(now) >= MIN_SLOWNESS
    }

    pub fn is_refused(&self, now: Duration) -> bool {
        matches!(
            self.link,
            LinkState::Failed { refusal_time: Some(time), .. } if now - time <= REFUSAL_VALIDITY
        )
    }

    pub fn has_sent_heartbeat(&self) -> bool {
        self.format_levels.is_some()
    }

    pub fn is_reachable(&self) -> bool {
        matches!(self.link, LinkState::Reachable)
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        now - self.heartbeat_time >= OVERDUE_SILENCE
    }

    pub fn is_silent(&self, now: Duration, failure_timeout: Duration) -> bool {
        now - self.heartbeat_time >= failure_timeout / 2
    }

    pub fn is_saturated(&self) -> bool {
        self.heartbeat_time - self.headroom_time >= SATURATION_DURATION
    }

    /// Returns for how long some kind of its requests to the store or the commit log has had no success.
    pub fn get_store_stall(&self) -> Duration {
        self.stall.max(if self.is_isolated_from_store { self.read_stall } else { Duration::ZERO })
    }

    pub fn is_stalled(&self) -> bool {
        self.get_store_stall() >= MIN_STALL
    }

    /// Its own transfers can delay the probes as much, and would on any other server.
    pub fn has_read_stall(&self, now: Duration) -> bool {
        self.read_stall >= MIN_READ_STALL && !self.slowness.is_saturated_by_transfers(now)
    }

    pub fn reads_whole_store(&self, now: Duration) -> bool {
        self.read_stall < MAX_HEALTHY_READ_STALL && !self.is_overdue(now)
    }

    pub fn has_fault(&self, now: Duration, failure_timeout: Duration) -> bool {
        self.is_silent(now, failure_timeout)
            || self.is_stalled()
            || self.measure_link_failure(now).is_some()
    }

    /// Returns how long the process may go without any heartbeat, sent or stored.
    pub fn get_liveness_timeout(&self, now: Duration, failure_timeout: Duration) -> Duration {
        // No queue makes an address refuse connections.
        let allowance =
            if self.is_refused(now) { Duration::ZERO } else { self.congestion.allowance };
        if !self.has_sent_heartbeat() || self.liveness_time > self.heartbeat_time {
            // Stored heartbeats are rarer than sent ones, and the latency of the store delays them twice.
            2 * failure_timeout + allowance
        } else if self.is_refused(now) {
            failure_timeout.mul_f64(REFUSED_TIMEOUT_FRACTION)
        } else {
            failure_timeout + allowance
        }
    }

    /// It takes half of the timeout, so that servers that were lost together are all counted by the
    /// time the first of them would fail.
    pub fn is_presumed_dead(&self, now: Duration, failure_timeout: Duration) -> bool {
        let timeout = self.get_liveness_timeout(now, failure_timeout) / 2;
        (self.exit_evidence != ExitEvidence::None && self.measure_link_failure(now).is_some())
            || (self.is_overdue(now) && now - self.liveness_time >= timeout)
    }

    /// Returns whether the timeout has passed, and the store had no heartbeat near its end.
    pub fn is_dead(&self, now: Duration, failure_timeout: Duration) -> bool {
        let timeout = self.get_liveness_timeout(now, failure_timeout);
        now - self.liveness_time >= timeout
            && self.store_check_time >= self.liveness_time + timeout * 3 / 4
    }
}

#[cfg(test)]
mod tests {
    use pagestore_types::{ResourceShortage, ServerAddress};

    use super::*;

    #[test]
    fn saturation_takes_an_uninterrupted_series_of_shortages() {
        let server = ServerAddress { id: "server".parse().unwrap(), address: "server:1".into() };
        let mut heartbeat = Heartbeat::new(server, LogId(1));
        let shortage = ResourceShortage {
            resource: "memory".into(),
            saturation_percent: 100,
            refusals_per_s: 1,
            heaviest_databases: Vec::new(),
        };
        let mut observation = Observation::new(LogId(1), Duration::ZERO);
        for (time_s, shortage_count, expected) in
            [(29, 1, false), (30, 1, true), (31, 0, false), (60, 1, false)]
        {
            heartbeat.shortages = vec![shortage.clone(); shortage_count];
            observation.record_heartbeat(&heartbeat, Duration::from_secs(time_s));
            assert_eq!(observation.is_saturated(), expected, "{time_s}");
        }
    }
}
