//! What one database holds or leaves behind does not block the others, and is given back.

use std::time::Duration;

use futures::future::join_all;
use pagestore_bucket::{Interception, MemoryFaults, RequestKind};
use pagestore_manifest::{MAX_BRANCH_COUNT, read_manifest, replace_manifest};
use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::StorageConfig;
use pagestore_types::{DatabaseId, DatabaseSettings, ErrorCode, Lsn};
use tokio::time::{Instant, sleep};

use crate::support::*;

fn create_images(page_count: u64) -> Commit {
    let operation = Operation::Image { data: vec![1; PAGE_BYTES] };
    let records = (0..page_count).map(|page| Record { page, operation: operation.clone() });
    Commit { lsn: 1, page_count, records: records.collect() }
}

#[tokio::test(start_paused = true)]
async fn stuck_large_final_flushes_do_not_delay_a_small_one() {
    let mut config = StorageConfig::new(1 << 30, 0);
    config.max_final_flush_bytes = 4 << 20;
    let (cluster, a, b, mut small) = start_cluster(config).await;
    let mut pauses = Vec::new();
    for _ in 0..3 {
        let mut database = cluster.create_database(&a).await;
        database.commit(create_images(8000)).await;
        pauses.push(a.pause_at("shutdown.before_final_flush", &database));
        a.start_release(&database, &b);
    }
    small.commit_additions(4).await;
    sleep(Duration::from_secs(1)).await;
    expect_prompt(small.move_between(&a, &b)).await;
    small.verify(&[0]).await;
}

#[tokio::test(start_paused = true)]
async fn stuck_final_flushes_do_not_delay_a_large_one() {
    let config = StorageConfig { max_final_flush_bytes: 100_000, ..create_manual_config() };
    let (cluster, a, b, _) = start_cluster(config).await;
    let (mut pauses, mut releases) = (Vec::new(), Vec::new());
    for index in 0..3 {
        let mut database = cluster.create_database(&a).await;
        // The memory layer takes about 45,000 bytes.
        database.commit(create_additions(1, 4, std::iter::repeat_n(0, 1000))).await;
        pauses.extend((index < 2).then(|| a.pause_at("shutdown.before_release", &database)));
        releases.push(a.start_release(&database, &b));
    }
    sleep(Duration::from_secs(2)).await;
    assert!(releases[2].is_finished(), "the move has waited for other databases");
}

#[tokio::test(start_paused = true)]
async fn stuck_uploads_of_all_unflushed_commits_do_not_delay_a_large_final_flush() {
    let mut config = StorageConfig::new(256 << 20, 0);
    // No flush starts before the releases.
    config.max_open_layer_bytes = u64::MAX;
    let (cluster, a, b, _) = start_cluster(config).await;
    let (mut stalls, mut databases) = (Vec::new(), Vec::new());
    // Together they exceed the sixteenth of the memory that is not borrowed from the cache.
    for page_count in [[2000; 10].as_slice(), &[4400; 4]].concat() {
        let mut database = cluster.create_database(&a).await;
        let key = format!("{}/layers/", database.id);
        stalls.push(cluster.intercept(&a, RequestKind::Put, &key, Interception::Stall));
        expect_timely(database.commit(create_images(page_count))).await;
        databases.push(database);
    }
    databases.iter().for_each(|database| drop(a.start_release(database, &b)));
    let mut healthy = cluster.create_database(&a).await;
    healthy.commit(create_images(4400)).await;
    sleep(Duration::from_secs(1)).await;
    expect_prompt(a.start_release(&healthy, &b)).await.unwrap().unwrap();
    healthy.attach(&b).await;
    healthy.verify(&[0]).await;
}

