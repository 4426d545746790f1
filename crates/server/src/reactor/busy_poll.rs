//! Keeps a reactor polling its sockets for a short time after each slice, so that the next request
//! does not wait for the kernel to wake the thread.
//!
//! It lowers the median latency of a cached read by 20 to 40 microseconds. It is off by default
//! because a moderately loaded reactor then occupies its whole CPU, at the expense of flushes and
//! compactions. Turn it on if the reactors have CPUs of their own. See `journal/network-runtime.md`.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use tokio::{sync::Notify, task::yield_now, time::Instant};

/// Polls until `duration` after the last notification of `activity`, then sleeps until the next.
/// It never returns. It must not run under a paused clock, which it would keep from advancing.
pub(crate) async fn poll_after_activity(activity: Arc<Notify>, duration: Duration) {
    loop {
        activity.notified().await;
        let mut last_activity = Instant::now();
        while last_activity.elapsed() < duration {
            // A runtime with a yielded task polls its sockets without blocking.
            yield_now().await;
            if activity.notified().now_or_never().is_some() {
                last_activity = Instant::now();
            }
        }
    }
}
