//! The write path of an owner: from the admission of a commit to its layer file.

pub(crate) mod backpressure;
pub(crate) mod commit_digests;
pub(crate) mod commit_stream;
pub(crate) mod commit_ticket;
pub(crate) mod flush;
pub(crate) mod open_layers;
pub(crate) mod queue;
pub(crate) mod resend;
pub(crate) mod stream_memory;
pub(crate) mod writer;
