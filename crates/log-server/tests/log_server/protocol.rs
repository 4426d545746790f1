#![expect(clippy::single_range_in_vec_init, reason = "the tests compare lists of ranges")]

use pagestore_commit_log::LogState;
use pagestore_log_protocol::{
    MAX_SEGMENT_BYTES, MemberConnection, MemberError, MemberRequest, MemberResponse, Standing,
};
use pagestore_protocol::{Access, Authenticator, DatabaseGrant};
use pagestore_types::{DatabaseId, LogId, Timestamp};
use tokio::time::{sleep, timeout};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn pipelined_appends_share_syncs() {
    let fixture = Fixture::start().await;
    let (mut connection, _) = fixture.open_log(0).await.unwrap();
    append_segments(&mut connection, 0..200, 1000).await.unwrap();
    assert!(fixture.get_metric("sync_duration_seconds_count") <= 3);
    let summary = fixture.fence_log().await;
    assert_eq!((summary.standing, summary.ranges), (Standing::Unchanged, vec![0..200]));
    fixture.verify_segments(0..200).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn largest_segments_are_read_from_the_disk_after_eviction() {
    let fixture = Fixture::start_with(|settings| settings.cache_bytes = 0).await;
    let (mut connection, _) = fixture.open_log(0).await.unwrap();
    append_segments(&mut connection, 0..4, MAX_SEGMENT_BYTES).await.unwrap();
    assert_eq!(fixture.fence_log().await.ranges, [0..4]);
    fixture.verify_segments(0..4).await.unwrap();
    fixture.disk.corrupt_blocks(|_, block_index| block_index == 0);
    assert!(get_error_text(fixture.verify_segments(0..1).await).starts_with("data_corrupt"));
}

#[tokio::test(start_paused = true)]
async fn repeated_position_is_ignored_and_gap_is_refused() {
    let fixture = Fixture::start().await;
    let mut connection = fixture.append_batches(0..3).await;
    append_segments(&mut connection, 1..4, 1000).await.unwrap();
    assert_eq!(fixture.get_metric("segments_total"), 4);
    assert!(get_error_text(append_segments(&mut connection, 5..6, 8).await).contains("gap"));
}

#[tokio::test(start_paused = true)]
async fn owner_reconnects_and_confirms_during_a_store_outage() {
    let fixture = Fixture::start().await;
    fixture.append_batches(0..3).await;
    fixture.store.set_outage(true);
    sleep(std::time::Duration::from_secs(600)).await;
    let (mut connection, next_position) = fixture.open_log(2).await.unwrap();
    assert_eq!(next_position, 3);
    append_segments(&mut connection, 3..5, 1000).await.unwrap();
    assert_eq!(fixture.confirm_log().await, Ok(MemberResponse::Confirmed));
}

#[tokio::test(start_paused = true)]
async fn append_that_is_synced_after_a_fence_is_not_acknowledged() {
    let fixture = Fixture::start().await;
    let mut connection = fixture.append_batches(0..1).await;
    fixture.disk.set_sync_latency(SYNC_LATENCY * 100);
    timeout(SYNC_LATENCY, append_segments(&mut connection, 1..2, 8)).await.unwrap_err();
    assert_eq!(fixture.fence_log().await.ranges, [0..1]);
    sleep(SYNC_LATENCY * 100).await;
    assert_eq!(fixture.get_metric("segments_total"), 2);
    assert_eq!(connection.receive_response().await, Err(MemberError::Fenced));
    assert_eq!(fixture.open_log(0).await.err(), Some(MemberError::Fenced));
}

#[tokio::test(start_paused = true)]
async fn fence_of_an_unknown_log_outlasts_its_seal() {
    let fixture = Fixture::start().await;
    assert_eq!(fixture.fence_log().await.ranges, []);
    assert_eq!(fixture.confirm_log().await, Err(MemberError::Fenced));
    fixture.seal_log().await;
    sleep(std::time::Duration::from_secs(3600)).await;
    assert_eq!(fixture.confirm_log().await, Err(MemberError::Fenced));
    assert_eq!(fixture.open_log(0).await.err(), Some(MemberError::Fenced));
    assert_eq!(fixture.send_fence().await, Err(MemberError::Fenced));
}

#[tokio::test(start_paused = true)]
async fn read_fences() {
    let fixture = Fixture::start().await;
    fixture.append_batches(0..1).await;
    fixture.edit_header(|header| header.state = LogState::Sealing).await;
    fixture.verify_segments(0..1).await.unwrap();
    assert_eq!(fixture.confirm_log().await, Err(MemberError::Fenced));
}

/// A node that uses a copy of the bucket changes headers that the log server never sees.
#[tokio::test(start_paused = true)]
async fn requests_without_a_matching_header_neither_fence_nor_trim() {
    let mut fixture = Fixture::start().await;
    let mut connection = fixture.append_batches(0..3).await;
    assert!(get_error_text(fixture.send_fence().await).contains("copy of the bucket"));
    assert!(get_error_text(fixture.verify_segments(0..1).await).contains("copy of the bucket"));
    assert!(get_error_text(fixture.open_log(9).await).contains("exceeds trim_position 0"));
    append_segments(&mut connection, 3..4, 1000).await.unwrap();
    assert_eq!(fixture.fence_log().await.ranges, [0..4]);
    fixture.log_id = LogId(7);
    assert!(get_error_text(fixture.open_log(0).await).contains("cannot read the header"));
}

#[tokio::test(start_paused = true)]
async fn restarted_member_only_supplies_segments() {
    let mut fixture = Fixture::start().await;
    fixture.append_batches(0..3).await;
    fixture.restart_server().await;
    assert_eq!(fixture.confirm_log().await, Err(MemberError::Restarted));
    assert_eq!(fixture.open_log(0).await.err(), Some(MemberError::Restarted));
    let summary = fixture.fence_log().await;
    assert_eq!((summary.standing, summary.ranges), (Standing::Restarted, vec![0..3]));
    fixture.verify_segments(0..3).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn new_incarnation_starts_at_the_trim_position_and_keeps_earlier_segments() {
    let mut fixture = Fixture::start().await;
    fixture.append_batches(0..6).await;
    fixture.trim_log(2).await;
    fixture.restart_server().await;
    fixture.adopt_incarnation();
    assert_eq!(fixture.open_log(0).await.unwrap().1, 2);
    fixture.append_batches(2..4).await;
    assert_eq!(fixture.fence_log().await.ranges, [2..6]);
    fixture.verify_segments(2..6).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn log_server_does_not_answer_for_another_id() {
    let mut fixture = Fixture::start().await;
    fixture.fence_log().await;
    fixture.member.id = "other".parse().unwrap();
    assert!(get_error_text(fixture.send_fence().await).contains("expected other"));
}

#[tokio::test(start_paused = true)]
async fn database_token_is_refused() {
    let Fixture { client, member, log_id, server: _server, .. } = Fixture::start().await;
    let (database_id, expires_at) = (DatabaseId(1), Timestamp(u64::MAX));
    let grant = DatabaseGrant::new(database_id, Access::Write, expires_at);
    let token = Authenticator::parse(ADMIN_TOKEN).unwrap().issue_token(grant);
    let mut connection = MemberConnection::connect(&client, &member.address, &token).await.unwrap();
    let request = MemberRequest::Confirm { log_id, incarnation: member.incarnation };
    assert!(get_error_text(connection.call(&request).await).starts_with("permission_denied"));
}
