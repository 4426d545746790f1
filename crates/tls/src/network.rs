//! A network whose streams are TLS sessions over another network.

use std::{io, sync::Arc, time::Duration};

use arc_swap::ArcSwap;
use async_trait::async_trait;
use pagestore_platform::{AcceptedConnection, Listener, Network, Stream};
use tokio::time::timeout;
use tokio_rustls::{
    LazyConfigAcceptor, TlsAcceptor, TlsConnector,
    rustls::{pki_types::ServerName, server::Acceptor},
};

use crate::handshake_pool::{HandshakeBacklog, HandshakePool};

/// Keeps a silent client from holding a descriptor.
const ACCEPT_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct TlsContexts {
    pub acceptor: Option<TlsAcceptor>,
    pub connector: Option<TlsConnector>,
}

impl TlsContexts {
    fn get_acceptor(&self) -> io::Result<TlsAcceptor> {
        self.acceptor.clone().ok_or_else(|| {
            io::Error::other("TLS is enabled, so tls_cert_file is required to listen")
        })
    }
}

pub(crate) struct TlsNetwork {
    pub transport: Arc<dyn Network>,
    pub contexts: Arc<ArcSwap<TlsContexts>>,
    pub backlog: Arc<HandshakeBacklog>,
}

#[async_trait]
impl Network for TlsNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let connector = self.contexts.load().connector.clone().ok_or_else(|| {
            io::Error::other("TLS is enabled, so tls_ca_file is required to connect")
        })?;
        let host = address.rsplit_once(':').map_or(address, |(host, _port)| host);
        let server_name =
            ServerName::try_from(host.trim_matches(['[', ']'])).map_err(io::Error::other)?;
        let stream = self.transport.connect(address).await?;
        let stream = connector.connect(server_name.to_owned(), stream).await.map_err(|error| {
            io::Error::new(error.kind(), format!("TLS handshake failed: {error}"))
        })?;
        Ok(Box::new(stream))
    }

    async fn wait_for_lookup(&self, address: &str) {
        self.transport.wait_for_lookup(address).await;
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.contexts.load().get_acceptor()?;
        let transport = self.transport.listen(address).await?;
        let (contexts, pool) =
            (self.contexts.clone(), Arc::new(HandshakePool::start(self.backlog.clone())?));
        Ok(Box::new(TlsListener { transport, contexts, pool }))
    }

    fn has_handshake_backlog(&self) -> bool {
        self.backlog.is_recent()
    }

    fn is_encrypted(&self) -> bool {
        true
    }
}

struct TlsListener {
    transport: Box<dyn Listener>,
    contexts: Arc<ArcSwap<TlsContexts>>,
    pool: Arc<HandshakePool>,
}

#[async_trait]
impl Listener for TlsListener {
    async fn accept(&mut self) -> io::Result<Box<dyn AcceptedConnection>> {
        let transport = self.transport.accept().await?;
        let (acceptor, pool) = (self.contexts.load().get_acceptor()?, self.pool.clone());
        Ok(Box::new(TlsConnection { transport, acceptor, pool }))
    }

    fn set_socket_memory(&mut self, memory: Arc<pagestore_platform::SocketMemory>) {
        self.transport.set_socket_memory(memory);
    }

    fn get_local_address(&self) -> String {
        self.transport.get_local_address()
    }
}

struct TlsConnection {
    transport: Box<dyn AcceptedConnection>,
    acceptor: TlsAcceptor,
    pool: Arc<HandshakePool>,
}

#[async_trait]
impl AcceptedConnection for TlsConnection {
    async fn into_stream(self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        let stream = self.transport.into_stream().await?;
        let config = self.acceptor.config().clone();
        let handshake = async {
            let hello = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
            // `into_stream` computes the answer to the client's hello, and its future does the I/O.
            self.pool.run_job(|| hello.into_stream(config)).await?.await
        };
        Ok(Box::new(timeout(ACCEPT_TIMEOUT, handshake).await??))
    }
}
