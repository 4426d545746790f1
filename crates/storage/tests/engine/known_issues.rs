//! The known issues of the engine. Each test asserts the right behavior, and is expected to fail.

use std::time::Duration;

use pagestore_platform::{ClockReading, ClockSource};
use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::StorageConfig;
use pagestore_types::{ErrorCode, Lsn, VersionQuery};
use tokio::time::{Instant, sleep};

use crate::{
    erasure::{SECRET, has_secret, write_data},
    support::*,
    undeletes::delete_and_undelete,
};

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a part of the stored commit is acknowledged")]
async fn a_part_of_an_old_commit_is_not_taken_for_its_resend() {
    let (_cluster, _a, _, mut database) = start_cluster(create_manual_config()).await;
    for _ in 0..300 {
        database.commit_additions(2).await;
    }
    database.attachment.flush().await.unwrap();
    let commit = encode_commit(0, &create_additions(1, 2, [0]));
    let outcome = database.attachment.submit_commit(database.epoch, commit).unwrap().await;
    assert!(outcome.is_err(), "a part of the stored commit is acknowledged");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the listing names a page of the earlier history")]
async fn the_listing_of_a_branch_omits_a_page_that_was_discarded_before_it() {
    let (_cluster, a, _, mut parent) = start_cluster(create_manual_config()).await;
    parent.commit(create_additions(1, 1000, [700])).await;
    let records = vec![Record { page: 700, operation: Operation::Discard }];
    parent.commit(Commit { lsn: 2, page_count: 1000, records }).await;
    let branch = parent.create_branch(2, &a).await.unwrap();
    let written = branch.attachment.list_written_pages(0, Lsn(2)).await.unwrap();
    assert!(written.ranges.is_empty(), "the listing names a page of the earlier history");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the images at the branch point are not charged")]
async fn a_compacted_branch_keeps_its_stored_bytes_through_two_undeletes() {
    let get_stored_bytes = |it: &Database| it.attachment.get_usage().unwrap().stored_bytes;
    let (cluster, a, _, mut parent) = start_cluster(create_manual_config()).await;
    parent.create_deltas(2).await;
    let mut branch = parent.create_branch(2, &a).await.unwrap();
    branch.attachment.compact().await.unwrap();
    let expected_bytes = get_stored_bytes(&branch);
    delete_and_undelete(&cluster, &a, &mut branch, 0).await;
    assert_eq!(get_stored_bytes(&branch), expected_bytes);
    delete_and_undelete(&cluster, &a, &mut branch, 0).await;
    assert!(
        get_stored_bytes(&branch) == expected_bytes,
        "the images at the branch point are not charged"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the expired data is still stored")]
async fn compaction_erases_expired_data_from_a_file_that_has_retained_commits() {
    let (cluster, _a, _, mut database) = start_cluster(create_manual_config()).await;
    for data in [SECRET, &[0; SECRET.len()], b"row"] {
        write_data(&mut database, [0], data).await;
    }
    database.attachment.expire_versions(Lsn(2)).await.unwrap();
    database.attachment.compact().await.unwrap();
    sleep(Duration::from_secs(3600)).await;
    assert!(!has_secret(&cluster, &database), "the expired data is still stored");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the expired data is still stored")]
async fn a_damaged_page_does_not_keep_the_expired_data_of_other_pages() {
    let config = StorageConfig { max_concurrent_compactions: 1, ..create_manual_config() };
    let (cluster, _a, _, mut database) = start_cluster(config).await;
    write_data(&mut database, [0], b"row").await;
    database.attachment.flush().await.unwrap();
    cluster.store.corrupt_object(&cluster.list_layer_keys(&database)[0], 0);
    database.attachment.evict().await.unwrap();
    write_data(&mut database, [1], SECRET).await;
    write_data(&mut database, [1], &[0; SECRET.len()]).await;
    database.attachment.flush().await.unwrap();
    database.attachment.set_retention(Some(1)).await.unwrap();
    sleep(Duration::from_secs(3600)).await;
    let error = database.attachment.read_page(0, Lsn(3)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::DataCorrupt);
    assert!(!has_secret(&cluster, &database), "the expired data is still stored");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the commit is misdated by more than a second")]
async fn a_clock_that_is_two_seconds_ahead_misdates_a_commit_by_at_most_one() {
    let (_cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    // Both remote clocks are right. A reading of the store has its round trip plus the 2 s of
    // `DATE_UNCERTAINTY`; the in-memory store sends no `Date`.
    for (source, uncertainty_ms) in [(ClockSource::Controller, 1), (ClockSource::ObjectStore, 2010)]
    {
        let (time, uncertainty) =
            (b.environment.get_wall_time(), Duration::from_millis(uncertainty_ms));
        let reading = ClockReading { time, arrival_time: Instant::now(), uncertainty };
        a.environment.record_clock_reading(source, reading);
    }
    a.environment.failpoints.shift_clock(2000);
    database.commit_additions(1).await;
    let max_time = b.environment.get_wall_time().saturating_add(Duration::from_secs(1));
    let version = database.attachment.find_version(VersionQuery::Lsn(Lsn(1))).await.unwrap();
    assert!(version.time <= max_time, "the commit is misdated by more than a second");
}
