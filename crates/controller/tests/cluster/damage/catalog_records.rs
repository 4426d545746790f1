//! A catalog that disagrees with the manifests, because one of them is outdated.

use std::time::Duration;

use futures::future::join_all;
use pagestore_manifest::get_manifest_key;
use pagestore_protocol::control::DatabaseUpdate;
use pagestore_recovery::Outcome;
use pagestore_types::ErrorCode;
use tokio::time::sleep;

use super::{mixed_cluster::*, snapshot::*};
use crate::{branches::create_branch, harness::*};

/// Moves every change so far from the head into a chunk.
async fn store_chunk(cluster: &Cluster) {
    let keys = cluster.store.list_keys("catalog/chunks/");
    while cluster.store.list_keys("catalog/chunks/") == keys {
        join_all((0..100).map(|_| cluster.client.set_rebalance_paused(true))).await;
    }
}

fn capture_snapshot(cluster: &Cluster) -> Snapshot {
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(cluster);
    snapshot
}

async fn start_cluster(snapshot: &mut Snapshot) -> Cluster {
    let mut cluster = snapshot.create_cluster();
    snapshot.start_nodes(&mut cluster).await.unwrap();
    cluster
}

#[tokio::test(start_paused = true)]
async fn an_outdated_record_neither_binds_a_name_nor_lets_an_import_expire() {
    let cluster = Cluster::start(1).await;
    let (client, original) = (&cluster.client, cluster.create_counter("orders", 0).await);
    let branch_id = create_branch(&cluster, original.id, "new", None).await.get_id();
    let import_id = create_import(&cluster, "imported").await.get_id();
    store_chunk(&cluster).await;
    client.rename_database(original.id, parse_name("old")).await.unwrap();
    client.rename_database(branch_id, parse_name("orders")).await.unwrap();
    let publication = DatabaseUpdate { publish: true, ..DatabaseUpdate::default() };
    client.update_database(import_id, publication).await.unwrap();

    let mut snapshot = capture_snapshot(&cluster);
    snapshot.objects.retain(|key, _| key != "catalog/head" && !key.starts_with("catalog-backup/"));
    let findings = snapshot.run_recovery(false).await.unwrap();
    let cluster = start_cluster(&mut snapshot).await;
    let result = cluster.client.get_database(parse_name("orders")).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::DatabaseNotFound));
    for id in [original.id, branch_id, import_id] {
        assert!(findings.iter().any(|finding| finding.database_id == Some(id)), "{findings:?}");
        assert!(cluster.client.get_database(id).await.unwrap().is_protected);
    }
}

