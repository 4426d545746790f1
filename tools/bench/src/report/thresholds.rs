//! Evaluates the thresholds of a workload.

use serde::Serialize;

use super::statistics::{
    compute_partition_statistics, compute_statistic, count_completions, format_database_partition,
    list_latencies, list_pauses, list_refusals, partition_latencies,
};
use crate::{
    measurements::{ActionOutcome, LatencySample, Measurements},
    plan::Plan,
    workload::{Metric, Partitioning, Threshold},
};

#[derive(Clone, Debug, Serialize)]
pub struct ThresholdResult {
    #[serde(flatten)]
    pub threshold: Threshold,
    pub sample_count: usize,
    /// The statistic, of the worst partition if there are partitions. `None` without samples.
    /// With `baseline_s`, it has been divided by `baseline_value`.
    pub value: Option<f64>,
    pub baseline_value: Option<f64>,
    pub worst_partition: Option<String>,
    pub holds: bool,
}

pub(crate) fn evaluate_threshold(
    plan: &Plan,
    measurements: &Measurements,
    threshold: &Threshold,
) -> ThresholdResult {
    let end_s = threshold.end_s.unwrap_or(plan.workload.duration_s);
    let baseline_value = threshold.baseline_s.and_then(|[start_s, end_s]| {
        let source = threshold.baseline_source.as_ref().unwrap_or(&threshold.source).clone();
        let baseline = Threshold { source, start_s, ..threshold.clone() };
        let mut values = collect_values(plan, measurements, &baseline, end_s);
        compute_statistic(&mut values, threshold.statistic)
    });
    // A baseline without samples, or of zero, gives no value, so the threshold fails.
    let scale_value = |value: f64| match threshold.baseline_s {
        Some(_) => {
            baseline_value.filter(|&baseline| baseline > 0.0).map(|baseline| value / baseline)
        }
        None => Some(value),
    };
    // Positive if the value is outside the limits, and higher the worse it is.
    let compute_excess = |value: f64| {
        let above = value - threshold.max_value.unwrap_or(f64::INFINITY);
        above.max(threshold.min_value.unwrap_or(f64::NEG_INFINITY) - value)
    };
    let (sample_count, value, worst_partition);
    if threshold.partition_by == Partitioning::None {
        let mut values = collect_values(plan, measurements, threshold, end_s);
        (sample_count, worst_partition) = (values.len(), None);
        value = compute_statistic(&mut values, threshold.statistic).and_then(scale_value);
    } else {
        let stream_index = plan.workload.find_stream(&threshold.source);
        let samples = list_latencies(measurements, |index| Some(index) == stream_index)
            .filter(|(_, sample)| (threshold.start_s..end_s).contains(&sample.get_send_time()));
        let mut partitions = partition_latencies(samples, threshold.partition_by);
        sample_count = partitions.values().map(Vec::len).sum();
        let worst = compute_partition_statistics(&mut partitions, threshold.statistic)
            .filter_map(|(key, value)| Some((key, scale_value(value)?)))
            .max_by(|a, b| compute_excess(a.1).total_cmp(&compute_excess(b.1)));
        value = worst.map(|(_, value)| value);
        worst_partition = worst.map(|(key, _)| match threshold.partition_by {
            Partitioning::Database => format_database_partition(plan, measurements, key),
            _ => format!("second {key}"),
        });
    }
    let holds = value.is_some_and(|value| compute_excess(value) <= 0.0);
    ThresholdResult {
        threshold: threshold.clone(),
        sample_count,
        value,
        baseline_value,
        worst_partition,
        holds,
    }
}

