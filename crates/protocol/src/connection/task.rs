//! The task that does all I/O of one client connection, and detects a silent peer.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use pagestore_platform::Stream;
use pagestore_types::{ApiError, ErrorCode};
use tokio::time::{Instant, Sleep, sleep};

use super::{Shared, prefix_address, request_table::PING_REQUEST_ID};
use crate::{
    FrameReader, FrameWriter, MAX_RESPONSE_FRAME_BYTES, RequestId, Response,
    frame::create_transport_error,
};

/// The resolution of request deadlines, and the silence after which the peer is pinged.
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// Silence is counted in ticks, so that a pause of the client does not count as silence.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The timeout grows by this many recent round trips. A new connection would wait in the same queue, and
/// its resends would lengthen that.
const SILENT_ROUND_TRIP_COUNT: u32 = 4;
const SILENCE_MESSAGE: &str = "no response for";

/// Returns whether a connection has failed with `error` because it has closed itself on a silent peer.
pub fn is_silence_error(error: &ApiError) -> bool {
    error.message.contains(SILENCE_MESSAGE)
}

pub(super) struct ConnectionTask {
    shared: Arc<Shared>,
    stream: Box<dyn Stream>,
    input: FrameReader,
    output: FrameWriter,
    is_output_blocked: bool,
    tick_timer: Pin<Box<Sleep>>,
    is_ticking: bool,
    /// Whether bytes have arrived since `ping_time` was last examined.
    has_received_bytes: bool,
    received_bytes_at_last_tick: u64,
    /// Whether the peer has drained a full socket since the last tick. It shows liveness while a
    /// ping waits behind a large commit. Other writes show nothing: the kernel accepts them.
    has_drained_socket: bool,
    silent_tick_count: u32,
}

impl ConnectionTask {
    pub fn new(shared: Arc<Shared>, stream: Box<dyn Stream>) -> Self {
        Self {
            shared,
            stream,
            input: FrameReader::new(MAX_RESPONSE_FRAME_BYTES),
            output: FrameWriter::new(),
            is_output_blocked: false,
            tick_timer: Box::pin(sleep(TICK_INTERVAL)),
            is_ticking: false,
            has_received_bytes: false,
            received_bytes_at_last_tick: 0,
            has_drained_socket: false,
            silent_tick_count: 0,
        }
    }

    pub async fn run(mut self) {
        let error = poll_fn(|context| match self.make_progress(context) {
            Ok(()) => Poll::Pending,
            Err(error) => Poll::Ready(error),
        })
        .await;
        self.shared.fail_connection(prefix_address(&self.shared.address, error));
    }

    /// Does all work that is possible now, and registers for a wake-up when there is more.
    fn make_progress(&mut self, context: &mut Context<'_>) -> Result<(), ApiError> {
        let received_bytes = self.input.get_received_bytes();
        self.read_responses(context)?;
        if self.input.get_received_bytes() != received_bytes {
            self.shared.peer.record_received_bytes();
            self.has_received_bytes = true;
        }
        while self.is_ticking && self.tick_timer.as_mut().poll(context).is_ready() {
            self.handle_tick()?;
        }
        self.write_requests(context)
    }

    fn read_responses(&mut self, context: &mut Context<'_>) -> Result<(), ApiError> {
        while let Poll::Ready(frame) = self.input.poll_frame(context, &mut self.stream) {
            let frame = frame
                .map_err(|error| ApiError { code: ErrorCode::Unavailable, ..error })?
                .ok_or_else(|| create_transport_error("closed by the peer"))?;
            let request_id = frame.request_id;
            let result = Response::decode(frame).map_err(create_transport_error)?;
            match (request_id, result) {
                (PING_REQUEST_ID, _) => {}
                // The error concerns one frame at most, so the other requests remain retryable.
                (RequestId::CONNECTION, Err(error)) => return Err(create_transport_error(error)),
                (_, result) => {
                    self.shared.state.lock().requests.complete_request(request_id, result)?;
                }
            }
        }
        Ok(())
    }

    fn write_requests(&mut self, context: &mut Context<'_>) -> Result<(), ApiError> {
        loop {
            let mut state = self.shared.state.lock();
            if let Some(error) = self.shared.failure.get() {
                return Err(error.clone());
            }
            if std::mem::take(&mut self.has_received_bytes)
                && let Some(ping_time) = state.requests.ping_time.take()
            {
                self.shared.peer.record_answered_ping(ping_time);
            }
            if self.output.is_empty() {
                std::mem::swap(&mut self.output, &mut state.requests.output);
            }
            state.task_waker.get_or_insert_with(|| context.waker().clone());
            let has_sent_requests = state.requests.has_sent_requests();
            drop(state);

            if has_sent_requests && !self.is_ticking {
                self.is_ticking = true;
                self.tick_timer.as_mut().reset(Instant::now() + TICK_INTERVAL);
                if self.tick_timer.as_mut().poll(context).is_ready() {
                    context.waker().wake_by_ref();
                }
            }
            let queued_bytes = self.output.get_queued_bytes();
            let was_blocked = self.is_output_blocked;
            self.is_output_blocked =
                self.output.poll_flush(context, &mut self.stream)?.is_pending();
            self.has_drained_socket |= was_blocked && self.output.get_queued_bytes() < queued_bytes;
            // Only a blocked write can have left earlier requests in the table.
            if self.is_output_blocked || !was_blocked {
                return Ok(());
            }
        }
    }

    fn handle_tick(&mut self) -> Result<(), ApiError> {
        let received_bytes = self.input.get_received_bytes();
        let is_peer_alive = std::mem::take(&mut self.has_drained_socket)
            || received_bytes != self.received_bytes_at_last_tick;
        self.received_bytes_at_last_tick = received_bytes;

        let now = Instant::now();
        let requests = &mut self.shared.state.lock().requests;
        requests.handle_tick(now, &self.shared.address);
        self.is_ticking = requests.has_sent_requests();
        let is_silent = self.is_ticking && !is_peer_alive;
        self.silent_tick_count = if is_silent { self.silent_tick_count + 1 } else { 0 };
        if is_silent {
            requests.send_liveness_ping();
            let (silence, delay) =
                (TICK_INTERVAL * self.silent_tick_count, self.shared.peer.estimate_delay());
            // The timeout is rounded down to whole ticks.
            if silence + TICK_INTERVAL > MIN_SILENCE_TIMEOUT + SILENT_ROUND_TRIP_COUNT * delay {
                return Err(create_transport_error(format!("{SILENCE_MESSAGE} {silence:?}")));
            }
        }
        if self.is_ticking {
            self.tick_timer.as_mut().reset(now + TICK_INTERVAL);
        }
        Ok(())
    }
}

impl Drop for ConnectionTask {
    fn drop(&mut self) {
        self.shared
            .fail_connection(create_transport_error("the runtime of the connection has stopped"));
    }
}
