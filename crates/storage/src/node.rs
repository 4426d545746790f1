//! The state that all attachments of one process share.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use pagestore_bucket::Bucket;
use pagestore_commit_log::CommitLog;
use pagestore_manifest::LayerId;
use pagestore_platform::{Disk, Environment};
use pagestore_types::{ApiError, DatabaseId};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Notify, Semaphore, SemaphorePermit},
    time::Instant,
};

use crate::{
    Result, StorageConfig, StorageServices,
    cache::{BlockCache, BufferCache, DiskCache},
    ingest_pacer::IngestPacer,
    memory_budget::ByteBudget,
    panic_backoff::PanicBackoffs,
    statistics::Counters,
};

/// More would fill the foreground run queue, in which the commit log and ingest wait too.
const MAX_FOREGROUND_HANDOVER_COUNT: usize = 16;
const MAX_CONCURRENT_RELEASES: usize = 256;
const MAX_CONCURRENT_DOWNLOADS: usize = 8;
const FILE_BUFFER_PERMIT_COUNT: u32 = 64;

/// Selects a runtime, together with the connection pool whose tasks run on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// A client is waiting, and the work is short.
    Foreground,
    Background,
}

/// Files and objects. An attachment reaches them only through its revocable handle.
pub(crate) struct Resources {
    foreground_bucket: Bucket,
    background_bucket: Bucket,
    pub disk: Arc<dyn Disk>,
}

impl Resources {
    pub fn new(services: &StorageServices) -> Self {
        Self {
            foreground_bucket: services.bucket.clone(),
            background_bucket: services.background_bucket.clone(),
            disk: services.disk.clone(),
        }
    }

    pub fn get_bucket(&self, priority: Priority) -> &Bucket {
        match priority {
            Priority::Foreground => &self.foreground_bucket,
            Priority::Background => &self.background_bucket,
        }
    }
}

pub(crate) struct Node {
    pub config: StorageConfig,
    pub environment: Environment,
    pub log: CommitLog,
    pub block_cache: BlockCache,
    pub buffer_cache: BufferCache,
    pub disk_cache: DiskCache,
    pub ingest_pacer: IngestPacer,
    pub unflushed_memory: Arc<ByteBudget>,
    /// By how much the last commit that was admitted below `max_unflushed_bytes` exceeded it.
    pub unflushed_excess_bytes: AtomicU64,
    pub partial_commit_memory: Arc<ByteBudget>,
    /// Asks housekeeping to look for layers to flush before its next tick.
    pub memory_pressure: Notify,
    pub withheld_cache_bytes: AtomicU64,
    pub active_attachment_count: AtomicU64,
    /// As of the last scan of housekeeping.
    pub layer_count: AtomicU64,
    pub compaction_permits: Semaphore,
    pub download_permits: Semaphore,
    /// Bounds the connections and buffers of reads from object storage.
    pub remote_read_permits: Semaphore,
    /// Bound the connections to object storage when thousands of databases do this at once.
    pub release_permits: Semaphore,
    /// When the next search for orphans may start.
    pub next_sweep_time: Mutex<Instant>,
    pub counters: Counters,
    /// The databases that were abandoned after a panic, and are to be attached again.
    pub failed_database_ids: Mutex<Vec<DatabaseId>>,
    /// The layer objects of attached databases that are corrupt or missing.
    pub damaged_keys: Mutex<BTreeSet<String>>,
    /// The last manifest version of each attachment that ended without a handover, until the
    /// manifest has been read again.
    pub abandoned_versions: Mutex<BTreeMap<DatabaseId, u64>>,
    pub panic_backoffs: PanicBackoffs,
    file_buffer_permits: Semaphore,
    /// One permit is 1 KiB.
    replay_permits: Semaphore,
    foreground_handover_permits: Semaphore,
    foreground: Handle,
    background: Handle,
    next_sequence: AtomicU64,
}

