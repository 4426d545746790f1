//! The options that select the object storage of a cluster.

use std::{io, path::PathBuf};

use pagestore_types::{Secret, compute_checksum};

const DEFAULT_BUCKET: &str = "pagestore";
const DEFAULT_REGION: &str = "us-east-1";

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Object storage")]
pub struct BucketConfig {
    /// URLs of independent S3 stores. Keys are spread over them, so their number and order are
    /// fixed when the cluster is created
    #[arg(long, value_name = "URL", value_delimiter = ',', required = true)]
    pub s3_endpoints: Vec<String>,

    /// The bucket at each endpoint. It must exist
    #[arg(long, value_name = "NAME", default_value = DEFAULT_BUCKET)]
    pub s3_bucket: String,

    /// The region that requests are signed for
    #[arg(long, value_name = "NAME", default_value = DEFAULT_REGION)]
    pub s3_region: String,

    /// The access key id of static credentials
    #[arg(long, value_name = "ID")]
    pub s3_access_key_id: Option<String>,

    /// The secret key of static credentials
    #[arg(long, value_name = "SECRET", hide_env_values = true)]
    pub s3_secret_access_key: Option<Secret>,

    /// The session token, if the static credentials are temporary
    #[arg(long, value_name = "SECRET", hide_env_values = true)]
    pub s3_session_token: Option<Secret>,

    /// Get credentials from this source instead of using static ones
    #[arg(long, value_name = "SOURCE")]
    pub s3_credentials: Option<CredentialSource>,

    /// The same as `--s3-credentials instance`
    #[arg(long)]
    pub s3_instance_credentials: bool,

    /// A PEM file with the only certificate authorities to trust [default: those of the system]
    #[arg(long, value_name = "FILE")]
    pub s3_ca_file: Option<PathBuf>,

    /// A separate low-latency bucket for commit logs, fixed when the cluster is created. A name
    /// that ends in `--x-s3` selects S3 Express One Zone
    #[arg(long, value_name = "NAME")]
    pub s3_log_bucket: Option<String>,

    /// URLs of the stores that hold the log bucket [default: --s3-endpoints]
    #[arg(long, value_name = "URL", value_delimiter = ',', requires = "s3_log_bucket")]
    pub s3_log_endpoints: Vec<String>,

    /// Accept the main bucket and the log bucket as a pair after a change of a name or URL. The
    /// refusal at start-up shows the id
    #[arg(long, value_name = "ID")]
    pub s3_confirm_pairing: Option<String>,
}

impl BucketConfig {
    /// Returns the options that distinguish the store from a copy of it.
    pub fn describe_location(&self) -> String {
        let Self { s3_endpoints, s3_bucket, s3_log_endpoints, s3_log_bucket, .. } = self;
        let values =
            s3_endpoints.iter().chain([s3_bucket]).chain(s3_log_endpoints).chain(s3_log_bucket);
        values.cloned().collect::<Vec<_>>().join(" ")
    }

    /// Returns the default options for one endpoint with static credentials.
    pub fn new(endpoint: impl Into<String>, access_key_id: &str, secret_access_key: &str) -> Self {
        Self {
            s3_endpoints: vec![endpoint.into()],
            s3_bucket: DEFAULT_BUCKET.to_owned(),
            s3_region: DEFAULT_REGION.to_owned(),
            s3_access_key_id: Some(access_key_id.to_owned()),
            s3_secret_access_key: Some(secret_access_key.into()),
            s3_session_token: None,
            s3_credentials: None,
            s3_instance_credentials: false,
            s3_ca_file: None,
            s3_log_bucket: None,
            s3_log_endpoints: Vec::new(),
            s3_confirm_pairing: None,
        }
    }

    pub(crate) fn read_ca_file(&self) -> Result<Option<Vec<u8>>, ConfigError> {
        let read_file = |path: &PathBuf| {
            std::fs::read(path).map_err(|source| ConfigError::CaFile { path: path.clone(), source })
        };
        self.s3_ca_file.as_ref().map(read_file).transpose()
    }
}

/// The configured combination of a main bucket and a separate log bucket.
pub struct BucketPairing {
    pub main_name: String,
    pub log_name: String,
    /// 0 if both have the same URLs. Those may change, because that applies to both buckets.
    pub url_checksum: u32,
    pub confirmed_id: Option<String>,
}

impl BucketPairing {
    /// Returns `None` if `config` has no separate log bucket.
    pub(crate) fn from_config(config: &BucketConfig) -> Option<Self> {
        let (main_name, log_name) = (config.s3_bucket.clone(), config.s3_log_bucket.clone()?);
        let (main_urls, log_urls) =
            (config.s3_endpoints.join(","), config.s3_log_endpoints.join(","));
        let url_checksum = match log_urls.is_empty() || log_urls == main_urls {
            true => 0,
            false => compute_checksum(format!("{main_urls} {log_urls}").as_bytes()),
        };
        Some(Self {
            main_name,
            log_name,
            url_checksum,
            confirmed_id: config.s3_confirm_pairing.clone(),
        })
    }
}

/// Each source reads the `AWS_*` environment variables that its platform sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum CredentialSource {
    Environment,
    WebIdentity,
    Container,
    Instance,
}

/// An invalid [`BucketConfig`].
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("s3-endpoints must contain at least one URL")]
    NoEndpoints,
    #[error("S3 endpoint {0:?} must be a URL that starts with http:// or https://")]
    InvalidEndpoint(String),
    #[error("set either s3-access-key-id and s3-secret-access-key, or s3-credentials")]
    InvalidCredentials,
    #[error("the source in s3-credentials needs the environment variable {0}")]
    MissingVariable(&'static str),
    #[error(
        "the access key id, the session token and s3-region must consist of printable ASCII characters"
    )]
    InvalidCharacter,
    #[error("cannot read s3-ca-file {}: {source}", path.display())]
    CaFile { path: PathBuf, source: io::Error },
    #[error("cannot create the S3 client: {0}")]
    Client(#[from] object_store::Error),
    #[error(
        "cannot create the HTTP client; check s3-ca-file and the certificate authorities of the system: {0}"
    )]
    Transport(#[from] reqwest::Error),
}
