//! The routes under `/v1`, and the OpenAPI document that is generated from them.

mod backups;
mod data;
mod databases;
mod deletion;
mod log_servers;
mod prefix_tokens;
mod servers;
mod store;
mod tokens;
mod usage;
mod versions;

use axum::{Json, Router, routing::get};
use serde::{Deserialize, Serialize};
use utoipa::{
    OpenApi, ToSchema,
    openapi::{
        self, Content, Ref, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{ApiState, HttpError};

#[derive(OpenApi)]
#[openapi(
    info(title = "pagestore", description = "Serves any page of a database as of any LSN."),
    components(schemas(HttpError)),
    security(("bearer" = []))
)]
struct ApiDocument;

/// The result of a call that has nothing to report, or the body of one that takes no fields.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Empty {}

pub(crate) fn create_router() -> Router<ApiState> {
    let (router, mut document) = OpenApiRouter::with_openapi(ApiDocument::openapi())
        .routes(routes!(databases::list_databases))
        .routes(routes!(
            databases::create_database,
            databases::get_database,
            databases::update_database,
            deletion::delete_database
        ))
        .routes(routes!(deletion::undelete_database))
        .routes(routes!(deletion::list_deleted_databases))
        .routes(routes!(versions::create_branch))
        .routes(routes!(versions::rewind_database))
        .routes(routes!(databases::move_database))
        .routes(routes!(databases::get_diagnostics))
        .routes(routes!(tokens::issue_token, tokens::revoke_tokens))
        .routes(routes!(prefix_tokens::issue_prefix_token, prefix_tokens::list_prefix_tokens))
        .routes(routes!(prefix_tokens::revoke_prefix_token))
        .routes(routes!(databases::flush_database))
        .routes(routes!(databases::compact_database))
        .routes(routes!(databases::evict_database))
        .routes(routes!(data::find_version))
        .routes(routes!(data::open_writer))
        .routes(routes!(data::append_commit, data::list_commits))
        .routes(routes!(data::stream_commit))
        .routes(routes!(data::read_page))
        .routes(routes!(servers::list_servers))
        .routes(routes!(servers::remove_server))
        .routes(routes!(servers::drain_server))
        .routes(routes!(servers::activate_server))
        .routes(routes!(log_servers::list_log_servers))
        .routes(routes!(log_servers::remove_log_server))
        .routes(routes!(log_servers::drain_log_server))
        .routes(routes!(log_servers::activate_log_server))
        .routes(routes!(servers::get_cluster, servers::update_cluster))
        .routes(routes!(servers::finalize_cluster))
        .routes(routes!(store::initialize_cluster))
        .routes(routes!(store::accept_store))
        .routes(routes!(usage::get_defaults, usage::update_defaults))
        .routes(routes!(usage::list_usage))
        .routes(routes!(backups::list_backups, backups::create_backup, backups::delete_old_backups))
        .routes(routes!(backups::describe_backup, backups::delete_backup))
        .routes(routes!(backups::verify_backup))
        .routes(routes!(backups::restore_backup))
        .split_for_parts();
    add_shared_definitions(&mut document);
    router.route("/openapi.json", get(Json(document)))
}

/// Adds what all operations have in common: the bearer token and the error body.
fn add_shared_definitions(document: &mut openapi::OpenApi) {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("bearer", scheme);
    let error_response = ResponseBuilder::new()
        .description("A typed error")
        .content("application/json", Content::new(Some(Ref::from_schema_name(HttpError::name()))))
        .build();
    for path in document.paths.paths.values_mut() {
        let operations =
            [&mut path.get, &mut path.put, &mut path.post, &mut path.patch, &mut path.delete];
        for operation in operations.into_iter().flatten() {
            operation.responses.responses.insert("default".into(), error_response.clone().into());
        }
    }
}
