//! Servers and controllers while the object store answers nothing.

use std::{
    fs,
    net::TcpStream,
    pin::pin,
    time::{Duration, Instant},
};

use futures::future::join_all;
use pagestore_bucket::{Bucket, BucketConfig, RetryPolicy};
use pagestore_client::{Lsn, Operation, RecordBatchBuilder, Writer};
use pagestore_commit_log::LogRecovery;
use pagestore_fault_runner::observation::connect_to_object_server;
use pagestore_local_cluster::{Node, Role, Secrets};
use pagestore_object_server::{FaultAction, FaultRule, Faults, list_stored_objects};
use pagestore_platform::Environment;
use pagestore_store_identity::CLUSTER_KEY;
use tokio::time::{sleep, timeout};

use crate::support::{
    HANG_TIMEOUT, PAGE_SIZE, SHUTDOWN_LIMIT, TestCluster, append_commit, assert_content,
    read_memory_bytes, specify_commit,
};

const MEMORY_LIMIT_BYTES: u64 = 256 << 20;
const COMMIT_PAGE_COUNT: u64 = 32;
const WRITER_COUNT: u64 = 3;
/// Each writer offers half of the server's memory.
const COMMIT_COUNT: u64 = MEMORY_LIMIT_BYTES / 2 / (COMMIT_PAGE_COUNT * PAGE_SIZE as u64);

fn submit_large_commits(writer: &Writer) {
    for lsn in 1..=COMMIT_COUNT {
        let mut builder = RecordBatchBuilder::default();
        for page in 0..COMMIT_PAGE_COUNT {
            builder.push(page, Operation::Image { data: &[lsn as u8; PAGE_SIZE] });
        }
        drop(writer.submit(Lsn(lsn), COMMIT_PAGE_COUNT, builder.finish()).unwrap());
    }
}

pub fn connect_to_bucket(cluster: &TestCluster) -> Bucket {
    let url = cluster.processes.get_node(Role::ObjectServer, 0).get_url();
    let Secrets { access_key_id, secret_access_key, .. } = cluster.processes.get_secrets();
    Bucket::connect(&BucketConfig::new(url, access_key_id, secret_access_key)).unwrap()
}

