use std::time::Duration;

use pagestore_platform::DiskOperationKind;
use pagestore_protocol::{ReadRequest, Request, Response, control::ServerRequest};
use pagestore_server::ServerSettings;
use pagestore_types::{DatabaseId, ErrorCode, Lsn, Operation, RecordBatchBuilder};
use tokio::time::{Instant, sleep, timeout};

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
    let attachment = node.server.get_engine().get_attachment(id).unwrap();
    assert!(attachment.view.read_latency.compute_summary().is_some());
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

/// Returns a server whose cache holds few of the 2,048 pages of a database, which are on its disk.
async fn start_server_with_small_cache() -> (TestServer, DatabaseId) {
    let node = TestServer::start_simulated(shrink_cache).await;
    let id = create_flushed_database(&node).await;
    // The cache regains the memory that the flush has borrowed.
    sleep(Duration::from_secs(120)).await;
    verify_short_reads(&mut node.connect().await, id, 1).await;
    (node, id)
}

pub fn shrink_cache(settings: &mut ServerSettings) {
    (settings.storage.shared_memory_bytes, settings.storage.is_compression_enabled) =
        (8 << 20, false);
}

/// The durable LSN of [`create_flushed_database`].
pub const FLUSHED_LSN: u64 = 17;

pub async fn create_flushed_database(node: &TestServer) -> DatabaseId {
    let (id, mut client) = (node.create_database(1).await, node.connect().await);
    for (lsn, start_page) in (2..).zip((0..2048).step_by(128)) {
        let mut request = create_commit_request(id, lsn, 1);
        let mut records = RecordBatchBuilder::default();
        for page in start_page..start_page + 128 {
            records.push(page, Operation::Image { data: &create_unique_page(page) });
        }
        (request.commit.page_count, request.commit.batches) = (2048, records.finish());
        client.call(Request::Commit(request)).await.unwrap();
    }
    client.call(create_control(id, ServerRequest::Flush)).await.unwrap();

    id
}

