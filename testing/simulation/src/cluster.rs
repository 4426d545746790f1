//! The simulated machines, each with a supervisor that restarts its process.
//!
//! All processes share one runtime, so the tasks of a killed process cannot be found and dropped.
//! They are cut off instead: from the network and the object store forever, and from the disk,
//! because the next process gets a copy of it.

use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

use axum::Router;
use pagestore_bucket::Bucket;
use pagestore_client::{Client, ClientConfig};
use pagestore_controller::ControllerConfig;
use pagestore_log_server::{LogServerSettings, SimulatedJournalDisk};
use pagestore_platform::{Environment, MemoryDisk};
use pagestore_protocol::Authenticator;
use pagestore_server::ServerSettings;
use pagestore_simulated_node::{SimulatedNode, create_log_server_settings};
use pagestore_storage::StorageEngine;
use pagestore_store_identity::{SentinelFiles, StoreIdentity, WitnessId};
use pagestore_types::ServerId;
use tokio::{
    sync::watch,
    task::spawn_local,
    time::{sleep, timeout},
};

use crate::{context::Context, damage::accept_damage_report, monitor::SHUTDOWN_TIMEOUT};

pub(crate) const ADMIN_TOKEN: &str = "the-admin-token-of-the-simulated-cluster";
const FENCED_EVENT: &str = "server fenced";
const PORT: u16 = 6400;
/// The delay before a process that has ended by itself starts again.
const RESTART_DELAY: Duration = Duration::from_millis(50);
const OPERATOR_DELAY: Duration = Duration::from_secs(5);
const LOST_WITNESS_REASONS: [&str; 2] = ["has no sentinel file", "has an outdated data directory"];
/// All nodes have stopped before a page server has run.
const NO_WITNESS_REASON: &str = "lists no witnesses";

pub(crate) fn get_server_id(index: usize) -> ServerId {
    format!("server-{index}").parse().expect("the id is valid")
}

pub(crate) fn list_controller_addresses(context: &Context) -> Vec<String> {
    let indexes = 0..context.scenario.controller_count;
    indexes.map(|index| format!("controller-{index}:{PORT}")).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StopMode {
    Kill,
    Terminate,
}

/// What the next process finds on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DiskOutcome {
    Intact,
    Empty,
    /// The disk as it was at an earlier restart.
    Old,
    /// Some files are truncated.
    Torn,
}

impl DiskOutcome {
    pub const ALL: &[Self] = &[Self::Intact, Self::Empty, Self::Old, Self::Torn];
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct StopRequest {
    pub mode: StopMode,
    pub disk: DiskOutcome,
    pub downtime: Duration,
}

/// One run of a node, from its start to its exit.
pub(crate) struct Process {
    /// `<host>#<restart count>`, which is also its client name in the object store.
    pub name: String,
    pub environment: Environment,
    pub disk: MemoryDisk,
    pub journal: Arc<SimulatedJournalDisk>,
    /// Present while a server is running.
    pub engine: RefCell<Option<Arc<StorageEngine>>>,
    stop_request: watch::Sender<Option<StopRequest>>,
}

impl Process {
    fn new(
        context: &Context,
        host: &str,
        restart_count: usize,
        disk: MemoryDisk,
        journal: SimulatedJournalDisk,
    ) -> Rc<Self> {
        journal.set_sync_latency(context.scenario.disk_latency);
        disk.set_latency(context.scenario.disk_latency);
        disk.start_operation_log();
        Rc::new(Self {
            name: format!("{host}#{restart_count}"),
            environment: Environment::simulated(&context.network, host),
            disk,
            journal: Arc::new(journal),
            engine: RefCell::default(),
            stop_request: watch::Sender::default(),
        })
    }

    async fn wait_for_stop(&self, mode: StopMode) {
        let is_requested =
            |request: &Option<StopRequest>| request.is_some_and(|request| request.mode == mode);
        // The wait cannot fail, because `self` owns the sender.
        let _ = self.stop_request.subscribe().wait_for(is_requested).await;
    }

