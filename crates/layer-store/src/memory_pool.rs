//! The memory of the engine: its accounts, and the resources through which they are acquired.
//!
//! The accounts bound the sum. A resource only limits one use, and gives it a fair queue of its own,
//! so that a flush never waits behind the commits that it will free. See `journal/memory-accounts.md`.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use pagestore_arena::Arena;
use pagestore_scheduler::{
    Consumer,
    MemoryAccount::{self, Commits, Io, Jobs, Metadata},
    MemoryAccounts, Permit, Resource, Scheduler, WorkClass,
};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use crate::StorageConfig;

/// What a file that waits for the local disk occupies beyond its content, mainly for its task.
pub(crate) const NEW_FILE_OVERHEAD_BYTES: u64 = 8 << 10;
/// Each update returns one part in this many of the recent peak to the cache.
const PEAK_DECAY_DIVISOR: u64 = 128;
const MIN_CONCURRENT_FETCH_BYTES: u64 = 4 << 20;
const MIN_SCAN_BYTES: u64 = 8 << 20;
/// The arena is larger than the accounts, since each size class has a slab that is not full.
const PARTIAL_SLAB_BYTES: u64 = 16 << 20;
/// No resource of the engine is guaranteed more than one part in this many of the accounts.
const MAX_GUARANTEE_DIVISOR: u64 = 16;
/// A refused commit counts as waiting for this long, which is many times the delay of its retry.
const RETRY_WAIT_DURATION: Duration = Duration::from_secs(10);

pub struct MemoryPool {
    pub accounts: MemoryAccounts,
    scheduler: Scheduler,
    /// Supplies buffers. Their user must hold a permit of one of the resources below.
    pub arena: Arena,
    account_bytes: u64,
    shared_bytes: u64,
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
    /// The capacity of `large_commits` that the retry of a refused commit needs, and the time of the refusal.
    refused_commit: Mutex<Option<(u64, Instant)>>,
    /// The structures that keep a count and a limit of their own.
    table_memory: Mutex<Permit>,
    peak_used_bytes: AtomicU64,
}