/// A known issue.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the move has waited for other databases")]
async fn stuck_uploads_beyond_max_final_flush_bytes_do_not_delay_a_large_final_flush() {
    // With the default limit, only the commits of a store outage that leave no room for their copy can exceed it.
    let config = StorageConfig { max_final_flush_bytes: 100_000, ..create_manual_config() };
    let (cluster, a, b, _) = start_cluster(config).await;
    let (mut stalls, mut releases) = (Vec::new(), Vec::new());
    for index in 0..3 {
        let mut database = cluster.create_database(&a).await;
        // The memory layer takes about 45,000 bytes.
        database.commit(create_additions(1, 4, std::iter::repeat_n(0, 1000))).await;
        if index < 2 {
            let key = format!("{}/layers/", database.id);
            stalls.push(cluster.intercept(&a, RequestKind::Put, &key, Interception::Stall));
        }
        releases.push(a.start_release(&database, &b));
        sleep(Duration::from_millis(200)).await;
    }
    sleep(Duration::from_secs(2)).await;
    assert!(releases[2].is_finished(), "the move has waited for other databases");
}

/// Returns the time until 2,000 databases of a crashed server, each with an unflushed commit, have served a read.
async fn measure_takeover_duration(background_latency: Duration) -> Duration {
    let (mut cluster, a, _, _) = start_cluster(StorageConfig::new(1 << 30, 1 << 30)).await;
    let create_database = async |_| {
        let mut database = cluster.create_database(&a).await;
        database.commit_additions(1).await;
        database
    };
    let mut databases = join_all((0..2000).map(create_database)).await;
    cluster.background_latency = Some(background_latency);
    let successor = cluster.crash_and_restart(&a, false).await;
    let start_time = Instant::now();
    join_all(databases.iter_mut().map(async |database| {
        database.attach(&successor).await;
        database.check_read(0, 1, database.attachment.view.read_page(0, Lsn(1)).await);
    }))
    .await;
    start_time.elapsed()
}

/// A known issue: beyond 16 concurrent attaches, even one that a request waits for runs on the background
/// executor. The latency of that executor's store requests models its run queue on a saturated server.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "reads have waited for the background executor")]
async fn reads_after_a_takeover_do_not_wait_for_a_saturated_background_executor() {
    let queue_delay = Duration::from_secs(1);
    let duration = measure_takeover_duration(Duration::ZERO).await;
    assert!(duration < queue_delay, "an idle server took {duration:?}");
    let duration = measure_takeover_duration(queue_delay).await;
    assert!(duration < queue_delay, "reads have waited for the background executor: {duration:?}");
}

#[tokio::test(start_paused = true)]
async fn stuck_flushes_and_compactions_do_not_delay_a_move() {
    let (cluster, a, b, mut healthy) = start_cluster(create_small_config()).await;
    let mut pauses = Vec::new();
    for index in 0..16 {
        let mut database = cluster.create_database(&a).await;
        if index < 4 {
            pauses.push(a.pause_at("compaction.before_upload", &database));
            database.create_deltas(8).await;
        } else {
            pauses.push(a.pause_at("flush.before_upload", &database));
            database.commit(create_images(100)).await;
        }
    }
    healthy.commit(create_images(100)).await;
    sleep(Duration::from_secs(1)).await;
    expect_prompt(a.start_release(&healthy, &b)).await.unwrap().unwrap();
    healthy.attach(&b).await;
    healthy.verify(&[0]).await;
}

#[tokio::test(start_paused = true)]
async fn the_size_limit_applies_to_commits_in_progress() {
    let set_limit = async |database: &Database| {
        let change =
            |it: &mut DatabaseSettings| it.limits.max_size_bytes = Some(10 * PAGE_BYTES as u64);
        database.attachment.settings.change_settings(change).await.unwrap();
    };
    let (_cluster, _a, _, mut database) = start_cluster(create_small_config()).await;
    database.commit_additions(100).await;
    let stream = database.send_stream(&create_additions(2, 200, [0])).await;
    set_limit(&database).await;
    let outcome = database.start_stream_commit(stream).await.unwrap();
    assert_eq!(outcome.unwrap_err().code, ErrorCode::TooLarge);

    // A database above its limit may keep its size, until a commit that shrinks it is admitted.
    database.commit_as_stream(create_additions(2, 100, [0])).await;
    let submit = |lsn, page_count| {
        let commit = encode_commit(lsn - 1, &create_additions(lsn, page_count, [0]));
        database.attachment.writer.submit_commit(database.epoch, commit).map_err(|error| error.code)
    };
    let _tickets = [submit(3, 100).unwrap(), submit(4, 5).unwrap()];
    assert_eq!(submit(5, 100).err(), Some(ErrorCode::TooLarge));
}

