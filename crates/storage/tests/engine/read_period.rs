//! The reads that the source of a move serves until its destination is ready.

use std::{pin::pin, time::Duration};

use pagestore_manifest::MAX_READ_PERIOD;
use pagestore_storage::AttachMode;
use pagestore_types::{Lsn, ReadTarget, WriterToken};
use tokio::time::{sleep, timeout};

use crate::support::*;

/// Returns a database at LSN 3, with two layers and an unflushed commit, that `a` has released to `b`.
async fn start_read_period() -> (Cluster, Server, Server, Database) {
    let (cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(2).await;
    database.attachment.maintenance.evict().await.unwrap();
    database.commit_additions(4).await;
    expect_prompt(a.engine.begin_release(database.id, b.address.clone())).await.unwrap();
    (cluster, a, b, database)
}

#[tokio::test(start_paused = true)]
async fn the_source_serves_only_old_pages_while_the_destination_commits() {
    let (cluster, a, b, mut database) = start_read_period().await;
    let source = database.attachment.clone();
    assert_retryable(database.submit_next().1);
    database.attach(&b).await;
    database.commit_additions(4).await;
    for lsn in 1..=3 {
        database.check_read(0, lsn, source.view.read_page(0, Lsn(lsn)).await);
    }
    assert_retryable(source.view.wait_for_lsn(&[0], Lsn(4), None, Duration::MAX).await);
    assert_retryable(source.versions.get_status().await);
    assert_retryable(source.writer.open_writer(WriterToken(9)).await);
    assert_retryable(source.flusher.flush().await);

    expect_prompt(a.engine.finish_release(database.id)).await;
    assert_retryable(source.view.read_page(0, Lsn(1)).await);
    assert_eq!(a.disk.list_files(), []);
    cluster.expect_no_operations(&a, &database, || {}).await;
}

#[tokio::test(start_paused = true)]
async fn a_layer_that_the_destination_has_deleted_is_a_retryable_refusal() {
    let (cluster, a, b, mut database) = start_read_period().await;
    let source = database.attachment.clone();
    database.attach(&b).await;
    let released_keys = cluster.list_layer_keys(&database);
    database.attachment.retention.set_retention(Some(0)).await.unwrap();
    database.attachment.maintenance.compact().await.unwrap();
    assert!(cluster.list_layer_keys(&database).iter().all(|key| !released_keys.contains(key)));
    assert!(source.view.is_readable());
    assert_retryable(source.view.read_page(0, Lsn(2)).await);
    assert_eq!(a.engine.get_statistics().corrupt_objects, 0);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_or_a_move_back_first_ends_the_read_period() {
    for is_deletion in [true, false] {
        let (_cluster, a, _b, database) = start_read_period().await;
        match is_deletion {
            true => drop(expect_prompt(a.engine.delete(database.id)).await.unwrap()),
            false => drop(
                expect_prompt(a.engine.attach(database.id, AttachMode::Ordered)).await.unwrap(),
            ),
        }
        assert_eq!(a.engine.get_statistics().shutdowns, 1);
        assert_retryable(database.attachment.view.read_page(0, Lsn(1)).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_period_ends_by_itself_and_redirects_without_a_request() {
    let (cluster, a, b, database) = start_read_period().await;
    sleep(MAX_READ_PERIOD).await;
    assert_eq!(a.engine.get_statistics().shutdowns, 1);
    cluster.store.set_disconnected(&a.client_name, true);
    let refusal = expect_prompt(a.engine.attach(database.id, AttachMode::OnDemand)).await;
    assert_eq!(refusal.err().unwrap().owner, Some(Box::new(b.address.clone())));

    cluster.store.set_disconnected(&a.client_name, false);
    b.engine.release(database.id, Some(a.address.clone())).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    a.engine.attach(database.id, AttachMode::OnDemand).await.expect("the redirect has expired");
}

#[tokio::test(start_paused = true)]
async fn a_stuck_final_flush_does_not_extend_the_read_period() {
    let (_cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let _pause = a.pause_at("shutdown.before_final_flush", &database);
    let check_reads = async {
        sleep(MAX_READ_PERIOD / 2).await;
        database.check_read(0, 1, database.attachment.view.read_page(0, Lsn(1)).await);
        sleep(MAX_READ_PERIOD).await;
        assert_retryable(database.attachment.view.read_page(0, Lsn(1)).await);
    };
    let release = expect_timely(a.engine.begin_release(database.id, b.address.clone()));
    assert_retryable(tokio::join!(release, check_reads).0);
}

#[tokio::test(start_paused = true)]
async fn the_end_of_a_move_waits_for_an_attach_that_loses_to_the_destination() {
    let (cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(2).await;
    a.start_release(&database, &a).await.unwrap().unwrap();
    // This attach preloads both layers during its CAS.
    let pause = a.pause_at("attach.before_manifest", &database);
    let (engine, id) = (a.engine.clone(), database.id);
    let attach = tokio::spawn(async move { engine.attach(id, AttachMode::ForRead).await });
    pause.wait_until_reached().await;
    b.engine.attach(id, AttachMode::Ordered).await.unwrap();

    let mut finish_release = pin!(a.engine.finish_release(id));
    assert!(timeout(Duration::from_secs(1), &mut finish_release).await.is_err());
    drop(pause);
    expect_prompt(finish_release).await;
    cluster.expect_no_operations(&a, &database, || {}).await;
    assert_retryable(attach.await.unwrap());
}

/// The monotonic clock does not count a suspension of the machine, so no timer ends the period.
#[tokio::test(start_paused = true)]
async fn a_read_period_has_ended_for_the_first_read_after_a_suspension() {
    let (_cluster, a, _b, database) = start_read_period().await;
    let replica = a.engine.get_replica(database.id, ReadTarget::Owner).unwrap();
    a.environment.failpoints.shift_clock(MAX_READ_PERIOD.as_millis() as i64);
    assert!(a.engine.get_replica(database.id, ReadTarget::Owner).is_none());
    assert_retryable(database.attachment.view.try_read_page(0, Lsn(1)));
    // A read that has its pages already is refused too.
    assert_retryable(replica.check_lease());
}
