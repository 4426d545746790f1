//! The `extreme-inputs` command.

use std::{path::PathBuf, process::ExitCode, time::Duration};

use clap::Parser;
use pagestore_extreme_inputs::{Input, run_input};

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
}

#[tokio::main(worker_threads = 2)]
async fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let mut exit_code = ExitCode::SUCCESS;
    for seed in (arguments.first_seed..).take(arguments.seed_count as usize) {
        let input = Input::generate(seed);
        println!("seed {seed}: {input:?}");
        let has_passed = match run_input(
            &arguments.executable,
            &arguments.object_store_dir,
            &input,
            arguments.phase_duration,
        )
        .await
        {
            Ok(report) => {
                println!("  {report}");
                report.is_within_memory_limit() && report.get_max_delay() <= arguments.max_delay
            }
            Err(error) => {
                println!("  {error:#}");
                false
            }
        };
        if !has_passed {
            println!("  FAILED");
            exit_code = ExitCode::FAILURE;
        }
    }
    exit_code
}
