//! The interface to one bucket at one endpoint: single requests, without timeouts or retries.

use std::{fmt, ops::Range, time::SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;

use crate::{ListedObject, ObjectVersion, Payload};

/// Keys with this prefix are stored in the log bucket, if one is configured.
pub const LOG_PREFIX: &str = "logs/";
/// The S3 limit on the keys in one LIST response and in one bulk DELETE request.
pub(crate) const MAX_KEYS_PER_REQUEST: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RequestKind {
    Get,
    Put,
    Delete,
    List,
}

impl RequestKind {
    pub const ALL: [Self; 4] = [Self::Get, Self::Put, Self::Delete, Self::List];

    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Get => "GET",
            Self::Put => "PUT",
            Self::Delete => "DELETE",
            Self::List => "LIST",
        }
    }
}

impl fmt::Display for RequestKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

#[derive(Clone, Debug, Hash)]
pub(crate) enum Precondition {
    None,
    Absent,
    Version(ObjectVersion),
}

impl Precondition {
    pub fn is_satisfied_by(&self, current: Option<&ObjectVersion>) -> bool {
        match self {
            Self::None => true,
            Self::Absent => current.is_none(),
            Self::Version(expected) => current == Some(expected),
        }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum RequestError {
    /// Status 412, or 409, which does not imply that the precondition is false.
    #[error("the store reported a failed precondition or a conflicting request")]
    PreconditionFailed,
    /// A retry may succeed. A write may have been applied.
    #[error("{0}")]
    Transient(String),
    /// Like `Transient`, but the store is running: it has failed this one request, or that was not sent.
    #[error("{0}")]
    Busy(String),
    /// Like `Busy`: the store asks for fewer requests.
    #[error("{0}")]
    Throttled(String),
    /// Like `Busy`: the store has no space for this write.
    #[error("{0}")]
    Full(String),
    #[error("{0}")]
    Permanent(String),
}

impl RequestError {
    pub fn is_busy(&self) -> bool {
        matches!(self, Self::Busy(_) | Self::Throttled(_))
    }
}

/// The digests that an upload carries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Digests {
    Crc,
    /// Also the SHA-256 and the MD5, which more stores verify but which are much slower.
    All,
}

/// A GET response whose headers have arrived.
pub(crate) struct Download {
    pub version: ObjectVersion,
    pub byte_count: u64,
    /// The `Date` header.
    pub store_time: Option<SystemTime>,
    pub body: BoxStream<'static, Result<Bytes, RequestError>>,
}

/// One key of a bulk delete whose other keys may have been deleted.
pub(crate) struct FailedDeletion {
    pub key_index: usize,
    pub error: RequestError,
}

/// Where a listing continues.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum ListCursor {
    Token(String),
    AfterKey(String),
}

#[derive(Clone, Copy)]
pub(crate) struct ListRequest<'a> {
    pub prefix: &'a str,
    /// Groups the keys that contain `/` after `prefix` into directories.
    pub is_delimited: bool,
    pub page_size: usize,
    pub cursor: Option<&'a ListCursor>,
}

#[derive(Default)]
pub(crate) struct ListPage {
    pub objects: Vec<ListedObject>,
    /// Each starts with the prefix and has no trailing `/`.
    pub directories: Vec<String>,
    pub next_cursor: Option<ListCursor>,
}

#[async_trait]
pub(crate) trait Backend: Send + Sync {
    /// Returns `None` if `key` does not exist. `range` is not empty, and is clamped to the object.
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Download>, RequestError>;

    async fn put(
        &self,
        key: &str,
        content: &Payload,
        precondition: &Precondition,
    ) -> Result<ObjectVersion, RequestError>;

    /// Takes 1 to [`MAX_KEYS_PER_REQUEST`] keys. A key that does not exist is not an error.
    /// Fails if no key was deleted.
    async fn delete(&self, keys: &[&str]) -> Result<Vec<FailedDeletion>, RequestError>;

    async fn list(&self, request: ListRequest<'_>) -> Result<ListPage, RequestError>;

    /// Returns whether the store accepts an upload to `key` that matches none of its `digests`. It
    /// returns false only if the store has named the mismatch.
    async fn probe_altered_upload(
        &self,
        _key: &str,
        _digests: Digests,
    ) -> Result<bool, RequestError> {
        Ok(false)
    }

    /// Returns how many concurrent requests the file descriptors allow.
    fn get_max_request_count(&self) -> usize {
        usize::MAX
    }

    /// Returns whether the store may accept an upload that was altered on its way.
    fn may_store_altered_uploads(&self) -> bool {
        false
    }

    fn is_directory_bucket(&self) -> bool {
        false
    }

    fn get_bucket_name(&self) -> Option<&str> {
        None
    }
}
