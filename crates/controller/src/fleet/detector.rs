//! Decides which processes are declared down.
//!
//! That fences a process and pauses all its databases, so it takes one of two [`Verdict`]s. Neither is
//! reached during a [shared fault](SharedFaults).

use std::time::Duration;

use pagestore_types::LogId;

use super::{
    observation::{ExitEvidence, Observation, ObservedServer},
    shared_faults::SharedFaults,
    slowness::{compute_upper_median, is_comparable_load},
};
use crate::catalog::ServerRecord;

/// After a takeover, a server that stores no heartbeats needs this long to find the new controller.
const TAKEOVER_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// After a fault of the store, logs need this long to resume: a request timeout plus a retry.
const STORE_RECOVERY_PERIOD: Duration = Duration::from_secs(10);
/// A stall is a failure from this multiple of the failure timeout, or from `STORE_RECOVERY_PERIOD`.
const STALL_TIMEOUT_RATIO: f64 = 3.5;
/// It must also be this multiple of the peers' recent stalls. A store that fails requests at random
/// stalls every server now and then, but rarely most of them at once.
const MIN_PEER_STALL_RATIO: u32 = 8;
/// An observation that is older than this is no evidence of the present.
const MAX_EVIDENCE_AGE: Duration = Duration::from_millis(1500);
/// How long a running process may be out of the controller's reach if nothing depends on it, or if
/// an operator's request does.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A whole zone that has been silent since the takeover fails after this fraction of the failure
/// timeout. It was most likely lost with the previous leader, whose own timeout has passed already.
const LOST_ZONE_TIMEOUT_FRACTION: f64 = 0.6;
/// Slowness is a failure from this multiple of the failure timeout.
const SLOWNESS_TIMEOUT_RATIO: f64 = 2.5;
/// A server may be slow for this long after a takeover, and the next one would be no faster.
const WARM_UP_PERIOD: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(super) enum Verdict {
    /// No heartbeat, sent or stored, has renewed the lease of the process. An exit ends it at once.
    LeaseExpired,
    /// The process is running, but another server would serve its databases better.
    WorseThanPeers(Criterion),
}

/// What a running process is compared with its peers by.
#[derive(Clone, Copy)]
pub(super) enum Criterion {
    Latency,
    StoreAccess,
    Reachability,
}

impl Verdict {
    pub fn get_evidence(self) -> &'static str {
        match self {
            Self::LeaseExpired => "it neither sends nor stores heartbeats",
            Self::WorseThanPeers(Criterion::Latency) => "it is much slower than other servers",
            Self::WorseThanPeers(Criterion::StoreAccess) => {
                "it cannot reach its commit log or a part of the object store, and other servers can"
            }
            Self::WorseThanPeers(Criterion::Reachability) => {
                "its address is unreachable, and those of other servers are not"
            }
        }
    }
}

pub(super) struct FailureDetector {
    failure_timeout: Duration,
    pub shared: SharedFaults,
}

impl FailureDetector {
    pub fn new(failure_timeout: Duration) -> Self {
        Self { failure_timeout, shared: SharedFaults::default() }
    }

    /// Returns whether the controller trusts its own view of the cluster.
    pub fn is_view_reliable(&self, now: Duration) -> bool {
        self.shared.suspension_reason.is_none() && now >= TAKEOVER_GRACE_PERIOD
    }

    /// Returns the processes to declare down.
    pub fn find_failures<'a>(
        &mut self,
        servers: &[ObservedServer<'a>],
        has_lease: bool,
        now: Duration,
    ) -> Vec<(&'a ServerRecord, Verdict)> {
        self.shared.update_faults(servers, has_lease, self.failure_timeout, now);
        let find_failure = |server: &ObservedServer<'a>| {
            Some((
                server.record,
                self.assess_process(server.observation, servers, now).find_verdict()?,
            ))
        };
        servers.iter().filter_map(find_failure).collect()
    }

    /// Returns the slow processes that have no traffic, and so need no failover.
    pub fn find_slow_idle_processes(
        &self,
        servers: &[ObservedServer],
        now: Duration,
    ) -> Vec<LogId> {
        (servers.iter().map(|server| self.assess_process(server.observation, servers, now)))
            .filter(|it| it.is_worse_than_peers(Criterion::Latency) && !it.has_recent_traffic())
            .map(|it| it.process.log_id)
            .collect()
    }

    fn assess_process<'a>(
        &'a self,
        process: &'a Observation,
        servers: &'a [ObservedServer<'a>],
        now: Duration,
    ) -> Assessment<'a> {
        Assessment {
            process,
            servers,
            shared: &self.shared,
            failure_timeout: self.failure_timeout,
            now,
        }
    }
}

