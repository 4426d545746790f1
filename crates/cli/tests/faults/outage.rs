//! Servers and controllers while the object store answers nothing.

use std::{
    fs,
    time::{Duration, Instant},
};

use futures::future::join_all;
use pagestore_client::{Lsn, Operation, RecordBatchBuilder, Writer};
use pagestore_fault_runner::observation::connect_to_object_server;
use pagestore_local_cluster::{Node, Role};
use tokio::time::{sleep, timeout};

use crate::support::{
    HANG_TIMEOUT, PAGE_SIZE, SHUTDOWN_LIMIT, TestCluster, append_commit, assert_content,
    specify_commit,
};

const MEMORY_LIMIT_BYTES: u64 = 128 << 20;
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

fn read_anonymous_memory_bytes(node: &Node) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", node.get_pid().unwrap())).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    value.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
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
    let memory_bytes = read_anonymous_memory_bytes(cluster.get_server());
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
    let polling = async {
        while !controller.read_log_tail().contains("waiting for the object store") {
            assert!(controller.is_running(), "{}", controller.read_log_tail());
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(HANG_TIMEOUT, polling).await.unwrap();

    object_server.start().await.unwrap();
    let database = cluster.create_database("a").await;
    assert_content(&database, append_commit(&database).await).await;
}
