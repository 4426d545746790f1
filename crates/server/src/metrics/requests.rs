//! Request counters. Each reactor has its own, so recording shares no cache line.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use pagestore_types::ErrorCode;

use super::{LatencyHistogram, LatencySnapshot};

/// Latencies run from the slice that read a request to the slice that sent its response.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct ReactorMetrics {
    /// Reads that were answered from memory without waiting.
    pub cached_read_latency: LatencyHistogram,
    /// Reads that waited for an attach, an LSN, the disk or object storage.
    pub uncached_read_latency: LatencyHistogram,
    pub commit_latency: LatencyHistogram,
    /// The connections that this reactor accepted, wherever they run now.
    pub connection_count: AtomicU64,
    pub migration_count: AtomicU64,
    pub slow_read_count: AtomicU64,
    /// Indexed by `ErrorCode as usize`.
    pub error_counts: [AtomicU64; ErrorCode::ALL.len()],
}

impl ReactorMetrics {
    pub fn count_errors(&self, code: ErrorCode, error_count: u64) {
        self.error_counts[code as usize].fetch_add(error_count, Relaxed);
    }

    pub fn count_slow_read(&self) {
        self.slow_read_count.fetch_add(1, Relaxed);
    }

    pub fn count_migration(&self) {
        self.migration_count.fetch_add(1, Relaxed);
    }

    /// Counts one open connection until the result is dropped.
    pub fn count_connection(&self) -> OpenConnection<'_> {
        self.connection_count.fetch_add(1, Relaxed);
        OpenConnection(self)
    }
}

pub(crate) struct OpenConnection<'a>(&'a ReactorMetrics);

impl Drop for OpenConnection<'_> {
    fn drop(&mut self) {
        self.0.connection_count.fetch_sub(1, Relaxed);
    }
}

/// The counters of all reactors.
#[derive(Clone)]
pub(crate) struct RequestMetrics {
    reactors: Vec<Arc<ReactorMetrics>>,
}

impl RequestMetrics {
    pub fn new(reactor_count: usize) -> Self {
        Self { reactors: (0..reactor_count).map(|_| Arc::default()).collect() }
    }

    pub fn get_reactor(&self, reactor_index: usize) -> Arc<ReactorMetrics> {
        self.reactors[reactor_index].clone()
    }

    pub fn sum_counters(&self, select: impl Fn(&ReactorMetrics) -> &AtomicU64) -> u64 {
        self.reactors.iter().map(|reactor| select(reactor).load(Relaxed)).sum()
    }

    pub fn sum_latencies(
        &self,
        select: impl Fn(&ReactorMetrics) -> &LatencyHistogram,
    ) -> LatencySnapshot {
        self.reactors.iter().map(|reactor| select(reactor).create_snapshot()).sum()
    }
}