impl MemoryPool {
    pub fn new(config: &StorageConfig, scheduler: &Scheduler) -> Self {
        let &StorageConfig { account_bytes, shared_memory_bytes, file_buffer_bytes, .. } = config;
        let accounts = MemoryAccounts::new(account_bytes, config.get_min_cache_bytes());
        let create_unlisted =
            |account, name, max_bytes| accounts.create_resource(account, name, 0, max_bytes);
        let create_guaranteed = |account, name, guaranteed_bytes: u64, max_bytes| {
            let guaranteed_bytes = guaranteed_bytes.min(account_bytes / MAX_GUARANTEE_DIVISOR);
            let resource = accounts.create_resource(account, name, guaranteed_bytes, max_bytes);
            scheduler.register_resource(resource.clone());
            resource
        };
        let create_listed =
            |account, name, max_bytes| create_guaranteed(account, name, 0, max_bytes);
        let tables = create_unlisted(Metadata, "table_bytes", 0);
        let (unflushed_bytes, attachment_bytes) =
            (config.max_unflushed_bytes, config.max_attachment_bytes);
        // Three compactions can hold `file_buffer_bytes`, and must leave room for a flush.
        let (job_bytes, flush_bytes) = (file_buffer_bytes / 3 * 4, file_buffer_bytes / 3);
        // Streams last long, so they leave half of the memory for large commits to the others.
        let stream_bytes = config.get_large_commit_bytes() / 2;
        let stream_job_bytes = stream_bytes / 6 * 5;
        let fetch_bytes = (shared_memory_bytes / 16).max(MIN_CONCURRENT_FETCH_BYTES);
        let scan_bytes = (shared_memory_bytes / 6).max(MIN_SCAN_BYTES);
        let replay_bytes = (shared_memory_bytes / 6).max(file_buffer_bytes);
        // One database may hold only four fifths of a resource.
        let new_file_bytes = file_buffer_bytes + config.buffer_cache_bytes / 4 * 5;
        Self {
            arena: Arena::new(shared_memory_bytes + shared_memory_bytes / 16 + PARTIAL_SLAB_BYTES),
            account_bytes,
            shared_bytes: shared_memory_bytes,
            unflushed: create_guaranteed(
                Commits,
                "unflushed_bytes",
                unflushed_bytes / 4,
                unflushed_bytes,
            ),
            large_commits: create_listed(
                Commits,
                "large_commit_bytes",
                config.get_large_commit_bytes(),
            ),
            log_tail: create_listed(Commits, "log_tail_bytes", config.get_max_outage_bytes()),
            file_buffers: create_guaranteed(Jobs, "file_buffer_bytes", flush_bytes, job_bytes),
            final_flushes: create_listed(Jobs, "final_flush_bytes", config.max_final_flush_bytes),
            new_files: create_listed(Jobs, "new_file_bytes", new_file_bytes),
            downloads: create_listed(Jobs, "download_bytes", file_buffer_bytes / 4),
            replays: create_listed(Jobs, "replay_bytes", replay_bytes),
            large_reads: create_listed(Jobs, "large_read_bytes", shared_memory_bytes / 8),
            concurrent_fetches: create_unlisted(Jobs, "concurrent_fetch_bytes", fetch_bytes),
            scan_windows: create_unlisted(Jobs, "scan_window_bytes", scan_bytes),
            attachments: create_guaranteed(
                Metadata,
                "attachment_bytes",
                attachment_bytes / 8,
                attachment_bytes,
            )
            .with_fifo_order(),
            admitted_large_commits: Resource::new("admitted_large_commit_bytes", unflushed_bytes),
            stream_parts: scheduler.create_resource("stream_part_bytes", stream_bytes / 6),
            stream_jobs: scheduler.create_resource("stream_job_bytes", stream_job_bytes),
            long_stream_merges: Resource::new("long_stream_merge_bytes", stream_job_bytes / 3 * 2),
            stream_merge_count: AtomicU64::new(0),
            has_store_outage: AtomicBool::new(false),
            pressure: Notify::new(),
            flushed: Notify::new(),
            refused_commit: Mutex::default(),
            table_memory: Mutex::new(
                tables.force_acquire(Consumer::for_server(WorkClass::Read), 0),
            ),
            peak_used_bytes: AtomicU64::new(0),
            scheduler: scheduler.clone(),
            accounts,
        }
    }

    /// Creates a resource of `account` that the scheduler lists. It is guaranteed an eighth of
    /// `max_bytes`, or all of it in [`Io`].
    pub fn create_resource(
        &self,
        account: MemoryAccount,
        name: &'static str,
        max_bytes: u64,
    ) -> Resource {
        let guaranteed_bytes = match account {
            Io => max_bytes,
            _ => (max_bytes / 8).min(self.account_bytes / 64),
        };
        let resource = self.accounts.create_resource(account, name, guaranteed_bytes, max_bytes);
        self.scheduler.register_resource(resource.clone());
        resource
    }

    /// Waits until a job may hold `byte_count` bytes of layer files. One job gets at most a quarter
    /// of the buffers, so that a stuck job leaves enough for the others.
    pub async fn acquire_file_buffer(&self, consumer: Consumer, byte_count: u64) -> Permit {
        self.file_buffers
            .acquire(consumer, byte_count.min(self.file_buffers.get_capacity() / 4))
            .await
    }

    /// Reserves memory for a part of a commit. After a refusal, see [`Self::compute_commit_deficit`].
    pub fn try_acquire_commit_part(&self, consumer: Consumer, byte_count: u64) -> Option<Permit> {
        let resource = &self.large_commits;
        let permit = resource.try_acquire(consumer, byte_count);
        if permit.is_none() {
            // A consumer must leave a quarter of its usage free, and the commit's size is unknown.
            let needed_bytes = (resource.get_consumer_usage(consumer) + byte_count) * 3 / 2;
            let needed_bytes = needed_bytes.min(resource.get_capacity());
            *self.refused_commit.lock() = Some((needed_bytes, Instant::now()));
        }
        permit
    }

