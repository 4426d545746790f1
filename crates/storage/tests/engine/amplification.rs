//! Bytes, files and requests per unit of work, counted in scaled-down runs.

use std::{sync::Arc, time::Duration};

use pagestore_bucket::{MemoryFaults, RequestKind};
use pagestore_layers::CompactionPolicy;
use pagestore_manifest::{LayerDescriptor, LayerList, Manifest, get_manifest_key};
use pagestore_reference as reference;
use pagestore_storage::{AttachMode, StorageConfig};
use pagestore_types::{
    Commit, DatabaseId, Lsn, Operation, PageSize, RecordBatchBuilder, envelope::StoredFormat,
};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use tokio::time::{Instant, sleep_until};

use crate::support::*;

fn create_config(target_layer_bytes: u64) -> StorageConfig {
    let mut config = StorageConfig::new(1 << 30, 4 << 30);
    config.compaction.target_layer_bytes = target_layer_bytes;
    config
}

/// Writes 16 bytes to `write_count` random pages of 64 KiB, and compacts. Returns the uploaded bytes
/// and the number of images.
async fn write_sparse_pages(write_count: u64) -> (u64, usize) {
    let mut cluster = Cluster::new(create_config(64 << 10));
    let server = cluster.start_server("a", pagestore_platform::MemoryDisk::new()).await;
    let mut database = cluster.create_database_with_page_size(&server, PageSize::MAX).await;
    let (mut random, page_count) = (SmallRng::seed_from_u64(1), write_count / 4);
    for lsn in 1..=write_count / 100 {
        let records = (0..100).map(|_| {
            let (offset, data) =
                (random.random_range(0..=65_520), random.random::<[u8; 16]>().into());
            reference::Record {
                page: random.random_range(0..page_count),
                operation: reference::Operation::Write { offset, data },
            }
        });
        database.commit(reference::Commit { lsn, page_count, records: records.collect() }).await;
    }
    database.attachment.maintenance.compact().await.unwrap();
    database.verify(&[0, 1, page_count - 1]).await;
    let layers = database.attachment.describe().layers;
    (
        server.engine.get_statistics().uploaded_bytes,
        layers.iter().filter(|layer| layer.kind == "image").count(),
    )
}

#[tokio::test(start_paused = true)]
async fn images_of_sparse_pages_cost_what_the_pages_contain() {
    for write_count in [4000, 40_000] {
        let (uploaded_bytes, image_count) = write_sparse_pages(write_count).await;
        println!("{write_count} writes: {uploaded_bytes} bytes, {image_count} images");
        assert!(uploaded_bytes < 250 * write_count);
        assert!(image_count as u64 <= write_count / 500);
    }
}

#[tokio::test(start_paused = true)]
async fn reads_of_other_pages_do_not_load_the_shrinks() {
    let (_cluster, server, _, mut database) = start_cluster(create_config(8 << 20)).await;
    database.commit_additions(4).await;
    let mut last_ticket = None;
    for lsn in 2..=800_001 {
        if !database.attachment.backpressure.has_ingest_capacity(0) {
            database.attachment.backpressure.wait_for_ingest_capacity(0).await;
        }
        let commit = Commit {
            previous_lsn: Lsn(lsn - 1),
            lsn: Lsn(lsn),
            page_count: 6 - lsn % 2,
            batches: vec![],
        };
        last_ticket =
            Some(database.attachment.writer.submit_commit(database.epoch, commit).unwrap());
    }
    let lsn = last_ticket.unwrap().await.unwrap();
    database.attachment.flusher.flush().await.unwrap();
    wait_for_background_work().await;
    database.attachment.maintenance.evict().await.unwrap();
    let count_block_reads = || {
        let statistics = server.engine.get_statistics();
        statistics.remote_block_reads + statistics.disk_block_reads
    };
    let initial_count = count_block_reads();
    for page in (0..4).cycle().take(10_000) {
        database.check_read(page, 1, database.attachment.view.read_page(page, lsn).await);
    }
    // The summary, the index block and the four chunks of the first delta.
    assert!(count_block_reads() - initial_count <= 6);
}

