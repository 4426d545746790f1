//! Resends of a stored commit that the next owner would refuse as a new one.

use pagestore_client::{Commit, Database, ErrorCode, Lsn, Operation, RecordBatchBuilder, Writer};
use pagestore_platform::Environment;
use pagestore_store_identity::create_cluster_at_level;
use pagestore_types::envelope::FormatLevel;

use crate::harness::*;

/// The commit has about 100 KiB.
fn create_commit(lsn: u64, value: u8) -> Commit {
    let mut records = RecordBatchBuilder::default();
    (0..200).for_each(|page| records.push(page, Operation::Image { data: &[1; 512] }));
    records.push(0, Operation::Image { data: &[value; 512] });
    Commit { previous_lsn: Lsn(lsn - 1), lsn: Lsn(lsn), page_count: 200, batches: records.finish() }
}

/// Stores `create_commit(2, 7)` in the epoch of the writer, which does not learn of it. Then it moves the
/// database to a server whose limit is 64 KiB.
async fn store_and_move(level: FormatLevel) -> (Cluster, Database, Writer) {
    let mut cluster = Cluster::new();
    let environment = Environment::simulated(&cluster.network, "creator");
    create_cluster_at_level(&cluster.bucket, &environment, level).await.unwrap();
    cluster.start_server_with(1, |options| {
        options.settings.storage.max_commit_bytes = 64 << 10;
        options.settings.storage.max_streamed_commit_bytes = 64 << 10;
    });
    let cluster = cluster.start_nodes(1).await;
    let database = cluster.create_counter("a", 0).await.database;
    let writer = database.open_writer().await.unwrap();
    database.commit(writer.get_epoch(), create_commit(2, 7)).await.unwrap();
    cluster.client.move_database(database.get_id(), get_server_id(1)).await.unwrap();
    (cluster, database, writer)
}

#[tokio::test(start_paused = true)]
async fn stored_commit_is_acknowledged_by_an_owner_with_a_lower_size_limit() {
    for level in [FormatLevel::MIN_WRITABLE, FormatLevel::LATEST] {
        let (_cluster, database, writer) = store_and_move(level).await;
        let commit = |lsn, value| database.commit(writer.get_epoch(), create_commit(lsn, value));
        assert_eq!(commit(2, 7).await, Ok(Lsn(2)));
        assert_eq!(get_error_code(commit(2, 8).await), Some(ErrorCode::LsnConflict));
        assert_eq!(get_error_code(commit(3, 8).await), Some(ErrorCode::TooLarge));
    }
}

#[tokio::test(start_paused = true)]
async fn stored_stream_is_acknowledged_by_an_owner_with_a_lower_size_limit() {
    let (_cluster, database, writer) = store_and_move(FormatLevel::LATEST).await;
    let stream_commit = |lsn| {
        let commit = create_commit(lsn, 7);
        let header = commit.get_header();
        let read_records = move || futures::stream::iter([Ok(commit.batches.clone())]);
        database.commit_stream(writer.get_epoch(), header, read_records)
    };
    assert_eq!(stream_commit(2).await, Ok(Lsn(2)));
    assert_eq!(get_error_code(stream_commit(3).await), Some(ErrorCode::TooLarge));
}

#[tokio::test(start_paused = true)]
async fn writer_continues_after_a_stored_commit_that_exceeds_the_limit_of_the_next_owner() {
    let (_cluster, _, writer) = store_and_move(FormatLevel::LATEST).await;
    let submit = |lsn, batches| writer.submit(Lsn(lsn), 200, batches).unwrap();
    let acknowledgements = [submit(2, create_commit(2, 7).batches), submit(3, vec![])];
    assert_eq!(futures::future::join_all(acknowledgements).await, [Ok(Lsn(2)), Ok(Lsn(3))]);
    let refusal = submit(4, create_commit(4, 7).batches).await;
    assert_eq!(get_error_code(refusal), Some(ErrorCode::TooLarge));
}
