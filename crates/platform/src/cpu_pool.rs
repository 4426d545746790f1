//! Confines the threads of one runtime to some CPUs, and lets one worker per CPU run.
//!
//! Two workers on one CPU preempt each other. One that is preempted inside the allocator or a cache
//! holds a lock for a whole time slice, and every reactor soon waits for it. The runtime still needs
//! spare workers, so that a stuck task delays no other. A worker therefore takes a *turn* when it
//! wakes and returns it when it parks.
//!
//! Invariant: a turn can be taken over once it is older than `turn_timeout`, so no worker waits
//! longer than that for another, and a stuck one costs that time once.

use std::{
    collections::{BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use rustix::thread::{CpuSet, Pid, gettid, sched_setaffinity};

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

#[derive(Default)]
struct PoolState {
    cpus: Vec<usize>,
    thread_ids: BTreeSet<i32>,
    /// The running workers and when they started, oldest first.
    turns: VecDeque<(std::thread::ThreadId, Instant)>,
    running_time: Duration,
    accounted_time: Option<Instant>,
}

impl PoolState {
    /// Must precede each change to `turns`.
    fn account_running_time(&mut self, now: Instant) {
        let elapsed = now - self.accounted_time.replace(now).unwrap_or(now);
        self.running_time += elapsed * self.turns.len() as u32;
    }
}

pub(crate) struct CpuPool {
    turn_timeout: Duration,
    state: Mutex<PoolState>,
    turn_available: Condvar,
}

impl CpuPool {
    pub fn new(turn_timeout: Duration) -> Self {
        Self { turn_timeout, state: Mutex::default(), turn_available: Condvar::new() }
    }

    pub fn set_cpus(&self, cpus: Vec<usize>) {
        let mut state = self.state.lock();
        if state.cpus != cpus {
            state.thread_ids.iter().for_each(|&id| set_affinity(Pid::from_raw(id), &cpus));
            state.cpus = cpus;
            self.turn_available.notify_all();
        }
    }

    pub fn add_current_thread(&self) {
        let mut state = self.state.lock();
        state.thread_ids.insert(gettid().as_raw_pid());
        set_affinity(None, &state.cpus);
    }

    pub fn remove_current_thread(&self) {
        self.state.lock().thread_ids.remove(&gettid().as_raw_pid());
    }

    pub fn take_turn(&self) {
        let mut state = self.state.lock();
        let mut now = Instant::now();
        while state.turns.len() >= state.cpus.len().max(1) {
            let deadline = state.turns[0].1 + self.turn_timeout;
            if now >= deadline {
                state.account_running_time(now);
                state.turns.pop_front();
            } else {
                self.turn_available.wait_until(&mut state, deadline);
                now = Instant::now();
            }
        }
        state.account_running_time(now);
        state.turns.push_back((std::thread::current().id(), now));
    }

    pub fn return_turn(&self) {
        let thread_id = std::thread::current().id();
        let mut state = self.state.lock();
        state.account_running_time(Instant::now());
        state.turns.retain(|&(id, _)| id != thread_id);
        drop(state);
        self.turn_available.notify_one();
    }

    /// Returns the total length of the turns since the last call.
    pub fn take_running_time(&self) -> Duration {
        let mut state = self.state.lock();
        state.account_running_time(Instant::now());
        std::mem::take(&mut state.running_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_that_is_never_returned_is_taken_over_after_its_timeout() {
        let timeout = Duration::from_millis(20);
        let (pool, start_time) = (CpuPool::new(timeout), Instant::now());
        pool.take_turn();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                pool.take_turn();
                assert!(start_time.elapsed() >= timeout);
                pool.return_turn();
            });
        });
        assert!(pool.state.lock().turns.is_empty());
    }
}
