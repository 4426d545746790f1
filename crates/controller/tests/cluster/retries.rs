//! Requests that are repeated, or resumed, after an earlier attempt has taken effect.

use std::time::Duration;

use pagestore_client::{DatabaseInfo, DeletionMode, DeletionResult};
use pagestore_controller::describe_catalog_object;
use pagestore_manifest::{Manifest, create_manifest};
use pagestore_protocol::control::{
    ControllerRequest, CreateOptions, DatabaseUpdate, ServerRequest,
};
use pagestore_types::{DatabaseId, ErrorCode, PageSize};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::{
    branches::{add_value, read_value},
    harness::*,
};

fn request_branch(parent_id: DatabaseId) -> ControllerRequest {
    let (parent, name) = (parent_id.into(), parse_name("copy"));
    ControllerRequest::CreateBranch { parent, name, version: None, request_id: 7 }
}

fn request_undelete() -> ControllerRequest {
    let (name, new_name) = (parse_name("orders"), Some(parse_name("copy")));
    ControllerRequest::UndeleteDatabase { name, id: None, new_name, request_id: 7 }
}

async fn list_names(cluster: &Cluster) -> Vec<String> {
    let databases = cluster.client.list_all_databases(true).await.unwrap();
    databases.iter().map(|info| info.name.to_string()).collect()
}

