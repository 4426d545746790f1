//! Defective gateways and misconfigured endpoints give right results, or a refusal at start-up.

mod identity;
mod integrity;

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream};
use hyper::{Method, header::HeaderValue};
use pagestore_bucket::{Bucket, BucketConfig, RetryPolicy, WRITE_SEQUENCE_HEADER};
use pagestore_platform::Environment;
use pagestore_store_identity::{VerificationError, create_cluster, wait_for_store};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

use crate::support::{
    ACCESS_KEY_ID, SECRET_ACCESS_KEY, TestServer, connect_bucket,
    gateway::{Exchange, Response, create_response, start_gateway},
    generate_content,
};

async fn assert_startup_refused(config: &BucketConfig, expected_text: &str) {
    let (bucket, environment) = (Bucket::connect(config).unwrap(), Environment::system());
    let start = async {
        match wait_for_store(&bucket, &environment).await {
            Err(VerificationError::NoCluster) => create_cluster(&bucket, &environment).await,
            result => result,
        }
    };
    let result = timeout(Duration::from_secs(60), start).await;
    let message = result.expect(expected_text).expect_err(expected_text).to_string();
    assert!(message.contains(expected_text), "{expected_text:?} is not in: {message}");
}

async fn forward_with_header(
    exchange: Exchange,
    name: &'static str,
    value: &'static str,
) -> Response {
    let mut response = exchange.forward_request().await;
    response.headers_mut().insert(name, HeaderValue::from_static(value));
    response
}

#[tokio::test]
async fn altered_upload_is_refused_and_sent_again() {
    for supports_crc in [true, false] {
        let (server, put_count) = (TestServer::start().await, AtomicUsize::new(0));
        let unsigned_count = Arc::new(AtomicUsize::new(0));
        let counter = unsigned_count.clone();
        let config = start_gateway(&server, move |mut exchange| {
            let request = &mut exchange.request;
            if request.method() == Method::PUT && put_count.fetch_add(1, Relaxed) % 2 == 0 {
                let is_unsigned = request.headers()["x-amz-content-sha256"] == "UNSIGNED-PAYLOAD";
                counter.fetch_add(is_unsigned.into(), Relaxed);
                *request.body_mut() = [&[0; 50], &request.body()[50..]].concat().into();
            }
            async move {
                let mut response = exchange.forward_request().await;
                if !supports_crc {
                    response.headers_mut().remove("x-amz-checksum-crc64nvme");
                }
                response
            }
        });
        let bucket = connect_bucket(&config.await);
        for content in [100, 100, 3 << 20].map(generate_content) {
            bucket.put("key", content.clone()).await.unwrap();
            assert!(bucket.get("key").await.unwrap().unwrap().content == content);
        }
        // SHA-256 is omitted only after the store has confirmed a CRC.
        assert_eq!(unsigned_count.load(Relaxed), if supports_crc { 2 } else { 0 });
    }
}

#[tokio::test]
async fn caching_gateway_is_refused() {
    for (caches_listings, status, expected_text) in [
        (false, 200, "GET does not reflect a completed PUT of an existing key"),
        (false, 404, "GET does not reflect a completed PUT of a new key"),
        (true, 200, "LIST returned []"),
    ] {
        let server = TestServer::start().await;
        let cache = Arc::new(Mutex::new(HashMap::<_, Response>::new()));
        let config = start_gateway(&server, move |exchange| {
            let (cache, uri) = (cache.clone(), exchange.request.uri().clone());
            let is_cacheable = exchange.request.method() == Method::GET
                && exchange.is_listing() == caches_listings;
            async move {
                let response = exchange.forward_request().await;
                let mut cache = cache.lock();
                if is_cacheable && response.status() == status {
                    cache.entry(uri.clone()).or_insert_with(|| response.clone());
                }
                cache.get(&uri).filter(|_| is_cacheable).cloned().unwrap_or(response)
            }
        });
        assert_startup_refused(&config.await, expected_text).await;
    }
    let server = TestServer::start().await;
    let config = start_gateway(&server, |exchange| forward_with_header(exchange, "age", "3")).await;
    assert_startup_refused(&config, "comes from a cache").await;
}

