//! The limits and policies of the storage engine.

use std::time::Duration;

use pagestore_layers::{CompactionPolicy, MAX_BLOCK_LENGTH};

/// The default of `max_streamed_commit_bytes`, which a setting can only lower.
pub const MAX_STREAM_BYTES: u64 = 32 << 30;

const MIB: u64 = 1 << 20;
/// Below this size, the requests of a flush cost more than its content.
const MIN_MEAN_OPEN_LAYER_BYTES: u64 = 32 << 10;

#[derive(Clone, Debug)]
pub struct StorageConfig {
    /// The sum of the capacities of the memory accounts.
    pub account_bytes: u64,
    /// The most that the cache, commits and jobs use together while the cache is above its minimum.
    pub shared_memory_bytes: u64,
    /// Senders are throttled when unflushed commits occupy this much.
    pub max_unflushed_bytes: u64,
    /// Open layers are flushed when they occupy this much in all. It bounds the work of recovery.
    pub max_open_layer_bytes: u64,
    /// The memory for layer files that are being built and uploaded.
    pub file_buffer_bytes: u64,
    /// The memory for the layer files of all final flushes, apart from those of an outage's commits.
    pub max_final_flush_bytes: u64,
    /// The part of the shared memory that short-lived layers may occupy.
    pub buffer_cache_bytes: u64,
    /// The part of the shared memory for attachments. The least recently used are released to stay below it.
    pub max_attachment_bytes: u64,
    /// No attachment that is younger than this is released for its memory.
    pub min_attachment_age: Duration,
    /// A database is released after this long without a request. That returns its memory to the cache, and
    /// lets it move without an attach. It is off by default, because a released database is unavailable
    /// in an object store outage. Set it if that is acceptable. See `journal/idle-databases.md`.
    pub database_idle_timeout: Option<Duration>,
    /// The limit for the records of a commit that passes through memory and the log.
    pub max_commit_bytes: u64,
    /// The limit for the records of a commit that is sent as a stream.
    pub max_streamed_commit_bytes: u64,
    pub local_disk_bytes: u64,
    pub max_open_file_count: usize,
    /// A commit is flushed after half to all of this time at the latest. Until then, one pack of
    /// the commit log may be its only copy in object storage.
    pub max_unflushed_age: Duration,
    pub compaction: CompactionPolicy,
    /// Zero disables background compaction; `Maintenance::compact` still works.
    pub max_concurrent_compactions: usize,
    /// Compresses the chunks of layer files with LZ4, which saves storage and disk traffic.
    pub is_compression_enabled: bool,
    /// Caches compressed pages as they are stored. More of them fit, and each read decompresses one.
    pub keeps_pages_compressed: bool,
    /// Keeps the pages that reads return in the cache, as bases for later reads.
    pub is_page_cache_enabled: bool,
    /// The number of entries in one index block or commit block of a layer file.
    pub layer_block_length: usize,
    /// The number of layers in one layer list object.
    pub layer_list_length: usize,
    /// The search for unlisted objects starts one to two times this long after an attach or a
    /// failed upload, which lets uploads in flight finish first.
    pub orphan_sweep_delay: Duration,
}

