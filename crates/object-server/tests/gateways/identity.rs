//! No result comes from a third-party store that lacks the data of the cluster.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use futures::future::{pending, try_join_all};
use hyper::{Method, header::IF_MATCH};
use pagestore_bucket::{
    Bucket, BucketConfig, BucketError, CLUSTER_ID_HEADER, CLUSTER_KEY, RetryPolicy,
    WRITE_SEQUENCE_HEADER, verify_cluster,
};
use pagestore_platform::Environment;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::support::{
    TestServer, expect_written,
    gateway::{create_response, start_gateway},
    wait_until,
};

/// A gateway that makes object servers look like the disks of one third-party store.
#[derive(Default)]
struct ThirdPartyStore {
    /// The object server that receives the requests. `None` is an outage.
    disk_address: Mutex<Option<String>>,
    /// As MinIO does for a missing key.
    ignores_if_match: AtomicBool,
    fails_reads: AtomicBool,
    fails_next_marker_read: AtomicBool,
    stalls_sequence_reads: AtomicBool,
    /// Requests for keys with this suffix get status 500.
    failing_suffix: Mutex<Option<&'static str>>,
    marker_read_count: AtomicUsize,
}

impl ThirdPartyStore {
    async fn start(disk: &TestServer) -> (Arc<Self>, BucketConfig) {
        let store = Arc::new(Self::default());
        store.set_disk(Some(disk));
        let state = store.clone();
        let config = start_gateway(disk, move |mut exchange| {
            let (store, address) = (state.clone(), state.disk_address.lock().clone());
            async move {
                let is_read = exchange.request.method() == Method::GET && !exchange.is_listing();
                let is_failing = is_read && store.fails_reads.load(SeqCst);
                let Some(address) = address.filter(|_| !is_failing) else {
                    return create_response(503, "");
                };
                let path = exchange.request.uri().path();
                if store.failing_suffix.lock().is_some_and(|suffix| path.ends_with(suffix)) {
                    return create_response(500, "");
                }
                if path.ends_with("/write-sequence") && store.stalls_sequence_reads.load(SeqCst) {
                    return pending().await;
                }
                let is_marker_read = is_read && exchange.request.uri().path().ends_with("/cluster");
                store.marker_read_count.fetch_add(is_marker_read.into(), SeqCst);
                if is_marker_read && store.fails_next_marker_read.swap(false, SeqCst) {
                    return create_response(503, "<Error><Code>SlowDown</Code></Error>");
                }
                exchange.server_address = address;
                exchange.request.headers_mut().remove(CLUSTER_ID_HEADER);
                if store.ignores_if_match.load(SeqCst) {
                    exchange.remove_signed_header(IF_MATCH.as_str());
                }
                let mut response = exchange.forward_request().await;
                response.headers_mut().remove(WRITE_SEQUENCE_HEADER);
                response
            }
        });
        (store, config.await)
    }

    fn set_disk(&self, disk: Option<&TestServer>) {
        *self.disk_address.lock() = disk.map(|disk| disk.server.get_address().to_owned());
    }
}

async fn connect_node(config: &BucketConfig) -> Bucket {
    let bucket = Bucket::connect(config).unwrap();
    verify_cluster(&bucket, &Environment::system()).await.unwrap();
    let request_timeout = Duration::from_secs(60);
    bucket.with_retry_policy(RetryPolicy { request_timeout, retry_period: Duration::ZERO })
}

#[track_caller]
fn assert_data_missing<T: std::fmt::Debug>(result: Result<T, BucketError>) {
    let is_expected = |reason: &str| reason.contains("lacks the data of cluster");
    assert!(
        matches!(&result, Err(BucketError::Unavailable { reason, .. }) if is_expected(reason)),
        "{result:?}"
    );
}

