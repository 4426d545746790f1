//! The memory of the engine. Commits and jobs borrow from it, and the block cache has the rest.
//!
//! Each use is a resource of its own, so that a flush never waits for the memory that it will free.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use pagestore_arena::Arena;
use pagestore_scheduler::{Consumer, Permit, Resource, Scheduler};
use tokio::sync::Notify;

use crate::StorageConfig;

/// What a file that waits for the local disk occupies beyond its content, mainly for its task.
pub(crate) const NEW_FILE_OVERHEAD_BYTES: u64 = 8 << 10;
/// Each update returns one part in this many of the recent peak to the cache.
const PEAK_DECAY_DIVISOR: u64 = 128;
/// Without a cache, the read of each page would fetch the index blocks of all its layers again.
/// It is a sixteenth of the pool of the smallest server.
const MIN_CACHE_BYTES: u64 = 2 << 20;
const MIN_CONCURRENT_FETCH_BYTES: u64 = 4 << 20;
const MIN_SCAN_BYTES: u64 = 8 << 20;
/// The arena is larger than the pool, since each size class has a slab that is not full.
const PARTIAL_SLAB_BYTES: u64 = 16 << 20;
/// A database with at most this much of `large_commits` needs no spare memory.
const MAX_SMALL_SHARE_BYTES: u64 = 3 << 20;
/// The limit for all such databases together.
const SMALL_SHARE_RESERVE_BYTES: u64 = 6 << 20;

pub struct MemoryPool {
    /// Supplies buffers. Their user must hold a permit of one of the resources below.
    pub arena: Arena,
    total_bytes: u64,
    /// The part of `final_flushes` that is outside `total_bytes`.
    final_flush_headroom_bytes: u64,
    /// Commits from their admission until their flush.
    pub unflushed: Resource,
    /// Commits that are arriving in parts, or are too large for `unflushed`.
    pub large_commits: Resource,
    /// The commit log's untrimmed segments, and the small commits of a store outage.
    pub log_tail: Resource,
    /// Layer files that are being built and uploaded.
    pub file_buffers: Resource,
    /// Layer files that have not been written to the local disk yet.
    pub new_files: Resource,
    /// Separate from the file buffers, so that no release waits for a flush or a compaction.
    pub final_flushes: Resource,
    pub downloads: Resource,
    pub replays: Resource,
    /// The records of reads that hold many for one page.
    pub large_reads: Resource,
    /// The blocks that searches fetch beside their first. Nothing waits for it.
    pub(crate) concurrent_fetches: Resource,
    /// What scans have read ahead. Nothing waits for it.
    pub(crate) scan_windows: Resource,
    /// The state of the attached databases.
    pub attachments: Resource,
    /// Asks housekeeping to flush layers and shrink the cache before its next tick.
    pub pressure: Notify,
    /// Notified when a flush has returned memory.
    pub flushed: Notify,
    /// The part of `large_commits` that has been admitted, and waits for its flush.
    pub admitted_large_commits: Resource,
    /// The part of `large_commits` for the parts of streamed commits that have not been sorted.
    pub stream_parts: Resource,
    /// The part of `large_commits` for sorting, uploading and merging them.
    pub stream_jobs: Resource,
    /// The part of `stream_jobs` for merges that can take minutes.
    pub long_stream_merges: Resource,
    /// How many merges of streamed commits have succeeded. It shows that their queue advances.
    pub stream_merge_count: AtomicU64,
    has_store_outage: AtomicBool,
    withheld_bytes: AtomicU64,
    /// The use of `large_commits` for which the process had room at its last measurement.
    max_large_commit_bytes: AtomicU64,
    peak_borrowed_bytes: AtomicU64,
}

