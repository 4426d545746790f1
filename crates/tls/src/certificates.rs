//! Loads and reloads the files that the TLS options name.

use std::{fmt, path::Path, sync::Arc};

use arc_swap::ArcSwap;
use pagestore_platform::Environment;
use pagestore_types::ApiError;
use tokio_rustls::{
    TlsAcceptor, TlsConnector,
    rustls::{
        ClientConfig, RootCertStore, ServerConfig,
        crypto::aws_lc_rs::default_provider,
        pki_types::{
            CertificateDer, PrivateKeyDer,
            pem::{self, PemObject},
        },
    },
};

use crate::{
    TlsConfig,
    network::{TlsContexts, TlsNetwork},
};

/// The certificate, the key and the certificate authorities of one process.
pub struct Certificates {
    config: TlsConfig,
    contexts: Arc<ArcSwap<TlsContexts>>,
}

impl Certificates {
    pub fn load(config: &TlsConfig) -> Result<Self, ApiError> {
        let contexts = Arc::new(ArcSwap::from_pointee(load_contexts(config)?));
        Ok(Self { config: config.clone(), contexts })
    }

    /// Reads the files again, for later handshakes. An error changes nothing. It is retryable if the
    /// certificate is not valid at this time.
    pub fn reload(&self) -> Result<(), ApiError> {
        self.config.tls_cert_file.as_deref().map(check_validity_period).transpose()?;
        load_contexts(&self.config).map(|contexts| self.contexts.store(contexts.into()))
    }

    /// See [`TlsConfig::secure_environment`].
    pub fn secure_environment(&self, mut environment: Environment) -> Environment {
        if self.config.tls_cert_file.is_some() || self.config.tls_ca_file.is_some() {
            let contexts = self.contexts.clone();
            environment.network = Arc::new(TlsNetwork {
                transport: environment.network,
                contexts,
                backlog: Arc::default(),
            });
        }
        environment
    }
}

fn load_contexts(config: &TlsConfig) -> Result<TlsContexts, ApiError> {
    let acceptor = match (&config.tls_cert_file, &config.tls_key_file) {
        (Some(cert_file), Some(key_file)) => Some(load_acceptor(cert_file, key_file)?),
        (None, None) => None,
        _ => {
            let message = "tls_cert_file and tls_key_file must be set together";
            return Err(ApiError::invalid_argument(message));
        }
    };
    let connector = config.tls_ca_file.as_deref().map(load_connector).transpose()?;
    Ok(TlsContexts { acceptor, connector })
}

fn load_acceptor(cert_file: &Path, key_file: &Path) -> Result<TlsAcceptor, ApiError> {
    let chain = load_certificates("tls_cert_file", cert_file)?;
    let key = PrivateKeyDer::from_pem_file(key_file)
        .map_err(|error| convert_pem_error("tls_key_file", key_file, error))?;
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
        Err(error) => Err(convert_pem_error(option, path, error)),
    }
}

/// Only the first certificate counts, because a client need not use the rest of the chain.
fn check_validity_period(cert_file: &Path) -> Result<(), ApiError> {
    let chain = load_certificates("tls_cert_file", cert_file)?;
    let (_, certificate) = x509_parser::parse_x509_certificate(&chain[0])
        .map_err(|error| create_file_error("tls_cert_file", cert_file, error))?;
    let validity = certificate.validity();
    if validity.is_valid() {
        return Ok(());
    }
    Err(ApiError::unavailable(format!(
        "tls_cert_file {}: the certificate is valid only from {} to {}",
        cert_file.display(),
        validity.not_before,
        validity.not_after
    )))
}

/// The parser's own messages quote the input, which may be a private key.
fn convert_pem_error(option: &str, path: &Path, error: pem::Error) -> ApiError {
    match error {
        pem::Error::Io(error) => create_file_error(option, path, error),
        pem::Error::NoItemsFound => create_file_error(option, path, "it contains no PEM key"),
        _ => create_file_error(option, path, "it is not valid PEM; check its line breaks"),
    }
}

fn create_file_error(option: &str, path: &Path, cause: impl fmt::Display) -> ApiError {
    if path.to_string_lossy().contains("-----BEGIN") {
        return ApiError::invalid_argument(format!("{option} must be a path, but it is PEM text"));
    }
    ApiError::invalid_argument(format!("{option} {}: {cause}", path.display()))
}
