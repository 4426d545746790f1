//! When a ticket completes, and how entries are batched.

use std::time::Duration;

use futures::{FutureExt, future::try_join_all};
use pagestore_bucket::{Interception, MemoryFaults, RequestFilter, RequestKind};
use pagestore_commit_log::{LogClosed, LogConfig, LogPayload};
use pagestore_types::{DatabaseId, Generation, Lsn};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn every_kind_of_entry_is_recovered_in_order() {
    let fixture = Fixture::new().await;
    let payloads = vec![
        LogPayload::WriterEpoch(create_epoch_start(1)),
        create_commit(1, &[]),
        create_commit(2, &[0, 10, 0]),
        create_commit(3, &[BULK_BYTES; 20]),
        create_small_commit(4),
        LogPayload::WriterEpoch(create_epoch_start(2)),
    ];
    let tickets = payloads.iter().map(|payload| fixture.append(FIRST, payload.clone()));
    try_join_all(tickets).await.unwrap();
    assert_eq!(fixture.read_own_entries(FIRST, 0).await.unwrap(), payloads);
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), payloads);
    assert_eq!(fixture.recover(FIRST, 3).await.unwrap(), [&payloads[..1], &payloads[4..]].concat());
    assert_eq!(fixture.recover(SECOND, 0).await.unwrap(), []);
    let recovery = fixture.create_recovery();
    let other_generation =
        read_entries(&recovery, fixture.log.get_id(), FIRST, Generation(2), Lsn(0));
    assert_eq!(other_generation.await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn commit_on_an_idle_log_takes_one_round_trip_and_no_timer() {
    let fixture = Fixture::new().await;
    fixture.store.take_requests();
    let start = Instant::now();
    fixture.write_commits(FIRST, 1..=10).await;
    // The store's two sleeps per request are each rounded up to a millisecond.
    assert!(start.elapsed() <= (LATENCY + Duration::from_millis(1)) * 10);
    let requests = fixture.store.take_requests();
    assert_eq!(requests.iter().filter(|request| request.kind == RequestKind::Put).count(), 20);
    assert!(requests.len() <= 23, "the header is read at most every 50 ms: {requests:?}");
}

#[tokio::test(start_paused = true)]
async fn concurrent_commits_share_segments() {
    let fixture = Fixture::new().await;
    let mut tickets = Vec::new();
    for lsn in 1..=100 {
        tickets.extend((0..10).map(|id| fixture.append(DatabaseId(id), create_small_commit(lsn))));
        sleep(Duration::from_millis(1)).await;
    }
    try_join_all(tickets).await.unwrap();
    assert!(fixture.log.get_statistics().segment_count <= 51);
}

/// F39: the durable position never passes a gap.
#[tokio::test(start_paused = true)]
async fn commit_is_not_durable_before_all_earlier_segments() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=1).await;
    let failure = fixture.intercept_owner_puts(&fixture.get_segment_key(1), Interception::Fail);
    let _copy_failure = fixture.intercept_owner_puts(&fixture.get_copy_key(1), Interception::Fail);
    let failing_ticket = fixture.append(SECOND, create_small_commit(1));
    failure.wait_until_reached().await;
    let later_ticket = fixture.append(FIRST, create_small_commit(2));
    advance_until_idle().await;
    assert!(fixture.store.get_object(&fixture.get_segment_key(2)).is_some());
    assert!(!later_ticket.is_durable());

    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=1));
    drop(failure);
    assert_eq!((failing_ticket.await, later_ticket.await), (Err(LogClosed), Err(LogClosed)));
}

/// F38: the owner recognizes its own object.
#[tokio::test(start_paused = true)]
async fn lost_responses_neither_fence_nor_duplicate() {
    let fixture = Fixture::new().await;
    let filter = RequestFilter::new(RequestKind::Put, "logs/").with_max_match_count(1);
    for lsn in 1..=3 {
        let loss = fixture.store.intercept_requests(filter.clone(), Interception::LoseResponse);
        fixture.write_commits(FIRST, lsn..=lsn).await;
        assert_eq!(loss.get_match_count(), 1);
    }
    let loss = fixture.intercept_owner_puts("header", Interception::LoseResponse);
    advance_until_idle().await;
    assert!(loss.get_match_count() > 0 && !fixture.log.is_fenced());
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=3));
}

#[tokio::test(start_paused = true)]
async fn commits_resume_after_an_outage() {
    let fixture = Fixture::new().await;
    fixture.store.set_outage(true);
    let payloads =
        [create_small_commit(1), create_commit(2, &[BULK_BYTES]), create_small_commit(3)];
    let tickets = payloads.clone().map(|payload| fixture.append(FIRST, payload));
    assert!(fixture.log.confirm_ownership().await.is_err());
    advance_until_idle().await;
    assert!(!tickets.iter().any(|ticket| ticket.is_durable()));
    fixture.store.set_outage(false);
    try_join_all(tickets).await.unwrap();
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), payloads);
}

