//! Keeps a version readable beyond the retention.
//!
//! A hold ends with its token. After an outage, a server waits only 10 s for the holds that could not be renewed.

use std::{convert::Infallible, time::Duration};

use pagestore_protocol::control::ServerRequest;
use pagestore_types::{ApiError, Lsn};
use tokio::time::timeout;

use crate::Database;

const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Returns how long to wait after an attempt to take or renew a hold.
pub fn select_renewal_delay<T>(result: &Result<T, ApiError>, interval: Duration) -> Duration {
    if result.as_ref().is_err_and(ApiError::is_retryable) { RETRY_DELAY } else { interval }
}

impl Database {
    /// Keeps `lsn` readable for `duration`, whatever the retention. A later call with the same
    /// `hold_id` replaces the hold, so a zero `duration` ends it.
    pub async fn hold_version(
        &self,
        hold_id: u64,
        lsn: Lsn,
        duration: Duration,
    ) -> Result<(), ApiError> {
        // If that fails, the former token still extends the hold until it expires.
        let replacement = match duration.is_zero() {
            true => Ok(()),
            false => Box::pin(self.get_route().replace_stale_connection()).await,
        };
        let duration_s = duration.as_secs().saturating_add((duration.subsec_nanos() > 0).into());
        let request = ServerRequest::HoldVersion { hold_id, lsn, duration_s };
        self.call_server::<()>(request, self.get_config().request_timeout).await?;
        // A request that has moved to another server has the current token.
        replacement.or_else(|error| {
            if self.get_route().has_stale_connection() { Err(error) } else { Ok(()) }
        })
    }

    /// Repeats [`Self::hold_version`] every `interval`, and at once after a failure or a new token.
    /// If the hold ends nevertheless, reads fail with `lsn_expired`.
    pub async fn renew_hold(
        &self,
        hold_id: u64,
        lsn: Lsn,
        duration: Duration,
        interval: Duration,
    ) -> Infallible {
        let route = self.get_route();
        let connector = &route.get_controller().connector;
        let mut token = connector.get_application_token();
        let mut delay = if route.has_stale_connection() { Duration::ZERO } else { interval };
        loop {
            _ = timeout(delay, connector.wait_for_other_token(&token)).await;
            token = connector.get_application_token();
            delay =
                select_renewal_delay(&self.hold_version(hold_id, lsn, duration).await, interval);
        }
    }
}
