//! The settings of one connection, from its URI and the environment.

use std::{env, fmt::Display, str::FromStr, time::Duration, time::SystemTime};

use chrono::{DateTime, FixedOffset};
use pagestore_client::{ClientConfig, DatabaseName, Lsn, VersionQuery};

use crate::error::{Error, Result};

/// Connections with equal values share a client, its cached pages and its writer epochs.
#[derive(Clone, PartialEq, Eq)]
pub struct ClusterOptions {
    url: String,
    token: String,
    ca_file: Option<String>,
    timeout: Option<Duration>,
}

impl ClusterOptions {
    pub fn create_client_config(&self) -> Result<ClientConfig> {
        let mut config = ClientConfig::new(&self.url, self.token.clone());
        config.request_timeout = self.timeout.unwrap_or(config.request_timeout);
        Ok(config.with_optional_ca_file(self.ca_file.as_ref())?)
    }
}

pub struct OpenOptions {
    pub name: DatabaseName,
    pub cluster: ClusterOptions,
    /// The past version to open read-only.
    pub version: Option<VersionQuery>,
    /// A transaction sees every commit that was acknowledged at least this long before it began.
    /// Above zero, a transaction starts without a request, in about 1 µs instead of 800. The
    /// default is zero because a lag allows stale reads. Set it for read replicas. See
    /// `journal/sqlite-vfs.md`.
    pub max_lag: Duration,
}

impl OpenOptions {
    pub fn parse(name: &str, parameters: Vec<(String, String)>) -> Result<Self> {
        let (mut url, mut token, mut ca_file, mut timeout) = (None, None, None, None);
        let (mut versions, mut max_lag) = (Vec::new(), Duration::ZERO);
        for (key, value) in parameters {
            let parse_duration =
                || parse_value::<u32>(&key, &value).map(|ms| Duration::from_millis(ms.into()));
            match key.as_str() {
                "lsn" => versions.push(VersionQuery::Lsn(Lsn(parse_value(&key, &value)?))),
                "time" => {
                    let time: DateTime<FixedOffset> = parse_value("time (RFC 3339)", &value)?;
                    versions.push(VersionQuery::Time(SystemTime::from(time).into()));
                }
                "max_lag_ms" => max_lag = parse_duration()?,
                "timeout_ms" => timeout = Some(parse_duration()?),
                "url" => url = Some(value),
                "token" => token = Some(value),
                "ca_file" => ca_file = Some(value),
                "vfs" | "mode" | "cache" => {}
                // This includes `nolock` and `immutable`: snapshots and commits depend on locks.
                _ => return Err(Error::InvalidOption(format!("unknown URI parameter {key:?}"))),
            }
        }
        if versions.len() > 1 {
            return Err(Error::InvalidOption("a URI takes at most one of lsn and time".into()));
        }
        // Otherwise an `ATTACH` statement could send `PAGESTORE_TOKEN` to any host.
        if url.is_some() && token.is_none() {
            return Err(Error::InvalidOption("the URI parameter url requires token".into()));
        }
        let cluster = ClusterOptions {
            url: url.map_or_else(|| get_variable("PAGESTORE_URL"), Ok)?,
            token: token.map_or_else(|| get_variable("PAGESTORE_TOKEN"), Ok)?,
            ca_file: ca_file.or_else(|| env::var("PAGESTORE_CA_FILE").ok()),
            timeout,
        };
        Ok(Self { name: name.parse()?, cluster, version: versions.pop(), max_lag })
    }
}

pub fn parse_value<T: FromStr<Err: Display>>(name: &str, value: &str) -> Result<T> {
    value.parse().map_err(|error| Error::InvalidOption(format!("{name} is {value:?}: {error}")))
}

fn get_variable(name: &str) -> Result<String> {
    env::var(name).map_err(|error| Error::InvalidOption(format!("{name}: {error}")))
}
