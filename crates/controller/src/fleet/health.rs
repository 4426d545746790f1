//! Collects the observations of all servers, and derives failures and the fleet view from them.
//!
//! Time is counted in ticks of the detector's own loop. A controller that was paused or starved
//! has counted no ticks meanwhile, so its own pause does not count as silence of the servers.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use pagestore_manifest::SharingChanges;
use pagestore_protocol::control::{Heartbeat, LoadRates, StoredHeartbeat, WriteSizes};
use pagestore_types::{DatabaseId, LogId, ServerId, Zone};

use super::{
    client_reports::{ClientAccess, ClientAccessHistory, MIN_WIDESPREAD_COUNT},
    detector::{FailureDetector, Verdict},
    links::LinkFailure,
    observation::{ExitEvidence, LinkState, Observation, ObservedServer},
    slowness::{compute_medians, compute_upper_median},
    view::{FleetView, ServerCondition},
};
use crate::catalog::{CatalogState, ServerRecord};

pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A server must be ready for this long before its databases return. The delay grows with each
/// further failure.
const MIN_REFILL_DELAY: Duration = Duration::from_secs(2);
const REFILL_DELAY_FACTOR: u32 = 4;
const MAX_REFILL_DELAY: Duration = Duration::from_secs(32);
/// A server that fails only under load is stable for as long as it has no databases. So the failures that
/// follow a refill lengthen the delay further.
const MAX_RELAPSE_REFILL_DELAY: Duration = Duration::from_secs(2048);
/// The failure count of a server is reset after its refill delay plus this long without a failure.
const FAILURE_HISTORY_DURATION: Duration = Duration::from_secs(300);
/// A server that cannot attach a database is avoided for this long. The period doubles if it recurs
/// within the longest one.
const MIN_AVOIDANCE_PERIOD: Duration = Duration::from_secs(20);
const MAX_AVOIDANCE_PERIOD: Duration = Duration::from_secs(320);
/// It leaves a process time to restart, and the failure detector time to act first.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);
/// The kernel frees the memory of a killed process first, and then closes its sockets one by one.
const MAX_EXIT_DURATION: Duration = Duration::from_millis(300);
/// A server that has this many databases to attach at once is in a takeover.
const MIN_TAKEOVER_DATABASE_COUNT: usize = 32;
/// For this long after a takeover, clients may be waiting in the server's accept queue.
const RECONNECTION_PERIOD: Duration = Duration::from_secs(2);

pub(super) struct HealthMonitor {
    failure_timeout: Duration,
    now: Duration,
    detector: FailureDetector,
    observations: BTreeMap<LogId, Observation>,
    histories: BTreeMap<ServerId, ServerHistory>,
    cached_view: Option<Arc<FleetView>>,
    has_stalled_server: bool,
    cluster_write_sizes: WriteSizes,
    slow_idle_log_ids: Vec<LogId>,
    pub sharing_changes: SharingChanges,
}

/// What is known of a server beyond the lifetime of one process.
#[derive(Default)]
struct ServerHistory {
    zone: Option<Zone>,
    busiest_databases: Arc<[(DatabaseId, LoadRates)]>,
    failure_count: u32,
    /// Whether its refill delay has passed since its latest failure.
    has_been_refilled: bool,
    /// The part of `failure_count` that has followed a refill.
    relapse_count: u32,
    failure_time: Duration,
    failed_log_id: Option<LogId>,
    client_access: ClientAccessHistory,
    /// The latest period for which failed attaches have made it a destination of last resort.
    avoidance_period: Duration,
    avoidance_end_time: Duration,
    /// The size of a write that the store refused when the server failed, until a later process has
    /// stored a probe of that size, or 0.
    refused_bytes: u64,
    /// The process that the latest tick has seen.
    log_id: Option<LogId>,
}

impl ServerHistory {
    fn get_refill_delay(&self) -> Duration {
        let compute_delay = |failure_count: u32| {
            MIN_REFILL_DELAY
                .saturating_mul(REFILL_DELAY_FACTOR.saturating_pow(failure_count.saturating_sub(1)))
        };
        (compute_delay(self.failure_count).min(MAX_REFILL_DELAY))
            .max(compute_delay(self.relapse_count).min(MAX_RELAPSE_REFILL_DELAY))
    }
}

