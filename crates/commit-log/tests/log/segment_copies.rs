//! A segment in object storage is acknowledged together with its copy, and either of them suffices.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_commit_log::{LogClosed, LogError, LogRecovery, has_log_position};
use pagestore_manifest::Ownership;
use tokio::time::sleep;

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn lost_segments_are_restored_and_the_owner_is_fenced() {
    for lost_positions in [0..3, 1..2, 2..3] {
        let fixture = Fixture::new().await;
        fixture.write_commits(FIRST, 1..=3).await;
        lost_positions.for_each(|it| fixture.store.remove_object(&fixture.get_segment_key(it)));
        assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=3));
        assert_eq!(fixture.append(FIRST, create_small_commit(4)).await, Err(LogClosed));
    }
}

#[tokio::test(start_paused = true)]
async fn lost_segment_with_a_damaged_copy_is_reported() {
    for offset in [20, 150] {
        let fixture = Fixture::new().await;
        fixture.write_commits(FIRST, 1..=3).await;
        fixture.store.remove_object(&fixture.get_segment_key(2));
        fixture.store.corrupt_object(&fixture.get_copy_key(2), offset);
        assert!(matches!(fixture.recover(FIRST, 0).await, Err(LogError::Corrupt { .. })));
    }
}

#[tokio::test(start_paused = true)]
async fn owner_that_ends_between_the_two_writes_leaves_an_intact_log() {
    for extension in [".segment", ".copy"] {
        let fixture = Fixture::new().await;
        fixture.write_commits(FIRST, 1..=1).await;
        let _stall = fixture.intercept_owner_puts(extension, Interception::Stall);
        let ticket = fixture.append(FIRST, create_small_commit(2));
        sleep(Duration::from_secs(1)).await;
        assert!(!ticket.is_durable());
        assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=2));
    }
}

#[tokio::test(start_paused = true)]
async fn copy_does_not_count_if_another_sealer_takes_its_position() {
    let fixture = Fixture::new().await;
    let (store, log_id) = (&fixture.store, fixture.log.get_id());
    fixture.write_commits(FIRST, 1..=1).await;
    let stall_sealer = async |client: &str, key: &str| {
        let filter = RequestFilter::new(RequestKind::Put, key).with_client(client);
        let stall = store.intercept_requests(filter, Interception::Stall);
        let sealer = LogRecovery::new(store.connect_as(client), fixture.environment.clone());
        let seal = tokio::spawn(async move { sealer.seal(log_id).await });
        stall.wait_until_reached().await;
        (stall, seal)
    };
    let (seal_stall, _first_seal) = stall_sealer("first", ".segment").await;
    let _owner_stall = fixture.intercept_owner_puts(".segment", Interception::Stall);
    drop(fixture.append(FIRST, create_small_commit(2)));
    sleep(4 * LATENCY).await;
    assert_eq!(fixture.list_keys(".copy").len(), 2);
    let (restore_stall, second_seal) = stall_sealer("second", ".segment").await;

    let filter = RequestFilter::new(RequestKind::Put, "header").with_client("first");
    let _header_stall = store.intercept_requests(filter, Interception::Stall);
    drop(seal_stall);
    sleep(4 * LATENCY).await;
    drop(restore_stall);
    second_seal.await.unwrap().unwrap();
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=1));
}

#[tokio::test(start_paused = true)]
async fn copies_are_trimmed_and_erased() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=3).await;
    advance_until_idle().await;
    assert_eq!(fixture.list_keys(".copy"), [""; 0]);

    fixture.write_commits(FIRST, 4..=4).await;
    fixture.recover(FIRST, 0).await.unwrap();
    fixture.store_manifest(FIRST, |manifest| manifest.owner.ownership = Ownership::Deleted);
    let (recovery, log_id) = (fixture.create_recovery(), fixture.log.get_id());
    recovery.erase_ended_streams(log_id).await.unwrap();
    assert!(fixture.store.get_object(&fixture.get_copy_key(3)).unwrap().ends_with(&[0; 100]));
    recovery.trim_sealed_log(log_id).await.unwrap();
    fixture.assert_only_fences_remain().await;
}

#[tokio::test(start_paused = true)]
async fn store_has_a_position_only_with_one_object_of_every_earlier_segment() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=2).await;
    advance_until_idle().await;
    fixture.write_commits(FIRST, 3..=5).await;
    let has_position = async |position| {
        has_log_position(&fixture.owner_bucket, fixture.log.get_id(), position).await.unwrap()
    };
    fixture.store.remove_object(&fixture.get_segment_key(4));
    assert!(has_position(5).await && !has_position(6).await);
    fixture.remove_segment_and_copy(3);
    assert!(has_position(3).await && !has_position(5).await);
}
