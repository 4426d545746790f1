//! Runs a range of simulation seeds on several threads.

use std::{
    cell::Cell,
    collections::BTreeMap,
    fmt,
    num::NonZeroUsize,
    process::ExitCode,
    sync::{
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use pagestore_simulation::{Profile, Report, run_seed};
use tracing_subscriber::{EnvFilter, fmt::format::Writer};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// Simulates a pagestore cluster under faults, once per seed, and checks its promises.
#[derive(Parser)]
struct Arguments {
    /// The kind of scenario that a seed generates
    #[arg(long, default_value = "small")]
    profile: Profile,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of seeds that run at once [default: the CPU count]
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    /// Run every seed twice, and fail it if the runs differ
    #[arg(long)]
    check_determinism: bool,
    /// Print the events and logs of one seed; add `store=trace` for object store requests
    #[arg(long, value_name = "FILTER", conflicts_with = "count")]
    #[arg(num_args = 0..=1, default_missing_value = "debug")]
    trace: Option<String>,
}

#[derive(Default)]
struct Summary {
    seed_count: u64,
    failure_count: u64,
    simulated_time: Duration,
    event_counts: BTreeMap<&'static str, u64>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(filter) = &arguments.trace {
        let timer: fn(&mut Writer<'_>) -> fmt::Result = write_simulated_time;
        let subscriber = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter));
        subscriber.with_timer(timer).with_ansi(false).init();
    }
    let start_time = Instant::now();
    let summary = run_seeds(&arguments);
    for (kind, count) in &summary.event_counts {
        println!("{count:>12} {kind}");
    }
    println!(
        "{} seeds, {} failed; {:.0?} simulated in {:.1?}",
        summary.seed_count,
        summary.failure_count,
        summary.simulated_time,
        start_time.elapsed()
    );
    if summary.failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_seeds(arguments: &Arguments) -> Summary {
    let thread_count =
        arguments.threads.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let next_index = AtomicU64::new(0);
    let (sender, reports) = mpsc::sync_channel(thread_count);
    thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, thread_count) {
            let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
            scope.spawn(move || {
                indexes.take_while(|index| *index < arguments.count).try_for_each(|index| {
                    let seed = arguments.seed.wrapping_add(index);
                    sender.send((seed, check_seed(seed, arguments))).ok()
                })
            });
        }
        summarize_reports(reports, arguments.count)
    })
}

fn check_seed(seed: u64, arguments: &Arguments) -> Report {
    let mut report = run_seed(arguments.profile, seed);
    if arguments.check_determinism && report != run_seed(arguments.profile, seed) {
        report.violation = Some("two runs of this seed differ".to_owned());
    }
    report
}

fn summarize_reports(reports: mpsc::Receiver<(u64, Report)>, total_count: u64) -> Summary {
    let (mut summary, mut progress_time) = (Summary::default(), Instant::now());
    for (seed, report) in reports {
        summary.seed_count += 1;
        summary.simulated_time += report.simulated_time;
        for (kind, count) in report.event_counts {
            *summary.event_counts.entry(kind).or_default() += count;
        }
        if let Some(violation) = report.violation {
            summary.failure_count += 1;
            println!("seed {seed} failed: {}", violation.replace('\n', " "));
        }
        if progress_time.elapsed() >= PROGRESS_INTERVAL {
            progress_time = Instant::now();
            eprintln!(
                "{} of {total_count} seeds, {} failed",
                summary.seed_count, summary.failure_count
            );
        }
    }
    summary
}

/// Writes the seconds on the paused clock since the thread's first log line.
fn write_simulated_time(writer: &mut Writer<'_>) -> fmt::Result {
    thread_local! {
        static START_TIME: Cell<Option<tokio::time::Instant>> = const { Cell::new(None) };
    }
    let start_time = START_TIME.get().unwrap_or_else(tokio::time::Instant::now);
    START_TIME.set(Some(start_time));
    write!(writer, "{:8.3}", start_time.elapsed().as_secs_f64())
}