impl Node {
    pub fn new(config: StorageConfig, services: &StorageServices) -> Self {
        Self {
            environment: services.environment.clone(),
            log: services.log.clone(),
            block_cache: BlockCache::new(&config),
            buffer_cache: BufferCache::new(&config),
            disk_cache: DiskCache::new(&config, services.disk.clone()),
            ingest_pacer: IngestPacer::default(),
            unflushed_memory: Arc::default(),
            unflushed_excess_bytes: AtomicU64::new(0),
            active_attachment_count: AtomicU64::new(0),
            layer_count: AtomicU64::new(0),
            partial_commit_memory: Arc::default(),
            memory_pressure: Notify::new(),
            withheld_cache_bytes: AtomicU64::new(0),
            compaction_permits: Semaphore::new(config.max_concurrent_compactions.max(1)),
            download_permits: Semaphore::new(MAX_CONCURRENT_DOWNLOADS),
            remote_read_permits: Semaphore::new(
                (config.file_buffer_bytes >> 19).clamp(32, 512) as usize
            ),
            release_permits: Semaphore::new(MAX_CONCURRENT_RELEASES),
            next_sweep_time: Mutex::new(Instant::now()),
            counters: Counters::default(),
            failed_database_ids: Mutex::default(),
            damaged_keys: Mutex::default(),
            abandoned_versions: Mutex::default(),
            panic_backoffs: PanicBackoffs::default(),
            file_buffer_permits: Semaphore::new(FILE_BUFFER_PERMIT_COUNT as usize),
            replay_permits: Semaphore::new((config.shared_memory_bytes >> 12).max(1) as usize),
            foreground_handover_permits: Semaphore::new(MAX_FOREGROUND_HANDOVER_COUNT),
            foreground: services.foreground.clone(),
            background: services.background.clone(),
            next_sequence: AtomicU64::new(0),
            config,
        }
    }

    pub fn get_runtime(&self, priority: Priority) -> &Handle {
        match priority {
            Priority::Foreground => &self.foreground,
            Priority::Background => &self.background,
        }
    }

    pub fn get_cache_bytes(&self) -> u64 {
        self.block_cache.get_used_bytes() + self.buffer_cache.get_used_bytes()
    }

    /// Selects the runtime of an attach or a release, which holds the permit until it ends. The
    /// excess of a burst runs in the background.
    pub fn select_handover_priority(&self) -> (Priority, Option<SemaphorePermit<'_>>) {
        match self.foreground_handover_permits.try_acquire() {
            Ok(permit) => (Priority::Foreground, Some(permit)),
            Err(_) => (Priority::Background, None),
        }
    }

    /// Returns an id that no other layer, file or directory in the cluster has.
    pub fn allocate_id(&self) -> LayerId {
        let sequence = self.next_sequence.fetch_add(1, Ordering::Relaxed);
        LayerId { log_id: self.log.get_id(), sequence }
    }

    /// Waits until a job may hold `byte_count` bytes of layer files in memory. One job gets at
    /// most a third of the buffers, so that a stuck job leaves enough for the others.
    pub async fn acquire_file_buffer(&self, byte_count: u64) -> SemaphorePermit<'_> {
        let permit_bytes = self.config.file_buffer_bytes / u64::from(FILE_BUFFER_PERMIT_COUNT);
        let permit_count = byte_count.div_ceil(permit_bytes.max(1));
        let permit_count = permit_count.clamp(1, (FILE_BUFFER_PERMIT_COUNT / 3).into()) as u32;
        self.file_buffer_permits.acquire_many(permit_count).await.expect("it is never closed")
    }

    /// Waits until a replay may hold `byte_count` bytes, and takes them from the cache.
    pub async fn acquire_replay_memory(&self, byte_count: u64) -> impl Send {
        let permit_count = (byte_count >> 10).min(self.config.shared_memory_bytes >> 13);
        let permit = self.replay_permits.acquire_many(permit_count as u32).await;
        self.memory_pressure.notify_one();
        (permit, self.partial_commit_memory.reserve(byte_count))
    }

    /// Returns how many layer files one job may hold in memory.
    pub fn get_max_buffered_file_count(&self) -> usize {
        (self.config.file_buffer_bytes / 3 / self.config.compaction.target_layer_bytes).clamp(1, 4)
            as usize
    }

    pub async fn reach_failpoint(&self, name: &'static str, database_id: DatabaseId) -> Result<()> {
        let outcome = self.environment.failpoints.reach(name, Some(database_id)).await;
        outcome.map_err(|failure| ApiError::unavailable(failure.to_string()))
    }
}
