//! Drain, planned restart, refill and removal.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use pagestore_bucket::MemoryFaults;
use pagestore_commit_log::{CommitLog, LogConfig, LogHeader, LogState};
use pagestore_log_protocol::{MemberConnection, MemberRequest};
use pagestore_log_server::LogServer;
use pagestore_platform::Environment;
use pagestore_protocol::control::{
    ControllerRequest, CreateOptions, LogServerInfo, LogServerRequest, LogServerState, ServerState,
};
use pagestore_types::{Ensemble, ErrorCode, Incarnation, LogId, LogMember, envelope::StoredFormat};
use tokio::time::{Instant, sleep, timeout};

use crate::{databases::MOVE_FAILPOINTS, harness::*};

#[tokio::test(start_paused = true)]
async fn a_drained_server_stays_empty_until_it_is_activated() {
    let mut cluster = Cluster::start(3).await;
    let mut counters = cluster.create_counters(10, 0).await;
    cluster.client.drain_server(get_server_id(0)).await.unwrap();
    assert_eq!(cluster.list_database_counts().await, [0, 5, 5]);
    let refused_move = cluster.client.move_database(counters[0].id, get_server_id(0)).await;
    assert_eq!(get_error_code(refused_move), Some(ErrorCode::InvalidArgument));

    cluster.terminate_server(0).await;
    cluster.start_server(0);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.get_server(0).await.state, ServerState::Drained);
    let created = cluster.client.create_database(parse_name("new"), CreateOptions::default()).await;
    assert_ne!(created.unwrap().server.id, get_server_id(0));

    // A requested move is a new placement, so this database does not return.
    cluster.client.move_database(counters[0].id, get_server_id(2)).await.unwrap();
    cluster.client.activate_server(get_server_id(0)).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.list_database_counts().await[0], 9);
    verify_all(&mut counters).await;
}

