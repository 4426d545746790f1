//! Ends the effects of a request when its token expires or is revoked.

use std::{sync::Arc, time::Duration};

use pagestore_node::{TenantLookup, TenantState};
use pagestore_platform::Environment;
use pagestore_protocol::{Permission, Principal, Tenant};
use pagestore_storage::{Attachment, Replica, StorageEngine, TokenPermit};
use pagestore_types::{ApiError, ReadTarget, Receipt};

/// Every request passes this check where it obtains its attachment.
#[inline]
pub(crate) fn check_revocation(
    principal: &Principal,
    attachment: &Attachment,
) -> Result<(), ApiError> {
    principal.check_revocation(|| attachment.settings.get_settings().token_generation)
}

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

/// Fails if the token of `principal` has expired, or if `replica` has revoked it or lost its lease.
#[inline]
pub(crate) fn check_token(
    principal: &Principal,
    environment: &Environment,
    replica: &Replica,
) -> Result<(), ApiError> {
    principal.authorize(Permission::Authenticated, environment)?;
    replica.check_lease()?;
    principal.check_revocation(|| replica.get_token_generation())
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
    attachment.revocations.acquire_token_permit(grant.token_generation).map(Some)
}

pub(crate) fn create_tenant_lookup(engine: Arc<StorageEngine>) -> TenantLookup {
    Arc::new(move |tenant| match tenant {
        Tenant::Database { id, token_generation } => {
            let replica = engine.get_replica(id, ReadTarget::AnyReplica(Receipt::default()));
            TenantState::from_generation(
                token_generation,
                replica.map(|it| it.get_token_generation()),
            )
        }
        Tenant::Prefix { .. } => TenantState::Revoked,
    })
}
