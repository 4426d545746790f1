//! A commit with the LSNs of a stored one is acknowledged only if it is that commit.

use pagestore_platform::MemoryDisk;
use pagestore_reference::{Commit, Operation, Record};
use pagestore_types::{ErrorCode, Lsn, StreamId, StreamState, envelope::FormatLevel};

use crate::support::{
    Cluster, Database, PAGE_BYTES, Server, create_additions, create_manual_config,
    create_small_config, encode_commit, start_cluster, wait_for_background_work,
};

async fn start_at_level(format_level: FormatLevel) -> (Cluster, Server, Server, Database) {
    let mut cluster = Cluster::new(create_manual_config());
    cluster.format_level = format_level;
    let a = cluster.start_server("a", MemoryDisk::new()).await;
    let b = cluster.start_server("b", MemoryDisk::new()).await;
    let database = cluster.create_database(&a).await;
    (cluster, a, b, database)
}

/// Returns the outcome of `commit`, which must be the same for a stream.
async fn resend(database: &Database, previous_lsn: u64, commit: &Commit) -> Result<u64, ErrorCode> {
    let commit = encode_commit(previous_lsn, commit);
    let stream_outcome = database.resend_as_stream(&commit).await;
    let outcome = database.attachment.writer.submit_commit(database.epoch, commit).unwrap().await;
    let [outcome, stream_outcome] =
        [outcome, stream_outcome].map(|it| it.map(|lsn| lsn.0).map_err(|error| error.code));
    assert_eq!(outcome, stream_outcome);
    outcome
}

/// The result depends on the version before it and on the order of the records. Page 5 is new.
fn create_commit(lsn: u64, value: u64) -> Commit {
    let shift = Operation::Copy { source: 8, destination: 9, length: 16 };
    let records = [
        (1, Operation::Add { offset: 8, value }),
        (5, Operation::Add { offset: 8, value: 3 }),
        (2, Operation::Image { data: vec![7; PAGE_BYTES] }),
        (1, shift),
    ];
    let records = records.map(|(page, operation)| Record { page, operation }).into();
    Commit { lsn, page_count: 6, records }
}

