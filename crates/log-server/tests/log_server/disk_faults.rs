#![expect(clippy::single_range_in_vec_init, reason = "the tests compare lists of ranges")]

use std::time::Duration;

use pagestore_log_protocol::{ReplicaSummary, Standing};
use pagestore_log_server::{JOURNAL_FILE_BYTES, JournalDisk, LogServerError, SimulatedJournalDisk};
use tokio::time::{sleep, timeout};

use crate::fixture::*;

const BLANK_BLOCK: [u8; 4096] = [0xe5; 4096];
const MEBIBYTE: usize = 1 << 20;

#[track_caller]
fn assert_data_lost(summary: &ReplicaSummary, expected_reason: &str) {
    let has_reason = |reason: &String| reason.contains(expected_reason);
    let standing = &summary.standing;
    assert!(matches!(standing, Standing::DataLost { reason } if has_reason(reason)), "{summary:?}");
}

#[tokio::test(start_paused = true)]
async fn torn_write_loses_only_the_unacknowledged_batch() {
    let mut fixture = Fixture::start().await;
    let mut connection = fixture.append_batches(0..3).await;
    timeout(SYNC_LATENCY / 2, append_segments(&mut connection, 3..4, 20_000)).await.unwrap_err();
    fixture.restart_server().await;
    let summary = fixture.fence_log().await;
    assert_eq!((summary.standing, summary.ranges), (Standing::Restarted, vec![0..3]));
}

#[tokio::test(start_paused = true)]
async fn empty_disk_is_reported() {
    let mut fixture = Fixture::start().await;
    fixture.append_batches(0..3).await;
    fixture.restart_on(SimulatedJournalDisk::default()).await.unwrap();
    assert_data_lost(&fixture.fence_log().await, "disk id");
}

#[tokio::test(start_paused = true)]
async fn disk_from_before_the_named_incarnation_is_reported() {
    let mut fixture = Fixture::start().await;
    let old_disk = fixture.disk.create_snapshot();
    fixture.restart_server().await;
    fixture.adopt_incarnation();
    fixture.append_batches(0..3).await;
    fixture.store.remove_object("log-servers/log-server");
    fixture.restart_on(old_disk).await.unwrap();
    assert_data_lost(&fixture.fence_log().await, "old copy");
}

#[tokio::test(start_paused = true)]
async fn old_copy_from_the_named_incarnation_is_reported_after_every_restart() {
    let mut fixture = Fixture::start().await;
    fixture.append_batches(0..1).await;
    let old_disk = fixture.disk.create_snapshot();
    fixture.append_batches(1..300).await;
    fixture.restart_on(old_disk).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    fixture.restart_server().await;
    let summary = fixture.fence_log().await;
    assert_data_lost(&summary, "old copy");
    assert_eq!(summary.ranges, [0..1]);
}

#[tokio::test(start_paused = true)]
async fn reconnects_to_a_stuck_disk_leave_connections_for_a_sealer() {
    let fixture = Fixture::start().await;
    let mut connection = fixture.append_batches(0..1).await;
    fixture.disk.set_sync_latency(Duration::from_secs(86_400));
    timeout(SYNC_LATENCY * 50, append_segments(&mut connection, 1..2, MEBIBYTE)).await.unwrap_err();
    for _ in 0..1100 {
        drop(fixture.open_log(0).await);
    }
    assert_eq!(fixture.fence_log().await.ranges, [0..1]);
}

#[tokio::test(start_paused = true)]
async fn corruption_of_any_batch_is_reported_after_every_restart() {
    for (position, expected_ranges) in [(0, vec![1..3]), (1, vec![0..1, 2..3]), (2, vec![0..2])] {
        let mut fixture = Fixture::start().await;
        fixture.append_batches(0..3).await;
        sleep(Duration::from_millis(300)).await;
        fixture.disk.corrupt_blocks(|name, index| name.starts_with("journal") && index == position);
        fixture.restart_server().await;
        fixture.restart_server().await;
        let summary = fixture.fence_log().await;
        assert_data_lost(&summary, &format!("segment {position} "));
        assert_eq!(summary.ranges, expected_ranges);
    }
}

#[tokio::test(start_paused = true)]
async fn missing_journal_files_are_reported_after_a_shutdown() {
    let mut fixture = Fixture::start().await;
    fixture.append_batches(0..1).await;
    fixture.server.take().unwrap().shut_down().await;
    for name in fixture.disk.list_files().await.unwrap() {
        if name.starts_with("journal") {
            fixture.disk.remove_file(&name).await.unwrap();
        }
    }
    fixture.restart_server().await;
    assert_data_lost(&fixture.fence_log().await, "segment 0 ");
}

