//! Version holds that wait for the store, and holds whose tokens end.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestKind};
use pagestore_storage::{StorageConfig, TokenValidity};
use pagestore_types::{ApiError, ErrorCode, Lsn, Timestamp};
use tokio::time::{sleep, timeout};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const HOLD_DURATION: Duration = Duration::from_secs(600);

fn create_token(generation: u64, signing_key_id: u32) -> Option<TokenValidity> {
    let (expiration_time, signing_key_id) = (Timestamp(u64::MAX), Some(signing_key_id));
    Some(TokenValidity { generation: Some(generation), expiration_time, signing_key_id })
}

/// The database has the versions 0 to 3, and a retention of 4 s.
async fn start_with_history() -> (Cluster, Server, Server, Database) {
    let (cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.attachment.retention.set_retention(Some(4)).await.unwrap();
    database.create_deltas(3).await;
    (cluster, a, b, database)
}

/// Cancels the request before it has reached the manifest.
async fn send_pending_hold(database: &Database, id: u64, lsn: u64, token: Option<TokenValidity>) {
    let hold = database.attachment.retention.hold_version(id, Lsn(lsn), HOLD_DURATION, token);
    assert!(timeout(Duration::ZERO, hold).await.is_err());
}

async fn compute_oldest_lsn(database: &Database) -> u64 {
    database.attachment.maintenance.compact().await.unwrap();
    database.attachment.versions.get_status().await.unwrap().oldest_lsn.0
}

/// Requests a hold at LSN 1 in a store outage that is longer than the retention.
async fn request_hold_in_outage(cluster: &Cluster, server: &Server, database: &Database) {
    cluster.store.set_disconnected(&server.client_name, true);
    let hold = database.attachment.retention.hold_version(1, Lsn(1), HOLD_DURATION, None);
    assert!(!matches!(timeout(SECOND, hold).await, Ok(Ok(()))));
    sleep(7 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn a_hold_that_waits_in_an_outage_outlasts_a_move() {
    let (cluster, a, b, mut database) = start_with_history().await;
    request_hold_in_outage(&cluster, &a, &database).await;
    // The update of the manifest outlives the request, and would store the hold after a shorter outage.
    wait_for_background_work().await;
    cluster.store.set_disconnected(&a.client_name, false);
    sleep(10 * SECOND).await;
    assert_eq!(compute_oldest_lsn(&database).await, 1);
    database.move_between(&a, &b).await;
    wait_for_background_work().await;
    assert_eq!(compute_oldest_lsn(&database).await, 1);
    sleep(HOLD_DURATION).await;
    assert_eq!(compute_oldest_lsn(&database).await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_hold_that_waits_in_an_outage_can_be_resent_after_a_restart_or_a_failover() {
    for (is_restart, is_resent) in [(true, true), (false, true), (true, false)] {
        let (mut cluster, a, b, mut database) = start_with_history().await;
        request_hold_in_outage(&cluster, &a, &database).await;
        match is_restart {
            true => database.attach(&cluster.crash_and_restart(&a, true).await).await,
            false => cluster.fail_over(&mut database, &a, &b).await,
        }
        let compaction = database.start_compaction();
        sleep(8 * SECOND).await;
        if is_resent {
            database
                .attachment
                .retention
                .hold_version(1, Lsn(1), HOLD_DURATION, None)
                .await
                .unwrap();
        }
        compaction.await.unwrap().unwrap();
        let oldest_lsn = database.attachment.versions.get_status().await.unwrap().oldest_lsn;
        assert_eq!(oldest_lsn.0, if is_resent { 1 } else { 3 });
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_does_not_end_the_period_for_resending_a_hold() {
    for is_resent in [true, false] {
        let (mut cluster, a, b, mut database) = start_with_history().await;
        request_hold_in_outage(&cluster, &a, &database).await;
        let a = cluster.crash_and_restart(&a, true).await;
        database.attach(&a).await;
        database.move_between(&a, &b).await;
        sleep(7 * SECOND).await;
        // An attach after a release expires history at once, so only the stored hold retains LSN 0.
        database.move_between(&b, &a).await;
        let manifest = cluster.read_manifest(&database).await;
        assert_eq!(manifest.oldest_lsn, Lsn(0));
        assert_eq!(Vec::from_iter(manifest.version_holds.iter().map(|hold| hold.lsn)), [Lsn(0)]);
        let compaction = database.start_compaction();
        sleep(SECOND).await;
        assert_eq!(database.attachment.versions.get_status().await.unwrap().oldest_lsn, Lsn(0));
        if is_resent {
            database
                .attachment
                .retention
                .hold_version(1, Lsn(1), HOLD_DURATION, None)
                .await
                .unwrap();
        }
        timeout(4 * SECOND, compaction).await.unwrap().unwrap().unwrap();
        let oldest_lsn = database.attachment.versions.get_status().await.unwrap().oldest_lsn;
        assert_eq!(oldest_lsn.0, if is_resent { 1 } else { 3 });
    }
}

#[tokio::test(start_paused = true)]
async fn a_pending_hold_weakens_no_stored_one_in_a_move() {
    let (_cluster, a, b, mut database) = start_with_history().await;
    database.attachment.retention.hold_version(1, Lsn(1), 2 * HOLD_DURATION, None).await.unwrap();
    send_pending_hold(&database, 1, 2, None).await;
    database.move_between(&a, &b).await;
    sleep(HOLD_DURATION + 10 * SECOND).await;
    assert_eq!(compute_oldest_lsn(&database).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_refused_request_neither_ends_nor_adds_a_pending_hold() {
    for (hold_id, duration) in [(1, HOLD_DURATION), (1, Duration::ZERO), (2, HOLD_DURATION)] {
        for refusal in [ApiError::unavailable("superseded"), ApiError::invalid_argument("bad")] {
            let (_cluster, a, b, mut database) = start_with_history().await;
            send_pending_hold(&database, 1, 2, None).await;
            let (lsn, refuse) = (Lsn(3 - hold_id), || Err(refusal));
            let hold =
                database.attachment.retention.hold_version_if(hold_id, lsn, duration, None, refuse);
            hold.await.unwrap_err();
            sleep(10 * SECOND).await;
            assert_eq!(compute_oldest_lsn(&database).await, 2);
            database.move_between(&a, &b).await;
            assert_eq!(compute_oldest_lsn(&database).await, 2);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn pending_holds_of_ended_tokens_do_not_count_toward_the_limit() {
    for is_revoked in [true, false] {
        let (cluster, _a, _, database) = start_with_history().await;
        for id in 0..64 {
            send_pending_hold(&database, id, 1, create_token(0, 1)).await;
        }
        match is_revoked {
            true => database.attachment.revocations.raise_token_generation(1).await.unwrap(),
            false => cluster.removed_key_id.set(1).unwrap(),
        }
        send_pending_hold(&database, 64, 2, create_token(1, 2)).await;
        sleep(10 * SECOND).await;
        assert_eq!(compute_oldest_lsn(&database).await, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_of_the_retention_does_not_prolong_the_period_for_resending_a_hold() {
    let (mut cluster, a, b, mut database) = start_with_history().await;
    let a = cluster.crash_and_restart(&a, true).await;
    database.attach(&a).await;
    database.move_between(&a, &b).await;
    for retention_s in [None, Some(5)] {
        database.attachment.retention.set_retention(retention_s).await.unwrap();
    }
    assert_eq!(compute_oldest_lsn(&database).await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_pending_hold_protects_its_version_behind_any_number_of_others() {
    let (_cluster, _a, _, database) = start_with_history().await;
    for id in 0..200 {
        send_pending_hold(&database, id, 2, create_token(0, 1)).await;
    }
    send_pending_hold(&database, 200, 1, create_token(0, 1)).await;
    sleep(10 * SECOND).await;
    assert_eq!(compute_oldest_lsn(&database).await, 1);
}

#[tokio::test(start_paused = true)]
async fn the_removal_of_a_signing_key_ends_only_the_holds_of_its_tokens() {
    for is_moved in [false, true] {
        let (cluster, a, b, mut database) = start_with_history().await;
        let attachment = database.attachment.clone();
        let hold = |id, lsn, key_id| {
            attachment.retention.hold_version(id, Lsn(lsn), HOLD_DURATION, create_token(0, key_id))
        };
        for id in 0..64 {
            hold(id, 1, 1).await.unwrap();
        }
        // A renewal passes the hold to the token of the other key.
        hold(0, 2, 2).await.unwrap();
        if is_moved {
            database.move_between(&a, &b).await;
        }
        wait_for_background_work().await;
        assert_eq!(cluster.read_manifest(&database).await.oldest_lsn, Lsn(1));
        cluster.removed_key_id.set(1).unwrap();
        if !is_moved {
            hold(64, 3, 2).await.unwrap();
            assert_eq!(hold(1, 2, 1).await.unwrap_err().code, ErrorCode::Unauthenticated);
        }
        wait_for_background_work().await;
        assert_eq!(cluster.read_manifest(&database).await.oldest_lsn, Lsn(2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_pending_hold_refuses_expire_versions_above_it_until_its_release() {
    let (cluster, a, b, mut database) = start_with_history().await;
    // The period for resending holds refuses nothing.
    cluster.fail_over(&mut database, &a, &b).await;
    send_pending_hold(&database, 1, 1, None).await;
    let attachment = &database.attachment;
    attachment.retention.expire_versions(Lsn(1)).await.unwrap();
    let error = attachment.retention.expire_versions(Lsn(2)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidArgument);
    attachment.view.read_page(0, Lsn(1)).await.unwrap();
    attachment.retention.hold_version(1, Lsn(1), Duration::ZERO, None).await.unwrap();
    attachment.retention.expire_versions(Lsn(2)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_hold_that_has_ended_during_a_move_can_be_renewed_after_the_attach() {
    for is_renewed in [true, false] {
        let (cluster, a, b, mut database) = start_with_history().await;
        database.attachment.retention.hold_version(1, Lsn(1), 20 * SECOND, None).await.unwrap();
        a.start_release(&database, &b).await.unwrap().unwrap();
        // No server accepts a renewal in this time.
        wait_for_background_work().await;
        database.attach(&b).await;
        sleep(8 * SECOND).await;
        if is_renewed {
            let renewal =
                database.attachment.retention.hold_version(1, Lsn(1), HOLD_DURATION, None);
            renewal.await.unwrap();
        }
        // The ended hold suspends the expiry only once.
        database.move_between(&b, &a).await;
        sleep(5 * SECOND).await;
        let oldest_lsn = cluster.read_manifest(&database).await.oldest_lsn;
        assert_eq!(oldest_lsn.0, if is_renewed { 1 } else { 3 });
    }
}

#[tokio::test(start_paused = true)]
async fn a_hold_that_the_source_of_a_slow_move_has_refused_can_be_resent_to_the_destination() {
    for (stalled_key, is_resent, is_moved_again) in [
        ("/manifest", true, false),
        ("/manifest", true, true),
        ("/manifest", false, false),
        ("/manifest", false, true),
        (".delta", true, false),
    ] {
        let (cluster, a, b, mut database) = start_with_history().await;
        database.commit_additions(1).await;
        // The hold arrives after the shutdown has begun, and the retention then passes.
        let stall = cluster.intercept(&a, RequestKind::Put, stalled_key, Interception::Stall);
        sleep(SECOND).await;
        let release = a.start_release(&database, &b);
        sleep(3500 * SECOND / 1000).await;
        drop(stall);
        release.await.unwrap().unwrap();
        sleep(3 * SECOND).await;
        database.attach(&b).await;
        sleep(3 * SECOND).await;
        if is_moved_again {
            database.move_between(&b, &a).await;
            sleep(3 * SECOND).await;
        }
        if is_resent {
            let retention = &database.attachment.retention;
            retention.hold_version(1, Lsn(1), HOLD_DURATION, None).await.unwrap();
        }
        assert_eq!(compute_oldest_lsn(&database).await, if is_resent { 1 } else { 4 });
    }
}

#[tokio::test(start_paused = true)]
async fn a_compaction_after_a_quick_move_waits_for_about_a_second() {
    let (_cluster, a, b, mut database) = start_with_history().await;
    sleep(5 * SECOND).await;
    database.move_between(&a, &b).await;
    assert_eq!(timeout(2 * SECOND, compute_oldest_lsn(&database)).await, Ok(3));
}

#[tokio::test(start_paused = true)]
async fn a_database_with_a_hold_is_not_released_for_being_idle() {
    let config =
        StorageConfig { database_idle_timeout: Some(10 * SECOND), ..create_manual_config() };
    for is_stored in [true, false] {
        let (_cluster, _a, _, database) = start_cluster(config.clone()).await;
        let retention = &database.attachment.retention;
        match is_stored {
            true => retention.hold_version(1, Lsn(0), HOLD_DURATION, None).await.unwrap(),
            false => send_pending_hold(&database, 1, 0, None).await,
        }
        sleep(HOLD_DURATION - SECOND).await;
        assert!(database.attachment.is_active());
        wait_for_background_work().await;
        assert!(!database.attachment.is_active());
    }
}

#[tokio::test(start_paused = true)]
async fn holds_that_have_ended_in_a_pause_of_the_server_can_be_renewed_after_it() {
    for is_renewed in [true, false] {
        let (cluster, _a, _b, database) = start_with_history().await;
        let hold =
            |id, duration| database.attachment.retention.hold_version(id, Lsn(id), duration, None);
        for id in [1, 2] {
            hold(id, 8 * SECOND).await.unwrap();
        }
        sleep(6 * SECOND).await;
        tokio::time::advance(60 * SECOND).await;
        for id in [2, 1].into_iter().filter(|_| is_renewed) {
            sleep(4 * SECOND).await;
            hold(id, HOLD_DURATION).await.unwrap();
        }
        sleep(12 * SECOND).await;
        let oldest_lsn = cluster.read_manifest(&database).await.oldest_lsn;
        assert_eq!(oldest_lsn.0, if is_renewed { 1 } else { 3 });
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_does_not_count_toward_the_time_for_resending_a_hold() {
    for is_failover in [false, true] {
        let (cluster, a, b, mut database) = start_with_history().await;
        if is_failover {
            request_hold_in_outage(&cluster, &a, &database).await;
            cluster.fail_over(&mut database, &a, &b).await;
        } else {
            database.attachment.retention.hold_version(1, Lsn(1), 8 * SECOND, None).await.unwrap();
            sleep(6 * SECOND).await;
            tokio::time::advance(20 * SECOND).await;
        }
        sleep(SECOND / 5).await;
        tokio::time::advance(20 * SECOND).await;
        sleep(5 * SECOND).await;
        database.attachment.retention.hold_version(1, Lsn(1), HOLD_DURATION, None).await.unwrap();
    }
}
