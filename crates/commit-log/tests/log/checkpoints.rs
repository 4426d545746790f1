//! The trim of an open log, and the bounds on log size and recovery cost.

use std::time::Duration;

use futures::future::try_join_all;
use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_commit_log::{CommitLog, Coverage, IoRuntime, LogConfig, LogPayload, LogRuntimes};
use pagestore_manifest::{Manifest, OwnerState, Ownership};
use pagestore_platform::FailpointAction;
use pagestore_types::{DatabaseId, LogId, Lsn, PageSize, ServerAddress};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn idle_log_sends_no_requests() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=3).await;
    fixture.append(SECOND, create_commit(1, &[BULK_BYTES])).await.unwrap();
    advance_until_idle().await;
    fixture.store.take_requests();
    sleep(Duration::from_secs(3600)).await;
    assert_eq!(fixture.store.take_requests(), []);
}

#[tokio::test(start_paused = true)]
async fn covered_entries_leave_no_objects() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=3).await;
    advance_until_idle().await;
    fixture.mark_flushed(FIRST, 3, 0);
    // A database is deleted while its last commit is still in flight.
    let ticket = fixture.append(SECOND, create_commit(1, &[BULK_BYTES]));
    fixture.log.mark_covered(SECOND, GENERATION, Coverage::All);
    ticket.await.unwrap();
    advance_until_idle().await;
    assert_eq!(fixture.list_keys(""), fixture.list_keys("header"));
}

#[tokio::test(start_paused = true)]
async fn epoch_entry_survives_a_flush_that_does_not_include_it() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=1).await;
    let epoch_start = LogPayload::WriterEpoch(create_epoch_start(2));
    fixture.append(FIRST, epoch_start.clone()).await.unwrap();
    fixture.mark_flushed(FIRST, 1, 1);
    advance_until_idle().await;
    assert!(fixture.list_keys(".segment").is_empty());
    assert_eq!(fixture.recover(FIRST, 1).await.unwrap(), [epoch_start]);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_deleted_before_the_header_changes() {
    for key in [".pack", ".checkpoint", "header"] {
        let fixture = Fixture::new().await;
        fixture.write_commits(FIRST, 1..=3).await;
        let stall = fixture.intercept_owner_puts(key, Interception::StallThenApply);
        stall.wait_until_reached().await;
        advance_until_idle().await;
        fixture.write_commits(FIRST, 4..=4).await;
        assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=4));
        drop(stall);
        fixture.log.wait_until_fenced().await;
        assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=4));
    }
}

#[tokio::test(start_paused = true)]
async fn delayed_deletion_keeps_everything_written_since_the_snapshot() {
    let fixture = Fixture::new().await;
    let payloads = [create_small_commit(1), create_commit(2, &[BULK_BYTES])];
    let later_payload = create_commit(3, &[BULK_BYTES]);
    fixture.append(FIRST, payloads[0].clone()).await.unwrap();
    // This pack is stored but not referred to yet when the snapshot is taken.
    let stall = fixture.intercept_owner_puts(".segment", Interception::Stall);
    let ticket = fixture.append(FIRST, payloads[1].clone());
    let failpoints = &fixture.environment.failpoints;
    let pause = failpoints.arm("log.checkpoint.before_delete", None, FailpointAction::Pause);
    pause.wait_until_reached().await;
    drop(stall);
    ticket.await.unwrap();
    fixture.append(FIRST, later_payload.clone()).await.unwrap();

    fixture.recover(FIRST, 0).await.unwrap();
    pause.release();
    advance_until_idle().await;
    assert!(fixture.store.get_object(&fixture.get_segment_key(0)).is_none());
    assert_eq!(
        fixture.recover(FIRST, 0).await.unwrap(),
        [&payloads[..], &[later_payload]].concat()
    );
}

#[tokio::test(start_paused = true)]
async fn failed_checkpoint_is_repeated() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=3).await;
    let failpoints = &fixture.environment.failpoints;
    let failure = failpoints.arm("log.checkpoint.before_store", None, FailpointAction::Fail);
    failure.wait_until_reached().await;
    failure.release();
    advance_until_idle().await;
    assert!(fixture.list_keys(".segment").is_empty());
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=3));
}

#[tokio::test(start_paused = true)]
async fn promptly_flushed_bulk_data_is_not_copied() {
    let fixture = Fixture::new().await;
    for lsn in 1..=60 {
        fixture.append(FIRST, create_commit(lsn, &[30_000; 20])).await.unwrap();
        fixture.mark_flushed(FIRST, lsn.saturating_sub(8), 0);
        sleep(Duration::from_secs(1)).await;
    }
    let statistics = fixture.log.get_statistics();
    assert!(statistics.checkpoint_count >= 10);
    assert_eq!(statistics.rewritten_bytes, 0);
    assert!(fixture.list_keys(".pack").len() < 20);
}

#[tokio::test(start_paused = true)]
async fn stuck_database_does_not_retain_the_bulk_data_of_others() {
    let config = LogConfig { max_inline_commit_bytes: 0, ..LogConfig::default() };
    let fixture = Fixture::with_config(config, 0).await;
    for lsn in 1..=20 {
        let stuck_ticket = fixture.append(FIRST, create_small_commit(lsn));
        let bulk_ticket = fixture.append(SECOND, create_commit(lsn, &[BULK_BYTES]));
        try_join_all([stuck_ticket, bulk_ticket]).await.unwrap();
    }
    assert_eq!(fixture.list_keys(".pack").len(), 20);
    fixture.mark_flushed(SECOND, 20, 0);
    advance_until_idle().await;
    assert!(fixture.store.count_bytes("logs/") < 4000);
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=20));
}

