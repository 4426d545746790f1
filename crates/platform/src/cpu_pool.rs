//! Confines the threads of one runtime to some CPUs, and lets one worker per CPU run.
//!
//! Two workers on one CPU preempt each other. One that is preempted inside the allocator or a cache
//! holds a lock for a whole time slice, and every reactor soon waits for it. The runtime still needs
//! spare workers, so that a stuck task delays no other. A worker therefore takes a *turn* when it
//! wakes, passes it on between two tasks, and returns it when it parks.
//!
//! Invariants:
//! - Workers get turns in the order of their requests. Only the first in `waiters` has a timeout, and
//!   whoever changes what it waits for wakes it.
//! - A turn can be taken over once it is older than `turn_timeout`, which takes one task that does
//!   not yield. A stuck worker thus costs that time once.

use std::{
    collections::{BTreeSet, VecDeque},
    thread::{self, Thread, ThreadId},
    time::{Duration, Instant},
};

use parking_lot::{Mutex, MutexGuard};
use rustix::thread::{CpuSet, Pid, gettid, sched_setaffinity};

#[cfg(any(tokio_unstable, test))]
const QUANTA_PER_TIMEOUT: u32 = 10;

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
    turns: VecDeque<(ThreadId, Instant)>,
    waiters: VecDeque<Thread>,
    running_time: Duration,
    accounted_time: Option<Instant>,
}

impl PoolState {
    fn wake_first_waiter(&self) {
        self.waiters.front().into_iter().for_each(Thread::unpark);
    }

    fn end_turn(&mut self) {
        let thread_id = thread::current().id();
        self.account_running_time(Instant::now());
        self.turns.retain(|&(id, _)| id != thread_id);
        self.wake_first_waiter();
    }

    /// Must precede each change to `turns`.
    fn account_running_time(&mut self, now: Instant) {
        let elapsed = now - self.accounted_time.replace(now).unwrap_or(now);
        self.running_time += elapsed * self.turns.len() as u32;
    }
}

pub(crate) struct CpuPool {
    turn_timeout: Duration,
    state: Mutex<PoolState>,
}

impl CpuPool {
    pub fn new(turn_timeout: Duration) -> Self {
        Self { turn_timeout, state: Mutex::default() }
    }

    pub fn set_cpus(&self, cpus: Vec<usize>) {
        let mut state = self.state.lock();
        if state.cpus != cpus {
            state.thread_ids.iter().for_each(|&id| set_affinity(Pid::from_raw(id), &cpus));
            state.cpus = cpus;
            state.wake_first_waiter();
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
        self.wait_for_turn(self.state.lock());
    }

    /// Called between tasks. Once this worker has had its quantum, it lets the waiting ones run and
    /// takes a new turn, so that a worker that is only busy is never taken to be stuck.
    #[cfg(any(tokio_unstable, test))]
    pub fn pass_turn(&self) {
        let (mut state, thread_id) = (self.state.lock(), thread::current().id());
        let is_current = |&(id, start_time): &(_, Instant)| {
            id == thread_id && start_time.elapsed() < self.turn_timeout / QUANTA_PER_TIMEOUT
        };

        if !state.turns.iter().any(is_current) {
            state.end_turn();
            self.wait_for_turn(state);
        }
    }

    pub fn return_turn(&self) {
        self.state.lock().end_turn();
    }

    fn wait_for_turn(&self, mut state: MutexGuard<'_, PoolState>) {
        let thread_id = thread::current().id();
        state.waiters.push_back(thread::current());
        loop {
            let now = Instant::now();
            if state.waiters[0].id() != thread_id {
                MutexGuard::unlocked(&mut state, thread::park);
            } else if state.turns.len() < state.cpus.len().max(1) {
                state.account_running_time(now);
                state.turns.push_back((thread_id, now));
                state.waiters.pop_front();
                return state.wake_first_waiter();
            } else if let Some(timeout) =
                (state.turns[0].1 + self.turn_timeout).checked_duration_since(now)
            {
                MutexGuard::unlocked(&mut state, || thread::park_timeout(timeout));
            } else {
                state.account_running_time(now);
                state.turns.pop_front();
            }
        }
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
        thread::scope(|scope| {
            scope.spawn(|| {
                pool.take_turn();
                assert!(start_time.elapsed() >= timeout);
                pool.return_turn();
            });
        });
        assert!(pool.state.lock().turns.is_empty());
    }

    #[test]
    fn a_busy_worker_passes_its_turn_to_a_waiting_one_and_gets_it_back() {
        let pool = CpuPool::new(Duration::from_secs(100));
        let has_other_run = Mutex::new(false);
        pool.take_turn();
        thread::scope(|scope| {
            scope.spawn(|| {
                pool.take_turn();
                *has_other_run.lock() = true;
                pool.return_turn();
            });
            while pool.state.lock().waiters.is_empty() {
                thread::yield_now();
            }
            pool.pass_turn();
            assert!(!*has_other_run.lock(), "the quantum has not ended");
            pool.state.lock().turns[0].1 -= pool.turn_timeout / QUANTA_PER_TIMEOUT;
            pool.pass_turn();
            assert!(*has_other_run.lock());
        });
    }
}
