//! Fetches the blocks that the searches of `pagestore_layers` need.

pub(crate) mod chunk_merger;
pub(crate) mod plan;
pub(crate) mod provider;
mod scan_window;
