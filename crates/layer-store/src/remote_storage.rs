//! A server's access to the objects of its databases.

use std::collections::BTreeSet;

use pagestore_bucket::{Bucket, RequestPriority};
use pagestore_scheduler::{Resource, Scheduler};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{StorageConfig, process::Priority};

/// The memory of a connection, and of the longest range that one read asks for.
const BYTES_PER_READ: u64 = 512 << 10;
/// Four times the memory of a load that waits for its buffer.
const BUFFER_BYTES_PER_PENDING_LOAD: u64 = 4 << 10;
const MIN_PENDING_LOAD_COUNT: u64 = 256;

pub struct RemoteStorage {
    foreground_bucket: Bucket,
    /// These three share the background runtime's connections.
    handover_bucket: Bucket,
    flush_bucket: Bucket,
    background_bucket: Bucket,
    /// Concurrent reads of layers.
    pub reads: Resource,
    /// The capacity of `reads` that the memory allows.
    max_read_count: u64,
    /// Loads of whole layers, from their start to their end.
    pub(crate) pending_loads: Resource,
    /// The layer objects of attached databases that are corrupt or missing.
    pub damaged_keys: Mutex<BTreeSet<String>>,
    /// When the next search for orphans may start.
    pub(crate) next_sweep_time: Mutex<Instant>,
}

impl RemoteStorage {
    pub fn new(
        config: &StorageConfig,
        scheduler: &Scheduler,
        foreground_bucket: Bucket,
        background_bucket: Bucket,
    ) -> Self {
        let read_count = (config.file_buffer_bytes / BYTES_PER_READ).clamp(32, 512);
        Self {
            foreground_bucket,
            handover_bucket: background_bucket.clone().with_priority(RequestPriority::Urgent),
            flush_bucket: background_bucket.clone().with_priority(RequestPriority::Foreground),
            background_bucket: background_bucket.with_priority(RequestPriority::Background),
            max_read_count: read_count,
            reads: scheduler.create_resource("store_reads", read_count),
            pending_loads: Resource::new(
                "pending_loads",
                (config.file_buffer_bytes / BUFFER_BYTES_PER_PENDING_LOAD)
                    .max(MIN_PENDING_LOAD_COUNT),
            ),
            damaged_keys: Mutex::default(),
            next_sweep_time: Mutex::new(Instant::now()),
        }
    }

    /// An attachment calls this only through its revocable handle.
    pub fn get_bucket(&self, priority: Priority) -> &Bucket {
        match priority {
            Priority::Foreground => &self.foreground_bucket,
            Priority::Handover => &self.handover_bucket,
            Priority::Flush => &self.flush_bucket,
            Priority::Compaction | Priority::Prefetch => &self.background_bucket,
        }
    }

    /// Makes `reads` follow the limit on the store's requests. Excess reads then wait here, where databases
    /// have fair shares and an overload is refused.
    pub(crate) fn adapt_read_limit(&self) {
        let limit = self.foreground_bucket.estimate_read_concurrency();
        self.reads.set_capacity(self.max_read_count.min(limit.map_or(u64::MAX, |it| it as u64)));
    }
}
