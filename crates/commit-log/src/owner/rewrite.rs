//! Copies runs into new packs, grouped by stream. Checkpoints and merges both use it.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use pagestore_bucket::Bucket;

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

/// Copies the runs of `table` that `is_selected` accepts into packs of `group`, and updates the
/// ledger as each pack is stored. After an error, the other packs have still been written.
pub(super) async fn rewrite_runs(
    shared: &Arc<SharedState>,
    table: &RunTable,
    is_selected: impl Fn(&Run) -> bool,
    group: u64,
) -> Result<Vec<Relocation>, LogError> {
    let plans = plan_packs(table, is_selected, shared.config.rewritten_pack_bytes);
    let results: Vec<_> = stream::iter(plans)
        .map(|plan| rewrite_pack(shared, plan, group))
        .buffer_unordered(MAX_CONCURRENT_PACKS)
        .collect()
        .await;
    Ok(results.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
}

/// Returns the content of each new pack.
fn plan_packs(
    table: &RunTable,
    is_selected: impl Fn(&Run) -> bool,
    target_pack_bytes: u64,
) -> Vec<Vec<RunGroup>> {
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
    packs
}

async fn rewrite_pack(
    shared: &Arc<SharedState>,
    plan: Vec<RunGroup>,
    group: u64,
) -> Result<Vec<Relocation>, LogError> {
    if shared.stopped.is_cancelled() {
        return Err(LogClosed.into());
    }
    let sequence = shared.ledger.lock().allocate_pack();
    let plan = Arc::<[RunGroup]>::from(plan);
    let copy = |bucket| copy_runs(shared.clone(), bucket, sequence, plan.clone());
    let result = shared.run_job(copy).await?;
    let mut ledger = shared.ledger.lock();
    let (byte_count, relocations) = result.inspect_err(|_| ledger.abandon_pack(sequence))?;
    let info = PackInfo::new(byte_count, group, Duration::ZERO);
    ledger.record_rewritten_pack(sequence, info, &relocations);
    Ok(relocations)
}

/// Stores one pack, and returns its size and its runs.
async fn copy_runs(
    shared: Arc<SharedState>,
    bucket: Bucket,
    sequence: u64,
    plan: Arc<[RunGroup]>,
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
