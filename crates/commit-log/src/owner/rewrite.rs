//! Copies runs into new packs, grouped by stream. Checkpoints and merges both use it.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use pagestore_bucket::Bucket;
use tokio::task::coop::consume_budget;

use super::{ledger::PackInfo, shared::SharedState};
use crate::{
    LogClosed, LogError,
    packing::{PackPlan, encode_pack},
    run_table::Relocation,
};

/// With the pack size, this bounds the memory of a rewrite.
const MAX_CONCURRENT_PACKS: usize = 3;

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
    let info =
        PackInfo::new(byte_count, relocations.iter().map(|it| &it.run), group, Duration::ZERO);
    shared.ledger.lock().record_rewritten_pack(sequence, info);
    for relocation in &relocations {
        shared.indexed_runs.lock().relocate_runs(relocation.clone());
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
    let (pack, relocations) = encode_pack(&bucket, shared.log_id, sequence, &plan).await?;
    shared.put_checked(&bucket, &pack).await?;
    Ok((pack.get_byte_count(), relocations))
}
