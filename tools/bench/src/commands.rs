//! Executes the command line of `pagestore bench`.

use std::{
    fmt::Display,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use futures::StreamExt;
use rustix::process::Signal;
use serde::Serialize;
use signal_hook_tokio::Signals;
use tokio_util::sync::CancellationToken;

use crate::{
    BenchError, BenchOptions, Report, Workload,
    cluster::wrapper::execute_node,
    options::{BenchCommand, PlotCommand},
    plot,
    roofline::{self, bare_socket},
    run_record::RunRecord,
    runner::record_run,
};

/// Runs `pagestore bench` until it ends or receives SIGINT or SIGTERM. Returns whether it passed.
pub fn run(options: &BenchOptions) -> Result<bool, BenchError> {
    pagestore_platform::raise_descriptor_limit()
        .map_err(BenchError::for_system("raise the descriptor limit"))?;
    if let Some(command) = &options.command {
        return run_subcommand(command);
    }
    let stop = CancellationToken::new();
    let _signal_runtime =
        cancel_on_signal(stop.clone()).map_err(BenchError::for_system("handle signals"))?;
    let workload = options.workload.as_deref().map(read_workload).transpose()?;
    let report_file = OutputFile::create(options.report.as_deref())?;
    let Some(workload) = workload else {
        let names = options.roofline.as_deref().unwrap_or_default();
        let report = roofline::run_roofline(names, options, &stop)?;
        return publish_report(&report, report_file).map(|()| report.passed);
    };
    let samples_file = OutputFile::create(options.existing.samples.as_deref())?;
    let record = record_run(workload, options, &stop)?;
    samples_file.write(|| record.encode())?;
    let report = Report::new(record);
    publish_report(&report, report_file).map(|()| report.passed)
}

fn run_subcommand(command: &BenchCommand) -> Result<bool, BenchError> {
    match command {
        BenchCommand::Merge { samples, report } => {
            let records = samples.iter().map(|path| RunRecord::read_file(path));
            let record = RunRecord::merge(records.collect::<Result<_, _>>()?)?;
            let report_file = OutputFile::create(report.as_deref())?;
            let report = Report::new(record);
            return publish_report(&report, report_file).map(|()| report.passed);
        }
        BenchCommand::Plot(command) => {
            let (svg, output) = match command {
                PlotCommand::Timeline { report, output } => (plot::plot_timeline(report)?, output),
                PlotCommand::Trends { report, output } => (plot::plot_trends(report)?, output),
                PlotCommand::Load { reports, output } => (plot::plot_load(reports)?, output),
            };
            OutputFile::create(Some(output))?.write(|| svg.into())?;
        }
        BenchCommand::ExecNode(options) => match execute_node(options)? {},
        BenchCommand::ServeCeiling { address } => {
            bare_socket::serve_forever(address)
                .map_err(BenchError::for_system(format!("serve on {address}")))?;
        }
        BenchCommand::MeasureCeiling { addresses, connections, depth, duration_s } => {
            let load = bare_socket::Load {
                connection_count: (*connections).into(),
                depth: (*depth).into(),
                duration_s: *duration_s,
            };
            let result = bare_socket::measure_remote(addresses, load);
            let result = result.map_err(BenchError::for_system("measure the ceiling"))?;
            print_text(serde_json::to_string(&result).expect("the result is serializable") + "\n")?;
        }
    }
    Ok(true)
}

fn read_workload(path: &Path) -> Result<Workload, BenchError> {
    let text = fs::read_to_string(path)
        .map_err(BenchError::for_system(format!("read {}", path.display())))?;
    text.parse().map_err(|cause| BenchError::Workload { path: path.to_owned(), cause })
}

/// An optional output. It is created before the run, so that a wrong path costs no run, and a
/// failed run does not leave the output of an earlier one.
struct OutputFile(Option<(File, PathBuf)>);

impl OutputFile {
    fn create(path: Option<&Path>) -> Result<Self, BenchError> {
        let Some(path) = path else { return Ok(Self(None)) };
        let file = File::create(path)
            .map_err(BenchError::for_system(format!("create {}", path.display())))?;
        Ok(Self(Some((file, path.to_owned()))))
    }

    fn write(self, create_content: impl FnOnce() -> Vec<u8>) -> Result<(), BenchError> {
        let Some((mut file, path)) = self.0 else { return Ok(()) };
        file.write_all(&create_content())
            .map_err(BenchError::for_system(format!("write {}", path.display())))
    }
}

fn publish_report(report: &(impl Display + Serialize), file: OutputFile) -> Result<(), BenchError> {
    file.write(|| serde_json::to_vec_pretty(report).expect("a report is serializable"))?;
    print_text(format_args!("\n{report}"))
}

fn print_text(text: impl Display) -> Result<(), BenchError> {
    write!(io::stdout(), "{text}").map_err(BenchError::for_system("write to standard output"))
}

/// Returns the runtime that waits for the signals.
fn cancel_on_signal(stop: CancellationToken) -> io::Result<tokio::runtime::Runtime> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_io().build()?;
    let _context = runtime.enter();
    let mut signals = Signals::new([Signal::INT.as_raw(), Signal::TERM.as_raw()])?;
    runtime.spawn(async move { signals.next().await.inspect(|_| stop.cancel()) });
    Ok(runtime)
}
