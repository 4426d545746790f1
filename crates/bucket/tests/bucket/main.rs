//! Tests of `Bucket` that need no object server.

mod config;
mod faults;
mod proxy_errors;
