//! The usage of all databases, and the cluster's defaults for their limits and retention.

use axum::Json;
use pagestore_protocol::control::{DefaultsUpdate, UsageList};
use pagestore_types::{LimitsUpdate, deserialize_present};
use serde::Deserialize;
use utoipa::ToSchema;

use super::databases::create_retention_condition;
use crate::{
    body::JsonBody,
    caller::Caller,
    error::HttpResult,
    models::Defaults,
    parameters::{NoParameters, Parameters},
};

/// Lists the stored bytes, the reads and the ingested bytes of databases, in name order.
#[utoipa::path(
    get, path = "/v1/usage",
    params(
        ("cursor" = Option<String>, Query, description = "`next_cursor` of the previous page"),
        ("limit" = Option<usize>, Query, description = "The most databases to return"),
    ),
    responses((status = OK, description = "One page of the listing", body = Object))
)]
pub(super) async fn list_usage(
    Caller { client, .. }: Caller,
    mut parameters: Parameters,
) -> HttpResult<Json<UsageList>> {
    let cursor = parameters.take_cursor()?;
    let limit = parameters.take_optional("limit")?;
    parameters.refuse_remaining()?;
    Ok(Json(client.list_usage(cursor, limit).await?))
}

/// Returns the defaults for the limits and the retention of databases.
#[utoipa::path(
    get, path = "/v1/cluster/defaults",
    responses((status = OK, description = "The defaults", body = Defaults))
)]
pub(super) async fn get_defaults(
    Caller { client, .. }: Caller,
    _: NoParameters,
) -> HttpResult<Json<Defaults>> {
    Ok(Json(client.get_cluster().await?.into()))
}

/// An absent field keeps its value, and null is unlimited.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct DefaultsRequest {
    /// For the databases that are created afterwards.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<u64>)]
    retention_s: Option<Option<u64>>,
    /// The `retention_version` before the first attempt. A shorter `retention_s` needs it, unless it is 0.
    expected_retention_version: Option<u64>,
    /// The page count times the page size.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<u64>)]
    max_size_bytes: Option<Option<u64>>,
    /// Pages per second.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<u64>)]
    max_reads_per_s: Option<Option<u64>>,
    /// Encoded record bytes per second.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<u64>)]
    max_ingest_bytes_per_s: Option<Option<u64>>,
    /// Other servers that can answer reads while there is traffic, from 0 to 4. Null selects the default.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<u64>)]
    follower_count: Option<Option<u64>>,
}

/// Changes the defaults. A limit applies to every database that has none of its own.
#[utoipa::path(
    patch, path = "/v1/cluster/defaults", request_body = DefaultsRequest,
    responses((status = OK, description = "The defaults", body = Defaults))
)]
pub(super) async fn update_defaults(
    Caller { client, .. }: Caller,
    _: NoParameters,
    JsonBody { value: request, .. }: JsonBody<DefaultsRequest>,
) -> HttpResult<Json<Defaults>> {
    let DefaultsRequest {
        retention_s,
        expected_retention_version,
        max_size_bytes,
        max_reads_per_s,
        max_ingest_bytes_per_s,
        follower_count,
    } = request;
    let limits =
        LimitsUpdate { max_size_bytes, max_reads_per_s, max_ingest_bytes_per_s, follower_count };
    let retention_condition = create_retention_condition(retention_s, expected_retention_version)?;
    client.update_defaults(DefaultsUpdate { retention_s, retention_condition, limits }).await?;
    Ok(Json(client.get_cluster().await?.into()))
}
