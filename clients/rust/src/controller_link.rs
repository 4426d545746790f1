//! Finds the active controller among the configured ones.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use pagestore_protocol::{ControllerSearch, Request, Response, control::ControllerRequest};
use pagestore_types::{ApiError, ErrorCode};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    endpoint::{Connector, Endpoint},
    retry::{Retry, generate_retry_delay},
};

pub(crate) struct ControllerLink {
    pub connector: Connector,
    /// Never empty.
    endpoints: Vec<Endpoint>,
    preferred_index: AtomicUsize,
}

impl ControllerLink {
    pub fn new(connector: Connector, addresses: Vec<String>) -> Self {
        let endpoints = addresses.into_iter().map(Endpoint::new).collect();
        Self { connector, endpoints, preferred_index: AtomicUsize::new(0) }
    }

    /// Calls the active controller, with retries.
    pub async fn call<T: DeserializeOwned>(
        &self,
        request: ControllerRequest,
        retry: &mut Retry,
    ) -> Result<T, ApiError> {
        self.call_with_retry_condition(request, retry, ApiError::is_retryable).await
    }

    pub async fn call_with_retry_condition<T: DeserializeOwned>(
        &self,
        request: ControllerRequest,
        retry: &mut Retry,
        should_retry: impl Fn(&ApiError) -> bool,
    ) -> Result<T, ApiError> {
        let request = Request::Controller(Box::new(request));
        loop {
            let error = match self.try_each_controller(&request, retry).await {
                Err(error) if should_retry(&error) => error,
                result => return result?.decode_json(),
            };
            let environment = &self.connector.environment;
            let delay = generate_retry_delay(environment, retry.record_failure(), &error);
            let wait = async {
                sleep(delay).await;
                Ok(())
            };
            retry.run_step(wait, &error).await?;
        }
    }

    /// Sends `request` to each controller in turn until one does not answer `unavailable`.
    pub async fn try_each_controller(
        &self,
        request: &Request,
        retry: &mut Retry,
    ) -> Result<Response, ApiError> {
        let first_index = self.preferred_index.load(Relaxed);
        let mut search = ControllerSearch::new(self.endpoints.len(), first_index);
        while let Some(index) = search.take_next_index() {
            match self.try_controller(&self.endpoints[index], request, retry.deadline).await {
                Err(error) if error.code == ErrorCode::Unavailable => {
                    retry.record_failure();
                    search.record_failure(error);
                    let next_index = (index + 1) % self.endpoints.len();
                    let _ =
                        self.preferred_index.compare_exchange(index, next_index, Relaxed, Relaxed);
                }
                result => {
                    self.preferred_index.store(index, Relaxed);
                    return result;
                }
            }
        }
        // The `retry_after_ms` of one controller must not delay the next attempt at the others.
        Err(ApiError { retry_after_ms: None, ..search.into_error() })
    }

    async fn try_controller(
        &self,
        endpoint: &Endpoint,
        request: &Request,
        deadline: Instant,
    ) -> Result<Response, ApiError> {
        let connection =
            timeout_at(deadline, endpoint.connect(&self.connector)).await.map_err(|_| {
                ApiError::unavailable(format!("{} did not accept a connection", endpoint.address))
            })??;
        connection.send(request, deadline).await
    }
}