impl HealthMonitor {
    pub fn new(failure_timeout: Duration) -> Self {
        let mut sharing_changes = SharingChanges::new(SharingChanges::CONTROLLER_PERIOD);
        sharing_changes.record_unknown_change();
        Self {
            failure_timeout,
            now: Duration::ZERO,
            detector: FailureDetector::new(failure_timeout),
            observations: BTreeMap::new(),
            histories: BTreeMap::new(),
            cached_view: None,
            has_stalled_server: false,
            cluster_write_sizes: WriteSizes::default(),
            slow_idle_log_ids: Vec::new(),
            sharing_changes,
        }
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    pub fn get_observation(&self, log_id: LogId) -> Option<&Observation> {
        self.observations.get(&log_id)
    }

    fn observe_process(&mut self, log_id: LogId) -> &mut Observation {
        self.observations.entry(log_id).or_insert_with(|| Observation::new(log_id, self.now))
    }

    pub fn record_heartbeat(&mut self, heartbeat: Heartbeat) {
        let now = self.now;
        let observation = self.observe_process(heartbeat.log_id);
        let is_first = !observation.has_sent_heartbeat();
        observation.record_heartbeat(&heartbeat, now);
        self.cached_view.take_if(|_| is_first);
        match heartbeat.sharing_changes {
            Some(ids) => ids.into_iter().for_each(|id| self.sharing_changes.record_change(id)),
            None => self.sharing_changes.record_unknown_change(),
        }
        let history = self.histories.entry(heartbeat.server.id).or_default();
        history.zone = heartbeat.zone;
        if heartbeat.health.write_sizes.accepted_bytes >= history.refused_bytes {
            history.refused_bytes = 0;
        }
        if let Some(mut databases) = heartbeat.busiest_databases {
            databases.truncate(Heartbeat::MAX_DATABASE_COUNT);
            databases.sort_by_key(|(_, rates)| Reverse(rates.ingested_bytes_per_s));
            history.busiest_databases = databases.into();
        }
    }

    pub fn record_link_success(&mut self, log_id: LogId, latency: Duration) {
        let observation = self.observe_process(log_id);
        observation.is_verified = true;
        observation.slowness.ping_latency = Some(latency);
        observation.congestion.record_round_trip(latency);
        if !observation.is_reachable() {
            observation.link = LinkState::Reachable;
            self.cached_view = None;
        }
    }

    pub fn record_link_failure(
        &mut self,
        log_id: LogId,
        failure: LinkFailure,
        probe_time: Duration,
    ) {
        let now = self.now;
        let observation = self.observe_process(log_id);
        let previous_duration = observation.measure_link_failure(now);
        observation.link = LinkState::Failed {
            start_time: previous_duration.map_or(probe_time, |duration| now - duration),
            refusal_time: failure.is_refused.then_some(now),
            cause: failure.cause,
        };
        self.cached_view.take_if(|_| previous_duration.is_none());
    }

    /// Records that the connection that carried the process's heartbeats has ended. Returns whether
    /// the process was reachable until just before, without which a refusal would not show an exit.
    pub fn record_disconnection(&mut self, log_id: LogId) -> bool {
        let now = self.now;
        let observation = self.observe_process(log_id);
        let exit_start_time = now.saturating_sub(MAX_EXIT_DURATION).max(observation.heartbeat_time);
        let was_reachable = !observation.is_overdue(exit_start_time)
            && observation
                .measure_link_failure(now)
                .is_none_or(|it| it <= TICK_INTERVAL + MAX_EXIT_DURATION);
        if was_reachable {
            observation.exit_evidence = ExitEvidence::Disconnected;
        }
        was_reachable
    }

    pub fn confirm_exit(&mut self, log_id: LogId) {
        let now = self.now;
        let observation = self.observe_process(log_id);
        if observation.exit_evidence == ExitEvidence::Disconnected && observation.is_refused(now) {
            observation.exit_evidence = ExitEvidence::Confirmed;
        }
    }

    pub fn record_client_report(&mut self, log_id: LogId, database_id: DatabaseId) {
        let now = self.now;
        self.observe_process(log_id).client_reports.record_report(database_id, now);
    }

    pub fn record_lookup(&mut self, log_id: LogId) {
        let now = self.now;
        self.observe_process(log_id).record_lookup(now);
    }

    pub fn record_blocked_request(&mut self, log_id: LogId) {
        self.observe_process(log_id).blocked_request_time = Some(self.now);
    }

    pub fn record_failure(&mut self, id: &ServerId, log_id: LogId) {
        let history = self.histories.entry(id.clone()).or_default();
        let refused_bytes =
            self.observations.get(&log_id).map_or(0, |it| it.write_sizes.refused_bytes);
        // A refusal that the other servers share says nothing about this one.
        if (1..=self.cluster_write_sizes.accepted_bytes).contains(&refused_bytes) {
            history.refused_bytes = refused_bytes;
        }
        history.failure_time = self.now;
        // A transaction that the catalog refuses is repeated.
        if history.failed_log_id.replace(log_id) != Some(log_id) {
            history.failure_count += 1;
            history.relapse_count += u32::from(std::mem::take(&mut history.has_been_refilled));
        }
    }

    pub fn record_attach_failure(&mut self, id: &ServerId) {
        let history = self.histories.entry(id.clone()).or_default();
        if self.now > history.avoidance_end_time + MAX_AVOIDANCE_PERIOD {
            history.avoidance_period = Duration::ZERO;
        }
        if self.now >= history.avoidance_end_time {
            tracing::warn!(server = %id, "avoiding a server that fails to attach a database");
            history.avoidance_period =
                (history.avoidance_period * 2).clamp(MIN_AVOIDANCE_PERIOD, MAX_AVOIDANCE_PERIOD);
        }
        history.avoidance_end_time = self.now + history.avoidance_period;
        self.cached_view = None;
    }

    /// Returns the processes whose stored heartbeats are needed, or `None` if no server has a fault.
    pub fn plan_store_check(&self) -> Option<Vec<LogId>> {
        let observations = || self.observations.values();
        let overdue = observations().filter(|observation| observation.is_overdue(self.now));
        let log_ids: Vec<_> = overdue.map(|observation| observation.log_id).collect();
        let has_fault = observations().any(|it| it.has_fault(self.now, self.failure_timeout));
        (has_fault || !log_ids.is_empty()).then_some(log_ids)
    }

    pub fn record_log_store_check(&mut self, is_success: bool) {
        self.detector.shared.record_log_store_check(is_success, self.now);
    }

    pub fn record_stored_heartbeat(
        &mut self,
        log_id: LogId,
        stored: Option<StoredHeartbeat>,
        start_time: Duration,
    ) {
        let now = self.now;
        self.observe_process(log_id).record_store_check(stored, start_time, now);
    }

    pub fn advance_tick(&mut self, state: &CatalogState) {
        let live_servers = || state.servers.values().filter(|server| !server.is_down());
        live_servers().for_each(|server| _ = self.observe_process(server.log_id));
        self.now += TICK_INTERVAL;
        self.cached_view = None;
        let (now, failure_timeout) = (self.now, self.failure_timeout);

        // A process is observed from the transaction that registers it, before that is committed.
        let live_log_ids: Vec<_> = live_servers().map(|server| server.log_id).collect();
        let process_count = self.observations.len();
        self.observations.retain(|&log_id, observation| {
            live_log_ids.contains(&log_id)
                || !(state.has_log_ended(log_id) || observation.is_silent(now, failure_timeout))
        });
        // An ended or silent process reports no changes, and neither does one that has not registered.
        let max_silence = SharingChanges::SERVER_PERIOD / 2;
        if self.observations.len() < process_count
            || self.observations.values().any(|it| now - it.heartbeat_time >= max_silence)
            || state.servers.values().any(|it| it.is_down() && state.hosted.count(&it.id) > 0)
        {
            self.sharing_changes.record_unknown_change();
        }
        let has_store_reader = (live_servers().filter(|server| server.is_schedulable()))
            .any(|server| self.observations[&server.log_id].reads_whole_store(now));
        let median_delay =
            compute_upper_median(self.observations.values().map(|it| it.congestion.peak_delay));
        for observation in self.observations.values_mut() {
            observation.decay_peak_stall();
            observation.congestion.update_allowance(median_delay, failure_timeout);
            observation.is_isolated_from_store =
                has_store_reader && observation.has_read_stall(now);
            if observation.has_fault(now, failure_timeout) || observation.is_slow(now) {
                observation.stable_start_time = now;
            }
        }
        self.has_stalled_server = self.observations.values().any(Observation::is_stalled);
        let write_sizes = (self.observations.values())
            .filter(|observation| !observation.is_overdue(now))
            .map(|observation| observation.write_sizes);
        self.cluster_write_sizes = WriteSizes {
            refused_bytes: write_sizes.clone().map(|it| it.refused_bytes).max().unwrap_or(0),
            // Among many servers, some would pass their probes by chance.
            accepted_bytes: compute_upper_median(write_sizes.map(|it| it.accepted_bytes)),
        };
        self.histories.retain(|id, history| {
            if now - history.failure_time > history.get_refill_delay() + FAILURE_HISTORY_DURATION {
                (history.failure_count, history.relapse_count) = (0, 0);
            }
            state.servers.contains_key(id)
        });
        for (id, zone) in &state.server_zones {
            // A heartbeat of this term is more recent than the catalog.
            let create_history =
                || ServerHistory { zone: Some(zone.clone()), ..Default::default() };
            self.histories.entry(id.clone()).or_insert_with(create_history);
        }
        self.update_degradations(state);
    }

    fn update_degradations(&mut self, state: &CatalogState) {
        let (now, failure_timeout) = (self.now, self.failure_timeout);
        let responsive =
            self.observations.values().filter(|it| !it.is_silent(now, failure_timeout));
        let latencies: Vec<_> = responsive.map(|it| it.slowness.get_latencies()).collect();
        let medians = compute_medians(&latencies);
        for ServerRecord { id, log_id, .. } in state.servers.values().filter(|it| !it.is_down()) {
            let Some(observation) = self.observations.get_mut(log_id) else { continue };
            let history = self.histories.entry(id.clone()).or_default();
            let is_new_process = history.log_id.replace(*log_id) != Some(*log_id);
            history.has_been_refilled |= history.failed_log_id != Some(*log_id)
                && now - observation.stable_start_time >= history.get_refill_delay();
            let unattached = if is_new_process { &state.hosted } else { &state.incoming };
            if unattached.count(id) >= MIN_TAKEOVER_DATABASE_COUNT {
                observation.takeover_time = Some(now);
            }
            observation.slowness.compare_latencies(medians, observation.load.total, now);

            if observation.has_fault(now, failure_timeout)
                || observation.has_takeover_within(RECONNECTION_PERIOD, now)
            {
                observation.client_reports = Default::default();
            }
            observation.client_reports.remove_expired(now);
            let unreachable_ids = Vec::from_iter(observation.client_reports.iter_unreachable(now));
            let unreachable_count = unreachable_ids.len();
            let active_count = observation.active_database_count;
            if history.client_access.update_access(&unreachable_ids, active_count, now) {
                tracing::warn!(server = %id, unreachable_count, active_count, "clients cannot reach a server");
            }
        }
    }

    /// Returns the processes to declare down. `has_lease` tells whether object storage responds.
    pub fn find_failures(
        &mut self,
        state: &CatalogState,
        has_lease: bool,
    ) -> Vec<(ServerRecord, Verdict)> {
        let servers: Vec<_> = (state.servers.values())
            .filter(|record| !record.is_down() && self.observations.contains_key(&record.log_id))
            .map(|record| ObservedServer {
                record,
                observation: &self.observations[&record.log_id],
                zone: self.histories.get(&record.id).and_then(|history| history.zone.as_ref()),
            })
            .collect();
        let failures = self.detector.find_failures(&servers, has_lease, self.now);
        self.slow_idle_log_ids = self.detector.find_slow_idle_processes(&servers, self.now);
        failures.into_iter().map(|(record, verdict)| (record.clone(), verdict)).collect()
    }

    pub fn is_view_reliable(&self) -> bool {
        self.detector.is_view_reliable(self.now)
    }

    /// An idle log never stalls, so only a probe shows whether a stall is shared.
    pub fn needs_write_probes(&self) -> bool {
        self.has_stalled_server
    }

    /// Server `id` also probes what it was refused itself.
    pub fn get_cluster_write_sizes(&self, id: &ServerId) -> WriteSizes {
        let own_bytes = self.histories.get(id).map_or(0, |history| history.refused_bytes);
        let refused_bytes = self.cluster_write_sizes.refused_bytes.max(own_bytes);
        WriteSizes { refused_bytes, ..self.cluster_write_sizes }
    }

    pub fn is_presumed_dead(&self, log_id: LogId) -> bool {
        let observation = self.observations.get(&log_id);
        observation.is_some_and(|it| it.is_presumed_dead(self.now, self.failure_timeout))
    }

    /// Returns whether the address of the process refuses connections, and it has neither sent nor stored
    /// a heartbeat for `EXIT_TIMEOUT`.
    pub fn has_exited(&self, log_id: LogId) -> bool {
        self.observations.get(&log_id).is_some_and(|observation| {
            observation.is_refused(self.now)
                && self.now - observation.heartbeat_time >= EXIT_TIMEOUT
                && observation.is_dead(self.now, EXIT_TIMEOUT / 2)
        })
    }

    pub fn is_any_server_in_contact(&self) -> bool {
        self.observations.values().any(|it| self.now - it.heartbeat_time < 2 * self.failure_timeout)
    }

    pub fn invalidate_view(&mut self) {
        self.cached_view = None;
    }

    pub fn get_view(&mut self, state: &CatalogState) -> Arc<FleetView> {
        let view = self.cached_view.take().unwrap_or_else(|| Arc::new(self.build_view(state)));
        self.cached_view.insert(view).clone()
    }

    fn build_view(&self, state: &CatalogState) -> FleetView {
        let mut conditions = BTreeMap::new();
        // For each zone, the number of its servers that have failed, and the number of the others.
        let mut zone_counts = BTreeMap::<Zone, (usize, usize)>::new();
        for server in state.servers.values() {
            let condition = self.describe_condition(server);
            if let Some(zone) = &condition.zone {
                let (failed_count, other_count) = zone_counts.entry(zone.clone()).or_default();
                match server.is_down() {
                    true => *failed_count += usize::from(state.hosted.count(&server.id) > 0),
                    false if condition.has_fault => *failed_count += 1,
                    false => *other_count += 1,
                }
            }
            conditions.insert(server.id.clone(), condition);
        }
        let count_ready = |is_degraded: bool| {
            conditions.values().filter(|it| it.is_ready && it.is_degraded == is_degraded).count()
        };
        // Reports about most servers point to the clients' network.
        let is_majority_degraded = count_ready(true) > count_ready(false);
        for condition in conditions.values_mut() {
            if is_majority_degraded {
                condition.unreachable_ids.clear();
            }
            let counts = condition.zone.as_ref().map(|zone| zone_counts[zone]);
            condition.is_unstable |=
                counts.is_some_and(|(failed_count, other_count)| failed_count > other_count);
        }
        FleetView::new(conditions)
    }

    fn describe_condition(&self, server: &ServerRecord) -> ServerCondition {
        let no_history = ServerHistory::default();
        let history = self.histories.get(&server.id).unwrap_or(&no_history);
        let mut condition = ServerCondition {
            zone: history.zone.clone(),
            busiest_databases: history.busiest_databases.clone(),
            ..ServerCondition::default()
        };
        if let Some(observation) = self.observations.get(&server.log_id)
            && !server.is_down()
        {
            let is_stable = self.now - observation.stable_start_time >= history.get_refill_delay();
            condition.has_fault = observation.has_fault(self.now, self.failure_timeout);
            condition.is_ready = !condition.has_fault
                && observation.has_sent_heartbeat()
                && observation.is_reachable();
            let (reports, access) = (&observation.client_reports, history.client_access.access);
            let is_widespread = history.client_access.is_widespread();
            condition.is_on_probation = is_widespread && access == ClientAccess::Probation;
            condition.is_degraded = observation.is_slow(self.now)
                || access != ClientAccess::Normal
                || reports.count_reported(self.now) > observation.active_database_count;
            condition.needs_drain = self.slow_idle_log_ids.contains(&server.log_id);
            if access == ClientAccess::Quarantine {
                // Traffic shows that another client of the database reaches the server.
                let has_no_traffic = |id: &_| condition.iter_active_ids().all(|it| it != *id);
                condition.unreachable_ids =
                    reports.iter_unreachable(self.now).filter(has_no_traffic).collect();
                condition.withheld_ids =
                    history.client_access.reported_ids.iter().copied().collect();
            }
            let is_avoided = self.now < history.avoidance_end_time || history.refused_bytes > 0;
            let is_widely_reported =
                is_widespread || reports.count_reported(self.now) >= MIN_WIDESPREAD_COUNT;
            condition.is_widely_reported = condition.is_degraded && is_widely_reported;
            condition.is_unstable = observation.is_slow(self.now)
                || condition.is_widely_reported
                || is_avoided
                || (!is_stable && history.failure_count > 1);
            condition.may_refill = condition.is_ready
                && is_stable
                && !is_avoided
                && !(is_widespread && access == ClientAccess::Quarantine);
            condition.is_saturated = observation.is_saturated();
            condition.load = observation.load;
        }
        condition
    }
}
