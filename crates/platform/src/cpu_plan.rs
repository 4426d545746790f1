//! Assigns the threads of a server to CPUs that it has to itself.
//!
//! A reactor that shares its CPU waits for whole time slices, and for kernel work that cannot be
//! preempted, however low the other thread's priority is. Each reactor therefore gets one CPU, and
//! the foreground and background pools divide the last quarter, the *service CPUs*. The reactors on
//! those are a reserve for overload. See `journal/thread-placement.md`.

use std::{io, sync::Arc, time::Duration};

use rustix::thread::{CpuSet, sched_getaffinity};
use tokio::{runtime::Handle, time::sleep};

use crate::cpu_pool::{CpuPool, set_affinity};

/// With fewer CPUs, setting some aside costs more throughput than it saves latency.
const MIN_CPU_COUNT: usize = 4;
const LENDING_INTERVAL: Duration = Duration::from_millis(100);
/// The pools may use the CPU of a reactor that is busy for less than this fraction.
const MAX_LENDING_LOAD: f64 = 0.3;
/// Lending starts and ends at these loads of the busier pool, relative to its own CPUs.
const LENDING_START_LOAD: f64 = 0.9;
const LENDING_END_LOAD: f64 = 0.5;

/// Lists the CPUs on which the calling thread may run.
pub fn list_allowed_cpus() -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect())
}

pub(crate) struct CpuPlan {
    cpus: Vec<usize>,
    pub foreground: Arc<CpuPool>,
    pub background: Arc<CpuPool>,
}

impl CpuPlan {
    /// Returns `None` if there are too few CPUs to divide.
    pub fn new(cpus: Vec<usize>) -> Option<Self> {
        let foreground = Arc::new(CpuPool::new(Duration::from_millis(20)));
        let background = Arc::new(CpuPool::new(Duration::from_millis(250)));
        let plan =
            (cpus.len() >= MIN_CPU_COUNT).then_some(Self { cpus, foreground, background })?;
        plan.assign_pool_cpus(&vec![1.0; plan.cpus.len()], false);
        Some(plan)
    }

    /// Returns the number of reactors that have a CPU to themselves.
    pub fn count_exclusive_cpus(&self) -> usize {
        self.cpus.len() - self.cpus.len() / 4
    }

    pub fn pin_reactor_thread(&self, reactor_index: usize) {
        set_affinity(None, &[self.cpus[reactor_index % self.cpus.len()]]);
    }

    /// Returns the CPUs of the foreground and of the background pool.
    fn select_pool_cpus(&self, reactor_loads: &[f64], is_lending: bool) -> [Vec<usize>; 2] {
        let (exclusive_cpus, service_cpus) = self.cpus.split_at(self.count_exclusive_cpus());
        let is_idle = |index| reactor_loads.get(index).is_none_or(|&load| load < MAX_LENDING_LOAD);
        let idle_cpus =
            exclusive_cpus.iter().enumerate().filter(|&(i, _)| is_lending && is_idle(i));
        let cpus: Vec<_> = service_cpus.iter().chain(idle_cpus.map(|(_, cpu)| cpu)).collect();
        [0, 1.min(cpus.len() - 1)]
            .map(|first| cpus[first..].iter().step_by(2).map(|&&cpu| cpu).collect())
    }

    fn assign_pool_cpus(&self, reactor_loads: &[f64], is_lending: bool) {
        let [foreground_cpus, background_cpus] = self.select_pool_cpus(reactor_loads, is_lending);
        self.foreground.set_cpus(foreground_cpus);
        self.background.set_cpus(background_cpus);
    }

    /// Lends the CPUs of idle reactors to the pools while one of them needs more than its own, as
    /// during a bulk load or a shutdown. It never returns.
    pub async fn lend_idle_cpus(self: Arc<Self>, reactors: Vec<Handle>) {
        let get_busy_time = |reactor: &Handle| reactor.metrics().worker_total_busy_duration(0);
        let mut loads = vec![0.0; reactors.len()];
        let mut is_lending = false;
        loop {
            let busy_times: Vec<_> = reactors.iter().map(get_busy_time).collect();
            sleep(LENDING_INTERVAL).await;
            for ((load, reactor), busy_time) in loads.iter_mut().zip(&reactors).zip(busy_times) {
                *load = (get_busy_time(reactor) - busy_time).div_duration_f64(LENDING_INTERVAL);
            }
            let own_cpu_count = (self.cpus.len() / 8).max(1) as f64;
            let pool_loads = [&self.foreground, &self.background].map(|pool| {
                pool.take_running_time().div_duration_f64(LENDING_INTERVAL) / own_cpu_count
            });
            let threshold = if is_lending { LENDING_END_LOAD } else { LENDING_START_LOAD };
            is_lending = pool_loads.iter().any(|&load| load > threshold);
            self.assign_pool_cpus(&loads, is_lending);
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
