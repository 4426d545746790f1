//! Handlers of the control messages. Those that start a transaction run on the reactor, where they
//! wake no other thread. The others may take long, and run on the foreground executor.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, TryFutureExt};
use pagestore_lifecycle::{Spawner, TaskError};
use pagestore_manifest::ManifestError;
use pagestore_protocol::{
    CallHeader, Fence, FencingNumber, MAX_TOKEN_GENERATION, Principal, Response, WriterState,
    control::{ControllerRequest, ServerRequest, StreamProgress, WithNameVersion},
};
use pagestore_scheduler::{Consumer, WorkClass};
use pagestore_storage::{AttachMode, Attachment, ChangeQuery, TokenValidity, WriterCondition};
use pagestore_types::{
    ApiError, ChangeSet, DatabaseDiagnostics, DatabaseId, ErrorCode, VersionQuery,
};
use serde::Serialize;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::{
    former_logs::erase_former_logs,
    settings::get_wait_timeout,
    state::{ATTACH_TIMEOUT, ServerState},
    token_lifetime::acquire_token_permit,
};

const MAX_HOLD_ATTEMPT_COUNT: usize = 3;
const BRANCH_SEARCH_TIMEOUT: Duration = Duration::from_secs(60);

/// What a delayed request must not change after a later one has.
#[derive(Hash)]
enum Setting {
    Ownership(DatabaseId),
    Retention(DatabaseId),
    Limits(DatabaseId),
    Hold(DatabaseId, u64),
}

/// Starts a request that needs the admin token, and returns its response. It runs to its end even if
/// that future is dropped, so a lost connection cannot interrupt it.
pub(crate) fn start_administrative_operation(
    server: &Arc<ServerState>,
    database_id: DatabaseId,
    request: ServerRequest,
    header: Option<CallHeader>,
    has_process_id: bool,
) -> Result<impl Future<Output = Result<Response, ApiError>> + use<>, ApiError> {
    let (operation, consumer) = (request.get_name(), Consumer::new(WorkClass::Commit, database_id));
    let resource = &server.resources.control_operations;
    let permit = resource.try_acquire(consumer, 1).ok_or_else(|| resource.record_refusal())?;
    let is_audited =
        !matches!(request, ServerRequest::GetSigningKeyId | ServerRequest::EraseLogEntries);
    let target_lsn = match request {
        ServerRequest::AnnounceRewind { target_lsn } => Some(target_lsn.0),
        _ => None,
    };
    let response = {
        let server = server.clone();
        async move {
            // Without a process id, the peer may be a controller on a copy of the bucket.
            if matches!(request, ServerRequest::Delete)
                && !has_process_id
                && !server.settings.controller_addresses.is_empty()
            {
                return Err(ApiError::permission_denied(
                    "delete needs a process_id in Hello; send delete_database to the controller",
                ));
            }
            execute_request(server, Principal::NODE, database_id, request, header).await
        }
    };
    let start_time = Instant::now();
    let task = server.foreground.create_spawner(consumer).spawn_task(response.map(move |result| {
        let error = result.as_ref().err().map(tracing::field::display);
        let elapsed_ms = start_time.elapsed().as_millis() as u64;
        if is_audited && result.as_ref().ok().and_then(FencingNumber::from_response).is_none() {
            tracing::info!(target: "audit", operation, %database_id, target_lsn, elapsed_ms, error);
        }
        drop(permit);
        result
    }));
    Ok(task.unwrap_or_else(move |error| Err(convert_task_error(operation, error))))
}

/// Returns the future of a request that a database token may send, and the memory that its task will
/// occupy. Dropping the future cancels the request.
pub(crate) fn create_query(
    server: &Arc<ServerState>,
    principal: Principal,
    database_id: DatabaseId,
    request: ServerRequest,
    header: Option<CallHeader>,
) -> (impl Future<Output = Result<Response, ApiError>> + use<>, usize) {
    let (operation, executor) = (request.get_name(), server.foreground.clone());
    let runs_on_reactor = matches!(
        request,
        ServerRequest::ReadChanges { .. }
            | ServerRequest::ReserveCommit(_)
            | ServerRequest::RequestCredit(_)
            | ServerRequest::ListFollowers
    );
    let response =
        Box::pin(execute_request(server.clone(), principal, database_id, request, header));
    let task_bytes = size_of_val(&*response);
    let query = async move {
        if runs_on_reactor {
            return response.await;
        }
        let cancellation = CancellationToken::new();
        let spawner = executor.create_spawner(Consumer::new(WorkClass::Read, database_id));
        let task = spawner.spawn_task(cancellation.clone().run_until_cancelled_owned(response));
        let _cancel_on_drop = cancellation.drop_guard();
        let outcome = task.await.and_then(|result| result.ok_or(TaskError::Cancelled));
        outcome.map_err(|error| convert_task_error(operation, error))?
    };
    (query, task_bytes)
}

