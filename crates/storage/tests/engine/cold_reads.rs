//! The first reads of a database after a takeover.

use std::time::Duration;

use futures::future::join_all;
use pagestore_bucket::{Interception, MemoryFaults, RequestFilter, RequestKind};
use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::StorageConfig;
use pagestore_types::{ErrorCode, Lsn};
use tokio::time::timeout;

use crate::support::*;

const PAGE_COUNT: u64 = (5 << 20) / PAGE_BYTES as u64;

async fn write_large_layer(database: &mut Database) {
    let create_record = |page| Record {
        page,
        operation: Operation::Image { data: vec![page as u8 | 1; PAGE_BYTES] },
    };
    let records = (0..PAGE_COUNT).map(create_record).collect();
    database.commit(Commit { lsn: 1, page_count: PAGE_COUNT, records }).await;
    database.attachment.flusher.flush().await.unwrap();
}

/// Returns a database with one layer of 5 MiB, on a new process of its server.
async fn restart_with_large_layer(keeps_disk: bool) -> (Cluster, Server, Database) {
    let config =
        StorageConfig { is_compression_enabled: false, ..StorageConfig::new(1 << 30, 1 << 30) };
    let (mut cluster, a, _, mut database) = start_cluster(config).await;
    write_large_layer(&mut database).await;
    let restarted = cluster.crash_and_restart(&a, keeps_disk).await;
    database.attach(&restarted).await;
    (cluster, restarted, database)
}

async fn check_pages(database: &Database, pages: impl Iterator<Item = u64>) {
    let check_page = async |page| {
        database.check_read(page, 1, database.attachment.view.read_page(page, Lsn(1)).await)
    };
    join_all(pages.map(check_page)).await;
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_cold_reads_shares_one_download_and_none_is_refused() {
    let (cluster, server, database) = restart_with_large_layer(false).await;
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(30)));
    check_pages(&database, 0..PAGE_COUNT).await;
    let statistics = server.engine.get_statistics();
    assert!(statistics.remote_block_reads < PAGE_COUNT / 20, "{}", statistics.remote_block_reads);
    assert!(statistics.downloaded_bytes < 6 << 20);
}

