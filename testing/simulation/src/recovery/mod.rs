//! `cluster recover` on an intact store, and after a disaster.
//!
//! Afterwards each database must equal a prefix of one history, the report must name every loss that no
//! operator has accepted with an older copy, and a second recovery must change nothing.

mod disaster;

use std::{collections::BTreeSet, rc::Rc, time::Duration};

pub(crate) use disaster::read_stored_manifest;
use disaster::{
    Buckets, StoreCopy, copy_objects, damage_objects, find_lsns_before_lost_segment, find_rollback,
};
use pagestore_bucket::MemoryFaults;
use pagestore_platform::Environment;
use pagestore_recovery::{ClusterRecovery, Finding, Outcome};
use pagestore_types::{ApiError, ErrorCode};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    cluster::{ADMIN_TOKEN, Cluster, Role},
    context::Context,
    erasure::{is_marker_stored, iter_markers},
    faults::inject_faults,
    model::Existence,
    phases::{activate_servers, run_check},
    report::{Violation, ensure},
    workload::{TrackedDatabase, Workload, commit_once, verify_history},
};

/// These stop for a recovery. The log servers keep running.
const STOPPED_ROLES: &[Role] = &[Role::Controller, Role::Server];
const ALL_ROLES: &[Role] = &[Role::Controller, Role::Server, Role::LogServer];
/// Exceeds the delay of a late write, and the time that a log server needs to start.
const SETTLING_DURATION: Duration = Duration::from_secs(15);
const VERIFIED_VERSION_COUNT: usize = 6;

/// A database that must exist after a disaster.
struct Survivor {
    database: Rc<TrackedDatabase>,
    /// It must reach this LSN, unless a finding reports the one that it has.
    expected_lsn: u64,
    /// It must reach this LSN in any case.
    min_lsn: u64,
    /// An older copy can have commits that a later owner has discarded.
    may_be_abandoned: bool,
}

pub(crate) async fn check_recovery_finds_nothing(
    context: &Context,
    cluster: &Cluster,
) -> Result<(), Violation> {
    if !context.store.list_damaged_keys().is_empty() {
        return Ok(());
    }
    // A log server that has lost its disk needs the other nodes to confirm its store.
    start_cluster(context, cluster).await?;
    sleep(SETTLING_DURATION).await;
    cluster.stop_roles(context, STOPPED_ROLES).await;
    let findings = run_recovery(context).await?;
    ensure!(findings.is_empty(), "the recovery of an intact store reports {findings:?}");
    Ok(())
}

