//! Streamed commits share their memory, so that each one that sends makes progress.

use std::time::Duration;

use futures::future::{join_all, select_all};
use pagestore_bucket::MemoryFaults;
use pagestore_reference::{Operation, Record, encode_records};
use pagestore_storage::StorageConfig;
use pagestore_types::{CommitHeader, DatabaseId, ErrorCode, Lsn, StreamId, StreamState};
use tokio::time::{Instant, sleep, timeout};

use crate::{memory::measure_peak_bytes, support::*};

#[tokio::test(start_paused = true)]
async fn the_parts_of_an_unfinished_commit_do_not_block_a_stream() {
    let config = StorageConfig::new(1 << 30, 0);
    let (_cluster, a, _, mut database) = start_cluster(config.clone()).await;
    let _parts = a.engine.reserve_memory(DatabaseId(1), config.max_commit_bytes * 3 / 4).unwrap();
    expect_timely(database.commit_as_stream(create_additions(1, 4, 0..4))).await;
}

#[tokio::test(start_paused = true)]
async fn steady_streams_take_turns_with_one_that_waits_for_memory() {
    const PART_COUNT: u64 = 120;
    let (cluster, a, _, _) = start_cluster(StorageConfig::new(512 << 20, 0)).await;
    let operation = Operation::Image { data: vec![1; PAGE_BYTES] };
    let records =
        Vec::from_iter((0..1000).map(|page| Record { page, operation: operation.clone() }));
    let part = encode_records(&records).remove(0);
    // A stream sends two parts per second while it may.
    let send_stream = async |part_count| {
        let (database, id) = (cluster.create_database(&a).await, StreamId(1));
        let header = CommitHeader { previous_lsn: Lsn(0), lsn: Lsn(1), page_count: 1000 };
        database.attachment.streams.begin_stream(id, database.epoch, header).await.unwrap();
        for index in 0..part_count {
            let add_part = || database.attachment.streams.add_stream_part(id, index, part.clone());
            while add_part().await.is_err() {
                sleep(Duration::from_millis(100)).await;
            }
            sleep(Duration::from_millis(500)).await;
        }
        let state = database.start_stream_commit((id, part_count)).await.unwrap();
        assert_eq!(state, Ok(StreamState::Committed { durable_lsn: Lsn(1) }));
    };
    let send_short_stream = async {
        sleep(Duration::from_secs(2)).await;
        expect_timely(send_stream(2)).await;
    };
    tokio::join!(join_all([PART_COUNT; 4].map(&send_stream)), send_short_stream);
}

#[tokio::test(start_paused = true)]
async fn streams_that_have_memory_finish_while_many_others_wait() {
    const PART_COUNT: u64 = 60;
    let (cluster, a, _, _) = start_cluster(StorageConfig::new(512 << 20, 0)).await;
    let operation = Operation::Image { data: vec![1; PAGE_BYTES] };
    let records =
        Vec::from_iter((0..1000).map(|page| Record { page, operation: operation.clone() }));
    let part = encode_records(&records).remove(0);
    // A stream sends two parts per second while it may, so it needs 30 s.
    let send_stream = async |start_index: u32| {
        sleep(Duration::from_millis(750) * start_index).await;
        let (database, id) = (cluster.create_database(&a).await, StreamId(1));
        let header = CommitHeader { previous_lsn: Lsn(0), lsn: Lsn(1), page_count: 1000 };
        database.attachment.streams.begin_stream(id, database.epoch, header).await.unwrap();
        for index in 0..PART_COUNT {
            while database
                .attachment
                .streams
                .add_stream_part(id, index, part.clone())
                .await
                .is_err()
            {
                sleep(Duration::from_millis(100)).await;
            }
            sleep(Duration::from_millis(500)).await;
        }
        database.start_stream_commit((id, PART_COUNT)).await.unwrap()
    };
    let streams = select_all((0..40).map(|start_index| Box::pin(send_stream(start_index))));
    let (state, ..) = timeout(Duration::from_secs(55), streams).await.expect("no stream has ended");
    assert_eq!(state, Ok(StreamState::Committed { durable_lsn: Lsn(1) }));
}

#[tokio::test(start_paused = true)]
async fn steady_streams_do_not_starve_a_short_one_in_a_long_queue() {
    // Memory suffices for 3 streams, so more than twice as many wait.
    const STEADY_STREAM_COUNT: usize = 10;
    let (cluster, a, _, _) = start_cluster(StorageConfig::new(512 << 20, 0)).await;
    let operation = Operation::Image { data: vec![1; PAGE_BYTES] };
    let records =
        Vec::from_iter((0..1000).map(|page| Record { page, operation: operation.clone() }));
    let part = encode_records(&records).remove(0);
    // A stream sends two parts per second while it may.
    let send_stream = async |part_count| {
        let (database, id) = (cluster.create_database(&a).await, StreamId(1));
        let header = CommitHeader { previous_lsn: Lsn(0), lsn: Lsn(1), page_count: 1000 };
        database.attachment.streams.begin_stream(id, database.epoch, header).await.unwrap();
        for index in 0..part_count {
            while database
                .attachment
                .streams
                .add_stream_part(id, index, part.clone())
                .await
                .is_err()
            {
                sleep(Duration::from_millis(100)).await;
            }
            sleep(Duration::from_millis(500)).await;
        }
        let state = database.start_stream_commit((id, part_count)).await.unwrap();
        assert_eq!(state, Ok(StreamState::Committed { durable_lsn: Lsn(1) }));
    };
    let send_short_stream = async {
        sleep(Duration::from_secs(2)).await;
        timeout(Duration::from_secs(30), send_stream(2)).await
    };
    let result = tokio::select! {
        biased;
        _ = join_all([120; STEADY_STREAM_COUNT].map(&send_stream)) => unreachable!("they need 60 s"),
        result = send_short_stream => result,
    };
    assert!(result.is_ok(), "the short stream is starved of memory for 30 s");
}

