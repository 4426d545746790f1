//! Takeover by a standby, and two controllers that both believe that they are active.

use std::time::Duration;

use futures::future::join_all;
use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_client::{DeletionMode, DeletionResult};
use pagestore_protocol::control::{ControllerRequest, CreateOptions, DatabaseInfo, DatabaseUpdate};
use pagestore_types::ErrorCode;
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    databases::{MOVE_FAILPOINTS, request_move},
    drain::start_log_server,
    harness::*,
};

async fn start_with_standby(server_count: usize) -> Cluster {
    let mut cluster = Cluster::start(server_count).await;
    cluster.start_controller(STANDBY).await;
    sleep(Duration::from_secs(10)).await;
    assert!(!cluster.get_controller(STANDBY).is_active());
    cluster
}

#[tokio::test(start_paused = true)]
async fn the_standby_takes_over_within_5_seconds_and_fails_no_server_over() {
    let mut cluster = start_with_standby(2).await;
    let processes = cluster.list_processes().await;
    let start_time = Instant::now();
    cluster.network.isolate_host(CONTROLLER);
    cluster.crash_controller(CONTROLLER);
    cluster.client.create_database(parse_name("orders"), CreateOptions::default()).await.unwrap();
    assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
    sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.list_processes().await, processes);
}

