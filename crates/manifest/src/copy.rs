//! Copies of a manifest, which lie among the layers of its database.
//!
//! A copy is stored when a database is created or attached, before its owner deletes any object, and
//! before it reports a streamed commit or a change of the retention, a hold or `oldest_lsn`. So
//! everything that the newest copy lists still exists, and so does the output of every later flush.
//! The key of a copy also proves that its version was once the manifest.

use bytes::Bytes;
use pagestore_bucket::Bucket;
use pagestore_types::{
    DatabaseId, Lsn,
    envelope::{FormatError, StoredFormat},
};
use serde::{Deserialize, Serialize};

use crate::{Manifest, ManifestError, RESTORED_GENERATION, get_layer_prefix};

/// An encoded manifest. Below format level 3, a copy was stored without this envelope.
#[derive(Serialize, Deserialize)]
struct CopyEnvelope(Vec<u8>);

impl StoredFormat for CopyEnvelope {
    const MAGIC: [u8; 4] = ManifestCopy::MAGIC;
    const FORMAT_VERSION: u32 = 1;
}

pub struct ManifestCopy {
    pub manifest: Manifest,
    /// It was stored at format level 3 or above, so a later change of the retention has a later copy.
    pub has_current_retention: bool,
}

impl ManifestCopy {
    pub const MAGIC: [u8; 4] = *b"PSMC";

    pub fn encode_manifest(manifest: &Manifest) -> Bytes {
        CopyEnvelope(manifest.encode().into()).encode()
    }

    pub fn decode(content: &[u8]) -> Result<Self, FormatError> {
        let has_current_retention = content.starts_with(&Self::MAGIC);
        let manifest = match has_current_retention {
            true => Manifest::decode(&CopyEnvelope::decode(content)?.0)?,
            false => Manifest::decode(content)?,
        };
        Ok(Self { manifest, has_current_retention })
    }
}

pub fn get_copy_key(database_id: DatabaseId, version: u64) -> String {
    format!("{}{version}.manifest", get_layer_prefix(database_id))
}

/// Returns the version of the manifest copy at `key`, or `None` for any other object.
pub fn parse_copy_version(key: &str) -> Option<u64> {
    key.rsplit('/').next()?.strip_suffix(".manifest")?.parse().ok()
}

/// Stores a copy of `manifest`, which must have been stored.
pub async fn store_copy(bucket: &Bucket, manifest: &Manifest) -> Result<(), ManifestError> {
    let content = ManifestCopy::encode_manifest(manifest);
    Ok(bucket.put(&get_copy_key(manifest.database_id, manifest.version), content).await?)
}

/// Stores a copy of `manifest`, which must have been stored, and deletes the earlier ones. It is for a
/// writer that is not an owner.
pub async fn replace_copies(bucket: &Bucket, manifest: &Manifest) -> Result<(), ManifestError> {
    store_copy(bucket, manifest).await?;
    let objects = bucket.list(&get_layer_prefix(manifest.database_id)).await?;
    let mut keys = Vec::from_iter(objects.into_iter().map(|object| object.key));
    keys.retain(|key| parse_copy_version(key).is_some_and(|version| version < manifest.version));
    Ok(bucket.delete(&keys).await?)
}

/// Returns whether `manifest` may be the empty one with which a restore from a backup begins. Unlike
/// any other earlier version, that shows neither the origin nor the inherited layers of its database.
pub fn may_precede_restore(manifest: &Manifest) -> bool {
    manifest.origin_id.is_none()
        && manifest.owner.generation < RESTORED_GENERATION
        && manifest.flushed.lsn == Lsn::ZERO
        && !manifest.is_purged()
}

pub async fn read_manifest_copy(
    bucket: &Bucket,
    database_id: DatabaseId,
    version: u64,
) -> Result<Option<ManifestCopy>, ManifestError> {
    let key = get_copy_key(database_id, version);
    let Some(object) = bucket.get(&key).await? else { return Ok(None) };
    ManifestCopy::decode(&object.content)
        .and_then(|copy| match (copy.manifest.database_id, copy.manifest.version) {
            identity if identity == (database_id, version) => Ok(Some(copy)),
            (id, version) => {
                Err(FormatError::Malformed(format!("it is version {version} of database {id}")))
            }
        })
        .map_err(|source| ManifestError::Corrupt { key, source })
}

pub async fn find_latest_copy_version(
    bucket: &Bucket,
    database_id: DatabaseId,
) -> Result<Option<u64>, ManifestError> {
    let objects = bucket.list(&get_layer_prefix(database_id)).await?;
    Ok(objects.iter().filter_map(|object| parse_copy_version(&object.key)).max())
}

/// Returns the newest copy of a manifest, or `None` if there is none or it is unreadable.
pub async fn read_latest_copy(
    bucket: &Bucket,
    database_id: DatabaseId,
) -> Result<Option<Manifest>, ManifestError> {
    let Some(version) = find_latest_copy_version(bucket, database_id).await? else {
        return Ok(None);
    };
    match read_manifest_copy(bucket, database_id, version).await {
        Err(ManifestError::Corrupt { .. }) => Ok(None),
        result => Ok(result?.map(|copy| copy.manifest)),
    }
}