/// Returns the id in the latest record of the stored catalog.
fn read_latest_database_id(cluster: &Cluster) -> DatabaseId {
    let head = describe_catalog_object(&cluster.store.get_object("catalog/head").unwrap());
    let changes = head.unwrap().unwrap()["tail"].take();
    let record = changes.as_array().unwrap().iter().rev().find_map(|it| it.get("PutDatabase"));
    serde_json::from_value(record.unwrap()["id"].clone()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_creation_that_an_earlier_attempt_has_abandoned_is_not_completed() {
    for is_undelete in [false, true] {
        let mut cluster = Cluster::start(1).await;
        let source_id = cluster.create_counter("orders", 0).await.id;
        let request = if is_undelete {
            cluster.client.delete_database(source_id).await.unwrap();
            request_undelete()
        } else {
            request_branch(source_id)
        };
        let pause = cluster.pause_at("create.before_manifest", None);
        cluster.run_until_failpoint(request.clone(), &pause).await;
        let id = read_latest_database_id(&cluster);
        let mut tombstone = Manifest::new(id, PageSize::MIN, None, None);
        tombstone.mark_deleted();
        create_manifest(&cluster.bucket, tombstone).await.unwrap();
        cluster.restart_controller().await;
        cluster.wait_until_settled().await;

        assert!(!list_names(&cluster).await.contains(&"copy".into()));
        let info: DatabaseInfo = cluster.call_controller(CONTROLLER, request).await.unwrap();
        assert_eq!(read_value(&cluster.client.open_database_from_info(info), 1).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_request_id_creates_nothing_after_a_rename_or_a_deletion() {
    for is_undelete in [false, true] {
        let mut cluster = Cluster::start(1).await;
        let request = if is_undelete {
            for _ in 0..2 {
                let id = cluster.create_counter("orders", 0).await.id;
                cluster.client.delete_database(id).await.unwrap();
            }
            request_undelete()
        } else {
            request_branch(cluster.create_counter("orders", 0).await.id)
        };
        let send_request = async |cluster: &Cluster| {
            let result = cluster.call_controller::<DatabaseInfo>(CONTROLLER, request.clone()).await;
            result.map(|info| info.id).map_err(|error| error.code)
        };
        let id = send_request(&cluster).await.unwrap();
        cluster.client.rename_database(id, parse_name("renamed")).await.unwrap();
        assert_eq!(send_request(&cluster).await, Ok(id));
        for mode in [DeletionMode::Recoverable, DeletionMode::Purge] {
            cluster.client.delete_database_with_mode(id, mode).await.unwrap();
            cluster.restart_controller().await;
            cluster.wait_until_settled().await;
            assert_eq!(send_request(&cluster).await, Err(ErrorCode::DatabaseNotFound));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_without_an_id_is_neither_sent_nor_accepted() {
    let cluster = Cluster::start(1).await;
    let result = cluster.client.purge_database(parse_name("orders")).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::DatabaseNotFound));
    assert!(!cluster.get_controller(CONTROLLER).encode_metrics().contains("delete_database"));

    let mut counter = cluster.create_counter("orders", 0).await;
    let request =
        json!({"type": "delete_database", "database": {"name": "orders"}, "mode": "purge"});
    let request = serde_json::from_value(request).unwrap();
    let result = cluster.call_controller::<DeletionResult>(CONTROLLER, request).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::InvalidArgument));
    let reply =
        cluster.call_http_api(CONTROLLER, "DELETE", "/v1/databases/orders?purge=true", "").await;
    assert_eq!(reply["error"]["code"], "invalid_argument");
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_repeated_http_call_with_a_request_id_affects_only_its_first_database() {
    let cluster = Cluster::start(1).await;
    let call = async |method, uri, body| cluster.call_http_api(CONTROLLER, method, uri, body).await;
    let rename = r#"{"name": "previous", "retention_s": 60, "is_pinned": true, "request_id": 1}"#;
    let first_id = cluster.create_counter("orders", 0).await.id;
    assert_eq!(call("PATCH", "/v1/databases/orders", rename).await["name"], "previous");
    cluster.client.rename_database(first_id, parse_name("archive")).await.unwrap();
    cluster.create_counter("orders", 0).await;
    let expected = call("GET", "/v1/databases/orders", "").await;
    assert_eq!(call("PATCH", "/v1/databases/orders", rename).await["name"], "archive");
    assert_eq!(call("GET", "/v1/databases/orders", "").await, expected);

    cluster.client.delete_database(first_id).await.unwrap();
    for uri in ["/v1/databases/orders/branches", "/v1/databases/archive/undelete"] {
        let body = match uri.ends_with("branches") {
            true => r#"{"name": "copy", "request_id": 2}"#,
            false => r#"{"name": "copy", "request_id": 3}"#,
        };
        let id = call("POST", uri, body).await["id"].take();
        let new_name = parse_name(id.as_str().unwrap());
        cluster.client.rename_database(parse_name("copy"), new_name).await.unwrap();
        assert_eq!(call("POST", uri, body).await["id"], id);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_http_rewind_with_an_expected_lsn_keeps_later_commits_and_their_writer() {
    let cluster = Cluster::start(1).await;
    let database = cluster.create_counter("orders", 0).await.database;
    add_value(&database, [0], 10, 1).await;
    let (uri, body) = ("/v1/databases/orders/rewind", r#"{"lsn": 1, "expected_lsn": 2}"#);
    assert_eq!(cluster.call_http_api(CONTROLLER, "POST", uri, body).await["durable_lsn"], 3);
    add_value(&database, [0], 100, 1).await;
    let expected = database.get_status().await.unwrap();
    let reply = cluster.call_http_api(CONTROLLER, "POST", uri, body).await;
    assert_eq!(reply["error"]["code"], "lsn_conflict");
    assert_eq!(database.get_status().await.unwrap(), expected);
    assert_eq!(read_value(&database, 4).await, 101);
}

#[tokio::test(start_paused = true)]
async fn an_http_update_renames_only_once_its_other_fields_are_applied() {
    let cluster = Cluster::start(1).await;
    let database = cluster.create_counter("orders", 0).await.database;
    cluster.create_counter("other", 0).await;
    let update =
        async |body| cluster.call_http_api(CONTROLLER, "PATCH", "/v1/databases/orders", body).await;
    let reply = update(r#"{"name": "other", "retention_s": 60}"#).await;
    assert_eq!(reply["error"]["code"], "already_exists");
    assert_eq!(database.get_status().await.unwrap().retention_s, None);

    let pause = cluster.pause_at("rename.before_catalog", None);
    let disconnect_server = async {
        pause.wait_until_reached().await;
        cluster.set_store_disconnected(0, true);
        pause.release();
    };
    let (reply, ()) =
        tokio::join!(update(r#"{"name": "archive", "retention_s": 60}"#), disconnect_server);
    assert_eq!((&reply["name"], &reply["retention_s"]), (&json!("archive"), &Value::from(60)));
}

#[tokio::test(start_paused = true)]
async fn a_create_compares_an_unlimited_retention() {
    let cluster = Cluster::start(1).await;
    for (name, retention_s) in [("limited", Some(60)), ("unlimited", None)] {
        let options = CreateOptions { retention_s, ..CreateOptions::default() };
        let id = cluster.client.create_database(parse_name(name), options).await.unwrap().id;
        for uri in [format!("/v1/databases/{name}"), format!("/v1/databases/{name}?id={id}")] {
            let reply =
                cluster.call_http_api(CONTROLLER, "PUT", &uri, r#"{"retention_s": null}"#).await;
            assert_eq!(reply["error"]["code"].as_str(), retention_s.and(Some("already_exists")));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_create_that_finds_a_tombstone_creates_the_database_again() {
    let cluster = Cluster::start(1).await;
    for body in [r#"{"retention_s": 60}"#, "{}"] {
        let create = async || {
            cluster.call_http_api(CONTROLLER, "PUT", "/v1/databases/orders", body).await["id"]
                .take()
        };
        let id = create().await;
        let parsed_id = serde_json::from_value(id.clone()).unwrap();
        cluster.call_server(0, parsed_id, ServerRequest::Delete).await.unwrap();
        let new_id = create().await;
        assert!(new_id.is_string() && new_id != id, "{body}: {new_id}");
        sleep(Duration::from_secs(1)).await;
    }
}

/// Runs `call`, whose first attempt reaches `host` only after 20 s, on a connection that the client abandons.
async fn delay_first_attempt<T>(cluster: &Cluster, host: &str, call: impl Future<Output = T>) -> T {
    cluster.network.set_link_delay("client", host, Duration::from_secs(20));
    let end_delay = async {
        sleep(Duration::from_millis(10)).await;
        cluster.network.set_link_delay("client", host, Duration::ZERO);
    };
    let start_time = Instant::now();
    let result = tokio::join!(call, end_delay).0;
    assert!((1..10).contains(&start_time.elapsed().as_secs()), "{:?}", start_time.elapsed());
    result
}

#[tokio::test(start_paused = true)]
async fn a_delayed_attempt_of_a_finished_call_does_not_revert_the_retention() {
    let cluster = Cluster::start(1).await;
    let database = cluster.create_counter("orders", 0).await.database;
    delay_first_attempt(&cluster, "server-0", database.set_retention(Some(1))).await.unwrap();
    database.set_retention(None).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    assert_eq!(database.get_status().await.unwrap().retention_s, None);
    database.set_retention(Some(1)).await.unwrap();
    assert_eq!(database.get_status().await.unwrap().retention_s, Some(1));
}

#[tokio::test(start_paused = true)]
async fn a_delayed_attempt_of_a_finished_call_does_not_revert_the_protection() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let set_protected = |is_protected| {
        let update = DatabaseUpdate { is_protected: Some(is_protected), ..Default::default() };
        cluster.client.update_database(id, update)
    };
    set_protected(true).await.unwrap();
    delay_first_attempt(&cluster, CONTROLLER, set_protected(false)).await.unwrap();
    set_protected(true).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    assert!(cluster.client.get_database(id).await.unwrap().is_protected);
}
