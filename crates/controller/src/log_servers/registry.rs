//! What the controller has recently heard from log servers and from the owners of logs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use pagestore_protocol::control::{
    EnsembleRequest, LogServerHeartbeat, LogServerHeartbeatReply, LogServerInfo, LogServerState,
    ReplicationInfo,
};
use pagestore_types::{
    ApiError, EnsembleMembers, LogId, LogMember, ServerId, envelope::FormatLevel,
};
use tokio::time::Instant;

use super::{
    placement::{Candidate, CurrentMember, MemberCondition, choose_members},
    store_access::{HeaderReads, StoreAccess},
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);
/// The time in which every running node reports to a new controller.
const STARTUP_PERIOD: Duration = Duration::from_secs(2);
/// A log whose owner has not asked for this long is no longer counted.
const ASSIGNMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// A slow log server sends normal heartbeats. Without this delay, balancing would keep returning
/// logs to it.
const BALANCE_DELAY_AFTER_SUSPICION: Duration = Duration::from_secs(600);
/// A log server of release 0.3.0 can run without a zone, and may share a machine with any other.
const MISSING_ZONE_FAILURE: &str = "it has no zone, so it gets no logs; restart it with --zone";
/// An owner suspects a member for 10 s after a failure, so a longer suspicion means repeated failures.
const MAX_TRANSIENT_SUSPICION: Duration = Duration::from_secs(15);

struct RegisteredServer {
    heartbeat: LogServerHeartbeat,
    heartbeat_time: Instant,
    is_draining: bool,
    /// Whether the log server has stored `is_draining`, and will report it to the next leader.
    is_drain_state_stored: bool,
    /// The first and the last time of the latest uninterrupted suspicion by owners.
    suspicion_times: Option<(Instant, Instant)>,
    store_access: StoreAccess,
}

/// The latest request of one log's owner, and the answer.
struct Assignment {
    request: EnsembleRequest,
    advised: Option<EnsembleMembers>,
    request_time: Instant,
}

pub(super) struct Registry {
    start_time: Instant,
    servers: BTreeMap<ServerId, RegisteredServer>,
    assignments: BTreeMap<LogId, Assignment>,
    header_reads: HeaderReads,
}

impl Default for Registry {
    fn default() -> Self {
        Self {
            start_time: Instant::now(),
            servers: BTreeMap::new(),
            assignments: BTreeMap::new(),
            header_reads: HeaderReads::new(),
        }
    }
}

impl RegisteredServer {
    fn is_down(&self) -> bool {
        self.heartbeat_time.elapsed() >= HEARTBEAT_TIMEOUT
    }

    /// Returns since when owners have suspected it, if they still do.
    fn get_suspicion_start(&self) -> Option<Instant> {
        let (first_time, last_time) = self.suspicion_times?;
        (last_time.elapsed() < ASSIGNMENT_TIMEOUT).then_some(first_time)
    }

    /// Explains why a log server that reports no failure gets no commits. Its heartbeats use outgoing
    /// connections, so they do not show whether anyone can connect to it.
    fn find_configuration_failure(&self) -> Option<String> {
        let LogServerHeartbeat { member, zone, load, .. } = &self.heartbeat;
        let is_unreachable = load.stored_log_count == 0
            && self.get_suspicion_start().is_some_and(|it| it.elapsed() > MAX_TRANSIENT_SUSPICION);
        match zone {
            None => Some(MISSING_ZONE_FAILURE.to_owned()),
            Some(_) => is_unreachable.then(|| {
                format!(
                    "page servers cannot reach it at {}; check that address and its certificate",
                    member.address
                )
            }),
        }
    }

    /// Such a log server cannot trim its journal, and needs the controller for a fence.
    fn find_store_failure(&self) -> Option<String> {
        let failure = self.heartbeat.store_failure.as_ref()?;
        matches!(self.store_access, StoreAccess::Lost).then(|| {
            format!(
                "it cannot read the object store, although the controller can: {}",
                failure.cause
            )
        })
    }

    fn accepts_appends(&self) -> bool {
        !self.heartbeat.is_stopping
            && self.heartbeat.failure.is_none()
            && self.find_store_failure().is_none()
    }
}

fn has_server(members: &Option<EnsembleMembers>, id: &ServerId) -> bool {
    members.iter().flatten().any(|member| member.id == *id)
}

fn create_unknown_server_error(id: &ServerId) -> ApiError {
    ApiError::invalid_argument(format!("log server {id} is not registered"))
}

