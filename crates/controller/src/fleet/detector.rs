//! Decides which processes are declared down.
//!
//! That fences a process and pauses all its databases, so it takes evidence that the process cannot
//! serve them and that another one can. A fault that most servers share points to the object store
//! or to the controller, and suspends the rule that would act on it.

use std::{collections::BTreeSet, time::Duration};

use pagestore_types::{LogId, Zone};

use super::{
    observation::{ExitEvidence, Observation},
    slowness::is_comparable_load,
};
use crate::catalog::{ProcessState, ServerRecord};

/// After a takeover, a server that stores no heartbeats needs this long to find the new controller.
const TAKEOVER_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// If most servers are presumed dead but some are not, failover resumes after this long.
const MAJORITY_FAILURE_TIMEOUT: Duration = Duration::from_secs(10);
/// After a fault of the store, logs need this long to resume: a request timeout plus a retry.
const STORE_RECOVERY_PERIOD: Duration = Duration::from_secs(10);
/// A stall is a failure from this multiple of the failure timeout, or from `STORE_RECOVERY_PERIOD`.
const STALL_TIMEOUT_RATIO: f64 = 1.75;
/// An observation that is older than this is no evidence of the present.
const MAX_EVIDENCE_AGE: Duration = Duration::from_millis(1500);
/// How long a running process may be out of the controller's reach if nothing depends on it, or if
/// an operator's request does.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A whole zone that has been silent since the takeover fails after this fraction of the failure
/// timeout. It was most likely lost with the previous leader, whose own timeout has passed already.
const LOST_ZONE_TIMEOUT_FRACTION: f64 = 0.6;
/// Slowness is a failure from this multiple of the failure timeout.
const SLOWNESS_TIMEOUT_RATIO: f64 = 1.25;
/// A server may be slow for this long after a takeover, and the next one would be no faster.
const WARM_UP_PERIOD: Duration = Duration::from_secs(30);

pub(super) struct ObservedServer<'a> {
    pub record: &'a ServerRecord,
    pub observation: &'a Observation,
    pub zone: Option<&'a Zone>,
}

/// Each `_time` field is the latest reading of the detector's clock at which a condition held.
#[derive(Default)]
pub(super) struct FailureDetector {
    failure_timeout: Duration,
    /// The catalog could not be written, or most servers were presumed dead.
    suspension_time: Duration,
    /// Most servers were alive, or none was.
    no_majority_failure_time: Duration,
    /// The catalog could not be written, or most logs were stalled.
    store_fault_time: Duration,
    /// The controller could not read the storage of the commit logs.
    log_store_failure_time: Duration,
    log_store_success_time: Duration,
    /// Most servers had a fault, whether or not they were alive.
    isolation_time: Duration,
    suspension_reason: Option<&'static str>,
    /// The servers that are presumed dead are exactly one zone.
    is_zone_failure: bool,
}

impl FailureDetector {
    pub fn new(failure_timeout: Duration) -> Self {
        Self { failure_timeout, ..Self::default() }
    }

    pub fn record_log_store_check(&mut self, is_success: bool, now: Duration) {
        match is_success {
            true => self.log_store_success_time = now,
            false => self.log_store_failure_time = now,
        }
    }

    /// Returns whether the controller trusts its own view of the cluster.
    pub fn is_view_reliable(&self, now: Duration) -> bool {
        self.suspension_reason.is_none() && now >= TAKEOVER_GRACE_PERIOD
    }

