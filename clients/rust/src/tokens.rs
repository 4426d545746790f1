//! Issues and revokes database tokens and prefix tokens.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{StreamExt, stream};
use pagestore_platform::sync::Mutex;
use pagestore_protocol::{
    Access, ControllerLink, ExchangedToken, compute_call_digest,
    control::{
        ControllerRequest, DatabaseInfo, DatabaseSelector, DatabaseState, IssuedPrefixToken,
        IssuedToken, PrefixRights, PrefixTokenInfo, PrefixTokenRequest, ServerRequest,
    },
    is_prefix_token,
};
use pagestore_types::{ApiError, DatabaseId, DatabaseName, ErrorCode, Lsn};
use tokio::time::{Instant, sleep, sleep_until};

use crate::Client;

const MAX_EXCHANGED_TOKEN_COUNT: usize = 1 << 17;
const MAX_CONCURRENT_REVOCATIONS: usize = 64;
const DELETION_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The database tokens that a client has obtained with its prefix token.
#[derive(Clone, Default)]
pub(crate) struct ExchangedTokens(Arc<Mutex<BTreeMap<DatabaseId, ExchangedToken>>>);

impl ExchangedTokens {
    fn get_entry(&self, id: DatabaseId) -> ExchangedToken {
        let mut tokens = self.0.lock();
        if tokens.len() > MAX_EXCHANGED_TOKEN_COUNT {
            tokens.pop_first();
        }
        tokens.entry(id).or_default().clone()
    }
}

/// The link of an open database: that of the client, until the client has a prefix token.
pub(crate) struct DatabaseLink {
    database_id: DatabaseId,
    client_link: Arc<ControllerLink>,
    exchanged_tokens: ExchangedTokens,
    derived_link: OnceLock<Box<ControllerLink>>,
}

impl DatabaseLink {
    pub fn new(
        database_id: DatabaseId,
        client_link: Arc<ControllerLink>,
        exchanged_tokens: ExchangedTokens,
    ) -> Self {
        Self { database_id, client_link, exchanged_tokens, derived_link: OnceLock::new() }
    }

    pub fn get_current(&self) -> &ControllerLink {
        let (link, id) = (&self.client_link, self.database_id);
        if self.derived_link.get().is_none()
            && !is_prefix_token(link.connector.get_token().expose())
        {
            return link;
        }
        let derive_link = || Box::new(link.derive_link(id, self.exchanged_tokens.get_entry(id)));
        self.derived_link.get_or_init(derive_link)
    }
}

impl Client {
    /// Issues a token for all present and future databases whose names start with `prefix`.
    pub async fn issue_prefix_token(
        &self,
        prefix: DatabaseName,
        rights: PrefixRights,
        ttl: Duration,
    ) -> Result<IssuedPrefixToken, ApiError> {
        let create_request = |id| {
            let (prefix, ttl_s) = (prefix.clone(), ttl.as_secs());
            ControllerRequest::PrefixToken(PrefixTokenRequest::Issue { id, prefix, rights, ttl_s })
        };
        let digest =
            compute_call_digest(self.ensure_request_id(self.get_call_id()), &create_request(0));
        // Every JSON parser keeps 48 bits exact.
        self.call_controller(create_request(digest as u64 >> 16)).await
    }

    /// Returns the database token that this client's prefix token gives for `database_id`. Open
    /// databases obtain theirs by themselves.
    pub async fn exchange_prefix_token(
        &self,
        database_id: DatabaseId,
    ) -> Result<IssuedToken, ApiError> {
        self.call_controller(ControllerRequest::ExchangeToken { database_id }).await
    }

    pub async fn list_prefix_tokens(&self) -> Result<Vec<PrefixTokenInfo>, ApiError> {
        self.call_controller(ControllerRequest::PrefixToken(PrefixTokenRequest::List)).await
    }

