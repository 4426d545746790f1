//! The objects that end a stream whose later commits a release has refused.
//!
//! The released manifest decides a refusal, and the log's owner may end before it has logged that. The next owner
//! therefore stores it beside the refused commits, before it reports an LSN. No loss of manifests then revives them.

use std::collections::BTreeMap;

use pagestore_bucket::{Bucket, BucketError};
use pagestore_manifest::{LogStream, StoredRefusal};
use pagestore_types::{DatabaseId, Generation, LogId, Lsn};

use super::LogRecovery;
use crate::{
    LogError,
    format::{format_refusal_key, get_refusal_prefix, parse_refusal_key},
};

/// The last LSN of each stream with refused commits.
pub type Refusals = BTreeMap<(DatabaseId, Generation), Lsn>;

pub(super) async fn list_refusals(bucket: &Bucket, log_id: LogId) -> Result<Refusals, BucketError> {
    let objects = bucket.list(&get_refusal_prefix(log_id)).await?;
    Ok(objects.iter().filter_map(|object| parse_refusal_key(&object.key)).collect())
}

impl LogRecovery {
    /// Stores a refusal, unless its log is trimmed. A repeated trim removes a late record.
    pub async fn record_refusal(
        &self,
        database_id: DatabaseId,
        StoredRefusal { stream: LogStream { generation, log_id }, lsn }: StoredRefusal,
    ) -> Result<(), LogError> {
        match self.get_header(log_id).await {
            Ok(header) if header.is_fully_trimmed() => return Ok(()),
            Ok(_) | Err(LogError::Corrupt { .. }) => {}
            Err(error) => return Err(error),
        }
        Ok(self.bucket.put(&format_refusal_key(log_id, (database_id, generation), lsn), "").await?)
    }

    /// The log may be damaged.
    pub async fn list_refusals(&self, log_id: LogId) -> Result<Refusals, LogError> {
        Ok(list_refusals(&self.bucket, log_id).await?)
    }
}
