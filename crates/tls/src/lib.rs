//! TLS for every listener and client, as a wrapper of the [`Network`](pagestore_platform::Network).
//!
//! TLS authenticates servers and encrypts. Clients are authenticated by their tokens.

mod certificates;
mod config;
mod handshake_pool;
mod network;

pub use certificates::Certificates;
pub use config::TlsConfig;
