//! The workload file format, version 1. `docs/reference/workloads.md` defines the meaning of each key.

mod validation;

use std::str::FromStr;

use pagestore_types::PageSize;
use serde::{Deserialize, Serialize};

/// Why a text is not a workload.
#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("{section}: {message}")]
    Invalid { section: String, message: String },
}

/// A validated workload. Times are seconds from the end of the initial load.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub schema_version: u32,
    pub name: String,
    pub seed: i64,
    pub duration_s: f64,
    pub compressible_fraction: f64,
    pub verify_fraction: f64,
    pub request_timeout_s: f64,
    pub databases_per_connection: usize,
    pub writer_buffer_mib: Option<u32>,
    #[serde(default)]
    pub page_size: PageSize,
    pub cluster: ClusterSettings,
    pub resources: Option<ResourceSettings>,
    #[serde(default, rename = "group")]
    pub groups: Vec<Group>,
    #[serde(default, rename = "stream")]
    pub streams: Vec<Stream>,
    #[serde(default, rename = "event")]
    pub events: Vec<Event>,
    #[serde(default, rename = "threshold")]
    pub thresholds: Vec<Threshold>,
}

impl FromStr for Workload {
    type Err = WorkloadError;

    fn from_str(text: &str) -> Result<Self, WorkloadError> {
        let workload = toml::from_str(text)?;
        validation::validate_workload(&workload)?;
        Ok(workload)
    }
}

impl Workload {
    /// Returns the `max_writer_buffer_bytes` of the commit streams that accept refusals.
    pub(crate) fn get_writer_buffer_bytes(&self) -> usize {
        self.writer_buffer_mib.map_or(usize::MAX, |mib| (mib as usize) << 20)
    }

    pub(crate) fn find_group(&self, name: &str) -> Option<usize> {
        self.groups.iter().position(|group| group.name == name)
    }

    pub(crate) fn find_stream(&self, name: &str) -> Option<usize> {
        self.streams.iter().position(|stream| stream.name == name)
    }

    pub(crate) fn find_event(&self, name: &str) -> Option<usize> {
        self.events.iter().position(|event| event.name == name)
    }

    /// Returns the time at which the arrivals of `stream` end.
    pub(crate) fn get_stream_end(&self, stream: &Stream) -> f64 {
        stream.end_s.unwrap_or(self.duration_s).min(self.duration_s)
    }

    /// Changes `duration_s`, and drops the actions that would start after it.
    pub(crate) fn set_duration(&mut self, duration_s: f64) {
        self.duration_s = duration_s;
        for event in &mut self.events {
            let indexes = 0..event.count;
            event.count = indexes.take_while(|&index| event.get_start(index) < duration_s).count();
        }
    }
}

/// The `[cluster]` table. The limits apply to each server.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSettings {
    pub server_count: usize,
    pub cpu_count: usize,
    pub memory_mib: u64,
    pub local_disk_mib: u64,
    pub history_retention_s: f64,
    pub object_store_latency_ms: f64,
    pub object_store_latency_p99_ms: Option<f64>,
    pub object_store_connection_mib_per_s: Option<f64>,
    #[serde(default)]
    pub rebalance: bool,
    #[serde(default)]
    pub log_server_count: usize,
    /// Of every database. `None` leaves the cluster's default.
    pub follower_count: Option<u64>,
}

/// The `[resources]` table, which enables the sampling of all nodes and the listing of all objects.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct ResourceSettings {
    pub interval_s: f64,
    pub max_growth: Option<f64>,
    /// The range in which the count of catalog objects cycles. It replaces `max_growth` for that
    /// count, and depends on the database count.
    pub catalog_object_count: Option<[u32; 2]>,
}

/// A set of databases.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub name: String,
    pub database_count: u32,
    pub server_index: Option<usize>,
    pub page_count: [u32; 2],
    #[serde(default)]
    pub initial_state: InitialState,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum InitialState {
    #[default]
    Warm,
    Cold,
    Absent,
}

/// Open-loop Poisson arrivals on one group.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    pub name: String,
    pub group: String,
    pub operation: OperationKind,
    #[serde(default)]
    pub start_s: f64,
    pub end_s: Option<f64>,
    pub rate_per_s: f64,
    pub burst_s: Option<[f64; 2]>,
    pub max_in_flight: Option<u32>,
    #[serde(default = "get_default_batch_size")]
    pub batch_size: [u32; 2],
    #[serde(default)]
    pub database_zipf: f64,
    #[serde(default)]
    pub page_zipf: f64,
    pub active_database_count: Option<u32>,
    pub active_page_count: Option<u32>,
    #[serde(default)]
    pub permutation_id: i64,
    pub shift_interval_s: Option<f64>,
    #[serde(default)]
    pub page_pattern: PagePattern,
    pub record_bytes: Option<Vec<(usize, f64)>>,
    pub record_ops: Option<OperationWeights>,
    pub lsn_mode: Option<LsnMode>,
    pub lsn_age_s: Option<[f64; 2]>,
    #[serde(default)]
    pub accepts_refusals: bool,
}

