//! The built-in benchmarks: a workload each, and the figures that are taken from its report.

use serde::Serialize;

use super::{
    bare_socket::SocketResult,
    ceiling::{Ceiling, LatencyCeiling},
};
use crate::{Report, measurements::convert_to_mib, report::OperationReport};

pub(crate) struct Benchmark {
    pub name: &'static str,
    pub workload: &'static str,
    pub server_args: &'static [&'static str],
    pub latency_ceiling: Option<LatencyCeiling>,
    pub compute_figures: fn(&Report, &Ceiling) -> Vec<Figure>,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Target {
    AtLeast(f64),
    AtMost(f64),
    None,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Figure {
    pub name: String,
    /// `None` if the run gave no sample for it.
    pub value: Option<f64>,
    pub target: Target,
    /// The same quantity without a storage engine, if there is one.
    pub ceiling: Option<f64>,
    pub ratio_to_ceiling: Option<f64>,
}

impl Figure {
    fn new(name: impl Into<String>, value: Option<f64>, target: Target) -> Self {
        Self { name: name.into(), value, target, ceiling: None, ratio_to_ceiling: None }
    }

    fn with_ceiling(self, ceiling: impl Into<Option<f64>>) -> Self {
        let ceiling = ceiling.into();
        Self { ceiling, ratio_to_ceiling: divide(self.value, ceiling), ..self }
    }

    pub fn meets_target(&self) -> bool {
        self.value.is_some_and(|value| match self.target {
            Target::AtLeast(limit) => value >= limit,
            Target::AtMost(limit) => value <= limit,
            Target::None => true,
        })
    }
}

macro_rules! define_benchmark {
    ($name:literal, $server_args:expr, $compute_figures:expr) => {
        Benchmark {
            name: $name,
            workload: include_str!(concat!("../../../../workloads/roofline/", $name, ".toml")),
            server_args: &$server_args,
            latency_ceiling: None,
            compute_figures: $compute_figures,
        }
    };
}

pub(crate) const BENCHMARKS: &[Benchmark] = &[
    define_benchmark!("pipelined-reads", [], |report, ceiling| {
        list_read_figures(
            report,
            1,
            [Target::AtLeast(1.2e6), Target::AtMost(6.5)],
            ceiling.pipelined,
        )
    }),
    define_benchmark!("unpipelined-reads", [], |report, ceiling| {
        list_read_figures(report, 1, [Target::AtLeast(330e3), Target::None], ceiling.unpipelined)
    }),
    Benchmark {
        latency_ceiling: Some(LatencyCeiling::OpenLoopReads),
        ..define_benchmark!("open-loop-reads", [], |report, ceiling| {
            let figure = Figure::new("p99, ms", get_p99(report, "reads"), Target::AtMost(0.25));
            vec![figure.with_ceiling(ceiling.open_loop_read_ms.unwrap_or_default().p99)]
        })
    },
    define_benchmark!("replay-reads", ["--page-cache=false"], |report, ceiling| {
        list_read_figures(report, 3, [Target::AtLeast(700e3), Target::None], ceiling.pipelined)
    }),
    define_benchmark!("small-record-ingest", [], |report, ceiling| {
        list_ingest_figures(report, ceiling, 200.0)
    }),
    define_benchmark!("bulk-ingest", [], |report, ceiling| list_ingest_figures(
        report, ceiling, 600.0
    )),
    Benchmark {
        latency_ceiling: Some(LatencyCeiling::Commits),
        ..define_benchmark!("commit-latency", [], |report, ceiling| {
            let (latency, ceiling) =
                (report.commits.latency_ms, ceiling.commit_ms.unwrap_or_default());
            vec![
                Figure::new("p50, ms", latency.p50, Target::None).with_ceiling(ceiling.p50),
                Figure::new("p99, ms", latency.p99, Target::AtMost(0.7)).with_ceiling(ceiling.p99),
            ]
        })
    },
    define_benchmark!("move-pause", [], |report, ceiling| {
        let figure =
            Figure::new("longest read, ms", report.reads.latency_ms.max, Target::AtMost(8.0));
        vec![figure.with_ceiling(ceiling.round_trip_ms)]
    }),
    define_benchmark!("restart", [], list_restart_figures),
    define_benchmark!("idle-memory", [], |report, _| list_idle_figures(report)),
    define_benchmark!("long-history", [], |report, _| {
        ["latest_reads", "past_reads"].map(|name| compare_p99(report, name, "fresh_reads")).into()
    }),
    define_benchmark!("many-layers", ["--target-layer-size=16KiB"], |report, _| {
        let layer_count = report.conditions.servers[0].gauges.get("pagestore_server_layer_count");
        vec![
            Figure::new("layers", layer_count.copied(), Target::AtLeast(100e3)),
            compare_p99(report, "past_reads", "fresh_reads"),
        ]
    }),
    define_benchmark!("isolation", [], |report, _| list_isolation_figures(report)),
    define_benchmark!("working-set", ["--target-layer-size=1MiB"], |report, _| {
        list_working_set_figures(report)
    }),
    define_benchmark!("cold-reads", [], |report, _| list_cold_figures(report)),
    define_benchmark!("over-disk", [], |report, _| {
        let create_figure = |stream: &OperationReport| {
            Figure::new(format!("{}: mean, ms", stream.name), stream.latency_ms.mean, Target::None)
        };
        report.streams.iter().map(create_figure).collect()
    }),
    define_benchmark!("memory-limit", [], |report, _| list_memory_figures(report)),
    define_benchmark!("stored-bytes", [], |report, _| list_storage_figures(report)),
];

/// Returns the throughput and the server's CPU time per read, from `first_second` on.
fn list_read_figures(
    report: &Report,
    first_second: usize,
    targets: [Target; 2],
    ceiling: SocketResult,
) -> Vec<Figure> {
    let rate = compute_rate(&report.reads, first_second);
    let cpu_cores = compute_mean(
        report.timeline[first_second..].iter().map(|entry| entry.servers[0].cpu_cores),
    );
    let cpu_us = divide(cpu_cores.map(|cores| cores * 1e6), rate);
    vec![
        Figure::new("reads/s", rate, targets[0]).with_ceiling(ceiling.reads_per_s),
        Figure::new("CPU per read, us", cpu_us, targets[1]).with_ceiling(ceiling.cpu_us_per_read),
    ]
}

/// Uses the second half of the run, when buffers are full and compaction has to keep up.
fn list_ingest_figures(report: &Report, ceiling: &Ceiling, target_mb_per_s: f64) -> Vec<Figure> {
    let commits = &report.commits;
    let commit_mb = commits.byte_count as f64 / 1e6 / commits.latency_ms.count as f64;
    let rate = compute_rate(commits, commits.seconds.len() / 2).map(|rate| rate * commit_mb);
    vec![
        Figure::new("MB/s", rate, Target::AtLeast(target_mb_per_s))
            .with_ceiling(ceiling.disk_write_mb_per_s),
    ]
}

fn list_restart_figures(report: &Report, ceiling: &Ceiling) -> Vec<Figure> {
    let shutdown_ms = report.events[0].action_ms.max;
    let last_reply_ms = report.events[0].pause_ms.max;
    let start_ms = last_reply_ms.zip(shutdown_ms).map(|(total, shutdown)| total - shutdown);
    let gigabyte_write_ms = 1e6 / ceiling.disk_write_mb_per_s;
    vec![
        Figure::new("SIGTERM to exit, ms", shutdown_ms, Target::AtMost(2500.0))
            .with_ceiling(gigabyte_write_ms),
        Figure::new("start to all serving, ms", start_ms, Target::AtMost(2000.0)),
    ]
}

fn list_idle_figures(report: &Report) -> Vec<Figure> {
    let database_count = Some(report.events[0].action_ms.count as f64);
    let [first, last] = [0, report.timeline.len() - 1].map(|index| &report.timeline[index]);
    let added_kib = (last.servers[0].resident_mib - first.servers[0].resident_mib) * 1024.0;
    let descriptor_count = report.conditions.servers[0].final_descriptor_count as f64;
    vec![
        Figure::new(
            "KiB per database",
            divide(Some(added_kib), database_count),
            Target::AtMost(32.0),
        ),
        Figure::new(
            "descriptors per database",
            divide(Some(descriptor_count), database_count),
            Target::AtMost(0.1),
        ),
        Figure::new("object store requests/s", last.object_store_requests_per_s, Target::None),
    ]
}

fn list_isolation_figures(report: &Report) -> Vec<Figure> {
    let list_figures = |name: &str| {
        let stream = find_stream(report, name);
        let active_s = stream.seconds.iter().filter(|second| second.latency_ms.count > 0).count();
        let rate = divide(Some(stream.byte_count as f64 / 1e6), Some(active_s as f64));
        [
            compare_p99(report, &format!("reads_during_{name}"), "reads_during_quiet"),
            Figure::new(format!("{name}, MB/s"), rate, Target::None),
        ]
    };
    ["flood", "scan", "bulk_load"].into_iter().flat_map(list_figures).collect()
}

/// Compares the seconds before and after the scan, in which only the working set is read.
fn list_working_set_figures(report: &Report) -> Vec<Figure> {
    let compute_miss_percent = |second: usize| {
        let read_count = report.reads.seconds[second].completed_count as f64;
        divide(
            Some(100.0 * report.timeline[second].servers[0].uncached_page_count),
            Some(read_count),
        )
    };
    vec![
        Figure::new("misses before the scan, %", compute_miss_percent(8), Target::None),
        Figure::new("misses after the scan, %", compute_miss_percent(46), Target::AtMost(5.0)),
        Figure::new(
            "scanned MB",
            Some(find_stream(report, "scan").byte_count as f64 / 1e6),
            Target::None,
        ),
    ]
}

/// A server that exceeds its limit is killed, which ends the run without a report.
fn list_memory_figures(report: &Report) -> Vec<Figure> {
    /// The `memory_mib` of the workload.
    const LIMIT_MIB: f64 = 512.0;
    let log_ratio = convert_to_mib(report.log_bytes) / LIMIT_MIB;
    let resident_mib = report.conditions.servers[0].peak_resident_mib;
    vec![
        Figure::new("data / memory limit", Some(log_ratio), Target::AtLeast(30.0)),
        Figure::new("peak resident MiB", Some(resident_mib), Target::AtMost(LIMIT_MIB)),
    ]
}

/// Takes the peak in the second half of the run, when the initial load has expired.
fn list_storage_figures(report: &Report) -> Vec<Figure> {
    /// The `history_retention_s` of the workload, and the size of the databases that remain.
    const RETENTION_S: f64 = 60.0;
    const IMAGE_MIB: f64 = 456.0;
    let retained_mib = convert_to_mib(report.commits.byte_count) * RETENTION_S / report.duration_s;
    let samples = report.timeline[report.timeline.len() / 2..].iter();
    let peak_mib = samples.filter_map(|sample| sample.object_store_mib).reduce(f64::max);
    let ratio = divide(peak_mib, Some(2.0 * retained_mib + IMAGE_MIB));
    vec![
        Figure::new("peak / (2 x retained log + image)", ratio, Target::AtMost(1.0)),
        Figure::new("delete to last layer, s", report.thresholds[0].value, Target::AtMost(60.0)),
    ]
}

fn list_cold_figures(report: &Report) -> Vec<Figure> {
    /// The `object_store_latency_ms` of the workload.
    const ROUND_TRIP_MS: f64 = 20.0;
    let longest_ms = find_stream(report, "first_reads").first_latency_ms.max;
    let round_trip_count = divide(longest_ms, Some(ROUND_TRIP_MS)).map(f64::floor);
    let scan = find_stream(report, "scan");
    let first_second = scan.seconds.iter().find(|second| second.latency_ms.count > 0);
    let read_mb = scan.byte_count as f64 / 1e6 / scan.latency_ms.count as f64;
    let scan_rate = first_second.map(|second| second.completed_count as f64 * read_mb);
    vec![
        Figure::new("round trips of a first read", round_trip_count, Target::AtMost(5.0)),
        Figure::new("first second of a scan, MB/s", scan_rate, Target::None),
    ]
}

fn compare_p99(report: &Report, name: &str, base_name: &str) -> Figure {
    let ratio = divide(get_p99(report, name), get_p99(report, base_name));
    Figure::new(format!("p99 of {name} / {base_name}"), ratio, Target::AtMost(2.0))
}

fn get_p99(report: &Report, name: &str) -> Option<f64> {
    find_stream(report, name).latency_ms.p99
}

fn find_stream<'a>(report: &'a Report, name: &str) -> &'a OperationReport {
    let stream = report.streams.iter().find(|stream| stream.name == name);
    stream.unwrap_or_else(|| panic!("workload {} has no stream {name}", report.workload))
}

fn compute_rate(operations: &OperationReport, first_second: usize) -> Option<f64> {
    compute_mean(
        operations.seconds[first_second..].iter().map(|second| second.completed_count as f64),
    )
}

fn compute_mean(values: impl ExactSizeIterator<Item = f64>) -> Option<f64> {
    let count = values.len() as f64;
    divide(Some(values.sum()), Some(count))
}

fn divide(dividend: Option<f64>, divisor: Option<f64>) -> Option<f64> {
    Some(dividend? / divisor?).filter(|quotient| quotient.is_finite())
}
