//! Checks a history against the promises. It sees only what clients and the operating system saw.

mod database;
mod log;
mod report;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use pagestore_types::DatabaseId;

pub use self::report::{Promise, Report, Violation};
use crate::history::{Call, Event, Interval, Request};

const SHUTDOWN_LIMIT_US: u64 = 30_000_000;

pub fn check_history(events: &[Event]) -> Report {
    let mut report = Report::default();
    let mut calls_by_database = BTreeMap::<DatabaseId, Vec<&Call>>::new();
    let (mut corruptions, mut fault_intervals) = (Vec::new(), Vec::new());
    for event in events {
        report.count_event(event);
        match event {
            Event::Call(call) => calls_by_database.entry(call.database_id).or_default().push(call),
            Event::Fault { interval, .. } => fault_intervals.push(*interval),
            Event::Corruption { interval, key } => corruptions.push((*interval, key.as_str())),
            Event::Shutdown { interval, node } => {
                if interval.get_duration_us() > SHUTDOWN_LIMIT_US {
                    report.add_violation(Promise::P4, format!("{node} exited late: {interval:?}"));
                }
            }
            Event::Leak { description } => report.add_violation(Promise::P3, description),
            Event::Crash { description } => report.add_violation(Promise::Liveness, description),
        }
    }
    fault_intervals.sort_by_key(|interval| interval.start_us);
    for calls in calls_by_database.values() {
        database::check_database(calls, &corruptions, &mut report);
        for call in calls {
            if matches!(call.request, Request::Move { .. } | Request::Delete)
                && measure_time_without_faults(call.interval, &fault_intervals) > SHUTDOWN_LIMIT_US
            {
                report.add_violation(Promise::P4, format!("the call took over 30 s: {call:?}"));
            }
        }
    }
    report
}

/// Returns the microseconds of `interval` that are in none of `faults`, which is sorted by start.
fn measure_time_without_faults(interval: Interval, faults: &[Interval]) -> u64 {
    let (mut time_us, mut total_us) = (interval.start_us, 0);
    for fault in faults.iter().filter(|fault| fault.overlaps(interval)) {
        total_us += fault.start_us.saturating_sub(time_us);
        time_us = time_us.max(fault.end_us);
    }
    total_us + interval.end_us.saturating_sub(time_us)
}
