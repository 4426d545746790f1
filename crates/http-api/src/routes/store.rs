//! An operator's decisions about the object store.

use axum::Json;
use pagestore_protocol::control::InitializationResult;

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
