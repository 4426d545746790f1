//! Nothing is acknowledged into, or trimmed on the evidence of, a store that has lost its data.

use std::time::Duration;

use bytes::Bytes;
use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_commit_log::LogClosed;
use pagestore_platform::FailpointAction;
use tokio::time::sleep;

use crate::fixture::*;

/// Replaces all objects of the store by `objects`, and returns the former ones.
fn swap_objects(fixture: &Fixture, objects: Vec<(String, Bytes)>) -> Vec<(String, Bytes)> {
    let store = &fixture.store;
    let read_object = |key: String| (key.clone(), store.get_object(&key).unwrap());
    let former_objects: Vec<_> = store.list_keys("").into_iter().map(read_object).collect();
    former_objects.iter().for_each(|(key, _)| store.remove_object(key));
    objects.into_iter().for_each(|(key, content)| store.set_object(&key, content));
    former_objects
}

#[tokio::test(start_paused = true)]
async fn commit_is_not_acknowledged_into_an_empty_store() {
    for (byte_count, is_in_flight) in [(100, false), (100, true), (BULK_BYTES, true)] {
        let fixture = Fixture::new().await;
        fixture.write_commits(FIRST, 1..=3).await;
        let append = || fixture.append(FIRST, create_commit(4, &[byte_count]));
        fixture.store.set_outage(true);
        let early_ticket = is_in_flight.then(append);
        sleep(Duration::from_millis(if is_in_flight { 10 } else { 60 })).await;
        swap_objects(&fixture, Vec::new());
        fixture.store.set_outage(false);
        assert_eq!(early_ticket.unwrap_or_else(append).await, Err(LogClosed));
        assert!(fixture.log.is_fenced());
    }
}

#[tokio::test(start_paused = true)]
async fn older_header_fences_the_log_and_is_named() {
    let fixture = Fixture::new().await;
    let key = fixture.list_keys("header").remove(0);
    let first_header = fixture.store.get_object(&key).unwrap();
    fixture.write_commits(FIRST, 1..=3).await;
    advance_until_idle().await;
    fixture.store.set_object(&key, first_header);
    let message = fixture.log.confirm_ownership().await.unwrap_err().to_string();
    assert!(message.contains(&key) && message.contains("version 0 instead of 1"), "{message}");
    assert_eq!(fixture.append(FIRST, create_small_commit(4)).await, Err(LogClosed));
}

#[tokio::test(start_paused = true)]
async fn checkpoint_does_not_rely_on_packs_written_into_an_empty_store() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=3).await;
    let failpoints = &fixture.environment.failpoints;
    let pause = failpoints.arm("log.checkpoint.before_store", None, FailpointAction::Pause);
    let objects = swap_objects(&fixture, Vec::new());
    advance_until_idle().await;
    swap_objects(&fixture, objects);
    pause.release();
    advance_until_idle().await;
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=3));
}

#[tokio::test(start_paused = true)]
async fn suspended_owner_is_fenced_although_the_seal_is_lost() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=3).await;
    fixture.recover(FIRST, 0).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    fixture.store.remove_object(&fixture.get_segment_key(3));
    assert_eq!(fixture.append(FIRST, create_small_commit(4)).await, Err(LogClosed));
}

#[tokio::test(start_paused = true)]
async fn commits_continue_while_only_reads_fail() {
    let fixture = Fixture::new().await;
    let filter = RequestFilter::new(RequestKind::Get, "");
    let _failure = fixture.store.intercept_requests(filter, Interception::Fail);
    let write_commits = fixture.write_commits(FIRST, 1..=10);
    tokio::time::timeout(Duration::from_secs(1), write_commits).await.unwrap();
}
