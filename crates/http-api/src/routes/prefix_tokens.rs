//! Tokens for all databases whose names have a prefix.

use std::time::Duration;

use axum::Json;
use pagestore_client::{Access, PrefixRights};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Empty;
use crate::{
    body::JsonBody, caller::Caller, error::HttpResult, models::PrefixToken, parameters::Parameters,
};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct PrefixTokenRequest {
    prefix: String,
    /// `read` or `write`.
    #[schema(value_type = Option<String>)]
    access: Option<Access>,
    #[serde(default)]
    can_create: bool,
    #[serde(default)]
    can_issue: bool,
    ttl_s: u64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct PrefixTokenList {
    tokens: Vec<PrefixToken>,
}

/// Issues an expiring token for all databases whose names start with a prefix.
#[utoipa::path(
    post, path = "/v1/tokens", request_body = PrefixTokenRequest,
    responses((status = OK, description = "The token", body = PrefixToken))
)]
pub(super) async fn issue_prefix_token(
    Caller { client, .. }: Caller,
    parameters: Parameters,
    JsonBody { value: request, .. }: JsonBody<PrefixTokenRequest>,
) -> HttpResult<Json<PrefixToken>> {
    parameters.refuse_remaining()?;
    let PrefixTokenRequest { prefix, access, can_create, can_issue, ttl_s } = request;
    let rights = PrefixRights { access, can_create, can_issue };
    let issued =
        client.issue_prefix_token(prefix.parse()?, rights, Duration::from_secs(ttl_s)).await?;
    Ok(Json(PrefixToken::new(issued.info, Some(issued.token))))
}

/// Lists the unexpired prefix tokens.
#[utoipa::path(
    get, path = "/v1/tokens",
    responses((status = OK, description = "The tokens", body = PrefixTokenList))
)]
pub(super) async fn list_prefix_tokens(
    caller: Caller,
    parameters: Parameters,
) -> HttpResult<Json<PrefixTokenList>> {
    parameters.refuse_remaining()?;
    let tokens = caller.client.list_prefix_tokens().await?.into_iter();
    Ok(Json(PrefixTokenList { tokens: tokens.map(|it| PrefixToken::new(it, None)).collect() }))
}

/// Revokes a prefix token, and all database tokens of the databases that it covers.
#[utoipa::path(
    delete, path = "/v1/tokens/{token_id}", params(("token_id" = u64, Path)),
    responses((status = OK, description = "Done", body = Empty))
)]
pub(super) async fn revoke_prefix_token(
    caller: Caller,
    mut parameters: Parameters,
    _: JsonBody<Empty>,
) -> HttpResult<Json<Empty>> {
    let id = parameters.take_required("token_id")?;
    parameters.refuse_remaining()?;
    caller.client.revoke_prefix_token(id).await?;
    Ok(Json(Empty {}))
}