#[tokio::test(start_paused = true)]
async fn small_flushes_of_a_large_database_do_not_cost_a_file_per_page() {
    const PAGE_COUNT: u64 = (16 << 20) / PAGE_BYTES as u64;
    const FLUSH_COUNT: u64 = 72;
    const PAGES_PER_FLUSH: u64 = 50;
    let config = StorageConfig { is_compression_enabled: false, ..create_config(64 << 10) };
    let (mut cluster, server, _, mut database) = start_cluster(config).await;
    let operation = reference::Operation::Image { data: vec![1; PAGE_BYTES] };
    let records = (0..PAGE_COUNT)
        .map(|page| reference::Record { page, operation: operation.clone() })
        .collect();
    database.commit(reference::Commit { lsn: 1, page_count: PAGE_COUNT, records }).await;
    database.attachment.flusher.flush().await.unwrap();
    cluster.store.take_requests();
    for lsn in 2..2 + FLUSH_COUNT {
        let pages =
            (1..PAGES_PER_FLUSH).map(|index| (lsn * PAGES_PER_FLUSH + index) * 7919 % PAGE_COUNT);
        database.commit(create_additions(lsn, PAGE_COUNT, pages.chain([0]))).await;
        database.attachment.flusher.flush().await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let requests = cluster.store.take_requests().into_iter();
    let file_count =
        requests.filter(|it| it.kind == RequestKind::Put && it.key.ends_with(".delta")).count();
    // One merge into the partitions accounts for about 200. One per eight flushes would make 1,600.
    assert!((200..600).contains(&file_count), "file_count is {file_count}");
    database.verify(&[0, 101 * 7919 % PAGE_COUNT]).await;
    cluster.verify_after_crash(&server, &mut database).await;
}

#[derive(Debug)]
struct Amplification {
    /// The achieved part of the offered write rate.
    throughput: f64,
    /// Layer bytes written per record byte.
    write: f64,
    /// Files that have data of one page above its base, and the base.
    read: f64,
    /// Stored bytes per byte of the log, including the initial load, at the end.
    space: f64,
    puts_per_s: f64,
}

/// Runs a model of a 10 GiB database that receives 40 MB/s of uniform 128-byte writes on a server with
/// 2 GiB. Sizes and the rate are divided by `SCALE`, so the file counts and durations are the real ones.
async fn run_uniform_writes(policy: CompactionPolicy, duration: Duration) -> Amplification {
    const SCALE: u64 = 128;
    const PAGE_BYTES: usize = 8192;
    const PAGE_COUNT: u64 = (10 << 30) / SCALE / PAGE_BYTES as u64;
    const COMMIT_INTERVAL: Duration = Duration::from_millis(100);
    const WRITES_PER_COMMIT: u64 = 4_000_000 / SCALE / 128;

    let target_layer_bytes = policy.target_layer_bytes / SCALE;
    let compaction = CompactionPolicy { target_layer_bytes, ..policy };
    let (cluster, server, _, _) =
        start_cluster(StorageConfig { compaction, ..create_config(0) }).await;
    let page_size = PageSize::try_from(PAGE_BYTES as u64).unwrap();
    let Database { attachment, epoch, .. } =
        cluster.create_database_with_page_size(&server, page_size).await;
    let submit = async |records: RecordBatchBuilder| {
        attachment.backpressure.wait_for_ingest_capacity(records.get_byte_count() as u64).await;
        let previous_lsn = attachment.writer.get_admitted_lsn();
        let commit = Commit {
            previous_lsn,
            lsn: previous_lsn.next(),
            page_count: PAGE_COUNT,
            batches: records.finish(),
        };
        attachment.writer.submit_commit(epoch, commit)
    };
    let (mut random, mut data) = (SmallRng::seed_from_u64(1), [0; PAGE_BYTES]);
    for page in 0..PAGE_COUNT {
        let mut records = RecordBatchBuilder::default();
        random.fill_bytes(&mut data);
        records.push(page, Operation::Image { data: &data });
        submit(records).await.unwrap().await.unwrap();
    }
    attachment.flusher.flush().await.unwrap();

    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(30)));
    cluster.store.take_requests();
    let (initial, start_time) = (server.engine.get_statistics(), Instant::now());
    let mut write_lsns = vec![Vec::new(); PAGE_COUNT as usize];
    let (mut commit_count, mut put_count, mut samples) = (0, 0, Vec::new());
    while start_time.elapsed() < duration {
        let mut records = RecordBatchBuilder::default();
        for _ in 0..WRITES_PER_COMMIT {
            let (page, offset) = (random.random_range(0..PAGE_COUNT), random.random_range(0..8000));
            random.fill_bytes(&mut data[..128]);
            records.push(page, Operation::Write { offset, data: &data[..128] });
            write_lsns[page as usize].push(attachment.writer.get_admitted_lsn().next());
        }
        drop(submit(records).await.unwrap());
        commit_count += 1;
        sleep_until(start_time + COMMIT_INTERVAL * commit_count).await;
        if commit_count % 50 == 0 {
            let layers = load_descriptors(&cluster, attachment.get_id());
            let file_counts = (0..100).map(|_| {
                let page = random.random_range(0..PAGE_COUNT);
                count_files_of_page(&layers, page, &write_lsns[page as usize])
            });
            samples.push(file_counts.sum::<usize>() as f64 / 100.0);
            let requests = cluster.store.take_requests().into_iter();
            put_count += requests
                .filter(|it| it.kind == RequestKind::Put && it.key.starts_with("databases/"))
                .count();
        }
    }
    let statistics = server.engine.get_statistics();
    let sample_count = samples.len() as f64;
    Amplification {
        throughput: (COMMIT_INTERVAL * commit_count).div_duration_f64(start_time.elapsed()),
        write: (statistics.uploaded_bytes - initial.uploaded_bytes) as f64
            / (statistics.ingested_bytes - initial.ingested_bytes) as f64,
        read: samples.iter().sum::<f64>() / sample_count,
        space: cluster.store.count_bytes("databases/") as f64 / statistics.ingested_bytes as f64,
        puts_per_s: put_count as f64 / duration.as_secs_f64(),
    }
}

