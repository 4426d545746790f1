//! Copies runs into new packs, grouped by stream. Checkpoints and merges both use it.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use pagestore_bucket::Bucket;
use tokio::task::coop::consume_budget;

use super::{ledger::PackInfo, shared::SharedState};
use crate::{
    LogClosed, LogError,
    fetch::RunFetcher,
    format::{ContainerBuilder, ContainerKind, Run},
    retry::retry_until_success,
    run_table::{NumberedRun, Relocation, RunTable},
};

/// Runs are concatenated up to this size. A run is trimmed only as a whole, so this bounds the
/// covered data that it can retain.
pub(super) const TARGET_RUN_BYTES: u64 = 1 << 20;

/// With the pack size, this bounds the memory of a rewrite.
const MAX_CONCURRENT_PACKS: usize = 4;

/// Adjacent runs of one stream that become one run.
type RunGroup = Vec<NumberedRun>;

/// The content of one new pack.
pub(super) type PackPlan = Arc<[RunGroup]>;

/// Writes the packs of `plans` into `group`, and updates the ledger as each is stored. Returns the
/// relocations of each pack. After an error, the other packs have still been written.
pub(super) async fn rewrite_runs(
    shared: &Arc<SharedState>,
    plans: Vec<PackPlan>,
    group: u64,
) -> Result<Vec<Vec<Relocation>>, LogError> {
    let results: Vec<_> = stream::iter(plans)
        .map(|plan| rewrite_pack(shared, plan, group))
        .buffer_unordered(MAX_CONCURRENT_PACKS)
        .collect()
        .await;
    results.into_iter().collect()
}

/// Divides the runs of `table` that `is_selected` accepts into packs.
pub(super) fn plan_packs(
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

async fn rewrite_pack(
    shared: &Arc<SharedState>,
    plan: PackPlan,
    group: u64,
) -> Result<Vec<Relocation>, LogError> {
    if shared.stopped.is_cancelled() {
        return Err(LogClosed.into());
    }
    let sequence = shared.ledger.lock().allocate_pack();
    let copy = |bucket| copy_runs(shared.clone(), bucket, sequence, plan.clone());
    let result = shared.run_job(copy).await?;
    let (byte_count, relocations) =
        result.inspect_err(|_| shared.ledger.lock().abandon_pack(sequence))?;
    let info = PackInfo::new(byte_count, group, Duration::ZERO);
    shared.ledger.lock().record_rewritten_pack(sequence, info);
    for relocation in &relocations {
        shared.ledger.lock().runs.relocate_runs(relocation.clone());
        // Commits share this thread, and a pack can have thousands of runs.
        consume_budget().await;
    }
    shared.ledger.lock().insert_pack(sequence, info);
    Ok(relocations)
}

/// Stores one pack, and returns its size and its runs.
async fn copy_runs(
    shared: Arc<SharedState>,
    bucket: Bucket,
    sequence: u64,
    plan: PackPlan,
) -> Result<(u64, Vec<Relocation>), LogError> {
    let sources: Vec<_> = plan.iter().flatten().map(|numbered| numbered.run.clone()).collect();
    let contents = RunFetcher::new(bucket.clone()).fetch_runs(shared.log_id, &sources).await?;

    let mut builder = ContainerBuilder::new(shared.log_id, ContainerKind::Pack { sequence }, 0);
    let mut contents = contents.into_iter();
    for group in plan.iter() {
        for (NumberedRun { run, .. }, content) in group.iter().zip(&mut contents) {
            builder.add_encoded_fragments(run.stream, run.bounds, &content);
        }
        builder.end_run();
    }
    let encoded = builder.finish();
    let put = || bucket.put(&encoded.key, encoded.chunks.clone());
    retry_until_success(&shared.environment, put).await;

    let byte_count = encoded.get_byte_count();
    let relocations = plan.iter().zip(encoded.runs).map(|(group, run)| Relocation {
        source_numbers: group[0].number..=group[group.len() - 1].number,
        run,
    });
    Ok((byte_count, relocations.collect()))
}
