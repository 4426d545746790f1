//! Messages without the optional fields that the Rust client always sends.

use std::time::Duration;

use pagestore_client::{
    ApiError, Database, ErrorCode, Lsn, Operation, RecordBatch, RecordBatchBuilder, VersionQuery,
};
use pagestore_protocol::Request;
use pagestore_types::{StreamId, StreamState};
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::harness::*;

const TIMEOUT: Duration = Duration::from_secs(60);

async fn send_message(
    cluster: &Cluster,
    database: &Database,
    message: Value,
) -> Result<Value, ApiError> {
    database.get_status().await?;
    let connection = cluster.connect(database.get_server().id.as_str()).await?;
    connection
        .call_server(database.get_id(), serde_json::from_value(message).unwrap(), TIMEOUT)
        .await
}

/// Returns the error of a `read_changes` without `after_epoch`.
async fn get_feed_error(
    cluster: &Cluster,
    database: &Database,
    after_lsn: u64,
) -> Option<ErrorCode> {
    let message = json!({"type": "read_changes", "after_lsn": after_lsn, "timeout_ms": 0});
    get_error_code(send_message(cluster, database, message).await)
}

fn create_records(operation: Operation<'_>) -> Vec<RecordBatch> {
    let mut records = RecordBatchBuilder::default();
    records.push(0, operation);
    records.finish()
}

async fn commit_page(database: &Database, page: u64, data: &[u8]) {
    let writer = database.open_writer().await.unwrap();
    let mut records = RecordBatchBuilder::default();
    records.push(page, Operation::Write { offset: 0, data });
    writer.submit(writer.get_durable_lsn().next(), 2, records.finish()).unwrap().await.unwrap();
}

/// Streams a commit that replaces the only page. `begin` has its `epoch`, `previous_lsn` and `lsn`.
async fn send_stream(
    cluster: &Cluster,
    database: &Database,
    mut begin: Value,
    stream_id: StreamId,
    page: &[u8],
) -> Result<Value, ApiError> {
    (begin["type"], begin["stream_id"]) = (json!("begin_stream"), json!(stream_id));
    begin["page_count"] = json!(1);
    send_message(cluster, database, begin).await?;
    let batch = create_records(Operation::Image { data: page }).remove(0);
    let part =
        Request::StreamPart { database_id: database.get_id(), stream_id, part_index: 0, batch };
    let connection = cluster.connect(database.get_server().id.as_str()).await?;
    connection.send(&part, Instant::now() + TIMEOUT).await?;
    let finish = json!({"type": "finish_stream", "stream_id": stream_id, "part_count": 1});
    send_message(cluster, database, finish).await
}

#[tokio::test(start_paused = true)]
async fn feed_without_after_epoch_is_refused_only_at_a_change_of_a_sqlite_header() {
    let cluster = Cluster::start(1).await;
    let database = cluster.create_counter("a", 0).await.database;
    assert_eq!(get_feed_error(&cluster, &database, 0).await, None);
    commit_page(&database, 0, b"SQLite format 3\0").await;
    commit_page(&database, 1, b"row").await;
    assert_eq!(get_feed_error(&cluster, &database, 2).await, None);
    commit_page(&database, 0, b"SQLite format 3\0schema").await;
    database.rewind_to_version(VersionQuery::Lsn(Lsn(3))).await.unwrap();
    for after_lsn in 0..5 {
        let error = get_feed_error(&cluster, &database, after_lsn).await;
        assert_eq!(error, Some(ErrorCode::InvalidArgument), "after_lsn {after_lsn}");
        database.read_changes(Lsn(after_lsn), Duration::ZERO).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn stream_without_stable_records_may_be_resent_with_other_records_of_the_same_effect() {
    let cluster = Cluster::start(1).await;
    let database = cluster.create_counter("a", 0).await.database;
    let writer = database.open_writer().await.unwrap();
    let records = create_records(Operation::Add { offset: 0, value: 1 });
    let read_records = || futures::stream::iter([Ok(records.clone())]);
    writer.commit_stream(Lsn(2), 1, read_records).await.unwrap();
    let resend_image = async |counter_value: u8| {
        let header = json!({"epoch": writer.get_epoch(), "previous_lsn": 1, "lsn": 2});
        let (stream_id, mut page) = (StreamId(counter_value.into()), [0; 512]);
        page[0] = counter_value;
        send_stream(&cluster, &database, header, stream_id, &page).await
    };
    assert_eq!(resend_image(2).await, Ok(json!(StreamState::Committed { durable_lsn: Lsn(2) })));
    assert_eq!(get_error_code(resend_image(3).await), Some(ErrorCode::LsnConflict));
}