fn load_descriptors(cluster: &Cluster, id: DatabaseId) -> Vec<Arc<LayerDescriptor>> {
    let read_object = |key: String| cluster.store.get_object(&key).unwrap();
    let mut manifest = Manifest::decode(&read_object(get_manifest_key(id))).unwrap();
    for &name in &manifest.layers.lists {
        manifest
            .layers
            .inline
            .extend(LayerList::decode(&read_object(LayerList::get_key(id, name))).unwrap().layers);
    }
    manifest.layers.inline
}

fn count_files_of_page(layers: &[Arc<LayerDescriptor>], page: u64, write_lsns: &[Lsn]) -> usize {
    let layers = layers.iter().filter(|layer| (layer.first_page..=layer.last_page).contains(&page));
    let image_lsn =
        layers.clone().filter(|layer| layer.is_image()).map(|layer| layer.end_lsn).max();
    let has_write = |layer: &&Arc<LayerDescriptor>| {
        write_lsns
            .iter()
            .any(|&lsn| Some(lsn) > image_lsn && layer.start_lsn < lsn && lsn <= layer.end_lsn)
    };
    1 + layers.filter(has_write).count()
}

#[tokio::test(start_paused = true)]
async fn compaction_of_a_large_database_keeps_up_with_uniform_writes_on_a_slow_store() {
    let policy = StorageConfig::new(2 << 30, 0).compaction;
    let result = run_uniform_writes(policy, Duration::from_secs(100)).await;
    assert!(result.throughput > 0.99 && result.write < 4.0 && result.read < 6.0, "{result:?}");
    assert!(result.space < 2.0 && result.puts_per_s < 200.0, "{result:?}");
}

#[test]
#[ignore = "prints the table in journal/large-database-compaction.md, which takes minutes"]
fn compare_policies_under_uniform_writes() {
    let print_result = |merge_run_count, image_run_count| {
        let policy = CompactionPolicy {
            merge_run_count,
            image_run_count,
            ..StorageConfig::new(2 << 30, 0).compaction
        };
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().unwrap();
        println!(
            "{policy:?}: {:.2?}",
            runtime.block_on(run_uniform_writes(policy, Duration::from_secs(300)))
        );
    };
    std::thread::scope(|scope| {
        for (merge_run_count, image_run_count) in [(2, 8), (4, 8), (2, 3), (4, 3), (2, 2)] {
            scope.spawn(move || print_result(merge_run_count, image_run_count));
        }
    });
}

#[tokio::test(start_paused = true)]
async fn the_first_read_of_a_cold_small_database_takes_two_round_trips() {
    const ROUND_TRIP: Duration = Duration::from_millis(30);
    let (cluster, a, b, mut database) = start_cluster(create_config(8 << 20)).await;
    database.create_deltas(3).await;
    a.engine.release(database.id, Some(b.address.clone())).await.unwrap();
    wait_for_background_work().await;
    cluster.store.set_faults(MemoryFaults::with_latency(ROUND_TRIP));
    let start_time = Instant::now();
    database.attachment = b.engine.attach(database.id, AttachMode::ForRead).await.unwrap();
    database.check_read(0, 3, database.attachment.view.read_page(0, Lsn(3)).await);
    assert!(start_time.elapsed() < 3 * ROUND_TRIP, "{:?}", start_time.elapsed());
}