impl MemoryPool {
    pub fn new(config: &StorageConfig, scheduler: &Scheduler) -> Self {
        let &StorageConfig { shared_memory_bytes, file_buffer_bytes, .. } = config;
        let create_resource = |name, capacity| scheduler.create_resource(name, capacity);
        // Streams last long, so they leave half of the memory for large commits to the others.
        let stream_bytes = config.get_large_commit_bytes() / 2;
        let stream_job_bytes = stream_bytes / 6 * 5;
        Self {
            arena: Arena::new(shared_memory_bytes + shared_memory_bytes / 16 + PARTIAL_SLAB_BYTES),
            total_bytes: shared_memory_bytes,
            final_flush_headroom_bytes: file_buffer_bytes,
            final_flushes: create_resource("final_flush_bytes", config.max_final_flush_bytes),
            unflushed: create_resource("unflushed_bytes", config.max_unflushed_bytes),
            large_commits: create_resource("large_commit_bytes", config.get_large_commit_bytes()),
            // Three compactions can hold `file_buffer_bytes`, and must leave room for a flush.
            file_buffers: create_resource("file_buffer_bytes", file_buffer_bytes / 3 * 4),
            new_files: create_resource(
                "new_file_bytes",
                compute_new_file_capacity(config, config.buffer_cache_bytes),
            ),
            downloads: create_resource("download_bytes", file_buffer_bytes / 4),
            replays: create_resource(
                "replay_bytes",
                (shared_memory_bytes / 6).max(file_buffer_bytes),
            ),
            large_reads: create_resource("large_read_bytes", shared_memory_bytes / 8),
            concurrent_fetches: Resource::new(
                "concurrent_fetch_bytes",
                (shared_memory_bytes / 16).max(MIN_CONCURRENT_FETCH_BYTES),
            ),
            scan_windows: Resource::new(
                "scan_window_bytes",
                (shared_memory_bytes / 6).max(MIN_SCAN_BYTES),
            ),
            log_tail: create_resource("log_tail_bytes", config.get_max_outage_bytes()),
            attachments: create_resource("attachment_bytes", config.max_attachment_bytes)
                .with_fifo_order(),
            stream_merge_count: AtomicU64::new(0),
            has_store_outage: AtomicBool::new(false),
            pressure: Notify::new(),
            flushed: Notify::new(),
            admitted_large_commits: Resource::new(
                "admitted_large_commit_bytes",
                config.max_unflushed_bytes,
            ),
            stream_parts: create_resource("stream_part_bytes", stream_bytes / 6),
            stream_jobs: create_resource("stream_job_bytes", stream_job_bytes),
            long_stream_merges: Resource::new("long_stream_merge_bytes", stream_job_bytes / 3 * 2),
            withheld_bytes: AtomicU64::new(0),
            max_large_commit_bytes: AtomicU64::new(u64::MAX),
            peak_borrowed_bytes: AtomicU64::new(0),
        }
    }

    /// Waits until a job may hold `byte_count` bytes of layer files. One job gets at most a quarter
    /// of the buffers, so that a stuck job leaves enough for the others.
    pub async fn acquire_file_buffer(&self, consumer: Consumer, byte_count: u64) -> Permit {
        self.file_buffers
            .acquire(consumer, byte_count.min(self.file_buffers.get_capacity() / 4))
            .await
    }

    /// Records that the process can allocate `byte_count` more bytes if the cache yields all that it can.
    pub fn set_spare_bytes(&self, byte_count: u64) {
        self.max_large_commit_bytes.store(self.large_commits.get_usage() + byte_count, Relaxed);
    }

    /// Reserves memory for a part of a commit. The capacity assumes a cache that can yield it, so the
    /// measured room applies too. One database alone may exceed that, or its commit could never succeed.
    /// Small shares have a reserve, so that such a commit does not stop them, nor they it.
    pub fn try_acquire_commit_part(&self, consumer: Consumer, byte_count: u64) -> Option<Permit> {
        let resource = &self.large_commits;
        let permit = resource.try_acquire(consumer, byte_count)?;
        let usage = resource.get_usage();
        if usage <= self.max_large_commit_bytes.load(Relaxed) {
            return Some(permit);
        }
        let reserved_bytes = match resource.get_consumer_usage(consumer) {
            ..=MAX_SMALL_SHARE_BYTES => resource.sum_demands_up_to(MAX_SMALL_SHARE_BYTES),
            // The commit could not be admitted before a flush, and would only occupy memory beside it.
            _ if self.get_small_commit_reserve().is_some() => return None,
            share_bytes => usage.saturating_sub(share_bytes),
        };
        (reserved_bytes <= SMALL_SHARE_RESERVE_BYTES).then_some(permit)
    }

