//! Sealing: fences the owner of a log and fixes the log's end. Anyone may do it, concurrently.
//!
//! 1. A CAS to `sealing` freezes `trim_position`. The owner then deletes no segment at or above
//!    it, so a position there that is free has never been written.
//! 2. Missing segments are restored from their copies, and seals are created at free positions. The
//!    owner acknowledges a segment only after all earlier ones, so nothing at or above the first seal
//!    has been or will be acknowledged.
//! 3. A CAS records the first seal as the end. If the log was sealed and trimmed in the meantime,
//!    what step 2 saw is meaningless, and this CAS fails.
//!
//! Step 2 fails on a corrupt object of a seal's size. It may be an altered upload that another sealer
//! is about to replace, and a log that ends above a seal stays unreadable.
//!
//! If the header names an ensemble, step 1 freezes that too. Step 2 then fences the log servers and
//! copies their tail into a final checkpoint, which step 3 names. Segments in the store are ignored.

use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use pagestore_bucket::{Bucket, WriteOutcome};
use pagestore_platform::Environment;
use pagestore_types::{Ensemble, LogId};

use super::{
    LogRecovery,
    final_checkpoint::{FinalCheckpoint, publish_checkpoint},
    listing::{
        LogListing, NextCheckpoint, create_outdated_header_error, create_unsealed_header_error,
        read_runs_if_intact,
    },
    replicas::FencedReplicas,
    salvage::LOST_CHECKPOINT,
    sealed_log::read_runs,
    stored_segments::{encode_seal, get_seal_size, restore_segments, skip_stored_segments},
};
use crate::{
    LogError, LogHeader, LogState,
    format::{HeaderCas, ObjectName, StoredHeader},
    retry::Hedge,
};

const MAX_CONCURRENT_READS: usize = 32;

/// A live owner that takes every probed position makes the next probe this many times wider.
const PROBE_GROWTH_FACTOR: u64 = 16;
const MAX_PROBE_WIDTH: u64 = 256;

impl LogRecovery {
    /// Seals a log unless it is sealed, and returns its header.
    ///
    /// Only an owner that has stopped, and all of whose entries are covered, may set `is_obsolete`.
    /// It then needs no log server.
    pub(crate) async fn seal_log(
        &self,
        log_id: LogId,
        is_obsolete: bool,
    ) -> Result<StoredHeader, LogError> {
        let Self { bucket, environment, .. } = self;
        let mut current = StoredHeader::read(bucket, log_id).await?;
        loop {
            tracing::debug!(%log_id, state = ?current.header.state, "the sealer has a header");
            let outcome = match (current.header.state, &current.header.ensemble) {
                (LogState::Sealed { .. }, _) => return Ok(current),
                _ if current.header.checkpoint == Some(LOST_CHECKPOINT) => {
                    let reason = "it was lost, and `pagestore cluster recover` has not finished";
                    return Err(LogError::corrupt(ObjectName::Header.get_key(log_id), reason));
                }
                (_, Some(_)) if is_obsolete => {
                    let checkpoint = FinalCheckpoint::new(bucket, environment, log_id);
                    checkpoint
                        .seal_header(environment, &current, current.header.trim_position)
                        .await
                }
                (LogState::Open, _) => {
                    current.update(bucket, |header| header.state = LogState::Sealing).await
                }
                (LogState::Sealing, None) => {
                    seal_stored_segments(bucket, environment, &current).await
                }
                (LogState::Sealing, Some(ensemble)) => self.seal_replicas(&current, ensemble).await,
            };
            current = match outcome {
                Ok(outcome) => outcome.into_current(),
                Err(error @ (LogError::Bucket(_) | LogError::Injected(_))) => return Err(error),
                // What was found is meaningless if another sealer has finished in the meantime.
                Err(error) => match (StoredHeader::read(bucket, log_id).await?, error) {
                    (latest, _) if latest.header != current.header => latest,
                    (_, LogError::Changed(_)) => {
                        let evidence = "a log server has read a sealed header";
                        return Err(create_unsealed_header_error(log_id, evidence));
                    }
                    (_, error) => return Err(error),
                },
            };
        }
    }