/// Begins a stream and sends `part_count` parts of 250 KB, with a pause of `interval` after each. No part
/// may be refused for as long as `max_wait`.
async fn send_parts(
    database: &Database,
    part_count: u64,
    interval: Duration,
    max_wait: Duration,
) -> (StreamId, u64) {
    let operation = Operation::Image { data: vec![1; PAGE_BYTES] };
    let records =
        Vec::from_iter((0..480).map(|page| Record { page, operation: operation.clone() }));
    let (part, id) = (encode_records(&records).remove(0), StreamId(1));
    drop(records);
    let header = CommitHeader { previous_lsn: Lsn(0), lsn: Lsn(1), page_count: 480 };
    database.attachment.streams.begin_stream(id, database.epoch, header).await.unwrap();
    for index in 0..part_count {
        let add_part = async {
            while database
                .attachment
                .streams
                .add_stream_part(id, index, part.clone())
                .await
                .is_err()
            {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(max_wait, add_part).await.expect("the part is accepted within max_wait");
        sleep(interval).await;
    }
    (id, part_count)
}

async fn send_commit(database: &Database, part_count: u64, interval: Duration, max_wait: Duration) {
    let stream = send_parts(database, part_count, interval, max_wait).await;
    let state = expect_timely(database.start_stream_commit(stream)).await.unwrap();
    assert_eq!(state, Ok(StreamState::Committed { durable_lsn: Lsn(1) }));
}

#[tokio::test(start_paused = true)]
async fn dozens_of_slow_streams_all_finish_without_a_refusal() {
    let (cluster, a, _, _) = start_cluster(StorageConfig::new(512 << 20, 0)).await;
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(20)));
    join_all((0..40).map(async |index| {
        sleep(Duration::from_millis(750) * index).await;
        let database = cluster.create_database(&a).await;
        send_commit(&database, 16, Duration::from_secs(3), Duration::from_secs(1)).await;
    }))
    .await;
}

#[tokio::test(start_paused = true)]
async fn streams_that_have_stopped_sending_delay_no_other() {
    let (cluster, a, _, database) = start_cluster(StorageConfig::new(64 << 20, 0)).await;
    for _ in 0..40 {
        let idle = cluster.create_database(&a).await;
        send_parts(&idle, 3, Duration::ZERO, Duration::from_secs(1)).await;
    }
    send_commit(&database, 20, Duration::ZERO, Duration::from_secs(1)).await;
}

#[tokio::test(start_paused = true)]
async fn streams_that_outrun_the_store_all_finish_within_their_memory() {
    let config = StorageConfig { shared_memory_bytes: 0, ..StorageConfig::new(64 << 20, 0) };
    let (cluster, a, _, _) = start_cluster(config).await;
    let databases = join_all((0..40).map(|_| cluster.create_database(&a))).await;
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(20)));
    let max_wait = Duration::from_secs(5);
    let streams =
        join_all(databases.iter().map(|it| send_commit(it, 12, Duration::ZERO, max_wait)));
    let peak_bytes = measure_peak_bytes(async { drop(streams.await) }).await;
    // The clients' parts are 10 MB of it. All streams together have 120 MB.
    assert!(peak_bytes < 40 << 20, "{peak_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn a_stream_reports_the_progress_of_the_merges_that_it_waits_for() {
    let (cluster, a, _, _) = start_cluster(StorageConfig::new(64 << 20, 0)).await;
    let databases = join_all((0..40).map(|_| cluster.create_database(&a))).await;
    let max_wait = Duration::from_secs(5);
    let streams =
        join_all(databases.iter().map(|it| send_parts(it, 12, Duration::ZERO, max_wait))).await;
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(100)));
    let finish_stream = async |(database, (id, part_count)): (&Database, _)| {
        let (mut progress, mut progress_time) = (None, Instant::now());
        while database.attachment.streams.finish_stream(id, part_count).await
            == Ok(StreamState::Open)
        {
            let new_progress = database.attachment.streams.get_merge_queue_progress(id);
            if new_progress != progress {
                (progress, progress_time) = (new_progress, Instant::now());
            }
            assert!(progress_time.elapsed() < Duration::from_secs(15), "no progress is reported");
        }
        assert_eq!(database.attachment.view.get_durable_lsn(), Lsn(1));
    };
    let start_time = Instant::now();
    join_all(databases.iter().zip(streams).map(finish_stream)).await;
    assert!(start_time.elapsed() > Duration::from_secs(20), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_part_behind_a_missing_one_is_refused_promptly() {
    let (_cluster, _a, _, database) = start_cluster(create_manual_config()).await;
    let (id, part_count) = send_parts(&database, 1, Duration::ZERO, Duration::from_secs(1)).await;
    let part = encode_records(&create_additions(1, 1, [0]).records).remove(0);
    let outcome =
        expect_prompt(database.attachment.streams.add_stream_part(id, part_count + 1, part)).await;
    assert_eq!(outcome.unwrap_err().code, ErrorCode::Throttled);
}
