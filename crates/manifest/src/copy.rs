//! Copies of a manifest, which lie among the layers of its database.
//!
//! An owner stores a copy before it deletes any object, and before it reports a streamed commit. So
//! everything that the newest copy lists still exists, and so does the output of every later flush.
//! The key of a copy also proves that its version was once the manifest.

use pagestore_bucket::Bucket;
use pagestore_types::{
    DatabaseId,
    envelope::{FormatError, StoredFormat},
};

use crate::{Manifest, ManifestError, get_layer_prefix};

pub fn get_copy_key(database_id: DatabaseId, version: u64) -> String {
    format!("{}{version}.manifest", get_layer_prefix(database_id))
}

/// Returns the version of the manifest copy at `key`, or `None` for any other object.
pub fn parse_copy_version(key: &str) -> Option<u64> {
    key.rsplit('/').next()?.strip_suffix(".manifest")?.parse().ok()
}

pub async fn read_manifest_copy(
    bucket: &Bucket,
    database_id: DatabaseId,
    version: u64,
) -> Result<Option<Manifest>, ManifestError> {
    let key = get_copy_key(database_id, version);
    let Some(object) = bucket.get(&key).await? else { return Ok(None) };
    Manifest::decode(&object.content)
        .and_then(|copy| match (copy.database_id, copy.version) {
            identity if identity == (database_id, version) => Ok(Some(copy)),
            (id, version) => {
                Err(FormatError::Malformed(format!("it is version {version} of database {id}")))
            }
        })
        .map_err(|source| ManifestError::Corrupt { key, source })
}