fn convert_task_error(operation: &str, error: TaskError) -> ApiError {
    ApiError::unavailable(format!("{operation}: {error}"))
}

async fn execute_request(
    server: Arc<ServerState>,
    principal: Principal,
    database_id: DatabaseId,
    request: ServerRequest,
    header: Option<CallHeader>,
) -> Result<Response, ApiError> {
    let (engine, sequencer) = (&server.engine, &server.change_sequencer);
    let get_attachment = || server.wait_for_attachment(principal, database_id, ATTACH_TIMEOUT);
    let get_writable_attachment = || async {
        let attachment = get_attachment().await?;
        let permit = acquire_token_permit(&principal, &server.environment, &attachment)?;
        Ok::<_, ApiError>((attachment, permit))
    };
    match request {
        ServerRequest::Attach => {
            let attach = |fence: Fence| async move {
                fence.record_change(Setting::Ownership(database_id))?;
                encode_result(engine.attach(database_id, AttachMode::Ordered).await.map(drop))
            };
            sequencer.run_change(0, header, attach).await
        }
        ServerRequest::Claim { log_id } => {
            let claim = |fence: Fence| async move {
                fence.record_change(Setting::Ownership(database_id))?;
                engine.start_claim(database_id, log_id).await;
                encode_result(Ok(()))
            };
            sequencer.run_change(0, header, claim).await
        }
        ServerRequest::Prefetch { hot_set, timeout_ms } => {
            let hot_set = serde_json::from_value(hot_set).map_err(|error| {
                ApiError::invalid_argument(format!(
                    "hot_set is invalid: {:.300}",
                    error.to_string()
                ))
            })?;
            let timeout = Duration::from_millis(timeout_ms.unwrap_or(u32::MAX).into());
            encode_result(engine.prefetch(database_id, hot_set, timeout).await)
        }
        ServerRequest::Release { successor, has_read_period } => {
            let reservations = &server.reservations;
            let release = |fence: Fence| async move {
                fence.record_change(Setting::Ownership(database_id))?;
                let release =
                    reservations.release_database(engine, database_id, successor, has_read_period);
                encode_result(release.await)
            };
            sequencer.run_change(0, header, release).await
        }
        ServerRequest::FinishRelease => {
            engine.finish_release(database_id).await;
            encode_result(Ok(()))
        }
        ServerRequest::Delete => {
            let former_owners = engine.delete(database_id).await?;
            encode_result(Ok(Some(former_owners).filter(|log_ids| !log_ids.is_empty())))
        }
        ServerRequest::Purge => encode_result(engine.purge(database_id).await),
        ServerRequest::EraseLogEntries => {
            encode_result(engine.erase_log_entries(database_id).await)
        }
        ServerRequest::WarmFollower { destination, timeout_ms } => {
            let timeout = Duration::from_millis(timeout_ms.into());
            encode_result(engine.warm_follower(database_id, destination, timeout).await)
        }
        ServerRequest::PrepareMove => encode_result(engine.prepare_move(database_id).await),
        ServerRequest::CreateBranch { branch_id, version, server } => encode_result(
            get_attachment().await?.branches.create_branch(branch_id, version, server).await,
        ),
        ServerRequest::AddBranchId { branch_id } => {
            encode_result(get_attachment().await?.branches.add_branch_id(branch_id).await)
        }
        ServerRequest::RaiseNameVersion { name_version } => {
            encode_result(get_attachment().await?.settings.raise_name_version(name_version).await)
        }
        ServerRequest::Flush => encode_result(get_attachment().await?.flusher.flush().await),
        ServerRequest::Compact => {
            let attachment = get_attachment().await?;
            match attachment.maintenance.compact().await {
                Ok(()) => encode_result(Box::pin(erase_former_logs(&server, &attachment)).await),
                Err(error) if ManifestError::is_pending_branch(&error) => {
                    let request = ControllerRequest::FindBranchDamage { database_id };
                    let search = server
                        .controller_link
                        .call::<Option<String>>(request, BRANCH_SEARCH_TIMEOUT);
                    Err(Box::pin(search).await.ok().flatten().map_or(error, ApiError::data_corrupt))
                }
                Err(error) => Err(error),
            }
        }
        ServerRequest::Evict => {
            let maintenance = &get_attachment().await?.maintenance;
            maintenance.evict().await?;
            // These objects cannot be evicted, so no later read would find their damage.
            encode_result(maintenance.verify_objects(None).await)
        }
        ServerRequest::VerifyObjects { layer_key } => {
            encode_result(get_attachment().await?.maintenance.verify_objects(layer_key).await)
        }
        ServerRequest::SetRetention { retention_s }
        | ServerRequest::SetRetentionIf { retention_s, .. } => {
            let condition = match request {
                ServerRequest::SetRetentionIf { condition, .. } => Some(condition),
                _ => None,
            };
            let attachment = &get_attachment().await?;
            let change = |fence: Fence| async move {
                let check = move |current_s, version| {
                    condition
                        .map_or(Ok(()), |it| it.check_change(current_s, version, retention_s))?;
                    fence.record_change(Setting::Retention(database_id))
                };
                encode_result(attachment.retention.set_retention_if(retention_s, check).await)
            };
            sequencer.run_change(attachment.get_generation().0, header, change).await
        }
        ServerRequest::UpdateLimits { update } => {
            update.validate_values()?;
            let attachment = &get_attachment().await?;
            let change = |fence: Fence| async move {
                let result = attachment.settings.change_settings(move |settings| {
                    if fence.record_change(Setting::Limits(database_id)).is_ok() {
                        update.apply_to(&mut settings.limits);
                    }
                });
                encode_result(result.await.map(|()| attachment.limits.get_limits()))
            };
            let result = sequencer.run_change(attachment.get_generation().0, header, change).await;
            if update.max_reads_per_s.is_some()
                && attachment.limits.get_limits().max_reads_per_s.is_some()
            {
                attachment.feed.wait_for_followers().await;
            }
            result
        }
        ServerRequest::ListUsage { database_ids } => {
            let mut usages = Vec::with_capacity(database_ids.len());
            for id in database_ids {
                usages
                    .push(engine.get_attachment(id).and_then(|attachment| attachment.get_usage()));
                tokio::task::coop::consume_budget().await;
            }
            Ok(Response::encode_json(&usages))
        }
        ServerRequest::RevokeTokens { token_generation, defers_wait } => {
            if token_generation > MAX_TOKEN_GENERATION {
                return Err(ApiError::invalid_argument(format!(
                    "token_generation is {token_generation}; the limit is {MAX_TOKEN_GENERATION}"
                )));
            }
            let attachment = get_attachment().await?;
            let result = attachment.revocations.raise_token_generation(token_generation).await;
            // It cancels the waiting requests, whose permits the next step waits for.
            server.token_revocations.send_replace(());
            result?;
            attachment.revocations.finish_revocation(token_generation).await?;
            server.reservations.end_revoked_reservation(database_id, token_generation);
            attachment.feed.wait_for_followers().await;
            let delay = Box::pin(attachment.compute_earlier_read_period()).await;
            if defers_wait {
                return encode_result(Ok(delay.as_micros().div_ceil(1000) as u64));
            } else if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            encode_result(Ok(()))
        }
        ServerRequest::AnnounceRewind { .. } => encode_result(get_attachment().await.map(drop)),
        ServerRequest::FindVersion { query } => {
            if let VersionQuery::Lsn(lsn) = query {
                principal.authorize_lsn(lsn)?;
            }
            let version = get_attachment().await?.versions.find_version(query).await?;
            encode_result(principal.authorize_lsn(version.lsn).map(|()| version))
        }
        ServerRequest::ReadChanges { after_lsn, after_epoch, timeout_ms, may_lag } => {
            let query = ChangeQuery {
                after_lsn,
                after_epoch: after_epoch.flatten(),
                max_wait: get_wait_timeout(timeout_ms),
                may_lag,
                hidden_lsn: principal.get_oldest_lsn(),
            };
            let attachment = get_attachment().await?;
            let changes = attachment.versions.read_changes(query).await?;
            if may_lag {
                // The log has not confirmed this reply, and the lease may have expired during its wait.
                server.lease.check_lease(Instant::now())?;
            }
            if after_epoch.is_none() {
                Box::pin(refuse_sqlite_header_change(&attachment, &changes)).await?;
            }
            encode_with_name_version(&attachment, changes)
        }
        ServerRequest::OpenWriter { token, expected_epoch, expected_lsn } => {
            let condition = WriterCondition { expected_epoch, expected_lsn };
            let (attachment, _permit) = get_writable_attachment().await?;
            let (epoch, durable_lsn) = attachment.writer.open_writer_if(token, condition).await?;
            Ok(Response::encode_json(&WriterState { epoch, durable_lsn }))
        }
        ServerRequest::HoldVersion { hold_id, lsn, duration_s } => {
            if duration_s > 0 {
                principal.authorize_lsn(lsn)?;
            }
            let duration = Duration::from_secs(duration_s);
            let grant = principal.get_grant();
            let token = Some(TokenValidity {
                generation: grant.map(|it| it.token_generation),
                expiration_time: grant
                    .map_or(pagestore_types::Timestamp(u64::MAX), |it| it.expires_at),
                signing_key_id: grant.map_or(principal.get_admin_key_id(), |it| it.signing_key_id),
            });
            let is_early = engine.announce_hold(database_id, hold_id, lsn, duration, token)?;
            let attachment = &get_attachment().await?;
            if is_early {
                attachment.finish_early_hold(hold_id, token);
            }
            let change = |fence: Fence| async move {
                // The duration counts from the start of the update, which can wait for the store.
                // A repeated update therefore adds the time that the previous one has taken.
                let mut stored_duration = duration;
                for _ in 0..MAX_HOLD_ATTEMPT_COUNT {
                    let (fence, start_time) = (fence.clone(), Instant::now());
                    let check = move || fence.record_change(Setting::Hold(database_id, hold_id));
                    attachment
                        .retention
                        .hold_version_if(hold_id, lsn, stored_duration, token, check)
                        .await?;
                    let update_duration = start_time.elapsed();
                    if duration.is_zero() || update_duration + duration / 2 <= stored_duration {
                        return encode_result(Ok(()));
                    }
                    stored_duration = duration + update_duration;
                }
                Err(ApiError::unavailable(format!(
                    "less than half of duration_s {duration_s} remained when the hold was stored"
                )))
            };
            sequencer.run_change(attachment.get_generation().0, header, change).await
        }
        ServerRequest::ExpireVersions { lsn } => {
            let attachment = &get_attachment().await?;
            let change = |_| attachment.retention.expire_versions(lsn).map(encode_result);
            sequencer.run_change(attachment.get_generation().0, header, change).await
        }
        ServerRequest::BeginStream {
            stream_id,
            epoch,
            header,
            digest,
            has_stable_records,
            rewind_target_lsn,
        } => {
            principal.authorize_commit_lsn(header.previous_lsn, header.lsn)?;
            let (attachment, _permit) = get_writable_attachment().await?;
            if let Err(denial) = principal.authorize_lsn(header.previous_lsn) {
                let refusal = attachment.versions.refuse_hidden_commit(epoch, header.lsn, denial);
                return Err(refusal.await);
            }
            if let Some(target_lsn) = rewind_target_lsn {
                principal.authorize_lsn(target_lsn)?;
                attachment.settings.record_rewind(header.previous_lsn).await?;
            }
            let generation = principal.get_grant().map(|grant| grant.token_generation);
            let state = attachment
                .streams
                .begin_stream_with_digest(
                    stream_id,
                    epoch,
                    header,
                    digest,
                    has_stable_records,
                    generation,
                )
                .await?;
            encode_result(Ok(state))
        }
        ServerRequest::FinishStream { stream_id, part_count } => {
            let (attachment, _permit) = get_writable_attachment().await?;
            let state = attachment.streams.finish_stream(stream_id, part_count).await?;
            let merge_queue_progress = attachment.streams.get_merge_queue_progress(stream_id);
            encode_result(Ok(StreamProgress { state, merge_queue_progress }))
        }
        ServerRequest::ListWrittenPages { first_page, lsn } => {
            principal.authorize_lsn(lsn)?;
            let (attachment, hidden_lsn) = (get_attachment().await?, principal.get_oldest_lsn());
            encode_result(
                attachment.listings.list_readable_pages(first_page, lsn, hidden_lsn).await,
            )
        }
        ServerRequest::CountChangedPages { lsns } => {
            let attachment = get_attachment().await?;
            encode_result(Box::pin(attachment.listings.count_changed_pages(&lsns)).await)
        }
        ServerRequest::AllowGrowth { previous_lsn, page_count } => {
            let (attachment, _permit) = get_writable_attachment().await?;
            let allowance = attachment.settings.allow_growth(previous_lsn, page_count);
            encode_result(Box::pin(allowance).await)
        }
        ServerRequest::ReserveCommit(request) => {
            let (attachment, _permit) = get_writable_attachment().await?;
            let reservation = server.reservations.reserve_commit(&attachment, request, principal);
            let reply = match server.run_while_token_is_valid(principal, reservation).await {
                Err(error) if error.code == ErrorCode::Unauthenticated => {
                    let report =
                        server.reservations.report_opened_epoch(&attachment, request, principal);
                    Box::pin(report).await?.ok_or(error)?
                }
                result => result?,
            };
            encode_with_name_version(&attachment, reply)
        }
        ServerRequest::RequestCredit(request) => {
            let grant = crate::commit_credit::grant_credit(
                &server,
                database_id,
                get_attachment().await?,
                request,
            );
            encode_result(Box::pin(grant).await)
        }
        // The release may still fail, and the reservation then end on the source.
        ServerRequest::AdoptReservation { is_in_manifest: true, .. } => encode_result(Ok(())),
        ServerRequest::AdoptReservation {
            holder_id,
            previous_lsn,
            duration_ms,
            grant,
            admin_key_id,
            ..
        } => encode_result(server.reservations.adopt_reservation(
            database_id,
            holder_id,
            previous_lsn,
            duration_ms,
            grant,
            admin_key_id,
        )),
        ServerRequest::Describe { may_lag: false } => {
            let attachment = get_attachment().await?;
            attachment.versions.get_status().await?;
            Ok(describe_database(&server, &attachment))
        }
        ServerRequest::Describe { may_lag: true } => {
            // An attachment that is stuck in its shutdown can be described, but not attached.
            let attachment = match engine.get_attachment(database_id) {
                Some(attachment) => attachment,
                None => get_attachment().await?,
            };
            Ok(describe_database(&server, &attachment))
        }
        ServerRequest::ListFollowers => encode_result(Ok(engine.list_followers(database_id))),
        ServerRequest::GetSigningKeyId => {
            encode_result(Ok(server.authenticator.list_unsalted_key_ids()[0]))
        }
        ServerRequest::Failpoint(request) => {
            encode_result(server.failpoint_control.execute_request(database_id, request).await)
        }
    }
}

