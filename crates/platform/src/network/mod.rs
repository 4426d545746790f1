//! Reliable byte streams between processes.

mod address_race;
mod congestion_control;
mod migrating_stream;
mod resolver;
mod socket_memory;
mod tcp;

use std::io;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite};

pub use resolver::NameResolver;
pub use socket_memory::SocketMemory;
pub use tcp::TcpNetwork;

/// A bidirectional byte stream.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Opens streams. Addresses have the form `host:port`.
#[async_trait]
pub trait Network: Send + Sync {
    /// Connects to `address`. The caller supplies the timeout.
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>>;

    /// Waits until `connect` has no lookup of the host name in `address` to wait for, unless that
    /// lookup fails. The caller supplies the timeout.
    async fn wait_for_lookup(&self, _address: &str) {}

    /// Listens on `address`. Port 0 selects a free port.
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;

    /// Returns whether handshakes of accepted connections have recently waited long for a CPU.
    fn has_handshake_backlog(&self) -> bool {
        false
    }

    /// Returns whether streams are encrypted and their servers authenticated.
    fn is_encrypted(&self) -> bool {
        false
    }
}

#[async_trait]
pub trait Listener: Send {
    /// Waits for the next connection. Cancel-safe.
    async fn accept(&mut self) -> io::Result<Box<dyn AcceptedConnection>>;

    fn get_local_address(&self) -> String;

    /// Charges the kernel's buffers of the connections that are accepted from now on, if they have any.
    fn set_socket_memory(&mut self, _memory: std::sync::Arc<SocketMemory>) {}
}

/// A connection that is not yet bound to a runtime, so that it can move to another thread.
#[async_trait]
pub trait AcceptedConnection: Send {
    /// Registers the connection with the calling runtime. The stream may later move to another.
    async fn into_stream(self: Box<Self>) -> io::Result<Box<dyn Stream>>;
}
