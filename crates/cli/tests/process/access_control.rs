//! Every HTTP call and every binary message, with every kind of token.

use std::{collections::BTreeSet, time::Duration};

use pagestore_client::{Access, ApiError, Commit, DatabaseId, ErrorCode, Lsn, Secret, WriterEpoch};
use pagestore_client::{Client, ClientConfig};
use pagestore_local_cluster::{Node, Role};
use pagestore_platform::Environment;
use pagestore_protocol::{
    Authenticator, CommitRequest, Connection, DatabaseGrant, ReadRequest, Request,
};
use pagestore_types::{
    DatabaseName, Operation, RecordBatch, RecordBatchBuilder, Timestamp, WriterToken,
};
use serde_json::{Value, from_value, json};

use crate::{
    http_api::list_database_calls,
    support::{Api, HANG_TIMEOUT, TestCluster, wait_until},
};

/// What a request requires, or what a valid token allows on the database `a`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Privilege {
    None,
    Read,
    Write,
    Admin,
}

struct TestToken {
    description: &'static str,
    text: String,
    /// `None` if the token is not valid.
    privilege: Option<Privilege>,
}

impl TestToken {
    fn get_expected_refusal(&self, required: Privilege) -> Option<ErrorCode> {
        match self.privilege {
            None => Some(ErrorCode::Unauthenticated),
            Some(privilege) => (privilege < required).then_some(ErrorCode::PermissionDenied),
        }
    }
}

/// Starts a cluster whose database `a` has one commit, and returns every token but the admin's.
async fn start_cluster() -> (TestCluster, DatabaseId, Vec<TestToken>) {
    let cluster = TestCluster::start(1).await;
    let database_id =
        from_value(cluster.create_database("a", "server-0").await["id"].take()).unwrap();
    cluster.increment_counter("a", 1).await;
    cluster.create_database("other", "server-0").await;
    let issue_token = async |arguments| cluster.run_command(arguments).await.trim().to_owned();
    let sign_token = |admin_token: &str, expires_at| {
        let grant = DatabaseGrant::new(database_id, Access::Write, expires_at);
        Authenticator::parse(admin_token).unwrap().issue_token(grant).expose().to_owned()
    };
    let read_token = issue_token("db token a").await;
    let tokens = [
        ("absent", String::new(), None),
        ("expired", sign_token(&cluster.token, Timestamp(1)), None),
        ("other cluster's", sign_token("token-of-another-cluster", Timestamp(u64::MAX)), None),
        ("edited", read_token.replace("read", "write"), None),
        ("other database's", issue_token("db token other --write").await, Some(Privilege::None)),
        ("read", read_token, Some(Privilege::Read)),
        ("write", issue_token("db token a --write").await, Some(Privilege::Write)),
    ];
    let tokens =
        tokens.map(|(description, text, privilege)| TestToken { description, text, privilege });
    (cluster, database_id, tokens.into())
}

fn list_http_calls(epoch: u64) -> Vec<(&'static str, Value)> {
    let mut calls = list_database_calls(epoch);
    calls.extend([
        ("GET /v1/databases?", Value::Null),
        ("GET /v1/deleted-databases?", Value::Null),
        ("POST /v1/databases/a/branches?", json!({"name": "b"})),
        ("POST /v1/databases/a/rewind?", json!({"lsn": 0})),
        ("POST /v1/databases/a/undelete?", Value::Null),
        ("GET /v1/servers?", Value::Null),
        ("POST /v1/servers/server-0/drain?", Value::Null),
        ("POST /v1/servers/server-0/activate?", Value::Null),
        ("DELETE /v1/servers/server-0?", Value::Null),
        ("GET /v1/log-servers?", Value::Null),
        ("POST /v1/log-servers/server-0/drain?", Value::Null),
        ("POST /v1/log-servers/server-0/activate?", Value::Null),
        ("DELETE /v1/log-servers/server-0?", Value::Null),
        ("POST /v1/cluster/finalize?", Value::Null),
        ("POST /v1/cluster/init?", Value::Null),
        ("POST /v1/cluster/accept-store?", Value::Null),
        ("GET /v1/backups?", Value::Null),
        ("POST /v1/backups?", Value::Null),
        ("DELETE /v1/backups?keep=1", Value::Null),
        ("GET /v1/backups/latest?", Value::Null),
        ("DELETE /v1/backups/latest?", Value::Null),
        ("POST /v1/backups/latest/verify?", Value::Null),
        ("POST /v1/backups/latest/restore?", Value::Null),
        ("GET /v1/cluster?", Value::Null),
        ("GET /v1/cluster/defaults?", Value::Null),
        ("PATCH /v1/cluster/defaults?", json!({"max_reads_per_s": 1})),
        ("GET /v1/databases/a/commits?", Value::Null),
        ("GET /v1/tokens?", Value::Null),
        ("POST /v1/tokens?", json!({"prefix": "a", "access": "read", "ttl_s": 60})),
        ("DELETE /v1/tokens/7?", Value::Null),
        ("GET /v1/usage?", Value::Null),
        ("PATCH /v1/cluster?", json!({"is_rebalance_paused": true})),
    ]);
    calls
}

