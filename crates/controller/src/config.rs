//! The options of a controller.

use std::time::Duration;

use pagestore_bucket::BucketConfig;
use pagestore_node::SecurityConfig;

const DEFAULT_FAILURE_TIMEOUT: &str = "1s";
const DEFAULT_DELETION_GRACE_PERIOD: &str = "24h";
const DEFAULT_MAX_CONNECTIONS: usize = 16_384;
/// Servers send four heartbeats a second, and half of the timeout without any is a fault.
const MIN_FAILURE_TIMEOUT: Duration = Duration::from_secs(1);

/// Everything that [`run`](crate::run) needs.
#[derive(Clone, Debug, clap::Args)]
pub struct ControllerOptions {
    #[command(flatten)]
    pub config: ControllerConfig,
    #[command(flatten)]
    pub security: SecurityConfig,
    #[command(flatten)]
    pub bucket: BucketConfig,
}

#[derive(Clone, Debug, clap::Args)]
pub struct ControllerConfig {
    /// The address for the HTTP API and the binary protocol
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:6400")]
    pub listen: String,

    /// Move databases automatically to even out read load, ingest and disk use
    // On a skewed workload it lowers the busiest of three servers from 2.9 to 1.2 times the mean
    // (`workloads/rebalance.toml`). It is off because it overrides placements that an operator has chosen.
    // Turn it on when load shifts between databases. See `journal/rebalancing.md`.
    #[arg(long, value_name = "BOOL", default_value_t = false, action = clap::ArgAction::Set)]
    #[arg(num_args = 0..=1, default_missing_value = "true")]
    pub rebalance: bool,

    /// A server that neither sends nor stores a heartbeat for this long is failed over
    #[arg(long, value_name = "DURATION", default_value = DEFAULT_FAILURE_TIMEOUT)]
    #[arg(value_parser = parse_failure_timeout)]
    pub failure_timeout: Duration,

    /// How long a deleted database can be undeleted. With 0s, every deletion purges
    #[arg(long, value_name = "DURATION", default_value = DEFAULT_DELETION_GRACE_PERIOD)]
    #[arg(value_parser = humantime::parse_duration)]
    pub deletion_grace_period: Duration,

    /// Further connections are refused with `throttled`. It is reduced to fit the limit on file descriptors.
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_MAX_CONNECTIONS)]
    pub max_connections: usize,

    /// The result of [`BucketConfig::describe_location`].
    #[arg(skip)]
    pub store_location: Option<String>,
}

impl ControllerConfig {
    /// Returns the default options.
    pub fn new(listen: impl Into<String>) -> Self {
        Self {
            listen: listen.into(),
            rebalance: false,
            failure_timeout: parse_failure_timeout(DEFAULT_FAILURE_TIMEOUT)
                .expect("the default is valid"),
            deletion_grace_period: humantime::parse_duration(DEFAULT_DELETION_GRACE_PERIOD)
                .expect("the default is valid"),
            max_connections: DEFAULT_MAX_CONNECTIONS,
            store_location: None,
        }
    }
}

fn parse_failure_timeout(text: &str) -> Result<Duration, String> {
    match humantime::parse_duration(text).map_err(|error| error.to_string())? {
        duration if duration >= MIN_FAILURE_TIMEOUT => Ok(duration),
        _ => Err(format!("the minimum is {MIN_FAILURE_TIMEOUT:?}")),
    }
}
