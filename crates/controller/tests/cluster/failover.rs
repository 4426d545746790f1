//! Failures that must cause a failover, and those that must not.

use std::time::Duration;

use futures::{StreamExt, stream};
use pagestore_bucket::{MemoryFaults, RequestKind};
use pagestore_commit_log::{LogRecovery, MAX_LEASE_DURATION};
use pagestore_manifest::Ownership;
use pagestore_platform::Environment;
use pagestore_protocol::control::{
    ControllerRequest, CreateOptions, Heartbeat, HeartbeatReply, ServerState,
};
use pagestore_types::{ErrorCode, LogId, ServerAddress};
use tokio::time::{Instant, sleep};

use crate::harness::*;

const FAILOVER_TARGET: Duration = Duration::from_secs(5);

async fn list_untrimmed_logs(cluster: &Cluster) -> Vec<LogId> {
    let environment = Environment::simulated(&cluster.network, "client");
    let recovery = LogRecovery::new(cluster.bucket.clone(), environment);
    let mut log_ids = Vec::new();
    for log_id in recovery.list_logs().await.unwrap() {
        if !recovery.get_header(log_id).await.unwrap().is_fully_trimmed() {
            log_ids.push(log_id);
        }
    }
    log_ids
}

#[tokio::test(start_paused = true)]
async fn the_databases_of_a_dead_server_are_spread_over_the_survivors() {
    let mut cluster = Cluster::start(4).await;
    let mut counters = cluster.create_counters(2000, 0).await;
    let start_time = Instant::now();
    cluster.kill_server(0).await;
    verify_all(&mut counters).await;
    assert!(start_time.elapsed() < FAILOVER_TARGET, "{:?}", start_time.elapsed());
    cluster.wait_until_settled().await;
    let counts = cluster.list_database_counts().await;
    assert!(counts[0] == 0 && counts[1..].iter().all(|&count| count > 500), "{counts:?}");
    assert_eq!(list_untrimmed_logs(&cluster).await.len(), 3);
}

#[tokio::test(start_paused = true)]
#[ignore = "slow; it prints the simulated durations"]
async fn one_survivor_recovers_20000_databases_from_a_slow_store() {
    let cluster = Cluster::new();
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(30)));
    let mut cluster = cluster.start_nodes(2).await;
    let mut counters: Vec<_> = stream::iter(0..20_000)
        .map(async |index| cluster.create_counter(&format!("counter-{index}"), 0).await)
        .buffered(256)
        .collect()
        .await;
    let start_time = Instant::now();
    cluster.kill_server(0).await;
    verify_all(&mut counters[..2000]).await;
    let active_duration = start_time.elapsed();
    wait_until(async || cluster.list_database_counts().await[0] == 0).await;
    let total_duration = start_time.elapsed();
    println!("databases with traffic: {active_duration:?}; all: {total_duration:?}");
    assert!(active_duration < Duration::from_secs(3) && total_duration < Duration::from_secs(10));
}

/// F31.
#[tokio::test(start_paused = true)]
async fn two_servers_fail_over_and_idle_databases_follow_and_return() {
    let mut cluster = Cluster::start(2).await;
    let mut counters = cluster.create_counters(3, 0).await;
    let options = CreateOptions { server: Some(get_server_id(0)), ..CreateOptions::default() };
    cluster.client.create_database(parse_name("never-attached"), options).await.unwrap();
    cluster.kill_server(0).await;
    sleep(FAILOVER_TARGET).await;
    assert_eq!(cluster.list_database_counts().await, [0, 4]);
    verify_all(&mut counters).await;
    cluster.start_server(0);
    wait_until(async || cluster.list_database_counts().await == [4, 0]).await;
    verify_all(&mut counters).await;
}

