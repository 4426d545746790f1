//! Decides when a controller becomes the active one.
//!
//! The timing here affects only availability. A takeover is a CAS on the catalog head, and so is
//! every commit, so a former leader cannot change the catalog however long it was paused.

use std::{
    fs,
    hash::{DefaultHasher, Hash, Hasher},
    io,
    net::SocketAddr,
    time::Duration,
};

use pagestore_bucket::Bucket;
use pagestore_platform::Environment;
use pagestore_protocol::Authenticator;
use pagestore_store_identity::{VerificationError, read_cluster_marker};
use pagestore_types::{RetentionCondition, envelope::FormatLevel};
use tokio::time::{Instant, sleep};

use super::{
    CatalogError, CatalogState, Change,
    audit::{check_head_is_latest, check_manifests_are_listed},
    format::{HEAD_KEY, Head, LeaderIdentity},
    reader::{CatalogReader, StoredHead},
    replica::CatalogReplica,
    store::{CatalogStore, check_head_version},
    token_check::TokenCheck,
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Polls are counted instead of elapsed time, so that an outage or a pause of the standby does not
/// look like a silent leader. Even if the first poll is slow, the others take longer than
/// `LEASE_DURATION`.
const TAKEOVER_POLL_COUNT: u32 = 10;
/// An attempt to update the replica can read the whole catalog.
const REPLICA_RETRY_DELAY: Duration = Duration::from_secs(10);
const REFUSED_TAKEOVER_DELAY: Duration = Duration::from_secs(2);

pub(crate) struct Candidate {
    bucket: Bucket,
    environment: Environment,
    identity: LeaderIdentity,
    has_been_leader: bool,
    /// The highest version of the head that this process has read, or 0.
    known_version: u64,
    /// Whether this process has seen a leader write the head, which shows that it is the latest.
    has_seen_write: bool,
    token_check: Option<TokenCheck>,
    replica: CatalogReplica,
}

/// Returns the address that identifies a candidate. A wildcard such as `0.0.0.0:6400` is the same
/// on every machine, so `host_name` replaces it.
pub(crate) fn qualify_listen_address(address: &str, host_name: &str) -> String {
    match address.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_unspecified() => format!("{host_name}:{}", address.port()),
        _ => address.to_owned(),
    }
}

/// Identifies the running kernel and the network namespace of this process.
pub(crate) fn read_host_id() -> io::Result<u32> {
    let mut hasher = DefaultHasher::new();
    fs::read("/proc/sys/kernel/random/boot_id")?.hash(&mut hasher);
    fs::read_link("/proc/self/ns/net")?.hash(&mut hasher);
    // The high bit gives the head the same size on every host.
    Ok(hasher.finish() as u32 | 1 << 31)
}

impl Candidate {
    pub fn new(bucket: Bucket, environment: Environment, address: String) -> Self {
        let identity =
            LeaderIdentity { address, process_id: u64::from(environment.generate_u64() as u32) };
        Self {
            bucket,
            environment,
            identity,
            has_been_leader: false,
            known_version: 0,
            has_seen_write: false,
            token_check: None,
            replica: CatalogReplica::default(),
        }
    }

    /// `host_id` must differ between hosts on which the same address can be in use.
    pub fn with_host_id(mut self, host_id: u32) -> Self {
        self.identity.process_id |= u64::from(host_id) << u32::BITS;
        self
    }

    /// Makes the candidate leave the catalog to a deployment whose admin token differs from those of `authenticator`.
    pub fn with_admin_token(self, authenticator: Authenticator) -> Self {
        Self { token_check: Some(TokenCheck::new(self.environment.clone(), authenticator)), ..self }
    }

    /// Two processes of one host cannot listen on one address, so the leader has ended.
    fn is_successor_of(&self, leader: &LeaderIdentity) -> bool {
        !self.has_been_leader
            && leader.address == self.identity.address
            && leader.process_id >> u32::BITS == self.identity.process_id >> u32::BITS
    }

