//! Reads during compaction, and the cost of reads after it.

use std::time::Duration;

use pagestore_reference::{Commit, Operation, Record};

use pagestore_types::{ErrorCode, Lsn};
use tokio::time::sleep;

use crate::support::{PAGE_BYTES, create_manual_config, create_small_config, start_cluster};

#[tokio::test(start_paused = true)]
async fn reads_during_a_200_file_compaction_are_exact() {
    let config = create_manual_config();
    let (_cluster, server, _, mut database) = start_cluster(config).await;
    for _ in 0..200 {
        database.commit_additions(8).await;
        database.attachment.flusher.flush().await.unwrap();
    }
    assert_eq!(database.attachment.describe().layer_count, 200);

    server.disk.set_latency(Duration::from_millis(1));
    let attachment = database.attachment.clone();
    let compaction = tokio::spawn(async move { attachment.maintenance.compact().await });
    let mut reads = Vec::new();
    while !compaction.is_finished() {
        let (page, lsn) = (reads.len() as u64 % 8, 200 - reads.len() as u64 * 7 % 200);
        let attachment = database.attachment.clone();
        reads.push((
            page,
            lsn,
            tokio::spawn(async move { attachment.view.read_page(page, Lsn(lsn)).await }),
        ));
        sleep(Duration::from_millis(10)).await;
    }
    compaction.await.unwrap().unwrap();
    assert!(reads.len() > 50, "only {} reads overlapped the compaction", reads.len());
    for (page, lsn, read) in reads {
        database.check_read(page, lsn, read.await.unwrap());
    }
    assert_eq!(database.attachment.describe().layer_count, 2);
    database.verify(&[0, 7, 8]).await;
}

#[tokio::test(start_paused = true)]
async fn read_depth_stays_bounded_under_continuous_flushes() {
    let (_cluster, _server, _, mut database) = start_cluster(create_small_config()).await;
    for _ in 0..300 {
        database.commit_additions(40).await;
        database.attachment.flusher.flush().await.unwrap();
        assert!(database.attachment.describe().read_depth <= 24);
    }
    database.verify(&[0, 20, 39]).await;
}

#[tokio::test(start_paused = true)]
async fn a_bulk_load_is_never_rewritten() {
    let mut config = create_small_config();
    config.compaction.target_layer_bytes = 64 * 1024;
    let (_cluster, server, _, mut database) = start_cluster(config).await;
    for lsn in 1..=200 {
        let operation = Operation::Image { data: vec![lsn as u8; PAGE_BYTES] };
        let records =
            ((lsn - 1) * 30..lsn * 30).map(|page| Record { page, operation: operation.clone() });
        database.commit(Commit { lsn, page_count: lsn * 30, records: records.collect() }).await;
    }
    database.attachment.flusher.flush().await.unwrap();
    sleep(Duration::from_secs(10)).await;
    let statistics = server.engine.get_statistics();
    assert!(statistics.uploaded_bytes < statistics.ingested_bytes * 5 / 4, "{statistics:?}");
    database.verify(&[0, 2999, 5999]).await;
}

#[tokio::test(start_paused = true)]
async fn a_version_hold_delays_expiration() {
    let (_cluster, _server, _, mut database) = start_cluster(create_small_config()).await;
    for _ in 0..10 {
        database.commit_additions(2).await;
    }
    let attachment = &database.attachment;
    attachment.retention.hold_version(7, Lsn(4), Duration::from_secs(60), None).await.unwrap();
    attachment.retention.set_retention(Some(1)).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    attachment.maintenance.compact().await.unwrap();
    assert_eq!(attachment.versions.get_status().await.unwrap().oldest_lsn, Lsn(4));
    database.verify(&[0, 1]).await;

    sleep(Duration::from_secs(60)).await;
    assert_eq!(attachment.versions.get_status().await.unwrap().oldest_lsn, Lsn(10));
    let error = attachment
        .retention
        .hold_version(7, Lsn(4), Duration::from_secs(1), None)
        .await
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::LsnExpired);
}
