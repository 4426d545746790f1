//! The protocol through its public interface.

mod access;
mod connection;
mod encoding;
