//! Clients of earlier releases, represented by their messages.

use std::time::Duration;

use pagestore_client::{
    ApiError, Database, ErrorCode, Lsn, Operation, RecordBatch, RecordBatchBuilder, VersionQuery,
};
use pagestore_platform::Environment;
use pagestore_protocol::Request;
use pagestore_store_identity::create_cluster_at_level;
use pagestore_types::{StreamId, StreamState, envelope::FormatLevel};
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

/// Returns the error that a client of release 0.1.0 gets from the change feed.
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

/// Commits a SQLite header with `schema_cookie`, and a schema that `table_id` stands for.
async fn commit_schema(database: &Database, schema_cookie: u8, table_id: u8) {
    let writer = database.open_writer().await.unwrap();
    let (lsn, mut page) = (writer.get_durable_lsn().next(), [0; 512]);
    page[..16].copy_from_slice(b"SQLite format 3\0");
    (page[27], page[43], page[511]) = (lsn.0 as u8, schema_cookie, table_id);
    let records = create_records(Operation::Image { data: &page });
    writer.submit(lsn, 1, records).unwrap().await.unwrap();
}

/// Streams a commit that replaces the only page. `begin` has its `epoch`, `previous_lsn` and `lsn`.
async fn send_stream_of_release_0_2_0(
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

async fn rewind_to_lsn(database: &Database, lsn: u64) {
    database.rewind_to_version(VersionQuery::Lsn(Lsn(lsn))).await.unwrap();
}

async fn start_database(level: FormatLevel) -> (Cluster, Database) {
    let cluster = Cluster::new();
    let environment = Environment::simulated(&cluster.network, "creator");
    create_cluster_at_level(&cluster.bucket, &environment, level).await.unwrap();
    let cluster = cluster.start_nodes(2).await;
    let database = cluster.create_counter("a", 0).await.database;
    (cluster, database)
}

/// The schema cookie is 2 at LSN 3 and at LSN 5, with a rewind between them.
pub async fn check_feed_after_schema_rewind(level: FormatLevel) -> (Cluster, Database) {
    let (cluster, database) = start_database(level).await;
    commit_schema(&database, 1, 1).await;
    commit_schema(&database, 2, 2).await;
    rewind_to_lsn(&database, 2).await;
    commit_schema(&database, 2, 3).await;
    assert_eq!(get_feed_error(&cluster, &database, 3).await, Some(ErrorCode::InvalidArgument));
    assert_eq!(get_feed_error(&cluster, &database, 4).await, None);
    assert_eq!(database.read_changes(Lsn(3), Duration::ZERO).await.unwrap().lsn, Lsn(5));
    cluster.client.move_database(database.get_id(), get_server_id(1)).await.unwrap();
    let error = get_feed_error(&cluster, &database, 3).await;
    assert_eq!(error, Some(ErrorCode::InvalidArgument), "the next owner does not know the rewind");
    (cluster, database)
}

/// Continues [`check_feed_after_schema_rewind`]. The target has the current cookie, but another schema.
pub async fn check_feed_after_second_rewind(cluster: &Cluster) {
    let database = cluster.client.open_database(parse_name("a")).await.unwrap();
    rewind_to_lsn(&database, 3).await;
    assert_eq!(get_feed_error(cluster, &database, 5).await, Some(ErrorCode::InvalidArgument));
}

#[tokio::test(start_paused = true)]
async fn feed_of_release_0_1_0_ends_at_a_rewind_that_replaces_the_sqlite_schema() {
    let (cluster, _) = check_feed_after_schema_rewind(FormatLevel::LATEST).await;
    check_feed_after_second_rewind(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn feed_of_release_0_1_0_ends_at_a_second_rewind_after_an_undelete() {
    let (cluster, database) = check_feed_after_schema_rewind(FormatLevel::LATEST).await;
    cluster.client.delete_database(database.get_id()).await.unwrap();
    cluster.client.undelete_database(parse_name("a"), None, None).await.unwrap();
    check_feed_after_second_rewind(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn feed_of_release_0_1_0_ends_at_such_a_rewind_after_a_move_below_format_level_3() {
    check_feed_after_schema_rewind(FormatLevel::V2).await;
}

#[tokio::test(start_paused = true)]
async fn feed_of_release_0_1_0_ends_at_rewinds_on_both_sides_of_the_finalization() {
    let (cluster, database) = check_feed_after_schema_rewind(FormatLevel::V2).await;
    cluster.client.finalize_cluster().await.unwrap();
    cluster.client.move_database(database.get_id(), get_server_id(0)).await.unwrap();
    assert_eq!(get_feed_error(&cluster, &database, 3).await, Some(ErrorCode::InvalidArgument));
    check_feed_after_second_rewind(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn feed_of_release_0_1_0_ends_at_such_a_rewind_after_its_start_has_expired() {
    for level in [FormatLevel::V2, FormatLevel::LATEST] {
        let (cluster, database) = check_feed_after_schema_rewind(level).await;
        database.expire_versions(Lsn(5)).await.unwrap();
        assert_eq!(get_feed_error(&cluster, &database, 3).await, Some(ErrorCode::InvalidArgument));
    }
}

#[tokio::test(start_paused = true)]
async fn feed_of_release_0_1_0_ends_at_a_rewind_by_a_client_of_release_0_2_0() {
    let (cluster, database) = start_database(FormatLevel::LATEST).await;
    commit_schema(&database, 1, 1).await;
    commit_schema(&database, 2, 2).await;
    let page = database.read_page(0, Lsn(2)).await.unwrap();
    let epoch = database.open_writer().await.unwrap().get_epoch();
    let header = json!({"epoch": epoch, "previous_lsn": 3, "lsn": 4});
    send_stream_of_release_0_2_0(&cluster, &database, header, StreamId(1), &page).await.unwrap();
    assert_eq!(get_feed_error(&cluster, &database, 3).await, Some(ErrorCode::InvalidArgument));
    assert_eq!(get_feed_error(&cluster, &database, 2).await, None);
}

#[tokio::test(start_paused = true)]
async fn feed_of_release_0_1_0_passes_moves_and_expired_versions_without_a_rewind() {
    for level in [FormatLevel::V1, FormatLevel::LATEST] {
        let (cluster, database) = start_database(level).await;
        for cookie in [1, 1, 2] {
            commit_schema(&database, cookie, cookie).await;
        }
        let writer = database.open_writer().await.unwrap();
        for lsn in [5, 6] {
            let records = create_records(Operation::Add { offset: 24, value: 1 });
            writer.submit(Lsn(lsn), 1, records).unwrap().await.unwrap();
        }
        cluster.client.move_database(database.get_id(), get_server_id(1)).await.unwrap();
        for after_lsn in 0..=6 {
            assert_eq!(get_feed_error(&cluster, &database, after_lsn).await, None, "{after_lsn}");
        }
        database.expire_versions(Lsn(6)).await.unwrap();
        // Below format level 3, each earlier commit may be a rewind, because it has its own epoch.
        for after_lsn in if level == FormatLevel::V1 { 4..=6 } else { 1..=6 } {
            assert_eq!(get_feed_error(&cluster, &database, after_lsn).await, None, "{after_lsn}");
        }
    }
}

/// Runs `sql` on a copy of the SQLite database `file`, and commits the result in an epoch of its own.
async fn commit_sql(database: &Database, file: &[u8], sql: &str) -> Vec<u8> {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    std::fs::write(&path, file).unwrap();
    let sql = format!("PRAGMA synchronous = OFF; {sql}");
    rusqlite::Connection::open(&path).unwrap().execute_batch(&sql).unwrap();
    let (file, mut records) = (std::fs::read(&path).unwrap(), RecordBatchBuilder::default());
    for (page, data) in (0..).zip(file.chunks(512)) {
        records.push(page, Operation::Image { data });
    }
    let writer = database.open_writer().await.unwrap();
    let (lsn, page_count) = (writer.get_durable_lsn().next(), file.len() as u64 / 512);
    writer.submit(lsn, page_count, records.finish()).unwrap().await.unwrap();
    file
}

/// Commits an FTS5 table, then that with `old_settings`, and then that with `new_settings` instead.
/// Returns the feed's error from the second version on, after a move.
async fn get_fts5_feed_error(old_settings: &str, new_settings: &str) -> Option<ErrorCode> {
    let (cluster, database) = start_database(FormatLevel::V2).await;
    let file = commit_sql(&database, &[], "CREATE VIRTUAL TABLE notes USING fts5(body)").await;
    for settings in [old_settings, new_settings] {
        let sql = format!("INSERT INTO notes(notes, rank) VALUES {settings}");
        commit_sql(&database, &file, &sql).await;
    }
    cluster.client.move_database(database.get_id(), get_server_id(1)).await.unwrap();
    get_feed_error(&cluster, &database, 3).await
}

/// A known issue: the server does not tell a changed setting from one that a rewind has undone.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the healthy process is refused")]
async fn feed_of_release_0_1_0_passes_a_changed_fts5_setting_after_a_move() {
    let error = get_fts5_feed_error("('automerge', 6)", "('automerge', 6), ('automerge', 8)").await;
    assert_eq!(error, None, "the healthy process is refused");
}

/// A connection that reloads the settings keeps a `rank` that they no longer have.
#[tokio::test(start_paused = true)]
async fn feed_of_release_0_1_0_ends_at_an_undone_fts5_rank_despite_a_higher_cookie() {
    let rank = "('rank', 'bm25(9)')";
    assert_eq!(get_fts5_feed_error(rank, rank).await, None);
    let error = get_fts5_feed_error(rank, "('automerge', 6), ('automerge', 8)").await;
    assert_eq!(error, Some(ErrorCode::InvalidArgument));
}

/// A known issue: below format level 3, nothing tells the only commit of an epoch from a rewind.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the healthy process is refused")]
async fn feed_of_release_0_1_0_passes_a_single_commit_after_an_expiry_and_a_move() {
    let (cluster, database) = start_database(FormatLevel::V2).await;
    commit_schema(&database, 1, 1).await;
    commit_schema(&database, 1, 1).await;
    database.expire_versions(Lsn(3)).await.unwrap();
    cluster.client.move_database(database.get_id(), get_server_id(1)).await.unwrap();
    let error = get_feed_error(&cluster, &database, 2).await;
    assert_eq!(error, None, "the healthy process is refused");
}

async fn commit_empty_version(database: &Database) {
    let writer = database.open_writer().await.unwrap();
    writer.submit(writer.get_durable_lsn().next(), 0, Vec::new()).unwrap().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn feed_of_release_0_1_0_passes_from_below_the_first_version_to_an_empty_one() {
    let (cluster, parent) = start_database(FormatLevel::LATEST).await;
    commit_schema(&parent, 1, 1).await;
    let branch = cluster.client.create_branch(parent.get_id(), parse_name("b"), None).await;
    let branch = cluster.client.open_database(branch.unwrap().id).await.unwrap();
    for (database, after_lsn) in [(branch, 1), (parent, 0)] {
        commit_empty_version(&database).await;
        database.expire_versions(Lsn(3)).await.unwrap();
        assert_eq!(get_feed_error(&cluster, &database, after_lsn).await, None, "{after_lsn}");
    }
}

/// LSN 1 and LSN 2 have a page that is not SQLite's, and LSN 3 has no page.
async fn check_feed_to_empty_version(oldest_lsn: u64) {
    let (cluster, database) = start_database(FormatLevel::V2).await;
    let records = create_records(Operation::Add { offset: 0, value: 1 });
    database.open_writer().await.unwrap().submit(Lsn(2), 1, records).unwrap().await.unwrap();
    commit_empty_version(&database).await;
    cluster.client.move_database(database.get_id(), get_server_id(1)).await.unwrap();
    database.expire_versions(Lsn(oldest_lsn)).await.unwrap();
    assert_eq!(get_feed_error(&cluster, &database, 1).await, None, "the feed is refused");
}

#[tokio::test(start_paused = true)]
async fn feed_of_release_0_1_0_passes_to_an_empty_version_if_the_oldest_is_not_sqlite() {
    check_feed_to_empty_version(2).await;
}

/// A known issue: below format level 3, nothing tells this from a SQLite database that was rewound to LSN 0.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the feed is refused")]
async fn feed_of_release_0_1_0_passes_to_an_empty_version_that_is_the_oldest() {
    check_feed_to_empty_version(3).await;
}

#[tokio::test(start_paused = true)]
async fn feed_of_release_0_1_0_ends_at_a_rewind_of_sqlite_to_an_empty_version() {
    let (cluster, database) = start_database(FormatLevel::V2).await;
    commit_schema(&database, 1, 1).await;
    commit_schema(&database, 1, 1).await;
    rewind_to_lsn(&database, 0).await;
    cluster.client.move_database(database.get_id(), get_server_id(1)).await.unwrap();
    for oldest_lsn in [3, 4] {
        database.expire_versions(Lsn(oldest_lsn)).await.unwrap();
        assert_eq!(get_feed_error(&cluster, &database, 2).await, Some(ErrorCode::InvalidArgument));
    }
}

#[tokio::test(start_paused = true)]
async fn feed_of_release_0_1_0_passes_other_rewinds() {
    let cluster = Cluster::start(1).await;
    let database = cluster.create_counter("a", 0).await.database;
    rewind_to_lsn(&database, 0).await;
    commit_schema(&database, 1, 1).await;
    commit_schema(&database, 1, 1).await;
    rewind_to_lsn(&database, 3).await;
    assert_eq!(get_feed_error(&cluster, &database, 1).await, None);
}

#[tokio::test(start_paused = true)]
async fn stream_of_release_0_2_0_may_be_resent_with_other_records_of_the_same_effect() {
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
        send_stream_of_release_0_2_0(&cluster, &database, header, stream_id, &page).await
    };
    assert_eq!(resend_image(2).await, Ok(json!(StreamState::Committed { durable_lsn: Lsn(2) })));
    assert_eq!(get_error_code(resend_image(3).await), Some(ErrorCode::LsnConflict));
}
