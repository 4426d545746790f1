//! An attempt that the network delivers after its call has ended, and after a later change.

use std::time::Duration;

use futures::future::join_all;
use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_protocol::{
    Access, CallHeader, Request,
    control::{
        ControllerRequest, CreateOptions, DatabaseUpdate, DefaultsUpdate, ServerRequest,
        ServerState,
    },
};
use pagestore_types::{DatabaseId, LimitsUpdate, Lsn, ServerAddress};
use serde_json::{from_value, json};
use tokio::time::{Instant, sleep};

use crate::harness::*;

/// Returns the attempts of a call that a client can send to `host`: before and with its fencing number.
pub async fn create_attempts(cluster: &Cluster, host: &str, request: Request) -> [Request; 2] {
    let mut header = CallHeader { call_id: 7, fencing_number: None, is_idempotency_key: false };
    let first = header.create_attempt(request.clone());
    let deadline = Instant::now() + Duration::from_secs(10);
    let response = cluster.connect(host).await.unwrap().send(&first, deadline).await.unwrap();
    assert!(header.handle_response(response, deadline).unwrap().is_none(), "{request:?}");
    [first, header.create_attempt(request)]
}

pub async fn deliver_attempts(cluster: &Cluster, host: &str, attempts: &[Request]) {
    for attempt in attempts {
        let deadline = Instant::now() + Duration::from_secs(10);
        cluster.connect(host).await.unwrap().send(attempt, deadline).await.unwrap();
    }
}

fn create_protection_update(is_protected: bool) -> DatabaseUpdate {
    DatabaseUpdate { is_protected: Some(is_protected), ..Default::default() }
}

