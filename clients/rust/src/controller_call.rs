//! Calls to the active controller, within the deadline of a [`Retry`].

use std::time::Duration;

use pagestore_protocol::{
    CallHeader, ControllerLink, Request, Response, control::ControllerRequest,
};
use pagestore_types::{ApiError, ErrorCode};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use crate::retry::{Retry, generate_retry_delay};

/// A controller answers `unavailable` after 60 s of an operation that continues. One that has failed
/// is detected much sooner.
const MIN_OPERATION_WAIT: Duration = Duration::from_secs(50);

impl Retry {
    /// Repeats `request` for as long as `should_retry` accepts its errors.
    pub async fn call_controller<T: DeserializeOwned>(
        &mut self,
        link: &ControllerLink,
        request: ControllerRequest,
        call_id: Option<u64>,
        should_retry: impl Fn(&ApiError) -> bool,
    ) -> Result<T, ApiError> {
        let request = Request::Controller(Box::new(request));
        let mut header = CallHeader::new(&link.connector.environment);
        header.call_id = call_id.unwrap_or(header.call_id);
        header.is_idempotency_key = call_id.is_some();
        let mut previous_message = None;
        loop {
            let attempt = header.create_attempt(request.clone());
            let mut error = match self.try_each_controller(link, &attempt).await {
                // The `retry_after_ms` of one controller must not delay an attempt at the others.
                Err(error) if error.code == ErrorCode::Unavailable && should_retry(&error) => {
                    ApiError { retry_after_ms: None, ..error }
                }
                Err(error) if should_retry(&error) => error,
                result => match header.handle_response(result?, self.deadline)? {
                    Some(response) => return response.decode_json(),
                    None => continue,
                },
            };
            // An attempt that the deadline has ended does not say why the earlier ones failed.
            if let Some(message) = previous_message.replace(error.message.clone())
                && Instant::now() >= self.deadline
            {
                error.message = format!("{message}; {}", error.message);
            }
            let environment = &link.connector.environment;
            let delay = generate_retry_delay(environment, self.record_failure(), &error);
            let wait = async {
                sleep(delay).await;
                Ok(())
            };
            self.run_step(wait, &error).await?;
        }
    }

    /// Sends `request` to each controller until one does not answer `unavailable`.
    pub async fn try_each_controller(
        &mut self,
        link: &ControllerLink,
        request: &Request,
    ) -> Result<Response, ApiError> {
        let (deadline, mut attempt_time) = (self.deadline, Instant::now());
        let should_continue = |error: &ApiError| {
            let is_unavailable = error.code == ErrorCode::Unavailable;
            if std::mem::replace(&mut attempt_time, Instant::now()).elapsed() >= MIN_OPERATION_WAIT
            {
                self.record_recovery();
            }
            if is_unavailable {
                self.record_failure();
            }
            is_unavailable
        };
        link.try_each_controller(request, || deadline, should_continue).await
    }
}
