//! Decides whether each resource of a long run levels off.

use serde::Serialize;

use super::{
    OperationReport,
    statistics::{compute_percentile, compute_statistic},
};
use crate::{
    measurements::Measurements,
    resources::{ObjectKind, ResourceSample},
    workload::{Statistic, Workload, format_variant},
};

pub const WINDOW_COUNT: usize = 6;
const OBJECT_COUNT_QUANTITY: &str = "objects";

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
    /// Only for the count of catalog objects, if the workload sets `catalog_object_count`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bounds: Option<Bounds>,
    /// Whether `bounds` are within their limits or, without them, `growth` is within `max_growth`.
    /// `None` if it is not judged.
    pub holds: Option<bool>,
    /// The time and the median of each `interval_s`.
    pub points: Vec<(f64, f64)>,
}

/// The observed range of a small cyclic count, whose median depends on the phase of the cycle.
/// See "The catalog count" in `journal/soak.md`.
#[derive(Debug, Serialize)]
pub struct Bounds {
    /// The minimum in the last sixth of the run. One leaked object raises it.
    pub min: Option<f64>,
    /// The p90 in the last third. It ignores the transient count during a catalog snapshot.
    pub p90: Option<f64>,
    /// The upper limits on `min` and `p90`.
    pub limits: [u32; 2],
}

impl Bounds {
    fn compute(points: &[(f64, f64)], duration_s: f64, limits: [u32; 2]) -> Self {
        let sixths = split_into_windows(points, duration_s, 6);
        Self {
            min: sixths[5].iter().copied().reduce(f32::min).map(f64::from),
            p90: compute_percentile(&mut sixths[4..].concat(), 900),
            limits,
        }
    }

    /// Returns false if the last sixth has no samples.
    fn is_within_limits(&self) -> bool {
        let [min_limit, p90_limit] = self.limits.map(f64::from);
        self.min.zip(self.p90).is_some_and(|(min, p90)| min <= min_limit && p90 <= p90_limit)
    }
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
            } else if kind.is_bounded() {
                add_point("bounded MiB", &name, false, (*time_s, totals.size_mib));
            } else {
                add_point(OBJECT_COUNT_QUANTITY, &name, true, (*time_s, count));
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
        let is_catalog_count =
            quantity == OBJECT_COUNT_QUANTITY && subject == format_variant(ObjectKind::Catalog);
        let bounds = (settings.catalog_object_count.filter(|_| is_catalog_count))
            .map(|limits| Bounds::compute(&points, workload.duration_s, limits));
        let growth_holds = (settings.max_growth.filter(|_| is_judged))
            .map(|limit| growth.is_some_and(|growth| growth.is_nan() || growth <= limit));
        let interval_count = (workload.duration_s / settings.interval_s).ceil();
        let interval_medians = list_medians(interval_count as usize).into_iter().zip(1..);
        Trend {
            quantity,
            subject,
            medians: list_medians(WINDOW_COUNT).try_into().expect("each window has a median"),
            peak: points.iter().map(|&(_, value)| value).reduce(f64::max),
            growth,
            holds: bounds.as_ref().map(Bounds::is_within_limits).or(growth_holds),
            bounds,
            points: interval_medians
                .filter_map(|(median, number)| {
                    Some((f64::from(number) * workload.duration_s / interval_count, median?))
                })
                .collect(),
        }
    };
    series.into_iter().map(create_trend).collect()
}

fn list_medians(points: &[(f64, f64)], duration_s: f64, window_count: usize) -> Vec<Option<f64>> {
    let mut windows = split_into_windows(points, duration_s, window_count);
    windows.iter_mut().map(|values| compute_statistic(values, Statistic::P50)).collect()
}

