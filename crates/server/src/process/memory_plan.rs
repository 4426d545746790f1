//! Divides the memory limit between the process itself and the accounts.

const MIB: u64 = 1 << 20;
/// The resident pages of the executable and its libraries. 41 MiB were measured with a debug build.
const EXECUTABLE_BYTES: u64 = 42 * MIB;
/// The touched part of a thread's stack, and its stack in the kernel.
const BYTES_PER_THREAD: u64 = 64 << 10;
/// The most threads beside the workers, nearly all for the disk.
const HELPER_THREAD_COUNT: u64 = 112;
/// What a worker keeps on the heap: its runtime, its fixed buffers and its allocator cache.
const HEAP_BYTES_PER_WORKER: u64 = MIB;
/// Each worker needs this much of the limit, so that all workers together take about a sixteenth.
const LIMIT_BYTES_PER_WORKER: u64 = 16 * MIB;

/// Returns the most workers that a server with `limit_bytes` can have.
pub(super) fn compute_max_worker_count(limit_bytes: u64) -> usize {
    (limit_bytes / LIMIT_BYTES_PER_WORKER) as usize
}

/// The parts of the memory limit. They sum to it.
#[derive(Clone, Copy, Debug)]
pub(super) struct MemoryPlan {
    /// The executable, the stacks, and the metadata of the allocator and of the kernel.
    pub fixed_bytes: u64,
    /// The part of the heap that no permit covers: tasks, connections to object storage, the rounding
    /// to size classes, and partly used pages. The cache has whatever the heap leaves of it.
    pub heap_overhead_bytes: u64,
    /// The sum of the capacities of the accounts.
    pub account_bytes: u64,
}

impl MemoryPlan {
    /// # Panics
    ///
    /// If `limit_bytes` is below [`super::MIN_MEMORY_LIMIT`], or too low for `worker_count`.
    pub fn new(limit_bytes: u64, worker_count: usize) -> Self {
        assert!(
            limit_bytes >= super::MIN_MEMORY_LIMIT.0
                && worker_count <= compute_max_worker_count(limit_bytes),
            "limit_bytes {limit_bytes} is too low for worker_count {worker_count}"
        );
        let worker_count = worker_count as u64;
        let stack_bytes = (worker_count + HELPER_THREAD_COUNT) * BYTES_PER_THREAD;
        let allocator_bytes = 6 * MIB + limit_bytes / 128;
        // Page tables, open files, rings, and the sockets to object storage and to other nodes.
        let kernel_bytes = 6 * MIB + limit_bytes / 64;
        let fixed_bytes = EXECUTABLE_BYTES + stack_bytes + allocator_bytes + kernel_bytes;
        let heap_overhead_bytes =
            36 * MIB + limit_bytes / 32 + worker_count * HEAP_BYTES_PER_WORKER;
        let account_bytes = limit_bytes - fixed_bytes - heap_overhead_bytes;
        Self { fixed_bytes, heap_overhead_bytes, account_bytes }
    }

    /// Returns the limit for the heap, the arena and the sockets of clients together.
    pub fn get_allocatable_bytes(&self) -> u64 {
        self.heap_overhead_bytes + self.account_bytes
    }
}

#[cfg(test)]
mod tests {
    use pagestore_scheduler::{MemoryAccount, Scheduler};
    use pagestore_storage::MemoryPool;

    use super::*;
    use crate::{ServerSettings, admission::FrontEndResources};

    #[tokio::test]
    async fn the_capacities_sum_to_the_limit_at_every_limit_and_worker_count() {
        let limits = std::iter::successors(Some(256 * MIB), |limit| Some(limit + limit / 7));
        for limit_bytes in limits.take_while(|&limit| limit <= 1 << 40) {
            for cpu_count in [1, 2, 8, 32, 96, 384] {
                let plan = MemoryPlan::new(
                    limit_bytes,
                    cpu_count.min(compute_max_worker_count(limit_bytes)),
                );
                let mut settings = ServerSettings::new("a".parse().unwrap(), limit_bytes, 0);
                settings.storage.account_bytes = plan.account_bytes;
                let (config, scheduler) = (&settings.storage, Scheduler::default());
                let pool = MemoryPool::new(config, &scheduler);
                let _resources = FrontEndResources::new(&scheduler, &pool, &settings, None);

                let capacities =
                    MemoryAccount::ALL.map(|it| pool.accounts.get_balance(it).capacity_bytes);
                let overhead_bytes = plan.fixed_bytes + plan.heap_overhead_bytes;
                assert_eq!(capacities.iter().sum::<u64>() + overhead_bytes, limit_bytes);
                // The largest commit and the longest outage each fit, if nothing else has borrowed.
                let lendable_bytes = pool.accounts.get_lendable_bytes();
                assert!(config.get_max_commit_memory_bytes() <= lendable_bytes, "{plan:?}");
                assert!(config.get_max_outage_bytes() <= lendable_bytes, "{plan:?}");
            }
        }
    }
}
