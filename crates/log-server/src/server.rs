//! Starts and stops the parts of one log server.

use std::{future::ready, sync::Arc, time::Duration};

use pagestore_bucket::Bucket;
use pagestore_commit_log::LogRecovery;
use pagestore_node::{
    Acceptor, ProcessMarker, create_monitoring_router, refuse_connections_during,
};
use pagestore_platform::Environment;
use pagestore_protocol::{Authenticator, ConnectionLimits, ControllerLink, StoreBinding};
use pagestore_store_identity::{StoreIdentity, VerificationError, wait_for_cluster};
use pagestore_types::{DiskId, Incarnation, LogMember, ProcessId};
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::Notify, task::JoinSet, time::timeout};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    JournalDisk, LogServerError, LogServerSettings,
    connection::serve_connection,
    drain::watch_drain,
    format::DiskState,
    headers::{poll_headers, probe_store},
    heartbeats::{Heartbeats, OneWayBinding, fetch_last_report},
    journal::run_journal,
    maintenance::FileManager,
    metrics::Metrics,
    node::Node,
    publication::{find_known_version, publish_record, publish_records, read_record},
    recovery::{invalidate_old_copy, recover_replicas, recover_state},
};

/// A log needs two connections, and a sealer one.
const MAX_CONNECTIONS: usize = 1024;
const FIRST_PUBLISH_TIMEOUT: Duration = Duration::from_secs(1);
const SENTINEL_FILE_TIMEOUT: Duration = Duration::from_secs(1);
const FINAL_STATE_WRITE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct LogServerServices {
    pub environment: Environment,
    pub authenticator: Authenticator,
    pub bucket: Bucket,
    /// That of `bucket`.
    pub identity: Arc<StoreIdentity>,
    pub disk: Arc<dyn JournalDisk>,
    /// Runs the appends. With a real disk it must be a single thread that has no other work.
    pub journal_runtime: Handle,
}

/// A running log server. Dropping it stops all its tasks at once, like a crash.
pub struct LogServer {
    node: Arc<Node>,
    heartbeats: Arc<Heartbeats>,
    tasks: JoinSet<()>,
    stop: CancellationToken,
    vetoed: CancellationToken,
    file_task: AbortOnDropHandle<()>,
}

impl LogServer {
    /// Verifies the object store, reads the disk and starts to serve as a new incarnation. It waits
    /// for as long as the object store is unreachable or unconfirmed.
    pub async fn start(
        settings: LogServerSettings,
        services: LogServerServices,
    ) -> Result<Self, LogServerError> {
        let identity = services.identity.clone();
        identity.limit_start(Box::pin(Self::run_start_steps(settings, services))).await?
    }

    async fn run_start_steps(
        settings: LogServerSettings,
        services: LogServerServices,
    ) -> Result<Self, LogServerError> {
        let mut listener = (services.environment.network.listen(&settings.listen).await)
            .map_err(LogServerError::wrap_system(format!("listen on {}", settings.listen)))?;
        let address = (settings.advertise_address.clone()).unwrap_or(listener.get_local_address());
        let LogServerServices { environment, authenticator, bucket, identity, .. } = &services;
        let cluster_id = wait_for_cluster(bucket, environment).await?;
        let peers = ready(settings.controller_addresses.clone());
        let confirmation = Box::pin(identity.confirm_store(cluster_id, authenticator, peers));
        refuse_connections_during(
            confirmation,
            identity,
            &mut listener,
            environment,
            authenticator,
        )
        .await?;
        let incarnation = Incarnation(environment.generate_u64());
        // Only the link verifies its peer, because an owner must reconnect during a store outage.
        let marker = ProcessMarker::create(
            bucket.clone(),
            environment,
            cluster_id,
            ProcessId(incarnation.0),
        )
        .await
        .map_err(VerificationError::from)?;
        let create_link = |binding: Arc<dyn StoreBinding>| {
            let authenticator = authenticator.clone().with_store_binding(binding);
            let addresses = settings.controller_addresses.clone();
            ControllerLink::new(environment.clone(), authenticator, addresses)
        };
        let link = create_link(marker.clone());
        let unverified_link = create_link(Arc::new(OneWayBinding(marker.get_process_id())));
        let (node, state) = recover_node(settings, address, incarnation, &link, &services).await?;
        identity.write_files(None, SENTINEL_FILE_TIMEOUT).await;
        let file_manager = FileManager::start(node.clone(), state).await;
        // A sealer needs the address. After a failure, `publish_records` repeats the write.
        let _ = timeout(FIRST_PUBLISH_TIMEOUT, publish_record(&node)).await;

        let LogServerServices { environment, authenticator, identity, journal_runtime, .. } =
            services;
        let heartbeats = Arc::new(Heartbeats::new(
            node.clone(),
            link,
            unverified_link,
            marker,
            identity.clone(),
        ));
        let (health, metrics_node) = (heartbeats.clone(), node.clone());
        let acceptor = Acceptor {
            environment,
            authenticator,
            limits: ConnectionLimits::default(),
            max_connections: MAX_CONNECTIONS,
            runtimes: vec![Handle::current()],
            has_http_api: false,
            // Only the admin token can make a request.
            get_tenant_state: Arc::new(|_| pagestore_node::TenantState::Revoked),
            router: create_monitoring_router(
                move || health.check_health(),
                move || encode_metrics(&metrics_node),
            ),
        };

        let mut tasks = JoinSet::new();
        tasks.spawn_on(run_journal(node.clone()), &journal_runtime);
        tasks.spawn(poll_headers(node.clone()));
        tasks.spawn(probe_store(node.clone()));
        let vetoed = CancellationToken::new();
        let veto_signal = vetoed.clone();
        tasks.spawn(async move {
            identity.monitor_store(None).await;
            veto_signal.cancel();
        });
        tasks.spawn(watch_drain(node.clone()));
        tasks.spawn(publish_records(node.clone()));
        if !node.settings.controller_addresses.is_empty() {
            tasks.spawn(heartbeats.clone().send_heartbeats());
        }
        let connection_node = node.clone();
        tasks.spawn(acceptor.run(listener, |connection| {
            serve_connection(connection_node, journal_runtime, connection)
        }));
        let stop = CancellationToken::new();
        let file_task = tokio::spawn(file_manager.run(stop.clone()));
        tracing::info!(member = ?node.member, "serving");
        Ok(Self {
            node,
            heartbeats,
            tasks,
            stop,
            vetoed,
            file_task: AbortOnDropHandle::new(file_task),
        })
    }

