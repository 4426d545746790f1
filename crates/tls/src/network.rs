//! A network whose streams are TLS sessions over another network.

use std::{io, sync::Arc, time::Duration};

use async_trait::async_trait;
use pagestore_platform::{AcceptedConnection, Listener, Network, Stream};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, rustls::pki_types::ServerName};

/// Keeps a silent client from holding a descriptor.
const ACCEPT_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct TlsNetwork {
    pub transport: Arc<dyn Network>,
    pub acceptor: Option<TlsAcceptor>,
    pub connector: Option<TlsConnector>,
}

#[async_trait]
impl Network for TlsNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let connector = self.connector.as_ref().ok_or_else(|| {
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

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let acceptor = self.acceptor.clone().ok_or_else(|| {
            io::Error::other("TLS is enabled, so tls_cert_file is required to listen")
        })?;
        Ok(Box::new(TlsListener { transport: self.transport.listen(address).await?, acceptor }))
    }

    fn is_encrypted(&self) -> bool {
        true
    }
}

struct TlsListener {
    transport: Box<dyn Listener>,
    acceptor: TlsAcceptor,
}

#[async_trait]
impl Listener for TlsListener {
    async fn accept(&mut self) -> io::Result<Box<dyn AcceptedConnection>> {
        let transport = self.transport.accept().await?;
        Ok(Box::new(TlsConnection { transport, acceptor: self.acceptor.clone() }))
    }

    fn get_local_address(&self) -> String {
        self.transport.get_local_address()
    }
}

struct TlsConnection {
    transport: Box<dyn AcceptedConnection>,
    acceptor: TlsAcceptor,
}

#[async_trait]
impl AcceptedConnection for TlsConnection {
    async fn into_stream(self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        let stream = self.transport.into_stream().await?;
        Ok(Box::new(timeout(ACCEPT_TIMEOUT, self.acceptor.accept(stream)).await??))
    }
}
