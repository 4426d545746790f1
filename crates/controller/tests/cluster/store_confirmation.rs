//! Heartbeats keep a store confirmed through restarts of nodes, until the whole cluster stops.

use std::time::Duration;

use pagestore_commit_log::{CommitLog, LogConfig};
use pagestore_platform::Environment;
use pagestore_protocol::control::{ControllerRequest, HealthReport, Heartbeat, HeartbeatReply};
use pagestore_types::ServerAddress;
use tokio::time::sleep;

use crate::harness::*;

async fn create_heartbeat(
    cluster: &Cluster,
    has_unconfirmed_store: bool,
    stall_ms: u64,
) -> ControllerRequest {
    let server = ServerAddress { id: get_server_id(9), address: "other:1".into() };
    let environment = Environment::simulated(&cluster.network, "other");
    let log = CommitLog::create(
        cluster.store.connect(),
        environment,
        server.id.clone(),
        LogConfig::default(),
    );
    ControllerRequest::Heartbeat(Heartbeat {
        has_unconfirmed_store,
        health: HealthReport { store_read_stall_ms: stall_ms, ..HealthReport::default() },
        ..Heartbeat::new(server, log.await.unwrap().get_id())
    })
}

/// Returns whether the controller has confirmed the store after a heartbeat with these values.
async fn send_heartbeat(cluster: &Cluster, has_unconfirmed_store: bool, stall_ms: u64) -> bool {
    let request = create_heartbeat(cluster, has_unconfirmed_store, stall_ms).await;
    let reply: HeartbeatReply = cluster.call_controller(CONTROLLER, request).await.unwrap();
    !reply.has_unconfirmed_store
}

#[tokio::test(start_paused = true)]
async fn a_confirmation_survives_a_rolling_restart_but_no_full_stop() {
    let is_confirmed = async |cluster: &Cluster| send_heartbeat(cluster, true, 0).await;
    let mut cluster = Cluster::start(1).await;
    send_heartbeat(&cluster, false, 0).await;
    sleep(Duration::from_secs(1)).await;
    cluster.restart_controller().await;
    sleep(Duration::from_secs(10)).await;
    assert!(is_confirmed(&cluster).await);

    cluster.kill_server(0).await;
    cluster.restart_controller().await;
    cluster.start_server(0);
    sleep(Duration::from_secs(10)).await;
    assert!(!is_confirmed(&cluster).await);
    assert!(!send_heartbeat(&cluster, false, 5000).await);
    assert!(send_heartbeat(&cluster, false, 0).await);
}

#[tokio::test(start_paused = true)]
async fn a_standby_accepts_a_confirmation() {
    let mut cluster = Cluster::new();
    for host in [STANDBY, CONTROLLER] {
        cluster.start_controller(host).await;
        sleep(Duration::from_secs(5)).await;
    }
    let request = create_heartbeat(&cluster, false, 0).await;
    cluster.call_controller::<HeartbeatReply>(CONTROLLER, request).await.unwrap_err();
    cluster.terminate_controller(STANDBY).await;
    sleep(Duration::from_secs(10)).await;
    assert!(send_heartbeat(&cluster, true, 0).await);
}