    /// Returns what the other resources must repay, so that the retry of a refused commit gets further.
    pub fn compute_commit_deficit(&self) -> u64 {
        let refused = self.refused_commit.lock().filter(|it| it.1.elapsed() < RETRY_WAIT_DURATION);
        refused.map_or(0, |it| it.0.saturating_sub(self.large_commits.get_available_capacity()))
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

    /// Returns the part of `config.buffer_cache_bytes` that new files may keep. They leave as much again
    /// to the other accounts, since a file needs a write to the disk before it yields its memory.
    pub fn get_buffer_cache_bytes(&self, config: &StorageConfig) -> u64 {
        let available_bytes = self.new_files.get_usage() + self.accounts.get_lendable_bytes();
        config.buffer_cache_bytes.min(available_bytes / 2)
    }

    /// Returns the memory of commits and jobs.
    pub fn get_borrowed_bytes(&self) -> u64 {
        [Commits, Jobs].map(|it| self.accounts.get_balance(it).used_bytes).iter().sum()
    }

    /// Returns what the other accounts leave to the cache, after a charge of `table_bytes` to [`Metadata`].
    ///
    /// The cache leaves room for the recent peak of commits and jobs, because it loses useful entries
    /// whenever it shrinks. It may use what they have not allocated, which the arena takes back at the
    /// allocation: their unused guarantees, and the file buffers, of which a job reserves several times
    /// its mean use. It never uses the capacity of [`Io`].
    pub fn update_cache_capacity(&self, table_bytes: u64) -> u64 {
        self.table_memory.lock().set_cost(table_bytes);
        let peak_bytes = self.peak_used_bytes.load(Relaxed);
        let peak_bytes = (peak_bytes - peak_bytes.div_ceil(PEAK_DECAY_DIVISOR))
            .max(self.get_borrowed_bytes().saturating_sub(self.file_buffers.get_usage()));
        self.peak_used_bytes.store(peak_bytes, Relaxed);
        let [cache, io, metadata] =
            [MemoryAccount::Cache, Io, Metadata].map(|it| self.accounts.get_balance(it));
        let total_bytes =
            self.account_bytes.saturating_sub(io.capacity_bytes).min(self.shared_bytes);
        let min_bytes = cache.guaranteed_bytes.min(self.shared_bytes / 16);
        total_bytes.saturating_sub(peak_bytes + metadata.used_bytes).max(min_bytes)
    }
}

#[cfg(test)]
mod tests {
    use pagestore_types::DatabaseId;

    use super::*;

    const MIB: u64 = 1 << 20;

    fn create_pool(limit_bytes: u64) -> (MemoryPool, StorageConfig) {
        let config = StorageConfig::new(limit_bytes, 0);
        (MemoryPool::new(&config, &Scheduler::default()), config)
    }

    fn create_consumer(id: u128) -> Consumer {
        Consumer::new(WorkClass::Commit, DatabaseId(id))
    }

    /// Returns the permits of many databases, which have taken all that `resource` can get.
    fn fill_resource(resource: &Resource) -> Vec<Permit> {
        let cost = resource.get_capacity() / 256;
        (100..).map_while(|id| resource.try_acquire(create_consumer(id), cost)).collect()
    }

    /// Returns the size at which a commit that arrives in parts is refused, or `byte_count`.
    fn send_parts(pool: &MemoryPool, id: u128, byte_count: u64) -> u64 {
        let acquire_part = |_| pool.try_acquire_commit_part(create_consumer(id), MIB);
        Vec::from_iter((0..byte_count / MIB).map_while(acquire_part)).len() as u64 * MIB
    }

