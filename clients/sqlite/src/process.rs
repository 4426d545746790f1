//! The state that all connections of a process share. A forked child starts with none.
//!
//! Invariants:
//! - Equal `ClusterOptions` share one `Cluster`, and a database id has one `SharedDatabase` in it.
//! - `databases` is locked before `retained_databases`. No lock is held during a request.

use std::{
    collections::VecDeque,
    env,
    sync::{Arc, Weak},
};

use bytesize::ByteSize;
use pagestore_client::{Client, CreateOptions, DatabaseInfo, DatabaseName, ErrorCode, PageSize};
use parking_lot::Mutex;

use crate::{
    error::{Error, Result},
    options::{ClusterOptions, parse_value},
    page_cache::PageStore,
    runtime::Runtime,
    shared_database::SharedDatabase,
};

const CACHE_SIZE_VARIABLE: &str = "PAGESTORE_SQLITE_CACHE_SIZE";
const DEFAULT_CACHE_SIZE: ByteSize = ByteSize::mib(256);
/// This many recently opened databases keep their cached pages and writer epoch without a
/// connection, for applications that connect once per request.
const RETAINED_DATABASE_COUNT: usize = 256;

pub struct Process {
    pub runtime: Runtime,
    pub pages: PageStore,
    clusters: Mutex<Vec<Weak<Cluster>>>,
    retained_databases: Mutex<VecDeque<Arc<SharedDatabase>>>,
}

impl Process {
    pub fn get_or_start() -> Result<&'static Self> {
        static CURRENT: Mutex<Option<&'static Process>> = Mutex::new(None);
        let mut current = CURRENT.lock();
        if let Some(process) = current.filter(|process| !process.runtime.is_inherited()) {
            return Ok(process);
        }
        let cache_size = match env::var(CACHE_SIZE_VARIABLE) {
            Ok(value) => parse_value(CACHE_SIZE_VARIABLE, &value)?,
            Err(_) => DEFAULT_CACHE_SIZE,
        };
        Ok(current.insert(Box::leak(Box::new(Self {
            runtime: Runtime::start()?,
            pages: PageStore::new(cache_size.as_u64()),
            clusters: Mutex::default(),
            retained_databases: Mutex::default(),
        }))))
    }

    pub fn connect_cluster(&'static self, options: ClusterOptions) -> Result<Arc<Cluster>> {
        let find_cluster = |clusters: &[Weak<Cluster>], options: &ClusterOptions| {
            clusters.iter().filter_map(Weak::upgrade).find(|cluster| cluster.options == *options)
        };
        if let Some(cluster) = find_cluster(&self.clusters.lock(), &options) {
            return Ok(cluster);
        }
        let client = self.runtime.run_task(Client::connect(options.create_client_config()?))?;
        let mut clusters = self.clusters.lock();
        clusters.retain(|cluster| cluster.strong_count() > 0);
        Ok(find_cluster(&clusters, &options).unwrap_or_else(|| {
            let databases = Mutex::default();
            let cluster = Arc::new(Cluster { process: self, options, client, databases });
            clusters.push(Arc::downgrade(&cluster));
            cluster
        }))
    }

    fn retain_database(&self, database: &Arc<SharedDatabase>) {
        let mut retained_databases = self.retained_databases.lock();
        retained_databases.retain(|retained| !Arc::ptr_eq(retained, database));
        retained_databases.push_front(database.clone());
        retained_databases.truncate(RETAINED_DATABASE_COUNT);
    }
}

pub struct Cluster {
    pub process: &'static Process,
    options: ClusterOptions,
    client: Client,
    databases: Mutex<Vec<Weak<SharedDatabase>>>,
}

impl Cluster {
    pub fn open_database(self: &Arc<Self>, name: &DatabaseName) -> Result<Arc<SharedDatabase>> {
        let (client, name) = (self.client.clone(), name.clone());
        let info = self.process.runtime.run_task(async move { client.get_database(name).await })?;
        Ok(self.share_database(info))
    }

    /// Returns `None` if no database has this name.
    pub fn find_database(
        self: &Arc<Self>,
        name: &DatabaseName,
    ) -> Result<Option<Arc<SharedDatabase>>> {
        match self.open_database(name) {
            Err(Error::Api(error)) if error.code == ErrorCode::DatabaseNotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Creates the database, or opens the one that another connection has just created.
    pub fn create_database(
        self: &Arc<Self>,
        name: &DatabaseName,
        page_size: PageSize,
    ) -> Result<Arc<SharedDatabase>> {
        let (client, owned_name) = (self.client.clone(), name.clone());
        let options = CreateOptions { page_size: Some(page_size), ..CreateOptions::default() };
        let creation = async move { client.create_database(owned_name, options).await };
        match self.process.runtime.run_task(creation) {
            Err(Error::Api(error)) if error.code == ErrorCode::AlreadyExists => {
                self.find_database(name)?.ok_or(Error::Api(error))
            }
            result => Ok(self.share_database(result?)),
        }
    }

    fn share_database(self: &Arc<Self>, info: DatabaseInfo) -> Arc<SharedDatabase> {
        let mut databases = self.databases.lock();
        databases.retain(|database| database.strong_count() > 0);
        let existing = (databases.iter().filter_map(Weak::upgrade))
            .find(|database| database.remote.get_id() == info.id);
        let database = existing.unwrap_or_else(|| {
            let remote = self.client.open_database_from_info(info);
            let database = Arc::new(SharedDatabase::new(self.clone(), remote));
            databases.push(Arc::downgrade(&database));
            database
        });
        self.process.retain_database(&database);
        database
    }
}
