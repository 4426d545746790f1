//! Version holds whose requests wait for an attach.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter};
use pagestore_protocol::control::ServerRequest;
use pagestore_types::{DatabaseId, ErrorCode, Lsn};
use tokio::time::sleep;

use crate::support::*;

const RETENTION: Duration = Duration::from_secs(20);

/// Returns a database that is released to `node`, and whose versions 1 and 2 expire after `RETENTION`.
async fn create_released_database(node: &TestServer) -> DatabaseId {
    let (id, mut client) = (node.create_database(1).await, node.connect().await);
    let retention = ServerRequest::SetRetention { retention_s: Some(RETENTION.as_secs()) };
    client.call(create_control(id, retention)).await.unwrap();
    for lsn in 2..=3 {
        client.call(create_control(id, ServerRequest::Flush)).await.unwrap();
        client.call(create_commit(id, lsn, 1)).await.unwrap();
    }
    node.server.get_engine().release(id, Some(node.server.get_address().clone())).await.unwrap();
    id
}

#[tokio::test(start_paused = true)]
async fn a_hold_that_has_timed_out_before_the_attach_protects_its_version_after_an_outage() {
    for interception in [Interception::Stall, Interception::Fail] {
        let node = TestServer::start_simulated(|_| {}).await;
        let (id, mut client) = (create_released_database(&node).await, node.connect().await);
        let filter = RequestFilter::for_keys(id.to_string());
        let outage = node.store.intercept_requests(filter, interception);
        let hold = ServerRequest::HoldVersion { hold_id: 1, lsn: Lsn(2), duration_s: 600 };
        assert!(client.call(create_control(id, hold)).await.unwrap_err().is_retryable());
        sleep(3 * RETENTION).await;
        outage.release();

        for _ in 0..2 {
            assert_pages(client.call(create_read(id, 2, [0])).await, 2, [0]);
            sleep(RETENTION).await;
        }
        assert_error(client.call(create_read(id, 1, [0])).await, ErrorCode::LsnExpired, "lsn 1");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hold_before_the_attach_protects_its_version_behind_any_others() {
    let node = TestServer::start_simulated(|_| {}).await;
    let (id, mut client) = (create_released_database(&node).await, node.connect().await);
    let engine = node.server.get_engine();
    client.call(create_control(id, ServerRequest::ExpireVersions { lsn: Lsn(1) })).await.unwrap();
    engine.release(id, Some(node.server.get_address().clone())).await.unwrap();
    for (hold_id, lsn) in (0..).zip([3; 200].into_iter().chain([0, 2])) {
        engine.announce_hold(id, hold_id, Lsn(lsn), 5 * RETENTION, None).unwrap();
    }
    sleep(3 * RETENTION).await;
    assert_pages(client.call(create_read(id, 2, [0])).await, 2, [0]);
}

#[tokio::test(start_paused = true)]
async fn a_hold_that_was_refused_for_another_owner_retains_nothing() {
    let node = TestServer::start_simulated(|_| {}).await;
    let (id, mut client) = (create_released_database(&node).await, node.connect().await);
    node.server.get_engine().release(id, None).await.unwrap();
    let hold = ServerRequest::HoldVersion { hold_id: 1, lsn: Lsn(2), duration_s: 600 };
    let refusal = client.call(create_control(id, hold)).await;
    assert_error(refusal, ErrorCode::Unavailable, "is not on this server");
    sleep(2 * RETENTION).await;
    client.call(create_control(id, ServerRequest::Attach)).await.unwrap();
    assert_error(client.call(create_read(id, 2, [0])).await, ErrorCode::LsnExpired, "lsn 2");
}
