//! Damage to a durable object is reported. Only what never became durable is discarded.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_commit_log::{LogConfig, LogError, LogPayload, describe_object, is_log_object};
use pagestore_types::{ApiError, ErrorCode};
use tokio::time::sleep;
use tracing::Level;
use tracing_subscriber::util::SubscriberInitExt;

use crate::fixture::*;

#[track_caller]
fn assert_corrupt(result: Result<Vec<LogPayload>, LogError>, expected_key: &str) {
    let error = result.unwrap_err();
    assert!(matches!(&error, LogError::Corrupt { key, .. } if key == expected_key), "{error}");
    assert_eq!(ApiError::from(error).code, ErrorCode::DataCorrupt);
}

#[tokio::test(start_paused = true)]
async fn every_corrupt_byte_of_a_segment_is_reported() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=3).await;
    fixture.recover(FIRST, 0).await.unwrap();
    let key = fixture.get_segment_key(1);
    let original = fixture.store.get_object(&key).unwrap();
    for offset in 0..original.len() {
        fixture.store.set_object(&key, original.clone());
        fixture.store.corrupt_object(&key, offset);
        assert_corrupt(fixture.recover(FIRST, 0).await, &key);
    }
}

#[tokio::test(start_paused = true)]
async fn truncated_lost_or_misplaced_segment_is_reported() {
    for damage in ["truncated", "empty", "lost", "misplaced"] {
        let fixture = Fixture::new().await;
        fixture.write_commits(FIRST, 1..=3).await;
        let (store, key) = (&fixture.store, fixture.get_segment_key(1));
        let content = store.get_object(&key).unwrap();
        match damage {
            "truncated" => store.set_object(&key, content.slice(..content.len() - 1)),
            "empty" => store.set_object(&key, content.slice(..0)),
            "lost" => fixture.remove_segment_and_copy(1),
            _ => store.set_object(&key, store.get_object(&fixture.get_segment_key(0)).unwrap()),
        }
        assert_corrupt(fixture.recover(FIRST, 0).await, &key);
        assert!(fixture.append(FIRST, create_small_commit(4)).await.is_err(), "{damage}");
    }
}

