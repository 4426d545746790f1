//! The faults. Each is injected, held for a random time, and removed.
//!
//! Invariant: a fault holds the lock of its target, so faults on different targets overlap and
//! faults on one target do not.

mod disk;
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
}

impl FaultKind {
    /// Returns whether the fault uses the fault injection API of the built-in object server.
    pub(crate) fn requires_object_server(self) -> bool {
        matches!(
            self,
            Self::ObjectStoreOutage | Self::ObjectStoreSlowness | Self::ObjectStoreErrors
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
}

impl<'a> Injector<'a> {
    pub fn new(
        testbed: &'a Testbed,
        recorder: &'a Recorder,
        max_duration: Duration,
    ) -> Result<Self> {
        let client = Client::new(testbed.create_client_config())?;
        let target_locks = testbed.cluster.get_nodes().iter().map(|_| Mutex::new(())).collect();
        Ok(Self { testbed, recorder, client, max_duration, target_locks })
    }

    /// Runs one fault. It is recorded only if it took effect.
    pub async fn run_fault(&self, kind: FaultKind, random: &mut StdRng) -> Result<()> {
        let nodes = self.testbed.cluster.get_nodes().iter().zip(&self.target_locks);
        let candidates: Vec<_> =
            nodes.filter(|(node, _)| node.get_role() == kind.get_role()).collect();
        let (mut node, mut lock) = *candidates.choose(random).expect("every role has a node");
        if kind.get_role() == Role::Controller {
            for &candidate in &candidates {
                if let Ok(1) = fetch_metric(candidate.0, "pagestore_controller_is_active").await {
                    (node, lock) = candidate;
                }
            }
        }
        let _guard = lock.lock().await;
        anyhow::ensure!(
            node.is_running(),
            "{} has exited:\n{}",
            node.get_id(),
            node.read_log_tail()
        );
        let duration = self.max_duration.mul_f64(random.random());
        let start_us = self.recorder.get_time_us();
        let result = self.apply_fault(kind, node, duration, random).await;
        if result.with_context(|| format!("{kind:?} on {} failed", node.get_id()))? {
            let (interval, target) = (self.recorder.end_interval(start_us), node.get_id().into());
            self.recorder.record_event(&Event::Fault { interval, kind, target });
        }
        Ok(())
    }

    /// Returns whether the fault took effect.
    async fn apply_fault(
        &self,
        kind: FaultKind,
        node: &Node,
        duration: Duration,
        random: &mut StdRng,
    ) -> Result<bool> {
        match kind {
            FaultKind::KillServer | FaultKind::KillObjectServer => {
                crash_node(node, duration).await?
            }
            FaultKind::TerminateServer => {
                terminate_node(node, self.recorder).await?;
                node.start().await?;
            }
            FaultKind::PauseServer | FaultKind::PauseController => {
                node.send_signal(Signal::STOP)?;
                sleep(duration).await;
                node.send_signal(Signal::CONT)?;
            }
            FaultKind::PartitionServer | FaultKind::PartitionController => {
                self.partition_node(node, (true, true), duration, random).await;
            }
            FaultKind::PartitionServerOneWay => {
                let blocks_requests = random.random();
                self.partition_node(node, (blocks_requests, !blocks_requests), duration, random)
                    .await;
            }
            FaultKind::EmptyDisk => {
                node.kill().await?;
                node.erase_disk()?;
                node.start().await?;
            }
            FaultKind::OldDisk => disk::restore_old_disk(node, duration).await?,
            FaultKind::FullDisk => disk::refuse_writes(node, duration).await?,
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
            Role::Server => &[
                &[Role::Controller],
                &[Role::ObjectServer],
                &[Role::Server],
                &[Role::Controller, Role::ObjectServer],
                &[Role::Controller, Role::ObjectServer, Role::Server],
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
