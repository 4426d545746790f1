//! Recognizes the faults that most servers share. They point to the object store or to the controller,
//! so no failover would help.

use std::{collections::BTreeSet, time::Duration};

use super::observation::{Observation, ObservedServer};
use crate::catalog::ProcessState;

/// If most servers are presumed dead but some are not, failover resumes after this long.
const MAJORITY_FAILURE_TIMEOUT: Duration = Duration::from_secs(10);

/// Each `_time` field is the latest reading of the detector's clock at which a condition held.
#[derive(Default)]
pub(super) struct SharedFaults {
    /// The catalog could not be written, or most servers were presumed dead.
    pub suspension_time: Duration,
    /// Most servers were alive, or none was.
    no_majority_failure_time: Duration,
    /// The catalog could not be written, or most logs were stalled.
    pub store_fault_time: Duration,
    /// The controller could not read the storage of the commit logs.
    pub log_store_failure_time: Duration,
    pub log_store_success_time: Duration,
    /// Most servers had a fault, whether or not they were alive.
    pub isolation_time: Duration,
    pub suspension_reason: Option<&'static str>,
    /// The servers that are presumed dead are exactly one zone.
    pub is_zone_failure: bool,
}

impl SharedFaults {
    pub fn record_log_store_check(&mut self, is_success: bool, now: Duration) {
        match is_success {
            true => self.log_store_success_time = now,
            false => self.log_store_failure_time = now,
        }
    }

    pub fn update_faults(
        &mut self,
        servers: &[ObservedServer],
        has_lease: bool,
        timeout: Duration,
        now: Duration,
    ) {
        // A server that is stopping is expected to disappear.
        let is_majority = |has_condition: &dyn Fn(&Observation) -> bool| {
            let (affected, others): (Vec<_>, Vec<_>) =
                servers.iter().partition(|server| has_condition(server.observation));
            affected
                .into_iter()
                .filter(|server| server.record.process_state == ProcessState::Running)
                .count()
                > others.len()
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
}
