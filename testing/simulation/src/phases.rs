//! The course of one run: load under faults, then the checks that need a healthy cluster.

use std::{rc::Rc, time::Duration};

use futures::{FutureExt, future::try_join_all};
use pagestore_protocol::control::ServerState;
use tokio::{
    task::spawn_local,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    cluster::{Cluster, DiskOutcome, StopMode, StopRequest},
    context::Context,
    damage::run_until_damage_report,
    erasure::{EXPIRED_LAYER_TIMEOUT, PURGED_LAYER_TIMEOUT, wait_for_erasure},
    faults::inject_faults,
    leaks::wait_for_cleanup,
    model::Existence,
    monitor::monitor_cluster,
    recovery::{check_recovery_finds_nothing, run_disaster},
    report::{Violation, ensure},
    upgrade::start_upgrade,
    workload::{
        BackupWorkload, TrackedDatabase, Workload, commit_once, create_client, erase_history,
        verify_history,
    },
};

/// How long a cluster without faults may take for each check.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);
const RESTORE_FAULT_DURATION: Duration = Duration::from_secs(3);
const VERIFIED_VERSION_COUNT: usize = 12;

pub(crate) async fn run_phases(context: &Rc<Context>) -> Result<(), Violation> {
    let finalization = start_upgrade(context).await?;
    let (cluster, workload) = (Cluster::start(context), Workload::new(context.clone()));
    spawn_local(monitor_cluster(context.clone(), cluster.clone()));
    let mut clients = workload.start_clients();
    let backups =
        context.scenario.has_backups.then(|| BackupWorkload::start(&workload, &mut clients));
    let end_time = Instant::now() + context.scenario.duration;
    if context.scenario.has_disaster {
        return run_disaster(context, &cluster, &workload, clients, end_time).await;
    }
    let stop_clients = async {
        sleep_until(end_time).await;
        drop(clients);
    };
    tokio::join!(biased; inject_faults(context, &cluster, end_time), stop_clients);

    run_check(context, "restarts finish", cluster.wait_for_restarts().map(Ok)).await?;
    run_check(context, "servers rejoin", activate_servers(context)).await?;
    if let Some(finalization) = finalization {
        let result = async { finalization.await.map_err(|error| error.to_string()) };
        run_check(context, "the finalization finishes", result).await?;
    }
    run_check(context, "deletions finish", workload.delete_databases(false)).await?;
    let mut databases = workload.list_databases();
    databases.retain(|database| database.get_knowledge().existence == Existence::Live);
    run_check(context, "commits resume", check_each(&databases, commit_once)).await?;

    // A restart rebuilds what a process has in memory, and so would hide its errors.
    check_databases(context, &workload, &databases).await?;
    check_erasure(context, &cluster, &workload, &databases).await?;
    if context.random.generate_bool(0.5) && backups.is_none() {
        check_cleanup(context, &cluster, &workload, false).await?;
    }

    let kill_all_nodes = |disk| {
        let request = StopRequest { mode: StopMode::Kill, disk, downtime: Duration::ZERO };
        cluster.iter_hosts().for_each(|host| host.request_stop(request));
    };
    context.has_intact_witnesses.set(true);
    kill_all_nodes(DiskOutcome::Intact);
    run_check(context, "a power loss needs no operator", check_each(&databases, commit_once))
        .await?;
    context.has_intact_witnesses.set(false);

    if context.random.generate_bool(0.5) {
        kill_all_nodes(DiskOutcome::Empty);
    }
    check_databases(context, &workload, &databases).await?;

    if let Some(backups) = backups {
        run_check(context, "backups are whole", backups.verify_all_backups()).await?;
        run_check(context, "deletions finish", backups.purge_all_databases()).await?;
        let faults = async {
            inject_faults(context, &cluster, Instant::now() + RESTORE_FAULT_DURATION).await;
            run_check(context, "servers rejoin", activate_servers(context)).await
        };
        tokio::try_join!(biased; faults, run_check(context, "the cluster is restored", backups.restore_cluster()))?;
        run_check(context, "deletions finish", backups.purge_all_databases()).await?;
    }

    // Cleanup waits for long timers, which would dominate the running time if every run did it.
    if context.random.generate_bool(0.5) {
        check_cleanup(context, &cluster, &workload, context.random.generate_bool(0.3)).await?;
    }
    cluster.servers.iter().for_each(|host| host.get_process().record_engine_counters(context));
    check_recovery_finds_nothing(context, &cluster).await
}

async fn check_databases(
    context: &Context,
    workload: &Workload,
    databases: &[Rc<TrackedDatabase>],
) -> Result<(), Violation> {
    run_check(context, "catalog is exact", check_catalog(context, workload)).await?;
    let verify =
        async |database: &TrackedDatabase| verify_history(database, VERIFIED_VERSION_COUNT).await;
    run_check(context, "history is readable", check_each(databases, verify)).await
}

