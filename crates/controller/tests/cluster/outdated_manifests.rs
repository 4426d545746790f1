//! Deletions and purges beside a manifest that the store has replaced by an earlier version.

use std::time::Duration;

use pagestore_manifest::get_manifest_key;
use pagestore_protocol::control::ServerRequest;
use pagestore_types::{DatabaseId, ErrorCode};
use tokio::time::sleep;

use crate::{branches::read_value, harness::*};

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
