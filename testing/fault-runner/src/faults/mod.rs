//! The faults. Each is injected, held for a random time, and removed.
//!
//! Invariant: a fault holds the locks of its targets, so faults on different targets overlap and
//! faults on one target do not.

mod disk;
mod log_servers;
mod object_store;

use std::time::Duration;

use anyhow::{Context, Result};
use pagestore_client::{Client, DatabaseId};
use pagestore_local_cluster::{Node, Role, Signal};
use pagestore_protocol::{
    Connection,
    control::{FailpointCommand, FailpointRequest, ServerRequest},
};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};

pub use self::log_servers::{kill_simultaneously, start_nodes};
use crate::{Recorder, history::Event, observation::fetch_metric, testbed::Testbed};

/// How long a fault waits for its precondition before it is skipped.
const PRECONDITION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    KillServer,
    TerminateServer,
    PauseServer,
    PartitionServer,
    PartitionServerOneWay,
    EmptyDisk,
    OldDisk,
    FullDisk,
    CorruptLocalFiles,
    ClockJump,
    KillControllerDuringMove,
    KillControllerDuringDelete,
    PauseController,
    PartitionController,
    CorruptObjects,
    ObjectStoreOutage,
    ObjectStoreSlowness,
    ObjectStoreErrors,
    KillObjectServer,
    KillLogServer,
    TerminateLogServer,
    PauseLogServer,
    PartitionLogServer,
    PartitionLogServerOneWay,
    EmptyLogDisk,
    OldLogDisk,
    FailedLogDisk,
    /// A page server and a log server crash together, and the log server's disk is empty.
    KillServerAndEmptyLogDisk,
    /// All nodes crash together, and the files of one log server are damaged.
    KillAllAndCorruptLogDisk,
}

impl FaultKind {
    /// Returns whether the fault uses the fault injection API of the built-in object server.
    pub(crate) fn requires_object_server(self) -> bool {
        matches!(
            self,
            Self::ObjectStoreOutage | Self::ObjectStoreSlowness | Self::ObjectStoreErrors
        )
    }

    pub fn requires_log_servers(self) -> bool {
        self.get_role() == Role::LogServer
    }

    fn loses_log_disk(self) -> bool {
        matches!(
            self,
            Self::EmptyLogDisk
                | Self::OldLogDisk
                | Self::KillServerAndEmptyLogDisk
                | Self::KillAllAndCorruptLogDisk
        )
    }

    fn get_role(self) -> Role {
        match self {
            Self::KillControllerDuringMove
            | Self::KillControllerDuringDelete
            | Self::PauseController
            | Self::PartitionController => Role::Controller,
            Self::CorruptObjects
            | Self::ObjectStoreOutage
            | Self::ObjectStoreSlowness
            | Self::ObjectStoreErrors
            | Self::KillObjectServer => Role::ObjectServer,
            Self::KillLogServer
            | Self::TerminateLogServer
            | Self::PauseLogServer
            | Self::PartitionLogServer
            | Self::PartitionLogServerOneWay
            | Self::FailedLogDisk => Role::LogServer,
            _ if self.loses_log_disk() => Role::LogServer,
            _ => Role::Server,
        }
    }
}

pub(crate) struct Injector<'a> {
    testbed: &'a Testbed,
    recorder: &'a Recorder,
    client: Client,
    max_duration: Duration,
    /// One lock per node, in the order of the cluster's nodes.
    target_locks: Vec<Mutex<()>>,
    /// Held from the loss of a log server's disk until its repair.
    disk_loss_lock: Mutex<()>,
}

impl<'a> Injector<'a> {
    pub fn new(
        testbed: &'a Testbed,
        recorder: &'a Recorder,
        max_duration: Duration,
    ) -> Result<Self> {
        let client = Client::new(testbed.create_client_config())?;
        let target_locks = testbed.cluster.get_nodes().iter().map(|_| Mutex::new(())).collect();
        Ok(Self {
            testbed,
            recorder,
            client,
            max_duration,
            target_locks,
            disk_loss_lock: Mutex::new(()),
        })
    }

