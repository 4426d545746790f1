//! Random faults. Each lasts a bounded time and then repairs itself; they overlap freely.

use std::{rc::Rc, time::Duration};

use futures::future::select_all;
use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_platform::{FailpointAction, FailpointHandle, WriteFault};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    cluster::{Cluster, DiskOutcome, Host, Role, StopMode, StopRequest},
    context::Context,
    damage::corrupt_store_writes,
    scenario::create_store_faults,
    workload::CLIENT_HOSTS,
};

const MAX_DURATION_MS: u32 = 20_000;
pub(crate) const MAX_UPLOAD_DELAY_MS: u32 = 100_000;
const FAILPOINT_TIMEOUT: Duration = Duration::from_secs(5);

const CONTROLLER_FAILPOINTS: &[&str] = &[
    "create.before_catalog",
    "create.before_manifest",
    "delete.before_catalog",
    "delete.before_purge",
    "delete.before_tombstone",
    "log.seal.before_create",
    "log.seal.before_end",
    "move.before_attach",
    "move.before_catalog",
    "move.before_prefetch",
    "move.before_release",
];

const SERVER_FAILPOINTS: &[&str] = &[
    "attach.after_claim",
    "attach.before_manifest",
    "compaction.before_manifest",
    "compaction.before_upload",
    "download.before_request",
    "eviction.after_selection",
    "flush.before_manifest",
    "flush.before_upload",
    "garbage_collection.before_manifest",
    "ingest.before_apply",
    "local_file.before_unlink",
    "log.checkpoint.before_delete",
    "log.checkpoint.before_store",
    "log.seal.before_create",
    "log.seal.before_end",
    "manifest.before_publish",
    "read.after_map_load",
    "shutdown.before_final_flush",
    "shutdown.before_release",
    "shutdown.before_tombstone",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    /// SIGKILL, and a restart with the same, an empty, an old or a damaged disk.
    Kill,
    /// A kill whose connections the peers do not see close.
    PowerLoss,
    /// SIGTERM and a restart.
    Termination,
    /// No network progress, and object store requests that land when the pause ends.
    Pause,
    Isolation,
    /// One link in one or both directions.
    Partition,
    /// A server keeps its clients and the store, but loses the controllers.
    ControllerPartition,
    /// A server is failed over without learning it, while some clients still reach it.
    SplitBrain,
    /// A server and some other nodes lose the store and the rest of the cluster, but keep their clients.
    /// It needs a long run, so it is not in [`Self::ALL`].
    LongPartition,
    ConnectionReset,
    ClockJump,
    StoreOutage,
    StoreDisconnection,
    /// High latency, errors, conflicts, lost responses and late writes.
    StoreErrors,
    /// Stalls or fails one process's requests for one kind of object.
    StoreInterception,
    /// Uploads of layers that land long after their database has moved or been deleted.
    LateUploads,
    /// Lost, misdirected or stale writes. They destroy data, so this is not in [`Self::ALL`].
    StoreWriteFaults,
    DiskFull,
    DiskErrors,
    DiskBitFlips,
    /// Lost, misdirected or stale writes to the cache. No request may fail because of them.
    DiskWriteFaults,
    /// Suspends the tasks that reach some failpoints.
    StuckTasks,
    /// Fails the tasks that reach some failpoints.
    FailingTasks,
    /// A kill between two steps of a protocol, which a random time would rarely hit.
    KillAtFailpoint,
}

impl Fault {
    pub const ALL: &[Self] = &[
        Self::Kill,
        Self::PowerLoss,
        Self::Termination,
        Self::Pause,
        Self::Isolation,
        Self::Partition,
        Self::ControllerPartition,
        Self::SplitBrain,
        Self::ConnectionReset,
        Self::ClockJump,
        Self::StoreOutage,
        Self::StoreDisconnection,
        Self::StoreErrors,
        Self::StoreInterception,
        Self::LateUploads,
        Self::DiskFull,
        Self::DiskErrors,
        Self::DiskBitFlips,
        Self::DiskWriteFaults,
        Self::StuckTasks,
        Self::FailingTasks,
        Self::KillAtFailpoint,
    ];
}

/// Injects faults until `end_time`, and returns when the last one has been repaired.
pub(crate) async fn inject_faults(context: &Rc<Context>, cluster: &Rc<Cluster>, end_time: Instant) {
    let (random, scenario) = (&context.random, &context.scenario);
    let mut tasks = JoinSet::new();
    while !scenario.faults.is_empty() {
        random.sleep_for(100..=scenario.max_fault_interval_ms).await;
        if Instant::now() >= end_time {
            break;
        }
        let (context, cluster) = (context.clone(), cluster.clone());
        let fault = random.choose_one(&scenario.faults);
        tasks.spawn_local(async move { inject_fault(&context, &cluster, fault).await });
        // A second one could partition the other controller, and then nothing would be deleted.
        if fault == Fault::LongPartition {
            break;
        }
    }
    while tasks.join_next().await.is_some() {}
}

