//! Administration of databases.

use axum::Json;
use pagestore_client::{Client, Database};
use pagestore_protocol::control::{
    CreateOptions, DatabaseList, DatabaseSelector, DatabaseUpdate, OwnerSettingsUpdate,
    UpdatedDatabase,
};
use pagestore_types::{
    ApiError, DatabaseDiagnostics, DatabaseId, DatabaseName, ErrorCode, LimitsUpdate, PageSize,
    RetentionCondition, ServerId, deserialize_present,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Empty;
use crate::{
    body::JsonBody,
    caller::{Caller, derive_request_id},
    error::HttpResult,
    models::{DatabaseDetails, DatabaseListing, DatabaseSummary},
    parameters::{DatabaseParameters, Parameters},
};

const MAX_LISTED_COUNT: usize = 1000;
/// How many pages of the catalog one search call reads.
const MAX_SEARCHED_PAGE_COUNT: usize = 20;

/// Lists databases in name order.
#[utoipa::path(
    get, path = "/v1/databases",
    params(
        ("cursor" = Option<String>, Query, description = "`next_cursor` of the previous page"),
        ("limit" = Option<usize>, Query, description = "The most databases to return"),
        ("contains" = Option<String>, Query, description = "Text that each name must contain"),
        ("id" = Option<String>, Query, description = "Lists only this database, under its current name"),
    ),
    responses((status = OK, description = "One page of the catalog", body = DatabaseListing))
)]
pub(super) async fn list_databases(
    caller: Caller,
    mut parameters: Parameters,
) -> HttpResult<Json<DatabaseListing>> {
    let client = &caller.client;
    let cursor = parameters.take_cursor()?;
    let limit = parameters.take_optional("limit")?;
    let substring = parameters.take_optional::<String>("contains")?.filter(|text| !text.is_empty());
    let id = parameters.take_optional("id")?;
    parameters.refuse_remaining()?;
    if let Some(id) = id {
        if cursor.is_some() || substring.is_some() {
            return Err(ApiError::invalid_argument("id excludes cursor and contains").into());
        }
        caller.ensure_admin()?;
        return Ok(Json(list_database_with_id(client, id).await?.into()));
    }
    let list = match substring {
        Some(substring) => search_databases(client, cursor, limit, &substring).await?,
        None => client.list_databases(cursor, limit, false).await?,
    };
    Ok(Json(list.into()))
}

async fn list_database_with_id(client: &Client, id: DatabaseId) -> Result<DatabaseList, ApiError> {
    let databases = match client.get_database(id).await {
        Err(error) if error.code == ErrorCode::DatabaseNotFound => Vec::new(),
        result => vec![result?],
    };
    Ok(DatabaseList { databases, ..DatabaseList::default() })
}

async fn search_databases(
    client: &Client,
    mut cursor: Option<DatabaseName>,
    limit: Option<usize>,
    substring: &str,
) -> Result<DatabaseList, ApiError> {
    let limit = limit.unwrap_or(MAX_LISTED_COUNT).clamp(1, MAX_LISTED_COUNT);
    let (substring, mut databases) = (substring.to_ascii_lowercase(), Vec::new());
    for _ in 0..MAX_SEARCHED_PAGE_COUNT {
        let mut page = client.list_databases(cursor, None, false).await?;
        page.databases.retain(|info| info.name.as_str().to_ascii_lowercase().contains(&substring));
        databases.append(&mut page.databases);
        cursor = page.next_cursor;
        if databases.len() > limit || cursor.is_none() {
            break;
        }
    }
    if databases.len() > limit {
        databases.truncate(limit);
        cursor = databases.last().map(|info| info.name.clone());
    }
    Ok(DatabaseList { databases, next_cursor: cursor, ..DatabaseList::default() })
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct CreateRequest {
    /// A power of two from 512 to 65,536. The default is 8,192.
    page_size: Option<u64>,
    /// How long past versions stay readable. Null keeps all history. The default is that of the cluster.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<u64>)]
    retention_s: Option<Option<u64>>,
    /// The initial owner. By default the controller chooses.
    #[schema(value_type = Option<String>)]
    server: Option<ServerId>,
    #[serde(default)]
    is_protected: bool,
}

/// Creates a database. Repeating the call returns the same database.
#[utoipa::path(
    put, path = "/v1/databases/{name}", params(DatabaseParameters),
    request_body = Option<CreateRequest>,
    responses((status = OK, description = "The database", body = DatabaseDetails))
)]
pub(super) async fn create_database(
    caller: Caller,
    parameters: Parameters,
    JsonBody { value: request, .. }: JsonBody<CreateRequest>,
) -> HttpResult<Json<DatabaseDetails>> {
    let options = CreateOptions {
        page_size: request.page_size.map(PageSize::try_from).transpose()?,
        retention_s: request.retention_s.flatten(),
        is_retention_unlimited: request.retention_s == Some(None),
        server: request.server,
        is_protected: request.is_protected,
        ..CreateOptions::default()
    };
    match parameters.into_database()? {
        DatabaseSelector { name: Some(name), id: None } => {
            Ok(Json(DatabaseDetails::create_database(&caller.client, name, options).await?))
        }
        selector => Ok(Json(confirm_settings(&caller, selector, &options).await?)),
    }
}

