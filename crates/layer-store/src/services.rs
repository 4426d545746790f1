//! The cache hierarchy of a server, and its periodic work.

use std::{sync::Arc, time::Duration};

use pagestore_bucket::Bucket;
use pagestore_platform::Disk;
use pagestore_scheduler::Scheduler;
use pagestore_types::DatabaseId;

use crate::{
    activity::CheckQueue,
    cache::BlockCache,
    config::StorageConfig,
    disk_cache::DiskCache,
    memory_pool::MemoryPool,
    process::{Priority, Process},
    remote_storage::RemoteStorage,
    statistics::{Counters, EngineStatistics},
};

/// What the layer files of all databases share: the cache hierarchy and the memory behind it.
pub struct FileServices {
    pub config: StorageConfig,
    pub process: Process,
    pub counters: Counters,
    pub memory: MemoryPool,
    pub check_queue: CheckQueue,
    pub(crate) block_cache: BlockCache,
    pub(crate) disk_cache: DiskCache,
    pub(crate) remote: RemoteStorage,
}

impl FileServices {
    pub fn new(
        config: StorageConfig,
        scheduler: &Scheduler,
        process: Process,
        disk: Arc<dyn Disk>,
        foreground_bucket: Bucket,
        background_bucket: Bucket,
    ) -> Arc<Self> {
        let memory = MemoryPool::new(&config, scheduler);
        Arc::new(Self {
            counters: Counters::default(),
            check_queue: CheckQueue::default(),
            block_cache: BlockCache::new(&config, &memory.arena, &process.page_hash_state),
            process,
            memory,
            disk_cache: DiskCache::new(&config, disk),
            remote: RemoteStorage::new(&config, scheduler, foreground_bucket, background_bucket),
            config,
        })
    }

    /// For work outside any attachment. An attachment calls `LayerStore::enter_bucket` instead.
    pub fn get_bucket(&self, priority: Priority) -> &Bucket {
        self.remote.get_bucket(priority)
    }

    /// Returns whether clients' reads from object storage are being refused.
    pub fn are_store_reads_overloaded(&self) -> bool {
        self.remote.reads.is_overloaded()
    }

    /// Returns the seconds since the start of the engine, as of the last [`Self::advance_clock`].
    #[inline]
    pub fn get_clock_s(&self) -> u32 {
        self.disk_cache.get_clock_s()
    }

    /// Sets the clock of the caches to `elapsed`, and starts the local writes that have become due.
    pub fn advance_clock(&self, elapsed: Duration) {
        self.remote.adapt_read_limit();
        self.block_cache.set_clock(elapsed);
        self.disk_cache.set_clock_s(elapsed.as_secs() as u32);
        let limit_bytes = self.memory.get_buffer_cache_bytes(&self.config);
        self.disk_cache.delayed_layers.start_due_writes(self.get_clock_s(), limit_bytes);
    }

    /// Gives the block cache the memory that the other accounts leave. `table_bytes` is what the
    /// engine's structures with a count and a limit of their own occupy.
    pub async fn resize_block_cache(&self, table_bytes: u64) {
        let table_bytes = table_bytes + self.disk_cache.block_files.get_memory_bytes();
        let capacity_bytes = self.memory.update_cache_capacity(table_bytes);
        self.block_cache.set_capacity(capacity_bytes).await;
    }

    /// Removes old spare directories, and keeps some space free so that writers need not wait.
    pub async fn free_disk_space(&self) {
        self.disk_cache.free_space().await;
    }

    /// Turns the directories of earlier processes into spare directories, which attaches adopt.
    pub async fn scan_directories(&self) -> std::io::Result<()> {
        self.disk_cache.scan_directories().await
    }

    /// Returns up to `max_count` databases with a spare directory that are due to be checked for deletion.
    pub fn select_spares_to_check(&self, max_count: usize) -> Vec<DatabaseId> {
        self.disk_cache.select_spares_to_check(max_count)
    }

    pub async fn remove_spare_directory(&self, database_id: DatabaseId) {
        self.disk_cache.remove_spare_directory(database_id).await;
    }

    /// Limits the cache from the next [`Self::resize_block_cache`] on. Tests force evictions with it.
    pub fn limit_cache(&self, byte_count: u64) {
        self.block_cache.max_capacity_bytes.store(byte_count, std::sync::atomic::Ordering::Relaxed);
        self.memory.pressure.notify_one();
    }

    pub fn set_max_open_file_count(&self, file_count: usize) {
        self.disk_cache.open_files.set_capacity(file_count as u64);
    }

    /// Returns the memory that caches, commits and jobs occupy.
    pub fn get_used_memory_bytes(&self) -> u64 {
        self.block_cache.get_used_bytes() + self.memory.get_borrowed_bytes()
    }

    /// Returns the keys of up to `max_count` layer objects that are corrupt or missing.
    pub fn list_damaged_objects(&self, max_count: usize) -> Vec<String> {
        self.remote.damaged_keys.lock().iter().take(max_count).cloned().collect()
    }

    /// Returns the counters and the gauges of memory and disk. The other gauges are zero.
    pub fn get_statistics(&self) -> EngineStatistics {
        let Self { memory, block_cache, disk_cache, counters, .. } = self;
        EngineStatistics {
            unflushed_bytes: memory.unflushed.get_usage() + memory.large_commits.get_usage(),
            cache_bytes: block_cache.get_used_bytes() + memory.new_files.get_usage(),
            page_directory_bytes: block_cache.get_directory_bytes(),
            arena_bytes: memory.arena.get_resident_bytes(),
            arena_buffer_bytes: memory.arena.get_buffer_bytes(),
            local_disk_bytes: disk_cache.get_used_bytes(),
            ..counters.take_snapshot()
        }
    }
}
