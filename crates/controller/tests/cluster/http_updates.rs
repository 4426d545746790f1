//! An HTTP update that has a rename among its fields.

use std::{pin::pin, time::Duration};

use futures::future::{join, join_all, select};
use pagestore_platform::Environment;
use pagestore_protocol::control::DatabaseUpdate;
use pagestore_types::envelope::FormatLevel;
use serde_json::Value;
use tokio::time::sleep;

use crate::{branches::read_value, harness::*};

const UPDATE: &str = r#"{"name": "archive", "retention_s": 0, "is_pinned": true, "request_id": 1}"#;

async fn call_orders(cluster: &Cluster, method: &str, body: &'static str) -> Value {
    cluster.call_http_api(CONTROLLER, method, "/v1/databases/orders", body).await
}

#[tokio::test(start_paused = true)]
async fn a_rename_that_needs_the_finalization_changes_no_other_field() {
    let cluster = Cluster::new();
    let environment = Environment::simulated(&cluster.network, "creator");
    pagestore_bucket::create_cluster_at_level(&cluster.bucket, &environment, FormatLevel::V1)
        .await
        .unwrap();
    let cluster = cluster.start_nodes(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let expected = (call_orders(&cluster, "GET", "").await, cluster.get_manifest(id).await);
    assert_eq!(call_orders(&cluster, "PATCH", UPDATE).await["error"]["code"], "invalid_argument");
    assert_eq!((call_orders(&cluster, "GET", "").await, cluster.get_manifest(id).await), expected);
}

#[tokio::test(start_paused = true)]
async fn a_rename_that_loses_its_new_name_keeps_the_history_and_the_flags() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.verify().await;
    let expected = call_orders(&cluster, "GET", "").await;
    let pause = cluster.pause_at("rename.before_catalog", None);
    let take_name = async {
        pause.wait_until_reached().await;
        cluster.create_counter("archive", 0).await;
        sleep(Duration::from_secs(3)).await;
        counter.database.compact().await.unwrap();
        pause.release();
    };
    let reply = tokio::join!(call_orders(&cluster, "PATCH", UPDATE), take_name).0;
    assert_eq!(reply["error"]["code"], "already_exists");
    assert_eq!(call_orders(&cluster, "GET", "").await, expected);
    assert_eq!(read_value(&counter.database, 1).await, 1);
    assert_eq!(cluster.get_manifest(counter.id).await.version_holds, []);
}

#[tokio::test(start_paused = true)]
async fn overlapping_attempts_of_an_update_all_succeed() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let send_attempt = async |index: u64| {
        sleep(Duration::from_millis(3 * index)).await;
        call_orders(&cluster, "PATCH", UPDATE).await
    };
    for reply in join_all((0..100).map(send_attempt)).await {
        assert_eq!(reply["name"], "archive", "{reply}");
    }
    assert_eq!(cluster.get_manifest(id).await.version_holds, []);
}

#[tokio::test(start_paused = true)]
async fn a_refused_rename_keeps_the_settings_of_a_concurrent_update() {
    for (body, retention_s) in [
        (r#"{"name": "archive", "is_protected": true, "retention_s": null}"#, None),
        (r#"{"name": "archive", "is_protected": true, "retention_s": 60}"#, None),
        (r#"{"name": "archive", "is_protected": true, "retention_s": 60}"#, Some(60)),
    ] {
        let cluster = Cluster::start(1).await;
        let database = cluster.create_counter("orders", 0).await.database;
        database.set_retention(Some(3600)).await.unwrap();
        let pause = cluster.pause_at("rename.before_catalog", None);
        let update_and_take_name = async {
            pause.wait_until_reached().await;
            call_orders(&cluster, "PATCH", r#"{"is_protected": true}"#).await;
            database.set_retention(retention_s).await.unwrap();
            cluster.create_counter("archive", 0).await;
            let expected = call_orders(&cluster, "GET", "").await;
            pause.release();
            expected
        };
        let (reply, expected) =
            tokio::join!(call_orders(&cluster, "PATCH", body), update_and_take_name);
        assert_eq!(reply["error"]["code"], "already_exists");
        assert_eq!(expected["is_protected"], true);
        assert_eq!(call_orders(&cluster, "GET", "").await, expected);
    }
}

/// Sends `body` while the owner loses the store during the rename, and again after that outage.
async fn check_retry_after_store_outage(body: &'static str) {
    let cluster = Cluster::start(1).await;
    cluster.create_counter("orders", 0).await;
    let pause = cluster.pause_at("rename.before_catalog", None);
    let disconnect_server = async {
        pause.wait_until_reached().await;
        cluster.set_store_disconnected(0, true);
        pause.release();
    };
    let mut reply = tokio::join!(call_orders(&cluster, "PATCH", body), disconnect_server).0;
    cluster.set_store_disconnected(0, false);
    if reply["error"]["retryable"] == true {
        sleep(Duration::from_secs(30)).await;
        reply = call_orders(&cluster, "PATCH", body).await;
    }
    assert_eq!(reply["name"], "archive", "the retry has failed: {reply}");
    assert_eq!(reply["retention_s"], 60);
}

#[tokio::test(start_paused = true)]
async fn a_retry_with_a_request_id_sets_the_retention_of_the_renamed_database() {
    check_retry_after_store_outage(r#"{"name": "archive", "retention_s": 60, "request_id": 1}"#)
        .await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the retry has failed")]
async fn a_retry_by_name_alone_sets_the_retention_of_the_renamed_database() {
    check_retry_after_store_outage(r#"{"name": "archive", "retention_s": 60}"#).await;
}

#[tokio::test(start_paused = true)]
async fn only_one_of_two_concurrent_renames_of_a_name_succeeds() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let other_id = cluster.create_counter("other", 0).await.id;
    cluster.store.set_extra_latency(CONTROLLER, Duration::from_millis(20));
    let write_catalog = async {
        for is_pinned in [true, false].into_iter().cycle() {
            let update = DatabaseUpdate { is_pinned: Some(is_pinned), ..DatabaseUpdate::default() };
            cluster.client.update_database(other_id, update).await.unwrap();
        }
    };
    let run_races = async {
        for delay_ms in (0..200).step_by(5) {
            let send_second = async {
                sleep(Duration::from_millis(delay_ms)).await;
                call_orders(&cluster, "PATCH", r#"{"name": "second"}"#).await
            };
            let replies =
                join(call_orders(&cluster, "PATCH", r#"{"name": "first"}"#), send_second).await;
            assert_ne!(replies.0["name"].is_null(), replies.1["name"].is_null(), "{replies:?}");
            let name = Some(parse_name("orders"));
            let update = DatabaseUpdate { name, ..DatabaseUpdate::default() };
            cluster.client.update_database(id, update).await.unwrap();
        }
    };
    select(pin!(write_catalog), pin!(run_races)).await;
}
