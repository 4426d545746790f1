//! Administration of servers and of the cluster.

use axum::Json;
use pagestore_protocol::control::{ClusterInfo, FinalizationResult};
use serde::Deserialize;
use utoipa::ToSchema;

use super::Empty;
use crate::{
    body::JsonBody,
    caller::Caller,
    error::HttpResult,
    models::{Server, ServerListing},
    parameters::{NoParameters, Parameters},
};

/// Lists the page servers.
#[utoipa::path(
    get, path = "/v1/servers",
    responses((status = OK, description = "The servers", body = ServerListing))
)]
pub(super) async fn list_servers(
    Caller { client, .. }: Caller,
    _: NoParameters,
) -> HttpResult<Json<ServerListing>> {
    Ok(Json(client.list_servers().await?.into()))
}

/// Moves all databases off a server, and places none on it until it is activated.
#[utoipa::path(
    post, path = "/v1/servers/{id}/drain", params(("id" = String, Path)),
    responses((status = OK, description = "The server", body = Server))
)]
pub(super) async fn drain_server(
    Caller { client, .. }: Caller,
    parameters: Parameters,
    _: JsonBody<Empty>,
) -> HttpResult<Json<Server>> {
    Ok(Json(client.drain_server(parameters.into_server()?).await?.into()))
}

/// Lets a drained server receive databases again.
#[utoipa::path(
    post, path = "/v1/servers/{id}/activate", params(("id" = String, Path)),
    responses((status = OK, description = "The server", body = Server))
)]
pub(super) async fn activate_server(
    Caller { client, .. }: Caller,
    parameters: Parameters,
    _: JsonBody<Empty>,
) -> HttpResult<Json<Server>> {
    Ok(Json(client.activate_server(parameters.into_server()?).await?.into()))
}

/// Forgets a server that is down and has no database.
#[utoipa::path(
    delete, path = "/v1/servers/{id}", params(("id" = String, Path)),
    responses((status = OK, description = "Done", body = Empty))
)]
pub(super) async fn remove_server(
    Caller { client, .. }: Caller,
    parameters: Parameters,
    _: JsonBody<Empty>,
) -> HttpResult<Json<Empty>> {
    client.remove_server(parameters.into_server()?).await?;
    Ok(Json(Empty {}))
}

/// Returns the servers with their load, and the operations in progress.
#[utoipa::path(
    get, path = "/v1/cluster",
    responses((status = OK, description = "The cluster", body = Object))
)]
pub(super) async fn get_cluster(
    Caller { client, .. }: Caller,
    _: NoParameters,
) -> HttpResult<Json<ClusterInfo>> {
    Ok(Json(client.get_cluster().await?))
}

/// Ends a rolling upgrade: new formats are written, and a rollback is no longer possible.
#[utoipa::path(
    post, path = "/v1/cluster/finalize",
    responses((status = OK, description = "The previous and the new format level", body = Object))
)]
pub(super) async fn finalize_cluster(
    Caller { client, .. }: Caller,
    _: NoParameters,
    _body: JsonBody<Empty>,
) -> HttpResult<Json<FinalizationResult>> {
    Ok(Json(client.finalize_cluster().await?))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ClusterUpdate {
    is_rebalance_paused: bool,
}

/// Pauses or resumes automatic rebalancing.
#[utoipa::path(
    patch, path = "/v1/cluster", request_body = ClusterUpdate,
    responses((status = OK, description = "The cluster", body = Object))
)]
pub(super) async fn update_cluster(
    Caller { client, .. }: Caller,
    _: NoParameters,
    JsonBody { value: update, .. }: JsonBody<ClusterUpdate>,
) -> HttpResult<Json<ClusterInfo>> {
    Ok(Json(client.set_rebalance_paused(update.is_rebalance_paused).await?))
}
