//! A rolling upgrade from the previous release, its rollback and its finalization.

use std::{fs, os::unix::fs::symlink, path::Path};

use pagestore_local_cluster::{Node, NodeConfig, Role, Signal};
use serde_json::{Value, json};

use crate::support::{EXECUTABLE, TestCluster, expect_failure, wait_until};

const DATABASE_NAMES: [&str; 3] = ["a", "b", "c"];
/// What an old process reports when it reads the finalized cluster marker, or the catalog head.
const VERSION_ERRORS: [&str; 2] = [
    "finalized at format level 4, but this release supports only level 3",
    "format version 4 is not supported; this release reads version 3",
];

/// Each node runs the target of its own link in `directory`.
fn select_executable(directory: &Path, node_id: &str, executable: &str) {
    drop(fs::remove_file(directory.join(node_id)));
    symlink(fs::canonicalize(executable).unwrap(), directory.join(node_id)).unwrap();
}

/// Adds one commit that is flushed and one that is not, and reads every version.
async fn commit_and_verify(cluster: &TestCluster, last_lsn: &mut u64) {
    *last_lsn += 2;
    for name in DATABASE_NAMES {
        cluster.increment_counter(name, *last_lsn - 1).await;
        cluster.call(&format!("POST /v1/databases/{name}/flush"), json!({})).await;
        cluster.increment_counter(name, *last_lsn).await;
        for lsn in 1..=*last_lsn {
            cluster.assert_counter(name, lsn).await;
        }
    }
    let name = format!("deleted-{last_lsn}");
    let id = cluster.create_database(&name, "server-0").await["id"].take();
    cluster.increment_counter(&name, 1).await;
    // Each release must keep the settings that the other one has stored.
    let (step_count, database) = (*last_lsn / 2, cluster.get("/v1/databases/a").await);
    // A retry can raise the version again. One that a reader does not trust rises by 2^20.
    assert!((step_count - 1..1 << 20).contains(&database["retention_version"].as_u64().unwrap()));
    assert_eq!(database["max_size_bytes"].as_u64().unwrap_or(0), (step_count - 1) << 30);
    let update = json!({"retention_s": null, "max_size_bytes": step_count << 30});
    cluster.call("PATCH /v1/databases/a", update).await;
    let branch = json!({"name": format!("branch-{step_count}"), "request_id": step_count});
    cluster.call("POST /v1/databases/b/branches", branch).await;
    for step in 1..=step_count {
        cluster.assert_counter(&format!("branch-{step}"), 2 * step).await;
    }
    let deletion = format!("DELETE /v1/databases/{name}?id={}", id.as_str().unwrap());
    cluster.call(&deletion, Value::Null).await;
}

#[tokio::test]
#[ignore = "set PREVIOUS_RELEASE to the pagestore executable of release 0.3.0"]
async fn upgrade_rollback_and_finalization_keep_every_commit() {
    let previous = &std::env::var("PREVIOUS_RELEASE").expect("PREVIOUS_RELEASE is not set");
    let links = tempfile::tempdir().unwrap();
    let cluster = TestCluster::start_with(3, |config| {
        config.controllers.push(NodeConfig::default());
        config.log_servers = vec![NodeConfig::default(); 3];
        for (role, nodes) in [
            ("server", &mut config.servers),
            ("controller", &mut config.controllers),
            ("log-server", &mut config.log_servers),
            ("object-server", &mut config.object_servers),
        ] {
            if role == "object-server" && config.minio_executable.is_some() {
                continue;
            }
            for (index, node) in nodes.iter_mut().enumerate() {
                let id = format!("{role}-{index}");
                select_executable(links.path(), &id, previous);
                let link = links.path().join(id).display().to_string();
                node.wrapper_command =
                    ["sh", "-c", r#"shift; exec "$0" "$@""#, &link].map(String::from).into();
            }
        }
    })
    .await;
    for (index, name) in DATABASE_NAMES.into_iter().enumerate() {
        cluster.create_database(name, &format!("server-{index}")).await;
    }
    let mut last_lsn = 0;
    let mut restart_node = async |node: &Node, executable: &str, is_crash: bool| {
        let _status = if is_crash { node.kill().await } else { node.stop().await }.unwrap();
        select_executable(links.path(), node.get_id(), executable);
        node.start().await.unwrap();
        commit_and_verify(&cluster, &mut last_lsn).await;
    };
    let nodes = [Role::ObjectServer, Role::Server, Role::Controller, Role::LogServer];
    let nodes: Vec<_> =
        nodes.into_iter().flat_map(|role| cluster.processes.list_nodes(role)).collect();
    for (executable, is_crash) in [(EXECUTABLE, false), (previous, true)] {
        // A rollback ends with the object server.
        for node in nodes.iter().cycle().skip(usize::from(is_crash)).take(nodes.len()) {
            restart_node(node, executable, is_crash).await;
        }
    }

    let old_server = cluster.processes.get_server(2);
    let old_standby = cluster.processes.get_node(Role::Controller, 1);
    for node in nodes.iter().filter(|node| node.get_id() != old_server.get_id()) {
        let executable = if node.get_id() == old_standby.get_id() { previous } else { EXECUTABLE };
        if executable == previous {
            node.stop().await.unwrap();
            cluster.get("/v1/cluster").await;
            node.start().await.unwrap();
        } else {
            restart_node(node, executable, true).await;
        }
    }
    cluster.run_command("db move c server-2").await;
    expect_failure(&mut cluster.create_command("cluster finalize"), "first: server-2").await;

    old_server.send_signal(Signal::STOP).unwrap();
    wait_until("the suspended server is down", async || {
        (cluster.get("/v1/cluster").await["servers"][2]["state"] == "down").then_some(())
    })
    .await;
    let result = cluster.run_json_command("cluster finalize").await;
    assert_eq!(result, json!({"previous_format_level": 3, "format_level": 4}));
    old_server.send_signal(Signal::CONT).unwrap();
    for node in [old_server, old_standby] {
        wait_until("the old process exits", async || (!node.is_running()).then_some(())).await;
        let log = node.read_log_tail();
        assert!(VERSION_ERRORS.iter().any(|error| log.contains(error)), "{log}");
        assert!(node.start().await.is_err());
        select_executable(links.path(), node.get_id(), EXECUTABLE);
        node.start().await.unwrap();
    }
    for node in &nodes {
        restart_node(node, EXECUTABLE, true).await;
    }
}
