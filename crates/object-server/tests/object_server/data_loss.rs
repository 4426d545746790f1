//! An object server that lacks the data of a cluster refuses the nodes of that cluster.

use std::{
    fs,
    io::ErrorKind,
    path::Path,
    time::{Duration, Instant},
};

use pagestore_bucket::{Bucket, BucketError, RetryPolicy};
use pagestore_object_server::{ObjectServer, StartError};
use pagestore_platform::Environment;
use pagestore_store_identity::{CLUSTER_KEY, SentinelFiles, StoreIdentity, WitnessId};

use crate::support::{
    TestServer,
    node::{TestNode, confirm_store},
    wait_until,
};

/// Restarts `server` at the same address on the directory `name`. `prepare` runs in between.
async fn switch_directory(
    server: TestServer,
    name: &str,
    prepare: impl FnOnce(&Path),
) -> TestServer {
    let TestServer { server, mut config, directory } = server;
    config.listen = server.get_address().to_owned();
    config.data_dir = directory.path().join(name);
    server.shut_down().await;
    prepare(directory.path());
    // A connection of another test can have the port for a while. So can a child process until its `exec`.
    for _ in 0..1200 {
        match ObjectServer::start(config.clone(), &Environment::system()).await {
            Err(StartError::Listen { .. }) => tokio::time::sleep(Duration::from_millis(100)).await,
            result => return TestServer { server: result.unwrap(), config, directory },
        }
    }
    panic!("address {} stays in use", config.listen)
}

/// A running server renames and removes its spare files meanwhile.
fn copy_directory(path: &Path) {
    for directory in ["", "objects"] {
        let destination = path.join("copy").join(directory);
        fs::create_dir_all(&destination).unwrap();
        for entry in fs::read_dir(path.join("data").join(directory)).unwrap() {
            let entry = entry.unwrap();
            if entry.file_name() != "objects"
                && let Err(error) = fs::copy(entry.path(), destination.join(entry.file_name()))
            {
                assert_eq!(error.kind(), ErrorKind::NotFound);
            }
        }
    }
}

async fn connect_node(server: &TestServer) -> TestNode {
    TestNode::start(server.connect()).await
}

async fn assert_unavailable(bucket: &Bucket, expected_text: &str) {
    let policy = RetryPolicy { retry_period: Duration::ZERO, ..RetryPolicy::default() };
    let bucket = bucket.clone().with_retry_policy(policy);
    bucket.put("other", "content").await.unwrap_err();
    bucket.list("").await.unwrap_err();
    // The first errors may be those of the connections to the previous process.
    wait_until(async || {
        let error = bucket.get("key").await.unwrap_err();
        matches!(error, BucketError::Unavailable { reason, .. } if reason.contains(expected_text))
    })
    .await;
}

#[tokio::test]
async fn empty_or_foreign_directory_is_an_outage() {
    let server = TestServer::start().await;
    let bucket = connect_node(&server).await;
    bucket.put("key", "content").await.unwrap();
    let server = switch_directory(server, "empty", |_| {}).await;
    assert_unavailable(&bucket, "has no object \"cluster\"").await;
    connect_node(&server).await;
    assert_unavailable(&bucket, "belongs to cluster").await;
    let _server = switch_directory(server, "data", |_| {}).await;
    assert_eq!(bucket.get("key").await.unwrap().unwrap().content, "content");
}

#[tokio::test]
async fn older_copy_of_the_directory_is_an_outage() {
    let server = TestServer::start().await;
    let (bucket, idle_bucket) = (connect_node(&server).await, connect_node(&server).await);
    let server = switch_directory(server, "data", copy_directory).await;
    bucket.put("key", "content").await.unwrap();
    let server = switch_directory(server, "copy", |_| {}).await;
    assert_unavailable(&bucket, "a node has seen write").await;
    assert_unavailable(&idle_bucket, "a node has seen write").await;
    let _server = switch_directory(server, "data", |_| {}).await;
    assert_eq!(bucket.get("key").await.unwrap().unwrap().content, "content");
}

/// Returns why a server with `files` does not start, given that the store lists no witnesses.
async fn find_wait_reason(server: &TestServer, files: &SentinelFiles) -> String {
    let identity = create_witness(&server.connect(), files);
    let mut reasons = identity.watch_wait_reason();
    tokio::select! {
        () = confirm_store(&identity) => panic!("the store is confirmed"),
        reason = reasons.wait_for(Option::is_some) => reason.unwrap().clone().unwrap(),
    }
}

fn create_witness(bucket: &Bucket, files: &SentinelFiles) -> StoreIdentity {
    let id = WitnessId::Server("server".parse().unwrap());
    StoreIdentity::new(bucket, &Environment::system()).with_files(id, "location", files.clone())
}

/// Returns the sentinel files of a stopped node that has written to `server`.
async fn create_sentinel_files(server: &TestServer) -> SentinelFiles {
    let (bucket, files) = (server.connect(), SentinelFiles::default());
    let identity = create_witness(&bucket, &files);
    identity.accept_store().await.unwrap();
    confirm_store(&identity).await;
    bucket.put("key", "content").await.unwrap();
    identity.write_files(None, Duration::MAX).await;
    files
}