/// What is known about one process at one tick.
struct Assessment<'a> {
    process: &'a Observation,
    servers: &'a [ObservedServer<'a>],
    shared: &'a SharedFaults,
    failure_timeout: Duration,
    now: Duration,
}

impl Assessment<'_> {
    fn find_verdict(&self) -> Option<Verdict> {
        let &Self { process, shared, failure_timeout, now, .. } = self;
        if !self.has_fault(process) {
            // A release needs the slow server's own requests, so only a failover takes a bounded time.
            let needs_failover = self.is_worse_than_peers(Criterion::Latency)
                && self.has_recent_traffic()
                && !process.has_takeover_within(WARM_UP_PERIOD, now);
            return needs_failover.then_some(Verdict::WorseThanPeers(Criterion::Latency));
        }
        let lease_duration =
            match shared.is_zone_failure && !process.is_verified && !process.is_reachable() {
                true => failure_timeout.mul_f64(LOST_ZONE_TIMEOUT_FRACTION),
                false => failure_timeout,
            };
        if process.exit_evidence == ExitEvidence::Confirmed || process.is_dead(now, lease_duration)
        {
            // A server could not have stored a heartbeat while the storage of the logs was failing.
            let mut start_time = shared.suspension_time.max(shared.log_store_failure_time);
            if process.is_reachable() {
                start_time = start_time.max(TAKEOVER_GRACE_PERIOD);
            }
            let is_due = now >= start_time + process.get_liveness_timeout(now, lease_duration);
            return is_due.then_some(Verdict::LeaseExpired);
        }
        // A seal needs the storage of the logs.
        if !self.is_recent(shared.log_store_success_time) {
            return None;
        }
        let mut criteria = [Criterion::StoreAccess, Criterion::Reachability].into_iter();
        criteria.find(|&it| self.is_worse_than_peers(it)).map(Verdict::WorseThanPeers)
    }

    /// Returns whether the process has failed `criterion` for its timeout, no shared fault explains that,
    /// and a server that could take over meets it.
    fn is_worse_than_peers(&self, criterion: Criterion) -> bool {
        let Some(duration) = self.measure_failure(criterion) else { return false };
        let Some(timeout) = self.get_timeout(criterion) else { return false };
        duration >= timeout
            && !self.is_fault_shared(criterion, timeout)
            && self.iter_peers().any(|peer| {
                peer.record.is_schedulable()
                    && !self.has_fault(peer.observation)
                    && self.meets_criterion(peer.observation, criterion)
            })
    }

    /// Returns for how long the process has failed `criterion` without a break, if it fails it now.
    fn measure_failure(&self, criterion: Criterion) -> Option<Duration> {
        let &Self { process, now, .. } = self;
        // A storm of connections delays the probes, and would follow the databases to another server.
        let max_duration = now - process.handshake_backlog_time;
        let duration = match criterion {
            // The latencies of a process with a fault are outdated, and its transfers would follow it.
            Criterion::Latency
                if self.has_fault(process) || process.slowness.is_saturated_by_transfers(now) =>
            {
                None
            }
            Criterion::Latency => Some(process.slowness.measure_duration(now).min(max_duration)),
            Criterion::StoreAccess => Some(process.get_store_stall()),
            Criterion::Reachability => {
                process.measure_link_failure(now).map(|it| it.min(max_duration))
            }
        };
        duration.filter(|duration| !duration.is_zero())
    }

    /// Returns for how long the process may fail `criterion`, or `None` if there is no limit.
    fn get_timeout(&self, criterion: Criterion) -> Option<Duration> {
        let &Self { process, failure_timeout, now, .. } = self;
        match criterion {
            Criterion::Latency => Some(failure_timeout.mul_f64(SLOWNESS_TIMEOUT_RATIO)),
            Criterion::StoreAccess => {
                let min_timeout =
                    failure_timeout.mul_f64(STALL_TIMEOUT_RATIO).min(STORE_RECOVERY_PERIOD);
                let peer_stalls = self.iter_peers().map(|peer| peer.observation.peak_stall);
                let timeout = min_timeout + process.congestion.allowance;
                Some(timeout.max(compute_upper_median(peer_stalls) * MIN_PEER_STALL_RATIO))
            }
            // Its clients do not reach it either.
            Criterion::Reachability
                if process.measure_lookup_series(now) >= 2 * failure_timeout
                    && !process.has_traffic() =>
            {
                Some(2 * failure_timeout)
            }
            Criterion::Reachability => {
                let is_idle =
                    now - process.heartbeat_time.max(process.traffic_time) >= ISOLATION_TIMEOUT;
                let blocks_request =
                    process.blocked_request_time.is_some_and(|time| now - time < ISOLATION_TIMEOUT)
                        && self.iter_peers().all(|peer| !self.has_fault(peer.observation));
                (is_idle || blocks_request).then_some(ISOLATION_TIMEOUT.max(failure_timeout))
            }
        }
    }

    fn is_fault_shared(&self, criterion: Criterion, timeout: Duration) -> bool {
        let &SharedFaults {
            suspension_time,
            store_fault_time,
            log_store_failure_time,
            isolation_time,
            ..
        } = self.shared;
        let (fault_time, recovery_period) = match criterion {
            Criterion::Latency => {
                (suspension_time.max(isolation_time).max(log_store_failure_time), timeout)
            }
            Criterion::StoreAccess => {
                (store_fault_time.max(log_store_failure_time), STORE_RECOVERY_PERIOD)
            }
            Criterion::Reachability => (isolation_time, timeout),
        };
        self.now - fault_time < recovery_period
    }

    /// `peer` has no fault.
    fn meets_criterion(&self, peer: &Observation, criterion: Criterion) -> bool {
        match criterion {
            // A server that its own load has slowed down would only pass the overload on.
            Criterion::Latency => {
                let slowness = &self.process.slowness;
                let mut fast_loads = [slowness.fast_load, peer.load.total].into_iter();
                peer.is_reachable()
                    && peer.slowness.measure_duration(self.now).is_zero()
                    && fast_loads.any(|load| is_comparable_load(slowness.peak_load, load))
            }
            Criterion::StoreAccess => self.is_recent(peer.log_write_time),
            Criterion::Reachability => true,
        }
    }

    fn iter_peers(&self) -> impl Iterator<Item = &ObservedServer<'_>> {
        self.servers.iter().filter(|server| server.observation.log_id != self.process.log_id)
    }

    fn has_fault(&self, observation: &Observation) -> bool {
        observation.has_fault(self.now, self.failure_timeout)
    }

    fn has_recent_traffic(&self) -> bool {
        self.now - self.process.traffic_time < 2 * self.failure_timeout
    }

    fn is_recent(&self, time: Duration) -> bool {
        self.now - time <= MAX_EVIDENCE_AGE
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::observation::LinkState;

    #[test]
    fn failed_pings_count_only_from_the_end_of_a_handshake_backlog() {
        let (detector, now) =
            (FailureDetector::new(Duration::from_secs(1)), Duration::from_secs(20));
        let (mut process, start_time) = (Observation::new(LogId(1), now), Duration::from_secs(10));
        process.link = LinkState::Failed { start_time, refusal_time: None, cause: String::new() };
        for (backlog_time_s, expected_s) in [(0, Some(10)), (19, Some(1)), (20, None)] {
            process.handshake_backlog_time = Duration::from_secs(backlog_time_s);
            let actual = detector
                .assess_process(&process, &[], now)
                .measure_failure(Criterion::Reachability);
            assert_eq!(actual, expected_s.map(Duration::from_secs));
        }
    }
}
