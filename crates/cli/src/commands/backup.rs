//! `pagestore backup`: backups of a running cluster in another bucket.

use std::{
    num::{NonZeroU16, NonZeroUsize},
    pin::pin,
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use pagestore_backup::{
    BackupBucketConfig, BackupId, BackupInfo, BackupReport, BackupStore, Cluster, DeletionReport,
    DeletionScope, Job, Progress, RestoreOptions,
};
use pagestore_bucket::{Bucket, BucketConfig};
use pagestore_types::DatabaseName;

use crate::{
    connection::ConnectionOptions,
    output::{
        Confirmation, Output, ask_for_confirmation, format_bytes, format_table, format_variant,
    },
};

const BAR_INTERVAL: Duration = Duration::from_millis(100);
/// Without a terminal, progress is printed as lines.
const LINE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct BackupOptions {
    #[command(subcommand)]
    command: BackupCommand,
    /// How many databases and files are transferred at once. Each needs 8 MiB of buffers
    #[arg(long, value_name = "COUNT", default_value_t = Job::DEFAULT_CONCURRENCY)]
    jobs: NonZeroU16,
    #[command(flatten)]
    pub output: Output,
    #[command(flatten)]
    connection: ConnectionOptions,
    #[command(flatten)]
    cluster_bucket: BucketConfig,
    #[command(flatten)]
    backup_bucket: BackupBucketConfig,
}

#[derive(clap::Subcommand)]
enum BackupCommand {
    /// Back up all databases. Repeating an interrupted command resumes it
    Create {
        /// Copy every layer, and not only those that the previous backup lacks
        #[arg(long)]
        full: bool,
    },
    /// List the backups, or the databases of one with their LSNs
    List {
        /// A backup id, or `latest`
        backup: Option<BackupId>,
    },
    /// Read a backup and verify every block
    Verify {
        /// A backup id, or `latest`
        #[arg(default_value = "latest")]
        backup: BackupId,
        /// Verify only this database
        #[arg(long, value_name = "NAME")]
        database: Option<DatabaseName>,
    },
    /// Restore databases into a running cluster. Repeating an interrupted command resumes it
    Restore {
        /// A backup id, or `latest`
        backup: BackupId,
        /// Restore only this database
        #[arg(long, value_name = "NAME")]
        database: Option<DatabaseName>,
        /// Restore that database under another name
        #[arg(long, value_name = "NAME", requires = "database")]
        new_name: Option<DatabaseName>,
        /// Set an unlimited retention, so that the history in an old backup does not expire at once
        #[arg(long)]
        keep_history: bool,
    },
    /// Delete one backup or all old ones. The others stay whole
    Delete {
        /// A backup id
        #[arg(required_unless_present = "keep")]
        backup: Option<BackupId>,
        /// Delete every backup whose cluster has COUNT newer complete ones
        #[arg(long, value_name = "COUNT", conflicts_with = "backup")]
        keep: Option<NonZeroUsize>,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

/// Allows the shared options after a subcommand too, and requires none, since not all need a cluster.
pub fn relax_options(command: clap::Command) -> clap::Command {
    command.mut_args(|option| option.required(false).global(true))
}

impl BackupOptions {
    pub async fn run_command(&self) -> Result<ExitCode> {
        let (store, job) = (self.open_store()?, Job::new(self.jobs));
        match &self.command {
            BackupCommand::Create { full } => {
                let cluster = self.open_cluster().await?;
                self.run_job("Backed up", &job, store.create_backup(&cluster, *full, &job)).await
            }
            BackupCommand::Verify { backup, database } => {
                self.run_job("Verified", &job, store.verify_backup(backup, database.as_ref(), &job))
                    .await
            }
            BackupCommand::Restore { backup, database, new_name, keep_history } => {
                let options = RestoreOptions {
                    database: database.clone(),
                    new_name: new_name.clone(),
                    keeps_history: *keep_history,
                };
                let cluster = self.open_cluster().await?;
                self.run_job(
                    "Restored",
                    &job,
                    store.restore_backup(backup, &cluster, &options, &job),
                )
                .await
            }
            BackupCommand::List { backup } => {
                match backup {
                    Some(id) => {
                        self.output.print(&store.describe_backup(id).await?, format_databases)?
                    }
                    None => self
                        .output
                        .print(&store.list_backups().await?, |list| format_backups(list))?,
                }
                Ok(ExitCode::SUCCESS)
            }
            BackupCommand::Delete { backup, keep, confirmation } => {
                let scope = (backup.clone().map(DeletionScope::Backup))
                    .or(keep.map(DeletionScope::AllButNewest))
                    .context("BACKUP or --keep is required")?;
                if confirmation.is_required() {
                    ask_for_confirmation("A deleted backup cannot be recovered.", "delete")?;
                }
                let report = store.delete_backups(&scope).await?;
                self.output.print(&report, format_deletion)?;
                Ok(if report.damaged_ids.is_empty() {
                    ExitCode::SUCCESS
                } else {
                    ExitCode::FAILURE
                })
            }
        }
    }

    fn open_store(&self) -> Result<BackupStore> {
        let config = match self.backup_bucket.clone().into_bucket_config() {
            Some(config) => config,
            None => {
                let mut config = self
                    .connection
                    .find_local_bucket()?
                    .context("--backup-s3-endpoint is required")?;
                config.s3_endpoints.truncate(1);
                BucketConfig { s3_bucket: self.backup_bucket.backup_s3_bucket.clone(), ..config }
            }
        };
        Ok(BackupStore::new(Bucket::connect(&config).context("a backup-s3 option is invalid")?))
    }

    async fn open_cluster(&self) -> Result<Cluster> {
        let config = match self.cluster_bucket.s3_endpoints.is_empty() {
            true => self
                .connection
                .find_local_bucket()?
                .context("--s3-endpoints is required, with the values of the cluster's nodes")?,
            false => self.cluster_bucket.clone(),
        };
        Ok(Cluster { client: self.connection.connect().await?, bucket: Bucket::connect(&config)? })
    }

    /// Shows the progress of `operation` and then its report. Any failed database fails the command.
    async fn run_job(
        &self,
        action: &str,
        job: &Job,
        operation: impl Future<Output = Result<BackupReport, pagestore_types::ApiError>>,
    ) -> Result<ExitCode> {
        let style = ProgressStyle::with_template("{wide_bar} {msg}")?;
        let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
        let (mut operation, interval) =
            (pin!(operation), if bar.is_hidden() { LINE_INTERVAL } else { BAR_INTERVAL });
        let report = loop {
            if let Ok(result) = tokio::time::timeout(interval, &mut operation).await {
                break result?;
            }
            let progress = job.get_progress();
            if bar.is_hidden() && !self.output.json {
                eprintln!("{}", format_progress(progress));
            }
            bar.set_length(progress.database_count as u64);
            bar.set_position(progress.finished_database_count as u64);
            bar.set_message(format_progress(progress));
        };
        drop(bar);
        self.output.print(&report, |report| format_summary(action, report))?;
        Ok(if report.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn format_progress(progress: Progress) -> String {
    let Progress { database_count, finished_database_count, transferred_bytes, reused_bytes } =
        progress;
    let [transferred, reused] = [transferred_bytes, reused_bytes].map(format_bytes);
    format!(
        "{finished_database_count}/{database_count} databases, {transferred} read, {reused} reused"
    )
}

fn format_summary(action: &str, report: &BackupReport) -> String {
    let unchanged_names = &report.already_restored_names;
    let mut databases = Vec::from_iter(&report.databases);
    databases.retain(|database| unchanged_names.binary_search(&database.name).is_err());
    let databases = match &databases[..] {
        [database] => format!("{} at LSN {}", database.name, database.lsn),
        databases => format!("{} databases", databases.len()),
    };
    let [transferred, reused] = [report.transferred_bytes, report.reused_bytes].map(format_bytes);
    let (id, failures) = (&report.backup.id, format_failures(report));
    let unchanged = String::from_iter(unchanged_names.iter().map(|name| {
        format!("\n{name} was already restored, and may have changed since; nothing was changed.")
    }));
    format!(
        "{action} {databases} (backup {id}): {transferred} read, {reused} reused.{unchanged}{failures}"
    )
}

fn format_deletion(report: &DeletionReport) -> String {
    let deletions = report.deleted_ids.iter().map(|id| format!("Deleted backup {id}.\n"));
    let failures = report.damaged_ids.iter().map(|id| {
        format!(
            "\nFAILED {id}: its index is damaged, so its cluster's objects stay until it is deleted"
        )
    });
    let summary = format!("Freed {}.", format_bytes(report.freed_bytes));
    deletions.chain([summary]).chain(failures).collect()
}

fn format_failures(report: &BackupReport) -> String {
    report
        .failures
        .iter()
        .map(|failure| format!("\nFAILED {}: {}", failure.name, failure.message))
        .collect()
}

fn format_backups(backups: &[BackupInfo]) -> String {
    let header = ["ID", "STATE", "START TIME", "DATABASES", "SIZE", "CLUSTER"];
    let rows = backups.iter().map(|backup| {
        [
            backup.id.to_string(),
            format_variant(&backup.state),
            backup.start_time.clone(),
            backup.database_count.to_string(),
            format_bytes(backup.stored_bytes),
            backup.cluster_id.to_string(),
        ]
    });
    format_table([header.map(String::from)].into_iter().chain(rows))
}

fn format_databases(report: &BackupReport) -> String {
    let header = ["NAME", "ID", "LSN", "OLDEST LSN", "SIZE"];
    let rows = report.databases.iter().map(|database| {
        [
            database.name.to_string(),
            database.id.to_string(),
            database.lsn.to_string(),
            database.oldest_lsn.to_string(),
            format_bytes(database.stored_bytes),
        ]
    });
    format_table([header.map(String::from)].into_iter().chain(rows)) + &format_failures(report)
}
