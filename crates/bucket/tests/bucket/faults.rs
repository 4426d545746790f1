//! How `Bucket` behaves when requests fail. The contract without faults is checked against all
//! stores in the tests of the object server.

use std::time::Duration;

use futures::future::join_all;
use pagestore_bucket::{
    Bucket, BucketError, Interception, InterceptionHandle, MemoryFaults, MemoryStore, ProbeError,
    RequestFilter, RequestKind, RetryPolicy, StoreDefect, WriteOutcome, probe_store,
};
use pagestore_platform::Environment;
use tokio::time::{Instant, sleep, timeout};

fn intercept_next_put(store: &MemoryStore, interception: Interception) -> InterceptionHandle {
    let filter = RequestFilter::new(RequestKind::Put, "").with_max_match_count(1);
    store.intercept_requests(filter, interception)
}

#[tokio::test(start_paused = true)]
async fn resolves_each_ambiguous_write() {
    use Interception::{Fail, LoseResponse, Stall, StallResponse, StallThenApply};

    for interception in [Fail, LoseResponse, Stall, StallResponse, StallThenApply] {
        let store = MemoryStore::new();
        let bucket = store.connect();
        let create_handle = intercept_next_put(&store, interception);
        let Ok(WriteOutcome::Written(version)) = bucket.create("key", "first").await else {
            panic!("create failed after {interception:?}");
        };
        let replace_handle = intercept_next_put(&store, interception);
        let outcome = bucket.replace("key", &version, "second").await.unwrap();
        assert_eq!([create_handle, replace_handle].map(|handle| handle.get_match_count()), [1, 1]);

        // The delayed duplicates fail their preconditions.
        sleep(Duration::from_secs(1)).await;
        let object = bucket.get("key").await.unwrap().unwrap();
        assert_eq!(object.content, "second");
        assert_eq!(outcome, WriteOutcome::Written(object.version));
    }
}

#[tokio::test(start_paused = true)]
async fn status_409_is_not_reported_as_a_conflict() {
    let store = MemoryStore::new();
    store.set_faults(MemoryFaults { conflict_probability: 1.0, ..MemoryFaults::default() });
    let result = store.connect().create("key", "content").await;
    assert!(matches!(result, Err(BucketError::Unavailable { .. })), "{result:?}");
}

#[tokio::test]
async fn replacing_a_missing_key_is_a_conflict() {
    let store = MemoryStore::new();
    store.set_object("key", "first");
    let bucket = store.connect();
    let version = bucket.get("key").await.unwrap().unwrap().version;
    store.remove_object("key");
    assert_eq!(bucket.replace("key", &version, "second").await, Ok(WriteOutcome::Conflict(None)));
}

#[tokio::test(start_paused = true)]
async fn operations_end_within_the_retry_policy() {
    let store = MemoryStore::new();
    let (bucket, policy) = (store.connect_as("client"), RetryPolicy::default());
    for has_outage in [true, false] {
        store.set_outage(has_outage);
        store.set_disconnected("client", !has_outage);
        let (start_time, keys) = (Instant::now(), ["key".to_owned()]);
        let results = tokio::join!(
            bucket.get("key"),
            bucket.create("key", "content"),
            bucket.list(""),
            bucket.delete(&keys)
        );
        assert!(matches!(results, (Err(_), Err(_), Err(_), Err(_))));
        assert!(start_time.elapsed() <= policy.retry_period + policy.request_timeout);
    }
    let statistics = bucket.get_statistics().put;
    assert!(statistics.request_count > 2 && statistics.failure_count == statistics.request_count);
    assert_eq!(store.connect().get("key").await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn timeout_grows_with_the_size() {
    let store = MemoryStore::new();
    store.set_faults(MemoryFaults::with_latency(Duration::from_secs(6)));
    let bucket = store.connect();
    assert!(bucket.put("small", "content").await.is_err());
    assert_eq!(bucket.put("large", vec![0; 12 << 20]).await, Ok(()));
    assert_eq!(bucket.get_statistics().put.byte_count, 12 << 20);
}

#[tokio::test(start_paused = true)]
async fn cancelled_write_is_applied_only_if_the_store_has_received_it() {
    for (interception, is_applied) in
        [(Interception::Stall, false), (Interception::StallThenApply, true)]
    {
        let store = MemoryStore::new();
        let handle = intercept_next_put(&store, interception);
        timeout(Duration::from_secs(1), store.connect().put("key", "content")).await.unwrap_err();
        handle.release();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(store.get_object("key").is_some(), is_applied);
        assert_eq!(store.take_requests().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn each_key_has_one_winner_under_random_faults() {
    async fn try_create(bucket: &Bucket, key: &str, writer_index: u8) -> bool {
        loop {
            if let Ok(outcome) = bucket.create(key, vec![writer_index]).await {
                return matches!(outcome, WriteOutcome::Written(_));
            }
        }
    }

    let store = MemoryStore::with_seed(1);
    store.set_faults(MemoryFaults {
        latency: Duration::ZERO..=Duration::from_millis(20),
        error_probability: 0.2,
        throttling_probability: 0.2,
        conflict_probability: 0.2,
        lost_response_probability: 0.2,
        late_write_probability: 0.2,
        late_write_delay: Duration::ZERO..=Duration::from_millis(100),
    });
    let bucket = store.connect();
    for key in (0..300).map(|index| index.to_string()) {
        let results = join_all((0..4).map(|index| try_create(&bucket, &key, index))).await;
        let winners: Vec<u8> = (0..4).filter(|&index| results[usize::from(index)]).collect();
        assert_eq!(store.get_object(&key).unwrap(), winners);
    }
}

#[tokio::test(start_paused = true)]
async fn failed_read_after_a_conflict_is_repeated_without_the_write() {
    let store = MemoryStore::new();
    store.set_object("key", "other");
    let filter = RequestFilter::new(RequestKind::Get, "").with_max_match_count(1);
    let _closed_connection = store.intercept_requests(filter, Interception::Fail);
    let policy = RetryPolicy { retry_period: Duration::ZERO, ..RetryPolicy::default() };
    let outcome = store.connect().with_retry_policy(policy).create("key", "content").await;
    assert!(matches!(outcome, Ok(WriteOutcome::Conflict(Some(_)))), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn probe_tells_a_failing_kind_of_request_from_an_outage() {
    for (kind, key_substring, is_defect) in [
        (RequestKind::Delete, "", true),
        (RequestKind::List, "", true),
        (RequestKind::Put, "/a/", true),
        (RequestKind::Put, "", false),
        (RequestKind::Get, "", false),
    ] {
        for interception in [Interception::Fail, Interception::Stall] {
            let store = MemoryStore::new();
            let _fault =
                store.intercept_requests(RequestFilter::new(kind, key_substring), interception);
            let (bucket, environment) = (store.connect(), Environment::system());
            let probe = timeout(Duration::from_secs(30), probe_store(&bucket, &environment));
            match probe.await.unwrap() {
                Err(ProbeError::Defect(StoreDefect::PersistentFailure(error))) if is_defect => {
                    assert!(error.to_string().contains(kind.as_str()), "{error}");
                }
                Err(ProbeError::Unavailable(_)) if !is_defect => {}
                _ => panic!("wrong result after {interception:?} of {kind} {key_substring:?}"),
            }
        }
    }
}