/// A create with `id` must never bind the name to a new id, so it only compares.
async fn confirm_settings(
    caller: &Caller,
    selector: DatabaseSelector,
    options: &CreateOptions,
) -> Result<DatabaseDetails, ApiError> {
    let details = caller.fetch_details(selector).await?;
    let has_retention = options.retention_s.is_some() || options.is_retention_unlimited;
    if options.page_size.is_none_or(|page_size| u64::from(page_size) == details.summary.page_size)
        && (!has_retention || options.retention_s == details.retention_s)
        && (!options.is_protected || details.summary.is_protected)
    {
        return Ok(details);
    }
    Err(ApiError::already_exists(format!(
        "database {} exists with page_size {}, retention_s {} and is_protected {}",
        details.summary.name,
        details.summary.page_size,
        serde_json::Value::from(details.retention_s),
        details.summary.is_protected
    )))
}

/// Returns a database and its durable LSN.
#[utoipa::path(
    get, path = "/v1/databases/{name}", params(DatabaseParameters),
    responses((status = OK, description = "The database", body = DatabaseDetails))
)]
pub(super) async fn get_database(
    caller: Caller,
    parameters: Parameters,
) -> HttpResult<Json<DatabaseDetails>> {
    Ok(Json(caller.fetch_details(parameters.into_database()?).await?))
}

/// An absent field keeps its value.
#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct UpdateRequest {
    /// The new name. The id and the tokens stay valid.
    #[schema(value_type = Option<String>)]
    name: Option<DatabaseName>,
    /// A random number. Repeating the call with the same one selects the database that it has updated, and
    /// changes nothing.
    request_id: Option<u64>,
    /// Null keeps all history.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<u64>)]
    retention_s: Option<Option<u64>>,
    /// The `retention_version` before the first attempt. A shorter `retention_s` needs it, unless it is 0.
    expected_retention_version: Option<u64>,
    is_protected: Option<bool>,
    is_pinned: Option<bool>,
    /// The page count times the page size. Null selects the cluster default.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<u64>)]
    max_size_bytes: Option<Option<u64>>,
    /// Pages per second. Null selects the cluster default.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<u64>)]
    max_reads_per_s: Option<Option<u64>>,
    /// Encoded record bytes per second. Null selects the cluster default.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<u64>)]
    max_ingest_bytes_per_s: Option<Option<u64>>,
    /// Other servers that can answer reads while there is traffic, from 0 to 4. Null selects the default.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<u64>)]
    follower_count: Option<Option<u64>>,
}

/// An HTTP request can be delayed for any time, so each one that sets a retention has a condition.
pub(super) fn create_retention_condition(
    retention_s: Option<Option<u64>>,
    expected_version: Option<u64>,
) -> Result<Option<RetentionCondition>, ApiError> {
    if retention_s.is_none() && expected_version.is_some() {
        return Err(ApiError::invalid_argument("expected_retention_version needs retention_s"));
    }
    Ok(retention_s.map(|_| RetentionCondition { expected_version }))
}

