//! Attaches and recoveries without the current manifest, while a log still has the commits that a release has refused.

use futures::future::join_all;
use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_client::Database;
use pagestore_manifest::Ownership;
use pagestore_types::{Commit, Lsn, Operation, RecordBatchBuilder, WriterEpoch, WriterToken};
use tokio::time::{Duration, sleep, timeout};

use super::{Snapshot, copy_objects, mixed_cluster::read_version, snapshot::Objects};
use crate::{branches::add_value, harness::*};

/// Sends a commit for each of `lsns`, none of which may be acknowledged.
async fn send_stalled_commits(database: &Database, epoch: WriterEpoch, lsns: &[u64]) {
    let send_commit = |&lsn: &u64| {
        let mut records = RecordBatchBuilder::default();
        records.push(0, Operation::Add { offset: 0, value: 100 });
        let (previous_lsn, lsn) = (Lsn(lsn - 1), Lsn(lsn));
        let commit = Commit { previous_lsn, lsn, page_count: 1, batches: records.finish() };
        database.commit(epoch, commit)
    };
    timeout(Duration::from_millis(100), join_all(lsns.iter().map(send_commit))).await.unwrap_err();
}

fn copy_log_objects(cluster: &Cluster) -> Objects {
    let mut objects = copy_objects(&cluster.store);
    objects.retain(|key, _| key.starts_with("logs/"));
    objects
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_a_release_has_refused_does_not_return() {
    for later_commit_count in [0, 1] {
        let mut cluster = Cluster::start(1).await;
        let Counter { id, database, .. } = cluster.create_counter("orders", 0).await;
        let epoch = database.open_epoch(WriterToken(2)).await.unwrap().epoch;
        let older_objects = copy_objects(&cluster.store);
        let filter = RequestFilter::new(RequestKind::Put, ".copy");
        let stall = cluster.store.intercept_requests(filter, Interception::StallResponse);
        send_stalled_commits(&database, epoch, &[2, 3]).await;
        database.detach().await.unwrap();
        assert!(matches!(
            cluster.get_manifest(id).await.owner.ownership,
            Ownership::Released { .. }
        ));
        sleep(Duration::from_millis(100)).await;
        // The log stays like this if its owner crashes before its next checkpoint.
        let log_objects = copy_log_objects(&cluster);
        stall.release();
        for is_manifest_lost in [false, true] {
            let mut snapshot =
                Snapshot { objects: older_objects.clone(), start_count: 1, ..Snapshot::default() };
            snapshot.objects.retain(|key, _| !(is_manifest_lost && key.ends_with("/manifest")));
            snapshot.objects.extend(log_objects.clone());
            let findings = snapshot.accept_and_recover(false).await;
            assert!(findings.iter().all(|it| it.recovered_lsn == Some(Lsn(1))), "{findings:?}");
            assert_eq!(snapshot.read_version(id).await, Ok(1));
        }

        cluster.terminate_server(0).await;
        cluster.start_server(0);
        assert_eq!(database.open_writer().await.unwrap().get_durable_lsn(), Lsn(1));
        for _ in 0..later_commit_count {
            add_value(&database, [0], 1, 1).await;
        }
        cluster.crash_controller(CONTROLLER);
        cluster.terminate_server(0).await;

        let mut snapshot = Snapshot::default();
        snapshot.capture_state(&cluster);
        snapshot.objects.extend(log_objects);
        snapshot.objects.retain(|key, _| !key.ends_with("manifest"));
        snapshot.run_recovery(false).await.unwrap();
        assert_eq!(snapshot.read_version(id).await, Ok(1 + later_commit_count));
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_start_on_an_older_copy_do_not_replay_a_refused_commit() {
    for is_flushed in [false, true] {
        let cluster = Cluster::start(2).await;
        let Counter { id, database, .. } = cluster.create_counter("orders", 0).await;
        let epoch = database.open_epoch(WriterToken(2)).await.unwrap().epoch;
        if is_flushed {
            database.flush().await.unwrap();
        }
        let mut objects = copy_objects(&cluster.store);
        let filter = RequestFilter::new(RequestKind::Put, ".copy");
        let _stall = cluster.store.intercept_requests(filter, Interception::StallResponse);
        send_stalled_commits(&database, epoch, &[2, 3]).await;
        database.detach().await.unwrap();
        sleep(Duration::from_millis(100)).await;
        objects.extend(copy_log_objects(&cluster));

        // Server 0 attaches its own database, and server 1 claims it in a failover.
        for (index, crashes_after_claim) in [(0, false), (1, false), (1, true)] {
            let mut snapshot =
                Snapshot { objects: objects.clone(), start_count: 1, ..Snapshot::default() };
            let mut cluster = snapshot.create_cluster();
            cluster.start_controller(CONTROLLER).await;
            if crashes_after_claim {
                let filter = RequestFilter::new(RequestKind::Put, "/header");
                cluster.start_server(index);
                sleep(Duration::from_millis(200)).await;
                let _stall = cluster.store.intercept_requests(filter, Interception::Stall);
                wait_until(async || {
                    !cluster.get_manifest(id).await.owner.inherited_logs.is_empty()
                })
                .await;
                cluster.kill_server(index).await;
            }
            for _ in 0..2 {
                cluster.start_server(index);
                sleep(Duration::from_secs(5)).await;
                let case = (is_flushed, index, crashes_after_claim);
                assert_eq!(read_version(&cluster, id).await, Ok(1), "{case:?}");
                cluster.kill_server(index).await;
            }
        }
    }
}

/// Returns a cluster whose server 0 has refused LSN 2 of a database, and whose log can store nothing more.
/// Also returns the objects from before that commit.
async fn refuse_commit_with_stalled_log() -> (Cluster, Database, Objects, impl Sized) {
    let cluster = Cluster::start(2).await;
    let database = cluster.create_counter("orders", 0).await.database;
    let epoch = database.open_epoch(WriterToken(2)).await.unwrap().epoch;
    let older_objects = copy_objects(&cluster.store);
    let filter =
        RequestFilter::new(RequestKind::Put, ".copy").with_client(cluster.get_store_client(0));
    let commit_stall = cluster.store.intercept_requests(filter, Interception::Stall);
    send_stalled_commits(&database, epoch, &[2]).await;
    let filter =
        RequestFilter::new(RequestKind::Put, "logs/").with_client(cluster.get_store_client(0));
    let log_stall = cluster.store.intercept_requests(filter, Interception::Stall);
    cluster.client.move_database(database.get_id(), get_server_id(1)).await.unwrap();
    assert_eq!(database.open_writer().await.unwrap().get_durable_lsn(), Lsn(1));
    (cluster, database, older_objects, (commit_stall, log_stall))
}

#[tokio::test(start_paused = true)]
async fn a_refused_commit_does_not_return_if_its_server_has_not_logged_the_refusal() {
    let (mut cluster, database, mut older_objects, _stalls) =
        refuse_commit_with_stalled_log().await;
    cluster.crash_controller(CONTROLLER);
    cluster.kill_server(0).await;
    cluster.terminate_server(1).await;
    let mut without_manifests = Snapshot::default();
    without_manifests.capture_state(&cluster);
    without_manifests.objects.retain(|key, _| !key.ends_with("manifest"));
    older_objects.retain(|key, _| !key.starts_with("logs/"));
    older_objects.extend(copy_log_objects(&cluster));
    let older_copy = Snapshot { objects: older_objects, start_count: 1, ..Snapshot::default() };

    for (name, mut snapshot, is_recovered) in [
        ("no manifest", without_manifests, true),
        ("recovered copy", older_copy.clone(), true),
        ("copy", older_copy, false),
    ] {
        if is_recovered {
            let findings = snapshot.accept_and_recover(false).await;
            let mut lsns = Vec::from_iter(findings.iter().filter_map(|it| it.recovered_lsn));
            lsns.dedup();
            assert_eq!(lsns, [Lsn(1)], "{name}: {findings:?}");
            assert_eq!(snapshot.run_recovery(false).await.unwrap(), [], "{name}");
        }
        let mut cluster = snapshot.create_cluster();
        snapshot.start_nodes(&mut cluster).await.unwrap();
        let status =
            cluster.client.open_database(database.get_id()).await.unwrap().get_status().await;
        assert_eq!(status.unwrap().durable_lsn, Lsn(1), "{name} has the refused commit");
    }
}

#[tokio::test(start_paused = true)]
async fn the_record_of_a_refusal_is_trimmed_with_its_log() {
    let (mut cluster, database, _, stalls) = refuse_commit_with_stalled_log().await;
    let count_records = |cluster: &Cluster| {
        cluster.store.list_keys("logs/").iter().filter(|key| key.contains("refusal")).count()
    };
    assert_eq!(count_records(&cluster), 1);
    cluster.kill_server(0).await;
    drop(stalls);
    sleep(Duration::from_secs(20)).await;
    assert_eq!(count_records(&cluster), 0);
    assert_eq!(cluster.get_manifest(database.get_id()).await.handover.refusal, None);
}
