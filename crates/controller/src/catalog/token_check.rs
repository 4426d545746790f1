//! Keeps a controller with another admin token from taking over: that of a second deployment, or a
//! standby that has missed a rotation. A rotation can end any acceptance, so none is cached.
//!
//! Only the refusal of a node that is seen writing to this store counts as evidence. The addresses in a copy
//! of a bucket belong to the original cluster, whose token may rightly differ.

use std::time::Duration;

use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use pagestore_bucket::Bucket;
use pagestore_platform::Environment;
use pagestore_protocol::{
    Authenticator, Connection,
    control::{ServerRequest, StoredHeartbeat},
};
use pagestore_types::{ApiError, DatabaseId, ErrorCode, LogId, Secret};
use tokio::time::{Instant, sleep, timeout};

use super::{CatalogError, CatalogState, format::LeaderIdentity};

/// It is at most the interval between two polls of the head, so a check delays no poll.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(250);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A server that no controller accepts stores several heartbeats within this time.
const STORED_HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct TokenCheck {
    environment: Environment,
    authenticator: Authenticator,
    /// The token that the latest leader to answer has refused.
    refused_token: Option<Secret>,
    next_check_time: Instant,
}

impl TokenCheck {
    pub fn new(environment: Environment, authenticator: Authenticator) -> Self {
        let next_check_time = Instant::now();
        Self { environment, authenticator, refused_token: None, next_check_time }
    }

    /// Returns the connection to the node at `address`, or its refusal of `token`, or `None` if it does not say.
    async fn present_token(
        &self,
        address: &str,
        token: &Secret,
    ) -> Option<Result<Connection, ApiError>> {
        let handshake = Connection::connect(&self.environment, address, token);
        match timeout(HANDSHAKE_TIMEOUT, handshake).await.ok()? {
            Err(error) if error.code != ErrorCode::Unauthenticated => None,
            result => Some(result),
        }
    }

    /// Returns whether the server at `address` and this controller accept each other's token, which
    /// differ during a rotation. Returns `None` if the server does not answer.
    async fn check_server(&self, address: &str, token: &Secret) -> Option<bool> {
        let Ok(connection) = self.present_token(address, token).await? else { return Some(false) };
        let request = ServerRequest::GetSigningKeyId;
        let key_id =
            connection.call_server(DatabaseId(0), request, HANDSHAKE_TIMEOUT).await.ok()?;
        Some(self.authenticator.find_admin_token_removal(key_id).is_some())
    }

    /// Presents the token to a `leader` that has just written the head.
    pub(super) async fn check_leader(&mut self, leader: &LeaderIdentity) {
        if Instant::now() < self.next_check_time {
            return;
        }
        self.next_check_time = Instant::now() + CHECK_INTERVAL;
        let token = self.authenticator.get_admin_token().get_secret();
        match self.present_token(&leader.address, &token).await {
            Some(Ok(_)) => self.refused_token = None,
            Some(Err(_)) if self.refused_token.as_ref() != Some(&token) => {
                tracing::error!(
                    leader = leader.address,
                    "the active controller refuses this controller's admin token, so this one will \
                     not take over unless a server accepts it; correct the token or the bucket"
                );
                self.refused_token = Some(token);
            }
            _ => {}
        }
    }

    /// The servers decide. If none passes [`Self::check_server`], the refusal of a leader or a server forbids the takeover.
    pub(super) async fn allows_takeover(
        &self,
        state: &CatalogState,
        bucket: &Bucket,
    ) -> Result<bool, CatalogError> {
        let token = &self.authenticator.get_admin_token().get_secret();
        let is_refused_by_leader = self.refused_token.as_ref() == Some(token);
        let mut checks =
            FuturesUnordered::from_iter(state.servers.values().map(|server| async move {
                (self.check_server(&server.address, token).await, server.log_id)
            }));
        let mut refusing_log_ids = Vec::new();
        while let Some((is_accepted, log_id)) = checks.next().await {
            match is_accepted {
                Some(true) => return Ok(true),
                Some(false) => refusing_log_ids.push(log_id),
                None => {}
            }
        }
        Ok(!is_refused_by_leader && !is_any_process_on_store(&refusing_log_ids, bucket).await?)
    }
}

/// Returns whether the server of any of `log_ids` stores its heartbeats in `bucket`.
async fn is_any_process_on_store(log_ids: &[LogId], bucket: &Bucket) -> Result<bool, CatalogError> {
    if log_ids.is_empty() {
        return Ok(false);
    }
    let keys = Vec::from_iter(log_ids.iter().map(|&log_id| StoredHeartbeat::get_key(log_id)));
    let read_contents = async || {
        let objects = try_join_all(keys.iter().map(|key| bucket.get(key))).await?;
        Ok::<_, CatalogError>(Vec::from_iter(objects.into_iter().flatten().map(|it| it.content)))
    };
    let previous = read_contents().await?;
    sleep(STORED_HEARTBEAT_TIMEOUT).await;
    let has_changed = read_contents().await? != previous;
    if has_changed {
        tracing::error!(
            "the servers of this store refuse this controller's admin token, or present one that it \
             lacks, so it will not take over; correct the token or the bucket"
        );
    }
    Ok(has_changed)
}
