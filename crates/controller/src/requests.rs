//! Dispatches control messages to the leader, with a timeout, metrics and the audit log.

use std::time::Duration;

use pagestore_log_protocol::LogServerRecord;
use pagestore_protocol::{
    CallHeader, CallKey, Fence, Permission, Principal, Request, Response, compute_call_digest,
    control::{
        ControllerRequest, DatabaseSelector, DeletionMode, LogServerRequest, PrefixTokenRequest,
    },
};
use pagestore_store_identity::{ListedWitness, WitnessId};
use pagestore_types::ApiError;
use serde::Serialize;
use tokio::time::timeout;

use crate::{
    finalization::Finalization,
    fleet::FollowerCandidates,
    idempotency::{find_call_digest, needs_current_state},
    leader::Leader,
    node::Node,
    prefix_tokens::{PrefixTokens, authorize_prefix_request},
    request_record::RequestRecord,
    routes::LookupPermits,
    tokens::TokenAdministration,
    usage::collect_usage,
};

/// An operation that has been recorded continues after this, and a repeated request joins it.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns whether `request` changes a setting that a recovery of the catalog can take only from its
/// backup. The manifests show creations, deletions, renames and moves, and the recovery protects an import.
fn changes_catalog_setting(request: &ControllerRequest) -> bool {
    use ControllerRequest::*;
    match request {
        UpdateDatabase { update, .. } => {
            (update.is_protected.is_some() || update.is_pinned.is_some())
                && !(update.is_dry_run || update.publish || update.if_importing)
        }
        PrefixToken(request) => *request != PrefixTokenRequest::List,
        RevokeTokens { .. }
        | DrainServer { .. }
        | ActivateServer { .. }
        | SetRebalancePaused { .. }
        | UpdateDefaults { .. } => true,
        _ => false,
    }
}

fn encode_result(result: Result<impl Serialize, ApiError>) -> Result<Response, ApiError> {
    result.map(|value| Response::encode_json(&value))
}

impl Node {
    pub async fn handle_request(
        &self,
        principal: Principal,
        lookup_permits: &LookupPermits,
        request: Request,
    ) -> Result<Response, ApiError> {
        let (header, request) = match request {
            Request::Call { header, request } => (Some(header), *request),
            request => (None, request),
        };
        let Request::Controller(request) = request else {
            return Err(ApiError::invalid_argument("this node is a controller, not a page server"));
        };
        if let ControllerRequest::InitializeCluster | ControllerRequest::AcceptStore { .. } =
            *request
        {
            // `serve_requests` does not check the required permission for a prefix token.
            principal.authorize(Permission::Admin, &self.environment)?;
            let mut record = RequestRecord::new(&self.metrics, principal, &request);
            let result = match *request {
                ControllerRequest::AcceptStore { state_id } => {
                    encode_result(Box::pin(self.startup.accept_store(state_id)).await)
                }
                _ => encode_result(Box::pin(self.startup.initialize_cluster()).await),
            };
            record.outcome = result.as_ref().map_or_else(|error| error.code.as_str(), |_| "ok");
            return result;
        }
        if let Principal::Prefix { id, expires_at } = principal {
            // A refused request leaves no record in the catalog or the audit log.
            let leader = self.get_leader()?;
            leader.term.check_lease().await?;
            authorize_prefix_request(&leader.catalog.get_state(), (id, expires_at), &request)?;
        }
        // The calls of a tenant must neither answer nor displace those of an operator.
        let stored_header = header.filter(|_| principal.is_admin());
        let key = (stored_header.filter(|&header| !needs_current_state(header, &request)))
            .map(|header| CallKey::new(header.call_id, &request));
        if let Some(response) = key.and_then(|key| self.completed_calls.find_response(key)) {
            return Ok(response);
        }
        let leader = self.get_leader()?;
        let execute = |fence| {
            self.execute_request(&leader, principal, lookup_permits, *request, fence, stored_header)
        };
        let result = leader.change_sequencer.run_change(0, header, execute).await;
        key.inspect(|&key| self.completed_calls.record_result(key, &result));
        result
    }

