//! Sends a node's requests to whichever of the configured controllers is active.
//!
//! The client's link is unsuitable for heartbeats: it retries with delays, shares one deadline among
//! all controllers, and makes a call wait for another call's connection attempt.

use std::time::Duration;

use pagestore_platform::Environment;
use pagestore_types::{ApiError, ErrorCode};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::{Authenticator, Connection, ControllerSearch, control::ControllerRequest};

/// The outcome of a call that no controller has accepted.
#[derive(Debug)]
pub struct CallFailure {
    pub error: ApiError,
    /// The cause, if a controller uses another store or knows another process with this server's id.
    pub refusal: Option<String>,
}

/// A node's connection to the active controller.
pub struct ControllerLink {
    environment: Environment,
    authenticator: Authenticator,
    addresses: Vec<String>,
    /// The controller that answered last, by its index in `addresses`.
    active: Mutex<Option<(usize, Connection)>>,
}

impl ControllerLink {
    pub fn new(
        environment: Environment,
        authenticator: Authenticator,
        addresses: Vec<String>,
    ) -> Self {
        Self { environment, authenticator, addresses, active: Mutex::new(None) }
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
        self.call_and_detect_refusal(request, attempt_timeout)
            .await
            .map_err(|failure| failure.error)
    }

    /// Like [`Self::call`], but it tells a refusal of this node from the absence of a leader.
    pub async fn call_and_detect_refusal<T: DeserializeOwned>(
        &self,
        request: ControllerRequest,
        attempt_timeout: Duration,
    ) -> Result<T, CallFailure> {
        let mut refusal = None;
        let (first_index, mut connection) = self.active.lock().clone().unzip();
        let mut search = ControllerSearch::new(self.addresses.len(), first_index.unwrap_or(0));
        while let Some(index) = search.take_next_index() {
            let attempt = self.call_at(index, connection.take(), request.clone(), attempt_timeout);
            match timeout(attempt_timeout, attempt).await {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(error)) => {
                    if error.code == ErrorCode::PermissionDenied || error.owner.is_some() {
                        refusal = Some(error.message.clone());
                    }
                    search.record_failure(error);
                }
                Err(_) => search.record_failure(ApiError::unavailable(format!(
                    "controller {} did not answer within {attempt_timeout:?}",
                    self.addresses[index]
                ))),
            }
        }
        Err(CallFailure { error: search.into_error(), refusal })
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
                let address = &self.addresses[index];
                Connection::connect_as_node(&self.environment, address, &self.authenticator).await?
            }
        };
        let reply = connection.call_controller(request, attempt_timeout).await?;
        *self.active.lock() = Some((index, connection));
        Ok(reply)
    }
}
