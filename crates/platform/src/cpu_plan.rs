//! Assigns the threads of a server to CPUs that it has to itself.
//!
//! A reactor that shares its CPU waits for whole time slices, and for kernel work that cannot be
//! preempted, however low the other thread's priority is. Each reactor therefore gets one CPU, and
//! the foreground and background pools divide the last quarter, the *service CPUs*. The reactors on
//! those are a reserve for overload. See `journal/thread-placement.md`.

use std::{sync::Arc, time::Duration};

use tokio::{
    runtime::Handle,
    time::{Instant, sleep},
};

use crate::{Executor, executor::WorkerPool, get_runtime_busy_time};

/// With fewer CPUs, setting some aside costs more throughput than it saves latency.
const MIN_CPU_COUNT: usize = 4;
const LENDING_INTERVAL: Duration = Duration::from_millis(100);
/// The pools may use the CPU of a reactor that is busy for less than this fraction.
const MAX_LENDING_LOAD: f64 = 0.3;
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
        self.cpus.len() - self.cpus.len() / 4
    }

    pub fn get_reactor_cpu(&self, reactor_index: usize) -> usize {
        self.cpus[reactor_index % self.cpus.len()]
    }

    /// Returns the CPUs of the foreground and of the background pool.
    pub fn select_pool_cpus(&self, reactor_loads: &[f64], is_lending: bool) -> [Vec<usize>; 2] {
        let (exclusive_cpus, service_cpus) = self.cpus.split_at(self.count_exclusive_cpus());
        let is_idle = |index| reactor_loads.get(index).is_none_or(|&load| load < MAX_LENDING_LOAD);
        let idle_cpus =
            exclusive_cpus.iter().enumerate().filter(|&(i, _)| is_lending && is_idle(i));
        let cpus: Vec<_> = service_cpus.iter().chain(idle_cpus.map(|(_, cpu)| cpu)).collect();
        [0, 1.min(cpus.len() - 1)]
            .map(|first| cpus[first..].iter().step_by(2).map(|&&cpu| cpu).collect())
    }

    /// Like [`Self::select_pool_cpus`], but the background pool shares the CPUs of all reactors, which
    /// have nothing more urgent to do than the attaches and cache fills that their requests wait for.
    fn select_takeover_cpus(&self) -> [Vec<usize>; 2] {
        let [foreground_cpus, _] = self.select_pool_cpus(&[], false);
        let others =
            self.cpus.iter().copied().filter(|cpu| !foreground_cpus.contains(cpu)).collect();
        [foreground_cpus, others]
    }

    /// Lends the CPUs of idle reactors to the pools while one of them needs more than its own, as
    /// during a bulk load or a shutdown. It never returns.
    pub async fn lend_idle_cpus(self, reactors: Vec<Handle>, pools: [Arc<WorkerPool>; 2]) {
        let executors = pools.clone().map(Executor::with_pool);
        let list_busy_times = || {
            let pool_times = executors.iter().map(Executor::get_busy_time);
            Vec::from_iter(pool_times.chain(reactors.iter().map(get_runtime_busy_time)))
        };
        let own_cpu_count = (self.cpus.len() / 8).max(1) as f64;
        let (mut is_lending, mut takeover_interval_count) = (false, 0_u32);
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
            let pool_cpus = match takeover_interval_count {
                MIN_TAKEOVER_INTERVAL_COUNT.. => self.select_takeover_cpus(),
                _ => self.select_pool_cpus(reactor_loads, is_lending),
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
    fn pools_divide_the_service_cpus_and_those_of_idle_reactors() {
        assert!(CpuPlan::new(vec![0, 1, 2]).is_none());
        let plan = CpuPlan::new((10..18).collect()).unwrap();
        let loads = [0.6, 0.1, 0.6, 0.6, 0.6];
        assert_eq!(plan.select_pool_cpus(&loads, false), [[16], [17]]);
        assert_eq!(plan.select_pool_cpus(&loads, true), [[16, 11], [17, 15]]);
        assert_eq!(
            CpuPlan::new((0..4).collect()).unwrap().select_pool_cpus(&[], false),
            [[3], [3]]
        );
    }
}
