//! The settings of a client.

use std::{path::PathBuf, time::Duration};

use pagestore_platform::Environment;
use pagestore_tls::TlsConfig;
use pagestore_types::{ApiError, Secret};

/// Keeps deadline arithmetic from overflowing.
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// The active and standby controllers in any order, as `http://host:port`, `https://host:port`
    /// or `host:port`.
    pub controller_urls: Vec<String>,
    pub token: Secret,
    /// How long a call may take, retries included.
    pub request_timeout: Duration,
    /// How long a responsive node may work on a move, drain, flush, compaction or eviction.
    pub operation_timeout: Duration,
    /// How long a connection to a controller stays open after a call, for the next one.
    pub controller_idle_timeout: Duration,
    /// How many open databases share one connection to a server.
    pub databases_per_connection: usize,
    /// With a prefix token, a client keeps the connections of its last 64 databases without a handle.
    /// Its [siblings](crate::Client::create_sibling) together keep those of this many more.
    pub max_spare_database_count: usize,
    /// A writer refuses further commits while its unacknowledged ones hold this much memory.
    pub max_writer_buffer_bytes: usize,
    /// A writer that keeps submitting faster than its server accepts refuses the commits that it could
    /// not send within this time.
    pub max_writer_queue_delay: Option<Duration>,
    /// The network, which provides TLS, and the source of jitter and writer tokens.
    pub environment: Environment,
}

impl ClientConfig {
    /// Returns the defaults. `controller_urls` is a comma-separated list.
    pub fn new(controller_urls: &str, token: impl Into<Secret>) -> Self {
        Self {
            controller_urls: controller_urls.split(',').map(str::to_owned).collect(),
            token: token.into(),
            request_timeout: Duration::from_secs(30),
            operation_timeout: Duration::from_secs(3600),
            controller_idle_timeout: Duration::from_millis(100),
            databases_per_connection: 64,
            max_spare_database_count: 0,
            max_writer_buffer_bytes: 256 << 20,
            max_writer_queue_delay: Some(Duration::from_secs(1)),
            environment: Environment::system(),
        }
    }

    /// Uses TLS for all connections, and verifies nodes against the PEM certificates in `ca_file`.
    pub fn with_ca_file(self, ca_file: impl Into<PathBuf>) -> Result<Self, ApiError> {
        let tls = TlsConfig { tls_ca_file: Some(ca_file.into()), ..TlsConfig::default() };
        Ok(Self { environment: tls.secure_environment(self.environment)?, ..self })
    }

    /// Applies [`Self::with_ca_file`] if `ca_file` is `Some`.
    pub fn with_optional_ca_file(
        self,
        ca_file: Option<impl Into<PathBuf>>,
    ) -> Result<Self, ApiError> {
        match ca_file {
            Some(ca_file) => self.with_ca_file(ca_file),
            None => Ok(self),
        }
    }

    /// Returns the `host:port` of each controller.
    pub(crate) fn parse_controller_addresses(&self) -> Result<Vec<String>, ApiError> {
        if self.controller_urls.is_empty() {
            return Err(ApiError::invalid_argument("controller_urls must have at least 1 entry"));
        }
        let network = &*self.environment.network;
        self.controller_urls
            .iter()
            .map(|url| pagestore_protocol::parse_node_url(url, network))
            .collect()
    }
}