    async fn seal_replicas(
        &self,
        current: &StoredHeader,
        ensemble: &Ensemble,
    ) -> Result<HeaderCas, LogError> {
        let (header, log_id) = (&current.header, current.header.log_id);
        let read_checkpoint = async {
            let Some(version) = header.checkpoint else { return Ok(Vec::new()) };
            read_runs(&self.bucket, &Hedge::for_reads(), log_id, ObjectName::Checkpoint(version))
                .await
        };
        let (mut replicas, listing, checkpoint_runs) = tokio::try_join!(
            biased;
            FencedReplicas::fence_members(self, log_id, &ensemble.members),
            LogListing::read(&self.bucket, log_id),
            read_checkpoint,
        )?;
        tracing::debug!(%log_id, "the log servers are fenced");
        self.environment.failpoints.reach("log.seal.before_create", None).await?;
        let _permit =
            self.tail_copy_permits.acquire().await.expect("the semaphore is never closed");
        let mut checkpoint = FinalCheckpoint::new(&self.bucket, &self.environment, log_id);
        let copy_tail = async {
            let mut next_checkpoint = listing.read_next_checkpoint(&self.bucket, header).await?;
            // A member erases a sealed log, and forgets the seal when it restarts. Otherwise these
            // prove nothing: an attempt may have copied unacknowledged segments of a silent member.
            let mut final_checkpoints = match replicas.has_unchanged_quorum() {
                true => NextCheckpoint::default(),
                false => listing.read_final_checkpoints(&self.bucket, log_id).await?,
            };
            next_checkpoint.match_runs(&checkpoint_runs);
            final_checkpoints.match_runs(&checkpoint_runs);
            checkpoint.append_runs(checkpoint_runs).await?;
            let mut end = header.trim_position;
            loop {
                let segments = replicas.read_segments(end).await?;
                if segments.is_empty() {
                    break;
                }
                end += segments.len() as u64;
                for segment in segments.into_iter().map(|segment| segment.container) {
                    next_checkpoint.match_runs(&segment.runs);
                    final_checkpoints.match_runs(&segment.runs);
                    checkpoint.append_runs(segment.runs).await?;
                }
            }
            tracing::debug!(%log_id, "the tail has been read");
            replicas.verify_end(end).await?;
            listing.check_header_is_current(header, end)?;
            if !next_checkpoint.is_contained_in_log() {
                return Err(create_outdated_header_error(header, header.version));
            }
            if final_checkpoints.is_contained_in_log() {
                return Ok((end, None));
            }
            // The members have erased the further entries, or have lost the only copy of some that
            // were never acknowledged. In both cases the earlier attempt has found a valid end.
            final_checkpoints.add_runs(checkpoint.iter_runs());
            let number = listing
                .find_containing_checkpoint(&self.bucket, log_id, &final_checkpoints)
                .await?;
            if number.is_none() {
                let evidence = "a sealer's checkpoint has entries that no log server has";
                return Err(create_unsealed_header_error(log_id, evidence));
            }
            Ok((end, number))
        };
        match copy_tail.await {
            Ok((end, None)) => checkpoint.seal_header(&self.environment, current, end).await,
            Ok((end, earlier_checkpoint)) => {
                checkpoint.delete_packs().await;
                publish_checkpoint(
                    &self.bucket,
                    &self.environment,
                    current,
                    earlier_checkpoint,
                    end,
                )
                .await
            }
            Err(error) => {
                checkpoint.delete_packs().await;
                Err(error)
            }
        }
    }
}

