//! The options for limits, `pagestore cluster defaults` and `pagestore db usage`.

use anyhow::Result;
use pagestore_client::{Client, DatabaseLimits, DefaultsUpdate, LimitsUpdate, UsageList};
use pagestore_http_api::models::Defaults;

use super::{arguments::RetentionArgument, diagnosis::format_retention};
use crate::{
    connection::ConnectionOptions,
    output::{Output, format_bytes, format_table},
    values::parse_size,
};

#[derive(clap::Args)]
pub struct LimitArguments {
    /// The limit for the page count times the page size, such as 10GiB. `none` clears it
    #[arg(long, alias = "max-size-bytes", value_name = "SIZE", value_parser = parse_size_limit)]
    max_size: Option<Limit>,
    /// The limit for the pages that are read per second. `none` clears it
    #[arg(long, value_name = "COUNT", value_parser = parse_count_limit)]
    max_reads_per_s: Option<Limit>,
    /// The limit for the records that are committed per second, such as 5MB. `none` clears it
    #[arg(long, value_name = "SIZE", value_parser = parse_size_limit)]
    max_ingest_bytes_per_s: Option<Limit>,
    /// How many other servers can answer reads while there is traffic, from 0 to 4. `none` selects the default
    #[arg(long, value_name = "COUNT", value_parser = parse_count_limit)]
    follower_count: Option<Limit>,
}

#[derive(Clone, Copy)]
struct Limit(Option<u64>);

fn parse_size_limit(text: &str) -> Result<Limit> {
    Ok(Limit(if text == "none" { None } else { Some(parse_size(text)?.0) }))
}

fn parse_count_limit(text: &str) -> Result<Limit> {
    Ok(Limit(if text == "none" { None } else { Some(text.parse()?) }))
}

impl LimitArguments {
    pub fn to_update(&self) -> LimitsUpdate {
        LimitsUpdate {
            max_size_bytes: self.max_size.map(|limit| limit.0),
            max_reads_per_s: self.max_reads_per_s.map(|limit| limit.0),
            max_ingest_bytes_per_s: self.max_ingest_bytes_per_s.map(|limit| limit.0),
            follower_count: self.follower_count.map(|count| count.0),
        }
    }
}

pub fn format_limits(limits: DatabaseLimits) -> String {
    let descriptions = [
        limits.max_size_bytes.map(|limit| format!("size {}", format_bytes(limit))),
        limits.max_reads_per_s.map(|limit| format!("reads {limit}/s")),
        limits.max_ingest_bytes_per_s.map(|limit| format!("ingest {}/s", format_bytes(limit))),
    ];
    let descriptions = Vec::from_iter(descriptions.into_iter().flatten());
    if descriptions.is_empty() { "none".to_owned() } else { descriptions.join(", ") }
}

#[derive(clap::Args)]
pub struct DefaultsOptions {
    #[command(flatten)]
    retention: RetentionArgument,
    #[command(flatten)]
    limits: LimitArguments,
    #[command(flatten)]
    pub output: Output,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn update_defaults(options: DefaultsOptions) -> Result<()> {
    let client = options.connection.connect().await?;
    let update = DefaultsUpdate {
        retention_s: options.retention.retention.map(|retention| retention.0),
        retention_condition: None,
        limits: options.limits.to_update(),
    };
    if update != DefaultsUpdate::default() {
        client.update_defaults(update).await?;
    }
    let cluster = client.get_cluster().await?;
    let defaults = cluster.defaults;
    options.output.print(&Defaults::from(cluster), |_| {
        format_table([
            ["retention of new databases".to_owned(), format_retention(defaults.retention_s)],
            ["limits".to_owned(), format_limits(defaults.limits)],
            ["follower count".to_owned(), defaults.limits.get_follower_count().to_string()],
        ])
    })
}

pub async fn list_usage(client: &Client, output: Output) -> Result<()> {
    let list = UsageList { databases: client.list_all_usage().await?, next_cursor: None };
    output.print(&list, |list| {
        let header = ["NAME", "STORED", "PAGES READ", "INGESTED", "ERROR"].map(String::from);
        let rows = list.databases.iter().map(|entry| {
            let [stored, reads, ingested] =
                entry.usage.map_or(["-"; 3].map(String::from), |usage| {
                    let ingested = format_bytes(usage.ingested_bytes);
                    [format_bytes(usage.stored_bytes), usage.read_count.to_string(), ingested]
                });
            [
                entry.name.to_string(),
                stored,
                reads,
                ingested,
                entry.error.clone().unwrap_or_default(),
            ]
        });
        format_table([header].into_iter().chain(rows))
    })
}
