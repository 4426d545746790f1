//! The examples in `deploy/`, TLS and the option sources.

use std::{fs, os::unix::fs::PermissionsExt, process::Stdio};

use pagestore_local_cluster::Role;
use serde_json::Value;

use crate::support::{
    Api, TestCluster, create_command, expect_failure, expect_success, list_files, wait_until,
};

const DEPLOY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

#[tokio::test]
async fn alert_rules_use_only_metrics_that_nodes_export() {
    let cluster =
        TestCluster::start_with(1, |config| config.log_servers = vec![Default::default(); 3]).await;
    let mut exported_metrics = String::new();
    for node in cluster.processes.get_nodes() {
        let reply = Api::new(&node.get_url(), "").send("GET /metrics", &Value::Null).await;
        exported_metrics += str::from_utf8(&reply.into_success()).unwrap();
    }
    let rules = fs::read_to_string(format!("{DEPLOY_DIRECTORY}/alerts.yml")).unwrap();
    let words = rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    let metric_names: Vec<_> = words.filter(|word| word.starts_with("pagestore_")).collect();
    assert!(!metric_names.is_empty());
    for name in metric_names {
        let is_exported =
            exported_metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name));
        // A gauge with labels may have no series on a healthy node.
        let is_gauge = exported_metrics.contains(&format!("# TYPE {name} gauge"));
        assert!(is_exported || is_gauge, "no node exports {name}");
    }
}

#[tokio::test]
async fn example_configuration_files_have_only_known_keys() {
    let log_servers = ["-0", "-1", "-2"].map(|suffix| (Role::LogServer, suffix));
    let others = [Role::Server, Role::Controller, Role::ObjectServer].map(|role| (role, ""));
    for (role, suffix) in log_servers.into_iter().chain(others) {
        // Keys are checked before the secret files are read, and those do not exist here.
        let mut command = create_command(&format!("{role} --config {role}{suffix}.toml"));
        expect_failure(command.current_dir(DEPLOY_DIRECTORY), "secret-access-key-file /run/").await;
    }
}

#[tokio::test]
async fn log_server_needs_a_zone() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command(
        "log-server --id a --data-dir a --controller http://127.0.0.1:1 --s3-endpoints http://127.0.0.1:1",
    );
    expect_failure(command.current_dir(&directory), "--zone").await;
}

#[tokio::test]
async fn local_cache_is_readable_only_by_its_owner() {
    let cluster = TestCluster::start(1).await;
    cluster.create_database("a", "server-0").await;
    cluster.increment_counter("a", 1).await;
    cluster.run_command("db flush a").await;
    let directory = cluster.processes.get_server(0).get_data_directory().join("attachments");
    let mode = wait_until("a local layer file", async || {
        Some(list_files(&directory).first()?.metadata().ok()?.permissions().mode())
    })
    .await;
    assert_eq!(mode & 0o777, 0o600);
}

#[tokio::test]
async fn flag_overrides_environment_which_overrides_the_file() {
    let directory = tempfile::tempdir().unwrap();
    let settings =
        "data_dir = 'objects'\naccess_key_id = 'a'\nsecret_access_key = 'b'\nlog_level = 'a=file'";
    fs::write(directory.path().join("node.toml"), settings).unwrap();
    // Each value is an invalid filter, so the error shows which one was used.
    for (variable, flag, expected) in [
        (None, "", "a=file"),
        (Some("a=variable"), "", "a=variable"),
        (Some("a=variable"), "--log-level a=flag", "a=flag"),
    ] {
        let mut command = create_command(&format!("object-server {flag}"));
        command.current_dir(&directory).env("PAGESTORE_CONFIG", "node.toml");
        expect_failure(
            command.envs(variable.map(|value| ("PAGESTORE_LOG_LEVEL", value))),
            expected,
        )
        .await;
    }
}

#[tokio::test]
async fn tls_cluster_serves_only_clients_that_trust_its_authority() {
    let cluster = TestCluster::start_with(2, |config| config.tls = true).await;
    assert!(cluster.url.starts_with("https://"));
    cluster.create_database("a", "server-0").await;
    cluster.increment_counter("a", 1).await;
    cluster.run_command("db move a server-1").await;
    cluster.assert_counter("a", 1).await;

    let directory = tempfile::tempdir().unwrap();
    let generate = || {
        let mut command = create_command("generate certificate localhost");
        command.current_dir(&directory).stdout(Stdio::null());
        command
    };
    expect_success(&mut generate()).await;
    expect_failure(&mut generate(), "is not overwritten").await;
    let other_authority = directory.path().join("pagestore-tls/ca.pem");
    let mut command = cluster.create_command("db list");
    expect_failure(command.env("PAGESTORE_CA_FILE", other_authority), "certificate").await;
    expect_failure(command.env_remove("PAGESTORE_CA_FILE"), "CA certificate").await;
    for node in cluster.processes.get_nodes() {
        let response =
            cluster.http_client.get(format!("http://{}/health", node.get_address())).send().await;
        assert!(response.is_err(), "{} answered in plaintext", node.get_id());
    }
}

#[tokio::test]
async fn standby_controller_serves_the_api_before_and_after_it_takes_over() {
    let cluster =
        TestCluster::start_with(1, |config| config.controllers.push(Default::default())).await;
    let standby =
        Api::new(&cluster.processes.get_node(Role::Controller, 1).get_url(), &cluster.token);
    standby.create_database("a", "server-0").await;
    cluster.processes.get_node(Role::Controller, 0).kill().await.unwrap();
    standby.increment_counter("a", 1).await;
    standby.create_database("b", "server-0").await;
}

#[tokio::test]
async fn loopback_object_store_is_reached_without_the_system_proxy() {
    // It never answers.
    let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy_url = format!("http://{}", proxy.local_addr().unwrap());
    let variables = [("HTTP_PROXY", &*proxy_url), ("NO_PROXY", ""), ("no_proxy", "")];
    let cluster = TestCluster::start_with(1, |config| {
        config.servers[0].environment_variables =
            variables.map(|(name, value)| (name.into(), value.into())).into();
    })
    .await;
    cluster.create_database("a", "server-0").await;
}