#[tokio::test(start_paused = true)]
async fn only_the_stored_records_are_acknowledged_after_flushes_moves_and_crashes() {
    let levels = [FormatLevel::V1, FormatLevel::V2, FormatLevel::V4, FormatLevel::V5];
    for (level, is_streamed) in levels.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, mut a, mut b, mut database) = start_at_level(level).await;
        database.commit_additions(4).await;
        let stored = create_commit(10, 1);
        match is_streamed {
            true => database.commit_as_stream(stored.clone()).await,
            false => database.commit(stored.clone()).await,
        }
        let (mut longer, mut shorter, mut reversed) =
            (stored.clone(), stored.clone(), stored.clone());
        longer.records.extend(create_additions(10, 6, [3]).records);
        shorter.records.remove(1);
        reversed.records.reverse();
        for step in ["nothing", "crash", "flush", "move", "compaction", "crash", "many commits"] {
            match step {
                "crash" => {
                    a = cluster.crash_and_restart(&a, false).await;
                    database.attach(&a).await;
                }
                "flush" => database.create_deltas(1).await,
                "move" => {
                    database.move_between(&a, &b).await;
                    std::mem::swap(&mut a, &mut b);
                }
                "compaction" => database.attachment.maintenance.compact().await.unwrap(),
                "many commits" => {
                    for _ in 0..300 {
                        database.commit_additions(1).await;
                    }
                    database.attachment.flusher.flush().await.unwrap();
                }
                _ => {}
            }
            // Levels 1 and 2 have stored no digests.
            if level < FormatLevel::V3 && ["move", "compaction"].contains(&step) {
                cluster.downgrade_database(&a, &mut database, level).await;
            }
            let context = format!("{level:?}, is_streamed {is_streamed}, after {step}");
            let last_lsn = database.history.get_last_lsn();
            assert_eq!(resend(&database, 1, &stored).await, Ok(last_lsn), "{context}");
            for other in [create_commit(10, 2), longer.clone(), shorter.clone(), reversed.clone()] {
                let outcome = resend(&database, 1, &other).await;
                assert_eq!(outcome, Err(ErrorCode::LsnConflict), "{context}: {other:?}");
            }
        }
        database.verify(&[1, 3, 5]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_latest_commit_can_be_resent_after_the_version_before_it_has_expired() {
    let (mut cluster, a, mut b, mut database) = start_at_level(FormatLevel::MIN_WRITABLE).await;
    database.commit(create_commit(10, 1)).await;
    database.commit(create_commit(20, 1)).await;
    database.attachment.retention.expire_versions(Lsn(20)).await.unwrap();
    database.attachment.maintenance.compact().await.unwrap();
    for step in ["nothing", "move", "crash"] {
        match step {
            "move" => database.move_between(&a, &b).await,
            "crash" => b = cluster.verify_after_crash(&b, &mut database).await,
            _ => {}
        }
        assert_eq!(resend(&database, 10, &create_commit(20, 1)).await, Ok(20), "{step}");
        for (previous_lsn, value) in [(10, 2), (15, 1)] {
            let outcome = resend(&database, previous_lsn, &create_commit(20, value)).await;
            assert_eq!(outcome, Err(ErrorCode::LsnConflict), "{step}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn without_a_digest_and_the_previous_version_no_resend_is_acknowledged() {
    let (cluster, a, b, mut database) = start_at_level(FormatLevel::LATEST).await;
    let create_write = |byte, length| {
        let operation = Operation::Write { offset: 0, data: vec![byte; length] };
        Commit { lsn: 2, page_count: 4, records: vec![Record { page: 0, operation }] }
    };
    database.commit_additions(4).await;
    database.commit(create_write(1, 4)).await;
    database.attachment.retention.expire_versions(Lsn(2)).await.unwrap();
    database.move_between(&a, &b).await;
    cluster.downgrade_database(&b, &mut database, FormatLevel::V2).await;
    // Nothing tells the stored commit from a part of it.
    for length in [4, 2] {
        let outcome = resend(&database, 1, &create_write(1, length)).await;
        assert_eq!(outcome, Err(ErrorCode::LsnExpired));
    }
    assert_eq!(resend(&database, 1, &create_write(2, 4)).await, Err(ErrorCode::LsnConflict));
    assert_eq!(
        resend(&database, 1, &create_additions(2, 4, [0])).await,
        Err(ErrorCode::LsnExpired)
    );
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_not_durable_yet_is_compared_too() {
    let (_cluster, _a, _, database) = start_at_level(FormatLevel::LATEST).await;
    let submit = |value| {
        let commit = encode_commit(0, &create_commit(1, value));
        database.attachment.writer.submit_commit(database.epoch, commit).unwrap()
    };
    let (first, same, other) = tokio::join!(submit(1), submit(1), submit(2));
    assert_eq!((first, same), (Ok(Lsn(1)), Ok(Lsn(1))));
    assert_eq!(other.unwrap_err().code, ErrorCode::LsnConflict);
}

#[tokio::test(start_paused = true)]
async fn a_part_of_an_old_commit_is_not_taken_for_its_resend() {
    let (_cluster, _a, _, mut database) = start_cluster(create_manual_config()).await;
    for _ in 0..300 {
        database.commit_additions(2).await;
    }
    database.attachment.flusher.flush().await.unwrap();
    let commit = encode_commit(0, &create_additions(1, 2, [0]));
    let outcome = database.attachment.writer.submit_commit(database.epoch, commit).unwrap().await;
    assert!(outcome.is_err(), "a part of the stored commit is acknowledged");
}

/// Sends the stored commit at `commit.lsn` again, without `has_stable_records`.
async fn resend_by_effect(database: &Database, commit: &Commit) -> Result<(), ErrorCode> {
    let (attachment, id) = (&database.attachment, StreamId(rand::random()));
    let encoded = encode_commit(commit.lsn - 1, commit);
    let (header, part_count) = (encoded.get_header(), encoded.batches.len() as u64);
    let begin =
        attachment.streams.begin_stream_with_digest(id, database.epoch, header, None, false, None);
    assert_eq!(begin.await, Ok(StreamState::Open));
    for (index, batch) in (0..).zip(encoded.batches) {
        attachment.streams.add_stream_part(id, index, batch).await.unwrap();
    }
    let state = database.start_stream_commit((id, part_count)).await.unwrap();
    assert!(matches!(state.map_err(|error| error.code)?, StreamState::Committed { .. }));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_resend_of_the_same_effect_must_change_every_page_that_the_stored_commit_has_changed() {
    const PAGE_COUNT: u64 = 64;
    let (_cluster, _a, _, mut database) = start_cluster(create_small_config()).await;
    database.commit_additions(PAGE_COUNT).await;
    database.attachment.maintenance.compact().await.unwrap();
    for lsn in 2..30 {
        let pages = [0, 20, 40].map(|offset| (lsn * 3 + offset) % PAGE_COUNT);
        let mut commit = create_additions(lsn, PAGE_COUNT, pages);
        commit.records[0].operation = Operation::Image { data: vec![lsn as u8; PAGE_BYTES] };
        let operation = Operation::Add { offset: 8, value: 0 };
        commit.records.push(Record { page: (pages[0] + 1) % PAGE_COUNT, operation });
        match lsn % 7 {
            0 => database.commit_as_stream(commit).await,
            _ => database.commit(commit).await,
        }
    }
    for step in ["nothing", "merges", "compaction"] {
        match step {
            "merges" => wait_for_background_work().await,
            "compaction" => database.attachment.maintenance.compact().await.unwrap(),
            _ => {}
        }
        for stored in database.history.get_commits()[1..].iter().rev() {
            assert_eq!(resend_by_effect(&database, stored).await, Ok(()));
            for index in 0..4 {
                let mut commit = stored.clone();
                commit.records.remove(index);
                // The last record changes nothing.
                let expected = if index == 3 { Ok(()) } else { Err(ErrorCode::LsnConflict) };
                let context = format!("after {step}, lsn {}, index {index}", stored.lsn);
                assert_eq!(resend_by_effect(&database, &commit).await, expected, "{context}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_exact_resend_in_several_parts_gets_no_conflict_after_its_previous_version_has_expired()
{
    let (cluster, a, b, mut database) = start_at_level(FormatLevel::LATEST).await;
    database.commit_additions(4).await;
    let operations = [
        Operation::Write { offset: 0, data: b"draft".to_vec() },
        Operation::Add { offset: 96, value: 1 },
        Operation::Write { offset: 0, data: b"final".to_vec() },
    ];
    let records = operations.map(|operation| Record { page: 0, operation }).into();
    let commit = Commit { lsn: 2, page_count: 4, records };
    database.commit(commit.clone()).await;
    database.attachment.retention.expire_versions(Lsn(2)).await.unwrap();
    database.move_between(&a, &b).await;
    cluster.downgrade_database(&b, &mut database, FormatLevel::V2).await;
    assert_eq!(resend(&database, 1, &commit).await, Err(ErrorCode::LsnExpired));
}
