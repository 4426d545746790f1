//! `pagestore token`.

use std::time::Duration;

use anyhow::Result;
use pagestore_client::{Access, Client, DatabaseName, PrefixRights};
use pagestore_http_api::models::PrefixToken;

use super::arguments::parse_seconds;
use crate::output::{Output, format_table};

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Print a token for all present and future databases whose names start with PREFIX
    Issue {
        /// The start of the names, such as `tenant-`
        prefix: DatabaseName,
        /// Allow reads
        #[arg(long)]
        read: bool,
        /// Allow reads and commits
        #[arg(long)]
        write: bool,
        /// Allow the creation of databases
        #[arg(long)]
        create: bool,
        /// Allow issuing database tokens with at most this token's access and lifetime
        #[arg(long)]
        issue: bool,
        /// The lifetime of the token
        #[arg(long, value_name = "DURATION", default_value = "30d", value_parser = parse_seconds)]
        ttl: u64,
    },
    /// List the unexpired prefix tokens
    List,
    /// Revoke a prefix token, and all database tokens of the databases that it covers
    Revoke {
        /// The id in `token list`, which is also the token's second field
        id: u64,
    },
}

impl TokenCommand {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        match self {
            Self::Issue { prefix, read, write, create, issue, ttl } => {
                let access = write.then_some(Access::Write).or(read.then_some(Access::Read));
                let rights = PrefixRights { access, can_create: create, can_issue: issue };
                let issued =
                    client.issue_prefix_token(prefix, rights, Duration::from_secs(ttl)).await?;
                let text = issued.token.expose().to_owned();
                output.print(&PrefixToken::new(issued.info, Some(issued.token)), |_| text)
            }
            Self::List => {
                let tokens = client.list_prefix_tokens().await?.into_iter();
                let tokens = Vec::from_iter(tokens.map(|info| PrefixToken::new(info, None)));
                let header = ["ID", "PREFIX", "RIGHTS", "EXPIRES", "STATE"].map(String::from);
                output.print(&serde_json::json!({ "tokens": tokens }), |_| {
                    format_table([header].into_iter().chain(tokens.iter().map(format_row)))
                })
            }
            Self::Revoke { id } => {
                client.revoke_prefix_token(id).await?;
                output.print(&serde_json::json!({}), |_| format!("Revoked token {id}."))
            }
        }
    }
}

fn format_row(token: &PrefixToken) -> [String; 5] {
    let rights = [
        token.access.map(|access| access.to_string()),
        token.can_create.then(|| "create".into()),
        token.can_issue.then(|| "issue".into()),
    ];
    let rights = Vec::from_iter(rights.into_iter().flatten()).join(",");
    let state = if token.is_revoking { "revoking" } else { "active" };
    [token.id.to_string(), token.prefix.clone(), rights, token.expires_at.clone(), state.into()]
}
