//! The explicit recovery of what is left of a damaged log.

use std::collections::BTreeSet;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_commit_log::{LogClosed, LogError, LogPayload, SalvageReport};
use pagestore_types::{Lsn, WriterEpochStart};

use crate::fixture::*;

async fn salvage_log(fixture: &Fixture) -> Option<SalvageReport> {
    let recovery = fixture.create_recovery();
    recovery.salvage_log(fixture.log.get_id(), "server".parse().unwrap()).await.unwrap()
}

/// LSNs 1 and 2 of both databases are in a checkpoint. Segments 4 to 9 alternate between them.
async fn create_log() -> Fixture {
    let fixture = Fixture::new().await;
    for lsn in 1..=5 {
        for database_id in [FIRST, SECOND] {
            fixture.store_manifest(database_id, |_| {});
            fixture.write_commits(database_id, lsn..=lsn).await;
        }
        if lsn == 2 {
            advance_until_idle().await;
        }
    }
    fixture
}

#[tokio::test(start_paused = true)]
async fn each_database_keeps_its_intact_prefix() {
    for (suffix, is_removed, expected_lsns) in [
        ("06.segment", true, [3, 5]),
        ("07.segment", false, [5, 3]),
        ("header", true, [5, 5]),
        ("header", false, [5, 5]),
        (".pack", false, [5, 0]),
        (".checkpoint", true, [5, 5]),
        (".checkpoint", false, [5, 5]),
    ] {
        let fixture = create_log().await;
        let (store, key) = (&fixture.store, fixture.list_keys(suffix).remove(0));
        fixture.list_keys(".copy").iter().for_each(|copy_key| store.remove_object(copy_key));
        match is_removed {
            true => store.remove_object(&key),
            false => store.corrupt_object(&key, store.get_object(&key).unwrap().len() - 1),
        }
        let report = salvage_log(&fixture).await.unwrap();
        assert!(report.damaged_objects.iter().map(|object| &object.key).eq([&key]), "{report:?}");
        assert_eq!(report.databases.len(), 2);
        for (database, lsn) in report.databases.iter().zip(expected_lsns) {
            assert_eq!((database.recovered_lsn.0, database.highest_seen_lsn.0), (lsn, 5), "{key}");
            let payloads = fixture.recover(database.database_id, 0).await.unwrap();
            assert_eq!(payloads, create_small_commits(1..=lsn));
        }
        assert_eq!(fixture.append(FIRST, create_small_commit(6)).await, Err(LogClosed));
        assert_eq!(salvage_log(&fixture).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn packs_replace_a_checkpoint_that_is_lost_together_with_the_header() {
    let fixture = create_log().await;
    for suffix in ["header", ".checkpoint"] {
        fixture.store.remove_object(&fixture.list_keys(suffix)[0]);
    }
    salvage_log(&fixture).await.unwrap();
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=5));
}

#[tokio::test(start_paused = true)]
async fn copy_replaces_a_segment_that_is_truncated_to_the_size_of_a_seal() {
    let fixture = create_log().await;
    fixture.create_recovery().seal(fixture.log.get_id()).await.unwrap();
    let (store, key) = (&fixture.store, fixture.get_segment_key(6));
    let seal_size = store.get_object(&fixture.get_segment_key(10)).unwrap().len();
    store.set_object(&key, store.get_object(&key).unwrap().slice(..seal_size));
    salvage_log(&fixture).await.unwrap();
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=5));
}

#[tokio::test(start_paused = true)]
async fn lost_checkpoint_loses_no_commit_of_merged_or_bulk_packs() {
    let fixture = Fixture::new().await;
    let create_payload = |lsn| match lsn % 10 {
        3 => create_commit(lsn, &[1 << 20; 3]),
        _ => create_small_commit(lsn),
    };
    for lsn in 1..=24 {
        fixture.append(FIRST, create_payload(lsn)).await.unwrap();
        fixture.write_commits(SECOND, lsn..=lsn).await;
        // The last commits stay in segments.
        if lsn < 22 {
            advance_until_idle().await;
        }
    }
    fixture.list_keys(".checkpoint").iter().for_each(|key| fixture.store.remove_object(key));
    salvage_log(&fixture).await.unwrap();
    assert!(
        fixture.recover(FIRST, 0).await.unwrap() == Vec::from_iter((1..=24).map(create_payload))
    );
    assert_eq!(fixture.recover(SECOND, 0).await.unwrap(), create_small_commits(1..=24));
}