#[tokio::test(start_paused = true)]
async fn an_older_head_without_backups_does_not_make_a_later_database_purged() {
    let cluster = Cluster::start(1).await;
    let parent = cluster.create_counter("orders", 0).await;
    let older = capture_snapshot(&cluster);
    let branch = create_branch(&cluster, parent.id, "branch", None).await;
    add_flushed_commit(&branch).await;
    let (id, mut snapshot) = (branch.get_id(), capture_snapshot(&cluster));
    snapshot.objects.retain(|key, _| !key.starts_with("catalog"));
    snapshot
        .objects
        .extend(older.objects.into_iter().filter(|(key, _)| key.starts_with("catalog")));
    let is_own_layer = |key: &&String| key.contains(&id.to_string()) && key.ends_with(".delta");
    let key = snapshot.objects.keys().find(is_own_layer).unwrap().clone();
    let layer = snapshot.objects.remove(&key).unwrap();
    snapshot.run_recovery(false).await.unwrap();
    snapshot.objects.insert(key, layer);
    assert_eq!(read_version(&start_cluster(&mut snapshot).await, id).await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn an_older_manifest_does_not_revive_a_purged_database() {
    for (delay_s, expected) in [(3, Outcome::Repaired), (60, Outcome::NotRecovered)] {
        let cluster = Cluster::start(1).await;
        let id = cluster.create_counter("orders", 0).await.id;
        let branch_id = create_branch(&cluster, id, "branch", None).await.get_id();
        let older_content = cluster.store.get_object(&get_manifest_key(id)).unwrap();
        cluster.client.purge_database(id).await.unwrap();
        sleep(Duration::from_secs(delay_s)).await;
        let mut snapshot = capture_snapshot(&cluster);
        snapshot.objects.insert(get_manifest_key(id), older_content);
        let findings = snapshot.run_recovery(false).await.unwrap();
        assert!(findings.iter().map(|finding| finding.outcome).eq([expected]), "{findings:?}");
        let cluster = start_cluster(&mut snapshot).await;
        let result = cluster.client.get_database(id).await;
        assert_eq!(get_error_code(result), Some(ErrorCode::DatabaseNotFound));
        assert_eq!(read_version(&cluster, branch_id).await, Ok(1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_catalog_from_its_backup_keeps_a_purge_that_has_not_begun() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    cluster.client.delete_database(id).await.unwrap();
    let _pause = cluster.pause_at("delete.before_purge", None);
    cluster.client.undelete_database(parse_name("orders"), None, None).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let mut snapshot = capture_snapshot(&cluster);
    snapshot.objects.remove("catalog/head");
    snapshot.run_recovery(false).await.unwrap();
    assert_eq!(snapshot.run_recovery(false).await.unwrap(), []);
    let cluster = start_cluster(&mut snapshot).await;
    cluster.wait_until_settled().await;
    assert!(cluster.get_manifest(id).await.is_purged());
}

#[tokio::test(start_paused = true)]
async fn the_tombstone_of_an_origin_without_objects_is_written_again() {
    let cluster = Cluster::start(1).await;
    let info = cluster.client.create_database(parse_name("orders"), Default::default()).await;
    let id = info.unwrap().id;
    cluster.client.delete_database(id).await.unwrap();
    cluster.client.undelete_database(parse_name("orders"), None, None).await.unwrap();
    cluster.wait_until_settled().await;
    let mut snapshot = capture_snapshot(&cluster);
    snapshot.objects.remove(&get_manifest_key(id));
    let findings = snapshot.run_recovery(false).await.unwrap();
    assert!(findings.iter().map(|it| it.outcome).eq([Outcome::Repaired]), "{findings:?}");
    assert!(snapshot.create_cluster().get_manifest(id).await.is_purged());
}

#[tokio::test(start_paused = true)]
async fn one_recovery_of_a_lost_catalog_ends_a_branch_that_has_no_object() {
    let cluster = Cluster::start(1).await;
    let counter = cluster.create_counter("orders", 0).await;
    let branch_id = create_branch(&cluster, counter.id, "test", None).await.get_id();
    let mut snapshot = capture_snapshot(&cluster);
    // So it is before the creation has stored the branch's manifest.
    let branch_prefix = format!("databases/{branch_id}/");
    snapshot
        .objects
        .retain(|key, _| !key.starts_with("catalog") && !key.starts_with(&branch_prefix));
    for is_dry_run in [true, false] {
        let findings = snapshot.run_recovery(is_dry_run).await.unwrap();
        let finding = findings.iter().find(|it| it.database_id == Some(branch_id));
        assert_eq!(finding.map(|it| it.outcome), Some(Outcome::PossibleLoss), "{findings:?}");
    }
    assert_eq!(snapshot.run_recovery(false).await.unwrap(), []);
    let cluster = start_cluster(&mut snapshot).await;
    cluster.client.open_database(counter.id).await.unwrap().compact().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_log_that_only_a_manifest_copy_names_is_salvaged() {
    let cluster = Cluster::start(1).await;
    cluster.create_counter("orders", 0).await.database.flush().await.unwrap();
    let key = format!("logs/{}/header", cluster.get_server(0).await.log_id);
    let mut snapshot = capture_snapshot(&cluster);
    snapshot.objects.retain(|key, _| key == "cluster" || key.contains("/layers/"));
    let findings = snapshot.run_recovery(false).await.unwrap();
    assert!(findings.iter().any(|finding| finding.key == key), "{findings:?}");
}
