//! Takeover by a standby, and two controllers that both believe that they are active.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter};
use pagestore_protocol::control::{ControllerRequest, CreateOptions, DatabaseInfo};
use pagestore_types::ErrorCode;
use tokio::time::{Instant, sleep};

use crate::{
    databases::{MOVE_FAILPOINTS, request_move},
    harness::*,
};

async fn start_with_standby(server_count: usize) -> Cluster {
    let mut cluster = Cluster::start(server_count).await;
    cluster.start_controller(STANDBY).await;
    sleep(Duration::from_secs(10)).await;
    assert!(!cluster.get_controller(STANDBY).is_active());
    cluster
}

#[tokio::test(start_paused = true)]
async fn the_standby_takes_over_within_5_seconds_and_fails_no_server_over() {
    let mut cluster = start_with_standby(2).await;
    let processes = cluster.list_processes().await;
    let start_time = Instant::now();
    cluster.network.isolate_host(CONTROLLER);
    cluster.crash_controller(CONTROLLER);
    cluster.client.create_database(parse_name("orders"), CreateOptions::default()).await.unwrap();
    assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
    sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.list_processes().await, processes);
}

#[tokio::test(start_paused = true)]
async fn a_terminated_controller_hands_over_at_once() {
    let mut cluster = start_with_standby(1).await;
    let start_time = Instant::now();
    cluster.terminate_controller(CONTROLLER).await;
    cluster.get_controller(STANDBY).wait_until_active().await;
    assert!(start_time.elapsed() < Duration::from_millis(500), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_is_cut_off_from_the_store_loses_its_servers_and_clients() {
    let mut cluster = start_with_standby(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    cluster.store.set_disconnected(CONTROLLER, true);
    sleep(Duration::from_secs(10)).await;
    cluster.kill_server(0).await;
    counter.verify().await;
    cluster.store.set_disconnected(CONTROLLER, false);
    wait_until(async || !cluster.get_controller(CONTROLLER).is_active()).await;
    assert!(cluster.get_controller(STANDBY).is_active());
}

#[tokio::test(start_paused = true)]
async fn a_former_leader_never_resolves_a_name_to_a_deleted_database() {
    let cluster = start_with_standby(2).await;
    let counter = cluster.create_counter("orders", 0).await;
    cluster.store.set_disconnected(CONTROLLER, true);
    cluster.get_controller(STANDBY).wait_until_active().await;
    // From now on the standby can delete the database, whether or not the servers have noticed it.
    for _ in 0..20 {
        let lookup = ControllerRequest::GetDatabase { database: parse_name("orders").into() };
        let answer = cluster.call_controller::<DatabaseInfo>(CONTROLLER, lookup).await;
        assert_eq!(get_error_code(answer), Some(ErrorCode::Unavailable));
    }
    assert_eq!(cluster.client.get_database(parse_name("orders")).await.unwrap().id, counter.id);
}

#[tokio::test(start_paused = true)]
async fn a_former_leader_that_continues_a_move_loses_no_data() {
    for step in MOVE_FAILPOINTS {
        let cluster = start_with_standby(3).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        let failpoint = cluster.pause_at(step, None);
        cluster.run_until_failpoint(request_move(&counter, 1), &failpoint).await;
        let filter = RequestFilter::for_keys("catalog/").with_client(CONTROLLER);
        let _stall = cluster.store.intercept_requests(filter, Interception::Stall);
        cluster.get_controller(STANDBY).wait_until_active().await;
        cluster.client.move_database(counter.id, get_server_id(0)).await.unwrap();
        counter.verify().await;

        let new_id = cluster.create_counter("new", 2).await.id;
        let lookup = ControllerRequest::GetDatabase { database: new_id.into() };
        let stale_answer = cluster.call_controller::<DatabaseInfo>(CONTROLLER, lookup).await;
        assert_eq!(get_error_code(stale_answer), Some(ErrorCode::Unavailable));

        assert!(cluster.get_controller(CONTROLLER).is_active());
        failpoint.release();
        sleep(Duration::from_secs(1)).await;
        counter.verify().await;
        // The lookups make the active controller compare its route with the manifest.
        wait_until(async || {
            let route = cluster.client.get_database(counter.id).await.unwrap().server;
            cluster.get_manifest(counter.id).await.ownership.get_server() == Some(&route)
        })
        .await;
    }
}
