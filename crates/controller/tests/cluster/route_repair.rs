//! Requests of a former leader, which change a manifest behind the catalog.

use std::time::Duration;

use pagestore_protocol::control::{ServerRequest, ServerState};
use pagestore_types::{DatabaseId, ErrorCode, ServerAddress};
use tokio::time::sleep;

use crate::{
    branches::{create_branch, read_value},
    databases::request_move,
    harness::*,
};

/// Releases a database on server 0, as a late request of a former leader does.
async fn release_to_server(cluster: &Cluster, id: DatabaseId, index: usize) {
    let successor =
        Some(ServerAddress { id: get_server_id(index), address: format!("server-{index}:1") });
    let release = ServerRequest::Release { successor, has_read_period: false };
    cluster.call_server(0, id, release).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_controller_without_the_lease_releases_no_database() {
    let cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let pause = cluster.pause_at("move.before_release", None);
    cluster.run_until_failpoint(request_move(&counter, 1), &pause).await;
    cluster.store.set_disconnected(CONTROLLER, true);
    sleep(Duration::from_secs(3)).await;
    drop(pause);
    sleep(Duration::from_secs(3)).await;
    let ownership = cluster.get_manifest(counter.id).await.owner.ownership;
    assert_eq!(ownership.get_server().unwrap().id, get_server_id(0));

    cluster.store.set_disconnected(CONTROLLER, false);
    cluster.wait_until_settled().await;
    cluster.assert_served_by(&counter, 1).await;
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_branch_and_a_rename_find_an_owner_that_the_route_does_not_name() {
    let cluster = Cluster::start(2).await;
    let counters = cluster.create_counters(2, 0).await;
    // The first seconds of a term have a scan of their own.
    sleep(Duration::from_secs(10)).await;
    release_to_server(&cluster, counters[0].id, 1).await;
    let branch = create_branch(&cluster, counters[0].id, "copy", None).await;
    assert_eq!(read_value(&branch, 1).await, 1);
    release_to_server(&cluster, counters[1].id, 1).await;
    cluster.client.rename_database(counters[1].id, parse_name("archive")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_drained_server_keeps_no_database_that_the_catalog_routes_elsewhere() {
    let cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    sleep(Duration::from_secs(10)).await;
    let id = counter.id;
    let move_behind_catalog = async || {
        release_to_server(&cluster, id, 1).await;
        cluster.call_server(1, id, ServerRequest::Attach).await.unwrap();
    };
    move_behind_catalog().await;
    wait_until(async || cluster.get_server(1).await.load.attached_database_count == 1).await;
    cluster.client.drain_server(get_server_id(1)).await.unwrap();
    cluster.assert_served_by(&counter, 0).await;

    move_behind_catalog().await;
    sleep(Duration::from_secs(10)).await;
    cluster.assert_served_by(&counter, 0).await;
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_drain_that_an_activation_cancels_fails() {
    let cluster = Cluster::start(2).await;
    cluster.create_counter("orders", 0).await;
    let pause = cluster.pause_at("move.before_release", None);
    let activate = async {
        pause.wait_until_reached().await;
        cluster.client.activate_server(get_server_id(0)).await.unwrap();
    };
    let result = tokio::join!(cluster.client.drain_server(get_server_id(0)), activate).0;
    assert_eq!(get_error_code(result), Some(ErrorCode::InvalidArgument));
    assert_eq!(cluster.get_server(0).await.state, ServerState::Active);
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_move_stores_no_route_to_a_removed_server() {
    let mut cluster = Cluster::start(3).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let failpoint = cluster.panic_at("move.before_prefetch");
    cluster.run_until_failpoint(request_move(&counter, 1), &failpoint).await;
    // A retry of the move must not attach the database between these two calls.
    let pause = cluster.pause_at("move.before_attach", None);
    release_to_server(&cluster, counter.id, 2).await;
    cluster.call_server(2, counter.id, ServerRequest::Attach).await.unwrap();
    pause.release();
    // The drain cancels the move, which then waits for server 0 to end its read period.
    cluster.network.block_link(CONTROLLER, "server-0");
    let client = cluster.client.clone();
    let remove_owner = async {
        sleep(Duration::from_millis(1200)).await;
        failpoint.release();
        cluster.kill_server(2).await;
        cluster.wait_for_state(2, ServerState::Down).await;
        cluster.client.remove_server(get_server_id(2)).await.unwrap();
        cluster.network.heal_all();
    };
    tokio::join!(client.drain_server(get_server_id(1)), remove_owner).0.unwrap();
    cluster.wait_until_settled().await;
    cluster.assert_served_by(&counter, 0).await;
    counter.verify().await;
}
