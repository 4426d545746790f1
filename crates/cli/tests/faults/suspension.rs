//! A server that is suspended while its database fails over and is deleted.

use std::{fs::File, io::Write, os::unix::fs::OpenOptionsExt};

use pagestore_client::Secret;
use pagestore_local_cluster::Signal;
use pagestore_platform::Environment;
use pagestore_protocol::{Connection, ReadRequest, Request};
use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::time::{Duration, Instant, sleep, timeout};

use crate::support::{HANG_TIMEOUT, TestCluster, append_commit, assert_content};

#[tokio::test]
async fn resumed_former_owner_serves_no_read_of_a_deleted_database() {
    let cluster = TestCluster::start(|config| config.servers.push(config.servers[0].clone())).await;
    let database = cluster.create_database("orders").await;
    let lsn = append_commit(&database).await;
    assert_content(&database, lsn).await;
    let owner_id = database.get_server().id;
    let mut nodes = cluster.processes.get_nodes().iter();
    let owner = nodes.find(|node| node.get_id() == owner_id.as_str()).unwrap();
    let (address, token) = (owner.get_address(), Secret::new(cluster.processes.get_admin_token()));
    let connection = Connection::connect(&Environment::system(), &address, &token).await.unwrap();
    let request = Request::ReadPages(ReadRequest {
        database_id: database.get_id(),
        lsn,
        not_modified_since: None,
        timeout_ms: 60_000,
        deadline_ms: None,
        pages: [0].into_iter().collect(),
        target: pagestore_types::ReadTarget::Owner,
    });
    let read_page = || connection.send(&request, Instant::now() + HANG_TIMEOUT);
    read_page().await.unwrap();

    owner.send_signal(Signal::STOP).unwrap();
    cluster.client.delete_database(database.get_id()).await.unwrap();
    let resume_owner = async {
        sleep(Duration::from_millis(100)).await;
        owner.send_signal(Signal::CONT).unwrap();
    };
    let (result, ()) = tokio::join!(read_page(), resume_owner);
    assert!(result.is_err(), "the former owner has returned a page");
}

#[tokio::test]
async fn sigterm_during_the_restart_of_a_fenced_server_ends_it() {
    // A full pipe as its standard error delays the restart by 500 ms.
    let directory = tempfile::tempdir().unwrap();
    let pipe_path = directory.path().join("stderr");
    mkfifoat(CWD, &pipe_path, Mode::RWXU).unwrap();
    let pipe =
        File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open(&pipe_path);
    let mut pipe = pipe.unwrap();
    while pipe.write(b"\n").is_ok() {}
    let cluster = TestCluster::start(|config| {
        config.servers.push(config.servers[0].clone());
        let script = r#"exec "$@" 2>"$0""#;
        config.servers[0].wrapper_command =
            ["sh", "-c", script, pipe_path.to_str().unwrap()].map(String::from).into();
    })
    .await;
    let (database, server) = (cluster.create_database("orders").await, cluster.get_server());
    let server_id = server.get_id().parse().unwrap();
    cluster.client.move_database(database.get_id(), server_id).await.unwrap();
    append_commit(&database).await;

    server.send_signal(Signal::STOP).unwrap();
    append_commit(&database).await;
    server.send_signal(Signal::CONT).unwrap();
    // The expected result is the same for any delay.
    sleep(Duration::from_millis(300)).await;
    server.send_signal(Signal::TERM).unwrap();
    timeout(HANG_TIMEOUT, server.wait_for_exit()).await.expect("the server has ignored SIGTERM");
}
