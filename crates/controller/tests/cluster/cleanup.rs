//! Storage that must be reclaimed although no client or server acts.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_commit_log::{CommitLog, LogConfig};
use pagestore_manifest::{get_layer_prefix, get_manifest_key};
use pagestore_platform::Environment;
use pagestore_protocol::control::{CreateOptions, DatabaseUpdate, ServerRequest, ServerState};
use pagestore_types::{Commit, Lsn, WriterToken};
use tokio::time::sleep;

use pagestore_manifest::get_copy_key;
use pagestore_protocol::control::{ControllerRequest, DeletionMode, DeletionResult};
use pagestore_types::DatabaseId;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn history_expires_after_a_restart_of_the_cluster_without_any_request() {
    let mut cluster = Cluster::start(1).await;
    let mut counters = cluster.create_counters(2, 0).await;
    verify_all(&mut counters).await;
    let [expiring_id, other_id] = [counters[0].id, counters[1].id];
    // A replaced manifest copy at the shutdown would be garbage, for which an attach is right.
    wait_until(async || cluster.store.get_object(&get_copy_key(other_id, 0)).is_none()).await;
    let set_retention = ServerRequest::SetRetention { retention_s: Some(30) };
    cluster.call_server(0, expiring_id, set_retention).await.unwrap();
    cluster.terminate_server(0).await;
    cluster.restart_controller().await;
    cluster.start_server(0);

    let other_manifest = cluster.get_manifest(other_id).await;
    assert_eq!(cluster.get_manifest(expiring_id).await.oldest_lsn, Lsn::ZERO);
    wait_until(async || cluster.get_manifest(expiring_id).await.oldest_lsn == Lsn(2)).await;
    assert_eq!(cluster.get_manifest(other_id).await, other_manifest);
    verify_all(&mut counters).await;
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_lands_long_after_a_deletion_is_removed() {
    let mut cluster = Cluster::start(2).await;
    let id = cluster.create_counter("orders", 0).await.id;
    cluster.kill_server(0).await;
    cluster.client.purge_database(id).await.unwrap();
    for delay_s in [60, 600] {
        sleep(Duration::from_secs(delay_s)).await;
        cluster.restart_controller().await;
        cluster.store.set_object(&format!("{}late.delta", get_layer_prefix(id)), "content");
        sleep(Duration::from_secs(40)).await;
        cluster.assert_deleted(id).await;
    }
}

#[tokio::test(start_paused = true)]
async fn objects_without_a_tombstone_are_never_purged() {
    let cluster = Cluster::start(1).await;
    let mut keys = Vec::new();
    for (counter, has_manifest) in cluster.create_counters(2, 0).await.iter().zip([false, true]) {
        let manifest_key = get_manifest_key(counter.id);
        let live_manifest = cluster.store.get_object(&manifest_key).unwrap();
        cluster.client.purge_database(counter.id).await.unwrap();
        cluster.wait_until_settled().await;
        match has_manifest {
            true => cluster.store.set_object(&manifest_key, live_manifest),
            false => cluster.store.remove_object(&manifest_key),
        }
        keys.push(format!("{}layer.delta", get_layer_prefix(counter.id)));
    }
    keys.iter().for_each(|key| cluster.store.set_object(key, "content"));
    sleep(Duration::from_secs(120)).await;
    assert!(keys.iter().all(|key| cluster.store.get_object(key).is_some()));
}

#[tokio::test(start_paused = true)]
async fn the_marker_and_the_stored_heartbeat_of_an_ended_process_are_removed() {
    let mut cluster = Cluster::start(2).await;
    let log_id = cluster.get_server(0).await.log_id;
    let keys = [format!("processes/{log_id}"), format!("logs/heartbeats/{log_id}")];
    cluster.network.partition_hosts("server-0", CONTROLLER);
    wait_until(async || keys.iter().all(|key| cluster.store.get_object(key).is_some())).await;
    cluster.kill_server(0).await;
    cluster.wait_for_state(0, ServerState::Down).await;
    wait_until(async || keys.iter().all(|key| cluster.store.get_object(key).is_none())).await;
    let expected = [format!("processes/{}", cluster.get_server(1).await.log_id)];
    wait_until(async || cluster.store.list_keys("processes/") == expected).await;
}

#[tokio::test(start_paused = true)]
async fn an_import_is_deleted_only_once_it_is_abandoned() {
    let cluster = Cluster::start(1).await;
    let mut ids = Vec::new();
    for name in ["empty", "resumable", "published"] {
        let options = CreateOptions { import_key: Some("source".into()), ..Default::default() };
        ids.push(cluster.client.create_database(parse_name(name), options).await.unwrap().id);
    }
    let database = cluster.client.open_database(ids[1]).await.unwrap();
    let epoch = database.open_epoch(WriterToken(1)).await.unwrap().epoch;
    let commit =
        Commit { previous_lsn: Lsn::ZERO, lsn: Lsn(1), page_count: 1, batches: Vec::new() };
    database.commit(epoch, commit).await.unwrap();
    let update = DatabaseUpdate { publish: true, ..Default::default() };
    cluster.client.update_database(ids[2], update).await.unwrap();

    sleep(Duration::from_secs(25 * 60)).await;
    let mut results = Vec::new();
    for id in ids {
        results.push(cluster.client.get_database(id).await.is_ok());
    }
    assert_eq!(results, [false, true, true]);
}

#[tokio::test(start_paused = true)]
async fn an_import_that_continues_just_before_the_second_scan_is_kept() {
    let cluster = Cluster::start(1).await;
    let create_import = async |name| {
        let options = CreateOptions { import_key: Some("source".into()), ..Default::default() };
        cluster.client.create_database(parse_name(name), options).await.unwrap().id
    };
    let (resumed_id, written_id) = (create_import("resumed").await, create_import("written").await);
    let idle_id = create_import("idle").await;
    sleep(Duration::from_secs(20 * 60 - 20)).await;
    create_import("resumed").await;
    let database = cluster.client.open_database(written_id).await.unwrap();
    let epoch = database.open_epoch(WriterToken(1)).await.unwrap().epoch;
    let commit_at = async |lsn| {
        let (previous_lsn, lsn) = (Lsn(lsn - 1), Lsn(lsn));
        database
            .commit(epoch, Commit { previous_lsn, lsn, page_count: 1, batches: Vec::new() })
            .await
    };
    commit_at(1).await.unwrap();

    sleep(Duration::from_secs(60)).await;
    assert!(cluster.client.get_database(idle_id).await.is_err());
    cluster.client.get_database(resumed_id).await.unwrap();
    commit_at(2).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn history_expires_in_an_undeleted_database_that_nobody_opens() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.verify().await;
    sleep(Duration::from_secs(100)).await;
    counter.increment().await.unwrap();
    let set_retention = ServerRequest::SetRetention { retention_s: Some(30) };
    cluster.call_server(0, counter.id, set_retention).await.unwrap();
    cluster.client.delete_database(counter.id).await.unwrap();
    let id = cluster.client.undelete_database(parse_name("orders"), None, None).await.unwrap().id;
    sleep(Duration::from_secs(600)).await;
    let manifest = cluster.get_manifest(id).await;
    assert_eq!(manifest.oldest_lsn, manifest.flushed.lsn);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_ends_the_prefetch_of_a_move() {
    for is_purge in [false, true] {
        let cluster = Cluster::start(2).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        counter.increment().await.unwrap();
        cluster.call_server(0, counter.id, ServerRequest::Flush).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        // Its download fails and is repeated for as long as the prefetch lasts.
        let filter = RequestFilter::new(RequestKind::Get, ".delta");
        let download = cluster.store.intercept_requests(filter, Interception::Fail);
        let delete = async {
            download.wait_until_reached().await;
            match is_purge {
                true => drop(cluster.client.purge_database(counter.id).await.unwrap()),
                false => drop(cluster.client.delete_database(counter.id).await.unwrap()),
            }
            download.get_match_count()
        };
        let (_, request_count) =
            tokio::join!(cluster.client.move_database(counter.id, get_server_id(1)), delete);
        sleep(Duration::from_secs(30)).await;
        assert_eq!(download.get_match_count(), request_count, "is_purge {is_purge}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_segment_of_a_log_that_the_catalog_never_listed_is_removed() {
    let cluster = Cluster::start(1).await;
    let environment = Environment::simulated(&cluster.network, "unregistered");
    let (bucket, config) = (cluster.store.connect(), LogConfig::default());
    let log = CommitLog::create(bucket, environment, get_server_id(9), config).await.unwrap();
    let key = format!("logs/{}/000000000009.segment", log.get_id());
    log.close().await.unwrap();
    sleep(Duration::from_secs(20)).await;
    cluster.store.set_object(&key, "late");
    wait_until(async || cluster.store.get_object(&key).is_none()).await;
}

/// Interrupts a move with `inject_fault` during its prefetch, and then purges the database.
async fn check_prefetch_ends(inject_fault: impl AsyncFnOnce(&mut Cluster, DatabaseId)) {
    let mut cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.increment().await.unwrap();
    cluster.call_server(0, counter.id, ServerRequest::Flush).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let filter = RequestFilter::new(RequestKind::Get, ".delta");
    let download = cluster.store.intercept_requests(filter, Interception::Fail);
    tokio::select! {
        biased;
        () = download.wait_until_reached() => {}
        _ = cluster.client.move_database(counter.id, get_server_id(1)) => {}
    }
    inject_fault(&mut cluster, counter.id).await;
    let _failpoint = cluster.pause_at("move.before_prefetch", None);
    cluster.get_controller(CONTROLLER).wait_until_active().await;
    let purge = ControllerRequest::create_deletion(counter.id, Some(DeletionMode::Purge));
    cluster.call_controller::<DeletionResult>(CONTROLLER, purge).await.unwrap();
    let request_count = download.get_match_count();
    sleep(Duration::from_secs(30)).await;
    assert!(download.get_match_count() == request_count, "the prefetch has continued");
}

#[tokio::test(start_paused = true)]
async fn a_deletion_ends_a_prefetch_that_an_earlier_leader_has_started() {
    check_prefetch_ends(async |cluster, _| cluster.restart_controller().await).await;
}

#[tokio::test(start_paused = true)]
async fn a_deletion_that_a_later_leader_resumes_ends_the_prefetch() {
    check_prefetch_ends(async |cluster, id| {
        let pause = cluster.pause_at("delete.before_tombstone", None);
        cluster.run_until_failpoint(ControllerRequest::create_deletion(id, None), &pause).await;
        cluster.restart_controller().await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_deletion_outlasts_the_prefetch_of_a_destination_that_it_cannot_reach() {
    check_prefetch_ends(async |cluster, _| cluster.network.partition_hosts(CONTROLLER, "server-1"))
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_first_manifest_copy_whose_upload_lands_late_is_swept() {
    let cluster = Cluster::start(1).await;
    let filter = RequestFilter::new(RequestKind::Put, "/0.manifest").with_max_match_count(1);
    let upload = cluster.store.intercept_requests(filter, Interception::StallThenApply);
    let counter = cluster.create_counter("orders", 0).await;
    counter.database.flush().await.unwrap();
    let key = get_copy_key(counter.id, 0);
    // The owner deletes the copy that the retry has stored.
    wait_until(async || cluster.store.get_object(&key).is_none()).await;
    drop(upload);
    wait_until(async || cluster.store.get_object(&key).is_some()).await;
    sleep(Duration::from_secs(600)).await;
    assert!(cluster.store.get_object(&key).is_none(), "the late copy of version 0 still exists");
}

#[tokio::test(start_paused = true)]
async fn a_manifest_copy_is_swept_if_its_owner_crashes_before_deleting_it() {
    let mut cluster = Cluster::start(2).await;
    let options = CreateOptions { server: Some(get_server_id(0)), ..Default::default() };
    let id = cluster.client.create_database(parse_name("orders"), options).await.unwrap().id;
    cluster.client.open_database(id).await.unwrap().get_status().await.unwrap();
    sleep(Duration::from_secs(60)).await;
    let filter = RequestFilter::new(RequestKind::Delete, ".manifest");
    let deletions = cluster.store.intercept_requests(filter, Interception::Fail);
    cluster.client.move_database(id, get_server_id(1)).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    for index in 0..2 {
        cluster.set_store_disconnected(index, true);
        cluster.kill_server(index).await;
    }
    cluster.restart_controller().await;
    (0..2).for_each(|index| cluster.start_server(index));
    drop(deletions);
    sleep(Duration::from_secs(600)).await;
    let keys = cluster.store.list_keys(&get_layer_prefix(id));
    let copy_count = keys.iter().filter(|key| key.ends_with(".manifest")).count();
    assert_eq!(copy_count, 1, "the replaced copy still exists");
}

#[tokio::test(start_paused = true)]
async fn a_deletion_ends_the_prefetch_of_a_move_that_an_earlier_leader_has_cancelled() {
    check_prefetch_ends(async |cluster, _| {
        cluster.network.partition_hosts(CONTROLLER, "server-1");
        wait_until(async || cluster.client.get_cluster().await.unwrap().operation_count == 0).await;
        cluster.restart_controller().await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_deletion_outlasts_the_prefetch_of_a_running_destination_that_is_declared_down() {
    check_prefetch_ends(async |cluster, _| {
        // It can neither learn of its seal nor show that it runs, and still reads layers.
        let filter = RequestFilter::for_keys("logs/").with_client(cluster.get_store_client(1));
        std::mem::forget(cluster.store.intercept_requests(filter, Interception::Fail));
        cluster.network.partition_hosts(CONTROLLER, "server-1");
        sleep(Duration::from_secs(4)).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_earlier_manifest_copy_stays_while_the_latest_one_is_damaged() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    sleep(Duration::from_secs(60)).await;
    let list_copies = || {
        let keys = cluster.store.list_keys(&get_layer_prefix(id));
        Vec::from_iter(keys.into_iter().filter(|key| key.ends_with(".manifest")))
    };
    let intact_key = list_copies().pop().unwrap();
    cluster.store.set_object(&get_copy_key(id, 1000), "damaged");
    sleep(Duration::from_secs(120)).await;
    assert!(list_copies().contains(&intact_key));
}
