//! Reserves memory for the frames that need a buffer of their own.
//!
//! While such a frame waits for memory it stays in the socket, which pushes back on its sender at no
//! cost. The pause also delays the requests and pings behind the frame, so it is bounded: after
//! pauses of [`MAX_PAUSE`] in total without a response, large frames are discarded and refused until one is
//! admitted without waiting.

use std::{
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::time::Instant;

use super::Connection;

/// Well below the 1.5 s of silence after which the Rust client closes a connection.
const MAX_PAUSE: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct InputPauses {
    is_refusing: bool,
    /// That of the current pause.
    start_time: Option<Instant>,
    /// That of the pauses which have ended since the last response.
    total_duration: Duration,
}

impl InputPauses {
    #[inline]
    pub fn record_output(&mut self) {
        self.total_duration = Duration::ZERO;
    }

    #[inline]
    fn end_pause(&mut self, time: Instant) {
        if let Some(start_time) = self.start_time.take() {
            self.total_duration += time - start_time;
        }
    }
}

impl Connection {
    /// Ready when the next bytes may be received.
    #[inline]
    pub(super) fn poll_frame_admission(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Some(payload_bytes) = self.input.peek_large_frame() else {
            // The allowance may have grown while the frame waited.
            self.buffer_account.cancel_request();
            self.pauses.end_pause(self.slice.start_time);
            return Poll::Ready(());
        };
        let total_bytes = self.get_retained_bytes() + payload_bytes;
        let max_pause = match self.pauses.is_refusing {
            true => Duration::ZERO,
            false => MAX_PAUSE.saturating_sub(self.pauses.total_duration),
        };
        self.pauses.start_time.get_or_insert(self.slice.start_time);
        let result = ready!(self.buffer_account.poll_reserve(context, total_bytes, max_pause));
        self.pauses.end_pause(self.slice.start_time);
        self.pauses.is_refusing = result.is_err();
        if let Err(refusal) = result
            && let Some(frame) = self.input.skip_frame()
        {
            self.refuse_frame(&frame, refusal.into());
        }
        Poll::Ready(())
    }
}
