//! Issues database tokens, and records their revocation.

use pagestore_protocol::{
    Access, Authenticator, DatabaseGrant, MAX_TOKEN_GENERATION,
    control::{DatabaseSelector, IssuedToken},
};
use pagestore_types::{ApiError, DatabaseId, Lsn, Timestamp};

use crate::term::Term;

const MAX_TOKEN_TTL_S: u64 = 10 * 366 * 86_400;

pub(crate) fn compute_expiration_time(now: Timestamp, ttl_s: u64) -> Result<Timestamp, ApiError> {
    if !(1..=MAX_TOKEN_TTL_S).contains(&ttl_s) {
        let message = format!("ttl_s {ttl_s} must be from 1 to {MAX_TOKEN_TTL_S}");
        return Err(ApiError::invalid_argument(message));
    }
    Ok(Timestamp(now.0 + ttl_s * 1_000_000))
}

pub(crate) struct TokenAdministration<'a> {
    pub term: &'a Term,
    pub authenticator: &'a Authenticator,
}

impl TokenAdministration<'_> {
    pub async fn issue_token(
        &self,
        selector: &DatabaseSelector,
        access: Access,
        ttl_s: u64,
        oldest_lsn: Lsn,
    ) -> Result<IssuedToken, ApiError> {
        let expires_at = compute_expiration_time(self.term.environment.get_wall_time(), ttl_s)?;
        let lookup = self.term.catalog.transact(|state| {
            state
                .select_database(selector)
                .map(|record| (record.id, record.counters.token_generation))
        });
        let (database_id, token_generation) = lookup.await?;
        let grant = DatabaseGrant {
            token_generation,
            oldest_lsn,
            ..DatabaseGrant::new(database_id, access, expires_at)
        };
        Ok(IssuedToken { token: self.authenticator.issue_token(grant), grant })
    }

    pub async fn revoke_tokens(
        &self,
        id: DatabaseId,
        token_generation: u64,
    ) -> Result<(), ApiError> {
        let revocation = self.term.catalog.transact(|transaction| {
            let current = transaction.select_database(&id.into())?.counters.token_generation;
            // The upper half is used one at a time, so that every generation has a successor.
            let limit =
                current.saturating_add(1).clamp(MAX_TOKEN_GENERATION / 2, MAX_TOKEN_GENERATION);
            if token_generation > limit {
                let message =
                    format!("token_generation is {token_generation}; the limit is {limit}");
                return Err(ApiError::invalid_argument(message));
            }
            transaction.edit_database(id, |record| {
                record.counters.token_generation =
                    record.counters.token_generation.max(token_generation);
            });
            Ok(())
        });
        revocation.await
    }
}