/// Returns the samples of a threshold's metric that fall in its window.
fn collect_values(
    plan: &Plan,
    measurements: &Measurements,
    threshold: &Threshold,
    end_s: f64,
) -> Vec<f32> {
    let Threshold { source, start_s, .. } = threshold;
    let stream_index = plan.workload.find_stream(source);
    let is_source = |index| Some(index) == stream_index;
    let get_latency = |sample: LatencySample| {
        (*start_s..end_s).contains(&sample.get_send_time()).then_some(sample.latency_ms)
    };
    let event_index = plan.workload.find_event(source);
    let actions = measurements.actions.iter().filter(|action| {
        Some(action.event_index) == event_index
            && action.outcome == ActionOutcome::Completed
            && (*start_s..=end_s).contains(&action.start_s)
    });
    let cluster_samples = (measurements.cluster_samples.iter())
        .filter(|sample| (*start_s..=end_s).contains(&sample.time_s));
    let count_per_second = |samples: &mut dyn Iterator<Item = (usize, LatencySample)>| {
        let counts = count_completions(samples, end_s as usize);
        counts.into_iter().skip(start_s.ceil() as usize).map(|count| count as f32).collect()
    };
    match threshold.metric {
        Metric::LatencyMs => list_latencies(measurements, is_source)
            .filter_map(|(_, sample)| get_latency(sample))
            .collect(),
        Metric::FirstLatencyMs => (measurements.list_stream_samples(is_source))
            .filter_map(|(_, stream)| get_latency(stream.first_sample?))
            .collect(),
        Metric::ThroughputPerS | Metric::GoodputPerS => {
            let deadline_ms = threshold.deadline_ms.unwrap_or(f64::INFINITY);
            let samples = list_latencies(measurements, is_source);
            count_per_second(
                &mut samples.filter(|(_, sample)| f64::from(sample.latency_ms) <= deadline_ms),
            )
        }
        Metric::RefusalMs => list_refusals(measurements, is_source)
            .filter_map(|(_, sample)| get_latency(sample))
            .collect(),
        Metric::RefusalsPerS => count_per_second(&mut list_refusals(measurements, is_source)),
        Metric::ActionMs => actions.map(|action| action.action_ms as f32).collect(),
        Metric::PauseMs => actions.flat_map(|action| list_pauses(measurements, action)).collect(),
        Metric::ObjectStoreMib => {
            cluster_samples.filter_map(|sample| Some(sample.object_store_mib? as f32)).collect()
        }
        Metric::ObjectStoreRequestsPerS => cluster_samples
            .filter_map(|sample| Some(sample.object_store_requests_per_s? as f32))
            .collect(),
        Metric::ObjectStorePutsPerS => cluster_samples
            .filter_map(|sample| Some(sample.object_store_puts_per_s? as f32))
            .collect(),
        Metric::ReclaimDelayS => (measurements.resource_samples.iter())
            .filter(|sample| (*start_s..=end_s).contains(&sample.time_s))
            .map(|sample| sample.reclaim_delay_s as f32)
            .collect(),
    }
}

#[cfg(test)]
mod tests {
    use pagestore_types::DatabaseId;

    use super::*;
    use crate::{
        measurements::{ActionSample, AffectedDatabases, DatabaseSamples, StreamSamples},
        workload::parse_test_workload,
    };

