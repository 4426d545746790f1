use std::io::{
    self,
    ErrorKind::{QuotaExceeded, StorageFull},
};

use hyper::StatusCode;

use super::xml::{ErrorDocument, create_xml_response};
use crate::{
    body::Response,
    store::{CommitError, MAX_KEY_LENGTH},
};

/// Each variant is named after its S3 error code.
#[derive(Debug, thiserror::Error)]
pub(crate) enum S3Error {
    #[error("{0}")]
    AccessDenied(&'static str),
    #[error("the request body does not match x-amz-checksum-crc64nvme")]
    BadDigest,
    #[error(
        "the data directory of the object server lacks data of this cluster: {0}; start the object \
         server on the right directory or, {advice}",
        advice = pagestore_store_identity::RESTORE_ADVICE
    )]
    ClusterDataMissing(String),
    #[error("a conflicting operation is in progress")]
    ConditionalRequestConflict,
    #[error("the request body exceeds the limit of {0} bytes")]
    EntityTooLarge(u64),
    #[error("the request body ended before its Content-Length")]
    IncompleteBody,
    #[error("{0}")]
    InternalError(#[from] io::Error),
    #[error("the access key id is unknown")]
    InvalidAccessKeyId,
    #[error("{0}")]
    InvalidArgument(String),
    #[error("the range starts at or after the end of the object")]
    InvalidRange,
    #[error("the bucket name, a slash and the key together exceed {MAX_KEY_LENGTH} bytes")]
    KeyTooLong,
    #[error("{0}")]
    MalformedXML(String),
    #[error("the Content-Length header is required")]
    MissingContentLength,
    #[error("the bucket is not in the buckets option of the object server")]
    NoSuchBucket,
    #[error("the key does not exist")]
    NoSuchKey,
    #[error("{0} is not supported")]
    NotImplemented(String),
    #[error("a precondition does not hold")]
    PreconditionFailed,
    #[error("x-amz-date differs from the clock of the server by more than 15 minutes")]
    RequestTimeTooSkewed,
    #[error("the signature does not match the request and the secret access key")]
    SignatureDoesNotMatch,
    #[error("reduce the request rate")]
    SlowDown,
    #[error("the request body does not match x-amz-content-sha256")]
    XAmzContentSHA256Mismatch,
}

impl S3Error {
    pub fn into_response(self) -> Response {
        let (status, code) = match self {
            Self::AccessDenied(_) => (403, "AccessDenied"),
            Self::BadDigest => (400, "BadDigest"),
            Self::ClusterDataMissing(_) => (503, "ClusterDataMissing"),
            Self::ConditionalRequestConflict => (409, "ConditionalRequestConflict"),
            Self::EntityTooLarge(_) => (400, "EntityTooLarge"),
            Self::IncompleteBody => (400, "IncompleteBody"),
            Self::InternalError(ref error)
                if matches!(error.kind(), StorageFull | QuotaExceeded) =>
            {
                (500, "StorageFull")
            }
            Self::InternalError(_) => (500, "InternalError"),
            Self::InvalidAccessKeyId => (403, "InvalidAccessKeyId"),
            Self::InvalidArgument(_) => (400, "InvalidArgument"),
            Self::InvalidRange => (416, "InvalidRange"),
            Self::KeyTooLong => (400, "KeyTooLongError"),
            Self::MalformedXML(_) => (400, "MalformedXML"),
            Self::MissingContentLength => (411, "MissingContentLength"),
            Self::NoSuchBucket => (404, "NoSuchBucket"),
            Self::NoSuchKey => (404, "NoSuchKey"),
            Self::NotImplemented(_) => (501, "NotImplemented"),
            Self::PreconditionFailed => (412, "PreconditionFailed"),
            Self::RequestTimeTooSkewed => (403, "RequestTimeTooSkewed"),
            Self::SignatureDoesNotMatch => (403, "SignatureDoesNotMatch"),
            Self::SlowDown => (503, "SlowDown"),
            Self::XAmzContentSHA256Mismatch => (400, "XAmzContentSHA256Mismatch"),
        };
        let mut response = create_xml_response(&ErrorDocument { code, message: self.to_string() });
        *response.status_mut() = StatusCode::from_u16(status).expect("the status has three digits");
        response
    }
}

impl From<CommitError> for S3Error {
    fn from(error: CommitError) -> Self {
        match error {
            CommitError::NotFound => Self::NoSuchKey,
            CommitError::PreconditionFailed => Self::PreconditionFailed,
            CommitError::Io(error) => Self::InternalError(error),
        }
    }
}
