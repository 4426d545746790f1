//! The command tree.

mod arguments;
mod backup;
mod cluster;
mod controller;
mod database;
mod deletion;
mod demo;
mod dev;
mod diagnosis;
mod generate;
mod inspect;
mod limits;
mod node;
mod store;
mod token;
mod transfer;
mod versions;
mod volume;

use std::{io, process::ExitCode};

use anyhow::Result;
use clap::{CommandFactory, Parser};
use rustix::{fs::Mode, process::umask};

use crate::{
    connection::ConnectionOptions,
    logging::LogOptions,
    options::{add_option_sources, add_secret_files},
    output::Output,
    values::set_value_parsers,
};

pub const NODE_COMMANDS: [&str; 4] = ["server", "controller", "log-server", "object-server"];

/// A clustered page server that serves any page of a database as of any LSN
#[derive(Parser)]
#[command(name = "pagestore", version)]
pub enum Cli {
    /// Run an object server, a controller and page servers on this machine
    Dev(dev::DevOptions),
    /// Run a page server
    Server(NodeOptions<pagestore_server::ServerConfig>),
    /// Run a controller, which also serves the HTTP API
    Controller(NodeOptions<controller::ControllerArguments>),
    /// Run a log server, which makes commits durable sooner than object storage can
    LogServer(NodeOptions<pagestore_log_server::LogServerConfig>),
    /// Serve a local directory over the S3 API
    ObjectServer(NodeOptions<pagestore_object_server::ObjectServerConfig>),
    /// Create, inspect, move and delete databases
    Db(ClientCommand<database::DatabaseCommand>),
    /// Run PostgreSQL or another program on a file system that a database holds
    Volume(ClientCommand<volume::VolumeCommand>),
    /// Issue, list and revoke tokens for all databases whose names have a prefix
    Token(ClientCommand<token::TokenCommand>),
    /// The child process of `volume run`
    #[command(hide = true)]
    VolumeGuard(volume::GuardArguments),
    /// List, drain, activate and remove page servers
    Node(ClientCommand<node::NodeCommand>),
    /// Finalize an upgrade, or recover from damaged object storage
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Back up a running cluster to another bucket, and verify, restore and delete backups
    Backup(Box<backup::BackupOptions>),
    /// Run a workload, verify its results and check its thresholds
    Bench(pagestore_bench::BenchOptions),
    /// Verify and print a stored object: a manifest, layer, log segment or catalog
    Inspect(inspect::InspectOptions),
    /// Create an admin token or TLS certificates
    #[command(subcommand)]
    Generate(generate::GenerateCommand),
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
}

#[derive(clap::Args)]
pub struct NodeOptions<Config: clap::Args> {
    #[command(flatten)]
    config: Config,
    #[command(flatten)]
    logging: LogOptions,
}

impl<Config: clap::Args> NodeOptions<Config> {
    fn start_logging(self) -> Result<Config> {
        self.logging.install_subscriber().map(|()| self.config)
    }
}

#[derive(clap::Args)]
pub struct ClientCommand<Command: clap::Subcommand> {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: ConnectionOptions,
}

impl Cli {
    /// Returns the derived definition with the options that `options` generates.
    pub fn build_definition() -> clap::Command {
        let command = Self::command().mut_subcommands(|command| {
            if NODE_COMMANDS.contains(&command.get_name()) {
                add_option_sources(command)
            } else if command.get_name() == "backup" {
                backup::relax_options(add_option_sources(command))
            } else if command.get_name() == "cluster" {
                command.mut_subcommands(|command| match command.get_name() {
                    "recover" => cluster::hide_unused_options(add_option_sources(command)),
                    _ => add_secret_files(command),
                })
            } else {
                add_secret_files(command)
            }
        });
        set_value_parsers(command)
    }

    pub fn is_json_requested(&self) -> bool {
        match self {
            Self::Db(ClientCommand { output, .. }) | Self::Node(ClientCommand { output, .. }) => {
                output.json
            }
            Self::Volume(command) => command.output.json,
            Self::Token(command) => command.output.json,
            Self::Cluster(command) => command.is_json_requested(),
            Self::Backup(options) => options.output.json,
            _ => false,
        }
    }

    pub fn run_command(self) -> Result<ExitCode> {
        match self {
            Self::Dev(options) => run_async(dev::run_cluster(options))?,
            Self::Server(options) => {
                // The local cache holds the databases' pages, so other users get no access.
                umask(Mode::RWXG | Mode::RWXO);
                pagestore_server::run(options.start_logging()?)?;
            }
            Self::Controller(options) => controller::run_controller(options.start_logging()?)?,
            Self::LogServer(options) => {
                umask(Mode::RWXG | Mode::RWXO);
                pagestore_log_server::run(options.start_logging()?)?;
            }
            Self::ObjectServer(options) => pagestore_object_server::run(options.start_logging()?)?,
            Self::Db(ClientCommand { command, output, connection }) => {
                let runtime = command.create_runtime()?;
                let result = runtime
                    .block_on(async { command.run(&connection.connect().await?, output).await });
                // An interrupted export may have left a thread blocked on a full pipe.
                runtime.shutdown_background();
                result?;
            }
            Self::Node(ClientCommand { command, output, connection }) => {
                run_async(async { command.run(&connection.connect().await?, output).await })?;
            }
            Self::Volume(ClientCommand { command, output, connection }) => {
                return command.run(&connection, output);
            }
            Self::Token(ClientCommand { command, output, connection }) => {
                run_async(async { command.run(&connection.connect().await?, output).await })?;
            }
            // SAFETY: the parsing of the arguments starts no thread.
            Self::VolumeGuard(arguments) => return unsafe { arguments.run_guard() },
            Self::Cluster(command) => return run_async(command.run()),
            Self::Backup(options) => {
                return tokio::runtime::Runtime::new()?.block_on(options.run_command());
            }
            Self::Bench(options) => {
                let has_passed = pagestore_bench::run(&options)?;
                return Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE });
            }
            Self::Inspect(options) => inspect::inspect_object(options)?,
            Self::Generate(command) => command.run()?,
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(
                    shell,
                    &mut Self::build_definition(),
                    "pagestore",
                    &mut script,
                );
                io::Write::write_all(&mut io::stdout(), &script)?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn run_async<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn definition_is_consistent() {
        Cli::build_definition().debug_assert();
    }
}
