//! The scheduling priority of a thread.

use std::{io, time::Duration};

use rustix::process::{getpriority_process, setpriority_process};

/// About a tenth of the CPU share of a worker, so that a slow task still advances on a saturated core.
const LOW_PRIORITY_NICE_VALUE: i32 = 10;

pub(crate) fn lower_thread_priority(thread_id: rustix::thread::Pid) {
    // Linux keeps a nice value per thread. Without privileges it can only be raised, so a failure
    // means that the process already runs at a lower priority.
    if let Err(error) = setpriority_process(Some(thread_id), LOW_PRIORITY_NICE_VALUE) {
        tracing::debug!(%error, "kept the nice value of a thread");
    }
}

/// Returns the CPU time of a thread of this process, or zero if it has ended.
pub(crate) fn read_thread_cpu_time(thread_id: rustix::thread::Pid) -> Duration {
    // Linux derives the clock id like this. `pthread_getcpuclockid` does the same, but needs a `pthread_t`.
    const THREAD_SCHEDULER_CLOCK: libc::clockid_t = 6;
    let clock_id = (!thread_id.as_raw_nonzero().get() << 3) | THREAD_SCHEDULER_CLOCK;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for writes, and the kernel rejects an unknown `clock_id`.
    unsafe { libc::clock_gettime(clock_id, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Gives the calling thread about nine times the CPU share of a worker. That needs `CAP_SYS_NICE`, or an
/// `RLIMIT_NICE` of 30. Lowering the worker's priority would not, but the disk threads would inherit it.
pub(crate) fn raise_thread_priority() {
    const NICE_DECREMENT: i32 = 10;
    let thread_id = Some(rustix::thread::gettid());
    let result = getpriority_process(thread_id)
        .and_then(|nice_value| setpriority_process(thread_id, nice_value - NICE_DECREMENT));
    if let Err(error) = result {
        tracing::debug!(%error, "kept the nice value of a thread");
    }
}

/// Gives the calling thread a low CPU share, and keeps it from preempting another thread when it wakes
/// up. It must hold no lock that others wait for.
///
/// With `SCHED_IDLE` it could wait for a minute on a saturated host, and so would the exit of its process.
pub fn set_background_thread_priority() {
    lower_thread_priority(rustix::thread::gettid());
    // SAFETY: `sched_param` is plain data, for which zero is the value that this policy requires.
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) } != 0 {
        tracing::debug!(error = %io::Error::last_os_error(), "kept the scheduling policy of a thread");
    }
}

/// Gives the calling thread the shortest time slice, with which it preempts a thread of equal priority
/// when it wakes up. That needs no privilege. Kernels before Linux 6.12 ignore it.
pub(crate) fn shorten_time_slice() {
    const MIN_SLICE_NS: u64 = 100_000;
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: getpriority_process(Some(rustix::thread::gettid())).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: MIN_SLICE_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads `attributes.size` bytes from a value of that size, and keeps no pointer.
    if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } != 0 {
        tracing::debug!(error = %io::Error::last_os_error(), "kept the time slice of a thread");
    }
}
