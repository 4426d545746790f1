//! Shutdown racing ingest, reads and background work, and shutdown with stuck tasks.

use std::time::Duration;

use futures::future::join_all;
use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_platform::FailpointAction;
use pagestore_storage::{AttachMode, ChangeQuery, StorageConfig};
use pagestore_types::{ErrorCode, Lsn, VersionQuery, WriterToken};
use tokio::time::{Instant, sleep};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_commit_admitted_before_shutdown_is_flushed() {
    let (_cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    let ingest = a.pause_at("ingest.before_apply", &database);
    let (commit, ticket) = database.submit_next();
    ingest.wait_until_reached().await;
    let release = a.start_release(&database, &b);
    sleep(Duration::from_secs(1)).await;
    assert!(!database.attachment.is_active());
    ingest.release();
    assert_eq!(ticket.unwrap().await, Ok(Lsn(1)));
    database.history.append_commit(commit);
    release.await.unwrap().unwrap();
    database.attach(&b).await;
    database.verify(&[0]).await;
}

#[tokio::test(start_paused = true)]
async fn ingest_that_resumes_after_the_final_freeze_acknowledges_nothing() {
    let (_cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let ingest = a.pause_at("ingest.before_apply", &database);
    let final_flush = a.pause_at("shutdown.before_release", &database);
    let (_, ticket) = database.submit_next();
    ingest.wait_until_reached().await;
    let release = a.start_release(&database, &b);
    final_flush.wait_until_reached().await;
    ingest.release();
    assert_retryable(ticket.unwrap().await);
    assert_retryable(database.submit_next().1);
    final_flush.release();
    release.await.unwrap().unwrap();
    database.attach(&b).await;
    database.verify(&[0]).await;
    database.commit_additions(4).await;
    database.verify(&[0]).await;
}

#[tokio::test(start_paused = true)]
async fn every_request_during_shutdown_gets_a_retryable_refusal() {
    let (_cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let attachment = database.attachment.clone();
    let waiter = tokio::spawn(async move {
        attachment.view.wait_for_lsn(&[0], Lsn(9), None, Duration::MAX).await
    });
    let final_flush = a.pause_at("shutdown.before_final_flush", &database);
    let release = a.start_release(&database, &b);
    final_flush.wait_until_reached().await;
    assert_retryable(expect_prompt(waiter).await.unwrap());
    let attachment = &database.attachment;
    let check_requests = async || {
        assert_retryable(attachment.view.try_read_page(0, Lsn(1)));
        assert_retryable(attachment.view.read_page(0, Lsn(1)).await);
        assert_retryable(attachment.versions.get_status().await);
        assert_retryable(attachment.versions.find_version(VersionQuery::Lsn(Lsn(1))).await);
        assert_retryable(
            attachment
                .versions
                .read_changes(ChangeQuery { may_lag: true, ..ChangeQuery::default() })
                .await,
        );
        assert_retryable(attachment.writer.open_writer(WriterToken(9)).await);
        assert_retryable(database.submit_next().1);
        assert_retryable(attachment.flusher.flush().await);
        assert_retryable(attachment.maintenance.compact().await);
        assert_retryable(attachment.maintenance.evict().await);
        assert_retryable(attachment.retention.set_retention(Some(1)).await);
        assert_retryable(a.engine.attach(database.id, AttachMode::OnDemand).await);
    };
    expect_prompt(check_requests()).await;
    final_flush.release();
    release.await.unwrap().unwrap();
    expect_prompt(check_requests()).await;
    let refusal = a.engine.attach(database.id, AttachMode::OnDemand).await.err().unwrap();
    assert_eq!(refusal.owner, Some(Box::new(b.address)));
}

#[tokio::test(start_paused = true)]
async fn a_stalled_download_does_not_delay_shutdown() {
    let (cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(2).await;
    database.attachment.maintenance.evict().await.unwrap();
    // This chain is long enough for a regular flush to fetch its base.
    database.commit(create_additions(3, 4, std::iter::repeat_n(0, 2000))).await;
    let download = cluster.intercept(&a, RequestKind::Get, "/layers/", Interception::Stall);
    let (read, flush) = (database.start_read(1, 2), database.start_flush());
    download.wait_until_reached().await;
    expect_prompt(database.move_between(&a, &b)).await;
    assert_retryable(read.await.unwrap());
    assert_retryable(flush.await.unwrap());
    database.verify(&[0, 1]).await;
}

#[tokio::test(start_paused = true)]
async fn a_read_that_resumes_after_a_move_starts_nothing_and_returns_no_wrong_page() {
    let (cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(2).await;
    database.attachment.maintenance.evict().await.unwrap();
    let pause = a.pause_at("read.after_map_load", &database);
    let read = database.start_read(0, 2);
    pause.wait_until_reached().await;
    expect_prompt(database.move_between(&a, &b)).await;
    cluster.expect_no_operations(&a, &database, || pause.release()).await;
    assert_retryable(read.await.unwrap());
    assert_eq!(a.disk.list_files(), []);
}

#[tokio::test(start_paused = true)]
async fn a_queued_compaction_does_not_delay_a_deletion() {
    let (cluster, a, _, mut busy) = start_cluster(create_manual_config()).await;
    let mut queued = cluster.create_database(&a).await;
    busy.create_deltas(2).await;
    queued.create_deltas(2).await;
    let permit_holder = a.pause_at("compaction.before_upload", &busy);
    let _busy_compaction = busy.start_compaction();
    permit_holder.wait_until_reached().await;
    let compaction = queued.start_compaction();
    sleep(Duration::from_secs(1)).await;
    assert!(!compaction.is_finished());
    expect_prompt(a.engine.delete(queued.id)).await.unwrap();
    assert_retryable(compaction.await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_throttled_sender_is_refused_when_shutdown_begins() {
    let (_cluster, a, b, mut database) = start_cluster(create_small_config()).await;
    let flush = a.pause_at("flush.before_upload", &database);
    while database.attachment.backpressure.has_ingest_capacity(0) {
        database.commit_additions(4).await;
    }
    flush.wait_until_reached().await;
    assert_eq!(database.submit_next().1.unwrap_err().code, ErrorCode::Throttled);
    let release = a.start_release(&database, &b);
    expect_prompt(database.attachment.backpressure.wait_for_ingest_capacity(0)).await;
    assert_eq!(database.submit_next().1.unwrap_err().code, ErrorCode::Unavailable);
    expect_prompt(release).await.unwrap().unwrap();
    assert_eq!(a.engine.get_statistics().unflushed_bytes, 0);
    database.attach(&b).await;
    database.verify(&[0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_stalled_attach_does_not_delay_a_server_shutdown() {
    let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    a.start_release(&database, &b).await.unwrap().unwrap();
    let stall = cluster.intercept(&b, RequestKind::Get, "manifest", Interception::Stall);
    let (engine, id) = (b.engine.clone(), database.id);
    let attach = tokio::spawn(async move { engine.attach(id, AttachMode::OnDemand).await });
    stall.wait_until_reached().await;
    expect_prompt(b.engine.shut_down()).await;
    assert_retryable(expect_prompt(attach).await.unwrap());
    cluster.verify_after_crash(&b, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn no_paused_task_delays_a_move_or_acts_after_it() {
    for failpoint in [
        "flush.before_upload",
        "flush.before_manifest",
        "manifest.before_publish",
        "compaction.before_upload",
        "compaction.before_manifest",
        "garbage_collection.before_manifest",
        "eviction.after_selection",
        "local_file.before_unlink",
        "download.before_request",
    ] {
        let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
        database.create_deltas(3).await;
        database.commit_additions(4).await;
        database.attachment.retention.set_retention(Some(0)).await.unwrap();
        let pause = a.pause_at(failpoint, &database);
        let attachment = database.attachment.clone();
        tokio::spawn(async move {
            attachment.maintenance.evict().await?;
            attachment.maintenance.compact().await
        });
        expect_timely(pause.wait_until_reached()).await;
        expect_prompt(database.move_between(&a, &b)).await;
        cluster.expect_no_operations(&a, &database, || pause.release()).await;
        cluster.verify_after_crash(&b, &mut database).await;
    }
}

#[tokio::test(start_paused = true)]
async fn stuck_databases_do_not_delay_the_other_shutdowns() {
    let (mut cluster, a, _, stuck_flush) = start_cluster(create_manual_config()).await;
    let mut databases = join_all((0..1999).map(|_| cluster.create_database(&a))).await;
    join_all(databases.iter_mut().map(|database| database.commit_additions(4))).await;
    databases.insert(0, stuck_flush);
    databases[0].commit_additions(4).await;
    let _stuck_flush = a.pause_at("shutdown.before_final_flush", &databases[0]);
    databases[1].create_deltas(1).await;
    a.disk.set_latency(Duration::from_secs(3600));
    let _stuck_read = databases[1].start_read(0, 1);

    let (engine, start_time) = (a.engine.clone(), Instant::now());
    let shutdown = tokio::spawn(async move { engine.shut_down().await });
    sleep(Duration::from_millis(500)).await;
    assert_eq!(a.engine.get_statistics().shutdowns, 1998);
    assert_eq!(databases[0].attachment.describe().gate_holders, [("final flush".to_owned(), 1)]);
    shutdown.await.unwrap();
    assert!(start_time.elapsed() < Duration::from_secs(30));
    assert_eq!(a.engine.get_statistics().stuck_shutdowns, 1);

    let restarted = cluster.crash_and_restart(&a, false).await;
    for database in &mut databases {
        database.attach(&restarted).await;
        database.verify(&[0]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn slow_final_flushes_stay_within_max_final_flush_bytes() {
    let config = StorageConfig { max_final_flush_bytes: 100_000, ..create_manual_config() };
    let (mut cluster, a, _, _) = start_cluster(config).await;
    let mut databases = join_all((0..12).map(|_| cluster.create_database(&a))).await;
    for database in &mut databases {
        // The memory layer takes about 45,000 bytes.
        database.commit(create_additions(1, 4, std::iter::repeat_n(0, 1000))).await;
    }
    let flushes: Vec<_> =
        databases.iter().map(|it| a.pause_at("shutdown.before_final_flush", it)).collect();
    let engine = a.engine.clone();
    let shutdown = tokio::spawn(async move { engine.shut_down().await });
    sleep(Duration::from_secs(3)).await;
    assert_eq!(flushes.iter().filter(|flush| flush.get_hit_count() > 0).count(), 2);

    flushes.into_iter().for_each(|flush| flush.release());
    expect_prompt(shutdown).await.unwrap();
    let restarted = cluster.crash_and_restart(&a, false).await;
    for database in &mut databases {
        assert_eq!(cluster.read_manifest(database).await.flushed.lsn, Lsn(1));
        database.attach(&restarted).await;
        database.verify(&[0]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_final_flush_loses_nothing_and_the_source_serves_again() {
    let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let failure = a.arm("shutdown.before_release", &database, FailpointAction::Fail);
    assert_retryable(a.start_release(&database, &b).await.unwrap());
    assert_eq!(failure.get_hit_count(), 1);
    assert_retryable(b.engine.attach(database.id, AttachMode::Ordered).await);
    wait_for_background_work().await;
    database.attachment = a.engine.get_attachment(database.id).expect("it is attached unaided");
    database.commit_additions(4).await;
    assert_eq!(cluster.list_layer_keys(&database).len(), 1, "the failed flush's output is swept");
    cluster.verify_after_crash(&a, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn shutdown_ends_during_an_outage_and_loses_nothing() {
    let (mut cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    cluster.store.set_disconnected(&a.client_name, true);
    let (_, ticket) = database.submit_next();
    expect_timely(a.engine.shut_down()).await;
    assert_retryable(ticket.unwrap().await);
    cluster.verify_after_crash(&a, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_server_shutdown_paces_its_releases_and_outlasts_stuck_ones() {
    let (cluster, a, _, _) = start_cluster(create_manual_config()).await;
    join_all((1..300).map(|_| cluster.create_database(&a))).await;
    let filter = RequestFilter::for_keys("/manifest");
    let stall = cluster.store.intercept_requests(filter, Interception::Stall);
    let observe_releases = async {
        sleep(Duration::from_millis(400)).await;
        assert_eq!(stall.get_match_count(), 256);
        sleep(Duration::from_millis(400)).await;
        assert_eq!(stall.get_match_count(), 300);
        stall.release();
    };
    tokio::join!(expect_timely(a.engine.shut_down()), observe_releases);
}

#[tokio::test(start_paused = true)]
async fn the_layers_of_a_cancelled_manifest_update_are_swept_although_a_flush_follows_it() {
    let (cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(4).await;
    wait_for_background_work().await;
    let filter = RequestFilter::new(RequestKind::Put, "/manifest").with_max_match_count(1);
    let stall = cluster.store.intercept_requests(filter, Interception::Stall);
    let _compaction = database.start_compaction();
    stall.wait_until_reached().await;
    database.commit_additions(4).await;
    let flush = database.start_flush();
    sleep(Duration::from_millis(100)).await;
    // The release cancels the compaction, and the flush ends while it waits for this commit.
    let ingest = a.pause_at("ingest.before_apply", &database);
    let _submission = database.submit_next();
    ingest.wait_until_reached().await;
    let release = a.start_release(&database, &b);
    flush.await.unwrap().unwrap();
    drop(ingest);
    release.await.unwrap().unwrap();

    database.attach(&b).await;
    sleep(Duration::from_secs(600)).await;
    let layer_count = cluster.read_manifest(&database).await.layers.inline.len();
    assert_eq!(cluster.list_layer_keys(&database).len(), layer_count);
}
