//! Splits a byte stream into frames.
//!
//! Payloads are slices of the receive buffer, so decoding copies nothing. The buffer size follows
//! the traffic, and an idle connection retains at most [`MAX_IDLE_BUFFER_BYTES`].

use std::{
    cell::Cell,
    future::poll_fn,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes, BytesMut};
use pagestore_platform::prefetch_address;
use pagestore_types::ApiError;
use tokio::io::AsyncRead;
use tokio_util::io::poll_read_buf;

use crate::{
    ReadRequest, RequestId,
    frame::{Frame, FrameHeader, HEADER_BYTES, create_transport_error, kind},
    request::decode_read,
};

const MIN_READ_BYTES: usize = 256;
const DEFAULT_MAX_READ_BYTES: usize = 256 << 10;
const MAX_IDLE_BUFFER_BYTES: usize = 1024;

thread_local! {
    /// The empty buffer of the last connection that became idle, and its size.
    static SPARE_BUFFER: Cell<Option<(BytesMut, usize)>> = const { Cell::new(None) };
}

/// The receive state of one connection. All methods are cancel-safe.
#[derive(Debug)]
pub struct FrameReader {
    max_payload_bytes: usize,
    /// The largest buffer that is allocated for smaller frames.
    max_read_bytes: usize,
    buffer: BytesMut,
    /// The size of the allocation behind `buffer`.
    allocated_bytes: usize,
    /// The size of the next allocation, unless a frame needs more.
    target_read_bytes: usize,
    /// Bytes received since the stream was last empty.
    burst_bytes: usize,
    received_bytes: u64,
    /// The bytes of a skipped frame that have not arrived yet.
    skipped_bytes: usize,
    shares_buffers: bool,
}

impl FrameReader {
    pub fn new(max_payload_bytes: usize) -> Self {
        Self {
            max_payload_bytes,
            max_read_bytes: DEFAULT_MAX_READ_BYTES,
            buffer: BytesMut::new(),
            allocated_bytes: 0,
            target_read_bytes: MIN_READ_BYTES,
            burst_bytes: 0,
            received_bytes: 0,
            skipped_bytes: 0,
            shares_buffers: false,
        }
    }

    /// Makes the readers of one thread reuse a buffer, which then stays in the CPU cache. It suits a
    /// caller that drops small payloads before it receives more.
    pub fn with_shared_buffers(self) -> Self {
        Self { shares_buffers: true, ..self }
    }

    /// Limits the receive buffer to `max_read_bytes`, except for a frame that is larger.
    #[inline]
    pub fn set_max_read_bytes(&mut self, max_read_bytes: usize) {
        self.max_read_bytes = max_read_bytes.max(MIN_READ_BYTES);
        self.target_read_bytes = self.target_read_bytes.min(self.max_read_bytes);
    }

    /// Returns the number of bytes read from the stream so far.
    pub(crate) fn get_received_bytes(&self) -> u64 {
        self.received_bytes
    }

    /// Starts to load the memory that the next small frame will occupy.
    #[inline]
    pub fn prefetch_buffer(&self) {
        prefetch_address(self.buffer.as_ptr_range().end);
    }

    /// Returns the size of the receive buffer.
    pub fn get_allocated_bytes(&self) -> usize {
        self.allocated_bytes
    }

