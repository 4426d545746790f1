use std::time::Duration;

use pagestore_protocol::{
    Request, Response,
    control::{ReservationReply, ReservationRequest, ServerRequest},
};
use pagestore_server::ServerSettings;
use pagestore_types::{DatabaseId, ErrorCode, Lsn};

use crate::support::*;

/// Throttles a database from 128 KiB of unflushed commits.
fn configure_small_layers(settings: &mut ServerSettings) {
    settings.storage.compaction.target_layer_bytes = 16 << 10;
    settings.storage.max_concurrent_compactions = 0;
}

/// Takes a database at LSN 1 above its limit of unflushed bytes, with the commit at LSN 2.
async fn exceed_unflushed_limit(client: &mut TestClient, id: DatabaseId) {
    assert_eq!(client.call(create_commit(id, 2, 30)).await, create_acknowledgement(2));
}

#[tokio::test]
async fn requests_wait_in_order_for_an_attach() {
    let node = TestServer::start(|_| {}).await;
    let id = node.create_manifest().await;
    let failpoint = node.pause_at("attach.before_manifest", id);
    let mut client = node.connect().await;
    let open_id = client.send(create_open_writer(id)).await;
    // Every tenth commit is large enough to be admitted on another task.
    let get_page_count = |lsn| if lsn % 10 == 0 { 100 } else { 1 };
    let commits = (1..=50).map(|lsn| create_commit(id, lsn, get_page_count(lsn)));
    let commit_ids = client.send_all(commits).await;
    let read_id = client.send(create_read(id, 50, [99])).await;
    failpoint.wait_until_reached().await;
    client.call(Request::Ping).await.unwrap();
    assert!(!client.has_received(open_id));
    failpoint.release();
    assert!(matches!(client.receive(open_id).await, Ok(Response::WriterOpened(_))));
    for request_id in commit_ids {
        client.receive(request_id).await.unwrap();
    }
    assert_pages(client.receive(read_id).await, 50, [99]);
}

#[tokio::test]
async fn backpressure_pauses_only_the_commits_of_that_database() {
    let node = TestServer::start(|settings| {
        configure_small_layers(settings);
        settings.backpressure_timeout = Duration::from_secs(600);
    })
    .await;
    let (id, other_id) = (node.create_database(1).await, node.create_database(1).await);
    let mut client = node.connect().await;
    let failpoint = node.pause_at("flush.before_upload", id);
    exceed_unflushed_limit(&mut client, id).await;
    let paused_ids = client.send_all((3..10).map(|lsn| create_pipelined_commit(id, lsn, 1))).await;
    assert_pages(client.call(create_read(id, 2, [29])).await, 2, [29]);
    assert_eq!(client.call(create_commit(other_id, 2, 1)).await, create_acknowledgement(2));
    assert_eq!(client.get_durable_lsn(id).await, 2);
    failpoint.release();
    for request_id in paused_ids {
        client.receive(request_id).await.unwrap();
    }
    assert_eq!(client.get_durable_lsn(id).await, 9);
}

#[tokio::test]
async fn commits_behind_a_retryable_refusal_are_retryable() {
    let node = TestServer::start(|settings| {
        configure_small_layers(settings);
        settings.backpressure_timeout = Duration::from_millis(10);
    })
    .await;
    let id = node.create_database(1).await;
    let mut client = node.connect().await;
    let failpoint = node.pause_at("flush.before_upload", id);
    exceed_unflushed_limit(&mut client, id).await;
    assert_error(client.call(create_commit(id, 3, 1)).await, ErrorCode::Throttled, "behind");
    assert!(client.call(create_pipelined_commit(id, 4, 1)).await.unwrap_err().is_retryable());
    failpoint.release();
    client.call(create_control(id, ServerRequest::Flush)).await.unwrap();
    assert!(client.call(create_pipelined_commit(id, 5, 1)).await.unwrap_err().is_retryable());
    assert_error(client.call(create_commit(id, 5, 1)).await, ErrorCode::LsnConflict, "");
    assert_eq!(client.call(create_commit(id, 3, 1)).await, create_acknowledgement(3));
}