#[tokio::test(start_paused = true)]
async fn lost_checkpoint_loses_no_commit_whose_first_pack_was_rewritten() {
    let fixture = Fixture::new().await;
    let payloads =
        [create_commit(1, &[100 << 10, 1 << 20, 1 << 20, 1 << 20]), create_small_commit(2)];
    let shared_pack_ticket = fixture.append(SECOND, create_commit(1, &[1000 << 10]));
    fixture.append(FIRST, payloads[0].clone()).await.unwrap();
    shared_pack_ticket.await.unwrap();
    fixture.write_commits(FIRST, 2..=2).await;
    let first_pack_key = fixture.list_keys(".pack").remove(0);
    fixture.mark_flushed(SECOND, 1, 0);
    for _ in 0..3 {
        advance_until_idle().await;
    }
    assert!(!fixture.list_keys(".pack").contains(&first_pack_key));
    fixture.list_keys(".checkpoint").iter().for_each(|key| fixture.store.remove_object(key));
    salvage_log(&fixture).await.unwrap();
    let recovered = fixture.recover(FIRST, 0).await.unwrap();
    assert!(recovered == payloads, "{} of 2 commits were recovered", recovered.len());
}

#[tokio::test(start_paused = true)]
async fn lost_checkpoint_loses_no_writer_epoch_that_is_alone_in_its_pack() {
    let fixture = Fixture::new().await;
    let start = WriterEpochStart { start_lsn: Lsn(1), ..create_epoch_start(2) };
    let payloads = [create_small_commit(1), LogPayload::WriterEpoch(start), create_small_commit(2)];
    for payload in &payloads {
        fixture.append(FIRST, payload.clone()).await.unwrap();
        advance_until_idle().await;
    }
    fixture.list_keys(".checkpoint").iter().for_each(|key| fixture.store.remove_object(key));
    salvage_log(&fixture).await.unwrap();
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), payloads);
}

#[tokio::test(start_paused = true)]
async fn large_commit_with_a_lost_pack_is_discarded_whole() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=1).await;
    fixture.append(FIRST, create_commit(2, &[1 << 20; 30])).await.unwrap();
    fixture.write_commits(FIRST, 3..=3).await;
    fixture.store.remove_object(&fixture.list_keys(".pack")[20]);
    salvage_log(&fixture).await.unwrap();
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=1));
}

#[tokio::test(start_paused = true)]
async fn log_without_any_object_becomes_an_empty_sealed_log() {
    let fixture = create_log().await;
    fixture.list_keys("").iter().for_each(|key| fixture.store.remove_object(key));
    assert_eq!(salvage_log(&fixture).await.unwrap().databases, []);
    fixture.assert_only_fences_remain().await;
}

#[tokio::test(start_paused = true)]
async fn write_in_flight_below_the_last_segment_is_fenced() {
    let fixture = create_log().await;
    // The checkpoint deletes all segments below position 10.
    advance_until_idle().await;
    let stall = fixture.intercept_owner_puts(&fixture.get_segment_key(10), Interception::Stall);
    let _copy_stall = fixture.intercept_owner_puts(&fixture.get_copy_key(10), Interception::Stall);
    let stalled_ticket = fixture.append(FIRST, create_small_commit(6));
    stall.wait_until_reached().await;
    let later_ticket = fixture.append(SECOND, create_small_commit(6));
    while fixture.store.get_object(&fixture.get_segment_key(11)).is_none() {
        tokio::time::sleep(LATENCY).await;
    }
    fixture.store.remove_object(&fixture.list_keys("header")[0]);
    // The owner must be fenced by a seal at position 10, and not by a read of the header.
    let header_reads = RequestFilter::new(RequestKind::Get, "header").with_client("owner");
    let _header_stall = fixture.store.intercept_requests(header_reads, Interception::Stall);
    let report = salvage_log(&fixture).await.unwrap();
    assert_eq!(report.databases[0].recovered_lsn.0, 5);
    drop(stall);
    assert_eq!(tokio::join!(stalled_ticket, later_ticket), (Err(LogClosed), Err(LogClosed)));
}