#[tokio::test]
async fn truncated_listing_without_a_token_is_continued() {
    let server = TestServer::start().await;
    let config = start_gateway(&server, async |exchange: Exchange| {
        let response = exchange.forward_request().await;
        response.map(|body| match str::from_utf8(&body) {
            Ok(text) => text.replace("NextContinuationToken", "LostContinuationToken").into(),
            Err(_) => body,
        })
    });
    let bucket = connect_bucket(&config.await);
    let (keys, writer) = ((0..1001).map(|index| index.to_string()), &server.connect());
    let write_key = async |key: String| writer.put(&key, "").await.unwrap();
    stream::iter(keys).for_each_concurrent(16, write_key).await;
    assert_eq!(bucket.list("").await.unwrap().len(), 1001);
    // The start-up check lists objects and directories in pages of one key.
    create_cluster(&bucket, &Environment::system()).await.unwrap();
}

#[tokio::test]
async fn endpoint_that_cannot_list_or_delete_is_refused() {
    const KEY_ERROR: &str = "<DeleteResult><Error><Key>{key}</Key><Code>AccessDenied</Code>\
        <Message>denied</Message></Error></DeleteResult>";
    for (query, status, body, expected_text) in [
        ("list-type", 404, "<Error><Code>NoSuchKey</Code></Error>", "contains the bucket name"),
        ("list-type", 403, "", "s3:ListBucket"),
        (
            "list-type",
            403,
            "<Error><Code>RequestTimeTooSkewed</Code></Error>",
            "synchronize both clocks",
        ),
        ("list-type", 200, "<html></html>", "not an S3 listing"),
        ("list-type", 301, "", "set s3-region"),
        ("delete", 403, "", "s3:DeleteObject"),
        ("delete", 200, KEY_ERROR, "s3:DeleteObject"),
        (
            "delete",
            200,
            "<DeleteResult><Deleted><Key>{key}</Key></Deleted></DeleteResult>",
            "a completed DELETE",
        ),
    ] {
        let server = TestServer::start().await;
        let config = start_gateway(&server, move |exchange| async move {
            if !exchange.request.uri().query().unwrap_or_default().contains(query) {
                return exchange.forward_request().await;
            }
            let mut fields = str::from_utf8(exchange.request.body()).unwrap().split(['<', '>']);
            let key = fields.find(|field| field.starts_with("probes/")).unwrap_or_default();
            create_response(status, body.replace("{key}", key))
        });
        assert_startup_refused(&config.await, expected_text).await;
        assert_eq!(server.connect().get("cluster").await, Ok(None));
    }
}

#[tokio::test]
async fn corrected_endpoint_does_not_start_an_empty_cluster() {
    let server = TestServer::start().await;
    server.connect().put("pagestore/cluster", "marker").await.unwrap();
    assert_startup_refused(&server.get_bucket_config(), "under the prefix \"pagestore/\"").await;
}

#[tokio::test]
async fn probe_finds_the_versioning_of_a_store_that_gets_no_other_write() {
    let servers = [TestServer::start().await, TestServer::start().await];
    let log_config = start_gateway(&servers[1], async |exchange: Exchange| {
        let mut response = forward_with_header(exchange, "x-amz-version-id", "1").await;
        response.headers_mut().remove(pagestore_bucket::WRITE_SEQUENCE_HEADER);
        response
    })
    .await;
    let config = BucketConfig {
        s3_log_bucket: Some(log_config.s3_bucket),
        s3_log_endpoints: log_config.s3_endpoints,
        ..start_gateway(&servers[0], Exchange::forward_request).await
    };
    let bucket = Bucket::connect(&config).unwrap();
    bucket.get("logs/key").await.unwrap();
    bucket.put("key", "content").await.unwrap();
    assert!(!bucket.has_versioning());
    bucket.probe_versioning(&Environment::system()).await.unwrap();
    assert!(bucket.has_versioning());
    assert_eq!(servers[1].connect().list("").await.unwrap(), []);
}

#[tokio::test]
async fn bucket_with_enabled_or_suspended_versioning_is_refused() {
    let server = TestServer::start().await;
    for (name, value) in
        [("x-amz-version-id", "1"), ("x-amz-version-id", "null"), ("x-amz-delete-marker", "true")]
    {
        let config =
            start_gateway(&server, move |exchange| forward_with_header(exchange, name, value));
        assert_startup_refused(&config.await, "never had versioning").await;
    }
    let config = start_gateway(&server, async |exchange: Exchange| {
        let mut response = exchange.forward_request().await;
        response.headers_mut().remove("content-length");
        response.map(|body| match str::from_utf8(&body) {
            Ok(text) => {
                text.replace("<Deleted>", "<Deleted><DeleteMarker>true</DeleteMarker>").into()
            }
            Err(_) => body,
        })
    });
    assert_startup_refused(&config.await, "never had versioning").await;
}

