//! The controller's calls to page servers, over one connection per server process.
//!
//! Invariant: connections are keyed by log id, and every call ends when that log does. A call thus
//! never waits for a process that the catalog has declared down.

use std::{collections::BTreeMap, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use pagestore_platform::Environment;
use pagestore_protocol::{Connection, control::ServerRequest};
use pagestore_types::{ApiError, DatabaseId, LogId, Secret};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::{
    catalog::{CatalogState, ServerRecord},
    leader::Leader,
};

/// It exceeds the 30 s that the shutdown of an attachment may take.
const CALL_TIMEOUT: Duration = Duration::from_secs(35);

/// Concurrent callers share one attempt to connect.
type ConnectAttempt = Shared<BoxFuture<'static, Result<Connection, ApiError>>>;

pub(crate) struct ServerLinks {
    environment: Environment,
    token: Secret,
    attempts: Mutex<BTreeMap<LogId, ConnectAttempt>>,
}

impl ServerLinks {
    pub fn new(environment: Environment, token: Secret) -> Self {
        Self { environment, token, attempts: Mutex::default() }
    }

    fn connect(&self, server: &ServerRecord) -> ConnectAttempt {
        let mut attempts = self.attempts.lock();
        let is_usable = |attempt: &&ConnectAttempt| {
            attempt.peek().is_none_or(|result| result.as_ref().is_ok_and(|link| !link.is_closed()))
        };
        if let Some(attempt) = attempts.get(&server.log_id).filter(is_usable) {
            return attempt.clone();
        }
        let (environment, token) = (self.environment.clone(), self.token.clone());
        let address = server.address.clone();
        let attempt = async move { Connection::connect(&environment, &address, &token).await };
        let attempt = attempt.boxed().shared();
        attempts.insert(server.log_id, attempt.clone());
        attempt
    }

    /// Closes the connections to processes that have ended.
    pub fn retain_live(&self, state: &CatalogState) {
        self.attempts.lock().retain(|&log_id, _| !state.has_log_ended(log_id));
    }
}

impl Leader {
    /// Fails as soon as the process is declared down, even if its connection still responds.
    pub async fn call_server<T: DeserializeOwned>(
        &self,
        server: &ServerRecord,
        database_id: DatabaseId,
        request: ServerRequest,
    ) -> Result<T, ApiError> {
        let call = async {
            let connection = self.links.connect(server).await?;
            connection.call_server(database_id, request, CALL_TIMEOUT).await
        };
        tokio::select! {
            biased;
            () = self.catalog.wait_for_log_end(server.log_id) => {
                Err(ApiError::unavailable(format!("server {} has failed", server.id)))
            }
            result = call => result,
        }
    }
}
