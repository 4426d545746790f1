//! Connections that are opened on demand and shared.
//!
//! Invariants:
//! - An endpoint makes one connection attempt at a time, under the lock of `last_attempt`.
//! - A pool holds one reference to each of its endpoints and each user one more, so a count of 2
//!   identifies the last user.

use std::{collections::BTreeMap, sync::Arc};

use pagestore_platform::Environment;
use pagestore_protocol::Connection;
use pagestore_types::{ApiError, Secret};
use parking_lot::Mutex;
use tokio::time::Instant;

/// What is needed to open a connection.
pub(crate) struct Connector {
    pub environment: Environment,
    pub token: Mutex<Secret>,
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

    /// Returns an open connection that has the current token. Concurrent callers share one attempt
    /// and its failure.
    pub async fn connect(&self, connector: &Connector) -> Result<Connection, ApiError> {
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
        let result = Connection::connect(&connector.environment, &self.address, &token).await;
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
