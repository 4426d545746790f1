//! Authentication, limits and invalid requests.

use std::time::Duration;

use crate::support::{ACCESS_KEY_ID, SECRET_ACCESS_KEY, TestServer, generate_content};
use bytesize::ByteSize;
use futures::future::join_all;
use pagestore_bucket::{Bucket, BucketConfig, BucketError, RetryPolicy};
use pagestore_object_server::{AdminClient, AdminError, ObjectServer, ObjectServerConfig};
use pagestore_platform::{Environment, SimulatedNetwork};
use pagestore_store_identity::{
    VerificationError, create_cluster, create_cluster_at_level, restore_markers,
};
use pagestore_types::envelope::FormatLevel;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

/// Returns everything that the server sends before it closes the connection.
async fn send_raw_request(server: &TestServer, request: &str) -> String {
    let mut stream = TcpStream::connect(server.server.get_address()).await.unwrap();
    let mut response = String::new();
    // A refused connection may be reset.
    let _ = stream.write_all(request.as_bytes()).await;
    let _ = stream.read_to_string(&mut response).await;
    response
}

async fn send_unsigned_request(server: &TestServer, method: &str, path: &str) -> String {
    let request = format!("{method} {path} HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n");
    send_raw_request(server, &request).await
}

#[track_caller]
fn assert_rejected<T: std::fmt::Debug>(result: Result<T, BucketError>, code: &str) {
    assert!(
        matches!(&result, Err(BucketError::Rejected { reason, .. }) if reason.contains(code)),
        "expected {code}, got {result:?}"
    );
}

#[tokio::test]
async fn only_health_and_metrics_need_no_signature() {
    let server = TestServer::start().await;
    server.connect().put("key", "content").await.unwrap();
    for path in ["/pagestore/key", "/pagestore?list-type=2", "/_faults", "/_statistics", "/"] {
        for method in ["GET", "PUT", "POST", "DELETE"] {
            let response = send_unsigned_request(&server, method, path).await;
            assert!(response.starts_with("HTTP/1.1 403"), "{method} {path}: {response}");
        }
    }
    assert!(send_unsigned_request(&server, "GET", "/health").await.starts_with("HTTP/1.1 200"));
    let metrics = send_unsigned_request(&server, "GET", "/metrics").await;
    assert!(metrics.contains("pagestore_object_server_stored_bytes 7\n"), "{metrics}");
    assert!(metrics.contains("pagestore_object_server_requests_total{operation=\"put\"} 1\n"));
}

#[tokio::test]
async fn refuses_wrong_credentials() {
    let server = TestServer::start().await;
    for (access_key_id, secret, code) in [
        ("other", SECRET_ACCESS_KEY, "InvalidAccessKeyId"),
        (ACCESS_KEY_ID, "other", "SignatureDoesNotMatch"),
    ] {
        let config = BucketConfig::new(server.get_url(), access_key_id, secret);
        assert_rejected(Bucket::connect(&config).unwrap().get("key").await, code);
        let address = server.server.get_address();
        let admin = AdminClient::new(&Environment::system(), address, access_key_id, secret);
        assert!(matches!(admin.get_faults().await, Err(AdminError::Rejected { status: 403, .. })));
    }
}

#[tokio::test]
async fn missing_bucket_is_not_a_missing_key() {
    let server = TestServer::start().await;
    let config = BucketConfig { s3_bucket: "other".to_owned(), ..server.get_bucket_config() };
    assert_rejected(Bucket::connect(&config).unwrap().get("key").await, "NoSuchBucket");
}

#[tokio::test]
async fn stores_logs_in_the_log_bucket() {
    let server = TestServer::start_with(|config| config.buckets.push("fast".to_owned())).await;
    let config =
        BucketConfig { s3_log_bucket: Some("fast".to_owned()), ..server.get_bucket_config() };
    let bucket = Bucket::connect(&config).unwrap();
    create_cluster(&bucket, &Environment::system()).await.unwrap();
    bucket.put("logs/1/header", "content").await.unwrap();
    assert_eq!(bucket.list_directories("logs/").await.unwrap(), ["1"]);
    assert_eq!(server.connect().list("logs/").await.unwrap(), []);
}

#[tokio::test]
async fn the_first_pairing_of_a_cluster_of_release_0_1_0_needs_a_confirmation() {
    let server = TestServer::start_with(|config| config.buckets.push("log".into())).await;
    let connect_pair = |s3_confirm_pairing| {
        let s3_log_bucket = Some("log".into());
        let config =
            BucketConfig { s3_log_bucket, s3_confirm_pairing, ..server.get_bucket_config() };
        Bucket::connect(&config).unwrap()
    };
    // This stores the markers and no pairing, as that release did.
    let environment = &Environment::system();
    _ = create_cluster_at_level(&connect_pair(None), environment, FormatLevel::V1).await;
    for (_, store) in connect_pair(None).split_into_stores() {
        let records = store.list("pairings/").await.unwrap();
        store.delete(&Vec::from_iter(records.into_iter().map(|record| record.key))).await.unwrap();
    }
    let error = create_cluster(&connect_pair(None), environment).await.unwrap_err();
    let VerificationError::UnrecordedPairing { pairing_id } = error else { panic!("{error}") };
    for confirmed_id in [Some(pairing_id), None] {
        create_cluster(&connect_pair(confirmed_id), environment).await.unwrap();
    }
}