#[tokio::test]
async fn stopped_cluster_refuses_an_older_copy_of_the_directory_at_any_path() {
    for name in ["copy", "data"] {
        let (server, _) = start_with_copy().await;
        let files = create_sentinel_files(&server).await;
        let replace_directory = |path: &Path| {
            std::fs::rename(path.join("data"), path.join("original")).unwrap();
            std::fs::rename(path.join("copy"), path.join(name)).unwrap();
        };
        let server = switch_directory(server, name, replace_directory).await;
        let reason = find_wait_reason(&server, &files).await;
        assert!(reason.contains("vetoes"), "{reason}");
    }
}

#[tokio::test]
async fn writes_of_unconfirmed_nodes_hide_no_missing_write_after_a_restart() {
    let server = TestServer::start().await;
    connect_node(&server).await;
    // Like a snapshot, this copy is from the process that receives the later writes.
    copy_directory(server.directory.path());
    let files = create_sentinel_files(&server).await;
    let server = switch_directory(server, "copy", |_| {}).await;
    let unbound_bucket = server.connect();
    for _ in 0..50 {
        unbound_bucket.put("other", "content").await.unwrap();
    }
    let server = switch_directory(server, "copy", |_| {}).await;
    let reason = find_wait_reason(&server, &files).await;
    assert!(reason.contains("vetoes"), "{reason}");
}

#[tokio::test]
async fn stopped_cluster_vetoes_no_current_copy_of_the_directory() {
    let (server, _) = start_with_copy().await;
    let files = create_sentinel_files(&server).await;
    server.connect().delete(&["key".to_owned()]).await.unwrap();
    let copy_again = |path: &Path| {
        std::fs::remove_dir_all(path.join("copy")).unwrap();
        copy_directory(path);
    };
    let server = switch_directory(server, "copy", copy_again).await;
    let reason = find_wait_reason(&server, &files).await;
    assert!(reason.contains("lists no witnesses"), "{reason}");
}

#[tokio::test]
async fn marker_of_another_cluster_is_an_outage_without_a_restart() {
    let (server, other_server) = (TestServer::start().await, TestServer::start().await);
    let (bucket, other_bucket) = (connect_node(&server).await, connect_node(&other_server).await);
    bucket.put("key", "content").await.unwrap();
    let other_marker = other_bucket.get(CLUSTER_KEY).await.unwrap().unwrap();
    server.connect().put(CLUSTER_KEY, other_marker.content).await.unwrap();
    assert_unavailable(&bucket, "belongs to cluster").await;
}

/// Returns a server with a cluster, whose directory has the copy "copy", and a node.
async fn start_with_copy() -> (TestServer, TestNode) {
    let server = TestServer::start().await;
    let bucket = connect_node(&server).await;
    (switch_directory(server, "data", copy_directory).await, bucket)
}

#[tokio::test]
async fn idle_node_learns_the_write_sequence_for_all_its_connection_pools() {
    let (server, bucket) = start_with_copy().await;
    let other_pool = server.connect().with_format_level_of(&bucket);
    server.connect().put("key", "content").await.unwrap();
    assert_eq!(bucket.get("missing").await, Ok(None));
    let _server = switch_directory(server, "copy", |_| {}).await;
    assert_unavailable(&other_pool, "a node has seen write").await;
}

#[tokio::test]
async fn no_request_of_a_node_is_executed_in_the_first_second() {
    let (server, bucket) = start_with_copy().await;
    let start_time = Instant::now();
    let _server = switch_directory(server, "copy", |_| {}).await;
    bucket.put("key", "content").await.unwrap();
    assert!(start_time.elapsed() >= Duration::from_secs(1));
}

#[tokio::test]
async fn writes_to_another_directory_do_not_hide_missing_ones() {
    for is_writer_a_node in [false, true] {
        let (server, bucket) = start_with_copy().await;
        bucket.put("key", "content").await.unwrap();
        let server = switch_directory(server, "copy", |_| {}).await;
        let writer =
            if is_writer_a_node { connect_node(&server).await.bucket } else { server.connect() };
        for _ in 0..10 {
            writer.put("key", "other content").await.unwrap();
        }
        assert_unavailable(&bucket, "a node has seen write").await;
    }
}

#[tokio::test]
async fn abandoned_directory_is_an_outage_although_it_has_more_writes() {
    let (server, former_node) = start_with_copy().await;
    for _ in 0..20 {
        former_node.put("key", "abandoned").await.unwrap();
    }
    let server = switch_directory(server, "copy", |_| {}).await;
    let bucket = connect_node(&server).await;
    bucket.put("key", "content").await.unwrap();
    let _server = switch_directory(server, "data", |_| {}).await;
    assert_unavailable(&bucket, "a node has seen write").await;
}

#[tokio::test]
async fn copy_is_an_outage_although_other_nodes_have_used_it_later() {
    let (server, bucket) = start_with_copy().await;
    bucket.put("key", "content").await.unwrap();
    let server = switch_directory(server, "copy", |_| {}).await;
    connect_node(&server).await.put("other", "content").await.unwrap();
    let server = switch_directory(server, "copy", |_| {}).await;
    assert_unavailable(&bucket, "a node has seen write").await;
    let _server = switch_directory(server, "data", |_| {}).await;
    assert_eq!(bucket.get("key").await.unwrap().unwrap().content, "content");
}
