//! The read loop under random clients: partial frames, slow readers, closes, and a shutdown during disk reads.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use pagestore_bucket::MemoryStore;
use pagestore_platform::{DiskOperationKind, Environment, FailpointAction, SimulatedNetwork};
use pagestore_protocol::{
    FrameReader, FrameWriter, MAX_RESPONSE_FRAME_BYTES, Request, RequestId, Response,
    control::ServerRequest,
};
use pagestore_types::DatabaseId;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, split},
    time::{sleep, timeout},
};

use crate::{
    reads::{FLUSHED_LSN, create_flushed_database, create_unique_page, shrink_cache},
    support::*,
};

const SEED_COUNT: u64 = 12;
const CLIENT_COUNT: usize = 8;

/// How a client ends its connection.
#[derive(Clone, Copy, PartialEq)]
enum Ending {
    AfterAllResponses,
    /// It closes its sending side first.
    HalfClose,
    /// It drops the stream at a random time, which can be inside a frame in both directions.
    Drop,
}

fn generate_below(environment: &Environment, limit: u64) -> u64 {
    environment.generate_u64() % limit
}

/// Returns the pages of a read, or none for a ping.
fn generate_pages(environment: &Environment) -> Vec<u64> {
    let page_count = match generate_below(environment, 16) {
        0 => 0,
        1 => 1 + generate_below(environment, 128),
        2..6 => 1 + generate_below(environment, 8),
        _ => 1,
    };
    // The first pages are read so often that they are cached.
    let page_limit = [16, 2048][generate_below(environment, 2) as usize];
    (0..page_count).map(|_| generate_below(environment, page_limit)).collect()
}

/// Returns how many reads were served. Each response must be right or retryable, and the only one.
async fn run_client(
    environment: &Environment,
    client: TestClient,
    id: DatabaseId,
    may_be_closed: bool,
) -> usize {
    let generate = |limit| generate_below(environment, limit);
    let ending = [Ending::AfterAllResponses, Ending::HalfClose, Ending::Drop][generate(3) as usize];
    let mut requests =
        BTreeMap::from_iter((1..2 + generate(80)).map(|it| (it, generate_pages(environment))));
    let (mut frames, mut bytes) = (FrameWriter::new(), Vec::new());
    for (&request_id, pages) in &requests {
        let read = (!pages.is_empty()).then(|| create_read(id, FLUSHED_LSN, pages.clone()));
        frames.push_request(RequestId(request_id), &read.unwrap_or(Request::Ping));
    }
    frames.flush(&mut bytes).await.unwrap();
    let (mut reader, mut writer) = split(client.into_stream());
    let (max_chunk_bytes, max_delay_ms) = (1 << (4 + generate(12)), 1 << generate(6));
    let send_requests = async {
        let mut rest = &bytes[..];
        while let Some(chunk) =
            rest.split_off(..rest.len().min(1 + generate(max_chunk_bytes) as usize))
            && !chunk.is_empty()
            && writer.write_all(chunk).await.is_ok()
        {
            sleep(Duration::from_millis(generate(2))).await;
        }
        if ending == Ending::HalfClose {
            _ = writer.shutdown().await;
        }
    };
    let mut served_count = 0;
    let receive_responses = async {
        let mut input = FrameReader::new(MAX_RESPONSE_FRAME_BYTES);
        while !requests.is_empty() {
            let Ok(Some(frame)) = input.read_frame(&mut reader).await else { return false };
            let pages = requests.remove(&frame.request_id.0).expect("one response per request");
            match Response::decode(frame).unwrap() {
                Ok(Response::Pong) => assert!(pages.is_empty()),
                Ok(Response::Pages(actual)) => {
                    let expected =
                        Vec::from_iter(pages.iter().flat_map(|&it| create_unique_page(it)));
                    assert!(actual.content == expected, "the pages {pages:?} differ");
                    served_count += 1;
                }
                Err(error) if error.code.is_retryable() => assert!(!pages.is_empty()),
                outcome => panic!("the response to {pages:?} is {outcome:?}"),
            }
            sleep(Duration::from_millis(generate(max_delay_ms))).await;
        }
        true
    };
    let exchange = async { tokio::join!(send_requests, receive_responses).1 };
    if ending == Ending::Drop {
        _ = timeout(Duration::from_millis(generate(100)), exchange).await;
    } else {
        let outcome = timeout(Duration::from_secs(30), exchange).await;
        let is_complete = outcome.expect("a request has no response after 30 s");
        // A half-close abandons the reads that need the store.
        assert!(is_complete || ending == Ending::HalfClose || may_be_closed);
    }
    served_count
}

