//! Writer epochs, resends and invalid commits.

use std::time::Duration;

use pagestore_platform::MemoryDisk;
use pagestore_storage::{ChangeQuery, WriterCondition};
use pagestore_types::{ApiError, ErrorCode, Lsn, WriterEpoch, WriterToken, envelope::FormatLevel};

use crate::support::{
    Cluster, Database, create_additions, create_small_config, encode_commit, start_cluster,
};

async fn submit(
    database: &Database,
    epoch: WriterEpoch,
    previous_lsn: u64,
    lsn: u64,
) -> Result<Lsn, ApiError> {
    let commit = encode_commit(previous_lsn, &create_additions(lsn, 1, [0]));
    database.attachment.writer.submit_commit(epoch, commit)?.await
}

#[tokio::test(start_paused = true)]
async fn only_an_exact_resend_succeeds_and_it_applies_nothing() {
    let (mut cluster, mut server, _, mut database) = start_cluster(create_small_config()).await;
    for lsn in [10, 20, 30] {
        database.commit(create_additions(lsn, 1, [0])).await;
    }
    for _ in 0..2 {
        assert_eq!(submit(&database, database.epoch, 10, 20).await, Ok(Lsn(30)));
        assert_eq!(submit(&database, database.epoch, 0, 10).await, Ok(Lsn(30)));
        let misaligned_lsns = [(10, 30), (10, 15), (15, 20), (20, 40), (31, 40)];
        let unordered_lsns = [(30, 30), (30, 25), (20, 20), (40, 30), (0, 0)];
        for (previous_lsn, lsn) in misaligned_lsns.into_iter().chain(unordered_lsns) {
            let error = submit(&database, database.epoch, previous_lsn, lsn).await.unwrap_err();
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
    let first_epoch = database.epoch;
    assert_eq!(
        database.attachment.writer.open_writer(WriterToken(2)).await,
        Ok((first_epoch.next(), Lsn(1)))
    );
    database.epoch = first_epoch.next();
    database.commit_additions(1).await;
    let server = cluster.crash_and_restart(&server, false).await;
    database.attach(&server).await;

    let error = submit(&database, first_epoch, 1, 2).await.unwrap_err();
    assert_eq!((error.code, error.final_lsn), (ErrorCode::WriterFenced, Some(Lsn(1))));
    // The commit to LSN 1 is stored, but it is not one of epoch 2.
    assert_eq!(
        submit(&database, database.epoch, 0, 1).await.unwrap_err().code,
        ErrorCode::LsnConflict
    );
    let error = submit(&database, database.epoch.next(), 2, 3).await.unwrap_err();
    assert_eq!((error.code, error.final_lsn), (ErrorCode::WriterFenced, None));
    assert_eq!(
        database.attachment.writer.open_writer(WriterToken(2)).await,
        Ok((first_epoch.next(), Lsn(2)))
    );
    let error = database.attachment.writer.open_writer(WriterToken(1)).await.unwrap_err();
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
        let error = database.attachment.writer.submit_commit(database.epoch, commit);
        assert_eq!(error.unwrap_err().code, ErrorCode::InvalidArgument);
    }
    database.commit_additions(2).await;
    database.verify(&[0, 1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn a_commit_into_expired_history_is_never_acknowledged() {
    let mut cluster = Cluster::new(create_small_config());
    let server = cluster.start_server("a", MemoryDisk::new()).await;
    let mut database = cluster.create_database(&server).await;
    for lsn in [10, 20, 30] {
        database.commit(create_additions(lsn, 1, [0])).await;
    }
    database.attachment.retention.expire_versions(Lsn(30)).await.unwrap();
    // Level 2 has stored no digests, which would still identify the commits.
    cluster.downgrade_database(&server, &mut database, FormatLevel::V2).await;
    for (previous_lsn, lsn) in [(10, 15), (10, 20), (15, 30)] {
        let error = submit(&database, database.epoch, previous_lsn, lsn).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::LsnExpired);
    }
}

#[tokio::test(start_paused = true)]
async fn a_conditional_open_fences_nobody_unless_its_condition_holds() {
    let (_cluster, _server, _, mut database) = start_cluster(create_small_config()).await;
    database.commit_additions(1).await;
    let open_writer = async |epoch, lsn| {
        let condition =
            WriterCondition { expected_epoch: Some(epoch), expected_lsn: Some(Lsn(lsn)) };
        database
            .attachment
            .writer
            .open_writer_if(WriterToken(2), condition)
            .await
            .map_err(|error| error.code)
    };
    assert_eq!(open_writer(WriterEpoch(1), 1).await, Err(ErrorCode::WriterFenced));
    assert_eq!(open_writer(database.epoch, 0).await, Err(ErrorCode::LsnConflict));
    database.verify(&[0]).await;
    for _ in 0..2 {
        assert_eq!(open_writer(database.epoch, 1).await, Ok((database.epoch.next(), Lsn(1))));
    }
}

#[tokio::test(start_paused = true)]
async fn changes_after_a_version_outside_the_history_have_no_page_list() {
    let (_cluster, _server, _, mut database) = start_cluster(create_small_config()).await;
    database.commit_additions(1).await;
    let (attachment, first_epoch) = (database.attachment.clone(), database.epoch);
    let read_changes = async |lsn, epoch| {
        let (after_lsn, after_epoch) = (Lsn(lsn), Some(epoch));
        let query = ChangeQuery {
            after_lsn,
            after_epoch,
            max_wait: Duration::MAX,
            may_lag: true,
            ..ChangeQuery::default()
        };
        attachment.versions.read_changes(query).await.unwrap()
    };
    let (changes, writer) =
        tokio::join!(read_changes(1, first_epoch), attachment.writer.open_writer(WriterToken(2)));
    database.epoch = writer.unwrap().0;
    assert_eq!((changes.pages, changes.writer_epoch), (Some(vec![]), database.epoch));

    database.commit_additions(1).await;
    assert_eq!(read_changes(1, first_epoch).await.pages, Some(vec![0]));
    for (lsn, epoch) in [(2, first_epoch), (3, database.epoch), (2, database.epoch.next())] {
        let changes = read_changes(lsn, epoch).await;
        assert_eq!((changes.lsn, changes.pages), (Lsn(2), None));
    }
}

#[tokio::test(start_paused = true)]
async fn a_hinted_read_waits_for_the_commit_that_adds_its_page() {
    let (_cluster, _server, _, mut database) = start_cluster(create_small_config()).await;
    database.commit_additions(1).await;
    let (attachment, max_wait) = (database.attachment.clone(), Duration::from_secs(1));
    assert_eq!(
        attachment.view.wait_for_lsn(&[0], Lsn(2), Some(Lsn(1)), max_wait).await,
        Ok(Lsn(1))
    );
    let wait = attachment.view.wait_for_lsn(&[0, 5], Lsn(2), Some(Lsn(1)), max_wait);
    assert_eq!(tokio::join!(wait, database.commit(create_additions(2, 6, [1]))).0, Ok(Lsn(2)));
}

#[tokio::test(start_paused = true)]
async fn a_commit_with_epoch_zero_is_invalid() {
    let (_cluster, _server, _, database) = start_cluster(create_small_config()).await;
    let error = submit(&database, WriterEpoch::ZERO, 0, 1).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidArgument);
}

#[tokio::test(start_paused = true)]
async fn a_commit_starts_the_epoch_of_the_next_writer_unless_it_has_stopped_waiting() {
    let (mut cluster, server, _, mut database) = start_cluster(create_small_config()).await;
    let (attachment, first_epoch) = (database.attachment.clone(), database.epoch);
    let wait_for_admission =
        |lsn| attachment.writer.wait_for_admission(Lsn(lsn), Some(WriterToken(77)));
    tokio::time::timeout(Duration::from_secs(1), wait_for_admission(0)).await.unwrap_err();
    database.commit_additions(1).await;
    assert_eq!(attachment.writer.get_admitted_epoch(), first_epoch);

    let (pending, ()) = tokio::join!(biased; wait_for_admission(1), database.commit_additions(1));
    let pending = pending.unwrap().unwrap();
    assert_eq!(pending.durability.await, Ok(Lsn(2)));
    let server = cluster.crash_and_restart(&server, false).await;
    database.attach(&server).await;
    let error = submit(&database, first_epoch, 2, 3).await.unwrap_err();
    assert_eq!((error.code, error.final_lsn), (ErrorCode::WriterFenced, Some(Lsn(2))));
    assert_eq!(submit(&database, pending.epoch, 2, 3).await, Ok(Lsn(3)));
}

#[tokio::test(start_paused = true)]
async fn commits_are_applied_in_order_whichever_tickets_are_polled_or_dropped() {
    let (_cluster, _server, _, mut database) = start_cluster(create_small_config()).await;
    // The longest pipeline exceeds what tickets apply.
    for (commit_count, drops_tickets) in [(1, true), (3, false), (3, true), (40, false)] {
        let mut tickets = Vec::new();
        for _ in 0..commit_count {
            let previous_lsn = database.history.get_last_lsn();
            let commit = create_additions(previous_lsn + 1, 1, [0]);
            let encoded = encode_commit(previous_lsn, &commit);
            tickets
                .push(database.attachment.writer.submit_commit(database.epoch, encoded).unwrap());
            database.history.append_commit(commit);
        }
        let last_lsn = database.history.get_last_lsn();
        if drops_tickets {
            tickets.clear();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        for (ticket, lsn) in tickets.into_iter().rev().zip((0..=last_lsn).rev()) {
            assert_eq!(ticket.await, Ok(Lsn(lsn)));
        }
        assert_eq!(database.attachment.view.get_durable_lsn(), Lsn(last_lsn));
    }
    database.verify(&[0]).await;
}
