//! How a server action changes the latency of the databases on that server, and of all others.

use std::ops::Range;

use serde::Serialize;

use super::statistics::compute_statistic;
use crate::{
    measurements::{ActionSample, Measurements},
    workload::{OperationKind, Statistic, Workload},
};

const WINDOW_S: f64 = 5.0;

/// The p99 in milliseconds of the operations that were sent in each of three windows of 5 s.
#[derive(Debug, PartialEq, Serialize)]
pub struct WindowLatencies {
    /// Up to the start of the action.
    pub before: Option<f64>,
    /// From the start of the action.
    pub during: Option<f64>,
    /// The next 5 s.
    pub after: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct ActionImpact {
    pub affected_reads: WindowLatencies,
    pub other_reads: WindowLatencies,
    pub other_commits: WindowLatencies,
}

impl ActionImpact {
    pub(super) fn compute(
        workload: &Workload,
        measurements: &Measurements,
        action: &ActionSample,
    ) -> Self {
        let compute = |is_affected: bool, kind: OperationKind| {
            let is_selected = |index: usize| workload.streams[index].operation == kind;
            let streams = measurements.list_stream_samples(is_selected).filter(|&(index, _)| {
                action.affected.contains(measurements.databases[index].id) == is_affected
            });
            let samples = streams.flat_map(|(_, stream)| &stream.samples);
            let latencies = samples.map(|sample| (sample.get_send_time(), sample.latency_ms));
            compute_window_latencies(latencies, action.start_s)
        };
        Self {
            affected_reads: compute(true, OperationKind::Read),
            other_reads: compute(false, OperationKind::Read),
            other_commits: compute(false, OperationKind::Commit),
        }
    }
}

/// `samples` yields the send time and the latency of each operation.
fn compute_window_latencies(
    samples: impl Iterator<Item = (f64, f32)>,
    start_s: f64,
) -> WindowLatencies {
    const INDEXES: Range<f64> = 0.0..3.0;
    let mut windows: [Vec<f32>; 3] = Default::default();
    for (send_time_s, latency_ms) in samples {
        let index = (send_time_s - start_s) / WINDOW_S + 1.0;
        if INDEXES.contains(&index) {
            windows[index as usize].push(latency_ms);
        }
    }
    let [before, during, after] =
        windows.map(|mut latencies| compute_statistic(&mut latencies, Statistic::P99));
    WindowLatencies { before, during, after }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_sample_counts_in_the_window_of_its_send_time() {
        let samples = [(4.9, 90.0), (5.0, 1.0), (9.9, 2.0), (10.0, 3.0), (20.0, 90.0)];
        let expected = WindowLatencies { before: Some(2.0), during: Some(3.0), after: None };
        assert_eq!(compute_window_latencies(samples.into_iter(), 10.0), expected);
    }
}
