//! The values that bucket operations take and return.

use std::sync::Arc;

use bytes::Bytes;

/// The opaque ETag of an object.
///
/// S3 derives it from the content, so an object that is updated by compare-and-swap must contain a
/// counter that increases on every write.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ObjectVersion(pub Arc<str>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredObject {
    pub content: Bytes,
    pub version: ObjectVersion,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListedObject {
    pub key: String,
    pub byte_count: u64,
}

/// The result of a conditional write.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum WriteOutcome {
    /// The key holds, or held, exactly the bytes of this write.
    Written(ObjectVersion),
    /// The precondition does not hold. The value is what a read of the key returned afterwards.
    ///
    /// If a response was lost, the write may have succeeded before another writer replaced it.
    Conflict(Option<StoredObject>),
}

/// The content of a write, as a sequence of buffers that are sent without being concatenated.
#[derive(Clone, Debug, Default)]
pub struct Payload {
    chunks: Vec<Bytes>,
}

impl Payload {
    pub(crate) fn get_byte_count(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.len() as u64).sum()
    }

    pub(crate) fn get_chunks(&self) -> &[Bytes] {
        &self.chunks
    }

    /// Returns the content as one buffer. It is copied unless there is exactly one chunk.
    pub(crate) fn concatenate_chunks(&self) -> Bytes {
        match self.chunks.as_slice() {
            [chunk] => chunk.clone(),
            chunks => chunks.concat().into(),
        }
    }

    pub(crate) fn is_equal_to(&self, content: &[u8]) -> bool {
        self.chunks
            .iter()
            .try_fold(content, |remainder, chunk| remainder.strip_prefix(chunk.as_ref()))
            .is_some_and(<[u8]>::is_empty)
    }
}

impl From<Vec<Bytes>> for Payload {
    fn from(chunks: Vec<Bytes>) -> Self {
        Self { chunks }
    }
}

impl From<Bytes> for Payload {
    fn from(content: Bytes) -> Self {
        vec![content].into()
    }
}

impl From<Vec<u8>> for Payload {
    fn from(content: Vec<u8>) -> Self {
        Bytes::from(content).into()
    }
}

impl From<&'static str> for Payload {
    fn from(content: &'static str) -> Self {
        Bytes::from(content).into()
    }
}
