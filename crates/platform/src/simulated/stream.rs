//! One end of a simulated connection.

use std::{
    io::{self, ErrorKind, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use async_trait::async_trait;
use bytes::Buf;
use rand::Rng;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep, sleep_until},
};

use super::{
    SimulatedNetwork,
    link::MAX_PACKET_BYTES,
    state::{Endpoint, NetworkState, Payload, ProcessId, wake_task},
};
use crate::{AcceptedConnection, Stream};

/// One read in this many returns only a prefix of the available data, to exercise reassembly.
const SHORT_READ_INTERVAL: u32 = 8;

pub(super) struct SimulatedStream {
    network: SimulatedNetwork,
    process: ProcessId,
    endpoint: Endpoint,
    arrival_timer: Option<Pin<Box<Sleep>>>,
}

impl SimulatedStream {
    pub fn new(network: SimulatedNetwork, process: ProcessId, endpoint: Endpoint) -> Self {
        Self { network, process, endpoint, arrival_timer: None }
    }

    /// Returns whether data, a close or a reset from the peer can reach this end.
    fn is_inbound_link_open(&self, state: &mut NetworkState) -> bool {
        let peer = state.get_connection_mut(self.endpoint).processes[1 - self.endpoint.side];
        state.is_link_open(peer.host_index, self.process.host_index)
    }
}

impl AsyncRead for SimulatedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let stream = self.get_mut();
        let mut state = stream.network.state.lock();
        if !state.is_running(stream.process) || !stream.is_inbound_link_open(&mut state) {
            return state.wait_for_change(context);
        }
        let is_short_read = state.random.random_ratio(1, SHORT_READ_INTERVAL);
        let limit = if is_short_read { state.random.random_range(1..64) } else { usize::MAX };
        let connection = state.get_connection_mut(stream.endpoint);
        if connection.is_reset {
            return Poll::Ready(Err(ErrorKind::ConnectionReset.into()));
        }
        let pipe = &mut connection.pipes[1 - stream.endpoint.side];
        pipe.reader = Some(context.waker().clone());
        let Some(segment) = pipe.segments.front_mut() else { return Poll::Pending };
        if segment.arrival_time > Instant::now() {
            let arrival_time = segment.arrival_time;
            let timer =
                stream.arrival_timer.get_or_insert_with(|| Box::pin(sleep_until(arrival_time)));
            timer.as_mut().reset(arrival_time);
            ready!(timer.as_mut().poll(context));
        }
        if let Payload::Data(data) = &mut segment.payload {
            let byte_count = data.len().min(buffer.remaining()).min(limit);
            buffer.put_slice(&data[..byte_count]);
            data.advance(byte_count);
            if data.is_empty() {
                pipe.segments.pop_front();
            }
            pipe.buffered_bytes -= byte_count;
            wake_task(&mut pipe.writer);
        }
        pipe.reader = None;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for SimulatedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.network.state.lock();
        if !state.is_running(self.process) {
            return state.wait_for_change(context);
        }
        let (is_peer_visible, buffer_bytes) =
            (self.is_inbound_link_open(&mut state), state.buffer_bytes);
        let processes = state.get_connection_mut(self.endpoint).processes;
        let has_link_queue =
            processes.iter().any(|it| state.hosts[it.host_index].link_queue.is_some());
        let max_bytes = if has_link_queue { MAX_PACKET_BYTES } else { usize::MAX };
        let connection = state.get_connection_mut(self.endpoint);
        let pipe = &mut connection.pipes[self.endpoint.side];
        if is_peer_visible && connection.is_reset {
            return Poll::Ready(Err(ErrorKind::ConnectionReset.into()));
        }
        if pipe.is_write_closed || (is_peer_visible && pipe.is_read_closed) {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        let free_bytes = buffer_bytes.saturating_sub(pipe.buffered_bytes).min(max_bytes);
        if free_bytes == 0 {
            pipe.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        let mut data = Vec::new();
        for buffer in buffers {
            data.extend_from_slice(&buffer[..buffer.len().min(free_bytes - data.len())]);
        }
        let byte_count = data.len();
        if byte_count > 0 {
            state.send_payload(self.endpoint, Payload::Data(data.into()));
        }
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.network.state.lock();
        if !state.is_running(self.process) {
            return state.wait_for_change(context);
        }
        state.send_payload(self.endpoint, Payload::End);
        Poll::Ready(Ok(()))
    }
}

#[async_trait]
impl AcceptedConnection for SimulatedStream {
    async fn into_stream(self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        Ok(self)
    }
}

impl Drop for SimulatedStream {
    fn drop(&mut self) {
        self.network.state.lock().close_endpoint(self.endpoint);
    }
}
