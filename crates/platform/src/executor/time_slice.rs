//! Lets a task share its thread with a reactor.

use std::{cell::Cell, time::Instant};

use tokio::task::{coop::consume_budget, yield_now};

#[derive(Clone, Copy)]
struct TimeSlice {
    deadline: Instant,
    is_on_service_worker: bool,
    requires_service_worker: bool,
}

thread_local! {
    /// Set while this thread polls a task of an executor.
    static TIME_SLICE: Cell<Option<TimeSlice>> = const { Cell::new(None) };
}

pub(crate) fn is_in_executor_task() -> bool {
    TIME_SLICE.get().is_some()
}

pub(super) fn is_on_service_worker() -> bool {
    TIME_SLICE.get().is_some_and(|slice| slice.is_on_service_worker)
}

/// Yields if the calling task has used up its time slice. A long computation calls it about every 10 to
/// 50 µs. A call reads the clock.
///
/// Without worker threads it consumes tokio's budget instead, which is deterministic.
pub async fn yield_after_time_slice() {
    match TIME_SLICE.get() {
        Some(slice) if Instant::now() < slice.deadline => {}
        Some(_) => yield_now().await,
        None => consume_budget().await,
    }
}

/// Continues the calling task on a service worker, until its next suspension. It precedes a long
/// computation that cannot be divided.
pub async fn move_to_service_worker() {
    if let Some(slice) = TIME_SLICE.get().filter(|slice| !slice.is_on_service_worker) {
        TIME_SLICE.set(Some(TimeSlice { requires_service_worker: true, ..slice }));
        yield_now().await;
    }
}

pub(super) fn requires_service_worker() -> bool {
    TIME_SLICE.get().is_some_and(|slice| slice.requires_service_worker)
}

/// Calls `poll_task`, which must not unwind, in a time slice that ends at `deadline`.
pub(super) fn run_in_time_slice(
    deadline: Instant,
    is_on_service_worker: bool,
    poll_task: impl FnOnce(),
) {
    TIME_SLICE.set(Some(TimeSlice {
        deadline,
        is_on_service_worker,
        requires_service_worker: false,
    }));
    poll_task();
    TIME_SLICE.set(None);
}
