//! A node outwaits an outage at its start, but not a store that keeps failing only some requests.

use std::{sync::Arc, time::Duration};

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_platform::MemoryDisk;
use pagestore_server::ServerSettings;
use tokio::time::{sleep, timeout};

use crate::harness::*;

const MAX_START_DURATION: Duration = Duration::from_secs(100);

/// Returns the error, or `None` once the node serves.
async fn start_node(cluster: &mut Cluster, host: &'static str) -> Option<String> {
    let node = cluster.create_node(host);
    match host {
        CONTROLLER => {
            cluster.start_controller(host).await;
            let activation = cluster.get_controller(host).wait_until_active();
            timeout(MAX_START_DURATION, activation).await.err()?;
            Some(cluster.wait_for_controller_failure(host).await.to_string())
        }
        "log-0" => {
            let start = node.start_log_server(create_log_server_settings(host), Arc::default());
            start.await.err().map(|error| error.to_string())
        }
        _ => {
            let settings = ServerSettings::new(get_server_id(0), 256 << 20, 1 << 30);
            let start = node.start_server(settings, "server-0:1", MemoryDisk::default());
            start.await.err().map(|error| error.to_string())
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_start_ends_if_only_one_of_its_steps_keeps_failing() {
    for interception in [Interception::Fail, Interception::Stall] {
        for (host, kind, key) in [
            ("server-0", RequestKind::Put, "logs/"),
            ("server-0", RequestKind::Put, "processes/"),
            ("server-0", RequestKind::Get, "witness-record"),
            ("log-0", RequestKind::Get, "log-servers/"),
            (CONTROLLER, RequestKind::Put, "processes/"),
        ] {
            let mut cluster = Cluster::new();
            initialize_empty_store(&cluster.store, &cluster.create_node("init").environment).await;
            let _fault =
                cluster.store.intercept_requests(RequestFilter::new(kind, key), interception);
            let result = timeout(3 * MAX_START_DURATION, start_node(&mut cluster, host)).await;
            let error = result.unwrap_or_else(|_| panic!("{host} neither serves nor exits: {key}"));
            assert!(error.as_ref().is_some_and(|it| it.contains(key)), "{host}, {key}: {error:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_start_outwaits_an_outage_that_begins_in_a_late_step() {
    let mut cluster = Cluster::new();
    initialize_empty_store(&cluster.store, &cluster.create_node("init").environment).await;
    let store = cluster.store.clone();
    let stall = store
        .intercept_requests(RequestFilter::new(RequestKind::Put, "logs/"), Interception::Stall);
    let run_outage = async {
        stall.wait_until_reached().await;
        store.set_outage(true);
        sleep(10 * MAX_START_DURATION).await;
        stall.release();
        store.set_outage(false);
    };
    assert_eq!(futures::join!(start_node(&mut cluster, "server-0"), run_outage).0, None);
}
