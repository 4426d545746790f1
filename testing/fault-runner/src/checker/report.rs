//! The result of a check.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use crate::{
    FaultKind,
    history::{Event, Request},
};

const MAX_DISPLAYED_VIOLATION_COUNT: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Promise {
    /// The durable LSN never moves backward.
    P1,
    /// A read returns exactly the log prefix.
    P2,
    /// Nothing of a database is active or left after its shutdown.
    P3,
    /// A shutdown ends within 30 s, and causes only retryable errors.
    P4,
    /// No process crashes, and the cluster recovers without an operator.
    Liveness,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub description: String,
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// Successful calls, by request.
    pub success_counts: BTreeMap<&'static str, u64>,
    /// Failed calls, by error code.
    pub error_counts: BTreeMap<&'static str, u64>,
    pub fault_counts: BTreeMap<FaultKind, u64>,
    /// The longest `move`, `delete` and `sigterm`, including the time under faults.
    pub max_durations_ms: BTreeMap<&'static str, u64>,
    pub violations: Vec<Violation>,
}

impl Report {
    pub(super) fn add_violation(&mut self, promise: Promise, description: impl Into<String>) {
        self.violations.push(Violation { promise, description: description.into() });
    }

    pub(super) fn count_event(&mut self, event: &Event) {
        let mut record_duration = |name, duration_us: u64| {
            let max_duration_ms = self.max_durations_ms.entry(name).or_default();
            *max_duration_ms = (duration_us / 1000).max(*max_duration_ms);
        };
        match event {
            Event::Call(call) => {
                let name = get_request_name(&call.request);
                if matches!(call.request, Request::Move { .. } | Request::Delete) {
                    record_duration(name, call.interval.get_duration_us());
                }
                match &call.result {
                    Ok(_) => *self.success_counts.entry(name).or_default() += 1,
                    Err(error) => *self.error_counts.entry(error.code.as_str()).or_default() += 1,
                }
            }
            Event::Shutdown { interval, .. } => {
                record_duration("sigterm", interval.get_duration_us())
            }
            Event::Fault { kind, .. } => *self.fault_counts.entry(*kind).or_default() += 1,
            Event::Corruption { .. } | Event::Leak { .. } | Event::Crash { .. } => {}
        }
    }
}

fn get_request_name(request: &Request) -> &'static str {
    match request {
        Request::Create { .. } => "create",
        Request::OpenWriter => "open_writer",
        Request::Commit { .. } => "commit",
        Request::GetStatus => "get_status",
        Request::Read { .. } => "read",
        Request::Move { .. } => "move",
        Request::Flush => "flush",
        Request::Compact => "compact",
        Request::Evict => "evict",
        Request::Delete => "delete",
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "successes: {:?}", self.success_counts)?;
        writeln!(formatter, "errors: {:?}", self.error_counts)?;
        writeln!(formatter, "faults: {:?}", self.fault_counts)?;
        writeln!(formatter, "longest, in ms: {:?}", self.max_durations_ms)?;
        for violation in self.violations.iter().take(MAX_DISPLAYED_VIOLATION_COUNT) {
            writeln!(formatter, "{:?}: {}", violation.promise, violation.description)?;
        }
        write!(formatter, "violations: {}", self.violations.len())
    }
}
