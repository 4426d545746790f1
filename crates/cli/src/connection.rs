//! How administration commands find the cluster.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use pagestore_client::{Client, ClientConfig};
use pagestore_local_cluster::ClusterDescription;
use pagestore_protocol::Secret;

pub const DEFAULT_DATA_DIRECTORY: &str = "pagestore-data";
pub const DEFAULT_PORT: u16 = 6400;

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionOptions {
    /// The controller's URL, or several separated by commas [default: http://127.0.0.1:6400]
    #[arg(long, global = true, env = "PAGESTORE_URL", visible_alias = "controller")]
    url: Option<String>,
    /// The admin token or a database token
    #[arg(long, global = true, env = "PAGESTORE_TOKEN", hide_env_values = true)]
    token: Option<Secret>,
    /// Take the URL and the token from the `pagestore dev` cluster in DIR [default without a
    /// token: pagestore-data]
    #[arg(long, global = true, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// How long a request is retried
    #[arg(long, global = true, value_name = "DURATION", default_value = "30s")]
    #[arg(value_parser = humantime::parse_duration)]
    timeout: Duration,
}

impl ConnectionOptions {
    pub async fn connect(&self) -> Result<Client> {
        let (url, token) = self.resolve_credentials()?;
        let config =
            ClientConfig { request_timeout: self.timeout, ..ClientConfig::new(&url, token) };
        Client::connect(config).await.with_context(|| format!("cannot use the controller at {url}"))
    }

    fn resolve_credentials(&self) -> Result<(String, Secret)> {
        if let Some(directory) = &self.data_dir {
            let cluster = ClusterDescription::read(directory)?.with_context(|| {
                format!("no cluster is running in {}: it has no cluster.json", directory.display())
            })?;
            return Ok((cluster.controller_url, cluster.admin_token.into()));
        }
        if let Some(token) = &self.token {
            let default_url = || format!("http://127.0.0.1:{DEFAULT_PORT}");
            return Ok((self.url.clone().unwrap_or_else(default_url), token.clone()));
        }
        // The local cluster's token is never sent to another URL.
        let cluster = ClusterDescription::read(DEFAULT_DATA_DIRECTORY.as_ref())?
            .filter(|cluster| self.url.as_ref().is_none_or(|url| *url == cluster.controller_url))
            .context(
                "no token is set; set PAGESTORE_URL and PAGESTORE_TOKEN, or start `pagestore dev` \
                 in this directory",
            )?;
        Ok((cluster.controller_url, cluster.admin_token.into()))
    }
}
