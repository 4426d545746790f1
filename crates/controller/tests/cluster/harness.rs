//! A cluster in one runtime, and databases that know what they must contain.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    Router,
    body::{Body, to_bytes},
    http::{Request, header},
};
use futures::future::join_all;
use pagestore_bucket::{Bucket, MemoryFaults, MemoryStore};
use pagestore_client::{Client, ClientConfig, Database};
use pagestore_controller::{Controller, ControllerConfig, ControllerError, RouterContext};
use pagestore_log_server::{LogServer, LogServerSettings, SimulatedJournalDisk};
use pagestore_manifest::{Manifest, Ownership, read_manifest};
use pagestore_platform::{
    Environment, FailpointAction, FailpointHandle, MemoryDisk, SimulatedNetwork,
};
use pagestore_protocol::{
    Authenticator, Connection,
    control::{ControllerRequest, CreateOptions, ServerInfo, ServerRequest, ServerState},
};
use pagestore_server::ServerSettings;
pub use pagestore_simulated_node::ADMIN_TOKEN;
use pagestore_simulated_node::SimulatedNode;
use pagestore_store_identity::{
    CLUSTER_KEY, SentinelFiles, StoreIdentity, WitnessId, create_cluster,
};
use pagestore_types::{
    ApiError, Commit, DatabaseId, DatabaseName, ErrorCode, LogId, Lsn, Operation, PageSize,
    RecordBatchBuilder, ServerId, WriterEpoch, WriterToken,
};
use serde::de::DeserializeOwned;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tower::ServiceExt;

pub const CONTROLLER: &str = "controller-0";
pub const STANDBY: &str = "controller-1";
pub const STORE_LATENCY: Duration = Duration::from_millis(5);
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

pub fn get_server_id(index: usize) -> ServerId {
    format!("server-{index}").parse().unwrap()
}

pub fn parse_server_index(id: &ServerId) -> usize {
    id.as_str().trim_start_matches("server-").parse().unwrap()
}

pub fn parse_name(name: &str) -> DatabaseName {
    name.parse().unwrap()
}

pub fn get_error_code<T>(result: Result<T, ApiError>) -> Option<ErrorCode> {
    result.err().map(|error| error.code)
}

#[track_caller]
pub fn wait_until(mut condition: impl AsyncFnMut() -> bool) -> impl Future<Output = ()> {
    let caller = std::panic::Location::caller();
    async move {
        let poll = async {
            while !condition().await {
                sleep(Duration::from_millis(20)).await;
            }
        };
        let result = timeout(WAIT_TIMEOUT, poll).await;
        assert!(result.is_ok(), "the condition at {caller} is false after {WAIT_TIMEOUT:?}");
    }
}

/// Stands in for `pagestore cluster init`.
pub async fn initialize_empty_store(store: &MemoryStore, environment: &Environment) {
    if store.list_keys("").iter().all(|key| key.starts_with("probes/") || key == CLUSTER_KEY) {
        while create_cluster(&store.connect(), environment).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    }
}

/// Returns an identity that keeps sentinels, as on a third-party store.
pub fn create_identity(bucket: &Bucket, environment: &Environment) -> StoreIdentity {
    bucket.get_store_state().set_needs_check(true);
    StoreIdentity::new(bucket, environment)
}

pub fn create_log_server_settings(host: &str) -> LogServerSettings {
    LogServerSettings {
        controller_addresses: vec![format!("{CONTROLLER}:1")],
        ..pagestore_simulated_node::create_log_server_settings(host, 1)
    }
}

struct ServerProcess {
    terminate: CancellationToken,
    /// Each restart connects to the store under a new name.
    store_client: watch::Receiver<String>,
    task: AbortOnDropHandle<()>,
}

/// The parts of a server's configuration that tests vary.
pub struct ServerOptions {
    pub host: String,
    pub store: MemoryStore,
    pub settings: ServerSettings,
    /// `None` gives each start an empty disk.
    pub disk: Option<MemoryDisk>,
    /// `None` gives each start a new one with `ADMIN_TOKEN`.
    pub authenticator: Option<Authenticator>,
    /// With `None`, the server needs no confirmation of the store.
    pub sentinel_files: Option<SentinelFiles>,
}

pub struct Cluster {
    pub network: SimulatedNetwork,
    pub store: MemoryStore,
    pub bucket: Bucket,
    pub client: Client,
    pub is_rebalance_enabled: bool,
    pub store_location: &'static str,
    /// Whether the start of a controller creates a cluster in an empty store.
    pub initializes_store: bool,
    /// Whether controllers wait for a confirmation of the store.
    pub requires_witnesses: bool,
    /// Whether controllers take the store for another one than the object server.
    pub is_store_third_party: bool,
    controllers: BTreeMap<&'static str, (Controller, Environment)>,
    routers: BTreeMap<&'static str, Router>,
    servers: BTreeMap<usize, ServerProcess>,
}

