//! Rebalancing by the load that real servers report.

use std::time::Duration;

use futures::future::join_all;
use pagestore_platform::{ClockReading, ClockSource};
use pagestore_protocol::control::{
    ControllerRequest, DatabaseInfo, DatabaseUpdate, RebalanceState,
};
use pagestore_types::Lsn;
use tokio::time::{Instant, sleep};

use crate::{fill::displace_damaged_database, harness::*};

/// Reads about 600 pages per second from each database.
async fn read_for(counters: &[Counter], duration: Duration) {
    let end_time = Instant::now() + duration;
    let read = async |counter: &Counter| {
        while Instant::now() < end_time {
            counter.database.with_retry_budget(false).read_pages(&[0; 60], Lsn(1)).await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
    };
    join_all(counters.iter().map(read)).await;
}

#[tokio::test(start_paused = true)]
async fn nothing_moves_by_default() {
    let cluster = Cluster::start(2).await;
    let counters = cluster.create_counters(4, 0).await;
    read_for(&counters, Duration::from_secs(20)).await;
    assert_eq!(cluster.list_database_counts().await, [4, 0]);
}

#[tokio::test(start_paused = true)]
async fn load_evens_out_except_while_paused_and_for_pinned_databases() {
    let mut cluster = Cluster::new();
    cluster.is_rebalance_enabled = true;
    let cluster = cluster.start_nodes(2).await;
    let counters = cluster.create_counters(4, 0).await;
    for counter in &counters[..2] {
        let pin = DatabaseUpdate { is_pinned: Some(true), ..DatabaseUpdate::default() };
        cluster.client.update_database(counter.id, pin).await.unwrap();
    }
    let paused = cluster.client.set_rebalance_paused(true).await.unwrap();
    assert_eq!(paused.rebalance_state, RebalanceState::Paused);
    read_for(&counters, Duration::from_secs(20)).await;
    assert_eq!(cluster.list_database_counts().await, [4, 0]);

    cluster.client.set_rebalance_paused(false).await.unwrap();
    read_for(&counters, Duration::from_secs(60)).await;
    for (counter, server_index) in counters.iter().zip([0, 0, 1, 1]) {
        cluster.assert_served_by(counter, server_index).await;
    }
    let metrics = cluster.get_controller(CONTROLLER).encode_metrics();
    assert!(metrics.contains(r#"operation_duration_seconds_count{kind="rebalance"} 2"#));
}

#[tokio::test(start_paused = true)]
async fn server_that_stays_saturated_loses_databases_although_its_load_is_average() {
    let mut cluster = Cluster::new();
    cluster.is_rebalance_enabled = true;
    cluster.start_server_with(1, |options| options.settings.wait_memory_bytes = 512 << 10);
    let cluster = cluster.start_nodes(1).await;
    let mut counters = Vec::new();
    for index in 0..16 {
        counters.push(cluster.create_counter(&format!("database-{index}"), index % 2).await);
    }
    let pin = DatabaseUpdate { is_pinned: Some(true), ..DatabaseUpdate::default() };
    cluster.client.update_database(counters[1].id, pin).await.unwrap();
    let heavy = &counters[1].database;
    let wait_repeatedly = async |_| {
        loop {
            let _ = heavy.read_changes(Lsn(1), Duration::from_secs(5)).await;
        }
    };
    let check_placement = async {
        read_for(&counters, Duration::from_secs(25)).await;
        let shortage = heavy.describe().await.unwrap().server_shortages.remove(0);
        assert_eq!(shortage.heaviest_databases, [heavy.get_id()]);
        assert_eq!(cluster.list_database_counts().await, [8, 8]);
        read_for(&counters, Duration::from_secs(15)).await;
        assert!(cluster.list_database_counts().await[1] < 8);
    };
    tokio::select! {
        biased;
        () = check_placement => {}
        _ = join_all((0..500).map(wait_repeatedly)) => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebalanced_database_stays_across_a_restart_of_the_controller() {
    let mut cluster = Cluster::new();
    cluster.is_rebalance_enabled = true;
    let mut cluster = cluster.start_nodes(2).await;
    let mut counters = Vec::new();
    for (index, server_index) in [0, 0, 0, 1, 1, 1].into_iter().enumerate() {
        counters.push(cluster.create_counter(&format!("database-{index}"), server_index).await);
        let pin = DatabaseUpdate { is_pinned: Some(index != 2), ..DatabaseUpdate::default() };
        cluster.client.update_database(counters[index].id, pin).await.unwrap();
    }
    read_for(&counters[..3], Duration::from_secs(20)).await;
    cluster.assert_served_by(&counters[2], 1).await;
    cluster.restart_controller().await;
    read_for(&counters[2..], Duration::from_secs(30)).await;
    cluster.assert_served_by(&counters[2], 1).await;
    sleep(Duration::from_secs(600)).await;
    read_for(&counters[2..], Duration::from_secs(30)).await;
    cluster.assert_served_by(&counters[2], 0).await;
}

#[tokio::test(start_paused = true)]
async fn load_evens_out_although_a_damaged_database_cannot_return_to_its_server() {
    let mut cluster = Cluster::new();
    cluster.is_rebalance_enabled = true;
    let cluster = cluster.start_nodes(2).await;
    displace_damaged_database(&cluster).await;
    let counters = cluster.create_counters(4, 0).await;
    read_for(&counters, Duration::from_secs(60)).await;
    assert_eq!(cluster.list_database_counts().await, [2, 3]);
}

#[tokio::test(start_paused = true)]
async fn load_evens_out_although_a_fill_has_selected_a_damaged_database() {
    let mut cluster = Cluster::new();
    cluster.is_rebalance_enabled = true;
    let mut cluster = cluster.start_nodes(1).await;
    let mut counters = cluster.create_counters(128, 0).await;
    counters.sort_by_key(|counter| counter.id);
    cluster.store.remove_object(&format!("databases/{}/manifest", counters[0].id));
    cluster.start_server(1);
    sleep(Duration::from_secs(15)).await;
    assert_eq!(cluster.list_database_counts().await, [65, 63]);
    read_for(&counters[124..], Duration::from_secs(60)).await;
    assert_eq!(cluster.list_database_counts().await, [63, 65]);
}

#[tokio::test(start_paused = true)]
async fn no_database_is_rebalanced_to_a_server_that_its_client_cannot_reach() {
    let mut cluster = Cluster::new();
    cluster.is_rebalance_enabled = true;
    let cluster = cluster.start_nodes(2).await;
    let counters =
        [cluster.create_counter("reported", 0).await, cluster.create_counter("other", 1).await];
    let pin = DatabaseUpdate { is_pinned: Some(true), ..DatabaseUpdate::default() };
    cluster.client.update_database(counters[1].id, pin).await.unwrap();
    sleep(Duration::from_secs(3)).await;
    for _ in 0..12 {
        let report = ControllerRequest::GetDatabase {
            database: counters[0].id.into(),
            unreachable_server: Some(get_server_id(0)),
            is_catalog_only: false,
        };
        cluster.call_controller::<DatabaseInfo>(CONTROLLER, report).await.unwrap();
        sleep(Duration::from_millis(250)).await;
    }
    for _ in 0..15 {
        assert_eq!(cluster.list_database_counts().await, [0, 2]);
        join_all([(); 4].map(|()| read_for(&counters, Duration::from_secs(1)))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebalanced_database_stays_although_the_clock_of_the_controller_was_wrong() {
    for error_ms in [-720_000, 720_000] {
        let mut cluster = Cluster::new();
        cluster.is_rebalance_enabled = true;
        let cluster = cluster.start_nodes(2).await;
        let mut counters = Vec::new();
        for (index, server_index) in [0, 0, 0, 1, 1, 1].into_iter().enumerate() {
            counters.push(cluster.create_counter(&format!("database-{index}"), server_index).await);
            let pin = DatabaseUpdate { is_pinned: Some(index != 2), ..DatabaseUpdate::default() };
            cluster.client.update_database(counters[index].id, pin).await.unwrap();
        }
        // The in-memory store reports no time by itself.
        let environment = cluster.get_controller_environment();
        let (time, arrival_time) = (environment.get_wall_time(), Instant::now());
        let reading = ClockReading { time, arrival_time, uncertainty: Duration::ZERO };
        environment.record_clock_reading(ClockSource::ObjectStore, reading);
        cluster.network.shift_wall_clock(CONTROLLER, error_ms);
        read_for(&counters[..3], Duration::from_secs(20)).await;
        cluster.assert_served_by(&counters[2], 1).await;
        cluster.network.shift_wall_clock(CONTROLLER, -error_ms);
        read_for(&counters[2..], Duration::from_secs(30)).await;
        cluster.assert_served_by(&counters[2], 1).await;
    }
}