/// Divides the run into `window_count` windows, each of which includes its end.
fn split_into_windows(
    points: &[(f64, f64)],
    duration_s: f64,
    window_count: usize,
) -> Vec<Vec<f32>> {
    let mut windows = vec![Vec::new(); window_count];
    for &(time_s, value) in points {
        let number = (time_s * window_count as f64 / duration_s).ceil() as usize;
        windows[number.clamp(1, window_count) - 1].push(value as f32);
    }
    windows
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::resources::ObjectTotals;

    type Series = Vec<(f64, f64)>;

    fn parse_soak_workload() -> Workload {
        include_str!("../../../../workloads/soak.toml").parse().unwrap()
    }

    /// Samples a count from 3 to 10 every 10 s for an hour, at 32 phases. `min_rise` and `peak_rise`
    /// are in objects per hour.
    fn sample_sawtooths(period_s: u32, min_rise: f64, peak_rise: f64) -> Vec<Series> {
        let sample_at_phase = |phase_index| {
            let compute_point = |time_s: f64| {
                let phase = (time_s / f64::from(period_s) + f64::from(phase_index) / 32.0).fract();
                let start = 3.0 + min_rise * time_s / 3600.0;
                let end = 11.0 + peak_rise * time_s / 3600.0;
                (time_s, (start + phase * (end - start)).floor())
            };
            (10..=3600).step_by(10).map(f64::from).map(compute_point).collect()
        };
        (0..32).map(sample_at_phase).collect()
    }

    /// Uses `series` as the count and the size of both catalog and log objects. Returns the verdicts
    /// for the catalog count, the log count, the catalog size and the log size.
    fn judge_series(workload: &Workload, series: &Series) -> [bool; 4] {
        let create_sample = |&(time_s, value): &(f64, f64)| ResourceSample {
            time_s,
            nodes: Default::default(),
            objects: [ObjectKind::Catalog, ObjectKind::Log]
                .map(|kind| (kind, ObjectTotals { count: value as u64, size_mib: value }))
                .into(),
            reclaim_delay_s: 0.0,
        };
        let resource_samples = series.iter().map(create_sample).collect();
        let measurements = Measurements { resource_samples, ..Default::default() };
        let operation = OperationReport::default();
        let trends = list_trends(workload, &measurements, [&operation; 2]);
        Vec::from_iter(trends.iter().map(|trend| trend.holds.unwrap())).try_into().unwrap()
    }

    #[test]
    fn bounded_catalog_count_passes_at_every_phase_even_with_transient_counts() {
        let workload = parse_soak_workload();
        for period_s in (80..=600).step_by(40) {
            for mut series in sample_sawtooths(period_s, 0.0, 0.0) {
                assert!(judge_series(&workload, &series)[0], "{series:?}");
                // 2% of the samples fall between a snapshot's upload and the deletion of old chunks.
                series.iter_mut().step_by(50).for_each(|(_, count)| *count = 12.0);
                assert!(judge_series(&workload, &series)[0], "{series:?}");
            }
        }
    }

    #[test]
    fn catalog_count_fails_if_its_minimum_or_peak_rises() {
        let workload = parse_soak_workload();
        for (min_rise, peak_rise) in [(1.5, 1.5), (2.0, 2.0), (13.0, 13.0), (1.5, 0.0), (0.0, 2.0)]
        {
            for period_s in [240, 280, 330] {
                for series in sample_sawtooths(period_s, min_rise, peak_rise) {
                    assert!(!judge_series(&workload, &series)[0], "{series:?}");
                }
            }
        }
    }

    #[test]
    fn catalog_count_fails_with_one_leaked_object_or_no_samples_in_the_last_sixth() {
        let workload = parse_soak_workload();
        for mut series in sample_sawtooths(280, 0.0, 0.0) {
            series[300..].iter_mut().for_each(|(_, count)| *count += 1.0);
            assert!(!judge_series(&workload, &series)[0], "{series:?}");
            series.truncate(300);
            assert!(!judge_series(&workload, &series)[0], "{series:?}");
        }
    }

    #[test]
    fn median_ratio_applies_to_other_resources_and_to_a_catalog_count_without_bounds() {
        let workload = parse_soak_workload();
        let mut unbounded_workload = workload.clone();
        unbounded_workload.resources.as_mut().unwrap().catalog_object_count = None;
        let mut failure_count = 0;
        for series in sample_sawtooths(280, 0.0, 0.0) {
            let thirds = list_medians(&series, 3600.0, 3);
            let expected = thirds[2].unwrap() / thirds[1].unwrap() <= 1.15;
            failure_count += usize::from(!expected);
            assert_eq!(judge_series(&workload, &series), [true, expected, expected, expected]);
            assert_eq!(judge_series(&unbounded_workload, &series), [expected; 4]);
        }
        assert!(failure_count > 0, "no phase has a median ratio above 1.15");
    }

    #[test]
    fn a_window_includes_its_end_and_may_be_empty() {
        let points = [(1.0, 5.0), (2.0, 9.0), (3.0, 7.0), (9.0, 1.0)];
        assert_eq!(list_medians(&points, 9.0, 3), [Some(7.0), None, Some(1.0)]);
    }
}
