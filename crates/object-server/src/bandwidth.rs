//! Limits the bandwidth of one connection, as a remote object store's network does.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use pagestore_platform::Stream;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep, sleep},
};

/// Transfers may run this far ahead of the limit, which covers the resolution of tokio's timers.
const BURST_DURATION: Duration = Duration::from_millis(2);

/// Both directions share the limit, because an HTTP/1.1 connection uses one at a time.
pub(crate) struct RateLimitedStream {
    stream: Box<dyn Stream>,
    bytes_per_s: f64,
    /// When the bytes transferred so far would have ended at `bytes_per_s`.
    end_time: Instant,
    timer: Pin<Box<Sleep>>,
}

impl RateLimitedStream {
    pub fn new(stream: Box<dyn Stream>, bytes_per_s: u64) -> Self {
        let (end_time, timer) = (Instant::now(), Box::pin(sleep(Duration::ZERO)));
        Self { stream, bytes_per_s: bytes_per_s.max(1) as f64, end_time, timer }
    }

    fn poll_allowance(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if self.end_time <= Instant::now() + BURST_DURATION {
            return Poll::Ready(());
        }
        self.timer.as_mut().reset(self.end_time - BURST_DURATION);
        self.timer.as_mut().poll(context)
    }

    fn record_transfer(&mut self, byte_count: usize) {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_s);
        self.end_time = self.end_time.max(Instant::now()) + duration;
    }
}

impl AsyncRead for RateLimitedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_allowance(context));
        let previous_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.record_transfer(buffer.filled().len() - previous_length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for RateLimitedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        content: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_allowance(context));
        let burst_bytes = (self.bytes_per_s * BURST_DURATION.as_secs_f64()).ceil() as usize;
        let content = &content[..content.len().min(burst_bytes)];
        let byte_count = ready!(Pin::new(&mut self.stream).poll_write(context, content))?;
        self.record_transfer(byte_count);
        Poll::Ready(Ok(byte_count))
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
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_direction_transfers_at_the_limit() {
        let (mut peer, stream) = duplex(4096);
        let mut stream = RateLimitedStream::new(Box::new(stream), 1 << 20);
        let (content, mut buffer) = (vec![1; 1 << 20], vec![0; 1 << 20]);
        let start_time = Instant::now();
        tokio::try_join!(stream.write_all(&content), peer.read_exact(&mut buffer)).unwrap();
        assert!((980..1020).contains(&start_time.elapsed().as_millis()));
        tokio::try_join!(peer.write_all(&content), stream.read_exact(&mut buffer)).unwrap();
        assert!((1980..2020).contains(&start_time.elapsed().as_millis()));
    }
}