#[tokio::test(start_paused = true)]
async fn a_drain_resumes_after_a_crash_at_every_step() {
    for step in MOVE_FAILPOINTS {
        let mut cluster = Cluster::start(2).await;
        let mut counters = cluster.create_counters(100, 0).await;
        let failpoint = cluster.pause_at(step, None);
        let request = ControllerRequest::DrainServer { server: get_server_id(0) };
        cluster.run_until_failpoint(request, &failpoint).await;
        cluster.restart_controller().await;
        cluster.wait_for_state(0, ServerState::Drained).await;
        assert_eq!(cluster.list_database_counts().await, [0, 100], "{step}");
        verify_all(&mut counters).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_stuck_move_does_not_delay_a_drain_of_the_rest() {
    let cluster = Cluster::start(2).await;
    let counters = cluster.create_counters(200, 0).await;
    let failpoint = cluster.pause_at("move.before_release", Some(counters[0].id));
    let request = ControllerRequest::DrainServer { server: get_server_id(0) };
    cluster.run_until_failpoint(request, &failpoint).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.list_database_counts().await, [1, 199]);
}

#[tokio::test(start_paused = true)]
async fn a_server_with_2000_databases_stops_within_5_seconds() {
    let mut cluster = Cluster::start(3).await;
    let mut counters = cluster.create_counters(2000, 0).await;
    let start_time = Instant::now();
    let pause = measure_pause(&mut counters[..100], cluster.terminate_server(0)).await;
    assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
    assert!(pause < Duration::from_millis(500), "{pause:?}");
    assert_eq!(cluster.list_database_counts().await[0], 0);
    verify_all(&mut counters).await;
}

#[tokio::test(start_paused = true)]
async fn a_rolling_restart_restores_the_layout() {
    let mut cluster = Cluster::start(3).await;
    let mut counters = Vec::new();
    for (index, count) in [5, 10, 15].into_iter().enumerate() {
        counters.extend(cluster.create_counters(count, index).await);
    }
    let pause = measure_pause(&mut counters, async {
        for index in 0..3 {
            cluster.terminate_server(index).await;
            cluster.start_server(index);
            cluster.wait_for_state(index, ServerState::Active).await;
        }
        wait_until(async || cluster.list_database_counts().await == [5, 10, 15]).await;
    })
    .await;
    assert!(pause < Duration::from_millis(500), "{pause:?}");
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_is_stopped_and_started_keeps_its_layout() {
    let mut cluster = Cluster::start(2).await;
    let mut counters = cluster.create_counters(4, 0).await;
    counters.extend(cluster.create_counters(2, 1).await);
    let start_time = Instant::now();
    futures::join!(cluster.terminate_server(0), cluster.terminate_server(1));
    assert!(start_time.elapsed() < Duration::from_secs(1), "{:?}", start_time.elapsed());
    sleep(Duration::from_secs(10)).await;
    cluster.start_server(1);
    sleep(Duration::from_secs(1)).await;
    cluster.start_server(0);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.list_database_counts().await, [4, 2]);
    verify_all(&mut counters).await;
}

#[tokio::test(start_paused = true)]
async fn only_an_empty_server_that_is_down_can_be_removed() {
    let mut cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let refusal = Some(ErrorCode::InvalidArgument);
    assert_eq!(get_error_code(cluster.client.remove_server(get_server_id(0)).await), refusal);
    cluster.client.drain_server(get_server_id(0)).await.unwrap();
    assert_eq!(get_error_code(cluster.client.remove_server(get_server_id(0)).await), refusal);
    assert_eq!(get_error_code(cluster.client.drain_server(get_server_id(1)).await), refusal);
    cluster.terminate_server(0).await;
    cluster.wait_for_state(0, ServerState::Down).await;
    cluster.client.remove_server(get_server_id(0)).await.unwrap();
    assert_eq!(cluster.list_database_counts().await, [1]);
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_stopping_server_does_not_wait_for_a_slow_destination() {
    let mut cluster = Cluster::start(2).await;
    let mut counters = cluster.create_counters(10, 0).await;
    let failpoint = cluster.pause_at("move.before_attach", None);
    let start_time = Instant::now();
    cluster.terminate_server(0).await;
    assert!(start_time.elapsed() < Duration::from_secs(1), "{:?}", start_time.elapsed());
    failpoint.release();
    verify_all(&mut counters).await;
    assert_eq!(cluster.list_database_counts().await, [0, 10]);
}

#[tokio::test(start_paused = true)]
async fn no_read_waits_for_the_store_during_a_planned_restart() {
    let mut cluster = Cluster::start(2).await;
    let counters = cluster.create_counters(20, 0).await;
    let store_latency = Duration::from_millis(40);
    cluster.store.set_faults(MemoryFaults::with_latency(store_latency));
    let check_reads = join_all(counters.iter().map(async |counter| {
        loop {
            let start_time = Instant::now();
            counter.check_value().await.unwrap();
            assert!(start_time.elapsed() < store_latency / 2, "{:?}", start_time.elapsed());
            sleep(Duration::from_millis(5)).await;
        }
    }));
    let restart = async {
        cluster.terminate_server(0).await;
        cluster.start_server(0);
        cluster.wait_for_state(0, ServerState::Active).await;
        wait_until(async || cluster.list_database_counts().await == [20, 0]).await;
    };
    tokio::select! {
        _ = check_reads => {}
        () = restart => {}
    }
}

pub async fn start_log_server(cluster: &Cluster, host: &str) -> LogServer {
    cluster.start_log_server(host, Arc::default()).await
}

/// Returns `None` if the drain does not finish within 4 s.
async fn drain_log_server(cluster: &Cluster) -> Option<LogServerState> {
    let request = LogServerRequest::Drain { server: "log-server".parse().unwrap() };
    let call = cluster.call_controller(CONTROLLER, ControllerRequest::LogServer(request));
    let info: LogServerInfo = timeout(Duration::from_secs(4), call).await.ok()?.ok()?;
    Some(info.state)
}

#[tokio::test(start_paused = true)]
async fn a_log_server_drain_waits_for_an_unsealed_log_whose_owner_has_failed() {
    let cluster = Cluster::start(0).await;
    let log_server = start_log_server(&cluster, "log-server").await;
    let member = LogMember { incarnation: Incarnation(1), ..log_server.get_member().clone() };
    let create_member = |id: &str| LogMember { id: id.parse().unwrap(), ..member.clone() };
    let store_header = |log_id: LogId, state, ids: [&str; 3]| {
        let header = LogHeader {
            log_id,
            version: 1,
            server_id: "owner".parse().unwrap(),
            state,
            trim_position: 0,
            checkpoint: None,
            ensemble: Some(Ensemble { epoch: 1, members: ids.map(create_member) }),
        };
        cluster.store.set_object(&format!("logs/{log_id}/header"), header.encode());
    };
    sleep(Duration::from_secs(1)).await;
    store_header(LogId(1), LogState::Open, ["first", "second", "third"]);
    for (state, expected) in [
        (LogState::Open, None),
        (LogState::Sealing, None),
        (LogState::Sealed { end: 0 }, Some(LogServerState::Drained)),
    ] {
        store_header(LogId(2), state, ["first", "second", "log-server"]);
        assert_eq!(drain_log_server(&cluster).await, expected, "{state:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_without_a_header_delays_a_log_server_drain_only_if_the_catalog_has_it() {
    for (is_in_catalog, expected) in [(false, Some(LogServerState::Drained)), (true, None)] {
        let cluster = Cluster::start(1).await;
        let log_server = start_log_server(&cluster, "log-server").await;
        let environment = Environment::simulated(&cluster.network, "owner");
        let (bucket, owner_id) = (cluster.store.connect(), "owner".parse().unwrap());
        let log = CommitLog::create(bucket, environment.clone(), owner_id, LogConfig::default());
        let log_id = match is_in_catalog {
            true => cluster.list_processes().await[0].1,
            false => log.await.unwrap().get_id(),
        };
        let LogMember { address, incarnation, .. } = log_server.get_member().clone();
        let token = ADMIN_TOKEN.into();
        let mut connection =
            MemberConnection::connect(&environment, &address, &token).await.unwrap();
        let open = MemberRequest::Open { log_id, incarnation, first_position: 0 };
        for request in [open, MemberRequest::Append { position: 0, content: "segment".into() }] {
            connection.call(&request).await.unwrap();
        }
        cluster.store.remove_object(&format!("logs/{log_id}/header"));
        sleep(Duration::from_secs(1)).await;
        assert_eq!(drain_log_server(&cluster).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_waits_for_the_first_heartbeat_of_a_log_server() {
    for is_removal in [false, true] {
        let mut cluster = Cluster::start(0).await;
        let _log_server = start_log_server(&cluster, "log-server").await;
        cluster.network.isolate_host("log-server");
        cluster.restart_controller().await;
        cluster.get_controller(CONTROLLER).wait_until_active().await;
        let server = "log-server".parse().unwrap();
        let request = match is_removal {
            true => LogServerRequest::Remove { server },
            false => LogServerRequest::Drain { server },
        };
        let call = cluster.call_controller::<serde_json::Value>(
            CONTROLLER,
            ControllerRequest::LogServer(request),
        );
        assert_eq!(get_error_code(call.await), Some(ErrorCode::Unavailable));
    }
}
