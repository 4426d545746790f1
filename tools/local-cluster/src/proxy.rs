//! A loopback TCP proxy that can partition either direction of a link, and filter its bytes.
//!
//! A partition holds bytes back, as TCP does while packets are lost. When it heals they arrive
//! late, even if their sender has closed the connection, unless the connections are reset.

use std::{
    io,
    net::{Ipv4Addr, Shutdown},
    os::fd::AsFd,
    sync::Arc,
};

use futures::future::BoxFuture;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::watch,
};
use tokio_util::task::AbortOnDropHandle;

#[derive(Clone, Copy, Default)]
struct LinkState {
    blocks_requests: bool,
    blocks_responses: bool,
    reset_count: u64,
}

/// One direction of a proxied connection.
pub struct ProxyStream<'a> {
    pub reader: ReadHalf<'a>,
    /// Whether the receiver is the proxy's target.
    pub carries_requests: bool,
    writer: WriteHalf<'a>,
    state: watch::Receiver<LinkState>,
}

type Forwarder = dyn Fn(ProxyStream<'_>) -> BoxFuture<'_, io::Result<()>> + Send + Sync;

/// Runs on the current tokio runtime. Dropping it closes its connections.
pub struct TcpProxy {
    pub address: String,
    state: watch::Sender<LinkState>,
    _acceptor: AbortOnDropHandle<()>,
}

impl TcpProxy {
    pub fn start(target_address: String) -> io::Result<Self> {
        Self::start_with_forwarder(target_address, |stream| Box::pin(stream.forward_bytes()))
    }

    /// Calls `forward_stream` for each direction of each connection. If it fails, the connection closes.
    pub fn start_with_forwarder(
        target_address: String,
        forward_stream: impl Fn(ProxyStream<'_>) -> BoxFuture<'_, io::Result<()>>
        + Send
        + Sync
        + 'static,
    ) -> io::Result<Self> {
        let forward_stream = Arc::new(forward_stream);
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?.to_string();
        let listener = TcpListener::from_std(listener)?;
        let (state, receiver) = watch::channel(LinkState::default());
        let acceptor = tokio::spawn(async move {
            loop {
                if let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(forward_connection(
                        stream,
                        target_address.clone(),
                        receiver.clone(),
                        forward_stream.clone(),
                    ));
                }
            }
        });
        Ok(Self { address, state, _acceptor: AbortOnDropHandle::new(acceptor) })
    }

    pub fn partition_link(&self, blocks_requests: bool, blocks_responses: bool) {
        self.state.send_modify(|state| {
            *state = LinkState { blocks_requests, blocks_responses, ..*state }
        });
    }

    pub fn heal_link(&self, resets_connections: bool) {
        self.state.send_modify(|state| {
            let reset_count = state.reset_count + u64::from(resets_connections);
            *state = LinkState { reset_count, ..LinkState::default() };
        });
    }
}

async fn forward_connection(
    mut source: TcpStream,
    target_address: String,
    mut state: watch::Receiver<LinkState>,
    forward_stream: Arc<Forwarder>,
) -> io::Result<()> {
    let reset_count = state.borrow().reset_count;
    let mut target = TcpStream::connect(target_address).await?;
    source.set_nodelay(true)?;
    target.set_nodelay(true)?;
    let (source_reader, source_writer) = source.split();
    let (target_reader, target_writer) = target.split();
    let forward = |reader, writer, carries_requests| {
        forward_stream(ProxyStream { reader, carries_requests, writer, state: state.clone() })
    };
    let requests = forward(source_reader, target_writer, true);
    let responses = forward(target_reader, source_writer, false);
    tokio::select! {
        biased;
        _ = state.wait_for(|state| state.reset_count != reset_count) => Ok(()),
        result = async { tokio::try_join!(requests, responses) } => result.map(drop),
    }
}

impl ProxyStream<'_> {
    /// Sends `bytes` to the receiver, once no partition blocks this direction.
    pub async fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.wait_until_unblocked().await?;
        self.writer.write_all(bytes).await
    }

    /// Makes the sender read the end of the stream instead of further responses.
    pub fn close_responses(&self) -> io::Result<()> {
        let socket = self.reader.as_ref().as_fd().try_clone_to_owned()?;
        std::net::TcpStream::from(socket).shutdown(Shutdown::Write)
    }

    async fn wait_until_unblocked(&mut self) -> io::Result<()> {
        let wait = self.state.wait_for(|state| match self.carries_requests {
            true => !state.blocks_requests,
            false => !state.blocks_responses,
        });
        wait.await.map(drop).map_err(io::Error::other)
    }

    /// Forwards all bytes unchanged.
    pub async fn forward_bytes(mut self) -> io::Result<()> {
        let mut buffer = vec![0; 32 << 10];
        loop {
            let result = self.reader.read(&mut buffer).await;
            self.wait_until_unblocked().await?;
            match result? {
                0 => return self.writer.shutdown().await,
                byte_count => self.writer.write_all(&buffer[..byte_count]).await?,
            }
        }
    }
}
