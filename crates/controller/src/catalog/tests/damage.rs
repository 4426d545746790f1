//! A catalog object that is missing, misplaced or outdated is reported, and nothing is written.

use bytes::Bytes;
use pagestore_manifest::{Manifest, create_manifest};
use pagestore_store_identity::create_cluster_at_level;
use pagestore_types::envelope::FormatLevel;
use tokio::time::sleep;

use super::{format::convert_to_version_1, *};

const LEVELS: [FormatLevel; 3] = [FormatLevel::V1, FormatLevel::V4, FormatLevel::V5];

fn copy_objects(store: &MemoryStore) -> Vec<(String, Option<Bytes>)> {
    store.list_keys("").into_iter().map(|key| (key.clone(), store.get_object(&key))).collect()
}

/// Returns a store whose catalog has two chunks and a tail, and the head before the last change.
async fn create_store(level: FormatLevel) -> (MemoryStore, Bytes) {
    let store = MemoryStore::new();
    create_cluster_at_level(
        &store.connect(),
        &Environment::system(),
        level.max(FormatLevel::MIN_WRITABLE),
    )
    .await
    .unwrap();
    let (catalog, commits) = open_catalog(&store, "first").await;
    let mut older_head = None;
    for indexes in [0..600, 600..1200, 1200..1201] {
        older_head = store.get_object(HEAD_KEY);
        commit_changes(&catalog, indexes.clone().map(put_database)).await;
        for index in indexes {
            let manifest = Manifest::new(DatabaseId(index), PageSize::DEFAULT, None, None);
            create_manifest(&store.connect(), manifest).await.unwrap();
        }
    }
    sleep(Duration::from_secs(1)).await;
    drop(commits);
    if level == FormatLevel::V1 {
        for key in store.list_keys("catalog/") {
            store.set_object(&key, convert_to_version_1(&store.get_object(&key).unwrap()));
        }
        older_head = older_head.map(|content| convert_to_version_1(&content));
        // Release 0.1.0 writes no backup.
        store.list_keys(BACKUP_PREFIX).iter().for_each(|key| store.remove_object(key));
    }
    (store, older_head.unwrap())
}

/// Returns the key that the error of a takeover names.
async fn expect_damage(store: &MemoryStore) -> String {
    let mut candidate = create_candidate(store, "first").await;
    let objects = copy_objects(store);
    let error = candidate.wait_for_leadership().await.err();
    let Some(CatalogError::Damaged { key, .. }) = error else { panic!("unexpected {error:?}") };
    assert!(copy_objects(store) == objects, "the takeover has changed an object");
    key
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_or_missing_object_stops_the_controller() {
    for level in LEVELS {
        let (store, _) = create_store(level).await;
        for key in [&store.list_keys(CHUNK_PREFIX)[0], HEAD_KEY] {
            store.corrupt_object(key, 20);
            assert_eq!(expect_damage(&store).await, key);
            store.remove_object(key);
            assert_eq!(expect_damage(&store).await, key);
        }
        store.list_keys("catalog").iter().for_each(|key| store.remove_object(key));
        assert_eq!(expect_damage(&store).await, HEAD_KEY);
    }
}

#[tokio::test(start_paused = true)]
async fn an_older_head_stops_the_controller() {
    for level in LEVELS {
        let (store, older_head) = create_store(level).await;
        store.set_object(HEAD_KEY, older_head);
        assert_eq!(expect_damage(&store).await, HEAD_KEY);
    }
}

#[tokio::test(start_paused = true)]
async fn a_chunk_with_the_content_of_another_stops_the_controller() {
    for level in LEVELS {
        let (store, _) = create_store(level).await;
        let keys = store.list_keys(CHUNK_PREFIX);
        store.set_object(&keys[1], store.get_object(&keys[0]).unwrap());
        let expected = if level == FormatLevel::V1 { HEAD_KEY } else { &keys[1] };
        assert_eq!(expect_damage(&store).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn an_object_of_another_cluster_stops_the_controller() {
    let (store, _) = create_store(FormatLevel::LATEST).await;
    let (other_store, _) = create_store(FormatLevel::LATEST).await;
    for key in [&store.list_keys(CHUNK_PREFIX)[0], HEAD_KEY] {
        store.set_object(key, other_store.get_object(key).unwrap());
        assert_eq!(expect_damage(&store).await, key);
    }
}

#[tokio::test(start_paused = true)]
async fn running_controllers_wait_until_the_right_head_is_back() {
    let (store, older_head) = create_store(FormatLevel::LATEST).await;
    let (catalog, _commits) = open_catalog(&store, "first").await;
    let mut candidate = create_candidate(&store, "second").await;
    let standby = tokio::spawn(async move { candidate.wait_for_leadership().await.map(drop) });
    for damaged_head in [None, Some(older_head)] {
        sleep(Duration::from_secs(1)).await;
        let head = store.get_object(HEAD_KEY).unwrap();
        match damaged_head.clone() {
            Some(content) => store.set_object(HEAD_KEY, content),
            None => store.remove_object(HEAD_KEY),
        }
        let commit = || timeout(Duration::from_secs(10), commit_changes(&catalog, []));
        assert!(commit().await.is_err());
        assert_eq!(store.get_object(HEAD_KEY), damaged_head);
        store.set_object(HEAD_KEY, head);
        commit().await.unwrap();
    }
    assert!(!standby.is_finished());
}

#[tokio::test(start_paused = true)]
async fn a_tombstone_is_no_evidence_of_an_older_head() {
    let (store, _) = create_store(FormatLevel::V1).await;
    let mut tombstone = Manifest::new(DatabaseId(u128::MAX), PageSize::DEFAULT, None, None);
    tombstone.mark_deleted();
    create_manifest(&store.connect(), tombstone).await.unwrap();
    let (catalog, _commits) = open_catalog(&store, "first").await;
    assert_eq!(catalog.get_state().databases.len(), 1201);
}

#[tokio::test(start_paused = true)]
async fn an_older_head_is_not_accepted_while_manifest_reads_fail() {
    let (store, older_head) = create_store(FormatLevel::V1).await;
    store.set_object(HEAD_KEY, older_head);
    let filter = RequestFilter::new(RequestKind::Get, "databases/");
    let failure = store.intercept_requests(filter, Interception::Fail);
    let mut candidate = create_candidate(&store, "first").await;
    assert!(timeout(Duration::from_secs(600), candidate.wait_for_leadership()).await.is_err());
    drop(failure);
    assert_eq!(expect_damage(&store).await, HEAD_KEY);
}

#[tokio::test(start_paused = true)]
async fn a_starting_controller_waits_for_the_repair_of_an_altered_head() {
    let (store, _) = create_store(FormatLevel::LATEST).await;
    let head = store.get_object(HEAD_KEY).unwrap();
    store.set_object(HEAD_KEY, "altered");
    let mut candidate = create_candidate(&store, "other").await;
    let repair = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        store.set_object(HEAD_KEY, head);
    };
    assert!(tokio::join!(candidate.wait_for_leadership(), repair).0.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_migrated_catalog_stores_a_retention_version_above_those_of_its_terms() {
    let (store, _) = create_store(FormatLevel::V1).await;
    for _ in 0..2 {
        let (catalog, _commits) = open_catalog(&store, "first").await;
        assert_eq!(catalog.get_state().default_retention_version, 1 << 20);
    }
}
