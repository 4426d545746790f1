//! Finds how far the owner has written a log in object storage, and restores segments from their copies.
//!
//! A segment and its copy are written concurrently. A copy alone therefore means either that the store
//! has lost an acknowledged segment, or that its write has not arrived. Creating the segment from the
//! copy is right in both cases, because it is the very request that the owner has sent.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagestore_bucket::{Bucket, WriteOutcome};
use pagestore_types::{LogId, compute_checksum};

use super::{listing::LogListing, sealed_log::read_container};
use crate::{
    LogError, LogHeader,
    format::{Container, ContainerBuilder, ContainerKind, ObjectName, Run},
};

const MAX_CONCURRENT_REQUESTS: usize = 32;

pub(super) fn encode_seal(log_id: LogId, position: u64) -> Bytes {
    ContainerBuilder::new(log_id, ContainerKind::Seal { position }, 0).finish().chunks.remove(0)
}

pub(super) fn get_seal_size(log_id: LogId, position: u64) -> u64 {
    encode_seal(log_id, position).len() as u64
}

/// Returns `None` if the index or any run of `content` is corrupt.
pub(super) fn decode_intact_segment(
    log_id: LogId,
    name: ObjectName,
    content: &Bytes,
) -> Option<Container> {
    let container = Container::decode(log_id, name, content).ok()?;
    let is_intact =
        |run: &Run| run.content.as_ref().is_none_or(|data| compute_checksum(data) == run.checksum);
    container.runs.iter().all(is_intact).then_some(container)
}

/// Returns the first position from `position` that has a seal, or neither a segment nor a copy.
pub(super) fn find_listed_end(log_id: LogId, listing: &LogListing, mut position: u64) -> u64 {
    // A segment has at least one run, so it is larger than a seal at the same position.
    let is_written = |position| match listing.segment_sizes.get(&position) {
        Some(&size) => size > get_seal_size(log_id, position),
        None => listing.copies.contains(&position),
    };
    while is_written(position) {
        position += 1;
    }
    position
}

/// Returns a position such that a segment has been stored at every position from `trim_position` up to it.
pub(super) async fn skip_stored_segments(
    bucket: &Bucket,
    header: &LogHeader,
    listing: &LogListing,
) -> Result<u64, LogError> {
    let (log_id, sizes) = (header.log_id, &listing.segment_sizes);
    let listed_end = find_listed_end(log_id, listing, header.trim_position);
    let lone_copies = || (listing.copies.iter().copied()).filter(|it| !sizes.contains_key(it));

    // A hole is normally a write that was in flight. If a later object proves that the position was
    // stored, the segment has been lost. Sealing there would silently discard acknowledged commits and
    // would not fence the owner, so it stays for readers to report.
    let later_segments = sizes.range(listed_end..).map(|(&later, &size)| (later, Some(size)));
    let later_copies = lone_copies().filter(|&it| it >= listed_end).map(|later| (later, None));
    let proven_ends: Vec<u64> = stream::iter(Vec::from_iter(later_segments.chain(later_copies)))
        .map(|(later, size)| read_proven_end(bucket, log_id, later, size))
        .buffer_unordered(MAX_CONCURRENT_REQUESTS)
        .try_collect()
        .await?;
    let proven_end = proven_ends.into_iter().fold(listed_end.max(listing.watermark), u64::max);
    let end = find_listed_end(log_id, listing, proven_end);

    Ok(restore_segments(bucket, log_id, listing, header.trim_position..end).await?.unwrap_or(end))
}

/// Creates the missing segments at `positions` from their copies. Returns the lowest of these positions
/// that another sealer's seal may occupy.
pub(super) async fn restore_segments(
    bucket: &Bucket,
    log_id: LogId,
    listing: &LogListing,
    positions: Range<u64>,
) -> Result<Option<u64>, LogError> {
    let missing_positions = (listing.copies.iter().copied())
        .filter(|it| positions.contains(it) && !listing.segment_sizes.contains_key(it));
    let seal_positions: Vec<Option<u64>> = stream::iter(Vec::from_iter(missing_positions))
        .map(|position| restore_segment(bucket, log_id, position))
        .buffer_unordered(MAX_CONCURRENT_REQUESTS)
        .try_collect()
        .await?;
    Ok(seal_positions.into_iter().flatten().min())
}

/// Creates a segment from its copy. Returns `position` if another sealer's seal may occupy it.
///
/// If the copy is damaged too, the hole stays for readers to report.
async fn restore_segment(
    bucket: &Bucket,
    log_id: LogId,
    position: u64,
) -> Result<Option<u64>, LogError> {
    let name = ObjectName::SegmentCopy(position);
    let copy = bucket.get(&name.get_key(log_id)).await?;
    let Some(copy) = copy.filter(|it| Container::decode(log_id, name, &it.content).is_ok()) else {
        return Ok(None);
    };
    Ok(match bucket.create(&ObjectName::Segment(position).get_key(log_id), copy.content).await? {
        WriteOutcome::Written(_) => None,
        WriteOutcome::Conflict(object) => object
            .is_none_or(|it| it.content.len() as u64 == get_seal_size(log_id, position))
            .then_some(position),
    })
}

/// Returns the lowest end of the log that the object at `position` allows. That is the segment or seal
/// of `size` bytes, or the copy if `size` is `None`.
async fn read_proven_end(
    bucket: &Bucket,
    log_id: LogId,
    position: u64,
    size: Option<u64>,
) -> Result<u64, LogError> {
    let name = size.map_or(ObjectName::SegmentCopy(position), |_| ObjectName::Segment(position));
    match read_container(bucket, log_id, name).await {
        Ok(Some(Container { kind: ContainerKind::Segment { durable_position, .. }, .. })) => {
            Ok(durable_position)
        }
        Ok(_) => Ok(0),
        // A damaged object may have been the proof for any earlier position.
        Err(LogError::Corrupt { .. }) if size != Some(get_seal_size(log_id, position)) => {
            Ok(position + 1)
        }
        Err(error) => Err(error),
    }
}
