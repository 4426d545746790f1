//! The heap that databases, connections and commits retain. The allocator counts the whole process,
//! so the tests of this binary run one at a time.

#[expect(dead_code, reason = "the other test binary uses the rest")]
#[path = "server/support.rs"]
mod support;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use pagestore_bucket::MemoryStore;
use pagestore_platform::{Environment, SimulatedNetwork};
use pagestore_protocol::{FrameWriter, Request, RequestId, control::ServerRequest};
use pagestore_server::ServerSettings;
use pagestore_types::{DatabaseId, Lsn, Operation, RecordBatch, RecordBatchBuilder};
use tokio::{
    sync::Mutex,
    time::{Duration, Instant, timeout},
};

use crate::support::*;

const SAMPLE_COUNT: usize = 200;

struct CountingAllocator {
    live_bytes: AtomicUsize,
}

// SAFETY: Both methods delegate to `System` with unchanged arguments.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        self.live_bytes.fetch_add(layout.size(), Relaxed);
        // SAFETY: The caller upholds the contract of `alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        self.live_bytes.fetch_sub(layout.size(), Relaxed);
        // SAFETY: The caller upholds the contract of `dealloc`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator { live_bytes: AtomicUsize::new(0) };

static TEST_LOCK: Mutex<()> = Mutex::const_new(());

/// Returns the heap that remains allocated per call of `create_sample`.
async fn measure_retained_bytes(mut create_sample: impl AsyncFnMut(usize)) -> usize {
    let initial_bytes = ALLOCATOR.live_bytes.load(Relaxed);
    for index in 0..SAMPLE_COUNT {
        create_sample(index).await;
    }
    (ALLOCATOR.live_bytes.load(Relaxed) - initial_bytes) / SAMPLE_COUNT
}

#[tokio::test]
async fn idle_databases_and_connections_retain_little_memory() {
    let _lock = TEST_LOCK.lock().await;
    let node = TestServer::start(|_| {}).await;
    let mut ids = Vec::new();
    for _ in 0..SAMPLE_COUNT {
        ids.push(node.create_database(1).await);
    }
    let node = node.restart().await;
    let mut client = node.connect().await;
    let database_bytes = measure_retained_bytes(async |index| {
        assert_eq!(client.get_durable_lsn(ids[index]).await, 1);
    })
    .await;

    // This includes the client's end of each connection.
    let mut clients = Vec::with_capacity(SAMPLE_COUNT);
    let connection_bytes = measure_retained_bytes(async |_| {
        let mut client = node.connect().await;
        for request_id in client.send_all((0..64).map(|_| create_read(ids[0], 1, [0]))).await {
            assert_pages(client.receive(request_id).await, 1, [0]);
        }
        clients.push(client.into_stream());
    })
    .await;

    println!("{database_bytes} bytes per database, {connection_bytes} bytes per connection");
    // An attachment with one layer is charged this much.
    assert!(database_bytes < (12 << 10) + 1280, "{database_bytes}");
    assert!(connection_bytes < 16 << 10, "{connection_bytes}");
}

#[tokio::test]
async fn empty_and_tiny_commit_parts_retain_no_more_than_their_records() {
    const PART_COUNT: u32 = 50_000;
    let _lock = TEST_LOCK.lock().await;
    let node = TestServer::start(|_| {}).await;
    let database_id = node.create_database(1).await;
    let mut client = node.connect().await;
    let mut builder = RecordBatchBuilder::default();
    builder.push(0, Operation::Add { offset: 0, value: 1 });
    let tiny_batch = builder.finish().remove(0);
    let initial_bytes = ALLOCATOR.live_bytes.load(Relaxed);
    for lsn in 2..6 {
        let mut request = create_commit_request(database_id, lsn, 1);
        let create_part =
            |index| if index % 100 == 0 { tiny_batch.clone() } else { RecordBatch::default() };
        request.commit.batches.splice(..0, (0..PART_COUNT).map(create_part));
        assert_eq!(client.call(Request::Commit(request)).await, create_acknowledgement(lsn));
        assert_pages(client.call(create_read(database_id, lsn, [0])).await, lsn, [0]);
    }
    let retained_bytes = ALLOCATOR.live_bytes.load(Relaxed).saturating_sub(initial_bytes);
    assert!(retained_bytes < 1 << 20, "four commits of 15 kB retain {retained_bytes} bytes");
}

/// Returns legal requests that cost the server as much memory as possible, for a database at LSN 1.
fn generate_extreme_requests(environment: &Environment, id: DatabaseId) -> Vec<Request> {
    let page_count = 1 << (environment.generate_u64() % 8);
    let pages = (0..page_count).map(|_| 0);
    let (after_lsn, after_epoch, timeout_ms) = (Lsn(1), None, u32::MAX);
    let request = match environment.generate_u64() % 6 {
        0 => create_read(id, 1, pages),
        1 => create_read(id, 9, pages),
        2 => create_control(
            id,
            ServerRequest::ReadChanges { after_lsn, after_epoch, timeout_ms, may_lag: true },
        ),
        3 => Request::GetStatus { database_id: id },
        4 => create_pipelined_commit(id, 1, 1),
        _ => {
            let batch = create_commit_request(id, 2, page_count).commit.batches.remove(0);
            return vec![Request::CommitPart { database_id: id, batch }; 30];
        }
    };
    vec![request; 5000]
}

#[tokio::test(start_paused = true)]
async fn extreme_legal_requests_exhaust_no_memory_and_delay_no_other_database() {
    const MEMORY_LIMIT_BYTES: u64 = 256 << 20;
    let _lock = TEST_LOCK.lock().await;
    for seed in 0..3 {
        let network = SimulatedNetwork::new(seed);
        network.set_buffer_bytes(64 << 10);
        network.set_latency_ms(0..=0);
        let environment = Environment::simulated(&network, "server-0");
        let limit_memory = |settings: &mut ServerSettings| {
            *settings = ServerSettings::new(settings.id.clone(), MEMORY_LIMIT_BYTES, 1 << 30);
        };
        let node =
            TestServer::start_in(environment, "server-0:1", MemoryStore::new(), limit_memory).await;
        let (heavy_id, light_id) = (node.create_database(1).await, node.create_database(16).await);
        let (mut client, mut heavy_streams) = (node.connect().await, Vec::new());
        let initial_bytes = ALLOCATOR.live_bytes.load(Relaxed);
        for lsn in 2..150 {
            // The heavy client never reads a response.
            let (mut stream, mut output) = (node.connect().await.into_stream(), FrameWriter::new());
            for (request, id) in
                generate_extreme_requests(&node.environment, heavy_id).iter().zip(0..)
            {
                let is_part = matches!(request, Request::CommitPart { .. });
                output.push_request(RequestId(if is_part { 0 } else { id }), request);
            }
            let _ = timeout(Duration::from_millis(10), output.flush(&mut stream)).await;
            heavy_streams.push(stream);
            drop(output);

            let start_time = Instant::now();
            let waiting_id = client.send(create_read(light_id, lsn, [0; 16])).await;
            assert_eq!(
                client.call(create_commit(light_id, lsn, 1)).await,
                create_acknowledgement(lsn)
            );
            assert_pages(client.receive(waiting_id).await, lsn, [0; 16]);
            assert!(start_time.elapsed() <= Duration::from_millis(20), "seed {seed}");
            let used_bytes = ALLOCATOR.live_bytes.load(Relaxed).saturating_sub(initial_bytes);
            assert!(used_bytes as u64 <= MEMORY_LIMIT_BYTES / 2, "seed {seed}: {used_bytes} bytes");
        }
    }
}
