//! Races of attaches that must neither fence a healthy server nor report intact objects as damaged.

use std::time::Duration;

use futures::future::join;
use pagestore_bucket::{Interception, MemoryFaults, RequestFilter, RequestKind};
use pagestore_platform::MemoryDisk;
use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::{AttachMode, StorageConfig};
use tokio::time::sleep;
use tracing::{Dispatch, Level, subscriber::NoSubscriber};
use tracing_subscriber::util::SubscriberInitExt;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_delayed_attach_does_not_seal_the_open_log_that_the_owner_has_inherited_from_itself() {
    let (cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let outage = cluster.intercept(&a, RequestKind::Put, ".delta", Interception::Fail);
    assert_retryable(a.start_release(&database, &a).await.unwrap());
    database.attach(&a).await;
    assert_eq!(
        cluster.read_manifest(&database).await.owner.inherited_logs[0].log_id,
        a.log.get_id()
    );
    // The seal of the inherited stream races the refusal for the owner's stream.
    let latency = Duration::from_millis(1)..=Duration::from_millis(20);
    cluster.store.set_faults(MemoryFaults { latency, ..Default::default() });
    let header_writes =
        cluster.intercept(&b, RequestKind::Put, "/header", Interception::StallThenApply);
    for _ in 0..20 {
        let refusal = b.engine.attach(database.id, AttachMode::Ordered).await.err().unwrap();
        assert_eq!(refusal.owner.as_deref(), Some(&a.address));
        assert_eq!(header_writes.get_match_count(), 0);
    }
    drop((outage, header_writes));
    database.commit_additions(4).await;
    cluster.fail_over(&mut database, &a, &b).await;
    database.verify(&[0, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn the_replay_of_a_large_commit_does_not_take_an_unfinished_upload_for_damage() {
    for has_claim in [false, true] {
        replay_large_commit_during_upload(has_claim).await;
    }
}

async fn replay_large_commit_during_upload(has_claim: bool) {
    let mut cluster = Cluster::new(create_manual_config());
    let a = cluster.start_server("a", MemoryDisk::new()).await;
    let mut database = cluster.create_database(&a).await;
    database.commit_additions(4).await;
    let _flush = cluster.intercept(&a, RequestKind::Put, ".delta", Interception::Stall);
    // Each page has so many records that the replay replaces them by an image, and so reads its base.
    let create_record = |index: u64| Record {
        page: index % 4,
        operation: Operation::Write { offset: 64, data: vec![index as u8; 400] },
    };
    let records = (0..1500).map(create_record).collect();
    database.commit(Commit { lsn: 2, page_count: 4, records }).await;

    cluster.config.compaction.target_layer_bytes = 64 << 10;
    cluster.config = StorageConfig {
        local_disk_bytes: 0,
        max_unflushed_bytes: 12 << 10,
        ..cluster.config.clone()
    };
    let b = cluster.start_server("b", MemoryDisk::new()).await;
    let filter = RequestFilter::new(RequestKind::Put, ".delta").with_client(&b.client_name);
    let first_upload =
        cluster.store.intercept_requests(filter.with_max_match_count(1), Interception::Stall);
    let finish_upload = async {
        first_upload.wait_until_reached().await;
        sleep(Duration::from_secs(2)).await;
        first_upload.release();
    };
    if has_claim {
        b.engine.start_claim(database.id, a.log.get_id()).await;
        sleep(Duration::from_millis(100)).await;
    }
    expect_timely(join(cluster.fail_over(&mut database, &a, &b), finish_upload)).await;
    assert_eq!(b.engine.list_damaged_objects(10), [""; 0]);
    database.verify(&[0, 3]).await;
}

/// Removes the layers while the owner's sweep is about to list them, and returns the logged errors.
async fn remove_layers_during_sweep(is_replaced: bool) -> String {
    let log_file = tempfile::NamedTempFile::new().unwrap();
    // With only one subscriber, `tracing` lets a thread of another test disable a callsite for all.
    let _second_subscriber = Dispatch::new(NoSubscriber::new());
    let subscriber = tracing_subscriber::fmt().with_max_level(Level::ERROR);
    let _guard = subscriber.with_writer(log_file.reopen().unwrap()).finish().set_default();
    let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(3).await;
    let a = cluster.verify_after_crash(&a, &mut database).await;
    let listing = cluster.intercept(&a, RequestKind::List, "/layers/", Interception::Stall);
    listing.wait_until_reached().await;
    let earlier_keys = cluster.list_layer_keys(&database);
    if is_replaced {
        cluster.fail_over(&mut database, &a, &b).await;
        database.attachment.maintenance.compact().await.unwrap();
        assert!(!cluster.list_layer_keys(&database).contains(&earlier_keys[0]));
    } else {
        cluster.store.connect().delete(&earlier_keys[..1]).await.unwrap();
    }
    listing.release();
    wait_for_background_work().await;
    std::fs::read_to_string(log_file).unwrap()
}

#[tokio::test(start_paused = true)]
async fn the_sweep_of_the_owner_reports_a_missing_layer() {
    assert!(remove_layers_during_sweep(false).await.contains("a layer object does not exist"));
}

#[tokio::test(start_paused = true)]
async fn the_sweep_of_a_replaced_owner_reports_no_layer_that_its_successor_has_compacted() {
    assert_eq!(remove_layers_during_sweep(true).await, "");
}
