//! The validity of tokens.

use pagestore_manifest::Manifest;
use pagestore_types::{ApiError, Timestamp};

use crate::Result;

/// What limits the effects of a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TokenValidity {
    /// `None` for an admin token.
    pub generation: Option<u64>,
    pub expiration_time: Timestamp,
    pub signing_key_id: Option<u32>,
}

/// The admin token has a separate share of the holds.
pub(crate) fn is_database_token(token: Option<TokenValidity>) -> bool {
    token.is_some_and(|token| token.generation.is_some())
}

/// Fails if `manifest` has revoked `token_generation`. `None` is the admin token.
pub(crate) fn check_token_generation(
    manifest: &Manifest,
    token_generation: Option<u64>,
) -> Result<()> {
    if token_generation.is_some_and(|it| it < manifest.settings.token_generation) {
        return Err(ApiError::unauthenticated("the token has been revoked"));
    }
    Ok(())
}