#[tokio::test(start_paused = true)]
async fn a_suspended_server_is_failed_over_and_rejoins() {
    let cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let old_log_id = cluster.get_server(0).await.log_id;
    let start_time = Instant::now();
    cluster.network.set_paused("server-0", true);
    counter.verify().await;
    assert!(start_time.elapsed() < FAILOVER_TARGET, "{:?}", start_time.elapsed());
    cluster.network.set_paused("server-0", false);
    cluster.wait_for_state(0, ServerState::Active).await;
    assert_ne!(cluster.get_server(0).await.log_id, old_log_id);
    wait_until(async || cluster.list_database_counts().await == [1, 0]).await;
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_server_that_is_cut_off_from_the_store_is_failed_over() {
    let cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    sleep(Duration::from_secs(10)).await;
    cluster.set_store_disconnected(0, true);
    counter.verify().await;
    assert_eq!(counter.database.get_server().id, get_server_id(1));
}

/// F32.
#[tokio::test(start_paused = true)]
async fn takeover_from_a_busy_owner_finishes_on_a_slow_store() {
    let cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let latency = Duration::from_millis(100)..=Duration::from_millis(500);
    cluster.store.set_faults(MemoryFaults { latency, ..MemoryFaults::default() });
    cluster.network.partition_hosts("server-0", CONTROLLER);
    let start_time = Instant::now();
    // The partition alone is no reason to fence a server that serves its clients.
    let (client, id) = (cluster.client.clone(), counter.id);
    tokio::spawn(async move { client.move_database(id, get_server_id(1)).await });
    while counter.database.get_server().id == get_server_id(0) {
        assert!(start_time.elapsed() < Duration::from_secs(30));
        counter.verify().await;
        counter.database.flush().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn every_request_that_needs_a_busy_partitioned_owner_finishes_on_a_slow_store() {
    for request in ["drain", "delete", "purge", "branch", "rename", "revoke", "retention"] {
        let cluster = Cluster::start(2).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        let mut busy_counter = cluster.create_counter("busy", 0).await;
        counter.increment().await.unwrap();
        let latency = Duration::from_millis(100)..=Duration::from_millis(500);
        cluster.store.set_faults(MemoryFaults { latency, ..MemoryFaults::default() });
        cluster.network.partition_hosts("server-0", CONTROLLER);
        let (client, id, name) = (&cluster.client, counter.id, parse_name("other"));
        let send_request = async {
            match request {
                "drain" => client.drain_server(get_server_id(0)).await.map(drop),
                "delete" => client.delete_database(id).await.map(drop),
                "purge" => client.purge_database(id).await.map(drop),
                "branch" => client.create_branch(id, name, None).await.map(drop),
                "rename" => client.rename_database(id, name).await.map(drop),
                "revoke" => client.revoke_tokens(id).await.map(drop),
                _ => {
                    let (uri, body) = ("/v1/databases/orders", r#"{"retention_s": 60}"#);
                    let reply = cluster.call_http_api(CONTROLLER, "PATCH", uri, body).await;
                    assert_eq!(reply["retention_s"], 60, "{reply}");
                    Ok(())
                }
            }
        };
        let start_time = Instant::now();
        let awaits_lease = ["delete", "purge", "revoke"].contains(&request);
        let max_duration = Duration::from_secs(30) + MAX_LEASE_DURATION * u32::from(awaits_lease);
        let keep_owner_busy = async {
            while start_time.elapsed() < max_duration {
                busy_counter.verify().await;
                busy_counter.database.flush().await.unwrap();
            }
        };
        tokio::select! {
            result = send_request => result.expect(request),
            () = keep_owner_busy => panic!("{request} has not finished within {max_duration:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_quickly_restarted_server_keeps_and_recovers_its_databases() {
    let mut cluster = Cluster::start(2).await;
    let mut counters = cluster.create_counters(10, 0).await;
    cluster.kill_server(0).await;
    cluster.start_server(0);
    sleep(Duration::from_secs(1)).await;
    let new_log_id = cluster.get_server(0).await.log_id;
    for counter in &counters {
        let ownership = cluster.get_manifest(counter.id).await.owner.ownership;
        assert!(matches!(ownership, Ownership::Owned { log_id, .. } if log_id == new_log_id));
    }
    verify_all(&mut counters).await;
    assert_eq!(cluster.list_database_counts().await, [10, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_log_that_no_controller_has_seen_is_recovered_and_trimmed() {
    let mut cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    cluster.crash_controller(CONTROLLER);
    cluster.terminate_server(0).await;
    cluster.start_server(0);
    counter.verify().await;
    cluster.kill_server(0).await;
    cluster.start_controller(CONTROLLER).await;
    wait_until(async || list_untrimmed_logs(&cluster).await.len() == 1).await;
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn an_object_that_lands_in_a_trimmed_log_is_removed() {
    let mut cluster = Cluster::start(2).await;
    cluster.create_counter("orders", 0).await;
    let prefix = format!("logs/{}/", cluster.get_server(0).await.log_id);
    let segment_key = cluster.store.list_keys(&prefix).remove(0);
    cluster.kill_server(0).await;
    cluster.wait_for_state(0, ServerState::Down).await;
    cluster.wait_until_settled().await;
    let fence_keys = cluster.store.list_keys(&prefix);
    assert!(!fence_keys.contains(&segment_key));
    cluster.store.set_object(&segment_key, "content");
    wait_until(async || cluster.store.list_keys(&prefix) == fence_keys).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_outage_causes_no_failover() {
    let mut cluster = Cluster::start(3).await;
    cluster.start_controller(STANDBY).await;
    let mut counters = cluster.create_counters(2, 0).await;
    let processes = cluster.list_processes().await;
    let id = counters[0].id;
    measure_pause(&mut counters, async {
        cluster.store.set_outage(true);
        sleep(Duration::from_secs(20)).await;
        let request = ControllerRequest::create_lookup(id);
        let answer = cluster.call_controller::<serde_json::Value>(CONTROLLER, request).await;
        assert_eq!(answer.unwrap_err().owner.unwrap().id, get_server_id(0));
        let database = cluster.client.open_database(id).await.unwrap();
        database.read_page(0, pagestore_types::Lsn(1)).await.unwrap();
        let request = ControllerRequest::create_lookup(parse_name("counter-0-0"));
        let answer = cluster.call_controller::<serde_json::Value>(CONTROLLER, request).await;
        assert_eq!(get_error_code(answer), Some(pagestore_types::ErrorCode::Unavailable));
        cluster.store.set_outage(false);
        sleep(Duration::from_secs(30)).await;
    })
    .await;
    assert_eq!(cluster.list_processes().await, processes);
}

#[tokio::test(start_paused = true)]
async fn an_isolated_controller_suspects_itself() {
    let cluster = Cluster::start(2).await;
    let processes = cluster.list_processes().await;
    cluster.network.isolate_host(CONTROLLER);
    sleep(Duration::from_secs(60)).await;
    cluster.network.heal_all();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.list_processes().await, processes);
}

#[tokio::test(start_paused = true)]
async fn time_that_passes_while_the_controller_is_suspended_is_not_silence() {
    let cluster = Cluster::start(2).await;
    let processes = cluster.list_processes().await;
    // After the jump, one server's heartbeat is late enough for the detector to run first.
    cluster.network.partition_hosts("server-0", CONTROLLER);
    tokio::time::advance(Duration::from_secs(60)).await;
    sleep(Duration::from_millis(500)).await;
    cluster.network.heal_all();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.list_processes().await, processes);
}

#[tokio::test(start_paused = true)]
async fn the_failure_of_a_majority_is_believed_after_a_delay() {
    let mut cluster = Cluster::start(3).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    cluster.kill_server(0).await;
    cluster.kill_server(1).await;
    sleep(Duration::from_secs(8)).await;
    assert_eq!(cluster.get_server(0).await.state, ServerState::Unreachable);
    counter.verify().await;
    cluster.assert_served_by(&counter, 2).await;
}

#[tokio::test(start_paused = true)]
async fn a_second_process_with_a_used_id_is_refused() {
    let cluster = Cluster::start(1).await;
    let processes = cluster.list_processes().await;
    let server = ServerAddress { id: get_server_id(0), address: "elsewhere:1".into() };
    let request = ControllerRequest::Heartbeat(Heartbeat::new(server, LogId(1)));
    let result = cluster.call_controller::<HeartbeatReply>(CONTROLLER, request).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable));
    assert_eq!(cluster.list_processes().await, processes);
}

#[tokio::test(start_paused = true)]
async fn a_failover_reads_fewer_packs_than_it_recovers_databases() {
    let mut cluster = Cluster::start(4).await;
    let mut counters = cluster.create_counters(300, 0).await;
    for _ in 0..3 {
        verify_all(&mut counters).await;
        sleep(Duration::from_secs(6)).await;
    }
    cluster.kill_server(0).await;
    cluster.store.take_requests();
    verify_all(&mut counters).await;
    let mut requests = cluster.store.take_requests();
    requests.retain(|request| request.kind == RequestKind::Get && request.key.ends_with(".pack"));
    assert!((1..30).contains(&requests.len()), "{}", requests.len());
}
