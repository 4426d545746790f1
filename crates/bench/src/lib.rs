//! `pagestore bench`: runs a workload file against a cluster and judges the result.
//!
//! The `runner` module has the phases of a run. It takes a `workload`, resolves it into a `plan`,
//! and acquires a `cluster`. The `generator` threads then send the streams while `actions`
//! performs the events and `monitor` samples the nodes. Afterwards `verification` compares sampled
//! pages with the reference replay, and `report` turns the `measurements` into a verdict.

mod actions;
mod arrivals;
mod cluster;
mod context;
mod error;
mod generator;
mod measurements;
mod monitor;
mod options;
mod plan;
mod random;
mod records;
mod report;
mod roofline;
mod runner;
mod sender_log;
mod verification;
mod workload;

use std::{
    fmt::Display,
    fs,
    io::{self, Write},
    path::Path,
};

pub use error::BenchError;
pub use options::{BenchOptions, ExistingClusterOptions, LaunchOptions};
pub use report::Report;
pub use runner::run_workload;
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};
pub use tokio_util::sync::CancellationToken;
pub use workload::{Workload, WorkloadError};

/// Runs `pagestore bench` until it ends or receives SIGINT or SIGTERM. Returns whether it passed.
pub fn run(options: &BenchOptions) -> Result<bool, BenchError> {
    let stop = CancellationToken::new();
    let _signal_runtime =
        cancel_on_signal(stop.clone()).map_err(BenchError::for_system("handle signals"))?;
    let workload = options.workload.as_deref().map(read_workload).transpose()?;
    let report_file = options.report.as_deref().map(create_report_file).transpose()?;
    if let Some(workload) = workload {
        let report = run_workload(workload, options, &stop)?;
        return publish_report(&report, report_file).map(|()| report.passed);
    }
    let names = options.roofline.as_deref().unwrap_or_default();
    let report = roofline::run_roofline(names, options, &stop)?;
    publish_report(&report, report_file).map(|()| report.passed)
}

fn read_workload(path: &Path) -> Result<Workload, BenchError> {
    let text = fs::read_to_string(path)
        .map_err(BenchError::for_system(format!("read {}", path.display())))?;
    text.parse().map_err(|cause| BenchError::Workload { path: path.to_owned(), cause })
}

/// Runs before the workload, so that a wrong path costs no run, and a failed run leaves no report
/// of an earlier one.
fn create_report_file(path: &Path) -> Result<fs::File, BenchError> {
    fs::File::create(path).map_err(BenchError::for_system(format!("create {}", path.display())))
}

fn publish_report(
    report: &(impl Display + Serialize),
    file: Option<fs::File>,
) -> Result<(), BenchError> {
    let json = serde_json::to_string_pretty(report).expect("a report is serializable") + "\n";
    (file.map_or(Ok(()), |mut file| file.write_all(json.as_bytes())))
        .and_then(|()| write!(io::stdout(), "\n{report}"))
        .map_err(BenchError::for_system("write the report"))
}

/// Returns the runtime that waits for the signals.
fn cancel_on_signal(stop: CancellationToken) -> io::Result<tokio::runtime::Runtime> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_io().build()?;
    let _context = runtime.enter();
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let (mut signals, stop) = (signal(kind)?, stop.clone());
        runtime.spawn(async move { signals.recv().await.inspect(|()| stop.cancel()) });
    }
    Ok(runtime)
}
