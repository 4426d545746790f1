//! Partial failures: a database leaves its server only if another one can serve it better.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_manifest::get_manifest_key;
use pagestore_protocol::control::ServerState;
use pagestore_types::ErrorCode;
use tokio::time::{Instant, sleep};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn a_crash_is_detected_at_once_and_silence_within_the_failure_timeout() {
    for (is_silent, max_delay_ms) in [(false, 200), (true, 1100)] {
        let mut cluster = Cluster::start(3).await;
        if is_silent {
            cluster.network.isolate_host("server-0");
        }
        cluster.kill_server(0).await;
        let start_time = Instant::now();
        cluster.wait_for_state(0, ServerState::Down).await;
        assert!(start_time.elapsed().as_millis() <= max_delay_ms, "{:?}", start_time.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn reset_connections_are_no_evidence_of_an_exit() {
    let mut cluster = Cluster::start(2).await;
    cluster.start_server_with(2, |options| {
        options.settings.advertise_address = Some("server-2:9".into())
    });
    sleep(Duration::from_secs(2)).await;
    let processes = cluster.list_processes().await;
    for host in ["server-0", "server-2", CONTROLLER] {
        cluster.network.reset_connections(host);
        sleep(Duration::from_secs(3)).await;
        assert_eq!(cluster.list_processes().await, processes, "{host}");
    }
}

#[tokio::test(start_paused = true)]
async fn lookups_that_wait_for_a_recovery_delay_no_other_lookup_of_their_client() {
    let mut cluster = Cluster::start(2).await;
    let stuck_id = cluster.create_counter("stuck", 0).await.id;
    let unaffected_id = cluster.create_counter("unaffected", 1).await.id;
    let filter = RequestFilter::for_keys(get_manifest_key(stuck_id));
    let _fault = cluster.store.intercept_requests(filter, Interception::Stall);
    cluster.kill_server(0).await;
    cluster.wait_for_state(0, ServerState::Down).await;
    for _ in 0..5000 {
        let client = cluster.client.clone();
        tokio::spawn(async move { client.get_database(stuck_id).await });
    }
    sleep(Duration::from_millis(500)).await;
    let start_time = Instant::now();
    cluster.client.get_database(unaffected_id).await.unwrap();
    assert!(start_time.elapsed() <= Duration::from_millis(100), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_server_that_only_the_controller_cannot_reach_keeps_serving() {
    let mut cluster = Cluster::start(3).await;
    let mut counters = cluster.create_counters(1, 0).await;
    let (id, processes) = (counters[0].id, cluster.list_processes().await);
    let pause = measure_pause(&mut counters, async {
        cluster.network.partition_hosts("server-0", CONTROLLER);
        sleep(Duration::from_secs(30)).await;
        cluster.restart_controller().await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(cluster.get_server(0).await.state, ServerState::Unreachable);
        cluster.client.open_database(id).await.unwrap().get_status().await.unwrap();
        cluster.network.heal_all();
        sleep(Duration::from_secs(5)).await;
    })
    .await;
    assert!(pause < 10 * STORE_LATENCY, "{pause:?}");
    assert_eq!(cluster.list_processes().await, processes);
}

#[tokio::test(start_paused = true)]
async fn no_database_moves_to_a_server_whose_advertised_address_refuses_connections() {
    let mut cluster = Cluster::start(2).await;
    cluster.start_server_with(2, |options| {
        options.settings.advertise_address = Some("server-2:9".into())
    });
    let mut counters = cluster.create_counters(10, 0).await;
    let id = counters[0].id;
    let pause = measure_pause(&mut counters, async {
        sleep(Duration::from_secs(1)).await;
        cluster.client.drain_server(get_server_id(0)).await.unwrap();
        let refusal = Some(ErrorCode::Unavailable);
        assert_eq!(
            get_error_code(cluster.client.move_database(id, get_server_id(2)).await),
            refusal
        );
        assert_eq!(get_error_code(cluster.client.drain_server(get_server_id(1)).await), refusal);
    })
    .await;
    assert!(pause < Duration::from_millis(500), "{pause:?}");
    assert_eq!(cluster.list_database_counts().await, [0, 10, 0]);
    assert_eq!(cluster.get_server(2).await.state, ServerState::Unreachable);
}

#[tokio::test(start_paused = true)]
async fn no_database_moves_to_an_idle_server_that_cannot_reach_the_store() {
    let cluster = Cluster::start(3).await;
    let mut counters = cluster.create_counters(10, 0).await;
    cluster.set_store_disconnected(2, true);
    sleep(Duration::from_secs(4)).await;
    let drain = async { _ = cluster.client.drain_server(get_server_id(0)).await.unwrap() };
    let pause = measure_pause(&mut counters, drain).await;
    assert!(pause < Duration::from_millis(500), "{pause:?}");
    assert_eq!(cluster.list_database_counts().await, [0, 10, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_cannot_reach_the_store_loses_its_databases_within_5_seconds() {
    let cluster = Cluster::start(3).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    sleep(Duration::from_secs(10)).await;
    cluster.set_store_disconnected(0, true);
    let start_time = Instant::now();
    counter.verify().await;
    assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn failing_log_writes_cause_no_failover_to_idle_servers() {
    let cluster = Cluster::start(4).await;
    let mut counters = cluster.create_counters(1, 0).await;
    sleep(Duration::from_secs(10)).await;
    let processes = cluster.list_processes().await;
    for interception in [Interception::Fail, Interception::Stall] {
        measure_pause(&mut counters, async {
            let filter = RequestFilter::new(RequestKind::Put, "logs/");
            let fault = cluster.store.intercept_requests(filter, interception);
            sleep(Duration::from_secs(25)).await;
            fault.release();
            sleep(Duration::from_secs(15)).await;
        })
        .await;
        assert_eq!(cluster.list_processes().await, processes, "{interception:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_database_without_a_manifest_fails_over_and_reports_the_damage() {
    let mut cluster = Cluster::start(2).await;
    let mut counters = cluster.create_counters(2, 0).await;
    cluster.kill_server(0).await;
    cluster.store.remove_object(&get_manifest_key(counters[0].id));
    counters[1].verify().await;
    assert_eq!(get_error_code(counters[0].increment().await), Some(ErrorCode::DataCorrupt));
    assert_eq!(cluster.list_database_counts().await, [0, 2]);
}

#[tokio::test(start_paused = true)]
async fn an_operation_on_a_corrupt_manifest_names_it_and_finishes_after_the_repair() {
    let cluster = Cluster::start(2).await;
    let id =
        cluster.client.create_database(parse_name("orders"), Default::default()).await.unwrap().id;
    let key = get_manifest_key(id);
    cluster.store.corrupt_object(&key, 10);
    let move_error = cluster.client.move_database(id, get_server_id(1)).await.unwrap_err();
    for error in [move_error, cluster.client.purge_database(id).await.unwrap_err()] {
        assert!(error.code == ErrorCode::DataCorrupt && error.message.contains(&key), "{error}");
    }
    cluster.store.corrupt_object(&key, 10);
    cluster.wait_until_settled().await;
    cluster.assert_deleted(id).await;
}

#[tokio::test(start_paused = true)]
async fn the_deletion_of_a_database_without_a_manifest_stops_its_owner() {
    let cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    cluster.network.partition_hosts("server-0", CONTROLLER);
    cluster.store.remove_object(&get_manifest_key(counter.id));
    cluster.client.purge_database(counter.id).await.unwrap();
    assert_eq!(get_error_code(counter.increment().await), Some(ErrorCode::DatabaseNotFound));
}
