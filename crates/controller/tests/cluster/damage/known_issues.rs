//! Each test asserts the right behavior, and fails because of a known issue of the README.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind, create_cluster_at_level};
use pagestore_client::{Database, LimitsUpdate};
use pagestore_manifest::{get_copy_key, get_manifest_key, read_latest_copy};
use pagestore_platform::Environment;
use pagestore_protocol::control::{CreateOptions, DatabaseUpdate, ServerRequest};
use pagestore_recovery::Outcome;
use pagestore_types::{Lsn, Operation, PageSize, RecordBatchBuilder, envelope::FormatLevel};
use tokio::time::sleep;

use super::{CLEANUP_DURATION, snapshot::*};
use crate::{branches::add_value, harness::*};

const PAGE_COUNT: u64 = 12;
const LAST_PAGE: u64 = PAGE_COUNT - 1;

/// Returns a database at LSN 2 whose images have split it into partitions. Each commit is one delta.
async fn create_partitioned_database(level: FormatLevel) -> (Cluster, Database) {
    let mut cluster = Cluster::new();
    let environment = Environment::simulated(&cluster.network, "creator");
    create_cluster_at_level(&cluster.bucket, &environment, level).await.unwrap();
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
    let layers = cluster.get_manifest(id).await.layers;
    assert!(layers.iter().any(|layer| layer.first_page > 0), "{layers:?}");
    (cluster, database)
}

/// Waits until the log has dropped the flushed commits, and returns a crashed copy of `cluster`
/// without any manifest or manifest copy.
async fn capture_without_manifests(cluster: &Cluster) -> Snapshot {
    sleep(CLEANUP_DURATION).await;
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(cluster);
    snapshot.objects.retain(|key, _| !key.ends_with("manifest"));
    snapshot
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the database is not recovered although all its layers exist")]
async fn several_partitions_are_rebuilt_without_a_manifest_copy() {
    let (cluster, database) = create_partitioned_database(FormatLevel::LATEST).await;
    add_value(&database, [0, LAST_PAGE], 1, PAGE_COUNT).await;
    database.flush().await.unwrap();
    // This deletes the first flushes, so that the history starts at the images.
    database.expire_versions(Lsn(3)).await.unwrap();
    cluster.call_server(0, database.get_id(), ServerRequest::Compact).await.unwrap();
    let findings = capture_without_manifests(&cluster).await.run_recovery(false).await.unwrap();
    assert_eq!(findings.len(), 1, "{findings:?}");
    assert_eq!(
        findings[0].recovered_lsn,
        Some(Lsn(3)),
        "the database is not recovered although all its layers exist: {findings:?}"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the rebuilt database serves an outdated page")]
async fn version_1_layers_without_their_second_partition_serve_no_outdated_page() {
    let (cluster, database) = create_partitioned_database(FormatLevel::V1).await;
    let id = database.get_id();
    add_value(&database, [0, LAST_PAGE], 1, PAGE_COUNT).await;
    database.flush().await.unwrap();
    let expected = database.read_page(LAST_PAGE, Lsn(3)).await.unwrap();
    let mut snapshot = capture_without_manifests(&cluster).await;
    for layer in cluster.get_manifest(id).await.layers.iter().filter(|layer| layer.first_page > 0) {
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

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the protection is lost, and no finding names the database")]
async fn a_catalog_from_a_lagging_backup_keeps_or_reports_a_deletion_protection() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    sleep(Duration::from_secs(10)).await;
    let update = DatabaseUpdate { is_protected: Some(true), ..DatabaseUpdate::default() };
    cluster.client.update_database(id, update).await.unwrap();
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    snapshot.objects.remove("catalog/head").unwrap();
    let findings = snapshot.run_recovery(false).await.unwrap();
    let is_reported = findings.iter().any(|finding| finding.database_id == Some(id));
    let mut cluster = snapshot.create_cluster();
    snapshot.start_nodes(&mut cluster).await.unwrap();
    let is_protected = cluster.client.get_database(id).await.unwrap().is_protected;
    assert!(
        is_protected || is_reported,
        "the protection is lost, and no finding names the database"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the rebuilt manifest has the outdated limit")]
async fn a_manifest_that_is_rebuilt_from_an_older_copy_has_no_outdated_limit() {
    let cluster = Cluster::start(1).await;
    let Counter { id, database, .. } = cluster.create_counter("orders", 0).await;
    let filter = RequestFilter::new(RequestKind::Delete, ".manifest");
    let _deletions = cluster.store.intercept_requests(filter, Interception::Fail);
    let (old_limit, new_limit) = (Some(1 << 20), Some(1 << 30));
    for limit in [old_limit, new_limit] {
        let update = LimitsUpdate { max_size_bytes: Some(limit), ..LimitsUpdate::default() };
        database.update_limits(update).await.unwrap();
    }
    let newest_copy = read_latest_copy(&cluster.bucket, id).await.unwrap().unwrap();
    assert_eq!(newest_copy.settings.limits.max_size_bytes, new_limit);
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    for key in [get_manifest_key(id), get_copy_key(id, newest_copy.version)] {
        snapshot.objects.remove(&key).unwrap();
    }
    snapshot.run_recovery(false).await.unwrap();
    let limits = snapshot.create_cluster().get_manifest(id).await.settings.limits;
    assert_ne!(limits.max_size_bytes, old_limit, "the rebuilt manifest has the outdated limit");
}
