//! Encodes the current values of all metrics in the OpenMetrics text format.

use std::{fmt, sync::Arc};

use pagestore_bucket::{Bucket, RequestStatistics};
use pagestore_commit_log::{CommitLog, LogStatistics};
use pagestore_scheduler::Resource;
use pagestore_storage::StorageEngine;
use pagestore_types::ErrorCode;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, NoLabelSet, text},
    metrics::MetricType,
    registry::Registry,
};
use tokio::runtime::Handle;

use super::{
    LatencySnapshot, RequestMetrics,
    resources::{encode_account_metrics, encode_resource_metrics},
};

const MAX_DAMAGED_OBJECT_COUNT: usize = 100;

#[derive(Clone)]
pub(crate) struct MetricSources {
    pub engine: Arc<StorageEngine>,
    pub request_metrics: RequestMetrics,
    pub buffer_memory: Resource,
    pub log: CommitLog,
    /// Each connection pool to object storage, with its name.
    pub buckets: [(&'static str, Bucket); 3],
    pub runtimes: Vec<Handle>,
}

pub(crate) fn encode_metrics(sources: &MetricSources) -> String {
    let mut registry = Registry::with_prefix("pagestore_server");
    registry.register_collector(Box::new(sources.clone()));
    let mut output = String::new();
    text::encode(&mut output, &registry).expect("writing to a String cannot fail");
    output
}

impl fmt::Debug for MetricSources {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("MetricSources").finish_non_exhaustive()
    }
}

impl Collector for MetricSources {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let encoder = &mut encoder;
        encode_request_metrics(encoder, &self.request_metrics)?;
        let help = "Memory in connection buffers, above each connection's free allowance.";
        let buffer_bytes = self.buffer_memory.get_usage();
        encode_gauge(encoder, "connection_buffer_bytes", help, buffer_bytes)?;
        let task_counts = self.runtimes.iter().map(|it| it.metrics().num_alive_tasks() as u64);
        encode_gauge(encoder, "tasks", "Asynchronous tasks.", task_counts.sum())?;
        let statistics = self.engine.get_statistics();
        for (name, help, value) in statistics.list_counters() {
            encode_counter(encoder, name, help, value)?;
        }
        for (name, help, value) in statistics.list_gauges() {
            encode_gauge(encoder, name, help, value)?;
        }
        encode_account_metrics(encoder, &self.engine.get_memory_pool().accounts)?;
        encode_resource_metrics(encoder, &self.engine.get_scheduler().list_reports())?;
        encode_damaged_objects(
            encoder,
            &self.engine.list_damaged_objects(MAX_DAMAGED_OBJECT_COUNT),
        )?;
        encode_log_metrics(encoder, self.log.get_statistics())?;
        encode_bucket_metrics(encoder, &self.buckets)
    }
}

fn encode_request_metrics(
    encoder: &mut DescriptorEncoder<'_>,
    metrics: &RequestMetrics,
) -> fmt::Result {
    let help = "Time in the server per successful request, socket queues excluded.";
    let mut metric =
        encoder.encode_descriptor("request_duration_seconds", help, None, MetricType::Histogram)?;
    let latencies: [(&str, LatencySnapshot); 3] = [
        ("cached_read", metrics.sum_latencies(|reactor| &reactor.cached_read_latency)),
        ("uncached_read", metrics.sum_latencies(|reactor| &reactor.uncached_read_latency)),
        ("commit", metrics.sum_latencies(|reactor| &reactor.commit_latency)),
    ];
    for (kind, latency) in latencies {
        metric.encode_family(&[("kind", kind)])?.encode_histogram::<NoLabelSet>(
            latency.get_sum_seconds(),
            latency.count_samples(),
            &latency.list_buckets(),
            None,
        )?;
    }
    let help = "Requests that were refused or failed.";
    let mut metric =
        encoder.encode_descriptor("request_errors", help, None, MetricType::Counter)?;
    for &code in ErrorCode::ALL {
        let count = metrics.sum_counters(|reactor| &reactor.error_counts[code as usize]);
        let labels = [("code", code.as_str())];
        metric.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&count, None)?;
    }
    let migration_count = metrics.sum_counters(|reactor| &reactor.migration_count);
    let help = "Moves of a connection to a less busy reactor.";
    encode_counter(encoder, "connection_migrations", help, migration_count)?;
    let slow_read_count = metrics.sum_counters(|reactor| &reactor.slow_read_count);
    let help = "Reads that needed more than memory and blocks of open local files.";
    encode_counter(encoder, "slow_reads", help, slow_read_count)?;
    let connection_count = metrics.sum_counters(|reactor| &reactor.connection_count);
    encode_gauge(encoder, "connections", "Authenticated connections.", connection_count)
}

