//! Erasure of the expired data in files that stay for retained commits, or for a damaged page.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use pagestore_layers::{RunPosition, describe_layer_file};
use pagestore_platform::MemoryDisk;
use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::StorageConfig;
use pagestore_types::{ApiError, ErrorCode, Lsn, envelope::FormatLevel};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::sleep;

use crate::{
    erasure::{SECRET, create_partitioned_config, create_partitions, has_secret, write_data},
    support::*,
};

const PAGE_COUNT: u64 = 48;
const MARKER_PREFIX: &[u8] = b"row!";
const MARKER_BYTES: usize = 8;
const ERASURE_PERIOD_MS: i64 = 240_000;

#[tokio::test(start_paused = true)]
async fn compaction_erases_expired_data_from_a_file_that_has_retained_commits() {
    let (cluster, _a, _, mut database) = start_cluster(create_manual_config()).await;
    for data in [SECRET, &[0; SECRET.len()], b"row"] {
        write_data(&mut database, [0], data).await;
    }
    database.attachment.retention.expire_versions(Lsn(2)).await.unwrap();
    database.attachment.maintenance.compact().await.unwrap();
    sleep(Duration::from_secs(3600)).await;
    assert!(!has_secret(&cluster, &database), "the expired data is still stored");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_page_does_not_keep_the_expired_data_of_other_pages() {
    let config = StorageConfig { max_concurrent_compactions: 1, ..create_manual_config() };
    let (cluster, _a, _, mut database) = start_cluster(config).await;
    write_data(&mut database, [0], b"row").await;
    database.attachment.flusher.flush().await.unwrap();
    cluster.store.corrupt_object(&cluster.list_layer_keys(&database)[0], 0);
    database.attachment.maintenance.evict().await.unwrap();
    write_data(&mut database, [1], SECRET).await;
    write_data(&mut database, [1], &[0; SECRET.len()]).await;
    database.attachment.flusher.flush().await.unwrap();
    database.attachment.retention.set_retention(Some(1)).await.unwrap();
    sleep(Duration::from_secs(3600)).await;
    let error = database.attachment.view.read_page(0, Lsn(3)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::DataCorrupt);
    assert!(!has_secret(&cluster, &database), "the expired data is still stored");
}

#[tokio::test(start_paused = true)]
async fn a_requested_compaction_reports_damage_after_it_has_erased_the_other_pages() {
    let (cluster, _a, _, mut database) = start_cluster(create_manual_config()).await;
    write_data(&mut database, [0], b"row").await;
    database.attachment.flusher.flush().await.unwrap();
    cluster.store.corrupt_object(&cluster.list_layer_keys(&database)[0], 0);
    database.attachment.maintenance.evict().await.unwrap();
    for lsn in [3, 5] {
        write_data(&mut database, [1], SECRET).await;
        write_data(&mut database, [1], &[0; SECRET.len()]).await;
        database.attachment.retention.expire_versions(Lsn(lsn)).await.unwrap();
        assert_eq!(
            database.attachment.maintenance.compact().await.unwrap_err().code,
            ErrorCode::DataCorrupt
        );
        assert!(!has_secret(&cluster, &database));
        database.verify(&[1]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn pruning_removes_an_image_that_a_shrink_in_the_same_file_has_dropped() {
    let config = StorageConfig { is_compression_enabled: false, ..create_manual_config() };
    let (cluster, _a, _, mut database) = start_cluster(config).await;
    write_data(&mut database, [0], b"row").await;
    database.attachment.flusher.flush().await.unwrap();
    cluster.store.corrupt_object(&cluster.list_layer_keys(&database)[0], 0);
    database.attachment.maintenance.evict().await.unwrap();
    let data = [SECRET, &[0; PAGE_BYTES - SECRET.len()]].concat();
    let records = vec![Record { page: 5, operation: Operation::Image { data } }];
    database.commit(Commit { lsn: 2, page_count: 6, records }).await;
    database.commit(create_additions(3, 2, [])).await;
    database.commit(create_additions(4, 6, [1])).await;
    database.attachment.retention.expire_versions(Lsn(4)).await.unwrap();
    assert!(has_secret(&cluster, &database));
    database.attachment.maintenance.compact().await.unwrap_err();
    assert!(!has_secret(&cluster, &database));
    database.verify(&[1, 5]).await;
}

/// Returns the numbers of the markers in `content`.
fn list_markers(content: &[u8]) -> impl Iterator<Item = u32> {
    let numbers = content.windows(MARKER_BYTES).filter_map(|it| it.strip_prefix(MARKER_PREFIX));
    numbers.map(|number| u32::from_le_bytes(number.try_into().unwrap()))
}

/// Commits records that overwrite a marker by a new one. The marker's number ends with its page.
async fn commit_markers(database: &mut Database, random: &mut SmallRng, commit_count: usize) {
    for _ in 0..commit_count {
        let lsn = database.history.get_last_lsn() + random.random_range(1..=2);
        let page_count = if random.random_ratio(1, 12) { PAGE_COUNT - 9 } else { PAGE_COUNT };
        let mut records = Vec::new();
        for index in 0..random.random_range(1..10) {
            let page = random.random_range(0..page_count);
            let number = (lsn << 16 | index << 8 | page) as u32;
            let data = [MARKER_PREFIX, &number.to_le_bytes()].concat();
            let operation = match random.random_range(0..8) {
                0 => Operation::Discard,
                1 => Operation::Image { data: [data, vec![1; PAGE_BYTES - MARKER_BYTES]].concat() },
                2 | 3 => Operation::Add { offset: 64, value: lsn },
                _ => Operation::Write { offset: random.random_range(0..2) * MARKER_BYTES, data },
            };
            records.push(Record { page, operation });
        }
        database.commit(Commit { lsn, page_count, records }).await;
        if random.random_ratio(1, 4) {
            database.attachment.flusher.flush().await.unwrap();
        }
    }
    database.attachment.flusher.flush().await.unwrap();
}

/// Returns the markers in the objects of `database` that no retained version or commit has.
fn list_expired_markers(cluster: &Cluster, database: &Database, ignored_key: &str) -> Vec<u32> {
    let oldest_lsn = database.attachment.describe().status.oldest_lsn.0;
    let pages = (0..PAGE_COUNT).filter_map(|page| database.history.read_page(page, oldest_lsn));
    let retained_markers = BTreeSet::from_iter(list_markers(&Vec::from_iter(pages.flatten())));
    let keys = cluster.list_layer_keys(database).into_iter().filter(|key| key != ignored_key);
    let content = Vec::from_iter(keys.flat_map(|key| cluster.store.get_object(&key).unwrap()));
    (list_markers(&content))
        .filter(|number| {
            u64::from(number >> 16) <= oldest_lsn && !retained_markers.contains(number)
        })
        .collect()
}

/// Advances the clock of `server` by the three periods within which an erasure is promised.
async fn wait_for_erasure(server: &Server, clock_offset_ms: &mut i64) {
    for _ in 0..3 {
        sleep(Duration::from_secs(2)).await;
        *clock_offset_ms += ERASURE_PERIOD_MS;
        server.environment.failpoints.shift_clock(*clock_offset_ms);
    }
    sleep(Duration::from_secs(5)).await;
}

async fn start_seeded_cluster(seed: u64) -> (Cluster, Server, Database, SmallRng) {
    let mut config = StorageConfig { is_compression_enabled: false, ..create_small_config() };
    config.compaction.target_layer_bytes = [2048, 8192, 1 << 20][seed as usize % 3];
    let mut cluster = Cluster::new(config);
    cluster.format_level =
        if seed.is_multiple_of(5) { FormatLevel::MIN_WRITABLE } else { FormatLevel::LATEST };
    let server = cluster.start_server("a", MemoryDisk::new()).await;
    let database = cluster.create_database(&server).await;
    (cluster, server, database, SmallRng::seed_from_u64(seed))
}

#[tokio::test(start_paused = true)]
async fn erasure_within_files_takes_all_expired_data_and_no_other() {
    let pages = Vec::from_iter(0..PAGE_COUNT);
    for seed in 0..8 {
        let (mut cluster, mut server, mut database, mut random) = start_seeded_cluster(seed).await;
        commit_markers(&mut database, &mut random, 20).await;
        // The branch shares files that the parent splits.
        let mut branch = database.create_branch(random.random_range(1..20), &server).await.unwrap();
        let (mut lsn, mut clock_offset_ms) = (0, 0);
        for round in 0..3 {
            commit_markers(&mut database, &mut random, 8).await;
            lsn = random.random_range(lsn + 1..=database.history.get_last_lsn());
            let attachment = database.attachment.clone();
            if seed % 2 == 0 {
                attachment.retention.expire_versions(Lsn(lsn)).await.unwrap();
                attachment.maintenance.compact().await.unwrap();
            } else {
                attachment
                    .retention
                    .hold_version(1, Lsn(lsn), Duration::from_secs(10_000), None)
                    .await
                    .unwrap();
                attachment.retention.set_retention(Some(1)).await.unwrap();
                wait_for_erasure(&server, &mut clock_offset_ms).await;
            }
            database.verify(&pages).await;
            assert!((lsn - 1..=lsn).contains(&attachment.describe().status.oldest_lsn.0));
            if round == 0 {
                server = cluster.verify_after_crash(&server, &mut database).await;
                branch.attach(&server).await;
                branch.verify(&pages).await;
                server.engine.delete(branch.id).await.unwrap();
                // A step of the clock counts as a pause, which would prolong the suspension of expiry after the crash.
                sleep(Duration::from_secs(10 * (seed % 2))).await;
            } else {
                sleep(Duration::from_secs(if round == 1 { 40 } else { 2 })).await;
                assert_eq!(list_expired_markers(&cluster, &database, ""), [0u32; 0], "seed {seed}");
            }
        }
        cluster.verify_after_crash(&server, &mut database).await;
        database.verify(&pages).await;
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_around_damage_spares_only_unreadable_pages_which_a_restore_repairs() {
    let (pages, mut unreadable_count) = (Vec::from_iter(0..PAGE_COUNT), 0);
    for seed in 0..16 {
        let (mut cluster, server, mut database, mut random) = start_seeded_cluster(seed).await;
        commit_markers(&mut database, &mut random, 20).await;
        if seed % 4 == 0 {
            database.attachment.maintenance.compact().await.unwrap();
            commit_markers(&mut database, &mut random, 2).await;
        }
        sleep(Duration::from_secs(2)).await;
        let keys = cluster.list_layer_keys(&database);
        let key = &keys[random.random_range(0..keys.len())];
        let content = cluster.store.get_object(key).unwrap();
        match random.random_ratio(1, 3) {
            true => cluster.store.remove_object(key),
            false => cluster.store.corrupt_object(key, 0),
        }
        database.attachment.maintenance.evict().await.unwrap();
        cluster.format_level = FormatLevel::LATEST;
        server.bucket.raise_format_level(cluster.format_level);
        database.attachment.retention.set_retention(Some(1)).await.unwrap();
        let mut clock_offset_ms = 0;
        for _ in 0..2 {
            commit_markers(&mut database, &mut random, 6).await;
            // No page has its last record in the damaged file.
            let lsn = database.history.get_last_lsn() + 1;
            database.commit(create_additions(lsn, PAGE_COUNT, 0..PAGE_COUNT)).await;
            database.attachment.flusher.flush().await.unwrap();
            wait_for_erasure(&server, &mut clock_offset_ms).await;
            let mut expired_markers = list_expired_markers(&cluster, &database, key);
            for page in 0..PAGE_COUNT {
                match database.attachment.view.read_page(page, Lsn(lsn)).await {
                    Err(error) if error.code == ErrorCode::DataCorrupt => {
                        expired_markers.retain(|number| u64::from(number & 0xff) != page);
                        unreadable_count += 1;
                    }
                    outcome => database.check_read(page, lsn, outcome),
                }
            }
            assert_eq!(expired_markers, [0u32; 0], "seed {seed}");
        }
        cluster.store.set_object(key, content);
        database.verify(&pages).await;
        let server = cluster.verify_after_crash(&server, &mut database).await;
        database.verify(&pages).await;
        database.attachment.maintenance.compact().await.unwrap();
        assert_eq!(list_expired_markers(&cluster, &database, ""), [0u32; 0], "seed {seed}");
        cluster.verify_after_crash(&server, &mut database).await;
        database.verify(&pages).await;
    }
    assert!(unreadable_count > 0);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_file_does_not_prevent_the_split_of_the_others_in_its_run() {
    let (mut cluster, server, _, mut database) = start_cluster(create_partitioned_config(1)).await;
    create_partitions(&mut database).await;
    let earlier_keys = cluster.list_layer_keys(&database);
    write_data(&mut database, [0], SECRET).await;
    write_data(&mut database, [0, 199], &[0; SECRET.len()]).await;
    write_data(&mut database, [0, 199], b"row").await;
    database.attachment.flusher.flush().await.unwrap();
    let is_damage_target = |key: &String| {
        let content = cluster.store.get_object(key).unwrap();
        !earlier_keys.contains(key) && !content.windows(SECRET.len()).any(|it| it == SECRET)
    };
    let key = cluster.list_layer_keys(&database).into_iter().find(is_damage_target).unwrap();
    let content = cluster.store.get_object(&key).unwrap();
    cluster.store.corrupt_object(&key, 0);
    database.attachment.maintenance.evict().await.unwrap();
    database
        .attachment
        .retention
        .hold_version(1, Lsn(3), Duration::from_secs(3600), None)
        .await
        .unwrap();
    database.attachment.retention.set_retention(Some(1)).await.unwrap();
    wait_for_erasure(&server, &mut 0).await;
    assert!(!has_secret(&cluster, &database));
    cluster.store.set_object(&key, content);
    cluster.verify_after_crash(&server, &mut database).await;
    database.verify(&[0, 100, 199]).await;
}

#[tokio::test(start_paused = true)]
async fn erasure_at_a_hold_beside_damage_changes_no_retained_version() {
    for seed in 0..8 {
        let (mut cluster, server, mut database, mut random) = start_seeded_cluster(seed).await;
        commit_markers(&mut database, &mut random, 24).await;
        sleep(Duration::from_secs(2)).await;
        let mut objects = Vec::new();
        for key in cluster.list_layer_keys(&database) {
            if random.random_ratio(1, 4) {
                objects.push((cluster.store.get_object(&key).unwrap(), key.clone()));
                cluster.store.corrupt_object(&key, 0);
            }
        }
        database.attachment.maintenance.evict().await.unwrap();
        let lsn = Lsn(random.random_range(1..database.history.get_last_lsn()));
        database
            .attachment
            .retention
            .hold_version(1, lsn, Duration::from_secs(3600), None)
            .await
            .unwrap();
        database.attachment.retention.set_retention(Some(1)).await.unwrap();
        wait_for_erasure(&server, &mut 0).await;
        objects.into_iter().for_each(|(content, key)| cluster.store.set_object(&key, content));
        let pages = Vec::from_iter(0..PAGE_COUNT);
        database.verify(&pages).await;
        cluster.verify_after_crash(&server, &mut database).await;
        database.attachment.maintenance.compact().await.unwrap();
        database.verify(&pages).await;
        assert!(database.attachment.describe().status.oldest_lsn <= lsn, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_whose_last_change_is_in_a_damaged_file_loses_its_earlier_records() {
    let config = StorageConfig { max_concurrent_compactions: 1, ..create_manual_config() };
    let (cluster, server, _, mut database) = start_cluster(config).await;
    write_data(&mut database, [1], SECRET).await;
    database.attachment.flusher.flush().await.unwrap();
    let earlier_keys = cluster.list_layer_keys(&database);
    write_data(&mut database, [0, 1], &[0; SECRET.len()]).await;
    database.attachment.flusher.flush().await.unwrap();
    let mut keys = cluster.list_layer_keys(&database).into_iter();
    cluster.store.corrupt_object(&keys.find(|key| !earlier_keys.contains(key)).unwrap(), 0);
    database.attachment.maintenance.evict().await.unwrap();
    database.attachment.retention.set_retention(Some(1)).await.unwrap();
    wait_for_erasure(&server, &mut 0).await;
    database.verify(&[1]).await;
    assert!(!has_secret(&cluster, &database), "the expired data is still stored");
}

/// Expires the secret in one file of a flush that has retained commits and is a run of recent deltas.
async fn is_secret_kept_in_recent_deltas(is_other_file_damaged: bool) -> bool {
    let (cluster, server, _, mut database) = start_cluster(create_partitioned_config(1)).await;
    create_partitions(&mut database).await;
    // This flush would make many small files, so it and the next one become recent deltas.
    write_data(&mut database, (1..200).step_by(40), b"row").await;
    database.attachment.flusher.flush().await.unwrap();
    let earlier_keys = cluster.list_layer_keys(&database);
    write_data(&mut database, [0], SECRET).await;
    write_data(&mut database, [0], &[0; SECRET.len()]).await;
    write_data(&mut database, 1..200, &[2; 40]).await;
    database.attachment.flusher.flush().await.unwrap();
    let is_damage_target = |key: &String| {
        let content = cluster.store.get_object(key).unwrap();
        !earlier_keys.contains(key) && !content.windows(SECRET.len()).any(|it| it == SECRET)
    };
    let key = cluster.list_layer_keys(&database).into_iter().find(is_damage_target).unwrap();
    if is_other_file_damaged {
        cluster.store.corrupt_object(&key, 0);
    }
    database.attachment.maintenance.evict().await.unwrap();
    database
        .attachment
        .retention
        .hold_version(1, Lsn(4), Duration::from_secs(3600), None)
        .await
        .unwrap();
    database.attachment.retention.set_retention(Some(1)).await.unwrap();
    wait_for_erasure(&server, &mut 0).await;
    assert_eq!(database.attachment.describe().status.oldest_lsn, Lsn(4));
    database.verify(&[0]).await;
    has_secret(&cluster, &database)
}

#[tokio::test(start_paused = true)]
async fn a_damaged_recent_delta_does_not_keep_the_expired_part_of_its_flush() {
    assert!(!is_secret_kept_in_recent_deltas(false).await, "an intact run is not erased");
    assert!(!is_secret_kept_in_recent_deltas(true).await, "the expired data is still stored");
}

/// A limit of erasure: the manifest has the checksums of the original object, so it cannot be rewritten in part.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the expired data is still stored")]
async fn a_damaged_file_loses_the_expired_data_of_its_readable_pages() {
    let (cluster, server, _, mut database) = start_cluster(create_manual_config()).await;
    write_data(&mut database, [0], b"row").await;
    write_data(&mut database, [1], SECRET).await;
    write_data(&mut database, [1], &[0; SECRET.len()]).await;
    database.attachment.flusher.flush().await.unwrap();
    cluster.store.corrupt_object(&cluster.list_layer_keys(&database)[0], 0);
    database.attachment.maintenance.evict().await.unwrap();
    database.attachment.retention.set_retention(Some(1)).await.unwrap();
    wait_for_erasure(&server, &mut 0).await;
    database.verify(&[1]).await;
    assert!(!has_secret(&cluster, &database), "the expired data is still stored");
}

/// Flushes 4 commits whose records overlap, so that their result depends on the earlier content.
async fn flush_overlapping_records(database: &mut Database, random: &mut SmallRng) {
    for _ in 0..4 {
        let page_count = if random.random_ratio(1, 8) { 190 } else { 200 };
        let mut records = Vec::new();
        for _ in 0..random.random_range(5..100) {
            let [offset, source] = [(); 2].map(|()| random.random_range(0..16));
            let operation = match random.random_range(0..3) {
                0 => Operation::Add { offset, value: random.random() },
                1 => Operation::Copy { source, destination: offset, length: 6 },
                _ => Operation::Write { offset, data: random.random::<[u8; 5]>().to_vec() },
            };
            records.push(Record { page: random.random_range(0..page_count / 5) * 5, operation });
        }
        let lsn = database.history.get_last_lsn() + 1;
        database.commit(Commit { lsn, page_count, records }).await;
    }
    database.attachment.flusher.flush().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn pruning_below_and_beside_damage_changes_no_version_of_a_database_or_its_branch() {
    let pages = Vec::from_iter((0..200).step_by(5));
    for seed in 0..16 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (mut cluster, server, _, mut database) =
            start_cluster(create_partitioned_config(1)).await;
        create_partitions(&mut database).await;
        // This flush makes the later ones recent deltas.
        write_data(&mut database, (1..200).step_by(40), b"row").await;
        database.attachment.flusher.flush().await.unwrap();
        let mut objects = Vec::new();
        for flush_index in 0..2 {
            let earlier_keys = cluster.list_layer_keys(&database);
            flush_overlapping_records(&mut database, &mut random).await;
            for key in cluster.list_layer_keys(&database) {
                if !earlier_keys.contains(&key) && flush_index >= seed % 2 && random.random() {
                    objects.push((cluster.store.get_object(&key).unwrap(), key.clone()));
                    cluster.store.corrupt_object(&key, 0);
                }
            }
            database.attachment.maintenance.evict().await.unwrap();
        }
        let branch = database.create_branch(random.random_range(3..8), &server).await.unwrap();
        let mut clock_offset_ms = 0;
        for lsn in [random.random_range(3..7), random.random_range(7..=10)] {
            let (attachment, duration) = (&database.attachment, Duration::from_secs(10_000));
            attachment.retention.hold_version(1, Lsn(lsn), duration, None).await.unwrap();
            attachment.retention.set_retention(Some(1)).await.unwrap();
            wait_for_erasure(&server, &mut clock_offset_ms).await;
        }
        let layers = cluster.list_layer_keys(&database);
        wait_for_erasure(&server, &mut clock_offset_ms).await;
        let is_stable = cluster.list_layer_keys(&database).iter().all(|key| layers.contains(key));
        assert!(is_stable, "seed {seed}: a pruned file was rewritten");
        objects.into_iter().for_each(|(content, key)| cluster.store.set_object(&key, content));
        database.verify(&pages).await;
        branch.verify(&pages).await;
        cluster.verify_after_crash(&server, &mut database).await;
        database.verify(&pages).await;
        database.attachment.maintenance.compact().await.unwrap();
        database.verify(&pages).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_pruned_image_keeps_its_sparse_encoding() {
    let config = StorageConfig { is_compression_enabled: false, ..create_manual_config() };
    let (cluster, _a, _, mut database) = start_cluster(config).await;
    write_data(&mut database, 0..100, &[SECRET, b"row"].concat()).await;
    database.attachment.maintenance.compact().await.unwrap();
    let earlier_keys = cluster.list_layer_keys(&database);
    write_data(&mut database, 0..100, &[0; SECRET.len()]).await;
    database.attachment.retention.expire_versions(Lsn(2)).await.unwrap();
    let mut keys = cluster.list_layer_keys(&database).into_iter();
    cluster.store.corrupt_object(&keys.find(|key| !earlier_keys.contains(key)).unwrap(), 0);
    database.attachment.maintenance.evict().await.unwrap();
    let mut images = Vec::new();
    for _ in 0..3 {
        let mut keys = cluster.list_layer_keys(&database).into_iter();
        let key = keys.find(|key| key.ends_with(".image")).unwrap();
        images.push((cluster.store.get_object(&key).unwrap().len(), key));
        database.attachment.maintenance.compact().await.unwrap_err();
    }
    assert!(images[1].0 < images[0].0 && images[2] == images[1], "{images:?}");
    database.attachment.maintenance.evict().await.unwrap();
    database.verify(&[1, 99]).await;
}

/// Compares every retained version of `pages` with the reference, unless its read reports damage.
async fn verify_readable_pages(database: &Database, pages: &[u64]) {
    let oldest_lsn = database.attachment.describe().status.oldest_lsn.0;
    for lsn in oldest_lsn..=database.history.get_last_lsn() {
        for &page in pages {
            match database.attachment.view.read_page(page, Lsn(lsn)).await {
                Err(error) if error.code == ErrorCode::DataCorrupt => {}
                outcome => database.check_read(page, lsn, outcome),
            }
        }
    }
}

/// Runs random operations on a database and its branches, while their objects are damaged and restored.
async fn check_random_damage_and_erasure(seed: u64) {
    let (pages, mut random) = (Vec::from_iter((0..200).step_by(5)), SmallRng::seed_from_u64(seed));
    let mut config = create_partitioned_config(seed as usize % 2);
    config.compaction.target_layer_bytes = [4096, 16 << 10, 1 << 20][seed as usize % 3];
    let (mut cluster, server, _, mut root) = start_cluster(config).await;
    create_partitions(&mut root).await;
    let (mut databases, mut originals) = (vec![root], BTreeMap::new());
    let accept_damage = |error: ApiError| assert_eq!(error.code, ErrorCode::DataCorrupt, "{error}");
    for _ in 0..3 {
        for _ in 0..24 {
            let index = random.random_range(0..databases.len());
            let database = &mut databases[index];
            let (attachment, last_lsn) =
                (database.attachment.clone(), database.history.get_last_lsn());
            let lsn = random.random_range(attachment.describe().status.oldest_lsn.0..=last_lsn);
            match random.random_range(0..16) {
                0..6 => {
                    let earlier_keys = cluster.list_layer_keys(database);
                    match random.random_range(0..6) {
                        0 => commit_markers(database, &mut random, 3).await,
                        _ => flush_overlapping_records(database, &mut random).await,
                    }
                    for key in cluster.list_layer_keys(database) {
                        if random.random_ratio(1, if earlier_keys.contains(&key) { 60 } else { 4 })
                        {
                            let content = cluster.store.get_object(&key).unwrap();
                            cluster
                                .store
                                .corrupt_object(&key, random.random_range(0..content.len()));
                            originals.entry(key).or_insert(content);
                        }
                    }
                    attachment.maintenance.evict().await.unwrap();
                }
                6..11 => {
                    attachment
                        .retention
                        .expire_versions(Lsn(lsn))
                        .await
                        .unwrap_or_else(accept_damage);
                    attachment.maintenance.compact().await.unwrap_or_else(accept_damage);
                }
                11 => {
                    let branch = database.create_branch(lsn, &server).await;
                    databases.extend(branch.map_err(accept_damage));
                }
                12 => database.move_between(&server, &server).await,
                _ => verify_readable_pages(database, &pages).await,
            }
        }
        for (key, content) in std::mem::take(&mut originals) {
            if cluster.store.get_object(&key).is_some() {
                cluster.store.set_object(&key, content);
            }
        }
        for database in &databases {
            database.verify(&pages).await;
        }
    }
    let server = cluster.crash_and_restart(&server, false).await;
    for database in &mut databases {
        database.attach(&server).await;
        database.verify(&pages).await;
        database.attachment.maintenance.compact().await.unwrap();
        database.attachment.maintenance.evict().await.unwrap();
        database.verify(&pages).await;
    }
}

#[tokio::test(start_paused = true)]
async fn random_damage_and_erasure_change_no_retained_version_of_any_branch() {
    for seed in 0..24 {
        println!("seed {seed}");
        check_random_damage_and_erasure(seed).await;
    }
}

fn is_marked_incomplete(cluster: &Cluster, key: &str) -> bool {
    let file = describe_layer_file(&cluster.store.get_object(key).unwrap()).unwrap();
    file.run_position == Some(RunPosition::Continued)
}

/// Compacts an expired secret in a recent delta above a damaged one, and then restores the damaged object.
async fn compact_above_damage(format_level: FormatLevel) -> (Cluster, Server, Database) {
    let mut cluster = Cluster::new(create_partitioned_config(0));
    cluster.format_level = format_level;
    let server = cluster.start_server("a", MemoryDisk::new()).await;
    let mut database = cluster.create_database(&server).await;
    create_partitions(&mut database).await;
    let earlier_keys = cluster.list_layer_keys(&database);
    write_data(&mut database, (1..200).step_by(40), b"row").await;
    database.attachment.flusher.flush().await.unwrap();
    let mut keys = cluster.list_layer_keys(&database).into_iter();
    let key = keys.find(|key| !earlier_keys.contains(key)).unwrap();
    let content = cluster.store.get_object(&key).unwrap();
    cluster.store.corrupt_object(&key, 0);
    database.attachment.maintenance.evict().await.unwrap();
    write_data(&mut database, [2], SECRET).await;
    write_data(&mut database, [2], &[0; SECRET.len()]).await;
    database.attachment.retention.expire_versions(Lsn(4)).await.unwrap();
    assert_eq!(
        database.attachment.maintenance.compact().await.unwrap_err().code,
        ErrorCode::DataCorrupt
    );
    cluster.store.set_object(&key, content);
    (cluster, server, database)
}

#[tokio::test(start_paused = true)]
async fn the_merge_of_a_pruned_delta_is_marked_incomplete() {
    let (cluster, server, database) = compact_above_damage(FormatLevel::LATEST).await;
    assert!(!has_secret(&cluster, &database));
    let earlier_keys = cluster.list_layer_keys(&database);
    let pause = server.pause_at("compaction.before_manifest", &database);
    database.start_compaction();
    expect_timely(pause.wait_until_reached()).await;
    let mut keys = cluster.list_layer_keys(&database);
    keys.retain(|key| !earlier_keys.contains(key));
    assert!(!keys.is_empty() && keys.iter().all(|key| is_marked_incomplete(&cluster, key)));
}

#[tokio::test(start_paused = true)]
async fn damage_keeps_no_expired_data_of_other_pages_before_the_finalization() {
    let (cluster, _server, database) = compact_above_damage(FormatLevel::MIN_WRITABLE).await;
    assert!(!has_secret(&cluster, &database), "the expired data is still stored");
}
