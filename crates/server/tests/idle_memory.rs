//! The heap that an idle database and an idle connection retain. The allocator counts the whole
//! process, so this binary has one test.

#[expect(dead_code, reason = "the other test binary uses the rest")]
#[path = "server/support.rs"]
mod support;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use crate::support::{TestServer, assert_pages, create_read};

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
    assert!(database_bytes < 16 << 10, "{database_bytes}");
    assert!(connection_bytes < 16 << 10, "{connection_bytes}");
}