#[tokio::test]
async fn empty_or_foreign_store_is_an_outage_for_every_operation() {
    let (empty_disk, foreign_disk) = (TestServer::start().await, TestServer::start().await);
    connect_node(&foreign_disk.get_bucket_config()).await.put("key", "foreign").await.unwrap();
    for (wrong_disk, has_outage) in
        [(&empty_disk, true), (&empty_disk, false), (&foreign_disk, true)]
    {
        let disk = TestServer::start().await;
        let (store, config) = ThirdPartyStore::start(&disk).await;
        let bucket = connect_node(&config).await;
        let version = expect_written(bucket.create("key", "first").await);
        if has_outage {
            store.set_disk(None);
            bucket.get("key").await.unwrap_err();
        } else {
            sleep(Duration::from_millis(100)).await;
        }
        store.set_disk(Some(wrong_disk));
        store.ignores_if_match.store(true, SeqCst);
        assert_data_missing(bucket.replace("key", &version, "second").await);
        assert_data_missing(bucket.put("other", "content").await);
        assert_data_missing(bucket.create("other", "content").await);
        assert_data_missing(bucket.get("key").await);
        assert_data_missing(bucket.get_range("other", 0..1).await);
        assert_data_missing(bucket.list("").await);
        assert_data_missing(bucket.delete(&["key".to_owned()]).await);

        store.set_disk(Some(&disk));
        store.ignores_if_match.store(false, SeqCst);
        expect_written(bucket.replace("key", &version, "second").await);
    }
    assert_eq!(foreign_disk.connect().get("key").await.unwrap().unwrap().content, "foreign");
}

#[tokio::test]
async fn each_endpoint_is_checked_on_each_connection_pool() {
    let [first_disk, second_disk, empty_disk] =
        [TestServer::start().await, TestServer::start().await, TestServer::start().await];
    let (_first_store, mut config) = ThirdPartyStore::start(&first_disk).await;
    let (second_store, second_config) = ThirdPartyStore::start(&second_disk).await;
    config.s3_endpoints.extend(second_config.s3_endpoints);
    let bucket = connect_node(&config).await;
    let policy = RetryPolicy { retry_period: Duration::ZERO, ..RetryPolicy::default() };
    let other_pool = Bucket::connect(&config).unwrap().with_format_level_of(&bucket);
    let stores: Vec<_> = other_pool.with_retry_policy(policy).split_into_stores().collect();
    second_store.set_disk(None);
    bucket.list("").await.unwrap_err();
    second_store.set_disk(Some(&empty_disk));
    assert_data_missing(stores[1].1.put("key", "content").await);
    stores[0].1.put("key", "content").await.unwrap();
}

#[tokio::test]
async fn writes_continue_while_reads_fail_and_a_range_needs_no_check() {
    let disk = TestServer::start().await;
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let bucket = connect_node(&config).await;
    store.fails_reads.store(true, SeqCst);
    bucket.get("key").await.unwrap_err();
    bucket.put("key", "content").await.unwrap();

    store.fails_reads.store(false, SeqCst);
    store.marker_read_count.store(0, SeqCst);
    assert_eq!(bucket.get_range("key", 0..3).await.unwrap(), "con");
    assert_eq!(store.marker_read_count.load(SeqCst), 0);
}

#[tokio::test]
async fn conditional_writes_keep_their_responses_when_reads_begin_to_fail() {
    for is_replacement in [false, true] {
        let disk = TestServer::start().await;
        let (store, config) = ThirdPartyStore::start(&disk).await;
        let bucket = connect_node(&config).await;
        let version = expect_written(bucket.create("key", "first").await);
        store.fails_reads.store(true, SeqCst);
        sleep(Duration::from_millis(100)).await;
        expect_written(match is_replacement {
            true => bucket.replace("key", &version, "second").await,
            false => bucket.create("other", "content").await,
        });
    }
}