#[tokio::test(start_paused = true)]
async fn purged_branches_do_not_count_against_the_branch_limit() {
    let (cluster, a, _, mut parent) = start_cluster(create_manual_config()).await;
    a.engine.release(parent.id, Some(a.address.clone())).await.unwrap();
    let bucket = cluster.store.connect();
    let stored = read_manifest(&bucket, parent.id).await.unwrap().unwrap();
    let mut manifest = stored.manifest.clone();
    manifest.branch_ids = (1..=MAX_BRANCH_COUNT as u128).map(DatabaseId).collect();
    for &id in &manifest.branch_ids {
        let mut tombstone = pagestore_manifest::Manifest::new(id, PAGE_SIZE, None, None);
        tombstone.origin_id = Some(parent.id);
        tombstone.mark_deleted();
        pagestore_manifest::create_manifest(&bucket, tombstone).await.unwrap();
    }
    replace_manifest(&bucket, &stored, manifest).await.unwrap();
    parent.attach(&a).await;
    expect_timely(parent.create_branch(0, &a)).await.unwrap();
    assert_eq!(cluster.read_manifest(&parent).await.branch_ids.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_failed_unlink_is_repeated_and_its_file_stays_counted() {
    let (_cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(3).await;
    wait_for_background_work().await;
    let used_bytes = a.engine.get_statistics().local_disk_bytes;
    assert_eq!(a.disk.list_files().len(), 3);
    a.disk.set_failing(true);
    expect_timely(database.attachment.maintenance.evict()).await.unwrap();
    wait_for_background_work().await;
    assert_eq!(a.engine.get_statistics().local_disk_bytes, used_bytes);
    a.disk.set_failing(false);
    wait_for_background_work().await;
    assert_eq!((a.disk.list_files(), a.engine.get_statistics().local_disk_bytes), (vec![], 0));
}

#[tokio::test(start_paused = true)]
async fn a_manifest_copy_whose_upload_a_move_has_cancelled_is_swept() {
    let (cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    wait_for_background_work().await;
    let upload = cluster.intercept(&a, RequestKind::Put, ".manifest", Interception::StallThenApply);
    let attachment = database.attachment.clone();
    tokio::spawn(async move { attachment.settings.raise_name_version(1).await });
    upload.wait_until_reached().await;
    database.move_between(&a, &b).await;
    database.attachment.settings.raise_name_version(2).await.unwrap();
    drop(upload);
    sleep(Duration::from_secs(600)).await;
    let keys = cluster.store.list_keys(&format!("databases/{}/layers/", database.id));
    assert_eq!(keys.iter().filter(|key| key.ends_with(".manifest")).count(), 1, "{keys:?}");
}

#[tokio::test(start_paused = true)]
async fn a_prefetch_starts_nothing_once_its_server_is_told_of_the_deletion() {
    let (cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(60).await;
    wait_for_background_work().await;
    let hot_set = a.engine.prepare_move(database.id).await.unwrap();
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(500)));
    let (engine, id) = (b.engine.clone(), database.id);
    let prefetch = tokio::spawn(async move { engine.prefetch(id, hot_set, Duration::MAX).await });
    sleep(Duration::from_millis(1200)).await;
    a.engine.delete(id).await.unwrap();
    assert!(!prefetch.is_finished());
    expect_prompt(b.engine.finish_release(id)).await;
    cluster.expect_no_operations(&b, &database, || {}).await;
    assert_eq!(b.disk.list_files(), []);
}
