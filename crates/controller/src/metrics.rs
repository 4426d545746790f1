//! Prometheus metrics. Every label has a fixed set of values.

use std::time::Duration;

use pagestore_protocol::control::{ClusterInfo, ServerState};
use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::Counter,
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

use crate::log_servers::register_replication_gauges;

type Labels<const N: usize> = [(&'static str, &'static str); N];
type DurationFamily = Family<Labels<1>, Histogram, fn() -> Histogram>;

const SERVER_STATES: [(ServerState, &str); 6] = [
    (ServerState::Active, "active"),
    (ServerState::Draining, "draining"),
    (ServerState::Drained, "drained"),
    (ServerState::Stopping, "stopping"),
    (ServerState::Unreachable, "unreachable"),
    (ServerState::Down, "down"),
];

pub(crate) struct Metrics {
    requests: Family<Labels<2>, Counter>,
    request_durations: DurationFamily,
    operation_durations: DurationFamily,
    operation_retries: Family<Labels<1>, Counter>,
    failovers: Counter,
}

impl Metrics {
    pub fn new() -> Self {
        let create_histogram: fn() -> Histogram =
            || Histogram::new(exponential_buckets(0.001, 2.5, 12));
        Self {
            requests: Family::default(),
            request_durations: Family::new_with_constructor(create_histogram),
            operation_durations: Family::new_with_constructor(create_histogram),
            operation_retries: Family::default(),
            failovers: Counter::default(),
        }
    }

    pub fn observe_request(&self, kind: &'static str, outcome: &'static str, duration: Duration) {
        self.requests.get_or_create(&[("kind", kind), ("outcome", outcome)]).inc();
        self.request_durations.get_or_create(&[("kind", kind)]).observe(duration.as_secs_f64());
    }

    pub fn observe_operation(&self, kind: &'static str, duration: Duration) {
        self.operation_durations.get_or_create(&[("kind", kind)]).observe(duration.as_secs_f64());
    }

    pub fn count_operation_retry(&self, kind: &'static str) {
        self.operation_retries.get_or_create(&[("kind", kind)]).inc();
    }

    pub fn count_failover(&self) {
        self.failovers.inc();
    }

    /// `cluster` is `None` on a standby.
    pub fn encode(&self, cluster: Option<ClusterInfo>, task_count: usize) -> String {
        let mut registry = Registry::with_prefix("pagestore_controller");
        registry.register("requests", "Control messages", self.requests.clone());
        registry.register(
            "request_duration_seconds",
            "Time to answer a control message",
            self.request_durations.clone(),
        );
        registry.register(
            "operation_duration_seconds",
            "Time to complete a create, move or delete",
            self.operation_durations.clone(),
        );
        registry.register(
            "operation_retries",
            "Failed attempts of operations",
            self.operation_retries.clone(),
        );
        registry.register("failovers", "Servers declared failed", self.failovers.clone());
        let is_active = ConstGauge::new(i64::from(cluster.is_some()));
        registry.register("is_active", "1 if this is the active controller", is_active);
        registry.register("tasks", "Asynchronous tasks", ConstGauge::new(task_count as i64));
        if let Some(cluster) = cluster {
            register_cluster_gauges(&mut registry, &cluster);
            register_replication_gauges(&mut registry, &cluster.replication);
        }
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a String cannot fail");
        text
    }
}

fn register_cluster_gauges(registry: &mut Registry, cluster: &ClusterInfo) {
    for (name, help, count) in [
        ("databases", "Databases in the catalog", cluster.database_count),
        ("operations", "Creates, moves and deletes in progress", cluster.operation_count),
        ("pending_purges", "Deleted databases not fully purged", cluster.pending_purge_count),
        ("retired_logs", "Logs of ended processes not fully trimmed", cluster.retired_log_count),
    ] {
        registry.register(name, help, ConstGauge::new(count as i64));
    }
    let oldest_ms = cluster.operations.first().map_or(0, |operation| operation.elapsed_ms);
    registry.register(
        "oldest_operation_age_seconds",
        "Age of the oldest operation in progress",
        ConstGauge::new(oldest_ms as f64 / 1000.0),
    );
    let servers = Family::<Labels<1>, Gauge>::default();
    for (state, label) in SERVER_STATES {
        let count = cluster.servers.iter().filter(|server| server.state == state).count();
        servers.get_or_create(&[("state", label)]).set(count as i64);
    }
    registry.register("servers", "Registered servers", servers);
}
