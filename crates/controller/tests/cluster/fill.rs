//! A new server gets its share of the databases, and such background work yields to commits.

use std::time::Duration;

use futures::future::try_join_all;
use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_protocol::control::{CreateOptions, DatabaseUpdate};
use tokio::time::{Instant, sleep, timeout};

use crate::harness::*;

const FILL_DURATION: Duration = Duration::from_secs(15);

#[tokio::test(start_paused = true)]
async fn a_new_server_gets_its_share_once_even_across_a_restart_of_the_controller() {
    let mut cluster = Cluster::start(2).await;
    let mut counters = cluster.create_counters(200, 0).await;
    counters.extend(cluster.create_counters(100, 1).await);
    cluster.start_server(2);
    sleep(Duration::from_secs(1)).await;
    cluster.restart_controller().await;
    sleep(FILL_DURATION).await;
    assert_eq!(cluster.list_database_counts().await, [100, 100, 100]);

    cluster.create_counters(60, 2).await;
    for counter in &counters[200..] {
        cluster.client.move_database(counter.id, get_server_id(0)).await.unwrap();
    }
    cluster.terminate_server(1).await;
    cluster.start_server(1);
    sleep(FILL_DURATION).await;
    assert_eq!(cluster.list_database_counts().await, [200, 0, 160]);
    verify_all(&mut counters).await;
}

#[tokio::test(start_paused = true)]
async fn a_fill_waits_while_rebalancing_is_paused_and_leaves_pinned_databases() {
    let mut cluster = Cluster::start(1).await;
    for counter in &cluster.create_counters(100, 0).await[10..] {
        let update = DatabaseUpdate { is_pinned: Some(true), ..DatabaseUpdate::default() };
        cluster.client.update_database(counter.id, update).await.unwrap();
    }
    cluster.client.set_rebalance_paused(true).await.unwrap();
    cluster.start_server(1);
    sleep(FILL_DURATION).await;
    assert_eq!(cluster.list_database_counts().await, [100, 0]);
    cluster.client.set_rebalance_paused(false).await.unwrap();
    sleep(FILL_DURATION).await;
    assert_eq!(cluster.list_database_counts().await, [90, 10]);
}

#[tokio::test(start_paused = true)]
async fn the_replacement_of_a_lost_server_relieves_the_survivors() {
    let mut cluster = Cluster::start(3).await;
    for index in 0..3 {
        cluster.create_counters(50, index).await;
    }
    cluster.kill_server(0).await;
    sleep(FILL_DURATION).await;
    cluster.start_server(3);
    sleep(FILL_DURATION).await;
    assert_eq!(cluster.list_database_counts().await, [0, 50, 50, 50]);
}

#[tokio::test(start_paused = true)]
async fn budgeted_work_slows_down_while_commits_are_slower_than_usual() {
    let cluster = Cluster::start(2).await;
    let mut counters = cluster.create_counters(1, 0).await;
    let mut durations = Vec::new();
    for extra_latency in [Duration::ZERO, Duration::from_millis(50)] {
        let run_deletions = async {
            let create_database = |index| {
                let options =
                    CreateOptions { server: Some(get_server_id(1)), ..CreateOptions::default() };
                cluster.client.create_database(parse_name(&format!("database-{index}")), options)
            };
            let databases = try_join_all((0..3000).map(create_database)).await.unwrap();
            sleep(Duration::from_secs(12)).await;
            cluster.store.set_extra_latency("server-0/", extra_latency);
            sleep(Duration::from_secs(2)).await;
            let start_time = Instant::now();
            let deletions =
                databases.iter().map(|database| cluster.client.delete_database(database.id));
            try_join_all(deletions).await.unwrap();
            durations.push(start_time.elapsed());
        };
        measure_pause(&mut counters, run_deletions).await;
    }
    assert!(durations[1] > durations[0] * 3 / 2, "{durations:?}");
}

#[tokio::test(start_paused = true)]
async fn a_fill_outlasts_a_short_fault_of_its_source() {
    let mut cluster = Cluster::start(1).await;
    cluster.create_counters(128, 0).await;
    cluster.network.partition_hosts("server-0", CONTROLLER);
    cluster.start_server(1);
    sleep(Duration::from_secs(4)).await;
    cluster.network.heal_all();
    sleep(FILL_DURATION).await;
    assert_eq!(cluster.list_database_counts().await, [64, 64]);
}

