//! The calls that continue from an earlier version of a database: branch and rewind.

use axum::Json;
use pagestore_types::{ApiError, DatabaseName, Lsn, VersionQuery};
use serde::Deserialize;
use utoipa::ToSchema;

use crate::{
    body::JsonBody,
    caller::{Caller, derive_request_id},
    error::HttpResult,
    models::{DatabaseDetails, parse_time},
    parameters::{DatabaseParameters, Parameters},
};

fn parse_version(lsn: Option<u64>, time: Option<&str>) -> Result<Option<VersionQuery>, ApiError> {
    match (lsn, time) {
        (Some(_), Some(_)) => Err(ApiError::invalid_argument("the body has both lsn and time")),
        (None, Some(time)) => Ok(Some(VersionQuery::Time(parse_time(time)?))),
        (lsn, None) => Ok(lsn.map(Lsn).map(VersionQuery::Lsn)),
    }
}

/// Without `lsn` and `time`, the branch starts at the latest commit.
#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct BranchRequest {
    /// The name of the branch.
    #[schema(value_type = String)]
    name: DatabaseName,
    lsn: Option<u64>,
    #[schema(format = DateTime)]
    time: Option<String>,
    /// A random number. Repeating the call with the same one returns the same branch.
    request_id: Option<u64>,
}

/// Creates a copy-on-write branch from the last commit at or before an LSN or a time.
#[utoipa::path(
    post, path = "/v1/databases/{name}/branches", params(DatabaseParameters),
    request_body = BranchRequest,
    responses((status = OK, description = "The branch", body = DatabaseDetails))
)]
pub(super) async fn create_branch(
    Caller { client, call_id, .. }: Caller,
    parameters: Parameters,
    JsonBody { value: request, .. }: JsonBody<BranchRequest>,
) -> HttpResult<Json<DatabaseDetails>> {
    let version = parse_version(request.lsn, request.time.as_deref())?;
    let parent = parameters.into_database()?;
    let request_id = request.request_id.or(derive_request_id(call_id, (&parent, &request)));
    let info = client.create_branch_once(parent, request.name, version, request_id).await?;
    Ok(Json(DatabaseDetails::fetch(&client, info).await?))
}

/// Exactly one of `lsn` and `time` is required.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct RewindRequest {
    lsn: Option<u64>,
    #[schema(format = DateTime)]
    time: Option<String>,
    /// The call fails with `lsn_conflict` unless this is the durable LSN, so a retry undoes no later commit.
    expected_lsn: Option<u64>,
}

/// Restores the last commit at or before an LSN or a time, as a new commit. It fences earlier writers.
#[utoipa::path(
    post, path = "/v1/databases/{name}/rewind", params(DatabaseParameters),
    request_body = RewindRequest,
    responses((status = OK, description = "The database", body = DatabaseDetails))
)]
pub(super) async fn rewind_database(
    caller: Caller,
    parameters: Parameters,
    JsonBody { value: request, .. }: JsonBody<RewindRequest>,
) -> HttpResult<Json<DatabaseDetails>> {
    caller.ensure_admin()?;
    let version = parse_version(request.lsn, request.time.as_deref())?;
    let version =
        version.ok_or_else(|| ApiError::invalid_argument("the body has neither lsn nor time"))?;
    let info = caller.client.get_published_database(parameters.into_database()?).await?;
    let database = caller.client.open_database_from_info(info.clone());
    database.rewind_to_version_if(version, request.expected_lsn.map(Lsn)).await?;
    Ok(Json(DatabaseDetails::fetch(&caller.client, info).await?))
}