async fn wait_until_blocked_on_the_store(node: &Node) {
    let polling = async {
        while !node.read_log_tail().contains("waiting for the object store") {
            assert!(node.is_running(), "{}", node.read_log_tail());
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(HANG_TIMEOUT, polling).await.unwrap();
}

#[tokio::test]
async fn outage_keeps_local_data_readable_bounds_memory_and_ends_without_an_operator() {
    let cluster =
        TestCluster::start(|config| config.servers[0].memory_bytes = Some(MEMORY_LIMIT_BYTES))
            .await;
    let local_database = cluster.create_database("local").await;
    let flushed_lsn = append_commit(&local_database).await;
    local_database.flush().await.unwrap();
    let unflushed_lsn = append_commit(&local_database).await;
    let writers = join_all((0..WRITER_COUNT).map(async |index| {
        let database = cluster.create_database(&format!("busy-{index}")).await;
        (database.open_writer().await.unwrap(), database)
    }))
    .await;

    let object_server = connect_to_object_server(&cluster.processes);
    object_server.set_outage(true).await.unwrap();
    writers.iter().for_each(|(writer, _)| submit_large_commits(writer));
    cluster.wait_for_metric("throttled_commits_total", |count| count > 0).await;
    assert_content(&local_database, flushed_lsn).await;
    assert_content(&local_database, unflushed_lsn).await;
    assert!(writers.iter().all(|(writer, _)| writer.get_durable_lsn() == Lsn(0)));
    let memory_bytes = read_memory_bytes(cluster.get_server(), "RssAnon");
    assert!(memory_bytes < MEMORY_LIMIT_BYTES, "the server uses {memory_bytes} bytes");

    object_server.set_outage(false).await.unwrap();
    for (writer, database) in &writers {
        timeout(HANG_TIMEOUT, writer.wait_until_durable(Lsn(COMMIT_COUNT))).await.unwrap().unwrap();
        for lsn in [1, COMMIT_COUNT - 1] {
            assert!(database.read_page(0, Lsn(lsn)).await.unwrap() == [lsn as u8; PAGE_SIZE][..]);
        }
    }
}

#[tokio::test]
async fn sigterm_during_an_outage_ends_the_server_in_time_and_loses_nothing() {
    let cluster = TestCluster::start(|_| {}).await;
    let database = cluster.create_database("a").await;
    let acknowledged_lsn = append_commit(&database).await;
    let writer = database.open_writer().await.unwrap();

    let object_server = connect_to_object_server(&cluster.processes);
    object_server.set_outage(true).await.unwrap();
    let commit = specify_commit(acknowledged_lsn.0 + 1).to_commit(PAGE_SIZE);
    let acknowledgement = writer.submit_commit(commit).unwrap();
    cluster.wait_for_metric("log_backlog_bytes", |byte_count| byte_count > 0).await;
    let start_time = Instant::now();
    cluster.get_server().stop().await.unwrap();
    println!("the server exited after {:.2?}", start_time.elapsed());
    assert!(start_time.elapsed() < SHUTDOWN_LIMIT);
    assert_eq!(writer.get_durable_lsn(), acknowledged_lsn);

    cluster.get_server().spawn_process().unwrap();
    object_server.set_outage(false).await.unwrap();
    assert_content(&database, acknowledgement.await.unwrap()).await;
    assert_content(&database, acknowledged_lsn).await;
}

#[tokio::test]
async fn controller_that_starts_during_an_outage_waits_for_the_object_store() {
    let cluster = TestCluster::start(|_| {}).await;
    let controller = cluster.processes.get_node(Role::Controller, 0);
    let object_server = cluster.processes.get_node(Role::ObjectServer, 0);
    controller.kill().await.unwrap();
    object_server.kill().await.unwrap();

    controller.spawn_process().unwrap();
    wait_until_blocked_on_the_store(controller).await;

    object_server.start().await.unwrap();
    let database = cluster.create_database("a").await;
    assert_content(&database, append_commit(&database).await).await;
}

#[tokio::test]
async fn object_server_on_an_empty_directory_causes_an_outage_and_no_loss() {
    let cluster = TestCluster::start(|_| {}).await;
    let database = cluster.create_database("a").await;
    let writer = database.open_writer().await.unwrap();
    let object_server = cluster.processes.get_node(Role::ObjectServer, 0);
    let directory = object_server.get_data_directory();
    object_server.stop().await.unwrap();
    fs::rename(directory, directory.with_extension("unmounted")).unwrap();
    object_server.start().await.unwrap();

    let commit = specify_commit(1).to_commit(PAGE_SIZE);
    let mut acknowledgement = pin!(writer.submit_commit(commit).unwrap());
    timeout(Duration::from_secs(1), &mut acknowledgement).await.unwrap_err();

    object_server.stop().await.unwrap();
    fs::remove_dir_all(directory).unwrap();
    fs::rename(directory.with_extension("unmounted"), directory).unwrap();
    object_server.start().await.unwrap();
    let lsn = acknowledgement.await.unwrap();
    cluster.get_server().kill().await.unwrap();
    cluster.get_server().start().await.unwrap();
    assert_content(&database, lsn).await;
}

async fn start_with_descriptor_limit(limit: u32) -> TestCluster {
    TestCluster::start(|config| {
        let script = format!("ulimit -n {limit} && exec \"$@\"");
        config.object_servers[0].wrapper_command =
            ["sh", "-c", &script, "sh"].map(String::from).into();
    })
    .await
}

#[tokio::test]
async fn connections_leave_descriptors_for_the_removal_of_spare_files() {
    let cluster = start_with_descriptor_limit(160).await;
    cluster.get_server().kill().await.unwrap();
    cluster.processes.get_node(Role::Controller, 0).kill().await.unwrap();
    let object_server = cluster.processes.get_node(Role::ObjectServer, 0);
    let policy = RetryPolicy { retry_period: HANG_TIMEOUT, ..RetryPolicy::default() };
    let bucket = connect_to_bucket(&cluster).with_retry_policy(policy);
    let keys = Vec::from_iter((0..128).map(|index| format!("empty/{index}")));
    for key in &keys {
        bucket.put(key, "").await.unwrap();
    }
    let mut files = list_stored_objects(object_server.get_data_directory()).unwrap();
    files.retain(|file| keys.contains(&file.key));
    bucket.delete(&keys).await.unwrap();

    let address = object_server.get_url().replace("http://", "");
    let _connections = Vec::from_iter((0..40).map(|_| TcpStream::connect(&address).unwrap()));
    let removal = async {
        while files.iter().any(|file| file.path.exists()) {
            let log = fs::read_to_string(object_server.get_log_path()).unwrap();
            assert!(!log.contains("Too many open files"), "{log}");
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(HANG_TIMEOUT, removal).await.unwrap();
}

#[tokio::test]
async fn burst_of_connections_does_not_exhaust_the_descriptors_of_the_object_server() {
    let cluster = start_with_descriptor_limit(512).await;
    let object_server = cluster.processes.get_node(Role::ObjectServer, 0);
    let policy = RetryPolicy { retry_period: HANG_TIMEOUT, ..RetryPolicy::default() };
    let bucket = connect_to_bucket(&cluster).with_retry_policy(policy);
    join_all((0..300).map(async |_| bucket.put("key", "content").await.unwrap())).await;
    let log = fs::read_to_string(object_server.get_log_path()).unwrap();
    assert!(!log.contains("Too many open files"), "{log}");
    append_commit(&cluster.create_database("a").await).await;
}

#[tokio::test]
async fn fenced_server_outlasts_status_403() {
    let cluster = TestCluster::start(|_| {}).await;
    let database = cluster.create_database("a").await;
    append_commit(&database).await;
    let object_server = connect_to_object_server(&cluster.processes);
    let key_substring = CLUSTER_KEY.to_owned();
    let rules = vec![FaultRule { key_substring, ..FaultRule::new(FaultAction::AccessDenied, 1.0) }];
    object_server.set_faults(&Faults { rules, ..Faults::default() }).await.unwrap();

    let log_id = cluster.client.list_servers().await.unwrap()[0].log_id;
    let recovery = LogRecovery::new(connect_to_bucket(&cluster), Environment::system());
    recovery.seal(log_id).await.unwrap();
    let end_fault = async {
        wait_until_blocked_on_the_store(cluster.get_server()).await;
        object_server.set_faults(&Faults::default()).await.unwrap();
    };
    let (lsn, ()) = tokio::join!(append_commit(&database), end_fault);
    assert_content(&database, lsn).await;
}
