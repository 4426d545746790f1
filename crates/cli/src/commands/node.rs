//! `pagestore node`: administration of page servers and log servers.

use anyhow::{Result, ensure};
use pagestore_client::{Client, LogServerInfo, ReplicationInfo};
use pagestore_http_api::models::{Server, ServerListing};
use pagestore_types::{ErrorCode, ServerId};
use serde::Serialize;
use serde_json::json;

use crate::output::{Output, format_bytes, format_table, format_variant};

#[derive(clap::Subcommand)]
pub enum NodeCommand {
    /// List the servers and log servers with their state and load
    List,
    /// Move all databases off a server, or all logs off a log server, and place none on it until it is activated
    Drain { server: ServerId },
    /// Let a drained server receive databases again, or a drained log server logs
    Activate { server: ServerId },
    /// Forget a server that is down and has no database, or a log server that is down
    Remove { server: ServerId },
    /// Pause or resume automatic rebalancing
    Rebalance { action: RebalanceAction },
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum RebalanceAction {
    Pause,
    Resume,
}

#[derive(Serialize)]
struct NodeListing {
    #[serde(flatten)]
    servers: ServerListing,
    #[serde(flatten)]
    replication: ReplicationInfo,
}

impl NodeCommand {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        match self {
            Self::List => {
                let cluster = client.get_cluster().await?;
                let (servers, replication) = (cluster.servers.into(), cluster.replication);
                output.print(&NodeListing { servers, replication }, |listing| {
                    format_servers(&listing.servers) + &format_replication(&listing.replication)
                })
            }
            Self::Drain { server } if is_log_server(client, &server, true).await? => {
                let info = client.drain_log_server(server).await?;
                ensure!(
                    !info.has_unerased_commits,
                    "{} is drained and can be stopped, but its disk still has commits: {}; erase or \
                     destroy that disk",
                    info.member.id,
                    info.failure.as_deref().unwrap_or_default()
                );
                output.print(&info, format_log_server_state)
            }
            Self::Activate { server } if is_log_server(client, &server, true).await? => {
                output.print(&client.activate_log_server(server).await?, format_log_server_state)
            }
            Self::Remove { server } if is_log_server(client, &server, false).await? => {
                client.remove_log_server(server.clone()).await?;
                output.print(&json!({}), |_| format!("Removed {server}."))
            }
            Self::Drain { server } => {
                output.print(&client.drain_server(server).await?.into(), format_finished_drain)
            }
            Self::Activate { server } => {
                output.print(&client.activate_server(server).await?.into(), format_server_state)
            }
            Self::Remove { server } => {
                client.remove_server(server.clone()).await?;
                output.print(&json!({}), |_| format!("Removed {server}."))
            }
            Self::Rebalance { action } => {
                let cluster = client.set_rebalance_paused(action == RebalanceAction::Pause).await?;
                output.print(&cluster, |cluster| {
                    format!("Rebalancing is {}.", format_variant(&cluster.rebalance_state))
                })
            }
        }
    }
}

/// Fails if `id` is ambiguous. `refuses_unknown_id` says whether the request for a log server does that.
async fn is_log_server(client: &Client, id: &ServerId, refuses_unknown_id: bool) -> Result<bool> {
    let cluster = client.get_cluster().await?;
    let is_server = cluster.servers.iter().any(|server| server.id == *id);
    let is_log_server = cluster.replication.log_servers.iter().any(|it| it.member.id == *id)
        || match client.has_log_server(id.clone()).await {
            // A controller of release 0.4.0, which a rolling upgrade drains through, lacks the request.
            Err(error) if error.code == ErrorCode::InvalidArgument => {
                !is_server && refuses_unknown_id
            }
            result => result?,
        };
    ensure!(
        !(is_server && is_log_server),
        "{id} is the id of both a server and a log server; make the call under \
         /v1/servers/{id} or /v1/log-servers/{id} of the HTTP API, and give each node its own id. If \
         that log server was removed before release 0.5.0, repeat DELETE /v1/log-servers/{id}"
    );
    Ok(is_log_server)
}

fn format_log_server_state(server: &LogServerInfo) -> String {
    let state = format_variant(&server.state);
    format!("{} is {state}; its log count is {}.", server.member.id, server.log_count)
}

fn format_replication(replication: &ReplicationInfo) -> String {
    if replication.log_servers.is_empty() {
        return String::new();
    }
    let header = ["LOG SERVER", "STATE", "ADDRESS", "ZONE", "LOGS", "DISK", "FAILURE"];
    let rows = replication.log_servers.iter().map(|server| {
        [
            server.member.id.to_string(),
            format_variant(&server.state),
            server.member.address.clone(),
            server.zone.as_ref().map_or("-", |zone| zone.as_str()).to_owned(),
            server.log_count.to_string(),
            format_bytes(server.load.disk_bytes),
            server.failure.as_deref().unwrap_or("-").to_owned(),
        ]
    });
    format!(
        "\n\n{}\n\nCommit logs with three working copies: {}; with fewer: {}; in object storage alone: {}.",
        format_table([header.map(String::from)].into_iter().chain(rows)),
        replication.replicated_log_count,
        replication.degraded_log_count,
        replication.unreplicated_log_count
    )
}

fn format_server_state(server: &Server) -> String {
    let state = format_variant(&server.state);
    format!("{} is {state}; its database count is {}.", server.id, server.database_count)
}

/// The state `unreachable`, which one late heartbeat can cause, hides that a server is drained.
fn format_finished_drain(server: &Server) -> String {
    match format_variant(&server.state).as_str() {
        "drained" => format_server_state(server),
        state => format!("{} is drained, and {state}; its database count is 0.", server.id),
    }
}

fn format_servers(listing: &ServerListing) -> String {
    let header =
        ["ID", "STATE", "ADDRESS", "DATABASES", "READS/S", "INGEST/S", "MEMORY", "DISK", "ZONE"];
    let rows = listing.servers.iter().map(|server| {
        [
            server.id.to_string(),
            format_variant(&server.state),
            server.address.clone(),
            server.database_count.to_string(),
            server.load.total.reads_per_s.to_string(),
            format_bytes(server.load.total.ingested_bytes_per_s),
            format_bytes(server.load.memory_bytes),
            format_bytes(server.load.local_disk_bytes),
            server.zone.as_ref().map_or("-".into(), ToString::to_string),
        ]
    });
    format_table([header.map(String::from)].into_iter().chain(rows))
}