#[tokio::test]
async fn startup_check_reads_the_clock_of_the_store() {
    let (server, environment) = (TestServer::start().await, Environment::system());
    let set_date =
        |exchange| forward_with_header(exchange, "date", "Thu, 01 Jan 1970 00:00:00 GMT");
    let bucket = Bucket::connect(&start_gateway(&server, set_date).await).unwrap();
    create_cluster(&bucket, &environment).await.unwrap();
    let earliest_time = Duration::from_micros(environment.get_cluster_time().earliest.0);
    assert!(earliest_time < Duration::from_secs(3600), "{earliest_time:?}");
}

/// Copies `source` to `target` at 1 MiB/s or less.
async fn copy_slowly(
    mut source: impl AsyncReadExt + Unpin,
    mut target: impl AsyncWriteExt + Unpin,
) {
    let mut buffer = vec![0; 16 << 10];
    while let Ok(length @ 1..) = source.read(&mut buffer).await
        && target.write_all(&buffer[..length]).await.is_ok()
    {
        sleep(Duration::from_millis(16)).await;
    }
}

#[tokio::test]
async fn transfers_complete_on_a_slow_link() {
    let server = TestServer::start().await;
    let server_address = server.server.get_address().to_owned();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let s3_endpoints = vec![format!("http://{}", listener.local_addr().unwrap())];
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let upstream = TcpStream::connect(&server_address).await.unwrap().into_split();
            let client = client.into_split();
            tokio::spawn(copy_slowly(client.0, upstream.1));
            tokio::spawn(copy_slowly(upstream.0, client.1));
        }
    });
    let policy = RetryPolicy {
        request_timeout: Duration::from_millis(500),
        retry_period: Duration::from_secs(120),
    };
    let config = BucketConfig { s3_endpoints, ..server.get_bucket_config() };
    let bucket = Bucket::connect(&config).unwrap().with_retry_policy(policy);
    let content = generate_content(1 << 20);
    bucket.put("key", content.clone()).await.unwrap();
    assert!(bucket.get("key").await.unwrap().unwrap().content == content);
}

#[tokio::test]
async fn listing_completes_while_it_makes_progress() {
    const PIECE_COUNT: usize = 30;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        let (mut stream, _) = listener.accept().await.unwrap();
        _ = stream.read(&mut [0; 4096]).await.unwrap();
        let body = "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";
        let head =
            format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", body.len() + PIECE_COUNT);
        stream.write_all(format!("{head}{body}").as_bytes()).await.unwrap();
        for _ in 0..PIECE_COUNT {
            sleep(Duration::from_millis(100)).await;
            stream.write_all(b" ").await.unwrap();
        }
    });
    let policy =
        RetryPolicy { request_timeout: Duration::from_millis(2500), retry_period: Duration::ZERO };
    let bucket = Bucket::connect(&BucketConfig::new(url, "key", "secret")).unwrap();
    assert_eq!(bucket.with_retry_policy(policy).list("").await, Ok(Vec::new()));
}

#[tokio::test]
async fn concurrent_requests_stay_within_the_connection_limit() {
    const MAX_CONNECTION_COUNT: usize = 8;
    let (server, counts) = (TestServer::start().await, Arc::new([0, 0].map(AtomicUsize::new)));
    let gateway_counts = counts.clone();
    let config = start_gateway(&server, move |exchange| {
        let counts = gateway_counts.clone();
        async move {
            let [active_count, max_count] = &*counts;
            max_count.fetch_max(active_count.fetch_add(1, Relaxed) + 1, Relaxed);
            sleep(Duration::from_millis(20)).await;
            let response = exchange.forward_request().await;
            active_count.fetch_sub(1, Relaxed);
            response
        }
    });
    let policy = RetryPolicy { request_timeout: Duration::from_secs(60), ..RetryPolicy::default() };
    let bucket = Bucket::connect_with_limit(&config.await, MAX_CONNECTION_COUNT).unwrap();
    let bucket = bucket.with_retry_policy(policy);
    let read_key = async |_| assert_eq!(bucket.get("key").await, Ok(None));
    stream::iter(0..64).for_each_concurrent(None, read_key).await;
    assert!(counts[1].load(Relaxed) <= MAX_CONNECTION_COUNT);
}

