//! An object server that lacks the data of a cluster refuses the nodes of that cluster.

use std::{
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use pagestore_bucket::{Bucket, BucketError, RetryPolicy};
use pagestore_object_server::ObjectServer;
use pagestore_platform::Environment;
use pagestore_store_identity::{CLUSTER_KEY, StoreIdentity, VerificationError, create_cluster};
use tempfile::TempDir;

use crate::support::{TestServer, wait_until};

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
    let server = ObjectServer::start(config.clone(), &Environment::system()).await.unwrap();
    TestServer { server, config, directory }
}

fn copy_directory(path: &Path) {
    let status = Command::new("cp").args(["-r", "data", "copy"]).current_dir(path).status();
    assert!(status.unwrap().success());
}

async fn connect_node(server: &TestServer) -> Bucket {
    let bucket = server.connect();
    create_cluster(&bucket, &Environment::system()).await.unwrap();
    bucket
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

async fn start_node(server: &TestServer, directory: &TempDir) -> Result<Bucket, VerificationError> {
    let bucket = server.connect();
    StoreIdentity::from_bucket(&bucket).set_data_directory(directory.path());
    create_cluster(&bucket, &Environment::system()).await.map(|_| bucket)
}

/// Returns the data directory of a stopped node that has written to `server`.
async fn create_node_directory(server: &TestServer) -> TempDir {
    let directory = TempDir::new().unwrap();
    let bucket = start_node(server, &directory).await.unwrap();
    bucket.put("key", "content").await.unwrap();
    let path = directory.path().join("store-sentinel-0");
    tokio::select! {
        () = StoreIdentity::from_bucket(&bucket).maintain_write_sequences() => unreachable!(),
        () = wait_until(async || path.metadata().is_ok_and(|it| it.len() > 0)) => directory,
    }
}

#[tokio::test]
async fn stopped_cluster_refuses_an_older_copy_of_the_directory() {
    let (server, _) = start_with_copy().await;
    let directory = create_node_directory(&server).await;
    let server = switch_directory(server, "copy", |_| {}).await;
    let error = start_node(&server, &directory).await.expect_err("the node accepts the older copy");
    assert!(error.to_string().contains("delete the files store-sentinel-*"), "{error}");
    let server = switch_directory(server, "data", |_| {}).await;
    start_node(&server, &directory).await.unwrap().get("key").await.unwrap().unwrap();

    // A deliberate restore.
    let server = switch_directory(server, "copy", |_| {}).await;
    std::fs::remove_file(directory.path().join("store-sentinel-0")).unwrap();
    start_node(&server, &directory).await.unwrap().put("other", "content").await.unwrap();
}

/// Returns whether a server and a controller that run on a copy can write after another node has refused it.
/// If `is_confirmed`, the server's confirmation period has ended before.
async fn write_after_later_refusal(is_confirmed: bool) -> [bool; 2] {
    let (server, _) = start_with_copy().await;
    let directory = create_node_directory(&server).await;
    let server = switch_directory(server, "copy", |_| {}).await;
    let empty_directory = TempDir::new().unwrap();
    let running_node = start_node(&server, &empty_directory).await.unwrap();
    let controller = connect_node(&server).await;
    controller.get("other").await.unwrap();
    running_node.get("other").await.unwrap();
    running_node.put("other", "content").await.unwrap();
    if is_confirmed {
        StoreIdentity::from_bucket(&running_node)
            .monitor_refusals(Some(Duration::from_secs(1)))
            .await;
        running_node.get("other").await.unwrap();
    }
    let error = start_node(&server, &directory).await.expect_err("the node accepts the older copy");
    assert!(error.to_string().contains(directory.path().to_str().unwrap()), "{error}");
    assert!(error.to_string().contains("stop only that node"), "{error}");
    let policy = RetryPolicy { retry_period: Duration::ZERO, ..RetryPolicy::default() };
    let can_write =
        async |node: Bucket| node.with_retry_policy(policy).put("other", "content").await.is_ok();
    assert_eq!(can_write(connect_node(&server).await).await, is_confirmed, "a starting process");
    [can_write(running_node).await, can_write(controller).await]
}

#[tokio::test]
async fn sentinel_file_refuses_a_copy_in_use_without_stopping_its_running_nodes() {
    assert_eq!(write_after_later_refusal(true).await, [true; 2]);
}

#[tokio::test]
async fn node_without_a_file_stops_at_a_later_refusal() {
    assert_eq!(
        write_after_later_refusal(false).await,
        [false; 2],
        "the nodes keep writing to the older copy"
    );
}

/// A known issue: a sentinel file from before a deliberate restore causes the same refusal.
#[tokio::test]
#[should_panic(expected = "the nodes keep writing to the older copy")]
async fn node_without_a_file_stops_at_a_refusal_after_its_confirmation_period() {
    assert_eq!(
        write_after_later_refusal(true).await,
        [false; 2],
        "the nodes keep writing to the older copy"
    );
}

/// A known issue: these are also the steps of a deliberate restore.
#[tokio::test]
#[should_panic(expected = "the node accepts the older copy")]
async fn node_without_a_file_refuses_an_older_copy_before_any_other_node() {
    let (server, _) = start_with_copy().await;
    create_node_directory(&server).await;
    let server = switch_directory(server, "copy", |_| {}).await;
    let directory = TempDir::new().unwrap();
    start_node(&server, &directory).await.expect_err("the node accepts the older copy");
}

#[tokio::test]
async fn stopped_cluster_accepts_a_current_copy_of_the_directory() {
    let server = TestServer::start().await;
    let directory = create_node_directory(&server).await;
    server.connect().delete(&["key".to_owned()]).await.unwrap();
    let server = switch_directory(server, "copy", copy_directory).await;
    start_node(&server, &directory).await.unwrap().put("other", "content").await.unwrap();
}

/// A known issue: these are also the steps of a deliberate restore.
#[tokio::test]
#[should_panic(expected = "the node accepts the older copy")]
async fn stopped_cluster_refuses_an_older_copy_at_the_location_of_the_original() {
    let (server, _) = start_with_copy().await;
    let directory = create_node_directory(&server).await;
    let replace_directory = |path: &Path| {
        std::fs::rename(path.join("data"), path.join("original")).unwrap();
        std::fs::rename(path.join("copy"), path.join("data")).unwrap();
    };
    let server = switch_directory(server, "data", replace_directory).await;
    start_node(&server, &directory).await.expect_err("the node accepts the older copy");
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
async fn start_with_copy() -> (TestServer, Bucket) {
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
        let writer = if is_writer_a_node { connect_node(&server).await } else { server.connect() };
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
