//! The entry point: opens databases and calls the controller.

mod branches;
mod deletion;
mod store;

use std::{fmt, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use pagestore_platform::sync::Mutex;
use pagestore_protocol::{
    ControllerLink, Request,
    control::{
        ClusterInfo, ControllerRequest, CreateOptions, DatabaseInfo, DatabaseList,
        DatabaseSelector, DatabaseState, DatabaseUpdate, FinalizationResult, LogServerInfo,
        LogServerRequest, NameLockOutcome, ServerInfo, UpdatedDatabase,
    },
    is_prefix_token,
};
use pagestore_types::{
    ApiError, DatabaseId, DatabaseName, ErrorCode, PageSize, Secret, ServerAddress, ServerId,
};
use serde::de::DeserializeOwned;
use tokio::time::timeout_at;

use crate::{
    ClientConfig, Database, SavedRoute,
    endpoint_pool::OpenPools,
    known_databases::KnownDatabases,
    retry::Retry,
    route::Route,
    tokens::{DatabaseLink, ExchangedTokens},
};

/// A lookup costs less than the owner's confirmation, so it has this long to answer alone.
const LOOKUP_HEDGE_DELAY: Duration = Duration::from_millis(20);

struct Shared {
    config: Arc<ClientConfig>,
    controller: Arc<ControllerLink>,
    known_databases: Arc<Mutex<KnownDatabases>>,
    exchanged_tokens: ExchangedTokens,
    open_pools: OpenPools,
}

/// A handle to a cluster. Clones are cheap and share their connections, which close when the last
/// client, database and writer are dropped.
#[derive(Clone)]
pub struct Client(Arc<Shared>, Option<u64>);

impl Client {
    /// Creates a client without any I/O. Connections are opened on first use.
    pub fn new(config: ClientConfig) -> Result<Self, ApiError> {
        Self::with_open_pools(config, OpenPools::default())
    }

    fn with_open_pools(config: ClientConfig, open_pools: OpenPools) -> Result<Self, ApiError> {
        let addresses = config.parse_controller_addresses()?;
        let (environment, token) = (config.environment.clone(), config.token.clone());
        let controller = ControllerLink::for_client(
            environment,
            token,
            addresses,
            config.controller_idle_timeout,
        );
        Ok(Self(
            Arc::new(Shared {
                config: Arc::new(config),
                controller: Arc::new(controller),
                known_databases: Arc::default(),
                exchanged_tokens: ExchangedTokens::default(),
                open_pools,
            }),
            None,
        ))
    }

    /// Creates a client with `token` and its own connections. It shares only what both learn about
    /// followers, so it hedges its first read of a database that this one has been reading.
    pub fn create_sibling(&self, token: impl Into<Secret>) -> Result<Self, ApiError> {
        let config = ClientConfig { token: token.into(), ..ClientConfig::clone(&self.0.config) };
        let sibling = Self::with_open_pools(config, self.0.open_pools.create_sibling())?;
        *sibling.0.known_databases.lock() = self.0.known_databases.lock().create_sibling();
        Ok(sibling)
    }

    /// Returns a clone whose calls to the controller have `call_id` instead of a random one. A leader that
    /// has completed or refused the same request with that id does not run it again.
    #[must_use]
    pub fn with_call_id(&self, call_id: u64) -> Self {
        Self(self.0.clone(), Some(call_id))
    }

    pub(crate) fn get_call_id(&self) -> Option<u64> {
        self.1
    }

    pub(crate) fn without_call_id(&self) -> Self {
        Self(self.0.clone(), None)
    }

    /// Creates a client and checks that a controller accepts its token. It tries each controller
    /// once, so a wrong URL fails quickly, and again if a host name has been resolved only since.
    pub async fn connect(config: ClientConfig) -> Result<Self, ApiError> {
        let (addresses, timeout) = (config.parse_controller_addresses()?, config.request_timeout);
        let mut retry = Retry::new(timeout, timeout);
        // A lookup can take longer than the timeout of a connection attempt.
        let lookups = addresses.iter().map(|it| config.environment.network.wait_for_lookup(it));
        let mut lookups = FuturesUnordered::from_iter(lookups).ready_chunks(addresses.len());
        let mut error = ApiError::unavailable(format!(
            "the host name lookup of {} has not ended within {timeout:?}",
            addresses.join(", ")
        ));
        while error.code == ErrorCode::Unavailable
            && let Ok(Some(_)) = timeout_at(retry.deadline, lookups.next()).await
        {
            // The link of an earlier attempt would skip the controllers that it has not reached.
            let client = Self::new(config.clone())?;
            match retry.try_each_controller(&client.0.controller, &Request::Ping).await {
                Ok(_) => return Ok(client),
                Err(cause) => error = cause,
            }
        }
        Err(error)
    }

    /// Replaces the token by one of any kind, before or after it expires. Open databases and writers
    /// reconnect with it when a server refuses the old one, and for their next hold.
    pub fn set_token(&self, token: Secret) {
        self.0.controller.connector.set_token(token);
    }

    /// Looks a database up and opens it.
    ///
    /// A database that this client has opened before needs no controller: its owner can confirm
    /// that it still has its name. With an id, the call also works during an object store outage: if no
    /// controller has the lease, the database is opened at its last known server.
    pub async fn open_database(
        &self,
        database: impl Into<DatabaseSelector>,
    ) -> Result<Database, ApiError> {
        let selector = database.into();
        tokio::select! {
            biased;
            result = self.open_through_controller(selector.clone()) => result,
            Some(database) = self.open_known_database(&selector) => Ok(database),
        }
    }

    async fn open_known_database(&self, selector: &DatabaseSelector) -> Option<Database> {
        let info = self.0.known_databases.lock().find_database(selector)?;
        tokio::time::sleep(LOOKUP_HEDGE_DELAY).await;
        let database =
            self.open_database_at(info.id, info.page_size, info.server, info.name_version);
        database.get_status().await.ok()?;
        (selector.name.is_none() || !database.is_renamed()).then_some(database)
    }

    async fn open_through_controller(
        &self,
        database: DatabaseSelector,
    ) -> Result<Database, ApiError> {
        let id = database.id;
        let mut retry = self.create_retry(self.0.config.request_timeout);
        let lookup = retry.call_controller(
            &self.0.controller,
            ControllerRequest::create_lookup(database),
            None,
            |error| error.is_retryable() && error.page_size.is_none(),
        );
        match (lookup.await, id) {
            (Err(ApiError { owner: Some(server), page_size: Some(page_size), .. }), Some(id)) => {
                Ok(self.open_database_at(id, page_size, *server, 0))
            }
            (result, _) => Ok(self.open_database_from_info(result?)),
        }
    }

    /// Opens a database without a lookup. `info.server` may be out of date.
    pub fn open_database_from_info(&self, info: DatabaseInfo) -> Database {
        self.0.known_databases.lock().insert_database(&info);
        self.open_database_at(info.id, info.page_size, info.server, info.name_version)
    }

    /// Opens a database that another client has opened, with this client's token and connections.
    /// A handle whose server fails tries the one that the other has found.
    pub fn reopen_database(&self, database: &Database) -> Database {
        self.open_saved_route(&database.save_route())
    }

    /// Like [`Self::reopen_database`], for a database that may have been closed since.
    pub fn open_saved_route(&self, saved: &SavedRoute) -> Database {
        self.0.controller.inherit_cluster_identity(&saved.cluster_identity);
        let latest_server = saved.latest_server.lock().clone();
        let mut route = self
            .create_route(saved.database_id, latest_server.unwrap_or_else(|| saved.server.clone()));
        route.latest_server = saved.latest_server.clone();
        route.followers = saved.followers.clone();
        Database::new(saved.page_size, saved.name_version, route, self.0.config.clone())
    }

    fn open_database_at(
        &self,
        id: DatabaseId,
        page_size: PageSize,
        server: ServerAddress,
        name_version: u64,
    ) -> Database {
        Database::new(page_size, name_version, self.create_route(id, server), self.0.config.clone())
    }

    fn create_route(&self, id: DatabaseId, server: ServerAddress) -> Route {
        let Shared { controller, exchanged_tokens, known_databases, .. } = &*self.0;
        // A connection has one token, so with a prefix token only the handles of one database share it.
        let group = is_prefix_token(controller.connector.get_token().expose()).then_some(id);
        let pool = self.0.open_pools.get_pool(group, &self.0.config);
        let link = DatabaseLink::new(id, controller.clone(), exchanged_tokens.clone());
        Route::new(id, server, Arc::new(link), pool, known_databases.clone())
    }

    /// Creates a database, or returns the existing one if it has the same settings.
    pub async fn create_database(
        &self,
        name: DatabaseName,
        options: CreateOptions,
    ) -> Result<DatabaseInfo, ApiError> {
        self.call_controller(ControllerRequest::CreateDatabase { name, options }).await
    }

    /// Takes or renews an advisory lock on `name`, so that writers can take turns before the database
    /// exists. A zero `duration_ms` releases it, and a change of the active controller drops it.
    pub async fn lock_name(
        &self,
        name: DatabaseName,
        holder_id: u64,
        duration_ms: u16,
    ) -> Result<NameLockOutcome, ApiError> {
        self.call_controller(ControllerRequest::LockName { name, holder_id, duration_ms }).await
    }

    /// Returns the current catalog entry. A former leader refuses the request.
    pub async fn get_database(
        &self,
        database: impl Into<DatabaseSelector>,
    ) -> Result<DatabaseInfo, ApiError> {
        self.call_controller(ControllerRequest::create_lookup(database)).await
    }

    /// Like [`Self::get_database`], but it refuses an unfinished import, which its id alone selects.
    pub async fn get_published_database(
        &self,
        database: impl Into<DatabaseSelector>,
    ) -> Result<DatabaseInfo, ApiError> {
        let info = self.get_database(database).await?;
        match info.state {
            DatabaseState::Importing => Err(ApiError::database_not_found(format!(
                "database {} is an unfinished import",
                info.name
            ))),
            DatabaseState::Deleting => Err(ApiError::database_not_found(format!(
                "database {} is being deleted",
                info.name
            ))),
            DatabaseState::Active | DatabaseState::Moving => Ok(info),
        }
    }

    /// Returns one page of the catalog, in name order. `cursor` is the previous `next_cursor`.
    pub async fn list_databases(
        &self,
        cursor: Option<DatabaseName>,
        limit: Option<usize>,
        include_importing: bool,
    ) -> Result<DatabaseList, ApiError> {
        self.call_controller(ControllerRequest::ListDatabases {
            cursor,
            limit,
            include_importing,
            snapshot_id: None,
        })
        .await
    }

    /// Returns the whole catalog, in name order, as it was at one moment during the call.
    pub async fn list_all_databases(
        &self,
        include_importing: bool,
    ) -> Result<Vec<DatabaseInfo>, ApiError> {
        let snapshot_id = Some(self.0.config.environment.generate_u64());
        let (mut databases, mut cursor) = (Vec::new(), None);
        loop {
            let request = ControllerRequest::ListDatabases {
                cursor,
                limit: None,
                include_importing,
                snapshot_id,
            };
            let list: DatabaseList = self.call_controller(request).await?;
            if list.is_restarted {
                databases.clear();
            }
            databases.extend(list.databases);
            cursor = list.next_cursor;
            if cursor.is_none() {
                return Ok(databases);
            }
        }
    }

    /// Like [`Self::get_database`], but it needs the admin token and no running server, and finds an
    /// unfinished import by name. The entry's server may be down.
    pub async fn get_catalog_entry(
        &self,
        database: impl Into<DatabaseSelector>,
    ) -> Result<DatabaseInfo, ApiError> {
        // With a `call_id`, the controller would repeat its first answer.
        let client = self.without_call_id();
        client.call_controller(ControllerRequest::create_catalog_lookup(database)).await
    }

    /// A name is resolved to an id first, so that a retry cannot change a later database of that name.
    pub async fn update_database(
        &self,
        database: impl Into<DatabaseSelector>,
        update: DatabaseUpdate,
    ) -> Result<DatabaseInfo, ApiError> {
        Ok(self.update_database_with_status(database, update).await?.info)
    }

    /// Like [`Self::update_database`], for an update with `owner_settings`.
    pub async fn update_database_with_status(
        &self,
        database: impl Into<DatabaseSelector>,
        mut update: DatabaseUpdate,
    ) -> Result<UpdatedDatabase, ApiError> {
        let mut database = database.into();
        let is_identified = update.name.is_some() && update.request_id.is_some();
        if database.id.is_none() && !is_identified && !update.is_dry_run {
            match self.get_catalog_entry(database.clone()).await? {
                info if info.state == DatabaseState::Importing => {
                    return Err(database.to_not_found_error());
                }
                info => database.id = Some(info.id),
            }
        }
        if update.name.is_some() && !update.is_dry_run {
            update.request_id = Some(self.ensure_request_id(update.request_id));
        }
        self.call_controller(ControllerRequest::UpdateDatabase { database, update }).await
    }

    /// Changes the name. The id, the tokens and the open handles of the database stay valid.
    pub async fn rename_database(
        &self,
        database: impl Into<DatabaseSelector>,
        new_name: DatabaseName,
    ) -> Result<DatabaseInfo, ApiError> {
        self.update_database(
            database,
            DatabaseUpdate { name: Some(new_name), ..DatabaseUpdate::default() },
        )
        .await
    }

    /// Returns once `server` serves the database.
    pub async fn move_database(
        &self,
        database: impl Into<DatabaseSelector>,
        server: ServerId,
    ) -> Result<DatabaseInfo, ApiError> {
        let request = ControllerRequest::MoveDatabase { database: database.into(), server };
        self.call_controller_with_timeout(request, self.0.config.operation_timeout).await
    }

    pub async fn list_servers(&self) -> Result<Vec<ServerInfo>, ApiError> {
        self.call_controller(ControllerRequest::ListServers).await
    }

    /// Returns once the server has no database. It gets none until it is activated. An activation
    /// during the drain makes the call fail.
    pub async fn drain_server(&self, server: ServerId) -> Result<ServerInfo, ApiError> {
        let request = ControllerRequest::DrainServer { server };
        self.call_controller_with_timeout(request, self.0.config.operation_timeout).await
    }

    pub async fn activate_server(&self, server: ServerId) -> Result<ServerInfo, ApiError> {
        self.call_controller(ControllerRequest::ActivateServer { server }).await
    }

    /// Forgets a server that is down and has no database.
    pub async fn remove_server(&self, server: ServerId) -> Result<(), ApiError> {
        self.call_controller(ControllerRequest::RemoveServer { server }).await
    }

    pub async fn get_cluster(&self) -> Result<ClusterInfo, ApiError> {
        self.call_controller(ControllerRequest::GetCluster).await
    }

    /// Ends a rolling upgrade: new formats are written, and a rollback is no longer possible. Fails
    /// while a server runs an older release.
    pub async fn finalize_cluster(&self) -> Result<FinalizationResult, ApiError> {
        self.call_controller(ControllerRequest::FinalizeCluster).await
    }

    pub async fn set_rebalance_paused(&self, is_paused: bool) -> Result<ClusterInfo, ApiError> {
        self.call_controller(ControllerRequest::SetRebalancePaused { is_paused }).await
    }

    /// Returns once the log server is in no ensemble and holds no commit. It gets none until it is
    /// activated.
    pub async fn drain_log_server(&self, server: ServerId) -> Result<LogServerInfo, ApiError> {
        let request = ControllerRequest::LogServer(LogServerRequest::Drain { server });
        self.call_controller_with_timeout(request, self.0.config.operation_timeout).await
    }

    pub async fn activate_log_server(&self, server: ServerId) -> Result<LogServerInfo, ApiError> {
        self.call_controller(ControllerRequest::LogServer(LogServerRequest::Activate { server }))
            .await
    }

    /// Returns whether a log server has run with the id `server`, and has not been removed since.
    pub async fn has_log_server(&self, server: ServerId) -> Result<bool, ApiError> {
        self.call_controller(ControllerRequest::HasLogServer { server }).await
    }

    /// Removes a log server that is down from the listing. A sealer may still need its answer.
    pub async fn remove_log_server(&self, server: ServerId) -> Result<(), ApiError> {
        self.call_controller(ControllerRequest::LogServer(LogServerRequest::Remove { server }))
            .await
    }

    pub(crate) async fn call_controller<T: DeserializeOwned>(
        &self,
        request: ControllerRequest,
    ) -> Result<T, ApiError> {
        self.call_controller_with_timeout(request, self.0.config.request_timeout).await
    }

    async fn call_controller_with_timeout<T: DeserializeOwned>(
        &self,
        request: ControllerRequest,
        timeout: Duration,
    ) -> Result<T, ApiError> {
        self.create_retry(timeout)
            .call_controller(&self.0.controller, request, self.1, ApiError::is_retryable)
            .await
    }

    pub(crate) fn get_operation_timeout(&self) -> Duration {
        self.0.config.operation_timeout
    }

    /// Returns the caller's `request_id`, or else a random one.
    pub(crate) fn ensure_request_id(&self, request_id: Option<u64>) -> u64 {
        request_id.unwrap_or_else(|| self.0.config.environment.generate_u64())
    }

    fn create_retry(&self, timeout: Duration) -> Retry {
        Retry::new(timeout, self.0.config.request_timeout)
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Client").field(&self.0.config).finish()
    }
}