#[tokio::test]
async fn only_a_full_disk_is_recorded_as_one() {
    for (status, code, expected) in
        [(500, "StorageFull", true), (507, "Other", true), (500, "InternalError", false)]
    {
        let server = TestServer::start().await;
        let body = format!("<Error><Code>{code}</Code></Error>");
        let refuse = move |_| std::future::ready(create_response(status, body.clone()));
        let policy = RetryPolicy { retry_period: Duration::ZERO, ..RetryPolicy::default() };
        let bucket = Bucket::connect(&start_gateway(&server, refuse).await).unwrap();
        bucket.clone().with_retry_policy(policy).put("key", "content").await.unwrap_err();
        assert_eq!(bucket.was_full_within(Duration::from_secs(600)), expected);
    }
}

/// The store tests the condition of the first two concurrent writes before it applies either.
#[tokio::test]
async fn store_that_tests_a_condition_without_a_lock_is_refused() {
    for header in ["If-None-Match", "If-Match"] {
        let (server, write_count) = (TestServer::start().await, AtomicUsize::new(0));
        let barrier = Arc::new(tokio::sync::Barrier::new(2));
        let config = start_gateway(&server, move |mut exchange| {
            let is_overlapping = exchange.request.uri().path().contains("/contended/")
                && exchange.request.headers().contains_key(header)
                && write_count.fetch_add(1, Relaxed) < 2;
            let barrier = barrier.clone();
            async move {
                if is_overlapping {
                    exchange.remove_signed_header(header);
                    barrier.wait().await;
                }
                let mut response = exchange.forward_request().await;
                response.headers_mut().remove(WRITE_SEQUENCE_HEADER);
                response
            }
        });
        let expected_text = format!("the {header} header or tests it without a lock");
        assert_startup_refused(&config.await, &expected_text).await;
        assert_eq!(server.connect().list("probes/").await.unwrap(), []);
    }
}

#[tokio::test]
async fn bulk_delete_repeats_only_the_keys_that_failed() {
    let server = TestServer::start().await;
    // The store fails every key but the first of each request.
    let config = start_gateway(&server, async |exchange: Exchange| {
        let body = String::from_utf8(exchange.request.body().to_vec()).unwrap();
        let keys = Vec::from_iter(body.split(['<', '>']).filter(|field| field.starts_with("key-")));
        let config = BucketConfig::new(
            format!("http://{}", exchange.server_address),
            ACCESS_KEY_ID,
            SECRET_ACCESS_KEY,
        );
        Bucket::connect(&config).unwrap().delete(&[keys[0].to_owned()]).await.unwrap();
        let format_error =
            |key| format!("<Error><Key>{key}</Key><Code>InternalError</Code><Message/></Error>");
        let errors: String = keys[1..].iter().map(format_error).collect();
        let deletion = format!("<Deleted><Key>{}</Key></Deleted>", keys[0]);
        create_response(200, format!("<DeleteResult>{deletion}{errors}</DeleteResult>"))
    });
    let keys = ["key-0", "key-1", "key-2"].map(String::from);
    for key in &keys {
        server.connect().put(key, "content").await.unwrap();
    }
    let policy = RetryPolicy { retry_period: Duration::from_secs(60), ..RetryPolicy::default() };
    Bucket::connect(&config.await).unwrap().with_retry_policy(policy).delete(&keys).await.unwrap();
    assert_eq!(server.connect().list("").await.unwrap(), []);
}

#[tokio::test]
async fn any_prefix_can_be_listed_in_a_store_that_lists_only_directories() {
    let server = TestServer::start().await;
    let config = start_gateway(&server, async |exchange: Exchange| {
        let mut parameters = exchange.request.uri().query().unwrap_or_default().split('&');
        if parameters.any(|text| text.starts_with("prefix=") && !text.ends_with("%2F")) {
            return create_response(400, "<Error><Code>InvalidRequest</Code></Error>");
        }
        exchange.forward_request().await
    });
    let (bucket, reference) = (Bucket::connect(&config.await).unwrap(), server.connect());
    for key in ["a/1/x", "a/12/y/z", "a/13", "a/2/x", "a/header", "ab", "b"] {
        reference.put(key, "content").await.unwrap();
    }
    for prefix in ["", "a", "a/", "a/1", "a/header", "a/absent"] {
        assert_eq!(bucket.list(prefix).await, reference.list(prefix).await);
        assert_eq!(bucket.list_directories(prefix).await, reference.list_directories(prefix).await);
    }
}