async fn inject_fault(context: &Context, cluster: &Cluster, fault: Fault) {
    let Context { random, network, store, recorder, scenario, .. } = context;
    let host = random.choose_one(if scenario.log_server_count > 0 && random.generate_bool(0.5) {
        &cluster.log_servers
    } else if random.generate_bool(0.75) {
        &cluster.servers
    } else {
        &cluster.controllers
    });
    let (name, process) = (host.name.as_str(), host.get_process());
    let duration = random.generate_duration(match fault {
        // Longer than the failure timeout.
        Fault::SplitBrain => 3000..=MAX_DURATION_MS,
        // Longer than a failover and the lease of a server together.
        Fault::LongPartition => 60_000..=70_000,
        // Longer than a shutdown may take.
        Fault::StuckTasks if random.generate_bool(0.15) => 35_000..=40_000,
        Fault::LateUploads => MAX_DURATION_MS..=MAX_UPLOAD_DELAY_MS,
        _ => 20..=MAX_DURATION_MS,
    });
    recorder.record_event("fault", format_args!("{fault:?} of {} for {duration:?}", process.name));
    let is_tolerated = matches!(
        fault,
        Fault::ConnectionReset
            | Fault::DiskFull
            | Fault::DiskErrors
            | Fault::DiskBitFlips
            | Fault::DiskWriteFaults
    );
    context.may_have_failed_over.update(|it| it || !is_tolerated);
    let stop_process = |mode| {
        let disk = random.choose_one(DiskOutcome::ALL);
        host.request_stop(StopRequest { mode, disk, downtime: duration });
    };
    match fault {
        Fault::Kill => {
            stop_process(StopMode::Kill);
            sleep(duration).await;
        }
        Fault::Termination => {
            stop_process(StopMode::Terminate);
            sleep(duration).await;
        }
        Fault::PowerLoss => {
            network.isolate_host(name);
            stop_process(StopMode::Kill);
            sleep(duration).await;
            network.heal_host(name);
        }
        Fault::Pause => {
            let filter = RequestFilter::default().with_client(&process.name);
            let _stall = store.intercept_requests(filter, Interception::StallThenApply);
            network.set_paused(name, true);
            sleep(duration).await;
            network.set_paused(name, false);
        }
        Fault::Isolation => {
            network.isolate_host(name);
            sleep(duration).await;
            network.heal_host(name);
        }
        Fault::Partition => {
            let peers = cluster.iter_hosts().map(|host| host.name.as_str()).chain(CLIENT_HOSTS);
            let peer = random.choose_one(&peers.collect::<Vec<_>>());
            match random.generate_in_range(0..3) {
                0 => network.block_link(name, peer),
                1 => network.block_link(peer, name),
                _ => network.partition_hosts(name, peer),
            }
            sleep(duration).await;
            network.heal_host(name);
        }
        Fault::ControllerPartition => {
            cluster.controllers.iter().for_each(|peer| network.partition_hosts(name, &peer.name));
            sleep(duration).await;
            network.heal_host(name);
        }
        Fault::SplitBrain => {
            let filter = RequestFilter::new(RequestKind::Put, "logs/").with_client(&process.name);
            let _stall = store.intercept_requests(filter, Interception::StallThenApply);
            let controllers = cluster.controllers.iter().map(|host| host.name.as_str());
            for peer in controllers.chain([random.choose_one(&CLIENT_HOSTS)]) {
                network.partition_hosts(name, peer);
            }
            sleep(duration).await;
            network.heal_host(name);
        }
        Fault::LongPartition => partition_nodes(context, cluster, duration).await,
        Fault::ConnectionReset => network.reset_connections(name),
        Fault::ClockJump => {
            let shift_ms: i64 = random.generate_in_range(-60_000..60_000);
            network.shift_wall_clock(name, shift_ms);
            context.clock_offsets.borrow_mut().record_jump(&host, shift_ms);
        }
        Fault::StoreOutage => {
            store.set_outage(true);
            sleep(duration).await;
            store.set_outage(false);
        }
        Fault::StoreDisconnection => {
            let filter = RequestFilter::default().with_client(&process.name);
            let _stall = store.intercept_requests(filter, Interception::Stall);
            sleep(duration).await;
        }
        Fault::StoreErrors => {
            let max_latency = random.generate_duration(2..=1000);
            store.set_faults(create_store_faults(max_latency, random.choose_one(&[0.05, 0.2])));
            sleep(duration).await;
            store.set_faults(scenario.store_faults.clone());
        }
        Fault::StoreInterception => intercept_requests(context, &process.name, duration).await,
        Fault::LateUploads => {
            let filter = RequestFilter::new(RequestKind::Put, "/layers/").with_max_match_count(2);
            let _stall = store.intercept_requests(filter, Interception::StallThenApply);
            sleep(duration).await;
        }
        Fault::StoreWriteFaults => corrupt_store_writes(context, duration).await,
        Fault::DiskWriteFaults => {
            process.disk.set_write_fault(Some(random.choose_one(WriteFault::ALL)));
            sleep(duration).await;
            process.disk.set_write_fault(None);
        }
        Fault::DiskFull => {
            process.disk.set_capacity(Some(process.disk.get_used_bytes()));
            process.journal.set_capacity(Some(process.journal.count_bytes()));
            sleep(duration).await;
            process.journal.set_capacity(None);
            process.disk.set_capacity(None);
        }
        Fault::DiskErrors => {
            process.disk.set_failing(true);
            process.journal.set_sync_failure(true);
            sleep(duration).await;
            process.journal.set_sync_failure(false);
            process.disk.set_failing(false);
        }
        Fault::DiskBitFlips => {
            if host.has_unreliable_journal {
                process.journal.corrupt_blocks(|_, _| random.generate_bool(0.1));
            }
            for (path, _) in process.disk.list_files() {
                // An empty file has no bit to flip.
                let _ = process.disk.flip_bit(&path, random.generate_u64());
            }
        }
        Fault::StuckTasks | Fault::FailingTasks => {
            let is_stuck = fault == Fault::StuckTasks;
            let action = if is_stuck { FailpointAction::Pause } else { FailpointAction::Fail };
            let handles = arm_failpoints(context, &host, action);
            sleep(duration).await;
            let hit_count = handles.iter().map(FailpointHandle::get_hit_count).sum();
            recorder.add_to_count("failpoint reached", hit_count);
        }
        Fault::KillAtFailpoint => {
            let handles = arm_failpoints(context, &host, FailpointAction::Pause);
            let hits = handles.iter().map(|handle| Box::pin(handle.wait_until_reached()));
            if timeout(FAILPOINT_TIMEOUT, select_all(hits)).await.is_ok() {
                recorder.add_to_count("killed at failpoint", 1);
                stop_process(StopMode::Kill);
                sleep(duration).await;
            }
        }
    }
}

