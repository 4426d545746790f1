//! Exact statistics over samples.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    measurements::{ActionSample, LatencySample, Measurements},
    plan::Plan,
    workload::{Partitioning, Statistic},
};

/// A smaller partition is not judged by itself: its p99 would be one of a few samples.
const MIN_PARTITION_SAMPLE_COUNT: usize = 1000;
/// The key of the partition that holds the samples of all databases with too few of their own.
const POOLED_PARTITION: usize = usize::MAX;
/// How long after the end of an action an operation still counts toward its pause.
const PAUSE_TAIL_S: f64 = 5.0;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub count: usize,
    pub mean: Option<f64>,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

impl Summary {
    pub fn compute(values: &mut [f32]) -> Self {
        Self {
            count: values.len(),
            mean: compute_statistic(values, Statistic::Mean),
            p50: compute_statistic(values, Statistic::P50),
            p99: compute_statistic(values, Statistic::P99),
            p999: compute_statistic(values, Statistic::P999),
            max: compute_statistic(values, Statistic::Max),
        }
    }
}

/// Returns `None` if there are no values. A percentile is the lowest value that at least that
/// share of the values does not exceed. The values are reordered.
pub(crate) fn compute_statistic(values: &mut [f32], statistic: Statistic) -> Option<f64> {
    if values.is_empty() {
        return None;
    }
    let per_mille = match statistic {
        Statistic::Mean => {
            return Some(values.iter().copied().map(f64::from).sum::<f64>() / values.len() as f64);
        }
        Statistic::Min => return values.iter().copied().reduce(f32::min).map(f64::from),
        Statistic::P50 => 500,
        Statistic::P99 => 990,
        Statistic::P999 => 999,
        Statistic::Max => 1000,
    };
    compute_percentile(values, per_mille)
}

/// Returns `None` if `values` is empty. `per_mille` is 1 to 1000. The values are reordered.
pub(crate) fn compute_percentile(values: &mut [f32], per_mille: usize) -> Option<f64> {
    let index = (values.len() * per_mille).div_ceil(1000).checked_sub(1)?;
    Some((*values.select_nth_unstable_by(index, f32::total_cmp).1).into())
}

/// Lists the samples of the streams that `is_selected` accepts, with the index of each database.
pub(crate) fn list_latencies(
    measurements: &Measurements,
    is_selected: impl Fn(usize) -> bool + Copy,
) -> impl Iterator<Item = (usize, LatencySample)> {
    measurements.list_stream_samples(is_selected).flat_map(|(database_index, stream)| {
        stream.samples.iter().map(move |&sample| (database_index, sample))
    })
}

/// Like [`list_latencies`], for the operations that were refused.
pub(crate) fn list_refusals(
    measurements: &Measurements,
    is_selected: impl Fn(usize) -> bool + Copy,
) -> impl Iterator<Item = (usize, LatencySample)> {
    measurements.list_stream_samples(is_selected).flat_map(|(database_index, stream)| {
        stream.refusals.iter().map(move |&sample| (database_index, sample))
    })
}

/// Groups latencies by database index or by the second of their intended send time.
pub(crate) fn partition_latencies(
    samples: impl Iterator<Item = (usize, LatencySample)>,
    partitioning: Partitioning,
) -> BTreeMap<usize, Vec<f32>> {
    let mut partitions = BTreeMap::<usize, Vec<f32>>::new();
    for (database_index, sample) in samples {
        let key = match partitioning {
            Partitioning::None => 0,
            Partitioning::Database => database_index,
            Partitioning::Second => sample.get_send_time() as usize,
        };
        partitions.entry(key).or_default().push(sample.latency_ms);
    }
    if partitioning == Partitioning::Database {
        let small_partitions =
            partitions.extract_if(.., |_, values| values.len() < MIN_PARTITION_SAMPLE_COUNT);
        let pooled_values = small_partitions.flat_map(|(_, values)| values).collect();
        partitions.insert(POOLED_PARTITION, pooled_values);
    }
    partitions
}

pub(crate) fn format_database_partition(
    plan: &Plan,
    measurements: &Measurements,
    key: usize,
) -> String {
    match key {
        POOLED_PARTITION => "pooled".to_owned(),
        index => plan.format_slot(measurements.databases[index].slot_index),
    }
}

/// Returns the key and the statistic of each partition that is large enough.
pub(crate) fn compute_partition_statistics(
    partitions: &mut BTreeMap<usize, Vec<f32>>,
    statistic: Statistic,
) -> impl Iterator<Item = (usize, f64)> {
    (partitions.iter_mut().filter(|(_, values)| values.len() >= MIN_PARTITION_SAMPLE_COUNT))
        .filter_map(move |(&key, values)| Some((key, compute_statistic(values, statistic)?)))
}

/// Counts the operations that completed in each of the first `second_count` seconds.
pub(crate) fn count_completions(
    samples: impl Iterator<Item = (usize, LatencySample)>,
    second_count: usize,
) -> Vec<u64> {
    let mut counts = vec![0; second_count];
    for (_, sample) in samples {
        if let Some(count) = counts.get_mut(sample.get_completion_time() as usize) {
            *count += 1;
        }
    }
    counts
}

/// Returns the highest latency around `action` of each affected database that had traffic. An
/// operation that was outstanding when the action started counts too.
pub(crate) fn list_pauses(measurements: &Measurements, action: &ActionSample) -> Vec<f32> {
    let databases =
        measurements.databases.iter().filter(|database| action.affected.contains(database.id));
    let is_in_window = |sample: &&LatencySample| {
        sample.get_completion_time() >= action.start_s
            && sample.get_send_time() <= action.end_s + PAUSE_TAIL_S
    };
    databases
        .filter_map(|database| {
            let samples = database.streams.iter().flat_map(|stream| &stream.samples);
            samples.filter(is_in_window).map(|sample| sample.latency_ms).reduce(f32::max)
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_databases_with_few_samples_are_judged_together() {
        let busy_samples = (0..2000).map(|_| (0, LatencySample::new(0.0, 0.001)));
        let rare_samples = (0..1200).map(|index| (1 + index / 3, LatencySample::new(0.0, 0.5)));
        let mut partitions =
            partition_latencies(busy_samples.chain(rare_samples), Partitioning::Database);
        let statistics = compute_partition_statistics(&mut partitions, Statistic::P99);
        assert_eq!(Vec::from_iter(statistics), [(0, 1.0), (POOLED_PARTITION, 500.0)]);
    }

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let summary = Summary::compute(&mut Vec::from_iter((1..=1000).rev().map(|i| i as f32)));
        let values = [summary.p50, summary.p99, summary.p999, summary.max, summary.mean];
        assert_eq!(values, [500.0, 990.0, 999.0, 1000.0, 500.5].map(Some));
        assert_eq!(compute_statistic(&mut [1.0, 9.0], Statistic::P99), Some(9.0));
        assert_eq!(compute_statistic(&mut [], Statistic::Mean), None);
    }
}
