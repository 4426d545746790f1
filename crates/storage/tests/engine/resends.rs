//! A commit with the LSNs of a stored one is acknowledged only if it is that commit.

use pagestore_platform::MemoryDisk;
use pagestore_reference::{Commit, Operation, Record};
use pagestore_types::{ErrorCode, Lsn, envelope::FormatLevel};

use crate::support::{
    Cluster, Database, PAGE_BYTES, Server, create_additions, create_manual_config, encode_commit,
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
    let outcome = database.attachment.submit_commit(database.epoch, commit).unwrap().await;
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
    let levels = [FormatLevel::V1, FormatLevel::V2, FormatLevel::V3];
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
                "compaction" => database.attachment.compact().await.unwrap(),
                "many commits" => {
                    for _ in 0..300 {
                        database.commit_additions(1).await;
                    }
                    database.attachment.flush().await.unwrap();
                }
                _ => {}
            }
            let context = format!("{level:?}, is_streamed {is_streamed}, after {step}");
            let last_lsn = database.history.get_last_lsn();
            assert_eq!(resend(&database, 1, &stored).await, Ok(last_lsn), "{context}");
            let mut others = vec![create_commit(10, 2), longer.clone(), reversed.clone()];
            // Only a digest shows that the stored commit has changed further pages.
            if step == "nothing" || (level == FormatLevel::V3 && step != "many commits") {
                others.push(shorter.clone());
            }
            for other in others {
                let outcome = resend(&database, 1, &other).await;
                assert_eq!(outcome, Err(ErrorCode::LsnConflict), "{context}: {other:?}");
            }
        }
        database.verify(&[1, 3, 5]).await;
        // Release 0.2.0 reads no later manifest than version 2.
        let key = pagestore_manifest::get_manifest_key(database.id);
        assert_eq!(cluster.store.get_object(&key).unwrap()[4] == 3, level == FormatLevel::V3);
    }
}

#[tokio::test(start_paused = true)]
async fn the_latest_commit_can_be_resent_after_the_version_before_it_has_expired() {
    let (mut cluster, a, mut b, mut database) = start_at_level(FormatLevel::V3).await;
    database.commit(create_commit(10, 1)).await;
    database.commit(create_commit(20, 1)).await;
    database.attachment.expire_versions(Lsn(20)).await.unwrap();
    database.attachment.compact().await.unwrap();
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
async fn without_a_digest_and_the_previous_version_only_overwrites_are_recognized() {
    let (_cluster, a, b, mut database) = start_at_level(FormatLevel::V2).await;
    let create_write = |byte| {
        let operation = Operation::Write { offset: 0, data: vec![byte; 4] };
        Commit { lsn: 2, page_count: 4, records: vec![Record { page: 0, operation }] }
    };
    database.commit_additions(4).await;
    database.commit(create_write(1)).await;
    database.attachment.expire_versions(Lsn(2)).await.unwrap();
    database.move_between(&a, &b).await;
    assert_eq!(resend(&database, 1, &create_write(1)).await, Ok(2));
    assert_eq!(resend(&database, 1, &create_write(2)).await, Err(ErrorCode::LsnConflict));
    assert_eq!(
        resend(&database, 1, &create_additions(2, 4, [0])).await,
        Err(ErrorCode::LsnExpired)
    );
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_not_durable_yet_is_compared_too() {
    let (_cluster, _a, _, database) = start_at_level(FormatLevel::V2).await;
    let submit = |value| {
        let commit = encode_commit(0, &create_commit(1, value));
        database.attachment.submit_commit(database.epoch, commit).unwrap()
    };
    let (first, same, other) = tokio::join!(submit(1), submit(1), submit(2));
    assert_eq!((first, same), (Ok(Lsn(1)), Ok(Lsn(1))));
    assert_eq!(other.unwrap_err().code, ErrorCode::LsnConflict);
}
