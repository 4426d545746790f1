//! Tests of `Bucket` that need no object server.

mod config;
mod faults;
mod foreign_keys;
mod persistent_failures;
mod proxy_errors;
