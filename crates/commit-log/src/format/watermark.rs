//! The content of a watermark. A sealer needs only its key.

use pagestore_bucket::{Bucket, BucketError};
use pagestore_types::{LogId, envelope::StoredFormat};
use serde::{Deserialize, Serialize};

use super::ObjectName;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Watermark {
    pub log_id: LogId,
    pub position: u64,
}

impl StoredFormat for Watermark {
    const MAGIC: [u8; 4] = *b"PSLW";
    const FORMAT_VERSION: u32 = 1;
}

impl Watermark {
    /// Every segment below `position` must be in object storage, or durable in another destination.
    pub async fn store_object(self, bucket: &Bucket) -> Result<(), BucketError> {
        bucket.put(&ObjectName::Watermark(self.position).get_key(self.log_id), self.encode()).await
    }
}
