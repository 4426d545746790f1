use std::time::Duration;

use pagestore_protocol::{ReadRequest, Request};
use pagestore_types::{DatabaseId, ErrorCode, Lsn};

use crate::support::*;

/// Pipelines 40 reads of 1 to 118 pages, and returns how many were answered from memory.
async fn verify_pipelined_reads(node: &TestServer, id: DatabaseId) -> u64 {
    let mut client = node.connect().await;
    let cases: Vec<_> = (0..40).map(|i| (1 + i % 2, (i..=i * 4).rev())).collect();
    let reads = cases.iter().map(|(lsn, pages)| create_read(id, *lsn, pages.clone()));
    for (request_id, (lsn, pages)) in client.send_all(reads).await.into_iter().zip(cases) {
        assert_pages(client.receive(request_id).await, lsn, pages);
    }
    let cached_count = node.get_metric("request_duration_seconds_count{kind=\"cached_read\"}");
    let uncached_count = node.get_metric("request_duration_seconds_count{kind=\"uncached_read\"}");
    let (cached_count, uncached_count) = tokio::join!(cached_count, uncached_count);
    assert_eq!(cached_count + uncached_count, 40);
    cached_count
}

#[tokio::test]
async fn pipelined_reads_are_exact_from_memory_and_from_object_storage() {
    let node = TestServer::start(|_| {}).await;
    let id = node.create_database(256).await;
    node.connect().await.call(create_commit(id, 2, 256)).await.unwrap();
    assert_eq!(verify_pipelined_reads(&node, id).await, 40);
    assert!(verify_pipelined_reads(&node.restart().await, id).await < 40);
}

#[tokio::test]
async fn busy_polling_does_not_starve_connections() {
    let node = TestServer::start(|settings| settings.busy_poll = Duration::from_secs(600)).await;
    let id = node.create_database(256).await;
    node.connect().await.call(create_commit(id, 2, 256)).await.unwrap();
    assert_eq!(verify_pipelined_reads(&node, id).await, 40);
}

#[tokio::test]
async fn reads_wait_for_a_commit_behind_them_on_the_same_connection() {
    let node = TestServer::start(|_| {}).await;
    let id = node.create_database(128).await;
    let mut client = node.connect().await;
    let waiting_ids = client.send_all((0..20).map(|_| create_read(id, 2, 0..128))).await;
    assert_pages(client.call(create_read(id, 1, [5])).await, 1, [5]);
    assert!(!client.has_received(waiting_ids[0]));
    client.call(create_commit(id, 2, 128)).await.unwrap();
    for request_id in waiting_ids {
        assert_pages(client.receive(request_id).await, 2, 0..128);
    }
}

#[tokio::test]
async fn hint_lowers_the_lsn_and_a_timeout_refuses_the_read() {
    let node = TestServer::start(|_| {}).await;
    let id = node.create_database(1).await;
    let mut client = node.connect().await;
    let read = ReadRequest { timeout_ms: 0, ..create_read_request(id, 9, [0]) };
    let hinted_read = ReadRequest { not_modified_since: Some(Lsn(1)), ..read.clone() };
    assert_pages(client.call(Request::ReadPages(hinted_read)).await, 1, [0]);
    assert_error(client.call(Request::ReadPages(read)).await, ErrorCode::LsnNotDurable, "lsn 9");
}

#[tokio::test]
async fn stuck_fetch_delays_no_cached_read_and_no_ping() {
    let node = TestServer::start(|_| {}).await;
    let (stuck_id, other_id) = (node.create_database(128).await, node.create_database(1).await);
    let mut client = node.connect().await;
    let failpoint = node.pause_at("read.after_map_load", stuck_id);
    // Reads that waited for their LSN take the fetch path. These exceed its byte limit.
    let stuck_ids = client.send_all((0..10).map(|_| create_read(stuck_id, 2, 0..128))).await;
    client.call(create_commit(stuck_id, 2, 128)).await.unwrap();
    failpoint.wait_until_reached().await;
    assert_pages(client.call(create_read(other_id, 1, [0])).await, 1, [0]);
    client.call(Request::Ping).await.unwrap();
    assert!(failpoint.get_hit_count() <= 4 * 128);
    failpoint.release();
    for request_id in stuck_ids {
        assert_pages(client.receive(request_id).await, 2, 0..128);
    }
}

#[tokio::test]
async fn requests_in_flight_survive_the_migration_of_their_connection() {
    let node = TestServer::start(|settings| settings.balance_threshold = Some(1e-9)).await;
    let id = node.create_manifest().await;
    // Connections alternate between the two reactors, so the first and third share one.
    let mut clients = [node.connect().await, node.connect().await, node.connect().await];
    clients[0].call(create_open_writer(id)).await.unwrap();
    clients[0].call(create_commit(id, 1, 128)).await.unwrap();
    let mut waiting_ids = Vec::new();
    for client in &mut clients {
        waiting_ids.push(client.send(create_read(id, 2, [7])).await);
    }
    while node.get_metric("connection_migrations_total").await == 0 {
        for client in clients.iter_mut().step_by(2) {
            for request_id in client.send_all((0..200).map(|_| create_read(id, 1, [3]))).await {
                assert_pages(client.receive(request_id).await, 1, [3]);
            }
        }
    }
    clients[1].call(create_commit(id, 2, 128)).await.unwrap();
    for (client, request_id) in clients.iter_mut().zip(waiting_ids) {
        assert_pages(client.receive(request_id).await, 2, [7]);
    }
}