/// Runs `clients` under faults until `end_time`, when all nodes stop in the middle of their work.
pub(crate) async fn run_disaster(
    context: &Rc<Context>,
    cluster: &Rc<Cluster>,
    workload: &Workload,
    clients: JoinSet<()>,
    end_time: Instant,
) -> Result<(), Violation> {
    let Context { random, scenario, .. } = &**context;
    let buckets = random.choose_one(&[
        None,
        None,
        Some(Buckets::All),
        Some(Buckets::Main),
        Some(Buckets::Logs),
    ]);
    let run_load = async {
        sleep(scenario.duration * random.generate_in_range(30..100) / 100).await;
        let copy = StoreCopy::capture(context, workload);
        sleep_until(end_time).await;
        drop(clients);
        cluster.stop_roles(context, STOPPED_ROLES).await;
        copy
    };
    let ((), copy) = tokio::join!(biased; inject_faults(context, cluster, end_time), run_load);
    sleep(SETTLING_DURATION).await;
    // Faults can have kept the cluster from being created.
    if copy.knowledge.is_empty() {
        return Ok(());
    }
    context.is_store_replaced.set(true);
    context.ended_token_generations.take();
    if let Some(buckets) = buckets {
        cluster.stop_roles(context, ALL_ROLES).await;
        copy.restore_buckets(context, buckets);
    }
    let mut survivors = list_survivors(context, workload, &copy, buckets);

    // The operator continues without the recovery that the manual requires, and runs it later.
    let is_recovery_late = buckets.is_some() && random.generate_bool(0.5);
    if is_recovery_late {
        start_cluster(context, cluster).await?;
        for survivor in &mut survivors {
            run_check(context, "the older copy continues", survivor.continue_database(None))
                .await?;
        }
    }
    cluster.stop_roles(context, STOPPED_ROLES).await;
    let intact_logs = copy_objects(context, "logs/");
    let (mut damaged_keys, mut rollback) = (BTreeSet::new(), None);
    if let Some(survivor) = random.choose_element(&survivors)
        && (buckets.is_none() || is_recovery_late && random.generate_bool(0.3))
    {
        let id = survivor.database.info.id;
        damaged_keys = damage_objects(context, id, &copy.objects);
        let is_evidence_lost = |&lsn: &u64| {
            let model = survivor.database.get_model();
            let later_commits = model.history.get_commits().iter().filter(|it| it.lsn > lsn);
            let marker = later_commits.flat_map(iter_markers).next();
            marker.is_none_or(|marker| !is_marker_stored(context, cluster, marker))
        };
        rollback =
            find_rollback(context, id, &damaged_keys).filter(is_evidence_lost).map(|lsn| (id, lsn));
    }

    let remaining_lsns =
        find_lsns_before_lost_segment(context, &damaged_keys, &intact_logs).unwrap_or_default();
    let findings = run_recovery(context).await?;
    let is_refusal = |finding: &Finding| finding.outcome == Outcome::NotRecovered;
    ensure!(
        !findings.iter().any(is_refusal) || !damaged_keys.is_empty(),
        "an undamaged copy is not recovered: {findings:?}"
    );
    let read_data =
        || ["databases/", "logs/", "catalog/"].map(|prefix| copy_objects(context, prefix));
    let (data, later_findings) = (read_data(), run_recovery(context).await?);
    // A log that keeps the commits of a refused database is salvaged in every run.
    ensure!(
        findings.iter().any(is_refusal) || later_findings.is_empty() && data == read_data(),
        "a second recovery changes the store, and reports {later_findings:?}"
    );

    start_cluster(context, cluster).await?;
    for survivor in &mut survivors {
        let id = Some(survivor.database.info.id);
        if findings.iter().any(|finding| is_refusal(finding) && finding.database_id == id) {
            continue;
        }
        if let Some(&lsn) = remaining_lsns.get(&survivor.database.info.id) {
            survivor.expected_lsn = survivor.expected_lsn.min(lsn.max(survivor.min_lsn));
        }
        if let Some((_, lsn)) = rollback.filter(|&(damaged_id, _)| Some(damaged_id) == id) {
            survivor.expected_lsn = survivor.expected_lsn.min(lsn);
        }
        if damaged_keys.iter().any(|key| key.starts_with("databases/")) {
            survivor.min_lsn = 0;
        }
        run_check(
            context,
            "the recovered database continues",
            survivor.continue_database(Some(&findings)),
        )
        .await?;
        context.recorder.add_to_count("database recovered", 1);
    }
    Ok(())
}

fn list_survivors(
    context: &Context,
    workload: &Workload,
    copy: &StoreCopy,
    buckets: Option<Buckets>,
) -> Vec<Survivor> {
    let create_survivor = |database: Rc<TrackedDatabase>| {
        let knowledge = match buckets {
            Some(Buckets::All | Buckets::Main) => *copy.knowledge.get(&database.info.id)?,
            Some(Buckets::Logs) | None => database.get_knowledge(),
        };
        let min_lsn = read_stored_manifest(context, database.info.id)?.flushed.lsn.0;
        let has_all_commits = buckets.is_none()
            || buckets == Some(Buckets::All) && context.scenario.log_server_count == 0;
        let expected_lsn = if has_all_commits { knowledge.durable_lsn } else { min_lsn };
        let survivor =
            Survivor { database, expected_lsn, min_lsn, may_be_abandoned: buckets.is_some() };
        (knowledge.existence == Existence::Live).then_some(survivor)
    };
    workload.list_databases().into_iter().filter_map(create_survivor).collect()
}

