//! Where commands take their tokens from, and what they report to an operator.

use std::{fs, process::Stdio};

use pagestore_local_cluster::Role;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};

use crate::support::{TestCluster, create_command, expect_failure, expect_success, wait_until};

#[tokio::test]
async fn commands_use_the_first_line_of_a_token_file() {
    let (cluster, file) = (TestCluster::start(1).await, tempfile::NamedTempFile::new().unwrap());
    fs::write(&file, format!("{}\nthe-second-admin-token\n", cluster.token)).unwrap();
    for arguments in ["db list", "cluster defaults"] {
        let mut command = create_command(arguments);
        expect_success(command.args(["--url", &cluster.url, "--token-file"]).arg(file.path()))
            .await;
    }
}

#[tokio::test]
async fn admin_token_comes_from_the_source_with_the_highest_precedence() {
    let directory = tempfile::tempdir().unwrap();
    // The two errors tell which of them the node has used.
    let (token_error, file_error) = ("16", "missing-file");
    let (token_key, file_key) = ("admin_token = 'short'", "admin_token_file = 'missing-file'");
    let token_variable = ("PAGESTORE_ADMIN_TOKEN", "short");
    let file_variable = ("PAGESTORE_ADMIN_TOKEN_FILE", "missing-file");
    let both_keys = format!("{token_key}\n{file_key}");
    for (flag, variables, config_text, expected_error) in [
        ("--admin-token-file missing-file", vec![token_variable], "", file_error),
        ("--admin-token-file missing-file", vec![], token_key, file_error),
        ("", vec![file_variable], token_key, file_error),
        ("", vec![token_variable], file_key, token_error),
        ("", vec![token_variable, file_variable], "", "set only one"),
        ("", vec![], &both_keys, "set only one"),
    ] {
        fs::write(directory.path().join("node.toml"), config_text).unwrap();
        let mut command = create_command(&format!(
            "controller --config node.toml --listen 127.0.0.1:0 --s3-endpoints http://127.0.0.1:0 \
             --s3-access-key-id test {flag}"
        ));
        command
            .current_dir(&directory)
            .envs(variables)
            .env("PAGESTORE_S3_SECRET_ACCESS_KEY", "test");
        expect_failure(&mut command, expected_error).await;
    }
}

#[tokio::test]
async fn small_fractional_size_needs_a_unit() {
    for size in ["1.5", "0.5", "800.0"] {
        let mut command = create_command(&format!("cluster defaults --max-size {size}"));
        expect_failure(&mut command, "the size has no unit").await;
    }
}

#[tokio::test]
async fn rewind_writes_an_audit_line() {
    let cluster = TestCluster::start(1).await;
    let database = cluster.create_database("a", "server-0").await;
    cluster.increment_counter("a", 1).await;
    cluster.increment_counter("a", 2).await;
    cluster.run_command("db rewind a --lsn 1").await;
    cluster.call("POST /v1/databases/a/rewind", json!({"lsn": 2})).await;
    for target_lsn in [1, 2] {
        let parts =
            ["audit", database["id"].as_str().unwrap(), &format!("target_lsn={target_lsn}")];
        wait_until("the rewind is in the log", async || {
            let log = fs::read_to_string(cluster.processes.get_server(0).get_log_path()).unwrap();
            log.lines().any(|line| parts.iter().all(|part| line.contains(part))).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn show_prints_the_diagnostics_as_json_in_a_store_outage() {
    let cluster = TestCluster::start(1).await;
    let id = cluster.create_database("a", "server-0").await["id"].take();
    cluster.increment_counter("a", 1).await;
    cluster.processes.get_node(Role::ObjectServer, 0).send_signal(Signal::STOP).unwrap();
    let arguments = format!("db show a --json --id {}", id.as_str().unwrap());
    let output = cluster.create_command(&arguments).output().await.unwrap();
    assert_eq!(output.status.code(), Some(1));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["id"], &report["diagnostics"]["admitted_lsn"]), (&id, &json!(1)));
    assert_eq!(report.get("durable_lsn"), None);
}

#[tokio::test]
async fn node_commands_refuse_an_id_that_a_server_and_a_log_server_share() {
    let cluster =
        TestCluster::start_with(1, |config| config.log_servers = vec![Default::default(); 3]).await;
    let log_server = cluster.processes.get_node(Role::LogServer, 0);
    let mut nodes = cluster.processes.describe().nodes.into_iter();
    let arguments = nodes.find(|node| node.id == log_server.get_id()).unwrap().command;
    log_server.stop().await.unwrap();
    log_server.erase_disk().unwrap();
    let arguments = arguments[1..].join(" ").replace("--id log-server-0", "--id server-0");
    let mut process = create_command(&arguments).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the log server is listed", async || {
        let listing = cluster.get("/v1/log-servers").await;
        listing["log_servers"].as_array()?.iter().any(|it| it["id"] == "server-0").then_some(())
    })
    .await;
    let expect_refusals = async || {
        for action in ["activate", "drain", "remove"] {
            let mut command = cluster.create_command(&format!("node {action} server-0"));
            expect_failure(&mut command, "both a server and a log server").await;
        }
    };
    expect_refusals().await;

    // The next leader gets no heartbeat of that log server.
    process.kill().await.unwrap();
    let controller = cluster.processes.get_node(Role::Controller, 0);
    controller.stop().await.unwrap();
    controller.start().await.unwrap();
    controller.wait_until_healthy().await.unwrap();
    expect_refusals().await;

    // A removal by release 0.4.0 leaves the same state.
    let mut command = cluster.create_command("node activate server-0");
    expect_failure(&mut command, "repeat DELETE /v1/log-servers/server-0").await;
    cluster.call("DELETE /v1/log-servers/server-0", Value::Null).await;
    expect_success(&mut command).await;
}

#[tokio::test]
async fn every_node_logs_its_shutdown() {
    let cluster =
        TestCluster::start_with(1, |config| config.log_servers = vec![Default::default(); 3]).await;
    for role in [Role::Server, Role::LogServer, Role::Controller, Role::ObjectServer] {
        let node = cluster.processes.get_node(role, 0);
        node.stop().await.unwrap();
        let log = fs::read_to_string(node.get_log_path()).unwrap();
        assert!(log.contains("shutting down"), "{}: {log}", node.get_id());
    }
}

#[tokio::test]
async fn command_repeats_a_handshake_that_has_timed_out_until_its_timeout() {
    let cluster = TestCluster::start(1).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let controller_address = cluster.processes.get_node(Role::Controller, 0).get_address();
    let proxy = tokio::spawn(async move {
        let _unanswered_connection = listener.accept().await.unwrap();
        loop {
            let (mut client, _) = listener.accept().await.unwrap();
            let mut controller = TcpStream::connect(&controller_address).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut client, &mut controller).await });
        }
    });
    expect_success(&mut cluster.create_command(&format!("db list --timeout 2m --url {url}"))).await;
    proxy.abort();

    let silent_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", silent_listener.local_addr().unwrap());
    let mut command = cluster.create_command(&format!("db list --timeout 3s --url {url}"));
    expect_failure(&mut command, "cannot use the controller").await;
    // No process can listen on port 0.
    let mut command = cluster.create_command("db list --timeout 1h --url http://127.0.0.1:0");
    expect_failure(&mut command, "refused").await;
}
