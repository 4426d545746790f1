//! Pages with many unflushed records: ingest leaves images of them in the memory layer.

use pagestore_types::Lsn;

use crate::support::*;

/// Commits 100 additions to page 1, `commit_count` times.
async fn append_to_page(database: &mut Database, commit_count: usize) {
    for _ in 0..commit_count {
        let lsn = database.history.get_last_lsn() + 1;
        database.commit(create_additions(lsn, 4, [1; 100])).await;
    }
    wait_for_background_work().await;
}

#[tokio::test(start_paused = true)]
async fn a_read_of_a_long_page_stops_at_an_image_in_the_memory_layer() {
    let (_cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(1).await;
    // Nothing is cached, so a read that reaches the delta file needs I/O.
    let needs_io = |database: &Database| {
        let lsn = Lsn(database.history.get_last_lsn());
        database.attachment.view.try_read_page(1, lsn).unwrap().is_none()
    };
    append_to_page(&mut database, 2).await;
    assert!(needs_io(&database));
    append_to_page(&mut database, 1).await;
    assert!(!needs_io(&database));

    append_to_page(&mut database, 8).await;
    assert_eq!(a.engine.get_statistics().long_page_replays, 1100 / 256);
    database.verify(&[0, 1]).await;
}

#[tokio::test(start_paused = true)]
async fn an_image_in_the_memory_layer_does_not_survive_a_shrink() {
    let (_cluster, _a, _, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(1).await;
    for _ in 0..3 {
        append_to_page(&mut database, 3).await;
        database.commit_additions(1).await;
    }
    append_to_page(&mut database, 1).await;
    database.verify(&[0, 1]).await;
    database.attachment.flusher.flush().await.unwrap();
    database.verify(&[0, 1]).await;
}

#[tokio::test(start_paused = true)]
async fn a_read_of_a_page_with_very_many_records_in_one_commit_yields_its_thread() {
    let config = pagestore_storage::StorageConfig::new(1 << 30, 0);
    let (_cluster, server, _, mut database) = start_cluster(config).await;
    let _flush = server.pause_at("flush.before_upload", &database);
    database.commit(create_additions(1, 1, vec![0; 300_000])).await;
    assert_eq!(database.attachment.view.try_read_page(0, Lsn(1)), Ok(None));
    database.verify(&[0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_read_of_many_copy_records_in_a_file_without_images_yields_its_thread() {
    use pagestore_reference::{Operation, Record};

    let (mut cluster, a, _, _) =
        start_cluster(pagestore_storage::StorageConfig::new(1 << 30, 0)).await;
    let mut database =
        cluster.create_database_with_page_size(&a, pagestore_types::PageSize::MAX).await;
    database.create_deltas(1).await;
    let mut commit = create_additions(2, 4, vec![0; 20_000]);
    let operation = Operation::Copy { source: 0, destination: 3, length: 60_000 };
    commit.records = Vec::from_iter(
        commit
            .records
            .into_iter()
            .flat_map(|addition| [addition, Record { page: 0, operation: operation.clone() }]),
    );
    database.commit(commit).await;
    // With so little unflushed memory, the attach uploads the commit.
    cluster.config.max_unflushed_bytes = 256 << 10;
    // The replay after a crash does not read the older delta, so it can add no image.
    cluster.config.is_page_cache_enabled = false;
    let restarted = cluster.crash_and_restart(&a, false).await;
    database.attach(&restarted).await;
    database.verify(&[0]).await;

    // Every block is cached now, so the read is pending only where it yields.
    assert_eq!(database.attachment.view.try_read_page(0, Lsn(2)), Ok(None));
    let (mut read, mut poll_count) = (Box::pin(database.attachment.view.read_page(0, Lsn(2))), 0);
    let outcome = std::future::poll_fn(|context| {
        poll_count += 1;
        read.as_mut().poll(context)
    });
    database.check_read(0, 2, outcome.await);
    assert!(poll_count > 50, "1.2 GB were copied in {poll_count} slices");
}

#[tokio::test(start_paused = true)]
async fn a_flush_on_a_slow_disk_omits_the_images_that_it_cannot_read_in_time() {
    use std::time::Duration;

    const PAGE_COUNT: u64 = 100;
    let mut config = pagestore_storage::StorageConfig::new(1 << 30, 1 << 30);
    config.is_page_cache_enabled = false;
    let (mut cluster, a, _, mut database) = start_cluster(config).await;
    // Twenty of these writes exceed 8 KiB, and none replaces its page.
    let create_writes = |lsn, count_per_page| {
        let mut commit = create_additions(
            lsn,
            PAGE_COUNT,
            (0..PAGE_COUNT * count_per_page).map(|index| index % PAGE_COUNT),
        );
        for (index, record) in commit.records.iter_mut().enumerate() {
            let data =
                Vec::from_iter((1..PAGE_BYTES).map(|offset| (offset * offset + index) as u8));
            record.operation = pagestore_reference::Operation::Write { offset: 1, data };
        }
        commit
    };
    database.commit(create_writes(1, 1)).await;
    database.attachment.flusher.flush().await.unwrap();
    wait_for_background_work().await;
    a.engine.shut_down().await;
    let restarted = cluster.crash_and_restart(&a, true).await;
    database.attach(&restarted).await;
    wait_for_background_work().await;

    restarted.disk.set_latency(Duration::from_millis(500));
    database.commit(create_writes(2, 20)).await;
    let start_time = tokio::time::Instant::now();
    database.attachment.flusher.flush().await.unwrap();
    let duration = start_time.elapsed();
    assert!((1..5).contains(&duration.as_secs()), "the flush took {duration:?}");
    database.attachment.maintenance.evict().await.unwrap();
    database.verify(&[0, PAGE_COUNT - 1]).await;
}
