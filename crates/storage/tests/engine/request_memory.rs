//! Legal requests, also cancelled ones, neither exhaust the memory nor block flushes.

use std::time::Duration;

use futures::{FutureExt, future::join_all};
use pagestore_bucket::{Interception, MemoryFaults, RequestKind};
use pagestore_manifest::{LayerCatalog, Manifest, create_manifest};
use pagestore_reference::{self as reference, Operation, Record};
use pagestore_storage::{AttachMode, StorageConfig};
use pagestore_types::{DatabaseId, ErrorCode, Lsn};
use tokio::time::{sleep, timeout};

use crate::{memory::measure_peak_bytes, support::*};

/// Starts `request` 20,000 times, in groups that are cancelled after a millisecond.
async fn assert_cancellation_frees_memory<F: Future>(request: impl Fn() -> F) {
    let peak_bytes = measure_peak_bytes(async {
        for _ in 0..1000 {
            let requests = join_all((0..20).map(|_| request()));
            assert!(timeout(Duration::from_millis(1), requests).await.is_err());
        }
    });
    let peak_bytes = peak_bytes.await;
    assert!(peak_bytes < 1 << 20, "{peak_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn records_whose_index_exceeds_its_estimate_are_flushed_before_commits_stall() {
    let (cluster, server, ..) = start_cluster(StorageConfig::new(256 << 20, 0)).await;
    let mut databases = Vec::new();
    for _ in 0..6 {
        databases.push(cluster.create_database(&server).await);
    }
    for lsn in 1..=20 * 8 {
        let pages = (0..250).map(|index| lsn % 8 * 250 + index);
        let operation = Operation::Write { offset: 0, data: vec![1] };
        let records =
            Vec::from_iter(pages.map(|page| Record { page, operation: operation.clone() }));
        for database in &mut databases {
            let commit = reference::Commit { lsn, page_count: 2000, records: records.clone() };
            expect_timely(database.commit(commit)).await;
        }
    }
    assert!(
        server.engine.get_statistics().unflushed_bytes < cluster.config.max_unflushed_bytes / 3 * 2
    );
}

#[tokio::test(start_paused = true)]
async fn holds_do_not_delay_a_flush_or_a_change_of_settings() {
    let (cluster, _server, _, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(5)));
    let attachment = &database.attachment;
    let hold = |duration_s| {
        attachment.retention.hold_version(1, Lsn(1), Duration::from_secs(duration_s), None)
    };
    _ = timeout(Duration::from_millis(100), join_all((1..1000).map(hold))).await;
    expect_prompt(attachment.flusher.flush()).await.unwrap();

    let (outcomes, ()) = tokio::join!(join_all((1..1000).map(hold)), async {
        sleep(Duration::from_millis(100)).await;
        expect_prompt(attachment.settings.change_settings(|it| it.token_generation += 1))
            .await
            .unwrap();
    });
    assert!(outcomes.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn requests_that_are_cancelled_during_an_attach_retain_no_memory() {
    let (cluster, server, ..) = start_cluster(create_manual_config()).await;
    let id = DatabaseId(7);
    let manifest = Manifest::new(id, PAGE_SIZE, None, Some(server.address.clone()));
    create_manifest(&cluster.store.connect(), manifest).await.unwrap();
    let stall = cluster.intercept(&server, RequestKind::Get, &id.to_string(), Interception::Stall);
    assert_cancellation_frees_memory(|| server.engine.attach(id, AttachMode::OnDemand)).await;
    stall.release();
    expect_prompt(server.engine.attach(id, AttachMode::OnDemand)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn cancelled_resends_retain_no_memory() {
    let (_cluster, server, _, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let failpoint = server.pause_at("ingest.before_apply", &database);
    let (_, ticket) = database.submit_next();
    let commit = encode_commit(0, &database.history.get_commits()[0]);
    let resend = || database.attachment.writer.submit_commit(database.epoch, commit.clone());
    assert_cancellation_frees_memory(|| resend().unwrap()).await;

    // A writer's whole pipeline is accepted, but not any number of resends.
    let tickets = Vec::from_iter((0..1024).map(|_| resend().unwrap()));
    let outcomes = Vec::from_iter((0..4096).map(|_| resend()));
    assert_eq!(outcomes[4095].as_ref().unwrap_err().code, ErrorCode::Throttled);
    drop((outcomes, failpoint));
    assert_eq!(ticket.unwrap().await, Ok(Lsn(2)));
    assert!(join_all(tickets).await.iter().all(|outcome| *outcome == Ok(Lsn(2))));
}

#[tokio::test(start_paused = true)]
async fn cancelled_flushes_retain_no_memory() {
    let (_cluster, server, _, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let failpoint = server.pause_at("flush.before_upload", &database);
    assert_cancellation_frees_memory(|| database.attachment.flusher.flush()).await;
    drop(failpoint);
    expect_prompt(database.attachment.flusher.flush()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_listing_of_unflushed_pages_needs_eight_bytes_for_each() {
    const PAGE_COUNT: u64 = 200_000;
    let (_cluster, _server, _, mut database) = start_cluster(StorageConfig::new(8 << 30, 0)).await;
    let pages = (0..PAGE_COUNT).filter(|page| page % 10 != 9);
    database.commit(create_additions(1, PAGE_COUNT, pages)).await;
    let (mut ranges, mut first_page) = (Vec::new(), 0);
    while first_page != u64::MAX {
        let listing =
            database.attachment.listings.list_written_pages(first_page, Lsn(1)).map(|listing| {
                let listing = listing.unwrap();
                first_page = listing.end_page;
                ranges.extend(listing.ranges);
            });
        let peak_bytes = measure_peak_bytes(listing).await;
        assert!(peak_bytes < 10 * PAGE_COUNT as i64, "{peak_bytes} bytes");
    }
    assert!(ranges.into_iter().eq((0..PAGE_COUNT).step_by(10).map(|page| page..page + 9)));
}

#[tokio::test(start_paused = true)]
async fn reads_that_replay_megabytes_wait_for_memory() {
    assert_long_reads_wait_for_memory(false, 8000, 16).await;
}

#[tokio::test(start_paused = true)]
async fn reads_that_replay_megabytes_of_compressed_records_wait_for_memory() {
    assert_long_reads_wait_for_memory(true, 8000, 16).await;
}

#[tokio::test(start_paused = true)]
async fn many_reads_that_replay_less_than_a_megabyte_wait_for_memory() {
    assert_long_reads_wait_for_memory(false, 1900, 64).await;
}

#[tokio::test(start_paused = true)]
async fn a_stalled_read_of_megabytes_does_not_delay_an_ordinary_cold_read() {
    let (cluster, server, database) = create_page_without_image(false, 8000).await;
    let mut other = cluster.create_database(&server).await;
    other.create_deltas(6).await;
    other.attachment.maintenance.evict().await.unwrap();
    database.attachment.maintenance.evict().await.unwrap();
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(10)));
    let attachment = database.attachment.clone();
    let large_read = tokio::spawn(async move { attachment.view.read_page(0, Lsn(2)).await });
    let is_charged = || {
        let reports = server.engine.get_scheduler().list_reports();
        reports
            .iter()
            .any(|it| it.name == "large_read_bytes" && it.usage_by_class.iter().any(|it| it.1 > 0))
    };
    while !is_charged() {
        assert!(!large_read.is_finished());
        sleep(Duration::from_millis(1)).await;
    }
    let _pause = server.pause_at("download.before_request", &database);
    expect_prompt(other.attachment.view.read_page(0, Lsn(6))).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn excess_reads_that_replay_megabytes_are_refused_within_two_seconds() {
    let (cluster, _server, database) = create_page_without_image(false, 8000).await;
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(50)));
    let start_time = tokio::time::Instant::now();
    let outcomes = join_all((0..64).map(|_| database.attachment.view.read_page(0, Lsn(2)))).await;
    assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
    assert!(outcomes.iter().any(Result::is_ok));
    for outcome in outcomes {
        if !matches!(&outcome, Err(error) if error.code == pagestore_types::ErrorCode::Throttled) {
            database.check_read(0, 2, outcome);
        }
    }
}

/// Page 0 gets `record_count` records of 500 bytes at LSN 2. The server has no cache.
async fn create_page_without_image(
    is_compression_enabled: bool,
    record_count: usize,
) -> (Cluster, Server, Database) {
    let mut config = StorageConfig::new(1 << 30, 0);
    (config.max_concurrent_compactions, config.is_compression_enabled) =
        (0, is_compression_enabled);
    let (mut cluster, server, _, mut database) = start_cluster(config).await;
    database.commit_additions(1).await;
    database.attachment.flusher.flush().await.unwrap();
    let operation = Operation::Write { offset: 12, data: vec![1; 500] };
    let records = vec![Record { page: 0, operation }; record_count];
    let commit = reference::Commit { lsn: 2, page_count: 1, records };
    database.attachment.maintenance.evict().await.unwrap();
    let failpoint = server.pause_at("download.before_request", &database);
    database.commit(commit).await;
    // With so little unflushed memory, the attach uploads the commit.
    cluster.config.max_unflushed_bytes = 256 << 10;
    // The flush of a recovery has no image of the page, because it does not wait for the base.
    cluster.config.shared_memory_bytes = 0;
    let server = cluster.crash_and_restart(&server, false).await;
    database.attach(&server).await;
    drop(failpoint);
    (cluster, server, database)
}

async fn assert_long_reads_wait_for_memory(
    is_compression_enabled: bool,
    record_count: usize,
    read_count: usize,
) {
    let (_cluster, _server, database) =
        create_page_without_image(is_compression_enabled, record_count).await;
    let peak_bytes = measure_peak_bytes(async {
        for outcome in
            join_all((0..read_count).map(|_| database.attachment.view.read_page(0, Lsn(2)))).await
        {
            database.check_read(0, 2, outcome);
        }
    });
    let (peak_bytes, read_bytes) = (peak_bytes.await, 500 * record_count as i64);
    assert!(
        (read_bytes..6 * read_bytes).contains(&peak_bytes),
        "the reads took {peak_bytes} bytes"
    );
}

#[tokio::test(start_paused = true)]
async fn cancelled_reads_of_a_stalled_store_retain_a_bounded_amount_of_memory() {
    // The reads of a small layer wait for its download, and those of a large one for a shared window.
    for page_count in [100, 4000] {
        let config =
            StorageConfig { is_compression_enabled: false, ..StorageConfig::new(1 << 30, 0) };
        let (cluster, server, _, mut database) = start_cluster(config).await;
        let operation = Operation::Image { data: vec![1; PAGE_BYTES] };
        let records = (0..page_count).map(|page| Record { page, operation: operation.clone() });
        database.commit(reference::Commit { lsn: 1, page_count, records: records.collect() }).await;
        database.attachment.flusher.flush().await.unwrap();
        database.attachment.maintenance.evict().await.unwrap();
        let stall = cluster.intercept(&server, RequestKind::Get, "/layers/", Interception::Stall);
        let peak_bytes = measure_peak_bytes(async {
            for _ in 0..1000 {
                let reads = (0..20).map(|page| database.attachment.view.read_page(page, Lsn(1)));
                _ = timeout(Duration::from_millis(1), join_all(reads)).await;
            }
        });
        let peak_bytes = peak_bytes.await;
        assert!(peak_bytes < 8 << 20, "{peak_bytes} bytes at page_count {page_count}");
        drop(stall);
        expect_timely(database.verify(&[0, 99])).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_read_caches_the_blocks_that_it_has_requested() {
    let mut config = StorageConfig::new(1 << 30, 0);
    config.is_compression_enabled = false;
    let (cluster, _server, _, mut database) = start_cluster(config).await;
    let operation = Operation::Image { data: vec![1; PAGE_BYTES] };
    let records = (0..4000).map(|page| Record { page, operation: operation.clone() }).collect();
    database.commit(reference::Commit { lsn: 1, page_count: 4000, records }).await;
    database.attachment.flusher.flush().await.unwrap();
    database.attachment.maintenance.evict().await.unwrap();
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(10)));
    // Each attempt is cancelled before the store answers, as when another page of its read is refused.
    for _ in 0..3 {
        _ = timeout(Duration::from_millis(1), database.attachment.view.read_page(0, Lsn(1))).await;
        sleep(Duration::from_millis(100)).await;
    }
    assert!(database.attachment.view.try_read_page(0, Lsn(1)).unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn an_image_of_very_many_pages_lists_them_in_parts() {
    const PAGE_COUNT: u64 = 6000;
    let mut config = create_manual_config();
    config.compaction.target_layer_bytes = 8 * 1000;
    let (cluster, _server, _, mut database) = start_cluster(config).await;
    // The last page comes first, so that one partition gets all pages.
    database.commit(create_additions(1, PAGE_COUNT, [PAGE_COUNT - 1])).await;
    database.attachment.flusher.flush().await.unwrap();
    for (lsn, step) in [(2, 2), (3, 3)] {
        let pages = (0..PAGE_COUNT).step_by(step);
        database.commit_as_stream(create_additions(lsn, PAGE_COUNT, pages)).await;
    }
    database.attachment.maintenance.compact().await.unwrap();
    database.verify(&Vec::from_iter(0..PAGE_COUNT)).await;
    let manifest = cluster.read_manifest(&database).await;
    let catalog = LayerCatalog::load(&cluster.store.connect(), &manifest).await.unwrap();
    let images = catalog.iter_layers(&manifest).filter(|layer| layer.is_image());
    let first_pages = Vec::from_iter(images.map(|layer| layer.first_page));
    // Each 1,500 pages have 1,000 with data.
    assert!([1500, 3000, 4500].iter().all(|page| first_pages.contains(page)), "{first_pages:?}");
}

#[tokio::test(start_paused = true)]
async fn cancelled_changes_of_settings_do_not_delay_a_flush() {
    let (cluster, _server, _, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(5)));
    let attachment = &database.attachment;
    let changes =
        (0..1000).map(|_| attachment.settings.change_settings(|it| it.token_generation += 1));
    _ = timeout(Duration::from_millis(100), join_all(changes)).await;
    expect_prompt(attachment.flusher.flush()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn queued_changes_of_limits_do_not_delay_a_revocation() {
    let (cluster, _server, _, database) = start_cluster(create_manual_config()).await;
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(5)));
    let attachment = &database.attachment;
    let change_limit = |rate| {
        attachment.settings.change_settings(move |it| it.limits.max_reads_per_s = Some(rate))
    };
    tokio::join!(join_all((1..1000).map(change_limit)), async {
        sleep(Duration::from_millis(100)).await;
        expect_prompt(attachment.revocations.raise_token_generation(1)).await.unwrap();
    });
}

#[tokio::test(start_paused = true)]
async fn the_memory_of_a_read_does_not_depend_on_the_records_of_its_page() {
    for is_compression_enabled in [false, true] {
        let config = StorageConfig {
            max_concurrent_compactions: 0,
            is_compression_enabled,
            shared_memory_bytes: 0,
            ..StorageConfig::new(1 << 30, 0)
        };
        let (_cluster, a, b, mut database) = start_cluster(config).await;
        database.create_deltas(1).await;
        // These are 40 MB without an image.
        for lsn in 2..=9 {
            // The copies shift the writes, so the page depends on the order of the chunks.
            let create_operations = |index: u64| {
                let data = vec![(index / 7 + lsn) as u8; 400];
                [
                    Operation::Write { offset: 100, data },
                    Operation::Add { offset: 8, value: index + lsn },
                    Operation::Copy {
                        source: 8,
                        destination: 16 + index as usize / 1200 * 8,
                        length: 8,
                    },
                ]
            };
            let operations = (0..12_000).flat_map(create_operations);
            let records = operations.map(|operation| Record { page: 0, operation }).collect();
            // The final flush of a move does not wait for the base of an image.
            database.attachment.maintenance.evict().await.unwrap();
            let (source, destination) = if lsn % 2 == 0 { (&a, &b) } else { (&b, &a) };
            let _pause = source.pause_at("download.before_request", &database);
            database.commit(reference::Commit { lsn, page_count: 4, records }).await;
            database.move_between(source, destination).await;
        }
        for (lsn, is_scan) in [(9, false), (9, true), (5, false), (2, false)] {
            database.attachment.maintenance.evict().await.unwrap();
            let (view, mut outcome) = (&database.attachment.view, None);
            let peak_bytes = measure_peak_bytes(async {
                outcome = Some(match is_scan {
                    true => view.inspect_page(0, Lsn(lsn)).await,
                    false => view.read_page(0, Lsn(lsn)).await,
                });
            });
            let peak_bytes = peak_bytes.await;
            // With an image, the read would need far less.
            assert!((2 << 20..16 << 20).contains(&peak_bytes), "{peak_bytes} bytes at lsn {lsn}");
            database.check_read(0, lsn, outcome.unwrap());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn uncached_reads_start_no_more_tasks_than_they_have_permits() {
    let mut config = StorageConfig::new(256 << 20, 0);
    config.is_compression_enabled = false;
    let (cluster, server, ..) = start_cluster(config).await;
    let mut databases = Vec::new();
    for _ in 0..20 {
        let mut database = cluster.create_database(&server).await;
        let operation = Operation::Image { data: vec![1; PAGE_BYTES] };
        let records = (0..1000).map(|page| Record { page, operation: operation.clone() }).collect();
        database.commit(reference::Commit { lsn: 1, page_count: 1000, records }).await;
        database.attachment.flusher.flush().await.unwrap();
        database.attachment.maintenance.evict().await.unwrap();
        databases.push(database);
    }
    let stall = cluster.intercept(&server, RequestKind::Get, "/layers/", Interception::Stall);
    let start_reads = |it: &Database| Vec::from_iter((0..40).map(|page| it.start_read(page, 1)));
    let reads = Vec::from_iter(databases.iter().map(start_reads));
    sleep(Duration::from_millis(10)).await;
    let holders = databases.iter().flat_map(|it| it.attachment.describe().gate_holders);
    let task_count: u64 = holders.filter(|it| it.0 == "remote read").map(|it| it.1 as u64).sum();
    let reports = server.engine.get_scheduler().list_reports();
    let permit_count = reports.iter().find(|it| it.name == "store_reads").unwrap().capacity;
    assert!((1..=permit_count).contains(&task_count), "{task_count} tasks, {permit_count} permits");
    drop(stall);
    for (database, reads) in databases.iter().zip(reads) {
        for (page, outcome) in (0..).zip(join_all(reads).await) {
            database.check_read(page, 1, outcome.unwrap());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_memory_of_many_waiting_reads_does_not_grow_with_the_layers_of_their_page() {
    const READ_COUNT: usize = 500;
    let mut peak_byte_counts = Vec::new();
    for layer_count in [8, 32] {
        let config = StorageConfig {
            max_concurrent_compactions: 0,
            shared_memory_bytes: 0,
            ..StorageConfig::new(1 << 30, 0)
        };
        let (cluster, server, _, mut database) = start_cluster(config).await;
        database.create_deltas(layer_count).await;
        database.attachment.maintenance.evict().await.unwrap();
        let lsn = layer_count as u64;
        let stall = cluster.intercept(&server, RequestKind::Get, "/layers/", Interception::Stall);
        let read_page = |_| database.attachment.view.read_page(0, Lsn(lsn));
        let mut reads = join_all((0..READ_COUNT).map(read_page));
        let start_reads = async {
            assert!(timeout(Duration::from_millis(10), &mut reads).await.is_err());
        };
        peak_byte_counts.push(measure_peak_bytes(start_reads).await);
        drop(stall);
        for outcome in reads.await {
            database.check_read(0, lsn, outcome);
        }
    }
    assert!(peak_byte_counts[1] < 2 * peak_byte_counts[0], "{peak_byte_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn the_index_blocks_of_many_uncached_reads_are_charged() {
    const LAYER_COUNT: u64 = 24;
    const PAGE_COUNT: u64 = 128;
    let config = StorageConfig {
        max_concurrent_compactions: 0,
        shared_memory_bytes: 0,
        ..StorageConfig::new(1 << 30, 0)
    };
    let (cluster, _server, _, mut database) = start_cluster(config).await;
    for lsn in 1..=LAYER_COUNT {
        database.commit(create_additions(lsn, PAGE_COUNT, 0..PAGE_COUNT)).await;
        database.attachment.flusher.flush().await.unwrap();
    }
    database.attachment.maintenance.evict().await.unwrap();
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(1)));
    let peak_bytes = measure_peak_bytes(async {
        let read_page =
            |index| database.attachment.view.read_page(index % PAGE_COUNT, Lsn(LAYER_COUNT));
        let outcomes = join_all((0..1000).map(read_page)).await;
        assert!(outcomes.iter().any(Result::is_ok));
        for (index, outcome) in (0..).zip(outcomes) {
            if !matches!(&outcome, Err(error) if error.code == ErrorCode::Throttled) {
                database.check_read(index % PAGE_COUNT, LAYER_COUNT, outcome);
            }
        }
    });
    let peak_bytes = peak_bytes.await;
    assert!(peak_bytes < 24 << 20, "{peak_bytes} bytes");
}
