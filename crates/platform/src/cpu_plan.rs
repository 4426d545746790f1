//! Assigns the threads of a server to CPUs that it has to itself.
//!
//! A reactor that shares its CPU waits for whole time slices, and for kernel work that cannot be
//! preempted, however low the other thread's priority is. Each reactor therefore gets one CPU, and
//! the foreground and background pools divide the last quarter, the *service CPUs*. The reactors on
//! those are a reserve for overload, and so are those whose CPUs are lent to a saturated pool.
//! See `journal/thread-placement.md`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    runtime::Handle,
    time::{Instant, sleep},
};

use crate::{Executor, executor::WorkerPool, get_runtime_busy_time};

const MIN_CPU_COUNT: usize = 2;
const LENDING_INTERVAL: Duration = Duration::from_millis(100);
/// While CPUs are lent, the reactors keep so many that their mean load stays between these. Busier
/// reactors lend nothing, because the connections on a lent CPU are delayed until they have moved.
const MIN_KEPT_REACTOR_LOAD: f64 = 0.25;
const MAX_KEPT_REACTOR_LOAD: f64 = 0.5;
/// Below this total load, as in a shutdown, the reactors keep no CPU to themselves.
const IDLE_REACTOR_LOAD: f64 = 0.02;
/// The foreground pool has fewer workers, and gets one in this many lent CPUs.
const FOREGROUND_LENDING_STEP: usize = 3;
/// Lending starts and ends at these loads of the busier pool, relative to its own CPUs.
const LENDING_START_LOAD: f64 = 0.9;
const LENDING_END_LOAD: f64 = 0.5;
/// The background pool is in a takeover while work that clients wait for has had this load for
/// `MIN_TAKEOVER_INTERVAL_COUNT` intervals. One move is shorter than that. The load excludes the
/// time in sockets, which is about as long.
const MIN_TAKEOVER_LOAD: f64 = 0.3;
const MIN_TAKEOVER_INTERVAL_COUNT: u32 = 3;

pub(crate) struct CpuPlan {
    cpus: Vec<usize>,
}

impl CpuPlan {
    /// Returns `None` if there are too few CPUs to divide.
    pub fn new(cpus: Vec<usize>) -> Option<Self> {
        (cpus.len() >= MIN_CPU_COUNT).then_some(Self { cpus })
    }

    /// Returns the number of reactors that have a CPU to themselves.
    pub fn count_exclusive_cpus(&self) -> usize {
        self.cpus.len() - (self.cpus.len() / 4).max(1)
    }

    pub fn get_reactor_cpu(&self, reactor_index: usize) -> usize {
        self.cpus[reactor_index % self.cpus.len()]
    }

    /// Returns the CPUs of the foreground and of the background pool, if the first `kept_count` reactors
    /// have theirs to themselves.
    pub fn select_pool_cpus(&self, kept_count: usize) -> [Vec<usize>; 2] {
        let (exclusive_cpus, service_cpus) = self.cpus.split_at(self.count_exclusive_cpus());
        let mut pool_cpus =
            [0, 1].map(|first| Vec::from_iter(service_cpus.iter().copied().skip(first).step_by(2)));
        for (index, &cpu) in exclusive_cpus[kept_count..].iter().rev().enumerate() {
            let is_background = pool_cpus[1].is_empty() || index % FOREGROUND_LENDING_STEP != 0;
            pool_cpus[usize::from(is_background)].push(cpu);
        }
        if pool_cpus[1].is_empty() {
            pool_cpus[1] = pool_cpus[0].clone();
        }
        pool_cpus
    }

    /// Returns how many reactors keep their CPUs while a pool is saturated, after `kept_count` did.
    fn count_kept_cpus(&self, kept_count: usize, reactor_load: f64) -> usize {
        if reactor_load < IDLE_REACTOR_LOAD {
            return 0;
        }
        // Saturated reactors hide how much more they need.
        if kept_count > 0 && reactor_load > LENDING_START_LOAD * kept_count as f64 {
            return self.count_exclusive_cpus();
        }
        let [min_count, max_count] = [MAX_KEPT_REACTOR_LOAD, MIN_KEPT_REACTOR_LOAD]
            .map(|load| (reactor_load / load).ceil() as usize);
        kept_count.clamp(min_count, max_count).min(self.count_exclusive_cpus())
    }

