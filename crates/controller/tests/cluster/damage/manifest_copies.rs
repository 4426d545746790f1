//! What the copy of a manifest proves after each kind of change.

use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_legacy_objects::downgrade_databases;
use pagestore_manifest::{
    Manifest, get_copy_key, get_layer_prefix, get_manifest_key, read_latest_copy,
};
use pagestore_platform::Environment;
use pagestore_protocol::control::ServerRequest;
use pagestore_recovery::Outcome;
use pagestore_store_identity::create_cluster_at_level;
use pagestore_types::{
    CommitHeader, DatabaseId, ErrorCode, Lsn, Operation, PageSize, RecordBatchBuilder, WriterToken,
    envelope::{FormatLevel, StoredFormat},
};
use tokio::time::sleep;

use super::{mixed_cluster::*, snapshot::*};
use crate::{
    branches::{add_value, create_branch},
    harness::*,
};

/// Recovers a crashed copy of `cluster` without the manifest of `id`, and returns the new one.
async fn rebuild_manifest(cluster: &Cluster, id: DatabaseId) -> Manifest {
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(cluster);
    snapshot.objects.remove(&get_manifest_key(id));
    let findings = snapshot.run_recovery(false).await.unwrap();
    assert!(findings.iter().map(|it| it.outcome).eq([Outcome::PossibleLoss]), "{findings:?}");
    snapshot.create_cluster().get_manifest(id).await
}