impl Cluster {
    pub fn new() -> Self {
        Self::with_parts(SimulatedNetwork::new(1), MemoryStore::new())
    }

    pub fn with_parts(network: SimulatedNetwork, store: MemoryStore) -> Self {
        store.set_faults(MemoryFaults::with_latency(STORE_LATENCY));
        Self {
            client: create_client(&network, ADMIN_TOKEN),
            bucket: store.connect(),
            network,
            store,
            is_rebalance_enabled: false,
            store_location: "store",
            initializes_store: true,
            requires_witnesses: false,
            is_store_third_party: false,
            controllers: BTreeMap::new(),
            routers: BTreeMap::new(),
            servers: BTreeMap::new(),
        }
    }

    pub async fn start(server_count: usize) -> Self {
        Self::new().start_nodes(server_count).await
    }

    /// Returns once the controller's grace period after its start has passed.
    pub async fn start_nodes(mut self, server_count: usize) -> Self {
        self.start_controller(CONTROLLER).await;
        (0..server_count).for_each(|index| self.start_server(index));
        sleep(Duration::from_secs(5)).await;
        self
    }

    pub fn create_node(&self, host: &str) -> SimulatedNode {
        SimulatedNode::with_host(&self.network, &self.store, host)
    }

    pub async fn start_log_server(&self, host: &str, disk: Arc<SimulatedJournalDisk>) -> LogServer {
        let settings = create_log_server_settings(host);
        self.create_node(host).start_log_server(settings, disk).await.unwrap()
    }

    pub async fn start_controller(&mut self, host: &'static str) {
        self.try_start_controller(host).await.unwrap();
    }

    pub async fn try_start_controller(
        &mut self,
        host: &'static str,
    ) -> Result<(), ControllerError> {
        self.start_controller_with_token(host, ADMIN_TOKEN).await
    }

    pub async fn start_controller_with_token(
        &mut self,
        host: &'static str,
        admin_token: &str,
    ) -> Result<(), ControllerError> {
        self.start_controller_with_authenticator(host, Authenticator::parse(admin_token).unwrap())
            .await
    }

    pub async fn start_controller_with_authenticator(
        &mut self,
        host: &'static str,
        authenticator: Authenticator,
    ) -> Result<(), ControllerError> {
        let mut node = self.create_node(host);
        let environment = node.environment.clone();
        if self.initializes_store {
            initialize_empty_store(&self.store, &environment).await;
        }
        let config = ControllerConfig {
            rebalance: self.is_rebalance_enabled,
            store_location: Some(self.store_location.into()),
            ..ControllerConfig::new(format!("{host}:1"))
        };
        node.bucket.get_store_state().set_needs_check(self.is_store_third_party);
        node.identity =
            self.requires_witnesses.then(|| create_identity(&node.bucket, &environment).into());
        node.authenticator = authenticator;
        node.has_separate_connections = true;
        let create_router = |context: RouterContext| {
            let mut client_config = create_client_config(&self.network, "");
            client_config.max_spare_database_count = context.max_spare_connection_count;
            let lookup = move |selector: &_| context.catalog.find_database(selector);
            let router = pagestore_http_api::create_router(
                client_config,
                context.authenticator,
                None,
                lookup,
            );
            self.routers.insert(host, router);
            Router::new()
        };
        let controller = node.start_controller(config, create_router).await;
        self.controllers.insert(host, (controller?, environment));
        Ok(())
    }

    pub async fn wait_for_controller_failure(&mut self, host: &str) -> ControllerError {
        self.controllers.remove(host).unwrap().0.run_until(sleep(WAIT_TIMEOUT)).await.unwrap_err()
    }

    pub fn get_controller(&self, host: &str) -> &Controller {
        &self.controllers[host].0
    }

    pub fn get_controller_environment(&self) -> &Environment {
        &self.controllers[CONTROLLER].1
    }

    pub fn crash_controller(&mut self, host: &str) {
        self.controllers.remove(host);
        self.routers.remove(host);
        self.network.crash_host(host);
    }

    pub async fn restart_controller(&mut self) {
        self.crash_controller(CONTROLLER);
        self.start_controller(CONTROLLER).await;
    }

