//! Starts servers, controllers and log servers in the current tokio runtime, with in-memory disks
//! and an in-memory object store. The simulation and all in-process tests use it.

use std::sync::Arc;

use axum::Router;
use pagestore_bucket::{Bucket, MemoryStore};
use pagestore_controller::{
    Controller, ControllerConfig, ControllerError, ControllerServices, RouterContext,
};
use pagestore_log_server::{
    LogServer, LogServerError, LogServerServices, LogServerSettings, SimulatedJournalDisk,
};
use pagestore_platform::{Environment, MemoryDisk, SimulatedNetwork};
use pagestore_protocol::Authenticator;
use pagestore_server::{Server, ServerError, ServerServices, ServerSettings, StorageResources};
use pagestore_store_identity::StoreIdentity;
use tokio::runtime::Handle;

pub const ADMIN_TOKEN: &str = "admin-token-for-tests";

/// Returns settings in which `host` is the id and the zone.
///
/// # Panics
///
/// If `host` is not a valid id.
pub fn create_log_server_settings(host: &str, port: u16) -> LogServerSettings {
    let (id, zone) = (host.parse().expect("invalid id"), host.parse().expect("invalid zone"));
    LogServerSettings::new(id, zone, format!("{host}:{port}"))
}

/// The resources for one start of a node. A test changes the fields that it needs.
pub struct SimulatedNode {
    pub environment: Environment,
    pub bucket: Bucket,
    pub authenticator: Authenticator,
    /// With `None`, the node needs no confirmation of the store.
    pub identity: Option<Arc<StoreIdentity>>,
    /// All reactors run in the current runtime.
    pub reactor_count: usize,
    /// Whether the catalog, the commit log and background work get their own store connections
    /// instead of clones of `bucket`.
    pub has_separate_connections: bool,
    store: MemoryStore,
    store_client: String,
}

impl SimulatedNode {
    /// Creates a node that uses `store` under the name `store_client`.
    pub fn new(environment: Environment, store: &MemoryStore, store_client: &str) -> Self {
        Self {
            environment,
            bucket: store.connect_as(store_client),
            authenticator: Authenticator::parse(ADMIN_TOKEN).expect("ADMIN_TOKEN is valid"),
            identity: None,
            reactor_count: 1,
            has_separate_connections: false,
            store: store.clone(),
            store_client: store_client.to_owned(),
        }
    }

    /// Creates a node whose name in both `network` and `store` is `host`.
    pub fn with_host(network: &SimulatedNetwork, store: &MemoryStore, host: &str) -> Self {
        Self::new(Environment::simulated(network, host), store, host)
    }

    /// # Panics
    ///
    /// If it cannot listen on `address`.
    pub async fn start_server(
        self,
        settings: ServerSettings,
        address: &str,
        disk: MemoryDisk,
    ) -> Result<Server, ServerError> {
        let listener = self.environment.network.listen(address).await;
        let services = ServerServices {
            identity: self.resolve_identity(),
            listener: listener
                .unwrap_or_else(|error| panic!("cannot listen on {address}: {error}")),
            reactors: vec![Handle::current(); self.reactor_count],
            storage: StorageResources {
                log_runtime: Handle::current(),
                log_bucket: self.connect_secondary_bucket(),
                background_bucket: self.connect_secondary_bucket(),
                bucket: self.bucket,
                disk: Arc::new(disk),
                foreground: Handle::current().into(),
                background: Handle::current().into(),
            },
            environment: self.environment,
            authenticator: self.authenticator,
        };
        Server::start(settings, services).await
    }

    pub async fn start_controller(
        self,
        config: ControllerConfig,
        create_router: impl FnOnce(RouterContext) -> Router,
    ) -> Result<Controller, ControllerError> {
        let services = ControllerServices {
            identity: self.resolve_identity(),
            reactors: vec![Handle::current(); self.reactor_count],
            catalog_bucket: self.connect_secondary_bucket(),
            bucket: self.bucket,
            environment: self.environment,
            authenticator: self.authenticator,
        };
        pagestore_controller::start(config, services, create_router).await
    }

    pub async fn start_log_server(
        self,
        settings: LogServerSettings,
        disk: Arc<SimulatedJournalDisk>,
    ) -> Result<LogServer, LogServerError> {
        let services = LogServerServices {
            identity: self.resolve_identity(),
            bucket: self.bucket,
            environment: self.environment,
            authenticator: self.authenticator,
            disk,
            journal_runtime: Handle::current(),
        };
        LogServer::start(settings, services).await
    }

    fn resolve_identity(&self) -> Arc<StoreIdentity> {
        let create_identity = || StoreIdentity::create_trusted(&self.bucket, &self.environment);
        self.identity.clone().unwrap_or_else(create_identity)
    }

    fn connect_secondary_bucket(&self) -> Bucket {
        match self.has_separate_connections {
            true => self.store.connect_as(&self.store_client),
            false => self.bucket.clone(),
        }
    }
}
