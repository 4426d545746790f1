//! Tokens for all databases whose names have a prefix.
//!
//! Invariants:
//! - Page servers never see one. Its holder exchanges it for database tokens, which expire no later.
//! - No rename changes which tokens cover a database. So none gives access, and revoking the tokens of
//!   the covered databases ends everything that was obtained with a prefix token.
//! - [`authorize_prefix_request`] precedes any other work on its requests, and refuses all that it does not
//!   list. The others reach only [`PrefixTokens::serve_request`].

use std::time::Duration;

use pagestore_protocol::{
    Access, Authenticator, DatabaseGrant, Fence, Response, Tenant,
    control::{
        ControllerRequest, CreateOptions, DatabaseList, DatabaseSelector, IssuedPrefixToken,
        IssuedToken, PrefixRights, PrefixTokenInfo, PrefixTokenRequest,
    },
};
use pagestore_types::{ApiError, DatabaseName, Lsn, Timestamp};
use tokio::time::sleep;

use crate::{
    catalog::{CatalogState, Change, DatabaseRecord, delete_token_copies, store_token_copy},
    databases::describe_database,
    leader::Leader,
    listing::check_list_limit,
    routes::LookupPermits,
    setting::Setting,
    tokens::compute_expiration_time,
};

const MAX_TOKEN_COUNT: usize = 1000;
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct PrefixTokens<'a> {
    pub leader: &'a Leader,
    pub authenticator: &'a Authenticator,
}

