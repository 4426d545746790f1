//! The page directory: it saves searches and disk reads, stays within the cache, and never outlasts a change.

use std::time::Duration;

use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::StorageConfig;
use pagestore_types::{ErrorCode, Lsn};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::sleep;

use crate::{planned_reads::check_planned_read, support::*};

/// The pages fill two leaves. A leaf with a few small pages is worth no more than one of those.
const PAGE_COUNT: u64 = 60;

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

/// Reads every page at `lsn`. Returns the number of searches, and the most blocks that a read has needed.
/// Both omit the few reads that have had to fetch an index.
async fn measure_reads(
    cluster: &Cluster,
    server: &Server,
    database: &Database,
    lsn: u64,
) -> (u64, usize) {
    let (mut search_count, mut max_block_count, mut slow_count) = (0, 0, 0);
    for page in 0..PAGE_COUNT {
        let earlier_count = server.engine.get_statistics().page_searches;
        let mut random = SmallRng::seed_from_u64(page);
        let Some(block_count) =
            check_planned_read(cluster, database, (page, lsn), &mut random).await
        else {
            slow_count += 1;
            continue;
        };
        let page_search_count = server.engine.get_statistics().page_searches - earlier_count;
        assert!(page_search_count <= 1, "page {page} has needed {page_search_count} searches");
        search_count += page_search_count;
        max_block_count = max_block_count.max(block_count);
    }
    assert!(slow_count <= PAGE_COUNT / 8, "{slow_count} reads have needed the slow path");
    (search_count, max_block_count)
}

async fn limit_cache(server: &Server, byte_count: u64) {
    server.engine.limit_cache(byte_count);
    sleep(Duration::from_millis(200)).await;
}

