//! Sends requests to whichever of the configured controllers is active.

use std::time::Duration;

use pagestore_platform::Environment;
use pagestore_protocol::{Connection, control::ControllerRequest};
use pagestore_types::{ApiError, Secret};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

pub(crate) struct ControllerLink {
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

    /// Tries each controller once, starting with the one that answered last. An error has the
    /// messages of all, since that of a standby does not say why the leader refused.
    pub async fn call<T: DeserializeOwned>(
        &self,
        request: ControllerRequest,
        attempt_timeout: Duration,
    ) -> Result<T, ApiError> {
        let (first_index, mut connection) = self.active.lock().clone().unzip();
        let mut last_error = ApiError::unavailable("no controller is configured");
        for offset in 0..self.addresses.len() {
            let index = (first_index.unwrap_or(0) + offset) % self.addresses.len();
            let attempt = self.call_at(index, connection.take(), request.clone(), attempt_timeout);
            let mut error = match timeout(attempt_timeout, attempt).await {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(error)) => error,
                Err(_) => ApiError::unavailable(format!(
                    "controller {} did not answer within {attempt_timeout:?}",
                    self.addresses[index]
                )),
            };
            if offset > 0 {
                error.message = format!("{}; {}", last_error.message, error.message);
            }
            last_error = error;
        }
        Err(last_error)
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
