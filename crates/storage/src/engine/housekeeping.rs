//! The one periodic task of the engine. It stands in for a timer per database: it starts flushes
//! and maintenance, and keeps memory and the local disk within their limits. It never waits for a
//! database, so a stuck one cannot stall it.

use std::{sync::Arc, time::Duration};

use pagestore_layer_store::{FileServices, MemoryPool, Priority};
use pagestore_scheduler::{Consumer, WorkClass};
use pagestore_types::ErrorCode;
use tokio::{
    task::coop::consume_budget,
    time::{Instant, sleep, timeout},
};

use super::checks::SCAN_INTERVAL;
use crate::StorageEngine;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const MIN_TICK_INTERVAL: Duration = Duration::from_millis(10);
/// Object storage has an outage once the log's writes have been pending for this long without a success.
const OUTAGE_DELAY: Duration = Duration::from_secs(1);
/// Bounds the requests for spare directories, of which a restart leaves one per database.
const MAX_SPARE_CHECKS_PER_SCAN: usize = 32;

pub(crate) async fn run_housekeeping(engine: Arc<StorageEngine>) {
    let files = &engine.files;
    tokio::join!(
        biased;
        manage_memory(&engine),
        monitor_log(&engine),
        manage_databases(&engine),
        manage_disk(files),
        remove_deleted_spares(&engine),
        engine.attachments.expiry_clock.run_ticks(),
        engine.run_evictions(),
        engine.run_idle_evictions(),
        engine.manage_followers(),
        engine.renew_follower_leases(),
        engine.run_deferred_maintenance(),
        engine.run_early_hold_attaches(),
    );
}

async fn manage_disk(files: &FileServices) {
    loop {
        files.free_disk_space().await;
        sleep(SCAN_INTERVAL / 4).await;
    }
}

/// Removes the spare directories of databases that were deleted through another server.
async fn remove_deleted_spares(engine: &StorageEngine) {
    loop {
        for database_id in engine.files.select_spares_to_check(MAX_SPARE_CHECKS_PER_SCAN) {
            let result =
                engine.takeover.read_live_manifest(database_id, Priority::Foreground).await;
            if result.is_err_and(|error| error.code == ErrorCode::DatabaseNotFound) {
                engine.files.remove_spare_directory(database_id).await;
            }
        }
        sleep(SCAN_INTERVAL).await;
    }
}

async fn manage_memory(engine: &StorageEngine) {
    let FileServices { config, memory, .. } = &*engine.files;
    let start_time = Instant::now();
    loop {
        engine.files.advance_clock(start_time.elapsed());
        let unflushed_bytes = memory.unflushed.get_usage();
        engine.scheduler.set_backlog(
            WorkClass::Flush,
            unflushed_bytes as f64 / config.max_unflushed_bytes as f64,
        );
        let max_open_bytes = config.max_open_layer_bytes.min(compute_max_open_bytes(memory));
        if unflushed_bytes + memory.large_commits.get_usage() > max_open_bytes {
            start_flushes(engine).await;
        }
        engine.resize_cache().await;

        sleep(MIN_TICK_INTERVAL).await;
        let _ = timeout(TICK_INTERVAL - MIN_TICK_INTERVAL, memory.pressure.notified()).await;
    }
}

/// While other uses have borrowed the memory of unflushed commits, open layers get half of the rest,
/// so that a throttled sender has a flush to wait for.
fn compute_max_open_bytes(memory: &MemoryPool) -> u64 {
    let available_bytes = memory.unflushed.get_available_capacity();
    if available_bytes < memory.unflushed.get_capacity() { available_bytes / 2 } else { u64::MAX }
}

/// Charges the log's tail to the memory pool, and detects an outage that log servers bridge.
async fn monitor_log(engine: &StorageEngine) {
    let FileServices { config, memory, .. } = &*engine.files;
    let mut tail = memory.log_tail.force_acquire(Consumer::for_server(WorkClass::Commit), 0);
    let (mut stored_object_count, mut progress_time) = (0, Instant::now());
    loop {
        let log = engine.attachments.log.get_statistics();
        if log.pending_write_count == 0 || log.stored_object_count != stored_object_count {
            (stored_object_count, progress_time) = (log.stored_object_count, Instant::now());
        }
        memory.set_store_outage(
            log.responding_member_count > 0 && progress_time.elapsed() >= OUTAGE_DELAY,
        );
        tail.set_cost(log.tail_bytes);
        // All commits of an outage may be in final flushes at once, so that none waits for a stuck one.
        let outage_bytes = memory.log_tail.get_usage().saturating_sub(log.tail_bytes);
        memory.final_flushes.set_capacity(config.max_final_flush_bytes + outage_bytes);
        // In an outage the tail grows as fast as commits arrive, and its charge must keep up.
        sleep(if outage_bytes > 0 { MIN_TICK_INTERVAL } else { TICK_INTERVAL }).await;
    }
}

async fn manage_databases(engine: &Arc<StorageEngine>) {
    let mut checked_settings = None;
    loop {
        start_flushes(engine).await;
        // A change of either concerns the idle attachments too.
        let format_level = engine.files.get_bucket(Priority::Foreground).get_format_level();
        let settings = (**engine.attachments.default_limits.load(), format_level);
        engine.check_attachments(checked_settings.replace(settings) != Some(settings)).await;
        engine.recover_failed_databases();
        engine.remove_unused_slots().await;
        engine.redirects.remove_expired_redirects();
        sleep(SCAN_INTERVAL).await;
    }
}

/// Flushes the open layers that are too old, and then more until the rest fit their budget.
async fn start_flushes(engine: &StorageEngine) {
    let (layers, now) = (&engine.attachments.open_layers, Instant::now());
    for database_id in layers.list_overdue_databases(now) {
        if let Some(attachment) = engine.get_attachment(database_id) {
            attachment.flusher.start_flush();
        }
        consume_budget().await;
    }
    let FileServices { config, memory, .. } = &*engine.files;
    let open_bytes = layers.get_byte_count();
    let limit_bytes =
        config.compute_open_layer_budget(layers.count_layers()).min(compute_max_open_bytes(memory));
    if open_bytes <= limit_bytes {
        return;
    }
    let target_bytes = limit_bytes - limit_bytes / 16;
    for database_id in layers.select_databases(open_bytes - target_bytes, now) {
        if layers.get_byte_count() <= target_bytes {
            return;
        }
        engine.get_attachment(database_id).inspect(|it| it.flusher.start_flush());
        consume_budget().await;
    }
}