    /// Returns whether received bytes are waiting to be returned as a frame.
    pub fn has_buffered_bytes(&self) -> bool {
        !self.buffer.is_empty() || self.skipped_bytes > 0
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
    pub(crate) fn poll_frame<S: AsyncRead + Unpin + ?Sized>(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut S,
    ) -> Poll<Result<Option<Frame>, ApiError>> {
        loop {
            if let Some(frame) = self.take_buffered_frame()? {
                return Poll::Ready(Ok(Some(frame)));
            }
            if !ready!(self.poll_receive(context, stream))? {
                return Poll::Ready(Ok(None));
            }
        }
    }

    /// Reads the stream once. Returns `false` if the peer closed it between frames. It must follow
    /// a call of [`Self::take_buffered_frame`] that returned `None`.
    pub fn poll_receive<S: AsyncRead + Unpin + ?Sized>(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut S,
    ) -> Poll<Result<bool, ApiError>> {
        let byte_count = ready!(self.poll_fill_buffer(context, stream))?;
        if byte_count == 0 && self.has_buffered_bytes() {
            return Poll::Ready(Err(create_transport_error("the stream ended inside a frame")));
        }
        self.drop_skipped_bytes();
        Poll::Ready(Ok(byte_count > 0))
    }

    /// Returns the payload size of the next frame if [`Self::poll_receive`] is about to allocate a
    /// buffer above `max_read_bytes` for it.
    #[inline]
    pub fn peek_large_frame(&self) -> Option<usize> {
        let payload_bytes = self.peek_header().ok()??.payload_bytes;
        let frame_bytes = HEADER_BYTES + payload_bytes;
        (frame_bytes > self.max_read_bytes.max(self.buffer.capacity())).then_some(payload_bytes)
    }

    /// Returns the next frame without its payload, which is dropped as it arrives. Returns `None`
    /// if no valid header has been received.
    pub fn skip_frame(&mut self) -> Option<Frame> {
        let FrameHeader { payload_bytes, kind, request_id } = self.peek_header().ok()??;
        self.skipped_bytes = HEADER_BYTES + payload_bytes;
        self.drop_skipped_bytes();
        Some(Frame { kind, request_id, payload: Bytes::new() })
    }

    fn drop_skipped_bytes(&mut self) {
        let byte_count = self.skipped_bytes.min(self.buffer.len());
        self.buffer.advance(byte_count);
        self.skipped_bytes -= byte_count;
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
        if HEADER_BYTES + payload_bytes > self.max_read_bytes {
            // The start of the next frame must not keep this frame's buffer allocated.
            self.buffer = BytesMut::from(&self.buffer[..]);
            self.allocated_bytes = self.buffer.capacity();
        }
        Ok(Some(Frame { kind, request_id, payload }))
    }

    /// Like [`Self::take_buffered_frame`], if the next frame is a valid read. Decoding it in place avoids
    /// the reference count of the buffer.
    #[inline]
    pub fn take_buffered_read(&mut self) -> Option<(RequestId, ReadRequest)> {
        let FrameHeader { payload_bytes, kind, request_id } = self.peek_header().ok()??;
        if !matches!(kind, kind::READ_PAGES | kind::READ_REPLICA_PAGES) {
            return None;
        }
        let request = decode_read(kind, self.buffer[HEADER_BYTES..].get(..payload_bytes)?).ok()?;
        self.buffer.advance(HEADER_BYTES + payload_bytes);
        Some((request_id, request))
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
            None => self.skipped_bytes.clamp(MIN_READ_BYTES / 2, self.max_read_bytes),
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
            self.target_read_bytes = (self.target_read_bytes * 4).min(self.max_read_bytes);
        }
        Poll::Ready(Ok(byte_count))
    }

    fn grow_buffer(&mut self, capacity: usize) {
        if !self.buffer.try_reclaim(capacity - self.buffer.len()) {
            let (mut buffer, capacity) = (self.take_spare_buffer(capacity))
                .unwrap_or_else(|| (BytesMut::with_capacity(capacity), capacity));
            buffer.extend_from_slice(&self.buffer);
            self.buffer = buffer;
            self.allocated_bytes = capacity;
        }
    }

    fn take_spare_buffer(&self, capacity: usize) -> Option<(BytesMut, usize)> {
        let is_shared = self.shares_buffers && capacity > MAX_IDLE_BUFFER_BYTES;
        let spare = is_shared.then(|| SPARE_BUFFER.take())?;
        spare.filter(|(_, size)| (capacity..=self.max_read_bytes).contains(size))
    }

    fn end_burst(&mut self) {
        if self.burst_bytes > 0 {
            let burst_bytes = std::mem::take(&mut self.burst_bytes).min(self.max_read_bytes);
            self.target_read_bytes = (burst_bytes + MIN_READ_BYTES).max(self.target_read_bytes / 2);
        }
        if self.buffer.is_empty() && self.allocated_bytes > MAX_IDLE_BUFFER_BYTES {
            let (mut buffer, size) =
                (std::mem::take(&mut self.buffer), std::mem::take(&mut self.allocated_bytes));
            if self.shares_buffers && size <= self.max_read_bytes && buffer.try_reclaim(size) {
                SPARE_BUFFER.set(Some((buffer, size)));
            }
        }
    }
}
