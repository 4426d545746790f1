//! The cached versions of pages: they save disk reads, and never outlast a change.

use std::time::Duration;

use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::StorageConfig;
use pagestore_types::{ErrorCode, Lsn};
use tokio::time::sleep;

use crate::support::*;

const PAGE_COUNT: u64 = 64;

fn create_config() -> StorageConfig {
    StorageConfig { shared_memory_bytes: 8 << 20, ..create_manual_config() }
}

async fn commit_images(database: &mut Database) {
    let lsn = database.history.get_last_lsn() + 1;
    let create_record = |page| {
        let data = (0..PAGE_BYTES as u64).map(|index| (((index * index + page) * lsn) >> 2) as u8);
        Record { page, operation: Operation::Image { data: data.collect() } }
    };
    let records = (0..PAGE_COUNT).map(create_record).collect();
    database.commit(Commit { lsn, page_count: PAGE_COUNT, records }).await;
}

async fn read_latest_pages(database: &Database) {
    let lsn = database.history.get_last_lsn();
    for page in 0..PAGE_COUNT {
        database.check_read(page, lsn, database.attachment.view.read_page(page, Lsn(lsn)).await);
    }
}

/// Page 5 is above the page count from LSN 3 through 5, and is zeros at LSN 6.
async fn create_pruned_delta(cluster: &Cluster, database: &mut Database) {
    database.commit(create_additions(1, 6, [0])).await;
    database.attachment.flusher.flush().await.unwrap();
    cluster.store.corrupt_object(&cluster.list_layer_keys(database)[0], 0);
    database.attachment.maintenance.evict().await.unwrap();
    for (lsn, page_count, page) in [(2, 6, 5), (3, 2, 1), (4, 2, 1)] {
        database.commit(create_additions(lsn, page_count, [page])).await;
    }
    database.attachment.retention.expire_versions(Lsn(4)).await.unwrap();
    // Pruning replaces the record of page 5 by an image of zeros at LSN 4, where `page_count` is 2.
    database.attachment.maintenance.compact().await.unwrap_err();
    database.commit(create_additions(5, 2, [1])).await;
    database.commit(create_additions(6, 6, [1])).await;
}

#[tokio::test(start_paused = true)]
async fn a_version_does_not_survive_a_shrink_that_has_been_collected() {
    let (_cluster, _, _, mut database) = start_cluster(create_config()).await;
    commit_images(&mut database).await;
    database.attachment.flusher.flush().await.unwrap();
    wait_for_background_work().await;
    read_latest_pages(&database).await;

    database.commit(create_additions(2, 1, [0])).await;
    database.attachment.flusher.flush().await.unwrap();
    database.commit(create_additions(3, PAGE_COUNT, [0])).await;
    database.attachment.flusher.flush().await.unwrap();
    database.attachment.retention.expire_versions(Lsn(3)).await.unwrap();
    database.attachment.maintenance.compact().await.unwrap();
    read_latest_pages(&database).await;
}

#[tokio::test(start_paused = true)]
async fn a_lookup_does_not_return_a_version_at_an_expired_lsn() {
    let (_cluster, _a, _, mut database) = start_cluster(create_config()).await;
    commit_images(&mut database).await;
    database.attachment.flusher.flush().await.unwrap();
    wait_for_background_work().await;
    read_latest_pages(&database).await;

    database.commit(create_additions(2, PAGE_COUNT, [0])).await;
    database.attachment.retention.expire_versions(Lsn(2)).await.unwrap();
    let error = database.attachment.view.try_read_page(5, Lsn(1)).unwrap_err();
    assert_eq!(error.code, ErrorCode::LsnExpired);
}

#[tokio::test(start_paused = true)]
async fn a_lookup_does_not_return_a_version_of_zeros_above_the_page_count() {
    let (cluster, _a, _, mut database) = start_cluster(create_config()).await;
    create_pruned_delta(&cluster, &mut database).await;
    let view = &database.attachment.view;
    database.check_read(5, 6, view.read_page(5, Lsn(6)).await);
    assert_eq!(view.try_read_page(5, Lsn(5)).unwrap_err().code, ErrorCode::PageOutOfRange);
}

#[tokio::test(start_paused = true)]
async fn a_version_from_a_pruned_delta_is_out_of_range_before_the_regrowth() {
    let (cluster, _a, _, mut database) = start_cluster(create_config()).await;
    create_pruned_delta(&cluster, &mut database).await;
    for lsn in [6, 5, 4] {
        database.check_read(5, lsn, database.attachment.view.read_page(5, Lsn(lsn)).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_database_that_overwrites_itself_keeps_its_latest_pages_cached() {
    let (_cluster, a, _, mut database) = start_cluster(create_config()).await;
    for _ in 0..2 {
        commit_images(&mut database).await;
        for _ in 0..36 {
            for _ in 0..20 {
                database.commit_additions(PAGE_COUNT).await;
            }
            database.attachment.flusher.flush().await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
    }
    // The deltas above the last images are several times as large as what remains of the cache.
    let mut withheld_bytes = 0;
    while a.engine.get_statistics().cache_bytes > 160 << 10 {
        withheld_bytes += 32 << 10;
        a.engine.withhold_cache_memory(withheld_bytes);
        sleep(Duration::from_millis(20)).await;
    }
    let lsn = database.history.get_last_lsn();
    for page in 0..PAGE_COUNT {
        let content = database.attachment.view.try_read_page(page, Lsn(lsn)).transpose();
        database.check_read(page, lsn, content.expect("the page is cached"));
    }
    database.verify(&[0, PAGE_COUNT - 1]).await;
}
