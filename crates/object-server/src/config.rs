use std::{path::PathBuf, time::Duration};

use bytesize::ByteSize;
use clap::{Args, Command, FromArgMatches};
use pagestore_tls::TlsConfig;
use pagestore_types::Secret;

use crate::FaultRule;

#[derive(Clone, Debug, Args)]
pub struct ObjectServerConfig {
    /// The address to listen on
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:9000")]
    pub listen: String,

    /// The directory that holds the objects. It is created if it does not exist
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,

    /// The access key id that clients must use
    #[arg(long, value_name = "ID")]
    pub access_key_id: String,

    /// The secret key that clients must sign requests with
    #[arg(long, value_name = "SECRET", hide_env_values = true)]
    pub secret_access_key: Secret,

    /// The buckets that exist
    #[arg(long, value_name = "NAME", value_delimiter = ',', default_value = "pagestore")]
    pub buckets: Vec<String>,

    /// A further connection waits until it has replaced another. Each has one thread. The value is
    /// lowered to what the limit on file descriptors allows
    #[arg(long, value_name = "COUNT", default_value_t = 8192)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub max_connections: u32,

    /// Larger uploads are refused
    #[arg(long, value_name = "SIZE", default_value = "5GiB")]
    pub max_object_size: ByteSize,

    /// A connection that makes no progress for this time is closed
    #[arg(long, value_name = "DURATION", default_value = "30s")]
    #[arg(value_parser = humantime::parse_duration)]
    pub idle_timeout: Duration,

    /// How many 512 KiB reads and writes of large objects may be in flight. Raise it on a disk with
    /// several queues or a high latency, at the cost of the latency of small objects
    #[arg(long, value_name = "COUNT", default_value_t = 2)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    pub bulk_io_depth: u16,

    /// Append one JSON line per S3 request to this file
    #[arg(long, value_name = "FILE")]
    pub request_log: Option<PathBuf>,

    /// For tests: a delay that is added to every S3 response
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 0.0)]
    pub latency_ms: f64,

    /// For tests: makes the delay log-normal, with this p99 and the median `latency-ms`
    #[arg(long, value_name = "MILLISECONDS")]
    pub latency_p99_ms: Option<f64>,

    /// For tests: the most bytes per second on each connection
    #[arg(long, value_name = "SIZE")]
    pub connection_bandwidth: Option<ByteSize>,

    /// For tests: inject access-denied, conflict, internal-error, slow-down, lost-response, stall
    /// or truncated-body with a probability, such as `slow-down=0.01`
    #[arg(long, value_name = "ACTION=PROBABILITY", value_delimiter = ',')]
    pub faults: Vec<FaultRule>,

    #[command(flatten)]
    pub tls: TlsConfig,
}

impl ObjectServerConfig {
    /// Returns the default options, with a free loopback port.
    pub fn new(data_dir: impl Into<PathBuf>, access_key_id: &str, secret_access_key: &str) -> Self {
        let matches = Self::augment_args(Command::new("")).no_binary_name(true).get_matches_from([
            "--listen=127.0.0.1:0",
            "--data-dir=.",
            "--access-key-id=",
            "--secret-access-key=",
        ]);
        Self {
            data_dir: data_dir.into(),
            access_key_id: access_key_id.to_owned(),
            secret_access_key: secret_access_key.into(),
            ..Self::from_arg_matches(&matches).expect("the matches come from the same definition")
        }
    }
}
