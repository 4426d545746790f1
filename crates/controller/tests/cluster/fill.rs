//! A new server gets its share of the databases.

use std::time::Duration;

use pagestore_protocol::control::DatabaseUpdate;
use tokio::time::sleep;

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
