//! The replacements of counters that must never fall, and whose last values may be lost.

use std::time::Duration;

use pagestore_bucket::{Bucket, BucketError};
use pagestore_controller::CounterFloors;
use pagestore_manifest::{EPOCH_BLOCK_LENGTH, RecoveryBound};
use pagestore_types::{RetentionCondition, Timestamp, WriterEpoch};

/// A revocation reaches the generations above this one only in steps of 1.
const FIRST_RESERVED_TOKEN_GENERATION: u64 = 1 << 62;

/// One run uses the same values for all databases, so that it consumes one block of epochs.
pub(crate) struct LostCounters {
    /// It is later than that of every earlier run, even if the clock has been set back.
    pub time: Timestamp,
    recorded_epoch: WriterEpoch,
}

impl LostCounters {
    pub async fn load(bucket: &Bucket, now: Timestamp) -> Result<Self, BucketError> {
        let last_time = Timestamp(RecoveryBound::Time.read_value(bucket).await?);
        Ok(Self {
            time: now.max(last_time.saturating_add(Duration::from_secs(1))),
            recorded_epoch: WriterEpoch(RecoveryBound::WriterEpoch.read_value(bucket).await?),
        })
    }

    /// Must precede the write of any value from [`Self::compute_floors`].
    pub async fn record_time(&self, bucket: &Bucket) -> Result<(), BucketError> {
        RecoveryBound::Time.record_value(bucket, self.time.0).await
    }

    pub fn compute_floors(&self) -> CounterFloors {
        CounterFloors {
            retention_version: RetentionCondition::compute_recovered_version(self.time),
            token_generation: FIRST_RESERVED_TOKEN_GENERATION + self.time.0,
        }
    }

    /// Returns an epoch above those that a database can have opened after `known_epoch`, or without one.
    pub fn skip_lost_epochs(&self, known_epoch: WriterEpoch) -> WriterEpoch {
        WriterEpoch(known_epoch.max(self.recorded_epoch).0.max(self.time.0) + EPOCH_BLOCK_LENGTH)
    }
}
