//! What a deletion needs, and what it reports.

use std::time::Duration;

use pagestore_bucket::{Interception, MemoryFaults, RequestFilter, RequestKind};
use pagestore_client::{DatabaseSelector, DeletionMode, DeletionResult};
use pagestore_manifest::{BranchReferences, TombstoneCache, get_manifest_key};
use pagestore_protocol::control::{DatabaseUpdate, ServerState};
use pagestore_types::{ApiError, ErrorCode, Lsn};
use tokio::time::sleep;

use crate::{
    branches::{add_value, create_branch, list_layer_keys, read_value},
    harness::*,
};

#[tokio::test(start_paused = true)]
async fn a_purge_needs_no_server() {
    let mut cluster = Cluster::start(1).await;
    let id = cluster.create_counter("first", 0).await.id;
    cluster.create_counter("second", 0).await;
    cluster.terminate_server(0).await;
    cluster.wait_for_state(0, ServerState::Down).await;
    let update = DatabaseUpdate { is_protected: Some(false), ..DatabaseUpdate::default() };
    cluster.client.update_database(parse_name("second"), update).await.unwrap();
    for selector in [DatabaseSelector::from(id), parse_name("second").into()] {
        cluster.client.purge_database(selector).await.unwrap();
    }
    assert_eq!(cluster.client.list_all_databases(true).await.unwrap(), []);
}

/// Runs a deletion, and drops the controller's response to its first attempt.
async fn delete_with_lost_response(
    cluster: &Cluster,
    selector: DatabaseSelector,
    mode: DeletionMode,
) -> Result<DeletionResult, ApiError> {
    cluster.network.set_link_delay(CONTROLLER, "client", Duration::from_millis(100));
    let lose_response = async {
        let controller = cluster.get_controller(CONTROLLER);
        wait_until(async || controller.encode_metrics().contains("delete_database")).await;
        cluster.network.reset_connections("client");
    };
    tokio::join!(cluster.client.delete_database_with_mode(selector, mode), lose_response).0
}

