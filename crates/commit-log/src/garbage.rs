//! Deletes the objects that a committed header no longer needs.

use pagestore_bucket::{Bucket, BucketError};
use pagestore_types::LogId;

use crate::format::{ObjectName, get_log_prefix, parse_refusal_key};

/// Deletes the objects of a log that `is_garbage` selects, but never the header. Only the trim of a sealed log
/// sets `deletes_refusals`.
///
/// It works from a listing, so it also finds objects that a delayed PUT created after an earlier
/// call.
pub(crate) async fn delete_garbage(
    bucket: &Bucket,
    log_id: LogId,
    is_garbage: impl Fn(ObjectName) -> bool,
    deletes_refusals: bool,
) -> Result<(), BucketError> {
    let objects = bucket.list(&get_log_prefix(log_id)).await?;
    let keys: Vec<_> = (objects.into_iter().map(|object| object.key))
        .filter(|key| {
            ObjectName::parse(key)
                .is_some_and(|name| name != ObjectName::Header && is_garbage(name))
                || deletes_refusals && parse_refusal_key(key).is_some()
        })
        .collect();
    bucket.delete(&keys).await
}