impl Registry {
    pub fn record_heartbeat(
        &mut self,
        heartbeat: LogServerHeartbeat,
    ) -> Result<LogServerHeartbeatReply, ApiError> {
        let LogMember { id, address, disk_id, incarnation } = heartbeat.member.clone();
        let previous = self.servers.get(&id);
        if let Some(running) = previous.filter(|server| !server.is_down())
            && running.heartbeat.member.address != address
            && running.heartbeat.member.disk_id != disk_id
        {
            return Err(ApiError::already_exists(format!(
                "log server id {id} is in use at {}",
                running.heartbeat.member.address
            )));
        }
        let is_draining = previous.map_or(heartbeat.is_draining, |server| server.is_draining);
        let same_process = previous.filter(|server| server.heartbeat.member == heartbeat.member);
        if same_process.is_none() {
            tracing::info!(%id, address, %disk_id, %incarnation, "a log server has registered");
        }
        let suspicion_times = same_process.and_then(|server| server.suspicion_times);
        let store_access = (same_process.filter(|_| heartbeat.store_failure.is_some()))
            .map_or_else(StoreAccess::default, |server| server.store_access);
        let mut sealing_logs = heartbeat.pending_fences.clone();
        sealing_logs.retain(|log_id| self.header_reads.get(log_id) == Some(&true));
        let heartbeat_time = Instant::now();
        // A log server with a failed disk can keep the state only in memory.
        let is_drain_state_stored = heartbeat.is_draining == is_draining
            && (!heartbeat.has_unstored_drain_state || heartbeat.failure.is_some());
        let server = RegisteredServer {
            heartbeat,
            heartbeat_time,
            is_draining,
            is_drain_state_stored,
            suspicion_times,
            store_access,
        };
        self.servers.insert(id.clone(), server);
        let leaving_log_count = (self.list_assignments())
            .filter(|log| has_server(&log.request.current, &id) && !has_server(&log.advised, &id))
            .count();
        let interval_ms = HEARTBEAT_INTERVAL.as_millis() as u64;
        Ok(LogServerHeartbeatReply {
            interval_ms,
            is_draining,
            leaving_log_count,
            catalog_version: 0,
            abandoned_logs: Vec::new(),
            sealing_logs,
        })
    }

    /// Returns the logs whose headers a running log server has not been able to read.
    pub fn list_unread_logs(&self) -> BTreeSet<LogId> {
        let mut log_ids = BTreeSet::new();
        for server in self.servers.values().filter(|server| !server.is_down()) {
            log_ids.extend(&server.heartbeat.pending_fences);
            log_ids.extend(server.heartbeat.store_failure.as_ref().map(|failure| failure.log_id));
        }
        log_ids
    }

    pub fn record_header_reads(&mut self, reads: HeaderReads) {
        for server in self.servers.values_mut() {
            server.store_access = server.store_access.apply_reads(&server.heartbeat, &reads);
        }
        self.header_reads = reads;
    }

    pub fn get_last_heartbeat(&self, id: &ServerId) -> Option<&LogServerHeartbeat> {
        self.servers.get(id).map(|server| &server.heartbeat)
    }

    /// Returns the time by which every running log server has reported.
    pub fn get_startup_end_time(&self) -> Instant {
        self.start_time + STARTUP_PERIOD
    }

    /// Fails while the absence of `id` may only mean that its first heartbeat is still to come.
    pub fn ensure_reported(&self, id: &ServerId) -> Result<(), ApiError> {
        if self.servers.contains_key(id) || Instant::now() >= self.get_startup_end_time() {
            return Ok(());
        }
        Err(ApiError::unavailable(format!(
            "log server {id} has not reported to this controller yet"
        )))
    }

    pub fn list_servers_below(&self, level: FormatLevel) -> Vec<ServerId> {
        (self.servers.iter())
            .filter(|(_, it)| !it.is_down() && it.heartbeat.supported_format_level < level)
            .map(|(id, _)| id.clone())
            .collect()
    }

    pub fn place_ensemble(&mut self, request: EnsembleRequest) -> Option<EnsembleMembers> {
        let now = Instant::now();
        self.assignments.retain(|&log_id, assignment| {
            log_id != request.log_id && now - assignment.request_time < ASSIGNMENT_TIMEOUT
        });
        for server in self.servers.values_mut() {
            if request.suspected.contains(&server.heartbeat.member.incarnation) {
                server.suspicion_times = Some((server.get_suspicion_start().unwrap_or(now), now));
            }
        }
        let current = request.current.iter().flatten().map(|member| CurrentMember {
            member,
            // Another process with this id may be in another zone.
            zone: (self.servers.get(&member.id))
                .filter(|server| server.heartbeat.member == *member)
                .and_then(|server| server.heartbeat.zone.as_ref()),
            condition: self.assess_member(member, &request),
        });
        // The zone of a member that has not reported yet is unknown.
        let awaits_heartbeat = now - self.start_time < STARTUP_PERIOD
            && current.clone().any(|current| !self.servers.contains_key(&current.member.id));
        let advised = match awaits_heartbeat {
            true => request.current.clone(),
            false => choose_members(current.collect(), self.list_candidates(&request)),
        };
        let assignment = Assignment { request, advised: advised.clone(), request_time: now };
        self.assignments.insert(assignment.request.log_id, assignment);
        advised
    }