    /// Returns the processes to declare down, each with the evidence.
    pub fn find_failures<'a>(
        &mut self,
        servers: &[ObservedServer<'a>],
        has_lease: bool,
        now: Duration,
    ) -> Vec<(&'a ServerRecord, &'static str)> {
        self.update_shared_faults(servers, has_lease, now);
        let find_failure = |server: &ObservedServer<'a>| {
            Some((server.record, self.find_evidence(server.observation, servers, now)?))
        };
        servers.iter().filter_map(find_failure).collect()
    }

    fn update_shared_faults(&mut self, servers: &[ObservedServer], has_lease: bool, now: Duration) {
        let timeout = self.failure_timeout;
        // A server that is stopping is expected to disappear.
        let is_majority = |has_condition: &dyn Fn(&Observation) -> bool| {
            let (affected, others): (Vec<_>, Vec<_>) =
                servers.iter().partition(|server| has_condition(server.observation));
            affected.into_iter().filter(|server| server.is_running()).count() > others.len()
        };
        let is_presumed_dead =
            |observation: &Observation| observation.is_presumed_dead(now, timeout);
        let list_zones = |is_dead: bool| -> BTreeSet<_> {
            let servers = servers.iter().filter(|it| is_presumed_dead(it.observation) == is_dead);
            servers.map(|server| server.zone).collect()
        };
        let (dead_zones, live_zones) = (list_zones(true), list_zones(false));
        self.is_zone_failure = dead_zones.len() == 1
            && !dead_zones.contains(&None)
            && !live_zones.is_empty()
            && dead_zones.is_disjoint(&live_zones);
        let is_majority_dead = is_majority(&is_presumed_dead) && !self.is_zone_failure;
        if !is_majority_dead || live_zones.is_empty() {
            self.no_majority_failure_time = now;
        }

        let suspension_reason = if !has_lease {
            Some("the catalog cannot be written")
        } else if is_majority_dead && now - self.no_majority_failure_time < MAJORITY_FAILURE_TIMEOUT
        {
            Some("most servers are unreachable")
        } else {
            None
        };
        if std::mem::replace(&mut self.suspension_reason, suspension_reason) != suspension_reason {
            match suspension_reason {
                Some(reason) => tracing::warn!(reason, "failover is suspended"),
                None => tracing::info!("failover is no longer suspended"),
            }
        }
        if suspension_reason.is_some() {
            self.suspension_time = now;
        }
        if !has_lease || is_majority(&|it| it.is_stalled() || it.has_read_stall(now)) {
            self.store_fault_time = now;
        }
        if !has_lease || is_majority(&|observation| observation.has_fault(now, timeout)) {
            self.isolation_time = now;
        }
    }

    /// Returns the slow processes that have no traffic, and so need no failover.
    pub fn find_slow_idle_processes(
        &self,
        servers: &[ObservedServer],
        now: Duration,
    ) -> Vec<LogId> {
        let observations = servers.iter().map(|server| server.observation).filter(|observation| {
            self.is_outperformed(observation, servers, now)
                && now - observation.traffic_time >= self.failure_timeout
        });
        observations.map(|observation| observation.log_id).collect()
    }

    /// Returns whether the process has been slow for the timeout, and another would be fast under
    /// its load. A server that its own load has slowed down would only pass the overload on.
    fn is_outperformed(
        &self,
        observation: &Observation,
        servers: &[ObservedServer],
        now: Duration,
    ) -> bool {
        let timeout = self.failure_timeout;
        let shared_fault_time =
            self.suspension_time.max(self.isolation_time).max(self.log_store_failure_time);
        let duration = observation.slowness.measure_duration(now).min(now - shared_fault_time);
        // The latencies of a silent process are outdated, and a stall has its own rule.
        if duration < timeout.mul_f64(SLOWNESS_TIMEOUT_RATIO) || observation.has_fault(now, timeout)
        {
            return false;
        }
        if observation.slowness.is_saturated_by_transfers(now) {
            return false;
        }
        let is_comparable =
            |fast_load| is_comparable_load(observation.slowness.peak_load, fast_load);
        let was_fast = is_comparable(observation.slowness.fast_load);
        servers.iter().any(|ObservedServer { record, observation: other, .. }| {
            record.is_schedulable()
                && other.is_reachable()
                && !other.has_fault(now, timeout)
                && other.slowness.measure_duration(now).is_zero()
                && (was_fast || is_comparable(other.load.total))
        })
    }

    fn find_evidence(
        &self,
        observation: &Observation,
        servers: &[ObservedServer],
        now: Duration,
    ) -> Option<&'static str> {
        let timeout = self.failure_timeout;
        // A release needs the slow server's own requests, so only a failover takes a bounded time.
        if self.is_outperformed(observation, servers, now)
            && now - observation.traffic_time < timeout
            && !observation.has_takeover_within(WARM_UP_PERIOD, now)
        {
            return Some("it is much slower than other servers");
        }
        if !observation.has_fault(now, timeout) {
            return None;
        }
        let has_exited = observation.exit_evidence == ExitEvidence::Confirmed;
        let silence_timeout =
            match self.is_zone_failure && !observation.is_verified && !observation.is_reachable() {
                true => timeout.mul_f64(LOST_ZONE_TIMEOUT_FRACTION),
                false => timeout,
            };
        if has_exited || observation.is_dead(now, silence_timeout) {
            // A server could not have stored a heartbeat while the storage of the logs was failing.
            let mut start_time = self.suspension_time.max(self.log_store_failure_time);
            if observation.is_reachable() {
                start_time = start_time.max(TAKEOVER_GRACE_PERIOD);
            }
            let is_due = now >= start_time + observation.get_liveness_timeout(now, silence_timeout);
            return is_due.then_some(match has_exited {
                true => "it has closed its connection, and its address refuses new ones",
                false => "it neither sends nor stores heartbeats",
            });
        }

        // The process is running, so a failover helps only if another server can do better.
        let others = || servers.iter().filter(|it| it.observation.log_id != observation.log_id);
        let destination_write_time = others()
            .filter(|it| it.record.is_schedulable() && !it.observation.has_fault(now, timeout))
            .map(|server| server.observation.log_write_time)
            .max()?;
        let is_recent = |time: Duration| now - time <= MAX_EVIDENCE_AGE;
        if !is_recent(self.log_store_success_time) {
            return None;
        }
        let has_store_recovered =
            now - self.store_fault_time.max(self.log_store_failure_time) >= STORE_RECOVERY_PERIOD;
        if observation.stall >= timeout.mul_f64(STALL_TIMEOUT_RATIO).min(STORE_RECOVERY_PERIOD)
            && has_store_recovered
            && is_recent(destination_write_time)
        {
            return Some("it cannot reach its commit log, and other servers can");
        }
        if observation.store_isolation_time.is_some_and(|time| now - time >= timeout)
            && has_store_recovered
        {
            return Some("it cannot read a part of the object store, and other servers can");
        }

        let isolation = observation.measure_link_failure(now)?.min(now - self.isolation_time);
        if isolation.min(observation.measure_lookup_series(now)) >= timeout
            && !observation.has_traffic()
        {
            return Some("neither the controller nor its clients reach it");
        }
        if isolation < ISOLATION_TIMEOUT.max(timeout) {
            return None;
        }
        if now - observation.heartbeat_time.max(observation.traffic_time) >= ISOLATION_TIMEOUT {
            return Some("it is partitioned from the controller and has no traffic");
        }
        let blocks_request =
            observation.blocked_request_time.is_some_and(|time| now - time < ISOLATION_TIMEOUT);
        (blocks_request && others().all(|server| !server.observation.has_fault(now, timeout)))
            .then_some("it alone is unreachable, and an operator's request waits for it")
    }
}

impl ObservedServer<'_> {
    fn is_running(&self) -> bool {
        self.record.process_state == ProcessState::Running
    }
}
