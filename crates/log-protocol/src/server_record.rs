//! What each log server publishes about itself in object storage.
//!
//! The tolerance of one lost disk does not depend on the record. A log server refuses to answer for
//! another id, so a stale address only costs time.

use pagestore_bucket::{Bucket, BucketError};
use pagestore_types::{LogMember, ServerId, envelope::StoredFormat};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogServerRecord {
    /// Lets a sealer find a member that has restarted at another address than the header names.
    pub member: LogMember,
    /// A version that both state files have reached. A disk with a lower one is an old copy.
    pub state_version: u64,
}

impl StoredFormat for LogServerRecord {
    const MAGIC: [u8; 4] = *b"PSLA";
    const FORMAT_VERSION: u32 = 1;
}

fn get_record_key(id: &ServerId) -> String {
    format!("log-servers/{id}")
}

impl LogServerRecord {
    pub async fn write_to(&self, bucket: &Bucket) -> Result<(), BucketError> {
        bucket.put(&get_record_key(&self.member.id), self.encode()).await
    }

    /// Returns `None` if the record is missing or damaged.
    pub async fn read_from(bucket: &Bucket, id: &ServerId) -> Result<Option<Self>, BucketError> {
        let object = bucket.get(&get_record_key(id)).await?;
        let record = object.and_then(|object| Self::decode(&object.content).ok());
        Ok(record.filter(|record| record.member.id == *id))
    }
}

/// Returns the address of the latest process with the id of `member`, or else that of `member`.
pub async fn find_current_address(bucket: &Bucket, member: &LogMember) -> String {
    let record = LogServerRecord::read_from(bucket, &member.id).await.ok().flatten();
    record.map_or_else(|| member.address.clone(), |record| record.member.address)
}
