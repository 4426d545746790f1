//! An altered upload is visible until its writer replaces it. No reader may act on it irreversibly.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_commit_log::{LogClosed, LogError};
use pagestore_platform::FailpointAction;
use tokio::time::{sleep, timeout};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn header_that_is_corrupt_during_its_write_fences_the_log_only_if_it_stays_corrupt() {
    for is_replaced in [true, false] {
        let fixture = Fixture::new().await;
        let (store, key) = (&fixture.store, fixture.list_keys("header").remove(0));
        let stall = fixture.intercept_owner_puts("header", Interception::StallResponse);
        fixture.write_commits(FIRST, 1..=3).await;
        stall.wait_until_reached().await;
        let header = store.get_object(&key).unwrap();
        store.corrupt_object(&key, 10);
        sleep(Duration::from_millis(100)).await;
        let mut ticket = fixture.append(FIRST, create_small_commit(4));
        fixture.log.confirm_ownership().await.unwrap_err();
        timeout(Duration::from_millis(300), &mut ticket).await.unwrap_err();
        assert!(!fixture.log.is_fenced());

        if is_replaced {
            store.set_object(&key, header);
        }
        stall.release();
        assert_eq!(ticket.await, if is_replaced { Ok(()) } else { Err(LogClosed) });
        assert_eq!(fixture.log.is_fenced(), !is_replaced);
    }
}

#[tokio::test(start_paused = true)]
async fn log_does_not_end_above_the_altered_seal_of_another_sealer() {
    // The second sealer finds the seal in its listing, or as the conflict of its own PUT.
    for is_listed in [true, false] {
        let fixture = Fixture::new().await;
        fixture.write_commits(FIRST, 1..=3).await;
        let (store, key, log_id) =
            (&fixture.store, fixture.get_segment_key(3), fixture.log.get_id());
        let stall_put = |interception| {
            let filter = RequestFilter::new(RequestKind::Put, &key).with_max_match_count(1);
            store.intercept_requests(filter, interception)
        };
        let spawn_sealer = || {
            let recovery = fixture.create_recovery();
            tokio::spawn(async move { recovery.seal(log_id).await.map(drop) })
        };
        let request_stall = stall_put(Interception::Stall);
        let early_sealer = spawn_sealer();
        request_stall.wait_until_reached().await;
        let response_stall = stall_put(Interception::StallResponse);
        let writing_sealer = spawn_sealer();
        response_stall.wait_until_reached().await;
        let seal = store.get_object(&key).unwrap();
        store.corrupt_object(&key, 10);

        let second_sealer = if is_listed {
            spawn_sealer()
        } else {
            request_stall.release();
            early_sealer
        };
        let result = second_sealer.await.unwrap();
        store.set_object(&key, seal);
        response_stall.release();
        writing_sealer.await.unwrap().unwrap();
        assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=3));
        assert!(matches!(result, Err(LogError::Corrupt { .. })), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn log_whose_seal_stays_altered_is_salvaged() {
    let fixture = Fixture::new().await;
    fixture.store_manifest(FIRST, |_| ());
    fixture.write_commits(FIRST, 1..=3).await;
    let (recovery, log_id) = (fixture.create_recovery(), fixture.log.get_id());
    let failpoints = &fixture.environment.failpoints;
    let failure = failpoints.arm("log.seal.before_end", None, FailpointAction::Fail);
    recovery.seal(log_id).await.unwrap_err();
    drop(failure);
    fixture.store.corrupt_object(&fixture.get_segment_key(3), 10);
    fixture.recover(FIRST, 0).await.unwrap_err();
    recovery.salvage_log(log_id, "server".parse().unwrap()).await.unwrap();
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=3));
}
