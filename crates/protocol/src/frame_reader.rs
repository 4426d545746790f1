//! Splits a byte stream into frames.
//!
//! Payloads are slices of the receive buffer, so decoding copies nothing. The buffer size follows
//! the traffic, and an idle connection retains at most [`MAX_IDLE_BUFFER_BYTES`].

use std::{
    future::poll_fn,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes, BytesMut};
use pagestore_types::ApiError;
use tokio::io::AsyncRead;
use tokio_util::io::poll_read_buf;

use crate::frame::{Frame, FrameHeader, HEADER_BYTES, create_transport_error};

const MIN_READ_BYTES: usize = 256;
const MAX_READ_BYTES: usize = 256 << 10;
const MAX_IDLE_BUFFER_BYTES: usize = 1024;

/// The receive state of one connection. All methods are cancel-safe.
#[derive(Debug)]
pub struct FrameReader {
    max_payload_bytes: usize,
    buffer: BytesMut,
    /// The size of the allocation behind `buffer`.
    allocated_bytes: usize,
    /// The size of the next allocation, unless a frame needs more.
    target_read_bytes: usize,
    /// Bytes received since the stream was last empty.
    burst_bytes: usize,
    received_bytes: u64,
}

impl FrameReader {
    pub fn new(max_payload_bytes: usize) -> Self {
        Self {
            max_payload_bytes,
            buffer: BytesMut::new(),
            allocated_bytes: 0,
            target_read_bytes: MIN_READ_BYTES,
            burst_bytes: 0,
            received_bytes: 0,
        }
    }

    /// Returns the number of bytes read from the stream so far.
    pub fn get_received_bytes(&self) -> u64 {
        self.received_bytes
    }

    /// Returns the number of received bytes that have not been returned as a frame.
    pub fn get_buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Returns whether received bytes are waiting to be returned as a frame.
    pub fn has_buffered_bytes(&self) -> bool {
        !self.buffer.is_empty()
    }

    /// Returns the next frame, or `None` if the peer closed the stream between frames.
    ///
    /// An error ends the connection: `too_large` for an oversized frame, otherwise `unavailable`.
    pub async fn read_frame<S>(&mut self, stream: &mut S) -> Result<Option<Frame>, ApiError>
    where
        S: AsyncRead + Unpin + ?Sized,
    {
        poll_fn(|context| self.poll_frame(context, stream)).await
    }

    /// The polling form of [`Self::read_frame`].
    pub fn poll_frame<S: AsyncRead + Unpin + ?Sized>(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut S,
    ) -> Poll<Result<Option<Frame>, ApiError>> {
        loop {
            if let Some(frame) = self.take_buffered_frame()? {
                return Poll::Ready(Ok(Some(frame)));
            }
            if ready!(self.poll_fill_buffer(context, stream))? == 0 {
                return Poll::Ready(match self.buffer.len() {
                    0 => Ok(None),
                    _ => Err(create_transport_error("the stream ended inside a frame")),
                });
            }
        }
    }

    /// Returns the next frame if it has been received completely. It does not read the stream.
    #[inline]
    pub fn take_buffered_frame(&mut self) -> Result<Option<Frame>, ApiError> {
        let Some(FrameHeader { payload_bytes, kind, request_id }) = self.peek_header()? else {
            return Ok(None);
        };
        if self.buffer.len() < HEADER_BYTES + payload_bytes {
            return Ok(None);
        }
        self.buffer.advance(HEADER_BYTES);
        let payload = match payload_bytes {
            0 => Bytes::new(),
            _ => self.buffer.split_to(payload_bytes).freeze(),
        };
        Ok(Some(Frame { kind, request_id, payload }))
    }

    #[inline]
    fn peek_header(&self) -> Result<Option<FrameHeader>, ApiError> {
        let bytes = self.buffer.first_chunk();
        bytes.map(|bytes| FrameHeader::decode(*bytes, self.max_payload_bytes)).transpose()
    }

    fn poll_fill_buffer<S: AsyncRead + Unpin + ?Sized>(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut S,
    ) -> Poll<Result<usize, ApiError>> {
        // Room for the following header lets the next large frame start in a buffer of its own.
        let required_bytes = match self.peek_header()? {
            Some(header) => HEADER_BYTES + header.payload_bytes + HEADER_BYTES,
            None => MIN_READ_BYTES / 2,
        };
        if self.buffer.capacity() < required_bytes {
            self.grow_buffer(required_bytes.max(self.target_read_bytes));
        }
        let Poll::Ready(result) = poll_read_buf(Pin::new(stream), context, &mut self.buffer) else {
            self.end_burst();
            return Poll::Pending;
        };
        let byte_count = result.map_err(create_transport_error)?;
        self.received_bytes += byte_count as u64;
        self.burst_bytes = self.burst_bytes.saturating_add(byte_count);
        if self.buffer.len() == self.buffer.capacity() {
            self.target_read_bytes = (self.target_read_bytes * 4).min(MAX_READ_BYTES);
        }
        Poll::Ready(Ok(byte_count))
    }

    fn grow_buffer(&mut self, capacity: usize) {
        if !self.buffer.try_reclaim(capacity - self.buffer.len()) {
            let mut buffer = BytesMut::with_capacity(capacity);
            buffer.extend_from_slice(&self.buffer);
            self.buffer = buffer;
            self.allocated_bytes = capacity;
        }
    }

    fn end_burst(&mut self) {
        if self.burst_bytes > 0 {
            let burst_bytes = std::mem::take(&mut self.burst_bytes).min(MAX_READ_BYTES);
            self.target_read_bytes = (burst_bytes + MIN_READ_BYTES).max(self.target_read_bytes / 2);
        }
        if self.buffer.is_empty() && self.allocated_bytes > MAX_IDLE_BUFFER_BYTES {
            self.buffer = BytesMut::new();
            self.allocated_bytes = 0;
        }
    }
}
