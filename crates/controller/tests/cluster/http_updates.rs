//! An HTTP update that has a rename among its fields.

use std::{pin::pin, time::Duration};

use futures::future::{Either, join, join_all, select};
use pagestore_bucket::{Interception, RequestFilter};
use pagestore_platform::Environment;
use pagestore_protocol::control::{
    ControllerRequest, CreateOptions, DatabaseUpdate, OwnerSettingsUpdate,
};
use pagestore_types::{ErrorCode, envelope::FormatLevel};
use serde_json::Value;
use tokio::time::{Instant, sleep};

use crate::{branches::read_value, harness::*};

const UPDATE: &str = r#"{"name": "archive", "retention_s": 0, "is_pinned": true, "request_id": 1}"#;

async fn call_orders(cluster: &Cluster, method: &str, body: &'static str) -> Value {
    cluster.call_http_api(CONTROLLER, method, "/v1/databases/orders", body).await
}

#[tokio::test(start_paused = true)]
async fn a_rename_that_loses_its_new_name_keeps_the_history_and_the_flags() {
    let mut refusal_count = 0;
    for delay_ms in (0..100).step_by(2) {
        let cluster = Cluster::start(1).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        counter.verify().await;
        let expected = call_orders(&cluster, "GET", "").await;
        let send_update = async {
            sleep(Duration::from_millis(20)).await;
            call_orders(&cluster, "PATCH", UPDATE).await
        };
        let take_name = async {
            sleep(Duration::from_millis(delay_ms)).await;
            cluster.client.create_database(parse_name("archive"), CreateOptions::default()).await
        };
        let (reply, holder) = tokio::join!(send_update, take_name);
        if holder.unwrap().id == counter.id {
            assert_eq!((&reply["retention_s"], &reply["is_pinned"]), (&0.into(), &true.into()));
            continue;
        }
        refusal_count += 1;
        sleep(Duration::from_secs(3)).await;
        counter.database.compact().await.unwrap();
        assert_eq!(reply["error"]["code"], "already_exists");
        assert_eq!(call_orders(&cluster, "GET", "").await, expected);
        assert_eq!(read_value(&counter.database, 1).await, 1);
        assert_eq!(cluster.get_manifest(counter.id).await.version_holds, []);
    }
    assert!((1..50).contains(&refusal_count), "{refusal_count}");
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
async fn an_update_in_progress_is_not_refused_and_keeps_the_settings_of_a_concurrent_one() {
    for (body, retention_s) in [
        (r#"{"name": "archive", "is_protected": false, "retention_s": null}"#, None),
        (
            r#"{"name": "archive", "is_protected": false, "retention_s": 60, "expected_retention_version": 1}"#,
            None,
        ),
        (
            r#"{"name": "archive", "is_protected": true, "retention_s": 60, "expected_retention_version": 1}"#,
            Some(60),
        ),
    ] {
        let cluster = Cluster::start(1).await;
        let Counter { id, database, .. } = cluster.create_counter("orders", 0).await;
        database.set_retention(Some(3600)).await.unwrap();
        let pause = cluster.pause_at("rename.before_catalog", None);
        let send_concurrent_requests = async {
            pause.wait_until_reached().await;
            let (name, parent) = (parse_name("archive"), id.into());
            let update = DatabaseUpdate { name: Some(parse_name("other")), ..Default::default() };
            for request in [
                ControllerRequest::CreateDatabase {
                    name: name.clone(),
                    options: Default::default(),
                },
                ControllerRequest::CreateBranch { parent, name, version: None, request_id: 1 },
                ControllerRequest::UpdateDatabase { database: id.into(), update },
                ControllerRequest::create_deletion(id, None),
            ] {
                let result = cluster.call_controller::<Value>(CONTROLLER, request).await;
                assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable));
            }
            call_orders(&cluster, "PATCH", r#"{"is_protected": true}"#).await;
            database.set_retention(retention_s).await.unwrap();
            let expected = call_orders(&cluster, "GET", "").await;
            pause.release();
            expected
        };
        let (reply, mut expected) =
            tokio::join!(call_orders(&cluster, "PATCH", body), send_concurrent_requests);
        assert_eq!(reply["name"], "archive");
        expected["name"] = "archive".into();
        assert_eq!(
            cluster.call_http_api(CONTROLLER, "GET", "/v1/databases/archive", "").await,
            expected
        );
        assert!(cluster.client.get_database(id).await.unwrap().is_protected);
        assert_eq!(database.get_status().await.unwrap().retention_s, retention_s);
    }
}

/// Only an update without a retention and limits can lose its new name after its request to the owner.
#[tokio::test(start_paused = true)]
async fn a_refused_rename_keeps_the_history_and_the_settings_of_a_concurrent_update() {
    for retention_s in [None, Some(3600)] {
        let cluster = Cluster::start(1).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        counter.verify().await;
        let pause = cluster.pause_at("rename.before_catalog", None);
        let update_and_take_name = async {
            pause.wait_until_reached().await;
            call_orders(&cluster, "PATCH", r#"{"is_protected": true}"#).await;
            counter.database.set_retention(retention_s).await.unwrap();
            cluster.create_counter("archive", 0).await;
            sleep(Duration::from_secs(3)).await;
            counter.database.compact().await.unwrap();
            let expected = call_orders(&cluster, "GET", "").await;
            pause.release();
            expected
        };
        let body =
            r#"{"name": "archive", "is_protected": false, "is_pinned": true, "request_id": 1}"#;
        let (reply, expected) =
            tokio::join!(call_orders(&cluster, "PATCH", body), update_and_take_name);
        assert_eq!(reply["error"]["code"], "already_exists");
        assert_eq!(
            (&expected["is_protected"], &expected["is_pinned"]),
            (&true.into(), &false.into())
        );
        assert_eq!(call_orders(&cluster, "GET", "").await, expected);
        assert_eq!(read_value(&counter.database, 1).await, 1);
        assert_eq!(cluster.get_manifest(counter.id).await.version_holds, []);
    }
}

/// Sends `body` and cuts the owner off from the store at each step, and sends it again after that outage.
async fn check_retry_after_store_outage(body: &'static str, has_id: bool) {
    let mut retry_count = 0;
    for delay_ms in (0..120).step_by(5) {
        let cluster = Cluster::start(1).await;
        let Counter { id, database, .. } = cluster.create_counter("orders", 0).await;
        let query = if has_id { format!("?id={id}") } else { String::new() };
        let uri = format!("/v1/databases/orders{query}");
        let send_update = || cluster.call_http_api(CONTROLLER, "PATCH", &uri, body);
        let disconnect_server = async {
            sleep(Duration::from_millis(delay_ms)).await;
            cluster.set_store_disconnected(0, true);
        };
        let mut reply = tokio::join!(send_update(), disconnect_server).0;
        cluster.set_store_disconnected(0, false);
        if reply["error"]["retryable"] == true {
            sleep(Duration::from_secs(30)).await;
            // The attempt can finish after its timeout, and the former name alone then selects nothing.
            reply = cluster.call_http_api(CONTROLLER, "GET", "/v1/databases/archive", "").await;
            if has_id || body.contains("request_id") || reply["name"] != "archive" {
                retry_count += 1;
                reply = send_update().await;
            }
        }
        assert_eq!(reply["name"], "archive", "the retry has failed: {reply}");
        assert_eq!((&reply["retention_s"], &reply["is_pinned"]), (&60.into(), &true.into()));
        assert_eq!(database.get_status().await.unwrap().retention_s, Some(60));
    }
    assert!((1..24).contains(&retry_count), "{retry_count}");
}

#[tokio::test(start_paused = true)]
async fn a_retry_with_a_request_id_sets_the_retention_of_the_renamed_database() {
    let body = r#"{"name": "archive", "retention_s": 60, "is_pinned": true, "request_id": 1}"#;
    check_retry_after_store_outage(body, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_retry_with_an_id_sets_the_retention_of_the_renamed_database() {
    let body = r#"{"name": "archive", "retention_s": 60, "is_pinned": true}"#;
    check_retry_after_store_outage(body, true).await;
}

#[tokio::test(start_paused = true)]
async fn a_retry_by_name_alone_sets_the_retention_of_the_renamed_database() {
    let body = r#"{"name": "archive", "retention_s": 60, "is_pinned": true}"#;
    check_retry_after_store_outage(body, false).await;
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

#[tokio::test(start_paused = true)]
async fn an_interrupted_rename_leaves_the_cached_name_usable() {
    for is_controller_restarted in [true, false] {
        let mut cluster = Cluster::start(1).await;
        let id = cluster.create_counter("orders", 0).await.id;
        let update = DatabaseUpdate { name: Some(parse_name("archive")), ..Default::default() };
        let rename = ControllerRequest::UpdateDatabase { database: id.into(), update };
        let pause = cluster.pause_at("rename.before_catalog", None);
        cluster.run_until_failpoint(rename, &pause).await;
        if is_controller_restarted {
            cluster.restart_controller().await;
        }
        sleep(Duration::from_secs(10)).await;
        cluster.client.open_database(parse_name("orders")).await.unwrap();
        cluster.crash_controller(CONTROLLER);
        let result = cluster.client.open_database(parse_name("orders")).await;
        assert!(result.is_ok(), "the cached name cannot be opened");
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_request_id_keeps_the_settings_of_a_later_update() {
    let cluster = Cluster::start(1).await;
    cluster.create_counter("orders", 0).await;
    let body = r#"{"name": "archive", "retention_s": 60, "is_protected": false, "request_id": 1}"#;
    assert_eq!(call_orders(&cluster, "PATCH", body).await["retention_s"], 60);
    let later = r#"{"retention_s": null, "is_protected": true}"#;
    let expected = cluster.call_http_api(CONTROLLER, "PATCH", "/v1/databases/archive", later).await;
    assert_eq!(call_orders(&cluster, "PATCH", body).await, expected);
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_reservation_ends_and_delays_no_other_database() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let owner_settings =
        Some(OwnerSettingsUpdate { retention_s: Some(None), ..Default::default() });
    let update =
        DatabaseUpdate { name: Some(parse_name("archive")), owner_settings, ..Default::default() };
    let pause = cluster.pause_at("rename.before_catalog", Some(id));
    let use_other_database = async {
        pause.wait_until_reached().await;
        let other_id = cluster.create_counter("other", 0).await.id;
        cluster.client.rename_database(other_id, parse_name("renamed")).await.unwrap();
        cluster.client.delete_database(other_id).await.unwrap();
    };
    let rename = ControllerRequest::UpdateDatabase { database: id.into(), update };
    let request = cluster.call_controller::<Value>(CONTROLLER, rename);
    assert!(matches!(
        select(Box::pin(request), Box::pin(use_other_database)).await,
        Either::Right(_)
    ));
    sleep(Duration::from_secs(5)).await;
    cluster.create_counter("archive", 0).await;
    cluster.client.delete_database(id).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_next_leader_keeps_the_new_name_for_the_retry_of_an_update() {
    for is_retried in [true, false] {
        let mut cluster = Cluster::start(1).await;
        let id = cluster.create_counter("orders", 0).await.id;
        let owner_settings =
            Some(OwnerSettingsUpdate { retention_s: Some(Some(0)), ..Default::default() });
        let name = parse_name("archive");
        let update =
            DatabaseUpdate { name: Some(name.clone()), owner_settings, ..Default::default() };
        let rename = ControllerRequest::UpdateDatabase { database: id.into(), update };
        let pause = cluster.pause_at("rename.before_catalog", None);
        cluster.run_until_failpoint(rename, &pause).await;
        cluster.restart_controller().await;
        sleep(Duration::from_secs(5)).await;
        let create = ControllerRequest::CreateDatabase { name, options: Default::default() };
        let result = cluster.call_controller::<Value>(CONTROLLER, create).await;
        assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable));
        if is_retried {
            assert_eq!(call_orders(&cluster, "PATCH", UPDATE).await["name"], "archive");
        } else {
            cluster.create_counter("archive", 0).await;
        }
        cluster.restart_controller().await;
        cluster.client.delete_database(id).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn the_update_of_a_former_leader_reverts_no_later_retention() {
    let mut cluster = Cluster::start(1).await;
    cluster.start_controller(STANDBY).await;
    let Counter { id, database, .. } = cluster.create_counter("orders", 0).await;
    let pause = cluster.pause_at("rename.before_owner", None);
    let replace_leader = async {
        pause.wait_until_reached().await;
        // The leader cannot learn of the takeover.
        let filter = RequestFilter::for_keys("").with_client(CONTROLLER);
        let _stall = cluster.store.intercept_requests(filter, Interception::Stall);
        cluster.get_controller(STANDBY).wait_until_active().await;
        database.set_retention(None).await.unwrap();
        pause.release();
        sleep(Duration::from_secs(1)).await;
    };
    let owner_settings =
        Some(OwnerSettingsUpdate { retention_s: Some(Some(0)), ..Default::default() });
    let update =
        DatabaseUpdate { name: Some(parse_name("archive")), owner_settings, ..Default::default() };
    let request = ControllerRequest::UpdateDatabase { database: id.into(), update };
    tokio::join!(cluster.call_controller::<Value>(CONTROLLER, request), replace_leader)
        .0
        .unwrap_err();
    assert_eq!(database.get_status().await.unwrap().retention_s, None);
}

/// Sends an update while another caller waits for its new name. Once the owner has stored the retention,
/// either the owner or the leader fails.
async fn check_update_after_failure(level: FormatLevel, is_leader_failure: bool) {
    let mut cluster = Cluster::new();
    let environment = Environment::simulated(&cluster.network, "creator");
    pagestore_store_identity::create_cluster_at_level(&cluster.bucket, &environment, level)
        .await
        .unwrap();
    cluster = cluster.start_nodes(2).await;
    cluster.start_controller(STANDBY).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let inject_failure = async {
        let key = format!("databases/{id}/manifest");
        let mut content = cluster.store.get_object(&key).unwrap();
        // The first write raises the name version.
        for _ in 0..2 {
            while cluster.store.get_object(&key).unwrap() == content {
                sleep(Duration::from_millis(1)).await;
            }
            content = cluster.store.get_object(&key).unwrap();
        }
        if is_leader_failure {
            cluster.store.set_disconnected(CONTROLLER, true);
            cluster.network.crash_host(CONTROLLER);
        } else {
            cluster.set_store_disconnected(0, true);
            cluster.network.crash_host("server-0");
        }
        let options = CreateOptions { server: Some(get_server_id(1)), ..Default::default() };
        let create = ControllerRequest::CreateDatabase { name: parse_name("archive"), options };
        let host = if is_leader_failure { STANDBY } else { CONTROLLER };
        while cluster
            .call_controller::<Value>(host, create.clone())
            .await
            .is_err_and(|error| error.is_retryable())
        {}
    };
    let send_update = cluster.call_http_api(STANDBY, "PATCH", "/v1/databases/orders", UPDATE);
    let reply = tokio::join!(send_update, inject_failure).0;
    assert_eq!(reply["name"], "archive", "the rename is refused after its retention: {reply}");
}

#[tokio::test(start_paused = true)]
async fn an_update_keeps_its_new_name_across_a_crash_of_the_owner() {
    for level in [FormatLevel::MIN_WRITABLE, FormatLevel::LATEST] {
        check_update_after_failure(level, false).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_keeps_its_new_name_across_a_crash_of_the_leader() {
    check_update_after_failure(FormatLevel::LATEST, true).await;
}

#[tokio::test(start_paused = true)]
async fn an_update_keeps_its_new_name_across_a_crash_of_the_leader_before_the_finalization() {
    check_update_after_failure(FormatLevel::MIN_WRITABLE, true).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_updates_with_request_ids_wait_only_for_each_other() {
    let cluster = Cluster::start(1).await;
    cluster.create_counter("orders", 0).await;
    let send_update = async |request_id: u64| {
        let body = format!(r#"{{"max_reads_per_s": {request_id}, "request_id": {request_id}}}"#);
        let reply = cluster.call_http_api(CONTROLLER, "PATCH", "/v1/databases/orders", &body).await;
        assert_eq!(reply["name"], "orders", "{reply}");
    };
    let start_time = Instant::now();
    for request_id in 1..=20 {
        send_update(request_id).await;
    }
    let sequential_duration = start_time.elapsed();
    join_all((21..=40).map(send_update)).await;
    let concurrent_duration = start_time.elapsed() - sequential_duration;
    assert!(concurrent_duration <= sequential_duration, "{concurrent_duration:?}");
}

#[tokio::test(start_paused = true)]
async fn an_update_that_is_refused_for_one_field_changes_no_other() {
    let cluster = Cluster::start(2).await;
    cluster.create_counter("orders", 0).await;
    let expected = call_orders(&cluster, "GET", "").await;
    for body in [
        r#"{"retention_s": 1, "follower_count": 1000, "is_pinned": true}"#,
        r#"{"retention_s": 1, "expected_retention_version": 7, "max_size_bytes": 4096}"#,
    ] {
        assert_eq!(call_orders(&cluster, "PATCH", body).await["error"]["code"], "invalid_argument");
        assert_eq!(call_orders(&cluster, "GET", "").await, expected, "{body}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_that_a_deletion_refuses_keeps_the_retention() {
    let mut refusal_count = 0;
    for delay_ms in (0..80).step_by(4) {
        let cluster = Cluster::start(1).await;
        let id = cluster.create_counter("orders", 0).await.id;
        let send_update = async {
            sleep(Duration::from_millis(20)).await;
            call_orders(&cluster, "PATCH", r#"{"retention_s": 60, "is_pinned": true}"#).await
        };
        let delete_database = async {
            sleep(Duration::from_millis(delay_ms)).await;
            cluster.client.delete_database(id).await.unwrap();
        };
        let is_refused = !join(send_update, delete_database).await.0["error"].is_null();
        refusal_count += usize::from(is_refused);
        let retention_s = cluster.get_manifest(id).await.settings.retention_s;
        assert_eq!(retention_s.is_none(), is_refused, "{delay_ms} ms");
    }
    assert!((1..20).contains(&refusal_count), "{refusal_count}");
}

#[tokio::test(start_paused = true)]
async fn a_failed_update_without_a_rename_delays_no_deletion() {
    let mut cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let owner_settings =
        Some(OwnerSettingsUpdate { retention_s: Some(None), ..Default::default() });
    let update =
        DatabaseUpdate { name: Some(parse_name("orders")), owner_settings, ..Default::default() };
    let request = ControllerRequest::UpdateDatabase { database: id.into(), update };
    cluster.run_until_failpoint(request, &cluster.pause_at("rename.before_catalog", None)).await;
    cluster.restart_controller().await;
    cluster.wait_until_settled().await;
    let start_time = Instant::now();
    cluster.client.delete_database(id).await.unwrap();
    cluster.client.create_database(parse_name("orders"), Default::default()).await.unwrap();
    assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
}