/// Returns the method and the path template, as in the OpenAPI document.
fn get_operation(request_line: &str) -> String {
    let operation = request_line.split_once('?').unwrap().0;
    operation
        .replace("databases/a", "databases/{name}")
        .replace("server-0", "{id}")
        .replace("tokens/7", "tokens/{token_id}")
        .replace("latest", "{id}")
        .replace("/0", "/{page}")
}

#[tokio::test]
async fn every_http_call_checks_its_token() {
    let (cluster, _, tokens) = start_cluster().await;
    let database = cluster.get("/v1/databases/a").await;
    let epoch = cluster.get_writer_epoch("a").await;
    for (request_line, body) in list_http_calls(epoch) {
        let required = match get_operation(request_line).as_str() {
            "GET /v1/databases/{name}"
            | "GET /v1/databases/{name}/pages/{page}"
            | "GET /v1/databases/{name}/commits"
            | "GET /v1/databases/{name}/version" => Privilege::Read,
            "POST /v1/databases/{name}/writers"
            | "POST /v1/databases/{name}/commits"
            | "POST /v1/databases/{name}/streamed-commits" => Privilege::Write,
            _ => Privilege::Admin,
        };
        for token in &tokens {
            println!("{request_line} with the {} token", token.description);
            let reply =
                cluster.with_token(&token.text).send_with_retries(request_line, &body).await;
            match token.get_expected_refusal(required) {
                Some(code) => drop(reply.expect_error(code)),
                None => drop(reply.into_success()),
            }
        }
    }
    assert_eq!(cluster.get("/v1/databases/a").await, database);

    let mut documented_operations = BTreeSet::new();
    for (path, methods) in cluster.get("/openapi.json").await["paths"].as_object().unwrap() {
        let methods = methods.as_object().unwrap().keys();
        documented_operations
            .extend(methods.map(|method| format!("{} {path}", method.to_uppercase())));
    }
    let tested_operations = list_http_calls(epoch).into_iter().map(|(line, _)| get_operation(line));
    assert_eq!(documented_operations, tested_operations.collect());
}

