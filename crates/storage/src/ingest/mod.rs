//! The write path of an owner: from the admission of a commit to its layer file.

pub(crate) mod backpressure;
pub(crate) mod commit_digests;
pub(crate) mod commit_stream;
pub(crate) mod flush;
pub(crate) mod queue;
pub(crate) mod resend;
mod stream_memory;
mod stream_state;
mod throttling;
mod unflushed_memory;
pub(crate) mod writer;
