//! Compaction and garbage collection racing reads, failures and each other.

use std::{collections::BTreeSet, time::Duration};

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_platform::FailpointAction;
use pagestore_types::{ErrorCode, Lsn};
use tokio::time::sleep;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_paused_read_keeps_the_200_remote_files_that_compaction_replaces() {
    let (cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(200).await;
    database.attachment.maintenance.evict().await.unwrap();
    let pause = a.pause_at("read.after_map_load", &database);
    let read = database.start_read(0, 199);
    pause.wait_until_reached().await;
    database.attachment.retention.set_retention(Some(0)).await.unwrap();
    database.attachment.maintenance.compact().await.unwrap();
    wait_for_background_work().await;
    assert_eq!(database.attachment.describe().layer_count, 1);
    assert_eq!(cluster.list_layer_keys(&database).len(), 201);
    pause.release();
    assert_eq!(read.await.unwrap().unwrap(), database.history.read_page(0, 199).unwrap());
    wait_for_background_work().await;
    assert_eq!((cluster.list_layer_keys(&database).len(), a.disk.list_files().len()), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_rerun_never_reuses_a_name_so_a_late_delete_is_harmless() {
    let (mut cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    cluster.store.take_requests();
    database.create_deltas(3).await;
    let failure = a.arm("compaction.before_manifest", &database, FailpointAction::Fail);
    let filter = RequestFilter::new(RequestKind::Delete, "/layers/").with_max_match_count(1);
    let late_delete = cluster.store.intercept_requests(filter, Interception::StallThenApply);
    assert_retryable(database.attachment.maintenance.compact().await);
    assert_eq!(failure.get_hit_count(), 1);
    late_delete.wait_until_reached().await;
    failure.release();
    database.attachment.maintenance.compact().await.unwrap();
    late_delete.release();
    wait_for_background_work().await;

    let mut requests = cluster.store.take_requests();
    requests.retain(|request| request.kind == RequestKind::Put && request.key.contains("/layers/"));
    let keys: BTreeSet<_> = requests.iter().map(|request| &request.key).collect();
    assert_eq!(requests.len(), keys.len());
    assert_eq!(keys.iter().filter(|key| !key.ends_with(".manifest")).count(), 6);
    cluster.verify_after_crash(&a, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_delta_that_spans_an_image_is_applied_once_whatever_is_cached() {
    let mut config = create_manual_config();
    (config.shared_memory_bytes, config.max_concurrent_compactions) = (64 << 20, 1);
    (config.compaction.merge_run_count, config.compaction.image_run_count) = (8, 8);
    config.is_compression_enabled = false;
    let (mut cluster, a, _, mut database) = start_cluster(config).await;
    database.create_deltas(3).await;
    // Its size makes garbage collection create an image without an erasure, which would split the delta.
    database.commit(create_additions(4, 4, [0; 5000])).await;
    database.attachment.flusher.flush().await.unwrap();
    for _ in 0..6 {
        database.commit(create_additions(database.history.get_last_lsn() + 1, 4, [0; 100])).await;
        sleep(Duration::from_secs(10)).await;
    }
    database.verify(&[0, 1]).await;
    // The image lands at LSN 7, in the middle of what is now one memory layer.
    database.attachment.flusher.flush().await.unwrap();
    database.verify(&[0, 1]).await;
    database.attachment.retention.expire_versions(Lsn(7)).await.unwrap();
    database.create_deltas(1).await;
    sleep(Duration::from_secs(10)).await;
    let layers = database.attachment.describe().layers;
    assert!(
        layers.iter().any(|layer| layer.kind == "image" && layer.end_lsn == Lsn(7)),
        "{layers:#?}"
    );
    assert!(layers.iter().any(|layer| layer.start_lsn < Lsn(7) && layer.end_lsn > Lsn(7)));
    database.verify(&[0, 1]).await;
    cluster.verify_after_crash(&a, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn garbage_collection_keeps_the_image_below_retained_deltas() {
    let (mut cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(2).await;
    database.attachment.maintenance.compact().await.unwrap();
    sleep(Duration::from_secs(1000)).await;
    database.create_deltas(2).await;
    database.attachment.retention.set_retention(Some(900)).await.unwrap();
    database.attachment.maintenance.compact().await.unwrap();
    let layers = database.attachment.describe().layers;
    let mut layers: Vec<_> =
        layers.iter().map(|layer| (layer.end_lsn.0, layer.kind.as_str())).collect();
    layers.sort_unstable();
    assert_eq!(layers, [(2, "image"), (4, "delta"), (4, "image")]);
    let error = database.attachment.view.read_page(0, Lsn(1)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::LsnExpired);
    cluster.verify_after_crash(&a, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn an_orphan_sweep_spares_the_output_of_a_flush_in_progress() {
    let (mut cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let a = cluster.verify_after_crash(&a, &mut database).await;
    database.commit_additions(4).await;
    let pause = a.pause_at("flush.before_manifest", &database);
    let flush = database.start_flush();
    pause.wait_until_reached().await;
    assert!(cluster.read_manifest(&database).await.layers.may_have_orphans);
    wait_for_background_work().await;
    assert!(!cluster.read_manifest(&database).await.layers.may_have_orphans);
    pause.release();
    flush.await.unwrap().unwrap();
    cluster.verify_after_crash(&a, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_compaction_whose_output_the_next_owner_swept_is_refused() {
    let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(3).await;
    let pause = a.pause_at("compaction.before_manifest", &database);
    let compaction = database.start_compaction();
    pause.wait_until_reached().await;
    assert_eq!(cluster.list_layer_keys(&database).len(), 4);
    cluster.fail_over(&mut database, &a, &b).await;
    wait_for_background_work().await;
    assert_eq!(cluster.list_layer_keys(&database).len(), 3);
    pause.release();
    assert_retryable(compaction.await.unwrap());
    wait_for_background_work().await;
    cluster.verify_after_crash(&b, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn a_sender_that_outruns_compaction_is_throttled() {
    let (cluster, a, _, mut database) = start_cluster(create_small_config()).await;
    let mut neighbor = cluster.create_database(&a).await;
    let pause = a.pause_at("compaction.before_upload", &database);
    while database.attachment.backpressure.has_ingest_capacity(0) {
        database.create_deltas(1).await;
        assert!(database.attachment.describe().read_depth <= 2 * 18);
    }
    pause.wait_until_reached().await;
    assert_eq!(database.submit_next().1.unwrap_err().code, ErrorCode::Throttled);
    expect_prompt(neighbor.create_deltas(5)).await;
    pause.release();
    expect_timely(database.commit_additions(4)).await;
    database.verify(&[0]).await;
}
