//! Which layers a branch shares, and when they are deleted.

use std::{collections::HashSet, time::Duration};

use futures::future::join_all;
use pagestore_manifest::{LayerCatalog, Manifest, read_existing_manifest, read_latest_copy};
use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::StorageConfig;
use pagestore_types::{DatabaseId, ErrorCode, Lsn};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::erasure::create_partitioned_config;
use crate::support::{
    Cluster, Database, Server, create_manual_config, create_small_config, start_cluster,
    wait_for_background_work,
};

/// Makes `database` drop every layer that it has.
async fn replace_all_layers(database: &mut Database) {
    database.commit_additions(4).await;
    database
        .attachment
        .retention
        .expire_versions(Lsn(database.history.get_last_lsn()))
        .await
        .unwrap();
    // It reports an error while the manifest of a branch is missing.
    _ = database.attachment.maintenance.compact().await;
    wait_for_background_work().await;
    assert_eq!(database.attachment.describe().layer_count, 1);
}

async fn verify_without_caches(database: &Database) {
    database.attachment.maintenance.evict().await.unwrap();
    database.verify(&[0, 1, 2, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn a_branch_without_commits_stores_no_layer() {
    let (cluster, a, _, mut parent) = start_cluster(create_small_config()).await;
    for _ in 0..30 {
        parent.commit_additions(40).await;
        parent.commit_additions(40).await;
        parent.attachment.flusher.flush().await.unwrap();
    }
    for lsn in 0..=60 {
        let branch = parent.create_branch(lsn, &a).await.unwrap();
        wait_for_background_work().await;
        branch.verify(&[0, 39]).await;
        assert_eq!(cluster.list_layer_keys(&branch), [""; 0], "lsn {lsn}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_layer_is_kept_for_the_branch_of_a_purged_branch_until_that_drops_it() {
    let (cluster, a, b, mut parent) = start_cluster(create_manual_config()).await;
    parent.create_deltas(3).await;
    let child = parent.create_branch(2, &a).await.unwrap();
    let mut grandchild = child.create_branch(2, &b).await.unwrap();
    a.engine.delete(child.id).await.unwrap();
    replace_all_layers(&mut parent).await;
    parent.move_between(&a, &b).await;
    wait_for_background_work().await;
    assert_eq!(cluster.list_layer_keys(&parent).len(), 3);
    verify_without_caches(&grandchild).await;

    replace_all_layers(&mut grandchild).await;
    assert_eq!(cluster.list_layer_keys(&parent).len(), 1);
    verify_without_caches(&grandchild).await;

    b.engine.delete(grandchild.id).await.unwrap();
    replace_all_layers(&mut parent).await;
    assert!(cluster.read_manifest(&parent).await.branch_ids.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_a_former_owner_creates_late_finds_all_its_layers() {
    let (cluster, a, b, mut root) = start_cluster(create_manual_config()).await;
    root.create_deltas(1).await;
    let mut parent = root.create_branch(1, &a).await.unwrap();
    parent.create_deltas(1).await;
    let pause = a.pause_at("branch.before_manifest", &parent);
    let (id, attachment, server) = (DatabaseId(7), parent.attachment.clone(), b.address.clone());
    let creation =
        tokio::spawn(async move { attachment.branches.create_branch(id, None, server).await });
    pause.wait_until_reached().await;

    cluster.fail_over(&mut parent, &a, &b).await;
    cluster.fail_over(&mut root, &a, &b).await;
    replace_all_layers(&mut parent).await;
    replace_all_layers(&mut root).await;
    drop(pause);
    creation.await.unwrap().unwrap();
    verify_without_caches(&parent.open_branch(id, 2, &b).await).await;
}

#[tokio::test(start_paused = true)]
async fn retention_erases_the_history_that_a_branch_has_inherited() {
    let config = StorageConfig { max_concurrent_compactions: 1, ..create_manual_config() };
    let (cluster, a, _, mut parent) = start_cluster(config).await;
    parent.attachment.retention.set_retention(Some(1000)).await.unwrap();
    parent.create_deltas(2).await;
    let branch = parent.create_branch(2, &a).await.unwrap();
    tokio::time::sleep(Duration::from_secs(900)).await;
    assert_eq!(cluster.list_layer_keys(&branch), [""; 0]);

    tokio::time::sleep(Duration::from_secs(700)).await;
    let keys = [cluster.list_layer_keys(&parent), cluster.list_layer_keys(&branch)].concat();
    assert!(keys.iter().all(|key| key.ends_with(".image")), "{keys:?}");
    verify_without_caches(&branch).await;
}

#[tokio::test(start_paused = true)]
async fn the_copy_of_a_manifest_drops_an_inherited_layer_without_the_delay_of_a_search() {
    let config = StorageConfig { max_concurrent_compactions: 1, ..create_manual_config() };
    let (_cluster, a, _, mut parent) = start_cluster(config).await;
    parent.create_deltas(1).await;
    let mut branch = parent.create_branch(1, &a).await.unwrap();
    let _descendant = branch.create_branch(1, &a).await.unwrap();
    let id = branch.attachment.get_id();
    let has_inherited_layer = async |manifest: Manifest| {
        let catalog = LayerCatalog::load(&a.bucket, &manifest).await.unwrap();
        catalog.iter_layers(&manifest).any(|layer| layer.origin.is_some())
    };
    let read_manifest = async || read_existing_manifest(&a.bucket, id).await.unwrap().manifest;
    while has_inherited_layer(read_manifest().await).await {
        let lsn = branch.history.get_last_lsn();
        assert!(lsn < 200, "no background compaction has replaced the inherited layer");
        branch.attachment.retention.expire_versions(Lsn(lsn)).await.unwrap();
        branch.create_deltas(1).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    tokio::time::sleep(Duration::from_millis(100)).await;
    let copy = read_latest_copy(&a.bucket, id).await.unwrap().unwrap();
    assert!(!has_inherited_layer(copy).await, "the copy lists a layer that its origin may delete");
}

/// The page count after a commit, the pages that it writes, and whether a flush follows it.
type Step = (u64, &'static [u64], bool);

async fn commit_step(database: &mut Database, (page_count, pages, is_flushed): Step) {
    let lsn = database.history.get_last_lsn() + 1;
    let operation = Operation::Write { offset: 0, data: vec![lsn as u8; 16] };
    let records = pages.iter().map(|&page| Record { page, operation: operation.clone() });
    database.commit(Commit { lsn, page_count, records: records.collect() }).await;
    if is_flushed {
        database.attachment.flusher.flush().await.unwrap();
    }
}

/// Branches a parent at `branch_lsn`. Returns whether the branch still lists an inherited layer once
/// its retention has passed `branch_steps`.
async fn check_sharing(parent_steps: &[Step], branch_lsn: u64, branch_steps: &[Step]) -> bool {
    let config = StorageConfig { max_concurrent_compactions: 1, ..create_manual_config() };
    let (cluster, a, _, mut parent) = start_cluster(config).await;
    for &step in parent_steps {
        commit_step(&mut parent, step).await;
    }
    let mut branch = parent.create_branch(branch_lsn, &a).await.unwrap();
    branch.attachment.retention.set_retention(Some(10)).await.unwrap();
    // A commit must also end the sharing if it follows an erasure.
    for &step in branch_steps {
        tokio::time::sleep(Duration::from_secs(600)).await;
        commit_step(&mut branch, step).await;
    }
    tokio::time::sleep(Duration::from_secs(900)).await;
    verify_without_caches(&branch).await;
    let manifest = cluster.read_manifest(&branch).await;
    assert!(manifest.layers.lists.is_empty());
    let is_shared = manifest.layers.inline.iter().any(|layer| layer.origin.is_some());
    assert_eq!(cluster.list_layer_keys(&branch).is_empty(), is_shared);
    is_shared
}

const ALL_PAGES: Step = (4, &[0, 1, 2, 3], true);

#[tokio::test(start_paused = true)]
async fn a_branch_with_a_retention_keeps_sharing_the_files_without_overwritten_data() {
    let cases: [&[Step]; 2] = [&[ALL_PAGES], &[(2, &[0, 1], true), (4, &[2, 3], true)]];
    for steps in cases {
        let is_shared = check_sharing(steps, steps.len() as u64, &[]).await;
        assert!(is_shared, "the branch has copied its parent: {steps:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_branch_with_a_retention_replaces_the_files_with_overwritten_data() {
    let cases: [(&str, &[Step], u64, &[Step]); 7] = [
        ("overwrite in one file", &[(4, &[0, 1], false), (4, &[1], true)], 2, &[]),
        ("overwrite in another file", &[ALL_PAGES, (4, &[3], true)], 2, &[]),
        ("shrink in one file", &[(4, &[0, 3], false), (2, &[1], true)], 2, &[]),
        ("shrink in another file", &[(4, &[1, 3], true), (2, &[0], true)], 2, &[]),
        ("later commit of the parent", &[(4, &[0], false), (4, &[1], true)], 1, &[]),
        ("overwrite by the branch", &[ALL_PAGES], 1, &[(4, &[2], true)]),
        ("shrink by the branch", &[ALL_PAGES], 1, &[(2, &[], true)]),
    ];
    for (name, parent_steps, branch_lsn, branch_steps) in cases {
        assert!(!check_sharing(parent_steps, branch_lsn, branch_steps).await, "{name}");
    }
}

/// Appends pages to `database`. A few commits instead overwrite or drop pages. Each record has a
/// unique marker, which is added to `markers` with its page.
async fn commit_marked_pages(
    database: &mut Database,
    random: &mut SmallRng,
    page_count: &mut u64,
    markers: &mut Vec<(u64, Vec<u8>)>,
) {
    let first_new_page = *page_count;
    let pages = match random.random_range(0..12) {
        0 if *page_count > 0 => vec![random.random_range(0..*page_count)],
        1 => {
            *page_count -= random.random_range(0..=(*page_count).min(8));
            Vec::new()
        }
        _ => {
            *page_count += random.random_range(1..30);
            Vec::from_iter(first_new_page..*page_count)
        }
    };
    let records = pages.into_iter().map(|page| {
        let mut data = Vec::from_iter((0..512).map(|_| random.random::<u8>()));
        markers.push((page, data[..16].to_vec()));
        let operation = match random.random_bool(0.5) {
            true => Operation::Image { data },
            false => Operation::Write { offset: 0, data: data.drain(..400).collect() },
        };
        Record { page, operation }
    });
    let (lsn, records) = (database.history.get_last_lsn() + 1, records.collect());
    database.commit(Commit { lsn, page_count: *page_count, records }).await;
    if random.random_bool(0.7) {
        database.attachment.flusher.flush().await.unwrap();
    }
}

/// Returns how often the branch of a random history has kept an inherited delta in an erasure.
async fn check_erasure_of_branch(cluster: &Cluster, [a, b]: [&Server; 2], seed: u64) -> usize {
    let mut random = SmallRng::seed_from_u64(seed);
    let (mut parent, mut shared_delta_count) = (cluster.create_database(a).await, 0);
    let (mut page_counts, mut markers) = (vec![0], Vec::new());
    for _ in 0..12 {
        let mut page_count = page_counts[page_counts.len() - 1];
        commit_marked_pages(&mut parent, &mut random, &mut page_count, &mut markers).await;
        page_counts.push(page_count);
    }
    let branch_lsn = random.random_range(9..=12);
    let mut branch = parent.create_branch(branch_lsn, a).await.unwrap();
    let mut page_count = page_counts[branch_lsn as usize];
    branch.attachment.retention.set_retention(Some(10)).await.unwrap();
    for round in 0..3 {
        tokio::time::sleep(Duration::from_secs(900)).await;
        let (lsn, mut visible_data) = (Lsn(branch.history.get_last_lsn()), Vec::new());
        for page in 0..page_count {
            visible_data.push(branch.attachment.view.read_page(page, lsn).await.unwrap());
        }
        let is_visible = |(page, marker): &&(u64, Vec<u8>)| {
            visible_data.get(*page as usize).is_some_and(|data| data.starts_with(marker))
        };
        let erased_markers = HashSet::<&[u8]>::from_iter(
            markers.iter().filter(|it| !is_visible(it)).map(|it| &it.1[..]),
        );
        let manifest = cluster.read_manifest(&branch).await;
        let catalog = LayerCatalog::load(&cluster.store.connect(), &manifest).await.unwrap();
        for layer in catalog.iter_layers(&manifest) {
            let content = cluster.store.get_object(&layer.get_key(branch.id)).unwrap();
            let has_marker = content.windows(16).any(|it| erased_markers.contains(it));
            assert!(!has_marker, "seed {seed}, round {round}: {layer:?}");
            shared_delta_count += usize::from(layer.origin.is_some() && !layer.is_image());
        }
        if random.random_bool(0.5) {
            branch.move_between(a, b).await;
            branch.move_between(b, a).await;
        }
        for _ in 0..3 {
            commit_marked_pages(&mut branch, &mut random, &mut page_count, &mut markers).await;
        }
    }
    shared_delta_count
}

#[tokio::test(start_paused = true)]
async fn the_files_that_a_branch_keeps_sharing_have_only_data_that_it_can_read() {
    let (cluster, a, b, _) = start_cluster(create_partitioned_config(1)).await;
    let checks = (0..40).map(|seed| check_erasure_of_branch(&cluster, [&a, &b], seed));
    let shared_delta_count: usize = join_all(checks).await.into_iter().sum();
    assert!(shared_delta_count > 40, "{shared_delta_count}");
}

/// A known issue: a branch cannot adopt the image by which its parent has erased the same data.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the branch has copied its parent")]
async fn a_branch_without_commits_shares_the_image_that_its_parent_creates_later() {
    let config = StorageConfig { max_concurrent_compactions: 1, ..create_manual_config() };
    let (cluster, a, _, mut parent) = start_cluster(config).await;
    parent.attachment.retention.set_retention(Some(10)).await.unwrap();
    parent.create_deltas(2).await;
    let branch = parent.create_branch(2, &a).await.unwrap();
    tokio::time::sleep(Duration::from_secs(900)).await;
    assert!(cluster.list_layer_keys(&branch).is_empty(), "the branch has copied its parent");
}

#[tokio::test(start_paused = true)]
async fn a_branch_refuses_another_file_in_place_of_an_inherited_one() {
    let (cluster, a, b, mut parent) = start_cluster(create_manual_config()).await;
    let mut other = cluster.create_database(&a).await;
    parent.create_deltas(1).await;
    other.create_deltas(1).await;
    let [key, other_key] = [&parent, &other].map(|it| cluster.list_layer_keys(it).remove(0));
    let content = cluster.store.connect().get(&other_key).await.unwrap().unwrap().content;
    cluster.store.set_object(&key, content);
    let branch = parent.create_branch(1, &b).await.unwrap();
    let error = branch.attachment.view.read_page(0, Lsn(1)).await.unwrap_err();
    assert!(error.code == ErrorCode::DataCorrupt && error.message.contains(&key), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_retried_creation_does_not_flush_the_commits_after_its_first_attempt() {
    let (cluster, a, _, mut parent) = start_cluster(create_manual_config()).await;
    let (id, attachment) = (DatabaseId(7), parent.attachment.clone());
    let start_attempt = || {
        let (attachment, server) = (attachment.clone(), a.address.clone());
        tokio::spawn(async move { attachment.branches.create_branch(id, None, server).await })
    };
    parent.commit_additions(4).await;
    let pause = a.pause_at("flush.before_manifest", &parent);
    let first_attempt = start_attempt();
    pause.wait_until_reached().await;
    first_attempt.abort();

    parent.commit_additions(4).await;
    let second_attempt = start_attempt();
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(pause);
    second_attempt.await.unwrap().unwrap();
    start_attempt().await.unwrap().unwrap();
    assert_eq!(cluster.read_manifest(&parent).await.flushed.lsn, Lsn(1));
    verify_without_caches(&parent.open_branch(id, 1, &a).await).await;
}
