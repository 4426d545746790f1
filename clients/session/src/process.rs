//! The state that all connections of a process share. A forked child starts with none.
//!
//! Invariants:
//! - A handle is registered only after the cluster has accepted its token for its database.
//! - The registry and the routes are caches: a name may have been deleted or reused since, which the open
//!   of a connection detects.
//! - No lock is held during a request.

use std::{
    collections::{HashMap, VecDeque},
    hash::Hash,
    sync::{Arc, Weak},
    time::Duration,
};

use pagestore_client::{
    ApiError, Client, CreateOptions, Database, DatabaseId, DatabaseInfo, DatabaseName,
    DatabaseStatus, ErrorCode, PageSize, SavedRoute,
};
use pagestore_platform::sync::Mutex;
use quick_cache::sync::Cache;

use crate::{
    credentials::{ClusterOptions, Credentials},
    database_handle::{DatabaseHandle, LastCommit, SharedDatabase},
    error::{Error, Result},
    page_cache::PageStore,
    runtime::Runtime,
    shared_client::SharedClient,
};

/// This many recently opened databases keep their socket, cached pages and writer epoch after they
/// are closed, for applications that connect once per request.
const RETAINED_HANDLE_COUNT: usize = 256;
/// This many keep their route, with which they open in an outage of the controller or the object store.
const MAX_ROUTE_COUNT: usize = 1 << 17;
/// The server of a saved route has this long to answer before the controller is asked too.
const LOOKUP_HEDGE_DELAY: Duration = Duration::from_millis(250);

/// A map that does not keep its values alive.
struct WeakMap<K, V>(HashMap<K, Weak<V>>);

impl<K, V> Default for WeakMap<K, V> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<K: Eq + Hash, V> WeakMap<K, V> {
    fn get(&self, key: &K) -> Option<Arc<V>> {
        self.0.get(key)?.upgrade()
    }

    fn insert(&mut self, key: K, value: Arc<V>) -> Arc<V> {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, value| value.strong_count() > 0);
            self.0.reserve(self.0.len());
        }
        self.0.insert(key, Arc::downgrade(&value));
        value
    }

    fn get_or_insert_with(&mut self, key: K, create_value: impl FnOnce() -> V) -> Arc<V> {
        self.get(&key).unwrap_or_else(|| self.insert(key, Arc::new(create_value())))
    }
}

#[derive(Default)]
struct Registry {
    clients: WeakMap<Credentials, SharedClient>,
    handles: WeakMap<(Credentials, DatabaseName), DatabaseHandle>,
    databases: WeakMap<(ClusterOptions, DatabaseId), SharedDatabase>,
    last_commits: WeakMap<DatabaseId, LastCommit>,
    retained_handles: VecDeque<Arc<DatabaseHandle>>,
}

pub struct Process {
    pub runtime: Runtime,
    pages: PageStore,
    routes: Cache<(ClusterOptions, DatabaseName), SavedRoute>,
    registry: Mutex<Registry>,
}

impl Process {
    /// `get_cache_bytes` is called only for a start, and returns the capacity of the page cache.
    pub fn get_or_start<E: From<Error>>(
        get_cache_bytes: impl FnOnce() -> Result<u64, E>,
    ) -> Result<&'static Self, E> {
        static CURRENT: Mutex<Option<&'static Process>> = Mutex::new(None);
        let mut current = CURRENT.lock();
        if let Some(process) = current.filter(|process| !process.runtime.is_inherited()) {
            return Ok(process);
        }
        let cache_bytes = get_cache_bytes()?;
        Ok(current.insert(Box::leak(Box::new(Self {
            runtime: Runtime::start()?,
            pages: PageStore::new(cache_bytes),
            routes: Cache::new(MAX_ROUTE_COUNT),
            registry: Mutex::default(),
        }))))
    }
}

/// A database name, and the credentials with which it is opened.
#[derive(Clone)]
pub struct DatabaseLocator {
    pub process: &'static Process,
    pub credentials: Credentials,
    pub name: DatabaseName,
}

impl DatabaseLocator {
    pub fn find_known_handle(&self) -> Option<Arc<DatabaseHandle>> {
        let key = (self.credentials.clone(), self.name.clone());
        let handle = self.process.registry.lock().handles.get(&key)?;
        Some(self.clone().register_handle(handle))
    }

    /// Is called when the database of the known handle has been deleted or renamed.
    pub fn forget_handle(&self) {
        let mut registry = self.process.registry.lock();
        registry.handles.0.remove(&(self.credentials.clone(), self.name.clone()));
        self.process.routes.remove(&self.create_route_key());
    }

    /// Needs no controller if the process has opened the database with any token.
    pub async fn open_database(self) -> Result<Arc<DatabaseHandle>> {
        let Some(route) = self.process.routes.get(&self.create_route_key()) else {
            return self.look_up_database().await;
        };
        // The route may be that of a deleted database, whose server is gone.
        let delayed_lookup = async {
            tokio::time::sleep(LOOKUP_HEDGE_DELAY).await;
            self.clone().look_up_database().await
        };
        let result = tokio::select! {
            biased;
            result = self.clone().open_saved_route(&route) => result,
            Ok(handle) = delayed_lookup => return Ok(handle),
        };
        match result {
            Ok(Some(handle)) => return Ok(handle),
            Ok(None) => self.forget_handle(),
            // The name may belong to another database by now, or the URL to another cluster.
            Err(error)
                if error.has_code(ErrorCode::Unauthenticated)
                    || error.has_code(ErrorCode::PermissionDenied) => {}
            Err(error) => return Err(error),
        }
        self.look_up_database().await
    }