#[tokio::test]
async fn a_copy_of_one_bucket_is_refused_with_the_original_of_the_other() {
    let names = ["main", "log", "main-copy", "log-copy"].map(String::from);
    let live = TestServer::start_with(|config| config.buckets.extend(names.clone())).await;
    let remote = TestServer::start_with(|config| config.buckets.extend(names.clone())).await;
    type Location<'a> = (&'a TestServer, &'a str);
    let create_config = |(server, name): Location| BucketConfig {
        s3_bucket: name.to_owned(),
        ..server.get_bucket_config()
    };
    let connect_pair = |main: Location, log: Location, s3_confirm_pairing| {
        let config = BucketConfig {
            s3_log_bucket: Some(log.1.to_owned()),
            s3_log_endpoints: create_config(log).s3_endpoints,
            s3_confirm_pairing,
            ..create_config(main)
        };
        Bucket::connect(&config).unwrap()
    };
    let (main, log, environment) = ((&live, "main"), (&live, "log"), &Environment::system());
    create_cluster(&connect_pair(main, log, None), environment).await.unwrap();

    let mut last_pairing_id = None;
    for (main_copy, log_copy) in
        [((&live, "main-copy"), (&live, "log-copy")), ((&remote, "main"), (&remote, "log"))]
    {
        for locations in [[main, main_copy], [log, log_copy]] {
            let [source, destination] =
                locations.map(|location| Bucket::connect(&create_config(location)).unwrap());
            for object in source.list("").await.unwrap() {
                let content = source.get(&object.key).await.unwrap().unwrap().content;
                destination.put(&object.key, content).await.unwrap();
            }
        }
        for bucket in [connect_pair(main_copy, log, None), connect_pair(main, log_copy, None)] {
            let start_error = create_cluster(&bucket, environment).await.unwrap_err();
            let recovery_error = restore_markers(&bucket, environment, None).await.unwrap_err();
            assert_eq!(start_error.to_string(), recovery_error.to_string());
            let VerificationError::UnconfirmedPairing { pairing_id, .. } = start_error else {
                panic!("expected UnconfirmedPairing: {start_error}");
            };
            last_pairing_id = Some(pairing_id);
        }
        create_cluster(&connect_pair(main_copy, log_copy, None), environment).await.unwrap();
        create_cluster(&connect_pair(main, log, None), environment).await.unwrap();
    }

    // A confirmation applies to one pairing, and is needed once.
    let other_pair = connect_pair((&remote, "main"), log, last_pairing_id.clone());
    create_cluster(&other_pair, environment).await.unwrap_err();
    for pairing_id in [last_pairing_id, None] {
        let bucket = connect_pair(main, (&remote, "log"), pairing_id);
        create_cluster(&bucket, environment).await.unwrap();
    }

    // After a move of either bucket, its former location is an outdated copy.
    let expect_refusal =
        async |main, log| match create_cluster(&connect_pair(main, log, None), environment).await {
            Err(VerificationError::UnconfirmedPairing { pairing_id, .. }) => pairing_id,
            result => panic!("expected UnconfirmedPairing: {result:?}"),
        };
    expect_refusal(main, log).await;
    let (moved_main, moved_log) = ((&live, "main-copy"), (&remote, "log"));
    for pairing_id in [Some(expect_refusal(moved_main, moved_log).await), None] {
        create_cluster(&connect_pair(moved_main, moved_log, pairing_id), environment)
            .await
            .unwrap();
        expect_refusal(main, moved_log).await;
    }

    // A used confirmation cannot undo a later move, even one back to the former location.
    let mut previous_bucket = None;
    for location in [main, moved_main, main] {
        let pairing_id = expect_refusal(location, moved_log).await;
        let bucket = connect_pair(location, moved_log, Some(pairing_id));
        for _ in 0..2 {
            create_cluster(&bucket, environment).await.unwrap();
        }
        if let Some(outdated_bucket) = previous_bucket.replace(bucket) {
            let error = create_cluster(&outdated_bucket, environment).await.unwrap_err();
            assert!(matches!(error, VerificationError::UnconfirmedPairing { .. }), "{error}");
        }
    }
}

