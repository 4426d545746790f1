//! The network of the operating system.

use std::{ffi::c_int, io, net::SocketAddr, os::fd::AsRawFd};

use async_trait::async_trait;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use super::{
    AcceptedConnection, Listener, NameResolver, Network, Stream, congestion_control::replace_bbr,
    migrating_stream::MigratingStream,
};

/// Large enough for the clients of a failed server to reconnect at once. The kernel caps it at
/// `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 8192;

/// TCP with `TCP_NODELAY` set on every stream, and without BBR.
#[derive(Default)]
pub struct TcpNetwork {
    resolver: NameResolver,
}

#[async_trait]
impl Network for TcpNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let socket_addresses = self.resolver.resolve_address(address).await?;
        let mut last_error = None;
        for &socket_address in socket_addresses.iter() {
            match connect_socket(socket_address).await {
                Ok(stream) => return configure_stream(stream),
                Err(error) => last_error = Some(error),
            }
        }
        Err(last_error.unwrap_or_else(|| create_no_address_error(address)))
    }

    async fn wait_for_lookup(&self, address: &str) {
        _ = self.resolver.resolve_address(address).await;
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let socket_address = self
            .resolver
            .resolve_address(address)
            .await?
            .first()
            .copied()
            .ok_or_else(|| create_no_address_error(address))?;
        let socket = create_socket(socket_address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(socket_address)?;
        let local_address = socket.local_addr()?;
        Ok(Box::new(BoundListener { listener: socket.listen(LISTEN_BACKLOG)?, local_address }))
    }
}

fn create_no_address_error(address: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, format!("{address} resolves to no address"))
}

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    replace_bbr(&socket);
    Ok(socket)
}

async fn connect_socket(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = create_socket(address)?;
    release_port_at_close(&socket);
    socket.connect(address).await
}

/// Makes a closed socket reset its connection once the peer has acknowledged all data and the `FIN`. In
/// `TIME_WAIT` it would keep its ephemeral port for a minute, and a connection has only one token, so a
/// process with many tokens can close more connections in that time than it has ports.
fn release_port_at_close(socket: &TcpSocket) {
    let (timeout_s, length): (c_int, _) = (-1, size_of::<c_int>() as libc::socklen_t);
    let (descriptor, value) = (socket.as_raw_fd(), (&raw const timeout_s).cast());
    // SAFETY: the descriptor is open, and `value` has `length` bytes.
    if unsafe { libc::setsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_LINGER2, value, length) }
        != 0
    {
        tracing::debug!(error = %io::Error::last_os_error(), "TCP_LINGER2 is not set");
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
