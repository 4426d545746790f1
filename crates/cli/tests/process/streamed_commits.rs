//! Streamed commits and discarded ranges over HTTP.

use pagestore_types::ErrorCode;
use serde_json::{Value, json};

use crate::support::{PAGE_SIZE, TestCluster, encode_base64};

#[tokio::test]
async fn a_stream_is_stored_only_if_it_is_whole_and_discarded_ranges_are_zeros() {
    let cluster = TestCluster::start(1).await;
    cluster.create_database("a", "server-0").await;
    let epoch = cluster.get_writer_epoch("a").await;
    let request_line = format!(
        "POST /v1/databases/a/streamed-commits?epoch={epoch}&previous_lsn=0&lsn=1&page_count=3000"
    );
    let data = encode_base64(&[7; PAGE_SIZE]);
    let records: String = (0..3000)
        .map(|page| json!({"op": "image", "page": page, "data": data}))
        .chain([json!({"op": "discard", "page": 10, "end_page": 2990})])
        .map(|record| record.to_string() + "\r\n")
        .collect();
    let trailer = r#"{"record_count": 3001}"#;
    for (last_lines, expected_message) in [
        ("", "ends after 3001 records"),
        (r#"{"record_count": 3002}"#, "the body has 3001 records"),
        (r#"{"op": "image", "pa"#, "records[3001]"),
        (r#"{"op": "discard", "page": 5, "end_page": 4}"#, "end_page 4"),
        (r#"{"op": "discard", "page": 0, "end_page": 1048577}"#, "the limit is 1048576"),
        (&format!("{trailer}\n{trailer}"), "a line follows"),
    ] {
        let reply = cluster.send_raw(&request_line, format!("{records}{last_lines}")).await;
        let message = String::from_utf8_lossy(&reply.body).into_owned();
        reply.expect_error(ErrorCode::InvalidArgument);
        assert!(message.contains(expected_message), "{message}");
    }
    cluster.send_raw(&request_line, " ".repeat(1 << 20)).await.expect_error(ErrorCode::TooLarge);
    assert_eq!(cluster.get("/v1/databases/a").await["durable_lsn"], 0);
    for _ in 0..2 {
        cluster.send_raw(&request_line, format!("{records}\n{trailer}\n")).await.into_success();
    }

    let create_commit = |records: Value| json!({"epoch": epoch, "previous_lsn": 1, "lsn": 2, "page_count": 1 << 30, "records": records});
    let large_range = json!({"op": "discard", "page": 0, "end_page": 600_000});
    let commit = create_commit(json!([large_range, large_range]));
    let reply = cluster.send("POST /v1/databases/a/commits", &commit).await;
    reply.expect_error(ErrorCode::InvalidArgument);
    let commit = create_commit(json!([{"op": "discard", "page": 8}]));
    cluster.call("POST /v1/databases/a/commits", commit).await;
    for (page, lsn, expected) in
        [(8, 1, 7), (8, 2, 0), (9, 2, 7), (10, 1, 0), (2989, 2, 0), (2990, 2, 7)]
    {
        let request_line = format!("GET /v1/databases/a/pages/{page}?lsn={lsn}");
        let content = cluster.send_with_retries(&request_line, &Value::Null).await.into_success();
        assert_eq!(content, [expected; PAGE_SIZE], "page {page} at lsn {lsn}");
    }
}
