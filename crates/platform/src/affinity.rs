//! The CPUs on which a thread may run.

use std::io;

use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

/// Lists the CPUs on which the calling thread may run.
pub fn list_allowed_cpus() -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect())
}

pub fn create_cpu_set(cpus: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    set
}

/// A failure only costs latency. It means that the thread has exited or the CPU was taken away.
pub fn set_affinity(thread: Option<Pid>, cpus: &[usize]) {
    if let Err(error) = sched_setaffinity(thread, &create_cpu_set(cpus)) {
        tracing::debug!(%error, ?cpus, "kept the CPU affinity of a thread");
    }
}
