//! The one periodic task of the engine. It stands in for a timer per database: it starts flushes
//! and maintenance, and keeps memory and the local disk within their limits. It never waits for a
//! database, so a stuck one cannot stall it.

use std::{
    collections::BinaryHeap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use pagestore_scheduler::WorkClass;
use pagestore_types::ErrorCode;
use tokio::{
    task::coop::consume_budget,
    time::{Instant, sleep, timeout},
};

use crate::{Attachment, StorageEngine, files::FileServices, process::Priority};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const MIN_TICK_INTERVAL: Duration = Duration::from_millis(10);
/// How often every attachment is examined while memory is not short.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the requests for spare directories, of which a restart leaves one per database.
const MAX_SPARE_CHECKS_PER_SCAN: usize = 32;

pub(crate) async fn run_housekeeping(engine: Arc<StorageEngine>) {
    let files = &engine.files;
    tokio::join!(biased; manage_memory(&engine), manage_databases(&engine), manage_disk(files), remove_deleted_spares(&engine));
}

async fn manage_disk(files: &FileServices) {
    loop {
        files.disk_cache.free_space().await;
        sleep(SCAN_INTERVAL / 4).await;
    }
}

/// Removes the spare directories of databases that were deleted through another server.
async fn remove_deleted_spares(engine: &StorageEngine) {
    let disk_cache = &engine.files.disk_cache;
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

async fn manage_memory(engine: &StorageEngine) {
    let FileServices { config, memory, block_cache, disk_cache, .. } = &*engine.files;
    let start_time = Instant::now();
    loop {
        block_cache.set_clock(start_time.elapsed());
        disk_cache.set_clock_s(start_time.elapsed().as_secs() as u32);
        disk_cache
            .delayed_layers
            .start_due_writes(disk_cache.get_clock_s(), config.buffer_cache_bytes);
        let unflushed_bytes = memory.unflushed.get_usage();
        engine.scheduler.set_backlog(
            WorkClass::Flush,
            unflushed_bytes as f64 / config.max_unflushed_bytes as f64,
        );
        if unflushed_bytes + memory.large_commits.get_usage() > config.max_open_layer_bytes {
            start_flushes(engine).await;
        }
        block_cache.set_capacity(memory.update_cache_capacity()).await;

        sleep(MIN_TICK_INTERVAL).await;
        let _ = timeout(TICK_INTERVAL - MIN_TICK_INTERVAL, memory.pressure.notified()).await;
    }
}

async fn manage_databases(engine: &Arc<StorageEngine>) {
    loop {
        start_flushes(engine).await;
        check_attachments(engine).await;
        engine.recover_failed_databases();
        engine.remove_unused_slots().await;
        engine.redirects.remove_expired_redirects();
        sleep(SCAN_INTERVAL).await;
    }
}

async fn check_attachments(engine: &StorageEngine) {
    let (mut layer_count, mut read_depth) = (0, 0);
    let check = |attachment: &Arc<Attachment>| {
        attachment.check_maintenance();
        attachment.refresh_limits();
        attachment.check_unsaved_usage(SCAN_INTERVAL);
        attachment.sample_read_rate(SCAN_INTERVAL);
        if let Ok(map) = attachment.load_map() {
            layer_count += map.iter_files().len() as u64;
            read_depth = map.get_read_depth().max(read_depth);
        }
    };
    engine.visit_attachments(check).await;
    engine.layer_count.store(layer_count, Ordering::Relaxed);
    let backlog = read_depth as f64 / engine.files.config.compaction.get_max_read_depth() as f64;
    engine.scheduler.set_backlog(WorkClass::Compaction, backlog);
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
    let reserve_bytes = engine.files.memory.get_small_commit_reserve().unwrap_or(u64::MAX);
    let limit_bytes = engine.files.config.max_open_layer_bytes.min(reserve_bytes / 2);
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