#[tokio::test(start_paused = true)]
async fn lost_segment_is_reported_although_the_last_one_is_damaged() {
    for (lost_position, damage) in [(2, "flipped"), (8, "flipped"), (8, "empty"), (8, "misplaced")]
    {
        let fixture = Fixture::new().await;
        fixture.write_commits(FIRST, 1..=10).await;
        let (store, last_key) = (&fixture.store, fixture.get_segment_key(9));
        match damage {
            "flipped" => store.corrupt_object(&last_key, 20),
            "empty" => store.set_object(&last_key, ""),
            _ => {
                store.set_object(&last_key, store.get_object(&fixture.get_segment_key(0)).unwrap())
            }
        }
        fixture.remove_segment_and_copy(lost_position);
        assert_corrupt(fixture.recover(FIRST, 0).await, &fixture.get_segment_key(lost_position));
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_segment_above_writes_that_never_arrived_is_named() {
    for hole_count in 1..=2 {
        let fixture = Fixture::new().await;
        fixture.write_commits(FIRST, 1..=1).await;
        let _stalls: Vec<_> = (1..=hole_count)
            .flat_map(|it| [fixture.get_segment_key(it), fixture.get_copy_key(it)])
            .map(|key| fixture.intercept_owner_puts(&key, Interception::Stall))
            .collect();
        for lsn in 2..=hole_count + 2 {
            drop(fixture.append(FIRST, create_small_commit(lsn)));
            sleep(Duration::from_millis(100)).await;
        }
        let damaged_key = fixture.get_segment_key(hole_count + 1);
        fixture.store.corrupt_object(&damaged_key, 20);
        let error = ApiError::from(fixture.recover(FIRST, 0).await.unwrap_err());
        assert_eq!(error.code, ErrorCode::DataCorrupt);
        assert!(error.message.contains(&damaged_key), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_copy_of_a_segment_that_never_arrived_is_named() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=1).await;
    let _stall = fixture.intercept_owner_puts(&fixture.get_segment_key(1), Interception::Stall);
    drop(fixture.append(FIRST, create_small_commit(2)));
    sleep(Duration::from_millis(100)).await;
    fixture.store.set_disconnected("owner", true);
    fixture.store.corrupt_object(&fixture.get_copy_key(1), 20);
    let error = fixture.recover(FIRST, 0).await.unwrap_err();
    assert!(error.to_string().contains(&fixture.get_copy_key(1)), "{error}");
}

#[tokio::test(start_paused = true)]
async fn older_header_is_reported() {
    for checkpoint_count in 1..=2 {
        let fixture = Fixture::new().await;
        let key = fixture.list_keys("header").remove(0);
        let first_header = fixture.store.get_object(&key).unwrap();
        for lsn in 1..=checkpoint_count {
            fixture.write_commits(FIRST, lsn..=lsn).await;
            advance_until_idle().await;
        }
        fixture.store.set_object(&key, first_header);
        for _ in 0..2 {
            assert_corrupt(fixture.recover(FIRST, 0).await, &key);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn backup_copied_over_the_next_checkpoint_is_reported() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=1).await;
    advance_until_idle().await;
    let backup: Vec<_> = (fixture.store.list_keys("logs/").into_iter())
        .map(|key| (fixture.store.get_object(&key).unwrap(), key))
        .collect();
    fixture.write_commits(FIRST, 2..=2).await;
    advance_until_idle().await;
    for (content, key) in backup {
        fixture.store.set_object(&key, content);
    }
    assert_corrupt(fixture.recover(FIRST, 0).await, &fixture.list_keys("header")[0]);
}

#[tokio::test(start_paused = true)]
async fn pack_or_checkpoint_replaced_by_an_older_one_is_reported() {
    for extension in [".pack", ".checkpoint"] {
        let fixture = Fixture::new().await;
        fixture.write_commits(FIRST, 1..=1).await;
        advance_until_idle().await;
        let older_content = fixture.store.get_object(&fixture.list_keys(extension)[0]).unwrap();
        fixture.write_commits(FIRST, 2..=2).await;
        advance_until_idle().await;
        let key = fixture.list_keys(extension).pop().unwrap();
        fixture.store.set_object(&key, older_content);
        assert_corrupt(fixture.recover(FIRST, 0).await, &key);
    }
}

#[tokio::test(start_paused = true)]
async fn corrupt_run_affects_one_database_and_does_not_stop_merges() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=1).await;
    fixture.write_commits(SECOND, 1..=1).await;
    advance_until_idle().await;
    let key = fixture.list_keys(".pack").remove(0);
    fixture.store.corrupt_object(&key, fixture.store.get_object(&key).unwrap().len() - 1);
    for lsn in 2..=40 {
        fixture.write_commits(FIRST, lsn..=lsn).await;
        sleep(Duration::from_secs(10)).await;
    }
    assert!(fixture.list_keys(".pack").len() < 10);
    assert_corrupt(fixture.read_own_entries(SECOND, 0).await, &key);
    assert_corrupt(fixture.recover(SECOND, 0).await, &key);
    assert_eq!(fixture.recover(FIRST, 0).await.unwrap(), create_small_commits(1..=40));
}

#[tokio::test(start_paused = true)]
async fn lost_pack_or_checkpoint_is_reported() {
    for extension in [".pack", ".checkpoint"] {
        let fixture = Fixture::new().await;
        fixture.write_commits(FIRST, 1..=3).await;
        advance_until_idle().await;
        let key = fixture.list_keys(extension).remove(0);
        fixture.store.remove_object(&key);
        assert_corrupt(fixture.recover(FIRST, 0).await, &key);
    }
}

#[tokio::test(start_paused = true)]
async fn every_object_can_be_described() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=1).await;
    advance_until_idle().await;
    fixture.append(FIRST, LogPayload::WriterEpoch(create_epoch_start(1))).await.unwrap();
    fixture.replace_copies_by_watermark(2);
    fixture.recover(FIRST, 0).await.unwrap();
    let describe = |key: &String| {
        let content = fixture.store.get_object(key).unwrap();
        assert!(is_log_object(&content));
        serde_json::to_value(describe_object(&content).unwrap()).unwrap()
    };
    let descriptions: Vec<_> = fixture.list_keys("").iter().map(describe).collect();
    let [pack, checkpoint, segment, seal, watermark, header] = descriptions.as_slice() else {
        panic!("unexpected objects: {descriptions:?}");
    };
    assert_eq!(pack["runs"][0]["fragments"][0]["batch"]["commit"]["lsn"], 1);
    assert_eq!(checkpoint["runs"][0]["location"]["pack"]["sequence"], 0);
    assert_eq!(segment["runs"][0]["fragments"][0]["writer_epoch"]["epoch"], 1);
    assert_eq!(seal["kind"]["seal"]["position"], 2);
    assert_eq!(watermark["position"], 2);
    assert_eq!(header["state"]["sealed"]["end"], 2);
}

