//! Decides which errors of the S3 library a retry may resolve.

use std::error::Error;

use object_store::RetryError;

use super::transport::{ChecksumMismatch, EndpointError};
use crate::backend::RequestError;

/// S3 reports interrupted uploads and expired temporary credentials with status 400.
const TRANSIENT_ERROR_CODES: [&str; 3] = ["ExpiredToken", "IncompleteBody", "RequestTimeout"];
/// The codes with which stores refuse an altered upload.
const DIGEST_ERROR_CODES: [&str; 4] =
    ["BadDigest", "InvalidDigest", "XAmzContentChecksumMismatch", "XAmzContentSHA256Mismatch"];

fn iter_causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn Error + 'static)> {
    std::iter::successors(error.source(), |&cause| cause.source())
}

/// Returns the status and body of the response that caused `error`, if there was one.
pub(super) fn find_error_response(error: &object_store::Error) -> Option<(u16, &str)> {
    let cause = iter_causes(error).find_map(|cause| cause.downcast_ref::<RetryError>())?;
    Some((cause.status()?.as_u16(), cause.body().unwrap_or_default()))
}

pub(super) fn is_digest_mismatch(error: &object_store::Error) -> bool {
    find_error_response(error)
        .is_some_and(|(_, body)| DIGEST_ERROR_CODES.iter().any(|code| body.contains(code)))
}

pub(super) fn is_altered_upload_stored(error: &object_store::Error) -> bool {
    iter_causes(error).any(|cause| cause.is::<ChecksumMismatch>())
}

pub(super) fn classify_error(error: object_store::Error) -> RequestError {
    use object_store::Error::{AlreadyExists, Precondition};

    if matches!(error, AlreadyExists { .. } | Precondition { .. }) {
        return RequestError::PreconditionFailed;
    }
    match iter_causes(&error).find_map(|cause| cause.downcast_ref::<EndpointError>()) {
        Some(cause) => RequestError::Permanent(cause.to_string()),
        None => classify_response(&error),
    }
}

fn classify_response(error: &object_store::Error) -> RequestError {
    let is_permanent = match find_error_response(error) {
        _ if is_digest_mismatch(error) => false,
        Some((400, body)) => !TRANSIENT_ERROR_CODES.iter().any(|code| body.contains(code)),
        // A 404 without an S3 error code comes from a proxy that has no route to the store.
        Some((404, body)) => body.contains("<Code>NoSuchBucket</Code>"),
        Some((408 | 429, _)) => false,
        // A bulk delete reports its errors with status 200, and the library only as text.
        Some((200, _)) | None => error.to_string().contains("AccessDenied"),
        Some((status, _)) => status < 500 || status == 501,
    };
    // The message of a transport error omits its root cause, such as "connection refused".
    let root_cause = iter_causes(error).last();
    let mut reason = error.to_string();
    if let Some(cause) =
        root_cause.map(|cause| cause.to_string()).filter(|cause| !reason.contains(cause))
    {
        reason = format!("{reason}: {cause}");
    }
    match find_error_response(error) {
        _ if is_permanent => RequestError::Permanent(reason),
        // MinIO reports a full disk with status 507, and the object server with the code `StorageFull`.
        Some((status, body)) if status == 507 || body.contains("StorageFull</Code>") => {
            RequestError::Full(reason)
        }
        Some((500, _)) => RequestError::Busy(reason),
        Some((429, _)) => RequestError::Throttled(reason),
        Some((503, body)) if body.contains("<Code>SlowDown") => RequestError::Throttled(reason),
        // The error of one key of a bulk delete.
        Some((200, _)) | None if reason.contains("(code: SlowDown") => {
            RequestError::Throttled(reason)
        }
        _ => RequestError::Transient(reason),
    }
}

/// An endpoint that already selects a bucket takes a listing for a GET of the bucket's name.
pub(super) fn classify_list_error(error: object_store::Error) -> RequestError {
    match find_error_response(&error) {
        Some((404, body)) if body.contains("<Code>NoSuchKey</Code>") => RequestError::Permanent(
            "the store answers NoSuchKey, so the endpoint URL already contains the bucket name; \
             remove it from s3-endpoints"
                .to_owned(),
        ),
        _ => classify_error(error),
    }
}
