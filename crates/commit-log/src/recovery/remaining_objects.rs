//! Indexes the stored objects of a damaged log for a salvage, whatever its header says about them.

use std::collections::BTreeSet;

use pagestore_bucket::Bucket;

use super::{
    LogRecovery,
    final_checkpoint::{FIRST_RANDOM_NUMBER, FIRST_SALVAGE_NUMBER, is_added_by_salvage},
    listing::LogListing,
    pack_scan::{prepend_pack_runs, read_pack_runs},
    salvage::DamageList,
    sealed_log::{read_container, read_runs},
};
use crate::{
    LogError, LogHeader,
    format::{Container, ContainerKind, ObjectName},
    retry::Hedge,
    run_table::RunTable,
};

pub(super) struct RemainingObjects {
    /// A stream can have an entry several times.
    pub runs: RunTable,
    listing: LogListing,
    intact_checkpoints: BTreeSet<u64>,
    /// The log has never been trimmed.
    has_first_segment: bool,
}

impl RemainingObjects {
    /// Reads every checkpoint, and every segment below the end of the log.
    pub async fn read(
        recovery: &LogRecovery,
        header: &LogHeader,
        damage: &mut DamageList,
    ) -> Result<Self, LogError> {
        let (bucket, log_id) = (&recovery.bucket, header.log_id);
        let listing = LogListing::read(bucket, log_id).await?;
        let mut read_object = async |name| {
            let container = read_container(bucket, log_id, name).await;
            let mut container = damage.record_corruption(container)?.flatten();
            if let Some(Container { runs, .. }) = &mut container {
                // This salvage adds its own.
                runs.retain(|run| !is_added_by_salvage(run));
                runs.iter_mut().for_each(|run| run.content = None);
            }
            Ok::<_, LogError>(container)
        };
        let (mut runs, mut intact_checkpoints) = (RunTable::default(), BTreeSet::new());
        for &number in &listing.checkpoints {
            if let Some(container) = read_object(ObjectName::Checkpoint(number)).await? {
                intact_checkpoints.insert(number);
                runs.append_runs(container.runs);
            }
        }
        let (mut segments, mut proven_end) = (Vec::new(), listing.watermark);
        let mut seal_positions = BTreeSet::from_iter(header.get_end());
        for &position in listing.segment_sizes.keys() {
            let mut containers = Vec::from_iter(read_object(ObjectName::Segment(position)).await?);
            // A fenced owner can store a copy where a seal has refused its segment.
            if let [Container { kind: ContainerKind::Seal { .. }, .. }] = containers[..] {
                seal_positions.insert(position);
                continue;
            }
            if listing.copies.contains(&position) {
                containers.extend(read_object(ObjectName::SegmentCopy(position)).await?);
            }
            for container in containers {
                if let ContainerKind::Segment { durable_position, .. } = container.kind {
                    proven_end = proven_end.max(durable_position);
                }
                segments.push((position, container.runs));
            }
        }
        // No segment above a seal has been acknowledged. A seal at a position that was durable has
        // replaced a lost segment instead, and ends nothing.
        let end = seal_positions.range(proven_end..).next().copied().unwrap_or(u64::MAX);
        segments.retain(|&(position, _)| position < end);
        let has_first_segment = matches!(segments[..], [(0, _), ..]);
        segments.into_iter().for_each(|(_, segment_runs)| runs.append_runs(segment_runs));
        Ok(Self { runs, listing, intact_checkpoints, has_first_segment })
    }

    /// Returns all runs, with those of the packs whose checkpoint may be lost. Only the header names the
    /// checkpoint, so this relies on the listing. Other packs add only bulk data that no segment has confirmed.
    pub async fn add_unreferenced_packs(
        self,
        recovery: &LogRecovery,
        header: &LogHeader,
        damage: &mut DamageList,
    ) -> Result<RunTable, LogError> {
        let Self { mut runs, listing, intact_checkpoints, has_first_segment } = self;
        let has_damaged_checkpoint = damage.has_checkpoint();
        let has_final_checkpoint = intact_checkpoints.range(FIRST_RANDOM_NUMBER..).next().is_some();
        if has_damaged_checkpoint || intact_checkpoints.is_empty() && !has_first_segment {
            let packs = listing.packs.range(..FIRST_RANDOM_NUMBER);
            runs = prepend_pack_runs(recovery, header.log_id, packs, &runs, damage).await?;
        }
        if has_damaged_checkpoint || !has_final_checkpoint {
            let packs = listing.packs.range(FIRST_RANDOM_NUMBER..FIRST_SALVAGE_NUMBER);
            runs.append_runs(
                read_pack_runs(recovery, header.log_id, packs, |_| true, damage).await?,
            );
        }
        Ok(runs)
    }
}

/// Indexes the checkpoint that `header` names and the stored segments after it, up to the first object that
/// is missing, corrupt or a seal.
pub(super) async fn read_leading_runs(
    bucket: &Bucket,
    header: &LogHeader,
) -> Result<RunTable, LogError> {
    let (mut table, hedge) = (RunTable::default(), Hedge::for_reads());
    let end = header.get_end().unwrap_or(u64::MAX);
    let positions = (header.trim_position..end).take_while(|_| header.ensemble.is_none());
    let checkpoint = header.checkpoint.map(ObjectName::Checkpoint);
    for name in checkpoint.into_iter().chain(positions.map(ObjectName::Segment)) {
        let result = read_runs(bucket, &hedge, header.log_id, name).await;
        let Some(mut runs) = DamageList::default().record_corruption(result)? else { break };
        runs.iter_mut().for_each(|run| run.content = None);
        table.append_runs(runs);
    }
    Ok(table)
}
