//! Limits the page reads that one slice advances, so that a large read is spread over several slices.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::atomic::{AtomicIsize, Ordering::Relaxed},
    task::{Context, Poll},
    time::Duration,
};

use tokio::time::Instant;

/// A longer poll has replayed a slice of a long history, and uses up the quota.
const MAX_ORDINARY_POLL_DURATION: Duration = Duration::from_micros(100);

/// The polls that remain in this slice. It is negative once a poll has been deferred.
#[derive(Default)]
pub(crate) struct PollQuota(AtomicIsize);

impl PollQuota {
    pub fn reset(&self, poll_count: usize) {
        self.0.store(poll_count as isize, Relaxed);
    }

    pub fn has_deferred_poll(&self) -> bool {
        self.0.load(Relaxed) < 0
    }

    /// Runs `future`. Without quota, it wakes itself instead of being polled.
    pub async fn run_metered<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        poll_fn(|context| self.poll_metered(future.as_mut(), context)).await
    }

    pub fn poll_metered<T>(
        &self,
        future: Pin<&mut impl Future<Output = T>>,
        context: &mut Context<'_>,
    ) -> Poll<T> {
        if self.0.fetch_sub(1, Relaxed) <= 0 {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let start_time = Instant::now();
        let poll = future.poll(context);
        if start_time.elapsed() > MAX_ORDINARY_POLL_DURATION {
            self.0.store(0, Relaxed);
        }
        poll
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

    use super::*;

    #[test]
    fn deferred_futures_continue_after_a_reset() {
        let quota = PollQuota::default();
        let mut futures = FuturesUnordered::from_iter((0..5).map(|_| quota.run_metered(async {})));
        for expected in [(2, true), (2, true), (1, false)] {
            quota.reset(2);
            let ready_count = std::iter::from_fn(|| futures.next().now_or_never()?).count();
            assert_eq!((ready_count, quota.has_deferred_poll()), expected);
        }
    }
}
