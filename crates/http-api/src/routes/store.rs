//! An operator's decisions about the object store.

use axum::Json;
use pagestore_protocol::control::{InitializationResult, StoreAcceptance};

use super::Empty;
use crate::{body::JsonBody, caller::Caller, error::HttpResult, parameters::NoParameters};

/// Creates a cluster in an empty bucket. A repeated call changes nothing.
#[utoipa::path(
    post, path = "/v1/cluster/init",
    responses((status = OK, description = "The id of the cluster, and whether it is new", body = Object))
)]
pub(super) async fn initialize_cluster(
    Caller { client, .. }: Caller,
    _: NoParameters,
    _body: JsonBody<Empty>,
) -> HttpResult<Json<InitializationResult>> {
    Ok(Json(client.initialize_cluster().await?))
}

/// Confirms an object store that the nodes cannot confirm. Commits that it lacks are lost.
#[utoipa::path(
    post, path = "/v1/cluster/accept-store",
    responses((status = OK, description = "The age of the store, and why it was not confirmed", body = Object))
)]
pub(super) async fn accept_store(
    Caller { client, .. }: Caller,
    _: NoParameters,
    _body: JsonBody<Empty>,
) -> HttpResult<Json<StoreAcceptance>> {
    let description = client.describe_store().await?;
    Ok(Json(client.accept_store(&description).await?))
}
