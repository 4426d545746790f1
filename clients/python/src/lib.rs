//! `pagestore._native`: blocking calls over the Rust client. The public API is the Python code in
//! `clients/python/pagestore`, which converts the JSON results of administration calls to typed classes.

#![cfg(feature = "extension-module")]

mod client;
mod commit_stream;
mod database;
mod error;
mod executor;
mod records;
mod writer;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        client::Client, commit_stream::CommitStream, database::Database, records::Records,
        writer::Writer,
    };
}
