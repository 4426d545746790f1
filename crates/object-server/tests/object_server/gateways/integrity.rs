//! Stores that verify fewer digests, or answer ranges differently, than the object server does.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use hyper::{
    Method, StatusCode,
    header::{CONTENT_RANGE, HeaderName, RANGE},
};
use md5::{Digest, Md5};
use pagestore_bucket::{Bucket, BucketConfig, WRITE_SEQUENCE_HEADER, WriteOutcome};
use pagestore_platform::Environment;
use pagestore_store_identity::create_cluster;
use pagestore_types::envelope::encode_envelope;

use super::assert_startup_refused;
use crate::support::{
    TestServer, expect_written,
    gateway::{Exchange, create_response, start_gateway},
    generate_content, wait_until,
};

const CRC_HEADER: &str = "x-amz-checksum-crc64nvme";

#[tokio::test]
async fn altered_upload_is_replaced_on_a_store_without_crc_and_sha256() {
    for verifies_md5 in [true, false] {
        let (server, put_count) = (TestServer::start().await, AtomicUsize::new(0));
        let refusal_count = Arc::new(AtomicUsize::new(0));
        let counter = refusal_count.clone();
        let config = start_gateway(&server, move |mut exchange| {
            let request = &mut exchange.request;
            let mut is_refused = false;
            if request.method() == Method::PUT {
                if put_count.fetch_add(1, SeqCst) % 2 == 0 {
                    *request.body_mut() = [&[0; 50], &request.body()[50..]].concat().into();
                }
                let digest = STANDARD.encode(Md5::digest(request.body()));
                let sent_digest = request.headers().get("content-md5");
                is_refused = verifies_md5 && sent_digest.is_some_and(|sent| *sent != digest);
                counter.fetch_add(is_refused.into(), SeqCst);
                exchange.remove_signed_header(CRC_HEADER);
            }
            async move {
                if is_refused {
                    return create_response(400, "<Error><Code>BadDigest</Code></Error>");
                }
                let mut response = exchange.forward_request().await;
                response.headers_mut().remove(CRC_HEADER);
                response
            }
        });
        let bucket = Bucket::connect(&config.await).unwrap();
        let [first, second, third] = [100, 100, 3 << 20].map(generate_content);
        let read_content = async || bucket.get("key").await.unwrap().unwrap().content;
        let version = expect_written(bucket.create("key", first.clone()).await);
        assert!(read_content().await == first);
        expect_written(bucket.replace("key", &version, second.clone()).await);
        assert!(read_content().await == second);
        bucket.put("key", third.clone()).await.unwrap();
        assert!(read_content().await == third);
        assert_eq!(refusal_count.load(SeqCst), if verifies_md5 { 3 } else { 0 });
    }
}

#[tokio::test]
async fn whole_object_with_status_200_answers_a_range_that_covers_it() {
    for has_content_range in [true, false] {
        let server = TestServer::start().await;
        let config = start_gateway(&server, move |exchange: Exchange| async move {
            let mut response = exchange.forward_request().await;
            let size = response.body().len();
            let whole_range = format!("bytes 0-{}/{size}", size.saturating_sub(1));
            if response.headers().get(CONTENT_RANGE).is_some_and(|range| *range == whole_range) {
                *response.status_mut() = StatusCode::OK;
                if !has_content_range {
                    response.headers_mut().remove(CONTENT_RANGE);
                }
            }
            response
        });
        let bucket = Bucket::connect(&config.await).unwrap();
        create_cluster(&bucket, &Environment::system()).await.unwrap();
        bucket.put("key", "content").await.unwrap();
        for (range, expected) in [(0..7, "content"), (0..99, "content"), (3..7, "tent"), (7..9, "")]
        {
            assert_eq!(bucket.get_range("key", range).await.unwrap(), expected);
        }
    }
}

#[tokio::test]
async fn store_that_ignores_ranges_is_refused() {
    let server = TestServer::start().await;
    let config = start_gateway(&server, |mut exchange: Exchange| {
        if exchange.request.headers().contains_key(RANGE) {
            exchange.remove_signed_header(RANGE.as_str());
        }
        exchange.forward_request()
    });
    assert_startup_refused(&config.await, "a store that supports ranges").await;
}