/// Refuses the SQLite extension of release 0.1.0, which omits `after_epoch`. It would keep using a
/// schema that a rewind has replaced. Every change of a schema writes page 0.
async fn refuse_sqlite_header_change(
    attachment: &Attachment,
    changes: &ChangeSet,
) -> Result<(), ApiError> {
    let is_unchanged = changes.min_page_count > 0
        && changes.pages.as_ref().is_some_and(|pages| !pages.contains(&0));
    if is_unchanged || changes.page_count == 0 {
        return Ok(());
    }
    match attachment.view.inspect_page(0, changes.lsn).await {
        Ok(page) if page.starts_with(b"SQLite format 3\0") => Err(ApiError::invalid_argument(
            "read_changes of a SQLite database needs after_epoch, which may be null; the SQLite \
             extension of release 0.1.0 omits it and is not supported, so upgrade it",
        )),
        Err(error) if error.is_retryable() => Err(error),
        // The client cannot read a damaged or expired page either.
        _ => Ok(()),
    }
}

fn describe_database(server: &ServerState, attachment: &Attachment) -> Response {
    let server_shortages = server.load_reports.borrow().shortages.clone();
    Response::encode_json(&DatabaseDiagnostics { server_shortages, ..attachment.describe() })
}

fn encode_result(result: Result<impl Serialize, ApiError>) -> Result<Response, ApiError> {
    result.map(|value| Response::encode_json(&value))
}

fn encode_with_name_version(
    attachment: &Attachment,
    result: impl Serialize,
) -> Result<Response, ApiError> {
    encode_result(Ok(WithNameVersion {
        result,
        name_version: attachment.settings.get_name_version(),
    }))
}
