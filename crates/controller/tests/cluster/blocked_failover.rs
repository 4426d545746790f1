//! Failovers and drains that have to wait, and those that must not wait for them.

use std::time::Duration;

use futures::future::join_all;
use pagestore_bucket::{Interception, RequestFilter};
use pagestore_manifest::get_manifest_key;
use pagestore_protocol::control::{ControllerRequest, CreateOptions, DatabaseInfo, ServerState};
use pagestore_types::{DatabaseId, ErrorCode};
use tokio::time::{Instant, sleep, timeout};

use crate::{branches::create_branch, harness::*};

async fn create_idle_databases(cluster: &Cluster, count: usize, index: usize) -> Vec<DatabaseId> {
    let create_database = async |number| {
        let options = CreateOptions { server: Some(get_server_id(index)), ..Default::default() };
        let name = parse_name(&format!("idle-{index}-{number}"));
        cluster.client.create_database(name, options).await.unwrap().id
    };
    join_all((0..count).map(create_database)).await
}

async fn get_header_key(cluster: &Cluster, index: usize) -> String {
    format!("logs/{}/header", cluster.get_server(index).await.log_id)
}

#[tokio::test(start_paused = true)]
async fn a_log_that_cannot_be_sealed_blocks_only_its_own_databases() {
    let mut cluster = Cluster::start(4).await;
    // More than the limit of idle recoveries.
    let ids = create_idle_databases(&cluster, 1400, 0).await;
    join_all(ids.iter().map(async |&id| {
        cluster.client.open_database(id).await.unwrap().get_status().await.unwrap()
    }))
    .await;
    let mut counter = cluster.create_counter("orders", 1).await;
    let header_key = get_header_key(&cluster, 0).await;
    sleep(Duration::from_secs(3)).await;
    cluster.kill_server(0).await;
    let fault =
        cluster.store.intercept_requests(RequestFilter::for_keys(&header_key), Interception::Fail);
    sleep(Duration::from_secs(30)).await;
    let lookup = ControllerRequest::create_lookup(ids[0]);
    let error = cluster.call_controller::<DatabaseInfo>(CONTROLLER, lookup).await.unwrap_err();

    cluster.kill_server(1).await;
    sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.get_server(1).await.database_count, 0);
    assert!(error.message.contains(&header_key), "{error}");
    counter.verify().await;
    drop(fault);
    wait_until(async || cluster.list_database_counts().await[0] == 0).await;
}

#[tokio::test(start_paused = true)]
async fn the_new_server_reports_the_damage_that_prevents_a_seal() {
    let mut cluster = Cluster::start(2).await;
    let counter = cluster.create_counter("orders", 0).await;
    let header_key = get_header_key(&cluster, 0).await;
    cluster.kill_server(0).await;
    cluster.store.set_object(&header_key, "damaged");
    let error = counter.check_value().await.unwrap_err();
    assert_eq!(error.code, ErrorCode::DataCorrupt, "{error}");
    assert!(error.message.contains(&header_key), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_caller_with_a_short_timeout_learns_of_the_damage_but_not_after_its_repair() {
    let mut cluster = Cluster::start(2).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let header_key = get_header_key(&cluster, 0).await;
    cluster.kill_server(0).await;
    let header = cluster.store.get_object(&header_key).unwrap();
    cluster.store.set_object(&header_key, "damaged");
    let mut error_codes = Vec::new();
    for _ in 0..20 {
        let result = timeout(Duration::from_millis(900), cluster.client.purge_database(id)).await;
        error_codes.extend(result.ok().and_then(get_error_code));
    }
    assert!(error_codes.contains(&ErrorCode::DataCorrupt), "{error_codes:?}");
    cluster.store.set_object(&header_key, header);
    cluster.client.purge_database(id).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_branch_has_its_idle_parent_recovered_after_a_failure_of_most_servers() {
    let mut cluster = Cluster::start(3).await;
    let parent_id = create_idle_databases(&cluster, 600, 0).await[0];
    create_idle_databases(&cluster, 600, 1).await;
    cluster.kill_server(0).await;
    cluster.kill_server(1).await;
    assert_ne!(cluster.get_server(0).await.state, ServerState::Down);
    create_branch(&cluster, parent_id, "copy", None).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_knows_that_the_silent_servers_are_one_zone() {
    let mut cluster = Cluster::new();
    cluster.start_controller(CONTROLLER).await;
    for (index, zone) in ["a", "a", "b"].into_iter().enumerate() {
        cluster.start_server_with(index, |it| it.settings.zone = Some(zone.parse().unwrap()));
    }
    sleep(Duration::from_secs(5)).await;
    cluster.start_controller(STANDBY).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let start_time = Instant::now();
    cluster.crash_controller(CONTROLLER);
    cluster.kill_server(0).await;
    cluster.kill_server(1).await;
    counter.verify().await;
    assert!(start_time.elapsed() < Duration::from_secs(8), "{:?}", start_time.elapsed());
    assert_eq!(cluster.get_server(0).await.zone, Some("a".parse().unwrap()));
}

#[tokio::test(start_paused = true)]
async fn damaged_databases_do_not_stop_the_drain_of_the_others() {
    let cluster = Cluster::start(2).await;
    let ids = create_idle_databases(&cluster, 180, 0).await;
    ids[..80].iter().for_each(|&id| cluster.store.set_object(&get_manifest_key(id), "damaged"));
    let drain = cluster.client.drain_server(get_server_id(0));
    let result = timeout(Duration::from_secs(30), drain).await.expect("the drain reports nothing");
    assert_eq!(get_error_code(result), Some(ErrorCode::DataCorrupt));
    assert_eq!(cluster.list_database_counts().await, [80, 100]);
}

#[tokio::test(start_paused = true)]
async fn a_drain_names_a_damaged_manifest_and_succeeds_directly_after_its_repair() {
    let cluster = Cluster::start(2).await;
    let key = get_manifest_key(create_idle_databases(&cluster, 3, 0).await[1]);
    let content = cluster.store.get_object(&key).unwrap();
    cluster.store.set_object(&key, "damaged");
    for _ in 0..2 {
        let drain = timeout(Duration::from_secs(10), cluster.client.drain_server(get_server_id(0)));
        let error = drain.await.expect("the drain reports nothing").unwrap_err();
        assert!(error.code == ErrorCode::DataCorrupt && error.message.contains(&key), "{error}");
        assert_eq!(cluster.list_database_counts().await, [1, 2]);
        sleep(Duration::from_secs(5)).await;
    }
    cluster.store.set_object(&key, content);
    cluster.client.drain_server(get_server_id(0)).await.unwrap();
    assert_eq!(cluster.list_database_counts().await, [0, 3]);
}
