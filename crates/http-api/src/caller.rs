//! Maps the bearer token of a request to a client that presents it.

use std::{
    fmt::Debug,
    future::pending,
    thread::{self, ThreadId},
    time::Duration,
};

use axum::{
    extract::FromRequestParts,
    http::{HeaderMap, header, request::Parts},
};
use pagestore_client::{Client, ClientConfig, Database, DatabaseInfo, DatabaseSelector};
use pagestore_protocol::{Access, Authenticator, Principal, control::DatabaseState};
use pagestore_types::ApiError;
use quick_cache::sync::Cache;
use tokio::time::sleep;

use crate::{ApiState, LocalLookup, error::HttpError, models::DatabaseDetails};

/// Each client holds a connection to the controller and to the servers that it has used.
const MAX_CLIENT_COUNT: usize = 1024;
/// How long a call is retried before the caller receives the retryable error.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Each request opens its own database handle. When this many share a connection, the client opens
/// another.
const REQUESTS_PER_CONNECTION: usize = 256;
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct ClientCache {
    config: ClientConfig,
    /// All `clients` are its siblings, so a read is hedged whatever its token and its thread are.
    base_client: Result<Client, ApiError>,
    authenticator: Authenticator,
    /// The key has the hash of the token. A client per thread keeps a call's I/O on that thread.
    /// A prefix token has one client, because each would have a connection per database.
    clients: Cache<(blake3::Hash, Option<ThreadId>), Client>,
}

impl ClientCache {
    pub(crate) fn new(config: ClientConfig, authenticator: Authenticator) -> Self {
        let config = ClientConfig {
            request_timeout: REQUEST_TIMEOUT,
            databases_per_connection: REQUESTS_PER_CONNECTION,
            ..config
        };
        let base_client = Client::new(config.clone());
        Self { config, base_client, authenticator, clients: Cache::new(MAX_CLIENT_COUNT) }
    }

    fn get_client(&self, token: &str) -> Result<(Client, Principal), ApiError> {
        // An invalid token is refused here, before it can cost a connection or a request body.
        let principal = self.authenticator.authenticate(token, &self.config.environment)?;
        let is_prefix_token = matches!(principal, Principal::Prefix { .. });
        let key =
            (blake3::hash(token.as_bytes()), (!is_prefix_token).then(|| thread::current().id()));
        let client = self
            .clients
            .get_or_insert_with(&key, || self.base_client.clone()?.create_sibling(token))?;
        Ok((client, principal))
    }
}

/// A client with the privileges of the request's token.
pub(crate) struct Caller {
    pub client: Client,
    /// The hash of the header `Idempotency-Key`.
    pub call_id: Option<u64>,
    principal: Principal,
    local_lookup: LocalLookup,
}

impl Caller {
    /// Every refusal comes from the controller's own request handler.
    pub(crate) async fn open_database(
        &self,
        selector: DatabaseSelector,
    ) -> Result<Database, ApiError> {
        match self.find_local_entry(&selector) {
            Some(info) => Ok(self.client.open_database_from_info(info)),
            None => self.client.open_database(selector).await,
        }
    }

    pub(crate) async fn fetch_details(
        &self,
        selector: DatabaseSelector,
    ) -> Result<DatabaseDetails, ApiError> {
        let info = match self.find_local_entry(&selector) {
            Some(info) => info,
            None => self.client.get_database(selector).await?,
        };
        DatabaseDetails::fetch(&self.client, info).await
    }

    /// For a call that consists of requests which a database token could make too.
    pub(crate) fn ensure_admin(&self) -> Result<(), ApiError> {
        match self.principal {
            Principal::Admin { .. } => Ok(()),
            _ => Err(ApiError::permission_denied("the request requires the admin token")),
        }
    }

    /// Opens a database for a commit. It refuses a read token before that commit takes memory which
    /// the database's writer needs.
    pub(crate) async fn open_writable_database(
        &self,
        selector: DatabaseSelector,
    ) -> Result<Database, ApiError> {
        self.check_database_token_can_write()?;
        let database = self.open_database(selector).await?;
        if let Principal::Prefix { .. } = self.principal {
            let issued = self.client.exchange_prefix_token(database.get_id()).await?;
            require_write_access(issued.grant.access)?;
        }
        Ok(database)
    }

    /// Only the catalog has the rights of a prefix token.
    pub(crate) fn check_database_token_can_write(&self) -> Result<(), ApiError> {
        match self.principal {
            Principal::Database(grant) => require_write_access(grant.access),
            Principal::Admin { .. } | Principal::Prefix { .. } => Ok(()),
        }
    }

    /// Returns a future that completes once a database token has expired, was revoked or has lost its database.
    pub(crate) fn wait_for_token_end(&self) -> impl Future<Output = ()> + use<> {
        let (client, principal) = (self.client.clone(), self.principal);
        async move {
            loop {
                sleep(TOKEN_CHECK_INTERVAL).await;
                let error = match principal {
                    Principal::Admin { .. } => pending().await,
                    Principal::Database(grant) => {
                        client.get_database(grant.database_id).await.err()
                    }
                    Principal::Prefix { .. } => {
                        client.list_databases(None, Some(1), false).await.err()
                    }
                };
                if error.is_some_and(|error| !error.is_retryable()) {
                    return;
                }
            }
        }
    }

    fn find_local_entry(&self, selector: &DatabaseSelector) -> Option<DatabaseInfo> {
        // A lookup can start a recovery, so a database token is limited to its own id beforehand.
        let id = match self.principal {
            Principal::Database(grant) => Some(selector.id.unwrap_or(grant.database_id)),
            Principal::Admin { .. } => selector.id,
            Principal::Prefix { .. } => return None,
        };
        id.map_or(Ok(()), |id| self.principal.authorize_lookup(id)).ok()?;
        (self.local_lookup)(&DatabaseSelector { id, ..selector.clone() })
            // A name alone does not select an unfinished import.
            .filter(|info| selector.id.is_some() || info.state != DatabaseState::Importing)
            .filter(|info| self.principal.check_revocation(|| info.token_generation).is_ok())
    }
}

impl FromRequestParts<ApiState> for Caller {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &ApiState) -> Result<Self, HttpError> {
        let token = get_bearer_token(&parts.headers).ok_or_else(|| {
            ApiError::unauthenticated("the request needs the header `Authorization: Bearer TOKEN`")
        })?;
        let (client, principal) = state.clients.get_client(token)?;
        parts.extensions.insert(principal);
        let call_id = parts.headers.get("idempotency-key").map(|key| compute_id(key.as_bytes()));
        let client = call_id.map(|call_id| client.with_call_id(call_id)).unwrap_or(client);
        Ok(Self { client, call_id, principal, local_lookup: state.local_lookup.clone() })
    }
}

fn require_write_access(access: Access) -> Result<(), ApiError> {
    match access {
        Access::Write => Ok(()),
        Access::Read => Err(ApiError::permission_denied("the request requires write access")),
    }
}

fn compute_id(content: &[u8]) -> u64 {
    let hash = blake3::hash(content);
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Returns the default `request_id` of a call with an `Idempotency-Key`. The controller identifies a
/// retry by `request_id` and the name alone, so another `request` with the same key needs another id.
pub(crate) fn derive_request_id(call_id: Option<u64>, request: impl Debug) -> Option<u64> {
    call_id.map(|call_id| compute_id(format!("{call_id} {request:?}").as_bytes()))
}

fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}
