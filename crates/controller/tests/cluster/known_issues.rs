//! Each test asserts the right behavior, and fails because of a known issue of the README.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_manifest::get_copy_key;
use pagestore_protocol::control::{ControllerRequest, DatabaseInfo};
use tokio::time::sleep;

use crate::harness::*;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the second deployment has taken over")]
async fn a_controller_with_another_admin_token_does_not_take_over_while_no_leader_runs() {
    let mut cluster = Cluster::start(1).await;
    cluster.terminate_controller(CONTROLLER).await;
    cluster.start_controller_with_token(STANDBY, "token-of-another-deployment").await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert!(!cluster.get_controller(STANDBY).is_active(), "the second deployment has taken over");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the other database has not returned")]
async fn the_reports_about_one_database_delay_no_refill_of_another() {
    let cluster = Cluster::start(2).await;
    let counters = cluster.create_counters(2, 0).await;
    sleep(Duration::from_secs(3)).await;
    for _ in 0..12 {
        let report = ControllerRequest::GetDatabase {
            database: counters[0].id.into(),
            unreachable_server: Some(get_server_id(0)),
            is_catalog_only: false,
        };
        cluster.call_controller::<DatabaseInfo>(CONTROLLER, report).await.unwrap();
        sleep(Duration::from_millis(250)).await;
    }
    cluster.client.drain_server(get_server_id(0)).await.unwrap();
    cluster.client.activate_server(get_server_id(0)).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    let server = cluster.client.get_database(counters[1].id).await.unwrap().server;
    assert_eq!(server.id, get_server_id(0), "the other database has not returned");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the late copy of version 0 still exists")]
async fn a_first_manifest_copy_whose_upload_lands_late_is_swept() {
    let cluster = Cluster::start(1).await;
    let filter = RequestFilter::new(RequestKind::Put, "/0.manifest").with_max_match_count(1);
    let upload = cluster.store.intercept_requests(filter, Interception::StallThenApply);
    let counter = cluster.create_counter("orders", 0).await;
    counter.database.flush().await.unwrap();
    let key = get_copy_key(counter.id, 0);
    // The owner deletes the copy that the retry has stored.
    wait_until(async || cluster.store.get_object(&key).is_none()).await;
    drop(upload);
    wait_until(async || cluster.store.get_object(&key).is_some()).await;
    sleep(Duration::from_secs(600)).await;
    assert!(cluster.store.get_object(&key).is_none(), "the late copy of version 0 still exists");
}