impl StorageConfig {
    /// Divides the memory of the whole process, leaving room for connections and the allocator.
    pub fn new(memory_bytes: u64, local_disk_bytes: u64) -> Self {
        let file_buffer_bytes = (memory_bytes / 16).min(512 * MIB);
        let headroom_bytes = (memory_bytes / 8 + 160 * MIB).min(memory_bytes / 2);
        let shared_memory_bytes = memory_bytes - headroom_bytes;
        let max_unflushed_bytes = (shared_memory_bytes / 7).min(1024 * MIB);
        Self {
            shared_memory_bytes,
            account_bytes: shared_memory_bytes,
            max_unflushed_bytes,
            // Small and large commits each have that budget, which one large commit may exceed. So
            // all of them can be flushed at once, and no final flush waits for a stuck one.
            max_final_flush_bytes: 2 * max_unflushed_bytes + file_buffer_bytes / 2,
            max_open_layer_bytes: (shared_memory_bytes / 14).min(256 * MIB),
            file_buffer_bytes,
            // With little memory, files would leave it before an image supersedes them.
            buffer_cache_bytes: (shared_memory_bytes * 2 / 5).saturating_sub(768 * MIB),
            // It fits beside the unflushed commits and the large ones.
            max_attachment_bytes: shared_memory_bytes / 4,
            min_attachment_age: Duration::from_secs(1),
            database_idle_timeout: None,
            max_commit_bytes: (shared_memory_bytes / 13 * 6).min(1024 * MIB),
            max_streamed_commit_bytes: MAX_STREAM_BYTES,
            local_disk_bytes,
            max_open_file_count: 8192,
            max_unflushed_age: Duration::from_secs(120),
            compaction: CompactionPolicy {
                target_layer_bytes: (file_buffer_bytes / 6).clamp(MIB, 32 * MIB),
                merge_run_count: 4,
                image_run_count: 8,
            },
            max_concurrent_compactions: 3,
            is_compression_enabled: true,
            // Data that is expected to exceed memory makes capacity worth more than a microsecond.
            keeps_pages_compressed: local_disk_bytes > 2 * memory_bytes,
            is_page_cache_enabled: true,
            layer_block_length: MAX_BLOCK_LENGTH,
            layer_list_length: 256,
            orphan_sweep_delay: Duration::from_secs(15),
        }
    }

    /// Returns what the cache never lends. Without a cache, the read of each page would fetch the index
    /// blocks of all its layers again. The smallest server can spare only a sixty-fourth.
    pub fn get_min_cache_bytes(&self) -> u64 {
        (self.account_bytes / 64).max(self.account_bytes.saturating_sub(128 * MIB) / 8)
    }

    /// Returns how many layer files one job may hold in memory.
    pub fn get_max_buffered_file_count(&self) -> usize {
        (self.file_buffer_bytes / 3 / self.compaction.target_layer_bytes).clamp(1, 4) as usize
    }

    /// Returns the total size of those files.
    pub fn get_max_buffered_file_bytes(&self) -> u64 {
        self.get_max_buffered_file_count() as u64 * self.compaction.target_layer_bytes
    }

    /// Returns the most memory that one commit and its index may occupy.
    pub fn get_max_commit_memory_bytes(&self) -> u64 {
        self.get_large_commit_bytes().max(self.shared_memory_bytes / 2)
    }

    /// Returns the memory that several large commits may occupy together.
    pub fn get_large_commit_bytes(&self) -> u64 {
        self.max_commit_bytes / 3 * 4
    }

    /// Returns the memory for the commits of a store outage. Each is in the log's tail and in a layer.
    pub fn get_max_outage_bytes(&self) -> u64 {
        self.shared_memory_bytes / 3 * 2
    }

    /// Returns the memory for `layer_count` open layers. A flush costs two requests however small it
    /// is, and so does a recovery, so very many layers get more than `max_open_layer_bytes`.
    pub fn compute_open_layer_budget(&self, layer_count: usize) -> u64 {
        (layer_count as u64 * MIN_MEAN_OPEN_LAYER_BYTES)
            .min(self.max_unflushed_bytes / 2)
            .max(self.max_open_layer_bytes)
    }

    /// Returns the size at which an open layer is frozen. It is below the throttling limit, so a
    /// throttled database always has a flush to wait for.
    pub fn get_max_open_bytes_per_database(&self) -> u64 {
        self.compaction.target_layer_bytes.min(self.get_max_unflushed_bytes_per_database() / 2)
    }

    /// Returns the unflushed size at which one database's sender is throttled.
    pub fn get_max_unflushed_bytes_per_database(&self) -> u64 {
        (8 * self.compaction.target_layer_bytes).min(self.max_unflushed_bytes / 3)
    }
}
