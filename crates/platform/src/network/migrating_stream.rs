//! A TCP stream that follows its owner from one runtime to another.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use rustix::net::{SendFlags, sendmsg};
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::TcpStream,
    runtime::{self, Handle},
};

/// Registers its socket with whichever runtime polls it, so that its events wake no other thread.
/// A wrapper such as TLS needs no support for this.
pub(super) struct MigratingStream {
    /// `None` after a failed registration.
    stream: Option<TcpStream>,
    runtime_id: runtime::Id,
}

impl MigratingStream {
    /// `stream` must be registered with the current runtime.
    pub fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), runtime_id: Handle::current().id() }
    }

    #[inline]
    fn get_registered_stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let runtime_id = Handle::current().id();
        if runtime_id != self.runtime_id
            && let Some(stream) = self.stream.take()
        {
            // A new registration reports the current readiness, so no event is lost.
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
            self.runtime_id = runtime_id;
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for MigratingStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_registered_stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for MigratingStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_registered_stream()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        // tokio would call `writev`, which passes through the kernel's file layer first.
        let stream = self.get_registered_stream()?;
        let send_slices =
            || Ok(sendmsg(&*stream, slices, &mut Default::default(), SendFlags::NOSIGNAL)?);
        loop {
            ready!(stream.poll_write_ready(context))?;
            match stream.try_io(Interest::WRITABLE, send_slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_registered_stream()?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use tokio::{io::AsyncReadExt, runtime::Builder};

    use crate::{Network, TcpNetwork};

    #[test]
    fn accepted_stream_outlives_its_first_runtime() {
        let create_runtime = || Builder::new_current_thread().enable_all().build().unwrap();
        let (mut stream, mut peer) = create_runtime().block_on(async {
            let mut listener = TcpNetwork::default().listen("127.0.0.1:0").await.unwrap();
            let peer = std::net::TcpStream::connect(listener.get_local_address()).unwrap();
            (listener.accept().await.unwrap().into_stream().await.unwrap(), peer)
        });
        peer.write_all(&[1, 2]).unwrap();
        for expected in [1, 2] {
            assert_eq!(create_runtime().block_on(stream.read_u8()).unwrap(), expected);
        }
    }
}
