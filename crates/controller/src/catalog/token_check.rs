//! Keeps the controller of a second deployment, with another admin token, from taking over.
//!
//! Only a leader that is seen writing this store's catalog counts as evidence. The addresses in a copy
//! of a bucket belong to the original cluster, whose token may rightly differ.

use std::time::Duration;

use futures::future::join_all;
use pagestore_platform::Environment;
use pagestore_protocol::{Connection, SharedSecret};
use pagestore_types::{ErrorCode, Secret};
use tokio::time::{Instant, timeout};

use super::{CatalogState, format::LeaderIdentity};

/// It is at most the interval between two polls of the head, so a check delays no takeover.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(250);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct TokenCheck {
    environment: Environment,
    token: SharedSecret,
    accepting_leader: Option<LeaderIdentity>,
    /// The token that the latest leader to answer has refused.
    refused_token: Option<Secret>,
    next_check_time: Instant,
}

impl TokenCheck {
    pub fn new(environment: Environment, token: SharedSecret) -> Self {
        let next_check_time = Instant::now();
        Self { environment, token, accepting_leader: None, refused_token: None, next_check_time }
    }

    /// Returns whether the node at `address` accepts `token`, or `None` if it does not say.
    async fn present_token(&self, address: &str, token: &Secret) -> Option<bool> {
        let handshake = Connection::connect(&self.environment, address, token);
        match timeout(HANDSHAKE_TIMEOUT, handshake).await.ok()? {
            Ok(_) => Some(true),
            Err(error) => (error.code == ErrorCode::Unauthenticated).then_some(false),
        }
    }

    /// Presents the token to a `leader` that has just written the head.
    pub(super) async fn check_leader(&mut self, leader: &LeaderIdentity) {
        if self.accepting_leader.as_ref() == Some(leader) || Instant::now() < self.next_check_time {
            return;
        }
        self.next_check_time = Instant::now() + CHECK_INTERVAL;
        let token = self.token.get_secret();
        match self.present_token(&leader.address, &token).await {
            Some(true) => {
                (self.accepting_leader, self.refused_token) = (Some(leader.clone()), None)
            }
            Some(false) if self.refused_token.as_ref() != Some(&token) => {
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

    /// After a leader's refusal, the servers decide which of the two had the wrong token.
    pub(super) async fn allows_takeover(&self, state: &CatalogState) -> bool {
        let token = self.token.get_secret();
        if self.refused_token.as_ref() != Some(&token) {
            return true;
        }
        let checks = state.servers.values().map(|it| self.present_token(&it.address, &token));
        join_all(checks).await.contains(&Some(true))
    }
}
