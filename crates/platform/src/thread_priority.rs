//! The scheduling priority of the calling thread.

use std::io;

use rustix::process::setpriority_process;

/// About a tenth of the CPU share of a reactor, so that flushes still advance on a saturated core.
const BACKGROUND_NICE_VALUE: i32 = 10;

/// Gives the calling thread the priority of background work.
pub(crate) fn lower_thread_priority() {
    // Linux keeps a nice value per thread. Without privileges it can only be raised, so a failure
    // means that the process already runs at a lower priority.
    if let Err(error) = setpriority_process(Some(rustix::thread::gettid()), BACKGROUND_NICE_VALUE) {
        tracing::debug!(%error, "kept the nice value of a background thread");
    }
}

/// Lets any other thread preempt the calling one. It must hold no lock that others wait for.
pub fn set_idle_thread_priority() {
    // SAFETY: `sched_param` is plain data, for which zero is the value that this policy requires.
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) } != 0 {
        tracing::debug!(error = %io::Error::last_os_error(), "kept the scheduling policy of a thread");
    }
}
