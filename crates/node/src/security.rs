//! The options that control who may connect to a node.

use std::{net::SocketAddr, path::PathBuf};

use pagestore_platform::Environment;
use pagestore_protocol::Authenticator;
use pagestore_tls::{Certificates, TlsConfig};
use pagestore_types::{ApiError, Secret};

use crate::file_watcher::FileWatcher;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Security")]
pub struct SecurityConfig {
    /// The cluster's admin token. Set it in the environment or the configuration file, because
    /// other users can read process arguments.
    #[arg(long, value_name = "TOKEN", hide_env_values = true)]
    pub admin_token: Option<Secret>,

    /// A file with one admin token per line. The node presents the first and accepts all, which
    /// allows rotation. It is reloaded when it changes.
    #[arg(long, value_name = "FILE")]
    pub admin_token_file: Option<PathBuf>,

    #[command(flatten)]
    pub tls: TlsConfig,
}

impl SecurityConfig {
    /// Returns an authenticator that follows the changes of `admin_token_file`. If both options are
    /// set, that one has come from a flag and takes precedence.
    pub fn load_authenticator(&self) -> Result<Authenticator, ApiError> {
        match (&self.admin_token, &self.admin_token_file) {
            (Some(token), None) => Authenticator::parse(token.expose()),
            (_, Some(path)) => {
                let (watcher, path) = (FileWatcher::new(vec![path.clone()]), path.clone());
                let authenticator = Authenticator::load(&path)?;
                let shared = authenticator.clone();
                watcher.start_thread("admin tokens", move || shared.reload(&path))?;
                Ok(authenticator)
            }
            (None, None) => {
                Err(ApiError::invalid_argument("admin_token or admin_token_file is required"))
            }
        }
    }

    /// Returns the operating system's environment, with TLS if it is configured.
    pub fn create_environment(&self) -> Result<Environment, ApiError> {
        if self.tls.tls_cert_file.is_some() != self.tls.tls_ca_file.is_some() {
            return Err(ApiError::invalid_argument(
                "tls_cert_file and tls_ca_file must be set together, because a node both accepts \
                 and opens connections",
            ));
        }
        secure_node_environment(&self.tls, Environment::system())
    }

    /// Refuses to serve plaintext beyond loopback unless the operator has allowed it.
    pub fn check_listen_address(&self, address: SocketAddr) -> Result<(), ApiError> {
        self.tls.check_listen_address(address)
    }
}

/// Like [`TlsConfig::secure_environment`], but new connections follow the changes of the files.
pub fn secure_node_environment(
    config: &TlsConfig,
    environment: Environment,
) -> Result<Environment, ApiError> {
    let paths = [&config.tls_cert_file, &config.tls_key_file, &config.tls_ca_file];
    let watcher = FileWatcher::new(paths.into_iter().flatten().cloned().collect());
    let certificates = Certificates::load(config)?;
    let environment = certificates.secure_environment(environment);
    watcher.start_thread("certificates", move || certificates.reload())?;
    Ok(environment)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_configuration_accepts_only_a_loopback_listen_address() {
        let config = SecurityConfig::default();
        config.check_listen_address("127.0.0.1:1".parse().unwrap()).unwrap();
        config.check_listen_address("0.0.0.0:1".parse().unwrap()).unwrap_err();
    }
}
