//! Overload costs only the excess: one database's load neither delays nor refuses another's requests.

use std::time::Duration;

use futures::future::join_all;
use pagestore_bucket::{Interception, MemoryFaults, MemoryStore, RequestFilter, RequestKind};
use pagestore_client::{Client, ClientConfig, DatabaseInfo, DatabaseState, PageSize};
use pagestore_platform::{Environment, SimulatedNetwork};
use pagestore_protocol::{ReadRequest, Request, Response, control::ServerRequest};
use pagestore_types::{
    DatabaseDiagnostics, DatabaseId, ErrorCode::Throttled, Lsn, Operation, RecordBatchBuilder,
    WriterToken,
};
use tokio::{
    io::AsyncReadExt,
    task::JoinSet,
    time::{Instant, advance, sleep, sleep_until},
};

use crate::support::*;

/// Makes each round of the runtime take 1 ms of the paused clock, like a slow CPU.
fn start_slow_cpu() -> JoinSet<()> {
    JoinSet::from_iter([async {
        loop {
            advance(Duration::from_millis(1)).await;
        }
    }])
}

#[tokio::test(start_paused = true)]
async fn excess_reads_are_refused_promptly_and_delay_no_other_database_of_the_connection() {
    // The network is not the bottleneck.
    let network = SimulatedNetwork::new(0);
    network.set_buffer_bytes(1 << 30);
    let environment = Environment::simulated(&network, "server-0");
    let node = TestServer::start_in(environment, "server-0:1", MemoryStore::new(), |_| {}).await;
    let (heavy_id, light_id) = (node.create_database(1).await, node.create_database(1).await);
    let mut client = node.connect().await;
    let _slow_cpu = start_slow_cpu();
    // A burst that takes several queue timeouts, and then about three times the capacity for a second.
    let create_reads = || (0..100).map(|_| create_read(heavy_id, 1, [0; 4]));
    let burst_requests = client.send_batch((0..6).flat_map(|_| create_reads())).await;
    sleep(Duration::from_millis(500)).await;
    let mut heavy_requests = Vec::new();
    for index in 0..100 {
        if index == 10 {
            let refusal_count = node.get_metric(r#"request_errors_total{code="throttled"}"#).await;
            assert!(refusal_count > 0, "the first 100 ms of the overload had no refusal");
        }
        client.receive_until(Instant::now() + Duration::from_millis(10)).await;
        heavy_requests.extend(client.send_batch(create_reads()).await);
    }
    let start_time = Instant::now();
    let light_request = client.send(create_read(light_id, 1, [0])).await;
    let count_page_reads =
        |id| node.server.get_engine().get_attachment(id).unwrap().get_load().read_count;
    client.receive_until(start_time + Duration::from_millis(4)).await;
    assert_eq!(count_page_reads(light_id), 1);
    client.receive_until(start_time + Duration::from_millis(20)).await;
    assert!(client.has_received(light_request), "the other database has waited for over 20 ms");
    sleep_until(start_time + Duration::from_millis(100)).await;
    let final_read_count = count_page_reads(heavy_id);

    assert_pages(client.receive(light_request).await, 1, [0]);
    for request_id in burst_requests {
        assert_pages(client.receive(request_id).await, 1, [0; 4]);
    }
    let mut served_count = 0;
    for (index, request_id) in heavy_requests.into_iter().enumerate() {
        match client.receive(request_id).await {
            outcome @ Ok(_) => {
                assert_pages(outcome, 1, [0; 4]);
                served_count += usize::from(index >= 7000);
            }
            outcome => assert_error(outcome, Throttled, "reactor_cpus"),
        }
    }
    let last_response_time = start_time.elapsed();
    assert!(last_response_time <= Duration::from_millis(100), "{last_response_time:?}");
    assert_eq!(count_page_reads(heavy_id), final_read_count, "reads were queued for over 100 ms");
    assert!((500..2000).contains(&served_count), "{served_count} reads were served");

    sleep(Duration::from_secs(1)).await;
    // A client that limits its reads in flight is never refused, however long they take.
    for request_id in client.send_batch((0..32).map(|_| create_read(heavy_id, 1, [0; 128]))).await {
        assert_pages(client.receive(request_id).await, 1, [0; 128]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_overload_does_not_raise_the_latency_of_another_database_of_the_connection() {
    let node = TestServer::start_simulated(|_| {}).await;
    let environment = node.environment.clone();
    let config = ClientConfig { environment, ..ClientConfig::new("controller:1", ADMIN_TOKEN) };
    let client = Client::new(config).unwrap();
    let open_database = async || {
        let database = client.open_database_from_info(DatabaseInfo {
            id: node.create_database(1).await,
            name: "a".parse().unwrap(),
            name_version: 0,
            state: DatabaseState::Active,
            server: node.server.get_address().clone(),
            page_size: PageSize::default(),
            is_protected: false,
            is_pinned: false,
            token_generation: 0,
        });
        database.connect().await.unwrap();
        database
    };
    let (heavy, light) = (open_database().await, open_database().await);
    let connection_count = heavy.get_connection_count();
    let _slow_cpu = start_slow_cpu();
    let (mut heavy_reads, mut latencies) = (JoinSet::new(), Vec::new());
    for heavy_reads_per_step in [0, 100] {
        let mut max_latency = Duration::ZERO;
        for _ in 0..50 {
            for heavy in vec![heavy.clone(); heavy_reads_per_step] {
                heavy_reads.spawn(async move { heavy.read_pages(&[0; 4], Lsn(1)).await.map(drop) });
            }
            let start_time = Instant::now();
            light.read_page(0, Lsn(1)).await.unwrap();
            max_latency = max_latency.max(start_time.elapsed());
        }
        latencies.push(max_latency);
    }
    assert!(latencies[1] <= 2 * latencies[0], "the overload has raised the latency: {latencies:?}");
    let outcomes = heavy_reads.join_all().await;
    assert!(outcomes.iter().any(|it| it.as_ref().is_err_and(|error| error.code == Throttled)));
    // SQLite takes another count for a reconnection, after which it checks for a restore.
    assert_eq!(heavy.get_connection_count(), connection_count);
}

#[tokio::test(start_paused = true)]
async fn client_that_reads_its_responses_late_is_not_refused() {
    let node = TestServer::start_simulated(|_| {}).await;
    let id = node.create_database(1).await;
    let mut client = node.connect().await;
    let request_ids = client.send_batch((0..1000).map(|_| create_read(id, 1, [0; 4]))).await;
    sleep(Duration::from_secs(1)).await;
    for request_id in request_ids {
        assert_pages(client.receive(request_id).await, 1, [0; 4]);
    }
}

#[tokio::test(start_paused = true)]
async fn read_that_is_still_queued_after_its_deadline_is_dropped() {
    let node = TestServer::start_simulated(|_| {}).await;
    let id = node.create_database(1).await;
    let mut client = node.connect().await;
    let reads = [None, Some(100), Some(2000)].map(|deadline_ms| {
        Request::ReadPages(ReadRequest { deadline_ms, ..create_read_request(id, 1, [0; 128]) })
    });
    let request_ids = client.send_batch(reads).await;
    sleep(Duration::from_secs(1)).await;
    assert_error(client.receive(request_ids[1]).await, Throttled, "deadline_ms 100");
    assert_pages(client.receive(request_ids[2]).await, 1, [0; 128]);
}

/// Requests 200 MiB of a new database, and discards the responses in reads of `chunk_bytes` that
/// are `read_interval` apart.
async fn start_scan(
    node: &TestServer,
    tasks: &mut JoinSet<()>,
    chunk_bytes: usize,
    read_interval: Duration,
) -> DatabaseId {
    let id = node.create_database(1).await;
    let mut client = node.connect().await;
    client.send_batch((0..200).map(|_| create_read(id, 1, [0; 128]))).await;
    tasks.spawn(async move {
        let (mut stream, mut buffer) = (client.into_stream(), vec![0; chunk_bytes]);
        while stream.read_exact(&mut buffer).await.is_ok() {
            if !read_interval.is_zero() {
                sleep(read_interval).await;
            }
        }
    });
    id
}

#[tokio::test(start_paused = true)]
async fn slow_readers_leave_buffer_memory_for_other_databases() {
    let node = TestServer::start_simulated(|settings| settings.buffer_memory_bytes = 8 << 20).await;
    let id = node.create_database(16).await;
    let mut tasks = JoinSet::new();
    for _ in 0..16 {
        start_scan(&node, &mut tasks, 64_000, Duration::from_millis(100)).await;
    }
    let mut client = node.connect().await;
    for lsn in 2..50 {
        sleep(Duration::from_millis(100)).await;
        assert!(node.get_metric("connection_buffer_bytes").await > 0);
        let start_time = Instant::now();
        assert_eq!(client.call(create_commit(id, lsn, 16)).await, create_acknowledgement(lsn));
        assert_pages(client.call(create_read(id, lsn, 0..16)).await, lsn, 0..16);
        assert!(start_time.elapsed() <= Duration::from_millis(20), "{:?}", start_time.elapsed());
    }
}

#[tokio::test]
async fn read_waits_for_few_turns_however_many_connections_have_a_backlog() {
    const SCAN_COUNT: usize = 40;
    let node = TestServer::start(|_| {}).await;
    let id = node.create_database(1).await;
    let (mut client, mut tasks, mut scanned_ids) = (node.connect().await, JoinSet::new(), vec![]);
    for _ in 0..SCAN_COUNT {
        scanned_ids.push(start_scan(&node, &mut tasks, 1 << 20, Duration::ZERO).await);
    }
    let list_read_counts = || {
        let get_attachment = |&id| node.server.get_engine().get_attachment(id).unwrap();
        Vec::from_iter(scanned_ids.iter().map(get_attachment).map(|it| it.get_load().read_count))
    };
    let (initial_counts, mut served_count) = (list_read_counts(), 0);
    // Each scan needs at least two turns for a read of 1 MiB.
    while list_read_counts().iter().sum::<u64>()
        < initial_counts.iter().sum::<u64>() + 128 * SCAN_COUNT as u64
    {
        assert_pages(client.call(create_read(id, 1, [0])).await, 1, [0]);
        served_count += 1;
    }
    assert!(served_count >= SCAN_COUNT / 3, "{served_count} reads per round of the scans");
}

#[tokio::test(start_paused = true)]
async fn waiting_reads_get_a_share_of_bounded_memory() {
    const WAIT_MEMORY_BYTES: usize = 1 << 20;
    const USAGE: &str = r#"resource_usage{resource="waiting_request_bytes",class="read"}"#;
    let node = TestServer::start_simulated(|it| it.wait_memory_bytes = WAIT_MEMORY_BYTES).await;
    let (heavy_id, light_id) = (node.create_database(1).await, node.create_database(1).await);
    let mut heavy_clients = join_all((0..10).map(|_| node.connect())).await;
    for client in &mut heavy_clients {
        client.send_batch((0..500).map(|_| create_read(heavy_id, 9, [0]))).await;
        client.call(Request::Ping).await.unwrap();
    }
    let outcome = heavy_clients[0].call(create_read(heavy_id, 9, [0])).await;
    assert_error(outcome, Throttled, "waiting_request_bytes");
    let usage = node.get_metric(USAGE).await as usize;
    assert!((WAIT_MEMORY_BYTES / 2..WAIT_MEMORY_BYTES).contains(&usage), "{usage}");

    let mut client = node.connect().await;
    assert_pages(client.call(create_read(heavy_id, 1, [0])).await, 1, [0]);
    assert_eq!(client.call(create_commit(heavy_id, 2, 1)).await, create_acknowledgement(2));
    client.call(create_control(heavy_id, ServerRequest::Flush)).await.unwrap();
    let waiting_id = client.send(create_read(light_id, 2, [0])).await;
    client.call(create_commit(light_id, 2, 1)).await.unwrap();
    assert_pages(client.receive(waiting_id).await, 2, [0]);

    sleep(Duration::from_secs(1)).await;
    let response = client.call(create_control(light_id, ServerRequest::Describe { may_lag: true }));
    let diagnostics: DatabaseDiagnostics = response.await.unwrap().decode_json().unwrap();
    let [shortage] = &diagnostics.server_shortages[..] else { panic!("{diagnostics:?}") };
    assert_eq!(shortage.resource, "waiting_request_bytes");
    assert_eq!(shortage.heaviest_databases, [heavy_id]);

    drop(heavy_clients);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(node.get_metric(USAGE).await, 0);
}

#[tokio::test(start_paused = true)]
async fn cached_reads_are_served_while_the_uncached_ones_of_their_database_are_refused() {
    let node = TestServer::start_simulated(|_| {}).await;
    let id = node.create_database(128).await;
    let mut client = node.connect().await;
    for request in [ServerRequest::Flush, ServerRequest::Evict] {
        client.call(create_control(id, request)).await.unwrap();
    }
    let mut request = create_commit_request(id, 2, 1);
    request.commit.page_count = 128;
    client.call(Request::Commit(request)).await.unwrap();
    let _failpoint = node.pause_at("read.after_map_load", id);
    let mut request_ids = Vec::new();
    for _ in 0..100 {
        request_ids.push(client.send(create_read(id, 2, 1..128)).await);
        assert_pages(client.call(create_read(id, 2, [0])).await, 2, [0]);
        sleep(Duration::from_millis(10)).await;
    }
    for index in [50, 99] {
        assert_error(client.receive(request_ids[index]).await, Throttled, "overloaded");
    }
}

/// Returns a database whose 128 pages are only in the store.
async fn create_uncached_database(node: &TestServer) -> DatabaseId {
    let (id, mut client) = (node.create_database(128).await, node.connect().await);
    for request in [ServerRequest::Flush, ServerRequest::Evict] {
        client.call(create_control(id, request)).await.unwrap();
    }
    id
}

#[tokio::test(start_paused = true)]
async fn queued_reads_are_refused_in_bounded_time_during_a_store_outage() {
    let node = TestServer::start_simulated(|_| {}).await;
    let (id, mut client) = (create_uncached_database(&node).await, node.connect().await);
    let _stall = node
        .store
        .intercept_requests(RequestFilter::new(RequestKind::Get, "/layers/"), Interception::Stall);
    let request_ids = client.send_batch((0..30).map(|_| create_read(id, 1, 0..128))).await;
    let start_time = Instant::now();
    assert_error(client.receive(request_ids[29]).await, Throttled, "overloaded");
    assert!(start_time.elapsed() < Duration::from_secs(11), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn concurrent_store_reads_follow_the_throttling_of_the_store() {
    let node = TestServer::start_simulated(|_| {}).await;
    let get_capacity = || {
        let reports = node.server.get_engine().get_scheduler().list_reports();
        reports.iter().find(|report| report.name == "store_reads").unwrap().capacity
    };
    let mut ids = Vec::new();
    for _ in 0..30 {
        ids.push(create_uncached_database(&node).await);
    }
    let (max_capacity, mut client) = (get_capacity(), node.connect().await);
    node.store.set_faults(MemoryFaults { throttling_probability: 1.0, ..MemoryFaults::default() });
    client.send_batch(ids.iter().map(|&id| create_read(id, 1, 0..1))).await;
    let mut min_capacity = max_capacity;
    for _ in 0..100 {
        tokio::time::sleep(Duration::from_millis(20)).await;
        min_capacity = min_capacity.min(get_capacity());
    }
    assert!(min_capacity <= 16 && max_capacity >= 32, "{min_capacity} of {max_capacity}");
    node.store.set_faults(MemoryFaults::default());
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(get_capacity(), max_capacity);
}

#[tokio::test(start_paused = true)]
async fn queued_reads_are_served_however_long_slow_fetches_make_them_wait() {
    let node = TestServer::start_simulated(|_| {}).await;
    let mut ids = Vec::new();
    for _ in 0..30 {
        ids.push(create_uncached_database(&node).await);
    }
    node.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(1500)));
    let (mut client, start_time) = (node.connect().await, Instant::now());
    for request_id in client.send_batch(ids.iter().map(|&id| create_read(id, 1, 0..128))).await {
        assert_pages(client.receive(request_id).await, 1, 0..128);
    }
    assert!(start_time.elapsed() > Duration::from_secs(10), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_read_whose_blocks_overload_an_idle_server_without_a_cache_is_served() {
    let node = TestServer::start_simulated(|settings| {
        let storage = &mut settings.storage;
        (storage.shared_memory_bytes, storage.local_disk_bytes) = (0, 0);
        // This leaves 32 concurrent reads of the store.
        (storage.file_buffer_bytes, storage.is_compression_enabled) = (16 << 20, false);
    })
    .await;
    let (id, mut client) = (node.create_database(1).await, node.connect().await);
    // The pages of the read are so far apart that each takes a request to the store.
    let create_page = |page: u64| vec![(page / 32) as u8 + 1; PAGE_BYTES];
    for index in 0..32 {
        let (mut request, mut records) =
            (create_commit_request(id, index + 2, 1), RecordBatchBuilder::default());
        for page in 128 * index..128 * (index + 1) {
            records.push(page, Operation::Image { data: &create_page(page) });
        }
        (request.commit.page_count, request.commit.batches) = (4096, records.finish());
        client.call(Request::Commit(request)).await.unwrap();
    }
    for request in [ServerRequest::Flush, ServerRequest::Evict] {
        client.call(create_control(id, request)).await.unwrap();
    }
    node.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(800)));
    let pages = (0..4096).step_by(32);
    let response = client.call(create_read(id, 33, pages.clone())).await.unwrap();
    let Response::Pages(actual) = response else { panic!("expected Pages") };
    assert!(actual.content == Vec::from_iter(pages.flat_map(create_page)), "the pages differ");
    let reports = node.server.get_engine().get_scheduler().list_reports();
    assert!(reports.iter().any(|it| it.name == "store_reads" && it.refusal_count > 0));
}

#[tokio::test(start_paused = true)]
async fn an_overload_of_the_store_refuses_reads_before_they_have_used_it() {
    const PAGE_COUNT: u64 = 72;
    let node = TestServer::start_simulated(|settings| {
        let storage = &mut settings.storage;
        (storage.shared_memory_bytes, storage.local_disk_bytes) = (0, 0);
        // This leaves 32 concurrent reads of the store.
        (storage.file_buffer_bytes, storage.is_compression_enabled) = (16 << 20, false);
    })
    .await;
    let mut clients = Vec::new();
    for _ in 0..200 {
        let (id, mut client) = (node.create_database(PAGE_COUNT).await, node.connect().await);
        for request in [ServerRequest::Flush, ServerRequest::Evict] {
            client.call(create_control(id, request)).await.unwrap();
        }
        clients.push((id, client));
    }
    node.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(300)));
    // Returns the reads that are served in `duration`. Each needs several requests to the store in sequence.
    let count_served_reads = async |clients: &mut [(DatabaseId, TestClient)], duration| {
        let end_time = Instant::now() + duration;
        let run_client = async |(id, client): &mut (DatabaseId, TestClient)| {
            let (pages, mut served_count) = ([0, 35, 70], 0);
            while Instant::now() < end_time {
                match client.call(create_read(*id, 1, pages)).await {
                    Err(error) if error.code == Throttled => sleep(Duration::from_millis(50)).await,
                    outcome => {
                        assert_pages(outcome, 1, pages);
                        served_count += 1;
                    }
                }
            }
            served_count
        };
        join_all(clients.iter_mut().map(run_client)).await.into_iter().sum::<u64>()
    };
    let duration = Duration::from_secs(20);
    let capacity = count_served_reads(&mut clients[..16], duration).await;
    let served_count = count_served_reads(&mut clients, duration).await;
    assert!(
        served_count >= capacity / 4 * 3,
        "{served_count} reads, and {capacity} without overload"
    );
}

#[tokio::test(start_paused = true)]
async fn queued_open_writer_requests_stay_within_the_buffer_memory() {
    const BUFFER_MEMORY_BYTES: usize = 256 << 10;
    let node = TestServer::start_simulated(|it| it.buffer_memory_bytes = BUFFER_MEMORY_BYTES).await;
    let database_id = node.create_database(1).await;
    let _failpoint = node.pause_at("ingest.before_apply", database_id);
    let mut client = node.connect().await;
    let create_request = |token| Request::OpenWriter { database_id, token: WriterToken(token) };
    let mut request_ids = Vec::new();
    for _ in 0..8 {
        request_ids.extend(client.send_batch((2..502).map(create_request)).await);
        client.call(Request::Ping).await.unwrap();
    }
    let used_bytes = node.get_metric("connection_buffer_bytes").await as usize;
    assert!(used_bytes <= BUFFER_MEMORY_BYTES, "connection_buffer_bytes is {used_bytes}");
    let refused_id = request_ids.into_iter().find(|&id| client.has_received(id)).unwrap();
    assert_error(client.receive(refused_id).await, Throttled, "connection_buffer_bytes");
}

#[tokio::test(start_paused = true)]
async fn copy_records_in_a_memory_layer_are_replayed_in_slices() {
    let node = TestServer::start_simulated(|_| {}).await;
    let (id, mut client) = (node.create_manifest().await, node.connect().await);
    client.call(create_open_writer(id)).await.unwrap();
    let _failpoint = node.pause_at("flush.before_upload", id);
    let (mut records, mut expected_page) = (RecordBatchBuilder::default(), vec![0; PAGE_BYTES]);
    let copy = Operation::Copy { source: 0, destination: 3, length: PAGE_BYTES as u32 - 3 };
    for operation in (0..150_000).flat_map(|value| [Operation::Add { offset: 0, value }, copy]) {
        records.push(0, operation);
        operation.apply(&mut expected_page);
    }
    let mut request = create_commit_request(id, 1, 1);
    request.commit.batches = records.finish();
    assert_eq!(client.call(Request::Commit(request)).await, create_acknowledgement(1));

    let attachment = node.server.get_engine().get_attachment(id).unwrap();
    assert_eq!(attachment.view.try_read_page(0, Lsn(1)), Ok(None));
    // The concurrent replays continue from each other's images.
    let response = client.call(create_read(id, 1, [0; 8])).await.unwrap();
    let Response::Pages(pages) = response else { panic!("expected Pages") };
    assert!(pages.content == expected_page.repeat(8), "page 0 differs at lsn 1");
}

#[tokio::test(start_paused = true)]
async fn the_first_reads_of_many_connections_do_not_all_skip_the_queue() {
    const CONNECTION_COUNT: usize = 400;
    let node = TestServer::start_simulated(|_| {}).await;
    let (heavy_id, light_id) = (node.create_database(1).await, node.create_database(1).await);
    let mut heavy_clients = join_all((0..CONNECTION_COUNT).map(|_| node.connect())).await;
    let mut light_client = node.connect().await;
    assert_pages(light_client.call(create_read(light_id, 1, [0])).await, 1, [0]);
    let count_page_reads =
        |id| node.server.get_engine().get_attachment(id).unwrap().get_load().read_count;
    // These scans keep the queue of each reactor contended.
    let mut tasks = JoinSet::new();
    let mut scanned_ids = Vec::new();
    let _slow_cpu = start_slow_cpu();
    for _ in 0..4 {
        scanned_ids.push(start_scan(&node, &mut tasks, 1 << 20, Duration::ZERO).await);
    }
    while scanned_ids.iter().any(|&id| count_page_reads(id) < 1024) {
        tokio::task::yield_now().await;
    }

    let send_reads = async {
        for client in &mut heavy_clients {
            client.send_batch((0..40).map(|_| create_read(heavy_id, 1, [0]))).await;
        }
        light_client.send(create_read(light_id, 1, [0])).await
    };
    let request_id = tokio::task::coop::unconstrained(send_reads).await;
    assert_pages(light_client.receive(request_id).await, 1, [0]);
    // The credit of a database covers about 15 such turns on each of the two reactors, in two classes.
    let turn_count = count_page_reads(heavy_id) / 40;
    assert!(turn_count <= 100, "{turn_count} turns have preceded the other database's read");
}

#[tokio::test(start_paused = true)]
async fn many_short_waits_for_buffer_memory_do_not_leave_a_connection_silent() {
    let network = SimulatedNetwork::new(0);
    network.set_buffer_bytes(1 << 30);
    let environment = Environment::simulated(&network, "server-0");
    let configure =
        |settings: &mut pagestore_server::ServerSettings| settings.buffer_memory_bytes = 1 << 20;
    let node = TestServer::start_in(environment, "server-0:1", MemoryStore::new(), configure).await;
    let id = node.create_database(1).await;
    let create_large_commit = |lsn| create_pipelined_commit(id, lsn, 20);
    // A commit leaves the buffer every 0.5 s, and none is acknowledged.
    let rate = 2 * create_commit_request(id, 2, 20).commit.get_byte_count() as u64;
    let settings = node.server.get_engine().get_attachment(id).unwrap().settings.clone();
    settings
        .change_settings(move |it| it.limits.max_ingest_bytes_per_s = Some(rate))
        .await
        .unwrap();
    let filter = RequestFilter::new(RequestKind::Put, "logs/");
    let _stall = node.store.intercept_requests(filter, Interception::Stall);

    let mut client = node.connect().await;
    let request_ids =
        client.send_batch((2..40).map(create_large_commit).chain([Request::Ping])).await;
    client.receive_until(Instant::now() + Duration::from_secs(1)).await;
    assert!(client.has_received(request_ids[38]), "the ping has waited for over 1 s");
}