    /// While admitted large commits alone exceed the budget for unflushed commits, no further one is
    /// admitted. Returns how much small commits may then occupy.
    pub fn get_small_commit_reserve(&self) -> Option<u64> {
        let budget_bytes = self.unflushed.get_capacity();
        (self.admitted_large_commits.get_usage() > budget_bytes).then_some(budget_bytes / 8)
    }

    /// Returns whether log servers make commits durable while object storage accepts no writes.
    pub fn has_store_outage(&self) -> bool {
        self.has_store_outage.load(Relaxed)
    }

    pub fn set_store_outage(&self, has_outage: bool) {
        if self.has_store_outage.swap(has_outage, Relaxed) != has_outage {
            tracing::info!(has_outage, "the availability of object storage has changed");
        }
    }

    /// Large commits and an outage may each take most of the pool, so each gets only what the other leaves.
    /// New files also yield to an outage. `tail_bytes` is the part of `log_tail` that is not in layers.
    ///
    /// After an outage, final flushes may copy its commits into what the trimmed tail has freed, so that
    /// none waits for a stuck one.
    pub fn divide_commit_memory(&self, config: &StorageConfig, tail_bytes: u64) {
        let large_commit_bytes = config.get_large_commit_bytes();
        let total_bytes = config.get_max_outage_bytes().max(large_commit_bytes);
        let outage_bytes = self.log_tail.get_usage();
        let used_bytes = outage_bytes + self.large_commits.get_usage() + self.new_files.get_usage();
        let copy_bytes = match self.has_store_outage() {
            true => 0,
            false => {
                outage_bytes.saturating_sub(tail_bytes).min(total_bytes.saturating_sub(used_bytes))
            }
        };
        // The cache cannot lend what the outage has already taken from it.
        let available_bytes =
            self.final_flush_headroom_bytes + total_bytes.saturating_sub(outage_bytes);
        self.final_flushes
            .set_capacity(config.max_final_flush_bytes.min(available_bytes) + copy_bytes);
        let total_bytes = total_bytes.saturating_sub(self.get_outage_copy_bytes(config));
        let get_rest = |other: &Resource| total_bytes.saturating_sub(other.get_usage());
        // An outage and the unflushed commits leave only a sixth of the pool.
        let attachment_excess_bytes =
            self.attachments.get_usage().saturating_sub(self.total_bytes / 6);
        // Many attachments use up the headroom of a small server, which small commits must then leave.
        let attachment_fraction =
            self.attachments.get_usage() as f64 / self.attachments.get_capacity().max(1) as f64;
        let deficit_bytes = config.headroom_deficit_bytes.min(self.total_bytes / 2) / 3 * 2;
        let deficit_bytes = (deficit_bytes as f64 * (2.0 * attachment_fraction).min(1.0)) as u64;
        // Large commits are charged to the tail too, and must not take the room of the small ones.
        let deficit_bytes =
            deficit_bytes.saturating_sub(2 * self.admitted_large_commits.get_usage());
        let tail_capacity = get_rest(&self.large_commits).saturating_sub(deficit_bytes);
        self.log_tail.set_capacity(tail_capacity.saturating_sub(attachment_excess_bytes));
        self.large_commits.set_capacity(get_rest(&self.log_tail).min(large_commit_bytes));
        self.new_files
            .set_capacity(compute_new_file_capacity(config, self.get_buffer_cache_bytes(config)));
    }

