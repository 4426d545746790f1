//! Raising the format level, with a server of release 0.5.0 represented by its log and heartbeats.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_commit_log::{CommitLog, LogConfig};
use pagestore_platform::Environment;
use pagestore_protocol::control::{
    ControllerRequest, HeartbeatReply, LogServerRequest, ServerRequest, ServerState,
};
use pagestore_store_identity::{
    CLUSTER_KEY, ClusterMarker, VerificationError, create_cluster_at_level, read_cluster_marker,
    wait_for_cluster,
};
use pagestore_types::{
    DiskId, ErrorCode, Incarnation, LogMember,
    envelope::{FormatLevel, StoredFormat},
};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::harness::*;

const OLD_SERVER_INDEX: usize = 9;

pub async fn start_unfinalized_cluster() -> (Cluster, Environment) {
    let cluster = Cluster::new();
    let environment = Environment::simulated(&cluster.network, "old");
    create_cluster_at_level(&cluster.bucket, &environment, FormatLevel::MIN_WRITABLE)
        .await
        .unwrap();
    (cluster.start_nodes(2).await, environment)
}

async fn create_old_log(cluster: &Cluster, environment: Environment) -> CommitLog {
    let id = get_server_id(OLD_SERVER_INDEX);
    CommitLog::create(cluster.store.connect(), environment, id, LogConfig::default()).await.unwrap()
}

async fn send_old_heartbeat(cluster: &Cluster, log: &CommitLog) -> HeartbeatReply {
    let request = serde_json::from_value(json!({
        "type": "heartbeat",
        "server": {"id": get_server_id(OLD_SERVER_INDEX), "address": "old:1"},
        "log_id": log.get_id(),
        "storage_stall_ms": 0,
        "supported_format_level": 4,
        "format_level": 4,
        "load": {},
    }));
    cluster.call_controller(CONTROLLER, request.unwrap()).await.unwrap()
}

/// Returns the level that the envelope of a manifest or of the catalog head states.
fn get_envelope_level(cluster: &Cluster, key: &str) -> u8 {
    cluster.store.get_object(key).unwrap()[8]
}

/// Flushes a commit, and returns the format level of the manifest.
async fn flush_commit(cluster: &Cluster, counter: &mut Counter) -> u8 {
    counter.verify().await;
    cluster.call_server(0, counter.id, ServerRequest::Flush).await.unwrap();
    get_envelope_level(cluster, &pagestore_manifest::get_manifest_key(counter.id))
}

#[tokio::test(start_paused = true)]
async fn finalization_is_refused_until_the_last_old_server_is_down() {
    let (cluster, environment) = start_unfinalized_cluster().await;
    let mut counter = cluster.create_counter("a", 0).await;
    let log = create_old_log(&cluster, environment.clone()).await;
    assert!(!send_old_heartbeat(&cluster, &log).await.is_fenced);
    let error = cluster.client.finalize_cluster().await.unwrap_err();
    assert!(error.code == ErrorCode::InvalidArgument && error.message.ends_with("server-9"));
    assert_eq!(get_envelope_level(&cluster, "catalog/head"), 4);
    assert_eq!(flush_commit(&cluster, &mut counter).await, 4);

    cluster.wait_for_state(OLD_SERVER_INDEX, ServerState::Down).await;
    let processes = cluster.list_processes().await;
    for expected in [FormatLevel::MIN_WRITABLE, FormatLevel::LATEST] {
        let result = cluster.client.finalize_cluster().await.unwrap();
        assert_eq!(
            (result.previous_format_level, result.format_level),
            (expected, FormatLevel::LATEST)
        );
    }
    assert_eq!(get_envelope_level(&cluster, "catalog/head"), 5);
    assert_eq!(flush_commit(&cluster, &mut counter).await, 5);
    assert_eq!(cluster.list_processes().await, processes, "no server has restarted");

    // A process that read the marker before the finalization creates its log only now.
    let late_log = create_old_log(&cluster, environment).await;
    assert!(send_old_heartbeat(&cluster, &late_log).await.is_fenced);
}

