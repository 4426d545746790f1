//! `pagestore db`: administration of databases.

use std::{
    io::{self, IsTerminal, Write},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use pagestore_client::{
    Access, Client, CreateOptions, Database, DatabaseList, DatabaseName, DatabaseUpdate,
    LimitsUpdate, Lsn, PageSize, ServerId, VersionQuery,
};
use pagestore_http_api::models::{
    DatabaseDetails, DatabaseListing, DatabaseSummary, Token, Version,
};
use serde_json::json;
use tokio::runtime::{self, Runtime};

use super::{
    arguments::{
        DatabaseArgument, Retention, RetentionArgument, SettingsArguments, VersionArguments,
        parse_seconds,
    },
    deletion::{DeleteArguments, UndeleteArguments, list_deleted_databases},
    diagnosis::{format_retention, show_database},
    limits::{LimitArguments, format_limits, list_usage},
    transfer::TransferCommand,
    versions::{BranchArguments, LogArguments, RewindArguments},
};
use crate::output::{
    Confirmation, Output, ask_for_confirmation, format_table, format_variant, print_line,
};

/// The threads that encode and receive pages during a transfer.
const TRANSFER_THREAD_COUNT: usize = 4;

#[derive(clap::Subcommand)]
pub enum DatabaseCommand {
    /// Create a database. Repeating the command returns the same database
    Create(CreateArguments),
    /// List all databases
    List {
        /// Include unfinished imports and restores
        #[arg(long)]
        all: bool,
        /// List the databases that can be undeleted instead
        #[arg(long, conflicts_with = "all")]
        deleted: bool,
    },
    /// List the stored bytes, the pages read and the ingested bytes of all databases
    Usage,
    /// Show a database with its lag, layers, last error and gate holders
    Show(DatabaseArgument),
    /// Change the retention, the limits, the deletion protection or the pin of a database
    Update(UpdateArguments),
    /// Move a database to another server
    Move {
        #[command(flatten)]
        database: DatabaseArgument,
        /// The destination
        #[arg(value_name = "SERVER", required_unless_present = "server")]
        destination: Option<ServerId>,
        /// The destination, as a flag
        #[arg(long, conflicts_with = "destination")]
        server: Option<ServerId>,
    },
    /// Change the name of a database. Its id and its tokens stay valid
    Rename {
        #[command(flatten)]
        database: DatabaseArgument,
        /// A name that no database has
        new_name: DatabaseName,
    },
    /// Create a copy-on-write branch from the latest or an earlier version
    Branch(BranchArguments),
    /// Restore an earlier version in place, as a new commit
    Rewind(RewindArguments),
    /// List commits with their LSN, their time and the size of the database, newest first
    Log(LogArguments),
    /// Delete a database. It can be undeleted during the cluster's grace period
    Delete(DeleteArguments),
    /// Restore a deleted database with all its history, under a new id
    Undelete(UndeleteArguments),
    /// Write one page to standard output; a terminal gets a hexadecimal dump
    Read {
        #[command(flatten)]
        database: DatabaseArgument,
        /// The page number, counted from 0
        page: u64,
        #[command(flatten)]
        version: VersionArguments,
    },
    #[command(flatten)]
    Transfer(TransferCommand),
    /// Show the last commit at or before an LSN or a time
    Version {
        #[command(flatten)]
        database: DatabaseArgument,
        #[command(flatten)]
        version: VersionArguments,
    },
    /// Issue an expiring token for one database
    Token {
        #[command(flatten)]
        database: DatabaseArgument,
        /// Allow commits as well as reads
        #[arg(long)]
        write: bool,
        /// The lifetime of the token
        #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_seconds)]
        ttl: u64,
        /// Give no access to versions before the current one
        #[arg(long)]
        exclude_history: bool,
    },
    /// Revoke every token that has been issued for a database, also on open connections
    RevokeTokens(DatabaseArgument),
    /// Write the in-memory layers to layer files
    Flush(DatabaseArgument),
    /// Compact the layer files and collect expired history
    Compact(DatabaseArgument),
    /// Drop the local copies of the layer files
    Evict(DatabaseArgument),
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// 1 to 128 ASCII letters, digits, `.`, `_` and `-`, starting with a letter or digit
    name: DatabaseName,
    /// A power of two from 512 to 65536 [default: 8192]
    #[arg(long, value_name = "BYTES")]
    page_size: Option<u64>,
    #[command(flatten)]
    settings: SettingsArguments,
}

#[derive(clap::Args)]
pub struct UpdateArguments {
    #[command(flatten)]
    database: DatabaseArgument,
    #[command(flatten)]
    retention: RetentionArgument,
    #[command(flatten)]
    limits: LimitArguments,
    /// Whether deletion is refused
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    protected: Option<bool>,
    /// Whether rebalancing leaves the database on its server
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    pinned: Option<bool>,
    #[command(flatten)]
    confirmation: Confirmation,
}

impl DatabaseCommand {
    pub fn create_runtime(&self) -> io::Result<Runtime> {
        let mut builder = match self {
            Self::Transfer(_) => runtime::Builder::new_multi_thread(),
            _ => runtime::Builder::new_current_thread(),
        };
        builder.worker_threads(TRANSFER_THREAD_COUNT).enable_all().build()
    }

    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let report_success = |action: &str, database: &DatabaseArgument| {
            output.print(&json!({}), |_| format!("{action} {}.", database.name))
        };
        match self {
            Self::Create(arguments) => create_database(client, arguments, output).await,
            Self::Transfer(command) => command.run(client, output).await,
            Self::List { deleted: true, .. } => list_deleted_databases(client, output).await,
            Self::List { all, .. } => {
                let databases = client.list_all_databases(all).await?;
                output.print(
                    &DatabaseList { databases, ..DatabaseList::default() }.into(),
                    format_databases,
                )
            }
            Self::Usage => list_usage(client, output).await,
            Self::Show(database) => show_database(client, &database, output).await,
            Self::Update(arguments) => update_database(client, arguments, output).await,
            Self::Move { database, destination, server } => {
                let Some(server) = destination.or(server) else { bail!("SERVER is required") };
                let info = client.move_database(database.to_selector(), server).await?;
                output.print(&DatabaseSummary::from(info), format_placement)
            }
            Self::Rename { database, new_name } => {
                let info = client.rename_database(database.to_selector(), new_name).await?;
                output.print(&DatabaseSummary::from(info), |summary| {
                    format!("Renamed {} to {}.", database.name, summary.name)
                })
            }
            Self::Branch(arguments) => arguments.run(client, output).await,
            Self::Log(arguments) => arguments.run(client, output).await,
            Self::Rewind(arguments) => arguments.run(client, output).await,
            Self::Delete(arguments) => arguments.run(client, output).await,
            Self::Undelete(arguments) => arguments.run(client, output).await,
            Self::Read { database, page, version } => {
                let database = database.open_database(client).await?;
                let lsn = version.resolve_lsn(&database).await?;
                print_page(page, lsn, &database.read_page(page, lsn).await?, output)
            }
            Self::Version { database, version } => {
                let database = database.open_database(client).await?;
                let query = VersionQuery::Lsn(version.resolve_lsn(&database).await?);
                output.print(&database.find_version(query).await?.into(), |version: &Version| {
                    format!(
                        "LSN {} at {}, page count {}",
                        version.lsn, version.time, version.page_count
                    )
                })
            }
            Self::Token { database, write, ttl, exclude_history } => {
                let access = if write { Access::Write } else { Access::Read };
                let (database, ttl) = (database.to_selector(), Duration::from_secs(ttl));
                let token = match exclude_history {
                    true => client.issue_token_without_history(database, access, ttl).await?,
                    false => client.issue_token(database, access, ttl).await?,
                };
                output.print(&Token::from(token), |token| token.token.expose().to_owned())
            }
            Self::RevokeTokens(database) => {
                client.revoke_tokens(database.to_selector()).await?;
                report_success("Revoked the tokens of", &database)
            }
            Self::Flush(database) => {
                database.open_database(client).await?.flush().await?;
                report_success("Flushed", &database)
            }
            Self::Compact(database) => {
                database.open_database(client).await?.compact().await?;
                report_success("Compacted", &database)
            }
            Self::Evict(database) => {
                database.open_database(client).await?.evict().await?;
                report_success("Evicted", &database)
            }
        }
    }
}

