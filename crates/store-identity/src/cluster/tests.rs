use futures::future::join_all;
use pagestore_bucket::{Interception, MemoryFaults, MemoryStore, RequestFilter, RequestKind};

use super::{
    VerificationError::{
        ConditionIgnored, InvalidMarker, MissingMarker, WrongCluster, WrongPosition,
    },
    *,
};

fn create_stores<const COUNT: usize>() -> [MemoryStore; COUNT] {
    std::array::from_fn(|index| MemoryStore::with_seed(index as u64))
}

async fn verify_stores(main: &[&MemoryStore], log: &[&MemoryStore]) -> Result<ClusterId> {
    let bucket = MemoryStore::connect_with_log_bucket(main.iter().copied(), log.iter().copied());
    create_cluster(&bucket, &Environment::system()).await
}

#[tokio::test(start_paused = true)]
async fn concurrent_processes_agree_on_the_cluster_id() {
    let [first, second, log] = &create_stores();
    for store in [first, second, log] {
        store.set_faults(MemoryFaults {
            latency: std::time::Duration::ZERO..=std::time::Duration::from_millis(50),
            lost_response_probability: 0.1,
            ..MemoryFaults::default()
        });
    }
    let (main, log) = ([first, second], [log]);
    let results = join_all((0..16).map(|_| verify_stores(&main, &log))).await;
    let expected = verify_stores(&main, &log).await.unwrap();
    assert!(results.into_iter().all(|result| result.unwrap() == expected));
    assert_eq!(second.list_keys(""), [CLUSTER_KEY]);
}

#[tokio::test(start_paused = true)]
async fn resumes_an_interrupted_creation() {
    let [first, second] = &create_stores();
    let failure = second
        .intercept_requests(RequestFilter::new(RequestKind::Put, CLUSTER_KEY), Interception::Fail);
    assert!(matches!(
        verify_stores(&[first, second], &[]).await,
        Err(VerificationError::Bucket(_))
    ));
    failure.release();
    let bucket = MemoryStore::connect_with_log_bucket([first, second], []);
    let result = verify_cluster(&bucket, &Environment::system()).await;
    assert!(matches!(result, Err(VerificationError::NoCluster)));
    verify_stores(&[first, second], &[]).await.unwrap();
}

#[tokio::test]
async fn refuses_other_stores_than_those_of_the_cluster() {
    let [first, second, empty, foreign_first, foreign_second] = &create_stores();
    verify_stores(&[first, second], &[]).await.unwrap();
    verify_stores(&[foreign_first, foreign_second], &[]).await.unwrap();

    assert!(matches!(verify_stores(&[second, first], &[]).await, Err(WrongPosition { .. })));
    assert!(matches!(verify_stores(&[first], &[]).await, Err(WrongPosition { .. })));
    assert!(matches!(verify_stores(&[first], &[second]).await, Err(WrongPosition { .. })));
    assert!(matches!(verify_stores(&[first, empty], &[]).await, Err(MissingMarker { .. })));
    assert!(matches!(verify_stores(&[empty, second], &[]).await, Err(MissingMarker { .. })));
    assert!(matches!(verify_stores(&[first, foreign_second], &[]).await, Err(WrongCluster { .. })));
    assert!(empty.list_keys("").is_empty());

    first.corrupt_object(CLUSTER_KEY, 12);
    assert!(matches!(verify_stores(&[first, second], &[]).await, Err(InvalidMarker { .. })));
}

#[tokio::test]
async fn refuses_a_store_that_ignores_a_condition() {
    for ignored_header in ["If-None-Match", "If-Match"] {
        let [main, log] = &create_stores();
        log.set_ignored_header(Some(ignored_header));
        let error = verify_stores(&[main], &[log]).await.unwrap_err();
        log.set_ignored_header(None);
        assert!(matches!(error, ConditionIgnored { header, .. } if header == ignored_header));
        // The probe that was applied has left the marker valid.
        verify_stores(&[main], &[log]).await.unwrap();
    }
}

#[tokio::test]
async fn every_handle_learns_the_level_at_which_the_cluster_was_created() {
    for level in [FormatLevel::V4, FormatLevel::V5] {
        let (store, environment) = (MemoryStore::new(), Environment::system());
        create_cluster_at_level(&store.connect(), &environment, level).await.unwrap();
        let bucket = store.connect();
        let other_bucket = store.connect().with_format_level_of(&bucket);
        create_cluster(&bucket, &environment).await.unwrap();
        assert_eq!(other_bucket.get_format_level(), level);
        // An earlier release names the level in its refusal only if the envelope has version 2.
        let content = bucket.get(CLUSTER_KEY).await.unwrap().unwrap().content;
        assert_eq!(content[4..8], 2_u32.to_le_bytes());
    }
}

