//! The TLS options, and the loading of certificates.

use std::{
    fmt,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use pagestore_platform::Environment;
use pagestore_types::ApiError;
use tokio_rustls::{
    TlsAcceptor, TlsConnector,
    rustls::{
        ClientConfig, RootCertStore, ServerConfig,
        crypto::aws_lc_rs::default_provider,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

use crate::network::TlsNetwork;

/// The transport security of one process. With any of the files, all its connections use TLS.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct TlsConfig {
    /// The node's certificate chain in PEM format. It must name the host that peers connect to.
    #[arg(long, value_name = "FILE", requires = "tls_key_file")]
    pub tls_cert_file: Option<PathBuf>,

    /// The private key of the certificate in PEM format.
    #[arg(long, value_name = "FILE", requires = "tls_cert_file")]
    pub tls_key_file: Option<PathBuf>,

    /// The CA certificates, in PEM format, that verify the nodes to which this process connects.
    #[arg(long, value_name = "FILE")]
    pub tls_ca_file: Option<PathBuf>,

    /// Allow plaintext connections on a non-loopback address. Anyone who can observe the network
    /// can then read tokens and data.
    #[arg(long)]
    pub trusted_network: bool,
}

impl TlsConfig {
    /// Refuses to serve plaintext beyond loopback unless the operator has allowed it.
    pub fn check_listen_address(&self, address: SocketAddr) -> Result<(), ApiError> {
        let is_loopback = address.ip().to_canonical().is_loopback();
        if is_loopback || self.tls_cert_file.is_some() || self.trusted_network {
            return Ok(());
        }
        Err(ApiError::invalid_argument(format!(
            "listen address {address} is not loopback; set tls_cert_file and tls_key_file, or set \
             trusted_network to allow plaintext"
        )))
    }

    /// Returns `environment` with TLS on its network, or unchanged if no file is set. The network
    /// never falls back to plaintext: it refuses to listen without a certificate, and to connect
    /// without a CA certificate.
    pub fn secure_environment(
        &self,
        mut environment: Environment,
    ) -> Result<Environment, ApiError> {
        let acceptor = match (&self.tls_cert_file, &self.tls_key_file) {
            (Some(cert_file), Some(key_file)) => Some(load_acceptor(cert_file, key_file)?),
            (None, None) => None,
            _ => {
                let message = "tls_cert_file and tls_key_file must be set together";
                return Err(ApiError::invalid_argument(message));
            }
        };
        let connector = self.tls_ca_file.as_deref().map(load_connector).transpose()?;
        if acceptor.is_some() || connector.is_some() {
            environment.network =
                Arc::new(TlsNetwork { transport: environment.network, acceptor, connector });
        }
        Ok(environment)
    }
}

fn load_acceptor(cert_file: &Path, key_file: &Path) -> Result<TlsAcceptor, ApiError> {
    let chain = load_certificates("tls_cert_file", cert_file)?;
    let key = PrivateKeyDer::from_pem_file(key_file)
        .map_err(|error| create_file_error("tls_key_file", key_file, error))?;
    let config = ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| create_file_error("tls_key_file", key_file, error))?;
    Ok(Arc::new(config).into())
}

fn load_connector(ca_file: &Path) -> Result<TlsConnector, ApiError> {
    let create_error = |error| create_file_error("tls_ca_file", ca_file, error);
    let mut roots = RootCertStore::empty();
    for certificate in load_certificates("tls_ca_file", ca_file)? {
        roots.add(certificate).map_err(create_error)?;
    }
    let builder = ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .map_err(create_error)?;
    Ok(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into())
}

fn load_certificates(option: &str, path: &Path) -> Result<Vec<CertificateDer<'static>>, ApiError> {
    match CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Ok(certificates) if !certificates.is_empty() => Ok(certificates),
        Ok(_) => Err(create_file_error(option, path, "it contains no PEM certificate")),
        Err(error) => Err(create_file_error(option, path, error)),
    }
}

fn create_file_error(option: &str, path: &Path, cause: impl fmt::Display) -> ApiError {
    ApiError::invalid_argument(format!("{option} {}: {cause}", path.display()))
}
