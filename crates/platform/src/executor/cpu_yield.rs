//! Lets the threads that share a service worker's CPU run between two of its time slices.
//!
//! Otherwise such a thread waits for the kernel's next tick, possibly with a lock that reactors need. See
//! `journal/read-tail.md`.

use std::{
    thread,
    time::{Duration, Instant},
};

/// The server's own threads block again sooner. A longer yield means that a CPU-bound thread has run.
const MAX_SHORT_YIELD_DURATION: Duration = Duration::from_millis(1);
/// A yield can forfeit the rest of the kernel's time slice, so a worker that kept yielding to a CPU-bound
/// thread would starve. After a long yield, the worker does not yield for this multiple of its duration.
const BACKOFF_FACTOR: u32 = 8;
/// The duration of a yield can include a suspension of the process.
const MAX_BACKOFF: Duration = Duration::from_millis(500);

pub(super) struct CpuYielder {
    next_yield_time: Instant,
}

impl CpuYielder {
    pub fn new() -> Self {
        Self { next_yield_time: Instant::now() }
    }

    /// The calling thread must hold no lock.
    pub fn yield_cpu(&mut self) {
        self.yield_if_due(Instant::now(), || {
            thread::yield_now();
            Instant::now()
        });
    }

    /// `yield_thread` returns the time at which the thread runs again.
    fn yield_if_due(&mut self, now: Instant, yield_thread: impl FnOnce() -> Instant) {
        if now < self.next_yield_time {
            return;
        }
        let end_time = yield_thread();
        let duration = end_time - now;
        if duration > MAX_SHORT_YIELD_DURATION {
            self.next_yield_time = end_time + (duration * BACKOFF_FACTOR).min(MAX_BACKOFF);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLICE_DURATION: Duration = Duration::from_micros(200);
    const SLICE_COUNT: u32 = 10_000;

    fn count_yields(yield_duration: Duration) -> u32 {
        let mut yielder = CpuYielder::new();
        let (mut now, mut yield_count) = (Instant::now(), 0);
        for _ in 0..SLICE_COUNT {
            now += SLICE_DURATION;
            yielder.yield_if_due(now, || {
                yield_count += 1;
                now += yield_duration;
                now
            });
        }
        yield_count
    }

    #[test]
    fn worker_yields_after_each_slice_while_yields_are_short() {
        assert_eq!(count_yields(Duration::from_micros(100)), SLICE_COUNT);
    }

    #[test]
    fn yields_to_a_cpu_bound_thread_take_a_small_fraction_of_the_time() {
        let yield_duration = Duration::from_millis(4);
        let yielded_time = yield_duration * count_yields(yield_duration);
        assert!(yielded_time < SLICE_DURATION * SLICE_COUNT / 7, "{yielded_time:?}");
    }

    #[test]
    fn worker_yields_again_after_a_suspension() {
        assert!(count_yields(Duration::from_secs(60)) > 1);
    }
}
