//! Reserves memory for the frames that need a buffer of their own.
//!
//! While such a frame waits for memory it stays in the socket, which pushes back on its sender at no
//! cost. The pause also delays the requests and pings behind the frame, so it is bounded: after
//! [`MAX_PAUSE`], large frames are discarded and refused until one is admitted without waiting.

use std::{
    task::{Context, Poll, ready},
    time::Duration,
};

use super::Connection;

/// Well below the 1.5 s of silence after which the Rust client closes a connection.
const MAX_PAUSE: Duration = Duration::from_millis(750);

impl Connection {
    /// Ready when the next bytes may be received.
    #[inline]
    pub(super) fn poll_frame_admission(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Some(payload_bytes) = self.input.peek_large_frame() else {
            // The allowance may have grown while the frame waited.
            self.buffer_account.cancel_request();
            return Poll::Ready(());
        };
        let total_bytes = self.get_retained_bytes() + payload_bytes;
        let max_pause = if self.is_refusing_large_frames { Duration::ZERO } else { MAX_PAUSE };
        let result = ready!(self.buffer_account.poll_reserve(context, total_bytes, max_pause));
        self.is_refusing_large_frames = result.is_err();
        if let Err(refusal) = result
            && let Some(frame) = self.input.skip_frame()
        {
            self.refuse_frame(&frame, refusal.into());
        }
        Poll::Ready(())
    }
}
