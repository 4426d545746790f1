//! The drain and the activation of a log server are acknowledged only once it has stored them.

use std::{sync::Arc, time::Duration};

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