    /// Missing heartbeats do not count against a member: its owner knows better whether it works.
    fn assess_member(&self, member: &LogMember, request: &EnsembleRequest) -> MemberCondition {
        let server = self.servers.get(&member.id);
        if server.is_some_and(|server| server.is_draining || server.heartbeat.zone.is_none()) {
            MemberCondition::Draining
        } else if request.suspected.contains(&member.incarnation)
            || server.is_some_and(|server| {
                server.heartbeat.member != *member || !server.accepts_appends()
            })
        {
            MemberCondition::Faulty
        } else {
            MemberCondition::Healthy
        }
    }

    fn list_candidates(&self, request: &EnsembleRequest) -> Vec<Candidate<'_>> {
        let mut log_counts = BTreeMap::<&ServerId, usize>::new();
        for member in self.assignments.values().flat_map(|log| log.advised.iter().flatten()) {
            *log_counts.entry(&member.id).or_default() += 1;
        }
        (self.servers.iter())
            .filter(|(_, server)| !server.is_down() && !server.is_draining)
            .filter(|(_, it)| it.accepts_appends() && it.heartbeat.store_failure.is_none())
            .filter(|(_, server)| !request.suspected.contains(&server.heartbeat.member.incarnation))
            .filter_map(|(id, server)| {
                Some(Candidate {
                    member: &server.heartbeat.member,
                    zone: server.heartbeat.zone.as_ref()?,
                    log_count: log_counts.get(id).copied().unwrap_or(0),
                    was_suspected: (server.suspicion_times)
                        .is_some_and(|(_, time)| time.elapsed() < BALANCE_DELAY_AFTER_SUSPICION),
                })
            })
            .collect()
    }

    fn list_assignments(&self) -> impl Iterator<Item = &Assignment> {
        let now = Instant::now();
        self.assignments.values().filter(move |log| now - log.request_time < ASSIGNMENT_TIMEOUT)
    }

    pub fn set_draining(
        &mut self,
        id: &ServerId,
        is_draining: bool,
    ) -> Result<LogServerInfo, ApiError> {
        let server = self.servers.get_mut(id).ok_or_else(|| create_unknown_server_error(id))?;
        server.is_drain_state_stored &= server.is_draining == is_draining;
        server.is_draining = is_draining;
        self.describe_server(id)
    }

    pub fn is_drain_state_stored(&self, id: &ServerId) -> bool {
        self.servers.get(id).is_some_and(|server| server.is_drain_state_stored)
    }

    pub fn remove_server(&mut self, id: &ServerId) -> Result<(), ApiError> {
        if self.servers.get(id).is_some_and(|server| !server.is_down()) {
            let message = format!("log server {id} is running; drain and stop it first");
            return Err(ApiError::invalid_argument(message));
        }
        self.servers.remove(id);
        Ok(())
    }

    pub fn describe_server(&self, id: &ServerId) -> Result<LogServerInfo, ApiError> {
        let server = self.servers.get(id).ok_or_else(|| create_unknown_server_error(id))?;
        let LogServerHeartbeat { member, zone, is_stopping, failure, load, .. } =
            server.heartbeat.clone();
        let failure = (failure.or_else(|| server.find_store_failure()))
            .or_else(|| server.find_configuration_failure());
        let state = if server.is_down() {
            LogServerState::Down
        } else if is_stopping {
            LogServerState::Stopping
        } else if server.is_draining {
            // The assignments omit the logs of owners that have failed or cannot ask.
            let is_drained = server.is_drain_state_stored
                && !server.heartbeat.may_be_member
                && load.stored_log_count == 0
                // A failed disk may never finish an erasure.
                && (!server.heartbeat.has_unerased_segments || server.heartbeat.failure.is_some())
                && self.start_time.elapsed() >= STARTUP_PERIOD
                && !(self.list_assignments()).any(|log| {
                    has_server(&log.request.current, id) || has_server(&log.advised, id)
                });
            if is_drained { LogServerState::Drained } else { LogServerState::Draining }
        } else if failure.is_some() {
            LogServerState::Failed
        } else {
            LogServerState::Active
        };
        let log_count = (self.list_assignments())
            .filter(|log| log.request.current.iter().flatten().any(|named| *named == member))
            .count();
        let has_unerased_commits =
            state == LogServerState::Drained && server.heartbeat.has_unerased_segments;
        Ok(LogServerInfo { member, zone, state, failure, has_unerased_commits, log_count, load })
    }

    pub fn describe_replication(&self) -> ReplicationInfo {
        let log_servers = self.servers.keys().flat_map(|id| self.describe_server(id)).collect();
        let mut info = ReplicationInfo { log_servers, ..ReplicationInfo::default() };
        for Assignment { request, .. } in self.list_assignments() {
            let is_working = |member: &LogMember| {
                self.assess_member(member, request) != MemberCondition::Faulty
                    && self.servers.get(&member.id).is_some_and(|server| !server.is_down())
            };
            match &request.current {
                Some(members) if members.iter().all(is_working) => info.replicated_log_count += 1,
                Some(_) => info.degraded_log_count += 1,
                None => info.unreplicated_log_count += 1,
            }
        }
        info
    }
}
