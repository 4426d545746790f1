//! The `extreme-inputs` command.

use std::{path::PathBuf, process::ExitCode, time::Duration};

use clap::Parser;
use pagestore_extreme_inputs::{
    Input, ManyDatabasesInput, ServerLimits, StoreFault, run_input, run_many_databases,
};

/// Checks that no legal input of one client takes a server past its memory limit or delays another
/// database. The exit status is 1 if one does
#[derive(Parser)]
struct Arguments {
    /// A release build of `pagestore`
    #[arg(long, default_value = "target/release/pagestore")]
    executable: PathBuf,
    /// Where to create the temporary directory of the object server
    #[arg(long, default_value = "/dev/shm")]
    object_store_dir: PathBuf,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 60)]
    seed_count: u64,
    /// How long the commits of an input last, and then its requests
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    phase_duration: Duration,
    /// The most by which the other database's reads and commits may exceed their idle median
    #[arg(long, default_value = "20ms", value_parser = humantime::parse_duration)]
    max_delay: Duration,
    /// Sends each input to 32 to 512 databases, on a cold cache, with store latency or an outage
    #[arg(long)]
    many_databases: bool,
    /// The memory limit of the server, in MiB
    #[arg(long, default_value_t = 512, requires = "many_databases")]
    memory_limit_mib: u64,
    /// The directory of an existing cgroup, in which the server runs
    #[arg(long, requires = "many_databases")]
    cgroup_dir: Option<PathBuf>,
    /// The longest time until a read in a flood is answered or refused, beyond the duration of an outage
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration, requires = "many_databases")]
    max_response_time: Duration,
}

/// Returns whether the seed has passed.
async fn check_one_database(arguments: &Arguments, seed: u64) -> anyhow::Result<bool> {
    let Arguments { executable, object_store_dir, phase_duration, .. } = arguments;
    let input = Input::generate(seed);
    println!("seed {seed}: {input:?}");
    let report = run_input(executable, object_store_dir, &input, *phase_duration).await?;
    println!("  {report}");
    Ok(report.is_within_memory_limit() && report.get_max_delay() <= arguments.max_delay)
}

/// Returns whether the seed has passed.
async fn check_many_databases(arguments: &Arguments, seed: u64) -> anyhow::Result<bool> {
    let Arguments { executable, object_store_dir, phase_duration, .. } = arguments;
    let input = ManyDatabasesInput::generate(seed);
    println!("seed {seed}: {input:?}");
    let limits = ServerLimits {
        memory_bytes: arguments.memory_limit_mib << 20,
        cgroup_directory: arguments.cgroup_dir.clone(),
    };
    let report =
        run_many_databases(executable, object_store_dir, &input, &limits, *phase_duration).await?;
    println!("  {report}");
    let outage_duration = *phase_duration * u32::from(input.store_fault == StoreFault::Outage);
    Ok(report.peak_resident_bytes <= limits.memory_bytes
        && report.max_response_time <= arguments.max_response_time + outage_duration
        && report.healthy_refusal_count == 0)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let mut exit_code = ExitCode::SUCCESS;
    for seed in (arguments.first_seed..).take(arguments.seed_count as usize) {
        let result = match arguments.many_databases {
            true => check_many_databases(&arguments, seed).await,
            false => check_one_database(&arguments, seed).await,
        };
        let has_passed = result.inspect_err(|error| println!("  {error:#}")).unwrap_or(false);
        if !has_passed {
            println!("  FAILED");
            exit_code = ExitCode::FAILURE;
        }
    }
    exit_code
}