fn list_server_messages(database_id: DatabaseId, epoch: WriterEpoch) -> Vec<(Privilege, Request)> {
    let read = ReadRequest {
        database_id,
        lsn: Lsn(1),
        not_modified_since: None,
        timeout_ms: 1000,
        deadline_ms: None,
        pages: vec![0].into(),
        target: pagestore_types::ReadTarget::Owner,
    };
    // With two batches, a `CommitPart` frame precedes the `Commit` frame.
    let create_commit = |batch_count| {
        // It is a resend of the stored commit.
        let mut records = RecordBatchBuilder::default();
        records.push(0, Operation::Add { offset: 0, value: 1 });
        let mut batches = records.finish();
        batches.resize(batch_count, RecordBatch::default());
        let commit = Commit { previous_lsn: Lsn(0), lsn: Lsn(1), page_count: 1, batches };
        Request::Commit(CommitRequest {
            database_id,
            epoch,
            is_pipelined: false,
            part_count: 0,
            commit,
            accepts_receipt: false,
        })
    };
    let mut messages = vec![
        (Privilege::None, Request::Ping),
        (Privilege::Read, Request::ReadPages(read)),
        (Privilege::Read, Request::GetStatus { database_id }),
        (Privilege::Write, create_commit(1)),
        (Privilege::Write, create_commit(2)),
    ];
    let control_messages = [
        (Privilege::Read, json!({"type": "find_version", "query": {"lsn": 1}})),
        (Privilege::Read, json!({"type": "read_changes", "after_lsn": 0, "timeout_ms": 0})),
        (
            Privilege::Write,
            json!({"type": "reserve_commit", "holder_id": 1, "previous_lsn": 0, "duration_ms": 0}),
        ),
        (Privilege::Write, json!({"type": "allow_growth", "previous_lsn": 0, "page_count": 1})),
        (
            Privilege::Write,
            json!({"type": "request_credit", "previous_lsn": 0, "lsn": 1, "byte_count": 1}),
        ),
        (Privilege::Admin, json!({"type": "attach"})),
        (Privilege::Admin, json!({"type": "prefetch", "hot_set": null})),
        (Privilege::Admin, json!({"type": "prepare_move"})),
        (Privilege::Admin, json!({"type": "purge"})),
        (Privilege::Admin, json!({"type": "release"})),
        (Privilege::Admin, json!({"type": "delete"})),
        (Privilege::Admin, json!({"type": "flush"})),
        (Privilege::Admin, json!({"type": "compact"})),
        (Privilege::Admin, json!({"type": "evict"})),
        (Privilege::Admin, json!({"type": "set_retention", "retention_s": 0})),
        (Privilege::Admin, json!({"type": "set_retention_if", "retention_s": 0, "condition": {}})),
        (Privilege::Admin, json!({"type": "expire_versions", "lsn": 0})),
        (Privilege::Admin, json!({"type": "describe"})),
    ];
    messages.extend(control_messages.map(|(required, message)| {
        (required, Request::Server { database_id, request: from_value(message).unwrap() })
    }));
    messages.push((Privilege::Write, Request::OpenWriter { database_id, token: WriterToken(7) }));
    messages
}

fn list_controller_messages(database_id: DatabaseId) -> Vec<(Privilege, Request)> {
    let (database, server, log_id) = (json!({"name": "a"}), "server-0", "0".repeat(16));
    let lookups = [database.clone(), json!({"id": database_id})]
        .map(|database| (Privilege::Read, json!({"type": "get_database", "database": database})));
    let admin_messages = [
        json!({"type": "create_database", "name": "b", "options": {}}),
        json!({"type": "list_databases"}),
        json!({"type": "move_database", "database": database, "server": server}),
        json!({"type": "delete_database", "database": database}),
        json!({"type": "update_database", "database": database, "update": {"is_pinned": true}}),
        json!({"type": "issue_token", "database": database, "access": "write", "ttl_s": 60}),
        json!({"type": "list_servers"}),
        json!({"type": "drain_server", "server": server}),
        json!({"type": "activate_server", "server": server}),
        json!({"type": "remove_server", "server": server}),
        json!({"type": "get_cluster"}),
        json!({"type": "set_rebalance_paused", "is_paused": true}),
        json!({"type": "prepare_shutdown", "server": server, "log_id": log_id}),
        json!({
            "type": "heartbeat", "server": {"id": server, "address": "127.0.0.1:0"},
            "log_id": log_id, "storage_stall_ms": 0, "load": {},
        }),
    ];
    let messages =
        lookups.into_iter().chain(admin_messages.map(|message| (Privilege::Admin, message)));
    messages
        .map(|(required, message)| (required, Request::Controller(from_value(message).unwrap())))
        .collect()
}

async fn connect_to_node(node: &Node, token: &str) -> Result<Connection, ApiError> {
    Connection::connect(&Environment::system(), &node.get_address(), &Secret::new(token)).await
}

async fn send_request(connection: &Connection, request: &Request) -> Result<(), ApiError> {
    connection.send(request, tokio::time::Instant::now() + HANG_TIMEOUT).await.map(drop)
}

