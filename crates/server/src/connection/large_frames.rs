//! Admits frames that need a buffer of their own against the server-wide buffer budget.
//!
//! While the budget is exhausted such a frame stays in the socket, which pushes back on its sender
//! at no cost in memory. The pause also delays the requests and pings behind the frame, so it is
//! bounded: after [`MAX_PAUSE`], large frames are discarded and refused until one is admitted.

use std::{task::Poll, time::Duration};

use tokio::time::Instant;

use super::{Connection, create_buffer_memory_error};

/// Well below the 1.5 s of silence after which the Rust client closes a connection.
const MAX_PAUSE: Duration = Duration::from_millis(750);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

impl Connection {
    /// Ready when the next bytes may be received. Otherwise the task is woken to try again.
    #[inline]
    pub(super) fn poll_frame_admission(&mut self) -> Poll<()> {
        let Some(payload_bytes) = self.input.peek_large_frame() else { return Poll::Ready(()) };
        let retained_bytes = self.get_retained_bytes();
        self.buffer_account.set_usage(retained_bytes);
        if self.buffer_account.allows_usage(retained_bytes + payload_bytes) {
            self.buffer_account.set_usage(retained_bytes + payload_bytes);
            self.input_pause_start = None;
            return Poll::Ready(());
        }
        let now = Instant::now();
        if now - *self.input_pause_start.get_or_insert(now) < MAX_PAUSE {
            self.activity.schedule_wakeup(now + RETRY_INTERVAL);
            return Poll::Pending;
        }
        if let Some(frame) = self.input.skip_frame() {
            self.refuse_frame(&frame, create_buffer_memory_error());
        }
        Poll::Ready(())
    }
}
