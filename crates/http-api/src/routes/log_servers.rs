//! Administration of log servers.

use axum::Json;
use pagestore_protocol::control::{LogServerInfo, ReplicationInfo};

use super::Empty;
use crate::{
    body::JsonBody,
    caller::Caller,
    error::HttpResult,
    parameters::{NoParameters, Parameters},
};

/// Lists the log servers, and counts the commit logs that use them.
#[utoipa::path(
    get, path = "/v1/log-servers",
    responses((status = OK, description = "The log servers", body = Object))
)]
pub(super) async fn list_log_servers(
    Caller { client, .. }: Caller,
    _: NoParameters,
) -> HttpResult<Json<ReplicationInfo>> {
    Ok(Json(client.get_cluster().await?.replication))
}

/// Moves all commit logs off a log server, and places none on it until it is activated.
#[utoipa::path(
    post, path = "/v1/log-servers/{id}/drain", params(("id" = String, Path)),
    responses((status = OK, description = "The log server", body = Object))
)]
pub(super) async fn drain_log_server(
    Caller { client, .. }: Caller,
    parameters: Parameters,
    _: JsonBody<Empty>,
) -> HttpResult<Json<LogServerInfo>> {
    Ok(Json(client.drain_log_server(parameters.into_server()?).await?))
}

/// Lets a drained log server receive commit logs again.
#[utoipa::path(
    post, path = "/v1/log-servers/{id}/activate", params(("id" = String, Path)),
    responses((status = OK, description = "The log server", body = Object))
)]
pub(super) async fn activate_log_server(
    Caller { client, .. }: Caller,
    parameters: Parameters,
    _: JsonBody<Empty>,
) -> HttpResult<Json<LogServerInfo>> {
    Ok(Json(client.activate_log_server(parameters.into_server()?).await?))
}

/// Forgets a log server that is down.
#[utoipa::path(
    delete, path = "/v1/log-servers/{id}", params(("id" = String, Path)),
    responses((status = OK, description = "Done", body = Empty))
)]
pub(super) async fn remove_log_server(
    Caller { client, .. }: Caller,
    parameters: Parameters,
    _: JsonBody<Empty>,
) -> HttpResult<Json<Empty>> {
    client.remove_log_server(parameters.into_server()?).await?;
    Ok(Json(Empty {}))
}
