//! Ends the effects of a request when its token expires.

use std::{pin::pin, time::Duration};

use pagestore_platform::Environment;
use pagestore_protocol::{Permission, Principal};
use pagestore_types::ApiError;
use tokio::time::timeout;

/// Shortens `duration` to the time for which the token of `principal` remains valid.
pub(crate) fn limit_to_token_lifetime(
    duration: Duration,
    principal: Principal,
    environment: &Environment,
) -> Duration {
    let Principal::Database(grant) = principal else { return duration };
    let remaining_us = grant.expires_at.0.saturating_sub(environment.get_wall_time().0);
    duration.min(Duration::from_micros(remaining_us))
}

/// Runs `operation`, and returns its result only if the token of `principal` is still valid then. A
/// token therefore never reveals what was committed after it expired.
pub(crate) async fn run_while_token_is_valid<T>(
    principal: Principal,
    environment: &Environment,
    operation: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let mut operation = pin!(operation);
    if principal == Principal::Admin {
        return operation.await;
    }
    loop {
        let lifetime = limit_to_token_lifetime(Duration::MAX, principal, environment);
        let outcome = timeout(lifetime, &mut operation).await;
        principal.authorize(Permission::Authenticated, environment)?;
        if let Ok(result) = outcome {
            return result;
        }
    }
}