#[tokio::test(start_paused = true)]
async fn stalled_segment_is_hedged_and_its_late_copy_is_deleted() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=1).await;
    let filter = RequestFilter::new(RequestKind::Put, ".segment").with_max_match_count(1);
    let stall = fixture.store.intercept_requests(filter, Interception::StallThenApply);
    let start = Instant::now();
    fixture.write_commits(FIRST, 2..=2).await;
    assert!(start.elapsed() < LATENCY * 5);
    assert_eq!(fixture.log.get_statistics().hedged_request_count, 1);

    advance_until_idle().await;
    drop(stall);
    sleep(LATENCY).await;
    assert_eq!(fixture.list_keys(".segment"), [fixture.get_segment_key(1)]);
    fixture.write_commits(FIRST, 3..=3).await;
    // The next checkpoint deletes it, before a sweep does.
    sleep(LogConfig::default().checkpoint_interval + Duration::from_secs(1)).await;
    assert!(fixture.list_keys(".segment").is_empty());
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=3));
}

#[tokio::test(start_paused = true)]
async fn stalled_pack_delays_only_its_own_database() {
    let config = LogConfig { max_inline_bytes_per_s: u64::MAX, ..LogConfig::default() };
    let fixture = Fixture::with_config(config, 0).await;
    let stall = fixture.intercept_owner_puts(".pack", Interception::Stall);
    let payloads = [create_commit(1, &[BULK_BYTES]), create_small_commit(2)];
    let bulk_ticket = fixture.append(FIRST, payloads[0].clone());
    stall.wait_until_reached().await;
    let follower_ticket = fixture.append(FIRST, payloads[1].clone());
    fixture.write_commits(SECOND, 1..=5).await;
    assert!(!bulk_ticket.is_durable() && !follower_ticket.is_durable());

    drop(stall);
    follower_ticket.await.unwrap();
    assert!(bulk_ticket.is_durable());
    assert_eq!(fixture.log.get_statistics().bulk_pack_count, 1);
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), payloads);
}

#[tokio::test(start_paused = true)]
async fn large_commit_yields_to_other_bulk_data_and_is_atomic() {
    let mut config = LogConfig::default();
    config.bulk_policy.max_in_flight_count = 1;
    let fixture = Fixture::with_config(config, 0).await;
    let large_ticket = fixture.append(FIRST, create_commit(1, &[BULK_BYTES; 100]));
    let other_commit = create_commit(1, &[BULK_BYTES]);
    fixture.append(SECOND, other_commit.clone()).await.unwrap();
    let _stall = fixture.intercept_owner_puts(".pack", Interception::Stall);
    assert!(!large_ticket.is_durable());
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), []);
    assert_eq!(fixture.recover(SECOND, 0).await.unwrap(), [other_commit]);
}

#[tokio::test(start_paused = true)]
async fn reading_own_entries_waits_for_pending_appends() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=2).await;
    advance_until_idle().await;
    drop(fixture.append(FIRST, create_small_commit(3)));
    let payloads = fixture.read_own_entries(FIRST, 0).await.unwrap();
    assert_eq!(payloads, create_small_commits(1..=3));
}

#[tokio::test(start_paused = true)]
async fn dropping_the_log_fails_pending_tickets() {
    let fixture = Fixture::new().await;
    let stall = fixture.intercept_owner_puts(".segment", Interception::Stall);
    let in_flight_ticket = fixture.append(FIRST, create_small_commit(1));
    stall.wait_until_reached().await;
    let queued_ticket = fixture.append(FIRST, create_small_commit(2));
    drop(fixture);
    assert_eq!(queued_ticket.now_or_never(), Some(Err(LogClosed)));
    assert_eq!(in_flight_ticket.await, Err(LogClosed));
}

#[tokio::test(start_paused = true)]
async fn segments_become_rarer_while_the_store_is_slower_than_it_has_been() {
    let fixture = Fixture::new().await;
    let (mut lsns, mut segment_counts) = (1.., Vec::new());
    for latency in [5, 25, 5].map(Duration::from_millis) {
        fixture.store.set_faults(MemoryFaults { latency: latency..=latency, ..Default::default() });
        let start_count = fixture.log.get_statistics().segment_count;
        let mut tickets = Vec::new();
        for lsn in lsns.by_ref().take(5000) {
            tickets.push(fixture.append(FIRST, create_small_commit(lsn)));
            sleep(Duration::from_millis(1)).await;
        }
        try_join_all(tickets).await.unwrap();
        segment_counts.push(fixture.log.get_statistics().segment_count - start_count);
    }
    let [before, during, after] = segment_counts[..] else { unreachable!() };
    assert!(during * 3 < before && after * 4 > before * 3, "{segment_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn packs_are_paced_only_after_a_recent_small_commit() {
    let fixture = Fixture::new().await;
    let measure_large_commit = async |lsn| {
        let start_time = Instant::now();
        fixture.append(FIRST, create_commit(lsn, &[1 << 20; 40])).await.unwrap();
        start_time.elapsed()
    };
    fixture.write_commits(SECOND, 1..=1).await;
    let paced_time = measure_large_commit(1).await;
    assert!((45..55).contains(&paced_time.as_millis()), "{paced_time:?}");
    advance_until_idle().await;
    assert!(measure_large_commit(2).await < 3 * LATENCY);
}
