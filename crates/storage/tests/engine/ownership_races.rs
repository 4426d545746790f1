//! Former owners, competing attaches and deletions.

use std::time::Duration;

use pagestore_bucket::{Interception, MemoryFaults, RequestFilter, RequestKind};
use pagestore_manifest::Ownership;
use pagestore_platform::MemoryDisk;
use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::{AttachMode, StorageConfig};
use pagestore_types::{ErrorCode, Lsn, WriterToken};
use tokio::time::sleep;

use crate::support::*;

/// Leaves too little unflushed memory for an inherited log, so an attach uploads what it replays.
fn create_replay_upload_config() -> StorageConfig {
    StorageConfig { max_unflushed_bytes: 12 << 10, ..create_manual_config() }
}

#[tokio::test(start_paused = true)]
async fn a_database_with_an_open_log_cannot_be_taken_or_deleted() {
    let (_cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let owner = Some(Box::new(a.address.clone()));
    for mode in [AttachMode::OnDemand, AttachMode::Ordered] {
        assert_eq!(b.engine.attach(database.id, mode).await.err().unwrap().owner, owner);
    }
    assert_eq!(b.engine.delete(database.id).await.unwrap_err().owner, owner);
    assert_eq!(b.engine.release(database.id, None).await.unwrap_err().owner, owner);
    database.commit_additions(4).await;
}

#[tokio::test(start_paused = true)]
async fn a_former_owner_reports_no_durable_lsn_however_long_it_was_paused() {
    for request_index in 0..4 {
        let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
        database.create_deltas(2).await;
        let former = database.attachment.clone();
        cluster.fail_over(&mut database, &a, &b).await;
        database.create_deltas(2).await;
        database.attachment.maintenance.compact().await.unwrap();
        wait_for_background_work().await;
        assert!(former.is_active(), "it has had no reason to notice");
        let submit = |previous_lsn| {
            let commit = encode_commit(previous_lsn, &create_additions(previous_lsn + 1, 4, [0]));
            former.writer.submit_commit(database.epoch, commit).unwrap()
        };
        assert_retryable(match request_index {
            0 => submit(2).await.map(drop),
            1 => submit(1).await.map(drop),
            2 => former.versions.get_status().await.map(drop),
            _ => former.writer.open_writer(WriterToken(1)).await.map(drop),
        });
        cluster.verify_after_crash(&b, &mut database).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_former_owner_does_not_mistake_collected_layers_for_corruption() {
    let (cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(2).await;
    database.attachment.maintenance.evict().await.unwrap();
    let former = database.attachment.clone();
    cluster.fail_over(&mut database, &a, &b).await;
    database.attachment.maintenance.compact().await.unwrap();
    wait_for_background_work().await;
    assert_retryable(former.view.read_page(0, Lsn(2)).await);
}

#[tokio::test(start_paused = true)]
async fn a_replaced_process_does_not_fence_its_replacement() {
    let (mut cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    let replacement = cluster.start_server("a", MemoryDisk::new()).await;
    database.attach(&replacement).await;
    let mut other = cluster.create_database(&replacement).await;
    assert_retryable(a.engine.attach(other.id, AttachMode::OnDemand).await);
    other.commit_additions(4).await;
}

#[tokio::test(start_paused = true)]
async fn a_process_without_an_exclusive_id_replaces_only_one_with_the_same_address() {
    for (port, is_replacement) in [(1, true), (2, false)] {
        let (mut cluster, a, _, database) = start_cluster(create_manual_config()).await;
        cluster.port = port;
        let server = cluster.start_server("a", MemoryDisk::new()).await;
        server.engine.set_exclusive_id(false);
        let outcome = server.engine.attach(database.id, AttachMode::OnDemand).await;
        assert_eq!(outcome.is_ok(), is_replacement, "port {port}");
        assert_eq!(a.log.confirm_ownership().await.is_err(), is_replacement, "port {port}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stale_attach_loses_to_later_generations() {
    let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    a.start_release(&database, &b).await.unwrap().unwrap();
    let pause = b.pause_at("attach.before_manifest", &database);
    let (engine, id) = (b.engine.clone(), database.id);
    let stale_attach = tokio::spawn(async move { engine.attach(id, AttachMode::Ordered).await });
    pause.wait_until_reached().await;
    database.attachment = a.engine.attach(database.id, AttachMode::Ordered).await.unwrap();
    database.create_deltas(1).await;
    database.commit_additions(4).await;
    pause.release();
    assert_retryable(stale_attach.await.unwrap());
    cluster.verify_after_crash(&a, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_takeover_finishes_while_the_former_owner_keeps_writing_its_manifest() {
    let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let latency = Duration::from_millis(100)..=Duration::from_millis(500);
    cluster.store.set_faults(MemoryFaults { latency, ..Default::default() });
    let former = database.attachment.clone();
    let updates = tokio::spawn(async move {
        let mut update_count = 0;
        while former.retention.set_retention(Some(1000 + update_count)).await.is_ok() {
            update_count += 1;
        }
        update_count
    });
    sleep(Duration::from_secs(5)).await;
    expect_timely(cluster.fail_over(&mut database, &a, &b)).await;
    assert!(updates.await.unwrap() > 3);
    cluster.verify_after_crash(&b, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_deleted_database_is_never_attached_again() {
    let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(2).await;
    database.commit_additions(4).await;
    let old_disk = a.disk.create_snapshot();
    let ingest = a.pause_at("ingest.before_apply", &database);
    let (_, ticket) = database.submit_next();
    ingest.wait_until_reached().await;
    expect_prompt(a.engine.delete(database.id)).await.unwrap();
    cluster.expect_no_operations(&a, &database, || ingest.release()).await;
    assert_retryable(ticket.unwrap().await);
    assert_eq!(a.disk.list_files(), []);

    let restarted = cluster.start_server("a", old_disk).await;
    for server in [&a, &b, &restarted] {
        let error = server.engine.attach(database.id, AttachMode::Ordered).await.err().unwrap();
        assert_eq!(error.code, ErrorCode::DatabaseNotFound);
        server.engine.delete(database.id).await.unwrap();
    }
    assert_eq!(cluster.list_layer_keys(&database).len(), 2);
    let prefix = format!("databases/{}/layers/", database.id);
    b.engine.purge(database.id).await.unwrap();
    assert_eq!(cluster.store.list_keys(&prefix), [""; 0]);
    assert_eq!(cluster.read_manifest(&database).await.owner.ownership, Ownership::Deleted);
    assert_eq!(restarted.disk.list_files(), []);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_that_loses_to_an_attach_starts_again_and_is_refused() {
    let (cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    a.start_release(&database, &b).await.unwrap().unwrap();
    let stall = cluster.intercept(&a, RequestKind::Put, "manifest", Interception::Stall);
    let (engine, id) = (a.engine.clone(), database.id);
    let deletion = tokio::spawn(async move { engine.delete(id).await });
    stall.wait_until_reached().await;
    database.attach(&b).await;
    stall.release();
    assert_eq!(deletion.await.unwrap().unwrap_err().owner, Some(Box::new(b.address.clone())));
    database.create_deltas(1).await;
    b.engine.delete(database.id).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    assert!(b.engine.get_attachment(database.id).is_none());
}

#[tokio::test(start_paused = true)]
async fn an_attach_that_loses_to_a_deletion_finds_the_tombstone() {
    let (_cluster, a, b, database) = start_cluster(create_manual_config()).await;
    a.start_release(&database, &b).await.unwrap().unwrap();
    let pause = b.pause_at("attach.before_manifest", &database);
    let (engine, id) = (b.engine.clone(), database.id);
    let attach = tokio::spawn(async move { engine.attach(id, AttachMode::OnDemand).await });
    pause.wait_until_reached().await;
    a.engine.delete(database.id).await.unwrap();
    pause.release();
    assert_eq!(attach.await.unwrap().err().unwrap().code, ErrorCode::DatabaseNotFound);
}

#[tokio::test(start_paused = true)]
async fn a_stuck_deletion_does_not_block_other_databases() {
    let (cluster, a, b, database) = start_cluster(create_manual_config()).await;
    let pause = a.pause_at("shutdown.before_tombstone", &database);
    let (engine, id) = (a.engine.clone(), database.id);
    let deletion = tokio::spawn(async move { engine.delete(id).await });
    pause.wait_until_reached().await;
    expect_prompt(async {
        let mut other = cluster.create_database(&a).await;
        other.create_deltas(1).await;
        other.move_between(&a, &b).await;
    })
    .await;
    pause.release();
    deletion.await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_cold_read_takes_at_most_five_round_trips() {
    let mut config = create_small_config();
    config.compaction.target_layer_bytes = 1 << 20;
    let (cluster, a, b, mut database) =
        start_cluster(StorageConfig { layer_list_length: 256, ..config }).await;
    for _ in 0..2 {
        database.commit_additions(20_000).await;
        database.attachment.flusher.flush().await.unwrap();
    }
    a.start_release(&database, &b).await.unwrap().unwrap();
    assert!(
        cluster
            .read_manifest(&database)
            .await
            .layers
            .inline
            .iter()
            .all(|layer| layer.byte_count > 500_000)
    );
    let round_trip = Duration::from_millis(100);
    cluster.store.set_faults(MemoryFaults::with_latency(round_trip));
    let start_time = tokio::time::Instant::now();
    database.attach(&b).await;
    database.check_read(777, 2, database.attachment.view.read_page(777, Lsn(2)).await);
    assert!(start_time.elapsed() < 6 * round_trip, "{:?}", start_time.elapsed());

    // The end of the index came with the summary.
    let start_time = tokio::time::Instant::now();
    database.check_read(19_000, 2, database.attachment.view.read_page(19_000, Lsn(2)).await);
    assert!(start_time.elapsed() < 2 * round_trip, "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn an_attach_that_loses_to_a_late_release_leaves_no_object() {
    check_attach_before_late_release(create_replay_upload_config(), 2).await;
    check_attach_before_late_release(create_manual_config(), 1).await;
}

/// `layer_count` includes the layer of the release, and any that the attach uploads before its CAS.
async fn check_attach_before_late_release(config: StorageConfig, layer_count: usize) {
    let (mut cluster, a, b, mut database) = start_cluster(config).await;
    database.commit_additions(4).await;
    let late_release = a.pause_at("shutdown.before_release", &database);
    let release = a.start_release(&database, &b);
    late_release.wait_until_reached().await;
    cluster.seal_log(&a).await;
    let pause = b.pause_at("attach.before_manifest", &database);
    let (engine, id) = (b.engine.clone(), database.id);
    let attach = tokio::spawn(async move { engine.attach(id, AttachMode::Ordered).await });
    pause.wait_until_reached().await;
    assert_eq!(cluster.list_layer_keys(&database).len(), layer_count);
    late_release.release();
    release.await.unwrap().unwrap();
    pause.release();
    database.attachment = attach.await.unwrap().unwrap();
    wait_for_background_work().await;
    assert_eq!(cluster.list_layer_keys(&database).len(), 1);
    cluster.verify_after_crash(&b, &mut database).await;
}

/// Leaves 40 commits in the log of `a` only. Server `b` replays them in several batches.
async fn prepare_batched_replay() -> (Cluster, Server, Server, Database) {
    let (mut cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    for _ in 0..40 {
        database.commit_additions(4).await;
    }
    cluster.config.compaction.target_layer_bytes = 1024;
    let b = cluster.start_server("b", MemoryDisk::new()).await;
    (cluster, a, b, database)
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_replayed_in_batches_keeps_every_version() {
    let (mut cluster, a, b, mut database) = prepare_batched_replay().await;
    cluster.fail_over(&mut database, &a, &b).await;
    assert!(cluster.read_manifest(&database).await.layers.inline.len() > 3);
    database.verify(&[0, 3]).await;
    cluster.verify_after_crash(&b, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_replay_that_fails_in_its_last_batch_leaves_no_layer() {
    let (cluster, a, b, database) = prepare_batched_replay().await;
    cluster.seal_log(&a).await;
    let mut segment_keys = cluster.store.list_keys(&format!("logs/{}/0", a.log.get_id()));
    segment_keys.retain(|key| key.ends_with(".segment"));
    let key = &segment_keys[segment_keys.len() - 2];
    cluster.store.corrupt_object(key, cluster.store.get_object(key).unwrap().len() - 1);
    let error = b.engine.attach(database.id, AttachMode::Ordered).await.err().unwrap();
    assert_eq!(error.code, ErrorCode::DataCorrupt);
    assert!(b.engine.get_statistics().uploaded_bytes > 0);
    assert_eq!(cluster.list_layer_keys(&database), Vec::<String>::new());
}

#[tokio::test(start_paused = true)]
async fn only_a_deleted_database_is_purged() {
    let (cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(2).await;
    assert_eq!(b.engine.purge(database.id).await.unwrap_err().code, ErrorCode::InvalidArgument);
    assert_eq!(cluster.list_layer_keys(&database).len(), 2);
    a.engine.delete(database.id).await.unwrap();
    b.engine.purge(database.id).await.unwrap();
    assert_eq!(cluster.list_layer_keys(&database).len(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_late_release_is_not_contradicted_by_the_replay_of_a_commit_that_it_refused() {
    check_replay_of_refused_commit(create_replay_upload_config(), 2).await;
    check_replay_of_refused_commit(create_manual_config(), 1).await;
}

/// `layer_count` includes the flushed layer, and any that the attach uploads before its CAS.
async fn check_replay_of_refused_commit(config: StorageConfig, layer_count: usize) {
    let (mut cluster, a, b, mut database) = start_cluster(config).await;
    database.create_deltas(1).await;
    let ingest = a.pause_at("ingest.before_apply", &database);
    let (_, ticket) = database.submit_next();
    ingest.wait_until_reached().await;
    let late_release =
        cluster.intercept(&a, RequestKind::Put, "/manifest", Interception::StallThenApply);
    assert_retryable(a.start_release(&database, &b).await.unwrap());
    assert_retryable(ticket.unwrap().await);

    // This attach replays the refused commit, and never learns that the release has won.
    let pause = a.pause_at("attach.before_manifest", &database);
    let (engine, id) = (a.engine.clone(), database.id);
    tokio::spawn(async move { engine.attach(id, AttachMode::Ordered).await });
    pause.wait_until_reached().await;
    assert_eq!(cluster.list_layer_keys(&database).len(), layer_count);
    late_release.release();
    sleep(Duration::from_secs(1)).await;

    database.attach(&b).await;
    assert_eq!(database.attachment.view.get_durable_lsn(), Lsn(1));
    wait_for_background_work().await;
    assert_eq!(cluster.list_layer_keys(&database).len(), 1);
    database.commit_additions(4).await;
    cluster.verify_after_crash(&b, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_long_replay_does_not_time_out_the_listing_of_its_attach() {
    let (cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    cluster.seal_log(&a).await;
    let filter = RequestFilter::new(RequestKind::List, "/layers/").with_max_match_count(1);
    let _stall = cluster.store.intercept_requests(filter, Interception::Stall);
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_secs(2)));
    database.attachment = b.engine.attach(database.id, AttachMode::Ordered).await.unwrap();
    database.verify(&[0, 1, 2, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn an_attach_that_has_lost_its_generation_does_not_report_its_swept_layers_as_corrupt() {
    let (mut cluster, a, b, mut database) =
        start_cluster(StorageConfig::new(1 << 30, 1 << 30)).await;
    let create_record =
        |page| Record { page, operation: Operation::Image { data: vec![1; PAGE_BYTES] } };
    let records = (0..4096).map(create_record).collect();
    database.commit(Commit { lsn: 1, page_count: 4096, records }).await;
    // This server replays the commit through temporary layers, which it reads from the store.
    cluster.config = StorageConfig::new(4 << 20, 0);
    cluster.config.is_compression_enabled = false;
    cluster.config.compaction.target_layer_bytes = 64 << 10;
    let loser = cluster.start_server("c", MemoryDisk::new()).await;
    cluster.seal_log(&a).await;
    let pause = loser.pause_at("download.before_request", &database);
    let (engine, id) = (loser.engine.clone(), database.id);
    let attach = tokio::spawn(async move { engine.attach(id, AttachMode::Ordered).await });
    expect_timely(pause.wait_until_reached()).await;
    let temporary_keys = cluster.list_layer_keys(&database);
    cluster.fail_over(&mut database, &a, &b).await;
    database.attachment.maintenance.compact().await.unwrap();
    assert!(cluster.store.get_object(&temporary_keys[0]).is_none());
    pause.release();
    assert_eq!(attach.await.unwrap().err().unwrap().code, ErrorCode::Unavailable);
    assert_eq!(loser.engine.get_statistics().corrupt_objects, 0);
    cluster.verify_after_crash(&b, &mut database).await;
}
