//! The tokens of a database.

use std::time::Duration;

use axum::Json;
use pagestore_protocol::Access;
use serde::Deserialize;
use utoipa::ToSchema;

use super::Empty;
use crate::{
    body::JsonBody,
    caller::Caller,
    error::HttpResult,
    models::Token,
    parameters::{DatabaseParameters, Parameters},
};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct TokenRequest {
    /// `read` or `write`.
    #[schema(value_type = String)]
    access: Access,
    /// The lifetime of the token.
    ttl_s: u64,
    /// Gives no access to versions before the current one.
    #[serde(default)]
    exclude_history: bool,
}

/// Issues an expiring token that is bound to the id of a database.
#[utoipa::path(
    post, path = "/v1/databases/{name}/tokens", params(DatabaseParameters),
    request_body = TokenRequest,
    responses((status = OK, description = "The token", body = Token))
)]
pub(super) async fn issue_token(
    Caller { client, .. }: Caller,
    parameters: Parameters,
    JsonBody { value: request, .. }: JsonBody<TokenRequest>,
) -> HttpResult<Json<Token>> {
    let (database, ttl) = (parameters.into_database()?, Duration::from_secs(request.ttl_s));
    let token = match request.exclude_history {
        true => client.issue_token_without_history(database, request.access, ttl).await?,
        false => client.issue_token(database, request.access, ttl).await?,
    };
    Ok(Json(token.into()))
}

/// Revokes every token that has been issued for a database, also on open connections.
#[utoipa::path(
    delete, path = "/v1/databases/{name}/tokens", params(DatabaseParameters),
    responses((status = OK, description = "Done", body = Empty))
)]
pub(super) async fn revoke_tokens(
    caller: Caller,
    parameters: Parameters,
    _: JsonBody<Empty>,
) -> HttpResult<Json<Empty>> {
    caller.client.revoke_tokens(parameters.into_database()?).await?;
    Ok(Json(Empty {}))
}