    pub fn get_member(&self) -> &LogMember {
        &self.node.member
    }

    pub fn encode_metrics(&self) -> String {
        encode_metrics(&self.node)
    }

    /// Waits until a node has vetoed the object store. The log server must then be dropped and replaced.
    pub fn wait_until_vetoed(&self) -> impl Future<Output = ()> + use<> {
        self.vetoed.clone().cancelled_owned()
    }

    /// Waits until a task has panicked. The log server must then be replaced.
    pub(crate) async fn wait_for_panic(&mut self) {
        // The journal task ends normally after a failed write.
        let wait_for_tasks = async { while let Some(Ok(())) = self.tasks.join_next().await {} };
        tokio::select! {
            biased;
            () = wait_for_tasks => {}
            _ = &mut self.file_task => {}
        }
    }

    /// Lets the logs move to spares, stops serving and records what the disk holds, within 10 s.
    pub async fn shut_down(mut self) {
        self.heartbeats.hand_over_logs().await;
        let final_write = async {
            self.tasks.shutdown().await;
            self.stop.cancel();
            let _ = self.file_task.await;
            publish_record(&self.node).await
        };
        let _ = timeout(FINAL_STATE_WRITE_TIMEOUT, final_write).await;
    }
}

async fn recover_node(
    settings: LogServerSettings,
    address: String,
    incarnation: Incarnation,
    link: &ControllerLink,
    LogServerServices { environment, bucket, disk, .. }: &LogServerServices,
) -> Result<(Arc<Node>, DiskState), LogServerError> {
    let cluster_id = bucket.get_cluster_id().expect("the bucket has been verified");
    let (id, new_disk_id) = (settings.id.clone(), DiskId(environment.generate_u64()));
    let (published, reported) =
        tokio::join!(biased; read_record(bucket, &id), fetch_last_report(link, &id));
    let records = published.into_iter().chain(reported);
    let mut state = recover_state(&**disk, cluster_id, &id, new_disk_id).await?;
    let known_version = find_known_version(bucket, &id, state.disk_id, records).await;
    invalidate_old_copy(&mut state, known_version);
    let replicas = recover_replicas(&**disk, &mut state, incarnation).await?;
    let node = Node {
        settings,
        member: LogMember { id, address, disk_id: state.disk_id, incarnation },
        known_incarnations: state.incarnations.clone(),
        environment: environment.clone(),
        bucket: bucket.clone(),
        headers: LogRecovery::new(bucket.clone(), environment.clone()),
        disk: disk.clone(),
        replicas: Mutex::new(replicas),
        store_failure: Mutex::default(),
        metrics: Metrics::new(),
        is_draining: state.is_draining.into(),
        stored_drain_state: Mutex::new(Some(state.is_draining)),
        may_be_member: true.into(),
        state_version: state.version.saturating_sub(1).into(),
        journal_wakeup: Notify::new(),
        file_manager_wakeup: Notify::new(),
    };
    Ok((Arc::new(node), state))
}

fn encode_metrics(node: &Node) -> String {
    node.metrics.encode_text(node.measure_load(), node.get_failure().is_some())
}
