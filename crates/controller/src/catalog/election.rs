//! Decides when a controller becomes the active one.
//!
//! The timing here affects only availability. A takeover is a CAS on the catalog head, and so is
//! every commit, so a former leader cannot change the catalog however long it was paused.

use std::{net::SocketAddr, time::Duration};

use pagestore_bucket::Bucket;
use pagestore_platform::{Backoff, Environment};

use super::{
    CatalogError, CatalogState,
    format::LeaderIdentity,
    store::{CatalogStore, read_head},
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Polls are counted instead of elapsed time, so that an outage or a pause of the standby does not
/// look like a silent leader. The product with `POLL_INTERVAL` exceeds `LEASE_DURATION`.
const TAKEOVER_POLL_COUNT: u32 = 10;

pub(crate) struct Candidate {
    bucket: Bucket,
    environment: Environment,
    identity: LeaderIdentity,
    has_been_leader: bool,
}

/// Returns the address that identifies a candidate. A wildcard such as `0.0.0.0:6400` is the same
/// on every machine, so `host_name` replaces it.
pub(crate) fn qualify_listen_address(address: &str, host_name: &str) -> String {
    match address.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_unspecified() => format!("{host_name}:{}", address.port()),
        _ => address.to_owned(),
    }
}

impl Candidate {
    pub fn new(bucket: Bucket, environment: Environment, address: String) -> Self {
        let identity = LeaderIdentity { address, process_id: environment.generate_u64() };
        Self { bucket, environment, identity, has_been_leader: false }
    }

    /// Two processes cannot listen on one address. If two machines have the same host name, the
    /// controller that starts later takes over once, which is safe.
    fn is_successor_of(&self, leader: &LeaderIdentity) -> bool {
        !self.has_been_leader && leader.address == self.identity.address
    }

    /// Waits as a standby until this process has taken over. Fails only on an unreadable catalog.
    pub async fn wait_for_leadership(
        &mut self,
    ) -> Result<(CatalogStore, CatalogState), CatalogError> {
        let mut observed_version = None;
        let mut unchanged_poll_count = 0;
        loop {
            let attempt = async {
                let stored = read_head(&self.bucket).await?;
                let version = stored.head.version;
                let is_unchanged = observed_version.replace(version) == Some(version);
                unchanged_poll_count = if is_unchanged { unchanged_poll_count + 1 } else { 0 };
                let is_vacant =
                    stored.head.leader.as_ref().is_none_or(|leader| self.is_successor_of(leader));
                if !is_vacant && unchanged_poll_count < TAKEOVER_POLL_COUNT {
                    return Ok(None);
                }
                let backoff = Backoff::new(&self.environment, POLL_INTERVAL / 10, POLL_INTERVAL);
                let (bucket, identity) = (self.bucket.clone(), self.identity.clone());
                match CatalogStore::take_over(bucket, backoff, stored, identity).await {
                    Err(CatalogError::MissingChunk { .. })
                        if read_head(&self.bucket).await?.head.version != version =>
                    {
                        Ok(None)
                    }
                    result => result.map(Some),
                }
            };
            match attempt.await {
                Ok(Some(leadership)) => {
                    self.has_been_leader = true;
                    return Ok(leadership);
                }
                Ok(None) | Err(CatalogError::Superseded) => {}
                Err(CatalogError::Bucket(error)) => {
                    tracing::warn!(%error, "cannot read the catalog");
                    observed_version = None;
                }
                Err(error) => return Err(error),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