pub fn create_unique_page(page: u64) -> Vec<u8> {
    (page + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes().repeat(PAGE_BYTES / 8)
}

/// Reads all pages of that database, `page_count` per request, with 16 requests in flight.
async fn verify_short_reads(client: &mut TestClient, id: DatabaseId, page_count: usize) {
    for pages in Vec::from_iter(0..2048).chunks(16 * page_count) {
        let reads =
            pages.chunks(page_count).map(|pages| create_read(id, FLUSHED_LSN, pages.to_vec()));
        let request_ids = client.send_batch(reads).await;
        for (request_id, pages) in request_ids.into_iter().zip(pages.chunks(page_count)) {
            let response = client.receive(request_id).await.unwrap();
            let expected = Vec::from_iter(pages.iter().copied().flat_map(create_unique_page));
            assert!(matches!(response, Response::Pages(it) if it.content == expected), "{pages:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn short_reads_from_the_disk_need_no_second_search_unless_the_disk_fails() {
    for (page_count, is_corrupt) in [(1, true), (3, true), (1, false), (8, false)] {
        let (node, id) = start_server_with_small_cache().await;
        let mut client = node.connect().await;
        // Only the search of a future reaches it. A page whose index has been evicted needs one.
        let failpoint = node.pause_at("read.after_map_load", id);
        client
            .send_batch((0..2048).step_by(4).map(|page| create_read(id, FLUSHED_LSN, [page])))
            .await;
        node.disk.start_operation_log();
        client.receive_until(Instant::now() + Duration::from_millis(400)).await;
        let (read_count, search_count) =
            (node.disk.take_operations().len() as u64, failpoint.get_hit_count());
        assert!(read_count > 64.max(search_count), "{read_count} reads, {search_count} futures");
        failpoint.release();
        verify_short_reads(&mut client, id, page_count).await;

        node.disk.set_failing(!is_corrupt);
        for (path, byte_count) in node.disk.list_files().into_iter().filter(|_| is_corrupt) {
            for offset in (4096..byte_count).step_by(100_000) {
                node.disk.flip_bit(&path, 8 * offset).unwrap();
            }
        }
        verify_short_reads(&mut client, id, page_count).await;
        assert!(node.get_metric("local_file_errors_total").await > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn disk_reads_of_a_client_that_does_not_read_delay_no_shutdown() {
    let (node, id) = start_server_with_small_cache().await;
    let mut client = node.connect().await;
    node.disk.set_latency(Duration::from_millis(100));
    client.send_batch((0..1000).map(|page| create_read(id, FLUSHED_LSN, [page]))).await;
    sleep(Duration::from_millis(50)).await;
    node.disk.set_latency(Duration::ZERO);
    // A shutdown waits 3 s for the holders of its gate.
    timeout(Duration::from_secs(2), node.server.shut_down()).await.unwrap();
    node.disk.start_operation_log();
    sleep(Duration::from_secs(10)).await;
    assert!(node.disk.take_operations().iter().all(|it| it.kind != DiskOperationKind::ReadRange));
}

#[tokio::test(start_paused = true)]
async fn long_reads_from_the_disk_need_no_future_and_share_transfers() {
    let (node, id) = start_server_with_small_cache().await;
    let mut client = node.connect().await;
    let get_counts = async || {
        [node.get_metric("disk_block_reads_total").await, node.get_metric("slow_reads_total").await]
    };
    let earlier_counts = get_counts().await;
    node.disk.start_operation_log();
    // The index of these pages stays cached, unlike the pages.
    verify_short_reads(&mut client, id, 32).await;
    let (counts, transfer_count) = (get_counts().await, node.disk.take_operations().len() as u64);
    let [block_count, future_count] = [0, 1].map(|index| counts[index] - earlier_counts[index]);
    assert!(
        block_count > 1000 && transfer_count < block_count / 2 && future_count <= 8,
        "{block_count} blocks, {transfer_count} transfers, {future_count} futures"
    );
}

#[tokio::test]
async fn disk_reads_in_flight_survive_the_migration_of_their_connection() {
    let node = TestServer::start(|settings| {
        shrink_cache(settings);
        settings.balance_threshold = Some(1e-9);
    })
    .await;
    let id = create_flushed_database(&node).await;
    node.disk.set_latency(Duration::from_millis(1));
    // Connections alternate between the two reactors, so the first and third share one.
    let [mut first, _second, mut third] =
        [node.connect().await, node.connect().await, node.connect().await];
    while node.get_metric("connection_migrations_total").await == 0 {
        tokio::join!(verify_short_reads(&mut first, id, 1), verify_short_reads(&mut third, id, 32));
    }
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
    for request in [ServerRequest::Flush, ServerRequest::Evict] {
        client.call(create_control(stuck_id, request)).await.unwrap();
    }
    let failpoint = node.pause_at("read.after_map_load", stuck_id);
    // These exceed the byte limit of the fetch window.
    let stuck_ids = client.send_all((0..10).map(|_| create_read(stuck_id, 1, 0..128))).await;
    failpoint.wait_until_reached().await;
    assert_pages(client.call(create_read(other_id, 1, [0])).await, 1, [0]);
    client.call(Request::Ping).await.unwrap();
    assert!(failpoint.get_hit_count() <= 4 * 128);
    failpoint.release();
    for request_id in stuck_ids {
        assert_pages(client.receive(request_id).await, 1, 0..128);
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

#[tokio::test(start_paused = true)]
async fn a_queued_read_with_a_hint_does_not_expire_with_the_lsn_of_its_hint() {
    const PAGE_COUNT: u64 = 128;
    let configure = |settings: &mut ServerSettings| settings.read_queue_timeout = Duration::MAX;
    let node = TestServer::start_simulated(configure).await;
    let id = node.create_database(PAGE_COUNT).await;
    let (mut client, mut admin) = (node.connect().await, node.connect().await);
    for request in [ServerRequest::Flush, ServerRequest::Evict] {
        admin.call(create_control(id, request)).await.unwrap();
    }
    // The first reads fill the window of the connection's fetches, and the others stay queued.
    let pause = node.pause_at("read.after_map_load", id);
    let read = create_read_request(id, 2, 0..PAGE_COUNT);
    let read = Request::ReadPages(ReadRequest { not_modified_since: Some(Lsn(1)), ..read });
    let request_ids = client.send_all(vec![read; 8]).await;
    sleep(Duration::from_millis(100)).await;
    let mut commit = create_commit_request(id, 2, PAGE_COUNT);
    commit.commit.batches.clear();
    assert_eq!(admin.call(Request::Commit(commit)).await, create_acknowledgement(2));
    admin.call(create_control(id, ServerRequest::ExpireVersions { lsn: Lsn(2) })).await.unwrap();
    drop(pause);

    let mut lsns = Vec::new();
    for request_id in request_ids {
        let Response::Pages(mut pages) = client.receive(request_id).await.unwrap() else {
            panic!("expected Pages");
        };
        lsns.push(std::mem::replace(&mut pages.lsn, Lsn(1)));
        assert_pages(Ok(Response::Pages(pages)), 1, 0..PAGE_COUNT);
    }
    assert!(lsns.contains(&Lsn(2)), "no read was queued: {lsns:?}");
}