/// The label omits the directories of the key, which name a database.
fn encode_damaged_objects(encoder: &mut DescriptorEncoder<'_>, keys: &[String]) -> fmt::Result {
    let help = "1 for each layer object that is corrupt or missing.";
    let mut metric = encoder.encode_descriptor("damaged_object", help, None, MetricType::Gauge)?;
    for name in keys.iter().filter_map(|key| key.rsplit('/').next()) {
        metric.encode_family(&[("object", name)])?.encode_gauge(&1_u64)?;
    }
    Ok(())
}

fn encode_log_metrics(encoder: &mut DescriptorEncoder<'_>, log: LogStatistics) -> fmt::Result {
    let counters = [
        ("log_segments", "Group commits written.", log.segment_count),
        ("log_segment_bytes", "Bytes written in segments.", log.segment_bytes),
        ("log_bulk_packs", "Objects of bulk data written.", log.bulk_pack_count),
        ("log_bulk_pack_bytes", "Bytes written as bulk data.", log.bulk_pack_bytes),
        ("log_hedged_requests", "Slow writes that were sent again.", log.hedged_request_count),
        ("log_checkpoints", "Checkpoints written.", log.checkpoint_count),
        ("log_rewritten_bytes", "Bytes copied by checkpoints and merges.", log.rewritten_bytes),
        (
            "log_replicated_segments",
            "Segments sent only to log servers.",
            log.replicated_segment_count,
        ),
        ("log_ensemble_changes", "Changes of the log's log servers.", log.ensemble_change_count),
    ];
    for (name, help, value) in counters {
        encode_counter(encoder, name, help, value)?;
    }
    encode_gauge(encoder, "log_backlog_bytes", "Bytes not yet durable.", log.backlog_bytes)?;
    let help = "Memory of the segments that no checkpoint covers.";
    encode_gauge(encoder, "log_tail_bytes", help, log.tail_bytes)?;
    let help = "Log servers of the ensemble that respond; 0 while segments go to object storage.";
    encode_gauge(encoder, "log_responding_members", help, log.responding_member_count)?;
    let help = "Segments that a recovery would read.";
    encode_gauge(encoder, "log_untrimmed_segments", help, log.untrimmed_segment_count)
}

fn encode_bucket_metrics(
    encoder: &mut DescriptorEncoder<'_>,
    buckets: &[(&str, Bucket)],
) -> fmt::Result {
    let mut encode_family = |name, help, select: fn(RequestStatistics) -> f64| {
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
        for (pool, bucket) in buckets {
            for (kind, statistics) in bucket.get_statistics().list_by_kind() {
                let labels = [("pool", *pool), ("operation", kind.as_str())];
                let mut series = metric.encode_family(&labels)?;
                series.encode_counter::<NoLabelSet, _, u64>(&select(statistics), None)?;
            }
        }
        Ok(())
    };
    encode_family("object_store_requests", "Requests, retries included.", |totals| {
        totals.request_count as f64
    })?;
    encode_family("object_store_failures", "Requests that failed or timed out.", |totals| {
        totals.failure_count as f64
    })?;
    encode_family("object_store_bytes", "Object bytes transferred.", |totals| {
        totals.byte_count as f64
    })?;
    encode_family("object_store_duration_seconds", "Time spent in requests.", |totals| {
        totals.duration_us as f64 / 1e6
    })?;
    // The pools share their limits.
    let limits = buckets[0].1.get_limit_statistics();
    let help = "Requests and retries that wait for a limit.";
    encode_gauge(encoder, "object_store_waiting_requests", help, limits.waiting_request_count)?;
    let help = "Rate limits that the stores' throttling has caused.";
    encode_gauge(encoder, "object_store_rate_limits", help, limits.rate_limit_count)?;
    let help = "Stores whose latency has caused a limit on concurrent requests.";
    encode_gauge(encoder, "object_store_concurrency_limits", help, limits.concurrency_limit_count)
}

fn encode_counter(
    encoder: &mut DescriptorEncoder<'_>,
    name: &str,
    help: &str,
    value: u64,
) -> fmt::Result {
    let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
    metric.encode_counter::<NoLabelSet, _, u64>(&value, None)
}

fn encode_gauge(
    encoder: &mut DescriptorEncoder<'_>,
    name: &str,
    help: &str,
    value: u64,
) -> fmt::Result {
    encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
}
