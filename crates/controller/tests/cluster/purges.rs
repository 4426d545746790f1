//! What a deletion needs, and what it reports.

use std::time::Duration;

use pagestore_bucket::MemoryFaults;
use pagestore_client::{DatabaseSelector, DeletionMode, DeletionResult};
use pagestore_manifest::get_manifest_key;
use pagestore_protocol::control::{DatabaseUpdate, ServerState};
use pagestore_types::{ApiError, ErrorCode};
use tokio::time::sleep;

use crate::{branches::create_branch, harness::*};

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
        let cluster = Cluster::start(1).await;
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
