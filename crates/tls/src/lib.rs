//! TLS for every listener and client, as a wrapper of the [`Network`](pagestore_platform::Network).
//!
//! TLS authenticates servers and encrypts. Clients are authenticated by their tokens.

mod config;
mod network;

pub use config::TlsConfig;