    pub async fn terminate_controller(&mut self, host: &str) {
        self.controllers.remove(host).unwrap().0.run_until(async {}).await.unwrap();
    }

    pub fn pause_at(&self, failpoint: &str, database_id: Option<DatabaseId>) -> FailpointHandle {
        self.controllers[CONTROLLER].1.failpoints.arm(
            failpoint,
            database_id,
            FailpointAction::Pause,
        )
    }

    pub fn panic_at(&self, failpoint: &str) -> FailpointHandle {
        self.controllers[CONTROLLER].1.failpoints.arm(failpoint, None, FailpointAction::Panic)
    }

    /// Starts a server with an empty disk. Like a real one, it restarts itself when it is fenced.
    pub fn start_server(&mut self, index: usize) {
        self.start_server_with(index, |_| {});
    }

    pub fn start_server_with(&mut self, index: usize, edit: impl FnOnce(&mut ServerOptions)) {
        let settings = ServerSettings {
            controller_addresses: vec![format!("{CONTROLLER}:1"), format!("{STANDBY}:1")],
            ..ServerSettings::new(get_server_id(index), 256 << 20, 1 << 30)
        };
        let mut options = ServerOptions {
            host: settings.id.to_string(),
            store: self.store.clone(),
            settings,
            disk: None,
            authenticator: None,
            sentinel_files: None,
        };
        edit(&mut options);
        let terminate = CancellationToken::new();
        let (sender, store_client) = watch::channel(String::new());
        let process = run_server(self.network.clone(), options, terminate.clone(), sender);
        let task = AbortOnDropHandle::new(tokio::spawn(process));
        self.servers.insert(index, ServerProcess { terminate, store_client, task });
    }

    /// Returns the name under which the server's current process uses the store.
    pub fn get_store_client(&self, index: usize) -> String {
        self.servers[&index].store_client.borrow().clone()
    }

    pub fn set_store_disconnected(&self, index: usize, is_disconnected: bool) {
        self.store.set_disconnected(&self.servers[&index].store_client.borrow(), is_disconnected);
    }

    pub async fn kill_server(&mut self, index: usize) {
        let task = self.servers.remove(&index).unwrap().task;
        task.abort();
        assert!(task.await.unwrap_err().is_cancelled());
    }

    /// Sends the equivalent of SIGTERM at once. The future completes when the server has exited.
    pub fn terminate_server(&mut self, index: usize) -> impl Future<Output = ()> + use<> {
        let process = self.servers.remove(&index).unwrap();
        process.terminate.cancel();
        async { process.task.await.unwrap() }
    }

    pub async fn connect(&self, host: &str) -> Result<Connection, ApiError> {
        let environment = Environment::simulated(&self.network, "client");
        Connection::connect(&environment, &format!("{host}:1"), &ADMIN_TOKEN.into()).await
    }

    /// Sends one request, without the retries of a client.
    pub async fn call_controller<T: DeserializeOwned>(
        &self,
        host: &str,
        request: ControllerRequest,
    ) -> Result<T, ApiError> {
        self.connect(host).await?.call_controller(request, WAIT_TIMEOUT).await
    }

    /// Calls the HTTP API of `host`, and returns the response body whatever the status.
    pub async fn call_http_api(
        &self,
        host: &str,
        method: &str,
        uri: &str,
        body: &str,
    ) -> serde_json::Value {
        self.send_http_request(host, Request::builder().method(method).uri(uri), body).await
    }

    pub async fn send_http_request(
        &self,
        host: &str,
        request: axum::http::request::Builder,
        body: &str,
    ) -> serde_json::Value {
        let request = request.header(header::AUTHORIZATION, format!("Bearer {ADMIN_TOKEN}"));
        let response = self.routers[host]
            .clone()
            .oneshot(request.body(Body::from(body.to_owned())).unwrap())
            .await;
        let content = to_bytes(response.unwrap().into_body(), usize::MAX).await.unwrap();
        serde_json::from_slice(&content).unwrap()
    }

    pub fn get_router(&self, host: &str) -> Router {
        self.routers[host].clone()
    }

    /// Sends a request and abandons it once the controller has reached `failpoint`.
    pub async fn run_until_failpoint(
        &self,
        request: ControllerRequest,
        failpoint: &FailpointHandle,
    ) {
        tokio::select! {
            biased;
            () = failpoint.wait_until_reached() => {}
            result = self.call_controller::<serde_json::Value>(CONTROLLER, request) => {
                panic!("the request returned {result:?} before the failpoint")
            }
        }
    }

