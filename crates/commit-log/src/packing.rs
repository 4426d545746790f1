//! Encodes runs as packs that are grouped by stream, and as the checkpoint that lists them.

use std::sync::Arc;

use pagestore_bucket::Bucket;
use pagestore_types::LogId;

use crate::{
    LogError,
    fetch::{RunFetcher, RunSlicer},
    format::{ContainerBuilder, ContainerKind, EncodedContainer, Run},
    run_table::{NumberedRun, Relocation, RunTable},
};

/// Runs are concatenated up to this size. A run is trimmed only as a whole, so this bounds the
/// covered data that it can retain.
pub(crate) const TARGET_RUN_BYTES: u64 = 1 << 20;

/// Adjacent runs of one stream that become one run.
type RunGroup = Vec<NumberedRun>;

/// The content of one new pack.
pub(crate) type PackPlan = Arc<[RunGroup]>;

/// Divides the runs of `table` that `is_selected` accepts into packs.
pub(crate) fn plan_packs(
    table: &RunTable,
    is_selected: impl Fn(&Run) -> bool,
    target_pack_bytes: u64,
) -> Vec<PackPlan> {
    let mut packs: Vec<Vec<RunGroup>> = Vec::new();
    let mut pack_bytes = target_pack_bytes;
    for (_, runs) in table.iter_streams() {
        // The size of the group that ends directly before the next run, if there is one.
        let mut group_bytes = None;
        for numbered in runs {
            if !is_selected(&numbered.run) {
                group_bytes = None;
                continue;
            }
            let byte_count = numbered.run.get_byte_count();
            group_bytes = group_bytes.filter(|bytes| bytes + byte_count <= TARGET_RUN_BYTES);
            if group_bytes.is_none() && pack_bytes >= target_pack_bytes {
                packs.push(Vec::new());
                pack_bytes = 0;
            }
            let pack = packs.last_mut().expect("the first run starts a pack");
            match (group_bytes, pack.last_mut()) {
                (Some(_), Some(group)) => group.push(numbered.clone()),
                _ => pack.push(vec![numbered.clone()]),
            }
            *group_bytes.get_or_insert(0) += byte_count;
            pack_bytes += byte_count;
        }
    }
    packs.into_iter().map(PackPlan::from).collect()
}

/// Reads and verifies the runs of `plan`, and returns the pack `sequence` with their copies.
pub(crate) async fn encode_pack(
    bucket: &Bucket,
    log_id: LogId,
    sequence: u64,
    plan: &PackPlan,
) -> Result<(EncodedContainer, Vec<Relocation>), LogError> {
    let sources: Vec<_> = plan.iter().flatten().map(|numbered| numbered.run.clone()).collect();
    let contents = RunFetcher::new(bucket.clone()).fetch_runs(log_id, &sources).await?;

    let mut builder = ContainerBuilder::new(log_id, ContainerKind::Pack { sequence }, 0);
    let (mut contents, mut slicer) = (contents.into_iter(), RunSlicer::default());
    for group in plan.iter() {
        for (NumberedRun { run, .. }, content) in group.iter().zip(&mut contents) {
            builder.add_encoded_fragments(run.stream, run.bounds, &content);
            slicer.yield_after_run(&content).await;
        }
        builder.end_run();
    }
    let encoded = builder.finish();
    let relocations = (plan.iter().zip(&encoded.runs))
        .map(|(group, run)| Relocation {
            source_numbers: group[0].number..=group[group.len() - 1].number,
            run: run.clone(),
        })
        .collect();
    Ok((encoded, relocations))
}

/// All of `runs` must be in packs.
pub(crate) fn encode_checkpoint(log_id: LogId, version: u64, runs: &RunTable) -> EncodedContainer {
    let mut builder = ContainerBuilder::new(log_id, ContainerKind::Checkpoint { version }, 0);
    runs.iter_runs().for_each(|run| builder.add_reference(run));
    builder.finish()
}
