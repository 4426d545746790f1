//! Eviction races, a full or failing disk, and corrupt files and objects.

use std::time::Duration;

use pagestore_bucket::{Interception, MemoryFaults, RequestKind};
use pagestore_storage::StorageConfig;
use pagestore_types::{ErrorCode, Lsn};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn evicting_a_replaced_layer_leaves_its_replacement() {
    let (cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(3).await;
    let pause = a.pause_at("eviction.after_selection", &database);
    let attachment = database.attachment.clone();
    let eviction = tokio::spawn(async move { attachment.maintenance.evict().await });
    pause.wait_until_reached().await;
    database.attachment.maintenance.compact().await.unwrap();
    pause.release();
    expect_prompt(eviction).await.unwrap().unwrap();
    wait_for_background_work().await;
    assert_eq!((a.disk.list_files().len(), cluster.list_layer_keys(&database).len()), (2, 2));
    database.verify(&[0]).await;
    let statistics = a.engine.get_statistics();
    assert_eq!((statistics.remote_block_reads, statistics.local_file_errors), (0, 0));
    expect_prompt(a.engine.delete(database.id)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_late_unlink_leaves_the_next_copy_of_the_layer() {
    let (_cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(1).await;
    for is_reattached in [false, true] {
        let pause = a.pause_at("local_file.before_unlink", &database);
        let attachment = database.attachment.clone();
        tokio::spawn(async move { attachment.maintenance.evict().await });
        pause.wait_until_reached().await;
        if is_reattached {
            database.move_between(&a, &b).await;
            database.move_between(&b, &a).await;
        }
        database.verify(&[0]).await;
        wait_for_background_work().await;
        pause.release();
        wait_for_background_work().await;
        assert_eq!(a.disk.list_files().len(), 1);
        database.verify(&[0]).await;
        assert_eq!(a.engine.get_statistics().local_file_errors, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn the_disk_limit_holds_while_reads_download_more_than_fits() {
    let config = StorageConfig { local_disk_bytes: 64 * 1024, ..create_manual_config() };
    let (_cluster, a, _, mut database) = start_cluster(config).await;
    a.disk.set_capacity(Some(64 * 1024));
    database.create_deltas(40).await;
    database.verify(&[0]).await;
    let statistics = a.engine.get_statistics();
    assert!(statistics.evicted_layers > 0 && statistics.downloaded_bytes > 0, "{statistics:?}");
    assert_eq!(statistics.local_file_errors, 0);
}

#[tokio::test(start_paused = true)]
async fn a_full_or_failing_disk_stops_no_read_flush_or_compaction() {
    let (_cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(3).await;
    a.disk.set_capacity(Some(a.disk.get_used_bytes()));
    database.create_deltas(3).await;
    database.verify(&[0]).await;
    assert!(a.engine.get_statistics().evicted_layers > 0);
    a.disk.set_failing(true);
    database.create_deltas(3).await;
    database.attachment.maintenance.compact().await.unwrap();
    database.verify(&[0]).await;
}

#[tokio::test(start_paused = true)]
async fn no_flipped_bit_or_truncation_of_a_local_file_changes_a_page() {
    let (_cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(1).await;
    let byte_count = database.attachment.describe().stored_bytes;
    for offset in 0..byte_count {
        let [(path, _)] = &a.disk.list_files()[..] else { panic!("expected one local file") };
        match offset % 2 {
            0 => a.disk.flip_bit(path, offset * 8 + offset % 7).unwrap(),
            _ => a.disk.truncate_file(path, offset as usize).unwrap(),
        }
        database.verify(&[0, 1, 2, 3]).await;
        database.attachment.maintenance.evict().await.unwrap();
        database.verify(&[0]).await;
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(a.engine.get_statistics().local_file_errors > byte_count * 9 / 10);
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_truncated_or_missing_object_is_an_error_and_never_a_page() {
    let (cluster, _a, _, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(1).await;
    let key = cluster.list_layer_keys(&database).remove(0);
    let content = cluster.store.get_object(&key).unwrap();
    let damages: [&dyn Fn(); 3] = [
        &|| cluster.store.corrupt_object(&key, 3),
        &|| cluster.store.set_object(&key, content.slice(..content.len() / 2)),
        &|| cluster.store.remove_object(&key),
    ];
    for damage in damages {
        database.attachment.maintenance.evict().await.unwrap();
        damage();
        let error = database.attachment.view.read_page(0, Lsn(1)).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::DataCorrupt, "{error}");
        cluster.store.set_object(&key, content.clone());
        database.verify(&[0, 1]).await;
        wait_for_background_work().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_reuses_an_old_copy_of_the_disk_where_it_is_still_valid() {
    let (mut cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(2).await;
    database.attachment.maintenance.compact().await.unwrap();
    database.create_deltas(2).await;
    let old_disk = a.disk.create_snapshot();
    database.attachment.maintenance.compact().await.unwrap();
    a.engine.shut_down().await;
    let restarted = cluster.start_server("a", old_disk).await;
    database.attach(&restarted).await;
    wait_for_background_work().await;
    assert_eq!(restarted.disk.list_files().len(), 2, "the merged deltas are removed");
    cluster.store.take_requests();
    database.check_read(0, 1, database.attachment.view.read_page(0, Lsn(1)).await);
    assert!(cluster.store.take_requests().iter().all(|request| request.kind != RequestKind::Get));
    database.verify(&[0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_prefetched_destination_reads_nothing_from_object_storage() {
    let (_cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(3).await;
    database.commit_additions(4).await;
    let hot_set = database.attachment.prepare_move().await.unwrap();
    b.engine.prefetch(database.id, hot_set, Duration::MAX).await.unwrap();
    assert_eq!(b.disk.list_files().len(), 3);
    database.move_between(&a, &b).await;
    database.verify(&[0, 3]).await;
    assert_eq!(b.engine.get_statistics().remote_block_reads, 0);
    assert_eq!((a.disk.list_files().len(), a.engine.get_statistics().local_disk_bytes), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_prefetch_stops_at_its_timeout() {
    let (cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(3).await;
    let hot_set = database.attachment.prepare_move().await.unwrap();
    let stall = cluster.intercept(&b, RequestKind::Get, ".delta", Interception::Stall);
    let prefetch = b.engine.prefetch(database.id, hot_set, Duration::from_millis(100));
    expect_prompt(prefetch).await.unwrap();
    drop(stall);
    database.move_between(&a, &b).await;
    database.verify(&[0, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn a_database_that_left_before_a_restart_returns_to_its_local_files() {
    let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(3).await;
    a.engine.prepare_restart(Duration::ZERO);
    database.move_between(&a, &b).await;
    a.engine.shut_down().await;
    let restarted = cluster.start_server("a", a.disk.create_snapshot()).await;
    database.move_between(&b, &restarted).await;
    database.verify(&[0, 3]).await;
    let statistics = restarted.engine.get_statistics();
    assert_eq!((statistics.remote_block_reads, statistics.downloaded_bytes), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn concurrent_remote_reads_of_neighboring_pages_share_requests() {
    let (cluster, _a, _, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(40_000).await;
    database.attachment.flusher.flush().await.unwrap();
    wait_for_background_work().await;
    database.attachment.maintenance.evict().await.unwrap();
    let latency = Duration::from_millis(10);
    cluster.store.set_faults(MemoryFaults { latency: latency..=latency, ..Default::default() });
    cluster.store.take_requests();

    let reads: Vec<_> = (0..128).map(|page| database.start_read(page, 1)).collect();
    for (page, read) in (0..).zip(reads) {
        database.check_read(page, 1, read.await.unwrap());
    }
    let request_count = cluster.store.take_requests().len();
    assert!((2..16).contains(&request_count), "request_count is {request_count}");
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_takes_only_layers_that_are_read_more_often_than_the_evicted_ones() {
    let config = StorageConfig { local_disk_bytes: 2 << 20, ..create_manual_config() };
    let (cluster, a, _, mut cold) = start_cluster(config).await;
    let mut busy = cluster.create_database(&a).await;
    cold.commit_additions(12_000).await;
    cold.attachment.flusher.flush().await.unwrap();
    cold.attachment.maintenance.evict().await.unwrap();
    for second in 1..=50 {
        busy.commit_additions(12_000).await;
        busy.attachment.flusher.flush().await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        if second % 10 == 0 {
            cold.check_read(0, 1, cold.start_read(0, 1).await.unwrap());
        }
    }
    assert_eq!(a.engine.get_statistics().downloaded_bytes, 0);

    for page in 0..10 {
        cold.check_read(page, 1, cold.start_read(page, 1).await.unwrap());
    }
    wait_for_background_work().await;
    assert!(a.engine.get_statistics().downloaded_bytes > 0);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_remote_reads_does_not_delay_another_database() {
    let (cluster, a, _, mut busy_database) = start_cluster(create_manual_config()).await;
    let mut other_database = cluster.create_database(&a).await;
    for (database, delta_count) in [(&mut busy_database, 512), (&mut other_database, 1)] {
        database.create_deltas(delta_count).await;
        database.attachment.maintenance.evict().await.unwrap();
    }
    // Together these request every layer at once, which takes 16 rounds of 32 requests.
    let backlog: Vec<_> = (1..=8).map(|index| busy_database.start_read(0, 64 * index)).collect();
    tokio::time::sleep(Duration::from_millis(1)).await;

    let start_time = tokio::time::Instant::now();
    other_database.check_read(0, 1, other_database.start_read(0, 1).await.unwrap());
    assert!(start_time.elapsed() <= Duration::from_millis(4), "{:?}", start_time.elapsed());
    assert!(!backlog.iter().all(|read| read.is_finished()));
}