#[tokio::test]
async fn refuses_oversized_keys_and_objects() {
    let server = TestServer::start_with(|config| config.max_object_size = ByteSize(100)).await;
    let bucket = server.connect();
    assert_rejected(bucket.put("key", vec![0; 101]).await, "EntityTooLarge");
    assert_rejected(bucket.put(&"k".repeat(447), "content").await, "KeyTooLong");
    bucket.put(&"k".repeat(446), vec![0; 100]).await.unwrap();
    assert_eq!(server.restart().await.connect().list("").await.unwrap().len(), 1);
}

#[tokio::test]
async fn closes_idle_and_invalid_connections() {
    let server = TestServer::start_with(|it| it.idle_timeout = Duration::from_millis(200)).await;
    assert_eq!(send_raw_request(&server, "").await, "");
    assert_eq!(send_raw_request(&server, "GET /health HT").await, "");
    assert!(!send_raw_request(&server, "\0\0\0\0\r\n\r\n").await.contains("200 OK"));
}

#[tokio::test]
async fn connection_above_the_limit_replaces_an_idle_one() {
    let server = TestServer::start_with(|config| config.max_connections = 1).await;
    let mut first_connection = TcpStream::connect(server.server.get_address()).await.unwrap();
    assert!(send_unsigned_request(&server, "GET", "/health").await.contains("200 OK"));
    assert_eq!(first_connection.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn burst_of_connections_above_the_limit_is_served() {
    let server = TestServer::start_with(|config| config.max_connections = 16).await;
    let timeout = Duration::from_secs(60);
    let policy = RetryPolicy { request_timeout: timeout, retry_period: timeout };
    let read_key = async |bucket: Bucket| {
        assert_eq!(bucket.get("key").await, Ok(None));
        // Its pool keeps the connection open.
        bucket
    };
    let reads = (0..64).map(|_| read_key(server.connect().with_retry_policy(policy)));
    let buckets = join_all(reads).await;
    // On a slow machine, a connection can count as idle before its request is read.
    let failure_count: u64 = buckets.iter().map(|it| it.get_statistics().get.failure_count).sum();
    assert!(failure_count <= 16, "{failure_count} requests have failed");
}

#[tokio::test]
async fn serves_tls_to_a_client_that_trusts_the_certificate() {
    let server = TestServer::start_with(|config| {
        let certified_key = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let (cert_file, key_file) =
            (config.data_dir.with_file_name("cert"), config.data_dir.with_file_name("key"));
        std::fs::write(&cert_file, certified_key.cert.pem()).unwrap();
        std::fs::write(&key_file, certified_key.signing_key.serialize_pem()).unwrap();
        (config.tls.tls_cert_file, config.tls.tls_key_file) = (Some(cert_file), Some(key_file));
    })
    .await;
    let mut config = BucketConfig {
        s3_endpoints: vec![format!("https://{}", server.server.get_address())],
        s3_ca_file: server.config.tls.tls_cert_file.clone(),
        ..server.get_bucket_config()
    };
    let (bucket, content) = (Bucket::connect(&config).unwrap(), generate_content(3 << 20));
    bucket.put("key", content.clone()).await.unwrap();
    assert!(bucket.get("key").await.unwrap().unwrap().content == content);

    let other_certificate = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let ca_file = config.s3_ca_file.insert(server.directory.path().join("other"));
    std::fs::write(ca_file, other_certificate.cert.pem()).unwrap();
    let policy = RetryPolicy { retry_period: Duration::ZERO, ..RetryPolicy::default() };
    let error =
        Bucket::connect(&config).unwrap().with_retry_policy(policy).get("key").await.unwrap_err();
    assert!(error.to_string().contains("certificate"), "{error}");
    assert!(!send_unsigned_request(&server, "GET", "/health").await.contains("200 OK"));
}

#[tokio::test]
async fn date_follows_a_corrected_clock_on_an_open_connection() {
    let (directory, network) = (tempfile::tempdir().unwrap(), SimulatedNetwork::new(0));
    let mut environment = Environment::simulated(&network, "store");
    environment.network = Environment::system().network;
    let config = ObjectServerConfig::new(directory.path(), ACCESS_KEY_ID, SECRET_ACCESS_KEY);
    let server = ObjectServer::start(config, &environment).await.unwrap();
    let mut stream = TcpStream::connect(server.get_address()).await.unwrap();
    let mut dates = Vec::new();
    for shift_ms in [780_000, -780_000] {
        network.shift_wall_clock("store", shift_ms);
        stream.write_all(b"GET /health HTTP/1.1\r\nHost: test\r\n\r\n").await.unwrap();
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            head.push(stream.read_u8().await.unwrap().into());
        }
        let date = head.lines().find_map(|line| line.strip_prefix("date: ")).unwrap();
        dates.push(httpdate::parse_http_date(date).unwrap());
    }
    assert!(dates[1] < dates[0], "{dates:?}");
}