#[tokio::test(start_paused = true)]
async fn segment_above_the_seal_stays_discarded_without_the_header() {
    let fixture = create_log().await;
    advance_until_idle().await;
    let stall = fixture.intercept_owner_puts(&fixture.get_segment_key(10), Interception::Stall);
    let _copy_stall = fixture.intercept_owner_puts(&fixture.get_copy_key(10), Interception::Stall);
    let _stalled_ticket = fixture.append(FIRST, create_small_commit(6));
    stall.wait_until_reached().await;
    let _later_ticket = fixture.append(SECOND, create_small_commit(6));
    while fixture.store.get_object(&fixture.get_segment_key(11)).is_none() {
        tokio::time::sleep(LATENCY).await;
    }
    fixture.store.set_disconnected("owner", true);
    fixture.create_recovery().seal(fixture.log.get_id()).await.unwrap();
    fixture.store.remove_object(&fixture.list_keys("header")[0]);
    salvage_log(&fixture).await.unwrap();
    assert_eq!(fixture.recover(SECOND, 0).await.unwrap(), create_small_commits(1..=5));
}

#[tokio::test(start_paused = true)]
async fn header_that_is_put_back_after_an_interrupted_salvage_is_accepted() {
    for attempt_count in 1..=2 {
        let fixture = create_log().await;
        fixture.store.set_disconnected("owner", true);
        let key = fixture.list_keys("header").remove(0);
        let header = fixture.store.get_object(&key).unwrap();
        fixture.store.corrupt_object(&key, 0);
        let filter = RequestFilter::new(RequestKind::Put, ".checkpoint").with_client("recovery");
        let failure = fixture.store.intercept_requests(filter, Interception::LoseResponse);
        for _ in 0..attempt_count {
            let (recovery, server_id) = (fixture.create_recovery(), "server".parse().unwrap());
            let log =
                recovery.open_damaged_log(fixture.log.get_id(), server_id, true).await.unwrap();
            let owned_streams = BTreeSet::from([(FIRST, GENERATION)]);
            let before_seal = async |_: &SalvageReport| Ok::<_, LogError>(());
            log.salvage_entries(&BTreeSet::new(), &owned_streams, &Default::default(), before_seal)
                .await
                .unwrap_err();
        }
        assert_eq!(fixture.list_keys(".checkpoint").len(), 1 + attempt_count);
        drop(failure);
        fixture.store.set_object(&key, header);
        assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=5));
    }
}

#[tokio::test(start_paused = true)]
async fn copies_replace_corrupt_segments() {
    let fixture = create_log().await;
    let (store, key) = (&fixture.store, fixture.get_segment_key(7));
    store.corrupt_object(&fixture.get_segment_key(5), 20);
    store.corrupt_object(&key, store.get_object(&key).unwrap().len() - 1);
    store.remove_object(&fixture.list_keys("header")[0]);
    salvage_log(&fixture).await.unwrap();
    for database_id in [FIRST, SECOND] {
        assert_eq!(fixture.recover(database_id, 0).await.unwrap(), create_small_commits(1..=5));
    }
    assert_eq!(fixture.append(FIRST, create_small_commit(6)).await, Err(LogClosed));
}

#[tokio::test(start_paused = true)]
async fn copies_replace_missing_segments_of_a_log_without_a_header() {
    let fixture = create_log().await;
    for position in [5, 6, 9] {
        fixture.store.remove_object(&fixture.get_segment_key(position));
    }
    fixture.store.remove_object(&fixture.list_keys("header")[0]);
    salvage_log(&fixture).await.unwrap();
    for database_id in [FIRST, SECOND] {
        assert_eq!(fixture.recover(database_id, 0).await.unwrap(), create_small_commits(1..=5));
    }
    assert_eq!(fixture.append(FIRST, create_small_commit(6)).await, Err(LogClosed));
}

#[tokio::test(start_paused = true)]
async fn copy_replaces_a_segment_that_is_lost_after_the_seal() {
    let fixture = create_log().await;
    fixture.create_recovery().seal(fixture.log.get_id()).await.unwrap();
    fixture.store.remove_object(&fixture.get_segment_key(6));
    salvage_log(&fixture).await;
    for database_id in [FIRST, SECOND] {
        assert_eq!(fixture.recover(database_id, 0).await.unwrap(), create_small_commits(1..=5));
    }
}