async fn partition_nodes(context: &Context, cluster: &Cluster, duration: Duration) {
    let Context { random, network, store, recorder, .. } = context;
    // The servers have no databases at the start of a run.
    random.sleep_for(3000..=6000).await;
    let server = random.choose_one(&cluster.servers);
    let controller = random.choose_one(&cluster.controllers);
    let (hosts, peers): (Vec<_>, Vec<_>) = cluster.iter_hosts().partition(|host| match host.role {
        Role::LogServer => random.generate_bool(0.4),
        _ => host.name == server.name || host.name == controller.name,
    });
    let mut stalls = Vec::new();
    for host in &hosts {
        recorder.record_event("node partitioned", format_args!("{}", host.name));
        peers.iter().for_each(|peer| network.partition_hosts(&host.name, &peer.name));
        let filter = RequestFilter::default().with_client(&host.get_process().name);
        stalls.push(store.intercept_requests(filter, Interception::Stall));
    }
    sleep(duration).await;
    hosts.iter().for_each(|host| network.heal_host(&host.name));
}

fn arm_failpoints(context: &Context, host: &Host, action: FailpointAction) -> [FailpointHandle; 3] {
    let options = if host.role == Role::Server { SERVER_FAILPOINTS } else { CONTROLLER_FAILPOINTS };
    let names = [(); 3].map(|()| context.random.choose_one(options));
    context.recorder.record_event("failpoints armed", format_args!("{names:?}"));
    names.map(|name| host.get_process().environment.failpoints.arm(name, None, action))
}

async fn intercept_requests(context: &Context, process_name: &str, duration: Duration) {
    let random = &context.random;
    let kind = random.choose_one(&[
        RequestKind::Put,
        RequestKind::Put,
        RequestKind::Get,
        RequestKind::Delete,
    ]);
    let filter = RequestFilter::new(
        kind,
        random.choose_one(&["/manifest", "/layers/", "logs/", "/header", ""]),
    )
    .with_client(process_name)
    .with_max_match_count(random.choose_one(&[1, 3, usize::MAX]));
    let interception = random.choose_one(&[
        Interception::StallThenApply,
        Interception::StallThenApply,
        Interception::StallResponse,
        Interception::Fail,
        Interception::LoseResponse,
    ]);
    context
        .recorder
        .record_event("requests intercepted", format_args!("{interception:?} {filter:?}"));
    let _interception = context.store.intercept_requests(filter, interception);
    sleep(duration).await;
}
