//! Decides whether each resource of a long run levels off.

use serde::Serialize;

use super::{OperationReport, statistics::compute_statistic};
use crate::{
    measurements::Measurements,
    resources::ResourceSample,
    workload::{Statistic, Workload, format_variant},
};

pub const WINDOW_COUNT: usize = 6;

/// One quantity of one node, kind of object or kind of operation over time.
#[derive(Debug, Serialize)]
pub struct Trend {
    pub quantity: &'static str,
    pub subject: String,
    /// The median in each of equal windows of the run.
    pub medians: [Option<f64>; WINDOW_COUNT],
    pub peak: Option<f64>,
    /// The median in the last third of the run, over that in the middle third.
    pub growth: Option<f64>,
    /// Whether `growth` is within `max_growth`. `None` if it is not judged.
    pub holds: Option<bool>,
    /// The time and the median of each `interval_s`.
    pub points: Vec<(f64, f64)>,
}

/// Returns nothing unless the workload has a `[resources]` table.
pub fn list_trends(
    workload: &Workload,
    measurements: &Measurements,
    operations: [&OperationReport; 2],
) -> Vec<Trend> {
    let Some(settings) = &workload.resources else { return Vec::new() };
    let mut series = std::collections::BTreeMap::<_, Vec<_>>::new();
    let mut add_point = |quantity, subject: &str, is_judged, point| {
        series.entry((quantity, subject.to_owned(), is_judged)).or_default().push(point);
    };
    for ResourceSample { time_s, nodes, objects, .. } in &measurements.resource_samples {
        for (id, node) in nodes {
            add_point("resident MiB", id, true, (*time_s, node.resident_mib));
            add_point("descriptors", id, true, (*time_s, node.descriptor_count as f64));
        }
        for (&kind, totals) in objects {
            let (name, count) = (format_variant(kind), totals.count as f64);
            if kind.is_permanent() {
                add_point("permanent objects", &name, false, (*time_s, count));
            } else {
                add_point("objects", &name, true, (*time_s, count));
                add_point("stored MiB", &name, true, (*time_s, totals.size_mib));
            }
        }
    }
    for sample in &measurements.cluster_samples {
        // One server's share changes whenever a large database moves.
        let total_mib = sample.servers.iter().map(|server| server.local_disk_mib).sum();
        add_point("local disk MiB", "all servers", true, (sample.time_s, total_mib));
    }
    for report in operations {
        for (second, end_s) in report.seconds.iter().zip(1..) {
            if let Some(p99_ms) = second.latency_ms.p99 {
                add_point("p99 of a second, ms", &report.name, true, (f64::from(end_s), p99_ms));
            }
        }
    }
    let create_trend = |((quantity, subject, is_judged), points): ((_, _, bool), Vec<_>)| {
        let list_medians = |count| list_medians(&points, workload.duration_s, count);
        let thirds = list_medians(3);
        let growth = thirds[2].zip(thirds[1]).map(|(last, middle)| last / middle);
        let interval_count = (workload.duration_s / settings.interval_s).ceil();
        let interval_medians = list_medians(interval_count as usize).into_iter().zip(1..);
        Trend {
            quantity,
            subject,
            medians: list_medians(WINDOW_COUNT).try_into().expect("each window has a median"),
            peak: points.iter().map(|&(_, value)| value).reduce(f64::max),
            growth,
            holds: (settings.max_growth.filter(|_| is_judged))
                .map(|limit| growth.is_some_and(|growth| growth.is_nan() || growth <= limit)),
            points: interval_medians
                .filter_map(|(median, number)| {
                    Some((f64::from(number) * workload.duration_s / interval_count, median?))
                })
                .collect(),
        }
    };
    series.into_iter().map(create_trend).collect()
}

/// Divides the run into `window_count` windows, each of which includes its end.
fn list_medians(points: &[(f64, f64)], duration_s: f64, window_count: usize) -> Vec<Option<f64>> {
    let mut windows = vec![Vec::new(); window_count];
    for &(time_s, value) in points {
        let number = (time_s * window_count as f64 / duration_s).ceil() as usize;
        windows[number.clamp(1, window_count) - 1].push(value as f32);
    }
    windows.iter_mut().map(|values| compute_statistic(values, Statistic::P50)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_includes_its_end_and_may_be_empty() {
        let points = [(1.0, 5.0), (2.0, 9.0), (3.0, 7.0), (9.0, 1.0)];
        assert_eq!(list_medians(&points, 9.0, 3), [Some(7.0), None, Some(1.0)]);
    }
}