    /// Runs one fault. It is recorded only if it took effect.
    pub async fn run_fault(&self, kind: FaultKind, random: &mut StdRng) -> Result<()> {
        let node = self.choose_node(kind.get_role(), random).await;
        let nodes = self.testbed.cluster.get_nodes();
        let targets = match kind {
            FaultKind::KillServerAndEmptyLogDisk => {
                vec![node, self.choose_node(Role::Server, random).await]
            }
            FaultKind::KillAllAndCorruptLogDisk => nodes.iter().collect(),
            _ => vec![node],
        };
        // Every fault acquires its locks in the same order.
        let mut guards = Vec::new();
        if kind.loses_log_disk() {
            guards.push(self.disk_loss_lock.lock().await);
        }
        for (target, lock) in nodes.iter().zip(&self.target_locks) {
            let id = target.get_id();
            if targets.iter().any(|node| node.get_id() == id) {
                guards.push(lock.lock().await);
                anyhow::ensure!(
                    target.is_running(),
                    "{id} has exited:\n{}",
                    target.read_log_tail()
                );
            }
        }
        let duration = self.max_duration.mul_f64(random.random());
        let start_us = self.recorder.get_time_us();
        let result = self.apply_fault(kind, node, &targets, duration, random).await;
        if result.with_context(|| format!("{kind:?} on {} failed", node.get_id()))? {
            let (interval, target) = (self.recorder.end_interval(start_us), node.get_id().into());
            self.recorder.record_event(&Event::Fault { interval, kind, target });
        }
        if kind.loses_log_disk() {
            log_servers::wait_until_repaired(node, &self.client, &self.testbed.bucket).await?;
        }
        Ok(())
    }