    async fn execute_request(
        &self,
        leader: &Leader,
        principal: Principal,
        lookup_permits: &LookupPermits,
        request: ControllerRequest,
        fence: Fence,
        header: Option<CallHeader>,
    ) -> Result<Response, ApiError> {
        let mut record = RequestRecord::new(&self.metrics, principal, &request);
        let call_digest = header.and_then(|header| find_call_digest(header, &request));
        let refusal_digests = Leader::find_refusal_digests(header, &request);
        let attempt = Box::pin(async {
            let find_call = |digest| {
                leader.catalog.get_state().completed_calls.iter().find(|it| it.0 == digest).copied()
            };
            if let Some((_, database_id)) = call_digest.and_then(find_call) {
                let prefix_tokens = PrefixTokens { leader, authenticator: &self.authenticator };
                return match request {
                    ControllerRequest::PrefixToken(request) => {
                        prefix_tokens.answer_completed_call(request).await
                    }
                    request => leader.answer_completed_call(request, database_id).await,
                };
            }
            let needs_backup = changes_catalog_setting(&request);
            let dispatch =
                self.dispatch_request(leader, principal, lookup_permits, request, &fence, header);
            let response = dispatch.await?;
            if let Some(digest) = call_digest {
                leader.record_completed_call(digest, &response).await?;
            }
            if needs_backup {
                leader.catalog.ensure_backup_or_record_lag(&leader.term.bucket).await;
            }
            Ok::<_, ApiError>(response)
        });
        let execution =
            timeout(REQUEST_TIMEOUT, leader.run_unless_refused(refusal_digests, attempt));
        let result = match leader.term_ended.run_until_cancelled(Box::pin(execution)).await {
            Some(Ok(result)) => result,
            Some(Err(_)) => Err(ApiError::unavailable(format!(
                "the request has not finished within {REQUEST_TIMEOUT:?}"
            ))),
            None => Err(ApiError::unavailable("this controller is no longer the active one")),
        };
        record.outcome = result.as_ref().map_or_else(|error| error.code.as_str(), |_| "ok");
        result
    }

