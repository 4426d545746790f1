//! Refuses the excess reads of an overloaded database without sending them.
//!
//! Each request is a packet, which costs the server about a microsecond even if it is refused. At ten
//! times its capacity, that would be half of its time. So once refusals have used up the retry budget, the
//! reads in flight get a limit, which falls with each refusal and rises with each success.

use std::{
    sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use pagestore_platform::sync::Mutex;
use pagestore_types::{ApiError, ErrorCode};
use tokio::time::Instant;

/// The limit settles where the server refuses this many reads for each that it serves.
const GROWTH_PER_SUCCESS: f32 = 0.25;
/// The limit ends this long after the server's latest refusal.
const LIMIT_DURATION: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct ReadWindow {
    in_flight_count: AtomicU32,
    /// Whether `limit` is set, so that a read normally takes no lock.
    is_limited: AtomicBool,
    limit: Mutex<Option<Box<Limit>>>,
}

struct Limit {
    read_count: f32,
    refusal: ApiError,
    expiry_time: Instant,
}

/// Counts one read as in flight until it is dropped.
pub(crate) struct ReadSlot<'a>(&'a ReadWindow);

impl ReadWindow {
    /// Returns the server's latest refusal if the window is full.
    #[inline]
    pub fn acquire_slot(&self) -> Result<ReadSlot<'_>, ApiError> {
        let (earlier_count, slot) = (self.in_flight_count.fetch_add(1, Relaxed), ReadSlot(self));
        if self.is_limited.load(Relaxed) {
            let mut limit = self.limit.lock();
            limit.take_if(|limit| limit.expiry_time <= Instant::now());
            match &*limit {
                Some(limit) if earlier_count as f32 >= limit.read_count => {
                    return Err(limit.refusal.clone());
                }
                Some(_) => {}
                None => self.is_limited.store(false, Relaxed),
            }
        }
        Ok(slot)
    }
}

impl ReadSlot<'_> {
    #[inline]
    pub fn record_outcome(self, error: Option<&ApiError>) {
        let window = self.0;
        match error {
            None if window.is_limited.load(Relaxed) => {
                window.limit.lock().iter_mut().for_each(|it| it.read_count += GROWTH_PER_SUCCESS);
            }
            Some(refusal) if refusal.code == ErrorCode::Throttled => {
                let mut limit = window.limit.lock();
                let old_count = limit.as_ref().map_or(f32::INFINITY, |limit| limit.read_count);
                let used_count = old_count.min(window.in_flight_count.load(Relaxed) as f32);
                *limit = Some(Box::new(Limit {
                    read_count: (old_count - 1.0).min(2.0 * used_count).max(1.0),
                    refusal: refusal.clone(),
                    expiry_time: Instant::now() + LIMIT_DURATION,
                }));
                window.is_limited.store(true, Relaxed);
            }
            _ => {}
        }
    }
}

impl Drop for ReadSlot<'_> {
    #[inline]
    fn drop(&mut self) {
        self.0.in_flight_count.fetch_sub(1, Relaxed);
    }
}