impl PrefixTokens<'_> {
    /// Completes the records of release 0.4.0, before a rotation can remove their keys.
    pub async fn record_signing_keys(&self) {
        let (catalog, key_ids) = (&self.leader.catalog, self.authenticator.list_unsalted_key_ids());
        let list_incomplete = |state: &CatalogState| {
            Vec::from_iter(
                state.prefix_tokens.values().filter(|it| it.signing_key_ids.is_empty()).cloned(),
            )
        };
        while !list_incomplete(&catalog.get_state()).is_empty() {
            let transaction = catalog.transact(|state| {
                for token in list_incomplete(state) {
                    let signing_key_ids = key_ids.clone();
                    state
                        .push(Change::PutPrefixToken(PrefixTokenInfo { signing_key_ids, ..token }));
                }
                Ok(())
            });
            if transaction.await.is_err() {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    pub async fn serve_admin_request(
        &self,
        request: PrefixTokenRequest,
        fence: &Fence,
    ) -> Result<Response, ApiError> {
        // One clock that is ahead must not remove a record, which is all that a revocation has.
        let now = self.leader.environment.get_cluster_time().earliest;
        let (mut issued_token, mut removed_ids) = (None, Vec::new());
        let transaction = self.leader.catalog.transact(|state| {
            let (live, expired): (Vec<_>, Vec<_>) =
                state.prefix_tokens.values().cloned().partition(|it| it.expires_at > now);
            expired.iter().for_each(|token| state.push(Change::RemovePrefixToken(token.id)));
            removed_ids.extend(expired.iter().map(|token| token.id));
            let find_token = |id| live.iter().find(|token| token.id == id).cloned();
            Ok(match request {
                PrefixTokenRequest::Issue { id, prefix, rights, ttl_s } => {
                    let expires_at =
                        compute_expiration_time(self.leader.environment.get_wall_time(), ttl_s)?;
                    let new = PrefixTokenInfo {
                        id,
                        prefix,
                        rights,
                        expires_at,
                        is_revoking: false,
                        signing_key_ids: vec![self.authenticator.get_signing_key_id()],
                    };
                    let info = find_token(id).unwrap_or_else(|| new.clone());
                    if info
                        != (PrefixTokenInfo {
                            expires_at: info.expires_at,
                            signing_key_ids: info.signing_key_ids.clone(),
                            ..new
                        })
                    {
                        return Err(ApiError::already_exists(format!("token id {id} is in use")));
                    }
                    check_issuance(state, rights)?;
                    fence.record_change(Setting::PrefixToken(id))?;
                    state.push(Change::PutPrefixToken(info.clone()));
                    issued_token = Some(info.clone());
                    self.encode_issued_token(info)
                }
                PrefixTokenRequest::List => {
                    let mut tokens = live;
                    for token in &mut tokens {
                        let is_removed =
                            |&id: &u32| self.authenticator.find_key_removal(id).is_none();
                        token.is_revoking |= token.signing_key_ids.iter().any(is_removed);
                    }
                    Response::encode_json(&tokens)
                }
                PrefixTokenRequest::Revoke { id } => {
                    let info = find_token(id).ok_or_else(|| create_unknown_token_error(id))?;
                    fence.try_record_change(Setting::PrefixToken(id));
                    let info = PrefixTokenInfo { is_revoking: true, ..info };
                    state.push(Change::PutPrefixToken(info.clone()));
                    Response::encode_json(&info)
                }
                PrefixTokenRequest::Remove { id } => {
                    if find_token(id).is_some_and(|token| token.is_revoking) {
                        state.push(Change::RemovePrefixToken(id));
                        removed_ids.push(id);
                    }
                    Response::encode_json(&())
                }
            })
        });
        let (response, bucket) = (transaction.await?, &self.leader.term.bucket);
        for &token_id in &removed_ids {
            self.leader.advisory_locks.release_locks(Tenant::Prefix { token_id });
        }
        if let Err(error) = delete_token_copies(bucket, &removed_ids).await {
            tracing::warn!(%error, ?removed_ids, "cannot delete the copies of prefix tokens");
        }
        if let Some(token) = issued_token {
            store_token_copy(bucket, token).await?;
        }
        Ok(response)
    }

    fn encode_issued_token(&self, info: PrefixTokenInfo) -> Response {
        let token = self.authenticator.issue_prefix_token(info.id, info.expires_at);
        Response::encode_json(&IssuedPrefixToken { token, info })
    }

    /// Answers the repetition of a call with an idempotency key that has succeeded.
    pub async fn answer_completed_call(
        &self,
        request: PrefixTokenRequest,
    ) -> Result<Response, ApiError> {
        self.leader.term.check_lease().await?;
        let (state, now) =
            (self.leader.catalog.get_state(), self.leader.environment.get_cluster_time().earliest);
        let find_token =
            |id| state.prefix_tokens.get(&id).filter(|it| it.expires_at > now).cloned();
        match request {
            PrefixTokenRequest::Issue { id, .. } => (find_token(id).filter(|it| !it.is_revoking))
                .map(|info| self.encode_issued_token(info))
                .ok_or_else(|| create_unknown_token_error(id)),
            PrefixTokenRequest::Revoke { id } => Ok(Response::encode_json(&find_token(id))),
            PrefixTokenRequest::List | PrefixTokenRequest::Remove { .. } => {
                unreachable!("the request has no call header")
            }
        }
    }

    /// Serves a request of the token with `id` and `expires_at`. The caller has checked the lease.
    pub async fn serve_request(
        &self,
        (id, expires_at): (u64, Timestamp),
        request: ControllerRequest,
        lookup_permits: &LookupPermits,
        fence: &Fence,
    ) -> Result<Response, ApiError> {
        use ControllerRequest::*;
        // One state has both the token and the generations, so a later revocation ends an issued token.
        let (leader, state) = (self.leader, self.leader.catalog.get_state());
        let token = &authorize_prefix_request(&state, (id, expires_at), &request)?.clone();
        let rights = token.rights;
        let issue_token = |selector, access: Access, expires_at, oldest_lsn| {
            let record = select_database(&state, token, &selector)?;
            let grant = DatabaseGrant {
                token_generation: record.counters.token_generation,
                oldest_lsn,
                ..DatabaseGrant::new(record.id, access, token.expires_at.min(expires_at))
            };
            let token = self.authenticator.issue_token(grant);
            Ok(Response::encode_json(&IssuedToken { token, grant }))
        };
        match request {
            ExchangeToken { database_id } => {
                let access = rights.access.unwrap_or(Access::Read);
                issue_token(database_id.into(), access, expires_at, Lsn::ZERO)
            }
            IssueToken { database, access, ttl_s, oldest_lsn } => {
                let expires_at =
                    compute_expiration_time(leader.environment.get_wall_time(), ttl_s)?;
                issue_token(database, access, expires_at, oldest_lsn)
            }
            GetDatabase { database, .. } => {
                let id = Some(select_database(&state, token, &database)?.id);
                let selector = DatabaseSelector { id, ..database };
                Ok(Response::encode_json(
                    &leader.get_database(&selector, Some(lookup_permits)).await?,
                ))
            }
            CreateDatabase { name, options } => {
                Ok(Response::encode_json(&leader.create_database(&name, &options, fence).await?))
            }
            LockName { name, holder_id, duration_ms } => {
                let holder = (Some(Tenant::Prefix { token_id: id }), holder_id);
                Ok(Response::encode_json(&leader.lock_name(name, holder, duration_ms)?))
            }
            ListDatabases { cursor, limit, .. } => {
                let cursor = cursor.filter(|cursor| *cursor >= token.prefix);
                let first = state.get_database_by_name(&token.prefix).filter(|_| cursor.is_none());
                let mut databases = (first.into_iter())
                    .chain(state.iter_databases_after(cursor.or(Some(token.prefix.clone()))))
                    .take_while(|record| token.covers_name(&record.name))
                    .filter(|record| record.is_created() && !record.is_importing)
                    .map(|record| describe_database(&state, record));
                let page = Vec::from_iter(databases.by_ref().take(check_list_limit(limit)?));
                let next_cursor = databases.next().and(page.last()).map(|it| it.name.clone());
                Ok(Response::encode_json(&DatabaseList {
                    databases: page,
                    next_cursor,
                    is_restarted: false,
                }))
            }
            _ => unreachable!("authorize_prefix_request has refused it"),
        }
    }
}

/// Returns the record of the token with `id` and `expires_at`, if that may make `request`.
pub(crate) fn authorize_prefix_request<'a>(
    state: &'a CatalogState,
    (id, expires_at): (u64, Timestamp),
    request: &ControllerRequest,
) -> Result<&'a PrefixTokenInfo, ApiError> {
    use ControllerRequest::*;
    let token = (state.prefix_tokens.get(&id))
        .filter(|token| !token.is_revoking && token.expires_at == expires_at)
        .ok_or_else(|| ApiError::unauthenticated("the token has been revoked"))?;
    let rights = token.rights;
    let require_access =
        |access: Access| require_right(Some(access) <= rights.access, &format!("{access} access"));
    match request {
        ExchangeToken { .. } => require_access(Access::Read)?,
        IssueToken { database, access, .. } => {
            require_right(rights.can_issue, "the right to issue tokens")?;
            require_access(*access)?;
            select_database(state, token, database)?;
        }
        GetDatabase { is_catalog_only: false, .. } | ListDatabases { .. } => {}
        CreateDatabase { name, options } => {
            require_right(rights.can_create, "the right to create databases")?;
            require_name(token, name)?;
            let allowed = CreateOptions { page_size: options.page_size, ..Default::default() };
            require_right(*options == allowed, "the admin token for any option but page_size")?;
        }
        LockName { name, .. } => {
            require_access(Access::Write)?;
            require_name(token, name)?;
        }
        _ => require_right(false, "the admin token")?,
    }
    Ok(token)
}