async fn seal_stored_segments(
    bucket: &Bucket,
    environment: &Environment,
    current: &StoredHeader,
) -> Result<HeaderCas, LogError> {
    let header = &current.header;
    let listing = LogListing::read(bucket, header.log_id).await?;
    let first_position = skip_stored_segments(bucket, header, &listing).await?;
    environment.failpoints.reach("log.seal.before_create", None).await?;
    let end = create_first_seal(bucket, header.log_id, first_position).await?;
    listing.check_header_is_current(header, end)?;
    let next_checkpoint = listing.read_next_checkpoint(bucket, header).await?;
    if !contains_checkpoint(bucket, header, next_checkpoint, end).await? {
        return Err(create_outdated_header_error(header, header.version));
    }
    let final_checkpoints = listing.read_final_checkpoints(bucket, header.log_id).await?;
    if !contains_checkpoint(bucket, header, final_checkpoints, end).await? {
        let evidence = "a sealer's checkpoint has entries that no segment has";
        return Err(create_unsealed_header_error(header.log_id, evidence));
    }
    environment.failpoints.reach("log.seal.before_end", None).await?;
    current.update(bucket, |header| header.state = LogState::Sealed { end }).await
}

/// Returns false if `checkpoint` has an entry that a log of stored segments up to `end` lacks.
async fn contains_checkpoint(
    bucket: &Bucket,
    header: &LogHeader,
    mut checkpoint: NextCheckpoint,
    end: u64,
) -> Result<bool, LogError> {
    let segments = (header.trim_position..end).rev().map(ObjectName::Segment);
    let mut objects = stream::iter(segments.chain(header.checkpoint.map(ObjectName::Checkpoint)))
        .map(|name| read_runs_if_intact(bucket, header.log_id, name))
        .buffer_unordered(MAX_CONCURRENT_READS);
    while !checkpoint.is_contained_in_log() {
        match objects.try_next().await? {
            Some(Some(runs)) => checkpoint.match_runs(&runs),
            // Readers report the damaged object.
            Some(None) => break,
            None => return Ok(false),
        }
    }
    Ok(true)
}

/// Fences the owner of a log in which any object may be missing. Returns the position of a seal
/// above all segments.
pub(super) async fn fence_store_writes(
    bucket: &Bucket,
    header: &LogHeader,
) -> Result<u64, LogError> {
    let (log_id, trim_position) = (header.log_id, header.trim_position);
    // A seal in a hole would hide the copy of that segment. A fenced owner can store one at a seal.
    let sealed_end = match header.state {
        LogState::Sealed { end } => end,
        LogState::Open | LogState::Sealing => u64::MAX,
    };
    let listing = LogListing::read(bucket, log_id).await?;
    restore_segments(bucket, log_id, &listing, trim_position..sealed_end).await?;
    let LogListing { segment_sizes: sizes, copies, .. } = LogListing::read(bucket, log_id).await?;
    let end = sizes.keys().last().max(copies.last()).map_or(0, |last| last + 1).max(trim_position);
    // The owner may still be writing into a hole below its last segment.
    let holes = (end.saturating_sub(MAX_PROBE_WIDTH).max(trim_position)..end)
        .filter(|position| !sizes.contains_key(position));
    try_join_all(holes.map(|position| create_first_seal(bucket, log_id, position))).await?;
    create_first_seal(bucket, log_id, end).await
}

/// Returns the lowest position at or above `first_position` that holds a seal.
async fn create_first_seal(
    bucket: &Bucket,
    log_id: LogId,
    mut first_position: u64,
) -> Result<u64, LogError> {
    let mut width = 1;
    loop {
        let positions = first_position..first_position + width;
        let outcomes = join_all(positions.clone().map(|position| async move {
            let key = ObjectName::Segment(position).get_key(log_id);
            bucket.create(&key, encode_seal(log_id, position)).await
        }));
        for (position, outcome) in positions.zip(outcomes.await) {
            // All sealers write identical bytes, so another sealer's seal counts as written.
            match outcome? {
                WriteOutcome::Written(_) => return Ok(position),
                WriteOutcome::Conflict(Some(object))
                    if object.content.len() as u64 == get_seal_size(log_id, position) =>
                {
                    let key = ObjectName::Segment(position).get_key(log_id);
                    return Err(LogError::corrupt(
                        key,
                        "it has the size of a seal, but other bytes",
                    ));
                }
                WriteOutcome::Conflict(_) => {}
            }
        }
        first_position += width;
        width = MAX_PROBE_WIDTH.min(width * PROBE_GROWTH_FACTOR);
    }
}
