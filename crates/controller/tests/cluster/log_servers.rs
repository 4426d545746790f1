//! The drain and the activation of a log server, and its loss of access to the store.

use std::{sync::Arc, time::Duration};

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_log_server::{LogServer, SimulatedJournalDisk};
use pagestore_protocol::control::LogServerState;
use pagestore_types::ErrorCode;
use tokio::time::{sleep, timeout};

use crate::harness::*;

const HOST: &str = "log-server-0";

async fn start_log_server(cluster: &Cluster, disk: Arc<SimulatedJournalDisk>) -> LogServer {
    let server = cluster.start_log_server(HOST, disk).await;
    sleep(Duration::from_secs(3)).await;
    server
}

async fn get_log_server_state(cluster: &Cluster) -> LogServerState {
    cluster.client.get_cluster().await.unwrap().replication.log_servers[0].state
}

#[tokio::test(start_paused = true)]
async fn the_activation_of_a_log_server_outlasts_an_immediate_restart_of_the_controller() {
    let mut cluster = Cluster::start(0).await;
    let _server = start_log_server(&cluster, Arc::default()).await;
    cluster.client.drain_log_server(HOST.parse().unwrap()).await.unwrap();
    let activation = cluster.client.activate_log_server(HOST.parse().unwrap());
    timeout(Duration::from_secs(1), activation).await.unwrap().unwrap();
    cluster.restart_controller().await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(get_log_server_state(&cluster).await, LogServerState::Active);
}

#[tokio::test(start_paused = true)]
async fn the_drain_and_the_activation_of_a_log_server_outlast_an_immediate_power_loss() {
    let mut cluster = Cluster::start(0).await;
    let mut disk = Arc::<SimulatedJournalDisk>::default();
    let mut server = start_log_server(&cluster, disk.clone()).await;
    for expected_state in [LogServerState::Drained, LogServerState::Active] {
        disk.set_sync_latency(Duration::from_millis(900));
        let id = HOST.parse().unwrap();
        let info = match expected_state {
            LogServerState::Drained => cluster.client.drain_log_server(id).await,
            _ => cluster.client.activate_log_server(id).await,
        };
        assert_eq!(info.unwrap().state, expected_state);
        disk = Arc::new(disk.create_snapshot());
        drop(server);
        cluster.network.crash_host(HOST);
        cluster.restart_controller().await;
        server = start_log_server(&cluster, disk.clone()).await;
        assert_eq!(get_log_server_state(&cluster).await, expected_state);
    }
}

#[tokio::test(start_paused = true)]
async fn the_activation_of_a_stopped_log_server_is_not_acknowledged() {
    let cluster = Cluster::start(0).await;
    let server = start_log_server(&cluster, Arc::default()).await;
    cluster.client.drain_log_server(HOST.parse().unwrap()).await.unwrap();
    drop(server);
    cluster.network.crash_host(HOST);
    let result = cluster.client.activate_log_server(HOST.parse().unwrap()).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable));
}

/// Returns two page servers whose logs are on three log servers.
async fn start_replicated_cluster() -> (Cluster, Vec<LogServer>) {
    let (cluster, mut servers) = (Cluster::start(2).await, Vec::new());
    for index in 0..3 {
        servers.push(cluster.start_log_server(&format!("log-{index}"), Arc::default()).await);
    }
    sleep(Duration::from_secs(10)).await;
    assert_eq!(get_replication(&cluster).await, ([LogServerState::Active; 3].into(), 2));
    (cluster, servers)
}

/// Returns the state of each log server, and the number of logs with three working copies.
async fn get_replication(cluster: &Cluster) -> (Vec<LogServerState>, usize) {
    let replication = cluster.client.get_cluster().await.unwrap().replication;
    let states = replication.log_servers.iter().map(|server| server.state).collect();
    (states, replication.replicated_log_count)
}

fn cut_store_access(cluster: &Cluster, interception: Interception) -> impl Sized + use<> {
    ["log-0", "log-1"].map(|host| {
        cluster.store.intercept_requests(RequestFilter::default().with_client(host), interception)
    })
}

#[tokio::test(start_paused = true)]
async fn log_servers_without_store_access_are_failed_until_it_returns() {
    use LogServerState::{Active, Failed};
    for interception in [Interception::Reject, Interception::Stall] {
        let (cluster, _servers) = start_replicated_cluster().await;
        let fault = cut_store_access(&cluster, interception);
        sleep(Duration::from_secs(20)).await;
        assert_eq!(get_replication(&cluster).await, (vec![Failed, Failed, Active], 0));
        drop(fault);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(get_replication(&cluster).await, (vec![Active; 3], 2));
    }
}

#[tokio::test(start_paused = true)]
async fn log_servers_without_store_access_do_not_block_a_failover() {
    for interception in [Interception::Reject, Interception::Stall] {
        let (mut cluster, _servers) = start_replicated_cluster().await;
        let mut counter = cluster.create_counter("orders", 0).await;
        let _fault = cut_store_access(&cluster, interception);
        counter.increment().await.unwrap();
        cluster.kill_server(0).await;
        sleep(Duration::from_secs(12)).await;
        timeout(Duration::from_secs(1), counter.check_value()).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn log_servers_without_store_access_do_not_block_the_failover_of_a_restarted_controller() {
    for interception in [Interception::Reject, Interception::Stall] {
        let (mut cluster, _servers) = start_replicated_cluster().await;
        let mut counter = cluster.create_counter("orders", 0).await;
        let _fault = cut_store_access(&cluster, interception);
        counter.increment().await.unwrap();
        cluster.kill_server(0).await;
        cluster.restart_controller().await;
        sleep(Duration::from_secs(20)).await;
        timeout(Duration::from_secs(1), counter.check_value()).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_the_log_bucket_fails_no_log_server() {
    for interception in [Interception::Fail, Interception::Stall] {
        let (cluster, _servers) = start_replicated_cluster().await;
        let filter = RequestFilter::new(RequestKind::Get, "logs/");
        let mut fault = Some(cluster.store.intercept_requests(filter, interception));
        for index in 0..400 {
            fault.take_if(|_| index == 300);
            sleep(Duration::from_millis(100)).await;
            assert_eq!(get_replication(&cluster).await, ([LogServerState::Active; 3].into(), 2));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_log_servers_that_cannot_read_the_header_report_no_lost_data() {
    let mut cluster = Cluster::start(2).await;
    let mut servers = Vec::new();
    for host in ["log-0", "log-1", "log-2"] {
        let disk = Arc::<SimulatedJournalDisk>::default();
        servers.push((host, cluster.start_log_server(host, disk.clone()).await, disk));
    }
    sleep(Duration::from_secs(10)).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    // The first segments are erased after this time.
    sleep(Duration::from_secs(60)).await;
    counter.increment().await.unwrap();
    cluster.kill_server(0).await;
    let mut faults = Vec::new();
    for (host, server, disk) in &mut servers[..2] {
        cluster.network.crash_host(host);
        let filter = RequestFilter::new(RequestKind::Get, "/header").with_client(*host);
        faults.push(cluster.store.intercept_requests(filter, Interception::Reject));
        *server = cluster.start_log_server(host, Arc::new(disk.create_snapshot())).await;
    }
    sleep(Duration::from_secs(10)).await;
    assert_ne!(get_error_code(counter.check_value().await), Some(ErrorCode::DataCorrupt));
    drop(faults);
    counter.verify().await;
}
