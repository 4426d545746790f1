//! `pagestore db import`, `export`, `restore` and `verify`.

use std::{
    fs::File,
    io::{self, IsTerminal},
    num::NonZeroUsize,
    os::fd::AsFd,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{StreamExt, future::OptionFuture, stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use pagestore_client::{ApiError, Client, DatabaseName, ErrorCode, PageSize};
use pagestore_http_api::models::Version;
use pagestore_transfer::{
    HeldVersion, LoadOutcome, LoadReport, PageFile, PageSource, Progress, TransferError,
    export_to_file, export_to_stream, list_page_files, load_database, verify_pages,
    verify_stored_pages,
};
use rustix::process::Signal;
use serde::Serialize;
use serde_json::json;
use signal_hook_tokio::Signals;

use super::arguments::{DatabaseArgument, SettingsArguments, VersionArguments};
use crate::output::{Output, format_bytes};

#[derive(clap::Subcommand)]
pub enum TransferCommand {
    /// Create a database from a page file, or one from each file of a directory. Repeating the
    /// command resumes it
    #[command(allow_missing_positional = true)]
    Import(ImportArguments),
    /// Write one version of a database to a file
    Export {
        #[command(flatten)]
        source: SourceArguments,
        /// The file to create, or `-` for standard output
        file: PathBuf,
        /// Replace FILE if it exists
        #[arg(long)]
        overwrite: bool,
    },
    /// Create a database from one version of another. Repeating the command resumes it
    Restore {
        #[command(flatten)]
        source: SourceArguments,
        /// The name of the database to create
        new_name: DatabaseName,
        #[command(flatten)]
        settings: SettingsArguments,
    },
    /// Read every page of one version and print its hash
    Verify {
        #[command(flatten)]
        source: SourceArguments,
        /// Fail unless the version equals this file
        file: Option<PathBuf>,
        /// Flush and evict first, so that the server reads from object storage
        #[arg(long)]
        cold: bool,
        /// Omit the hash, whose cost includes the pages that were never written
        #[arg(long)]
        no_hash: bool,
    },
}

#[derive(clap::Args)]
pub struct ImportArguments {
    /// The name of the database, or for a directory a prefix of each name [default: the file name]
    name: Option<DatabaseName>,
    /// A file of concatenated pages, such as an SQLite database, or a directory of them
    path: PathBuf,
    /// A power of two from 512 to 65536 [default: from the SQLite header, otherwise 8192]
    #[arg(long, value_name = "BYTES")]
    page_size: Option<u64>,
    /// How many files of a directory are imported at once
    #[arg(long, value_name = "COUNT", default_value = "8")]
    jobs: NonZeroUsize,
    #[command(flatten)]
    settings: SettingsArguments,
}

#[derive(clap::Args)]
pub struct SourceArguments {
    #[command(flatten)]
    database: DatabaseArgument,
    #[command(flatten)]
    version: VersionArguments,
}

impl SourceArguments {
    /// Runs `operation` with a progress bar while the selected version is held.
    async fn run_with_version<T>(
        &self,
        client: &Client,
        operation: impl AsyncFnOnce(&HeldVersion, Progress<'_>) -> Result<T>,
    ) -> Result<(T, VersionReport)> {
        let info = client.get_published_database(self.database.to_selector()).await?;
        let database = client.open_database_from_info(info);
        let version = HeldVersion::acquire(&database, self.version.to_query())
            .await
            .map_err(convert_error)?;
        let report = VersionReport {
            name: self.database.name.clone(),
            version: version.get_commit().into(),
            byte_count: version.get_byte_count(),
        };
        let bar = create_progress_bar(report.byte_count)?;
        let progress = |byte_count| bar.set_position(byte_count);
        let result = run_until_interrupted(operation(&version, &progress)).await;
        version.release().await;
        Ok((result?, report))
    }
}

#[derive(Serialize)]
struct VersionReport {
    name: DatabaseName,
    #[serde(flatten)]
    version: Version,
    byte_count: u64,
}

impl VersionReport {
    fn format_summary(&self) -> String {
        let Version { lsn, page_count, .. } = self.version;
        let size = format_bytes(self.byte_count);
        format!("{} at LSN {lsn}: {page_count} pages, {size}", self.name)
    }
}

impl TransferCommand {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        match self {
            Self::Import(arguments) if arguments.path.is_dir() => {
                run_until_interrupted(arguments.import_directory(client, output)).await
            }
            Self::Import(arguments) => {
                let name = arguments.name.clone();
                let name = name.map_or_else(|| derive_name("", &arguments.path), Ok)?;
                let bar = create_progress_bar(get_file_size(&arguments.path))?;
                let import = arguments.import_file(client, name, &arguments.path, &bar);
                let report = run_until_interrupted(import).await?;
                drop(bar);
                output.print(&report, format_load_report)
            }
            Self::Export { source, file, .. } if file.as_os_str() == "-" => {
                ensure!(!io::stdout().is_terminal(), "standard output is a terminal; redirect it");
                // `Stdout` would search the pages for line ends.
                let stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?);
                let export = source.run_with_version(client, async |version, progress| {
                    export_to_stream(version, stdout, progress).await.map_err(convert_error)
                });
                export.await.map(drop)
            }
            Self::Export { source, file, overwrite } => {
                let export = source.run_with_version(client, async |version, progress| {
                    export_to_file(version, &file, overwrite, progress).await.map_err(convert_error)
                });
                let ((), report) = export.await?;
                output.print(&report, |report| format!("Exported {}.", report.format_summary()))
            }
            Self::Restore { source, new_name, settings } => {
                let restore = source.run_with_version(client, async |version, progress| {
                    load_database(client, new_name, settings.to_options(), version, progress)
                        .await
                        .map_err(convert_error)
                });
                let (report, source) = restore.await?;
                let mut value = json!(report);
                value["source"] = json!(source);
                output.print(&value, |_| {
                    format!("Read {}.\n{}", source.format_summary(), format_load_report(&report))
                })
            }
            Self::Verify { source, file, cold, no_hash } => {
                let verification = source.run_with_version(client, async |version, progress| {
                    let open_file =
                        |path| PageFile::open_for_comparison(path, version.get_page_size());
                    let expected_file =
                        OptionFuture::from(file.as_deref().map(open_file)).await.transpose()?;
                    let expected_file = expected_file.as_ref();
                    match cold {
                        true => {
                            verify_stored_pages(version, expected_file, !no_hash, progress).await
                        }
                        false => verify_pages(version, expected_file, !no_hash, progress).await,
                    }
                    .map_err(convert_error)
                });
                let (hash, report) = verification.await?;
                let mut value = json!(report);
                value["blake3"] = hash.map(|hash| hash.to_string()).into();
                let hash_text = hash.map(|hash| format!(", BLAKE3 {hash}")).unwrap_or_default();
                output
                    .print(&value, |_| format!("Verified {}{hash_text}.", report.format_summary()))
            }
        }
    }
}

impl ImportArguments {
    async fn import_file(
        &self,
        client: &Client,
        name: DatabaseName,
        path: &Path,
        bar: &ProgressBar,
    ) -> Result<LoadReport> {
        let file =
            PageFile::open(path, self.page_size.map(PageSize::try_from).transpose()?).await?;
        let reported_bytes = AtomicU64::new(0);
        let progress = |byte_count| bar.inc(byte_count - reported_bytes.swap(byte_count, Relaxed));
        load_database(client, name, self.settings.to_options(), &file, &progress)
            .await
            .map_err(convert_error)
    }

    /// Imports every file that can be imported, and then fails if any could not.
    async fn import_directory(&self, client: &Client, output: Output) -> Result<()> {
        let paths = list_page_files(&self.path)?;
        ensure!(!paths.is_empty(), "{} has no file to import", self.path.display());
        let prefix = self.name.as_ref().map_or("", DatabaseName::as_str);
        let bar = create_progress_bar(paths.iter().map(|path| get_file_size(path)).sum())?;
        let mut results = stream::iter(&paths)
            .map(async |path| {
                let import = async {
                    self.import_file(client, derive_name(prefix, path)?, path, &bar).await
                };
                (path, import.await)
            })
            .buffer_unordered(self.jobs.get());
        let (mut reports, mut failures) = (Vec::new(), Vec::new());
        while let Some((path, result)) = results.next().await {
            match result {
                Ok(report) => reports.push(report),
                Err(error) => {
                    let is_cluster_failure = error.downcast_ref().is_some_and(is_cluster_failure);
                    let (path, message) = (path.display(), crate::format_error_chain(&error));
                    if is_cluster_failure {
                        return Err(error.context(format!("cannot import {path}")));
                    }
                    if !output.json {
                        bar.suspend(|| eprintln!("error: cannot import {path}: {message}"));
                    }
                    failures.push(json!({"path": path.to_string(), "message": message}));
                }
            }
        }
        bar.finish_and_clear();
        reports.sort_by(|left, right| left.name.cmp(&right.name));
        output.print(&json!({"databases": reports, "failures": failures}), |_| {
            reports.iter().map(format_load_report).collect::<Vec<_>>().join("\n")
        })?;
        ensure!(failures.is_empty(), "{} of {} files failed", failures.len(), paths.len());
        Ok(())
    }
}

/// Returns whether the remaining files of a directory would fail too, each after its own timeout.
fn is_cluster_failure(error: &ApiError) -> bool {
    matches!(error.code, ErrorCode::Unavailable | ErrorCode::PermissionDenied)
}

fn derive_name(prefix: &str, path: &Path) -> Result<DatabaseName> {
    let file_name = path.file_name().unwrap_or_default().display();
    format!("{prefix}{file_name}").parse().context("the file name is not a valid database name")
}

/// Returns 0 on a failure, which the import of the file then reports.
fn get_file_size(path: &Path) -> u64 {
    path.metadata().map_or(0, |metadata| metadata.len())
}

fn format_load_report(report: &LoadReport) -> String {
    let LoadReport { name, id, page_size, page_count, outcome } = report;
    let LoadOutcome::Loaded { lsn, first_page } = *outcome else {
        return format!(
            "{name} (id {id}) was already created from this source; nothing was changed."
        );
    };
    let resumption = match first_page {
        0 => String::new(),
        _ => format!(", resumed at page {first_page}"),
    };
    format!(
        "Created {name} (id {id}): {page_count} pages of {page_size} bytes at LSN {lsn}{resumption}."
    )
}

/// Exposes the causes that `main` reports specially: an error code, or a closed pipe.
fn convert_error(error: TransferError) -> anyhow::Error {
    match error {
        TransferError::Api(error) => error.into(),
        TransferError::Output(error) => anyhow!(error).context("cannot write to standard output"),
        error => error.into(),
    }
}

/// The bar is drawn on standard error if that is a terminal, and is erased when it is dropped.
fn create_progress_bar(byte_count: u64) -> Result<ProgressBar> {
    let template = "{wide_bar} {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left";
    let style = ProgressStyle::with_template(template)?;
    Ok(ProgressBar::new(byte_count).with_style(style).with_finish(ProgressFinish::AndClear))
}

/// Drops `operation` on SIGINT or SIGTERM, which removes its temporary file.
async fn run_until_interrupted<T>(operation: impl Future<Output = Result<T>>) -> Result<T> {
    let mut signals = Signals::new([Signal::INT.as_raw(), Signal::TERM.as_raw()])?;
    tokio::select! {
        result = operation => result,
        number = signals.next() => match number == Some(Signal::INT.as_raw()) {
            true => bail!("interrupted by SIGINT"),
            false => bail!("interrupted by SIGTERM"),
        },
    }
}
