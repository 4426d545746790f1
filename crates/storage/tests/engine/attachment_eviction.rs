//! Attachments stay within their memory, and an evicted database behaves like an attached one.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestKind};
use pagestore_manifest::Ownership;
use pagestore_platform::FailpointAction;
use pagestore_storage::{AttachMode, StorageConfig};
use pagestore_types::{DatabaseLimits, ErrorCode, Lsn, StreamState};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    erasure::{SECRET, create_partitioned_config, has_secret, write_data},
    support::*,
};

const ATTACHMENT_BYTES: u64 = 12 << 10;
const RETENTION_S: u64 = 600;
/// Two minutes, twice the retention and three erasure periods.
const ERASURE_DEADLINE: Duration = Duration::from_secs(120 + RETENTION_S * 7 / 2);
const DAY: Duration = Duration::from_secs(24 * 3600);

/// With an `attachment_count` of 1, every idle attachment is evicted.
fn create_config(attachment_count: u64) -> StorageConfig {
    let max_attachment_bytes = attachment_count * ATTACHMENT_BYTES;
    StorageConfig { max_attachment_bytes, ..create_partitioned_config(1) }
}

async fn wait_for_eviction(cluster: &Cluster, server: &Server, database: &Database) {
    sleep(Duration::from_secs(10)).await;
    assert!(server.engine.get_attachment(database.id).is_none());
    let successor = Some(server.address.clone());
    assert_eq!(
        cluster.read_manifest(database).await.owner.ownership,
        Ownership::Released { successor }
    );
}

async fn overwrite_secret(database: &mut Database) {
    database.attachment.retention.set_retention(Some(RETENTION_S)).await.unwrap();
    write_data(database, [1], SECRET).await;
    write_data(database, [1], &[0; SECRET.len()]).await;
}

async fn expect_no_attach(server: &Server) {
    let attach_count = server.engine.get_statistics().attaches;
    sleep(ERASURE_DEADLINE).await;
    assert_eq!(server.engine.get_statistics().attaches, attach_count);
}

#[tokio::test(start_paused = true)]
async fn the_least_recently_used_are_evicted_and_keep_their_commits_and_writers() {
    let (cluster, a, _, mut busy) = start_cluster(create_config(8)).await;
    let mut databases = Vec::new();
    for _ in 0..30 {
        let mut database = expect_prompt(cluster.create_database(&a)).await;
        database.commit_additions(4).await;
        databases.push(database);
        // This fails if `busy` has been evicted.
        busy.commit_additions(4).await;
        assert!(a.engine.get_statistics().attachment_count <= 8);
        sleep(Duration::from_millis(500)).await;
    }
    assert!(databases[25..].iter().all(|database| database.attachment.is_active()));
    for database in &mut databases {
        database.attach(&a).await;
        database.commit_additions(4).await;
        database.verify(&[0, 3]).await;
        assert!(a.engine.get_statistics().attachment_count <= 8);
    }
}