#[tokio::test(start_paused = true)]
async fn a_terminated_controller_hands_over_at_once() {
    let mut cluster = start_with_standby(1).await;
    let start_time = Instant::now();
    cluster.terminate_controller(CONTROLLER).await;
    cluster.get_controller(STANDBY).wait_until_active().await;
    assert!(start_time.elapsed() < Duration::from_millis(500), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_is_cut_off_from_the_store_loses_its_servers_and_clients() {
    let mut cluster = start_with_standby(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    cluster.store.set_disconnected(CONTROLLER, true);
    sleep(Duration::from_secs(10)).await;
    cluster.kill_server(0).await;
    counter.verify().await;
    cluster.store.set_disconnected(CONTROLLER, false);
    wait_until(async || !cluster.get_controller(CONTROLLER).is_active()).await;
    assert!(cluster.get_controller(STANDBY).is_active());
}

#[tokio::test(start_paused = true)]
async fn a_former_leader_never_resolves_a_name_to_a_deleted_database() {
    let cluster = start_with_standby(2).await;
    let counter = cluster.create_counter("orders", 0).await;
    cluster.store.set_disconnected(CONTROLLER, true);
    cluster.get_controller(STANDBY).wait_until_active().await;
    // From now on the standby can delete the database, whether or not the servers have noticed it.
    for _ in 0..20 {
        let lookup = ControllerRequest::create_lookup(parse_name("orders"));
        let answer = cluster.call_controller::<DatabaseInfo>(CONTROLLER, lookup).await;
        assert_eq!(get_error_code(answer), Some(ErrorCode::Unavailable));
    }
    assert_eq!(cluster.client.get_database(parse_name("orders")).await.unwrap().id, counter.id);
}

/// Returns a cluster whose standby has taken over and protected the database `orders`. The former
/// leader is partitioned from the store, and still counts its servers as in contact.
async fn start_with_former_leader() -> (Cluster, DatabaseInfo) {
    let cluster = start_with_standby(2).await;
    let id = cluster.create_counter("orders", 0).await.id;
    cluster.store.set_disconnected(CONTROLLER, true);
    cluster.get_controller(STANDBY).wait_until_active().await;
    let update = DatabaseUpdate { is_protected: Some(true), ..DatabaseUpdate::default() };
    let request = ControllerRequest::UpdateDatabase { database: id.into(), update };
    let info = cluster.call_controller(STANDBY, request).await.unwrap();
    (cluster, info)
}

#[tokio::test(start_paused = true)]
async fn a_former_leader_refuses_listings_and_the_cluster_status() {
    for request in [
        ControllerRequest::ListDatabases {
            cursor: None,
            limit: None,
            include_importing: false,
            snapshot_id: None,
        },
        ControllerRequest::ListServers,
        ControllerRequest::GetCluster,
    ] {
        let (cluster, _) = start_with_former_leader().await;
        let answer = cluster.call_controller::<Value>(CONTROLLER, request.clone()).await;
        assert_eq!(get_error_code(answer), Some(ErrorCode::Unavailable), "{request:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_of_a_former_leader_gets_the_current_catalog_entry_by_id() {
    let (cluster, expected_info) = start_with_former_leader().await;
    assert_eq!(cluster.client.get_database(expected_info.id).await.unwrap(), expected_info);
}

#[tokio::test(start_paused = true)]
async fn a_former_leader_answers_a_lookup_by_id_only_with_a_route_hint() {
    let (cluster, info) = start_with_former_leader().await;
    let lookup = ControllerRequest::create_lookup(info.id);
    let error = cluster.call_controller::<DatabaseInfo>(CONTROLLER, lookup).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert_eq!((error.owner, error.page_size), (Some(info.server.into()), Some(info.page_size)));
}

#[tokio::test(start_paused = true)]
async fn a_client_of_a_former_leader_does_not_open_a_deleted_database() {
    let cluster = start_with_standby(2).await;
    let id = cluster.create_counter("orders", 0).await.id;
    cluster.store.set_disconnected(CONTROLLER, true);
    cluster.get_controller(STANDBY).wait_until_active().await;
    let deletion = ControllerRequest::create_deletion(id, Some(DeletionMode::Purge));
    cluster.call_controller::<DeletionResult>(STANDBY, deletion).await.unwrap();
    let result = cluster.client.open_database(id).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::DatabaseNotFound));
}

#[tokio::test(start_paused = true)]
async fn the_http_api_of_a_former_leader_reports_the_current_catalog_entry() {
    for (method, body) in [("GET", ""), ("PUT", r#"{"is_protected": true}"#)] {
        let (cluster, info) = start_with_former_leader().await;
        let uri = format!("/v1/databases/orders?id={}", info.id);
        let details = cluster.call_http_api(CONTROLLER, method, &uri, body).await;
        assert_eq!(details["is_protected"], true, "{method}: {details}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_http_read_by_id_succeeds_during_a_store_outage() {
    let cluster = start_with_standby(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    cluster.store.set_outage(true);
    sleep(Duration::from_secs(20)).await;
    let uri = format!("/v1/databases/orders/version?lsn=1&id={id}");
    let version = cluster.call_http_api(CONTROLLER, "GET", &uri, "").await;
    assert_eq!(version["lsn"], 1, "{version}");
}

#[tokio::test(start_paused = true)]
async fn a_delayed_response_to_a_takeover_grants_no_lease() {
    let mut cluster = start_with_standby(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let filter = RequestFilter::new(RequestKind::Put, "catalog/head").with_client(STANDBY);
    let stall = cluster.store.intercept_requests(filter, Interception::StallResponse);
    cluster.terminate_controller(CONTROLLER).await;
    sleep(Duration::from_millis(500)).await;
    cluster.start_controller(CONTROLLER).await;
    cluster.get_controller(CONTROLLER).wait_until_active().await;
    let deletion = ControllerRequest::create_deletion(id, Some(DeletionMode::Purge));
    cluster.call_controller::<DeletionResult>(CONTROLLER, deletion).await.unwrap();

    stall.release();
    cluster.get_controller(STANDBY).wait_until_active().await;
    let lookup = ControllerRequest::create_lookup(parse_name("orders"));
    let answer = cluster.call_controller::<DatabaseInfo>(STANDBY, lookup).await;
    assert_eq!(get_error_code(answer), Some(ErrorCode::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn a_former_leader_that_continues_a_move_loses_no_data() {
    for step in MOVE_FAILPOINTS {
        let cluster = start_with_standby(3).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        let failpoint = cluster.pause_at(step, None);
        cluster.run_until_failpoint(request_move(&counter, 1), &failpoint).await;
        let filter = RequestFilter::for_keys("catalog/").with_client(CONTROLLER);
        let _stall = cluster.store.intercept_requests(filter, Interception::Stall);
        cluster.get_controller(STANDBY).wait_until_active().await;
        cluster.client.move_database(counter.id, get_server_id(0)).await.unwrap();
        counter.verify().await;

        let new_id = cluster.create_counter("new", 2).await.id;
        let lookup = ControllerRequest::create_lookup(new_id);
        let stale_answer = cluster.call_controller::<DatabaseInfo>(CONTROLLER, lookup).await;
        assert_eq!(get_error_code(stale_answer), Some(ErrorCode::Unavailable));

        assert!(cluster.get_controller(CONTROLLER).is_active());
        failpoint.release();
        sleep(Duration::from_secs(1)).await;
        counter.verify().await;
        // The lookups make the active controller compare its route with the manifest.
        wait_until(async || {
            let route = cluster.client.get_database(counter.id).await.unwrap().server;
            cluster.get_manifest(counter.id).await.owner.ownership.get_server() == Some(&route)
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_with_another_admin_token_does_not_take_over() {
    let mut cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    cluster.start_controller_with_token(STANDBY, "token-of-another-deployment").await.unwrap();
    sleep(Duration::from_secs(5)).await;
    cluster.terminate_controller(CONTROLLER).await;
    sleep(Duration::from_secs(10)).await;
    assert!(!cluster.get_controller(STANDBY).is_active());
    cluster.crash_controller(STANDBY);
    cluster.start_controller(CONTROLLER).await;
    cluster.client.get_database(id).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_the_servers_accept_replaces_a_leader_with_another_admin_token() {
    let mut cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    cluster.terminate_controller(CONTROLLER).await;
    cluster.network.partition_hosts(CONTROLLER, "server-0");
    cluster.start_controller_with_token(CONTROLLER, "token-of-another-deployment").await.unwrap();
    cluster.get_controller(CONTROLLER).wait_until_active().await;
    cluster.network.heal_all();
    cluster.start_controller(STANDBY).await;
    sleep(Duration::from_secs(5)).await;
    cluster.crash_controller(CONTROLLER);
    cluster.client.get_database(id).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn cached_pages_stay_readable_for_30_seconds_of_a_store_outage_without_log_servers() {
    let cluster = start_with_standby(1).await;
    let counter = cluster.create_counter("orders", 0).await;
    let processes = cluster.list_processes().await;
    cluster.store.set_outage(true);
    sleep(Duration::from_secs(29)).await;
    counter.check_value().await.unwrap();
    sleep(Duration::from_secs(3)).await;
    assert_eq!(get_error_code(counter.check_value().await), Some(ErrorCode::Unavailable));
    cluster.store.set_outage(false);
    counter.check_value().await.unwrap();
    sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.list_processes().await, processes);
}

#[tokio::test(start_paused = true)]
async fn cached_pages_stay_readable_throughout_a_store_outage_with_log_servers() {
    let mut cluster = Cluster::start(1).await;
    let hosts = ["log-server-0", "log-server-1", "log-server-2"];
    let _log_servers = join_all(hosts.map(|host| start_log_server(&cluster, host))).await;
    sleep(Duration::from_secs(30)).await;
    let counter = cluster.create_counter("orders", 0).await;
    cluster.store.set_outage(true);
    sleep(Duration::from_secs(100)).await;
    counter.check_value().await.unwrap();
    cluster.crash_controller(CONTROLLER);
    cluster.network.isolate_host(hosts[0]);
    sleep(Duration::from_secs(100)).await;
    counter.check_value().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_purge_waits_while_partitioned_log_servers_can_renew_the_lease_of_the_owner() {
    for partitioned_count in 1..=3 {
        let cluster = Cluster::start(2).await;
        let hosts = ["log-server-0", "log-server-1", "log-server-2"];
        let _log_servers = join_all(hosts.map(|host| start_log_server(&cluster, host))).await;
        sleep(Duration::from_secs(30)).await;
        let counter = cluster.create_counter("orders", 0).await;
        let (partitioned_hosts, other_hosts) = hosts.split_at(partitioned_count);
        for host in partitioned_hosts.iter().chain(&["server-0"]) {
            for peer in other_hosts.iter().chain(&[CONTROLLER, "server-1"]) {
                cluster.network.partition_hosts(host, peer);
            }
            cluster.store.set_disconnected(host, true);
        }
        cluster.set_store_disconnected(0, true);
        let operator = create_client(&cluster.network, ADMIN_TOKEN);
        let purge = timeout(Duration::from_secs(60), operator.purge_database(counter.id)).await;
        let is_purged = matches!(purge, Ok(Ok(_)));
        assert_eq!(is_purged, partitioned_count == 1, "partitioned_count {partitioned_count}");
        sleep(Duration::from_secs(30)).await;
        assert_eq!(counter.check_value().await.is_err(), is_purged);

        cluster.network.heal_all();
        hosts.iter().for_each(|host| cluster.store.set_disconnected(host, false));
        cluster.set_store_disconnected(0, false);
        cluster.wait_until_settled().await;
        cluster.assert_deleted(counter.id).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_former_leader_does_not_extend_the_reads_of_a_server_that_is_cut_off_with_it() {
    let cluster = start_with_standby(1).await;
    let counter = cluster.create_counter("orders", 0).await;
    cluster.set_store_disconnected(0, true);
    cluster.store.set_disconnected(CONTROLLER, true);
    cluster.network.isolate_host(STANDBY);
    sleep(Duration::from_secs(35)).await;
    assert_eq!(get_error_code(counter.check_value().await), Some(ErrorCode::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn reads_end_on_a_server_that_is_cut_off_with_its_only_configured_controller() {
    let mut cluster = Cluster::new();
    cluster.start_controller(CONTROLLER).await;
    cluster.start_server_with(0, |options| options.settings.controller_addresses.truncate(1));
    sleep(Duration::from_secs(5)).await;
    cluster.start_controller(STANDBY).await;
    let counter = cluster.create_counter("orders", 0).await;
    cluster.set_store_disconnected(0, true);
    cluster.store.set_disconnected(CONTROLLER, true);
    cluster.network.isolate_host(STANDBY);
    sleep(Duration::from_secs(35)).await;
    assert!(cluster.get_controller(STANDBY).is_active());
    let error_code = get_error_code(counter.check_value().await);
    assert_eq!(error_code, Some(ErrorCode::Unavailable), "the server still serves reads");
}

#[tokio::test(start_paused = true)]
async fn a_controller_with_another_admin_token_does_not_take_over_while_no_leader_runs() {
    let mut cluster = Cluster::start(1).await;
    cluster.terminate_controller(CONTROLLER).await;
    cluster.start_controller_with_token(STANDBY, "token-of-another-deployment").await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert!(!cluster.get_controller(STANDBY).is_active(), "the second deployment has taken over");
}

#[tokio::test(start_paused = true)]
async fn a_controller_on_a_copy_takes_over_although_the_original_servers_refuse_its_token() {
    let original = Cluster::start(1).await;
    let store = pagestore_bucket::MemoryStore::new();
    for key in original.store.list_keys("") {
        store.set_object(&key, original.store.get_object(&key).unwrap());
    }
    let mut copy = Cluster::with_parts(original.network.clone(), store);
    copy.start_controller_with_token(STANDBY, "token-of-another-deployment").await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert!(copy.get_controller(STANDBY).is_active());
}

async fn start_server_with_one_controller() -> (Cluster, Counter) {
    let mut cluster = Cluster::new();
    cluster.start_controller(CONTROLLER).await;
    cluster.start_server_with(0, |options| options.settings.controller_addresses.truncate(1));
    sleep(Duration::from_secs(5)).await;
    let counter = cluster.create_counter("orders", 0).await;
    (cluster, counter)
}

async fn check_reads_end_after_replacement(is_replacement_isolated: bool) {
    let (mut cluster, counter) = start_server_with_one_controller().await;
    cluster.set_store_disconnected(0, true);
    cluster.store.set_disconnected(CONTROLLER, true);
    if is_replacement_isolated {
        cluster.network.isolate_host(STANDBY);
    }
    cluster.start_controller(STANDBY).await;
    sleep(Duration::from_secs(35)).await;
    let error_code = get_error_code(counter.check_value().await);
    assert_eq!(error_code, Some(ErrorCode::Unavailable), "the server still serves reads");
}

#[tokio::test(start_paused = true)]
async fn reads_end_on_a_server_without_the_store_once_a_replacement_controller_starts() {
    check_reads_end_after_replacement(false).await;
}

#[tokio::test(start_paused = true)]
async fn reads_end_on_a_server_that_a_replacement_controller_has_never_reached() {
    check_reads_end_after_replacement(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_machine_was_suspended_has_no_lease() {
    let cluster = Cluster::start(1).await;
    cluster.create_counter("orders", 0).await;
    let lookup = || {
        let request = ControllerRequest::create_lookup(parse_name("orders"));
        cluster.call_controller::<DatabaseInfo>(CONTROLLER, request)
    };
    // Only the wall clock counts a suspension, during which a standby may have taken over.
    cluster.store.set_disconnected(CONTROLLER, true);
    cluster.network.shift_wall_clock(CONTROLLER, 10_000);
    assert_eq!(get_error_code(lookup().await), Some(ErrorCode::Unavailable));
    cluster.store.set_disconnected(CONTROLLER, false);
    sleep(Duration::from_secs(2)).await;
    lookup().await.unwrap();
}