/// Stalls the download that `read_count` concurrent reads start. Each must be served or refused.
async fn assert_reads_end_without_download(read_count: u64) {
    let (cluster, _server, database) = restart_with_large_layer(false).await;
    check_pages(&database, PAGE_COUNT - 1..PAGE_COUNT).await;
    let filter = RequestFilter::new(RequestKind::Get, "/layers/").with_max_match_count(1);
    let _stall = cluster.store.intercept_requests(filter, Interception::Stall);
    let pages = PAGE_COUNT - 1 - read_count..PAGE_COUNT - 1;
    let reads =
        join_all(pages.clone().map(|page| database.attachment.view.read_page(page, Lsn(1))));
    let outcomes =
        timeout(Duration::from_secs(1), reads).await.expect("the reads wait for the download");
    for (page, outcome) in pages.zip(outcomes) {
        if !matches!(&outcome, Err(error) if error.code == ErrorCode::Throttled) {
            database.check_read(page, 1, outcome);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_few_cold_reads_do_not_wait_for_a_slow_download() {
    assert_reads_end_without_download(4).await;
}

#[tokio::test(start_paused = true)]
async fn many_cold_reads_do_not_wait_for_a_slow_download() {
    assert_reads_end_without_download(100).await;
}

#[tokio::test(start_paused = true)]
async fn consecutive_cold_reads_wait_only_once_for_a_slow_download_and_none_is_refused() {
    let (cluster, _server, database) = restart_with_large_layer(false).await;
    check_pages(&database, PAGE_COUNT - 1..PAGE_COUNT).await;
    let filter = RequestFilter::new(RequestKind::Get, "/layers/").with_max_match_count(1);
    let _stall = cluster.store.intercept_requests(filter, Interception::Stall);
    let reads = async {
        for start in (1..=10).map(|index| PAGE_COUNT - 1 - 50 * index) {
            check_pages(&database, start..start + 50).await;
        }
    };
    timeout(Duration::from_secs(1), reads).await.expect("the reads wait for the download");
}

#[tokio::test(start_paused = true)]
async fn cold_reads_are_served_while_loads_are_queueing() {
    let config =
        StorageConfig { is_compression_enabled: false, ..StorageConfig::new(1 << 30, 1 << 30) };
    let (mut cluster, a, _, first) = start_cluster(config).await;
    let mut databases = [first, cluster.create_database(&a).await];
    for database in &mut databases {
        write_large_layer(database).await;
    }
    // The buffers for downloads hold one of the layers.
    cluster.config.file_buffer_bytes = 24 << 20;
    let server = cluster.crash_and_restart(&a, false).await;
    for database in &mut databases {
        database.attach(&server).await;
        check_pages(database, PAGE_COUNT - 1..PAGE_COUNT).await;
    }
    let filter = RequestFilter::new(RequestKind::Get, "/layers/").with_max_match_count(1);
    let _stall = cluster.store.intercept_requests(filter, Interception::Stall);
    for database in &databases {
        let reads = check_pages(database, PAGE_COUNT - 5..PAGE_COUNT - 1);
        timeout(Duration::from_secs(1), reads).await.expect("the reads wait for the download");
    }
    let reads = check_pages(&databases[1], PAGE_COUNT - 105..PAGE_COUNT - 5);
    timeout(Duration::from_secs(1), reads).await.expect("the reads wait for the download");
}

#[tokio::test(start_paused = true)]
async fn a_restarted_server_loads_a_layer_from_its_disk_after_a_few_misses() {
    let (_cluster, server, database) = restart_with_large_layer(true).await;
    check_pages(&database, 0..4).await;
    wait_for_background_work().await;
    check_pages(&database, 0..PAGE_COUNT).await;
    let statistics = server.engine.get_statistics();
    assert!(statistics.disk_block_reads < 20, "{}", statistics.disk_block_reads);
    assert_eq!(statistics.downloaded_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn one_cold_read_does_not_download_a_large_layer() {
    let (_cluster, server, database) = restart_with_large_layer(false).await;
    check_pages(&database, PAGE_COUNT - 1..PAGE_COUNT).await;
    wait_for_background_work().await;
    assert_eq!(server.engine.get_statistics().downloaded_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn a_database_that_moves_back_to_a_full_cache_is_prefetched_again() {
    let config = StorageConfig { shared_memory_bytes: 64 << 10, ..create_manual_config() };
    let (_cluster, a, b, mut database) = start_cluster(config).await;
    database.commit_additions(2000).await;
    database.attachment.flusher.flush().await.unwrap();
    for (source, destination) in [(&a, &b), (&b, &a)] {
        let hot_set = source.engine.prepare_move(database.id).await.unwrap();
        destination.engine.prefetch(database.id, hot_set, Duration::MAX).await.unwrap();
        database.move_between(source, destination).await;
        assert_eq!(destination.disk.list_files().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_merge_of_remote_layers_overlaps_its_round_trips() {
    const ROUND_TRIP: Duration = Duration::from_millis(30);
    const WINDOW_COUNT: u32 = 48;
    let page_size = pagestore_types::PageSize::MAX;
    let config = StorageConfig { is_compression_enabled: false, ..StorageConfig::new(4 << 30, 0) };
    let (cluster, a, _, _) = start_cluster(config).await;
    let mut database = cluster.create_database_with_page_size(&a, page_size).await;
    let page_count = 8 * u64::from(WINDOW_COUNT);
    let create_record = |page| Record {
        page,
        operation: Operation::Image { data: vec![page as u8 | 1; page_size.as_usize()] },
    };
    database
        .commit(Commit {
            lsn: 1,
            page_count,
            records: (0..page_count).map(create_record).collect(),
        })
        .await;
    database.attachment.flusher.flush().await.unwrap();
    wait_for_background_work().await;
    database.attachment.maintenance.evict().await.unwrap();

    cluster.store.set_faults(MemoryFaults::with_latency(ROUND_TRIP));
    let start_time = tokio::time::Instant::now();
    database.attachment.maintenance.compact().await.unwrap();
    assert!(start_time.elapsed() < ROUND_TRIP * WINDOW_COUNT / 2, "{:?}", start_time.elapsed());
    assert!(a.engine.get_statistics().scanned_bytes >= page_count << 16);
    check_pages(&database, 0..page_count).await;
}

#[tokio::test(start_paused = true)]
async fn reads_of_cold_layers_download_no_more_than_the_disk_holds() {
    const LAYER_PAGE_COUNT: u64 = (512 << 10) / PAGE_BYTES as u64;
    let local_disk_bytes = 2 << 20;
    let config =
        StorageConfig { local_disk_bytes, is_compression_enabled: false, ..create_manual_config() };
    let (mut cluster, a, _, mut database) = start_cluster(config).await;
    let create_record =
        |page| Record { page, operation: Operation::Image { data: vec![1; PAGE_BYTES] } };
    for lsn in 1..=16 {
        let page_count = lsn * LAYER_PAGE_COUNT;
        let records = (page_count - LAYER_PAGE_COUNT..page_count).map(create_record).collect();
        database.commit(Commit { lsn, page_count, records }).await;
        database.attachment.flusher.flush().await.unwrap();
    }
    let restarted = cluster.crash_and_restart(&a, false).await;
    database.attach(&restarted).await;
    let reads = (0..16).map(|index| database.start_read(index * LAYER_PAGE_COUNT, 16));
    for (index, outcome) in (0..).zip(join_all(reads).await) {
        database.check_read(index * LAYER_PAGE_COUNT, 16, outcome.unwrap());
    }
    wait_for_background_work().await;
    let downloaded_bytes = restarted.engine.get_statistics().downloaded_bytes;
    assert!((1..=local_disk_bytes).contains(&downloaded_bytes), "{downloaded_bytes}");
}