async fn create_database(
    client: &Client,
    arguments: CreateArguments,
    output: Output,
) -> Result<()> {
    let options = CreateOptions {
        page_size: arguments.page_size.map(PageSize::try_from).transpose()?,
        ..arguments.settings.to_options()
    };
    let details = DatabaseDetails::create_database(client, arguments.name, options).await?;
    output.print(&details, |details| format_placement(&details.summary))
}

async fn update_database(
    client: &Client,
    arguments: UpdateArguments,
    output: Output,
) -> Result<()> {
    let update = DatabaseUpdate {
        is_protected: arguments.protected,
        is_pinned: arguments.pinned,
        ..DatabaseUpdate::default()
    };
    let retention = arguments.retention.retention;
    let limits = Some(arguments.limits.to_update()).filter(|it| *it != LimitsUpdate::default());
    ensure!(
        retention.is_some() || limits.is_some() || update != DatabaseUpdate::default(),
        "nothing to update; give --retention, --protected, --pinned or a limit"
    );
    // Unlike a lookup it needs no server, so the protection of an unavailable database can be removed.
    let dry_run = DatabaseUpdate { is_dry_run: true, ..DatabaseUpdate::default() };
    let info = client.update_database(arguments.database.to_selector(), dry_run).await?;
    let database = client.open_database_from_info(info);
    if let Some(Retention(retention_s)) = retention
        && arguments.confirmation.is_required()
    {
        confirm_retention(&database, &arguments.database.name, retention_s).await?;
    }
    let limits_text = match limits {
        Some(limits) => {
            format!("\nLimits in force: {}.", format_limits(database.update_limits(limits).await?))
        }
        None => String::new(),
    };
    let info = client.update_database(database.get_id(), update).await?;
    if let Some(Retention(retention_s)) = retention {
        database.set_retention(retention_s).await?;
    }
    output.print(&DatabaseDetails::fetch(client, info).await?, |details| {
        let DatabaseSummary { name, is_protected, is_pinned, .. } = &details.summary;
        let retention = format_retention(details.retention_s);
        format!("{name}: retention {retention}, protected {is_protected}, pinned {is_pinned}.{limits_text}")
    })
}

