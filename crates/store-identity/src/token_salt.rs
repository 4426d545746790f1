//! The salt of the keys that sign tokens. A vetoed store may lack revocations, so its acceptance extends
//! the salt, which ends every database token and prefix token. A node reads it at its confirmation.

use pagestore_bucket::{Bucket, BucketError};

use crate::{
    keys::TOKEN_SALT_PREFIX,
    record::{WitnessRecord, get_first_store},
};

/// Precedes an acceptance. The key depends only on the veto, so a repeated or delayed write changes nothing.
pub(crate) async fn extend_salt_if_vetoed(bucket: &Bucket) -> Result<(), BucketError> {
    let Some(veto) = WitnessRecord::read(bucket).await?.veto else { return Ok(()) };
    let (run_id, file_time) =
        (veto.lineage.get_run_id().unwrap_or(0), veto.file_time.map_or(0, |it| it.0));
    let key = format!("{TOKEN_SALT_PREFIX}{run_id:016x}-{file_time:016x}");
    get_first_store(bucket).put(&key, "").await.map(drop)
}

pub(crate) async fn read_salt(bucket: &Bucket) -> Result<String, BucketError> {
    let objects = get_first_store(bucket).list(TOKEN_SALT_PREFIX).await?;
    Ok(objects.into_iter().map(|object| object.key).collect())
}
