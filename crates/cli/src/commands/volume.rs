//! `pagestore volume`: file systems for unmodified database engines.

use std::{
    ffi::OsString,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{self, Command, ExitCode},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::ArgMatches;
use pagestore_client::{Client, DatabaseName};
use pagestore_http_api::models::DatabaseDetails;
use pagestore_volume::{RunOptions, VolumeError, VolumeOptions};

use super::arguments::{DatabaseArgument, SettingsArguments, VersionArguments};
use crate::{
    connection::ConnectionOptions, logging::LogOptions, options::read_secret_file, output::Output,
};

/// The threads that send commits and receive pages. More of them mainly wake each other.
const IO_THREAD_COUNT: usize = 2;
const TOKEN_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub enum VolumeCommand {
    /// Create a database that holds an empty file system. Its default retention is that of the
    /// cluster, or else 1 day
    Create {
        /// 1 to 128 ASCII letters, digits, `.`, `_` and `-`, starting with a letter or digit
        name: DatabaseName,
        #[command(flatten)]
        settings: SettingsArguments,
    },
    /// Mount a volume, run a command, and unmount. This fences the instance that used the volume
    /// before, unless --lsn or --time selects a past version, whose changes are discarded
    Run(RunArguments),
}

#[derive(clap::Args)]
pub struct RunArguments {
    #[command(flatten)]
    database: DatabaseArgument,
    /// An empty directory, which is created if necessary
    mount_point: PathBuf,
    /// The program and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
    #[command(flatten)]
    version: VersionArguments,
    /// The name or id of the user who runs the command and owns the root directory
    #[arg(long)]
    user: Option<String>,
    /// A file or directory outside the mount that the command of a copy (a branch, past version,
    /// import or restored backup) may change. It is repeatable, and `/` allows all
    #[arg(long, value_name = "PATH")]
    allow_write: Vec<PathBuf>,
    /// The memory for cached pages, in addition to the kernel's page cache
    #[arg(long, value_name = "SIZE", default_value = "512MiB")]
    cache_size: ByteSize,
    /// Do not trace the command, so that a debugger can. Each change then waits until it is durable,
    /// and a process that has just started can survive a SIGKILL of both pagestore processes
    #[arg(long)]
    no_trace: bool,
    #[command(flatten)]
    token_file: TokenFile,
    #[command(flatten)]
    logging: LogOptions,
}

#[derive(clap::Args)]
pub struct GuardArguments {
    supervisor_id: u32,
    #[arg(long)]
    user: Option<String>,
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

impl GuardArguments {
    /// # Safety
    ///
    /// The process must have no other thread.
    pub unsafe fn run_guard(self) -> Result<ExitCode> {
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]);
        let user = self.user.as_deref();
        // SAFETY: the caller gives the same guarantee.
        Ok(unsafe { pagestore_volume::run_guard(self.supervisor_id, user, command) }?.into())
    }
}

/// The value of the `--token-file` option, which `options` generates.
struct TokenFile(Option<PathBuf>);

impl clap::FromArgMatches for TokenFile {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Self(matches.try_get_one("token-file").ok().flatten().cloned()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|value| *self = value)
    }
}

impl clap::Args for TokenFile {
    fn augment_args(command: clap::Command) -> clap::Command {
        command
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        command
    }
}

impl VolumeCommand {
    pub fn run(self, connection: &ConnectionOptions, output: Output) -> Result<ExitCode> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(IO_THREAD_COUNT).enable_all().build()?.block_on(async {
            let client = connection.connect().await?;
            match self {
                Self::Create { name, settings } => {
                    let options = settings.to_options();
                    let info = pagestore_volume::create_volume(&client, name.clone(), options)
                        .await
                        .map_err(convert_error)
                        .with_context(|| format!("cannot create volume {name}"))?;
                    let details = DatabaseDetails::fetch(&client, info).await?;
                    output.print(&details, |_| format!("Volume {name} is ready."))?;
                    Ok(ExitCode::SUCCESS)
                }
                Self::Run(arguments) => run_command(&client, arguments).await,
            }
        })
    }
}

async fn run_command(client: &Client, mut arguments: RunArguments) -> Result<ExitCode> {
    // The library warns about each optional request that a file system omits.
    arguments.logging.add_default_directive("fuser=error");
    arguments.logging.install_subscriber()?;
    let database = arguments.database.open_database(client).await?;
    let mut guard = Command::new("/proc/self/exe");
    guard.arg0("pagestore").arg("volume-guard").arg(process::id().to_string());
    guard.args(arguments.user.iter().map(|user| format!("--user={user}")));
    guard.arg("--").args(arguments.command);
    let options = RunOptions {
        volume: VolumeOptions {
            version: arguments.version.to_query(),
            cache_size_bytes: arguments.cache_size.as_u64(),
            // A pipe can be read only once.
            is_token_renewable: arguments.token_file.0.as_ref().is_some_and(|path| path.is_file()),
        },
        mount_point: arguments.mount_point,
        user: arguments.user,
        writable_paths: arguments.allow_write,
        guard,
        is_traced: !arguments.no_trace,
    };
    if let Some(path) = arguments.token_file.0.filter(|_| options.volume.is_token_renewable) {
        let client = client.clone();
        thread::Builder::new().spawn(move || reload_token(&client, &path))?;
    }
    let exit_code = pagestore_volume::run_command(&database, options).await.map_err(convert_error);
    Ok(exit_code.with_context(|| format!("volume {}", arguments.database.name))?.into())
}

fn reload_token(client: &Client, path: &Path) {
    let mut current_token = String::new();
    loop {
        thread::sleep(TOKEN_POLL_INTERVAL);
        // While the file is being replaced, the current token stays in use.
        if let Ok(token) = read_secret_file(path, true)
            && token != current_token
        {
            client.set_token(token.clone().into());
            current_token = token;
        }
    }
}

/// Exposes the code of a cluster's error to `--json`.
fn convert_error(error: VolumeError) -> anyhow::Error {
    match error {
        VolumeError::Api(error) => error.into(),
        error => error.into(),
    }
}
