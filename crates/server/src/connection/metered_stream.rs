//! Limits the socket I/O of one slice, so that a large frame is transferred over several slices.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use pagestore_platform::Stream;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

/// A stream that returns `Pending` once its quota for a direction is spent. It registers no waker
/// in that case: the owner checks [`Self::has_deferred_io`] and polls again with a new quota.
pub(super) struct MeteredStream {
    stream: Box<dyn Stream>,
    read_quota_bytes: usize,
    write_quota_bytes: usize,
    has_deferred_io: bool,
}

impl MeteredStream {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        Self { stream, read_quota_bytes: 0, write_quota_bytes: 0, has_deferred_io: false }
    }

    pub fn reset_quota(&mut self, quota_bytes: usize) {
        (self.read_quota_bytes, self.write_quota_bytes) = (quota_bytes, quota_bytes);
        self.has_deferred_io = false;
    }

    pub fn has_deferred_io(&self) -> bool {
        self.has_deferred_io
    }

    pub fn get_inner(&self) -> &dyn Stream {
        &*self.stream
    }

    pub fn into_inner(self) -> Box<dyn Stream> {
        self.stream
    }

    fn poll_quota(&mut self, quota_bytes: usize) -> Poll<usize> {
        if quota_bytes == 0 {
            self.has_deferred_io = true;
            return Poll::Pending;
        }
        Poll::Ready(quota_bytes)
    }
}

impl AsyncRead for MeteredStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let quota_bytes = ready!(this.poll_quota(this.read_quota_bytes));
        let mut limited_stream = (&mut this.stream).take(quota_bytes as u64);
        let result = Pin::new(&mut limited_stream).poll_read(context, buffer);
        this.read_quota_bytes = limited_stream.limit() as usize;
        result
    }
}

impl AsyncWrite for MeteredStream {
    /// Can exceed the quota, like a vectored write of one slice.
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let quota_bytes = ready!(this.poll_quota(this.write_quota_bytes));
        let byte_count = ready!(Pin::new(&mut this.stream).poll_write(context, bytes))?;
        this.write_quota_bytes = quota_bytes.saturating_sub(byte_count);
        Poll::Ready(Ok(byte_count))
    }

    /// Writes whole slices, so it can exceed the quota by less than one slice.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let quota_bytes = ready!(this.poll_quota(this.write_quota_bytes));
        let mut total_bytes = 0;
        let last_index = slices.iter().position(|slice| {
            total_bytes += slice.len();
            total_bytes >= quota_bytes
        });
        let slices = last_index.map_or(slices, |index| &slices[..=index]);
        let byte_count = ready!(Pin::new(&mut this.stream).poll_write_vectored(context, slices))?;
        this.write_quota_bytes = quota_bytes.saturating_sub(byte_count);
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn each_direction_stops_at_its_quota() {
        let (local, mut peer) = duplex(100);
        peer.write_all(&[0; 50]).await.unwrap();
        let mut stream = MeteredStream::new(Box::new(local));
        let (slices, mut buffer) = ([IoSlice::new(&[0; 4]); 5], [0; 50]);
        for _ in 0..2 {
            stream.reset_quota(10);
            assert_eq!(stream.read(&mut buffer).await.unwrap(), 10);
            assert_eq!(stream.write_vectored(&slices).await.unwrap(), 12);
            assert!(!stream.has_deferred_io());
            assert!(stream.read(&mut buffer).now_or_never().is_none());
            assert!(stream.write_vectored(&slices).now_or_never().is_none());
            assert!(stream.has_deferred_io());
        }
    }
}
