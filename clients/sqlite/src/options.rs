//! The settings of one file, from its URI, its connection and the environment.

use std::{env, fmt::Display, str::FromStr, time::Duration};

use bytesize::ByteSize;
use pagestore_client::{DatabaseName, Lsn, VersionQuery, parse_time};
use pagestore_session::{ClusterOptions, Credentials};

use crate::error::{Error, Result};

const CACHE_SIZE_VARIABLE: &str = "PAGESTORE_SQLITE_CACHE_SIZE";
const DEFAULT_CACHE_SIZE: ByteSize = ByteSize::mib(256);

/// The parts of [`Credentials`] that a URI has.
#[derive(Default)]
pub struct CredentialParameters {
    url: Option<String>,
    pub token: Option<String>,
    ca_file: Option<String>,
    timeout: Option<Duration>,
}

impl CredentialParameters {
    /// Takes the other parts from `inherited`, and from the environment only if that is `None`.
    pub fn resolve_credentials(&self, inherited: Option<Credentials>) -> Result<Credentials> {
        let (url, token, ca_file, timeout) = match inherited {
            Some(Credentials { cluster, token }) => {
                (Ok(cluster.url), Ok(token), cluster.ca_file, cluster.timeout)
            }
            None => (
                get_variable("PAGESTORE_URL"),
                get_variable("PAGESTORE_TOKEN"),
                env::var("PAGESTORE_CA_FILE").ok(),
                None,
            ),
        };
        let cluster = ClusterOptions {
            url: self.url.clone().map_or(url, Ok)?,
            ca_file: self.ca_file.clone().or(ca_file),
            timeout: self.timeout.or(timeout),
        };
        Ok(Credentials { cluster, token: self.token.clone().map_or(token, Ok)? })
    }
}

pub struct OpenOptions {
    pub name: DatabaseName,
    pub credentials: CredentialParameters,
    /// The past version to open read-only.
    pub version: Option<VersionQuery>,
    /// A transaction sees every commit that was acknowledged at least this long before it began.
    /// Above zero, a transaction starts without a request, in about 1 µs instead of a round trip.
    /// The default is zero because a lag allows stale reads. Set it for read replicas. See
    /// `journal/sqlite-vfs.md`.
    pub max_lag: Duration,
    /// The open fails unless the database has reached this LSN.
    pub min_lsn: Lsn,
    /// SQLite takes no locks, so the file stays at the version with which it was opened.
    pub is_immutable: bool,
    pub is_read_only: bool,
    pub may_create: bool,
}

impl OpenOptions {
    /// Returns whether a URI with the parameter `key` can only mean a pagestore database.
    pub fn is_own_parameter(key: &str) -> bool {
        ["vfs", "lsn", "time", "min_lsn", "max_lag_ms", "timeout_ms", "url", "token", "ca_file"]
            .contains(&key)
    }

    pub fn parse(name: &str, parameters: &[(String, String)]) -> Result<Self> {
        let mut credentials = CredentialParameters::default();
        let (mut versions, mut max_lag) = (Vec::new(), Duration::ZERO);
        let mut min_lsn = Lsn::ZERO;
        for (index, (key, value)) in parameters.iter().enumerate() {
            let parse_duration =
                || parse_value::<u32>(key, value).map(|ms| Duration::from_millis(ms.into()));
            match key.as_str() {
                // SQLite applies these itself, or they concern only local files.
                "vfs" | "mode" | "cache" | "immutable" | "nolock" | "psow" | "modeof"
                | "readonly_shm" | "reserve" | "8_3_names" => {}
                // Drivers leave their own parameters in the URI, such as `_txlock` and `_pragma`.
                _ if key.starts_with('_') => {}
                _ if parameters[..index].iter().any(|(earlier_key, _)| earlier_key == key) => {
                    return Err(Error::InvalidOption(format!("URI parameter {key:?} is repeated")));
                }
                "lsn" => versions.push(VersionQuery::Lsn(Lsn(parse_value(key, value)?))),
                "time" => versions.push(VersionQuery::Time(parse_time(value)?)),
                "min_lsn" => min_lsn = Lsn(parse_value(key, value)?),
                "max_lag_ms" => max_lag = parse_duration()?,
                "timeout_ms" => credentials.timeout = Some(parse_duration()?),
                "url" => credentials.url = Some(value.clone()),
                "token" => credentials.token = Some(value.clone()),
                "ca_file" => credentials.ca_file = Some(value.clone()),
                _ => return Err(Error::InvalidOption(format!("unknown URI parameter {key:?}"))),
            }
        }
        if versions.len() > 1 {
            return Err(Error::InvalidOption("a URI takes at most one of lsn and time".into()));
        }
        // Otherwise an `ATTACH` statement could send the inherited token to any host.
        if credentials.url.is_some() && credentials.token.is_none() {
            return Err(Error::InvalidOption("the URI parameter url requires token".into()));
        }
        Ok(Self {
            name: name.parse()?,
            credentials,
            version: versions.pop(),
            max_lag,
            min_lsn,
            is_immutable: false,
            is_read_only: false,
            may_create: false,
        })
    }

    pub fn has_fixed_version(&self) -> bool {
        self.version.is_some() || self.is_immutable
    }
}

pub fn get_cache_bytes() -> Result<u64> {
    let cache_size = match env::var(CACHE_SIZE_VARIABLE) {
        Ok(value) => parse_value(CACHE_SIZE_VARIABLE, &value)?,
        Err(_) => DEFAULT_CACHE_SIZE,
    };
    Ok(cache_size.as_u64())
}

pub fn parse_value<T: FromStr<Err: Display>>(name: &str, value: &str) -> Result<T> {
    value.parse().map_err(|error| Error::InvalidOption(format!("{name} is {value:?}: {error}")))
}

fn get_variable(name: &str) -> Result<String> {
    env::var(name).map_err(|error| Error::InvalidOption(format!("{name}: {error}")))
}
