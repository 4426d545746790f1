//! Cluster-wide upper bounds, which keep a recovery from repeating a value whose own objects are all lost.
//! Each is the highest number among the keys under its prefix, so it never falls.

use pagestore_bucket::{Bucket, BucketError};
use pagestore_types::{Timestamp, WriterEpoch};

/// The epochs of at least 16,384 attachments, or about 13 days of the clock.
pub const EPOCH_BLOCK_LENGTH: u64 = 1 << 40;

#[derive(Clone, Copy)]
pub enum RecoveryBound {
    /// Exceeds every epoch that a recovery or a restore has put far ahead of the clock.
    WriterEpoch,
    /// The time from which the last recovery has derived its versions, in microseconds.
    Time,
    /// The version of the last catalog head that a recovery has written.
    CatalogVersion,
}

impl RecoveryBound {
    fn get_prefix(self) -> &'static str {
        match self {
            Self::WriterEpoch => "recovery-bounds/writer-epoch/",
            Self::Time => "recovery-bounds/time/",
            Self::CatalogVersion => "recovery-bounds/catalog-version/",
        }
    }

    /// Returns 0 if no value has been recorded.
    pub async fn read_value(self, bucket: &Bucket) -> Result<u64, BucketError> {
        let objects = bucket.list(self.get_prefix()).await?;
        let values =
            objects.iter().filter_map(|it| it.key.strip_prefix(self.get_prefix())?.parse().ok());
        Ok(values.fold(0, u64::max))
    }

    pub async fn record_value(self, bucket: &Bucket, value: u64) -> Result<(), BucketError> {
        bucket.put(&format!("{}{value}", self.get_prefix()), "").await
    }
}

/// Must precede a manifest whose `epoch` does not continue those of a database in this cluster.
pub async fn record_epoch_bound(
    bucket: &Bucket,
    epoch: WriterEpoch,
    now: Timestamp,
) -> Result<(), BucketError> {
    // A recovery starts a whole block ahead of the clock in any case.
    if epoch.0 < now.0 + EPOCH_BLOCK_LENGTH / 16 {
        return Ok(());
    }
    RecoveryBound::WriterEpoch
        .record_value(bucket, epoch.0.next_multiple_of(EPOCH_BLOCK_LENGTH))
        .await
}