#[tokio::test]
async fn outage_does_not_count_as_failed_reads() {
    let (disk, foreign_disk) = (TestServer::start().await, TestServer::start().await);
    connect_node(&foreign_disk.get_bucket_config()).await;
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let bucket = connect_node(&config).await;
    store.set_disk(None);
    for _ in 0..12 {
        bucket.get("key").await.unwrap_err();
        sleep(Duration::from_millis(100)).await;
    }
    store.fails_next_marker_read.store(true, SeqCst);
    store.set_disk(Some(&foreign_disk));
    _ = bucket.put("key", "content").await;
    assert_eq!(foreign_disk.connect().get("key").await, Ok(None));
    assert_data_missing(bucket.put("key", "content").await);
}

#[tokio::test]
async fn older_copy_is_an_outage_although_all_its_reads_fail() {
    let [disk, copy, copy_without_sequence] =
        [TestServer::start().await, TestServer::start().await, TestServer::start().await];
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let bucket = connect_node(&config).await;
    let marker = disk.connect().get(CLUSTER_KEY).await.unwrap().unwrap();
    copy_without_sequence.connect().put(CLUSTER_KEY, marker.content.clone()).await.unwrap();
    copy.connect().put(CLUSTER_KEY, marker.content).await.unwrap();
    copy.connect().put("write-sequence", "older").await.unwrap();
    sleep(Duration::from_millis(1100)).await;
    let writer = bucket.clone();
    let maintenance = tokio::spawn(async move { writer.maintain_write_sequences().await });
    wait_until(async || disk.connect().get("write-sequence").await.unwrap().is_some()).await;
    maintenance.abort();
    sleep(Duration::from_millis(500)).await;
    bucket.get("key").await.unwrap();

    store.fails_reads.store(true, SeqCst);
    bucket.put("key", "content").await.unwrap();
    for wrong_disk in [&copy, &copy_without_sequence] {
        store.set_disk(None);
        bucket.get("key").await.unwrap_err();
        store.set_disk(Some(wrong_disk));
        assert_data_missing(bucket.put("key", "content").await);
    }
    store.set_disk(Some(&disk));
    bucket.put("key", "content").await.unwrap();
}

#[tokio::test]
async fn older_copy_of_one_store_is_an_outage_for_a_node_that_has_not_written() {
    let [first_disk, disk, copy] =
        [TestServer::start().await, TestServer::start().await, TestServer::start().await];
    let (store, store_config) = ThirdPartyStore::start(&disk).await;
    let mut config = first_disk.get_bucket_config();
    config.s3_endpoints.extend(store_config.s3_endpoints);
    let (writer, idle_node) = (connect_node(&config).await, connect_node(&config).await);
    let marker = disk.connect().get(CLUSTER_KEY).await.unwrap().unwrap();
    copy.connect().put(CLUSTER_KEY, marker.content).await.unwrap();
    let maintenance = tokio::spawn(async move { writer.maintain_write_sequences().await });
    wait_until(async || disk.connect().get("write-sequence").await.unwrap().is_some()).await;
    maintenance.abort();

    let (_, idle_store) = idle_node.split_into_stores().nth(1).unwrap();
    store.set_disk(None);
    idle_store.get("key").await.unwrap_err();
    store.set_disk(Some(&disk));
    assert_eq!(idle_store.get("key").await, Ok(None));
    store.set_disk(None);
    idle_store.get("key").await.unwrap_err();
    store.set_disk(Some(&copy));
    assert_data_missing(idle_store.put("key", "content").await);
    store.set_disk(Some(&disk));
    idle_store.put("key", "content").await.unwrap();
    assert_eq!(first_disk.connect().get("write-sequence").await, Ok(None));
}

