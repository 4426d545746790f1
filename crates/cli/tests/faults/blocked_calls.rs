//! System calls of a server block or fail: on its cache disk, on standard error and in io_uring.

use std::{fs::File, io::Write, os::unix::fs::OpenOptionsExt, sync::Arc, time::Instant};

use futures::future::join_all;
use pagestore_client::{Database, Lsn, Secret};
use pagestore_fault_runner::observation::get_cache_directory;
use pagestore_local_cluster::Role;
use pagestore_platform::Environment;
use pagestore_protocol::{Connection, control::ServerRequest};
use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::time::{Duration, sleep, timeout};

use crate::{
    interceptor::{CallKind, Interceptor},
    support::{HANG_TIMEOUT, SHUTDOWN_LIMIT, TestCluster, append_commit, assert_content},
};

/// More than the threads of any pool, so that some calls are queued.
const DATABASE_COUNT: usize = 100;

/// Returns databases that each have one unflushed commit.
async fn create_databases(cluster: &TestCluster, prefix: &str, count: usize) -> Vec<Database> {
    let create_database = async |index| {
        let database = cluster.create_database(&format!("{prefix}-{index}")).await;
        append_commit(&database).await;
        database
    };
    join_all((0..count).map(create_database)).await
}

/// Sends `request` for all `databases` at once. Each must succeed without a retry.
async fn call_server(cluster: &TestCluster, databases: &[Database], request: ServerRequest) {
    let address = cluster.get_server().get_address();
    let token = Secret::new(cluster.processes.get_admin_token());
    let environment = Environment::system();
    // Like a controller, it presents the id of a process that uses the server's store.
    let process_id =
        Connection::connect(&environment, &address, &token).await.unwrap().get_peer_id();
    let connection =
        Connection::connect_with_process_id(&environment, &address, &token, process_id)
            .await
            .unwrap();
    let call = async |database: &Database| -> serde_json::Value {
        connection.call_server(database.get_id(), request.clone(), HANG_TIMEOUT).await.unwrap()
    };
    join_all(databases.iter().map(call)).await;
}

async fn wait_for_empty_cache(cluster: &TestCluster) {
    let directory = get_cache_directory(cluster.get_server());
    let polling = async {
        while directory.read_dir().unwrap().any(|entry| entry.unwrap().path().is_dir()) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(SHUTDOWN_LIMIT, polling).await.expect("the cache directories were not removed");
}

#[tokio::test]
async fn frozen_disk_starts_nothing_but_cleanup_after_a_shutdown() {
    let cluster = TestCluster::start(|_| {}).await;
    let interceptor = Interceptor::restart_node(cluster.get_server()).await;
    let databases = create_databases(&cluster, "deleted", DATABASE_COUNT).await;
    interceptor.take_calls();
    interceptor.freeze_file_system();
    let delete_databases = async {
        while !interceptor.take_calls().iter().any(|call| call.0 == CallKind::CreateDirectory) {
            sleep(Duration::from_millis(200)).await;
        }
        call_server(&cluster, &databases, ServerRequest::Delete).await;
    };
    let flush_databases = async {
        join_all(databases.iter().map(Database::flush)).await;
        std::future::pending().await
    };
    tokio::select! {
        () = delete_databases => {}
        () = flush_databases => {}
    }
    interceptor.take_calls();

    interceptor.thaw_file_system();
    sleep(Duration::from_millis(500)).await;
    let list_late_calls = || {
        Vec::from_iter(interceptor.take_calls().into_iter().filter(|it| it.0 != CallKind::Remove))
    };
    assert_eq!(list_late_calls(), []);
    wait_for_empty_cache(&cluster).await;
    assert_eq!(list_late_calls(), []);
}

#[tokio::test]
async fn frozen_disk_fails_no_final_flush_to_a_store_with_a_host_name() {
    let cluster = TestCluster::start(|config| {
        config.link_hook = Some(Arc::new(|link| match link.target_role {
            Role::ObjectServer => Ok(link.target_address.replace("127.0.0.1", "localhost")),
            _ => Ok(link.target_address),
        }));
    })
    .await;
    let interceptor = Interceptor::restart_node(cluster.get_server()).await;
    // Creating them in sequence leaves few connections, so the releases must resolve the name.
    let mut databases = Vec::new();
    for index in 0..DATABASE_COUNT / 2 {
        databases.extend(create_databases(&cluster, &format!("group-{index}"), 4).await);
    }
    let (deleted, released) = databases.split_at(DATABASE_COUNT);
    for group in deleted.chunks(4) {
        call_server(&cluster, group, ServerRequest::Flush).await;
    }

    interceptor.freeze_file_system();
    for group in deleted.chunks(DATABASE_COUNT / 4) {
        call_server(&cluster, group, ServerRequest::Delete).await;
    }
    call_server(
        &cluster,
        released,
        ServerRequest::Release { successor: None, has_read_period: false },
    )
    .await;
    call_server(&cluster, released, ServerRequest::Attach).await;
    join_all(released.iter().map(|database| assert_content(database, Lsn(1)))).await;
    join_all(released.iter().map(append_commit)).await;
    call_server(&cluster, released, ServerRequest::Flush).await;
    call_server(&cluster, released, ServerRequest::Delete).await;

    interceptor.thaw_file_system();
    wait_for_empty_cache(&cluster).await;
}

#[tokio::test]
async fn disk_reads_work_where_io_uring_enter_is_denied() {
    let cluster = TestCluster::start(|_| {}).await;
    let databases = create_databases(&cluster, "flushed", 1).await;
    databases[0].flush().await.unwrap();
    cluster.wait_for_metric("local_written_bytes_total", |byte_count| byte_count > 0).await;
    Interceptor::restart_node(cluster.get_server()).await;
    timeout(SHUTDOWN_LIMIT, assert_content(&databases[0], Lsn(1))).await.expect("the read hangs");
    assert!(cluster.get_metric("disk_block_reads_total").await > 0);
}

#[tokio::test]
async fn every_node_serves_and_exits_while_nobody_reads_its_log() {
    let cluster = TestCluster::start(|_| {}).await;
    let mut pipes = Vec::new();
    for node in cluster.processes.get_nodes() {
        node.stop().await.unwrap();
        let path = node.get_log_path();
        std::fs::remove_file(path).unwrap();
        mkfifoat(CWD, path, Mode::RWXU).unwrap();
        let mut options = File::options();
        let mut pipe =
            options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open(path).unwrap();
        while pipe.write(&[b'\n'; 4096]).is_ok() {}
        pipes.push(pipe);
        node.spawn_process().unwrap();
        // An error message must not read the pipe.
        std::fs::remove_file(path).unwrap();
        node.wait_until_healthy().await.unwrap();
    }
    let databases = create_databases(&cluster, "flushed", 8).await;
    call_server(&cluster, &databases, ServerRequest::Flush).await;
    for role in [Role::Server, Role::Controller, Role::ObjectServer] {
        let start_time = Instant::now();
        assert!(cluster.processes.get_node(role, 0).stop().await.unwrap().success());
        assert!(start_time.elapsed() < SHUTDOWN_LIMIT);
    }
}