    /// Returns the part of `config.buffer_cache_bytes` that the commits of a store outage leave.
    pub fn get_buffer_cache_bytes(&self, config: &StorageConfig) -> u64 {
        let total_bytes = config.get_max_outage_bytes().max(config.buffer_cache_bytes);
        let used_bytes = self.log_tail.get_usage() + self.get_outage_copy_bytes(config);
        total_bytes.saturating_sub(used_bytes).min(config.buffer_cache_bytes)
    }

    /// Returns what final flushes hold of the memory for a store outage.
    fn get_outage_copy_bytes(&self, config: &StorageConfig) -> u64 {
        self.final_flushes.get_usage().saturating_sub(config.max_final_flush_bytes)
    }

    pub fn get_borrowed_bytes(&self) -> u64 {
        let Self {
            unflushed,
            large_commits,
            log_tail,
            file_buffers,
            new_files,
            downloads,
            replays,
            large_reads,
            concurrent_fetches,
            scan_windows,
            ..
        } = self;
        [
            unflushed,
            large_commits,
            log_tail,
            file_buffers,
            new_files,
            downloads,
            replays,
            large_reads,
            concurrent_fetches,
            scan_windows,
        ]
        .into_iter()
        .map(Resource::get_usage)
        .sum::<u64>()
            + self.get_borrowed_final_flush_bytes()
    }

    pub fn get_borrowed_final_flush_bytes(&self) -> u64 {
        self.final_flushes.get_usage().saturating_sub(self.final_flush_headroom_bytes)
    }

    /// Makes the cache smaller by `byte_count`, for an allocation that has no permit.
    pub fn set_withheld_bytes(&self, byte_count: u64) {
        if self.withheld_bytes.swap(byte_count, Relaxed) < byte_count {
            self.pressure.notify_one();
        }
    }

    /// Returns what is left for the cache beside `reserved_bytes`. It leaves room for the recent peak of the borrowers,
    /// because it loses useful entries whenever it shrinks.
    ///
    /// File buffers do not count. A job reserves several times what it uses on average, its finished
    /// files count as new files, and the unfinished ones grow slowly enough to be withheld in time.
    pub fn update_cache_capacity(&self, reserved_bytes: u64) -> u64 {
        let peak_bytes = self.peak_borrowed_bytes.load(Relaxed);
        let peak_bytes = (peak_bytes - peak_bytes.div_ceil(PEAK_DECAY_DIVISOR))
            .max(self.get_borrowed_bytes().saturating_sub(self.file_buffers.get_usage()));
        self.peak_borrowed_bytes.store(peak_bytes, Relaxed);
        let unused_bytes = self
            .total_bytes
            .saturating_sub(peak_bytes + reserved_bytes + self.withheld_bytes.load(Relaxed));
        unused_bytes.max(if self.total_bytes >= 16 * MIN_CACHE_BYTES { MIN_CACHE_BYTES } else { 0 })
    }
}

fn compute_new_file_capacity(config: &StorageConfig, buffer_cache_bytes: u64) -> u64 {
    // One database may hold only four fifths of a resource.
    config.file_buffer_bytes + buffer_cache_bytes / 4 * 5
}

#[cfg(test)]
mod tests {
    use pagestore_scheduler::WorkClass;

    use super::*;

    #[test]
    fn the_cache_of_the_smallest_server_is_never_empty() {
        let pool = MemoryPool::new(&StorageConfig::new(64 << 20, 0), &Scheduler::default());
        pool.set_withheld_bytes(64 << 20);
        assert_eq!(pool.update_cache_capacity(8 << 20), MIN_CACHE_BYTES);
    }

