//! Ends the effects of a request when its token expires or is revoked.

use std::{pin::pin, sync::Arc, time::Duration};

use pagestore_platform::Environment;
use pagestore_protocol::{Permission, Principal};
use pagestore_storage::{Attachment, TokenPermit};
use pagestore_types::ApiError;
use tokio::time::timeout;

use crate::state::{ServerState, check_revocation};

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

/// Fails if the token of `principal` has expired, or if `attachment` has revoked it.
#[inline]
pub(crate) fn check_token(
    principal: &Principal,
    environment: &Environment,
    attachment: &Attachment,
) -> Result<(), ApiError> {
    principal.authorize(Permission::Authenticated, environment)?;
    check_revocation(principal, attachment)
}

/// Like [`check_token`], for a request that changes the database. A revocation waits for the permit.
#[inline]
pub(crate) fn acquire_token_permit(
    principal: &Principal,
    environment: &Environment,
    attachment: &Arc<Attachment>,
) -> Result<Option<TokenPermit>, ApiError> {
    let Principal::Database(grant) = principal else { return Ok(None) };
    principal.authorize(Permission::Authenticated, environment)?;
    attachment.acquire_token_permit(grant.token_generation).map(Some)
}

/// Runs `operation`, and returns its result only if the token of `principal` is still valid then. A
/// token therefore never reveals what was committed after it expired or was revoked.
pub(crate) async fn run_while_token_is_valid<T>(
    principal: Principal,
    server: &ServerState,
    operation: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let mut operation = pin!(operation);
    let Principal::Database(grant) = &principal else { return operation.await };
    let mut revocations = server.token_revocations.subscribe();
    let check_validity = || {
        principal.authorize(Permission::Authenticated, &server.environment)?;
        let attachment = server.engine.get_attachment(grant.database_id);
        attachment.map_or(Ok(()), |attachment| check_revocation(&principal, &attachment))
    };
    check_validity()?;
    loop {
        let lifetime = limit_to_token_lifetime(Duration::MAX, principal, &server.environment);
        let outcome = tokio::select! {
            biased;
            outcome = timeout(lifetime, &mut operation) => outcome.ok(),
            _ = revocations.changed() => None,
        };
        check_validity()?;
        if let Some(result) = outcome {
            return result;
        }
    }
}
