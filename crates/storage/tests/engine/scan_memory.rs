//! The server's own reads of pages hold a bounded part of the layers that they search.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestKind};
use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::StorageConfig;
use pagestore_types::Lsn;
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use tokio::time::sleep;

use crate::support::*;

const WRITE_BYTES: usize = PAGE_BYTES - 12;

fn create_config() -> StorageConfig {
    StorageConfig { local_disk_bytes: 0, ..create_manual_config() }
}

/// Commits and flushes an incompressible write to each of `pages`, which is no image.
async fn flush_writes(database: &mut Database, page_count: u64, pages: impl Iterator<Item = u64>) {
    let lsn = database.history.get_last_lsn() + 1;
    let mut random = SmallRng::seed_from_u64(lsn);
    let records = Vec::from_iter(pages.map(|page| {
        let mut data = vec![0; WRITE_BYTES];
        random.fill_bytes(&mut data);
        Record { page, operation: Operation::Write { offset: 0, data } }
    }));
    database.commit(Commit { lsn, page_count, records }).await;
    database.attachment.flusher.flush().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_inspection_of_a_page_reads_nothing_ahead() {
    const LAYER_COUNT: u64 = 8;
    let (_cluster, server, _, mut database) = start_cluster(create_config()).await;
    for _ in 0..LAYER_COUNT {
        flush_writes(&mut database, 1000, 0..1000).await;
    }
    database.attachment.maintenance.evict().await.unwrap();
    let page = database.attachment.view.inspect_page(0, Lsn(LAYER_COUNT)).await;
    database.check_read(0, LAYER_COUNT, page);
    let scanned_bytes = server.engine.get_statistics().scanned_bytes;
    assert!((1..2 * LAYER_COUNT * PAGE_BYTES as u64).contains(&scanned_bytes), "{scanned_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_database_replays_its_long_pages_in_one_task() {
    const PAGE_COUNT: u64 = 8;
    let (cluster, server, _, mut database) = start_cluster(create_config()).await;
    flush_writes(&mut database, PAGE_COUNT, 0..PAGE_COUNT).await;
    database.attachment.maintenance.evict().await.unwrap();
    let stall = cluster.intercept(&server, RequestKind::Get, ".delta", Interception::Stall);
    for page in 0..PAGE_COUNT {
        database.commit(create_additions(page + 2, PAGE_COUNT, [page; 256])).await;
    }
    let holders = database.attachment.describe().gate_holders;
    assert!(holders.contains(&("replay".to_owned(), 1)), "{holders:?}");
    stall.release();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(server.engine.get_statistics().long_page_replays, PAGE_COUNT);
}

#[tokio::test(start_paused = true)]
async fn an_image_over_very_many_deltas_reads_only_a_part_of_each_for_its_first_page() {
    const LAYER_COUNT: u64 = 100;
    let mut config = StorageConfig { max_concurrent_compactions: 1, ..create_config() };
    // The deltas are neither merged nor replaced before the last one.
    (config.compaction.merge_run_count, config.compaction.image_run_count) = (1000, 1000);
    let (mut cluster, server, _, mut database) = start_cluster(config).await;
    for _ in 0..LAYER_COUNT {
        flush_writes(&mut database, 600, 0..600).await;
    }
    cluster.config.compaction.image_run_count = 8;
    server.engine.shut_down().await;
    let server = cluster.crash_and_restart(&server, false).await;
    database.attach(&server).await;
    let layer_bytes = database.attachment.get_load().stored_bytes / LAYER_COUNT;

    // A scan reads the deltas one after the other, so it holds the windows of all after this many.
    let (count_scans, mut window_sizes) =
        (|| server.engine.get_statistics().scanned_bytes, Vec::new());
    while window_sizes.len() < LAYER_COUNT as usize {
        let scanned_bytes = count_scans();
        expect_timely(async {
            while count_scans() == scanned_bytes {
                sleep(Duration::from_micros(500)).await;
            }
        })
        .await;
        window_sizes.push(count_scans() - scanned_bytes);
    }
    let total_bytes: u64 = window_sizes.iter().sum();
    assert!(total_bytes < 8 << 20 && layer_bytes * LAYER_COUNT > 24 << 20, "{total_bytes} bytes");
    wait_for_background_work().await;
    assert!(server.engine.get_statistics().images > 0);
    database.verify(&[0, 599]).await;
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_fills_several_chunks_of_a_page_is_followed_by_an_image() {
    // One of these leaves a last chunk that is not long by itself.
    for record_count in (1030..1070).step_by(8) {
        let (_cluster, server, _, mut database) = start_cluster(create_config()).await;
        for _ in 0..3 {
            flush_writes(&mut database, 1, std::iter::repeat_n(0, record_count)).await;
        }
        database.attachment.maintenance.evict().await.unwrap();
        database.check_read(0, 3, database.attachment.view.inspect_page(0, Lsn(3)).await);
        let read_bytes = server.engine.get_statistics().scanned_bytes;
        assert!(read_bytes < 64 << 10, "{read_bytes} bytes after {record_count} records");
    }
}