/// Creates an object. The store verifies no digest, receives `altered` in the first upload, and its
/// response to that is lost.
async fn create_with_lost_response(altered: &'static str) {
    const CONTENT: &str = "PSXX content with a checksum";
    let (server, put_count) = (TestServer::start().await, AtomicUsize::new(0));
    let config = start_gateway(&server, move |mut exchange| {
        let is_first_put =
            exchange.request.method() == Method::PUT && put_count.fetch_add(1, SeqCst) == 0;
        if is_first_put {
            *exchange.request.body_mut() = altered.into();
            exchange.remove_signed_header(CRC_HEADER);
        }
        async move {
            let response = exchange.forward_request().await;
            if is_first_put { create_response(502, "") } else { response }
        }
    });
    let bucket = Bucket::connect(&config.await).unwrap();
    expect_written(bucket.create("key", CONTENT).await);
    assert_eq!(bucket.get("key").await.unwrap().unwrap().content, CONTENT);
}

#[tokio::test]
async fn upload_with_an_altered_byte_and_a_lost_response_is_replaced() {
    create_with_lost_response("PSXX content wath a checksum").await;
}

#[tokio::test]
async fn upload_with_many_altered_bytes_and_a_lost_response_is_replaced() {
    create_with_lost_response("PSXX content WITH A checksum").await;
    create_with_lost_response("----------------------------").await;
}

