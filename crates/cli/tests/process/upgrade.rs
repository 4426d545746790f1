//! A rolling upgrade from an earlier release, its rollback and its finalization, and mixed clusters.

use std::{fs, os::unix::fs::symlink, path::Path, time::SystemTime};

use pagestore_local_cluster::{Node, NodeConfig, Role, Signal};
use serde_json::{Value, json};
use tokio::process::Command;

use crate::{
    backups::create_backup_command,
    support::{EXECUTABLE, TestCluster, expect_failure, expect_success, wait_until},
};

const DATABASE_NAMES: [&str; 3] = ["a", "b", "c"];
/// What an old process reports when it reads the finalized cluster marker, or the catalog head.
const VERSION_ERRORS: [&str; 2] = [
    "finalized at format level 5, but this release supports only level 4",
    "format level 5 is not supported; this release reads level 4",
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

fn get_previous_executable() -> String {
    std::env::var("PREVIOUS_RELEASE").expect("PREVIOUS_RELEASE is not set")
}

/// Starts nodes of the earlier release, through links in `link_directory`.
async fn start_previous_cluster(link_directory: &Path) -> TestCluster {
    TestCluster::start_with(3, |config| {
        config.controllers.push(NodeConfig::default());
        config.log_servers = vec![NodeConfig::default(); 3];
        config.has_backup_bucket = true;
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
                select_executable(link_directory, &id, &get_previous_executable());
                let link = link_directory.join(id).display().to_string();
                node.wrapper_command =
                    ["sh", "-c", r#"shift; exec "$0" "$@""#, &link].map(String::from).into();
            }
        }
    })
    .await
}

/// Runs `command` with the URLs of both controllers, either of which may be active, and returns its result.
async fn run_with_all_controllers(cluster: &TestCluster, mut command: Command) -> Value {
    command.env("PAGESTORE_URL", cluster.processes.list_urls(Role::Controller).join(","));
    serde_json::from_slice(&expect_success(command.arg("--json")).await.stdout).unwrap()
}

/// Runs the commands of this release that need several nodes, on databases whose names start with `name`.
async fn run_operator_commands(cluster: &TestCluster, name: &str) {
    let run_command = async |text: &str| {
        run_with_all_controllers(cluster, cluster.create_command(&text.replace('@', name))).await
    };
    cluster.create_database(name, "server-0").await;
    // Each move has an earlier or a later release at one end, in some of the mixed clusters.
    for (lsn, server) in [(1, "server-1"), (2, "server-0"), (3, "server-1")] {
        cluster.increment_counter(name, lsn).await;
        run_command(&format!("db move @ {server}")).await;
    }
    run_command("db branch @ @-branch --lsn 2").await;

    let token = run_command("db token @").await["token"].take();
    let reader = cluster.with_token(token.as_str().unwrap());
    reader.assert_counter(name, 3).await;
    let prefix_token = run_command("token issue @ --read").await;
    run_command(&format!("token revoke {}", prefix_token["id"])).await;
    let request_line = format!("GET /v1/databases/{name}/pages/0?lsn=3");
    assert_eq!(reader.send_with_retries(&request_line, &Value::Null).await.status, 401);

    let run_backup_command = async |text: &str| {
        let command = create_backup_command(cluster, cluster, &text.replace('@', name));
        run_with_all_controllers(cluster, command).await;
    };
    run_backup_command("create").await;
    for command in ["db delete @-branch --purge --yes", "db delete @ --purge --yes"] {
        run_command(command).await;
    }
    run_backup_command("restore latest --database @").await;
    run_command("db move @ server-1").await;
    run_backup_command("restore latest").await;
    cluster.assert_counter(name, 3).await;

    run_command("db move @ server-0").await;
    for command in [
        "db update @ --retention 0",
        "db compact @",
        "node drain server-0",
        "node activate server-0",
        "db rename @ @-renamed",
        "db usage",
    ] {
        run_command(command).await;
    }
    let mut removal = cluster.create_command("node remove unknown-id");
    removal.env("PAGESTORE_URL", cluster.processes.list_urls(Role::Controller).join(","));
    expect_failure(&mut removal, "unknown-id").await;
    cluster.assert_counter(&format!("{name}-renamed"), 3).await;
    let purge = run_command("db delete @-renamed --purge --yes").await;
    assert_eq!(purge["remaining_branches"], json!([format!("{name}-branch")]));
    cluster.assert_counter(&format!("{name}-branch"), 2).await;
    run_command("db delete @-branch --purge --yes").await;
}

#[tokio::test]
#[ignore = "set PREVIOUS_RELEASE to the pagestore executable of release 0.4.0 or 0.5.0"]
async fn the_commands_of_this_release_work_in_a_mixed_cluster() {
    let links = tempfile::tempdir().unwrap();
    let cluster = start_previous_cluster(links.path()).await;
    // A restart leaves the other controller active, so the third step has an earlier leader beside a later standby.
    let upgrade_steps: [&[&str]; 4] = [&[], &["server-0"], &["controller-1"], &["controller-0"]];
    for (index, node_ids) in upgrade_steps.into_iter().enumerate() {
        for node in cluster.processes.get_nodes() {
            if node_ids.contains(&node.get_id()) {
                node.stop().await.unwrap();
                select_executable(links.path(), node.get_id(), EXECUTABLE);
                node.start().await.unwrap();
            }
        }
        run_operator_commands(&cluster, &format!("step-{index}")).await;
    }
}

#[tokio::test]
#[ignore = "set PREVIOUS_RELEASE to the pagestore executable of release 0.4.0 or 0.5.0"]
async fn a_branch_that_the_earlier_release_has_refused_stays_refused() {
    let links = tempfile::tempdir().unwrap();
    let cluster = start_previous_cluster(links.path()).await;
    cluster.create_database("orders", "server-0").await;
    cluster.increment_counter("orders", 1).await;
    let id = cluster.create_database("report", "server-0").await["id"].take();
    let time = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
    let branch = json!({"name": "report", "time": time, "request_id": 7});
    let create_branch = || cluster.send_with_retries("POST /v1/databases/orders/branches", &branch);
    assert_eq!(create_branch().await.status, 409);
    let deletion = format!("DELETE /v1/databases/report?id={}", id.as_str().unwrap());
    cluster.call(&deletion, Value::Null).await;
    for node in cluster.processes.list_nodes(Role::Controller) {
        node.stop().await.unwrap();
        select_executable(links.path(), node.get_id(), EXECUTABLE);
        node.start().await.unwrap();
    }
    assert_eq!(create_branch().await.status, 409);
}

#[tokio::test]
#[ignore = "set PREVIOUS_RELEASE to the pagestore executable of release 0.4.0 or 0.5.0"]
async fn upgrade_rollback_and_finalization_keep_every_commit() {
    let (previous, links) = (&get_previous_executable(), tempfile::tempdir().unwrap());
    let cluster = start_previous_cluster(links.path()).await;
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
    assert_eq!(result, json!({"previous_format_level": 4, "format_level": 5}));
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
