//! `pagestore node`: administration of page servers.

use anyhow::Result;
use pagestore_client::Client;
use pagestore_http_api::models::{Server, ServerListing};
use pagestore_types::ServerId;
use serde_json::json;

use crate::output::{Output, format_bytes, format_table, format_variant};

#[derive(clap::Subcommand)]
pub enum NodeCommand {
    /// List the servers with their state and load
    List,
    /// Move all databases off a server, and place none on it until it is activated
    Drain { server: ServerId },
    /// Let a drained server receive databases again
    Activate { server: ServerId },
    /// Forget a server that is down and has no database
    Remove { server: ServerId },
    /// Pause or resume automatic rebalancing
    Rebalance { action: RebalanceAction },
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum RebalanceAction {
    Pause,
    Resume,
}

impl NodeCommand {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        match self {
            Self::List => output.print(&client.list_servers().await?.into(), format_servers),
            Self::Drain { server } => {
                output.print(&client.drain_server(server).await?.into(), format_server_state)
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

fn format_server_state(server: &Server) -> String {
    let state = format_variant(&server.state);
    format!("{} is {state}; its database count is {}.", server.id, server.database_count)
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