    async fn dispatch_request(
        &self,
        leader: &Leader,
        principal: Principal,
        lookup_permits: &LookupPermits,
        request: ControllerRequest,
        fence: &Fence,
        header: Option<CallHeader>,
    ) -> Result<Response, ApiError> {
        use ControllerRequest::*;
        let prefix_tokens = PrefixTokens { leader, authenticator: &self.authenticator };
        if let Principal::Prefix { id, expires_at } = principal {
            leader.term.check_lease().await?;
            let token = (id, expires_at);
            return prefix_tokens.serve_request(token, request, lookup_permits, fence).await;
        }
        // The catalog is read after this check, so it has every change that was acknowledged before
        // the request arrived, even if the process is paused in between.
        if !matches!(request, Heartbeat(_) | LogServer(_)) {
            leader.term.check_lease().await.map_err(|refusal| match &request {
                GetDatabase { database, .. } => leader.routes.add_route_hint(refusal, database),
                _ => refusal,
            })?;
        }
        let tokens = TokenAdministration { term: &leader.term, authenticator: &self.authenticator };
        let call_digest = header.map(|header| compute_call_digest(header.call_id, &request));
        match request {
            CreateDatabase { name, options } => {
                encode_result(leader.create_database(&name, &options, fence).await)
            }
            GetDatabase { database, is_catalog_only: true, .. } => {
                encode_result(leader.get_catalog_entry(&database).await)
            }
            GetDatabase { database, unreachable_server, .. } => {
                // A lookup can start a recovery, and its errors describe the database, so it is
                // authorized first. The id keeps the name from being rebound in between.
                let id = leader.authorize_lookup(principal, &database).await?;
                if let Some(server) = unreachable_server {
                    leader.fleet.record_client_report(&server, id);
                }
                let selector = DatabaseSelector { id: Some(id), ..database };
                encode_result(leader.get_database(&selector, Some(lookup_permits)).await)
            }
            ListDatabases { cursor, limit, include_importing, snapshot_id } => {
                encode_result(leader.list_databases(cursor, limit, include_importing, snapshot_id))
            }
            MoveDatabase { database, server } => {
                encode_result(leader.move_database(&database, &server, fence).await)
            }
            CreateBranch { parent, name, version, request_id } => encode_result(
                leader.create_branch(&parent, &name, version, request_id, fence).await,
            ),
            DeleteDatabase { database, mode } => {
                let selected_mode = mode.unwrap_or(DeletionMode::Recoverable);
                let deletion = leader.delete_database(&database, selected_mode, call_digest, fence);
                encode_result(deletion.await.map(|result| mode.and(Some(result))))
            }
            LockName { name, holder_id, duration_ms } => {
                encode_result(leader.lock_name(name, (None, holder_id), duration_ms))
            }
            ListDeletedDatabases { cursor } => {
                encode_result(Ok(leader.list_deleted_databases(cursor)))
            }
            UndeleteDatabase { name, id, new_name, request_id } => encode_result(
                leader.undelete_database((name, id), new_name, request_id, fence).await,
            ),
            UpdateDatabase { database, update } => {
                encode_result(leader.update_database(&database, &update, fence).await)
            }
            IssueToken { database, access, ttl_s, oldest_lsn } => {
                encode_result(tokens.issue_token(&database, access, ttl_s, oldest_lsn).await)
            }
            RevokeTokens { database_id, token_generation } => {
                encode_result(tokens.revoke_tokens(database_id, token_generation).await)
            }
            PrefixToken(request) => prefix_tokens.serve_admin_request(request, fence).await,
            ExchangeToken { .. } => {
                Err(ApiError::invalid_argument("only a prefix token can be exchanged"))
            }
            ListServers => encode_result(Ok(leader.servers.list_servers())),
            ListFollowerCandidates => {
                let (state, view) = (leader.catalog.get_state(), leader.fleet.get_view());
                encode_result(Ok(FollowerCandidates::new(&state, &view).0))
            }
            DrainServer { server } => {
                encode_result(leader.servers.drain_server(&server, fence).await)
            }
            ActivateServer { server } => {
                encode_result(leader.servers.activate_server(&server, fence).await)
            }
            RemoveServer { server } => {
                leader.servers.remove_server(&server, call_digest, fence).await?;
                // A retry can follow the registration of another process with this id.
                if leader.catalog.get_state().get_server(&server).is_err() {
                    let id = WitnessId::Server(server);
                    leader.witnesses.wait_until_unlisted(&id, &leader.bucket).await?;
                }
                encode_result(Ok(()))
            }
            HasLogServer { server } => {
                encode_result(Ok(LogServerRecord::is_registered(&leader.bucket, &server).await?))
            }
            EraseFormerLogs { database_id, owner_log_id } => {
                let (eraser, term, fleet) =
                    (&leader.former_log_eraser, &leader.term, &leader.fleet);
                let result = eraser.erase_database(term, fleet, database_id, owner_log_id).await;
                encode_result(Ok(result.err().map(|error| error.message)))
            }
            FindBranchDamage { database_id } => {
                encode_result(leader.term.find_branch_damage(database_id).await)
            }
            GetCluster => encode_result(Ok(leader.servers.describe_cluster())),
            SetRebalancePaused { is_paused } => {
                encode_result(leader.servers.set_rebalance_paused(is_paused, fence).await)
            }
            UpdateDefaults { update } => {
                encode_result(leader.servers.update_defaults(update, fence).await)
            }
            ListUsage { cursor, limit } => {
                let databases = leader.list_databases(cursor.clone(), limit, true, None)?;
                encode_result(Ok(collect_usage(leader, cursor.as_ref(), databases).await))
            }
            FinalizeCluster => {
                let finalization = Finalization {
                    term: &leader.term,
                    fleet: &leader.fleet,
                    log_servers: &leader.log_servers,
                };
                encode_result(finalization.finalize_cluster().await)
            }
            InitializeCluster | AcceptStore { .. } => unreachable!("it needs no leader"),
            Heartbeat(heartbeat) => {
                let witness = ListedWitness {
                    id: WitnessId::Server(heartbeat.server.id.clone()),
                    file_time: heartbeat.sentinel_file_time,
                    process: Some((heartbeat.server.address.clone(), heartbeat.log_id)),
                };
                let reply = leader.fleet.handle_heartbeat(heartbeat).await?;
                if !reply.is_fenced {
                    leader.witnesses.record_heartbeat(witness);
                }
                encode_result(Ok(reply))
            }
            LogServer(ref request @ LogServerRequest::Remove { ref server }) => {
                let response = leader
                    .log_servers
                    .handle_request(request.clone(), &leader.catalog, fence)
                    .await?;
                LogServerRecord::record_removal(&leader.bucket, server).await?;
                Ok(response)
            }
            LogServer(request) => {
                if let LogServerRequest::Heartbeat(heartbeat) = &request {
                    leader.witnesses.record_heartbeat(ListedWitness {
                        id: WitnessId::LogServer(heartbeat.member.id.clone()),
                        file_time: heartbeat.sentinel_file_time,
                        process: None,
                    });
                }
                leader.log_servers.handle_request(request, &leader.term.catalog, fence).await
            }
            ConfirmLog { server, log_id } => {
                encode_result(leader.fleet.confirm_log(&server, log_id).await)
            }
            PrepareShutdown { server, log_id } => {
                encode_result(leader.servers.prepare_shutdown(&server, log_id).await)
            }
        }
    }
}