    /// Returns a random node with `role`, or the active controller if there is one.
    async fn choose_node(&self, role: Role, random: &mut StdRng) -> &'a Node {
        let candidates: Vec<_> = self.testbed.cluster.list_nodes(role).collect();
        let mut node = *candidates.choose(random).expect("every role has a node");
        if role == Role::Controller {
            for candidate in candidates {
                if let Ok(1) = fetch_metric(candidate, "pagestore_controller_is_active").await {
                    node = candidate;
                }
            }
        }
        node
    }

    /// Returns whether the fault took effect. `targets` includes `node`.
    async fn apply_fault(
        &self,
        kind: FaultKind,
        node: &Node,
        targets: &[&Node],
        duration: Duration,
        random: &mut StdRng,
    ) -> Result<bool> {
        match kind {
            FaultKind::KillServer | FaultKind::KillObjectServer | FaultKind::KillLogServer => {
                crash_node(node, duration).await?
            }
            FaultKind::TerminateServer | FaultKind::TerminateLogServer => {
                terminate_node(node, self.recorder).await?;
                node.start().await?;
            }
            FaultKind::PauseServer | FaultKind::PauseController | FaultKind::PauseLogServer => {
                node.send_signal(Signal::STOP)?;
                sleep(duration).await;
                node.send_signal(Signal::CONT)?;
            }
            FaultKind::PartitionServer
            | FaultKind::PartitionController
            | FaultKind::PartitionLogServer => {
                self.partition_node(node, (true, true), duration, random).await;
            }
            FaultKind::PartitionServerOneWay | FaultKind::PartitionLogServerOneWay => {
                let blocks_requests = random.random();
                self.partition_node(node, (blocks_requests, !blocks_requests), duration, random)
                    .await;
            }
            FaultKind::EmptyDisk | FaultKind::EmptyLogDisk => {
                node.kill().await?;
                node.erase_disk()?;
                node.start().await?;
            }
            FaultKind::OldDisk | FaultKind::OldLogDisk => {
                disk::restore_old_disk(node, duration).await?
            }
            FaultKind::FullDisk => disk::refuse_writes(node, duration).await?,
            FaultKind::FailedLogDisk => {
                disk::refuse_writes(node, duration).await?;
                // A failed write ends appends until the operator restarts the log server.
                terminate_node(node, self.recorder).await?;
                node.start().await?;
            }
            FaultKind::KillServerAndEmptyLogDisk => {
                kill_simultaneously(targets).await?;
                node.erase_disk()?;
                sleep(duration).await;
                start_nodes(targets).await?;
            }
            FaultKind::KillAllAndCorruptLogDisk => {
                kill_simultaneously(targets).await?;
                log_servers::damage_files(node, random)?;
                start_nodes(targets).await?;
            }
            FaultKind::CorruptLocalFiles => return Ok(disk::corrupt_local_files(node, random)),
            FaultKind::ClockJump => return Ok(self.shift_clock(node, random).await.is_ok()),
            FaultKind::KillControllerDuringMove => {
                return self.crash_during("move", node, duration).await;
            }
            FaultKind::KillControllerDuringDelete => {
                return self.crash_during("delete", node, duration).await;
            }
            FaultKind::CorruptObjects => {
                return object_store::corrupt_objects(
                    self.testbed,
                    self.recorder,
                    duration,
                    random,
                )
                .await;
            }
            FaultKind::ObjectStoreOutage
            | FaultKind::ObjectStoreSlowness
            | FaultKind::ObjectStoreErrors => {
                object_store::degrade_store(self.testbed, kind, duration, random).await?;
            }
        }
        Ok(true)
    }

    /// Blocks the links of `node` to controllers, to the object store, or from its clients, or
    /// several of these.
    async fn partition_node(
        &self,
        node: &Node,
        (blocks_requests, blocks_responses): (bool, bool),
        duration: Duration,
        random: &mut StdRng,
    ) {
        let role_choices: &[&[Role]] = match node.get_role() {
            own_role @ (Role::Server | Role::LogServer) => &[
                &[Role::Controller],
                &[Role::ObjectServer],
                &[own_role],
                &[Role::Controller, Role::ObjectServer],
                &[Role::Controller, Role::ObjectServer, own_role],
            ],
            _ => &[&[Role::ObjectServer]],
        };
        let roles = role_choices.choose(random).expect("the list is not empty");
        let proxies = self.testbed.proxies.iter().filter_map(|(link, proxy)| {
            (link.node_id == node.get_id() && roles.contains(&link.target_role)).then_some(proxy)
        });
        proxies.clone().for_each(|proxy| proxy.partition_link(blocks_requests, blocks_responses));
        sleep(duration).await;
        proxies.for_each(|proxy| proxy.heal_link(random.random()));
    }

    /// Moves the wall clock by up to a year from the true time, until the next jump or restart.
    async fn shift_clock(&self, server: &Node, random: &mut StdRng) -> Result<u64> {
        let max_offset_s = *[1, 3600, 365 * 86_400].choose(random).expect("the list is not empty");
        let offset_ms = random.random_range(-1000..=1000) * max_offset_s;
        let command = FailpointCommand::ShiftClock { offset_ms };
        let request = ServerRequest::Failpoint(FailpointRequest { name: String::new(), command });
        let config = self.testbed.create_client_config();
        let connection =
            Connection::connect(&config.environment, &server.get_address(), &config.token).await?;
        Ok(connection.call_server(DatabaseId(0), request, PRECONDITION_TIMEOUT).await?)
    }

    /// Kills `controller` as soon as it reports a pending operation of `operation_kind`.
    async fn crash_during(
        &self,
        operation_kind: &str,
        controller: &Node,
        duration: Duration,
    ) -> Result<bool> {
        let wait_for_operation = async {
            loop {
                let operations = self.client.get_cluster().await.map(|cluster| cluster.operations);
                if operations.iter().flatten().any(|operation| operation.kind == operation_kind) {
                    return;
                }
                sleep(Duration::from_millis(1)).await;
            }
        };
        let is_pending = timeout(PRECONDITION_TIMEOUT, wait_for_operation).await.is_ok();
        if is_pending {
            crash_node(controller, duration).await?;
        }
        Ok(is_pending)
    }
}

async fn crash_node(node: &Node, downtime: Duration) -> Result<()> {
    node.kill().await?;
    sleep(downtime).await;
    Ok(node.start().await?)
}

/// Sends SIGTERM and records the time until the exit.
pub(crate) async fn terminate_node(node: &Node, recorder: &Recorder) -> Result<()> {
    let start_us = recorder.get_time_us();
    let result = node.stop().await;
    let interval = recorder.end_interval(start_us);
    recorder.record_event(&Event::Shutdown { interval, node: node.get_id().to_owned() });
    Ok(result.map(drop)?)
}
