//! Fencing, the end of a log, and the trim of a sealed log.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_commit_log::{Coverage, LogClosed, LogError, LogPayload, LogState};
use pagestore_manifest::Ownership;
use pagestore_platform::FailpointAction;
use pagestore_types::{DatabaseId, Generation, Lsn};
use tokio::{task::JoinHandle, time::sleep};

use crate::fixture::*;

fn spawn_seal(fixture: &Fixture) -> JoinHandle<Result<(), LogError>> {
    let (recovery, log_id) = (fixture.create_recovery(), fixture.log.get_id());
    tokio::spawn(async move { recovery.seal(log_id).await })
}

#[tokio::test(start_paused = true)]
async fn open_log_cannot_be_read() {
    let fixture = Fixture::new().await;
    let (recovery, log_id) = (fixture.create_recovery(), fixture.log.get_id());
    assert_eq!(recovery.list_logs().await.unwrap(), [log_id]);
    let read = || read_entries(&recovery, log_id, FIRST, GENERATION, Lsn::ZERO);
    assert_eq!(read().await, Err(LogError::NotSealed(log_id)));
    assert_eq!(recovery.trim_sealed_log(log_id).await, Err(LogError::NotSealed(log_id)));
    recovery.seal(log_id).await.unwrap();
    assert_eq!(read().await, Ok(vec![]));
}

/// F28: the fence survives the trim.
#[tokio::test(start_paused = true)]
async fn owner_is_fenced_after_its_log_is_sealed_and_trimmed() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=3).await;
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=3));
    fixture.store_manifest(FIRST, |manifest| manifest.owner.generation = Generation(2));
    assert!(fixture.create_recovery().trim_sealed_log(fixture.log.get_id()).await.unwrap());
    fixture.assert_only_fences_remain().await;

    assert!(!fixture.log.is_fenced());
    assert_eq!(fixture.append(FIRST, create_small_commit(4)).await, Err(LogClosed));
    fixture.log.wait_until_fenced().await;
    assert_eq!(fixture.append(FIRST, create_small_commit(5)).await, Err(LogClosed));
}

/// F29: the owner cannot delete the position that a paused sealer has selected.
#[tokio::test(start_paused = true)]
async fn paused_sealer_fences_the_owner_at_its_current_position() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=2).await;
    let failpoints = &fixture.environment.failpoints;
    let pause = failpoints.arm("log.seal.before_create", None, FailpointAction::Pause);
    let seal = spawn_seal(&fixture);
    pause.wait_until_reached().await;

    fixture.write_commits(FIRST, 3..=40).await;
    fixture.mark_flushed(FIRST, 30, 0);
    fixture.log.wait_until_fenced().await;
    assert_eq!(fixture.list_keys(".segment").len(), 40);
    pause.release();
    seal.await.unwrap().unwrap();
    assert_eq!(fixture.recover(FIRST, 30).await.unwrap(), create_small_commits(31..=40));
}

#[tokio::test(start_paused = true)]
async fn live_owner_cannot_outrun_concurrent_sealers() {
    let fixture = Fixture::new().await;
    let (mut tickets, mut seals) = (Vec::new(), Vec::new());
    for lsn in 1..=200 {
        tickets.push(fixture.append(FIRST, create_small_commit(lsn)));
        if (50..53).contains(&lsn) {
            seals.push(spawn_seal(&fixture));
        }
        sleep(Duration::from_millis(1)).await;
    }
    assert!(fixture.log.is_fenced() && seals.iter().all(JoinHandle::is_finished));
    let durable_count = join_all(tickets).await.iter().take_while(|result| result.is_ok()).count();
    let payloads = fixture.recover(FIRST, 0).await.unwrap();
    assert!(durable_count >= 50 && payloads.len() >= durable_count);
    assert_eq!(payloads, create_small_commits(1..=payloads.len() as u64));
}

#[tokio::test(start_paused = true)]
async fn stale_sealer_cannot_change_the_end_of_a_trimmed_log() {
    let fixture = Fixture::new().await;
    let listing = RequestFilter::new(RequestKind::List, "logs/").with_max_match_count(1);
    let stall = fixture.store.intercept_requests(listing, Interception::Stall);
    fixture.write_commits(FIRST, 1..=3).await;
    let stale_seal = spawn_seal(&fixture);
    stall.wait_until_reached().await;
    fixture.log.mark_covered(FIRST, GENERATION, Coverage::All);
    fixture.log.close().await.unwrap();

    drop(stall);
    stale_seal.await.unwrap().unwrap();
    assert!(fixture.store.get_object(&fixture.get_segment_key(0)).is_some());
    let (recovery, log_id) = (fixture.create_recovery(), fixture.log.get_id());
    assert_eq!(recovery.get_header(log_id).await.unwrap().state, LogState::Sealed { end: 3 });
    assert!(recovery.trim_sealed_log(log_id).await.unwrap());
    fixture.assert_only_fences_remain().await;
}