/// Checks the purged databases, and in some runs the history of one of the live `databases`.
async fn check_erasure(
    context: &Context,
    cluster: &Cluster,
    workload: &Workload,
    databases: &[Rc<TrackedDatabase>],
) -> Result<(), Violation> {
    // After damage, objects are kept for its recovery.
    if !context.store.list_damaged_keys().is_empty() {
        return Ok(());
    }
    let purged_databases = workload.list_databases().into_iter().filter(|it| it.is_purge_due());
    let markers = Vec::from_iter(purged_databases.flat_map(|it| it.list_markers("purged")));
    let result = wait_for_erasure(context, cluster, &markers, PURGED_LAYER_TIMEOUT).await;
    result.map_err(|violation| format!("a purge erases: {violation}"))?;
    if let Some(database) = context.random.choose_element(databases)
        && context.random.generate_bool(0.5)
    {
        let duration =
            RECOVERY_TIMEOUT + context.clock_offsets.borrow().compute_max_hold_extension();
        run_check_within(context, "history expires", duration, erase_history(database)).await?;
        let markers = database.list_markers("expired");
        let result = wait_for_erasure(context, cluster, &markers, EXPIRED_LAYER_TIMEOUT).await;
        result.map_err(|violation| format!("a compaction erases: {violation}"))?;
    }
    Ok(())
}

async fn check_cleanup(
    context: &Context,
    cluster: &Cluster,
    workload: &Workload,
    deletes_live_databases: bool,
) -> Result<(), Violation> {
    // After damage, objects are kept for its recovery.
    if context.store.list_damaged_keys().is_empty() {
        run_check(context, "deletions finish", workload.delete_databases(deletes_live_databases))
            .await?;
        let result = wait_for_cleanup(context, cluster, workload).await;
        result.map_err(|violation| format!("nothing leaks: {violation}"))?;
        context.recorder.add_to_count("cleanup verified", 1);
    }
    Ok(())
}

pub(crate) async fn run_check(
    context: &Context,
    name: &str,
    check: impl Future<Output = Result<(), Violation>>,
) -> Result<(), Violation> {
    run_check_within(context, name, RECOVERY_TIMEOUT, check).await
}

async fn run_check_within(
    context: &Context,
    name: &str,
    duration: Duration,
    check: impl Future<Output = Result<(), Violation>>,
) -> Result<(), Violation> {
    context.recorder.record_event("final check", format_args!("{name}"));
    let result = timeout(duration, run_until_damage_report(context, None, check)).await;
    let result = result.unwrap_or_else(|_| Err(format!("timeout after {duration:?}")));
    result.map_err(|violation| format!("{name}: {violation}"))
}

async fn check_each(
    databases: &[Rc<TrackedDatabase>],
    check: impl AsyncFn(&TrackedDatabase) -> Result<(), Violation>,
) -> Result<(), Violation> {
    let checks = databases.iter().map(async |database| {
        run_until_damage_report(&database.context, Some(database.info.id), check(database))
            .await
            .map_err(|violation| format!("{database}: {violation}"))
    });
    try_join_all(checks).await.map(drop)
}

/// Ends the drains, and waits until every server is active.
pub(crate) async fn activate_servers(context: &Context) -> Result<(), Violation> {
    let client = create_client(context);
    loop {
        let mut servers = client.list_servers().await.unwrap_or_default();
        let is_complete = servers.len() == context.scenario.server_count;
        servers.retain(|server| server.state != ServerState::Active);
        if is_complete && servers.is_empty() {
            return Ok(());
        }
        for server in servers {
            context
                .recorder
                .record_event("server inactive", format_args!("{} {:?}", server.id, server.state));
            if matches!(server.state, ServerState::Draining | ServerState::Drained) {
                // The next round retries.
                let _ = client.activate_server(server.id).await;
            }
        }
        sleep(Duration::from_millis(500)).await;
    }
}

/// Checks that no acknowledged creation or deletion has been undone.
async fn check_catalog(context: &Context, workload: &Workload) -> Result<(), Violation> {
    let client = create_client(context);
    let listed = loop {
        match client.list_all_databases(true).await {
            Ok(listed) => break listed,
            Err(error) => ensure!(error.is_retryable(), "P4: list failed: {error}"),
        }
    };
    for database in workload.list_databases() {
        let is_listed = listed.iter().any(|info| info.id == database.info.id);
        let existence = database.get_knowledge().existence;
        // Only reported damage can have left a deletion unfinished.
        ensure!(
            existence == Existence::DeletionRequested
                || is_listed == (existence == Existence::Live),
            "{database} is {existence:?}, but is_listed is {is_listed}"
        );
    }
    Ok(())
}