#[tokio::test]
async fn commit_larger_than_the_credit_window_travels_in_parts() {
    let node = TestServer::start(|_| {}).await;
    let id = node.create_database(5000).await;
    assert_pages(
        node.connect().await.call(create_read(id, 1, [0, 2500, 4999])).await,
        1,
        [0, 2500, 4999],
    );
}

#[tokio::test]
async fn refused_and_abandoned_parts_return_their_memory() {
    let node = TestServer::start(|settings| settings.storage.max_commit_bytes = 2 << 20).await;
    let id = node.create_database(1).await;
    let mut client = node.connect().await;
    assert_error(client.call(create_commit(id, 2, 600)).await, ErrorCode::TooLarge, "2097152");

    let mut abandoning_client = node.connect().await;
    let request_id = abandoning_client.allocate_request_id();
    for batch in create_commit_request(id, 2, 200).commit.batches {
        let part = Request::CommitPart { database_id: id, batch };
        abandoning_client.send_with_id(request_id, &part).await;
    }
    abandoning_client.call(Request::Ping).await.unwrap();
    assert_error(client.call(create_commit(id, 2, 200)).await, ErrorCode::Throttled, "memory");
    drop(abandoning_client);
    while node.get_metric("connections").await > 1 {}
    assert_eq!(client.call(create_commit(id, 2, 200)).await, create_acknowledgement(2));
}

#[tokio::test(start_paused = true)]
async fn a_reservation_lasts_for_its_duration_of_at_most_60_seconds() {
    let node = TestServer::start_simulated(|_| {}).await;
    let id = node.create_database(1).await;
    let reserve_commit = async |holder_id, duration_ms| {
        let request =
            ReservationRequest { holder_id, previous_lsn: Lsn(1), duration_ms, transaction: None };
        let request = create_control(id, ServerRequest::ReserveCommit(request));
        let response = node.connect().await.call(request).await.map_err(|error| error.code)?;
        Ok(response.decode_json::<ReservationReply>().unwrap().outcome.is_granted)
    };
    assert_eq!(reserve_commit(1, 60_001).await, Err(ErrorCode::InvalidArgument));
    assert_eq!(reserve_commit(1, 60_000).await, Ok(true));
    for (delay_s, expected) in [(59, false), (2, true)] {
        tokio::time::sleep(Duration::from_secs(delay_s)).await;
        assert_eq!(reserve_commit(2, 1000).await, Ok(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn sender_is_slowed_down_gradually_before_it_is_stopped() {
    let node = TestServer::start_simulated(|settings| {
        settings.storage.compaction.target_layer_bytes = 128 << 10;
    })
    .await;
    let (id, other_id) = (node.create_database(1).await, node.create_database(1).await);
    let (mut client, mut latencies) = (node.connect().await, Vec::new());
    let failpoint = node.pause_at("flush.before_upload", id);
    let mut measure_commit = async |id, lsn| {
        let start_time = tokio::time::Instant::now();
        client.call(create_commit(id, lsn, 1)).await.map(|_| start_time.elapsed())
    };
    while let Ok(latency) = measure_commit(id, latencies.len() as u64 + 2).await {
        latencies.push(latency);
    }
    let normal_latency = latencies[..50].iter().max().unwrap();
    let paced_latencies = Vec::from_iter(latencies.iter().filter(|it| *it > normal_latency));
    assert!(paced_latencies.len() >= 10, "{latencies:?}");
    assert!(
        *paced_latencies[paced_latencies.len() - 1] > 10 * *paced_latencies[0],
        "{latencies:?}"
    );
    assert!(measure_commit(other_id, 2).await.unwrap() <= *normal_latency);

    failpoint.release();
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert!(measure_commit(id, latencies.len() as u64 + 2).await.unwrap() <= *normal_latency);
}