#[tokio::test]
async fn refuses_a_cluster_of_a_higher_format_level() {
    let (store, level) = (MemoryStore::new(), FormatLevel(FormatLevel::LATEST.0 + 1));
    create_cluster_at_level(&store.connect(), &Environment::system(), level).await.unwrap();
    let error = verify_stores(&[&store], &[]).await.unwrap_err();
    assert!(matches!(error, VerificationError::UnsupportedLevel { required } if required == level));
}

#[tokio::test]
async fn restores_a_lost_marker_but_not_that_of_a_misconfigured_store() {
    let [main, log, empty] = &create_stores();
    let cluster_id = verify_stores(&[main], &[log]).await.unwrap();
    let restore_markers = async |main: &MemoryStore, log: &MemoryStore| {
        let bucket = MemoryStore::connect_with_log_bucket([main], [log]);
        crate::restore_markers(&bucket, &Environment::system(), None).await
    };
    assert!(matches!(restore_markers(log, empty).await, Err(WrongPosition { .. })));
    assert!(matches!(restore_markers(empty, empty).await, Ok(None)));
    assert!(empty.list_keys("").is_empty());
    assert_eq!(restore_markers(main, empty).await.unwrap().unwrap().1.len(), 1);
    assert_eq!(verify_stores(&[main], &[empty]).await.unwrap(), cluster_id);
}

#[tokio::test]
async fn a_store_with_data_and_no_marker_is_not_a_new_cluster() {
    let store = MemoryStore::new();
    verify_stores(&[&store], &[]).await.unwrap();
    store.connect().put("catalog/head", "content").await.unwrap();
    store.remove_object(CLUSTER_KEY);
    assert!(matches!(verify_stores(&[&store], &[]).await, Err(MissingMarker { .. })));
    assert_eq!(store.list_keys(""), ["catalog/head"]);
}

#[tokio::test(start_paused = true)]
async fn restarted_node_waits_for_its_cluster_and_creates_none() {
    let (store, environment) = (MemoryStore::new(), Environment::system());
    let cluster_id = verify_stores(&[&store], &[]).await.unwrap();
    let (marker, bucket) = (store.get_object(CLUSTER_KEY).unwrap(), store.connect());
    bucket.bind_to_cluster(cluster_id);
    store.remove_object(CLUSTER_KEY);
    let restore_marker = async {
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert!(store.list_keys("").is_empty());
        store.set_object(CLUSTER_KEY, marker);
    };
    let (result, ()) = tokio::join!(wait_for_cluster(&bucket, &environment), restore_marker);
    assert_eq!((result.unwrap(), bucket.get_format_level()), (cluster_id, FormatLevel::LATEST));
}

#[tokio::test]
async fn removes_the_objects_of_old_probes_only() {
    let store = MemoryStore::new();
    let kept_keys = ["probes/1-0/a/other", "probes/99999999999-0/a/pagestore-probe"];
    for key in kept_keys
        .iter()
        .chain(&["probes/1-0/a/pagestore-probe", "databases/probes/1-0/layers/pagestore-probe"])
    {
        store.set_object(key, "content");
    }
    verify_stores(&[&store], &[]).await.unwrap();
    assert_eq!(store.list_keys("probes/"), kept_keys);
    assert_eq!(store.list_keys("databases/"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn start_succeeds_while_the_keys_of_databases_are_unavailable() {
    for interception in [Interception::Stall, Interception::Fail] {
        let store = MemoryStore::new();
        let filter = RequestFilter::new(RequestKind::List, "databases/");
        let _fault = store.intercept_requests(filter, interception);
        let stores = [&store];
        let verification = verify_stores(&stores, &[]);
        let result = tokio::time::timeout(std::time::Duration::from_secs(20), verification).await;
        result.expect("the start waits for a listing below databases/").unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_start_resumes_an_interrupted_migration() {
    use pagestore_types::envelope::StoredFormat;

    let stores @ [main, log] = &create_stores();
    let read_marker = |store: &MemoryStore| {
        ClusterMarker::decode(&store.get_object(CLUSTER_KEY).unwrap()).unwrap()
    };
    let list_levels = || stores.each_ref().map(|store| read_marker(store).format_level);
    verify_stores(&[main], &[log]).await.unwrap();
    for store in stores {
        let (required_level, format_level) = (FormatLevel::V2, FormatLevel::V2);
        store.set_object(
            CLUSTER_KEY,
            ClusterMarker { required_level, format_level, ..read_marker(store) }.encode(),
        );
    }
    let failure = main
        .intercept_requests(RequestFilter::new(RequestKind::Put, CLUSTER_KEY), Interception::Fail);
    let bucket = MemoryStore::connect_with_log_bucket([main], [log]);
    migrate_cluster(&bucket, &Environment::system(), FormatLevel::V2).await.unwrap_err();
    assert_eq!(list_levels(), [FormatLevel::V2, FormatLevel::LATEST]);
    drop(failure);
    verify_stores(&[main], &[log]).await.unwrap();
    assert_eq!(list_levels(), [FormatLevel::LATEST; 2]);
}
