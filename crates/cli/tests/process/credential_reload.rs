//! Every kind of node follows changes of its admin tokens and certificates without a restart.

use std::{fs, path::Path, time::Duration};

use pagestore_client::{Client, ClientConfig};
use pagestore_local_cluster::{CertificateAuthority, Node, Role};
use pagestore_platform::Environment;
use pagestore_protocol::Connection;
use pagestore_types::{ApiError, DatabaseName, ErrorCode, Lsn};
use rustix::process::Signal;
use serde_json::Value;

use crate::support::{TestCluster, wait_until};

const NEW_TOKEN: &str = "the-second-admin-token";

async fn connect_to_node(node: &Node, token: &str) -> Result<Connection, ApiError> {
    Connection::connect(&Environment::system(), &node.get_address(), &token.into()).await
}

async fn wait_for_log_lines(node: &Node, text: &str, expected_count: usize) {
    wait_until(text, async || {
        let log = fs::read_to_string(node.get_log_path()).unwrap();
        (log.matches(text).count() >= expected_count).then_some(())
    })
    .await;
}

#[tokio::test]
async fn admin_token_is_rotated_without_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let token_file = directory.path().join("admin-token");
    let mut cluster = TestCluster::start_with(2, |config| {
        config.admin_token_file = Some(token_file.clone());
        config.log_servers = vec![Default::default(); 3];
    })
    .await;
    cluster.create_database("a", "server-0").await;
    let database_token = cluster.run_command("db token a").await;
    let old_token = std::mem::replace(&mut cluster.api.token, NEW_TOKEN.into());
    let roles = [Role::Controller, Role::Server, Role::LogServer];
    let nodes: Vec<_> = roles.iter().flat_map(|&role| cluster.processes.list_nodes(role)).collect();
    let mut old_connections = vec![connect_to_node(nodes[1], database_token.trim()).await.unwrap()];

    fs::write(&token_file, "too-short").unwrap();
    for node in &nodes {
        wait_for_log_lines(node, "cannot reload the admin tokens", 1).await;
        old_connections.push(connect_to_node(node, &old_token).await.unwrap());
    }
    let steps = [
        format!("{old_token}\n{NEW_TOKEN}"),
        format!("{NEW_TOKEN}\n{old_token}"),
        NEW_TOKEN.into(),
    ];
    for (content, step_number) in steps.iter().zip(1..) {
        assert!(!old_connections.iter().any(Connection::is_closed));
        fs::write(&token_file, content).unwrap();
        for node in &nodes {
            wait_for_log_lines(node, "reloaded the admin tokens", step_number).await;
        }
        cluster.increment_counter("a", step_number as u64).await;
    }
    wait_until("the connections with old tokens are closed", async || {
        old_connections.iter().all(Connection::is_closed).then_some(())
    })
    .await;
    for node in &nodes {
        let error = connect_to_node(node, &old_token).await.err().unwrap();
        assert_eq!(error.code, ErrorCode::Unauthenticated);
    }
    let tenant = cluster.with_token(database_token.trim());
    tenant.send("GET /v1/databases/a", &Value::Null).await.expect_error(ErrorCode::Unauthenticated);

    // A failover opens new connections to the log servers.
    cluster.processes.get_server(0).kill().await.unwrap();
    cluster.increment_counter("a", 4).await;
    cluster.assert_counter("a", 4).await;
}

#[tokio::test]
async fn rotation_ends_the_holds_and_the_write_lock_of_the_database_tokens_that_it_ends() {
    let directory = tempfile::tempdir().unwrap();
    let token_file = directory.path().join("admin-token");
    let cluster =
        TestCluster::start_with(1, |config| config.admin_token_file = Some(token_file.clone()))
            .await;
    cluster.create_database("a", "server-0").await;
    for lsn in 1..=2 {
        cluster.increment_counter("a", lsn).await;
    }
    let open_database = async |token: &str| {
        let client = Client::new(ClientConfig::new(&cluster.url, token)).unwrap();
        client.open_database("a".parse::<DatabaseName>().unwrap()).await.unwrap()
    };
    let tenant = open_database(cluster.run_command("db token a --write").await.trim()).await;
    tenant.hold_version(1, Lsn(1), Duration::from_secs(3000)).await.unwrap();
    let reserve_commit = async |database: &pagestore_client::Database, holder_id| {
        let reservation = database.reserve_commit(holder_id, Lsn(2), Duration::from_secs(60));
        reservation.await.unwrap().is_granted
    };
    assert!(reserve_commit(&tenant, 1).await);

    let old_token = &cluster.api.token;
    let steps = [
        format!("{old_token}\n{NEW_TOKEN}"),
        format!("{NEW_TOKEN}\n{old_token}"),
        NEW_TOKEN.into(),
    ];
    for (content, step_number) in steps.iter().zip(1..) {
        fs::write(&token_file, content).unwrap();
        for role in [Role::Controller, Role::Server] {
            for node in cluster.processes.list_nodes(role) {
                wait_for_log_lines(node, "reloaded the admin tokens", step_number).await;
            }
        }
    }
    let database = open_database(NEW_TOKEN).await;
    assert!(reserve_commit(&database, 2).await, "the write lock has outlasted its token");
    let outcome = database.expire_versions(Lsn(2)).await;
    let is_held = outcome.as_ref().is_err_and(|error| error.message.contains("held LSN 1"));
    assert!(!is_held, "the hold has outlasted its token");
    outcome.unwrap();
}

async fn is_signed_by(node: &Node, ca_file: &Path) -> bool {
    let config = ClientConfig::new("", "").with_optional_ca_file(Some(ca_file)).unwrap();
    config.environment.network.connect(&node.get_address()).await.is_ok()
}

#[tokio::test]
async fn certificates_are_replaced_without_a_restart() {
    let cluster = TestCluster::start_with(1, |config| {
        config.tls = true;
        config.log_servers = vec![Default::default(); 3];
    })
    .await;
    let old_directory = cluster.processes.get_ca_file().unwrap().parent().unwrap();
    let old = CertificateAuthority::load_or_generate(old_directory).unwrap().get_files("node");
    let new_directory = tempfile::tempdir().unwrap();
    let authority = CertificateAuthority::load_or_generate(new_directory.path()).unwrap();
    let new = authority.get_files("node");
    authority.issue_certificate(&new, vec!["127.0.0.1".into()], 1).unwrap();

    // The old key does not match this certificate.
    fs::copy(&new.certificate_path, &old.certificate_path).unwrap();
    for node in cluster.processes.get_nodes() {
        node.send_signal(Signal::HUP).unwrap();
        wait_for_log_lines(node, "cannot reload the certificates", 1).await;
        assert!(is_signed_by(node, &old.authority_path).await);
    }
    fs::copy(&new.key_path, &old.key_path).unwrap();
    for node in cluster.processes.get_nodes() {
        wait_for_log_lines(node, "reloaded the certificates", 1).await;
        assert!(is_signed_by(node, &new.authority_path).await);
        assert!(!is_signed_by(node, &old.authority_path).await);
    }
}
