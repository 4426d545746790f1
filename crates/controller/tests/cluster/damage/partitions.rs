//! The recovery of a database that has lost its manifest and every copy of it.

use std::time::Duration;

use pagestore_client::Database;
use pagestore_legacy_objects::downgrade_databases;
use pagestore_manifest::get_manifest_key;
use pagestore_platform::Environment;
use pagestore_protocol::control::{CreateOptions, ServerRequest};
use pagestore_recovery::Outcome;
use pagestore_types::{Lsn, Operation, PageSize, RecordBatchBuilder, envelope::FormatLevel};
use tokio::time::sleep;

use super::{CLEANUP_DURATION, snapshot::*};
use crate::{branches::add_value, harness::*};

const PAGE_COUNT: u64 = 12;
const LAST_PAGE: u64 = PAGE_COUNT - 1;

/// Returns a database at LSN 2 whose images have split it into partitions. Each commit is one delta.
async fn create_partitioned_database() -> (Cluster, Database) {
    let mut cluster = Cluster::new();
    let environment = Environment::simulated(&cluster.network, "creator");
    cluster.start_controller(CONTROLLER).await;
    cluster.start_server_with(0, |options| {
        options.settings.storage.compaction.target_layer_bytes = 4096;
        options.settings.storage.max_concurrent_compactions = 0;
    });
    sleep(Duration::from_secs(5)).await;
    let options = CreateOptions { page_size: Some(PageSize::MIN), ..CreateOptions::default() };
    let id = cluster.client.create_database(parse_name("orders"), options).await.unwrap().id;
    let database = cluster.client.open_database(id).await.unwrap();
    let writer = database.open_writer().await.unwrap();
    for (lsn, first_page) in [(1, 1), (2, 0)] {
        let mut records = RecordBatchBuilder::default();
        for page in (first_page..PAGE_COUNT).step_by(2) {
            let data = [(); 512].map(|()| environment.generate_u64() as u8);
            records.push(page, Operation::Image { data: &data });
        }
        writer.submit(Lsn(lsn), PAGE_COUNT, records.finish()).unwrap().await.unwrap();
        database.flush().await.unwrap();
    }
    cluster.call_server(0, id, ServerRequest::Compact).await.unwrap();
    let layers = cluster.get_manifest(id).await.layers.inline;
    assert!(layers.iter().any(|layer| layer.first_page > 0), "{layers:?}");
    (cluster, database)
}

/// Waits until the log has dropped the flushed commits, and returns a crashed copy of `cluster`
/// without any manifest or manifest copy.
async fn capture_without_manifests(cluster: &Cluster, level: FormatLevel) -> Snapshot {
    sleep(CLEANUP_DURATION).await;
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(cluster);
    snapshot.objects.retain(|key, _| !key.ends_with("manifest"));
    downgrade_databases(&mut snapshot.objects, level);
    snapshot
}