async fn confirm_retention(
    database: &Database,
    name: &DatabaseName,
    retention_s: Option<u64>,
) -> Result<()> {
    let current_retention_s = database.get_status().await?.retention_s;
    if retention_s.unwrap_or(u64::MAX) >= current_retention_s.unwrap_or(u64::MAX) {
        return Ok(());
    }
    let warning = format!(
        "This shortens the retention of {name} from {} to {}. Older versions are deleted permanently.",
        format_retention(current_retention_s),
        format_retention(retention_s)
    );
    ask_for_confirmation(&warning, name.as_str())
}

fn print_page(page: u64, lsn: Lsn, content: &[u8], output: Output) -> Result<()> {
    if output.json {
        return print_line(
            json!({"page": page, "lsn": lsn, "data": BASE64_STANDARD.encode(content)}),
        );
    }
    if io::stdout().is_terminal() {
        return print_line(pretty_hex::pretty_hex(&content));
    }
    let mut stdout = io::stdout();
    Ok(stdout.write_all(content).and_then(|()| stdout.flush())?)
}

fn format_placement(summary: &DatabaseSummary) -> String {
    format!("{} (id {}) is on {}.", summary.name, summary.id, summary.server)
}

fn format_databases(listing: &DatabaseListing) -> String {
    let header = ["NAME", "ID", "STATE", "SERVER", "PAGE SIZE"];
    let rows = listing.databases.iter().map(|database| {
        [
            database.name.to_string(),
            database.id.to_string(),
            format_variant(&database.state),
            database.server.to_string(),
            database.page_size.to_string(),
        ]
    });
    format_table([header.map(String::from)].into_iter().chain(rows))
}
