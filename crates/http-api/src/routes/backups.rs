//! Backups in the bucket that the controller is configured with.

use std::sync::Arc;

use axum::{Json, extract::FromRequestParts, http::request::Parts};
use pagestore_backup::{
    BackupId, BackupInfo, BackupReport, Cluster, DeletionReport, DeletionScope, RestoreOptions,
};
use pagestore_types::{ApiError, DatabaseName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Empty;
use crate::{
    ApiState, BackupService,
    backup_service::RunningOperation,
    body::JsonBody,
    caller::Caller,
    error::{HttpError, HttpResult},
    parameters::Parameters,
};

/// A caller with the admin token, on a controller with a backup bucket.
pub(super) struct BackupCaller {
    service: Arc<BackupService>,
    cluster: Cluster,
}

impl FromRequestParts<ApiState> for BackupCaller {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &ApiState) -> Result<Self, HttpError> {
        let caller = Caller::from_request_parts(parts, state).await?;
        caller.ensure_admin()?;
        let service = state.backups.clone().ok_or_else(|| {
            ApiError::invalid_argument(
                "this controller has no backup bucket; set backup_s3_endpoint",
            )
        })?;
        Ok(Self { cluster: service.open_cluster(caller.client), service })
    }
}

fn parse_backup_id(mut parameters: Parameters) -> Result<BackupId, ApiError> {
    let id = parameters.take_required::<String>("id")?.parse()?;
    parameters.refuse_remaining().map(|()| id)
}

#[derive(Serialize)]
pub(super) struct BackupListing {
    backups: Vec<BackupInfo>,
    operation: Option<RunningOperation>,
}

/// Lists the backups, oldest first, and shows the progress of this controller's running operation.
#[utoipa::path(
    get, path = "/v1/backups",
    responses((status = OK, description = "The backups", body = Object))
)]
pub(super) async fn list_backups(
    BackupCaller { service, .. }: BackupCaller,
    parameters: Parameters,
) -> HttpResult<Json<BackupListing>> {
    parameters.refuse_remaining()?;
    let operation = service.get_running_operation();
    let backups = service.run_query(async |store| store.list_backups().await).await?;
    Ok(Json(BackupListing { backups, operation }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct BackupRequest {
    /// Copies every layer, and not only those that the previous backup lacks.
    #[serde(default)]
    is_full: bool,
}

/// Backs up all databases, or resumes an unfinished backup. It answers once that is finished.
#[utoipa::path(
    post, path = "/v1/backups", request_body = Option<BackupRequest>,
    responses((status = OK, description = "The databases and the failures", body = Object))
)]
pub(super) async fn create_backup(
    BackupCaller { service, cluster }: BackupCaller,
    parameters: Parameters,
    JsonBody { value: request, .. }: JsonBody<BackupRequest>,
) -> HttpResult<Json<BackupReport>> {
    parameters.refuse_remaining()?;
    let report = service.run_operation("create", async move |store, job| {
        store.create_backup(&cluster, request.is_full, &job).await
    });
    Ok(Json(report.await?))
}

/// Returns the databases of a backup, each with its LSN.
#[utoipa::path(
    get, path = "/v1/backups/{id}", params(("id" = String, Path)),
    responses((status = OK, description = "The databases and the failures", body = Object))
)]
pub(super) async fn describe_backup(
    BackupCaller { service, .. }: BackupCaller,
    parameters: Parameters,
) -> HttpResult<Json<BackupReport>> {
    let id = parse_backup_id(parameters)?;
    Ok(Json(service.run_query(async move |store| store.describe_backup(&id).await).await?))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct VerificationRequest {
    /// The only database to verify.
    #[schema(value_type = Option<String>)]
    database: Option<DatabaseName>,
}

/// Reads a backup and verifies every block.
#[utoipa::path(
    post, path = "/v1/backups/{id}/verify", params(("id" = String, Path)),
    request_body = Option<VerificationRequest>,
    responses((status = OK, description = "The databases and the failures", body = Object))
)]
pub(super) async fn verify_backup(
    BackupCaller { service, .. }: BackupCaller,
    parameters: Parameters,
    JsonBody { value: request, .. }: JsonBody<VerificationRequest>,
) -> HttpResult<Json<BackupReport>> {
    let id = parse_backup_id(parameters)?;
    let report = service.run_operation("verify", async move |store, job| {
        store.verify_backup(&id, request.database.as_ref(), &job).await
    });
    Ok(Json(report.await?))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct RestoreRequest {
    /// The only database to restore.
    #[schema(value_type = Option<String>)]
    database: Option<DatabaseName>,
    /// Another name for `database`.
    #[schema(value_type = Option<String>)]
    new_name: Option<DatabaseName>,
    /// Sets an unlimited retention, so that the history in an old backup does not expire at once.
    #[serde(default)]
    keep_history: bool,
}

/// Restores the databases of a backup with new ids. It replaces no existing database.
#[utoipa::path(
    post, path = "/v1/backups/{id}/restore", params(("id" = String, Path)),
    request_body = Option<RestoreRequest>,
    responses((status = OK, description = "The databases and the failures", body = Object))
)]
pub(super) async fn restore_backup(
    BackupCaller { service, cluster }: BackupCaller,
    parameters: Parameters,
    JsonBody { value: request, .. }: JsonBody<RestoreRequest>,
) -> HttpResult<Json<BackupReport>> {
    let id = parse_backup_id(parameters)?;
    let RestoreRequest { database, new_name, keep_history: keeps_history } = request;
    let options = RestoreOptions { database, new_name, keeps_history };
    let report = service.run_operation("restore", async move |store, job| {
        store.restore_backup(&id, &cluster, &options, &job).await
    });
    Ok(Json(report.await?))
}

/// Deletes one backup. All others stay whole.
#[utoipa::path(
    delete, path = "/v1/backups/{id}", params(("id" = String, Path)),
    responses((status = OK, description = "The deleted ids and the freed bytes", body = Object))
)]
pub(super) async fn delete_backup(
    BackupCaller { service, .. }: BackupCaller,
    parameters: Parameters,
    _: JsonBody<Empty>,
) -> HttpResult<Json<DeletionReport>> {
    run_deletion(&service, DeletionScope::Backup(parse_backup_id(parameters)?)).await
}

/// Deletes every backup whose cluster has `keep` newer complete ones.
#[utoipa::path(
    delete, path = "/v1/backups", params(("keep" = usize, Query, minimum = 1)),
    responses((status = OK, description = "The deleted ids and the freed bytes", body = Object))
)]
pub(super) async fn delete_old_backups(
    BackupCaller { service, .. }: BackupCaller,
    mut parameters: Parameters,
    _: JsonBody<Empty>,
) -> HttpResult<Json<DeletionReport>> {
    let scope = DeletionScope::AllButNewest(parameters.take_required("keep")?);
    parameters.refuse_remaining()?;
    run_deletion(&service, scope).await
}

async fn run_deletion(
    service: &BackupService,
    scope: DeletionScope,
) -> HttpResult<Json<DeletionReport>> {
    let report =
        service.run_operation("delete", async move |store, _| store.delete_backups(&scope).await);
    Ok(Json(report.await?))
}