    pub async fn call_server(
        &self,
        index: usize,
        database_id: DatabaseId,
        request: ServerRequest,
    ) -> Result<(), ApiError> {
        // Like a controller, it presents the id of a process that uses the server's store.
        let process_id = self.connect(get_server_id(index).as_str()).await?.get_peer_id();
        let environment = Environment::simulated(&self.network, "client");
        let (address, token) = (format!("{}:1", get_server_id(index)), ADMIN_TOKEN.into());
        let connection =
            Connection::connect_with_process_id(&environment, &address, &token, process_id).await?;
        connection.call_server(database_id, request, WAIT_TIMEOUT).await
    }

    pub async fn get_server(&self, index: usize) -> ServerInfo {
        let servers = self.client.list_servers().await.unwrap();
        servers.into_iter().find(|server| server.id == get_server_id(index)).unwrap()
    }

    pub async fn wait_for_state(&self, index: usize, state: ServerState) {
        wait_until(async || self.get_server(index).await.state == state).await;
    }

    pub async fn list_database_counts(&self) -> Vec<usize> {
        let mut servers = self.client.list_servers().await.unwrap();
        servers.sort_by_key(|server| parse_server_index(&server.id));
        servers.iter().map(|server| server.database_count).collect()
    }

    /// Returns each server's state and log. The log changes if the server is failed over.
    pub async fn list_processes(&self) -> Vec<(ServerState, LogId)> {
        let servers = self.client.list_servers().await.unwrap();
        servers.iter().map(|server| (server.state, server.log_id)).collect()
    }

    /// Waits until no operation, purge or log recovery is left.
    pub async fn wait_until_settled(&self) {
        wait_until(async || {
            let cluster = self.client.get_cluster().await.unwrap();
            cluster.operation_count + cluster.pending_purge_count + cluster.retired_log_count == 0
        })
        .await;
    }

    pub async fn get_manifest(&self, id: DatabaseId) -> Manifest {
        read_manifest(&self.bucket, id).await.unwrap().unwrap().manifest
    }

    /// Checks that the catalog and the manifest both name the server.
    pub async fn assert_served_by(&self, database: &Counter, index: usize) {
        let route = self.client.get_database(database.id).await.unwrap().server;
        assert_eq!(route.id, get_server_id(index));
        assert_eq!(self.get_manifest(database.id).await.owner.ownership.get_server(), Some(&route));
    }

    /// Checks that only the tombstone is left, and that no server attaches the database.
    pub async fn assert_deleted(&self, id: DatabaseId) {
        assert_eq!(self.get_manifest(id).await.owner.ownership, Ownership::Deleted);
        assert_eq!(self.store.list_keys(&format!("databases/{id}/")).len(), 1);
        let not_found = Some(ErrorCode::DatabaseNotFound);
        assert_eq!(get_error_code(self.client.get_database(id).await), not_found);
        for &index in self.servers.keys() {
            let result = self.call_server(index, id, ServerRequest::Attach).await;
            assert_eq!(get_error_code(result), not_found);
        }
    }

    /// Creates a database on a server, with one commit that is only in the commit log.
    pub async fn create_counter(&self, name: &str, server_index: usize) -> Counter {
        Counter::create(&self.client, name, server_index).await
    }

    pub async fn create_counters(&self, count: usize, server_index: usize) -> Vec<Counter> {
        let create = async |index| {
            self.create_counter(&format!("counter-{server_index}-{index}"), server_index).await
        };
        join_all((0..count).map(create)).await
    }
}

pub fn create_client(network: &SimulatedNetwork, token: &str) -> Client {
    Client::new(create_client_config(network, token)).unwrap()
}

fn create_client_config(network: &SimulatedNetwork, token: &str) -> ClientConfig {
    let environment = Environment::simulated(network, "client");
    let urls = format!("{CONTROLLER}:1,{STANDBY}:1");
    ClientConfig { environment, ..ClientConfig::new(&urls, token) }
}

/// Disconnects the remaining tasks of a server from the network and the store when it is dropped.
struct ProcessGuard<'a> {
    network: &'a SimulatedNetwork,
    store: &'a MemoryStore,
    host: &'a str,
    store_client: String,
}

impl Drop for ProcessGuard<'_> {
    fn drop(&mut self) {
        self.network.crash_host(self.host);
        self.store.set_disconnected(&self.store_client, true);
    }
}

