//! The arguments that several `pagestore db` commands share.

use std::time::Duration;

use anyhow::{Result, ensure};
use pagestore_client::{
    Client, CreateOptions, Database, DatabaseId, DatabaseName, DatabaseSelector, Lsn, ServerId,
    Timestamp, VersionQuery,
};
use pagestore_http_api::models::parse_time;

#[derive(clap::Args)]
pub struct DatabaseArgument {
    /// The name of the database
    pub name: DatabaseName,
    /// Fail unless the name is still bound to this id
    #[arg(long)]
    pub id: Option<DatabaseId>,
}

impl DatabaseArgument {
    pub fn to_selector(&self) -> DatabaseSelector {
        DatabaseSelector { name: Some(self.name.clone()), id: self.id }
    }

    pub async fn open_database(&self, client: &Client) -> Result<Database> {
        Ok(client.open_database(self.to_selector()).await?)
    }
}

#[derive(clap::Args)]
pub struct VersionArguments {
    /// The version at this LSN [default: the durable LSN]
    #[arg(long)]
    lsn: Option<u64>,
    /// The version at this time: RFC 3339, or relative, such as "10m ago"
    #[arg(long, conflicts_with = "lsn", value_parser = parse_time)]
    time: Option<Timestamp>,
}

impl VersionArguments {
    pub fn to_query(&self) -> Option<VersionQuery> {
        self.lsn.map(Lsn).map(VersionQuery::Lsn).or(self.time.map(VersionQuery::Time))
    }

    pub async fn resolve_lsn(&self, database: &Database) -> Result<Lsn> {
        Ok(match (self.lsn, self.time) {
            (Some(lsn), _) => Lsn(lsn),
            (None, Some(time)) => database.find_version(VersionQuery::Time(time)).await?.lsn,
            (None, None) => database.get_status().await?.durable_lsn,
        })
    }
}

#[derive(clap::Args)]
pub struct SettingsArguments {
    #[command(flatten)]
    retention: RetentionArgument,
    /// The initial owner [default: the controller chooses]
    #[arg(long)]
    server: Option<ServerId>,
    /// Refuse to delete the database until `db update --protected false`
    #[arg(long)]
    protected: bool,
}

impl SettingsArguments {
    pub fn to_options(&self) -> CreateOptions {
        CreateOptions {
            retention_s: self.retention.retention.and_then(|retention| retention.0),
            is_retention_unlimited: matches!(self.retention.retention, Some(Retention(None))),
            server: self.server.clone(),
            is_protected: self.protected,
            ..CreateOptions::default()
        }
    }
}

#[derive(clap::Args)]
pub struct RetentionArgument {
    /// How long past versions stay readable: seconds, a duration such as 7d, or `unlimited`
    #[arg(long, alias = "retention-s", value_name = "DURATION", value_parser = parse_retention)]
    pub retention: Option<Retention>,
}

/// Seconds, or `None` for unlimited.
#[derive(Clone, Copy)]
pub struct Retention(pub Option<u64>);

fn parse_retention(text: &str) -> Result<Retention> {
    Ok(Retention(if text == "unlimited" { None } else { Some(parse_seconds(text)?) }))
}

pub fn parse_seconds(text: &str) -> Result<u64> {
    let duration =
        text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text))?;
    ensure!(duration.subsec_nanos() == 0, "the duration must be a whole number of seconds");
    Ok(duration.as_secs())
}
