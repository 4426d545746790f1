//! Decides whether a commit is admitted now, and accounts for its memory until it is flushed.

use std::time::Duration;

use pagestore_scheduler::{Consumer, Overloaded, Permit, Resource, WorkClass};
use tokio::time::timeout;

use super::{Attachment, ingest::AdmissionState};
use crate::{files::LayerStore, memory_pool::MemoryPool};

const MAX_QUEUED_ENTRY_COUNT: usize = 65_536;
/// The longest that a waiting sender goes without checking for capacity.
const CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(super) enum ThrottlingCause {
    #[error("this database's flushes are behind: it has the limit of {0} unflushed bytes")]
    Flushes(u64),
    #[error("this database's compaction is behind: a read may have to search {0} runs")]
    Compaction(usize),
    #[error("the limit of {MAX_QUEUED_ENTRY_COUNT} commits is waiting to become durable")]
    Queue,
    #[error("the database has its share of the server's {0} bytes for unflushed commits")]
    Memory(u64),
    #[error("large commits exceed the server's {0} bytes for unflushed commits")]
    LargeCommits(u64),
    #[error("a streamed commit is being made durable")]
    StreamedCommit,
}

/// The memory of one database's queued commits and memory layers.
pub(super) struct UnflushedMemory {
    ordinary: Permit,
    /// A large commit is charged apart, so that it does not throttle other databases.
    large: Permit,
    /// Has the cost of `large`.
    admitted_large: Permit,
}

fn is_large(pool: &MemoryPool, byte_count: u64) -> bool {
    byte_count > pool.unflushed.get_capacity() / 8
}

fn acquire_memory(
    resource: &Resource,
    consumer: Consumer,
    byte_count: u64,
) -> Result<Permit, Overloaded> {
    resource.try_acquire(consumer, byte_count).ok_or_else(|| resource.record_refusal())
}

impl UnflushedMemory {
    pub fn new(store: &LayerStore) -> Self {
        let consumer = Consumer::new(WorkClass::Commit, store.database_id);
        let MemoryPool { unflushed, large_commits, admitted_large_commits, .. } = &store.memory;
        Self {
            ordinary: unflushed.force_acquire(consumer, 0),
            large: large_commits.force_acquire(consumer, 0),
            admitted_large: admitted_large_commits.force_acquire(consumer, 0),
        }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.ordinary.get_cost() + self.large.get_cost()
    }

    /// Charges a commit that needs at most `byte_count` bytes.
    pub fn charge_commit(&mut self, pool: &MemoryPool, byte_count: u64) -> Result<(), Overloaded> {
        if is_large(pool, byte_count) {
            self.large.merge(acquire_memory(
                &pool.large_commits,
                self.large.get_consumer(),
                byte_count,
            )?);
            self.admitted_large.set_cost(self.large.get_cost());
            pool.pressure.notify_one();
        } else {
            self.ordinary.set_cost(self.ordinary.get_cost() + byte_count);
        }
        Ok(())
    }

    /// Replaces a charge of `old_bytes` by one of `new_bytes`.
    pub fn replace_charge(&mut self, old_bytes: u64, new_bytes: u64) {
        let large_bytes = self.large.split_off(old_bytes.saturating_sub(new_bytes)).get_cost();
        if large_bytes > 0 {
            self.admitted_large.set_cost(self.large.get_cost());
        }
        self.ordinary.set_cost(
            (self.ordinary.get_cost() + large_bytes + new_bytes).saturating_sub(old_bytes),
        );
    }
}

impl Attachment {
    /// Returns whether a commit of `byte_count` bytes would be admitted now.
    pub fn has_ingest_capacity(&self, byte_count: u64) -> bool {
        !self.is_active()
            || self.find_throttling_cause(&self.admission.lock(), byte_count).is_none()
    }

    /// Waits until [`Self::has_ingest_capacity`] holds. The caller bounds the wait.
    pub async fn wait_for_ingest_capacity(&self, byte_count: u64) {
        loop {
            let flushed = self.store.memory.flushed.notified();
            if self.has_ingest_capacity(byte_count) {
                return;
            }
            let _ = timeout(CAPACITY_POLL_INTERVAL, flushed).await;
        }
    }

    pub(super) fn find_throttling_cause(
        &self,
        admission: &AdmissionState,
        byte_count: u64,
    ) -> Option<ThrottlingCause> {
        let (pool, memory) = (&self.store.memory, &admission.memory);
        let max_database_bytes = self.store.config.get_max_unflushed_bytes_per_database();
        let resource =
            if is_large(pool, byte_count) { &pool.large_commits } else { &pool.unflushed };
        if admission.is_paused {
            Some(ThrottlingCause::StreamedCommit)
        } else if memory.get_byte_count() >= max_database_bytes {
            Some(ThrottlingCause::Flushes(max_database_bytes))
        } else if resource.try_acquire(memory.ordinary.get_consumer(), byte_count.max(1)).is_none()
        {
            Some(ThrottlingCause::Memory(resource.get_capacity()))
        } else if pool.get_small_commit_reserve().is_some_and(|reserve_bytes| {
            is_large(pool, byte_count) || pool.unflushed.get_usage() >= reserve_bytes
        }) {
            Some(ThrottlingCause::LargeCommits(pool.unflushed.get_capacity()))
        } else if self.maintenance.is_in_debt() {
            Some(ThrottlingCause::Compaction(self.map.load().as_ref()?.get_read_depth()))
        } else {
            (admission.count_queued_entries() >= MAX_QUEUED_ENTRY_COUNT)
                .then_some(ThrottlingCause::Queue)
        }
    }
}
