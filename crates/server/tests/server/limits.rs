use std::time::Duration;

use pagestore_platform::Stream;
use pagestore_protocol::{ConnectionLimits, Request, RequestId, control::ServerRequest};
use pagestore_server::ServerSettings;
use pagestore_types::{
    ErrorCode::{self, Throttled, Unavailable},
    Lsn,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};

use crate::support::*;

#[tokio::test]
async fn excess_connections_are_told_the_limit() {
    let node = TestServer::start(|settings| settings.max_connections = 1).await;
    let client = node.connect().await;
    let error = node.connect_with_token(ADMIN_TOKEN).await.err().unwrap();
    assert_error(Err(error), Throttled, "max_connections 1");
    assert!(node.get_http("/other").await.starts_with("HTTP/1.1 429"));
    assert!(node.get_http("/health").await.starts_with("HTTP/1.1 200"));
    drop(client);
    while let Err(error) = node.connect_with_token(ADMIN_TOKEN).await {
        assert_eq!(error.code, ErrorCode::Throttled);
    }
}

#[tokio::test]
async fn requests_beyond_the_credit_window_are_throttled() {
    let node = TestServer::start(|_| {}).await;
    let id = node.create_database(1).await;
    let mut client = node.connect().await;
    let limit = ConnectionLimits::default().max_requests_in_flight;
    client.send_all((0..limit).map(|_| create_read(id, 2, [0]))).await;
    assert_error(client.call(create_read(id, 1, [0])).await, Throttled, "max_requests_in_flight");
    client.call(Request::Ping).await.unwrap();

    let mut client = node.connect().await;
    let _failpoint = node.pause_at("ingest.before_apply", id);
    client.send(create_commit(id, 2, 4000)).await;
    assert_error(client.call(create_commit(id, 3, 200)).await, Throttled, "max_bytes_in_flight");
}

#[tokio::test(start_paused = true)]
async fn silent_idle_and_stalled_connections_are_closed() {
    let node = TestServer::start_simulated(|_| {}).await;
    let id = node.create_database(1).await;
    assert_eq!(node.open_stream().await.read(&mut [0]).await.unwrap(), 0);

    let mut client = node.connect().await;
    assert_error(client.receive(RequestId::CONNECTION).await, Unavailable, "idle for 600s");

    let mut client = node.connect().await;
    client.send_bytes(&encode_header(100, 3, RequestId(1))).await;
    assert_error(client.receive(RequestId::CONNECTION).await, Unavailable, "did not complete");

    let mut client = node.connect().await;
    client.send_all((0..10).map(|_| create_read(id, 1, [0; 128]))).await;
    sleep(Duration::from_secs(30)).await;
    assert_eq!(node.get_metric("connections").await, 1);
    sleep(Duration::from_secs(40)).await;
    assert_eq!(node.get_metric("connections").await, 0);
    assert_eq!(node.get_metric("connection_buffer_bytes").await, 0);
}

#[tokio::test(start_paused = true)]
async fn waiting_request_keeps_a_connection_open() {
    let node = TestServer::start_simulated(|it| it.idle_timeout = Duration::from_secs(1)).await;
    let id = node.create_database(1).await;
    let outcome = node.connect().await.call(create_read(id, 2, [0])).await;
    assert_error(outcome, ErrorCode::LsnNotDurable, "lsn 2");
}

#[tokio::test(start_paused = true)]
async fn exhausted_buffer_memory_refuses_large_reads_until_the_stalled_client_is_closed() {
    let node = TestServer::start_simulated(|settings| settings.buffer_memory_bytes = 1).await;
    let id = node.create_database(1).await;
    let (mut stalled_client, mut client) = (node.connect().await, node.connect().await);
    stalled_client.send_all((0..10).map(|_| create_read(id, 1, [0; 128]))).await;
    sleep(Duration::from_secs(1)).await;
    assert_error(
        client.call(create_read(id, 1, [0; 128])).await,
        Throttled,
        "connection_buffer_bytes",
    );
    assert_pages(client.call(create_read(id, 1, [0])).await, 1, [0]);
    sleep(Duration::from_secs(10)).await;
    assert_pages(client.call(create_read(id, 1, [0; 128])).await, 1, [0; 128]);
}

#[tokio::test(start_paused = true)]
async fn large_frames_wait_for_buffer_memory_for_a_bounded_time() {
    let node = TestServer::start_simulated(|settings| settings.buffer_memory_bytes = 1).await;
    let id = node.create_database(1).await;
    let (mut stalled_client, mut client) = (node.connect().await, node.connect().await);
    stalled_client.send_bytes(&encode_header(1 << 20, 6, RequestId(1))).await;
    sleep(Duration::from_millis(100)).await;
    for page_count in [20, 200] {
        let outcome = client.call(create_commit(id, 2, page_count)).await;
        assert_error(outcome, Throttled, "connection_buffer_bytes");
    }
    assert_eq!(client.call(create_commit(id, 2, 1)).await, create_acknowledgement(2));

    let mut client = node.connect().await;
    let (outcome, ()) = tokio::join!(biased; client.call(create_commit(id, 3, 200)), async {
        sleep(Duration::from_millis(300)).await;
        drop(stalled_client);
    });
    assert_eq!(outcome, create_acknowledgement(3));
}