    /// Database 0 has 2,000 reads per second for 10 s, of 1 ms each, but of 50 ms in second 7.
    /// Database 1 has one read of 900 ms. A move of database 0 runs from 1 s to 2.5 s.
    /// Each database also has a refusal of 20 ms at 4 s.
    fn evaluate(keys: &str) -> ThresholdResult {
        let sections = format!(
            "[[stream]]\nname = 's'\ngroup = 'main'\noperation = 'read'\nrate_per_s = 1\n\
             accepts_refusals = true\n\
             [[event]]\nname = 's'\ngroup = 'main'\naction = 'move'\nstart_s = 1\n\
             [[threshold]]\nsource = 's'\n{}",
            keys.replace(", ", "\n")
        );
        let plan = Plan::new(parse_test_workload(&sections).unwrap());
        let busy_samples = (0..20_000).map(|index| {
            let time_s = (f64::from(index) + 0.5) / 2000.0;
            LatencySample::new(time_s, time_s + if time_s as u32 == 7 { 0.05 } else { 0.001 })
        });
        let samples = [busy_samples.collect(), vec![LatencySample::new(2.0, 2.9)]];
        let create_id = |index: usize| format!("{index:032x}").parse::<DatabaseId>().unwrap();
        let databases =
            samples.into_iter().enumerate().map(|(slot_index, samples): (_, Vec<_>)| {
                let stream = StreamSamples {
                    first_sample: Some(samples[0]),
                    samples,
                    refusals: vec![LatencySample::new(4.0, 4.02)],
                    ..Default::default()
                };
                let (id, streams) = (create_id(slot_index), vec![stream]);
                DatabaseSamples { id, slot_index, streams, log_bytes: 0, verified_page_count: 0 }
            });
        let action = ActionSample {
            event_index: 0,
            target: String::new(),
            outcome: ActionOutcome::Completed,
            start_s: 1.0,
            end_s: 2.5,
            action_ms: 1500.0,
            affected: AffectedDatabases::Listed([create_id(0)].into()),
        };
        let measurements = Measurements {
            databases: databases.collect(),
            actions: vec![action],
            ..Default::default()
        };
        evaluate_threshold(&plan, &measurements, &plan.workload.thresholds[0])
    }

    #[test]
    fn each_metric_uses_the_samples_in_its_window() {
        for (keys, expected_value) in [
            ("metric = 'latency_ms', statistic = 'p50'", Some(1.0)),
            ("metric = 'latency_ms', statistic = 'max'", Some(900.0)),
            ("metric = 'latency_ms', statistic = 'max', start_s = 3, end_s = 7", Some(1.0)),
            ("metric = 'latency_ms', statistic = 'p50', partition_by = 'second'", Some(50.0)),
            ("metric = 'latency_ms', statistic = 'p50', partition_by = 'database'", Some(1.0)),
            (
                "metric = 'goodput_per_s', statistic = 'max', deadline_ms = 10, start_s = 7, end_s = 8",
                Some(2.0),
            ),
            ("metric = 'goodput_per_s', statistic = 'min', deadline_ms = 60", Some(1902.0)),
            ("metric = 'refusal_ms', statistic = 'max'", Some(20.0)),
            ("metric = 'refusal_ms', statistic = 'max', start_s = 5", None),
            ("metric = 'refusals_per_s', statistic = 'max'", Some(2.0)),
            ("metric = 'refusals_per_s', statistic = 'max', start_s = 5", Some(0.0)),
            ("metric = 'latency_ms', statistic = 'max', baseline_s = [7,8]", Some(18.0)),
            (
                "metric = 'latency_ms', statistic = 'p50', baseline_s = [7,8], partition_by = 'second'",
                Some(1.0),
            ),
            ("metric = 'latency_ms', statistic = 'max', baseline_s = [20,30]", None),
            ("metric = 'first_latency_ms', statistic = 'p50'", Some(1.0)),
            ("metric = 'first_latency_ms', statistic = 'p50', start_s = 1", Some(900.0)),
            (
                "metric = 'throughput_per_s', statistic = 'mean', start_s = 3, end_s = 6",
                Some(2000.0),
            ),
            ("metric = 'action_ms', statistic = 'max'", Some(1500.0)),
            ("metric = 'action_ms', statistic = 'max', start_s = 2", None),
            ("metric = 'pause_ms', statistic = 'max'", Some(50.0)),
        ] {
            let result = evaluate(&format!("{keys}, max_value = 10"));
            assert_eq!(result.value.map(f64::round), expected_value, "{keys}");
            assert_eq!(result.holds, expected_value.is_some_and(|value| value <= 10.0), "{keys}");
        }
    }

    #[test]
    fn a_minimum_is_checked_against_the_lowest_partition() {
        let result = evaluate(
            "metric = 'latency_ms', statistic = 'p50', partition_by = 'second', min_value = 2",
        );
        assert_eq!((result.value.map(f64::round), result.holds), (Some(1.0), false));
    }
}
