//! Streamed commits, and their races with other writes, moves, crashes and fencing.

use std::time::Duration;

use futures::future::join_all;
use pagestore_manifest::get_manifest_key;
use pagestore_reference as reference;
use pagestore_storage::{AttachMode, StorageConfig};
use pagestore_types::{
    ApiError, CommitHeader, ErrorCode, Lsn, RecordBatch, StreamId, StreamState, WriterToken,
};
use tokio::time::sleep;

use crate::support::*;

const HEADER: CommitHeader = CommitHeader { previous_lsn: Lsn(1), lsn: Lsn(2), page_count: 40 };
const COMMITTED: Result<StreamState, ApiError> = Ok(StreamState::Committed { durable_lsn: Lsn(2) });
const PAGES: [u64; 4] = [0, 3, 17, 39];

/// Returns a database with one unflushed commit, and the commit of `HEADER`. Its records are in no
/// page order, and their result depends on their order within a page.
async fn start_with_config(
    config: StorageConfig,
) -> (Cluster, Server, Server, Database, reference::Commit) {
    let (cluster, a, b, mut database) = start_cluster(config).await;
    database.commit_additions(4).await;
    let create_records = |index: u64| {
        let shift = reference::Operation::Copy { source: 0, destination: 1, length: 100 };
        [reference::Operation::Add { offset: 0, value: index }, shift]
            .map(|operation| reference::Record { page: index * 7 % 40, operation })
    };
    let records = (0..600).flat_map(create_records).collect();
    (cluster, a, b, database, reference::Commit { lsn: 2, page_count: 40, records })
}

async fn start_database() -> (Cluster, Server, Server, Database, reference::Commit) {
    start_with_config(create_small_config()).await
}

async fn begin_again(database: &Database) -> Result<StreamState, ApiError> {
    database.attachment.streams.begin_stream(StreamId(1), database.epoch, HEADER).await
}

/// Sends the parts of a stored `commit` again. Its digest alone must have the same result.
async fn resend_commit(database: &Database, commit: &reference::Commit) -> Result<Lsn, ApiError> {
    let (attachment, commit) = (&database.attachment, encode_commit(1, commit));
    let begin = |hash| {
        attachment.streams.begin_stream_with_digest(
            StreamId(1),
            database.epoch,
            HEADER,
            Some(hash),
            true,
            None,
        )
    };
    let hash = commit.compute_digest().hash;
    assert_eq!(begin(!hash).await, Ok(StreamState::Open));
    let durable_lsn = database.resend_as_stream(&commit).await?;
    assert_eq!(begin(hash).await, Ok(StreamState::Committed { durable_lsn }));
    Ok(durable_lsn)
}

async fn expect_no_orphans(cluster: &Cluster, database: &Database) {
    sleep(Duration::from_secs(200)).await;
    assert_eq!(cluster.list_layer_keys(database).len(), database.attachment.describe().layer_count);
}

#[tokio::test(start_paused = true)]
async fn a_streamed_commit_between_logged_ones_survives_a_crash() {
    let (mut cluster, a, _, mut database, commit) = start_database().await;
    database.commit_as_stream(commit.clone()).await;
    database.commit_additions(40).await;
    cluster.verify_after_crash(&a, &mut database).await;
    database.verify(&PAGES).await;
    assert_eq!(resend_commit(&database, &commit).await, Ok(Lsn(3)));
    expect_no_orphans(&cluster, &database).await;
}

#[tokio::test(start_paused = true)]
async fn reordered_and_repeated_parts_are_applied_once_in_order() {
    let (_cluster, _a, _, mut database, commit) = start_database().await;
    let batches: Vec<_> = commit.records.chunks(300).flat_map(reference::encode_records).collect();
    assert_eq!(begin_again(&database).await, Ok(StreamState::Open));
    let add_part = |index: usize| {
        database.attachment.streams.add_stream_part(
            StreamId(1),
            index as u64,
            batches[index].clone(),
        )
    };
    for outcome in join_all([3, 1, 1, 2, 0, 0, 3].map(add_part)).await {
        assert_eq!(outcome, Ok(StreamState::Open));
    }
    assert_eq!(begin_again(&database).await, Ok(StreamState::Open));
    let error = database.attachment.streams.finish_stream(StreamId(1), 3).await.unwrap_err();
    assert_eq!(error.message, "part_count is 3, but the stream has 4 parts");
    assert_eq!(
        database.attachment.streams.finish_stream(StreamId(1), 5).await,
        Ok(StreamState::Open)
    );
    database.verify(&PAGES).await;

    assert_eq!(database.start_stream_commit((StreamId(1), 4)).await.unwrap(), COMMITTED);
    database.history.append_commit(commit);
    database.verify(&PAGES).await;
}

