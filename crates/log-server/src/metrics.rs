//! Prometheus metrics. None of them has a label.

use std::time::Duration;

use pagestore_protocol::control::LogServerLoad;
use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::Counter,
        gauge::ConstGauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

pub(crate) struct Metrics {
    segments: Counter,
    written_bytes: Counter,
    confirmations: Counter,
    header_errors: Counter,
    sync_durations: Histogram,
}

impl Metrics {
    pub fn new() -> Self {
        Self {
            segments: Counter::default(),
            written_bytes: Counter::default(),
            confirmations: Counter::default(),
            header_errors: Counter::default(),
            sync_durations: Histogram::new(exponential_buckets(50e-6, 2.0, 16)),
        }
    }

    pub fn observe_batch(&self, segment_count: usize, written_bytes: usize, duration: Duration) {
        self.segments.inc_by(segment_count as u64);
        self.written_bytes.inc_by(written_bytes as u64);
        self.sync_durations.observe(duration.as_secs_f64());
    }

    pub fn count_confirmation(&self) {
        self.confirmations.inc();
    }

    pub fn count_header_error(&self) {
        self.header_errors.inc();
    }

    pub fn encode_text(&self, load: LogServerLoad, has_failure: bool) -> String {
        let mut registry = Registry::with_prefix("pagestore_log_server");
        for (name, help, counter) in [
            ("segments", "Synced segments", &self.segments),
            ("written_bytes", "Bytes of synced batches, with padding", &self.written_bytes),
            ("confirmations", "Requests to confirm that a log is not fenced", &self.confirmations),
            ("header_errors", "Failed reads of log headers", &self.header_errors),
        ] {
            registry.register(name, help, counter.clone());
        }
        let sync_durations = self.sync_durations.clone();
        registry.register(
            "sync_duration_seconds",
            "Time to write and sync a batch",
            sync_durations,
        );
        for (name, help, value) in [
            ("stored_logs", "Logs with untrimmed segments", load.stored_log_count as u64),
            ("disk_bytes", "Size of the journal files in use", load.disk_bytes),
            ("disk_limit_bytes", "The limit of disk_bytes", load.disk_limit_bytes),
            ("is_failed", "1 if a full or failed disk prevents appends", has_failure.into()),
        ] {
            registry.register(name, help, ConstGauge::new(value as i64));
        }
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a String cannot fail");
        text
    }
}