    /// Adds the engine's counters to the report, which shows what the run has exercised.
    pub fn record_engine_counters(&self, context: &Context) {
        for (name, _, count) in
            self.engine.take().iter().flat_map(|engine| engine.get_statistics().list_counters())
        {
            context.recorder.add_to_count(name, count);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Server,
    Controller,
    LogServer,
}

pub(crate) struct Host {
    pub name: String,
    pub role: Role,
    /// The commit log survives the loss of one replica, so one log server has an unreliable disk.
    pub has_unreliable_journal: bool,
    process: RefCell<Rc<Process>>,
}

impl Host {
    /// Returns the running process, or the last one while the host is down.
    pub fn get_process(&self) -> Rc<Process> {
        self.process.borrow().clone()
    }

    pub fn request_stop(&self, request: StopRequest) {
        self.get_process().stop_request.send_replace(Some(request));
    }
}

pub(crate) struct Cluster {
    pub servers: Vec<Rc<Host>>,
    pub controllers: Vec<Rc<Host>>,
    pub log_servers: Vec<Rc<Host>>,
}

impl Cluster {
    pub fn start(context: &Rc<Context>) -> Rc<Self> {
        let start_hosts = |role, prefix: &str, count: usize| {
            let start_host = |index| {
                let name = format!("{prefix}-{index}");
                let (disk, journal) = Default::default();
                let process = RefCell::new(Process::new(context, &name, 0, disk, journal));
                let host =
                    Rc::new(Host { name, role, has_unreliable_journal: index == 0, process });
                spawn_local(supervise_host(context.clone(), host.clone()));
                host
            };
            (0..count).map(start_host).collect()
        };
        let scenario = &context.scenario;
        spawn_local(operate_store(context.clone()));
        Rc::new(Self {
            servers: start_hosts(Role::Server, "server", scenario.server_count),
            controllers: start_hosts(Role::Controller, "controller", scenario.controller_count),
            log_servers: start_hosts(Role::LogServer, "log-server", scenario.log_server_count),
        })
    }

    pub fn iter_hosts(&self) -> impl Iterator<Item = &Rc<Host>> {
        self.servers.iter().chain(&self.controllers).chain(&self.log_servers)
    }

    /// Waits until every requested stop has led to a new process. A termination can outlast its fault,
    /// and the next process may then lose its disk.
    pub async fn wait_for_restarts(&self) {
        while self.iter_hosts().any(|host| host.get_process().stop_request.borrow().is_some()) {
            sleep(RESTART_DELAY).await;
        }
    }

    /// Stops the hosts with `roles` until the next call, and lets all others run.
    pub async fn stop_roles(&self, context: &Context, roles: &'static [Role]) {
        context.stopped_roles.send_replace(roles);
        let stop_hosts = |modes: &[StopMode]| {
            for host in self.iter_hosts().filter(|host| roles.contains(&host.role)) {
                let (mode, disk) = (context.random.choose_one(modes), DiskOutcome::Intact);
                host.request_stop(StopRequest { mode, disk, downtime: Duration::ZERO });
            }
        };
        if !roles.is_empty() {
            stop_hosts(&[StopMode::Kill, StopMode::Kill, StopMode::Terminate]);
            sleep(SHUTDOWN_TIMEOUT).await;
            // A process that is still starting ignores a termination.
            stop_hosts(&[StopMode::Kill]);
            sleep(RESTART_DELAY).await;
        }
    }
}

/// Creates the cluster, and then accepts the store whenever lost disks or objects keep it unconfirmed.
async fn operate_store(context: Rc<Context>) {
    let create_client = || {
        let config = ClientConfig {
            environment: Environment::simulated(&context.network, "installer"),
            ..ClientConfig::new(&list_controller_addresses(&context).join(","), ADMIN_TOKEN)
        };
        Client::new(config).expect("the configuration is valid")
    };
    while create_client().initialize_cluster().await.is_err() {
        sleep(RESTART_DELAY).await;
    }
    loop {
        sleep(OPERATOR_DELAY).await;
        let client = create_client();
        let Ok(description) = client.describe_store().await else { continue };
        let reason = description.reason.as_deref().unwrap_or_default();
        let is_justified = match reason.contains("vetoes") {
            true => !context.store.list_damaged_keys().is_empty(),
            false => {
                let is_lost = context.has_lost_witness.get()
                    && LOST_WITNESS_REASONS.iter().any(|text| reason.contains(text));
                !context.has_intact_witnesses.get()
                    && (is_lost || reason.contains(NO_WITNESS_REASON))
            }
        };
        let is_replaced = context.is_store_replaced.get() && description.reason.is_some();
        if (is_justified || is_replaced) && client.accept_store(&description).await.is_ok() {
            context.recorder.record_event("store accepted", format_args!("{reason}"));
        }
    }
}

async fn supervise_host(context: Rc<Context>, host: Rc<Host>) {
    let mut old_disks = vec![MemoryDisk::new()];
    let mut old_journals = vec![Rc::new(SimulatedJournalDisk::default())];
    let (mut files, mut old_files) = (SentinelFiles::default(), Vec::new());
    let mut inherited_cluster_id = None;
    for restart_count in 1.. {
        let process = host.get_process();
        let mut node =
            SimulatedNode::new(process.environment.clone(), &context.store, &process.name);
        let (bucket, address) = (node.bucket.clone(), format!("{}:{PORT}", host.name));
        let identity = Arc::new(create_identity(&host, &process, &bucket, files.clone()));
        if let Some(cluster_id) = inherited_cluster_id {
            identity.import_evidence(cluster_id, "");
        }
        node.identity = Some(identity);
        node.authenticator = Authenticator::parse(ADMIN_TOKEN).expect("ADMIN_TOKEN is valid");
        let mut execution = Box::pin(async {
            let id = host.name.parse().expect("the id is valid");
            match host.role {
                Role::Server => run_server(&context, &process, &id, &address, node).await,
                Role::Controller => run_controller(&context, &process, &address, node).await,
                Role::LogServer => run_log_server(&context, &process, &id, node).await,
            }
        });
        let result = tokio::select! {
            biased;
            () = process.wait_for_stop(StopMode::Kill) => Ok("process killed"),
            result = &mut execution => result,
        };
        // Destructors must have no effect, so they run after the process is cut off.
        context.network.crash_host(&host.name);
        context.store.set_disconnected(&process.name, true);
        old_disks.push(process.disk.create_snapshot());
        old_journals.push(Rc::new(process.journal.create_snapshot()));
        old_files.push(files.create_snapshot());
        drop(execution);
        inherited_cluster_id =
            bucket.get_cluster_id().filter(|_| matches!(result, Ok(FENCED_EVENT)));
        process.record_engine_counters(&context);
        match result {
            Ok(kind) => context.recorder.record_event(kind, format_args!("{}", process.name)),
            Err(error) => {
                accept_damage_report(&context, None, &error.to_string());
                let details = format_args!("{}: {error}", process.name);
                context.recorder.record_event("process failed", details);
            }
        }

        let request = *process.stop_request.borrow();
        sleep(request.map_or(RESTART_DELAY, |request| request.downtime)).await;
        // The wait cannot fail, because `context` owns the sender.
        let _ = context.stopped_roles.subscribe().wait_for(|it| !it.contains(&host.role)).await;
        let outcome = request.map_or(DiskOutcome::Intact, |request| request.disk);
        let disk = recover_disk(&context, &old_disks, outcome);
        let journal = match (outcome, host.has_unreliable_journal) {
            (DiskOutcome::Empty, true) => SimulatedJournalDisk::default(),
            (DiskOutcome::Old, true) => context.random.choose_one(&old_journals).create_snapshot(),
            _ => old_journals[old_journals.len() - 1].create_snapshot(),
        };
        let can_lose_files = host.role == Role::Server || host.has_unreliable_journal;
        if can_lose_files && matches!(outcome, DiskOutcome::Empty | DiskOutcome::Old) {
            context.has_lost_witness.set(true);
        }
        files = match (outcome, can_lose_files) {
            (DiskOutcome::Empty, true) => SentinelFiles::default(),
            (DiskOutcome::Old, true) => old_files[old_files.len() / 2].create_snapshot(),
            _ => old_files[old_files.len() - 1].create_snapshot(),
        };
        host.process.replace(Process::new(&context, &host.name, restart_count, disk, journal));
    }
}

fn create_identity(
    host: &Host,
    process: &Process,
    bucket: &Bucket,
    files: SentinelFiles,
) -> StoreIdentity {
    let (identity, id) = (
        StoreIdentity::new(bucket, &process.environment),
        host.name.parse().expect("the id is valid"),
    );
    match host.role {
        Role::Server => identity.with_files(WitnessId::Server(id), "", files),
        Role::LogServer => identity.with_files(WitnessId::LogServer(id), "", files),
        Role::Controller => identity,
    }
}

/// `old_disks` ends with the disk as the last process left it.
fn recover_disk(context: &Context, old_disks: &[MemoryDisk], outcome: DiskOutcome) -> MemoryDisk {
    let disk = match outcome {
        DiskOutcome::Empty => MemoryDisk::new(),
        DiskOutcome::Old => context.random.choose_one(old_disks).create_snapshot(),
        DiskOutcome::Intact | DiskOutcome::Torn => old_disks[old_disks.len() - 1].create_snapshot(),
    };
    for (path, byte_count) in disk.list_files() {
        if outcome == DiskOutcome::Torn && context.random.generate_bool(0.5) {
            let byte_count = context.random.generate_in_range(0..=byte_count as usize);
            disk.truncate_file(&path, byte_count).expect("the file is listed");
        }
    }
    disk
}

/// The event with which a process has ended.
type ExitResult = Result<&'static str, Box<dyn std::error::Error>>;

async fn run_server(
    context: &Context,
    process: &Process,
    id: &ServerId,
    address: &str,
    node: SimulatedNode,
) -> ExitResult {
    let settings = ServerSettings {
        id: id.clone(),
        controller_addresses: list_controller_addresses(context),
        ..context.scenario.server_settings.clone()
    };
    let server = node.start_server(settings, address, process.disk.clone()).await?;
    process.engine.replace(Some(server.get_engine().clone()));
    tokio::select! {
        biased;
        () = server.wait_until_fenced() => return Ok(FENCED_EVENT),
        () = process.wait_for_stop(StopMode::Terminate) => {}
    }
    check_shutdown(context, process, server.shut_down()).await
}

async fn check_shutdown(
    context: &Context,
    process: &Process,
    shutdown: impl Future<Output = ()>,
) -> ExitResult {
    let result = timeout(SHUTDOWN_TIMEOUT, shutdown).await;
    let violation =
        |_| format!("P4: the process has not exited {SHUTDOWN_TIMEOUT:?} after SIGTERM");
    context.recorder.check_result(&process.name, result.map_err(violation));
    Ok("process terminated")
}

async fn run_controller(
    context: &Context,
    process: &Process,
    address: &str,
    node: SimulatedNode,
) -> ExitResult {
    let config = ControllerConfig {
        rebalance: context.scenario.has_rebalancing,
        deletion_grace_period: context.scenario.deletion_grace_period,
        ..ControllerConfig::new(address)
    };
    let controller = node.start_controller(config, |_| Router::new()).await?;
    controller.run_until(process.wait_for_stop(StopMode::Terminate)).await?;
    Ok("process terminated")
}

async fn run_log_server(
    context: &Context,
    process: &Process,
    id: &ServerId,
    node: SimulatedNode,
) -> ExitResult {
    let settings = LogServerSettings {
        controller_addresses: list_controller_addresses(context),
        ..create_log_server_settings(id.as_str(), PORT)
    };
    let server = node.start_log_server(settings, process.journal.clone()).await?;
    process.wait_for_stop(StopMode::Terminate).await;
    let metrics = server.encode_metrics();
    let segment_count = (metrics.lines())
        .find_map(|line| line.strip_prefix("pagestore_log_server_segments_total ")?.parse().ok());
    context.recorder.add_to_count("segments on log servers", segment_count.unwrap_or(0));
    check_shutdown(context, process, server.shut_down()).await
}