fn create_unknown_token_error(id: u64) -> ApiError {
    ApiError::invalid_argument(format!("token id {id} is unknown, expired or revoked"))
}

fn check_issuance(state: &CatalogState, rights: PrefixRights) -> Result<(), ApiError> {
    Err(ApiError::invalid_argument(
        if rights.access.is_none() && (rights.can_issue || !rights.can_create) {
            "a token needs read or write access, unless its only right is to create databases"
                .to_owned()
        } else if state.prefix_tokens.len() >= MAX_TOKEN_COUNT {
            format!("the cluster has {MAX_TOKEN_COUNT} prefix tokens, which is the limit")
        } else {
            return Ok(());
        },
    ))
}

fn require_right(is_granted: bool, requirement: &str) -> Result<(), ApiError> {
    let create_error =
        || ApiError::permission_denied(format!("the request requires {requirement}"));
    is_granted.then_some(()).ok_or_else(create_error)
}

fn require_name(token: &PrefixTokenInfo, name: &DatabaseName) -> Result<(), ApiError> {
    require_right(token.covers_name(name), &format!("a name that starts with {}", token.prefix))
}

/// The refusal of another name does not reveal whether it exists.
fn select_database<'a>(
    state: &'a CatalogState,
    token: &PrefixTokenInfo,
    selector: &DatabaseSelector,
) -> Result<&'a DatabaseRecord, ApiError> {
    selector.name.as_ref().map_or(Ok(()), |name| require_name(token, name))?;
    let record = state.select_database(selector)?;
    require_name(token, &record.name)?;
    if record.is_importing { Err(selector.to_not_found_error()) } else { Ok(record) }
}
