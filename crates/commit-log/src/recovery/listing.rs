//! The objects that a log has in the store, and what they prove about its header.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use pagestore_bucket::Bucket;
use pagestore_types::{LogId, Lsn, WriterEpoch, envelope::StoredFormat};

use super::{
    final_checkpoint::{FIRST_RANDOM_NUMBER, FIRST_SALVAGE_NUMBER, is_added_by_salvage},
    sealed_log::read_container,
    stored_segments::find_listed_end,
};
use crate::{
    LogError, LogHeader,
    format::{ObjectName, Run, RunBounds, StreamId, get_log_prefix},
};

/// Returns whether the store shows that a log has reached `position`, a result of
/// [`CommitLog::get_stored_position`](crate::CommitLog::get_stored_position). A damaged header counts, since
/// it shows no age, and a sealer reports it.
pub async fn has_log_position(
    bucket: &Bucket,
    log_id: LogId,
    position: u64,
) -> Result<bool, LogError> {
    if position == 0 {
        return Ok(true);
    }
    // Objects are deleted only after the header covers them, so the header is read last.
    let listing = LogListing::read(bucket, log_id).await?;
    let is_reached_from = |start| find_listed_end(log_id, &listing, start) >= position;
    if is_reached_from(listing.watermark) {
        return Ok(true);
    }
    Ok(match bucket.get(&ObjectName::Header.get_key(log_id)).await? {
        Some(object) => LogHeader::decode(&object.content)
            .ok()
            .is_none_or(|it| is_reached_from(it.trim_position)),
        None => listing.copies.first().is_some_and(|&first| is_reached_from(first)),
    })
}

#[derive(Default)]
pub(super) struct LogListing {
    /// The size of each segment or seal, by position.
    pub segment_sizes: BTreeMap<u64, u64>,
    /// The positions that have a copy of their segment.
    pub copies: BTreeSet<u64>,
    pub checkpoints: BTreeSet<u64>,
    pub packs: BTreeSet<u64>,
    /// Every segment below this position has been durable.
    pub watermark: u64,
}

impl LogListing {
    pub async fn read(bucket: &Bucket, log_id: LogId) -> Result<Self, LogError> {
        let mut listing = Self::default();
        for object in bucket.list(&get_log_prefix(log_id)).await? {
            match ObjectName::parse(&object.key) {
                Some(ObjectName::Segment(position)) => {
                    listing.segment_sizes.insert(position, object.byte_count);
                }
                Some(ObjectName::SegmentCopy(position)) => _ = listing.copies.insert(position),
                Some(ObjectName::Checkpoint(number)) => _ = listing.checkpoints.insert(number),
                Some(ObjectName::Pack(number)) => _ = listing.packs.insert(number),
                Some(ObjectName::Watermark(position)) => {
                    listing.watermark = listing.watermark.max(position);
                }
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
        Err(create_outdated_header_error(sealing, newest))
    }

    /// Reads the checkpoint for the version that `sealing` took, if an intact one is stored.
    pub async fn read_next_checkpoint(
        &self,
        bucket: &Bucket,
        sealing: &LogHeader,
    ) -> Result<NextCheckpoint, LogError> {
        self.read_checkpoints(bucket, sealing.log_id, sealing.version..=sealing.version).await
    }

    /// Reads the intact checkpoints that earlier attempts to seal the log have stored, as one.
    pub async fn read_final_checkpoints(
        &self,
        bucket: &Bucket,
        log_id: LogId,
    ) -> Result<NextCheckpoint, LogError> {
        self.read_checkpoints(bucket, log_id, FIRST_RANDOM_NUMBER..=u64::MAX).await
    }

    async fn read_checkpoints(
        &self,
        bucket: &Bucket,
        log_id: LogId,
        numbers: RangeInclusive<u64>,
    ) -> Result<NextCheckpoint, LogError> {
        let mut checkpoint = NextCheckpoint::default();
        for &number in self.checkpoints.range(numbers) {
            let name = ObjectName::Checkpoint(number);
            let runs = read_runs_if_intact(bucket, log_id, name).await?.unwrap_or_default();
            checkpoint.add_runs(runs.iter().filter(|run| !is_added_by_salvage(run)));
        }
        Ok(checkpoint)
    }

    /// Returns the number of a sealer's checkpoint that has all its packs, and every entry of
    /// `required`. That of a salvage may have gaps, and is never returned.
    pub async fn find_containing_checkpoint(
        &self,
        bucket: &Bucket,
        log_id: LogId,
        required: &NextCheckpoint,
    ) -> Result<Option<u64>, LogError> {
        let has_pack =
            |run: &Run| run.get_pack_sequence().is_some_and(|it| self.packs.contains(&it));
        for &number in self.checkpoints.range(FIRST_RANDOM_NUMBER..FIRST_SALVAGE_NUMBER) {
            let name = ObjectName::Checkpoint(number);
            let Some(runs) = read_runs_if_intact(bucket, log_id, name).await? else { continue };
            let mut remainder = required.clone();
            remainder.match_runs(&runs);
            if remainder.is_contained_in_log() && runs.iter().all(has_pack) {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }
}

/// The checkpoint after the one that a header names. Either its writer never published it, and the
/// log still has all its entries, or the header has been replaced by the version before.
#[derive(Clone, Default)]
pub(super) struct NextCheckpoint {
    /// The ends of its streams that no run of the log has reached yet.
    unmatched_bounds: BTreeMap<StreamId, RunBounds>,
}

impl NextCheckpoint {
    pub fn add_runs<'a>(&mut self, runs: impl Iterator<Item = &'a Run>) {
        runs.for_each(|run| {
            self.unmatched_bounds.entry(run.stream).or_default().extend(run.bounds)
        });
    }

    pub fn is_contained_in_log(&self) -> bool {
        self.unmatched_bounds.values().all(|bounds| *bounds == RunBounds::default())
    }

    pub fn match_runs(&mut self, log_runs: &[Run]) {
        for run in log_runs {
            let Some(bounds) = self.unmatched_bounds.get_mut(&run.stream) else { continue };
            if run.bounds.max_lsn >= bounds.max_lsn {
                bounds.max_lsn = Lsn::ZERO;
            }
            if run.bounds.max_writer_epoch >= bounds.max_writer_epoch {
                bounds.max_writer_epoch = WriterEpoch::ZERO;
            }
        }
    }
}

/// Returns `None` if the object is missing or corrupt.
pub(super) async fn read_runs_if_intact(
    bucket: &Bucket,
    log_id: LogId,
    name: ObjectName,
) -> Result<Option<Vec<Run>>, LogError> {
    match read_container(bucket, log_id, name).await {
        Err(LogError::Corrupt { .. }) => Ok(None),
        result => Ok(result?.map(|container| container.runs)),
    }
}

pub(super) fn create_outdated_header_error(
    header: &LogHeader,
    checkpoint_version: u64,
) -> LogError {
    let checkpoint_key = ObjectName::Checkpoint(checkpoint_version).get_key(header.log_id);
    let reason = format!("it is older than {checkpoint_key}");
    LogError::corrupt(ObjectName::Header.get_key(header.log_id), reason)
}

pub(super) fn create_unsealed_header_error(log_id: LogId, evidence: &str) -> LogError {
    let reason = format!("it is older than the seal of the log: {evidence}");
    LogError::corrupt(ObjectName::Header.get_key(log_id), reason)
}