#[tokio::test(start_paused = true)]
async fn pings_do_not_keep_an_unfinished_commit_open_but_its_parts_do() {
    let node = TestServer::start_simulated(|_| {}).await;
    let database_id = node.create_database(1).await;
    let mut client = node.connect().await;
    let request_id = client.allocate_request_id();
    for _ in 0..4 {
        let batch = create_commit_request(database_id, 2, 1).commit.batches.remove(0);
        client.send_with_id(request_id, &Request::CommitPart { database_id, batch }).await;
        sleep(Duration::from_secs(40)).await;
        client.call(Request::Ping).await.unwrap();
    }
    sleep(Duration::from_secs(30)).await;
    assert_eq!(node.get_metric("connections").await, 0);
}

async fn is_open(stream: &mut Box<dyn Stream>) -> bool {
    timeout(Duration::from_millis(1), stream.read(&mut [0])).await.is_err()
}

async fn open_incomplete_http_requests(node: &TestServer, count: usize) -> Vec<Box<dyn Stream>> {
    let mut streams = Vec::new();
    for _ in 0..count {
        let mut stream = node.open_stream().await;
        stream.write_all(b"GET /health HTTP/1.1\r\n").await.unwrap();
        streams.push(stream);
    }
    sleep(Duration::from_millis(100)).await;
    streams
}

#[tokio::test(start_paused = true)]
async fn connections_without_a_token_yield_their_slots() {
    let node = TestServer::start_simulated(|settings| settings.max_connections = 16).await;
    let mut first_client = node.connect().await;
    let mut streams = open_incomplete_http_requests(&node, 8).await;
    for _ in 0..8 {
        streams.push(node.open_stream().await);
    }
    let mut clients = Vec::new();
    for _ in 0..15 {
        clients.push(node.connect().await);
    }
    for client in clients.iter_mut().chain([&mut first_client]) {
        client.call(Request::Ping).await.unwrap();
    }
    let error = node.connect_with_token(ADMIN_TOKEN).await.err().unwrap();
    assert_error(Err(error), Throttled, "max_connections 16");
}

#[tokio::test(start_paused = true)]
async fn only_the_latest_incomplete_http_requests_keep_their_buffers() {
    let node = TestServer::start_simulated(|settings| settings.max_connections = 4096).await;
    let mut open_count = 0;
    for stream in &mut open_incomplete_http_requests(&node, 200).await {
        open_count += usize::from(is_open(stream).await);
    }
    assert_eq!(open_count, 64);
    assert!(node.get_http("/health").await.starts_with("HTTP/1.1 200"));
}

#[tokio::test(start_paused = true)]
async fn unread_query_results_stay_within_the_buffer_memory() {
    const BUFFER_BYTES: usize = 1 << 20;
    let node = TestServer::start_simulated(|it| it.buffer_memory_bytes = BUFFER_BYTES).await;
    let id = node.create_database(1).await;
    let query = ServerRequest::ReadChanges {
        after_lsn: Lsn(1),
        after_epoch: None,
        timeout_ms: 10_000,
        may_lag: true,
    };
    let query = create_control(id, query);
    let mut stalled_client = node.connect().await;
    stalled_client.send_batch(vec![query.clone(); 600]).await;
    sleep(Duration::from_millis(100)).await;
    // Each result has the records of this commit.
    let mut client = node.connect().await;
    assert_eq!(client.call(create_commit(id, 2, 1)).await, create_acknowledgement(2));
    sleep(Duration::from_millis(100)).await;
    let used_bytes = node.get_metric("connection_buffer_bytes").await as usize;
    assert!((1..=BUFFER_BYTES).contains(&used_bytes), "{used_bytes} bytes");
    client.call(query).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn incomplete_frames_of_many_connections_stay_within_the_memory() {
    // The allowances and the buffers have 4 MiB each.
    let configure = |it: &mut ServerSettings| *it = ServerSettings::new(it.id.clone(), 64 << 20, 0);
    let node = TestServer::start_simulated(configure).await;
    let (id, other_id) = (node.create_database(1).await, node.create_database(1).await);
    let mut clients = Vec::new();
    for _ in 0..300 {
        let mut client = node.connect().await;
        client.get_durable_lsn(id).await;
        clients.push(client);
    }
    for client in &mut clients {
        client.send_bytes(&encode_header(60_000, 3, RequestId(9))).await;
    }
    sleep(Duration::from_secs(1)).await;
    let mut admitted_count = 0;
    for client in &mut clients {
        match timeout(Duration::from_millis(1), client.receive(RequestId(9))).await {
            Ok(refusal) => assert_error(refusal, Throttled, "connection_buffer_bytes"),
            Err(_) => admitted_count += 1,
        }
    }
    assert!(admitted_count * 60_000 <= 8 << 20, "{admitted_count} frames have a buffer");

    let mut client = node.connect().await;
    assert_pages(client.call(create_read(other_id, 1, [0])).await, 1, [0]);
    assert_eq!(client.call(create_commit(other_id, 2, 4)).await, create_acknowledgement(2));
}