    #[tokio::test]
    async fn all_commits_of_an_outage_can_be_in_final_flushes_once_the_tail_is_trimmed() {
        let config = StorageConfig::new(16 << 30, 0);
        let pool = MemoryPool::new(&config, &Scheduler::default());
        let consumer = Consumer::for_server(WorkClass::Commit);
        let layer_bytes = config.get_max_outage_bytes() / 2;
        let layers = pool.log_tail.force_acquire(consumer, layer_bytes);
        let tail = pool.log_tail.force_acquire(consumer, layer_bytes);
        pool.divide_commit_memory(&config, layer_bytes);
        assert!(pool.final_flushes.get_capacity() <= config.max_final_flush_bytes + 1);

        drop(tail);
        pool.divide_commit_memory(&config, 0);
        assert_eq!(pool.final_flushes.get_capacity(), config.max_final_flush_bytes + layer_bytes);
        let copies = pool.final_flushes.force_acquire(consumer, pool.final_flushes.get_capacity());
        pool.divide_commit_memory(&config, 0);
        assert!(pool.log_tail.get_capacity() <= layer_bytes + 1);
        assert!(pool.large_commits.get_capacity() + pool.get_buffer_cache_bytes(&config) <= 2);

        drop((layers, copies));
        pool.divide_commit_memory(&config, 0);
        assert_eq!(pool.final_flushes.get_capacity(), config.max_final_flush_bytes);
        assert_eq!(pool.large_commits.get_capacity(), config.get_large_commit_bytes());
    }

    #[tokio::test]
    async fn final_flushes_and_outage_commits_fit_in_the_pool_together() {
        let config = StorageConfig::new(1 << 30, 0);
        let pool = MemoryPool::new(&config, &Scheduler::default());
        let consumer = Consumer::for_server(WorkClass::Commit);
        let _unflushed = pool.unflushed.force_acquire(consumer, config.max_unflushed_bytes);
        let outage = pool.log_tail.force_acquire(consumer, config.get_max_outage_bytes());
        pool.divide_commit_memory(&config, outage.get_cost() / 2);
        let copies = pool.final_flushes.force_acquire(consumer, pool.final_flushes.get_capacity());
        assert!(copies.get_cost() >= config.get_max_buffered_file_bytes());
        assert!(pool.get_borrowed_bytes() <= config.shared_memory_bytes);
    }

    #[tokio::test]
    async fn attachments_and_outage_commits_fit_in_the_pool_together() {
        let config = StorageConfig::new(1 << 30, 0);
        let pool = MemoryPool::new(&config, &Scheduler::default());
        let consumer = Consumer::for_server(WorkClass::Commit);
        let attachments = pool.attachments.force_acquire(consumer, config.max_attachment_bytes);
        pool.divide_commit_memory(&config, 0);
        let commit_bytes = pool.log_tail.get_capacity() + config.max_unflushed_bytes;
        assert!(commit_bytes + attachments.get_cost() <= config.shared_memory_bytes);
    }

    #[tokio::test]
    async fn an_outage_leaves_a_small_server_the_memory_that_has_no_permit() {
        // It was measured at the end of an outage with 2,000 databases.
        const UNCHARGED_BYTES: u64 = 120 << 20;
        for limit_bytes in [256 << 20, 320 << 20, 400 << 20, 512 << 20] {
            let config = StorageConfig::new(limit_bytes, 0);
            let pool = MemoryPool::new(&config, &Scheduler::default());
            let consumer = Consumer::for_server(WorkClass::Commit);
            let attachments = pool.attachments.force_acquire(consumer, config.max_attachment_bytes);
            pool.divide_commit_memory(&config, 0);
            let capacities =
                [&pool.log_tail, &pool.unflushed, &pool.file_buffers].map(Resource::get_capacity);
            let total_bytes = capacities.iter().sum::<u64>() + attachments.get_cost();
            let max_bytes = limit_bytes - limit_bytes / 16 - UNCHARGED_BYTES;
            assert!(total_bytes <= max_bytes, "{total_bytes} of {limit_bytes} bytes");
        }
    }

