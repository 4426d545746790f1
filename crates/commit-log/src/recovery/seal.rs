//! Sealing: fences the owner of a log and fixes the log's end. Anyone may do it, concurrently.
//!
//! 1. A CAS to `sealing` freezes `trim_position`. The owner then deletes no segment at or above
//!    it, so a position there that is free has never been written.
//! 2. Seals are created at free positions. The owner acknowledges a segment only after all earlier
//!    ones, so nothing at or above the first seal has been or will be acknowledged.
//! 3. A CAS records the first seal as the end. If the log was sealed and trimmed in the meantime,
//!    what step 2 saw is meaningless, and this CAS fails.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::join_all;
use pagestore_bucket::{Bucket, WriteOutcome};
use pagestore_platform::Environment;
use pagestore_types::LogId;

use crate::{
    LogError, LogHeader, LogState,
    format::{
        Container, ContainerBuilder, ContainerKind, ObjectName, StoredHeader, get_log_prefix,
    },
};

/// A live owner that takes every probed position makes the next probe this many times wider.
const PROBE_GROWTH_FACTOR: u64 = 16;
const MAX_PROBE_WIDTH: u64 = 256;

/// Seals a log unless it is sealed, and returns its header.
pub(crate) async fn seal_log(
    bucket: &Bucket,
    environment: &Environment,
    log_id: LogId,
) -> Result<StoredHeader, LogError> {
    let mut current = StoredHeader::read(bucket, log_id).await?;
    loop {
        let state = match current.header.state {
            LogState::Open => LogState::Sealing,
            LogState::Sealing => {
                let first_position = skip_stored_segments(bucket, &current.header).await?;
                environment.failpoints.reach("log.seal.before_create", None).await?;
                let end = create_first_seal(bucket, log_id, first_position).await?;
                environment.failpoints.reach("log.seal.before_end", None).await?;
                LogState::Sealed { end }
            }
            LogState::Sealed { .. } => return Ok(current),
        };
        current = current.update(bucket, |header| header.state = state).await?.into_current();
    }
}

fn encode_seal(log_id: LogId, position: u64) -> Bytes {
    ContainerBuilder::new(log_id, ContainerKind::Seal { position }, 0).finish().chunks.remove(0)
}

/// Returns a position such that the owner wrote every position from `trim_position` up to it.
async fn skip_stored_segments(bucket: &Bucket, header: &LogHeader) -> Result<u64, LogError> {
    let log_id = header.log_id;
    // A segment has at least one run, so it is larger than a seal at the same position.
    let segments: BTreeSet<u64> = (bucket.list(&get_log_prefix(log_id)).await?.iter())
        .filter_map(|object| match ObjectName::parse(&object.key)? {
            ObjectName::Segment(position) => {
                (object.byte_count > encode_seal(log_id, position).len() as u64).then_some(position)
            }
            _ => None,
        })
        .collect();
    let mut position = header.trim_position;
    while segments.contains(&position) {
        position += 1;
    }

    // A hole is normally a write that was in flight. If a later segment proves that the position
    // was stored, the object has been lost. Sealing there would silently discard acknowledged
    // commits and would not fence the owner, so it stays in the log for readers to report.
    if let Some(&last_position) = segments.last().filter(|&&last| last > position) {
        let name = ObjectName::Segment(last_position);
        if let Some(object) = bucket.get(&name.get_key(log_id)).await?
            && let Ok(container) = Container::decode(log_id, name, &object.content)
            && let ContainerKind::Segment { durable_position, .. } = container.kind
        {
            position = position.max(durable_position);
        }
    }
    Ok(position)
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
            if let WriteOutcome::Written(_) = outcome? {
                return Ok(position);
            }
        }
        first_position += width;
        width = MAX_PROBE_WIDTH.min(width * PROBE_GROWTH_FACTOR);
    }
}
