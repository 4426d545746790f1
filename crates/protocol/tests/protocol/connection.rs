//! The handshake and the client connection against a peer that the test controls frame by frame.

use std::time::Duration;

use pagestore_platform::{Environment, SimulatedNetwork, Stream};
use pagestore_protocol::*;
use pagestore_types::*;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, duplex},
    time::{Instant, sleep, timeout},
};

const TOKEN: &str = "admin-token-for-tests";
const STATUS_REQUEST: Request = Request::GetStatus { database_id: DatabaseId(1) };

struct Peer {
    stream: Box<dyn Stream>,
    input: FrameReader,
}

impl Peer {
    /// Returns the requests that arrive until the stream has been silent for 20 ms.
    async fn receive_requests(&mut self) -> Vec<(RequestId, Request)> {
        let mut requests = Vec::new();
        while let Ok(frame) =
            timeout(Duration::from_millis(20), self.input.read_frame(&mut self.stream)).await
        {
            let frame = frame.unwrap().unwrap();
            requests.push((frame.request_id, Request::decode(&frame).unwrap()));
        }
        requests
    }

    async fn send_result(&mut self, request_id: RequestId, result: Result<Response, ApiError>) {
        let mut output = FrameWriter::new();
        output.push_result(request_id, &result);
        output.flush(&mut self.stream).await.unwrap();
    }
}

async fn accept_stream(
    stream: Box<dyn Stream>,
    limits: ConnectionLimits,
) -> Result<Box<dyn Stream>, ApiError> {
    let DetectedProtocol::Binary(mut stream) = detect_protocol(stream).await? else {
        panic!("the client sent no magic bytes");
    };
    let authenticator = Authenticator::parse(TOKEN).unwrap();
    accept_handshake(&mut *stream, &authenticator, &Environment::system(), limits).await?;
    Ok(stream)
}

async fn connect_to_peer(limits: ConnectionLimits) -> (Connection, Peer) {
    let network = SimulatedNetwork::new(1);
    network.set_buffer_bytes(64 << 10);
    let mut listener =
        Environment::simulated(&network, "node").network.listen("node:1").await.unwrap();
    let accept = async {
        accept_stream(listener.accept().await.unwrap().into_stream().await.unwrap(), limits).await
    };
    let (environment, token) = (Environment::simulated(&network, "client"), TOKEN.into());
    let (connection, stream) =
        tokio::join!(Connection::connect(&environment, "node:1", &token), accept);
    (
        connection.unwrap(),
        Peer { stream: stream.unwrap(), input: FrameReader::new(MAX_REQUEST_FRAME_BYTES) },
    )
}

fn send_request(connection: &Connection, request: &Request) -> PendingResponse {
    connection.send(request, Instant::now() + Duration::from_secs(60))
}

fn create_commit(byte_count: usize) -> Request {
    let batches = vec![RecordBatch(vec![0; byte_count].into())];
    Request::Commit(CommitRequest {
        database_id: DatabaseId(1),
        epoch: WriterEpoch(1),
        is_pipelined: false,
        part_count: 0,
        commit: Commit { previous_lsn: Lsn(0), lsn: Lsn(1), page_count: 1, batches },
        accepts_receipt: false,
    })
}

fn create_read(timeout_ms: u32, deadline_ms: Option<u32>) -> Request {
    Request::ReadPages(ReadRequest {
        database_id: DatabaseId(1),
        lsn: Lsn(1),
        not_modified_since: None,
        timeout_ms,
        pages: vec![0].into(),
        deadline_ms,
        target: pagestore_types::ReadTarget::Owner,
    })
}

fn encode_frame(kind: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_le_bytes()[..], &kind.to_le_bytes(), &[0; 8], payload].concat()
}

