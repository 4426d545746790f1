//! Keeps a copy of each prefix token's record outside the catalog and its backup.
//!
//! Only that record tells which databases a revocation must reach. So a token is issued only once the
//! copy is stored, and a recovery restores the records that the catalog has lost. The copy is deleted
//! after the record. One that is left over costs a needless revocation after a recovery.

use pagestore_bucket::{Bucket, BucketError};
use pagestore_protocol::control::PrefixTokenInfo;
use pagestore_types::envelope::StoredFormat;

use super::{Change, format::Chunk};

const COPY_PREFIX: &str = "prefix-tokens/";

fn get_copy_key(id: u64) -> String {
    format!("{COPY_PREFIX}{id:016x}")
}

pub(crate) async fn store_token_copy(
    bucket: &Bucket,
    token: PrefixTokenInfo,
) -> Result<(), BucketError> {
    let (key, changes) = (get_copy_key(token.id), vec![Change::PutPrefixToken(token)]);
    let chunk = Chunk { format_level: bucket.get_format_level(), identity: None, changes };
    bucket.put(&key, chunk.encode()).await.map(drop)
}

pub(crate) async fn delete_token_copies(bucket: &Bucket, ids: &[u64]) -> Result<(), BucketError> {
    bucket.delete(&Vec::from_iter(ids.iter().copied().map(get_copy_key))).await
}

/// Returns the records of the readable copies.
pub(super) async fn read_token_copies(
    bucket: &Bucket,
) -> Result<Vec<PrefixTokenInfo>, BucketError> {
    let mut tokens = Vec::new();
    for listed in bucket.list(COPY_PREFIX).await? {
        let Some(object) = bucket.get(&listed.key).await? else { continue };
        match Chunk::decode(&object.content).map(|mut chunk| chunk.changes.pop()) {
            Ok(Some(Change::PutPrefixToken(token))) => tokens.push(token),
            _ => tracing::warn!(key = listed.key, "the copy of a prefix token is unreadable"),
        }
    }
    Ok(tokens)
}