#[tokio::test(start_paused = true)]
async fn below_the_limit_an_idle_attachment_stays_and_is_seldom_checked() {
    let (_cluster, a, _, mut database) = start_cluster(create_config(2)).await;
    database.create_deltas(1).await;
    wait_for_background_work().await;
    let check_count = a.engine.get_statistics().attachment_checks;
    sleep(Duration::from_secs(600)).await;
    assert!(a.engine.get_statistics().attachment_checks <= check_count + 10);
    assert!(a.engine.sample_loads(0).await.databases.is_empty());
    let loads = a.engine.sample_loads(1).await;
    assert_eq!(loads.databases, [(database.id, database.attachment.get_load())]);
    assert_eq!(loads.stored_bytes, database.attachment.get_load().stored_bytes);

    let limits = DatabaseLimits { max_reads_per_s: Some(7), ..DatabaseLimits::default() };
    a.engine.set_default_limits(limits);
    sleep(Duration::from_millis(1100)).await;
    assert_eq!(database.attachment.limits.get_limits(), limits);

    database.start_read(0, 1).await.unwrap().unwrap();
    let (_, load) = a.engine.sample_loads(0).await.databases[0];
    assert_eq!((load.read_count, load.ingested_bytes), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn a_request_during_an_eviction_waits_and_is_not_refused() {
    let (_cluster, a, _, mut database) = start_cluster(create_config(1)).await;
    database.commit_additions(4).await;
    let pause = a.pause_at("shutdown.before_release", &database);
    sleep(Duration::from_secs(10)).await;
    assert!(!database.attachment.is_active());
    let resume = async {
        sleep(Duration::from_secs(2)).await;
        drop(pause);
    };
    tokio::join!(database.attach(&a), resume);
    database.verify(&[0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_failed_eviction_loses_nothing_and_is_repeated() {
    let (mut cluster, a, _, mut database) = start_cluster(create_config(1)).await;
    database.commit_additions(4).await;
    let failure = a.arm("shutdown.before_release", &database, FailpointAction::Fail);
    sleep(Duration::from_secs(10)).await;
    assert!(!database.attachment.is_active());
    drop(failure);
    sleep(Duration::from_secs(600)).await;
    assert!(a.engine.get_statistics().evicted_attachments > 1);
    let layer_count = cluster.read_manifest(&database).await.layers.inline.len();
    assert_eq!((layer_count, cluster.list_layer_keys(&database).len()), (1, 1));
    cluster.verify_after_crash(&a, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn an_attach_displaces_a_waiting_request_but_no_streamed_commit() {
    let (cluster, a, _, first) = start_cluster(create_config(1)).await;
    let view = first.attachment.view.clone();
    let wait = tokio::spawn(async move { view.wait_for_lsn(&[], Lsn(1), None, DAY).await });
    wait_for_background_work().await;
    assert!(first.attachment.is_active());
    let second = expect_prompt(cluster.create_database(&a)).await;
    assert_retryable(wait.await.unwrap());

    let stream = second.send_stream(&create_additions(1, 4, 0..4)).await;
    let attach = a.engine.attach(first.id, AttachMode::OnDemand);
    assert!(timeout(Duration::from_secs(50), attach).await.is_err());
    let outcome = second.start_stream_commit(stream).await.unwrap();
    assert_eq!(outcome, Ok(StreamState::Committed { durable_lsn: Lsn(1) }));
    expect_timely(a.engine.attach(first.id, AttachMode::OnDemand)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_evicted_database_moves_fails_over_and_is_deleted_with_its_revocation() {
    let (cluster, a, b, mut database) = start_cluster(create_config(1)).await;
    overwrite_secret(&mut database).await;
    database.attachment.revocations.raise_token_generation(3).await.unwrap();
    wait_for_eviction(&cluster, &a, &database).await;
    database.move_between(&a, &b).await;
    wait_for_eviction(&cluster, &b, &database).await;
    expect_no_attach(&a).await;
    cluster.fail_over(&mut database, &b, &a).await;
    database.verify(&[1]).await;
    assert!(database.attachment.revocations.acquire_token_permit(2).is_err());
    wait_for_eviction(&cluster, &a, &database).await;
    a.engine.delete(database.id).await.unwrap();
    let error = a.engine.attach(database.id, AttachMode::OnDemand).await.err().unwrap();
    assert_eq!(error.code, ErrorCode::DatabaseNotFound);
    expect_no_attach(&a).await;
    cluster.expect_no_operations(&a, &database, || ()).await;
}

#[tokio::test(start_paused = true)]
async fn an_evicted_database_keeps_its_hold_and_then_erases_its_history_on_time() {
    let (cluster, a, _, mut database) = start_cluster(create_config(1)).await;
    overwrite_secret(&mut database).await;
    let hold_duration = ERASURE_DEADLINE + Duration::from_secs(30);
    database.attachment.retention.hold_version(1, Lsn(1), hold_duration, None).await.unwrap();
    sleep(ERASURE_DEADLINE).await;
    assert!(!database.attachment.is_active());
    assert_eq!(cluster.read_manifest(&database).await.oldest_lsn, Lsn(1));
    assert!(has_secret(&cluster, &database));
    sleep(ERASURE_DEADLINE).await;
    assert!(!has_secret(&cluster, &database));
    expect_no_attach(&a).await;
    database.attach(&a).await;
    database.verify(&[1]).await;
}

#[tokio::test(start_paused = true)]
async fn an_evicted_parent_and_branch_erase_the_history_that_they_share() {
    let (cluster, _a, b, mut parent) = start_cluster(create_config(1)).await;
    overwrite_secret(&mut parent).await;
    let mut branch = parent.create_branch(2, &b).await.unwrap();
    branch.attachment.retention.set_retention(Some(RETENTION_S)).await.unwrap();
    sleep(ERASURE_DEADLINE).await;
    assert!(!parent.attachment.is_active() && !branch.attachment.is_active());
    assert!(!has_secret(&cluster, &parent) && !has_secret(&cluster, &branch));
    branch.attach(&b).await;
    branch.verify(&[1]).await;
}

#[tokio::test(start_paused = true)]
async fn an_evicted_parent_deletes_its_unshared_layers_as_soon_as_any_other_database() {
    let config = create_config(1);
    let sweep_delay = config.orphan_sweep_delay;
    let (cluster, a, b, mut parent) = start_cluster(config).await;
    // The branch inherits nothing. The search after its creation delays the next one.
    parent.create_branch(0, &b).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    for _ in 0..cluster.config.compaction.merge_run_count {
        write_data(&mut parent, [1], SECRET).await;
        parent.attachment.flusher.flush().await.unwrap();
    }
    wait_for_eviction(&cluster, &a, &parent).await;
    let listed_count = cluster.read_manifest(&parent).await.layers.inline.len();
    assert!(cluster.list_layer_keys(&parent).len() > listed_count);
    sleep(2 * sweep_delay).await;
    assert_eq!(cluster.list_layer_keys(&parent).len(), listed_count);
}

#[tokio::test(start_paused = true)]
async fn the_orphan_sweeps_after_a_failover_continue_across_evictions_and_end() {
    let (cluster, a, b, mut database) = start_cluster(create_config(1)).await;
    database.commit_additions(4).await;
    let _pause = a.pause_at("flush.before_manifest", &database);
    database.start_flush();
    sleep(Duration::from_secs(1)).await;
    cluster.store.set_disconnected(&a.client_name, true);
    cluster.fail_over(&mut database, &a, &b).await;
    wait_for_eviction(&cluster, &b, &database).await;
    assert_eq!(cluster.list_layer_keys(&database).len(), 2);
    wait_for_background_work().await;
    assert_eq!(cluster.list_layer_keys(&database).len(), 1);
    sleep(Duration::from_secs(2 * 3600)).await;
    expect_no_attach(&b).await;
}

#[tokio::test(start_paused = true)]
async fn deferred_maintenance_waits_for_the_maintenance_of_another_database() {
    let (cluster, a, _, mut first) = start_cluster(create_config(1)).await;
    overwrite_secret(&mut first).await;
    let mut second = cluster.create_database(&a).await;
    second.commit_additions(4).await;
    let pause = a.pause_at("flush.before_manifest", &second);
    let flush = second.start_flush();
    sleep(ERASURE_DEADLINE).await;
    drop(pause);
    flush.await.unwrap().unwrap();
    wait_for_background_work().await;
    assert!(!has_secret(&cluster, &first));
}

#[tokio::test(start_paused = true)]
async fn a_database_stays_attached_until_it_has_met_its_average_read_rate() {
    let (cluster, a, _, mut database) = start_cluster(create_config(1)).await;
    a.engine.set_default_limits(DatabaseLimits { max_reads_per_s: Some(1), ..Default::default() });
    sleep(Duration::from_secs(2)).await;
    pagestore_storage::Replica::Owner(database.attachment.clone()).charge_reads(100).unwrap();
    sleep(Duration::from_secs(50)).await;
    database.attach(&a).await;
    let outcome = pagestore_storage::Replica::Owner(database.attachment.clone()).charge_reads(1);
    assert_eq!(outcome.map_err(|error| error.code), Err(ErrorCode::Throttled));
    sleep(Duration::from_secs(50)).await;
    wait_for_eviction(&cluster, &a, &database).await;
}

#[tokio::test(start_paused = true)]
async fn an_attach_charges_the_layers_before_the_first_check() {
    const LAYER_COUNT: u64 = 10;
    let (_cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(LAYER_COUNT as usize).await;
    database.move_between(&a, &b).await;
    assert_eq!(b.engine.get_statistics().attachment_checks, 0);
    let reports = b.engine.get_scheduler().list_reports();
    let report = reports.iter().find(|report| report.name == "attachment_bytes").unwrap();
    let charged_bytes: u64 = report.usage_by_class.iter().map(|(_, usage)| usage).sum();
    assert!(charged_bytes >= ATTACHMENT_BYTES + (LAYER_COUNT << 10), "{charged_bytes}");
}

#[tokio::test(start_paused = true)]
async fn the_attaches_of_moves_get_memory_before_those_of_later_requests() {
    let (cluster, a, _, _) = start_cluster(create_config(1)).await;
    let mut ids = Vec::new();
    for _ in 0..8 {
        ids.push(cluster.create_database(&a).await.id);
    }
    cluster.create_database(&a).await;
    let mut attaches = JoinSet::new();
    for (index, &id) in ids.iter().enumerate() {
        let engine = a.engine.clone();
        let mode = if index < 4 { AttachMode::Ordered } else { AttachMode::OnDemand };
        attaches.spawn(async move { engine.attach(id, mode).await.unwrap().get_id() });
        sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(attaches.join_all().await, ids);
}

#[tokio::test(start_paused = true)]
async fn a_request_for_a_moved_or_deleted_database_waits_for_no_memory() {
    let (cluster, a, b, streaming) = start_cluster(create_config(1)).await;
    streaming.send_stream(&create_additions(1, 4, 0..4)).await;
    let id = cluster.create_database(&b).await.id;
    let error = expect_prompt(a.engine.attach(id, AttachMode::OnDemand)).await.err().unwrap();
    assert_eq!(error.owner.as_deref(), Some(&b.address));
    b.engine.delete(id).await.unwrap();
    let error = expect_prompt(a.engine.attach(id, AttachMode::ForRead)).await.err().unwrap();
    assert_eq!(error.code, ErrorCode::DatabaseNotFound);
}

#[tokio::test(start_paused = true)]
async fn each_of_many_more_requested_databases_than_fit_is_attached_within_30_seconds() {
    let (cluster, a, _, _) = start_cluster(create_config(2)).await;
    let mut ids = Vec::new();
    for _ in 0..100 {
        ids.push(cluster.create_database(&a).await.id);
    }
    let attaches = ids.into_iter().map(|id| a.engine.attach(id, AttachMode::OnDemand));
    let result = timeout(Duration::from_secs(30), futures::future::try_join_all(attaches)).await;
    assert!(result.expect("an attach outlasts the timeout of a client").is_ok());
}

#[tokio::test(start_paused = true)]
async fn busy_databases_are_evicted_when_their_layers_outgrow_the_memory() {
    const DATABASE_COUNT: u64 = 32;
    let max_attachment_bytes = (DATABASE_COUNT + 8) * ATTACHMENT_BYTES;
    let (cluster, a, ..) =
        start_cluster(StorageConfig { max_attachment_bytes, ..create_manual_config() }).await;
    let mut databases = Vec::new();
    for _ in 0..DATABASE_COUNT {
        databases.push(cluster.create_database(&a).await);
    }
    for _ in 0..20 {
        for database in databases.iter_mut().filter(|it| it.attachment.is_active()) {
            database.create_deltas(1).await;
        }
        sleep(Duration::from_secs(1)).await;
    }
    let reports = a.engine.get_scheduler().list_reports();
    let report = reports.iter().find(|report| report.name == "attachment_bytes").unwrap();
    let charged_bytes: u64 = report.usage_by_class.iter().map(|(_, usage)| usage).sum();
    assert!(charged_bytes <= max_attachment_bytes / 2 * 3, "{charged_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn nothing_is_evicted_in_an_outage_that_no_write_has_revealed() {
    let idle_config =
        StorageConfig { database_idle_timeout: Some(Duration::from_secs(5)), ..create_config(16) };
    for config in [idle_config, create_config(1)] {
        let (cluster, a, _, database) = start_cluster(config).await;
        sleep(Duration::from_secs(2)).await;
        cluster.store.set_outage(true);
        wait_for_background_work().await;
        assert!(database.attachment.is_active());
        cluster.store.set_outage(false);
        wait_for_eviction(&cluster, &a, &database).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_evicted_while_the_store_refuses_one_kind_of_request_that_an_attach_needs() {
    let idle_config =
        StorageConfig { database_idle_timeout: Some(Duration::from_secs(5)), ..create_config(16) };
    let faults = [RequestKind::Put, RequestKind::Get, RequestKind::List].map(|kind| {
        [Interception::Fail, Interception::Stall, Interception::Reject].map(|it| (kind, it))
    });
    for config in [idle_config, create_config(1)] {
        for &(kind, interception) in faults.as_flattened() {
            let (cluster, a, _, database) = start_cluster(config.clone()).await;
            sleep(Duration::from_secs(2)).await;
            let outage = cluster.intercept(&a, kind, "databases/", interception);
            wait_for_background_work().await;
            assert!(database.attachment.is_active(), "evicted under {interception:?} of {kind:?}");
            drop(outage);
            wait_for_eviction(&cluster, &a, &database).await;
            assert_eq!(cluster.store.list_keys("databases/probes/"), [""; 0]);
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the database is unavailable in the outage")]
async fn a_database_stays_available_in_an_outage_that_begins_during_its_release() {
    let (cluster, a, _, database) = start_cluster(create_config(1)).await;
    sleep(Duration::from_secs(2)).await;
    let stall = cluster.intercept(&a, RequestKind::Put, "/manifest", Interception::Stall);
    let wait_for_release = async {
        while database.attachment.is_active() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(600), wait_for_release).await.unwrap();
    cluster.store.set_outage(true);
    drop(stall);
    let attach = a.engine.attach(database.id, AttachMode::OnDemand);
    let result = timeout(Duration::from_secs(30), attach).await;
    assert!(matches!(result, Ok(Ok(_))), "the database is unavailable in the outage");
}

#[tokio::test(start_paused = true)]
async fn deletes_that_fail_or_stall_delay_no_attach() {
    for interception in [Interception::Fail, Interception::Stall] {
        let (cluster, a, _, _database) = start_cluster(create_config(16)).await;
        let mut ids = Vec::new();
        for _ in 0..64 {
            ids.push(cluster.create_database(&a).await.id);
        }
        wait_for_background_work().await;
        let _fault = cluster.intercept(&a, RequestKind::Delete, "databases/", interception);
        let attaches = ids.into_iter().map(|id| a.engine.attach(id, AttachMode::OnDemand));
        let result = timeout(Duration::from_secs(30), futures::future::join_all(attaches)).await;
        assert!(result.is_ok(), "the attaches take 30 s under {interception:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_attaches_of_databases_with_many_layers_stay_within_the_memory() {
    const DATABASE_COUNT: u64 = 48;
    let (mut cluster, a, ..) = start_cluster(create_manual_config()).await;
    let mut database_ids = Vec::new();
    for _ in 0..DATABASE_COUNT {
        let mut database = cluster.create_database(&a).await;
        database.create_deltas(24).await;
        database_ids.push(database.id);
    }
    // Without their layers, all would fit.
    let max_attachment_bytes = DATABASE_COUNT * ATTACHMENT_BYTES;
    cluster.config.max_attachment_bytes = max_attachment_bytes;
    let server = cluster.crash_and_restart(&a, false).await;
    let mut attaches = JoinSet::new();
    for id in database_ids {
        let engine = server.engine.clone();
        attaches.spawn(async move {
            let attachment = engine.attach(id, AttachMode::OnDemand).await.unwrap();
            let reports = engine.get_scheduler().list_reports();
            let report = reports.iter().find(|report| report.name == "attachment_bytes").unwrap();
            assert_eq!(attachment.view.get_durable_lsn(), Lsn(24));
            report.usage_by_class.iter().map(|(_, usage)| usage).sum::<u64>()
        });
    }
    let peak_bytes = expect_timely(attaches.join_all()).await.into_iter().max().unwrap();
    assert!(peak_bytes <= max_attachment_bytes / 4 * 5, "{peak_bytes} of {max_attachment_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_database_that_a_request_has_just_attached_is_not_the_first_victim() {
    let config =
        StorageConfig { min_attachment_age: Duration::from_millis(50), ..create_config(16) };
    let (cluster, a, _, first) = start_cluster(config).await;
    let mut databases = vec![first];
    for _ in 1..14 {
        databases.push(cluster.create_database(&a).await);
    }
    // The checks record those requests. The following attaches precede the next check.
    sleep(Duration::from_millis(1100)).await;
    for database in &mut databases {
        database.attach(&a).await;
    }
    let new_databases = [cluster.create_database(&a).await, cluster.create_database(&a).await];
    sleep(Duration::from_millis(200)).await;
    expect_prompt(cluster.create_database(&a)).await;
    assert!(databases.iter().any(|database| !database.attachment.is_active()));
    assert!(new_databases.iter().all(|database| database.attachment.is_active()));
}

#[tokio::test(start_paused = true)]
async fn attaches_of_a_full_server_do_not_outrun_the_downloads_for_their_reads() {
    let (cluster, a, _, mut database) = start_cluster(create_config(1)).await;
    database.commit_additions(4).await;
    let other = cluster.create_database(&a).await;
    wait_for_eviction(&cluster, &a, &other).await;
    let _download = cluster.intercept(&a, RequestKind::Get, ".delta", Interception::Stall);
    let start_attach = |id| {
        let engine = a.engine.clone();
        tokio::spawn(async move { engine.attach(id, AttachMode::ForRead).await.map(drop) })
    };
    let [attach, _] = [database.id, other.id].map(start_attach);
    sleep(Duration::from_secs(1)).await;
    assert!(!attach.is_finished(), "the attach has not waited for its download");
    // A stalled download does not keep the database from its commits.
    timeout(Duration::from_secs(2), attach).await.unwrap().unwrap().unwrap();
}

/// A known issue: the wait is the length of the queue divided by the rate of attaches. The latency of the
/// store lowers that rate here, as saturated CPUs do on a real server.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "an attach outlasts the timeout of a client")]
async fn a_slow_server_attaches_each_of_many_more_databases_than_fit_within_30_seconds() {
    let (cluster, a, _, _) = start_cluster(create_config(2)).await;
    let mut ids = Vec::new();
    for _ in 0..100 {
        ids.push(cluster.create_database(&a).await.id);
    }
    cluster
        .store
        .set_faults(pagestore_bucket::MemoryFaults::with_latency(Duration::from_millis(200)));
    let attaches = ids.into_iter().map(|id| a.engine.attach(id, AttachMode::OnDemand));
    let result = timeout(Duration::from_secs(30), futures::future::try_join_all(attaches)).await;
    assert!(result.expect("an attach outlasts the timeout of a client").is_ok());
}
