//! Runs the fetches of a connection with a backlog on reactors that have time.
//!
//! A socket belongs to one reactor, but sending a page is a sixth of the work of fetching it. The rest
//! can run anywhere. It takes its turns in the fair queue of the other reactor, so it delays the
//! connections there no more than a backlog of their own would.

use std::{future::poll_fn, pin::pin, task::Poll};

use pagestore_scheduler::Consumer;
use tokio::{task::yield_now, time::Instant};

use super::Reactor;
use crate::admission::{MIN_TURN_COST, PollQuota};

/// As many as in the turn of a connection with a backlog.
const PAGE_POLLS_PER_TURN: usize = 16;

/// Waits for any of the wakers that the task has already registered.
pub(crate) async fn wait_until_woken() {
    let mut is_woken = false;
    poll_fn(
        |_| if std::mem::replace(&mut is_woken, true) { Poll::Ready(()) } else { Poll::Pending },
    )
    .await;
}

impl Reactor {
    /// Runs `fetch`, whose pages are metered by `quota`. It must be the only future of a task on this
    /// reactor.
    pub async fn run_delegated_fetch<T>(
        &self,
        consumer: Consumer,
        quota: &PollQuota,
        fetch: impl Future<Output = T>,
    ) -> T {
        let mut fetch = pin!(fetch);
        loop {
            let permit = self.turns.wait_for_turn(consumer).await;
            if permit.claim_event_poll() {
                yield_now().await;
            }
            quota.reset(PAGE_POLLS_PER_TURN);
            let start_time = Instant::now();
            let poll = poll_fn(|context| Poll::Ready(fetch.as_mut().poll(context))).await;
            let duration = start_time.elapsed();
            self.load.record_busy_time(duration);
            permit.record_turn(duration.max(MIN_TURN_COST));
            drop(permit);
            match poll {
                Poll::Ready(result) => return result,
                Poll::Pending => wait_until_woken().await,
            }
        }
    }
}
