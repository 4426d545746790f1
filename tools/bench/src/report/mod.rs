//! The result of a run. Its serialized form is the JSON report.

mod impact;
pub(crate) mod statistics;
pub(crate) mod table;
mod thresholds;
mod trends;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::{
    impact::ActionImpact,
    statistics::{
        Summary, compute_partition_statistics, count_completions, format_database_partition,
        list_latencies, list_pauses, list_refusals, partition_latencies,
    },
    thresholds::{ThresholdResult, evaluate_threshold},
    trends::{Trend, list_trends},
};
use crate::{
    cluster::cpu_layout::CpuLayout,
    context::{ViolationKind, ViolationSummary},
    measurements::{ActionOutcome, ClusterSample, Measurements, UnsampledCounts},
    monitor::ServerUsage,
    plan::Plan,
    run_record::RunRecord,
    workload::{Action, OperationKind, Partitioning, Statistic},
};

#[derive(Debug, Serialize)]
pub struct Report {
    pub workload: String,
    pub seed: i64,
    pub duration_s: f64,
    /// True if there is no violation, no deviation, and every threshold and trend holds.
    pub passed: bool,
    pub violations: BTreeMap<ViolationKind, ViolationSummary>,
    #[serde(flatten)]
    pub conditions: RunConditions,
    pub thresholds: Vec<ThresholdResult>,
    pub trends: Vec<Trend>,
    pub reads: OperationReport,
    pub commits: OperationReport,
    pub streams: Vec<OperationReport>,
    pub events: Vec<EventReport>,
    pub verified_page_count: usize,
    /// The encoded size of all records sent, the initial load included.
    pub log_bytes: u64,
    /// The CPU time of all servers, divided by the number of reads and commits.
    pub server_cpu_us_per_operation: Option<f64>,
    /// The CPU time that the hypervisor withheld from this machine, summed over its CPUs.
    pub steal_time_s: Option<f64>,
    pub timeline: Vec<ClusterSample>,
}

/// What a report states besides the statistics of its samples.
#[derive(Debug, Serialize, Deserialize)]
pub struct RunConditions {
    /// How the run differed from the workload file. Any entry prevents a pass.
    pub deviations: Vec<String>,
    /// What limits the figures without preventing a pass.
    pub notes: Vec<String>,
    pub cpus: CpuLayout,
    pub generator_thread_count: usize,
    pub initial_load_s: f64,
    /// The delay from the intended send time to the call into the client.
    pub send_lag_ms: Summary,
    /// A page over loopback with no page server, beside the streams.
    pub bare_exchange_ms: Summary,
    pub servers: Vec<ServerUsage>,
}

/// The operations of one stream, or all reads, or all commits.
#[derive(Debug, Default, Serialize)]
pub struct OperationReport {
    pub name: String,
    pub latency_ms: Summary,
    pub first_latency_ms: Summary,
    pub refusal_ms: Summary,
    pub worst_second: Option<WorstPartition<usize>>,
    pub worst_database: Option<WorstPartition<String>>,
    /// The pages read or the records committed, and their bytes.
    pub item_count: u64,
    pub byte_count: u64,
    #[serde(flatten)]
    pub unsampled: UnsampledCounts,
    pub seconds: Vec<SecondReport>,
}

#[derive(Debug, Serialize)]
pub struct WorstPartition<Key> {
    pub partition: Key,
    pub p99_ms: f64,
}

#[derive(Debug, Serialize)]
pub struct SecondReport {
    pub completed_count: u64,
    pub refused_count: u64,
    /// Of the operations whose intended send time is in this second.
    pub latency_ms: Summary,
}

#[derive(Debug, Serialize)]
pub struct EventReport {
    pub name: String,
    pub action: Action,
    pub action_ms: Summary,
    pub pause_ms: Summary,
    pub actions: Vec<ActionReport>,
}

#[derive(Debug, Serialize)]
pub struct ActionReport {
    pub target: String,
    pub outcome: ActionOutcome,
    pub start_s: f64,
    pub end_s: f64,
    pub action_ms: f64,
    /// Only for an action on a server or on the object store.
    pub impact: Option<ActionImpact>,
}