    /// Like [`Self::select_pool_cpus`], but the background pool shares the CPUs of all reactors, which
    /// have nothing more urgent to do than the attaches and cache fills that their requests wait for.
    fn select_takeover_cpus(&self) -> [Vec<usize>; 2] {
        let [foreground_cpus, _] = self.select_pool_cpus(self.count_exclusive_cpus());
        let others =
            self.cpus.iter().copied().filter(|cpu| !foreground_cpus.contains(cpu)).collect();
        [foreground_cpus, others]
    }

    /// Lends the CPUs that the reactors can spare to the pools while one of them needs more than its
    /// own, as during a bulk load or a shutdown. `primary_count` follows the number of reactors that
    /// should have the connections. It never returns.
    pub async fn lend_idle_cpus(
        self,
        reactors: Vec<Handle>,
        pools: [Arc<WorkerPool>; 2],
        primary_count: Arc<AtomicUsize>,
    ) {
        let executors = pools.clone().map(Executor::with_pool);
        let list_busy_times = || {
            let pool_times = executors.iter().map(Executor::get_busy_time);
            Vec::from_iter(pool_times.chain(reactors.iter().map(get_runtime_busy_time)))
        };
        let own_cpu_count = (self.cpus.len() / 8).max(1) as f64;
        let (mut is_lending, mut takeover_interval_count) = (false, 0_u32);
        let mut kept_count = self.count_exclusive_cpus();
        loop {
            let (start_time, earlier_times) = (Instant::now(), list_busy_times());
            let earlier_awaited_time = pools[1].get_awaited_task_time();
            sleep(LENDING_INTERVAL).await;
            let awaited_time = pools[1].get_awaited_task_time() - earlier_awaited_time;
            let awaited_load = awaited_time.div_duration_f64(start_time.elapsed());
            takeover_interval_count = match awaited_load > MIN_TAKEOVER_LOAD * own_cpu_count {
                true => (takeover_interval_count + 1).min(2 * MIN_TAKEOVER_INTERVAL_COUNT),
                false => takeover_interval_count.saturating_sub(1),
            };
            let loads: Vec<_> = (list_busy_times().into_iter().zip(earlier_times))
                .map(|(time, earlier_time)| {
                    (time - earlier_time).div_duration_f64(start_time.elapsed())
                })
                .collect();
            let (pool_loads, reactor_loads) = loads.split_at(pools.len());
            let threshold = if is_lending { LENDING_END_LOAD } else { LENDING_START_LOAD };
            is_lending = pool_loads.iter().any(|&load| load > threshold * own_cpu_count);
            kept_count = match is_lending && takeover_interval_count < MIN_TAKEOVER_INTERVAL_COUNT {
                true => self.count_kept_cpus(kept_count, reactor_loads.iter().sum()),
                false => self.count_exclusive_cpus(),
            };
            primary_count.store(kept_count.clamp(1, reactors.len()), Relaxed);
            let pool_cpus = match takeover_interval_count {
                MIN_TAKEOVER_INTERVAL_COUNT.. => self.select_takeover_cpus(),
                _ => self.select_pool_cpus(kept_count),
            };
            for (pool, cpus) in pools.iter().zip(pool_cpus) {
                pool.set_cpus(cpus);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pools_divide_the_service_cpus_and_those_that_the_reactors_can_spare() {
        assert!(CpuPlan::new(vec![0]).is_none());
        let plan = CpuPlan::new((10..18).collect()).unwrap();
        assert_eq!(plan.select_pool_cpus(6), [[16], [17]]);
        assert_eq!(plan.select_pool_cpus(3), [vec![16, 15], vec![17, 14, 13]]);
        let count_kept_cpus = |(kept_count, load)| plan.count_kept_cpus(kept_count, load);
        assert_eq!(
            [(6, 1.4), (6, 0.7), (3, 1.5), (3, 1.6), (1, 1.0), (3, 0.0)].map(count_kept_cpus),
            [6, 3, 3, 4, 6, 0]
        );
        let plan = CpuPlan::new(vec![0, 1]).unwrap();
        assert_eq!(
            [1, 0].map(|kept_count| plan.select_pool_cpus(kept_count)),
            [[[1], [1]], [[1], [0]]]
        );
    }
}
