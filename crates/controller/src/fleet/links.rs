//! The controller's connections to page servers, one per server process.
//!
//! Invariant: a connection is keyed by log id, and is only to the process that has presented that id
//! in its handshake, which proves that it uses this store.

use std::{collections::BTreeMap, io::ErrorKind, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use pagestore_platform::Environment;
use pagestore_protocol::{Authenticator, Connection, Request};
use pagestore_types::{ApiError, LogId, ProcessId};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::catalog::{CatalogState, ServerRecord};

const PING_TIMEOUT: Duration = Duration::from_secs(2);
/// A refusal takes one round trip.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(100);

/// Concurrent callers share one attempt to connect.
type ConnectAttempt = Shared<BoxFuture<'static, Result<Connection, ApiError>>>;

pub(super) struct LinkFailure {
    pub cause: String,
    /// No process listens at the address, or a firewall rejects the connection.
    pub is_refused: bool,
}

pub(super) struct ServerLinks {
    environment: Environment,
    authenticator: Authenticator,
    attempts: Mutex<BTreeMap<LogId, ConnectAttempt>>,
}

impl ServerLinks {
    pub fn new(environment: Environment, authenticator: Authenticator) -> Self {
        Self { environment, authenticator, attempts: Mutex::default() }
    }

    pub fn connect(&self, server: &ServerRecord) -> ConnectAttempt {
        let mut attempts = self.attempts.lock();
        let is_usable = |attempt: &&ConnectAttempt| {
            attempt.peek().is_none_or(|result| result.as_ref().is_ok_and(|link| !link.is_closed()))
        };
        if let Some(attempt) = attempts.get(&server.log_id).filter(is_usable) {
            return attempt.clone();
        }
        let (environment, authenticator) = (self.environment.clone(), self.authenticator.clone());
        let (address, expected_id) = (server.address.clone(), ProcessId::from(server.log_id));
        let attempt = async move {
            let link = Connection::connect_as_node(&environment, &address, &authenticator).await?;
            if link.get_peer_id() != Some(expected_id) {
                return Err(ApiError::unavailable(format!(
                    "the process at {address} is not {expected_id}"
                )));
            }
            Ok(link)
        };
        let attempt = attempt.boxed().shared();
        attempts.insert(server.log_id, attempt.clone());
        attempt
    }

    /// Succeeds once the process has answered at its advertised address. `allowance` extends the timeout.
    pub async fn ping_server(
        &self,
        server: &ServerRecord,
        allowance: Duration,
    ) -> Result<(), LinkFailure> {
        let ping = async {
            let connection = self.connect(server).await?;
            connection.send(&Request::Ping, Instant::now() + PING_TIMEOUT + allowance).await
        };
        let error: ApiError = match ping.await {
            Ok(_) => return Ok(()),
            Err(error) => error,
        };
        let result = timeout(REFUSAL_TIMEOUT, self.environment.network.connect(&server.address));
        let is_refused =
            matches!(result.await, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused);
        Err(LinkFailure { cause: error.message, is_refused })
    }

    /// Closes the connections to processes that have ended.
    pub fn retain_live(&self, state: &CatalogState) {
        self.attempts.lock().retain(|&log_id, _| !state.has_log_ended(log_id));
    }
}
