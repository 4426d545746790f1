//! The keys and byte layouts of a log's objects.

mod container;
mod decoder;
mod describe;
mod fragment;
mod header;
mod keys;
mod run;
#[cfg(test)]
mod tests;
mod watermark;

pub(crate) use container::{Container, ContainerBuilder, ContainerKind, EncodedContainer};
pub(crate) use decoder::EntryDecoder;
pub use describe::{ObjectDescription, describe_object, is_log_object};
pub(crate) use fragment::{
    Fragment, FragmentHeader, decode_fragments, split_batches, split_payload,
};
pub(crate) use header::{HeaderCas, StoredHeader};
pub use header::{LogHeader, LogState};
pub(crate) use keys::{
    ObjectName, format_refusal_key, get_log_prefix, get_refusal_prefix, parse_refusal_key,
};
pub(crate) use run::{ObjectRange, Run, RunBounds, StreamId};
pub(crate) use watermark::Watermark;