#[tokio::test(start_paused = true)]
async fn a_manifest_from_before_a_move_is_refused_and_rebuilt_with_the_logged_commits() {
    let cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.database.flush().await.unwrap();
    let key = get_manifest_key(counter.id);
    let older_content = cluster.store.get_object(&key).unwrap();
    cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
    counter.verify().await;
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    snapshot.objects.insert(key, older_content);
    for expected in [Err(ErrorCode::DataCorrupt), Ok(2)] {
        let mut cluster = snapshot.create_cluster();
        snapshot.start_nodes(&mut cluster).await.unwrap();
        assert_eq!(read_version(&cluster, counter.id).await.map_err(|error| error.code), expected);
        snapshot.capture_state(&cluster);
        snapshot.run_recovery(false).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn the_manifest_of_a_new_branch_or_undeleted_database_is_rebuilt() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let branch_id = create_branch(&cluster, id, "branch", None).await.get_id();
    assert_eq!(rebuild_manifest(&cluster, branch_id).await.flushed.lsn, Lsn(1));
    cluster.client.delete_database(id).await.unwrap();
    let info = cluster.client.undelete_database(parse_name("orders"), None, None).await.unwrap();
    assert_eq!(rebuild_manifest(&cluster, info.id).await.flushed.lsn, Lsn(1));
}

#[tokio::test(start_paused = true)]
async fn a_flush_of_several_files_of_version_1_is_rebuilt() {
    let mut snapshot = Snapshot::create_with_one_flush(FormatLevel::V1, 16).await;
    // The flush is older than any copy, as if the previous release had written it.
    snapshot.objects.retain(|key, _| !key.ends_with(".manifest"));
    let mut cluster = snapshot.create_cluster();
    snapshot.start_nodes(&mut cluster).await.unwrap();
    let database = cluster.client.open_database(parse_name("orders")).await.unwrap();
    database.get_status().await.unwrap();
    assert_eq!(rebuild_manifest(&cluster, database.get_id()).await.flushed.lsn, Lsn(1));
}

#[tokio::test(start_paused = true)]
async fn a_rebuilt_manifest_keeps_the_retention_the_holds_and_the_oldest_lsn() {
    let cluster = Cluster::start(1).await;
    let counter = cluster.create_counter("orders", 0).await;
    let (id, database) = (counter.id, &counter.database);
    add_flushed_commit(database).await;
    database.set_retention(Some(900)).await.unwrap();
    assert_eq!(rebuild_manifest(&cluster, id).await.settings.retention_s, Some(900));
    database.hold_version(7, Lsn(2), Duration::from_secs(600)).await.unwrap();
    assert_eq!(rebuild_manifest(&cluster, id).await.version_holds[0].lsn, Lsn(2));
    database.expire_versions(Lsn(2)).await.unwrap();
    assert_eq!(rebuild_manifest(&cluster, id).await.oldest_lsn, Lsn(2));

    // At level 2, an owner may have raised the retention without a copy.
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    downgrade_databases(&mut snapshot.objects, FormatLevel::V2);
    assert_eq!(rebuild_manifest(&snapshot.create_cluster(), id).await.settings.retention_s, None);
}

#[tokio::test(start_paused = true)]
async fn a_streamed_commit_without_a_copy_is_not_dropped() {
    let mut cluster = Cluster::new();
    cluster.start_controller(CONTROLLER).await;
    cluster.start_server_with(0, |options| options.settings.storage.max_concurrent_compactions = 0);
    sleep(Duration::from_secs(5)).await;
    let database = cluster.create_counter("orders", 0).await.database;
    let epoch = database.open_epoch(WriterToken(2)).await.unwrap().epoch;
    let read_records = || {
        let mut records = RecordBatchBuilder::default();
        records.push(0, Operation::Add { offset: 0, value: 1 });
        stream::iter([Ok(records.finish())])
    };
    let header = CommitHeader { previous_lsn: Lsn(1), lsn: Lsn(2), page_count: 1 };
    database.commit_stream(epoch, header, read_records).await.unwrap();
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    snapshot.objects.retain(|key, _| !key.ends_with("manifest"));
    let findings = snapshot.run_recovery(false).await.unwrap();
    assert!(findings.iter().map(|it| it.outcome).eq([Outcome::NotRecovered]), "{findings:?}");
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_does_not_end_below_its_copy() {
    let mut cluster = Cluster::new();
    cluster.start_controller(CONTROLLER).await;
    cluster.start_server_with(0, |options| options.settings.storage.max_concurrent_compactions = 0);
    sleep(Duration::from_secs(5)).await;
    let counter = cluster.create_counter("orders", 0).await;
    counter.database.flush().await.unwrap();
    add_flushed_commit(&counter.database).await;
    counter.database.set_retention(Some(900)).await.unwrap();
    let last_key = cluster.get_manifest(counter.id).await.layers.inline[1].get_key(counter.id);
    // The log drops the flushed commits.
    sleep(Duration::from_secs(30)).await;
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    snapshot.objects.retain(|key, _| *key != last_key && !key.ends_with("/manifest"));
    let findings = snapshot.run_recovery(false).await.unwrap();
    assert!(findings.iter().map(|it| it.outcome).eq([Outcome::NotRecovered]), "{findings:?}");
}

#[tokio::test(start_paused = true)]
async fn an_idle_database_has_the_copy_that_commits_wait_for_right_after_its_move() {
    let cluster = Cluster::start(2).await;
    for counter in cluster.create_counters(8, 0).await {
        cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
        sleep(2 * STORE_LATENCY).await;
        let copy = read_latest_copy(&cluster.bucket, counter.id).await.unwrap().unwrap();
        assert_eq!(copy.owner.generation, cluster.get_manifest(counter.id).await.owner.generation);
    }
}

/// Restores a branch whose only layer is truncated, and so stays under the id of a purged origin.
/// Returns its id, and its first manifest.
async fn restore_shared_layer(cluster: &Cluster) -> (DatabaseId, Bytes) {
    let counter = cluster.create_counter("orders", 0).await;
    add_flushed_commit(&counter.database).await;
    create_branch(cluster, counter.id, "branch", Some(1))
        .await
        .set_retention(Some(900))
        .await
        .unwrap();
    prepare_restore(cluster, "branch").await.await;
    let id = cluster.client.get_database(parse_name("restored")).await.unwrap().id;
    assert!(cluster.get_manifest(id).await.origin_id.is_some());
    (id, Manifest::new(id, PageSize::MIN, None, None).encode())
}

#[tokio::test(start_paused = true)]
async fn a_restored_database_is_rebuilt_with_its_retention_and_never_as_empty() {
    let cluster = Cluster::start(1).await;
    let (id, first_content) = restore_shared_layer(&cluster).await;
    assert_eq!(rebuild_manifest(&cluster, id).await.settings.retention_s, Some(900));
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    snapshot.objects.retain(|key, _| !key.contains(&id.to_string()));
    snapshot.objects.insert(get_copy_key(id, 0), first_content);
    let findings = snapshot.run_recovery(false).await.unwrap();
    assert!(findings.iter().map(|it| it.outcome).eq([Outcome::NotRecovered]), "{findings:?}");
}

#[tokio::test(start_paused = true)]
async fn the_first_manifest_of_a_restore_in_place_of_its_tombstone_frees_no_layer() {
    let cluster = Cluster::start(1).await;
    let (id, first_content) = restore_shared_layer(&cluster).await;
    let branch_id = create_branch(&cluster, id, "descendant", None).await.get_id();
    cluster.client.purge_database(id).await.unwrap();
    cluster.wait_until_settled().await;
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    snapshot.objects.insert(get_manifest_key(id), first_content);
    let mut cluster = snapshot.create_cluster();
    snapshot.start_nodes(&mut cluster).await.unwrap();
    sleep(super::CLEANUP_DURATION).await;
    assert_eq!(read_version(&cluster, branch_id).await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn a_layer_of_an_earlier_generation_does_not_replace_a_logged_commit() {
    for level in [FormatLevel::V1, FormatLevel::V2, FormatLevel::LATEST] {
        check_recovery_with_refused_commit(level).await;
    }
}

async fn check_recovery_with_refused_commit(level: FormatLevel) {
    let cluster = Cluster::new();
    let environment = Environment::simulated(&cluster.network, "creator");
    create_cluster_at_level(&cluster.bucket, &environment, level.max(FormatLevel::MIN_WRITABLE))
        .await
        .unwrap();
    let cluster = cluster.start_nodes(2).await;
    let Counter { id, database, .. } = cluster.create_counter("orders", 0).await;
    database.flush().await.unwrap();
    let mut fork = Snapshot::default();
    fork.capture_state(&cluster);
    // Like the replay of a commit that a late release has refused, it has another LSN 2 in generation 2.
    let mut forked_cluster = fork.create_cluster();
    fork.start_nodes(&mut forked_cluster).await.unwrap();
    let forked_database = forked_cluster.client.open_database(id).await.unwrap();
    crate::branches::add_value(&forked_database, [0], 7, 1).await;
    forked_database.flush().await.unwrap();
    let layer = forked_cluster.get_manifest(id).await.layers.inline.pop().unwrap();
    for index in [1, 0] {
        cluster.client.move_database(id, get_server_id(index)).await.unwrap();
    }
    crate::branches::add_value(&database, [0], 1, 1).await;
    assert!(layer.name.generation < cluster.get_manifest(id).await.owner.generation);

    let (mut snapshot, key) = (Snapshot::default(), layer.get_key(id));
    snapshot.capture_state(&cluster);
    snapshot.objects.retain(|key, _| !key.ends_with("manifest"));
    snapshot.objects.insert(key.clone(), forked_cluster.store.get_object(&key).unwrap());
    downgrade_databases(&mut snapshot.objects, level);
    snapshot.run_recovery(false).await.unwrap();
    let mut cluster = snapshot.create_cluster();
    snapshot.start_nodes(&mut cluster).await.unwrap();
    assert_eq!(read_version(&cluster, id).await, Ok(2));
}

/// Compacts a branch of a purged parent while the result's second part keeps copies from being stored.
async fn drop_inherited_layers(cluster: &Cluster) -> (Manifest, impl Sized + use<>) {
    let parent = cluster.create_counter("orders", 0).await;
    let branch = create_branch(cluster, parent.id, "branch", None).await;
    add_value(&branch, [0], 1, 1).await;
    branch.flush().await.unwrap();
    branch.expire_versions(Lsn(2)).await.unwrap();
    let filter = RequestFilter::new(RequestKind::Put, ".manifest");
    let failure = cluster.store.intercept_requests(filter, Interception::Reject);
    let has_inherited_layer =
        |manifest: &Manifest| manifest.layers.inline.iter().any(|it| it.origin.is_some());
    assert!(has_inherited_layer(&cluster.get_manifest(branch.get_id()).await));
    _ = cluster.call_server(0, branch.get_id(), ServerRequest::Compact).await;
    let manifest = cluster.get_manifest(branch.get_id()).await;
    assert!(!has_inherited_layer(&manifest));
    cluster.client.purge_database(parent.id).await.unwrap();
    sleep(Duration::from_secs(3)).await;
    (manifest, failure)
}

#[tokio::test(start_paused = true)]
async fn a_branch_is_rebuilt_if_the_copy_after_its_compaction_is_not_stored() {
    let cluster = Cluster::start(1).await;
    let (manifest, _failure) = drop_inherited_layers(&cluster).await;
    rebuild_manifest(&cluster, manifest.database_id).await;
}

#[tokio::test(start_paused = true)]
async fn dropped_inherited_layers_are_deleted_once_the_copy_is_stored() {
    for has_crash in [false, true] {
        let mut cluster = Cluster::start(2).await;
        let (manifest, failure) = drop_inherited_layers(&cluster).await;
        let (store, prefix) =
            (cluster.store.clone(), get_layer_prefix(manifest.origin_id.unwrap()));
        assert!(!store.list_keys(&prefix).is_empty());
        if has_crash {
            cluster.kill_server(0).await;
        }
        drop(failure);
        wait_until(async || store.list_keys(&prefix).is_empty()).await;
        rebuild_manifest(&cluster, manifest.database_id).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_manifest_of_level_4_names_no_dropped_layer() {
    let cluster = Cluster::new();
    let environment = Environment::simulated(&cluster.network, "creator");
    create_cluster_at_level(&cluster.bucket, &environment, FormatLevel::V4).await.unwrap();
    let (manifest, _failure) = drop_inherited_layers(&cluster.start_nodes(1).await).await;
    assert!(manifest.layers.dropped_inherited_ids.is_empty());
}