impl Report {
    pub(crate) fn new(record: RunRecord) -> Self {
        let RunRecord { workload, shard, measurements, violations, mut conditions, .. } = record;
        if shard.count > 1 {
            conditions.deviations.push(format!("this is only shard {shard}; merge all shards"));
        }
        let (plan, measurements) = (&Plan::new(workload), &measurements);
        let workload = &plan.workload;
        let summarize_kind = |name, kind| {
            summarize_operations(plan, measurements, name, |index| {
                workload.streams[index].operation == kind
            })
        };
        let reads = summarize_kind("all reads", OperationKind::Read);
        let commits = summarize_kind("all commits", OperationKind::Commit);
        let thresholds: Vec<_> = (workload.thresholds.iter())
            .map(|threshold| evaluate_threshold(plan, measurements, threshold))
            .collect();
        let trends = list_trends(workload, measurements, [&reads, &commits]);
        let cpu_s: f64 = conditions.servers.iter().map(|server| server.cpu_s).sum();
        let operation_count = reads.latency_ms.count + commits.latency_ms.count;
        Self {
            workload: workload.name.clone(),
            seed: workload.seed,
            duration_s: workload.duration_s,
            passed: violations.is_empty()
                && conditions.deviations.is_empty()
                && thresholds.iter().all(|threshold| threshold.holds)
                && trends.iter().all(|trend| trend.holds != Some(false)),
            violations,
            conditions,
            thresholds,
            trends,
            reads,
            commits,
            streams: (workload.streams.iter().enumerate())
                .map(|(index, stream)| {
                    summarize_operations(plan, measurements, &stream.name, |other| other == index)
                })
                .collect(),
            events: (0..workload.events.len())
                .map(|index| summarize_event(plan, measurements, index))
                .collect(),
            verified_page_count: measurements
                .databases
                .iter()
                .map(|database| database.verified_page_count)
                .sum(),
            log_bytes: measurements.databases.iter().map(|database| database.log_bytes).sum(),
            server_cpu_us_per_operation: (cpu_s > 0.0 && operation_count > 0)
                .then(|| cpu_s * 1e6 / operation_count as f64),
            steal_time_s: measurements
                .cluster_samples
                .iter()
                .map(|sample| sample.steal_time_s)
                .sum(),
            timeline: measurements.cluster_samples.clone(),
        }
    }
}

fn summarize_operations(
    plan: &Plan,
    measurements: &Measurements,
    name: &str,
    is_selected: impl Fn(usize) -> bool + Copy,
) -> OperationReport {
    let list_samples = || list_latencies(measurements, is_selected);
    let list_streams = || measurements.list_stream_samples(is_selected).map(|(_, stream)| stream);
    let find_worst = |partitions: &mut _| {
        compute_partition_statistics(partitions, Statistic::P99).max_by(|a, b| a.1.total_cmp(&b.1))
    };
    let worst_database =
        find_worst(&mut partition_latencies(list_samples(), Partitioning::Database));
    let mut seconds = partition_latencies(list_samples(), Partitioning::Second);
    let second_count = plan.workload.duration_s.ceil() as usize;
    let completed_counts = count_completions(list_samples(), second_count);
    let refused_counts = count_completions(list_refusals(measurements, is_selected), second_count);
    let mut unsampled = UnsampledCounts::default();
    for (_, &counts) in
        measurements.unsampled_counts.iter().enumerate().filter(|(index, _)| is_selected(*index))
    {
        unsampled += counts;
    }
    OperationReport {
        name: name.to_owned(),
        latency_ms: Summary::compute(&mut Vec::from_iter(
            list_samples().map(|(_, sample)| sample.latency_ms),
        )),
        first_latency_ms: Summary::compute(&mut Vec::from_iter(
            list_streams().filter_map(|stream| Some(stream.first_sample?.latency_ms)),
        )),
        refusal_ms: Summary::compute(&mut Vec::from_iter(
            list_refusals(measurements, is_selected).map(|(_, sample)| sample.latency_ms),
        )),
        worst_second: find_worst(&mut seconds)
            .map(|(partition, p99_ms)| WorstPartition { partition, p99_ms }),
        worst_database: worst_database.map(|(index, p99_ms)| WorstPartition {
            partition: format_database_partition(plan, measurements, index),
            p99_ms,
        }),
        item_count: list_streams().map(|stream| stream.item_count).sum(),
        byte_count: list_streams().map(|stream| stream.byte_count).sum(),
        unsampled,
        seconds: (completed_counts.into_iter().enumerate())
            .map(|(second, completed_count)| SecondReport {
                completed_count,
                refused_count: refused_counts[second],
                latency_ms: Summary::compute(&mut seconds.remove(&second).unwrap_or_default()),
            })
            .collect(),
    }
}

fn summarize_event(plan: &Plan, measurements: &Measurements, event_index: usize) -> EventReport {
    let event = &plan.workload.events[event_index];
    let actions = measurements.actions.iter().filter(|action| action.event_index == event_index);
    let completed = actions.clone().filter(|action| action.outcome == ActionOutcome::Completed);
    EventReport {
        name: event.name.clone(),
        action: event.action,
        action_ms: Summary::compute(&mut Vec::from_iter(
            completed.clone().map(|action| action.action_ms as f32),
        )),
        pause_ms: Summary::compute(&mut Vec::from_iter(
            completed.flat_map(|action| list_pauses(measurements, action)),
        )),
        actions: actions
            .map(|action| ActionReport {
                target: action.target.clone(),
                outcome: action.outcome,
                start_s: action.start_s,
                end_s: action.end_s,
                action_ms: action.action_ms,
                impact: (!event.action.is_database_action())
                    .then(|| ActionImpact::compute(&plan.workload, measurements, action)),
            })
            .collect(),
    }
}