#[tokio::test(start_paused = true)]
async fn interrupted_seal_is_completed_by_another_process() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=3).await;
    let failpoints = &fixture.environment.failpoints;
    let failure = failpoints.arm("log.seal.before_end", None, FailpointAction::Fail);
    assert_eq!(fixture.recover(FIRST, 0).await, Err(LogError::Injected("log.seal.before_end")));
    failure.release();
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=3));
}

#[tokio::test(start_paused = true)]
async fn concurrent_confirmations_share_one_read() {
    let fixture = Fixture::new().await;
    fixture.store.take_requests();
    try_join_all((0..100).map(|_| fixture.log.confirm_ownership())).await.unwrap();
    assert_eq!(fixture.store.take_requests().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn confirmation_does_not_use_a_read_that_started_earlier() {
    let fixture = Fixture::new().await;
    let filter = RequestFilter::new(RequestKind::Get, "header").with_client("owner");
    let stall = fixture.store.intercept_requests(filter, Interception::StallResponse);
    let spawn_confirmation = || {
        let log = fixture.log.clone();
        tokio::spawn(async move { log.confirm_ownership().await })
    };
    let early_confirmation = spawn_confirmation();
    stall.wait_until_reached().await;
    sleep(LATENCY * 2).await;
    spawn_seal(&fixture).await.unwrap().unwrap();
    let late_confirmation = spawn_confirmation();
    sleep(LATENCY).await;
    drop(stall);
    assert_eq!(early_confirmation.await.unwrap(), Ok(()));
    assert_eq!(late_confirmation.await.unwrap(), Err(LogClosed.into()));
    assert!(fixture.log.is_fenced());
}

#[tokio::test(start_paused = true)]
async fn sealed_log_is_trimmed_only_when_manifests_cover_every_entry() {
    let fixture = Fixture::new().await;
    let database_ids = [1, 2, 3, 4].map(DatabaseId);
    for database_id in database_ids {
        fixture.append(database_id, create_commit(1, &[BULK_BYTES])).await.unwrap();
        fixture.store_manifest(database_id, |_| {});
    }
    advance_until_idle().await;
    fixture.append(FIRST, LogPayload::WriterEpoch(create_epoch_start(1))).await.unwrap();
    let (recovery, log_id) = (fixture.create_recovery(), fixture.log.get_id());
    recovery.seal(log_id).await.unwrap();
    assert_eq!(recovery.list_uncovered_databases(log_id).await.unwrap(), database_ids);

    let released = Ownership::Released { successor: None };
    fixture.store_manifest(FIRST, |manifest| manifest.flushed.lsn = Lsn(1));
    fixture.store_manifest(database_ids[1], |manifest| manifest.owner.ownership = released);
    fixture.store_manifest(database_ids[2], |manifest| manifest.mark_deleted());
    fixture.store_manifest(database_ids[3], |manifest| manifest.owner.generation = Generation(2));
    assert_eq!(recovery.list_databases(log_id).await.unwrap(), database_ids);
    assert_eq!(recovery.list_uncovered_databases(log_id).await.unwrap(), [FIRST]);
    assert!(!recovery.trim_sealed_log(log_id).await.unwrap());

    fixture.store_manifest(FIRST, |manifest| {
        manifest.flushed.lsn = Lsn(1);
        manifest.writer_epochs.push(create_epoch_start(1));
    });
    assert!(fixture.create_recovery().trim_sealed_log(log_id).await.unwrap());
    fixture.assert_only_fences_remain().await;
    let stale_read = read_entries(&recovery, log_id, SECOND, GENERATION, Lsn::ZERO);
    assert_eq!(stale_read.await, Err(LogError::Changed(log_id)));
}

#[tokio::test(start_paused = true)]
async fn closing_a_covered_log_leaves_only_fences() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=3).await;
    advance_until_idle().await;
    fixture.append(FIRST, create_commit(4, &[BULK_BYTES])).await.unwrap();
    fixture.log.mark_covered(FIRST, Generation(2), Coverage::All);
    fixture.log.close().await.unwrap();
    fixture.assert_only_fences_remain().await;
    assert!(!fixture.log.is_fenced());
    assert_eq!(fixture.append(FIRST, create_small_commit(5)).await, Err(LogClosed));
}

#[tokio::test(start_paused = true)]
async fn closing_keeps_uncovered_entries() {
    let fixture = Fixture::new().await;
    fixture.store_manifest(FIRST, |_| {});
    fixture.write_commits(FIRST, 1..=3).await;
    fixture.log.close().await.unwrap();
    assert!(fixture.create_recovery().get_header(fixture.log.get_id()).await.unwrap().is_sealed());
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=3));
}

#[tokio::test(start_paused = true)]
async fn stalled_confirmation_is_hedged() {
    let fixture = Fixture::new().await;
    for max_latency in [Duration::from_millis(300), LATENCY * 5] {
        let filter = RequestFilter::new(RequestKind::Get, "header").with_max_match_count(1);
        let stall = fixture.store.intercept_requests(filter, Interception::Stall);
        tokio::time::timeout(max_latency, fixture.log.confirm_ownership()).await.unwrap().unwrap();
        assert_eq!(stall.get_match_count(), 1);
        fixture.log.confirm_ownership().await.unwrap();
    }
}
