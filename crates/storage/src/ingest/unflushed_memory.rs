//! Accounts for the memory of a commit from its admission until its flush.

use pagestore_layer_store::{LayerStore, MemoryPool};
use pagestore_scheduler::{Consumer, Overloaded, Permit, Resource, WorkClass};

use super::throttling::ThrottlingCause;

/// A database is charged a quarter more than it uses, up to this. Most small commits then need no
/// lock that other databases share.
const MAX_PREPAID_BYTES: u64 = 32 << 10;
/// During a store outage, a database may have this much waiting to become durable, or a fraction of what
/// is free in the first half of the outage's memory. A bulk sender's commits would otherwise fill it.
const MIN_OUTAGE_BACKLOG_BYTES: u64 = 512 << 10;
const OUTAGE_BACKLOG_DIVISOR: u64 = 32;

/// The memory of one database's queued commits and memory layers.
pub(crate) struct UnflushedMemory {
    ordinary: Permit,
    /// A large commit is charged apart, so that it does not throttle other databases.
    large: Permit,
    /// Has the cost of `large`.
    admitted_large: Permit,
    /// The small commits of a store outage, which no flush can free.
    outage: Permit,
    /// The part of `ordinary` that no commit uses yet.
    prepaid_bytes: u64,
    /// The charges of the commits that have not been applied.
    queued_bytes: u64,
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
        let MemoryPool { unflushed, large_commits, admitted_large_commits, log_tail, .. } =
            &store.memory;
        Self {
            ordinary: unflushed.force_acquire(consumer, 0),
            large: large_commits.force_acquire(consumer, 0),
            outage: log_tail.force_acquire(consumer, 0),
            prepaid_bytes: 0,
            queued_bytes: 0,
            admitted_large: admitted_large_commits.force_acquire(consumer, 0),
        }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.get_budgeted_bytes() + self.outage.get_cost()
    }

    /// Returns what counts against the limit for one database.
    pub fn get_budgeted_bytes(&self) -> u64 {
        self.ordinary.get_cost() - self.prepaid_bytes + self.large.get_cost()
    }

    pub fn uses_outage_memory(&self, pool: &MemoryPool, byte_count: u64) -> bool {
        let backlog_bytes = self.queued_bytes + byte_count;
        let get_free_bytes = || {
            (pool.log_tail.get_available_capacity() / 2).saturating_sub(pool.log_tail.get_usage())
        };
        pool.has_store_outage()
            && (backlog_bytes <= MIN_OUTAGE_BACKLOG_BYTES
                || backlog_bytes <= get_free_bytes() / OUTAGE_BACKLOG_DIVISOR)
    }

    /// Returns why there is no memory for a commit of `byte_count` bytes.
    pub fn find_shortage(&self, store: &LayerStore, byte_count: u64) -> Option<ThrottlingCause> {
        let (pool, max_database_bytes) =
            (&store.memory, store.config.get_max_unflushed_bytes_per_database());
        let uses_outage_memory = self.uses_outage_memory(pool, byte_count);
        let resource = if uses_outage_memory {
            &pool.log_tail
        } else if self.get_budgeted_bytes() >= max_database_bytes {
            return Some(ThrottlingCause::Flushes(max_database_bytes));
        } else if byte_count < self.prepaid_bytes {
            return None;
        } else if is_large(pool, byte_count) {
            &pool.large_commits
        } else {
            &pool.unflushed
        };
        if resource.try_acquire(self.ordinary.get_consumer(), byte_count.max(1)).is_none() {
            return Some(ThrottlingCause::Memory(resource.get_capacity()));
        }
        let reserve_bytes = pool.get_small_commit_reserve().filter(|_| !uses_outage_memory)?;
        (is_large(pool, byte_count) || pool.unflushed.get_usage() >= reserve_bytes)
            .then(|| ThrottlingCause::LargeCommits(pool.unflushed.get_capacity()))
    }

    /// Charges a commit of `byte_count` bytes that needs at most `peak_bytes` of memory.
    pub fn charge_commit(
        &mut self,
        pool: &MemoryPool,
        byte_count: u64,
        peak_bytes: u64,
    ) -> Result<(), Overloaded> {
        if peak_bytes <= self.prepaid_bytes {
            self.prepaid_bytes -= peak_bytes;
        } else if self.uses_outage_memory(pool, byte_count) {
            self.outage.set_cost(self.outage.get_cost() + peak_bytes);
        } else if is_large(pool, peak_bytes) {
            self.large.merge(acquire_memory(
                &pool.large_commits,
                self.large.get_consumer(),
                peak_bytes,
            )?);
            self.admitted_large.set_cost(self.large.get_cost());
            pool.pressure.notify_one();
        } else {
            let missing_bytes = peak_bytes - std::mem::take(&mut self.prepaid_bytes);
            let prepaid_bytes = (self.ordinary.get_cost() / 4).min(MAX_PREPAID_BYTES / 2);
            match pool
                .unflushed
                .try_acquire(self.ordinary.get_consumer(), missing_bytes + prepaid_bytes)
            {
                Some(permit) => {
                    self.ordinary.merge(permit);
                    self.prepaid_bytes = prepaid_bytes;
                }
                None => self.ordinary.set_cost(self.ordinary.get_cost() + missing_bytes),
            }
        }
        self.queued_bytes += peak_bytes;
        Ok(())
    }

    /// Takes over the memory of the commits that an attach has replayed.
    pub fn adopt_permit(&mut self, permit: Permit) {
        self.ordinary.merge(permit);
    }

    /// Replaces the charge of a commit that has been applied by what it really uses.
    pub fn settle_commit(&mut self, charged_bytes: u64, used_bytes: u64) {
        self.queued_bytes -= charged_bytes;
        let max_prepaid_bytes = (self.ordinary.get_cost() / 4).min(MAX_PREPAID_BYTES);
        let is_ordinary = self.large.get_cost() + self.outage.get_cost() == 0;
        match charged_bytes.checked_sub(used_bytes) {
            Some(excess_bytes)
                if is_ordinary && self.prepaid_bytes + excess_bytes <= max_prepaid_bytes =>
            {
                self.prepaid_bytes += excess_bytes;
            }
            Some(excess_bytes) => self.release_bytes(excess_bytes),
            None => self.ordinary.set_cost(self.ordinary.get_cost() + used_bytes - charged_bytes),
        }
    }

    /// Releases `byte_count` bytes, and what is prepaid.
    pub fn release_bytes(&mut self, mut byte_count: u64) {
        for permit in [&mut self.large, &mut self.outage] {
            let released_bytes = byte_count.min(permit.get_cost());
            permit.set_cost(permit.get_cost() - released_bytes);
            byte_count -= released_bytes;
        }
        self.admitted_large.set_cost(self.large.get_cost());
        let used_bytes = self.ordinary.get_cost() - std::mem::take(&mut self.prepaid_bytes);
        self.ordinary.set_cost(used_bytes.saturating_sub(byte_count));
    }

    /// Returns how much of its share of the server's unflushed bytes the database uses.
    pub fn compute_share_fraction(&self) -> f64 {
        self.ordinary.compute_share_fraction()
    }
}