/// Adds `count` deltas with one record for each page, too slowly for the pages to be pinned.
async fn flush_additions(database: &mut Database, count: usize) {
    for _ in 0..count {
        database.commit_additions(PAGE_COUNT).await;
        database.attachment.flusher.flush().await.unwrap();
        sleep(Duration::from_secs(2)).await;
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
    let (cluster, a, _, mut database) = start_cluster(create_config()).await;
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
    limit_cache(&a, 160 << 10).await;
    assert!(a.engine.get_statistics().page_directory_bytes <= 160 << 10);
    let lsn = database.history.get_last_lsn();
    for page in 0..PAGE_COUNT {
        let content = database.attachment.view.try_read_page(page, Lsn(lsn)).transpose();
        database.check_read(page, lsn, content.expect("the page is cached"));
    }
    // A read of history searches once, and names a chunk of each run that it needs.
    let (search_count, max_block_count) = measure_reads(&cluster, &a, &database, 70).await;
    assert!(search_count > 0 && max_block_count >= 3, "{search_count} {max_block_count}");
    database.verify(&[0, PAGE_COUNT - 1]).await;
}

#[tokio::test(start_paused = true)]
async fn reads_of_the_latest_version_and_of_history_need_no_search_after_the_first() {
    let (cluster, a, _, mut database) = start_cluster(create_config()).await;
    commit_images(&mut database).await;
    database.attachment.flusher.flush().await.unwrap();
    wait_for_background_work().await;
    assert_eq!(measure_reads(&cluster, &a, &database, 1).await, (PAGE_COUNT, 0));
    flush_additions(&mut database, 20).await;
    database.attachment.maintenance.compact().await.unwrap();
    database.commit_additions(PAGE_COUNT).await;
    for lsn in (1..=22).rev().chain(1..=22) {
        assert_eq!(measure_reads(&cluster, &a, &database, lsn).await, (0, 0), "lsn {lsn}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_search_restores_an_evicted_tail() {
    let (cluster, a, _, mut database) = start_cluster(create_config()).await;
    commit_images(&mut database).await;
    database.attachment.flusher.flush().await.unwrap();
    wait_for_background_work().await;
    read_latest_pages(&database).await;
    flush_additions(&mut database, 3).await;
    limit_cache(&a, 0).await;
    assert_eq!(a.engine.get_statistics().page_directory_bytes, 0);

    // The indexes and the tails fit, but not all pages.
    limit_cache(&a, 48 << 10).await;
    let (search_count, max_block_count) = measure_reads(&cluster, &a, &database, 4).await;
    assert!(search_count >= PAGE_COUNT / 2 && max_block_count == 4);
    // The reads that have fetched an index have stored no address.
    let (search_count, _) = measure_reads(&cluster, &a, &database, 4).await;
    assert!(search_count <= PAGE_COUNT / 8, "{search_count} searches");
    assert_eq!(measure_reads(&cluster, &a, &database, 4).await, (0, 1));
}

#[tokio::test(start_paused = true)]
async fn only_databases_that_are_read_have_a_directory_and_only_while_they_are_attached() {
    let (_cluster, a, b, mut database) = start_cluster(create_config()).await;
    commit_images(&mut database).await;
    flush_additions(&mut database, 2).await;
    assert_eq!(a.engine.get_statistics().page_directory_bytes, 0);
    read_latest_pages(&database).await;
    assert!(a.engine.get_statistics().page_directory_bytes > 0);
    database.move_between(&a, &b).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(a.engine.get_statistics().page_directory_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn hot_pages_stay_cached_during_hours_of_scattered_reads_and_writes() {
    const CACHE_BYTES: u64 = 256 << 10;
    const HOT_PAGE_COUNT: u64 = 16;
    let config = StorageConfig { max_concurrent_compactions: 1, ..create_config() };
    let (cluster, a, _, mut database) = start_cluster(config).await;
    limit_cache(&a, CACHE_BYTES).await;
    let mut random = SmallRng::seed_from_u64(0);
    let mut miss_count = 0;
    for lsn in 1..=1000 {
        // Each cold page has a leaf of its own.
        let cold_pages = [(); 8].map(|()| random.random_range(1..2000) << 30);
        let pages = cold_pages.into_iter().chain([lsn % HOT_PAGE_COUNT]);
        database.commit(create_additions(lsn, u64::MAX, pages)).await;
        if lsn % 50 == 0 {
            database.attachment.flusher.flush().await.unwrap();
        }
        for page in cold_pages {
            check_planned_read(&cluster, &database, (page, lsn), &mut random).await;
        }
        let search_count = a.engine.get_statistics().page_searches;
        for page in 0..HOT_PAGE_COUNT {
            check_planned_read(&cluster, &database, (page, lsn), &mut random).await;
        }
        let statistics = a.engine.get_statistics();
        miss_count += statistics.page_searches - search_count;
        assert!(statistics.page_directory_bytes <= CACHE_BYTES + CACHE_BYTES / 256);
        sleep(Duration::from_secs(10)).await;
    }
    assert!(miss_count <= 2 * HOT_PAGE_COUNT, "{miss_count} reads of hot pages have searched");
}

#[tokio::test(start_paused = true)]
async fn a_partition_gets_an_image_once_many_misses_have_needed_several_chunks() {
    let mut config = StorageConfig { max_concurrent_compactions: 1, ..create_config() };
    config.compaction.target_layer_bytes = 64 << 10;
    (config.compaction.merge_run_count, config.compaction.image_run_count) = (4, 8);
    let (cluster, a, _, mut database) = start_cluster(config).await;
    let mut random = SmallRng::seed_from_u64(0);
    // The records of a page are too many for a tail, and the deltas are too large for a merge.
    let mut flush_writes = async |database: &mut Database| {
        let records = (0..PAGE_COUNT).map(|page| {
            let data = (0..200).map(|_| random.random()).collect();
            Record { page, operation: Operation::Write { offset: 0, data } }
        });
        let lsn = database.history.get_last_lsn() + 1;
        database.commit(Commit { lsn, page_count: PAGE_COUNT, records: records.collect() }).await;
        database.attachment.flusher.flush().await.unwrap();
        wait_for_background_work().await;
    };
    limit_cache(&a, 24 << 10).await;
    for _ in 0..4 {
        flush_writes(&mut database).await;
    }
    assert_eq!(measure_reads(&cluster, &a, &database, 4).await.1, 4);
    flush_writes(&mut database).await;
    assert_eq!(a.engine.get_statistics().images, 0);

    for _ in 0..10 {
        measure_reads(&cluster, &a, &database, 5).await;
    }
    flush_writes(&mut database).await;
    assert_eq!(a.engine.get_statistics().images, 1);
    assert!(measure_reads(&cluster, &a, &database, 6).await.1 <= 1);
}