async fn run_server(
    network: SimulatedNetwork,
    options: ServerOptions,
    terminate: CancellationToken,
    store_client_sender: watch::Sender<String>,
) {
    let ServerOptions { host, store, settings, disk, authenticator, sentinel_files } = options;
    let mut inherited_evidence: Option<(_, String)> = None;
    let host = host.as_str();
    while !terminate.is_cancelled() {
        let environment = Environment::simulated(&network, host);
        let store_client = format!("{host}/{}", environment.generate_u64());
        store_client_sender.send_replace(store_client.clone());
        let mut node = SimulatedNode::new(environment.clone(), &store, &store_client);
        let _guard = ProcessGuard { network: &network, store: &store, host, store_client };
        let identity = match sentinel_files.clone() {
            Some(files) => Arc::new(create_identity(&node.bucket, &environment).with_files(
                WitnessId::Server(settings.id.clone()),
                settings.store_location.as_deref().unwrap_or_default(),
                files,
            )),
            None => StoreIdentity::create_trusted(&node.bucket, &environment),
        };
        if let Some((cluster_id, evidence)) = inherited_evidence.take() {
            identity.import_evidence(cluster_id, &evidence);
        }
        node.identity = Some(identity.clone());
        node.authenticator = authenticator.clone().unwrap_or(node.authenticator);
        initialize_empty_store(&store, &environment).await;
        let (address, disk) = (format!("{host}:1"), disk.clone().unwrap_or_default());
        let server = node.start_server(settings.clone(), &address, disk).await.unwrap();
        if terminate.run_until_cancelled(server.wait_until_fenced()).await.is_none() {
            server.shut_down().await;
        }
        inherited_evidence =
            Some((identity.wait_for_cluster().await.unwrap(), identity.export_evidence()));
    }
}

/// A database whose commit at LSN `n` adds 1 to an integer, so a lost or doubled commit shows.
pub struct Counter {
    pub id: DatabaseId,
    pub database: Database,
    epoch: WriterEpoch,
    value: u64,
}

impl Counter {
    pub async fn create(client: &Client, name: &str, server_index: usize) -> Self {
        let options = CreateOptions {
            page_size: Some(PageSize::MIN),
            server: Some(get_server_id(server_index)),
            ..CreateOptions::default()
        };
        let id = client.create_database(parse_name(name), options).await.unwrap().id;
        let database = client.open_database(id).await.unwrap();
        let epoch = database.open_epoch(WriterToken(1)).await.unwrap().epoch;
        let mut counter = Counter { id, database, epoch, value: 0 };
        counter.increment().await.unwrap();
        counter
    }

    pub async fn increment(&mut self) -> Result<(), ApiError> {
        self.increment_and_write("").await
    }

    /// The same commit stores `text` after the value.
    pub async fn increment_and_write(&mut self, text: &str) -> Result<(), ApiError> {
        let mut records = RecordBatchBuilder::default();
        if !text.is_empty() {
            records.push(0, Operation::Write { offset: 8, data: text.as_bytes() });
        }
        records.push(0, Operation::Add { offset: 0, value: 1 });
        let (previous_lsn, lsn) = (Lsn(self.value), Lsn(self.value + 1));
        let commit = Commit { previous_lsn, lsn, page_count: 1, batches: records.finish() };
        self.database.commit(self.epoch, commit).await?;
        self.value += 1;
        Ok(())
    }

    /// Checks that the database accepts a commit and holds every earlier one.
    pub async fn verify(&mut self) {
        self.increment().await.unwrap();
        self.check_value().await.unwrap();
    }

    pub async fn check_value(&self) -> Result<(), ApiError> {
        let page = self.database.read_page(0, Lsn(self.value)).await?;
        assert_eq!(page[..8], self.value.to_le_bytes());
        Ok(())
    }

    /// Commits and verifies until `stop` is cancelled. Returns the longest time that one took.
    async fn verify_until(&mut self, stop: &CancellationToken) -> Duration {
        let mut max_latency = Duration::ZERO;
        while !stop.is_cancelled() {
            let start_time = tokio::time::Instant::now();
            self.verify().await;
            max_latency = max_latency.max(start_time.elapsed());
            sleep(Duration::from_millis(50)).await;
        }
        max_latency
    }
}

pub async fn verify_all(counters: &mut [Counter]) {
    join_all(counters.iter_mut().map(Counter::verify)).await;
}

/// Runs `action` while every counter is in use. Returns the longest pause of any counter.
pub async fn measure_pause(counters: &mut [Counter], action: impl Future<Output = ()>) -> Duration {
    let stop = CancellationToken::new();
    let load = join_all(counters.iter_mut().map(|counter| counter.verify_until(&stop)));
    let action = async {
        action.await;
        stop.cancel();
    };
    futures::join!(load, action).0.into_iter().max().unwrap()
}
