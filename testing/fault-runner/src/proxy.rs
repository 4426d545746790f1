//! A loopback TCP proxy that can partition either direction of a link.
//!
//! A partition holds bytes back, as TCP does while packets are lost. When it heals they arrive
//! late, even if their sender has closed the connection, unless the connections are reset.

use std::{io, net::Ipv4Addr};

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

pub(crate) struct Proxy {
    pub address: String,
    state: watch::Sender<LinkState>,
    _acceptor: AbortOnDropHandle<()>,
}

impl Proxy {
    pub fn start(target_address: String) -> io::Result<Self> {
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
) -> io::Result<()> {
    let reset_count = state.borrow().reset_count;
    let mut target = TcpStream::connect(target_address).await?;
    source.set_nodelay(true)?;
    target.set_nodelay(true)?;
    let (source_reader, source_writer) = source.split();
    let (target_reader, target_writer) = target.split();
    let requests =
        forward_bytes(source_reader, target_writer, state.clone(), |link| link.blocks_requests);
    let responses =
        forward_bytes(target_reader, source_writer, state.clone(), |link| link.blocks_responses);
    tokio::select! {
        biased;
        _ = state.wait_for(|state| state.reset_count != reset_count) => Ok(()),
        result = async { tokio::try_join!(requests, responses) } => result.map(drop),
    }
}

async fn forward_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    mut state: watch::Receiver<LinkState>,
    is_blocked: fn(&LinkState) -> bool,
) -> io::Result<()> {
    let mut buffer = vec![0; 32 << 10];
    loop {
        let result = reader.read(&mut buffer).await;
        state.wait_for(|state| !is_blocked(state)).await.map_err(io::Error::other)?;
        match result? {
            0 => return writer.shutdown().await,
            byte_count => writer.write_all(&buffer[..byte_count]).await?,
        }
    }
}
