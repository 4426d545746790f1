//! The conclusions about each server on which placement decisions rest.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagestore_protocol::control::{LoadRates, ServerLoad};
use pagestore_types::{DatabaseId, ServerId, Zone};

/// A snapshot that is at most one tick of the failure detector old.
pub(crate) struct FleetView {
    servers: BTreeMap<ServerId, ServerCondition>,
    unknown_server: ServerCondition,
}

/// A server that is neither ready nor has a fault has not been observed for long enough, or is down.
#[derive(Default)]
pub(crate) struct ServerCondition {
    /// It sends heartbeats, answers at its advertised address and reaches its commit log.
    pub is_ready: bool,
    pub has_fault: bool,
    /// It is much slower than its peers, or most of its clients cannot reach it.
    pub is_degraded: bool,
    /// It is slow and has no traffic, so its databases leave as in a drain.
    pub needs_drain: bool,
    /// It is degraded, and more databases are reported than one tenant is assumed to have.
    pub is_widely_reported: bool,
    /// Its databases return one at a time.
    pub is_on_probation: bool,
    /// The reported databases that may not return to it yet, even if `may_refill` is set.
    pub withheld_ids: Vec<DatabaseId>,
    /// The databases that are to leave because their clients cannot reach it.
    pub unreachable_ids: Vec<DatabaseId>,
    /// It is slow, the clients of several databases cannot reach it, it keeps failing or cannot attach, or
    /// most of its zone has failed. It is a destination of last resort.
    pub is_unstable: bool,
    /// It has been ready for long enough that its databases may return.
    pub may_refill: bool,
    /// It has been short of some resource for a long time.
    pub is_saturated: bool,
    pub zone: Option<Zone>,
    pub load: ServerLoad,
    /// In descending order of ingest. The list outlasts the process.
    pub busiest_databases: Arc<[(DatabaseId, LoadRates)]>,
}

impl FleetView {
    pub fn new(servers: BTreeMap<ServerId, ServerCondition>) -> Self {
        Self { servers, unknown_server: ServerCondition::default() }
    }

    pub fn get_condition(&self, id: &ServerId) -> &ServerCondition {
        self.servers.get(id).unwrap_or(&self.unknown_server)
    }

    /// Returns the lower median of the latest second's commit p99, over the servers that had commits.
    pub fn compute_median_commit_p99(&self) -> Option<Duration> {
        let latencies_us = self.servers.values().map(|condition| condition.load.commit_p99_us);
        let mut latencies_us: Vec<_> = latencies_us.filter(|&latency_us| latency_us > 0).collect();
        let median_index = latencies_us.len().checked_sub(1)? / 2;
        Some(Duration::from_micros(*latencies_us.select_nth_unstable(median_index).1))
    }

    /// Returns the share of `id` in the memory of the fullest other server.
    pub fn estimate_takeover_memory(&self, id: &ServerId) -> u64 {
        let others = self.servers.iter().filter(|(other_id, it)| *other_id != id && it.is_ready);
        let max_bytes = others.clone().map(|(_, it)| it.load.memory_bytes).max();
        max_bytes.map_or(0, |byte_count| byte_count / others.count() as u64)
    }
}

impl ServerCondition {
    pub fn iter_busiest_ids(&self) -> impl Iterator<Item = DatabaseId> {
        self.busiest_databases.iter().map(|&(id, _)| id)
    }

    /// Yields those of the busiest databases that have reads or commits.
    pub fn iter_active_ids(&self) -> impl Iterator<Item = DatabaseId> {
        self.busiest_databases.iter().filter(|(_, rates)| rates.has_traffic()).map(|&(id, _)| id)
    }
}