async fn start_server(seed: u64) -> (TestServer, [DatabaseId; 2]) {
    let network = SimulatedNetwork::new(seed);
    network.set_buffer_bytes([10_000, 100_000, 1 << 24][seed as usize % 3]);
    let environment = Environment::simulated(&network, "server-0");
    let node =
        TestServer::start_in(environment, "server-0:1", MemoryStore::new(), shrink_cache).await;
    let ids = [create_flushed_database(&node).await, create_flushed_database(&node).await];
    // The cache regains the memory that the flushes have borrowed.
    sleep(Duration::from_secs(120)).await;
    (node, ids)
}

#[tokio::test(start_paused = true)]
async fn random_clients_get_right_pages_and_leave_nothing_behind() {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let (node, ids) = start_server(seed).await;
        let (environment, disk) = (node.environment.clone(), node.disk.clone());
        let run_clients = |clients: Vec<TestClient>, may_be_closed| {
            let clients = clients.into_iter().zip(ids.iter().cycle());
            join_all(
                clients.map(|(client, &id)| run_client(&environment, client, id, may_be_closed)),
            )
        };
        let connect_clients = || join_all((0..CLIENT_COUNT).map(|_| node.connect()));
        let idle_buffer_bytes = node.get_metric("connection_buffer_bytes").await;
        for latency_ms in [0, 3, 20] {
            disk.set_latency(Duration::from_millis(latency_ms));
            let served_counts = run_clients(connect_clients().await, false).await;
            assert!(served_counts.iter().sum::<usize>() > 0);
        }
        sleep(Duration::from_secs(1)).await;
        assert_eq!(node.get_metric("connections").await, 0);
        assert_eq!(node.get_metric("connection_buffer_bytes").await, idle_buffer_bytes);

        let clients = run_clients(connect_clients().await, true);
        let shut_down = async {
            disk.start_operation_log();
            while !disk.take_operations().iter().any(|it| it.kind == DiskOperationKind::ReadRange) {
                disk.start_operation_log();
                sleep(Duration::from_millis(1)).await;
            }
            sleep(Duration::from_millis(generate_below(&environment, 20))).await;
            // A shutdown waits 3 s for the holders of its gate.
            timeout(Duration::from_secs(2), node.server.shut_down()).await.unwrap();
            disk.start_operation_log();
        };
        tokio::join!(clients, shut_down);
        sleep(Duration::from_secs(10)).await;
        assert!(disk.take_operations().iter().all(|it| it.kind != DiskOperationKind::ReadRange));
    }
}

#[tokio::test(start_paused = true)]
async fn a_ping_and_a_commit_overtake_the_pages_that_wait_for_a_slow_reader() {
    const READ_COUNT: u64 = 1000;
    let (node, [id, _]) = start_server(1).await;
    let (other_id, mut client) = (node.create_database(1).await, node.connect().await);
    // These fill the fetch window, whose responses all wait in the server.
    let reads = (0..READ_COUNT).map(|index| create_read(id, FLUSHED_LSN, [2 * index]));
    node.disk.set_latency(Duration::from_millis(100));
    let read_ids = client.send_batch(reads).await;
    sleep(Duration::from_secs(1)).await;
    let control_ids = client.send_batch([Request::Ping, create_commit(other_id, 2, 1)]).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(client.receive(control_ids[0]).await, Ok(Response::Pong));
    assert_eq!(client.receive(control_ids[1]).await, create_acknowledgement(2));
    // The socket holds 12 pages, and the batch of one slice at most 40.
    let earlier_count = read_ids.iter().filter(|&&id| client.has_received(id)).count();
    assert!(earlier_count <= 13 + 40, "{earlier_count} reads have preceded the ping");
    for request_id in read_ids {
        client.receive(request_id).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_panic_in_a_request_closes_only_its_connection() {
    let (node, [id, other_id]) = start_server(2).await;
    let (mut client, mut other_clients) = (node.connect().await, Vec::new());
    for _ in 0..4 {
        other_clients.push(node.connect().await);
    }
    node.disk.set_latency(Duration::from_millis(10));
    let failpoints = &node.environment.failpoints;
    let _failpoint = failpoints.arm("read.after_map_load", Some(id), FailpointAction::Panic);
    client.call(create_control(id, ServerRequest::Evict)).await.unwrap();
    let mut request_ids = Vec::new();
    for client in &mut other_clients {
        request_ids.push(client.send(create_read(other_id, FLUSHED_LSN, 100..200)).await);
    }
    let reads = [other_id, id].map(|id| create_read(id, FLUSHED_LSN, 300..304));
    client.send_batch(reads).await;
    _ = client.into_stream().read_to_end(&mut Vec::new()).await;
    let expected = Vec::from_iter((100..200).flat_map(create_unique_page));
    for (client, request_id) in other_clients.iter_mut().zip(request_ids) {
        let response = client.receive(request_id).await.unwrap();
        assert!(matches!(response, Response::Pages(it) if it.content == expected));
    }
}
