//! Valid data in the wrong object or file, and objects that are missing or damaged.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestKind};
use pagestore_manifest::get_manifest_key;
use pagestore_platform::MemoryDisk;
use pagestore_reference as reference;
use pagestore_storage::AttachMode;
use pagestore_types::{ApiError, ErrorCode, Lsn, compute_checksum, envelope::FormatLevel};
use tokio::time::sleep;

use crate::support::{
    Cluster, Database, PAGE_BYTES, create_additions, create_manual_config, create_small_config,
    expect_timely, start_cluster, wait_for_background_work,
};

#[track_caller]
fn assert_damage<T>(outcome: Result<T, ApiError>, key: &str) {
    let error = outcome.err().expect("the request fails");
    assert!(error.code == ErrorCode::DataCorrupt && error.message.contains(key), "{error}");
}

/// Flushes an incompressible page that ends with its own CRC-32C.
async fn flush_self_checksummed_page(database: &mut Database, seed: u32) {
    let words = (1..PAGE_BYTES as u32 / 4)
        .map(|index| compute_checksum(&(seed << 16 | index).to_le_bytes()));
    let mut data: Vec<u8> = words.flat_map(u32::to_le_bytes).collect();
    data.extend(compute_checksum(&data).to_le_bytes());
    let records =
        vec![reference::Record { page: 0, operation: reference::Operation::Image { data } }];
    database.commit(reference::Commit { lsn: 1, page_count: 1, records }).await;
    database.attachment.flusher.flush().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_layer_of_another_database_is_an_error_and_never_a_page() {
    let cases = [(FormatLevel::V1, false), (FormatLevel::V2, false), (FormatLevel::V2, true)];
    for (format_level, is_only_chunk_replaced) in cases {
        let mut cluster = Cluster::new(create_manual_config());
        let server = cluster.start_server("a", MemoryDisk::new()).await;
        let mut layers = Vec::new();
        for seed in 0..8 {
            let mut database = cluster.create_database(&server).await;
            flush_self_checksummed_page(&mut database, seed).await;
            cluster.downgrade_database(&server, &mut database, format_level).await;
            let key = cluster.list_layer_keys(&database).remove(0);
            layers.push((cluster.store.get_object(&key).unwrap(), key, database));
        }
        for [(other_content, ..), (content, key, database)] in layers.array_windows() {
            let replacement = match is_only_chunk_replaced {
                true => [&other_content[..PAGE_BYTES], &content[PAGE_BYTES..]].concat(),
                false => other_content.to_vec(),
            };
            cluster.store.set_object(key, replacement);
            database.attachment.maintenance.evict().await.unwrap();
            assert_damage(database.attachment.view.read_page(0, Lsn(1)).await, key);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_layer_list_of_another_database_is_an_error_and_deletes_nothing() {
    let (mut cluster, server, _, mut database) = start_cluster(create_manual_config()).await;
    let mut other_database = cluster.create_database(&server).await;
    database.create_deltas(8).await;
    other_database.create_deltas(8).await;
    let [key, other_key] = [&database, &other_database].map(|database| {
        let keys = cluster.store.list_keys(&format!("databases/{}/", database.id));
        keys.into_iter().find(|key| key.ends_with(".list")).unwrap()
    });
    let content = cluster.store.get_object(&key).unwrap();
    cluster.store.set_object(&key, cluster.store.get_object(&other_key).unwrap());
    let server = cluster.crash_and_restart(&server, false).await;
    assert_damage(server.engine.attach(database.id, AttachMode::OnDemand).await, &key);
    wait_for_background_work().await;
    cluster.store.set_object(&key, content);
    cluster.verify_after_crash(&server, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_missing_or_older_manifest_stops_its_database_until_it_is_restored() {
    for is_removed in [true, false] {
        let (cluster, server, _, mut database) = start_cluster(create_manual_config()).await;
        let key = get_manifest_key(database.id);
        let older_content = cluster.store.get_object(&key).unwrap();
        database.create_deltas(2).await;
        let content = cluster.store.get_object(&key).unwrap();
        match is_removed {
            true => cluster.store.remove_object(&key),
            false => cluster.store.set_object(&key, older_content),
        }
        assert!(database.attachment.retention.set_retention(Some(1000)).await.is_err());
        wait_for_background_work().await;
        assert!(database.submit_next().1.is_err());
        assert_damage(server.engine.attach(database.id, AttachMode::OnDemand).await, &key);

        cluster.store.set_object(&key, content);
        database.attach(&server).await;
        database.verify(&[0, 3]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn after_an_eviction_no_cache_hides_a_damaged_object() {
    let (cluster, _server, _, mut database) = start_cluster(create_small_config()).await;
    database.create_deltas(1).await;
    database.verify(&[0]).await;
    let key = cluster.list_layer_keys(&database).remove(0);
    let summary_offset = cluster.store.get_object(&key).unwrap().len() - 20;
    cluster.store.corrupt_object(&key, summary_offset);
    database.attachment.maintenance.evict().await.unwrap();
    assert_damage(database.attachment.view.read_page(0, Lsn(1)).await, &key);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_layer_fails_only_its_pages() {
    // With many partitions, a small flush of scattered pages makes an unpartitioned delta.
    for page_count in [4, 256] {
        let (cluster, server, _, mut database) = start_cluster(create_small_config()).await;
        database.commit_additions(page_count).await;
        database.attachment.maintenance.compact().await.unwrap();
        let earlier_keys = cluster.list_layer_keys(&database);
        let pages = [0, 1, 2, 3].map(|index| index * page_count / 4);
        database.commit(create_additions(2, page_count, pages)).await;
        database.attachment.flusher.flush().await.unwrap();
        let mut keys = cluster.list_layer_keys(&database);
        keys.retain(|key| !earlier_keys.contains(key));
        cluster.store.corrupt_object(&keys[0], 0);
        database.attachment.maintenance.evict().await.unwrap();

        for lsn in 3..300 {
            expect_timely(database.commit(create_additions(lsn, page_count, pages[1..].to_vec())))
                .await;
            database.attachment.flusher.flush().await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
        assert_damage(database.attachment.view.read_page(0, Lsn(299)).await, &keys[0]);
        assert_eq!(server.engine.list_damaged_objects(10), keys);
        assert!(database.attachment.describe().read_depth < 150);
        database.verify(&pages[1..]).await;
    }
}

/// Fails if background work still requests `key` after its retries have had time to end.
async fn assert_no_retries(cluster: &Cluster, key: &str) {
    sleep(Duration::from_secs(600)).await;
    cluster.store.take_requests();
    wait_for_background_work().await;
    let requests = cluster.store.take_requests();
    assert_eq!(requests.iter().filter(|request| request.key.contains(key)).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn compaction_does_not_retry_a_damaged_shrink_layer_of_another_partition() {
    let (cluster, server, _, mut database) = start_cluster(create_small_config()).await;
    database.commit_additions(64).await;
    database.attachment.maintenance.compact().await.unwrap();
    let earlier_keys = cluster.list_layer_keys(&database);
    database.commit(create_additions(2, 62, [0])).await;
    database.attachment.flusher.flush().await.unwrap();
    let mut keys = cluster.list_layer_keys(&database);
    keys.retain(|key| !earlier_keys.contains(key));
    cluster.store.remove_object(&keys[0]);
    database.attachment.maintenance.evict().await.unwrap();
    for lsn in 3..40 {
        let data = (0..PAGE_BYTES as u64 / 4)
            .flat_map(|index| compute_checksum(&(lsn << 16 | index).to_le_bytes()).to_le_bytes());
        let operation = reference::Operation::Image { data: data.collect() };
        let records = [60, 61].map(|page| reference::Record { page, operation: operation.clone() });
        let commit = reference::Commit { lsn, page_count: 62, records: records.into() };
        expect_timely(database.commit(commit)).await;
        database.attachment.flusher.flush().await.unwrap();
    }
    assert_no_retries(&cluster, &keys[0]).await;
    assert_eq!(server.engine.list_damaged_objects(10), keys);
}

#[tokio::test(start_paused = true)]
async fn expiry_does_not_retry_the_damaged_layer_of_a_held_version() {
    let (cluster, server, _, mut database) = start_cluster(create_small_config()).await;
    database.commit_additions(4).await;
    database.create_deltas(1).await;
    let keys = cluster.list_layer_keys(&database);
    database
        .attachment
        .retention
        .hold_version(1, Lsn(1), Duration::from_secs(3600), None)
        .await
        .unwrap();
    cluster.store.remove_object(&keys[0]);
    database.attachment.maintenance.evict().await.unwrap();
    database.attachment.retention.set_retention(Some(1)).await.unwrap();
    assert_no_retries(&cluster, &keys[0]).await;
    assert_eq!(server.engine.list_damaged_objects(10), keys);
}

#[tokio::test(start_paused = true)]
async fn failing_deletes_delay_neither_compaction_nor_commits() {
    let (cluster, server, _, mut database) = start_cluster(create_small_config()).await;
    let failure = cluster.intercept(&server, RequestKind::Delete, "/layers/", Interception::Fail);
    expect_timely(database.create_deltas(100)).await;
    drop(failure);
    wait_for_background_work().await;
    assert_eq!(
        cluster.list_layer_keys(&database).len(),
        database.attachment.describe().layer_count
    );
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_goes_back_while_nobody_owns_it_is_an_error_and_deletes_nothing() {
    let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(1).await;
    database.move_between(&a, &b).await;
    let key = get_manifest_key(database.id);
    let older_content = cluster.store.get_object(&key).unwrap();
    database.create_deltas(2).await;
    wait_for_background_work().await;
    let (content, server) =
        (cluster.store.get_object(&key).unwrap(), cluster.crash_and_restart(&b, false).await);

    cluster.store.set_object(&key, older_content);
    assert_damage(server.engine.attach(database.id, AttachMode::OnDemand).await, &key);
    wait_for_background_work().await;
    cluster.store.set_object(&key, content);
    cluster.verify_after_crash(&server, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_manifest_from_before_a_compaction_deletes_nothing_and_lowers_no_lsn() {
    for has_later_commits in [false, true] {
        let (mut cluster, server, _, mut database) = start_cluster(create_manual_config()).await;
        database.create_deltas(2).await;
        let key = get_manifest_key(database.id);
        let older_content = cluster.store.get_object(&key).unwrap();
        if has_later_commits {
            database.create_deltas(2).await;
            database.attachment.retention.expire_versions(Lsn(4)).await.unwrap();
        }
        database.attachment.maintenance.compact().await.unwrap();
        wait_for_background_work().await;
        let layer_keys = cluster.list_layer_keys(&database);
        assert_eq!(layer_keys.iter().all(|key| key.ends_with(".image")), has_later_commits);
        let content = cluster.store.get_object(&key).unwrap();
        let server = cluster.crash_and_restart(&server, false).await;

        cluster.store.set_object(&key, older_content);
        let outcome = server.engine.attach(database.id, AttachMode::OnDemand).await;
        if has_later_commits {
            assert_damage(outcome, &key);
        }
        sleep(Duration::from_secs(600)).await;
        assert_eq!(cluster.list_layer_keys(&database), layer_keys);
        cluster.store.set_object(&key, content);
        cluster.verify_after_crash(&server, &mut database).await;
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_failover_that_finds_damage_requests_name_it_until_it_is_repaired() {
    let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(1).await;
    let keys = cluster.store.list_keys("logs/");
    let key = keys.iter().rfind(|key| key.ends_with(".segment")).unwrap();
    let content = cluster.store.get_object(key).unwrap();
    cluster.store.corrupt_object(key, content.len() - 1);
    // This attach seals the log.
    let a = cluster.crash_and_restart(&a, false).await;
    assert_damage(a.engine.attach(database.id, AttachMode::OnDemand).await, key);

    for mode in [AttachMode::Ordered, AttachMode::OnDemand] {
        assert_damage(b.engine.attach(database.id, mode).await, key);
    }
    cluster.store.set_object(key, content);
    database.attach(&b).await;
    database.verify(&[0]).await;
}

#[tokio::test(start_paused = true)]
async fn the_manifest_of_another_database_is_an_error_until_it_is_restored() {
    let (mut cluster, server, _, mut database) = start_cluster(create_manual_config()).await;
    let other_key = get_manifest_key(cluster.create_database(&server).await.id);
    database.create_deltas(2).await;
    let server = cluster.crash_and_restart(&server, false).await;
    let key = get_manifest_key(database.id);
    let content = cluster.store.get_object(&key).unwrap();

    cluster.store.set_object(&key, cluster.store.get_object(&other_key).unwrap());
    assert_damage(server.engine.attach(database.id, AttachMode::OnDemand).await, &key);
    wait_for_background_work().await;
    cluster.store.set_object(&key, content);
    cluster.verify_after_crash(&server, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn an_older_manifest_with_the_same_layers_is_detected_by_its_version() {
    let (cluster, server, _, database) = start_cluster(create_manual_config()).await;
    let key = get_manifest_key(database.id);
    let older_content = cluster.store.get_object(&key).unwrap();
    database.attachment.retention.set_retention(Some(2000)).await.unwrap();
    cluster.store.set_object(&key, older_content);
    assert!(database.attachment.retention.set_retention(Some(1000)).await.is_err());
    wait_for_background_work().await;
    assert_damage(server.engine.attach(database.id, AttachMode::OnDemand).await, &key);
}

#[tokio::test(start_paused = true)]
async fn retention_erases_a_damaged_layer_once_no_retained_page_needs_it() {
    // With many partitions, a small flush of scattered pages makes an unpartitioned delta.
    for (page_count, is_removed) in [(4, false), (4, true), (256, false), (256, true)] {
        let (mut cluster, server, _, mut database) = start_cluster(create_small_config()).await;
        database.commit_additions(page_count).await;
        database.attachment.maintenance.compact().await.unwrap();
        let earlier_keys = cluster.list_layer_keys(&database);
        let pages = [0, 1, 2, 3].map(|index| index * page_count / 4);
        database.commit(create_additions(2, page_count, pages)).await;
        database.attachment.flusher.flush().await.unwrap();
        let keys = cluster.list_layer_keys(&database);
        let key = keys.iter().find(|key| !earlier_keys.contains(key)).unwrap();
        match is_removed {
            true => cluster.store.remove_object(key),
            false => cluster.store.corrupt_object(key, 0),
        }
        database.attachment.maintenance.evict().await.unwrap();
        database.attachment.retention.set_retention(Some(1)).await.unwrap();
        sleep(Duration::from_secs(900)).await;
        assert_damage(database.attachment.view.read_page(0, Lsn(2)).await, key);

        let operation = reference::Operation::Image { data: vec![7; PAGE_BYTES] };
        let records = (0..if is_removed { page_count } else { 1 })
            .map(|page| reference::Record { page, operation: operation.clone() });
        database.commit(reference::Commit { lsn: 3, page_count, records: records.collect() }).await;
        sleep(Duration::from_secs(900)).await;
        let mut remaining_keys = cluster.list_layer_keys(&database);
        remaining_keys.retain(|key| keys.contains(key) && key.ends_with(".delta"));
        assert_eq!((remaining_keys, server.engine.list_damaged_objects(10)), (vec![], vec![]));
        cluster.verify_after_crash(&server, &mut database).await;
        database.verify(&Vec::from_iter(0..page_count)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_eviction_hides_the_blocks_that_an_earlier_attachment_has_cached() {
    let (cluster, a, b, mut database) = start_cluster(create_small_config()).await;
    database.create_deltas(1).await;
    database.attachment.maintenance.evict().await.unwrap();
    database.verify(&[0]).await;
    database.move_between(&a, &b).await;
    database.move_between(&b, &a).await;
    let branch = database.create_branch(1, &a).await.unwrap();
    let key = cluster.list_layer_keys(&database).remove(0);
    cluster.store.set_object(&key, vec![0; cluster.store.get_object(&key).unwrap().len()]);
    for database in [&database, &branch] {
        database.attachment.maintenance.evict().await.unwrap();
        assert_damage(database.attachment.view.read_page(0, Lsn(1)).await, &key);
    }
}