#[tokio::test(start_paused = true)]
async fn bad_handshakes_get_a_typed_error() {
    for (bytes, expected_code) in [
        (encode_frame(1, br#"{"version": 1, "token": "wrong"}"#), ErrorCode::Unauthenticated),
        (encode_frame(1, br#"{"version": 1}"#), ErrorCode::Unauthenticated),
        (encode_frame(1, br#"{"version": 0}"#), ErrorCode::InvalidArgument),
        (encode_frame(1, b"not JSON"), ErrorCode::InvalidArgument),
        (encode_frame(1, &[b' '; 4097]), ErrorCode::TooLarge),
        (encode_frame(2, b""), ErrorCode::Unauthenticated),
        (Vec::new(), ErrorCode::Unavailable),
    ] {
        let (mut client, server) = duplex(8192);
        client.write_all(&[b"\x89PGS", &bytes[..]].concat()).await.unwrap();
        let error =
            accept_stream(Box::new(server), ConnectionLimits::default()).await.err().unwrap();
        assert_eq!(error.code, expected_code);
        let frame = FrameReader::new(4096).read_frame(&mut client).await.unwrap().unwrap();
        assert_eq!(Response::decode(frame), Ok(Err(error)));
    }
}

#[tokio::test(start_paused = true)]
async fn http_stream_keeps_its_first_bytes_and_a_silent_one_times_out() {
    let (mut client, server) = duplex(64);
    client.write_all(b"GET /health").await.unwrap();
    let Ok(DetectedProtocol::Http(mut stream)) = detect_protocol(Box::new(server)).await else {
        panic!("expected HTTP");
    };
    let mut request = [0; 11];
    stream.read_exact(&mut request).await.unwrap();
    assert_eq!(&request, b"GET /health");

    let (_client, server) = duplex(64);
    assert!(detect_protocol(Box::new(server)).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn responses_may_arrive_out_of_order() {
    let (connection, mut peer) = connect_to_peer(ConnectionLimits::default()).await;
    let responses = Vec::from_iter((0..10).map(|_| send_request(&connection, &STATUS_REQUEST)));
    drop(connection);
    for (index, (request_id, _)) in peer.receive_requests().await.into_iter().enumerate().rev() {
        peer.send_result(request_id, Ok(Response::encode_json(&index))).await;
    }
    for (index, response) in responses.into_iter().enumerate() {
        assert_eq!(response.await.unwrap().decode_json(), Ok(index));
    }
    assert_eq!(peer.input.read_frame(&mut peer.stream).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn commits_wait_for_credit_in_order_and_other_requests_pass_them() {
    let limits = ConnectionLimits { max_bytes_in_flight: 100, ..ConnectionLimits::default() };
    let (connection, mut peer) = connect_to_peer(limits).await;
    let requests = [create_commit(60), create_commit(500), create_commit(10), STATUS_REQUEST];
    let _responses = requests.each_ref().map(|request| send_request(&connection, request));

    for expected_indexes in [&[0, 3][..], &[1], &[2]] {
        let received = peer.receive_requests().await;
        let expected_requests = expected_indexes.iter().map(|&index| &requests[index]);
        assert!(received.iter().map(|(_, request)| request).eq(expected_requests));
        peer.send_result(received[0].0, Ok(Response::Pong)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn dropped_request_holds_its_credit_if_sent_and_is_withdrawn_if_not() {
    let limits = ConnectionLimits { max_requests_in_flight: 1, ..ConnectionLimits::default() };
    let (connection, mut peer) = connect_to_peer(limits).await;
    drop(send_request(&connection, &create_commit(1)));
    drop(send_request(&connection, &create_commit(2)));
    let response = send_request(&connection, &STATUS_REQUEST);

    for (expected_request, lsn) in [(create_commit(1), Lsn(1)), (STATUS_REQUEST, Lsn(2))] {
        let [(request_id, request)] = peer.receive_requests().await.try_into().unwrap();
        assert_eq!(request, expected_request);
        peer.send_result(request_id, Ok(Response::Committed { durable_lsn: lsn })).await;
    }
    assert_eq!(response.await, Ok(Response::Committed { durable_lsn: Lsn(2) }));
    assert_eq!(peer.receive_requests().await, []);
}

#[tokio::test(start_paused = true)]
async fn silent_peer_is_detected_although_writes_succeed() {
    let (connection, _peer) = connect_to_peer(ConnectionLimits::default()).await;
    sleep(Duration::from_secs(100)).await;
    let start_time = Instant::now();
    let response = send_request(&connection, &STATUS_REQUEST);
    while !connection.is_closed() {
        drop(send_request(&connection, &STATUS_REQUEST));
        sleep(Duration::from_millis(10)).await;
    }
    assert!((1500..1800).contains(&start_time.elapsed().as_millis()));
    assert!(response.await.unwrap_err().is_retryable());
}

#[tokio::test(start_paused = true)]
async fn peer_that_answers_pings_outlives_a_request_deadline() {
    let (connection, peer) = connect_to_peer(ConnectionLimits::default()).await;
    tokio::spawn(async move {
        let (environment, limits) = (Environment::system(), ConnectionLimits::default());
        serve_requests(peer.stream, Principal::NODE, &environment, limits, None, |_| {
            std::future::pending()
        })
        .await
    });
    let error = send_request(&connection, &STATUS_REQUEST).await.unwrap_err();
    assert!(error.message.contains("deadline"), "{error}");
    assert!(!connection.is_closed());
}

#[tokio::test(start_paused = true)]
async fn peer_that_reads_a_large_commit_slowly_is_alive() {
    let (connection, mut peer) = connect_to_peer(ConnectionLimits::default()).await;
    let _response = send_request(&connection, &create_commit(3 << 20));
    for _ in 0..40 {
        peer.stream.read_exact(&mut vec![0; 64 << 10]).await.unwrap();
        sleep(Duration::from_millis(200)).await;
    }
    assert!(!connection.is_closed());
}

#[tokio::test(start_paused = true)]
async fn unknown_request_id_and_connection_error_fail_requests_retryably() {
    for request_id in [RequestId(99), RequestId::CONNECTION] {
        let (connection, mut peer) = connect_to_peer(ConnectionLimits::default()).await;
        let response = send_request(&connection, &STATUS_REQUEST);
        peer.send_result(request_id, Err(ApiError::too_large("frame"))).await;
        assert!(response.await.unwrap_err().is_retryable());
        assert!(send_request(&connection, &STATUS_REQUEST).await.unwrap_err().is_retryable());
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_in_the_other_classes_delays_no_request() {
    let requests =
        [create_read(0, None), create_read(1000, None), create_commit(1), STATUS_REQUEST];
    for request in &requests {
        let limits = ConnectionLimits { max_requests_in_flight: 8, ..ConnectionLimits::default() };
        let (connection, mut peer) = connect_to_peer(limits).await;
        let backlog = requests.iter().filter(|other| *other != request).cycle().take(60);
        let _responses = Vec::from_iter(
            backlog.chain([request]).map(|request| send_request(&connection, request)),
        );
        let received = peer.receive_requests().await;
        assert_eq!((received.len(), received[6].1.get_class()), (7, request.get_class()));
    }
}

#[tokio::test(start_paused = true)]
async fn read_has_the_deadline_of_its_caller() {
    let (connection, mut peer) = connect_to_peer(ConnectionLimits::default()).await;
    let _response = send_request(&connection, &create_read(0, None));
    assert_eq!(peer.receive_requests().await[0].1, create_read(0, Some(60_000)));
}

#[tokio::test(start_paused = true)]
async fn node_before_release_0_3_0_is_refused() {
    let network = SimulatedNetwork::new(1);
    let mut listener =
        Environment::simulated(&network, "node").network.listen("node:1").await.unwrap();
    let (environment, token) = (Environment::simulated(&network, "client"), TOKEN.into());
    let process_fields = r#", "accepts_deadlines": true, "process_id": "00000000000000a1""#;
    for (release, fields) in [
        ("0.1.0", String::new()),
        ("0.2.0", process_fields.to_owned()),
        ("0.3.0", format!(r#"{process_fields}, "store_locations": [7]"#)),
    ] {
        let welcome = format!(
            r#"{{"version": 1, "max_requests_in_flight": 8, "max_bytes_in_flight": 8,
                "max_commit_bytes": 8 {fields}}}"#
        );
        let send_welcome = async {
            let mut stream = listener.accept().await.unwrap().into_stream().await.unwrap();
            let header = [welcome.len() as u32, 129, 0, 0].map(u32::to_le_bytes);
            stream.write_all(&[header.as_flattened(), welcome.as_bytes()].concat()).await.unwrap();
            stream
        };
        let (result, _stream) =
            tokio::join!(Connection::connect(&environment, "node:1", &token), send_welcome);
        assert_eq!(result.is_ok(), release == "0.3.0", "release {release}");
        if let Err(error) = result {
            assert!(!error.is_retryable() && error.message.contains("before 0.3.0"), "{error}");
        }
    }
}