    async fn look_up_database(self) -> Result<Arc<DatabaseHandle>> {
        let client = self.connect_client().await?;
        let info = client.get_database(self.name.clone()).await?;
        self.create_handle(client, info).await
    }

    /// Returns `None` if the database has been deleted, or may have lost the name.
    async fn open_saved_route(self, route: &SavedRoute) -> Result<Option<Arc<DatabaseHandle>>> {
        let client = self.get_or_create_client()?;
        let remote = client.open_saved_route(route);
        match remote.get_status().await {
            Err(error) if error.code == ErrorCode::DatabaseNotFound => Ok(None),
            Ok(_) if remote.is_renamed() => Ok(None),
            status => Ok(Some(self.register_database(client, remote, status?))),
        }
    }

    /// Opens the database of `handle` with this token, at its server.
    pub async fn reopen_database(self, handle: Arc<DatabaseHandle>) -> Result<Arc<DatabaseHandle>> {
        let client = self.get_or_create_client()?;
        let remote = client.reopen_database(&handle.remote);
        let retention_s = handle.holds.get_known_retention_s();
        let handle = DatabaseHandle::new(handle.shared.clone(), client, remote, retention_s);
        handle.clone().confirm_snapshot().await?;
        Ok(self.register_handle(handle))
    }

    /// Fails unless the name is free, or belongs to the database of `handle`. In the latter case, it
    /// returns a handle with the current name version.
    ///
    /// Only a handle that `is_renamed` needs this lookup, because a rename raises the server's name
    /// version before it frees the name. It needs it for each transaction: the server does not learn
    /// when another database takes the name.
    pub async fn check_name_binding(
        self,
        handle: Arc<DatabaseHandle>,
    ) -> Result<Option<Arc<DatabaseHandle>>> {
        match handle.client.get_database(self.name.clone()).await {
            Ok(info) if info.id == handle.remote.get_id() => {
                let handle = self.create_handle(handle.client.clone(), info).await?;
                handle.clone().confirm_snapshot().await.map(|_| Some(handle))
            }
            Err(error) if error.code == ErrorCode::DatabaseNotFound => Ok(None),
            // A database token is not told whether another database has the name.
            Ok(_) | Err(ApiError { code: ErrorCode::PermissionDenied, .. }) => {
                Err(Error::Renamed(self.name))
            }
            Err(cause) => Err(Error::UnconfirmedName { name: self.name, cause: Box::new(cause) }),
        }
    }

    /// Creates the database, or opens the one that another connection has just created.
    pub async fn create_database(self, page_size: PageSize) -> Result<Arc<DatabaseHandle>> {
        let client = self.connect_client().await?;
        let options = CreateOptions { page_size: Some(page_size), ..CreateOptions::default() };
        match client.create_database(self.name.clone(), options).await {
            Err(error) if error.code == ErrorCode::AlreadyExists => {
                let info = client.get_database(self.name.clone()).await.map_err(|_| error)?;
                self.create_handle(client, info).await
            }
            result => self.create_handle(client, result?).await,
        }
    }

    fn create_route_key(&self) -> (ClusterOptions, DatabaseName) {
        (self.credentials.cluster.clone(), self.name.clone())
    }

    pub(crate) fn get_or_create_client(&self) -> Result<Arc<SharedClient>> {
        Ok(match self.find_client() {
            Some(client) => client,
            None => self.share_client(Client::new(self.credentials.create_client_config()?)?),
        })
    }

    fn find_client(&self) -> Option<Arc<SharedClient>> {
        self.process.registry.lock().clients.get(&self.credentials)
    }

    fn share_client(&self, client: Client) -> Arc<SharedClient> {
        self.process
            .registry
            .lock()
            .clients
            .get_or_insert_with(self.credentials.clone(), || SharedClient::new(client))
    }

    /// Fails at once if the URL or the token is wrong.
    async fn connect_client(&self) -> Result<Arc<SharedClient>> {
        match self.find_client() {
            Some(client) => Ok(client),
            None => {
                let config = self.credentials.create_client_config()?;
                Ok(self.share_client(Client::connect(config).await?))
            }
        }
    }

    async fn create_handle(
        self,
        client: Arc<SharedClient>,
        info: DatabaseInfo,
    ) -> Result<Arc<DatabaseHandle>> {
        let remote = client.open_database_from_info(info);
        let status = remote.get_status().await?;
        Ok(self.register_database(client, remote, status))
    }

    fn register_database(
        self,
        client: Arc<SharedClient>,
        remote: Database,
        status: DatabaseStatus,
    ) -> Arc<DatabaseHandle> {
        let Process { runtime, pages, routes, registry } = self.process;
        routes.insert(self.create_route_key(), remote.save_route());
        let mut registry = registry.lock();
        let last_commit = registry.last_commits.get_or_insert_with(status.id, Mutex::default);
        let shared = (registry.databases)
            .get_or_insert_with((self.credentials.cluster.clone(), status.id), || {
                SharedDatabase::new(runtime, pages, &status, last_commit)
            });
        drop(registry);
        self.register_handle(DatabaseHandle::new(shared, client, remote, status.retention_s))
    }

    fn register_handle(self, handle: Arc<DatabaseHandle>) -> Arc<DatabaseHandle> {
        let Self { process, credentials, name } = self;
        let mut registry = process.registry.lock();
        registry.retained_handles.retain(|retained| !Arc::ptr_eq(retained, &handle));
        registry.retained_handles.push_front(handle.clone());
        registry.retained_handles.truncate(RETAINED_HANDLE_COUNT);
        registry.handles.insert((credentials, name), handle)
    }
}