/// Removes the packs that a merge is about to read, and returns the errors that the owner logs.
async fn remove_packs_during_merge(is_sealed: bool, is_header_readable: bool) -> String {
    let log_file = tempfile::NamedTempFile::new().unwrap();
    // With only one subscriber, `tracing` lets a thread of another test disable a callsite for all.
    let _second_subscriber = tracing::Dispatch::new(tracing::subscriber::NoSubscriber::new());
    let subscriber = tracing_subscriber::fmt().with_max_level(Level::ERROR);
    let _guard = subscriber.with_writer(log_file.reopen().unwrap()).finish().set_default();
    let fixture =
        Fixture::with_config(LogConfig { min_merge_width: 2, ..LogConfig::default() }, 0).await;
    let filter = RequestFilter::new(RequestKind::Get, ".pack").with_client("owner");
    let stall = fixture.store.intercept_requests(filter, Interception::Stall);
    let write_packs = async {
        for lsn in 1..=10 {
            fixture.write_commits(FIRST, lsn..=lsn).await;
            advance_until_idle().await;
        }
    };
    tokio::select! {
        biased;
        () = stall.wait_until_reached() => {}
        () = write_packs => panic!("no merge has started"),
    }
    if is_sealed {
        fixture.create_recovery().seal(fixture.log.get_id()).await.unwrap();
    }
    for key in fixture.list_keys(".pack") {
        fixture.store.remove_object(&key);
    }
    let filter = RequestFilter::new(RequestKind::Get, "header").with_client("owner");
    let _failure =
        (!is_header_readable).then(|| fixture.store.intercept_requests(filter, Interception::Fail));
    drop(stall);
    advance_until_idle().await;
    std::fs::read_to_string(log_file.path()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn merge_reports_a_missing_pack_only_while_the_log_is_open() {
    assert!(remove_packs_during_merge(false, true).await.contains("corrupt"));
    assert_eq!(remove_packs_during_merge(true, true).await, "");
    assert_eq!(remove_packs_during_merge(true, false).await, "");
}

#[tokio::test(start_paused = true)]
async fn lost_last_segments_of_format_level_3_are_reported() {
    for first_lost_position in [0, 2] {
        let fixture = Fixture::new().await;
        fixture.write_commits(FIRST, 1..=3).await;
        fixture.replace_copies_by_watermark(3);
        let keys: Vec<_> = (first_lost_position..3).map(|it| fixture.get_segment_key(it)).collect();
        keys.iter().for_each(|key| fixture.store.remove_object(key));
        let result = fixture.recover(FIRST, 0).await;
        assert!(matches!(&result, Err(LogError::Corrupt { key, .. }) if keys.contains(key)));
    }
}