    #[tokio::test]
    async fn without_spare_memory_only_one_database_at_a_time_sends_a_large_commit() {
        let pool = MemoryPool::new(&StorageConfig::new(256 << 20, 0), &Scheduler::default());
        let acquire_part = |id| {
            let consumer = Consumer::new(WorkClass::Commit, pagestore_types::DatabaseId(id));
            pool.try_acquire_commit_part(consumer, 8 << 20)
        };
        pool.set_spare_bytes(20 << 20);
        let mut permits = Vec::from_iter([1, 2].map(|id| acquire_part(id).unwrap()));
        assert!(acquire_part(3).is_none() && acquire_part(1).is_none());
        permits.pop();
        pool.set_spare_bytes(0);
        permits.extend([1; 4].map(|id| acquire_part(id).unwrap()));
        assert!(acquire_part(2).is_none());
    }

    #[tokio::test]
    async fn without_spare_memory_a_few_small_commits_and_a_large_one_do_not_stop_each_other() {
        let pool = MemoryPool::new(&StorageConfig::new(256 << 20, 0), &Scheduler::default());
        let acquire_part = |id, byte_count| {
            let consumer = Consumer::new(WorkClass::Commit, pagestore_types::DatabaseId(id));
            pool.try_acquire_commit_part(consumer, byte_count)
        };
        pool.set_spare_bytes(0);
        let _large_part = acquire_part(1, 16 << 20).unwrap();
        assert!(acquire_part(2, 4 << 20).is_none(), "a second large commit is admitted");
        let _small_parts =
            [3, 4, 5].map(|id| acquire_part(id, 2 << 20).expect("a small commit is refused"));
        assert!(acquire_part(6, 1 << 20).is_none(), "the reserve is exceeded");
        assert!(acquire_part(1, 8 << 20).is_some(), "the large commit cannot continue");
    }

    #[tokio::test]
    async fn without_spare_memory_a_large_commit_does_not_arrive_during_the_flush_of_another() {
        let pool = MemoryPool::new(&StorageConfig::new(256 << 20, 0), &Scheduler::default());
        let consumer = Consumer::new(WorkClass::Commit, pagestore_types::DatabaseId(1));
        let admitted_commit = [&pool.large_commits, &pool.admitted_large_commits]
            .map(|resource| resource.force_acquire(consumer, 24 << 20));
        pool.set_spare_bytes(0);
        assert!(pool.try_acquire_commit_part(consumer, 1 << 20).is_none());
        drop(admitted_commit);
        pool.set_spare_bytes(0);
        assert!(pool.try_acquire_commit_part(consumer, 24 << 20).is_some());
    }

    /// A known issue: nothing is released for the one commit that needs no spare memory.
    #[tokio::test]
    #[should_panic(expected = "exceed the memory limit")]
    async fn without_spare_memory_the_admitted_parts_fit_below_the_memory_limit() {
        // Spare memory ends this far below a limit of 256 MiB.
        const MARGIN_BYTES: u64 = 44 << 20;
        let pool = MemoryPool::new(&StorageConfig::new(256 << 20, 0), &Scheduler::default());
        let consumer = Consumer::new(WorkClass::Commit, pagestore_types::DatabaseId(1));
        pool.set_spare_bytes(0);
        let _parts =
            Vec::from_iter(std::iter::from_fn(|| pool.try_acquire_commit_part(consumer, 1 << 20)));
        let byte_count = pool.large_commits.get_usage();
        assert!(byte_count <= MARGIN_BYTES, "{byte_count} bytes of parts exceed the memory limit");
    }

    #[tokio::test]
    async fn new_files_and_outage_commits_fit_in_the_pool_together() {
        let config = StorageConfig::new(16 << 30, 0);
        let pool = MemoryPool::new(&config, &Scheduler::default());
        let initial_capacity = pool.new_files.get_capacity();
        let consumer = Consumer::for_server(WorkClass::Commit);
        let outage = pool.log_tail.force_acquire(consumer, config.get_max_outage_bytes());
        pool.divide_commit_memory(&config, 0);
        let commit_bytes = outage.get_cost() + config.max_unflushed_bytes;
        assert!(commit_bytes + pool.new_files.get_capacity() <= config.shared_memory_bytes);

        drop(outage);
        pool.divide_commit_memory(&config, 0);
        assert_eq!(pool.new_files.get_capacity(), initial_capacity);
    }
}
