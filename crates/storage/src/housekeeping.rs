//! The one periodic task of the engine. It stands in for a timer per database: it starts flushes
//! and maintenance, and keeps memory and the local disk within their limits. It never waits for a
//! database, so a stuck one cannot stall it.

use std::{
    collections::BinaryHeap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use pagestore_types::ErrorCode;
use tokio::{
    task::coop::consume_budget,
    time::{Instant, sleep, timeout},
};

use crate::{
    Attachment, StorageEngine,
    ingest_pacer::PACING_INTERVAL,
    node::{Node, Priority},
};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const MIN_TICK_INTERVAL: Duration = Duration::from_millis(10);
/// How often every attachment is examined while memory is not short.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the requests for spare directories, of which a restart leaves one per database.
const MAX_SPARE_CHECKS_PER_SCAN: usize = 32;

pub(crate) async fn run_housekeeping(engine: Arc<StorageEngine>) {
    let node = &engine.node;
    tokio::join!(biased; manage_databases(&engine), manage_disk(node), pace_ingest(node), remove_deleted_spares(&engine));
}

async fn pace_ingest(node: &Node) {
    loop {
        sleep(PACING_INTERVAL).await;
        node.ingest_pacer.adjust_limit();
    }
}

async fn manage_disk(node: &Node) {
    let start_time = Instant::now();
    loop {
        node.disk_cache.set_clock_s(start_time.elapsed().as_secs() as u32);
        node.buffer_cache.free_space(node.disk_cache.get_clock_s());
        node.disk_cache.free_space().await;
        sleep(SCAN_INTERVAL / 4).await;
    }
}

/// Removes the spare directories of databases that were deleted through another server.
async fn remove_deleted_spares(engine: &StorageEngine) {
    let disk_cache = &engine.node.disk_cache;
    loop {
        for database_id in disk_cache.select_spares_to_check(MAX_SPARE_CHECKS_PER_SCAN) {
            let result =
                engine.takeover.read_live_manifest(database_id, Priority::Foreground).await;
            if result.is_err_and(|error| error.code == ErrorCode::DatabaseNotFound) {
                disk_cache.remove_spare_directory(database_id).await;
            }
        }
        sleep(SCAN_INTERVAL).await;
    }
}

async fn manage_databases(engine: &Arc<StorageEngine>) {
    let node = &engine.node;
    let mut next_scan_time = Instant::now();
    loop {
        let unflushed_bytes = node.unflushed_memory.get_used_bytes();
        let is_scan_due = Instant::now() >= next_scan_time;
        if is_scan_due || unflushed_bytes > node.config.max_open_layer_bytes {
            start_flushes(engine).await;
            if is_scan_due {
                next_scan_time = Instant::now() + SCAN_INTERVAL;
                check_attachments(engine).await;
                engine.recover_failed_databases();
                engine.remove_unused_slots().await;
            }
        }
        // The cache always leaves room for the usual memory layers: the scattered blocks that it
        // would free on demand are of little use to an allocator.
        let reserved_bytes = unflushed_bytes.max(node.config.max_unflushed_bytes)
            + node.buffer_cache.get_used_bytes()
            + node.withheld_cache_bytes.load(Ordering::Relaxed)
            + node.partial_commit_memory.get_used_bytes();
        node.block_cache
            .set_capacity(node.config.shared_memory_bytes.saturating_sub(reserved_bytes));

        sleep(MIN_TICK_INTERVAL).await;
        let _ = timeout(TICK_INTERVAL, node.memory_pressure.notified()).await;
    }
}

async fn check_attachments(engine: &StorageEngine) {
    let mut layer_count = 0;
    let check = |attachment: &Arc<Attachment>| {
        attachment.check_maintenance();
        layer_count += attachment.load_map().map_or(0, |map| map.iter_files().len() as u64);
    };
    engine.visit_attachments(check).await;
    engine.node.layer_count.store(layer_count, Ordering::Relaxed);
}

/// Flushes the open layers that are too old, and then more until the rest fit their budget.
///
/// The product of size and age decides: flushing a large layer frees much memory for one file,
/// and an old one is unlikely to grow into a large one soon.
async fn start_flushes(engine: &StorageEngine) {
    let now = Instant::now();
    let (mut candidates, mut open_bytes) = (Vec::new(), 0);
    let inspect = |attachment: &Arc<Attachment>| match attachment.inspect_open_layer(now) {
        Some((_, _, true)) => attachment.start_flush(),
        Some((byte_count, age, false)) => {
            let priority = byte_count.saturating_mul(age.as_micros() as u64);
            candidates.push((priority, attachment.get_id(), byte_count));
            open_bytes += byte_count;
        }
        None => {}
    };
    engine.visit_attachments(inspect).await;
    let limit_bytes = engine.node.config.max_open_layer_bytes;
    if open_bytes <= limit_bytes {
        return;
    }
    let mut candidates = BinaryHeap::from(candidates);
    while open_bytes > limit_bytes - limit_bytes / 16
        && let Some((_, database_id, byte_count)) = candidates.pop()
    {
        engine.get_attachment(database_id).inspect(|attachment| attachment.start_flush());
        open_bytes -= byte_count;
        consume_budget().await;
    }
}
