//! The responses of a connection on their way to its stream.
//!
//! Pages are written straight into the loop's [`SendBuffer`], which stays in the CPU's cache, and are sent
//! at the end of the slice. Only what the stream does not accept is copied to the connection.
//!
//! Invariant: pages enter `writer` only while it is empty, and one batch at a time. So any other response
//! overtakes all pages except one batch, which is the output of one slice or one long read.

use std::{
    collections::VecDeque,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use pagestore_protocol::{FrameWriter, Pages};
use pagestore_types::ApiError;
use smallvec::{SmallVec, smallvec};
use tokio::io::AsyncWrite;

/// The responses with pages that the current slice has made. All connections of a loop share it.
#[derive(Default)]
pub(super) struct SendBuffer {
    /// It never shrinks. The quantum of a slice bounds it.
    bytes: Vec<u8>,
    length: usize,
}

impl SendBuffer {
    /// Returns the space for the `content_bytes` of the next response. It has the bytes of earlier ones.
    #[inline]
    pub fn get_content_space(&mut self, content_bytes: usize) -> &mut [u8] {
        let start = self.length + Pages::PREFIX_BYTES;
        if self.bytes.len() < start + content_bytes {
            self.bytes.reserve_exact(
                (start + content_bytes).next_multiple_of(64 << 10) - self.bytes.len(),
            );
            self.bytes.resize(self.bytes.capacity(), 0);
        }
        &mut self.bytes[start..start + content_bytes]
    }

    /// Completes the response whose `content_bytes` have all been written to [`Self::get_content_space`].
    #[inline]
    pub fn push_response(&mut self, prefix: [u8; Pages::PREFIX_BYTES], content_bytes: usize) {
        self.bytes[self.length..][..prefix.len()].copy_from_slice(&prefix);
        self.length += prefix.len() + content_bytes;
    }

    #[inline]
    pub fn take_frames(&mut self) -> &[u8] {
        &self.bytes[..std::mem::take(&mut self.length)]
    }
}

/// The pieces of one or more whole frames.
type Batch = SmallVec<[Bytes; 1]>;

#[derive(Default)]
pub(super) struct Output {
    /// What is sent next. Responses without pages are pushed to it directly.
    pub writer: FrameWriter,
    batches: VecDeque<Batch>,
    batch_bytes: usize,
    /// The part of `writer` that is pages, and that precedes the rest.
    written_page_bytes: usize,
    sent_bytes: usize,
}

impl Output {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.writer.is_empty() && self.batch_bytes == 0
    }

    #[inline]
    pub fn get_queued_bytes(&self) -> usize {
        self.writer.get_queued_bytes() + self.batch_bytes
    }

    /// Returns the queued bytes of the responses without pages.
    #[inline]
    pub fn get_control_bytes(&self) -> usize {
        self.writer.get_queued_bytes() - self.written_page_bytes
    }

    /// Returns the bytes that the stream has accepted since the last call.
    #[inline]
    pub fn take_sent_bytes(&mut self) -> usize {
        std::mem::take(&mut self.sent_bytes)
    }

    /// Queues the response of a read whose pages have buffers of their own.
    pub fn push_pages(&mut self, prefix: [u8; Pages::PREFIX_BYTES], mut pages: Batch) {
        pages.insert(0, Bytes::copy_from_slice(&prefix));
        self.push_batch(pages);
    }

    /// Queues a copy of whole `frames`.
    pub fn push_frames(&mut self, frames: &[u8]) {
        if !frames.is_empty() {
            self.push_batch(smallvec![Bytes::copy_from_slice(frames)]);
        }
    }

    fn push_batch(&mut self, batch: Batch) {
        self.batch_bytes += batch.iter().map(Bytes::len).sum::<usize>();
        self.batches.push_back(batch);
    }

    /// Sends the queued responses and `frames`, or queues what `stream` does not accept.
    #[inline]
    pub fn poll_send(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut (impl AsyncWrite + Unpin),
        frames: &[u8],
    ) -> Poll<Result<(), ApiError>> {
        if self.poll_writer(context, stream)?.is_pending() {
            self.push_frames(frames);
            return Poll::Pending;
        }
        if !frames.is_empty() {
            self.write_frames(context, stream, frames);
        }
        loop {
            ready!(self.poll_writer(context, stream))?;
            if !self.move_batch_to_writer() {
                return Poll::Ready(Ok(()));
            }
        }
    }

    /// `writer` must be empty. It gets the unsent rest, and its flush then reports any error.
    #[inline]
    fn write_frames(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut (impl AsyncWrite + Unpin),
        frames: &[u8],
    ) {
        let Poll::Ready(Ok(byte_count)) = Pin::new(&mut *stream).poll_write(context, frames) else {
            return self.write_page_bytes(&Bytes::copy_from_slice(frames));
        };
        self.sent_bytes += byte_count;
        if byte_count < frames.len()
            || !matches!(Pin::new(stream).poll_flush(context), Poll::Ready(Ok(())))
        {
            self.write_page_bytes(&Bytes::copy_from_slice(&frames[byte_count..]));
        }
    }

    fn write_page_bytes(&mut self, bytes: &Bytes) {
        self.written_page_bytes += bytes.len();
        self.writer.push_encoded_bytes(bytes);
    }

    /// Returns `false` if there is no batch.
    #[inline]
    fn move_batch_to_writer(&mut self) -> bool {
        let Some(batch) = self.batches.pop_front() else { return false };
        for bytes in &batch {
            self.batch_bytes -= bytes.len();
            self.write_page_bytes(bytes);
        }
        if self.batches.is_empty() {
            self.batches = VecDeque::new();
        }
        true
    }

    #[inline]
    fn poll_writer(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut (impl AsyncWrite + Unpin),
    ) -> Poll<Result<(), ApiError>> {
        if self.writer.is_empty() {
            return Poll::Ready(Ok(()));
        }
        let queued_bytes = self.writer.get_queued_bytes();
        let poll = self.writer.poll_flush(context, stream);
        let byte_count = queued_bytes - self.writer.get_queued_bytes();
        self.written_page_bytes = self.written_page_bytes.saturating_sub(byte_count);
        self.sent_bytes += byte_count;
        poll
    }

    /// Returns all responses, for a connection that is closed after them.
    pub fn into_writer(mut self) -> FrameWriter {
        while self.move_batch_to_writer() {}
        self.writer
    }
}