/// Changes the name, the retention, the limits, the deletion protection or the pin of a database.
#[utoipa::path(
    patch, path = "/v1/databases/{name}", params(DatabaseParameters),
    request_body = UpdateRequest,
    responses((status = OK, description = "The database", body = DatabaseDetails))
)]
pub(super) async fn update_database(
    Caller { client, call_id, .. }: Caller,
    parameters: Parameters,
    JsonBody { value: request, .. }: JsonBody<UpdateRequest>,
) -> HttpResult<Json<DatabaseDetails>> {
    let selector = parameters.into_database()?;
    // With an id, the retry of a rename may have either name in its path.
    let default_request_id =
        derive_request_id(call_id, (selector.id.ok_or(&selector.name), &request));
    let UpdateRequest {
        max_size_bytes,
        max_reads_per_s,
        max_ingest_bytes_per_s,
        follower_count,
        name,
        request_id,
        retention_s,
        expected_retention_version,
        is_protected,
        is_pinned,
    } = request;
    let limits =
        LimitsUpdate { max_size_bytes, max_reads_per_s, max_ingest_bytes_per_s, follower_count };
    limits.validate_values()?;
    let retention_condition = create_retention_condition(retention_s, expected_retention_version)?;
    let request_id = request_id.or(default_request_id);
    let flags = DatabaseUpdate { is_protected, is_pinned, ..DatabaseUpdate::default() };
    let (has_limits, has_flags) =
        (limits != LimitsUpdate::default(), flags != DatabaseUpdate::default());
    let request_count: usize =
        [retention_s.is_some(), has_limits, has_flags].map(usize::from).iter().sum();
    // For an update with a name, even an unchanged one, the controller remembers the `request_id`, and
    // excludes every refusal before the first change.
    let needs_name = request_id.is_some() || request_count > 1;
    let name = name.or(selector.name.clone().filter(|_| needs_name));
    let update = match name {
        Some(_) => {
            let owner_settings =
                Some(OwnerSettingsUpdate { retention_s, retention_condition, limits });
            DatabaseUpdate { name, request_id, owner_settings, ..flags }
        }
        None => DatabaseUpdate { is_dry_run: !has_flags, ..flags },
    };
    let UpdatedDatabase { info, status } =
        client.update_database_with_status(selector, update).await?;
    if let Some(status) = status {
        return Ok(Json(DatabaseDetails::new(info, &status)));
    }
    // A single request to the owner also works while the controller cannot reach it.
    let database = client.open_database_from_info(info.clone());
    if let Some(retention_s) = retention_s {
        database.set_retention_if(retention_s, retention_condition).await?;
    } else if has_limits {
        database.update_limits(limits).await?;
    }
    Ok(Json(DatabaseDetails::fetch(&client, info).await?))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct MoveRequest {
    #[schema(value_type = String)]
    server: ServerId,
}

/// Moves a database. It answers once the destination serves it.
#[utoipa::path(
    post, path = "/v1/databases/{name}/move", params(DatabaseParameters),
    request_body = MoveRequest,
    responses((status = OK, description = "The catalog entry", body = DatabaseSummary))
)]
pub(super) async fn move_database(
    Caller { client, .. }: Caller,
    parameters: Parameters,
    JsonBody { value: request, .. }: JsonBody<MoveRequest>,
) -> HttpResult<Json<DatabaseSummary>> {
    Ok(Json(client.move_database(parameters.into_database()?, request.server).await?.into()))
}

#[derive(Serialize)]
pub(super) struct Diagnostics {
    /// The server that answered.
    server: ServerId,
    #[serde(flatten)]
    diagnostics: DatabaseDiagnostics,
}

/// Returns the owner's view of a database: lag, gate holders, last error and layer map.
#[utoipa::path(
    get, path = "/v1/databases/{name}/diagnostics",
    params(
        DatabaseParameters,
        ("may_lag" = Option<bool>, Query, description = "Skips the confirmation of the ownership"),
    ),
    responses((status = OK, description = "The diagnostics", body = Object))
)]
pub(super) async fn get_diagnostics(
    caller: Caller,
    mut parameters: Parameters,
) -> HttpResult<Json<Diagnostics>> {
    let may_lag = parameters.take_optional("may_lag")?.unwrap_or(false);
    let database = open_database(caller, parameters).await?;
    let diagnostics =
        if may_lag { database.describe_unconfirmed().await? } else { database.describe().await? };
    Ok(Json(Diagnostics { server: database.get_server().id, diagnostics }))
}

/// Writes the in-memory layers of a database to layer files.
#[utoipa::path(
    post, path = "/v1/databases/{name}/flush", params(DatabaseParameters),
    responses((status = OK, description = "Done", body = Empty))
)]
pub(super) async fn flush_database(
    caller: Caller,
    parameters: Parameters,
    _: JsonBody<Empty>,
) -> HttpResult<Json<Empty>> {
    open_database(caller, parameters).await?.flush().await?;
    Ok(Json(Empty {}))
}

/// Compacts the layer files of a database and collects expired history.
#[utoipa::path(
    post, path = "/v1/databases/{name}/compact", params(DatabaseParameters),
    responses((status = OK, description = "Done", body = Empty))
)]
pub(super) async fn compact_database(
    caller: Caller,
    parameters: Parameters,
    _: JsonBody<Empty>,
) -> HttpResult<Json<Empty>> {
    open_database(caller, parameters).await?.compact().await?;
    Ok(Json(Empty {}))
}

/// Drops the local copies of a database's layer files.
#[utoipa::path(
    post, path = "/v1/databases/{name}/evict", params(DatabaseParameters),
    responses((status = OK, description = "Done", body = Empty))
)]
pub(super) async fn evict_database(
    caller: Caller,
    parameters: Parameters,
    _: JsonBody<Empty>,
) -> HttpResult<Json<Empty>> {
    open_database(caller, parameters).await?.evict().await?;
    Ok(Json(Empty {}))
}

/// Resolves the name anew for each request, so that a recreated database is never mistaken.
pub(super) async fn open_database(
    caller: Caller,
    parameters: Parameters,
) -> Result<Database, ApiError> {
    caller.open_database(parameters.into_database()?).await
}
