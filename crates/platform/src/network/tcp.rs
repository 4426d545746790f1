//! The network of the operating system.

use std::{io, net::SocketAddr};

use async_trait::async_trait;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use super::{
    AcceptedConnection, Listener, NameResolver, Network, Stream, migrating_stream::MigratingStream,
};

/// Large enough for the clients of a failed server to reconnect at once. The kernel caps it at
/// `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 8192;

/// TCP with `TCP_NODELAY` set on every stream.
#[derive(Default)]
pub struct TcpNetwork {
    resolver: NameResolver,
}

#[async_trait]
impl Network for TcpNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let socket_addresses = self.resolver.resolve_address(address).await?;
        configure_stream(TcpStream::connect(&socket_addresses[..]).await?)
    }

    async fn wait_for_lookup(&self, address: &str) {
        _ = self.resolver.resolve_address(address).await;
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let socket_address =
            self.resolver.resolve_address(address).await?.first().copied().ok_or_else(|| {
                io::Error::new(
                    io::ErrorKind::InvalidInput,
                    format!("{address} resolves to no address"),
                )
            })?;
        let socket = match socket_address {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        socket.set_reuseaddr(true)?;
        socket.bind(socket_address)?;
        let local_address = socket.local_addr()?;
        Ok(Box::new(BoundListener { listener: socket.listen(LISTEN_BACKLOG)?, local_address }))
    }
}

fn configure_stream(stream: TcpStream) -> io::Result<Box<dyn Stream>> {
    stream.set_nodelay(true)?;
    Ok(Box::new(MigratingStream::new(stream)))
}

struct BoundListener {
    listener: TcpListener,
    local_address: SocketAddr,
}

#[async_trait]
impl Listener for BoundListener {
    async fn accept(&mut self) -> io::Result<Box<dyn AcceptedConnection>> {
        let (stream, _) = self.listener.accept().await?;
        Ok(Box::new(stream.into_std()?))
    }

    fn get_local_address(&self) -> String {
        self.local_address.to_string()
    }
}

#[async_trait]
impl AcceptedConnection for std::net::TcpStream {
    async fn into_stream(self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        configure_stream(TcpStream::from_std(*self)?)
    }
}
