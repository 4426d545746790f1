//! The `fault-runner` command.

use std::{path::PathBuf, process::ExitCode, sync::Arc, time::Duration};

use anyhow::Result;
use clap::Parser;
use pagestore_client::ClientConfig;
use pagestore_fault_runner::{
    Load, LoadConfig, Recorder, Report, RunConfig, check_history, read_history, run_with_faults,
};
use pagestore_protocol::Authenticator;
use tokio_util::sync::CancellationToken;

/// Checks the promises of pagestore on real processes. The exit status is 1 after a violation
#[derive(Parser)]
struct Arguments {
    /// Print the report as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start a cluster on this machine, inject faults under load, and check the history and leaks
    Run(RunConfig),
    /// Run the load against an existing cluster, and check its history
    Load(ExternalConfig),
    /// Check a recorded history
    Check { history_file: PathBuf },
}

#[derive(clap::Args)]
struct ExternalConfig {
    /// The URLs of the controllers, separated by commas
    #[arg(long)]
    controller: String,
    /// The `admin_token_file` of a node. Its first token is used
    #[arg(long)]
    admin_token_file: PathBuf,
    /// The certificate authority of a cluster with TLS
    #[arg(long)]
    ca_file: Option<PathBuf>,
    /// How long the load runs. All faults must have ended by then
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The new file for the history
    #[arg(long)]
    history_file: PathBuf,
    #[command(flatten)]
    load: LoadConfig,
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let report = match arguments.command {
        Command::Run(config) => run_with_faults(&config).await?,
        Command::Load(config) => run_external_load(config).await?,
        Command::Check { history_file } => check_history(&read_history(&history_file)?),
    };
    if arguments.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!("{report}");
    }
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn run_external_load(config: ExternalConfig) -> Result<Report> {
    let token = Authenticator::load(&config.admin_token_file)?.get_admin_token().get_secret();
    let client_config =
        ClientConfig::new(&config.controller, token).with_optional_ca_file(config.ca_file)?;
    let recorder = Arc::new(Recorder::create(&config.history_file)?);
    let load = Load::connect(client_config, recorder.clone()).await?;
    let stop_signal = CancellationToken::new();
    let timer = async {
        tokio::time::sleep(config.duration).await;
        stop_signal.cancel();
        Ok(())
    };
    tokio::try_join!(load.run(&config.load, stop_signal.clone()), timer)?;
    recorder.flush()?;
    Ok(check_history(&read_history(&config.history_file)?))
}