/// A third-party store that does not verify the CRC-64 or the SHA-256.
#[derive(Clone, Copy, Default)]
struct WeakStore {
    verifies_md5: bool,
    echoes_crc: bool,
    /// The first `failure_count` digest probes get this status and body.
    failure: (u16, &'static str),
    failure_count: usize,
}

impl WeakStore {
    /// The first upload to the key `key` is altered in transit.
    async fn start_gateway(self, server: &TestServer) -> BucketConfig {
        let [probe_count, upload_count] = [0, 0].map(AtomicUsize::new);
        start_gateway(server, move |mut exchange| {
            let request = &mut exchange.request;
            let path = if request.method() == Method::PUT { request.uri().path() } else { "" };
            let is_failing =
                path.contains("/altered/") && probe_count.fetch_add(1, SeqCst) < self.failure_count;
            if path.ends_with("/key") && upload_count.fetch_add(1, SeqCst) == 0 {
                *request.body_mut() = request.body().to_ascii_uppercase().into();
            }
            let digest = STANDARD.encode(Md5::digest(request.body()));
            let has_wrong_md5 =
                request.headers().get("content-md5").is_some_and(|sent| *sent != digest);
            let echo = request.headers().get(CRC_HEADER).filter(|_| self.echoes_crc).cloned();
            async move {
                if is_failing {
                    return create_response(self.failure.0, self.failure.1);
                }
                if self.verifies_md5 && has_wrong_md5 {
                    return create_response(400, "<Error><Code>BadDigest</Code></Error>");
                }
                exchange.remove_signed_header(CRC_HEADER);
                let mut response = exchange.forward_request().await;
                response.headers_mut().remove(CRC_HEADER);
                response.headers_mut().remove(WRITE_SEQUENCE_HEADER);
                response
                    .headers_mut()
                    .extend(echo.map(|crc| (HeaderName::from_static(CRC_HEADER), crc)));
                response
            }
        })
        .await
    }
}

#[tokio::test]
async fn store_without_digests_is_refused() {
    let failures = [(503, ""), (400, "<Error><Code>RequestTimeout</Code></Error>"), (409, "")];
    let stores = [false, true].map(|echoes_crc| WeakStore { echoes_crc, ..WeakStore::default() });
    let failing_stores =
        failures.map(|failure| WeakStore { failure, failure_count: 4, ..WeakStore::default() });
    for store in stores.into_iter().chain(failing_stores) {
        let server = TestServer::start().await;
        assert_startup_refused(
            &store.start_gateway(&server).await,
            "a store that verifies a digest",
        )
        .await;
        assert_eq!(server.connect().list("").await.unwrap(), []);
    }
}

#[tokio::test]
async fn rejected_digest_probe_is_no_evidence() {
    let server = TestServer::start().await;
    let store = WeakStore { failure: (403, ""), failure_count: usize::MAX, ..WeakStore::default() };
    assert_startup_refused(&store.start_gateway(&server).await, "whether it verifies a digest")
        .await;
}

#[tokio::test]
async fn echoed_crc_does_not_replace_the_digest_that_a_store_verifies() {
    // A command, and the client of a backup bucket, send no probe.
    for (verifies_md5, is_probed) in [(true, true), (true, false), (false, false)] {
        let server = TestServer::start().await;
        let store = WeakStore { verifies_md5, echoes_crc: true, ..WeakStore::default() };
        let bucket = Bucket::connect(&store.start_gateway(&server).await).unwrap();
        if is_probed {
            create_cluster(&bucket, &Environment::system()).await.unwrap();
        }
        bucket.put("first", "content").await.unwrap();
        bucket.put("key", "content").await.unwrap();
        assert_eq!(bucket.get("key").await.unwrap().unwrap().content, "content");
    }
}

#[tokio::test]
async fn object_of_another_writer_is_not_taken_for_an_altered_upload() {
    let [own, other] = [1u8, 2].map(|number| encode_envelope(*b"PSXX", 1, &number));
    let damaged = Bytes::from([&[0; 6], &other[6..]].concat());
    for (stored, is_response_lost, is_download_altered) in [
        (other.clone(), true, false),
        (other.clone(), true, true),
        (damaged.clone(), false, false),
        (damaged.slice(1..), true, false),
    ] {
        let server = TestServer::start().await;
        server.connect().put("key", stored.clone()).await.unwrap();
        let (counts, damaged) = ([AtomicUsize::new(0), AtomicUsize::new(0)], damaged.clone());
        let config = start_gateway(&server, move |exchange| {
            let is_put = exchange.request.method() == Method::PUT;
            let is_first = counts[usize::from(is_put)].fetch_add(1, SeqCst) == 0;
            let damaged = damaged.clone();
            async move {
                let response = exchange.forward_request().await;
                match (is_first, is_put) {
                    (true, true) if is_response_lost => create_response(502, ""),
                    (true, false) if is_download_altered => response.map(|_| damaged),
                    _ => response,
                }
            }
        });
        let outcome = Bucket::connect(&config.await).unwrap().create("key", own.clone()).await;
        assert!(matches!(outcome, Ok(WriteOutcome::Conflict(_))), "{outcome:?}");
        assert_eq!(server.connect().get("key").await.unwrap().unwrap().content, stored);
    }
}

#[tokio::test]
async fn second_request_replaces_an_altered_upload_whose_response_is_pending() {
    const CONTENT: &str = "PSXX content with a checksum";
    let (server, put_count) = (TestServer::start().await, AtomicUsize::new(0));
    let config = start_gateway(&server, move |mut exchange| {
        let is_first_put =
            exchange.request.method() == Method::PUT && put_count.fetch_add(1, SeqCst) == 0;
        if is_first_put {
            *exchange.request.body_mut() = CONTENT.to_uppercase().into();
            exchange.remove_signed_header(CRC_HEADER);
        }
        async move {
            let response = exchange.forward_request().await;
            if is_first_put { std::future::pending().await } else { response }
        }
    });
    let bucket = Bucket::connect(&config.await).unwrap();
    let second_request = async {
        wait_until(async || bucket.get("key").await.unwrap().is_some()).await;
        bucket.create("key", CONTENT).await
    };
    expect_written(tokio::select! {
        result = bucket.create("key", CONTENT) => result,
        result = second_request => result,
    });
    assert_eq!(bucket.get("key").await.unwrap().unwrap().content, CONTENT);
}

#[tokio::test]
async fn process_without_a_start_up_probe_omits_the_md5_once_the_store_has_verified_a_crc() {
    for verifies_crc in [true, false] {
        let (server, md5_count) = (TestServer::start().await, Arc::new(AtomicUsize::new(0)));
        let gateway_count = md5_count.clone();
        let config = start_gateway(&server, move |mut exchange| {
            let headers = exchange.request.headers();
            let has_md5 = headers.contains_key("content-md5");
            let is_counted = has_md5 && exchange.request.uri().path().ends_with("/key");
            gateway_count.fetch_add(is_counted.into(), SeqCst);
            let crc = headers.get(CRC_HEADER).cloned();
            async move {
                if !verifies_crc {
                    exchange.remove_signed_header(CRC_HEADER);
                }
                let mut response = exchange.forward_request().await;
                let headers = response.headers_mut();
                headers.remove(WRITE_SEQUENCE_HEADER);
                crc.and_then(|crc| headers.insert(CRC_HEADER, crc));
                response
            }
        });
        let bucket = Bucket::connect(&config.await).unwrap();
        bucket.get("first").await.unwrap();
        bucket.probe_crc_support(&Environment::system()).await;
        bucket.put("first", "content").await.unwrap();
        bucket.put("key", "content").await.unwrap();
        assert_eq!(md5_count.load(SeqCst), usize::from(!verifies_crc));
        assert_eq!(server.connect().list("probes/").await.unwrap(), []);
    }
}