#[tokio::test(start_paused = true)]
async fn a_delayed_attempt_of_a_refused_finalization_has_no_effect() {
    let (mut cluster, environment) = start_unfinalized_cluster().await;
    let log = create_old_log(&cluster, environment).await;
    send_old_heartbeat(&cluster, &log).await;
    let [refused_client, later_client] = [1, 2].map(|id| cluster.client.with_call_id(id));
    let error = refused_client.finalize_cluster().await.unwrap_err();
    cluster.wait_for_state(OLD_SERVER_INDEX, ServerState::Down).await;
    assert_eq!(refused_client.finalize_cluster().await.unwrap_err(), error);
    assert_eq!(get_envelope_level(&cluster, "catalog/head"), 4);
    for _ in 0..2 {
        let result = later_client.finalize_cluster().await.unwrap();
        assert_eq!(result.format_level, FormatLevel::LATEST);
        cluster.restart_controller().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_resumes_a_finalization_and_fences_an_unregistered_server_first() {
    let (mut cluster, environment) = start_unfinalized_cluster().await;
    cluster.start_controller(STANDBY).await;
    let log = create_old_log(&cluster, environment.clone()).await;
    let filter = RequestFilter::new(RequestKind::Put, log.get_id().to_string());
    let stall =
        cluster.store.intercept_requests(filter.with_client(CONTROLLER), Interception::Stall);
    let request = cluster.call_controller::<()>(CONTROLLER, ControllerRequest::FinalizeCluster);
    assert!(timeout(Duration::from_secs(1), request).await.is_err());
    assert!(stall.get_match_count() > 0);
    let marker = read_cluster_marker(&cluster.bucket, &environment).await.unwrap();
    assert_eq!(
        (marker.required_level, marker.format_level),
        (FormatLevel::LATEST, FormatLevel::MIN_WRITABLE)
    );

    cluster.crash_controller(CONTROLLER);
    cluster.get_controller(STANDBY).wait_until_active().await;
    let result = cluster.call_http_api(STANDBY, "POST", "/v1/cluster/finalize", "").await;
    assert_eq!(result, json!({"previous_format_level": 4, "format_level": 5}));
    assert!(log.confirm_ownership().await.is_err());
    assert_eq!(cluster.client.get_cluster().await.unwrap().format_level, FormatLevel::LATEST);
}

#[tokio::test(start_paused = true)]
async fn finalization_is_refused_until_the_last_old_log_server_is_down() {
    let (mut cluster, _) = start_unfinalized_cluster().await;
    let member = LogMember {
        id: "log-server-0".parse().unwrap(),
        address: "old:2".into(),
        disk_id: DiskId(1),
        incarnation: Incarnation(1),
    };
    let heartbeat = json!({"member": member, "is_draining": false, "is_stopping": false, "supported_format_level": 4, "load": {}});
    let request = LogServerRequest::Heartbeat(serde_json::from_value(heartbeat).unwrap());
    cluster.restart_controller().await;
    cluster.client.get_cluster().await.unwrap();
    // The new leader has not heard of the log server when it gets the request.
    let send_heartbeat = async {
        sleep(Duration::from_secs(1)).await;
        let request = ControllerRequest::LogServer(request);
        cluster.call_controller::<serde_json::Value>(CONTROLLER, request).await.unwrap()
    };
    let error = futures::join!(cluster.client.finalize_cluster(), send_heartbeat).0.unwrap_err();
    assert!(error.code == ErrorCode::InvalidArgument && error.message.ends_with("log-server-0"));
    sleep(Duration::from_secs(2)).await;
    let result = cluster.client.finalize_cluster().await.unwrap();
    assert_eq!(result.previous_format_level, FormatLevel::MIN_WRITABLE);
}

#[tokio::test(start_paused = true)]
async fn the_finalization_makes_the_databases_of_a_down_server_unreadable_for_release_0_5_0() {
    for is_released in [true, false] {
        let (mut cluster, _) = start_unfinalized_cluster().await;
        cluster.client.drain_server(get_server_id(1)).await.unwrap();
        let mut counter = cluster.create_counter("orders", 0).await;
        match is_released {
            true => cluster.terminate_server(0).await,
            false => cluster.kill_server(0).await,
        }
        cluster.wait_for_state(0, ServerState::Down).await;
        let key = pagestore_manifest::get_manifest_key(counter.id);
        assert_eq!(get_envelope_level(&cluster, &key), 4);
        cluster.client.finalize_cluster().await.unwrap();
        assert_eq!(get_envelope_level(&cluster, &key), 5);
        cluster.start_server(0);
        counter.verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_finalization_does_not_make_an_outdated_manifest_look_current() {
    let (mut cluster, _) = start_unfinalized_cluster().await;
    cluster.client.drain_server(get_server_id(1)).await.unwrap();
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.database.detach().await.unwrap();
    let key = pagestore_manifest::get_manifest_key(counter.id);
    let released_manifest = cluster.store.get_object(&key).unwrap();
    counter.increment().await.unwrap();
    cluster.kill_server(0).await;
    cluster.wait_for_state(0, ServerState::Down).await;
    cluster.store.set_object(&key, released_manifest);
    cluster.client.finalize_cluster().await.unwrap();
    cluster.start_server(0);
    let database = cluster.client.open_database(counter.id).await;
    let status = async { database?.get_status().await }.await;
    assert_eq!(get_error_code(status), Some(ErrorCode::DataCorrupt));
}

#[tokio::test(start_paused = true)]
async fn finalization_asks_for_a_new_server_if_all_servers_have_stopped() {
    let (cluster, environment) = start_unfinalized_cluster().await;
    let log = create_old_log(&cluster, environment).await;
    for index in 0..cluster.list_processes().await.len() {
        cluster.network.isolate_host(&get_server_id(index).to_string());
        cluster.set_store_disconnected(index, true);
    }
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    send_old_heartbeat(&cluster, &log).await;
    tokio::time::sleep(std::time::Duration::from_secs(30)).await;
    let error = cluster.client.finalize_cluster().await.unwrap_err();
    assert!(error.message.contains("start one with the new release"), "{error}");
}

fn lower_marker_to_level_3(cluster: &Cluster) {
    let mut marker =
        ClusterMarker::decode(&cluster.store.get_object(CLUSTER_KEY).unwrap()).unwrap();
    (marker.required_level, marker.format_level) = (FormatLevel::V3, FormatLevel::V3);
    cluster.store.set_object(CLUSTER_KEY, marker.encode());
}

#[tokio::test(start_paused = true)]
async fn a_running_cluster_of_level_3_is_not_migrated() {
    let (cluster, environment) = start_unfinalized_cluster().await;
    lower_marker_to_level_3(&cluster);
    let marker = cluster.store.get_object(CLUSTER_KEY);
    let error = wait_for_cluster(&cluster.store.connect(), &environment).await.unwrap_err();
    assert!(matches!(error, VerificationError::RunningAtEarlierLevel { .. }), "{error}");
    assert_eq!(cluster.store.get_object(CLUSTER_KEY), marker);
}

#[tokio::test(start_paused = true)]
async fn a_migration_fences_an_old_server_that_was_left_running() {
    let (mut cluster, environment) = start_unfinalized_cluster().await;
    let log = create_old_log(&cluster, environment).await;
    assert!(!send_old_heartbeat(&cluster, &log).await.is_fenced);
    lower_marker_to_level_3(&cluster);
    cluster.restart_controller().await;
    assert_eq!(cluster.client.get_cluster().await.unwrap().format_level, FormatLevel::LATEST);
    assert_eq!(get_envelope_level(&cluster, "catalog/head"), 5);
    for _ in 0..100 {
        assert!(send_old_heartbeat(&cluster, &log).await.is_fenced);
        sleep(Duration::from_millis(250)).await;
    }
    assert!(log.confirm_ownership().await.is_err());
}