#[tokio::test(start_paused = true)]
async fn an_invalid_oversized_or_abandoned_stream_leaves_nothing() {
    let config = StorageConfig { max_streamed_commit_bytes: 50_000, ..create_small_config() };
    let (cluster, _a, _, database, commit) = start_with_config(config).await;
    for (byte_count, expected_code) in
        [(3, ErrorCode::InvalidArgument), (50_000, ErrorCode::TooLarge)]
    {
        let (id, part_count) = database.send_stream(&commit).await;
        let _ = database
            .attachment
            .streams
            .add_stream_part(id, part_count, RecordBatch(vec![255; byte_count].into()))
            .await;
        let outcome = database.start_stream_commit((id, part_count + 1)).await.unwrap();
        assert_eq!(outcome.unwrap_err().code, expected_code);
    }
    let stream = database.send_stream(&commit).await;
    expect_no_orphans(&cluster, &database).await;
    assert_eq!(database.start_stream_commit(stream).await.unwrap(), Ok(StreamState::Unknown));
    database.verify(&PAGES).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_writer_or_another_commit_supersedes_a_stream() {
    for expected_code in [ErrorCode::WriterFenced, ErrorCode::LsnConflict] {
        let (cluster, a, _, mut database, commit) = start_database().await;
        let (pause, epoch) = (a.pause_at("stream.before_manifest", &database), database.epoch);
        let outcome = database.start_stream_commit(database.send_stream(&commit).await);
        pause.wait_until_reached().await;
        if expected_code == ErrorCode::WriterFenced {
            database.epoch =
                database.attachment.writer.open_writer(WriterToken(2)).await.unwrap().0;
        } else {
            database.commit(create_additions(5, 4, 0..4)).await;
        }
        drop(pause);
        assert_eq!(outcome.await.unwrap(), Ok(StreamState::Unknown));
        let outcome = database.attachment.streams.begin_stream(StreamId(1), epoch, HEADER).await;
        assert_eq!(outcome.unwrap_err().code, expected_code);
        database.verify(&PAGES).await;
        expect_no_orphans(&cluster, &database).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_enters_the_log_while_the_outcome_of_a_stream_is_unknown() {
    let (mut cluster, a, _, mut database, commit) = start_database().await;
    database.attachment.flusher.flush().await.unwrap();
    let pause = a.pause_at("manifest.before_publish", &database);
    let outcome = database.start_stream_commit(database.send_stream(&commit).await);
    pause.wait_until_reached().await;
    assert_retryable(database.submit_next().1);
    assert_retryable(database.attachment.writer.open_writer(WriterToken(2)).await);
    assert_retryable(begin_again(&database).await);
    drop(pause);
    assert_eq!(outcome.await.unwrap(), COMMITTED);
    database.history.append_commit(commit);
    cluster.verify_after_crash(&a, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_move_keeps_a_streamed_commit_if_and_only_if_its_manifest_is_stored() {
    for (failpoint, is_stored) in [
        ("stream.before_manifest", false),
        ("manifest.before_publish", true),
        ("manifest.after_publish", true),
    ] {
        let (cluster, a, b, mut database, commit) = start_database().await;
        database.attachment.flusher.flush().await.unwrap();
        let pause = a.pause_at(failpoint, &database);
        let outcome = database.start_stream_commit(database.send_stream(&commit).await);
        pause.wait_until_reached().await;
        expect_prompt(database.move_between(&a, &b)).await;
        assert_retryable(outcome.await.unwrap());
        if is_stored {
            assert_eq!(resend_commit(&database, &commit).await, Ok(Lsn(2)));
            database.history.append_commit(commit);
        } else {
            database.verify(&PAGES).await;
            database.commit_as_stream(commit).await;
        }
        database.verify(&PAGES).await;
        expect_no_orphans(&cluster, &database).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_former_owner_cannot_commit_a_stream_and_its_layers_do_not_block_the_failover() {
    let (cluster, a, b, mut database, commit) = start_database().await;
    let pause = a.pause_at("stream.before_manifest", &database);
    let outcome = database.start_stream_commit(database.send_stream(&commit).await);
    pause.wait_until_reached().await;
    cluster.fail_over(&mut database, &a, &b).await;
    database.commit_additions(4).await;
    drop(pause);
    assert_ne!(outcome.await.unwrap(), COMMITTED);
    expect_no_orphans(&cluster, &database).await;
    database.verify(&PAGES).await;
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_commits_during_a_failover_is_kept() {
    let (cluster, a, b, mut database, commit) = start_database().await;
    let stream_pause = a.pause_at("stream.before_manifest", &database);
    let attach_pause = b.pause_at("attach.before_manifest", &database);
    let outcome = database.start_stream_commit(database.send_stream(&commit).await);
    stream_pause.wait_until_reached().await;
    let finish_stream = async {
        attach_pause.wait_until_reached().await;
        drop(stream_pause);
        assert_eq!(outcome.await.unwrap(), COMMITTED);
        drop(attach_pause);
    };
    tokio::join!(cluster.fail_over(&mut database, &a, &b), finish_stream);
    database.history.append_commit(commit);
    expect_no_orphans(&cluster, &database).await;
    database.verify(&PAGES).await;
}

#[tokio::test(start_paused = true)]
async fn a_manifest_from_before_a_streamed_commit_is_refused() {
    let (mut cluster, a, _, mut database, commit) = start_database().await;
    database.attachment.flusher.flush().await.unwrap();
    let key = get_manifest_key(database.id);
    let old_manifest = cluster.store.connect().get(&key).await.unwrap().unwrap().content;
    database.commit_as_stream(commit).await;
    sleep(Duration::from_secs(1)).await;
    let restarted = cluster.crash_and_restart(&a, false).await;
    cluster.store.set_object(&key, old_manifest);
    let outcome = restarted.engine.attach(database.id, AttachMode::OnDemand).await;
    assert_eq!(outcome.err().map(|error| error.code), Some(ErrorCode::DataCorrupt));
}

#[tokio::test(start_paused = true)]
async fn retention_counts_from_when_a_slow_streamed_commit_became_durable() {
    let (_cluster, a, _, database, commit) = start_database().await;
    database.attachment.retention.set_retention(Some(100)).await.unwrap();
    let pause = a.pause_at("stream.before_manifest", &database);
    let outcome = database.start_stream_commit(database.send_stream(&commit).await);
    sleep(Duration::from_secs(500)).await;
    drop(pause);
    assert_eq!(outcome.await.unwrap(), COMMITTED);
    for (delay_s, expected_lsn) in [(90, Lsn(1)), (30, Lsn(2))] {
        sleep(Duration::from_secs(delay_s)).await;
        assert_eq!(database.attachment.describe().status.oldest_lsn, expected_lsn);
    }
}

/// Begins a stream in a new database, and sends one part of `record_count` records.
async fn start_stream(
    cluster: &Cluster,
    server: &Server,
    record_count: usize,
) -> (Database, Result<StreamState, ApiError>) {
    let mut database = cluster.create_database(server).await;
    database.commit_additions(4).await;
    assert_eq!(begin_again(&database).await, Ok(StreamState::Open));
    let batch = reference::encode_records(&create_additions(2, 40, vec![0; record_count]).records)
        .remove(0);
    let outcome = database.attachment.streams.add_stream_part(StreamId(1), 0, batch).await;
    (database, outcome)
}

/// Returns the usage and the capacity of the memory for the parts of streams.
fn get_part_memory(server: &Server) -> (u64, u64) {
    let reports = server.engine.get_scheduler().list_reports();
    let report = reports.iter().find(|it| it.name == "stream_part_bytes").unwrap();
    let byte_count: u64 = report.usage_by_class.iter().map(|it| it.1).sum();
    assert!(byte_count <= report.capacity, "the memory for streams has no limit");
    (byte_count, report.capacity)
}

/// Starts streams with one part of 40,000 records each, until those parts exceed the memory for all parts.
async fn saturate_part_memory(cluster: &Cluster, server: &Server) -> Vec<Database> {
    let batch = reference::encode_records(&create_additions(2, 40, vec![0; 40_000]).records);
    let stream_count = get_part_memory(server).1 / batch[0].0.len() as u64 + 1;
    let mut databases = Vec::new();
    for _ in 0..stream_count {
        let (database, outcome) = expect_prompt(start_stream(cluster, server, 40_000)).await;
        assert_eq!(outcome, Ok(StreamState::Open));
        databases.push(database);
    }
    databases
}

#[tokio::test(start_paused = true)]
async fn small_superseded_and_idle_streams_do_not_block_others() {
    let (cluster, a, _, _) = start_cluster(StorageConfig::new(1 << 30, 0)).await;
    for _ in 0..100 {
        assert_eq!(start_stream(&cluster, &a, 10).await.1, Ok(StreamState::Open));
    }
    let get_part_bytes = || get_part_memory(&a).0;
    let idle_bytes = get_part_bytes();
    let mut databases = Vec::new();
    for _ in 0..10 {
        let (database, outcome) = start_stream(&cluster, &a, 1000).await;
        assert_eq!(outcome, Ok(StreamState::Open));
        databases.push(database);
    }
    let stream_bytes = (get_part_bytes() - idle_bytes) / 10;
    assert!(stream_bytes > 0);
    databases[0].commit_additions(4).await;
    databases[1].attachment.writer.open_writer(WriterToken(2)).await.unwrap();
    sleep(Duration::from_millis(1)).await;
    assert_eq!(get_part_bytes(), idle_bytes + 8 * stream_bytes);
    saturate_part_memory(&cluster, &a).await;
    sleep(Duration::from_secs(6)).await;
    // The idle streams are still open, and leave all the memory to new ones.
    saturate_part_memory(&cluster, &a).await;
    // A stream ends after 60 s without a part.
    sleep(Duration::from_secs(61)).await;
    assert_eq!(get_part_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn slow_streams_block_no_other_and_still_commit() {
    const PART_COUNT: u64 = 40;
    let (cluster, a, _, _) = start_cluster(StorageConfig::new(1 << 30, 0)).await;
    let databases = saturate_part_memory(&cluster, &a).await;
    let send_slowly = async |mut database: Database| {
        let batch = reference::encode_records(&create_additions(2, 40, [0]).records).remove(0);
        for index in 1..PART_COUNT {
            sleep(Duration::from_secs(1)).await;
            while database
                .attachment
                .streams
                .add_stream_part(StreamId(1), index, batch.clone())
                .await
                .is_err()
            {
                sleep(Duration::from_millis(20)).await;
            }
        }
        assert_eq!(
            database.start_stream_commit((StreamId(1), PART_COUNT)).await.unwrap(),
            COMMITTED
        );
        database.history.append_commit(create_additions(
            2,
            40,
            vec![0; 39_999 + PART_COUNT as usize],
        ));
        database.verify(&[0]).await;
    };
    let start_other_stream = async {
        for _ in 0..3 {
            let (_, outcome) = expect_prompt(start_stream(&cluster, &a, 40_000)).await;
            assert_eq!(outcome, Ok(StreamState::Open));
            sleep(Duration::from_secs(5)).await;
        }
    };
    tokio::join!(
        join_all(databases.into_iter().map(send_slowly)),
        expect_timely(start_other_stream)
    );
}

#[tokio::test(start_paused = true)]
async fn a_manifest_from_before_a_streamed_commit_is_refused_without_any_compaction() {
    for is_acknowledged_after_move in [false, true] {
        let (mut cluster, a, b, mut database, commit) =
            start_with_config(create_manual_config()).await;
        database.attachment.flusher.flush().await.unwrap();
        let key = get_manifest_key(database.id);
        let old_manifest = cluster.store.get_object(&key).unwrap();
        if is_acknowledged_after_move {
            let pause = a.pause_at("manifest.before_publish", &database);
            database.start_stream_commit(database.send_stream(&commit).await);
            pause.wait_until_reached().await;
            database.move_between(&a, &b).await;
            assert_eq!(resend_commit(&database, &commit).await, Ok(Lsn(2)));
            cluster.store.set_disconnected(&b.client_name, true);
        } else {
            database.commit_as_stream(commit).await;
        }
        let restarted = cluster.crash_and_restart(&a, false).await;
        cluster.store.set_object(&key, old_manifest);
        let outcome = restarted.engine.attach(database.id, AttachMode::OnDemand).await;
        assert_eq!(outcome.err().map(|error| error.code), Some(ErrorCode::DataCorrupt));
    }
}
