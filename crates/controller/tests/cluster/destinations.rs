//! Servers that answer the controller, but cannot serve a database.

use std::time::Duration;

use pagestore_bucket::{Interception, InterceptionHandle, RequestFilter};
use pagestore_protocol::control::{ControllerRequest, CreateOptions, DatabaseInfo};
use tokio::time::sleep;

use crate::harness::*;

/// Fails the requests of a server process for the keys that contain `key_substring`.
fn refuse_requests(cluster: &Cluster, index: usize, key_substring: &str) -> InterceptionHandle {
    let filter =
        RequestFilter::for_keys(key_substring).with_client(cluster.get_store_client(index));
    cluster.store.intercept_requests(filter, Interception::Fail)
}

#[tokio::test(start_paused = true)]
async fn a_failover_finds_the_only_server_that_can_attach() {
    for fails_probes in [true, false] {
        let mut cluster = Cluster::start(4).await;
        cluster.create_counters(3, 3).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        let key = if fails_probes { "databases/".into() } else { counter.id.to_string() };
        let _faults = [1, 2].map(|index| refuse_requests(&cluster, index, &key));
        cluster.kill_server(0).await;
        sleep(Duration::from_secs(600)).await;
        cluster.assert_served_by(&counter, 3).await;
        counter.verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_refill_that_has_failed_is_repeated_only_after_a_delay() {
    let cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    cluster.client.drain_server(get_server_id(0)).await.unwrap();
    // A fault of all databases would fail the probes, and end with the replacement of the process.
    let fault = refuse_requests(&cluster, 0, &counter.id.to_string());
    cluster.client.activate_server(get_server_id(0)).await.unwrap();
    let mut served_count = 0;
    for _ in 0..1800 {
        sleep(Duration::from_secs(1)).await;
        let ownership = cluster.get_manifest(counter.id).await.owner.ownership;
        served_count += usize::from(ownership.get_server().unwrap().id == get_server_id(1));
    }
    assert!(served_count > 1200, "{served_count}");
    drop(fault);
    sleep(Duration::from_secs(400)).await;
    cluster.assert_served_by(&counter, 0).await;
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn the_reports_about_one_database_do_not_change_where_others_are_placed() {
    for (reported_count, is_avoided) in [(1, false), (3, true)] {
        let cluster = Cluster::start(2).await;
        let counters = cluster.create_counters(reported_count, 0).await;
        cluster.create_counters(1, 1).await;
        sleep(Duration::from_secs(3)).await;
        for counter in counters.iter().cycle().take(12 * reported_count) {
            let request = ControllerRequest::GetDatabase {
                database: counter.id.into(),
                unreachable_server: Some(get_server_id(0)),
                is_catalog_only: false,
            };
            cluster.call_controller::<DatabaseInfo>(CONTROLLER, request).await.unwrap();
            sleep(Duration::from_millis(250) / reported_count as u32).await;
        }
        assert_eq!(cluster.list_database_counts().await, [0, reported_count + 1]);
        let mut counts = [0_usize, 0];
        for index in 0..8 {
            let name = parse_name(&format!("other-{index}"));
            let info = cluster.client.create_database(name, CreateOptions::default()).await;
            counts[parse_server_index(&info.unwrap().server.id)] += 1;
        }
        assert_eq!(counts[0] == 0, is_avoided, "{counts:?}");
    }
}

/// Fails a server's requests for everything but the commit logs, as if they had a bucket of their own.
fn refuse_main_bucket(cluster: &Cluster, index: usize) -> [InterceptionHandle; 2] {
    ["databases/", "probes/"].map(|prefix| refuse_requests(cluster, index, prefix))
}

#[tokio::test(start_paused = true)]
async fn an_idle_server_that_reaches_only_its_log_is_fenced_within_5_seconds() {
    let cluster = Cluster::start(3).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    sleep(Duration::from_secs(15)).await;
    let processes = cluster.list_processes().await;
    let _faults = refuse_main_bucket(&cluster, 0);
    sleep(Duration::from_secs(5)).await;
    // The fault does not affect the next process of the server.
    assert_ne!(cluster.get_server(0).await.log_id, processes[0].1);
    assert_eq!(cluster.list_processes().await[1..], processes[1..]);
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_part_of_the_store_that_most_servers_cannot_read_causes_no_failover() {
    for affected_count in [2, 3] {
        let cluster = Cluster::start(3).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        sleep(Duration::from_secs(15)).await;
        let processes = cluster.list_processes().await;
        let mut faults =
            Vec::from_iter((0..affected_count).map(|it| refuse_main_bucket(&cluster, it)));
        sleep(Duration::from_secs(30)).await;
        // The servers notice the end of the fault at different times.
        while faults.pop().is_some() {
            sleep(Duration::from_secs(4)).await;
        }
        assert_eq!(cluster.list_processes().await, processes);
        counter.verify().await;
    }
}