#[tokio::test(start_paused = true)]
async fn a_deletion_whose_response_is_lost_has_its_real_result() {
    for mode in [DeletionMode::Purge, DeletionMode::Recoverable] {
        let cluster = Cluster::start(1).await;
        let id = cluster.create_counter("orders", 0).await.id;
        create_branch(&cluster, id, "copy", None).await;
        let result =
            delete_with_lost_response(&cluster, parse_name("orders").into(), mode).await.unwrap();
        match mode {
            DeletionMode::Purge => assert_eq!(result.remaining_branches, [parse_name("copy")]),
            DeletionMode::Recoverable => assert!(result.purge_time.is_some()),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_retried_purge_of_a_renamed_database_fails() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    cluster.client.rename_database(counter.id, parse_name("archive")).await.unwrap();
    let selector = DatabaseSelector { name: Some(parse_name("orders")), id: Some(counter.id) };
    let result = delete_with_lost_response(&cluster, selector, DeletionMode::Purge).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::DatabaseNotFound));
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_purge_names_an_indirect_branch_or_fails() {
    for is_damaged in [false, true] {
        let mut cluster = Cluster::start(1).await;
        let mut ids = vec![cluster.create_counter("orders", 0).await.id];
        for depth in 1..=60 {
            let name = format!("depth-{depth}");
            ids.push(create_branch(&cluster, ids[depth - 1], &name, None).await.get_id());
        }
        for &id in &ids[1..60] {
            cluster.client.purge_database(id).await.unwrap();
        }
        match is_damaged {
            true => cluster.store.set_object(&get_manifest_key(ids[1]), "damaged"),
            false => {
                cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(100)))
            }
        }
        // The former term has cached the tombstones.
        cluster.restart_controller().await;
        let result = cluster.client.purge_database(ids[0]).await;
        let expected = match is_damaged {
            true => Err(ErrorCode::DataCorrupt),
            false => Ok(vec![parse_name("depth-60")]),
        };
        assert_eq!(result.map(|it| it.remaining_branches).map_err(|error| error.code), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn the_audit_does_not_suspect_a_database_in_its_grace_period() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    cluster.client.delete_database(id).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    cluster.store.take_requests();
    sleep(Duration::from_secs(70)).await;
    let mut requests = cluster.store.take_requests();
    requests.retain(|request| &*request.client_name == CONTROLLER);
    assert!(requests.iter().any(|request| request.key == "databases/"));
    assert!(requests.iter().all(|request| request.key != get_manifest_key(id)));
}

#[tokio::test(start_paused = true)]
async fn a_purge_fences_its_owner_if_every_server_has_exited() {
    let mut cluster = Cluster::start(2).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let mut other = cluster.create_counter("other", 0).await;
    cluster.kill_server(0).await;
    cluster.kill_server(1).await;
    cluster.client.purge_database(id).await.unwrap();
    assert_ne!(cluster.get_server(1).await.state, ServerState::Down);
    cluster.start_server(0);
    other.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_pending_creation_of_a_descendant_only_delays_a_compaction() {
    let cluster = Cluster::start(1).await;
    let root = cluster.create_counter("root", 0).await.database;
    let parent = create_branch(&cluster, root.get_id(), "parent", None).await;
    add_value(&root, [0], 1, 1).await;
    root.expire_versions(Lsn(2)).await.unwrap();
    let failpoint = cluster.pause_at("create.before_manifest", None);
    let delay_manifest = async {
        failpoint.wait_until_reached().await;
        // The owner records the id of the branch, and then waits for this upload.
        add_value(&parent, [0], 1, 1).await;
        let filter = RequestFilter::new(RequestKind::Put, ".delta");
        let _stall = cluster.store.intercept_requests(filter, Interception::Stall);
        drop(failpoint);
        sleep(Duration::from_secs(8)).await;
    };
    let use_root = async {
        wait_until(async || !cluster.get_manifest(parent.get_id()).await.branch_ids.is_empty())
            .await;
        let root_manifest = cluster.get_manifest(root.get_id()).await;
        let cache = TombstoneCache::default();
        let search = BranchReferences::load(&cluster.bucket, &cache, &root_manifest);
        let (search, compaction) = tokio::join!(search, root.compact());
        assert_eq!(compaction, Ok(()));
        assert_eq!(ApiError::from(search.unwrap_err()).code, ErrorCode::Unavailable);
    };
    let creation = create_branch(&cluster, parent.get_id(), "child", None);
    let ((), (), child) = tokio::join!(delay_manifest, use_root, creation);
    assert_eq!(read_value(&child, 2).await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_purge_stays_pending_until_the_manifests_that_it_needs_are_repaired() {
    for (is_own_manifest, is_lost) in [(true, true), (true, false), (false, true), (false, false)] {
        let cluster = Cluster::start(1).await;
        let id = cluster.create_counter("orders", 0).await.id;
        let branch_id = create_branch(&cluster, id, "copy", None).await.get_id();
        cluster.client.delete_database(id).await.unwrap();
        cluster.client.purge_database(branch_id).await.unwrap();
        cluster.wait_until_settled().await;
        let key = get_manifest_key(if is_own_manifest { id } else { branch_id });
        let content = cluster.store.get_object(&key).unwrap();
        match is_lost {
            true => cluster.store.remove_object(&key),
            false => cluster.store.set_object(&key, "damaged"),
        }
        let result = cluster.client.purge_database(id).await;
        assert_eq!(get_error_code(result), Some(ErrorCode::DataCorrupt));
        for _ in 0..120 {
            assert_eq!(cluster.client.get_cluster().await.unwrap().pending_purge_count, 1);
            sleep(Duration::from_secs(1)).await;
        }
        assert_ne!(list_layer_keys(&cluster), [""; 0]);
        cluster.store.set_object(&key, content);
        cluster.wait_until_settled().await;
        assert_eq!(list_layer_keys(&cluster), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_manifest_of_a_branch_is_not_taken_for_a_pending_creation() {
    let cluster = Cluster::start(1).await;
    let parent = cluster.create_counter("orders", 0).await.database;
    let branch = create_branch(&cluster, parent.get_id(), "copy", None).await;
    cluster.store.remove_object(&get_manifest_key(branch.get_id()));
    add_value(&parent, [0], 1, 1).await;
    parent.expire_versions(Lsn(2)).await.unwrap();
    assert_eq!(get_error_code(parent.compact().await), Some(ErrorCode::DataCorrupt));
}

#[tokio::test(start_paused = true)]
async fn a_compaction_reports_a_descendant_that_has_lost_its_manifest_and_all_copies() {
    let cluster = Cluster::start(1).await;
    let root = cluster.create_counter("root", 0).await.database;
    let parent = create_branch(&cluster, root.get_id(), "parent", None).await;
    let child = create_branch(&cluster, parent.get_id(), "child", None).await;
    child.detach().await.unwrap();
    add_value(&root, [0], 1, 1).await;
    root.expire_versions(Lsn(2)).await.unwrap();
    let prefix = format!("databases/{}/", child.get_id());
    cluster.store.list_keys(&prefix).iter().for_each(|key| cluster.store.remove_object(key));
    let result = tokio::time::timeout(Duration::from_secs(30), root.compact()).await;
    let error = result.expect("compact keeps getting a retryable error").unwrap_err();
    assert!(error.code == ErrorCode::DataCorrupt && error.message.contains(&prefix), "{error}");
}
