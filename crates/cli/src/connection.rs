//! How administration commands find the cluster.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use pagestore_bucket::BucketConfig;
use pagestore_client::{Client, ClientConfig};
use pagestore_local_cluster::{ClusterDescription, Role, Secrets};
use pagestore_protocol::{CONNECT_TIMEOUT, is_silence_error};
use pagestore_types::{ErrorCode, Secret};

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
    /// The PEM file with the certificate authority of a cluster that uses TLS
    #[arg(long, global = true, env = "PAGESTORE_CA_FILE", value_name = "FILE")]
    ca_file: Option<PathBuf>,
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
        let config = ClientConfig { request_timeout: self.timeout, ..self.resolve_config()? };
        let urls = config.controller_urls.join(",");
        let start_time = Instant::now();
        loop {
            let attempt_time = Instant::now();
            let result = Client::connect(config.clone()).await;
            // A refusal comes sooner. Without an answer, either machine may only be stalled.
            let has_timed_out = result.as_ref().is_err_and(|error| {
                error.code == ErrorCode::Unavailable
                    && (attempt_time.elapsed() >= CONNECT_TIMEOUT || is_silence_error(error))
            });
            if !has_timed_out || start_time.elapsed() >= self.timeout {
                return result.with_context(|| format!("cannot use the controller at {urls}"));
            }
        }
    }

    /// Returns the object storage of the `pagestore dev` cluster that these options select, if any.
    pub fn find_local_bucket(&self) -> Result<Option<BucketConfig>> {
        let default_directory = self.token.is_none().then_some(DEFAULT_DATA_DIRECTORY.as_ref());
        let Some(directory) = self.data_dir.as_deref().or(default_directory) else {
            return Ok(None);
        };
        let Some(cluster) = ClusterDescription::read(directory)? else { return Ok(None) };
        let Some(secrets) = Secrets::read(directory)? else { return Ok(None) };
        let object_servers =
            cluster.nodes.into_iter().filter(|node| node.role == Role::ObjectServer);
        Ok(Some(BucketConfig {
            s3_endpoints: object_servers.map(|node| node.url).collect(),
            s3_ca_file: cluster.ca_file,
            ..BucketConfig::new("", &secrets.access_key_id, &secrets.secret_access_key)
        }))
    }

    fn resolve_config(&self) -> Result<ClientConfig> {
        let cluster = match (&self.data_dir, &self.token) {
            (Some(directory), _) => ClusterDescription::read(directory)?.with_context(|| {
                format!("no cluster is running in {}: it has no cluster.json", directory.display())
            })?,
            (None, Some(token)) => {
                let url = self.url.clone().unwrap_or(format!("http://127.0.0.1:{DEFAULT_PORT}"));
                let config = ClientConfig::new(&url, token.clone());
                return Ok(config.with_optional_ca_file(self.ca_file.as_ref())?);
            }
            // The local cluster's token is never sent to another URL.
            (None, None) => ClusterDescription::read(DEFAULT_DATA_DIRECTORY.as_ref())?
                .filter(|cluster| {
                    self.url.as_ref().is_none_or(|url| *url == cluster.controller_url)
                })
                .context(
                    "no token is set; set PAGESTORE_URL and PAGESTORE_TOKEN, or start `pagestore \
                     dev` in this directory",
                )?,
        };
        // A flag overrides the environment, but two flags must not name different clusters.
        if let Some(url) = &self.url {
            ensure!(
                *url == cluster.controller_url
                    || std::env::var("PAGESTORE_URL").is_ok_and(|variable| variable == *url),
                "--url is {url}, but the cluster in --data-dir is at {}; give only one of them",
                cluster.controller_url
            );
        }
        create_local_config(cluster)
    }
}

/// Returns the settings of an admin client of a local cluster.
pub fn create_local_config(cluster: ClusterDescription) -> Result<ClientConfig> {
    let controllers = cluster.nodes.iter().filter(|node| node.role == Role::Controller);
    let urls: Vec<_> = controllers.map(|node| node.url.as_str()).collect();
    let config = ClientConfig::new(&urls.join(","), cluster.admin_token);
    Ok(config.with_optional_ca_file(cluster.ca_file)?)
}