#[tokio::test(start_paused = true)]
async fn several_partitions_are_rebuilt_without_a_manifest_copy() {
    let (cluster, database) = create_partitioned_database().await;
    add_value(&database, [0, LAST_PAGE], 1, PAGE_COUNT).await;
    database.flush().await.unwrap();
    // This deletes the first flushes, so that the history starts at the images.
    database.expire_versions(Lsn(3)).await.unwrap();
    cluster.call_server(0, database.get_id(), ServerRequest::Compact).await.unwrap();
    let findings = capture_without_manifests(&cluster, FormatLevel::LATEST)
        .await
        .run_recovery(false)
        .await
        .unwrap();
    assert_eq!(findings.len(), 1, "{findings:?}");
    assert_eq!(
        findings[0].recovered_lsn,
        Some(Lsn(3)),
        "the database is not recovered although all its layers exist: {findings:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn version_1_layers_without_their_second_partition_serve_no_outdated_page() {
    let (cluster, database) = create_partitioned_database().await;
    let id = database.get_id();
    add_value(&database, [0, LAST_PAGE], 1, PAGE_COUNT).await;
    database.flush().await.unwrap();
    let expected = database.read_page(LAST_PAGE, Lsn(3)).await.unwrap();
    let mut snapshot = capture_without_manifests(&cluster, FormatLevel::V1).await;
    for layer in
        cluster.get_manifest(id).await.layers.inline.iter().filter(|layer| layer.first_page > 0)
    {
        snapshot.objects.remove(&layer.get_key(id)).unwrap();
    }
    let findings = snapshot.run_recovery(false).await.unwrap();
    if findings.iter().any(|finding| finding.outcome == Outcome::NotRecovered) {
        return;
    }
    let mut cluster = snapshot.create_cluster();
    snapshot.start_nodes(&mut cluster).await.unwrap();
    let database = cluster.client.open_database(id).await.unwrap();
    let result = database.read_page(LAST_PAGE, Lsn(3)).await;
    let is_outdated = result.is_ok_and(|page| page != expected);
    assert!(!is_outdated, "the rebuilt database serves an outdated page");
}

/// Recovers `snapshot`, and returns whether that has succeeded. Panics on a page that differs from
/// that of `original` at the same LSN.
async fn recover_and_compare(mut snapshot: Snapshot, original: &Database) -> bool {
    let findings = snapshot.run_recovery(false).await.unwrap();
    if findings.iter().any(|finding| finding.outcome == Outcome::NotRecovered) {
        return false;
    }
    let mut cluster = snapshot.create_cluster();
    snapshot.start_nodes(&mut cluster).await.unwrap();
    let database = cluster.client.open_database(original.get_id()).await.unwrap();
    let status = database.get_status().await.unwrap();
    for lsn in (status.oldest_lsn.0.max(1)..=status.durable_lsn.0).map(Lsn) {
        for page in 0..PAGE_COUNT {
            let (actual, expected) = (database.read_page(page, lsn), original.read_page(page, lsn));
            assert!(actual.await.unwrap() == expected.await.unwrap(), "page {page} at LSN {lsn}");
        }
    }
    true
}

#[tokio::test(start_paused = true)]
async fn no_set_of_lost_layers_gives_a_wrong_page() {
    for level in [FormatLevel::V1, FormatLevel::V2, FormatLevel::LATEST] {
        let (cluster, database) = create_partitioned_database().await;
        add_value(&database, [0, LAST_PAGE], 1, PAGE_COUNT).await;
        database.flush().await.unwrap();
        let intact = capture_without_manifests(&cluster, level).await;
        let keys = Vec::from_iter(intact.objects.keys().filter(|key| key.contains("/layers/")));
        assert!((5..=8).contains(&keys.len()), "{keys:?}");
        let mut recovered_count = 0;
        for mask in 0..1 << keys.len() {
            println!("case: {level:?}, mask {mask:b} of {keys:?}");
            let mut snapshot = intact.clone();
            for (_, key) in keys.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1) {
                snapshot.objects.remove(*key);
            }
            recovered_count += usize::from(recover_and_compare(snapshot, &database).await);
        }
        assert!(recovered_count > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn images_and_later_flushes_are_rebuilt_unless_one_of_their_files_is_lost() {
    for level in [FormatLevel::V2, FormatLevel::LATEST] {
        let (cluster, database) = create_partitioned_database().await;
        let id = database.get_id();
        database.expire_versions(Lsn(2)).await.unwrap();
        cluster.call_server(0, id, ServerRequest::Compact).await.unwrap();
        add_value(&database, [0, LAST_PAGE], 1, PAGE_COUNT).await;
        database.flush().await.unwrap();
        let intact = capture_without_manifests(&cluster, level).await;
        let layers = cluster.get_manifest(id).await.layers.inline;
        assert!(layers.iter().all(|layer| layer.start_lsn == Lsn(2)), "{layers:?}");
        assert!(recover_and_compare(intact.clone(), &database).await, "{level:?}");
        for layer in layers {
            let mut snapshot = intact.clone();
            snapshot.objects.remove(&layer.get_key(id)).unwrap();
            let is_recovered = recover_and_compare(snapshot, &database).await;
            assert!(!(is_recovered && layer.is_image()), "{level:?}, {layer:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_database_of_an_earlier_release_gets_a_manifest_copy_without_an_attach() {
    let (mut cluster, database) = create_partitioned_database().await;
    let id = database.get_id();
    add_value(&database, [0, LAST_PAGE], 1, PAGE_COUNT).await;
    cluster.crash_controller(CONTROLLER);
    cluster.terminate_server(0).await;
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    snapshot.objects.retain(|key, _| !key.ends_with(".manifest"));
    downgrade_databases(&mut snapshot.objects, FormatLevel::V1);
    let mut cluster = snapshot.create_cluster();
    let manifest = cluster.get_manifest(id).await;
    snapshot.start_nodes(&mut cluster).await.unwrap();
    sleep(CLEANUP_DURATION).await;
    assert_eq!(cluster.get_manifest(id).await, manifest);
    snapshot.capture_state(&cluster);
    snapshot.objects.remove(&get_manifest_key(id));
    let findings = snapshot.run_recovery(false).await.unwrap();
    assert!(findings.iter().map(|it| it.recovered_lsn).eq([Some(Lsn(3))]), "{findings:?}");
}
