//! Single blocks on a local disk that has no room for their layers.

use std::{ops::Range, time::Duration};

use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::StorageConfig;
use pagestore_types::Lsn;
use tokio::time::sleep;

use crate::support::*;

const DISK_BYTES: u64 = 1 << 20;
const PAGE_COUNT: u64 = 4 * DISK_BYTES / PAGE_BYTES as u64;
const HOT_PAGES: Range<u64> = 100..110;

/// Returns a database with one layer of four times `DISK_BYTES`, whose `HOT_PAGES` are on the disk.
async fn start_with_block_file() -> (Cluster, Server, Server, Database) {
    let mut config = StorageConfig {
        local_disk_bytes: DISK_BYTES,
        is_compression_enabled: false,
        max_commit_bytes: 8 << 20,
        ..create_manual_config()
    };
    config.compaction.target_layer_bytes = 8 << 20;
    let (cluster, a, b, mut database) = start_cluster(config).await;
    let create_record = |page: u64| {
        let data = (page + 1).to_le_bytes().repeat(PAGE_BYTES / 8);
        Record { page, operation: Operation::Image { data } }
    };
    let records = (0..PAGE_COUNT).map(create_record).collect();
    database.commit(Commit { lsn: 1, page_count: PAGE_COUNT, records }).await;
    database.attachment.flusher.flush().await.unwrap();
    check_pages_twice(&database, HOT_PAGES).await;
    wait_for_background_work().await;
    assert_eq!(a.disk.list_files().len(), 1);
    (cluster, a, b, database)
}

async fn check_pages_twice(database: &Database, pages: Range<u64>) {
    for page in pages.flat_map(|page| [page; 2]) {
        database.check_read(page, 1, database.attachment.view.read_page(page, Lsn(1)).await);
    }
}

#[tokio::test(start_paused = true)]
async fn repeatedly_read_blocks_are_served_from_the_disk_and_others_are_not_written() {
    let (_cluster, a, _, database) = start_with_block_file().await;
    let initial = a.engine.get_statistics();
    check_pages_twice(&database, HOT_PAGES).await;
    // Each read needs an index block and a chunk.
    let read_count = a.engine.get_statistics().disk_block_reads - initial.disk_block_reads;
    assert!(read_count >= 4 * HOT_PAGES.count() as u64, "read_count is {read_count}");
    for page in 0..HOT_PAGES.start {
        database.check_read(page, 1, database.attachment.view.read_page(page, Lsn(1)).await);
    }
    wait_for_background_work().await;
    let statistics = a.engine.get_statistics();
    assert_eq!(
        (statistics.local_written_blocks, statistics.local_file_errors),
        (initial.local_written_blocks, 0)
    );
}

#[tokio::test(start_paused = true)]
async fn block_files_stay_within_the_disk_limit() {
    let (_cluster, a, _, database) = start_with_block_file().await;
    a.disk.set_capacity(Some(DISK_BYTES));
    check_pages_twice(&database, 0..PAGE_COUNT / 3).await;
    let statistics = a.engine.get_statistics();
    assert!(statistics.local_written_blocks > PAGE_COUNT / 4, "{statistics:?}");
    assert_eq!(statistics.local_file_errors, 0);
    wait_for_background_work().await;
    database.attachment.maintenance.evict().await.unwrap();
    assert_eq!((a.disk.list_files(), a.engine.get_statistics().local_disk_bytes), (vec![], 0));
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_or_truncated_block_file_is_replaced_and_changes_no_page() {
    let (_cluster, a, _, database) = start_with_block_file().await;
    for error_count in 1..=8 {
        let [(path, byte_count)] = &a.disk.list_files()[..] else { panic!("expected one file") };
        match error_count % 2 {
            0 => a.disk.flip_bit(path, byte_count * 8 - error_count).unwrap(),
            _ => a.disk.truncate_file(path, (byte_count * error_count / 8) as usize).unwrap(),
        }
        for _ in 0..2 {
            check_pages_twice(&database, HOT_PAGES).await;
        }
        wait_for_background_work().await;
        assert_eq!(a.engine.get_statistics().local_file_errors, error_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_block_file_is_removed_with_its_layer() {
    let (_cluster, a, _, mut database) = start_with_block_file().await;
    let (path, _) = a.disk.list_files().remove(0);
    database.commit(create_additions(2, PAGE_COUNT, [0])).await;
    database.attachment.maintenance.compact().await.unwrap();
    wait_for_background_work().await;
    assert!(a.disk.list_files().iter().all(|(other_path, _)| *other_path != path));
}

#[tokio::test(start_paused = true)]
async fn a_restart_removes_block_files() {
    let (mut cluster, a, _, mut database) = start_with_block_file().await;
    let restarted = cluster.crash_and_restart(&a, true).await;
    database.attach(&restarted).await;
    wait_for_background_work().await;
    assert_eq!(restarted.disk.list_files(), []);
    check_pages_twice(&database, HOT_PAGES).await;
}

#[tokio::test(start_paused = true)]
async fn a_shutdown_ends_queued_appends_and_leaves_no_block_file() {
    let (cluster, a, b, database) = start_with_block_file().await;
    a.disk.set_latency(Duration::from_millis(100));
    database.attachment.maintenance.evict().await.unwrap();
    check_pages_twice(&database, HOT_PAGES).await;
    sleep(Duration::from_millis(250)).await;
    assert_eq!(a.disk.list_files().len(), 1);
    expect_timely(a.engine.release(database.id, Some(b.address.clone()))).await.unwrap();
    cluster.expect_no_operations(&a, &database, || {}).await;
    assert_eq!((a.disk.list_files(), a.engine.get_statistics().local_disk_bytes), (vec![], 0));
}
