//! Divides the CPUs among the servers, the generator and the other nodes.

use pagestore_platform::create_cpu_set;
pub(crate) use pagestore_platform::list_allowed_cpus;
use rustix::thread::sched_setaffinity;
use serde::{Deserialize, Serialize};

/// With fewer CPUs than this, reserving some would only slow everything down.
const MIN_DIVISIBLE_CPU_COUNT: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuLayout {
    /// The CPUs of each server. They overlap if the machine has too few.
    pub servers: Vec<Vec<usize>>,
    /// The CPUs of each log server: one of its own, or those of `support`.
    #[serde(default)]
    pub log_servers: Vec<Vec<usize>>,
    pub generator: Vec<usize>,
    /// The CPUs of the object server, the controller and the runner's monitor.
    pub support: Vec<usize>,
    /// Whether nothing else runs on the generator's CPUs, so that it may poll instead of sleeping.
    pub is_generator_exclusive: bool,
}

impl CpuLayout {
    pub fn divide(cpus: &[usize], server_count: usize, cpus_per_server: usize) -> Self {
        let distribute = |server_cpus: &[usize]| {
            let count = cpus_per_server.min(server_cpus.len());
            let mut cycle = server_cpus.iter().copied().cycle();
            (0..server_count).map(|_| cycle.by_ref().take(count).collect()).collect()
        };
        if cpus.len() < MIN_DIVISIBLE_CPU_COUNT {
            return Self { servers: distribute(cpus), ..Self::share(cpus) };
        }
        let min_other_count = (cpus.len() / 4).max(2);
        let (server_cpus, other_cpus) =
            cpus.split_at((server_count * cpus_per_server).min(cpus.len() - min_other_count));
        // A single-queue disk usually interrupts the last CPU, which would delay the generator.
        let support_count = (other_cpus.len() / 3).clamp(1, 8);
        let (generator, support) = other_cpus.split_at(other_cpus.len() - support_count);
        Self {
            servers: distribute(server_cpus),
            log_servers: Vec::new(),
            generator: generator.to_vec(),
            support: support.to_vec(),
            is_generator_exclusive: true,
        }
    }

    /// Gives each log server one of the generator's CPUs, if that leaves it at least half.
    #[must_use]
    pub fn with_log_servers(mut self, log_server_count: usize) -> Self {
        let generator_count = self.generator.len();
        self.log_servers = if self.is_generator_exclusive && generator_count >= 2 * log_server_count
        {
            self.generator
                .drain(generator_count - log_server_count..)
                .map(|cpu| vec![cpu])
                .collect()
        } else {
            vec![self.support.clone(); log_server_count]
        };
        self
    }

    /// Reserves nothing: the layout for a cluster that this run did not start.
    pub fn share(cpus: &[usize]) -> Self {
        let (generator, support) = (cpus.to_vec(), cpus.to_vec());
        Self {
            servers: Vec::new(),
            log_servers: Vec::new(),
            generator,
            support,
            is_generator_exclusive: false,
        }
    }

    pub fn get_generator_thread_count(&self) -> usize {
        let cpu_count = self.generator.len();
        if self.is_generator_exclusive { cpu_count } else { cpu_count.div_ceil(2) }
    }

    /// Returns the affinity of a generator thread, and whether it has a CPU to itself.
    pub(crate) fn select_generator_cpus(
        &self,
        thread_index: usize,
        thread_count: usize,
    ) -> (Vec<usize>, bool) {
        if self.is_generator_exclusive && thread_count <= self.generator.len() {
            (vec![self.generator[thread_index]], true)
        } else {
            (self.generator.clone(), false)
        }
    }

    /// Returns the number of distinct CPUs that the servers have together.
    pub fn count_server_cpus(&self) -> usize {
        std::collections::BTreeSet::from_iter(self.servers.concat()).len()
    }
}

/// Restricts the calling thread, and the threads and processes that it starts, to `cpus`.
pub(crate) fn pin_current_thread(cpus: &[usize]) -> std::io::Result<()> {
    Ok(sched_setaffinity(None, &create_cpu_set(cpus))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_server_exceeds_its_limit_or_shares_a_cpu_with_the_generator() {
        for (cpu_count, server_count, limit) in [(32, 2, 8), (32, 15, 8), (16, 2, 8), (4, 3, 8)] {
            let layout = CpuLayout::divide(&Vec::from_iter(0..cpu_count), server_count, limit);
            assert_eq!(layout.servers.len(), server_count);
            assert!(layout.servers.iter().all(|cpus| (1..=limit).contains(&cpus.len())));
            assert!(!layout.generator.is_empty() && !layout.support.is_empty());
            let other_cpus = [layout.generator, layout.support].concat();
            assert!(layout.servers.concat().iter().all(|cpu| !other_cpus.contains(cpu)));
        }
    }

    #[test]
    fn log_servers_get_their_own_cpus_only_on_a_large_machine() {
        let large = CpuLayout::divide(&Vec::from_iter(0..32), 2, 8).with_log_servers(3);
        assert_eq!(large.log_servers, [[24], [25], [26]]);
        assert_eq!(large.generator, Vec::from_iter(16..24));
        let small = CpuLayout::divide(&Vec::from_iter(0..8), 2, 8).with_log_servers(3);
        assert_eq!(small.log_servers, vec![small.support; 3]);
    }

    #[test]
    fn two_cpus_are_shared_and_still_limit_the_servers() {
        let layout = CpuLayout::divide(&[4, 5], 3, 1);
        assert_eq!(layout.servers, [[4], [5], [4]]);
        assert_eq!(
            (layout.is_generator_exclusive, layout.get_generator_thread_count()),
            (false, 1)
        );
    }
}
