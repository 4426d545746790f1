//! Flushes that fail, overlap, race reads, or are cut short by a crash.

use std::time::Duration;

use futures::future::join_all;
use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_platform::FailpointAction;
use pagestore_storage::{AttachMode, StorageConfig};
use pagestore_types::{Lsn, WriterToken};
use tokio::time::sleep;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn each_record_applies_once_at_every_stage_of_a_flush_or_compaction() {
    let (_cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    for failpoint in [
        "flush.before_upload",
        "flush.before_manifest",
        "manifest.before_publish",
        "manifest.after_publish",
        "compaction.before_upload",
        "compaction.before_manifest",
    ] {
        database.create_deltas(2).await;
        database.commit_additions(4).await;
        let pause = a.pause_at(failpoint, &database);
        let compaction = database.start_compaction();
        pause.wait_until_reached().await;
        database.commit_additions(4).await;
        database.verify(&[0, 3]).await;
        pause.release();
        compaction.await.unwrap().unwrap();
        database.verify(&[0, 3]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn failing_flushes_back_off_leak_nothing_and_lose_nothing() {
    let (mut cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    let failure = a.arm("flush.before_manifest", &database, FailpointAction::Fail);
    for _ in 0..3 {
        database.commit_additions(4).await;
        assert_retryable(database.attachment.flusher.flush().await);
    }
    wait_for_background_work().await;
    assert!((10..40).contains(&failure.get_hit_count()), "{}", failure.get_hit_count());
    assert!(a.disk.list_files().len() <= 1 && cluster.list_layer_keys(&database).len() <= 1);
    assert!(database.attachment.describe().last_error.unwrap().contains("flush"));
    cluster.verify_after_crash(&a, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_newer_frozen_layer_waits_for_a_failed_older_one() {
    let (mut cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let failure = cluster.intercept(&a, RequestKind::Put, "/layers/", Interception::Fail);
    let older_flush = database.start_flush();
    failure.wait_until_reached().await;
    database.commit_additions(4).await;
    let newer_flush = database.start_flush();
    assert_retryable(older_flush.await.unwrap());
    assert_eq!(cluster.read_manifest(&database).await.flushed.lsn, Lsn(0));
    failure.release();
    newer_flush.await.unwrap().unwrap();
    assert_eq!(cluster.read_manifest(&database).await.flushed.lsn, Lsn(2));
    cluster.verify_after_crash(&a, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_flush_returns_only_after_its_manifest_is_stored() {
    let (cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let stall = cluster.intercept(&a, RequestKind::Put, "manifest", Interception::Stall);
    let first_flush = database.start_flush();
    stall.wait_until_reached().await;
    let overlapping_flush = database.start_flush();
    sleep(Duration::from_secs(20)).await;
    assert!(!first_flush.is_finished() && !overlapping_flush.is_finished());
    stall.release();
    overlapping_flush.await.unwrap().unwrap();
    assert_eq!(cluster.read_manifest(&database).await.flushed.lsn, Lsn(1));
}

#[tokio::test(start_paused = true)]
async fn a_manifest_write_that_lands_during_the_final_flush_doubles_nothing() {
    let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let filter = RequestFilter::new(RequestKind::Put, "manifest").with_max_match_count(1);
    let late_write = cluster.store.intercept_requests(filter, Interception::StallThenApply);
    let _flush = database.start_flush();
    late_write.wait_until_reached().await;
    database.commit_additions(4).await;
    let final_flush = a.pause_at("shutdown.before_release", &database);
    let release = a.start_release(&database, &b);
    final_flush.wait_until_reached().await;
    late_write.release();
    // Long enough for the cancelled flush's output to be deleted, if it wrongly could be.
    sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster.read_manifest(&database).await.flushed.lsn, Lsn(1));
    final_flush.release();
    release.await.unwrap().unwrap();
    database.attach(&b).await;
    wait_for_background_work().await;
    assert_eq!(cluster.list_layer_keys(&database).len(), 2);
    cluster.verify_after_crash(&b, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_response_to_a_manifest_write_is_not_a_conflict() {
    let (mut cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    let filter = RequestFilter::new(RequestKind::Put, "manifest").with_max_match_count(1);
    let loss = cluster.store.intercept_requests(filter, Interception::LoseResponse);
    database.create_deltas(2).await;
    assert!(loss.get_match_count() == 1 && database.attachment.is_active());
    cluster.verify_after_crash(&a, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_crash_during_recovery_loses_nothing() {
    let (mut cluster, a, _, mut database) = start_cluster(create_small_config()).await;
    let _flush = a.pause_at("flush.before_upload", &database);
    for _ in 0..15 {
        database.commit_additions(40).await;
    }
    let restarted = cluster.crash_and_restart(&a, false).await;
    let pause = restarted.pause_at("attach.before_manifest", &database);
    let (engine, id) = (restarted.engine.clone(), database.id);
    tokio::spawn(async move { engine.attach(id, AttachMode::OnDemand).await });
    pause.wait_until_reached().await;
    assert!(cluster.list_layer_keys(&database).len() > 1);
    cluster.verify_after_crash(&restarted, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_writer_epoch_survives_flushes_log_trimming_and_a_crash() {
    let (mut cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let pause = a.pause_at("flush.before_manifest", &database);
    let flush = database.start_flush();
    pause.wait_until_reached().await;
    // The manifest will cover this entry's LSN, but not its epoch.
    database.epoch = database.attachment.writer.open_writer(WriterToken(2)).await.unwrap().0;
    pause.release();
    flush.await.unwrap().unwrap();
    wait_for_background_work().await;
    assert!(cluster.read_manifest(&database).await.get_writer_epoch() < database.epoch);
    cluster.verify_after_crash(&a, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn many_small_open_layers_stay_within_the_memory_budget() {
    let config = StorageConfig {
        max_open_layer_bytes: 100_000,
        max_unflushed_bytes: 200_000,
        max_unflushed_age: Duration::from_secs(180),
        ..create_small_config()
    };
    let (mut cluster, a, _, _) = start_cluster(config).await;
    let mut databases = join_all((0..2000).map(|_| cluster.create_database(&a))).await;
    for group in databases.chunks_mut(20) {
        join_all(group.iter_mut().map(|database| database.commit_additions(8))).await;
        assert!(a.engine.get_statistics().unflushed_bytes < 240_000);
    }
    sleep(Duration::from_secs(2)).await;
    assert!((1..=100_000).contains(&a.engine.get_statistics().unflushed_bytes));
    sleep(Duration::from_secs(200)).await;
    assert_eq!(a.engine.get_statistics().unflushed_bytes, 0);

    cluster.store.take_requests();
    wait_for_background_work().await;
    assert_eq!(cluster.store.take_requests(), [], "an idle server sends no request");
    let restarted = cluster.crash_and_restart(&a, false).await;
    for database in databases.iter_mut().step_by(50) {
        database.attach(&restarted).await;
        database.verify(&[0, 7]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_exceeds_the_memory_budget_throttles_only_large_commits() {
    let config = StorageConfig { max_unflushed_bytes: 200_000, ..create_small_config() };
    let (cluster, a, _, mut large) = start_cluster(config).await;
    let _flush = a.pause_at("flush.before_upload", &large);
    large.commit_additions(20_000).await;
    let used_bytes = a.engine.get_statistics().unflushed_bytes;
    assert!(used_bytes > 400_000, "{used_bytes}");

    let (mut small_commit_count, mut flush_pauses) = (0, Vec::new());
    loop {
        let mut small = cluster.create_database(&a).await;
        assert!(!small.attachment.backpressure.has_ingest_capacity(2 << 20));
        if !small.attachment.backpressure.has_ingest_capacity(0) {
            break;
        }
        flush_pauses.push(a.pause_at("flush.before_upload", &small));
        small.commit_additions(8).await;
        small_commit_count += 1;
        assert!(a.engine.get_statistics().unflushed_bytes < used_bytes + 30_000);
    }
    assert!(small_commit_count > 1, "{small_commit_count}");
}

#[tokio::test(start_paused = true)]
async fn commits_wait_through_an_outage_while_local_reads_go_on() {
    let (mut cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(2).await;
    cluster.store.set_outage(true);
    let (commit, ticket) = database.submit_next();
    let ticket = tokio::spawn(ticket.unwrap());
    wait_for_background_work().await;
    assert!(!ticket.is_finished());
    assert_retryable(database.attachment.view.read_page(0, Lsn(3)).await);
    database.check_read(0, 2, database.attachment.view.read_page(0, Lsn(2)).await);
    cluster.store.set_outage(false);
    assert_eq!(ticket.await.unwrap(), Ok(Lsn(3)));
    database.history.append_commit(commit);
    cluster.verify_after_crash(&a, &mut database).await;
}
