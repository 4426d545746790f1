//! Finds the active controller among the configured ones.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use pagestore_protocol::{
    Connection, ControllerSearch, Request, Response, control::ControllerRequest,
};
use pagestore_types::{ApiError, ErrorCode};
use serde::de::DeserializeOwned;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    endpoint::{Connector, Endpoint},
    retry::{Retry, generate_retry_delay},
};

/// How long a call waits for a new connection to a controller that was unreachable, if there are
/// others to try. The attempt continues in the background.
const RECONNECT_WAIT: Duration = Duration::from_millis(20);

struct ControllerEndpoint {
    endpoint: Endpoint,
    was_unreachable: AtomicBool,
    /// Held by the attempt that runs in the background.
    reconnect_lock: Arc<Mutex<()>>,
}

impl ControllerEndpoint {
    async fn open_connection(&self, connector: &Connector) -> Result<Connection, ApiError> {
        let start_time = Instant::now();
        let result = self.endpoint.open_connection(connector, None).await;
        // A prompt failure delays no call, so each call reports it.
        let is_unavailable =
            result.as_ref().is_err_and(|error| error.code == ErrorCode::Unavailable);
        self.was_unreachable
            .store(is_unavailable && start_time.elapsed() > RECONNECT_WAIT, Relaxed);
        result
    }

    async fn reconnect_in_background(
        self: &Arc<Self>,
        connector: &Arc<Connector>,
    ) -> Option<Result<Connection, ApiError>> {
        let guard = self.reconnect_lock.clone().try_lock_owned().ok()?;
        let (controller, connector) = (self.clone(), connector.clone());
        let attempt = tokio::spawn(async move {
            let _guard = guard;
            controller.open_connection(&connector).await
        });
        timeout(RECONNECT_WAIT, attempt).await.ok()?.ok()
    }
}

pub(crate) struct ControllerLink {
    pub connector: Arc<Connector>,
    /// Never empty.
    endpoints: Vec<Arc<ControllerEndpoint>>,
    preferred_index: AtomicUsize,
}

impl ControllerLink {
    pub fn new(connector: Connector, addresses: Vec<String>) -> Self {
        let create_endpoint = |address| {
            Arc::new(ControllerEndpoint {
                endpoint: Endpoint::new(address),
                was_unreachable: AtomicBool::new(false),
                reconnect_lock: Arc::default(),
            })
        };
        let endpoints = addresses.into_iter().map(create_endpoint).collect();
        Self { connector: Arc::new(connector), endpoints, preferred_index: AtomicUsize::new(0) }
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
        controller: &Arc<ControllerEndpoint>,
        request: &Request,
        deadline: Instant,
    ) -> Result<Response, ApiError> {
        let attempt = if self.endpoints.len() > 1 && controller.was_unreachable.load(Relaxed) {
            controller.reconnect_in_background(&self.connector).await
        } else {
            timeout_at(deadline, controller.open_connection(&self.connector)).await.ok()
        };
        let connection = attempt.ok_or_else(|| {
            ApiError::unavailable(format!(
                "{} did not accept a connection",
                controller.endpoint.address
            ))
        })??;
        let result = connection.send(request, deadline).await;
        if matches!(result, Ok(_) | Err(ApiError { owner: Some(_), .. })) {
            *self.connector.controller_id.lock() = connection.get_peer_id();
        }
        result
    }
}
