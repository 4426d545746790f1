//! Acknowledged commits survive the end of any process.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use futures::{StreamExt, future::join_all, stream};
use pagestore_local_cluster::Signal;
use serde_json::{Value, json};

use crate::support::{TestCluster, wait_until};

/// The time within which a server promises to exit after SIGTERM.
const SHUTDOWN_LIMIT: Duration = Duration::from_secs(30);

#[tokio::test]
async fn sigkill_and_an_empty_disk_lose_no_acknowledged_commit() {
    let cluster = TestCluster::start(1).await;
    let names = ["a", "b", "c", "d"];
    for name in names {
        cluster.create_database(name, "server-0").await;
    }
    let (commit_count, is_finished) = (Cell::new(0), Cell::new(false));
    // A commit that was acknowledged and then lost makes the next one fail with `lsn_conflict`.
    let writers = join_all(names.map(async |name| {
        let mut lsn = 0;
        while !is_finished.get() {
            lsn += 1;
            cluster.increment_counter(name, lsn).await;
            commit_count.update(|count| count + 1);
        }
        lsn
    }));
    let crashes = async {
        let server = cluster.processes.get_server(0);
        for name in &names[..3] {
            let target_count = commit_count.get() + 40;
            wait_until("commits flow", async || (commit_count.get() >= target_count).then_some(()))
                .await;
            // Some history is in layer files and the rest only in the commit log.
            cluster.call(&format!("POST /v1/databases/{name}/flush"), Value::Null).await;
            server.kill().await.unwrap();
            server.erase_disk().unwrap();
            server.start().await.unwrap();
        }
        is_finished.set(true);
    };
    let (final_lsns, ()) = tokio::join!(writers, crashes);

    for (name, final_lsn) in names.into_iter().zip(final_lsns) {
        assert_eq!(cluster.get(&format!("/v1/databases/{name}")).await["durable_lsn"], final_lsn);
        for lsn in 1..=final_lsn {
            cluster.assert_counter(name, lsn).await;
        }
    }
}

#[tokio::test]
async fn sigkill_of_every_node_loses_no_commit_and_revives_no_database() {
    let cluster = TestCluster::start(2).await;
    for (name, server) in [("moved", "server-0"), ("deleted", "server-1")] {
        cluster.create_database(name, server).await;
        cluster.increment_counter(name, 1).await;
    }
    cluster.call("POST /v1/databases/moved/move", json!({"server": "server-1"})).await;
    cluster.increment_counter("moved", 2).await;
    cluster.call("DELETE /v1/databases/deleted", Value::Null).await;
    cluster.kill_all_nodes().await;
    cluster.start_all_nodes().await;
    cluster.increment_counter("moved", 3).await;
    cluster.assert_counter("moved", 3).await;
    assert_eq!(cluster.get("/v1/databases").await["databases"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn databases_of_a_killed_server_fail_over() {
    let cluster = TestCluster::start(2).await;
    cluster.create_database("a", "server-0").await;
    cluster.increment_counter("a", 1).await;
    cluster.processes.get_server(0).kill().await.unwrap();
    cluster.increment_counter("a", 2).await;
    cluster.assert_counter("a", 2).await;
    assert_eq!(cluster.get("/v1/databases/a").await["server"], "server-1");
    cluster.call("DELETE /v1/servers/server-0", Value::Null).await;
    assert_eq!(cluster.get("/v1/servers").await["servers"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn fenced_server_restarts_itself_with_a_new_log() {
    let cluster = TestCluster::start(2).await;
    cluster.create_database("a", "server-0").await;
    cluster.increment_counter("a", 1).await;
    let get_server = async || cluster.get("/v1/cluster").await["servers"][0].take();
    let first_log_id = get_server().await["log_id"].take();

    let server = cluster.processes.get_server(0);
    server.send_signal(Signal::STOP).unwrap();
    cluster.increment_counter("a", 2).await;
    server.send_signal(Signal::CONT).unwrap();
    wait_until("the server is active with another log", async || {
        let entry = get_server().await;
        (entry["state"] == "active" && entry["log_id"] != first_log_id).then_some(())
    })
    .await;
    assert!(server.is_running());
    cluster.call("POST /v1/databases/a/move", json!({"server": "server-0"})).await;
    cluster.increment_counter("a", 3).await;
    cluster.assert_counter("a", 3).await;
}

#[tokio::test]
async fn restart_of_a_fenced_server_outlasts_a_failure_of_its_cache_disk() {
    let cluster = TestCluster::start(2).await;
    let server = cluster.processes.get_server(0);
    let wait_for_state = async |state: &str| {
        wait_until(state, async || {
            (cluster.get("/v1/cluster").await["servers"][0]["state"] == state).then_some(())
        })
        .await
    };
    server.send_signal(Signal::STOP).unwrap();
    wait_for_state("down").await;
    // The scan of the cache fails while its directory is a regular file.
    let cache_directory = server.get_data_directory().join("attachments");
    std::fs::remove_dir(&cache_directory).unwrap();
    std::fs::write(&cache_directory, "").unwrap();
    server.send_signal(Signal::CONT).unwrap();
    wait_until("the restart has failed", async || {
        assert!(server.is_running(), "{}", server.read_log_tail());
        server.read_log_tail().contains("the restart has failed; retrying").then_some(())
    })
    .await;
    std::fs::remove_file(&cache_directory).unwrap();
    wait_for_state("active").await;
    let objects = crate::formats::connect_to_bucket(&cluster).list("logs/").await.unwrap();
    let log_count = objects.iter().filter(|object| object.key.ends_with("/header")).count();
    assert_eq!(log_count, 3, "a failed restart has created a log");
    cluster.create_database("a", "server-0").await;
    cluster.increment_counter("a", 1).await;
}

#[tokio::test]
async fn server_with_2000_dirty_databases_exits_within_the_limit_and_loses_nothing() {
    let cluster = TestCluster::start(1).await;
    let list_names = || stream::iter(0..2000).map(|index| format!("database-{index}"));
    let make_dirty = async |name: String| {
        cluster.create_database(&name, "server-0").await;
        cluster.increment_counter(&name, 1).await;
        cluster.increment_counter(&name, 2).await;
    };
    list_names().for_each_concurrent(100, &make_dirty).await;

    let server = cluster.processes.get_server(0);
    let start_time = Instant::now();
    assert!(server.stop().await.unwrap().success());
    assert!(start_time.elapsed() < SHUTDOWN_LIMIT, "{:?}", start_time.elapsed());

    server.erase_disk().unwrap();
    server.start().await.unwrap();
    let verify_database = async |name: String| cluster.assert_counter(&name, 2).await;
    list_names().for_each_concurrent(100, &verify_database).await;
}