fn create_server_request(database_id: DatabaseId, request: ServerRequest) -> Request {
    Request::Server { database_id, request: request.into() }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_attempt_of_a_finished_call_has_no_effect_on_the_next_leader() {
    let mut cluster = Cluster::start(1).await;
    cluster.start_controller(STANDBY).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let update = create_protection_update(false);
    let request = ControllerRequest::UpdateDatabase { database: id.into(), update };
    let attempts = create_attempts(&cluster, CONTROLLER, Request::Controller(request.into())).await;
    deliver_attempts(&cluster, CONTROLLER, &attempts).await;
    cluster.client.update_database(id, create_protection_update(true)).await.unwrap();
    cluster.terminate_controller(CONTROLLER).await;
    cluster.get_controller(STANDBY).wait_until_active().await;
    deliver_attempts(&cluster, STANDBY, &attempts).await;
    let is_protected = cluster.client.get_database(id).await.unwrap().is_protected;
    assert!(is_protected, "the late attempt has reverted the protection");
}

#[tokio::test(start_paused = true)]
async fn a_delayed_attempt_reverts_no_later_change_of_the_catalog() {
    let cluster = Cluster::start(2).await;
    let (client, id) = (&cluster.client, cluster.create_counter("orders", 0).await.id);
    let mut attempts = Vec::new();
    for message in [
        json!({"type": "update_database", "database": {"id": id}, "update": {"is_pinned": true}}),
        json!({"type": "update_database", "database": {"id": id}, "update": {"name": "archive"}}),
        json!({"type": "delete_database", "database": {"id": id}, "mode": "purge"}),
        json!({"type": "move_database", "database": {"id": id}, "server": "server-1"}),
        json!({"type": "create_database", "name": "other", "options": {}}),
        json!({"type": "drain_server", "server": "server-0"}),
        json!({"type": "update_defaults", "update": {"retention_s": 1}}),
    ] {
        let request = Request::Controller(from_value(message).unwrap());
        attempts.extend(create_attempts(&cluster, CONTROLLER, request).await);
    }
    let name = Some(parse_name("orders"));
    let update = DatabaseUpdate { name, is_pinned: Some(false), ..create_protection_update(false) };
    client.update_database(id, update).await.unwrap();
    client.move_database(id, get_server_id(0)).await.unwrap();
    let other = client.create_database(parse_name("other"), CreateOptions::default()).await;
    client.delete_database(other.unwrap().id).await.unwrap();
    client.activate_server(get_server_id(0)).await.unwrap();
    let update = DefaultsUpdate { retention_s: Some(None), ..Default::default() };
    let defaults = client.update_defaults(update).await.unwrap();
    let expected = client.list_all_databases(true).await.unwrap();

    deliver_attempts(&cluster, CONTROLLER, &attempts).await;
    assert_eq!(client.list_all_databases(true).await.unwrap(), expected);
    assert_eq!(client.get_cluster().await.unwrap().defaults, defaults);
}

#[tokio::test(start_paused = true)]
async fn a_delayed_attempt_reverts_no_later_change_of_the_manifest() {
    for is_moved in [false, true] {
        let cluster = Cluster::start(2).await;
        let Counter { id, database, .. } = cluster.create_counter("orders", 0).await;
        let create_limits =
            |limit| LimitsUpdate { max_size_bytes: Some(limit), ..Default::default() };
        let successor = Some(ServerAddress { id: get_server_id(1), address: "server-1:1".into() });
        let mut attempts = Vec::new();
        for request in [
            ServerRequest::SetRetention { retention_s: Some(1) },
            ServerRequest::UpdateLimits { update: create_limits(Some(1)) },
            ServerRequest::HoldVersion { hold_id: 1, lsn: Lsn::ZERO, duration_s: 0 },
            ServerRequest::Release { successor, has_read_period: false },
        ] {
            let request = create_server_request(id, request);
            attempts.extend(create_attempts(&cluster, "server-0", request).await);
        }
        cluster.client.move_database(id, get_server_id(is_moved.into())).await.unwrap();
        database.set_retention(None).await.unwrap();
        database.update_limits(create_limits(None)).await.unwrap();
        database.hold_version(1, Lsn(1), Duration::from_secs(600)).await.unwrap();
        cluster.client.move_database(id, get_server_id(0)).await.unwrap();
        let expected = cluster.get_manifest(id).await;
        deliver_attempts(&cluster, "server-0", &attempts).await;
        assert_eq!(cluster.get_manifest(id).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_changes_of_one_setting_all_succeed() {
    let cluster = Cluster::start(1).await;
    let Counter { id, database, .. } = cluster.create_counter("orders", 0).await;
    let change_settings = async |index: u64| {
        sleep(Duration::from_millis(index % 7)).await;
        let client = create_client(&cluster.network, ADMIN_TOKEN);
        client.update_database(id, create_protection_update(index < 50)).await.unwrap();
        client.reopen_database(&database).set_retention(Some(60 + index)).await.unwrap();
    };
    join_all((0..100).map(change_settings)).await;
}

#[tokio::test(start_paused = true)]
async fn a_delayed_attempt_of_a_finished_expiry_keeps_the_later_commits() {
    for is_moved in [false, true] {
        let cluster = Cluster::start(2).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        let request =
            create_server_request(counter.id, ServerRequest::ExpireVersions { lsn: Lsn(100) });
        let attempts = create_attempts(&cluster, "server-0", request).await;
        deliver_attempts(&cluster, "server-0", &attempts).await;
        counter.verify().await;
        cluster.client.move_database(counter.id, get_server_id(is_moved.into())).await.unwrap();
        cluster.client.move_database(counter.id, get_server_id(0)).await.unwrap();
        deliver_attempts(&cluster, "server-0", &attempts).await;
        assert_eq!(counter.database.get_status().await.unwrap().oldest_lsn, Lsn(1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_http_update_with_a_request_id_has_no_effect_on_the_next_leader() {
    for body in [
        r#"{"retention_s": 1, "is_protected": false, "request_id": 1}"#,
        r#"{"is_protected": false, "request_id": 1}"#,
    ] {
        let mut cluster = Cluster::start(1).await;
        cluster.create_counter("orders", 0).await;
        let uri = "/v1/databases/orders";
        assert_eq!(cluster.call_http_api(CONTROLLER, "PATCH", uri, body).await["name"], "orders");
        let later = r#"{"retention_s": null, "is_protected": true, "request_id": 2}"#;
        let expected = cluster.call_http_api(CONTROLLER, "PATCH", uri, later).await;
        assert_eq!(expected["is_protected"], true);
        cluster.restart_controller().await;
        assert_eq!(cluster.call_http_api(CONTROLLER, "PATCH", uri, body).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_http_call_with_an_idempotency_key_has_no_effect() {
    let cluster = Cluster::start(2).await;
    cluster.create_counter("orders", 0).await;
    let (database, defaults) = ("/v1/databases/orders", "/v1/cluster/defaults");
    let move_uri = "/v1/databases/orders/move";
    let shorter = r#"{"retention_s": 60, "expected_retention_version": 1}"#;
    for (method, uri, first, second, state_uri) in [
        ("PATCH", database, r#"{"retention_s": null}"#, shorter, database),
        ("PATCH", defaults, r#"{"retention_s": null}"#, shorter, defaults),
        ("POST", move_uri, r#"{"server": "server-1"}"#, r#"{"server": "server-0"}"#, database),
    ] {
        let mut states = Vec::new();
        for (key, body) in
            [("first", first), ("second", second), ("first", first), ("third", first)]
        {
            let request = axum::http::Request::builder().method(method).uri(uri);
            let reply = cluster
                .send_http_request(CONTROLLER, request.header("Idempotency-Key", key), body)
                .await;
            assert!(reply["error"].is_null(), "{reply}");
            states.push(cluster.call_http_api(CONTROLLER, "GET", state_uri, "").await);
        }
        assert_eq!(states[1], states[2], "{uri}");
        assert_ne!(states[2], states[3], "{uri}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hold_whose_write_is_delayed_lasts_beyond_its_confirmation() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.verify().await;
    let filter = RequestFilter::new(RequestKind::Put, "/manifest");
    let fault = cluster.store.intercept_requests(filter, Interception::Fail);
    let end_fault = async {
        sleep(Duration::from_secs(5)).await;
        drop(fault);
    };
    let hold = counter.database.hold_version(1, Lsn(1), Duration::from_secs(4));
    tokio::join!(hold, end_fault).0.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert!(counter.database.expire_versions(Lsn(2)).await.is_err(), "the hold has ended");
}

#[tokio::test(start_paused = true)]
async fn a_hold_that_is_shorter_than_its_write_succeeds_and_ends() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    for (lsn, latency_ms) in [(1, 300), (2, 600)] {
        counter.verify().await;
        counter.database.flush().await.unwrap();
        cluster.store.set_extra_latency("server", Duration::from_millis(latency_ms));
        counter.database.hold_version(1, Lsn(lsn), Duration::from_secs(1)).await.unwrap();
        cluster.store.set_extra_latency("server", Duration::ZERO);
        sleep(Duration::from_millis(400)).await;
        assert!(counter.database.expire_versions(Lsn(lsn + 1)).await.is_err(), "{latency_ms} ms");
        sleep(Duration::from_secs(3)).await;
        counter.database.expire_versions(Lsn(lsn + 1)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_http_call_with_an_idempotency_key_has_no_effect_on_the_next_leader() {
    let mut cluster = Cluster::start(1).await;
    let set_default = async |cluster: &Cluster, key: &str, body| {
        let request = axum::http::Request::patch("/v1/cluster/defaults");
        cluster.send_http_request(CONTROLLER, request.header("Idempotency-Key", key), body).await;
    };
    set_default(&cluster, "first", r#"{"retention_s": 1}"#).await;
    set_default(&cluster, "second", r#"{"retention_s": null}"#).await;
    cluster.restart_controller().await;
    set_default(&cluster, "first", r#"{"retention_s": 1}"#).await;
    let retention_s = cluster.client.get_cluster().await.unwrap().defaults.retention_s;
    assert_eq!(retention_s, None, "the late attempt has reverted the default");
}

#[tokio::test(start_paused = true)]
async fn the_next_leader_answers_a_repeated_idempotency_key_without_a_change() {
    let mut cluster = Cluster::start(3).await;
    cluster.create_counter("orders", 0).await;
    let (move_uri, defaults) = ("/v1/databases/orders/move", "/v1/cluster/defaults");
    let calls = [
        ("POST", move_uri, r#"{"server": "server-1"}"#),
        ("PATCH", defaults, r#"{"max_size_bytes": 4096}"#),
        ("PATCH", "/v1/cluster", r#"{"is_rebalance_paused": true}"#),
        ("POST", "/v1/servers/server-2/drain", ""),
        ("PUT", "/v1/databases/other", ""),
    ];
    let send_calls = async |cluster: &Cluster| {
        let mut error_codes = Vec::new();
        for (method, uri, body) in calls {
            let request = axum::http::Request::builder().method(method).uri(uri);
            let request = request.header("Idempotency-Key", uri);
            let reply = cluster.send_http_request(CONTROLLER, request, body).await;
            error_codes.extend(reply["error"]["code"].as_str().map(str::to_owned));
        }
        error_codes
    };
    assert!(send_calls(&cluster).await.is_empty());
    for (method, uri, body) in [
        ("POST", move_uri, r#"{"server": "server-0"}"#),
        ("PATCH", defaults, r#"{"max_size_bytes": null}"#),
        ("POST", "/v1/servers/server-2/activate", ""),
        ("DELETE", "/v1/databases/other", ""),
    ] {
        assert!(cluster.call_http_api(CONTROLLER, method, uri, body).await["error"].is_null());
    }
    cluster.restart_controller().await;
    sleep(Duration::from_secs(3)).await;
    let expected = cluster.client.list_all_databases(true).await.unwrap();
    assert_eq!(send_calls(&cluster).await, ["database_not_found"]);
    assert_eq!(cluster.client.list_all_databases(true).await.unwrap(), expected);
    let info = cluster.client.get_cluster().await.unwrap();
    assert_eq!((info.defaults, info.servers[2].state), (Default::default(), ServerState::Active));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_create_returns_its_own_database_after_the_reuse_of_its_name() {
    let mut cluster = Cluster::start(1).await;
    let create = async |cluster: &Cluster| {
        let request = axum::http::Request::put("/v1/databases/orders");
        cluster.send_http_request(CONTROLLER, request.header("Idempotency-Key", "key"), "").await
    };
    let id = create(&cluster).await["id"].clone();
    cluster.client.rename_database(parse_name("orders"), parse_name("archive")).await.unwrap();
    cluster.create_counter("orders", 0).await;
    cluster.restart_controller().await;
    assert!(id.is_string() && create(&cluster).await["id"] == id);
}

#[tokio::test(start_paused = true)]
async fn a_delayed_attempt_of_a_refused_http_call_has_no_effect() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let other_id = cluster.create_counter("archive", 0).await.id;
    let (uri, body) = ("/v1/databases/orders", r#"{"name": "archive", "request_id": 1}"#);
    let reply = cluster.call_http_api(CONTROLLER, "PATCH", uri, body).await;
    assert_eq!(reply["error"]["code"], "already_exists");
    cluster.client.delete_database(other_id).await.unwrap();
    cluster.call_http_api(CONTROLLER, "PATCH", uri, body).await;
    let name = cluster.client.get_database(id).await.unwrap().name;
    assert_eq!(name, parse_name("orders"), "the refused call has taken effect");
}

/// Returns the error code, or `ok`.
pub async fn send_keyed_call(cluster: &Cluster, key: &str, call: (&str, &str, &str)) -> String {
    let (method, uri, body) = call;
    let request = axum::http::Request::builder().method(method).uri(uri);
    let request = request.header("Idempotency-Key", key);
    let reply = cluster.send_http_request(CONTROLLER, request, body).await;
    reply["error"]["code"].as_str().unwrap_or("ok").to_owned()
}

#[tokio::test(start_paused = true)]
async fn the_next_leader_repeats_a_refusal_whose_cause_has_ended() {
    let mut cluster = Cluster::start(1).await;
    let mut ids = Vec::new();
    for name in ["orders", "taken", "deleted", "renamed"] {
        ids.push(cluster.create_counter(name, 0).await.id);
    }
    cluster.client.update_database(ids[0], create_protection_update(true)).await.unwrap();
    cluster.client.delete_database(ids[2]).await.unwrap();
    let delete_uri = format!("/v1/databases/absent?id={}", ids[3]);
    let purge_uri = format!("{delete_uri}&purge=true");
    let naming_body = r#"{"name": "taken", "request_id": 1}"#;
    let calls = [
        (("POST", "/v1/databases/orders/branches", naming_body), "already_exists"),
        (("POST", "/v1/databases/deleted/undelete", naming_body), "already_exists"),
        (("POST", "/v1/databases/orders/branches", r#"{"name": "taken"}"#), "already_exists"),
        (("POST", "/v1/databases/deleted/undelete", r#"{"name": "taken"}"#), "already_exists"),
        (("PATCH", "/v1/databases/orders", r#"{"name": "taken"}"#), "already_exists"),
        (("PUT", "/v1/databases/taken", r#"{"is_protected": true}"#), "already_exists"),
        (("POST", "/v1/databases/orders/move", r#"{"server": "server-1"}"#), "invalid_argument"),
        (("POST", "/v1/servers/server-0/drain", ""), "invalid_argument"),
        (("DELETE", "/v1/databases/orders", ""), "permission_denied"),
        (("DELETE", &delete_uri, ""), "database_not_found"),
        (("DELETE", &purge_uri, ""), "database_not_found"),
    ];
    let check_refusals = async |cluster: &Cluster| {
        for (call, expected_code) in calls {
            assert_eq!(send_keyed_call(cluster, "first", call).await, expected_code, "{call:?}");
        }
    };
    check_refusals(&cluster).await;
    cluster.client.update_database(ids[0], create_protection_update(false)).await.unwrap();
    cluster.client.delete_database(ids[1]).await.unwrap();
    cluster.client.rename_database(ids[3], parse_name("absent")).await.unwrap();
    cluster.start_server(1);
    cluster.restart_controller().await;
    sleep(Duration::from_secs(5)).await;
    // The refusal is also repeated after a retryable error.
    cluster.store.set_disconnected(CONTROLLER, true);
    sleep(Duration::from_secs(3)).await;
    let reconnect = async {
        sleep(Duration::from_secs(5)).await;
        cluster.store.set_disconnected(CONTROLLER, false);
    };
    let purge = send_keyed_call(&cluster, "first", ("DELETE", &purge_uri, ""));
    assert_eq!(tokio::join!(purge, reconnect).0, "database_not_found");
    check_refusals(&cluster).await;
    assert_eq!(send_keyed_call(&cluster, "second", ("DELETE", &purge_uri, "")).await, "ok");
}

#[tokio::test(start_paused = true)]
async fn a_delayed_delete_with_an_idempotency_key_keeps_a_later_database_of_the_name() {
    let mut cluster = Cluster::start(1).await;
    cluster.create_counter("orders", 0).await;
    let call = ("DELETE", "/v1/databases/orders", "");
    assert_eq!(send_keyed_call(&cluster, "key", call).await, "ok");
    let id = cluster.create_counter("orders", 0).await.id;
    assert_eq!(send_keyed_call(&cluster, "key", call).await, "ok");
    cluster.restart_controller().await;
    assert_eq!(send_keyed_call(&cluster, "key", call).await, "database_not_found");
    cluster.client.get_database(id).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn retryable_errors_damage_and_unauthorized_calls_are_not_recorded() {
    let cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let call = ("POST", "/v1/databases/orders/branches", r#"{"name": "branch", "lsn": 2}"#);
    assert_eq!(send_keyed_call(&cluster, "key", call).await, "lsn_not_durable");
    counter.verify().await;
    assert_eq!(send_keyed_call(&cluster, "key", call).await, "ok");

    let token = cluster.client.issue_token(counter.id, Access::Write, Duration::from_secs(60));
    let tenant = create_client(&cluster.network, token.await.unwrap().token.expose());
    for (client, is_authorized) in [(&tenant, false), (&cluster.client, true)] {
        let branch = client.create_branch_once(counter.id, parse_name("other"), None, Some(1));
        assert_eq!(branch.await.is_ok(), is_authorized);
    }

    let key = format!("databases/{}/manifest", counter.id);
    let manifest = cluster.store.get_object(&key).unwrap();
    cluster.store.remove_object(&key);
    let call = ("PUT", "/v1/databases/orders", r#"{"retention_s": null}"#);
    assert_eq!(send_keyed_call(&cluster, "key", call).await, "data_corrupt");
    cluster.store.set_object(&key, manifest);
    assert_eq!(send_keyed_call(&cluster, "key", call).await, "ok");
}

#[tokio::test(start_paused = true)]
async fn concurrent_attempts_of_a_call_have_one_outcome() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    cluster.client.update_database(id, create_protection_update(true)).await.unwrap();
    cluster.store.set_extra_latency(CONTROLLER, Duration::from_millis(300));
    let uri = format!("/v1/databases/orders?id={id}&purge=true");
    let send_attempt = async |delay_ms| {
        sleep(Duration::from_millis(delay_ms)).await;
        send_keyed_call(&cluster, "key", ("DELETE", &uri, "")).await
    };
    let end_protection = async {
        sleep(Duration::from_millis(100)).await;
        cluster.client.update_database(id, create_protection_update(false)).await.unwrap();
    };
    let (first_code, second_code, ()) =
        tokio::join!(send_attempt(0), send_attempt(200), end_protection);
    assert_eq!([first_code, second_code], ["permission_denied"; 2]);
}

#[tokio::test(start_paused = true)]
async fn different_calls_with_one_idempotency_key_all_take_effect() {
    let cluster = Cluster::start(1).await;
    cluster.create_counter("orders", 0).await;
    let deleted_id = cluster.create_counter("deleted", 0).await.id;
    cluster.client.delete_database(deleted_id).await.unwrap();
    for (name, creation) in [
        ("branch", ("POST", "/v1/databases/orders/branches", r#"{"name": "branch"}"#)),
        ("deleted", ("POST", "/v1/databases/deleted/undelete", "{}")),
    ] {
        let uri = &format!("/v1/databases/{name}");
        let protection = ("PATCH", uri.as_str(), r#"{"is_protected": true}"#);
        for call in [creation, protection, ("PATCH", uri, r#"{"is_pinned": true}"#), creation] {
            assert_eq!(send_keyed_call(&cluster, "key", call).await, "ok", "{call:?}");
        }
        let info = cluster.client.get_database(parse_name(name)).await.unwrap();
        assert!(info.is_protected && info.is_pinned, "{info:?}");
    }
}