#[tokio::test]
async fn every_binary_message_checks_its_token() {
    let (cluster, database_id, tokens) = start_cluster().await;
    let epoch = WriterEpoch(cluster.get_writer_epoch("a").await);
    let targets = [
        (Role::Server, list_server_messages(database_id, epoch)),
        (Role::Controller, list_controller_messages(database_id)),
    ];
    for (role, messages) in targets {
        for (required, request) in messages {
            for token in &tokens {
                let result =
                    match connect_to_node(cluster.processes.get_node(role, 0), &token.text).await {
                        Ok(connection) => send_request(&connection, &request).await,
                        Err(error) => Err(error),
                    };
                assert_eq!(
                    result.as_ref().err().map(|error| error.code),
                    token.get_expected_refusal(required),
                    "{request:?} with the {} token: {result:?}",
                    token.description
                );
            }
        }
    }
    cluster.assert_counter("a", 1).await;
}

#[tokio::test]
async fn token_expires_on_an_open_connection() {
    let (cluster, database_id, _) = start_cluster().await;
    let connection = wait_until("a token is still valid at the handshake", async || {
        let token = cluster.run_command("db token a --ttl 1").await;
        connect_to_node(cluster.processes.get_server(0), token.trim()).await.ok()
    })
    .await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let result = send_request(&connection, &Request::GetStatus { database_id }).await;
    assert_eq!(result.unwrap_err().code, ErrorCode::Unauthenticated);
}

#[tokio::test]
async fn token_does_not_reach_a_recreated_database() {
    let cluster = TestCluster::start(1).await;
    cluster.create_database("a", "server-0").await;
    let token = cluster.run_command("db token a --write").await;
    cluster.run_command("db delete a").await;
    cluster.create_database("a", "server-0").await;
    let reply = cluster.with_token(token.trim()).send("GET /v1/databases/a", &Value::Null).await;
    reply.expect_error(ErrorCode::PermissionDenied);
}

#[tokio::test]
async fn object_server_refuses_unsigned_requests() {
    let cluster = TestCluster::start(1).await;
    let api = Api::new(&cluster.processes.get_node(Role::ObjectServer, 0).get_url(), "");
    for request_line in [
        "GET /pagestore/cluster",
        "PUT /pagestore/key",
        "DELETE /pagestore/cluster",
        "GET /pagestore?list-type=2",
    ] {
        assert_eq!(api.send(request_line, &Value::Null).await.status, 403, "{request_line}");
    }
}

#[tokio::test]
async fn revoked_token_stays_refused_after_a_move_and_crashes() {
    let cluster = TestCluster::start(2).await;
    cluster.create_database("a", "server-0").await;
    cluster.increment_counter("a", 1).await;
    let token = cluster.run_command("db token a --write").await;
    let client = Client::new(ClientConfig::new(&cluster.url, token.trim())).unwrap();
    let name: DatabaseName = "a".parse().unwrap();
    let database = client.open_database(name.clone()).await.unwrap();
    database.read_page(0, Lsn(1)).await.unwrap();
    let assert_refused = async || {
        let errors = [
            database.read_page(0, Lsn(1)).await.unwrap_err(),
            database.open_writer().await.err().unwrap(),
            client.get_database(name.clone()).await.unwrap_err(),
        ];
        assert_eq!(errors.map(|error| error.code), [ErrorCode::Unauthenticated; 3]);
    };

    cluster.call("DELETE /v1/databases/a/tokens", Value::Null).await;
    assert_refused().await;
    cluster.run_command("db move a server-1").await;
    assert_refused().await;
    let controller = cluster.processes.get_node(Role::Controller, 0);
    controller.kill().await.unwrap();
    controller.start().await.unwrap();
    cluster.processes.get_server(1).kill().await.unwrap();
    cluster.increment_counter("a", 2).await;
    assert_refused().await;

    let tenant =
        cluster.with_token(cluster.run_command("db token a --exclude-history").await.trim());
    tenant.assert_counter("a", 2).await;
    let read_history =
        async || tenant.send_with_retries("GET /v1/databases/a/pages/0?lsn=1", &Value::Null).await;
    read_history().await.expect_error(ErrorCode::PermissionDenied);
    cluster.run_command("db revoke-tokens a").await;
    read_history().await.expect_error(ErrorCode::Unauthenticated);
}
