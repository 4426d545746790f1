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
    Bucket, BucketConfig, BucketError, CLUSTER_ID_HEADER, RetryPolicy, WRITE_SEQUENCE_HEADER,
};
use pagestore_platform::Environment;
use pagestore_store_identity::{CLUSTER_KEY, StoreIdentity, bind_to_cluster};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::support::{
    TestServer, expect_written,
    gateway::{create_response, start_gateway},
    node::{TestNode, confirm_store},
    wait_until,
};

/// A gateway that makes object servers look like the disks of one third-party store.
#[derive(Default)]
struct ThirdPartyStore {
    /// The object server that receives the requests. `None` is an outage.
    disk_address: Mutex<Option<String>>,
    /// The object server that receives the uploads of sentinels instead.
    sentinel_upload_address: Mutex<Option<String>>,
    /// As MinIO does for a missing key.
    ignores_if_match: AtomicBool,
    fails_reads: AtomicBool,
    fails_next_check_read: AtomicBool,
    stalls_check_reads: AtomicBool,
    /// Requests for keys that contain this get status 500.
    failing_substring: Mutex<Option<&'static str>>,
    /// The reads of the marker or of a sentinel, and the listings.
    check_count: AtomicUsize,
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
                if store.failing_substring.lock().is_some_and(|text| path.contains(text)) {
                    return create_response(500, "");
                }
                let is_check_read =
                    is_read && (path.ends_with("/cluster") || path.contains("/sentinels/"));
                if is_check_read && store.stalls_check_reads.load(SeqCst) {
                    return pending().await;
                }
                store
                    .check_count
                    .fetch_add((is_check_read || exchange.is_listing()).into(), SeqCst);
                if is_check_read && store.fails_next_check_read.swap(false, SeqCst) {
                    return create_response(503, "<Error><Code>SlowDown</Code></Error>");
                }
                let is_sentinel_upload =
                    exchange.request.method() == Method::PUT && path.contains("/sentinels/");
                let other_address = store.sentinel_upload_address.lock().clone();
                exchange.server_address =
                    other_address.filter(|_| is_sentinel_upload).unwrap_or(address);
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

async fn connect_node(config: &BucketConfig) -> TestNode {
    let request_timeout = Duration::from_secs(60);
    let policy = RetryPolicy { request_timeout, retry_period: Duration::ZERO };
    TestNode::start(Bucket::connect(config).unwrap().with_retry_policy(policy)).await
}

async fn copy_disk(disk: &TestServer) -> TestServer {
    let copy = TestServer::start().await;
    let (source, destination) = (disk.connect(), copy.connect());
    for object in source.list("").await.unwrap() {
        let content = source.get(&object.key).await.unwrap().unwrap().content;
        destination.put(&object.key, content).await.unwrap();
    }
    copy
}

async fn list_sentinels(disk: &TestServer) -> Vec<String> {
    let objects = disk.connect().list("sentinels/").await.unwrap();
    objects.into_iter().map(|object| object.key).collect()
}

/// Runs the maintenance of `bucket` until it has deleted a sentinel that `disk` has now. An earlier
/// call must not have been made for `bucket`, because that may have left an obsolete one.
async fn renew_sentinel(bucket: &TestNode, disk: &TestServer) {
    let keys = list_sentinels(disk).await;
    let is_renewed = async || {
        let current_keys = list_sentinels(disk).await;
        keys.iter().any(|key| !current_keys.contains(key))
    };
    tokio::select! {
        () = bucket.identity.monitor_store(None) => unreachable!(),
        () = wait_until(is_renewed) => {}
    }
}

/// Fails one request of `bucket`, and continues on `disk`. That is a GET, unless the store fails all
/// GETs and checks use listings: another failed GET is then no sign of a restart.
async fn restart_store(store: &ThirdPartyStore, bucket: &Bucket, disk: &TestServer) {
    store.set_disk(None);
    match store.fails_reads.load(SeqCst) {
        true => _ = bucket.list("").await.unwrap_err(),
        false => _ = bucket.get("key").await.unwrap_err(),
    }
    store.set_disk(Some(disk));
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
    store.check_count.store(0, SeqCst);
    assert_eq!(bucket.get_range("key", 0..3).await.unwrap(), "con");
    assert_eq!(store.check_count.load(SeqCst), 0);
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
    store.fails_next_check_read.store(true, SeqCst);
    store.set_disk(Some(&foreign_disk));
    _ = bucket.put("key", "content").await;
    assert_eq!(foreign_disk.connect().get("key").await, Ok(None));
    assert_data_missing(bucket.put("key", "content").await);
}

#[tokio::test]
async fn failed_get_forces_a_check_after_a_slow_check_and_an_outage() {
    for is_slow_before_outage in [true, false] {
        let (disk, empty_disk) = (TestServer::start().await, TestServer::start().await);
        let (store, config) = ThirdPartyStore::start(&disk).await;
        let bucket = connect_node(&config).await;
        let check_with_slow_read = async || {
            store.stalls_check_reads.store(true, SeqCst);
            bucket.get_store_state().record_failure();
            bucket.put("key", "content").await.unwrap();
            store.stalls_check_reads.store(false, SeqCst);
        };
        if is_slow_before_outage {
            check_with_slow_read().await;
        }
        store.set_disk(None);
        // The second request waits for a check, whose GET and listing fail.
        for _ in 0..2 {
            bucket.list("").await.unwrap_err();
        }
        store.set_disk(Some(&disk));
        match is_slow_before_outage {
            true => bucket.put("key", "content").await.unwrap(),
            false => check_with_slow_read().await,
        }
        // A ranged read starts no check, whose own failure would count.
        let failure_time = bucket.get_store_state().get_failure_time();
        store.set_disk(None);
        bucket.get_range("key", 0..1).await.unwrap_err();
        assert!(
            bucket.get_store_state().get_failure_time() > failure_time,
            "{is_slow_before_outage}"
        );
        store.set_disk(Some(&empty_disk));
        assert_data_missing(bucket.put("key", "content").await);
    }
}

#[tokio::test]
async fn older_copy_is_an_outage_although_all_its_reads_fail() {
    let disk = TestServer::start().await;
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let copy_without_sentinel = TestServer::start().await;
    let bucket = connect_node(&config).await;
    let marker = disk.connect().get(CLUSTER_KEY).await.unwrap().unwrap();
    copy_without_sentinel.connect().put(CLUSTER_KEY, marker.content).await.unwrap();
    let copy = copy_disk(&disk).await;
    store.fails_reads.store(true, SeqCst);
    renew_sentinel(&bucket, &disk).await;
    bucket.put("key", "content").await.unwrap();
    for wrong_disk in [&copy, &copy_without_sentinel] {
        restart_store(&store, &bucket, wrong_disk).await;
        assert_data_missing(bucket.put("key", "content").await);
    }
    store.set_disk(Some(&disk));
    bucket.put("key", "content").await.unwrap();
}

#[tokio::test]
async fn older_copy_of_one_store_is_an_outage_for_a_node_that_has_not_written() {
    let (first_disk, disk) = (TestServer::start().await, TestServer::start().await);
    let (store, store_config) = ThirdPartyStore::start(&disk).await;
    let mut config = first_disk.get_bucket_config();
    config.s3_endpoints.extend(store_config.s3_endpoints);
    let idle_node = connect_node(&config).await;
    let copy = copy_disk(&disk).await;
    renew_sentinel(&idle_node, &disk).await;

    let (_, idle_store) = idle_node.split_into_stores().nth(1).unwrap();
    restart_store(&store, &idle_store, &disk).await;
    assert_eq!(idle_store.get("key").await, Ok(None));
    restart_store(&store, &idle_store, &copy).await;
    assert_data_missing(idle_store.put("key", "content").await);
    store.set_disk(Some(&disk));
    idle_store.put("key", "content").await.unwrap();
    assert_eq!(list_sentinels(&first_disk).await, [""; 0]);
}

#[tokio::test]
async fn damaged_or_unreadable_evidence_stops_no_write() {
    let disk = TestServer::start().await;
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let bucket = connect_node(&config).await;
    for key in [&list_sentinels(&disk).await[0], CLUSTER_KEY] {
        let original = disk.connect().get(key).await.unwrap().unwrap().content.to_vec();
        let flips = (0..original.len()).flat_map(|index| {
            let mut damaged = original.clone();
            damaged[index] ^= 4;
            [damaged, original.clone()]
        });
        for content in flips.chain([Vec::new(), b"damaged".to_vec()]) {
            disk.connect().put(key, content).await.unwrap();
            restart_store(&store, &bucket, &disk).await;
            bucket.put("key", "content").await.unwrap();
        }
    }
    for substring in ["/sentinels/", "/cluster"] {
        *store.failing_substring.lock() = Some(substring);
        sleep(Duration::from_millis(500)).await;
        bucket.put("key", "content").await.unwrap();
    }
}

#[tokio::test]
async fn failing_requests_do_not_multiply_the_checks() {
    let disk = TestServer::start().await;
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let bucket = connect_node(&config).await;
    *store.failing_substring.lock() = Some("/failing");
    store.check_count.store(0, SeqCst);
    let start_time = Instant::now();
    for _ in 0..20 {
        bucket.get("failing").await.unwrap_err();
        try_join_all((0..8).map(|_| bucket.get("key"))).await.unwrap();
    }
    let max_count = start_time.elapsed().as_millis() as usize / 50 + 1;
    assert!(store.check_count.load(SeqCst) <= max_count);
}

/// The new node has taken the copy for the current store, until the running one vetoes it.
#[tokio::test]
async fn older_copy_is_an_outage_although_a_new_node_has_written_to_it() {
    let disk = TestServer::start().await;
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let bucket = connect_node(&config).await;
    let copy = copy_disk(&disk).await;
    renew_sentinel(&bucket, &disk).await;
    restart_store(&store, &bucket, &copy).await;
    let new_node = connect_node(&config).await;
    new_node.put("other", "content").await.unwrap();
    renew_sentinel(&new_node, &copy).await;
    tokio::select! {
        () = bucket.identity.monitor_store(None) => unreachable!(),
        () = new_node.identity.monitor_store(None) => {}
    }
    assert_data_missing(bucket.put("key", "content").await);
    store.set_disk(Some(&disk));
    bucket.put("key", "content").await.unwrap();
}

#[tokio::test]
async fn node_stores_no_veto_in_an_empty_or_foreign_store() {
    let (empty_disk, foreign_disk) = (TestServer::start().await, TestServer::start().await);
    connect_node(&foreign_disk.get_bucket_config()).await;
    for wrong_disk in [&empty_disk, &foreign_disk] {
        let disk = TestServer::start().await;
        let (store, config) = ThirdPartyStore::start(&disk).await;
        let bucket = connect_node(&config).await;
        let objects = wrong_disk.connect().list("").await;
        restart_store(&store, &bucket, wrong_disk).await;
        store.check_count.store(0, SeqCst);
        // Each failed renewal reads the sentinel twice, and the marker.
        tokio::select! {
            () = bucket.identity.monitor_store(None) => unreachable!(),
            () = wait_until(async || store.check_count.load(SeqCst) > 3) => {}
        }
        assert_eq!(wrong_disk.connect().list("").await, objects);
    }
}

#[tokio::test]
async fn node_that_restarts_itself_refuses_an_older_copy() {
    let disk = TestServer::start().await;
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let bucket = connect_node(&config).await;
    let copy = copy_disk(&disk).await;
    renew_sentinel(&bucket, &disk).await;
    let policy = RetryPolicy { retry_period: Duration::ZERO, ..RetryPolicy::default() };
    let successor = Bucket::connect(&config).unwrap().with_retry_policy(policy);
    let successor = TestNode {
        identity: Arc::new(StoreIdentity::new(&successor, &Environment::system())),
        bucket: successor,
    };
    successor
        .identity
        .import_evidence(bucket.get_cluster_id().unwrap(), &bucket.identity.export_evidence());
    // A renewal after the export must not delete the exported sentinel.
    let last_key = list_sentinels(&disk).await.pop();
    let count_new_sentinels = async || {
        list_sentinels(&disk).await.into_iter().filter(|key| Some(key) > last_key.as_ref()).count()
    };
    tokio::select! {
        () = bucket.identity.monitor_store(None) => unreachable!(),
        () = wait_until(async || count_new_sentinels().await >= 2) => {}
    }
    store.set_disk(Some(&copy));
    assert_data_missing(successor.get("key").await);
    store.set_disk(Some(&disk));
    successor.get("key").await.unwrap();
    confirm_store(&successor.identity).await;
    renew_sentinel(&successor, &disk).await;
    successor.put("key", "content").await.unwrap();
}

#[tokio::test]
async fn foreign_store_is_an_outage_although_all_its_reads_fail() {
    let (disk, foreign_disk) = (TestServer::start().await, TestServer::start().await);
    connect_node(&foreign_disk.get_bucket_config()).await;
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let bucket = connect_node(&config).await;
    restart_store(&store, &bucket, &foreign_disk).await;
    store.fails_reads.store(true, SeqCst);
    assert_data_missing(bucket.put("key", "content").await);
}

#[tokio::test]
async fn writes_continue_while_reads_of_the_sentinel_stall() {
    let disk = TestServer::start().await;
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let bucket = connect_node(&config).await;
    store.stalls_check_reads.store(true, SeqCst);
    sleep(Duration::from_millis(500)).await;
    let result = timeout(Duration::from_secs(5), bucket.put("key", "content")).await;
    result.expect("the write waits for the stalled read").unwrap();
}

#[tokio::test]
async fn sentinel_that_has_reached_a_wrong_store_does_not_become_current() {
    let (disk, wrong_disk) = (TestServer::start().await, TestServer::start().await);
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let bucket = connect_node(&config).await;
    *store.sentinel_upload_address.lock() = Some(wrong_disk.server.get_address().to_owned());
    tokio::select! {
        () = bucket.identity.monitor_store(None) => unreachable!(),
        () = wait_until(async || list_sentinels(&wrong_disk).await.len() >= 2) => {}
    }
    restart_store(&store, &bucket, &wrong_disk).await;
    assert_data_missing(bucket.put("key", "content").await);
    store.set_disk(Some(&disk));
    bucket.put("key", "content").await.unwrap();
}

/// Such is a command, which may have no permission to write.
#[tokio::test]
async fn process_without_a_sentinel_checks_the_marker() {
    let [disk, empty_disk, foreign_disk] =
        [TestServer::start().await, TestServer::start().await, TestServer::start().await];
    connect_node(&foreign_disk.get_bucket_config()).await;
    let (store, config) = ThirdPartyStore::start(&disk).await;
    let policy = RetryPolicy { retry_period: Duration::ZERO, ..RetryPolicy::default() };
    let bucket = Bucket::connect(&config).unwrap().with_retry_policy(policy);
    bind_to_cluster(&bucket, connect_node(&config).await.get_cluster_id().unwrap());
    assert_eq!(bucket.get("key").await, Ok(None));
    for wrong_disk in [&empty_disk, &foreign_disk] {
        restart_store(&store, &bucket, wrong_disk).await;
        assert_data_missing(bucket.get("key").await);
    }
}
