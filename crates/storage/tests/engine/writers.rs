//! Writer epochs, resends and invalid commits.

use std::time::Duration;

use pagestore_types::{ApiError, ErrorCode, Lsn, WriterEpoch, WriterToken};

use crate::support::{
    Database, create_additions, create_small_config, encode_commit, start_cluster,
};

async fn submit(
    database: &Database,
    epoch: u64,
    previous_lsn: u64,
    lsn: u64,
) -> Result<Lsn, ApiError> {
    let commit = encode_commit(previous_lsn, &create_additions(lsn, 1, [0]));
    database.attachment.submit_commit(WriterEpoch(epoch), commit)?.await
}

#[tokio::test(start_paused = true)]
async fn only_an_exact_resend_succeeds_and_it_applies_nothing() {
    let (mut cluster, mut server, _, mut database) = start_cluster(create_small_config()).await;
    for lsn in [10, 20, 30] {
        database.commit(create_additions(lsn, 1, [0])).await;
    }
    for _ in 0..2 {
        assert_eq!(submit(&database, 1, 10, 20).await, Ok(Lsn(30)));
        assert_eq!(submit(&database, 1, 0, 10).await, Ok(Lsn(30)));
        let misaligned_lsns = [(10, 30), (10, 15), (15, 20), (20, 40), (31, 40)];
        let unordered_lsns = [(30, 30), (30, 25), (20, 20), (40, 30), (0, 0)];
        for (previous_lsn, lsn) in misaligned_lsns.into_iter().chain(unordered_lsns) {
            let error = submit(&database, 1, previous_lsn, lsn).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::LsnConflict, "{previous_lsn} to {lsn}");
        }
        database.verify(&[0]).await;
        server = cluster.crash_and_restart(&server, false).await;
        database.attach(&server).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_fenced_writer_is_told_its_final_lsn_after_a_crash() {
    let (mut cluster, server, _, mut database) = start_cluster(create_small_config()).await;
    database.commit_additions(1).await;
    assert_eq!(database.attachment.open_writer(WriterToken(2)).await, Ok((WriterEpoch(2), Lsn(1))));
    database.epoch = WriterEpoch(2);
    database.commit_additions(1).await;
    let server = cluster.crash_and_restart(&server, false).await;
    database.attach(&server).await;

    let error = submit(&database, 1, 1, 2).await.unwrap_err();
    assert_eq!((error.code, error.final_lsn), (ErrorCode::WriterFenced, Some(Lsn(1))));
    // The commit to LSN 1 is stored, but it is not one of epoch 2.
    assert_eq!(submit(&database, 2, 0, 1).await.unwrap_err().code, ErrorCode::LsnConflict);
    assert_eq!(submit(&database, 3, 2, 3).await.unwrap_err().code, ErrorCode::InvalidArgument);
    assert_eq!(database.attachment.open_writer(WriterToken(2)).await, Ok((WriterEpoch(2), Lsn(2))));
    let error = database.attachment.open_writer(WriterToken(1)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::WriterFenced);
    database.verify(&[0]).await;
}

#[tokio::test(start_paused = true)]
async fn an_invalid_commit_changes_nothing() {
    let (_cluster, _server, _, mut database) = start_cluster(create_small_config()).await;
    database.commit_additions(2).await;
    for commit in [
        encode_commit(1, &create_additions(2, 2, [0, 2])),
        encode_commit(2, &create_additions(2, 2, [0])),
        encode_commit(1, &create_additions(1 << 63, 2, [0])),
    ] {
        let error = database.attachment.submit_commit(database.epoch, commit);
        assert_eq!(error.unwrap_err().code, ErrorCode::InvalidArgument);
    }
    database.commit_additions(2).await;
    database.verify(&[0, 1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn a_reservation_ends_with_its_commit_its_release_or_its_duration() {
    let (_cluster, _server, _, mut database) = start_cluster(create_small_config()).await;
    let attachment = database.attachment.clone();
    let reserve_commit = |holder_id, previous_lsn, duration_s| {
        let duration = Duration::from_secs(duration_s);
        attachment.reserve_commit(holder_id, Lsn(previous_lsn), duration).map(|o| o.is_granted)
    };
    assert_eq!(reserve_commit(1, 0, 3), Ok(true));
    assert_eq!(reserve_commit(2, 0, 0), Ok(false));
    assert_eq!(reserve_commit(2, 0, 3), Ok(false));
    assert_eq!(reserve_commit(1, 0, 0), Ok(true));
    assert_eq!(reserve_commit(2, 0, 3), Ok(true));
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(reserve_commit(1, 0, 3), Ok(true));

    database.commit(create_additions(10, 1, [0])).await;
    assert_eq!(reserve_commit(1, 0, 3), Ok(false));
    assert_eq!(reserve_commit(2, 10, 3), Ok(true));
    assert_eq!(reserve_commit(2, 10, 61).unwrap_err().code, ErrorCode::InvalidArgument);
}
