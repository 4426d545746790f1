//! Holds back responses after the process was suspended, until it knows that it still owns its log.
//!
//! During a suspension, the databases can fail over and be deleted without this process noticing.
//!
//! Invariants:
//! - The deadline advances only while consecutive ticks are close together, or after a check of the
//!   log that began after the last gap.
//! - A connection compares the deadline with a time that it took after reading the requests. So no
//!   request that arrived during a gap is answered before that check, whichever thread resumes first.
//! - If the store does not answer, the server is partitioned from it, and serves as in any outage
//!   while its lease lasts.
//! - The monotonic clock stops while the machine is suspended, so a gap in the wall clock counts too.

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
use pagestore_platform::Environment;
use pagestore_types::Timestamp;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::lease::OwnershipLease;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// No failover is faster than this.
const MAX_GAP: Duration = Duration::from_millis(500);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct SuspensionMonitor {
    environment: Environment,
    start_time: Instant,
    /// Responses may be sent until this long after `start_time`.
    deadline_ms: AtomicU64,
    /// The same deadline on the wall clock.
    wall_deadline_us: AtomicU64,
    deadline_signal: Notify,
    /// The sum of the periods between a deadline and its extension. It is locked while `deadline_ms` changes.
    suspended_duration: Mutex<Duration>,
}

#[derive(Clone, Copy)]
struct Tick {
    time: Instant,
    wall_time: Timestamp,
}

impl SuspensionMonitor {
    pub fn new(environment: Environment) -> Arc<Self> {
        Arc::new(Self {
            environment,
            start_time: Instant::now(),
            deadline_ms: 0.into(),
            wall_deadline_us: 0.into(),
            deadline_signal: Notify::new(),
            suspended_duration: Mutex::default(),
        })
    }

    fn read_clocks(&self) -> Tick {
        Tick { time: Instant::now(), wall_time: self.environment.get_wall_time() }
    }

    /// Calls `handle_tick` with each tick, and returns at the first that is late.
    async fn wait_for_gap(
        &self,
        lease: &OwnershipLease,
        mut last_tick: Tick,
        mut handle_tick: impl FnMut(Tick),
    ) {
        loop {
            handle_tick(last_tick);
            sleep(TICK_INTERVAL).await;
            let tick = self.read_clocks();
            let gap = tick.time - last_tick.time;
            let wall_gap =
                Duration::from_micros(tick.wall_time.0.saturating_sub(last_tick.wall_time.0));
            if gap.max(wall_gap) >= MAX_GAP {
                return lease.shorten_lease(wall_gap.saturating_sub(gap));
            }
            last_tick = tick;
        }
    }

    /// Returns if the log was sealed during a suspension. No response is sent from then on.
    pub async fn watch_clock(self: Arc<Self>, log: CommitLog, lease: Arc<OwnershipLease>) {
        let mut last_tick = self.read_clocks();
        loop {
            self.wait_for_gap(&lease, last_tick, |tick| self.extend_deadline(tick)).await;
            tracing::warn!("the process was suspended, so responses wait for a check of the log");
            loop {
                let confirm = async {
                    _ = timeout(CONFIRMATION_TIMEOUT, lease.renew_from_log(&log)).await;
                    // The waiting responses may have been made before the lease was shortened.
                    while !lease.is_valid_at(Instant::now()) && !log.is_fenced() {
                        sleep(TICK_INTERVAL).await;
                    }
                };
                tokio::select! {
                    biased;
                    () = self.wait_for_gap(&lease, self.read_clocks(), |tick| last_tick = tick) => {}
                    () = confirm => break,
                }
            }
            if log.is_fenced() {
                return;
            }
        }
    }

    /// Returns the total time in which the process has been unable to respond, a current gap included.
    pub fn measure_suspended_duration(&self) -> Duration {
        let suspended_duration = self.suspended_duration.lock();
        *suspended_duration + self.measure_time_past_deadline(Instant::now())
    }

    fn measure_time_past_deadline(&self, time: Instant) -> Duration {
        let deadline = self.start_time + Duration::from_millis(self.deadline_ms.load(Relaxed));
        time.saturating_duration_since(deadline)
    }

    fn extend_deadline(&self, Tick { time, wall_time }: Tick) {
        let (deadline, mut suspended_duration) = (time + MAX_GAP, self.suspended_duration.lock());
        *suspended_duration += self.measure_time_past_deadline(deadline.min(Instant::now()));
        self.deadline_ms.store((deadline - self.start_time).as_millis() as u64, Relaxed);
        drop(suspended_duration);
        self.wall_deadline_us.store(wall_time.saturating_add(MAX_GAP).0, Relaxed);
        self.deadline_signal.notify_waiters();
    }

    #[inline]
    fn may_respond(&self) -> bool {
        self.start_time.elapsed() < Duration::from_millis(self.deadline_ms.load(Relaxed))
            && self.environment.get_wall_time().0 < self.wall_deadline_us.load(Relaxed)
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
