//! An HTTP call that shortens a retention, and is delivered after a later call has set it.

use std::time::Duration;

use pagestore_platform::Environment;
use pagestore_protocol::control::DefaultsUpdate;
use pagestore_types::envelope::FormatLevel;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::*;

const DATABASE_URI: &str = "/v1/databases/orders";
const DEFAULTS_URI: &str = "/v1/cluster/defaults";

async fn send_update(cluster: &Cluster, uri: &str, body: &Value) -> Value {
    cluster.call_http_api(CONTROLLER, "PATCH", uri, &body.to_string()).await
}

/// Delivers calls of which no attempt has arrived before, and checks that each is refused as a whole.
async fn check_delayed_calls_are_refused(cluster: &Cluster, uri: &str) {
    let mut bodies = vec![
        json!({"retention_s": 1}),
        json!({"retention_s": 1, "max_reads_per_s": 5}),
        json!({"retention_s": 1, "expected_retention_version": 0}),
    ];
    if uri == DATABASE_URI {
        bodies.extend([
            json!({"retention_s": 1, "is_pinned": true}),
            json!({"retention_s": 1, "max_reads_per_s": 5, "request_id": 1}),
            json!({"retention_s": 1, "name": "archive", "expected_retention_version": 0}),
        ]);
    }
    let expected = cluster.call_http_api(CONTROLLER, "GET", uri, "").await;
    for body in bodies {
        let reply = send_update(cluster, uri, &body).await;
        assert_eq!(reply["error"]["code"], "invalid_argument", "{uri} {body}: {reply}");
        assert_eq!(cluster.call_http_api(CONTROLLER, "GET", uri, "").await, expected, "{body}");
    }
}

async fn start_cluster_at_level(level: FormatLevel) -> Cluster {
    let cluster = Cluster::new();
    let environment = Environment::simulated(&cluster.network, "creator");
    pagestore_store_identity::create_cluster_at_level(&cluster.bucket, &environment, level)
        .await
        .unwrap();
    cluster.start_nodes(2).await
}

/// The later call uses the binary protocol. With `has_fault`, the owner and the leader change afterwards.
async fn check_later_retention_stays(
    level: FormatLevel,
    retention_s: Option<u64>,
    has_fault: bool,
) {
    let mut cluster = start_cluster_at_level(level).await;
    let Counter { id, database, .. } = cluster.create_counter("orders", 0).await;
    database.set_retention(retention_s).await.unwrap();
    let update = DefaultsUpdate { retention_s: Some(retention_s), ..Default::default() };
    cluster.client.update_defaults(update).await.unwrap();
    if has_fault {
        cluster.client.move_database(id, get_server_id(1)).await.unwrap();
        cluster.restart_controller().await;
    }
    for uri in [DATABASE_URI, DEFAULTS_URI] {
        check_delayed_calls_are_refused(&cluster, uri).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_http_call_shortens_no_later_retention() {
    for retention_s in [None, Some(3600)] {
        for level in [FormatLevel::MIN_WRITABLE, FormatLevel::LATEST] {
            check_later_retention_stays(level, retention_s, false).await;
            check_later_retention_stays(level, retention_s, true).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_current_http_call_and_its_retry_set_the_retention() {
    for level in [FormatLevel::MIN_WRITABLE, FormatLevel::LATEST] {
        let cluster = start_cluster_at_level(level).await;
        cluster.create_counter("orders", 0).await;
        for uri in [DATABASE_URI, DEFAULTS_URI] {
            let mut version = Value::Null;
            for (retention_s, needs_version) in [
                (Some(60), false),
                (Some(600), false),
                (Some(6), true),
                (None, false),
                (Some(1), true),
            ] {
                let expected_version = if needs_version { version.clone() } else { Value::Null };
                let body = json!({"retention_s": retention_s, "expected_retention_version": expected_version});
                for _ in 0..2 {
                    let reply = send_update(&cluster, uri, &body).await;
                    assert!(reply["error"].is_null(), "{reply}");
                    assert_eq!(reply["retention_s"].as_u64(), retention_s);
                    version = reply["retention_version"].clone();
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_retention_version_from_before_the_finalization_outlasts_the_next_owner_and_leader() {
    let mut cluster = start_cluster_at_level(FormatLevel::MIN_WRITABLE).await;
    let id = cluster.create_counter("orders", 0).await.id;
    for uri in [DATABASE_URI, DEFAULTS_URI] {
        send_update(&cluster, uri, &json!({"retention_s": null})).await;
    }
    cluster.client.finalize_cluster().await.unwrap();
    cluster.client.move_database(id, get_server_id(1)).await.unwrap();
    cluster.restart_controller().await;
    for uri in [DATABASE_URI, DEFAULTS_URI] {
        check_delayed_calls_are_refused(&cluster, uri).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_that_a_concurrent_retention_refuses_changes_nothing() {
    let mut refusal_count = 0;
    for (delay_ms, request_id) in (0..60).step_by(3).flat_map(|it| [(it, None), (it, Some(1))]) {
        let cluster = Cluster::start(1).await;
        let database = cluster.create_counter("orders", 0).await.database;
        let body = json!({"retention_s": 60, "expected_retention_version": 0, "is_pinned": true,
            "max_size_bytes": 8192, "request_id": request_id});
        let set_retention = async {
            sleep(Duration::from_millis(delay_ms)).await;
            database.set_retention(None).await.unwrap();
        };
        if tokio::join!(send_update(&cluster, DATABASE_URI, &body), set_retention).0["id"].is_null()
        {
            refusal_count += 1;
            let current = cluster.call_http_api(CONTROLLER, "GET", DATABASE_URI, "").await;
            assert!(
                current["is_pinned"] == false && current["max_size_bytes"].is_null(),
                "{current}"
            );
        }
    }
    assert!(refusal_count > 0);
}

#[tokio::test(start_paused = true)]
async fn a_retention_version_outlasts_the_finalization_and_a_restart() {
    for is_crash in [true, false] {
        let mut cluster = start_cluster_at_level(FormatLevel::MIN_WRITABLE).await;
        let database = cluster.create_counter("orders", 0).await.database;
        database.set_retention(None).await.unwrap();
        if !is_crash {
            cluster.terminate_server(1).await;
            cluster.terminate_server(0).await;
            cluster.start_server(0);
            sleep(Duration::from_secs(10)).await;
        }
        cluster.client.finalize_cluster().await.unwrap();
        if is_crash {
            cluster.kill_server(0).await;
        }
        database.get_status().await.unwrap();
        // A database serves before the controller has stored its route, which changes its `state`.
        wait_until(async || cluster.client.get_cluster().await.unwrap().operation_count == 0).await;
        check_delayed_calls_are_refused(&cluster, DATABASE_URI).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_retention_of_a_moved_database_or_of_its_branch_needs_no_version() {
    let cluster = Cluster::start(2).await;
    let id = cluster.create_counter("orders", 0).await.id;
    cluster.client.move_database(id, get_server_id(1)).await.unwrap();
    crate::branches::create_branch(&cluster, id, "copy", None).await;
    for uri in [DATABASE_URI, "/v1/databases/copy"] {
        assert_eq!(send_update(&cluster, uri, &json!({"retention_s": 1})).await["retention_s"], 1);
    }
}