#[tokio::test(start_paused = true)]
async fn damage_to_trimmed_segments_and_one_state_file_is_harmless() {
    for state_file in ["state-0", "state-1"] {
        let mut fixture = Fixture::start().await;
        fixture.append_batches(0..3).await;
        fixture.trim_log(1).await;
        fixture.disk.corrupt_blocks(|name, index| {
            index == 0 && (name == state_file || name.starts_with("journal"))
        });
        fixture.restart_server().await;
        let summary = fixture.fence_log().await;
        assert_eq!((summary.standing, summary.ranges), (Standing::Restarted, vec![1..3]));
    }
}

#[tokio::test(start_paused = true)]
async fn failed_sync_ends_appends_but_not_recovery_reads() {
    let fixture = Fixture::start().await;
    let mut connection = fixture.append_batches(0..2).await;
    sleep(Duration::from_secs(1)).await;
    fixture.disk.set_sync_failure(true);
    assert!(get_error_text(append_segments(&mut connection, 2..3, 8).await).contains("fdatasync"));
    fixture.disk.set_sync_failure(false);
    sleep(Duration::from_secs(10)).await;
    assert!(get_error_text(fixture.open_log(0).await).contains("fdatasync"));
    assert_eq!(fixture.get_metric("is_failed"), 1);
    assert_eq!(fixture.fence_log().await.ranges, [0..2]);
    fixture.verify_segments(0..2).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn unwritable_disk_still_answers_sealers_after_a_restart() {
    let mut fixture = Fixture::start().await;
    fixture.append_batches(0..2).await;
    let disk = fixture.disk.create_snapshot();
    disk.set_sync_failure(true);
    fixture.restart_on(disk).await.unwrap();
    assert_eq!(fixture.get_metric("is_failed"), 1);
    assert_eq!(fixture.fence_log().await.standing, Standing::Restarted);
    fixture.verify_segments(0..2).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    fixture.restart_server().await;
    assert_eq!(fixture.fence_log().await.standing, Standing::Restarted);
}

#[tokio::test(start_paused = true)]
async fn full_disk_refuses_appends_until_a_trim() {
    const LIMIT_BYTES: usize = 4 * JOURNAL_FILE_BYTES;
    for (limit, capacity, expected_cause) in
        [(LIMIT_BYTES, None, "disk_limit"), (usize::MAX, Some(LIMIT_BYTES), "cannot create")]
    {
        let fixture =
            Fixture::start_with(|settings| settings.disk_limit_bytes = limit as u64).await;
        fixture.disk.set_capacity(capacity);
        let (mut connection, _) = fixture.open_log(0).await.unwrap();
        let error = get_error_text(append_segments(&mut connection, 0..40, MEBIBYTE).await);
        assert!(error.contains(expected_cause), "{error}");
        assert!(fixture.disk.count_bytes() < LIMIT_BYTES + MEBIBYTE);

        fixture.trim_log(14).await;
        let (mut connection, next_position) = fixture.open_log(14).await.unwrap();
        append_segments(&mut connection, next_position..25, MEBIBYTE).await.unwrap();
        assert_eq!(fixture.fence_log().await.ranges, [14..25]);
        fixture.verify_segments(14..25).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn reuse_of_files_keeps_the_untrimmed_segments_of_every_log() {
    let mut fixture = Fixture::start().await;
    fixture.append_batches(0..2).await;
    let idle_log_id = fixture.log_id;
    fixture.switch_to_new_log().await;
    let (mut connection, _) = fixture.open_log(0).await.unwrap();
    for start in (0..100).step_by(5) {
        fixture.trim_log(start).await;
        append_segments(&mut connection, start..start + 5, MEBIBYTE).await.unwrap();
    }
    assert!(fixture.disk.count_bytes() < 6 * JOURNAL_FILE_BYTES);
    fixture.restart_server().await;
    for (log_id, positions) in [(fixture.log_id, 95..100), (idle_log_id, 0..2)] {
        fixture.log_id = log_id;
        let summary = fixture.fence_log().await;
        assert_eq!(
            (summary.standing, summary.ranges),
            (Standing::Restarted, vec![positions.clone()])
        );
        fixture.verify_segments(positions).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn sealed_log_releases_its_disk_space() {
    let fixture = Fixture::start().await;
    let (mut connection, _) = fixture.open_log(0).await.unwrap();
    append_segments(&mut connection, 0..40, MEBIBYTE).await.unwrap();
    assert!(fixture.disk.count_bytes() > 6 * JOURNAL_FILE_BYTES);
    fixture.seal_log().await;
    sleep(Duration::from_secs(70)).await;
    assert_eq!(fixture.get_metric("stored_logs"), 0);
    assert!(fixture.disk.count_bytes() < 4 * JOURNAL_FILE_BYTES);
}

#[tokio::test(start_paused = true)]
async fn directory_of_another_log_server_or_cluster_is_refused() {
    for changes_id in [true, false] {
        let mut fixture = Fixture::start().await;
        match changes_id {
            true => fixture.settings.id = "other".parse().unwrap(),
            false => fixture.store = pagestore_bucket::MemoryStore::new(),
        }
        let result = fixture.restart_on(fixture.disk.create_snapshot()).await;
        assert!(matches!(result, Err(LogServerError::ForeignDirectory { .. })), "{result:?}");
    }
}

/// The power is cut directly after an acknowledgement, so no watermark covers the last segments.
#[tokio::test(start_paused = true)]
async fn any_damage_to_any_file_is_harmless_or_reported() {
    type Damage = fn(&mut Vec<u8>, usize);
    let damages: [(&str, Damage); 6] = [
        ("remove", |content, _| content.clear()),
        ("truncate", |content, offset| content.truncate(offset)),
        ("flip", |content, offset| content[offset + 30] ^= 1),
        ("zero a sector", |content, offset| content[offset..][..512].fill(0)),
        ("zero the rest", |content, offset| content[offset..].fill(0)),
        ("repeat the first block", |content, offset| content.copy_within(..4096, offset)),
    ];
    let mut report_count = 0;
    for (large_count, (description, damage)) in
        [0, 8].into_iter().flat_map(|count| damages.map(|damage| (count, damage)))
    {
        for file_index in 0.. {
            let mut fixture = Fixture::start().await;
            fixture.disk.set_sync_latency(Duration::from_millis(1));
            let mut connection = fixture.append_batches(0..1).await;
            for position in 1..=large_count + 1 {
                let byte_count = if position > large_count { 1000 } else { MEBIBYTE };
                append_segments(&mut connection, position..position + 1, byte_count).await.unwrap();
            }
            let disk = fixture.disk.create_snapshot();
            fixture.server = None;
            let Some(name) = disk.list_files().await.unwrap().into_iter().nth(file_index) else {
                break;
            };
            let mut content = disk.read_file(&name).await.unwrap().to_vec();
            let last_block_index = content.chunks(4096).rposition(|block| block != BLANK_BLOCK);
            damage(&mut content, last_block_index.unwrap_or(0) * 4096);
            disk.remove_file(&name).await.unwrap();
            if description != "remove" {
                disk.write_file(&name, content.into()).await.unwrap();
            }
            fixture.restart_on(disk).await.unwrap();
            sleep(Duration::from_secs(3)).await;
            fixture.restart_server().await;
            let summary = fixture.fence_log().await;
            if summary.ranges != [0..large_count + 2] {
                let has_last_segment =
                    summary.ranges.iter().any(|range| range.end == large_count + 2);
                assert_data_lost(&summary, if has_last_segment { "synced segment" } else { &name });
                report_count += 1;
            }
        }
    }
    assert_eq!(report_count, 18);
}

#[tokio::test(start_paused = true)]
async fn damage_is_not_reported_for_a_later_incarnation() {
    let mut fixture = Fixture::start().await;
    fixture.append_batches(0..3).await;
    fixture.disk.corrupt_blocks(|name, _| name.starts_with("journal"));
    fixture.restart_server().await;
    fixture.adopt_incarnation();
    fixture.append_batches(0..1).await;
    fixture.restart_server().await;
    assert_eq!(fixture.fence_log().await.standing, Standing::Restarted);
}

async fn has_segment_content(disk: &SimulatedJournalDisk, position: u64) -> bool {
    let pattern = create_segment(position, 32);
    for name in disk.list_files().await.unwrap() {
        let content = disk.read_file(&name).await.unwrap();
        let mut blocks = content.chunks(4096).filter(|&block| block != BLANK_BLOCK);
        if blocks.any(|block| block.windows(pattern.len()).any(|window| window == pattern)) {
            return true;
        }
    }
    false
}

#[tokio::test(start_paused = true)]
async fn trimmed_segments_are_erased_within_a_minute() {
    for situation in ["idle", "restarted", "sealed", "busy", "beside an untrimmed log"] {
        let mut fixture = Fixture::start().await;
        let untrimmed_log_id = fixture.log_id;
        if situation == "beside an untrimmed log" {
            fixture.append_batches(0..2).await;
        }
        fixture.switch_to_new_log().await;
        let mut connection = fixture.append_batches(0..6).await;
        assert!(has_segment_content(&fixture.disk, 5).await);
        match situation {
            "sealed" => fixture.seal_log().await,
            _ => fixture.trim_log(6).await,
        }
        if situation == "restarted" {
            fixture.restart_server().await;
        }
        for position in 6..34 {
            if situation == "busy" {
                append_segments(&mut connection, position..position + 1, 1000).await.unwrap();
                fixture.trim_log(position).await;
            } else {
                sleep(Duration::from_secs(2)).await;
            }
        }
        assert!(!has_segment_content(&fixture.disk, 5).await, "{situation}");
        if situation == "beside an untrimmed log" {
            fixture.log_id = untrimmed_log_id;
            for expected_standing in [Standing::Unchanged, Standing::Restarted] {
                assert_eq!(fixture.fence_log().await.standing, expected_standing);
                fixture.verify_segments(0..2).await.unwrap();
                fixture.restart_server().await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_restarts_do_not_postpone_an_erasure() {
    for has_untrimmed_log in [false, true] {
        let mut fixture = Fixture::start().await;
        let untrimmed_log_id = fixture.log_id;
        if has_untrimmed_log {
            fixture.append_batches(0..2).await;
        }
        fixture.switch_to_new_log().await;
        fixture.append_batches(0..6).await;
        fixture.trim_log(6).await;
        for _ in 0..2 {
            sleep(Duration::from_secs(20)).await;
            fixture.restart_server().await;
        }
        sleep(Duration::from_secs(20)).await;
        assert!(!has_segment_content(&fixture.disk, 5).await, "{has_untrimmed_log}");
        if has_untrimmed_log {
            fixture.log_id = untrimmed_log_id;
            fixture.fence_log().await;
            fixture.verify_segments(0..2).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn old_copy_is_reported_after_starts_on_empty_disks() {
    for is_old_copy in [true, false] {
        let mut fixture = Fixture::start().await;
        fixture.append_batches(0..1).await;
        let old_disk = fixture.disk.create_snapshot();
        fixture.append_batches(1..300).await;
        let disk = if is_old_copy { old_disk } else { fixture.disk.create_snapshot() };
        for _ in 0..2 {
            fixture.restart_on(SimulatedJournalDisk::default()).await.unwrap();
            sleep(Duration::from_secs(10)).await;
        }
        fixture.restart_on(disk).await.unwrap();
        let summary = fixture.fence_log().await;
        match is_old_copy {
            true => assert_data_lost(&summary, "old copy"),
            false => assert_eq!(summary.standing, Standing::Restarted),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_and_damaged_files_are_erased_before_their_removal() {
    for is_damaged in [false, true] {
        let mut fixture = Fixture::start().await;
        let (mut connection, _) = fixture.open_log(0).await.unwrap();
        append_segments(&mut connection, 0..64, MEBIBYTE).await.unwrap();
        if is_damaged {
            fixture.disk.corrupt_blocks(|name, index| name.starts_with("journal") && index == 0);
            fixture.restart_server().await;
        }
        fixture.disk.set_sync_latency(Duration::from_secs(2));
        fixture.seal_log().await;
        sleep(Duration::from_secs(300)).await;
        assert!(fixture.disk.count_bytes() < 4 * JOURNAL_FILE_BYTES);
        assert_eq!(fixture.disk.count_unerased_removals(), 0, "is_damaged: {is_damaged}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_whose_file_cannot_be_opened_is_written_once_there_is_a_descriptor() {
    let mut fixture = Fixture::start().await;
    let mut connection = fixture.append_batches(0..1).await;
    fixture.disk.set_descriptor_shortage(true);
    let end_shortage = async {
        sleep(Duration::from_millis(150)).await;
        fixture.disk.set_descriptor_shortage(false);
    };
    let append = timeout(Duration::from_secs(1), append_segments(&mut connection, 1..2, 100));
    tokio::join!(append, end_shortage).0.unwrap().unwrap();
    fixture.restart_server().await;
    assert_eq!(fixture.fence_log().await.ranges, [0..2]);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_cannot_be_overwritten_is_kept_until_it_can() {
    for is_descriptor_shortage in [true, false] {
        let fixture = Fixture::start().await;
        fixture.append_batches(0..6).await;
        fixture.seal_log().await;
        sleep(Duration::from_secs(10)).await;
        for has_fault in [true, false] {
            fixture.disk.set_descriptor_shortage(has_fault && is_descriptor_shortage);
            fixture.disk.set_sync_failure(has_fault && !is_descriptor_shortage);
            sleep(Duration::from_secs(60)).await;
        }
        assert_eq!(fixture.disk.count_unerased_removals(), 0);
        assert!(!has_segment_content(&fixture.disk, 5).await);
    }
}
