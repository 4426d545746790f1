//! The result of a simulation.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    fmt::{self, Display},
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use tokio::{sync::Notify, time::Instant};

/// A broken promise, described for a person.
pub(crate) type Violation = String;

/// Returns a [`Violation`] from the calling function unless `condition` holds.
macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}
pub(crate) use ensure;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The first violation or panic. It ended the run.
    pub violation: Option<Violation>,
    /// A hash of every event, with its time, and of every object store request.
    pub digest: u64,
    pub event_counts: BTreeMap<&'static str, u64>,
    pub simulated_time: Duration,
}

/// Collects the [`Report`] of a running simulation.
pub(crate) struct Recorder {
    start_time: Instant,
    report: RefCell<Report>,
    violation_signal: Notify,
}

impl Recorder {
    pub fn new() -> Self {
        Self {
            start_time: Instant::now(),
            report: RefCell::default(),
            violation_signal: Notify::new(),
        }
    }

    pub fn record_event(&self, kind: &'static str, details: fmt::Arguments<'_>) {
        tracing::debug!(target: "simulation", "{kind}: {details}");
        self.add_to_digest((kind, details.to_string()));
        self.add_to_count(kind, 1);
    }

    pub fn add_to_count(&self, kind: &'static str, count: u64) {
        *self.report.borrow_mut().event_counts.entry(kind).or_default() += count;
    }

    pub fn add_to_digest(&self, value: impl Hash) {
        let mut report = self.report.borrow_mut();
        let mut hasher = DefaultHasher::new();
        (report.digest, self.start_time.elapsed(), value).hash(&mut hasher);
        report.digest = hasher.finish();
    }

    /// Ends the run if `result` is a violation.
    pub fn check_result(&self, subject: impl Display, result: Result<(), Violation>) {
        if let Err(violation) = result {
            let violation = format!("at {:?}: {subject}: {violation}", self.start_time.elapsed());
            tracing::error!(target: "simulation", "{violation}");
            self.report.borrow_mut().violation.get_or_insert(violation);
            self.violation_signal.notify_one();
        }
    }

    pub async fn wait_for_violation(&self) {
        self.violation_signal.notified().await;
    }

    pub fn take_report(&self) -> Report {
        Report { simulated_time: self.start_time.elapsed(), ..self.report.take() }
    }
}