#[tokio::test]
async fn damaged_or_unreadable_evidence_stops_no_write() {
    let disk = TestServer::start().await;
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let (bucket, other_client) = (connect_node(&config).await, disk.connect());
    let read_sequence = async || Some(other_client.get("write-sequence").await.unwrap()?.content);
    let writer = bucket.clone();
    let maintenance = tokio::spawn(async move { writer.maintain_write_sequences().await });
    wait_until(async || read_sequence().await.is_some()).await;
    maintenance.abort();
    let content = read_sequence().await.unwrap();
    for index in 0..content.len() {
        let mut damaged = content.to_vec();
        damaged[index] ^= 4;
        for stored in [damaged, content.to_vec()] {
            other_client.put("write-sequence", stored).await.unwrap();
            store.set_disk(None);
            bucket.get("key").await.unwrap_err();
            store.set_disk(Some(&disk));
            bucket.put("key", "content").await.unwrap();
        }
    }
    for suffix in ["/write-sequence", "/cluster"] {
        *store.failing_suffix.lock() = Some(suffix);
        sleep(Duration::from_millis(500)).await;
        bucket.put("key", "content").await.unwrap();
    }
}

#[tokio::test]
async fn failing_requests_do_not_multiply_the_checks() {
    let disk = TestServer::start().await;
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let bucket = connect_node(&config).await;
    *store.failing_suffix.lock() = Some("/failing");
    store.marker_read_count.store(0, SeqCst);
    let start_time = Instant::now();
    for _ in 0..20 {
        bucket.get("failing").await.unwrap_err();
        try_join_all((0..8).map(|_| bucket.get("key"))).await.unwrap();
    }
    let max_count = start_time.elapsed().as_millis() as usize / 50 + 1;
    assert!(store.marker_read_count.load(SeqCst) <= max_count);
}

/// A page server that starts on the copy knows no earlier sequence.
#[tokio::test]
#[should_panic(expected = "the copy is accepted")]
async fn older_copy_is_an_outage_although_a_new_node_has_written_to_it() {
    let (disk, copy) = (TestServer::start().await, TestServer::start().await);
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let bucket = connect_node(&config).await;
    let marker = disk.connect().get(CLUSTER_KEY).await.unwrap().unwrap();
    copy.connect().put(CLUSTER_KEY, marker.content).await.unwrap();
    for current_disk in [&disk, &copy] {
        store.set_disk(Some(current_disk));
        let writer = connect_node(&config).await;
        let maintenance = tokio::spawn(async move { writer.maintain_write_sequences().await });
        let other_client = current_disk.connect();
        wait_until(async || other_client.get("write-sequence").await.unwrap().is_some()).await;
        maintenance.abort();
        store.set_disk(None);
        bucket.get("key").await.unwrap_err();
        store.set_disk(Some(current_disk));
        _ = bucket.get("key").await;
    }
    assert!(bucket.put("key", "content").await.is_err(), "the copy is accepted");
}

/// A listing does not show the cluster id in the marker.
#[tokio::test]
#[should_panic(expected = "the foreign store is accepted")]
async fn foreign_store_is_an_outage_although_all_its_reads_fail() {
    let (disk, foreign_disk) = (TestServer::start().await, TestServer::start().await);
    connect_node(&foreign_disk.get_bucket_config()).await;
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let bucket = connect_node(&config).await;
    store.set_disk(None);
    bucket.get("key").await.unwrap_err();
    store.fails_reads.store(true, SeqCst);
    store.set_disk(Some(&foreign_disk));
    assert!(bucket.put("key", "content").await.is_err(), "the foreign store is accepted");
}

/// A listing replaces a read only after that read's `request_timeout`, which is 60 s here.
#[tokio::test]
#[should_panic(expected = "the write waits for the stalled read")]
async fn writes_continue_while_reads_of_the_sequence_stall() {
    let disk = TestServer::start().await;
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let bucket = connect_node(&config).await;
    store.stalls_sequence_reads.store(true, SeqCst);
    sleep(Duration::from_millis(500)).await;
    let result = timeout(Duration::from_secs(5), bucket.put("key", "content")).await;
    result.expect("the write waits for the stalled read").unwrap();
}
