//! Connections that are opened on demand and shared.
//!
//! Invariant: an endpoint makes one connection attempt at a time, under the lock of `last_attempt`.

use std::sync::Arc;

use pagestore_platform::Environment;
use pagestore_platform::sync::Mutex;
use pagestore_types::{ApiError, ErrorCode, ProcessId, Secret};
use tokio::{sync::Notify, time::Instant};

use crate::{Authenticator, Connection, Peer, SharedSecret};

/// A prefix token, and the token for one database that it has been exchanged for. Clones share them.
#[derive(Clone, Default)]
pub struct ExchangedToken(Arc<Mutex<Option<(Secret, Secret)>>>);

/// What a client or a node needs to open a connection.
pub struct Connector {
    pub environment: Environment,
    /// The application's or the node's token, which derived connectors share.
    token: SharedSecret,
    token_change: Arc<Notify>,
    /// It replaces `token` for as long as that is its prefix token.
    exchanged_token: ExchangedToken,
    /// A node presents its own process id, and verifies that of its peer.
    node_authenticator: Option<Authenticator>,
    /// The controller that answered last. A server of another store refuses its id.
    pub(crate) controller_id: Mutex<Option<ProcessId>>,
}

impl Connector {
    pub(crate) fn new(
        environment: Environment,
        token: SharedSecret,
        node_authenticator: Option<Authenticator>,
    ) -> Self {
        let (token_change, exchanged_token, controller_id) = Default::default();
        Self {
            environment,
            token,
            token_change,
            exchanged_token,
            node_authenticator,
            controller_id,
        }
    }

    pub(crate) fn derive_connector(&self, exchanged_token: ExchangedToken) -> Self {
        let connector = Self::new(self.environment.clone(), self.token.clone(), None);
        Self { token_change: self.token_change.clone(), exchanged_token, ..connector }
    }

    /// Returns the token that a new connection presents.
    pub fn get_token(&self) -> Secret {
        let token = self.get_application_token();
        match &*self.exchanged_token.0.lock() {
            Some((prefix_token, database_token)) if *prefix_token == token => {
                database_token.clone()
            }
            _ => token,
        }
    }

    pub fn get_application_token(&self) -> Secret {
        self.token.get_secret()
    }

    /// Returns false, and changes nothing, if `prefix_token` has been replaced.
    pub(crate) fn set_exchanged_token(&self, prefix_token: Secret, database_token: Secret) -> bool {
        let mut exchanged_token = self.exchanged_token.0.lock();
        let is_current = prefix_token == self.get_application_token();
        if is_current {
            *exchanged_token = Some((prefix_token, database_token));
        }
        is_current
    }

    pub fn set_token(&self, token: Secret) {
        self.token.set_secret(token);
        self.token_change.notify_waiters();
    }

    /// Returns once the application's token differs from `token`.
    pub async fn wait_for_other_token(&self, token: &Secret) {
        loop {
            let change = self.token_change.notified();
            if self.get_application_token() != *token {
                return;
            }
            change.await;
        }
    }

    async fn connect(
        &self,
        Endpoint { address, peer, .. }: &Endpoint,
        controller_id: Option<ProcessId>,
    ) -> Result<Connection, ApiError> {
        let environment = &self.environment;
        match &self.node_authenticator {
            Some(authenticator) => {
                Connection::connect_as_node(environment, address, authenticator).await
            }
            None => {
                let (token, peer) = (&self.get_token(), peer.clone());
                Connection::connect_to_peer(environment, address, token, controller_id, peer).await
            }
        }
    }
}

enum LastAttempt {
    None,
    Connected(Connection),
    Failed { error: ApiError, token: Secret, end_time: Instant },
}

/// One address and at most one current connection to it, which closes with the endpoint.
pub struct Endpoint {
    pub address: String,
    peer: Arc<Peer>,
    last_attempt: tokio::sync::Mutex<LastAttempt>,
}

impl Endpoint {
    pub fn new(address: String, peer: Arc<Peer>) -> Self {
        Self { address, peer, last_attempt: LastAttempt::None.into() }
    }

    /// Connects to a page server. If it uses another store than the controller, the route is wrong
    /// or outdated, so the refusal is retryable.
    pub async fn connect(&self, connector: &Connector) -> Result<Connection, ApiError> {
        let controller_id = *connector.controller_id.lock();
        self.open_connection(connector, controller_id).await.map_err(|error| match error.code {
            ErrorCode::PermissionDenied => ApiError::unavailable(error.message),
            _ => error,
        })
    }

    /// Returns an open connection that has the current token. Concurrent callers share one attempt
    /// and its failure.
    pub(crate) async fn open_connection(
        &self,
        connector: &Connector,
        controller_id: Option<ProcessId>,
    ) -> Result<Connection, ApiError> {
        let start_time = Instant::now();
        let mut last_attempt = self.last_attempt.lock().await;
        let token = connector.get_token();
        match &*last_attempt {
            LastAttempt::Connected(connection)
                if !connection.is_closed() && connection.has_token(&token) =>
            {
                return Ok(connection.clone());
            }
            LastAttempt::Failed { error, token: failed_token, end_time }
                if *end_time > start_time && *failed_token == token =>
            {
                return Err(error.clone());
            }
            _ => {}
        }
        let result = connector.connect(self, controller_id).await;
        *last_attempt = match &result {
            Ok(connection) => LastAttempt::Connected(connection.clone()),
            Err(error) => {
                LastAttempt::Failed { error: error.clone(), token, end_time: Instant::now() }
            }
        };
        result
    }
}
