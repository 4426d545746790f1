//! Looks for evidence, outside the head, that the head is missing, outdated or incomplete.
//!
//! A failure here is damage only if the head has not changed since it was read.

use futures::{StreamExt, TryStreamExt, stream};
use pagestore_bucket::Bucket;
use pagestore_manifest::{
    ManifestError, Ownership, get_manifest_key, list_database_ids, read_manifest,
};

use super::{
    CatalogError, CatalogState,
    format::{BACKUP_HEAD_PREFIX, CHUNK_PREFIX, ChunkName, HEAD_KEY, parse_backup_version},
    reader::StoredHead,
};

/// Tombstones are kept forever, so the number of manifests that a takeover reads needs a bound. Ids
/// are random, which makes the lowest ones a uniform sample.
const MAX_AUDITED_MANIFEST_COUNT: usize = 2048;
const AUDIT_CONCURRENCY: usize = 128;

/// Fails if an object exists that only a later head can have caused.
pub(super) async fn check_head_is_latest(
    bucket: &Bucket,
    stored: &StoredHead,
) -> Result<(), CatalogError> {
    let (backups, chunks) =
        futures::try_join!(bucket.list(BACKUP_HEAD_PREFIX), bucket.list(CHUNK_PREFIX))?;
    let is_later = |key: &String| {
        parse_backup_version(key).is_some_and(|version| version > stored.head.version)
            || ChunkName::parse(key).is_some_and(|name| name.term > stored.head.term)
    };
    match backups.into_iter().chain(chunks).map(|object| object.key).find(is_later) {
        Some(key) => Err(create_outdated_error(stored, &key)),
        None => Ok(()),
    }
}

/// Fails if a database that is not deleted is missing from `state`. A record is stored before its
/// manifest is created, and is removed only after the tombstone is.
pub(super) async fn check_manifests_are_listed(
    bucket: &Bucket,
    stored: &StoredHead,
    state: &CatalogState,
) -> Result<(), CatalogError> {
    let mut ids = list_database_ids(bucket).await?;
    ids.retain(|id| !state.databases.contains_key(id));
    ids.truncate(MAX_AUDITED_MANIFEST_COUNT);
    let check_manifest = |id| async move {
        match read_manifest(bucket, id).await {
            Ok(Some(found)) if found.manifest.owner.ownership != Ownership::Deleted => {
                Err(create_outdated_error(stored, &get_manifest_key(id)))
            }
            Err(ManifestError::Bucket(error)) => Err(error.into()),
            // An unreadable manifest may be a tombstone, so it proves nothing about the catalog.
            _ => Ok(()),
        }
    };
    stream::iter(ids).map(check_manifest).buffer_unordered(AUDIT_CONCURRENCY).try_collect().await
}

fn create_outdated_error(stored: &StoredHead, evidence_key: &str) -> CatalogError {
    let reason = match stored.object_version {
        None => format!("it does not exist, although {evidence_key} does"),
        Some(_) => format!(
            "it has version {}, and it or one of its chunks is older than {evidence_key}",
            stored.head.version
        ),
    };
    CatalogError::damaged(HEAD_KEY, reason)
}
