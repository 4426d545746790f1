//! How a cluster is reached.

use std::time::Duration;

use pagestore_client::ClientConfig;

use crate::error::Result;

/// Callers with equal values share the cached pages and the writer epoch of a database.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct ClusterOptions {
    pub url: String,
    pub ca_file: Option<String>,
    pub timeout: Option<Duration>,
}

/// Callers with equal values also share a client.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Credentials {
    pub cluster: ClusterOptions,
    pub token: String,
}

impl Credentials {
    pub fn create_client_config(&self) -> Result<ClientConfig> {
        let mut config = ClientConfig::new(&self.cluster.url, self.token.clone());
        config.request_timeout = self.cluster.timeout.unwrap_or(config.request_timeout);
        Ok(config.with_optional_ca_file(self.cluster.ca_file.as_ref())?)
    }
}