    /// Revokes a prefix token, and all database tokens of the databases that it covers. Clients with
    /// another prefix token continue. After an error, repeat the call.
    pub async fn revoke_prefix_token(&self, id: u64) -> Result<(), ApiError> {
        let client = self.without_call_id();
        let request = ControllerRequest::PrefixToken(PrefixTokenRequest::Revoke { id });
        let Some(token) = self.call_controller::<Option<PrefixTokenInfo>>(request).await? else {
            return Ok(());
        };
        // A recovery can turn a published database back into an import.
        let mut databases = client.list_all_databases(true).await?;
        // A recovery gives this name to a database whose own, which may have been covered, is lost.
        let has_lost_name =
            |info: &DatabaseInfo| info.name.as_str() == format!("recovered-{}", info.id);
        databases.retain(|info| {
            token.rights.access.is_some() && (token.covers_name(&info.name) || has_lost_name(info))
        });
        // One unavailable database must not keep the tokens of the others valid.
        let revocations =
            stream::iter(databases).map(|info| client.start_revocation_unless_deleted(info.id));
        let mut end_time = Instant::now();
        for result in
            revocations.buffer_unordered(MAX_CONCURRENT_REVOCATIONS).collect::<Vec<_>>().await
        {
            end_time = end_time.max(result?);
        }
        sleep_until(end_time).await;
        client
            .call_controller(ControllerRequest::PrefixToken(PrefixTokenRequest::Remove { id }))
            .await
    }

    /// Issues a token for one database that expires after `ttl`.
    pub async fn issue_token(
        &self,
        database: impl Into<DatabaseSelector>,
        access: Access,
        ttl: Duration,
    ) -> Result<IssuedToken, ApiError> {
        self.request_token(database.into(), access, ttl, Lsn::ZERO).await
    }

    /// Like [`Self::issue_token`], but the token gives no access to versions before the current one.
    pub async fn issue_token_without_history(
        &self,
        database: impl Into<DatabaseSelector>,
        access: Access,
        ttl: Duration,
    ) -> Result<IssuedToken, ApiError> {
        let status = self.open_database(database).await?.get_status().await?;
        self.request_token(status.id.into(), access, ttl, status.durable_lsn).await
    }

    async fn request_token(
        &self,
        database: DatabaseSelector,
        access: Access,
        ttl: Duration,
        oldest_lsn: Lsn,
    ) -> Result<IssuedToken, ApiError> {
        let request =
            ControllerRequest::IssueToken { database, access, ttl_s: ttl.as_secs(), oldest_lsn };
        self.call_controller(request).await
    }

    /// Revokes every token that has been issued for a database, also on open connections. After an
    /// error they may still work, so repeat the call.
    pub async fn revoke_tokens(
        &self,
        database: impl Into<DatabaseSelector>,
    ) -> Result<(), ApiError> {
        sleep_until(self.start_revocation(database.into()).await?).await;
        Ok(())
    }

    /// A database that is being deleted can revoke nothing, but a former owner may serve its tokens until the
    /// deletion has left the catalog.
    async fn start_revocation_unless_deleted(&self, id: DatabaseId) -> Result<Instant, ApiError> {
        let error = match self.start_revocation(id.into()).await {
            Ok(end_time) => return Ok(end_time),
            Err(error) => error,
        };
        let has_tombstone = error.code == ErrorCode::DatabaseNotFound;
        let deadline = Instant::now() + self.get_operation_timeout();
        loop {
            match self.get_catalog_entry(id).await {
                Err(error) if error.code == ErrorCode::DatabaseNotFound => {
                    return Ok(Instant::now());
                }
                Err(error) => return Err(error),
                // A deletion keeps the route to a failed owner, so the revocation may have timed out.
                Ok(info) if !has_tombstone && info.state != DatabaseState::Deleting => {
                    return Err(error);
                }
                Ok(_) if Instant::now() < deadline => sleep(DELETION_POLL_INTERVAL).await,
                Ok(_) => {
                    return Err(ApiError::unavailable(format!(
                        "the deletion of database id {id} has not ended within operation_timeout"
                    )));
                }
            }
        }
    }

    /// Returns the time from which on the former owners serve none of the revoked tokens either.
    async fn start_revocation(&self, database: DatabaseSelector) -> Result<Instant, ApiError> {
        let info = self.get_database(database).await?;
        let (database_id, next_generation) = (info.id, info.token_generation.saturating_add(1));
        let database = self.open_database_from_info(info);
        let config = database.get_config();
        // The time also exceeds a generation that a recovered catalog has lost.
        let mut token_generation = next_generation.max(config.environment.get_wall_time().0);
        self.call_controller::<()>(ControllerRequest::RevokeTokens {
            database_id,
            token_generation,
        })
        .await?;
        if self.get_call_id().is_some() {
            // The controller ignores a repeated call, whose first attempt may not have reached the owner.
            token_generation = self.get_catalog_entry(database_id).await?.token_generation;
        }
        let request = ServerRequest::RevokeTokens { token_generation, defers_wait: true };
        let delay_ms: Option<u64> = database.call_server(request, config.request_timeout).await?;
        Ok(Instant::now() + Duration::from_millis(delay_ms.unwrap_or(0)))
    }
}
