//! Reads through moves, restarts and failovers. All durations are on the paused clock.

use std::time::Duration;

use futures::future::join_all;
use pagestore_client::*;
use tokio::time::{Instant, sleep};

use crate::mock_cluster::{DATABASE_ID, MockCluster, create_page};

/// Reads `page_count` pages concurrently, checks them, and returns the elapsed milliseconds.
async fn verify_reads(database: &Database, page_count: u64) -> u128 {
    let start_time = Instant::now();
    let pages = join_all((0..page_count).map(|page| database.read_page(page, Lsn::ZERO))).await;
    for (page, content) in (0..).zip(pages) {
        assert_eq!(content.unwrap(), create_page(page));
    }
    start_time.elapsed().as_millis()
}

#[tokio::test(start_paused = true)]
async fn long_read_is_split_and_keeps_its_order() {
    let database = MockCluster::start(1).await.open_database().await;
    let pages: Vec<u64> = (0..2000).rev().collect();
    let result = database.read_pages(&pages, Lsn::ZERO).await.unwrap();
    assert!(result.iter().eq(pages.iter().map(|&page| create_page(page))));
}

#[tokio::test(start_paused = true)]
async fn hint_is_followed_at_once_without_a_controller() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await;
    cluster.lock_model().owner = "server-b";

    assert!(verify_reads(&database, 50).await <= 10);
    let model = cluster.lock_model();
    assert_eq!(model.get_request_count("controller-a"), 1);
    assert_eq!(model.connection_counts["server-b"], 1);
}

#[tokio::test(start_paused = true)]
async fn servers_that_name_each_other_cost_few_attempts_and_little_delay() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await;
    cluster.lock_model().is_moving = true;
    let finish_move = async {
        sleep(Duration::from_millis(80)).await;
        let mut model = cluster.lock_model();
        (model.owner, model.is_moving) = ("server-b", false);
    };

    let (pause_ms, ()) = tokio::join!(verify_reads(&database, 1), finish_move);
    assert!(pause_ms <= 105, "{pause_ms}");
    let model = cluster.lock_model();
    assert!(model.get_request_count("server-a") + model.get_request_count("server-b") <= 30);
    assert_eq!((model.connection_counts["server-a"], model.connection_counts["server-b"]), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn restart_needs_no_controller() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await;
    cluster.network.isolate_host("controller-a");
    cluster.network.crash_host("controller-b");
    cluster.network.crash_host("server-a");
    let restart = async {
        sleep(Duration::from_secs(1)).await;
        cluster.start_node("server-a").await;
    };
    assert!(tokio::join!(verify_reads(&database, 50), restart).0 <= 1300);
}

#[tokio::test(start_paused = true)]
async fn each_kind_of_server_failure_is_left_soon_after_the_failover() {
    let failures: [fn(&MockCluster); 4] = [
        |cluster| cluster.network.crash_host("server-a"),
        |cluster| cluster.network.set_paused("server-a", true),
        |cluster| cluster.network.isolate_host("server-a"),
        |cluster| cluster.lock_model().stalled_host = Some("server-a"),
    ];
    for (index, inject_failure) in failures.into_iter().enumerate() {
        for failover_ms in [500, 2000, 3000] {
            let cluster = MockCluster::start(1).await;
            let database = cluster.open_database().await;
            inject_failure(&cluster);
            let fail_over = async {
                sleep(Duration::from_millis(failover_ms)).await;
                cluster.fail_over_to("server-b");
            };

            let (pause_ms, ()) = tokio::join!(verify_reads(&database, 500), fail_over);
            assert!(pause_ms <= u128::from(failover_ms) + 800, "failure {index}: {pause_ms} ms");
            assert!(cluster.lock_model().get_request_count("controller-a") <= 30);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn deleted_database_ends_the_retries() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await;
    cluster.lock_model().is_deleted = true;
    let error = database.read_page(0, Lsn::ZERO).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::DatabaseNotFound);
}

#[tokio::test(start_paused = true)]
async fn timeout_returns_the_last_retryable_error() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await;
    cluster.lock_model().is_moving = true;

    let start_time = Instant::now();
    let error = database.read_page(0, Lsn::ZERO).await.unwrap_err();
    assert_eq!(start_time.elapsed().as_secs(), 10);
    assert!(error.is_retryable() && error.message.ends_with("not the owner"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn cancelled_reads_do_not_block_later_ones() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await;
    cluster.network.crash_host("server-a");
    for timeout_ms in 0..20 {
        let read = database.read_page(0, Lsn::ZERO);
        tokio::time::timeout(Duration::from_millis(timeout_ms), read).await.unwrap_err();
    }
    cluster.fail_over_to("server-b");
    assert!(verify_reads(&database, 10).await <= 200);
}

#[tokio::test(start_paused = true)]
async fn lsn_timeout_reaches_the_server_and_is_not_retried() {
    let database = MockCluster::start(1).await.open_database().await;
    let options =
        ReadOptions { lsn_timeout: Some(Duration::from_millis(70)), ..Default::default() };
    let error = database.read_pages_with_options(&[0], Lsn(1), options).await.unwrap_err();
    // The first attempt, which does not wait, took a round trip of 2 ms.
    assert_eq!(error, ApiError::lsn_not_durable("timeout_ms 68"));
}

#[tokio::test(start_paused = true)]
async fn databases_share_connections_up_to_the_limit() {
    let cluster = MockCluster::start(1).await;
    let config = ClientConfig { databases_per_connection: 4, ..cluster.create_config() };
    let client = Client::new(config).unwrap();
    let info = client.get_database(DATABASE_ID).await.unwrap();
    let databases: Vec<_> = (0..10).map(|_| client.open_database_from_info(info.clone())).collect();
    join_all(databases.iter().map(|database| verify_reads(database, 3))).await;
    assert_eq!(cluster.lock_model().connection_counts["server-a"], 3);
}

#[tokio::test(start_paused = true)]
async fn reopened_handle_finds_the_owner_that_the_other_has_found() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await;
    let idle_handle = Client::new(cluster.create_config()).unwrap().reopen_database(&database);
    cluster.lock_model().owner = "server-b";
    verify_reads(&database, 1).await;
    for host in ["server-a", "controller-a"] {
        cluster.network.isolate_host(host);
    }
    verify_reads(&idle_handle, 1).await;
}
