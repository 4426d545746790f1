//! Holds back responses after the process was suspended, until it knows that it still owns its log.
//!
//! During a suspension, the databases can fail over and be deleted without this process noticing.
//!
//! Invariants:
//! - The deadline advances only while consecutive ticks are close together, or after a check of the
//!   log that began after the last gap.
//! - A connection compares the deadline with a time that it took after reading the requests. So no
//!   request that arrived during a gap is answered before that check, whichever thread resumes first.
//! - If the store does not answer, the server is partitioned from it, and serves as in any outage.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use pagestore_commit_log::CommitLog;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// No failover is faster than this.
const MAX_GAP: Duration = Duration::from_millis(500);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct SuspensionMonitor {
    start_time: Instant,
    /// Responses may be sent until this long after `start_time`.
    deadline_ms: AtomicU64,
    deadline_signal: Notify,
}

/// Calls `handle_tick` with the time of each tick, and returns at the first that is late.
async fn wait_for_gap(mut last_time: Instant, mut handle_tick: impl FnMut(Instant)) {
    loop {
        handle_tick(last_time);
        sleep(TICK_INTERVAL).await;
        let now = Instant::now();
        if now - std::mem::replace(&mut last_time, now) >= MAX_GAP {
            return;
        }
    }
}

impl SuspensionMonitor {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            start_time: Instant::now(),
            deadline_ms: 0.into(),
            deadline_signal: Notify::new(),
        })
    }

    /// Returns if the log was sealed during a suspension. No response is sent from then on.
    pub async fn watch_clock(self: Arc<Self>, log: CommitLog) {
        let mut tick_time = self.start_time;
        loop {
            wait_for_gap(tick_time, |time| self.extend_deadline(time)).await;
            tracing::warn!("the process was suspended, so responses wait for a check of the log");
            loop {
                tokio::select! {
                    biased;
                    () = wait_for_gap(Instant::now(), |time| tick_time = time) => {}
                    _ = timeout(CONFIRMATION_TIMEOUT, log.confirm_ownership()) => break,
                }
            }
            if log.is_fenced() {
                return;
            }
        }
    }

    fn extend_deadline(&self, tick_time: Instant) {
        self.deadline_ms.store((tick_time + MAX_GAP - self.start_time).as_millis() as u64, Relaxed);
        self.deadline_signal.notify_waiters();
    }

    #[inline]
    fn may_respond(&self) -> bool {
        self.start_time.elapsed() < Duration::from_millis(self.deadline_ms.load(Relaxed))
    }

    async fn wait_for_deadline(self: Arc<Self>) {
        let signal = self.deadline_signal.notified();
        if !self.may_respond() {
            signal.await;
        }
    }
}

/// The wait of one connection.
#[derive(Default)]
pub(crate) struct OutputGate(Option<BoxFuture<'static, ()>>);

impl OutputGate {
    #[inline]
    pub fn poll_open(
        &mut self,
        monitor: &Arc<SuspensionMonitor>,
        context: &mut Context<'_>,
    ) -> Poll<()> {
        while !monitor.may_respond() {
            ready!(
                self.0
                    .get_or_insert_with(|| monitor.clone().wait_for_deadline().boxed())
                    .poll_unpin(context)
            );
            self.0 = None;
        }
        Poll::Ready(())
    }
}
