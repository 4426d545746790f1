//! A server's access to the objects of its databases.

use std::collections::BTreeSet;

use pagestore_bucket::Bucket;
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
    background_bucket: Bucket,
    /// Concurrent reads of layers.
    pub reads: Resource,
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
            background_bucket,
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
        if priority == Priority::Foreground {
            &self.foreground_bucket
        } else {
            &self.background_bucket
        }
    }
}
