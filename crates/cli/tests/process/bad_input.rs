//! Bad input gets a typed error, changes nothing and never stops a node.

use pagestore_http_api::MAX_COMMIT_BODY_BYTES;
use pagestore_types::ErrorCode;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::support::{
    Api, TestCluster, create_command, create_increment, encode_base64, expect_failure,
};

const COMMIT: &str = "POST /v1/databases/a/commits";

async fn start_cluster_with_one_commit() -> TestCluster {
    let cluster = TestCluster::start(1).await;
    cluster.create_database("a", "server-0").await;
    cluster.increment_counter("a", 1).await;
    cluster
}

async fn assert_unharmed(cluster: &TestCluster) {
    assert_eq!(cluster.get("/v1/databases").await["databases"].as_array().unwrap().len(), 1);
    assert_eq!(cluster.get("/v1/databases/a").await["durable_lsn"], 1);
    cluster.increment_counter("a", 2).await;
    cluster.assert_counter("a", 2).await;
    for node in cluster.processes.get_nodes() {
        Api::new(&node.get_url(), "").send("GET /health", &Value::Null).await.into_success();
        assert!(!std::fs::read_to_string(node.get_log_path()).unwrap().contains("panicked"));
    }
}

#[tokio::test]
async fn invalid_requests_name_the_cause() {
    let cluster = start_cluster_with_one_commit().await;
    let long_name = format!("PUT /v1/databases/{}", "n".repeat(129));
    let deep_nesting = format!("{{\"server\": {}", "[".repeat(10_000));
    let cases = [
        ("PUT /v1/databases/a%2Fb", "", "database name \"a/b\""),
        ("PUT /v1/databases/%FF", "", "UTF-8"),
        (&long_name, "", "the limit is 128"),
        ("PUT /v1/databases/b", r#"{"page_size": 1000}"#, "page_size 1000 must be a power of two"),
        ("PUT /v1/databases/b", r#"{"page_size": "512"}"#, "page_size: invalid type"),
        ("PUT /v1/databases/b", r#"{"pagesize": 512}"#, "unknown field `pagesize`"),
        ("PUT /v1/databases/b", r#"{"server": "absent"}"#, "absent"),
        ("PUT /v1/databases/b", r#"{"page_size": 512"#, "EOF"),
        ("PUT /v1/databases/b", "{} {}", "trailing characters"),
        ("PUT /v1/databases/b", "[]", "JSON object"),
        ("PUT /v1/databases/b", &deep_nesting, "server: invalid type"),
        ("PATCH /v1/databases/a", r#"{"retention_s": -1}"#, "retention_s: invalid value"),
        ("POST /v1/databases/a/move", "", "missing field `server`"),
        ("POST /v1/databases/a/move", r#"{"server": "absent"}"#, "absent"),
        ("POST /v1/servers/absent/drain", "", "absent"),
        ("DELETE /v1/databases/a?ID=1", "", "\"ID\" is unknown"),
        ("GET /v1/databases/a/pages/x?lsn=1", "", "page \"x\""),
        ("GET /v1/databases/a/pages/0?lsn=-1", "", "lsn \"-1\""),
        ("GET /v1/databases/a/pages/0?lsn=1&lsn=2", "", "more than once"),
        ("GET /v1/databases/a/pages/0?lsn=9223372036854775808", "", "9223372036854775807"),
        ("GET /v1/databases/a/pages/0?lsn=1&timeout_ms=999999999", "", "timeout_ms 999999999"),
        ("GET /v1/databases/a/version", "", "lsn or time"),
        ("GET /v1/databases/a/version?time=yesterday", "", "RFC 3339"),
        ("GET /v1/databases?limit=many", "", "limit \"many\""),
    ];
    for (request_line, body, expected_text) in cases {
        cluster
            .send_raw(request_line, body.to_owned())
            .await
            .expect_invalid_argument(expected_text);
    }
    cluster.send("GET /v2/databases", &Value::Null).await.expect_code(
        404,
        "route_not_found",
        false,
    );
    cluster.send("POST /v1/databases/a", &Value::Null).await.expect_code(
        405,
        "method_not_allowed",
        false,
    );
    assert_unharmed(&cluster).await;
}

#[tokio::test]
async fn commit_with_one_invalid_record_is_refused_as_a_whole() {
    let cluster = start_cluster_with_one_commit().await;
    let data = encode_base64(&[1; 16]);
    let cases = [
        (json!({"op": "image", "page": 0, "data": data}), "page_size is 512"),
        (json!({"op": "write", "page": 0, "offset": 500, "data": data}), "offset 500"),
        (json!({"op": "write", "page": 1, "offset": 0, "data": data}), "page_count 1"),
        (json!({"op": "write", "page": 0, "offset": 0, "data": "!"}), "base64"),
        (json!({"op": "write", "page": 0, "data": data}), "missing field `offset`"),
        (
            json!({"op": "copy", "page": 0, "source": 0, "destination": 511, "length": 2}),
            "destination 511",
        ),
        (
            json!({"op": "copy", "page": 0, "source": u32::MAX, "destination": 0, "length": 2}),
            "source",
        ),
        (json!({"op": "add", "page": 0, "offset": 505, "value": 1}), "offset 505"),
        (json!({"op": "add", "page": 0, "offset": 0, "value": 1, "length": 4}), "`length`"),
        (json!({"op": "erase", "page": 0}), "erase"),
    ];
    let epoch = cluster.get_writer_epoch("a").await;
    for (record, expected_text) in cases {
        let mut commit = create_increment(epoch, 2);
        commit["records"].as_array_mut().unwrap().push(record);
        let reply = cluster.send(COMMIT, &commit).await;
        reply.expect_invalid_argument("records[1]");
        reply.expect_invalid_argument(expected_text);
    }
    let cases = [("previous_lsn", json!(2)), ("lsn", json!(1_u64 << 63)), ("epoch", json!(0))];
    for (field, value) in cases {
        let mut commit = create_increment(epoch, 2);
        commit[field] = value;
        cluster.send(COMMIT, &commit).await.expect_invalid_argument(field);
    }
    assert_unharmed(&cluster).await;
}

#[tokio::test]
async fn oversized_body_is_too_large() {
    let cluster = start_cluster_with_one_commit().await;
    for (request_line, byte_count) in
        [("PUT /v1/databases/b", 1 << 20), (COMMIT, MAX_COMMIT_BODY_BYTES + 1)]
    {
        let error = cluster
            .send_raw(request_line, vec![b' '; byte_count])
            .await
            .expect_error(ErrorCode::TooLarge);
        assert!(error["message"].as_str().unwrap().contains(&byte_count.to_string()), "{error}");
    }
    assert_unharmed(&cluster).await;
}

#[tokio::test]
async fn malformed_bytes_close_only_their_connection() {
    let cluster = start_cluster_with_one_commit().await;
    let inputs: [&[u8]; 5] = [
        b"",
        b"GE",
        &[0xff; 4096],
        b"GET /health HTTP/9.9\r\n\r\n",
        b"PUT /v1/databases/b HTTP/1.1\r\nContent-Length: 99999999999999999999999\r\n\r\n",
    ];
    for node in cluster.processes.get_nodes() {
        for input in inputs {
            let mut stream = TcpStream::connect(node.get_address()).await.unwrap();
            // The node may reset the connection at any point.
            let _ = stream.write_all(input).await;
            let _ = stream.shutdown().await;
            let _ = stream.read_to_end(&mut Vec::new()).await;
        }
    }
    assert_unharmed(&cluster).await;
}

#[tokio::test]
async fn invalid_options_are_refused_before_a_node_starts() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("typo.toml"), "lisen = \"127.0.0.1:0\"").unwrap();
    let settings = "listen = '127.0.0.1:0'\ndata_dir = 'objects'\naccess_key_id = 'a'\n\
                    secret_access_key = 'b'\nlog_level = 'warning'";
    std::fs::write(directory.path().join("logging.toml"), settings).unwrap();
    let cases = [
        ("server --config typo.toml", "key \"lisen\" is unknown"),
        ("controller --config absent.toml", "absent.toml"),
        ("controller --admin-token 0123456789abcdef", "--admin-token-file"),
        ("object-server", "--data-dir"),
        ("object-server --config logging.toml", "--log-level \"warning\""),
        ("generate certificate localhost:6400", "without a scheme or port"),
        ("generate certificate localhost,127.0.0.1", "one DNS name or IP address"),
        ("dev --servers 0", "--servers"),
        ("dev --port 65535", "65535"),
        ("dev --object-store-latency-ms=-1", "--object-store-latency-ms"),
        ("db list", "PAGESTORE_TOKEN"),
        ("db create a/b", "database name"),
    ];
    for (arguments, expected_text) in cases {
        expect_failure(create_command(arguments).current_dir(&directory), expected_text).await;
    }
}
