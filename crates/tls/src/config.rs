//! The TLS options.

use std::{net::SocketAddr, path::PathBuf};

use pagestore_platform::Environment;
use pagestore_types::ApiError;

use crate::Certificates;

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
    pub fn secure_environment(&self, environment: Environment) -> Result<Environment, ApiError> {
        Ok(Certificates::load(self)?.secure_environment(environment))
    }
}
