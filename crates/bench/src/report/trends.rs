//! Decides whether each resource of a long run levels off.

use std::collections::HashSet;

use serde::Serialize;

use super::{OperationReport, statistics::compute_statistic};
use crate::{
    measurements::Measurements,
    resources::ResourceSample,
    workload::{Statistic, Workload, format_variant},
};

pub const WINDOW_COUNT: usize = 6;
/// A window of a cyclic series may have one outlier per this many samples. For example, a sample can
/// include both a new catalog snapshot and the chunks that it replaces.
const SAMPLES_PER_OUTLIER: usize = 50;

/// One quantity of one node, kind of object or kind of operation over time.
#[derive(Debug, Serialize)]
pub struct Trend {
    pub quantity: &'static str,
    pub subject: String,
    /// The median in each of equal windows of the run.
    pub medians: [Option<f64>; WINDOW_COUNT],
    pub peak: Option<f64>,
    /// The median in the last third of the run, over that in the middle third. For a cyclic series,
    /// the ratio of the means.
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
        let growth = compute_growth(&points, workload.duration_s);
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

/// Returns the level of the last third over that of the middle third, or `None` if one is empty.
///
/// The level is the median, which ignores spikes. The median of a small cyclic count depends on the
/// phase (6 or 7 for a sawtooth from 3 to 10), so the level of a cyclic series is its mean.
/// `journal/soak.md` compares the alternatives.
fn compute_growth(points: &[(f64, f64)], duration_s: f64) -> Option<f64> {
    let sixths = split_into_windows(points, duration_s, 6);
    let (windows, statistic) = match extract_cycle(&sixths[2..]) {
        Some(windows) => (windows, Statistic::Mean),
        None => (sixths[2..].to_vec(), Statistic::P50),
    };
    let compute_level = |third: &[Vec<f32>]| compute_statistic(&mut third.concat(), statistic);
    Some(compute_level(&windows[2..])? / compute_level(&windows[..2])?)
}

/// Returns `windows` without outliers if the series is cyclic: all windows have the same set of
/// values, apart from the outliers that `SAMPLES_PER_OUTLIER` allows. A series whose floor or peak
/// moves is not cyclic, nor is one with spikes in only some windows.
fn extract_cycle(windows: &[Vec<f32>]) -> Option<Vec<Vec<f32>>> {
    let common_values = (windows.iter())
        .map(|window| window.iter().copied().map(f32::to_bits).collect::<HashSet<_>>())
        .reduce(|left, right| &left & &right)?;
    let remove_outliers = |window: &Vec<f32>| {
        let mut values = window.clone();
        values.retain(|value| common_values.contains(&value.to_bits()));
        let outlier_count = window.len() - values.len();
        (outlier_count <= window.len() / SAMPLES_PER_OUTLIER).then_some(values)
    };
    windows.iter().map(remove_outliers).collect()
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

    /// The settings of `workloads/soak.toml`.
    const DURATION_S: f64 = 3600.0;
    const INTERVAL_S: f64 = 10.0;
    const MAX_GROWTH: f64 = 1.15;

    type Series = Vec<(f64, f64)>;

    fn sample_series(compute_value: impl Fn(f64) -> f64) -> Series {
        let times_s = (1..=(DURATION_S / INTERVAL_S) as u32).map(|n| f64::from(n) * INTERVAL_S);
        times_s.map(|time_s| (time_s, compute_value(time_s))).collect()
    }

    /// Samples a count from 3 to 10 at 32 phases. `floor_rise` and `peak_rise` are per run.
    fn sample_sawtooths(period_s: u32, floor_rise: f64, peak_rise: f64) -> Vec<Series> {
        let sample_at_phase = |phase_index| {
            sample_series(|time_s| {
                let phase = (time_s / f64::from(period_s) + f64::from(phase_index) / 32.0).fract();
                let start = 3.0 + floor_rise * time_s / DURATION_S;
                let end = 11.0 + peak_rise * time_s / DURATION_S;
                (start + phase * (end - start)).floor()
            })
        };
        (0..32).map(sample_at_phase).collect()
    }

    fn compute_median_ratio(series: &Series) -> f64 {
        let thirds = list_medians(series, DURATION_S, 3);
        thirds[2].unwrap() / thirds[1].unwrap()
    }

    /// Asserts that each series fails whose ratio of medians exceeds `MAX_GROWTH`: as it is, with
    /// spikes in the middle third, and with spikes and dips of constant value throughout.
    fn assert_as_strict_as_medians(all_series: &[Series]) {
        let distortions: [fn(f64, f64) -> f64; 3] = [
            |_, value| value,
            |time_s, value| {
                let is_spike = (1210.0..=2400.0).contains(&time_s) && time_s % 200.0 < 20.0;
                if is_spike { value * 5.0 } else { value }
            },
            |time_s, value| match time_s % 200.0 {
                ..20.0 => 5000.0,
                ..30.0 => 1.0,
                _ => value,
            },
        ];
        for (distortion_index, distort_value) in distortions.into_iter().enumerate() {
            let mut failure_count = 0;
            for series in all_series {
                let points = series.iter().map(|&(time_s, v)| (time_s, distort_value(time_s, v)));
                let series = points.collect();
                if compute_median_ratio(&series) > MAX_GROWTH {
                    let growth = compute_growth(&series, DURATION_S).unwrap();
                    assert!(growth > MAX_GROWTH, "growth {growth} for {series:?}");
                    failure_count += 1;
                }
            }
            assert!(failure_count > 0, "no series fails with distortion {distortion_index}");
        }
    }

    #[test]
    fn bounded_sawtooth_passes_at_every_phase_even_with_an_outlier() {
        let mut median_failure_count = 0;
        for period_s in (80..=600).step_by(10) {
            for mut series in sample_sawtooths(period_s, 0.0, 0.0) {
                median_failure_count += usize::from(compute_median_ratio(&series) > MAX_GROWTH);
                let growth = compute_growth(&series, DURATION_S).unwrap();
                assert!(growth <= MAX_GROWTH, "growth {growth} at period_s {period_s}");
                series[333].1 = 12.0;
                let growth = compute_growth(&series, DURATION_S).unwrap();
                assert!(growth <= MAX_GROWTH, "growth {growth} at period_s {period_s}, outlier");
            }
        }
        assert!(median_failure_count > 0, "no series reproduces the false alarm of the medians");
    }

    #[test]
    fn linear_and_stepwise_growth_fail_whenever_the_medians_do() {
        let mut all_series = Vec::new();
        for offset in [0.0, 3.0, 5.0, 6.0, 20.0, 1000.0] {
            for rise in (1..=60).map(|index| f64::from(index) * 0.05 * (offset + 1.0)) {
                let compute_value = |time_s| offset + rise * time_s / DURATION_S;
                all_series.push(sample_series(compute_value));
                all_series.push(sample_series(|time_s| compute_value(time_s).floor()));
            }
        }
        assert_as_strict_as_medians(&all_series);
    }

    #[test]
    fn sawtooth_with_a_rising_floor_or_peak_fails_whenever_the_medians_do() {
        for (floor_factor, peak_factor) in [(1.0, 0.0), (0.0, 1.0), (1.0, 1.0)] {
            let mut all_series = Vec::new();
            for period_s in [250, 280, 310] {
                for rise in [2.0, 2.5, 3.0, 5.0, 7.0] {
                    let (floor_rise, peak_rise) = (rise * floor_factor, rise * peak_factor);
                    all_series.extend(sample_sawtooths(period_s, floor_rise, peak_rise));
                }
            }
            assert_as_strict_as_medians(&all_series);
        }
    }

    #[test]
    fn cyclic_series_fails_if_its_mean_grows() {
        let series = sample_series(|time_s| {
            if time_s % 200.0 < 200.0 * time_s / DURATION_S - 20.0 { 10.0 } else { 3.0 }
        });
        assert!(extract_cycle(&split_into_windows(&series, DURATION_S, 6)[2..]).is_some());
        assert!(compute_growth(&series, DURATION_S).unwrap() > MAX_GROWTH);
    }

    #[test]
    fn sparse_series_uses_the_medians_and_an_empty_third_has_no_growth() {
        assert_eq!(compute_growth(&[(1.0, 1.0), (2.0, 2.0), (3.0, 3.0)], 3.0), Some(1.5));
        assert_eq!(compute_growth(&[(1.0, 1.0), (2.0, 2.0)], 3.0), None);
        assert_eq!(compute_growth(&[], 3.0), None);
    }

    #[test]
    fn a_window_includes_its_end_and_may_be_empty() {
        let points = [(1.0, 5.0), (2.0, 9.0), (3.0, 7.0), (9.0, 1.0)];
        assert_eq!(list_medians(&points, 9.0, 3), [Some(7.0), None, Some(1.0)]);
    }
}
