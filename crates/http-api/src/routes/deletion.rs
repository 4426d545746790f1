//! Deletion of databases, and its reversal.

use axum::Json;
use pagestore_protocol::control::DeletionMode;
use pagestore_types::{ApiError, DatabaseId, DatabaseName};
use serde::Deserialize;
use utoipa::ToSchema;

use super::Empty;
use crate::{
    body::JsonBody,
    caller::{Caller, derive_request_id},
    error::HttpResult,
    models::{DatabaseDetails, DeletedDatabaseListing, Deletion},
    parameters::{DatabaseParameters, Parameters},
};

/// Deletes a database. It answers once the deletion is durable.
#[utoipa::path(
    delete, path = "/v1/databases/{name}",
    params(
        DatabaseParameters,
        ("purge" = Option<bool>, Query, description = "Skips the grace period, or ends that of a deleted database. It needs `id`."),
    ),
    responses((status = OK, description = "What remains of the database", body = Deletion))
)]
pub(super) async fn delete_database(
    Caller { client, .. }: Caller,
    mut parameters: Parameters,
    // Ignoring an `id` in the body would delete a database that the caller meant to exclude.
    _: JsonBody<Empty>,
) -> HttpResult<Json<Deletion>> {
    let mode = match parameters.take_optional("purge")? {
        Some(true) => DeletionMode::Purge,
        _ => DeletionMode::Recoverable,
    };
    let database = parameters.into_database()?;
    if mode == DeletionMode::Purge && database.id.is_none() {
        let message = "purge=true needs parameter id, so that a retry cannot erase a later database of the name";
        return Err(ApiError::invalid_argument(message).into());
    }
    Ok(Json(client.delete_database_with_mode(database, mode).await?.into()))
}

#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct UndeleteRequest {
    /// The former id. The default is the most recently deleted database of the name.
    #[schema(value_type = Option<String>)]
    id: Option<DatabaseId>,
    /// The name of the restored database. The default is its former name.
    #[schema(value_type = Option<String>)]
    name: Option<DatabaseName>,
    /// A random number. Repeating the call with the same one returns the same database.
    request_id: Option<u64>,
}

/// Restores a database in its grace period, with all its history and a new id.
#[utoipa::path(
    post, path = "/v1/databases/{name}/undelete",
    params(("name" = String, Path, description = "The name that the database had")),
    request_body = Option<UndeleteRequest>,
    responses((status = OK, description = "The database", body = DatabaseDetails))
)]
pub(super) async fn undelete_database(
    Caller { client, call_id, .. }: Caller,
    mut parameters: Parameters,
    JsonBody { value: request, .. }: JsonBody<UndeleteRequest>,
) -> HttpResult<Json<DatabaseDetails>> {
    let name = parameters.take_required::<String>("name")?.parse()?;
    parameters.refuse_remaining()?;
    let request_id = request.request_id.or(derive_request_id(call_id, (&name, &request)));
    let info = client.undelete_database_once(name, request.id, request.name, request_id).await?;
    Ok(Json(DatabaseDetails::fetch(&client, info).await?))
}

/// Lists the databases that can be undeleted, in id order.
#[utoipa::path(
    get, path = "/v1/deleted-databases",
    params(("cursor" = Option<String>, Query, description = "`next_cursor` of the previous page")),
    responses((status = OK, description = "One page of the list", body = DeletedDatabaseListing))
)]
pub(super) async fn list_deleted_databases(
    Caller { client, .. }: Caller,
    mut parameters: Parameters,
) -> HttpResult<Json<DeletedDatabaseListing>> {
    let cursor = parameters.take_optional("cursor")?;
    parameters.refuse_remaining()?;
    Ok(Json(client.list_deleted_databases(cursor).await?.into()))
}
