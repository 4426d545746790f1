//! The memory of recovery and of requests, measured by an allocator that counts the bytes of each thread.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    time::Duration,
};

use pagestore_platform::MemoryDisk;
use pagestore_reference::{self as reference, Operation, Record};
use pagestore_storage::StorageConfig;
use pagestore_types::ErrorCode;

use crate::support::{
    create_additions, create_small_config, encode_commit, start_cluster, wait_for_background_work,
};

thread_local! {
    static ALLOCATED_BYTES: Cell<i64> = const { Cell::new(0) };
    static PEAK_BYTES: Cell<i64> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: every call is passed on to the system allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size() as i64);
        PEAK_BYTES.set(PEAK_BYTES.get().max(ALLOCATED_BYTES.get()));
        // SAFETY: the caller upholds the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() - layout.size() as i64);
        // SAFETY: the caller upholds the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Returns the most memory that was allocated at once during `operation`.
pub async fn measure_peak_bytes(operation: impl Future<Output = ()>) -> i64 {
    let initial_bytes = ALLOCATED_BYTES.get();
    PEAK_BYTES.set(initial_bytes);
    operation.await;
    PEAK_BYTES.get() - initial_bytes
}

#[tokio::test(start_paused = true)]
async fn a_commit_whose_index_would_exceed_the_memory_is_refused() {
    let config = StorageConfig::new(64 << 20, 0);
    let record_count = config.max_commit_bytes / 16;
    let (_cluster, _server, _, database) = start_cluster(config).await;
    let commit = encode_commit(0, &create_additions(1, record_count, 0..record_count));
    let error = database.attachment.writer.submit_commit(database.epoch, commit).unwrap_err();
    assert!(error.code == ErrorCode::TooLarge && error.message.contains("of memory"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_small_server_recovers_the_commit_of_a_large_one_within_its_memory() {
    const MEMORY_BYTES: u64 = 32 << 20;
    let (mut cluster, large_server, _, mut database) =
        start_cluster(StorageConfig::new(2 << 30, 0)).await;
    let pages = (0..1_500_000).map(|index| if index % 3 == 0 { 7 } else { index * 7919 % 500_000 });
    database.commit(create_additions(1, 500_000, pages)).await;
    cluster.store.set_disconnected(&large_server.client_name, true);
    large_server.engine.shut_down().await;
    cluster.config = StorageConfig::new(MEMORY_BYTES, 0);
    let small_server = cluster.start_server("small", MemoryDisk::new()).await;

    // The simulated store and its request log are on this thread too.
    let get_used_bytes = || {
        cluster.store.take_requests();
        ALLOCATED_BYTES.get() - cluster.store.count_bytes("") as i64
    };
    let (initial_bytes, mut peak_bytes) = (get_used_bytes(), 0);
    let sample_memory = async {
        loop {
            peak_bytes = peak_bytes.max(get_used_bytes() - initial_bytes);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        () = cluster.fail_over(&mut database, &large_server, &small_server) => {}
        () = sample_memory => {}
    }
    assert!((1 << 20..MEMORY_BYTES as i64).contains(&peak_bytes), "{peak_bytes} bytes");
    database.verify(&[7, 499_999]).await;
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_recovered_in_slices_keeps_the_order_of_its_records() {
    let (mut cluster, server, _, mut database) =
        start_cluster(StorageConfig::new(1 << 30, 0)).await;
    database.commit_additions(300).await;
    let create_record = |index: u64| {
        let operation = match index % 3 {
            0 => Operation::Add { offset: 8, value: index },
            1 => Operation::Copy { source: 8, destination: 11, length: 200 },
            _ if index % 1000 == 2 => Operation::Image { data: vec![index as u8; 512] },
            _ => Operation::Write { offset: 9, data: vec![index as u8] },
        };
        Record { page: if index.is_multiple_of(7) { 1 } else { index * 31 % 199 }, operation }
    };
    let records = (0..5000).map(create_record).collect();
    let commit = reference::Commit { lsn: 2, page_count: 200, records };
    let mut encoded = encode_commit(1, &commit);
    encoded.batches = commit.records.chunks(50).flat_map(reference::encode_records).collect();
    database.attachment.writer.submit_commit(database.epoch, encoded).unwrap().await.unwrap();
    database.history.append_commit(commit);
    database.commit_additions(300).await;

    cluster.config = create_small_config();
    let server = cluster.crash_and_restart(&server, false).await;
    database.attach(&server).await;
    database.verify(&Vec::from_iter(0..300)).await;
    wait_for_background_work().await;
    assert_eq!(
        cluster.list_layer_keys(&database).len(),
        database.attachment.describe().layer_count
    );
}
