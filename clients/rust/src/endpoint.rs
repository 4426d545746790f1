//! Connections that are opened on demand and shared.
//!
//! Invariants:
//! - An endpoint makes one connection attempt at a time, under the lock of `last_attempt`.
//! - A pool holds one reference to each of its endpoints and each user one more, so a count of 2
//!   identifies the last user.

use std::{collections::BTreeMap, sync::Arc};

use pagestore_platform::Environment;
use pagestore_protocol::Connection;
use pagestore_types::{ApiError, ErrorCode, ProcessId, Secret};
use parking_lot::Mutex;
use tokio::time::Instant;

/// What is needed to open a connection.
pub(crate) struct Connector {
    pub environment: Environment,
    pub token: Mutex<Secret>,
    /// The controller that answered last. A server of another store refuses its id.
    pub controller_id: Mutex<Option<ProcessId>>,
}

impl Connector {
    pub fn get_token(&self) -> Secret {
        self.token.lock().clone()
    }
}

enum LastAttempt {
    None,
    Connected(Connection),
    Failed { error: ApiError, end_time: Instant },
}

/// One address and at most one current connection to it.
pub(crate) struct Endpoint {
    pub address: String,
    last_attempt: tokio::sync::Mutex<LastAttempt>,
}

impl Endpoint {
    pub fn new(address: String) -> Self {
        Self { address, last_attempt: LastAttempt::None.into() }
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
    pub async fn open_connection(
        &self,
        connector: &Connector,
        process_id: Option<ProcessId>,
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
            LastAttempt::Failed { error, end_time } if *end_time > start_time => {
                return Err(error.clone());
            }
            _ => {}
        }
        let environment = &connector.environment;
        let result =
            Connection::connect_with_process_id(environment, &self.address, &token, process_id)
                .await;
        *last_attempt = match &result {
            Ok(connection) => LastAttempt::Connected(connection.clone()),
            Err(error) => LastAttempt::Failed { error: error.clone(), end_time: Instant::now() },
        };
        result
    }
}

/// The endpoints that a group of databases shares.
#[derive(Default)]
pub(crate) struct EndpointPool {
    endpoints: Mutex<BTreeMap<String, Arc<Endpoint>>>,
}

impl EndpointPool {
    pub fn get_endpoint(&self, address: &str) -> Arc<Endpoint> {
        let create_endpoint = || Arc::new(Endpoint::new(address.to_owned()));
        self.endpoints.lock().entry(address.to_owned()).or_insert_with(create_endpoint).clone()
    }

    /// Releases one reference, and closes the connection if no other database uses it.
    pub fn release_endpoint(&self, endpoint: Arc<Endpoint>) {
        let mut endpoints = self.endpoints.lock();
        if Arc::strong_count(&endpoint) == 2 {
            endpoints.remove(&endpoint.address);
        }
    }
}
