//! What the threads of one run share.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use pagestore_client::{ClientConfig, DatabaseId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::plan::Plan;

/// The initial load runs under backpressure, so the client's own timeout is never shorter than
/// this. A slower operation than the workload's `request_timeout_s` still counts as timed out.
const MIN_CLIENT_TIMEOUT: Duration = Duration::from_secs(30);
/// An open-loop sender keeps submitting while its server is away. For a stream that accepts refusals,
/// the generator applies the workload's `writer_buffer_mib` itself.
const MAX_WRITER_BUFFER_BYTES: usize = 16 << 30;
const MAX_SHUTDOWN_MS: f64 = 30_000.0;
const MAX_EXAMPLE_COUNT: usize = 5;

pub(crate) struct RunContext {
    pub plan: Arc<Plan>,
    /// The address and the credentials of the cluster.
    pub client_config: ClientConfig,
    pub clock: Clock,
    pub violations: Violations,
    /// Separates this run's database names from those that the cluster already has.
    pub name_prefix: String,
    /// The parent of every branch, by the id of the branch.
    pub parent_ids: Mutex<BTreeMap<DatabaseId, DatabaseId>>,
}

impl RunContext {
    pub fn create_client_config(&self) -> ClientConfig {
        let workload = &self.plan.workload;
        let mut config = self.client_config.clone();
        config.request_timeout =
            Duration::from_secs_f64(workload.request_timeout_s).max(MIN_CLIENT_TIMEOUT);
        config.operation_timeout = config.request_timeout;
        config.max_writer_buffer_bytes = MAX_WRITER_BUFFER_BYTES;
        config.max_writer_queue_delay = None;
        config.databases_per_connection = workload.databases_per_connection;
        config
    }

    pub fn check_shutdown_time(&self, server_id: impl std::fmt::Display, shutdown_ms: f64) {
        if shutdown_ms > MAX_SHUTDOWN_MS {
            self.violations.record(ViolationKind::SlowShutdown, || {
                format!("{server_id} took {shutdown_ms:.0} ms; the limit is {MAX_SHUTDOWN_MS} ms")
            });
        }
    }
}

/// Measures seconds from the end of the initial load.
#[derive(Default)]
pub(crate) struct Clock(OnceLock<Instant>);

impl Clock {
    pub fn start(&self) {
        self.0.get_or_init(Instant::now);
    }

    /// Returns the current time, which is negative infinity during the initial load.
    #[inline]
    pub fn get_time(&self) -> f64 {
        self.0.get().map_or(f64::NEG_INFINITY, |origin| origin.elapsed().as_secs_f64())
    }

    pub async fn sleep_until(&self, time_s: f64) {
        let origin = *self.0.get().expect("the clock has started");
        tokio::time::sleep_until((origin + Duration::from_secs_f64(time_s)).into()).await;
    }
}

/// A clause of the pass rule that a run can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    WrongPage,
    DurableLsnDecreased,
    Timeout,
    NonRetryableError,
    FailedAction,
    SlowShutdown,
    LimitExceeded,
    FailedClientCommand,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ViolationSummary {
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Default)]
pub(crate) struct Violations(Mutex<BTreeMap<ViolationKind, ViolationSummary>>);

impl Violations {
    pub fn record(&self, kind: ViolationKind, format_example: impl FnOnce() -> String) {
        let mut summaries = self.0.lock();
        let summary = summaries.entry(kind).or_default();
        summary.count += 1;
        if summary.examples.len() < MAX_EXAMPLE_COUNT {
            summary.examples.push(format_example());
        }
    }

    pub fn get_summaries(&self) -> BTreeMap<ViolationKind, ViolationSummary> {
        self.0.lock().clone()
    }
}