async fn start_cluster(context: &Context, cluster: &Cluster) -> Result<(), Violation> {
    cluster.stop_roles(context, &[]).await;
    run_check(context, "servers rejoin", activate_servers(context)).await
}

async fn run_recovery(context: &Context) -> Result<Vec<Finding>, Violation> {
    let latency = context.scenario.store_faults.latency.clone();
    context.store.set_faults(MemoryFaults { latency, ..MemoryFaults::default() });
    sleep(SETTLING_DURATION).await;
    let environment = Environment::simulated(&context.network, "recovery");
    let recovery = ClusterRecovery::new(
        context.store.connect_as("recovery"),
        environment,
        ADMIN_TOKEN.into(),
        false,
    )
    .with_store_acceptance(context.is_store_replaced.get());
    let result = async {
        let findings = Box::pin(recovery.recover_cluster(None)).await?;
        recovery.remove_stored_findings().await.map(|()| findings)
    };
    let findings = result.await.map_err(|error| format!("the recovery failed: {error}"))?;
    for finding in &findings {
        let kind = match finding.outcome {
            Outcome::Repaired => "finding: repaired",
            Outcome::PossibleLoss => "finding: possible loss",
            Outcome::NotRecovered => "finding: not recovered",
        };
        context.recorder.record_event(kind, format_args!("{finding:?}"));
    }
    Ok(findings)
}

impl Survivor {
    /// Checks the last version and the history, and adds commits. Without the `findings` of a recovery,
    /// the database may be refused as corrupt.
    async fn continue_database(&mut self, findings: Option<&[Finding]>) -> Result<(), Violation> {
        let database = &*self.database;
        let (lsn, pages) = loop {
            match read_last_version(database).await {
                Ok(version) => break version,
                Err(error) if error.code == ErrorCode::DataCorrupt && findings.is_none() => {
                    return Ok(());
                }
                Err(error) => ensure!(error.is_retryable(), "{database}: {error}; {findings:?}"),
            }
        };
        let findings = findings
            .unwrap_or_default()
            .iter()
            .filter(|it| it.database_id == Some(database.info.id));
        // A rebuilt manifest can lack the early history.
        let parse_oldest_lsn = |finding: &Finding| {
            finding.detail.split_once("rebuilt with LSNs ")?.1.split(' ').next()?.parse().ok()
        };
        let oldest_lsn = findings.clone().find_map(parse_oldest_lsn).unwrap_or(0);
        let reported_lsns = Vec::from_iter(findings.filter_map(|it| Some(it.recovered_lsn?.0)));
        let (expected_lsn, min_lsn) = (self.expected_lsn, self.min_lsn);
        ensure!(
            reported_lsns.iter().all(|&reported_lsn| reported_lsn == lsn)
                && lsn >= if reported_lsns.is_empty() { expected_lsn } else { min_lsn },
            "P1: {database} is at LSN {lsn}; expected {expected_lsn}, at least {min_lsn}, reported {reported_lsns:?}"
        );
        let result =
            database.get_model().restart_at(oldest_lsn..=lsn, &pages, self.may_be_abandoned);
        result.map_err(|violation| format!("{database}: {violation}"))?;
        verify_history(database, VERIFIED_VERSION_COUNT).await?;
        for _ in 0..database.context.random.generate_in_range(1..=4) {
            commit_once(database).await?;
        }
        self.expected_lsn = database.get_knowledge().durable_lsn;
        self.may_be_abandoned = false;
        Ok(())
    }
}

async fn read_last_version(database: &TrackedDatabase) -> Result<(u64, Vec<Vec<u8>>), ApiError> {
    let handle = database.open_handle();
    let status = handle.get_status().await?;
    let mut pages = Vec::new();
    for page in 0..status.page_count {
        pages.push(handle.read_page(page, status.durable_lsn).await?.to_vec());
    }
    Ok((status.durable_lsn.0, pages))
}
