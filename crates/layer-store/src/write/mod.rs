//! Builds and uploads new layers.

pub(crate) mod large_commit;
pub(crate) mod run_writer;