    /// Waits as a standby until this process has taken over. Fails only on a catalog that is
    /// damaged or of a newer format.
    pub async fn wait_for_leadership(
        &mut self,
    ) -> Result<(CatalogStore, CatalogState), CatalogError> {
        loop {
            match self.attempt_takeover().await {
                Ok(leadership) => {
                    self.has_been_leader = true;
                    self.replica = CatalogReplica::default();
                    return Ok(leadership);
                }
                Err(CatalogError::Superseded) => {}
                Err(error @ CatalogError::Marker(VerificationError::UnsupportedLevel { .. })) => {
                    return Err(error);
                }
                Err(error @ (CatalogError::Bucket(_) | CatalogError::Marker(_))) => {
                    tracing::warn!(%error, "cannot read the catalog");
                }
                Err(error) => return Err(error),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn attempt_takeover(&mut self) -> Result<(CatalogStore, CatalogState), CatalogError> {
        let cluster_id = read_cluster_marker(&self.bucket, &self.environment).await?.cluster_id;
        let reader = CatalogReader { bucket: self.bucket.clone(), cluster_id };
        let stored = self.wait_for_vacancy(&reader).await?;
        let leader = Some(self.identity.clone());
        let mut head = Head { term: stored.head.term + 1, leader, ..stored.head.clone() };
        // The cluster may have been finalized while this process was a standby.
        let environment = self.environment.clone();
        let (marker, state) = futures::join!(
            read_cluster_marker(&reader.bucket, &environment),
            self.load_verified_state(&reader, &stored, &mut head)
        );
        let required_level = marker?.required_level;
        let mut state = match state {
            Err(CatalogError::Damaged { .. }) if reader.has_head_changed(&stored).await? => {
                return Err(CatalogError::Superseded);
            }
            result => result?,
        };
        if let Some(check) = &self.token_check
            && !check.allows_takeover(&state, &self.bucket).await?
        {
            sleep(REFUSED_TAKEOVER_DELAY).await;
            return Err(CatalogError::Superseded);
        }
        let mut changes = Vec::new();
        // Below level 3, each term counted the versions of the default retention in memory.
        if state.required_level < FormatLevel::V3 {
            let version = RetentionCondition::compute_version_after(stored.head.term);
            changes.push(Change::SetDefaultRetentionVersion(version));
        }
        if state.required_level < required_level {
            changes.push(Change::RequireFormatLevel(required_level));
        }
        changes.iter().for_each(|change| state.apply(change.clone()));
        head.tail.extend(changes);
        let store =
            CatalogStore::take_over(reader, &self.environment, stored, head, &state).await?;
        Ok((store, state))
    }

    /// Polls the head until its leader has resigned, has been replaced by this process or is silent.
    async fn wait_for_vacancy(
        &mut self,
        reader: &CatalogReader,
    ) -> Result<StoredHead, CatalogError> {
        let (mut unchanged_poll_count, mut damaged_poll_count) = (0, 0);
        let mut replica_update_time = Instant::now();
        loop {
            let (previous_version, poll_timer) = (self.known_version, sleep(POLL_INTERVAL));
            match self.poll_head(reader).await {
                Ok(stored) => {
                    let is_unchanged = stored.head.version == previous_version;
                    unchanged_poll_count = if is_unchanged { unchanged_poll_count + 1 } else { 1 };
                    let leader = stored.head.leader.as_ref();
                    if leader.is_none_or(|leader| self.is_successor_of(leader))
                        || unchanged_poll_count > TAKEOVER_POLL_COUNT
                    {
                        return Ok(stored);
                    }
                    if let (Some(check), Some(leader)) = (&mut self.token_check, leader)
                        && previous_version > 0
                        && !is_unchanged
                    {
                        check.check_leader(leader).await;
                    }
                    if !is_unchanged
                        && Instant::now() >= replica_update_time
                        && let Err(error) =
                            self.replica.load_state(reader, &mut stored.head.clone()).await
                    {
                        // The takeover reports damage that persists.
                        tracing::warn!(%error, "cannot follow the catalog");
                        replica_update_time = Instant::now() + REPLICA_RETRY_DELAY;
                    }
                }
                // Like the leader, a running standby waits for the store to return the right head.
                Err(error @ CatalogError::Damaged { .. }) if previous_version > 0 => {
                    tracing::error!(%error, "cannot read the catalog");
                    unchanged_poll_count = 0;
                }
                // A running leader replaces a head that was altered in transit.
                Err(CatalogError::Damaged { .. }) if damaged_poll_count < TAKEOVER_POLL_COUNT => {
                    damaged_poll_count += 1;
                }
                Err(error) => return Err(error),
            }
            poll_timer.await;
        }
    }

    async fn poll_head(&mut self, reader: &CatalogReader) -> Result<StoredHead, CatalogError> {
        let stored = reader.read_head(HEAD_KEY).await?;
        if stored.object_version.is_none() && self.known_version > 0 {
            return Err(CatalogError::missing(HEAD_KEY));
        }
        check_head_version(&stored.head, self.known_version)?;
        self.has_seen_write |= (1..stored.head.version).contains(&self.known_version);
        self.known_version = stored.head.version;
        Ok(stored)
    }

    async fn load_verified_state(
        &mut self,
        reader: &CatalogReader,
        stored: &StoredHead,
        head: &mut Head,
    ) -> Result<CatalogState, CatalogError> {
        let has_unverified_chunk = head.chunks.iter().any(|chunk| chunk.checksum.is_none());
        // Release 0.1.0 writes no backup, so only manifests can show that its head is outdated.
        let may_lack_backup = head.cluster_id.is_none() && !self.has_seen_write;
        if !self.has_seen_write {
            check_head_is_latest(&self.bucket, stored).await?;
        }
        let state = self.replica.load_state(reader, head).await?;
        if has_unverified_chunk || may_lack_backup {
            check_manifests_are_listed(&self.bucket, stored, &state).await?;
        }
        Ok(state)
    }
}