fn get_default_batch_size() -> [u32; 2] {
    [1, 1]
}

impl Stream {
    /// Returns the number of permutation shifts before `time_s`.
    pub(crate) fn get_shift_count(&self, time_s: f64) -> u64 {
        self.shift_interval_s.map_or(0, |interval_s| (time_s / interval_s) as u64)
    }

    pub(crate) fn get_mean_batch_size(&self) -> f64 {
        f64::midpoint(self.batch_size[0].into(), self.batch_size[1].into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    Read,
    Commit,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PagePattern {
    #[default]
    Zipf,
    Sequential,
    Append,
    Recent,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct OperationWeights {
    #[serde(default)]
    pub write: f64,
    #[serde(default)]
    pub copy: f64,
    #[serde(default)]
    pub add: f64,
}

impl Default for OperationWeights {
    fn default() -> Self {
        Self { write: 1.0, copy: 0.0, add: 0.0 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LsnMode {
    #[default]
    Durable,
    Snapshot,
    Sent,
}

/// An action that is started `count` times.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    pub name: String,
    pub action: Action,
    pub start_s: f64,
    #[serde(default = "get_default_count")]
    pub count: usize,
    #[serde(default)]
    pub interval_s: f64,
    pub group: Option<String>,
    /// The group of the parents of branches. The default is `group`.
    pub parent_group: Option<String>,
    pub selection: Option<Selection>,
    /// Makes a delete keep the grace period.
    pub is_recoverable: Option<bool>,
    pub server_index: Option<usize>,
    /// Directs a server action at a log server.
    pub log_server_index: Option<usize>,
    pub server_step: Option<usize>,
    pub downtime_s: Option<f64>,
}

fn get_default_count() -> usize {
    1
}

impl Event {
    /// Returns the scheduled start of the action with this index.
    pub(crate) fn get_start(&self, index: usize) -> f64 {
        self.start_s + index as f64 * self.interval_s
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Create,
    Branch,
    Delete,
    Move,
    Restart,
    Kill,
    Destroy,
    Suspend,
    ObjectStoreOutage,
}

impl Action {
    pub(crate) fn is_database_action(self) -> bool {
        matches!(self, Self::Create | Self::Branch | Self::Delete | Self::Move)
    }

    pub(crate) fn is_server_action(self) -> bool {
        matches!(self, Self::Restart | Self::Kill | Self::Destroy | Self::Suspend)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Selection {
    #[default]
    Uniform,
    Traffic,
    Newest,
}

/// A pass condition.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Threshold {
    pub source: String,
    pub metric: Metric,
    pub statistic: Statistic,
    pub max_value: Option<f64>,
    pub min_value: Option<f64>,
    #[serde(default)]
    pub start_s: f64,
    pub end_s: Option<f64>,
    #[serde(default)]
    pub partition_by: Partitioning,
    /// For goodput: the latency above which an operation does not count.
    pub deadline_ms: Option<f64>,
    /// With this window, the limits are multiples of the same statistic in it.
    pub baseline_s: Option<[f64; 2]>,
    pub baseline_source: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    LatencyMs,
    FirstLatencyMs,
    ThroughputPerS,
    GoodputPerS,
    RefusalMs,
    RefusalsPerS,
    ActionMs,
    PauseMs,
    ObjectStoreMib,
    ObjectStoreRequestsPerS,
    ObjectStorePutsPerS,
    ReclaimDelayS,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Statistic {
    P50,
    P99,
    P999,
    Min,
    Max,
    Mean,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Partitioning {
    #[default]
    None,
    Database,
    Second,
}

/// Returns the name that a variant of one of this module's enums has in a workload file.
pub(crate) fn format_variant(variant: impl Serialize) -> String {
    let value = serde_json::to_value(variant).expect("a unit variant is serializable");
    value.as_str().expect("a unit variant is serialized as a string").to_owned()
}

/// Parses a small workload with the group `main`, followed by `sections`.
#[cfg(test)]
pub(crate) fn parse_test_workload(sections: &str) -> Result<Workload, WorkloadError> {
    let header = r#"
        schema_version = 1
        name = "test"
        seed = 1
        duration_s = 10
        compressible_fraction = 0.25
        verify_fraction = 1
        request_timeout_s = 5
        databases_per_connection = 1
        [cluster]
        server_count = 2
        cpu_count = 1
        memory_mib = 512
        local_disk_mib = 512
        history_retention_s = 60
        object_store_latency_ms = 0
        [[group]]
        name = "main"
        database_count = 10
        page_count = [16, 16]
    "#;
    format!("{header}\n{sections}").parse()
}
