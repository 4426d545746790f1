//! The raw samples of a run. Every sample is kept, so all percentiles and windows are exact.

use pagestore_types::DatabaseId;
use serde::{Deserialize, Serialize};

use crate::resources::ResourceSample;

const TICKS_PER_SECOND: f64 = 10_000.0;

/// One operation that gave a sample.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LatencySample {
    send_tick: u32,
    pub latency_ms: f32,
}

impl LatencySample {
    pub fn new(send_time_s: f64, completion_time_s: f64) -> Self {
        let latency_ms = ((completion_time_s - send_time_s) * 1e3) as f32;
        Self { send_tick: (send_time_s * TICKS_PER_SECOND) as u32, latency_ms }
    }

    /// Returns the intended send time, rounded down to 0.1 ms.
    pub fn get_send_time(self) -> f64 {
        f64::from(self.send_tick) / TICKS_PER_SECOND
    }

    pub fn get_completion_time(self) -> f64 {
        self.get_send_time() + f64::from(self.latency_ms) / 1e3
    }
}

/// What one stream did to one database.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct StreamSamples {
    pub stream_index: usize,
    pub samples: Vec<LatencySample>,
    pub first_sample: Option<LatencySample>,
    /// The operations that ended with `throttled`, in a stream with `accepts_refusals`.
    pub refusals: Vec<LatencySample>,
    /// The pages or records, and their bytes, of the operations that succeeded.
    pub item_count: u64,
    pub byte_count: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct DatabaseSamples {
    pub id: DatabaseId,
    pub slot_index: usize,
    pub streams: Vec<StreamSamples>,
    /// The encoded size of all records sent, the initial load included.
    pub log_bytes: u64,
    pub verified_page_count: usize,
}

/// The arrivals of one stream that gave no sample.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct UnsampledCounts {
    pub skipped_absent: u64,
    pub skipped_max_in_flight: u64,
    pub not_found_after_delete: u64,
    pub failed: u64,
}

impl std::ops::AddAssign for UnsampledCounts {
    fn add_assign(&mut self, other: Self) {
        self.skipped_absent += other.skipped_absent;
        self.skipped_max_in_flight += other.skipped_max_in_flight;
        self.not_found_after_delete += other.not_found_after_delete;
        self.failed += other.failed;
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ActionSample {
    pub event_index: usize,
    pub target: String,
    pub outcome: ActionOutcome,
    pub start_s: f64,
    pub end_s: f64,
    /// For a restart, the time to the exit of the process. Otherwise the time to `end_s`.
    pub action_ms: f64,
    pub affected: AffectedDatabases,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ActionOutcome {
    Completed,
    Skipped,
    Cancelled,
    Failed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AffectedDatabases {
    All,
    Listed(std::collections::BTreeSet<DatabaseId>),
}

impl AffectedDatabases {
    pub fn contains(&self, id: DatabaseId) -> bool {
        match self {
            Self::All => true,
            Self::Listed(ids) => ids.contains(&id),
        }
    }
}

/// The state of the cluster at the end of one second of the run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClusterSample {
    pub time_s: f64,
    pub object_store_mib: Option<f64>,
    pub object_store_requests_per_s: Option<f64>,
    pub object_store_puts_per_s: Option<f64>,
    /// The CPU time that the hypervisor withheld from this machine, summed over its CPUs.
    pub steal_time_s: Option<f64>,
    pub bare_exchange_p99_ms: Option<f64>,
    pub send_lag_p99_ms: f64,
    pub send_lag_max_ms: f64,
    /// One entry per server, if this run started the cluster.
    pub servers: Vec<ServerSample>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ServerSample {
    pub cpu_cores: f64,
    pub resident_mib: f64,
    pub local_disk_mib: f64,
    /// The pages of this second that needed I/O.
    pub uncached_page_count: f64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Measurements {
    pub databases: Vec<DatabaseSamples>,
    /// One entry per stream.
    pub unsampled_counts: Vec<UnsampledCounts>,
    pub actions: Vec<ActionSample>,
    pub cluster_samples: Vec<ClusterSample>,
    pub resource_samples: Vec<ResourceSample>,
}

impl Measurements {
    /// Adds the samples of another generator thread or shard. Only the first shard samples the
    /// nodes, so of `other.cluster_samples` only the send lag is used.
    pub fn add(&mut self, other: Self) {
        self.databases.extend(other.databases);
        self.actions.extend(other.actions);
        self.actions.sort_by(|a, b| a.start_s.total_cmp(&b.start_s));
        for (total, counts) in self.unsampled_counts.iter_mut().zip(other.unsampled_counts) {
            *total += counts;
        }
        for (total, sample) in self.cluster_samples.iter_mut().zip(other.cluster_samples) {
            total.send_lag_p99_ms = total.send_lag_p99_ms.max(sample.send_lag_p99_ms);
            total.send_lag_max_ms = total.send_lag_max_ms.max(sample.send_lag_max_ms);
        }
    }

    /// Lists what the streams that `is_selected` accepts did, with the index of each database.
    pub fn list_stream_samples(
        &self,
        is_selected: impl Fn(usize) -> bool + Copy,
    ) -> impl Iterator<Item = (usize, &StreamSamples)> {
        self.databases.iter().enumerate().flat_map(move |(database_index, database)| {
            let streams = database.streams.iter();
            let streams = streams.filter(move |stream| is_selected(stream.stream_index));
            streams.map(move |stream| (database_index, stream))
        })
    }
}

pub(crate) fn convert_to_mib(byte_count: u64) -> f64 {
    byte_count as f64 / f64::from(1 << 20)
}
