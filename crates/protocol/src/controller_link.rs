//! Sends requests to whichever of the configured controllers is active.
//!
//! The client's link is unsuitable for heartbeats: it retries with delays, shares one deadline among
//! all controllers, and makes a call wait for another call's connection attempt.

use std::time::Duration;

use pagestore_platform::Environment;
use pagestore_types::{ApiError, Secret};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::{Connection, ControllerSearch, control::ControllerRequest};

/// A node's connection to the active controller.
pub struct ControllerLink {
    environment: Environment,
    token: Secret,
    addresses: Vec<String>,
    /// The controller that answered last, by its index in `addresses`.
    active: Mutex<Option<(usize, Connection)>>,
}

impl ControllerLink {
    pub fn new(environment: Environment, token: Secret, addresses: Vec<String>) -> Self {
        Self { environment, token, addresses, active: Mutex::new(None) }
    }

    pub fn count_controllers(&self) -> usize {
        self.addresses.len()
    }

    /// Tries each controller once, starting with the one that answered last. Each has its own
    /// `attempt_timeout`, and any error leads to the next one.
    pub async fn call<T: DeserializeOwned>(
        &self,
        request: ControllerRequest,
        attempt_timeout: Duration,
    ) -> Result<T, ApiError> {
        let (first_index, mut connection) = self.active.lock().clone().unzip();
        let mut search = ControllerSearch::new(self.addresses.len(), first_index.unwrap_or(0));
        while let Some(index) = search.take_next_index() {
            let attempt = self.call_at(index, connection.take(), request.clone(), attempt_timeout);
            match timeout(attempt_timeout, attempt).await {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(error)) => search.record_failure(error),
                Err(_) => search.record_failure(ApiError::unavailable(format!(
                    "controller {} did not answer within {attempt_timeout:?}",
                    self.addresses[index]
                ))),
            }
        }
        Err(search.into_error())
    }

    async fn call_at<T: DeserializeOwned>(
        &self,
        index: usize,
        connection: Option<Connection>,
        request: ControllerRequest,
        attempt_timeout: Duration,
    ) -> Result<T, ApiError> {
        let connection = match connection.filter(|connection| !connection.is_closed()) {
            Some(connection) => connection,
            None => {
                Connection::connect(&self.environment, &self.addresses[index], &self.token).await?
            }
        };
        let reply = connection.call_controller(request, attempt_timeout).await?;
        *self.active.lock() = Some((index, connection));
        Ok(reply)
    }
}