    #[tokio::test]
    async fn the_cache_of_the_smallest_server_is_never_empty() {
        let (pool, _) = create_pool(256 * MIB);
        assert_eq!(pool.update_cache_capacity(256 * MIB), 2 * MIB);
    }

    #[tokio::test]
    async fn all_uses_together_fit_in_the_accounts_and_leave_room_for_a_flush_and_small_commits() {
        for limit_bytes in [256 * MIB, 320 * MIB, 512 * MIB, 2 << 30, 16 << 30, 1 << 40] {
            let (pool, config) = create_pool(limit_bytes);
            let MemoryPool { attachments, log_tail, large_commits, new_files, replays, .. } = &pool;
            let _permits =
                [attachments, log_tail, large_commits, new_files, replays].map(fill_resource);
            let (commits, jobs) =
                (fill_resource(&pool.unflushed), fill_resource(&pool.file_buffers));
            assert!(commits.len() >= 64 && jobs.len() >= 63, "{limit_bytes}");
            let used_bytes = pool.get_borrowed_bytes() + attachments.get_usage();
            assert!(used_bytes <= config.account_bytes, "{used_bytes} of {limit_bytes} bytes");
        }
    }

    #[tokio::test]
    async fn a_backlog_of_the_io_account_does_not_shrink_the_cache() {
        let (pool, _) = create_pool(2 << 30);
        let buffers = pool.create_resource(Io, "buffer_bytes", 64 * MIB);
        let cache_bytes = pool.update_cache_capacity(0);
        let permits = fill_resource(&buffers);
        assert_eq!((permits.len(), pool.update_cache_capacity(0)), (256, cache_bytes));
    }

    #[tokio::test]
    async fn the_parts_of_one_commit_fit_beside_the_other_uses() {
        let (pool, config) = create_pool(256 * MIB);
        let _buffers = pool.create_resource(Io, "buffer_bytes", 24 * MIB);
        let _permits = [&pool.attachments, &pool.unflushed, &pool.file_buffers].map(fill_resource);
        let lendable_bytes = pool.accounts.get_lendable_bytes();
        assert!(lendable_bytes < config.max_commit_bytes);
        assert!(send_parts(&pool, 1, config.max_commit_bytes) <= lendable_bytes);
    }

    #[tokio::test(start_paused = true)]
    async fn the_largest_commit_succeeds_once_attachments_have_repaid_its_deficit() {
        let (pool, config) = create_pool(256 * MIB);
        let _buffers = pool.create_resource(Io, "buffer_bytes", 24 * MIB);
        let mut attachments = fill_resource(&pool.attachments);
        let _commits = fill_resource(&pool.unflushed);
        let byte_count = config.max_commit_bytes / MIB * MIB;
        let attempt_count = (1..20).find(|_| {
            while pool.compute_commit_deficit() > 0 && attachments.pop().is_some() {}
            send_parts(&pool, 1, byte_count) == byte_count
        });
        assert!(attempt_count.is_some_and(|count| (2..=5).contains(&count)), "{attempt_count:?}");

        let _attachments = fill_resource(&pool.attachments);
        assert!(pool.compute_commit_deficit() > 0);
        tokio::time::sleep(RETRY_WAIT_DURATION).await;
        assert_eq!(pool.compute_commit_deficit(), 0);
    }

    #[tokio::test]
    async fn a_large_commit_that_is_arriving_leaves_room_for_smaller_ones() {
        let (pool, config) = create_pool(256 * MIB);
        let _attachments = fill_resource(&pool.attachments);
        let acquire_part = |_| pool.try_acquire_commit_part(create_consumer(1), MIB).unwrap();
        let _parts = Vec::from_iter((0..config.max_commit_bytes / MIB).map(acquire_part));
        assert_eq!(send_parts(&pool, 2, 6 * MIB), 6 * MIB);
    }
}
