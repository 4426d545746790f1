//! Deletions and purges beside a manifest that the store has replaced by an earlier version.

use std::time::Duration;

use pagestore_manifest::get_manifest_key;
use pagestore_protocol::control::{CreateOptions, ServerRequest};
use pagestore_types::{DatabaseId, ErrorCode, envelope::StoredFormat};
use tokio::time::sleep;

use crate::{
    branches::{create_branch, list_layer_keys, read_value},
    harness::*,
};

/// Longer than both passes of a purge, and than an audit.
const CLEANUP_DURATION: Duration = Duration::from_secs(120);

/// Detaches a database from server 0, and returns its manifest.
async fn release_database(cluster: &Cluster, id: DatabaseId) -> bytes::Bytes {
    let successor = Some(cluster.client.get_database(id).await.unwrap().server);
    let release = ServerRequest::Release { successor, has_read_period: false };
    cluster.call_server(0, id, release).await.unwrap();
    cluster.store.get_object(&get_manifest_key(id)).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_recoverable_deletion_waits_for_the_current_manifest() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let (id, key) = (counter.id, get_manifest_key(counter.id));
    let earlier_manifest = release_database(&cluster, id).await;
    counter.verify().await;
    let current_manifest = release_database(&cluster, id).await;
    cluster.store.set_object(&key, earlier_manifest);
    let result = cluster.client.delete_database(id).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::DataCorrupt));

    cluster.store.set_object(&key, current_manifest);
    cluster.wait_until_settled().await;
    let info = cluster.client.undelete_database(parse_name("orders"), None, None).await.unwrap();
    assert_eq!(read_value(&cluster.client.open_database_from_info(info), 2).await, 2);
}

#[tokio::test(start_paused = true)]
async fn the_purge_of_an_outdated_manifest_keeps_the_layers_of_a_later_branch() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let earlier_manifest = release_database(&cluster, id).await;
    let branch = create_branch(&cluster, id, "copy", None).await;
    release_database(&cluster, id).await;
    cluster.store.set_object(&get_manifest_key(id), earlier_manifest);
    let result = cluster.client.purge_database(id).await.unwrap();
    sleep(CLEANUP_DURATION).await;
    assert_eq!(read_value(&branch, 1).await, 1);
    assert_eq!(result.remaining_branches, [parse_name("copy")]);

    cluster.client.purge_database(branch.get_id()).await.unwrap();
    sleep(CLEANUP_DURATION).await;
    cluster.assert_deleted(id).await;
}

#[tokio::test(start_paused = true)]
async fn a_tombstone_from_before_an_undelete_does_not_free_the_layers() {
    // The first pass of the purge starts within a second.
    for delay_s in [0, 5] {
        let mut cluster = Cluster::start(1).await;
        let id = cluster.create_counter("orders", 0).await.id;
        cluster.client.delete_database(id).await.unwrap();
        let earlier_tombstone = cluster.store.get_object(&get_manifest_key(id)).unwrap();
        let pause = (delay_s == 0).then(|| cluster.pause_at("delete.before_purge", None));
        let info = cluster.client.undelete_database(parse_name("orders"), None, None).await;
        sleep(Duration::from_secs(delay_s)).await;
        cluster.store.set_object(&get_manifest_key(id), earlier_tombstone);
        cluster.restart_controller().await;
        drop(pause);
        sleep(CLEANUP_DURATION).await;
        assert_eq!(read_value(&cluster.client.open_database_from_info(info.unwrap()), 1).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn the_empty_first_manifest_of_a_restored_branch_does_not_free_the_layers() {
    let cluster = Cluster::start(1).await;
    let origin_id = cluster.create_counter("origin", 0).await.id;
    let branch = create_branch(&cluster, origin_id, "restored", None).await;
    let (id, key) = (branch.get_id(), get_manifest_key(branch.get_id()));
    branch.get_status().await.unwrap();
    // A rename stores a copy of the manifest, as a restore does.
    cluster.client.rename_database(id, parse_name("renamed")).await.unwrap();
    let current_manifest = release_database(&cluster, id).await;
    cluster.client.purge_database(origin_id).await.unwrap();
    cluster.wait_until_settled().await;

    let expected_keys = list_layer_keys(&cluster);
    let empty = cluster.client.create_database(parse_name("empty"), CreateOptions::default()).await;
    let mut first_manifest = cluster.get_manifest(empty.unwrap().id).await;
    first_manifest.database_id = id;
    cluster.store.set_object(&key, first_manifest.encode());
    sleep(CLEANUP_DURATION).await;
    assert!(expected_keys.iter().all(|key| cluster.store.get_object(key).is_some()));
    cluster.store.set_object(&key, current_manifest);
    assert_eq!(read_value(&branch, 1).await, 1);
}