#[tokio::test(start_paused = true)]
async fn a_fill_outlasts_a_restart_of_its_source() {
    let mut cluster = Cluster::start(2).await;
    for index in 0..2 {
        cluster.create_counters(48, index).await;
    }
    cluster.start_server(2);
    sleep(Duration::from_secs(1)).await;
    cluster.terminate_server(0).await;
    sleep(Duration::from_secs(8)).await;
    cluster.start_server(0);
    sleep(FILL_DURATION).await;
    assert_eq!(cluster.list_database_counts().await, [32, 32, 32]);
}

#[tokio::test(start_paused = true)]
async fn a_fill_does_not_wait_for_a_damaged_database() {
    let mut cluster = Cluster::start(2).await;
    cluster.create_counters(120, 1).await;
    let id = cluster.create_counter("damaged", 0).await.id;
    cluster.store.remove_object(&format!("databases/{id}/manifest"));
    _ = timeout(FILL_DURATION, cluster.client.drain_server(get_server_id(0))).await;
    cluster.start_server(2);
    sleep(FILL_DURATION).await;
    assert_eq!(cluster.list_database_counts().await, [1, 60, 60]);
}

async fn check_requested_moves_stay(action: impl AsyncFnOnce(&mut Cluster)) {
    let mut cluster = Cluster::start(3).await;
    let mut counters = Vec::new();
    for index in 0..3 {
        counters.extend(cluster.create_counters(60, index).await);
    }
    cluster.client.set_rebalance_paused(true).await.unwrap();
    cluster.start_server(3);
    cluster.kill_server(0).await;
    sleep(FILL_DURATION).await;
    cluster.client.set_rebalance_paused(false).await.unwrap();
    sleep(FILL_DURATION).await;
    assert_eq!(cluster.list_database_counts().await, [0, 60, 60, 60]);

    let databases = cluster.client.list_all_databases(true).await.unwrap();
    for info in databases.iter().filter(|info| info.server.id == get_server_id(3)).take(10) {
        cluster.client.move_database(info.id, get_server_id(1)).await.unwrap();
    }
    action(&mut cluster).await;
    sleep(FILL_DURATION).await;
    assert!(cluster.list_database_counts().await.ends_with(&[70, 60, 50]), "the fill has resumed");
    verify_all(&mut counters).await;
}

#[tokio::test(start_paused = true)]
async fn a_fill_that_waits_for_a_stopped_server_reverts_no_requested_move() {
    check_requested_moves_stay(async |_| {}).await;
}

#[tokio::test(start_paused = true)]
async fn a_suspended_fill_reverts_no_requested_move_on_the_next_leader() {
    check_requested_moves_stay(async |cluster| cluster.restart_controller().await).await;
}

#[tokio::test(start_paused = true)]
async fn a_suspended_fill_reverts_no_requested_move_after_the_removal_of_the_lost_server() {
    check_requested_moves_stay(async |cluster| {
        cluster.client.remove_server(get_server_id(0)).await.unwrap()
    })
    .await;
}

/// Leaves a database on server 1 that cannot return to server 0.
pub async fn displace_damaged_database(cluster: &Cluster) {
    let id = cluster.create_counter("damaged", 0).await.id;
    cluster.client.drain_server(get_server_id(0)).await.unwrap();
    cluster.store.remove_object(&format!("databases/{id}/manifest"));
    cluster.client.activate_server(get_server_id(0)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_fill_does_not_wait_for_the_return_of_a_damaged_database() {
    let mut cluster = Cluster::start(2).await;
    cluster.create_counters(119, 1).await;
    displace_damaged_database(&cluster).await;
    cluster.start_server(2);
    sleep(FILL_DURATION).await;
    assert_eq!(cluster.list_database_counts().await, [0, 80, 40]);
}

#[tokio::test(start_paused = true)]
async fn a_move_that_keeps_failing_does_not_keep_a_fill_open() {
    let mut cluster = Cluster::start(1).await;
    let counters = cluster.create_counters(80, 0).await;
    // A fill begins with the lowest id.
    let id = counters.iter().map(|counter| counter.id).min().unwrap();
    let filter = RequestFilter::new(RequestKind::Get, format!("databases/{id}/manifest"));
    let _fault = cluster.store.intercept_requests(filter, Interception::Fail);
    cluster.start_server(1);
    sleep(Duration::from_secs(300)).await;
    assert_eq!(cluster.list_database_counts().await, [41, 39]);
    for index in 0..20 {
        cluster.create_counter(&format!("later-{index}"), 0).await;
    }
    sleep(FILL_DURATION).await;
    assert_eq!(cluster.list_database_counts().await, [61, 39], "the fill is still open");
}
