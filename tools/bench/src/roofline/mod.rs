//! `pagestore bench --roofline`: the machine's ceilings, and the built-in benchmarks beside them.

pub(crate) mod bare_latency;
pub(crate) mod bare_socket;
mod benchmarks;
mod ceiling;

use std::fmt::{self, Display, Formatter};

use serde::Serialize;
use tokio_util::sync::CancellationToken;

use self::{
    benchmarks::{BENCHMARKS, Benchmark, Figure, Target},
    ceiling::Ceiling,
};
use crate::{
    BenchError, BenchOptions, Report, Workload,
    cluster::cpu_layout::{CpuLayout, list_allowed_cpus},
    report::table::{format_number, write_table},
    run_workload,
};

/// The `cpu_count` of the built-in workloads.
const SERVER_CPU_COUNT: usize = 8;

#[derive(Serialize)]
pub(crate) struct RooflineReport {
    /// True if every run is a pass and every figure meets its target.
    pub passed: bool,
    ceiling: Ceiling,
    benchmarks: Vec<BenchmarkResult>,
}

#[derive(Serialize)]
struct BenchmarkResult {
    name: &'static str,
    figures: Vec<Figure>,
    /// Why there is no report.
    error: Option<String>,
    report: Option<Report>,
}

/// Runs the benchmarks in `names`, or all if it is empty. The name `ceiling` selects no benchmark.
pub(crate) fn run_roofline(
    names: &[String],
    options: &BenchOptions,
    stop: &CancellationToken,
) -> Result<RooflineReport, BenchError> {
    let known_names =
        Vec::from_iter(BENCHMARKS.iter().map(|benchmark| benchmark.name).chain(["ceiling"]));
    if let Some(name) = names.iter().find(|name| !known_names.contains(&name.as_str())) {
        let known_names = known_names.join(", ");
        return Err(BenchError::InvalidArgument(format!(
            "benchmark {name:?} is not one of {known_names}"
        )));
    }
    eprintln!("measuring the socket and disk ceilings");
    let cpus = list_allowed_cpus().map_err(BenchError::for_system("list the CPUs"))?;
    let layout =
        CpuLayout::divide(&cpus, 1, options.server_cpus.map_or(SERVER_CPU_COUNT, usize::from));
    let mut ceiling = Ceiling::measure(&layout, &options.launch.get_data_directory())
        .map_err(BenchError::for_system("measure the ceilings"))?;

    let mut benchmarks = Vec::new();
    for benchmark in BENCHMARKS {
        if names.is_empty() || names.iter().any(|name| name == benchmark.name) {
            benchmarks.push(run_benchmark(benchmark, &mut ceiling, &layout, options, stop));
        }
        if stop.is_cancelled() {
            return Err(BenchError::Interrupted);
        }
    }
    let passed = benchmarks.iter().all(|result| {
        result.report.as_ref().is_some_and(|report| report.passed)
            && result.figures.iter().all(Figure::meets_target)
    });
    Ok(RooflineReport { passed, ceiling, benchmarks })
}

/// An error ends only this benchmark, so that the others still give their figures.
fn run_benchmark(
    benchmark: &Benchmark,
    ceiling: &mut Ceiling,
    layout: &CpuLayout,
    options: &BenchOptions,
    stop: &CancellationToken,
) -> BenchmarkResult {
    let mut options = options.clone();
    options.launch.server_args.extend(benchmark.server_args.iter().map(ToString::to_string));
    options.launch.log_dir = options.launch.log_dir.map(|directory| directory.join(benchmark.name));
    let workload: Workload = benchmark.workload.parse().expect("a built-in workload is valid");
    let ceiling_result = benchmark.latency_ceiling.map_or(Ok(()), |kind| {
        eprintln!("measuring the latency ceiling of {}", benchmark.name);
        ceiling.measure_latency(kind, workload.clone(), layout, &options)
    });
    let result = ceiling_result
        .map_err(BenchError::for_system("measure the latency ceiling"))
        .and_then(|()| run_workload(workload, &options, stop));
    match &result {
        Ok(report) => eprintln!("\n{report}"),
        Err(error) => eprintln!("{}: {error}\n", benchmark.name),
    }
    BenchmarkResult {
        name: benchmark.name,
        figures: result
            .iter()
            .flat_map(|report| (benchmark.compute_figures)(report, ceiling))
            .collect(),
        error: result.as_ref().err().map(ToString::to_string),
        report: result.ok(),
    }
}

impl Display for RooflineReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Ceiling { pipelined, unpipelined, round_trip_ms, disk_write_mb_per_s, .. } =
            self.ceiling;
        let ceilings = [
            ("socket, 64 connections x 32 in flight: reads/s", pipelined.reads_per_s),
            ("socket, 64 connections x 32 in flight: CPU per read, us", pipelined.cpu_us_per_read),
            ("socket, 1,000 connections x 1 in flight: reads/s", unpipelined.reads_per_s),
            (
                "socket, 1,000 connections x 1 in flight: CPU per read, us",
                unpipelined.cpu_us_per_read,
            ),
            ("socket, 1 connection x 1 in flight: round trip, ms", round_trip_ms),
            ("disk, sequential writes: MB/s", disk_write_mb_per_s),
        ];
        let rows = ceilings.map(|(name, value)| [name.to_owned(), format_number(Some(value))]);
        let mut rows = Vec::from(rows);
        for (name, latency) in [
            ("socket, load of open-loop-reads", self.ceiling.open_loop_read_ms),
            ("relay and fdatasync, load of commit-latency", self.ceiling.commit_ms),
        ] {
            let Some(latency) = latency else { continue };
            rows.push([format!("{name}: p50, ms"), format_number(latency.p50)]);
            rows.push([format!("{name}: p99, ms"), format_number(latency.p99)]);
        }
        write_table(formatter, ["ceiling", "value"], rows.into_iter())?;
        let rows = (self.benchmarks.iter()).flat_map(|result| {
            result.figures.iter().map(|figure| format_figure(result.name, figure))
        });
        write_table(
            formatter,
            ["benchmark", "value", "ratio to ceiling", "target", "result"],
            rows,
        )?;
        for BenchmarkResult { name, error, report, .. } in &self.benchmarks {
            if let Some(error) = error {
                writeln!(formatter, "{name}: {error}")?;
            } else if report.as_ref().is_some_and(|report| !report.passed) {
                writeln!(
                    formatter,
                    "{name}: the run has a violation or a deviation; see its table"
                )?;
            }
        }
        writeln!(formatter, "{}", if self.passed { "PASS" } else { "FAIL" })
    }
}

fn format_figure(benchmark_name: &str, figure: &Figure) -> [String; 5] {
    let result = if figure.meets_target() { "ok" } else { "MISS" };
    let (target, result) = match figure.target {
        Target::AtLeast(limit) => (format!(">= {limit}"), result),
        Target::AtMost(limit) => (format!("<= {limit}"), result),
        Target::None => ("-".to_owned(), "-"),
    };
    [
        format!("{benchmark_name}: {}", figure.name),
        format_number(figure.value),
        format_number(figure.ratio_to_ceiling),
        target,
        result.to_owned(),
    ]
}
