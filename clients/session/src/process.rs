//! The state that all connections of a process share. A forked child starts with none.
//!
//! Invariants:
//! - A handle is registered only after the cluster has accepted its token for its database.
//! - The registry is a cache: a name may have been deleted or reused since, which the open
//!   of a connection detects.
//! - No lock is held during a request.

use std::{
    collections::{HashMap, VecDeque},
    hash::Hash,
    sync::{Arc, Weak},
};

use pagestore_client::{
    ApiError, Client, CreateOptions, DatabaseId, DatabaseInfo, DatabaseName, ErrorCode, PageSize,
};
use parking_lot::Mutex;

use crate::{
    credentials::{ClusterOptions, Credentials},
    database_handle::{DatabaseHandle, LastCommit, SharedDatabase},
    error::{Error, Result},
    page_cache::PageStore,
    runtime::Runtime,
    shared_client::SharedClient,
};

/// This many recently opened databases keep their route, cached pages and writer epoch without a
/// connection, for applications that connect once per request.
const RETAINED_HANDLE_COUNT: usize = 256;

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
    /// The handle that was registered last, with any token.
    latest_handles: WeakMap<(ClusterOptions, DatabaseName), DatabaseHandle>,
    databases: WeakMap<(ClusterOptions, DatabaseId), SharedDatabase>,
    last_commits: WeakMap<DatabaseId, LastCommit>,
    retained_handles: VecDeque<Arc<DatabaseHandle>>,
}

pub struct Process {
    pub runtime: Runtime,
    pages: PageStore,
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
        registry.latest_handles.0.remove(&(self.credentials.cluster.clone(), self.name.clone()));
    }

    /// Needs no controller if the process has opened the database with any token.
    pub async fn open_database(self) -> Result<Arc<DatabaseHandle>> {
        let key = (self.credentials.cluster.clone(), self.name.clone());
        let other_handle = self.process.registry.lock().latest_handles.get(&key);
        if let Some(other_handle) = other_handle {
            match self.clone().reopen_database(other_handle).await {
                // The name may belong to another database by now, or the URL to another cluster.
                Err(error)
                    if error.has_code(ErrorCode::DatabaseNotFound)
                        || error.has_code(ErrorCode::Unauthenticated)
                        || error.has_code(ErrorCode::PermissionDenied) => {}
                Ok(handle) if handle.remote.is_renamed() => self.forget_handle(),
                result => return result,
            }
        }
        let client = self.connect_client().await?;
        let info = client.get_database(self.name.clone()).await?;
        self.create_handle(client, info).await
    }

    /// Opens the database of `handle` with this token, at its server.
    pub async fn reopen_database(self, handle: Arc<DatabaseHandle>) -> Result<Arc<DatabaseHandle>> {
        let client = match self.find_client() {
            Some(client) => client,
            None => self.share_client(Client::new(self.credentials.create_client_config()?)?),
        };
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
        let Process { runtime, pages, registry } = self.process;
        let mut registry = registry.lock();
        let last_commit = registry.last_commits.get_or_insert_with(status.id, Mutex::default);
        let shared = (registry.databases)
            .get_or_insert_with((self.credentials.cluster.clone(), status.id), || {
                SharedDatabase::new(runtime, pages, &status, last_commit)
            });
        drop(registry);
        Ok(self.register_handle(DatabaseHandle::new(shared, client, remote, status.retention_s)))
    }

    fn register_handle(self, handle: Arc<DatabaseHandle>) -> Arc<DatabaseHandle> {
        let Self { process, credentials, name } = self;
        let mut registry = process.registry.lock();
        registry.retained_handles.retain(|retained| !Arc::ptr_eq(retained, &handle));
        registry.retained_handles.push_front(handle.clone());
        registry.retained_handles.truncate(RETAINED_HANDLE_COUNT);
        registry.latest_handles.insert((credentials.cluster.clone(), name.clone()), handle.clone());
        registry.handles.insert((credentials, name), handle)
    }
}