#[tokio::test(start_paused = true)]
async fn bulk_load_is_trimmed_within_the_grace_period() {
    let checkpoint_bulk_bytes = 2 * BULK_BYTES as u64;
    let config =
        LogConfig { max_inline_commit_bytes: 0, checkpoint_bulk_bytes, ..LogConfig::default() };
    let fixture = Fixture::with_config(config, 0).await;
    for lsn in 1..=45 {
        let stuck_ticket = fixture.append(FIRST, create_small_commit(lsn));
        let bulk_ticket = fixture.append(SECOND, create_commit(lsn, &[BULK_BYTES]));
        try_join_all([stuck_ticket, bulk_ticket]).await.unwrap();
        fixture.mark_flushed(SECOND, lsn, 0);
        sleep(Duration::from_millis(100)).await;
    }
    assert!(fixture.store.count_bytes("logs/") < 30 * BULK_BYTES as u64);
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=45));
}

#[tokio::test(start_paused = true)]
async fn recovery_cost_is_logarithmic_when_no_database_flushes() {
    const DATABASE_COUNT: u128 = 50;
    const COMMIT_COUNT: u64 = 2000;
    let config = LogConfig { checkpoint_segment_count: 16, ..LogConfig::default() };
    let fixture = Fixture::with_config(config, 0).await;
    let database_ids = || (0..DATABASE_COUNT).map(DatabaseId);
    for lsn in 1..=COMMIT_COUNT {
        let tickets = database_ids().map(|id| fixture.append(id, create_small_commit(lsn)));
        try_join_all(tickets).await.unwrap();
    }
    let statistics = fixture.log.get_statistics();
    assert!(statistics.checkpoint_count > 100);
    assert!(statistics.rewritten_bytes < statistics.segment_bytes * 5, "{statistics:?}");
    assert!(fixture.store.count_bytes("logs/") < statistics.segment_bytes * 2);

    let (recovery, log_id) = (fixture.create_recovery(), fixture.log.get_id());
    recovery.seal(log_id).await.unwrap();
    fixture.store.take_requests();
    let reads = database_ids().map(|id| read_entries(&recovery, log_id, id, GENERATION, Lsn::ZERO));
    let expected = create_small_commits(1..=COMMIT_COUNT);
    assert!(try_join_all(reads).await.unwrap().iter().all(|payloads| *payloads == expected));
    let requests = fixture.store.take_requests();
    let read_count = requests.iter().filter(|request| &*request.client_name == "recovery").count();
    assert!(read_count < 32 + 10 * DATABASE_COUNT as usize, "{read_count} requests");
}

#[tokio::test(start_paused = true)]
async fn stalled_recovery_reads_are_hedged() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=1).await;
    advance_until_idle().await;
    fixture.write_commits(FIRST, 2..=2).await;
    let stalls = [".checkpoint", ".segment", ".pack"].map(|key| {
        let filter = RequestFilter::new(RequestKind::Get, key).with_max_match_count(1);
        fixture.store.intercept_requests(filter, Interception::Stall)
    });
    let start = Instant::now();
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=2));
    assert!(start.elapsed() < Duration::from_secs(1));
    assert!(stalls.iter().all(|stall| stall.get_match_count() == 1));
}

#[tokio::test(start_paused = true)]
async fn trim_continues_while_the_background_runtime_makes_no_progress() {
    let mut fixture = Fixture::new().await;
    // No thread drives this runtime.
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (bucket, environment) = (fixture.store.connect(), fixture.environment.clone());
    let background = IoRuntime { runtime: runtime.handle().clone(), bucket: bucket.clone() };
    let (server_id, config) = ("server".parse().unwrap(), LogConfig::default());
    let segments = IoRuntime { runtime: tokio::runtime::Handle::current(), bucket: bucket.clone() };
    let runtimes = LogRuntimes { segments, background };
    let log = CommitLog::create_with_runtimes(bucket, environment, server_id, config, runtimes);
    fixture.log = log.await.unwrap();
    fixture.write_commits(FIRST, 1..=3).await;
    advance_until_idle().await;
    assert!(fixture.list_keys(".segment").is_empty());
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=3));
    runtime.shutdown_background();
}

#[tokio::test(start_paused = true)]
async fn idle_log_deletes_a_segment_that_lands_after_its_trim() {
    for delay_s in [10, 5000] {
        let fixture = Fixture::new().await;
        let filter = RequestFilter::new(RequestKind::Put, ".segment").with_max_match_count(1);
        let upload = fixture.store.intercept_requests(filter, Interception::StallThenApply);
        fixture.write_commits(FIRST, 1..=1).await;
        sleep(Duration::from_secs(delay_s)).await;
        assert_eq!(fixture.list_keys(".segment"), [""; 0]);
        drop(upload);
        sleep(LATENCY).await;
        assert_eq!(fixture.list_keys(".segment").len(), 1);
        sleep(Duration::from_secs(delay_s + 45)).await;
        assert_eq!(fixture.list_keys(".segment"), [""; 0]);
        assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=1));
    }
}

#[tokio::test(start_paused = true)]
async fn manifest_of_the_next_owner_covers_a_released_generation() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=3).await;
    let server = ServerAddress { id: "other".parse().unwrap(), address: "other:1".into() };
    fixture.log.mark_covered_by(&Manifest {
        owner: OwnerState::new(GENERATION.next(), Ownership::Owned { server, log_id: LogId(7) }),
        ..Manifest::new(FIRST, PageSize::DEFAULT, None, None)
    });
    advance_until_idle().await;
    assert_eq!(fixture.list_keys(".pack"), [""; 0]);
}
