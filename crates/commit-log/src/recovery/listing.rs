//! The objects that a log has in the store, and what they prove about its header.

use std::collections::{BTreeMap, BTreeSet};

use pagestore_bucket::Bucket;
use pagestore_types::LogId;

use super::final_checkpoint::FIRST_RANDOM_NUMBER;
use crate::{
    LogError, LogHeader,
    format::{ObjectName, get_log_prefix},
};

#[derive(Default)]
pub(super) struct LogListing {
    /// The size of each segment or seal, by position.
    pub segment_sizes: BTreeMap<u64, u64>,
    pub checkpoints: BTreeSet<u64>,
}

impl LogListing {
    pub async fn read(bucket: &Bucket, log_id: LogId) -> Result<Self, LogError> {
        let mut listing = Self::default();
        for object in bucket.list(&get_log_prefix(log_id)).await? {
            match ObjectName::parse(&object.key) {
                Some(ObjectName::Segment(position)) => {
                    listing.segment_sizes.insert(position, object.byte_count);
                }
                Some(ObjectName::Checkpoint(number)) => _ = listing.checkpoints.insert(number),
                _ => {}
            }
        }
        Ok(listing)
    }

    /// Fails if a checkpoint shows that the owner stored a later header than the one that `sealing`
    /// replaced, or segments at `end`. The log would otherwise be sealed without their entries.
    pub fn check_header_is_current(&self, sealing: &LogHeader, end: u64) -> Result<(), LogError> {
        let Some(&newest) = self.checkpoints.range(..FIRST_RANDOM_NUMBER).last() else {
            return Ok(());
        };
        // The owner may have stored the checkpoint for the version that `sealing` took. It stores
        // none for an empty log.
        let is_empty = sealing.checkpoint.is_none() && end == sealing.trim_position;
        if newest < sealing.version || (newest == sealing.version && !is_empty) {
            return Ok(());
        }
        let checkpoint_key = ObjectName::Checkpoint(newest).get_key(sealing.log_id);
        let reason = format!("it is older than {checkpoint_key}");
        Err(LogError::corrupt(ObjectName::Header.get_key(sealing.log_id), reason))
    }
}
