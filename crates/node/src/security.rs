//! The options that control who may connect to a node.

use std::{net::SocketAddr, path::PathBuf};

use pagestore_protocol::{Authenticator, Secret};
use pagestore_types::ApiError;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Security")]
pub struct SecurityConfig {
    /// The cluster's admin token. Set it in the environment or the configuration file, because
    /// other users can read process arguments.
    #[arg(long, value_name = "TOKEN", hide_env_values = true)]
    pub admin_token: Option<Secret>,

    /// A file with one admin token per line. The node presents the first and accepts all, which
    /// allows rotation.
    #[arg(long, value_name = "FILE", conflicts_with = "admin_token")]
    pub admin_token_file: Option<PathBuf>,

    /// Allow plaintext connections on a non-loopback address. Anyone who can observe the network
    /// can then read tokens and data.
    #[arg(long)]
    pub trusted_network: bool,
}

impl SecurityConfig {
    pub fn load_authenticator(&self) -> Result<Authenticator, ApiError> {
        match (&self.admin_token, &self.admin_token_file) {
            (Some(token), _) => Authenticator::parse(token.expose()),
            (None, Some(path)) => Authenticator::load(path),
            (None, None) => {
                Err(ApiError::invalid_argument("admin_token or admin_token_file is required"))
            }
        }
    }

    /// Refuses to serve plaintext beyond loopback unless the operator has allowed it.
    pub fn check_listen_address(&self, address: SocketAddr) -> Result<(), ApiError> {
        if self.trusted_network || address.ip().to_canonical().is_loopback() {
            return Ok(());
        }
        Err(ApiError::invalid_argument(format!(
            "listen address {address} is not loopback, and connections are not encrypted; set \
             trusted_network if the network is trusted"
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plaintext_beyond_loopback_requires_a_trusted_network() {
        let mut config = SecurityConfig::default();
        for address in ["127.0.0.1:1", "[::1]:1", "[::ffff:127.0.0.1]:1"] {
            assert_eq!(config.check_listen_address(address.parse().unwrap()), Ok(()));
        }
        let wildcard_address = "0.0.0.0:1".parse().unwrap();
        assert!(config.check_listen_address(wildcard_address).is_err());
        config.trusted_network = true;
        assert_eq!(config.check_listen_address(wildcard_address), Ok(()));
    }
}
