//! Queues frames and writes them with vectored system calls.
//!
//! Headers and small payloads are copied into one buffer. Pages and record batches are referenced.

use std::{
    collections::VecDeque,
    future::poll_fn,
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes};
use pagestore_types::ApiError;
use smallvec::SmallVec;
use tokio::io::AsyncWrite;

use crate::frame::{FrameHeader, RequestId, create_transport_error};

/// Copying fewer bytes than this costs less than another I/O vector.
const MIN_SHARED_BYTES: usize = 1024;
const MAX_IO_SLICES: usize = 128;
const MAX_IDLE_INLINE_BYTES: usize = 4096;
const MAX_IDLE_SEGMENTS: usize = MAX_IO_SLICES;

#[derive(Debug)]
enum Segment {
    /// The next bytes of `FrameWriter::inline_bytes`.
    Inline(usize),
    Shared(Bytes),
}

/// The send queue of one connection. The caller bounds it with [`Self::get_queued_bytes`]. All
/// methods are cancel-safe.
#[derive(Debug, Default)]
pub struct FrameWriter {
    segments: VecDeque<Segment>,
    inline_bytes: Vec<u8>,
    /// The prefix of `inline_bytes` that has been written.
    inline_offset: usize,
    queued_bytes: usize,
    needs_flush: bool,
}

impl FrameWriter {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Returns whether everything has been written and flushed.
    pub fn is_empty(&self) -> bool {
        !self.needs_flush
    }

    /// Queues a frame whose payload is `fields` followed by `bodies`.
    #[inline]
    pub fn push_frame(
        &mut self,
        kind: u32,
        request_id: RequestId,
        fields: &[&[u8]],
        bodies: &[Bytes],
    ) {
        let payload_bytes = fields.iter().map(|field| field.len()).sum::<usize>()
            + bodies.iter().map(Bytes::len).sum::<usize>();
        self.push_inline(&FrameHeader { payload_bytes, kind, request_id }.encode());
        for field in fields {
            self.push_inline(field);
        }
        bodies.iter().for_each(|body| self.push_encoded_bytes(body));
    }

    /// Queues a part of a frame. The caller must queue the rest before any other frame. Empty `bytes` only
    /// request a flush of the stream.
    #[inline]
    pub fn push_encoded_bytes(&mut self, bytes: &Bytes) {
        if bytes.len() < MIN_SHARED_BYTES {
            self.push_inline(bytes);
        } else {
            self.queued_bytes += bytes.len();
            self.needs_flush = true;
            self.segments.push_back(Segment::Shared(bytes.clone()));
        }
    }

    #[inline]
    pub(crate) fn push_inline(&mut self, bytes: &[u8]) {
        self.inline_bytes.extend_from_slice(bytes);
        self.queued_bytes += bytes.len();
        self.needs_flush = true;
        match self.segments.back_mut() {
            Some(Segment::Inline(length)) => *length += bytes.len(),
            _ => self.segments.push_back(Segment::Inline(bytes.len())),
        }
    }

    /// Writes all queued frames and flushes the stream.
    pub async fn flush<S>(&mut self, stream: &mut S) -> Result<(), ApiError>
    where
        S: AsyncWrite + Unpin + ?Sized,
    {
        poll_fn(|context| self.poll_flush(context, stream)).await
    }

    /// The polling form of [`Self::flush`].
    pub fn poll_flush<S: AsyncWrite + Unpin + ?Sized>(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut S,
    ) -> Poll<Result<(), ApiError>> {
        if !self.needs_flush {
            return Poll::Ready(Ok(()));
        }
        while self.queued_bytes > 0 {
            let byte_count =
                ready!(self.poll_write(context, stream)).map_err(create_transport_error)?;
            if byte_count == 0 {
                return Poll::Ready(Err(create_transport_error(io::ErrorKind::WriteZero)));
            }
            self.discard_written_bytes(byte_count);
        }
        ready!(Pin::new(stream).poll_flush(context)).map_err(create_transport_error)?;
        self.needs_flush = false;
        self.segments.clear();
        self.segments.shrink_to(MAX_IDLE_SEGMENTS);
        self.inline_bytes.shrink_to(MAX_IDLE_INLINE_BYTES);
        Poll::Ready(Ok(()))
    }

    fn poll_write<S: AsyncWrite + Unpin + ?Sized>(
        &self,
        context: &mut Context<'_>,
        stream: &mut S,
    ) -> Poll<io::Result<usize>> {
        let mut inline_bytes = &self.inline_bytes[self.inline_offset..];
        let slices: SmallVec<[IoSlice<'_>; MAX_IO_SLICES]> = (self.segments.iter())
            .take(MAX_IO_SLICES)
            .map(|segment| match segment {
                Segment::Inline(length) => {
                    IoSlice::new(inline_bytes.split_off(..*length).expect("length is queued"))
                }
                Segment::Shared(bytes) => IoSlice::new(bytes),
            })
            .collect();
        match &slices[..] {
            [slice] => Pin::new(stream).poll_write(context, slice),
            slices => Pin::new(stream).poll_write_vectored(context, slices),
        }
    }

    fn discard_written_bytes(&mut self, mut byte_count: usize) {
        self.queued_bytes -= byte_count;
        while byte_count > 0 {
            let (written_bytes, remaining_bytes) = match &mut self.segments[0] {
                Segment::Inline(length) => {
                    let written_bytes = byte_count.min(*length);
                    self.inline_offset += written_bytes;
                    *length -= written_bytes;
                    (written_bytes, *length)
                }
                Segment::Shared(bytes) => {
                    let written_bytes = byte_count.min(bytes.len());
                    bytes.advance(written_bytes);
                    (written_bytes, bytes.len())
                }
            };
            byte_count -= written_bytes;
            if remaining_bytes == 0 {
                self.segments.pop_front();
            }
        }
        if self.inline_offset * 2 >= self.inline_bytes.len() {
            self.inline_bytes.drain(..std::mem::take(&mut self.inline_offset));
        }
    }
}
