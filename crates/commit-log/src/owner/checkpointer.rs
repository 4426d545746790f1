//! The task that trims an open log. It needs nothing from any database, so none can delay it.
//!
//! The steps of a checkpoint must stay in this order:
//! 1. Take a snapshot of the uncovered runs of all durable segments.
//! 2. Copy the runs that are inside segments into packs.
//! 3. Store a checkpoint object that lists every run of the snapshot.
//! 4. Advance `trim_position` and name the checkpoint, in one CAS of the header.
//! 5. Delete what that header does not need.

use std::sync::Arc;

use pagestore_bucket::Bucket;
use tokio::time::timeout;

use super::{
    ledger::{CheckpointDemand, CheckpointSnapshot, RetainedPacks},
    rewrite::rewrite_runs,
    shared::SharedState,
};
use crate::{
    LogClosed, LogError, LogHeader,
    format::{HeaderCas, ObjectName, Run, StoredHeader},
    garbage::delete_garbage,
    packing::{encode_checkpoint, plan_packs},
    run_table::{Relocation, RunTable},
};

pub(super) async fn run_checkpointer(shared: Arc<SharedState>, mut header: StoredHeader) {
    let mut demand = shared.ledger.lock().subscribe_to_demand();
    loop {
        // The ledger owns the sender, so `wait_for` cannot fail.
        let wait_until_due = async {
            _ = demand.wait_for(|demand| *demand != CheckpointDemand::None).await;
            let immediate = demand.wait_for(|demand| *demand == CheckpointDemand::Immediate);
            _ = timeout(shared.config.checkpoint_interval, immediate).await;
        };
        if shared.stopped.run_until_cancelled(wait_until_due).await.is_none() {
            return;
        }
        match write_checkpoint(&shared, &mut header).await {
            Ok(()) => shared.merger_wakeup.notify_one(),
            Err(LogError::Closed(_) | LogError::HeaderLost { .. }) => return,
            Err(error) => {
                tracing::warn!(log_id = %shared.log_id, %error, "a log checkpoint failed");
                shared.ledger.lock().request_checkpoint(CheckpointDemand::AfterInterval);
            }
        }
    }
}

async fn write_checkpoint(
    shared: &Arc<SharedState>,
    current: &mut StoredHeader,
) -> Result<(), LogError> {
    let failpoints = &shared.environment.failpoints;
    let snapshot = Arc::new(shared.ledger.lock().begin_checkpoint(&shared.config));
    let (trim_position, pack_bytes) = (snapshot.trim_position, shared.config.rewritten_pack_bytes);
    let plan_checkpoint = move |snapshot: &CheckpointSnapshot| {
        let is_in_segment = |run: &Run| run.get_pack_sequence().is_none();
        (snapshot.list_retained_packs(), plan_packs(&snapshot.runs, is_in_segment, pack_bytes))
    };
    let (retained_packs, plans) = shared.analyze_snapshot(&snapshot, plan_checkpoint).await?;
    let relocations = Arc::new(rewrite_runs(shared, plans, snapshot.next_pack_sequence).await?);

    // Nothing may fail between the PUT and the CAS: a later attempt would reuse the key.
    failpoints.reach("log.checkpoint.before_store", None).await?;
    let version = current.header.version + 1;
    let checkpoint = (!snapshot.runs.is_empty()).then_some(version);
    if checkpoint.is_some() {
        let store = |bucket| {
            let (runs, relocations) = (snapshot.runs.clone(), relocations.clone());
            store_checkpoint(shared.clone(), bucket, version, runs, relocations)
        };
        shared.run_job(store).await??;
    }
    let edit = |header: &mut LogHeader| {
        header.trim_position = trim_position;
        header.checkpoint = checkpoint;
    };
    *current = update_header(shared, current, edit).await?;
    shared.ledger.lock().record_checkpoint(trim_position, &retained_packs);

    failpoints.reach("log.checkpoint.before_delete", None).await?;
    let delete =
        |bucket| delete_trimmed_objects(bucket, current.header.clone(), retained_packs.clone());
    let (result, _) = tokio::join!(biased; shared.run_job(delete), shared.drop_snapshot(snapshot));
    result?
}

/// Repeats the CAS until its outcome is known. After an error the log is fenced.
async fn update_header(
    shared: &SharedState,
    current: &StoredHeader,
    edit: impl Fn(&mut LogHeader),
) -> Result<StoredHeader, LogError> {
    let mut backoff = shared.create_backoff();
    loop {
        match current.update(&shared.bucket, &edit).await {
            Ok(HeaderCas::Written(written)) => {
                shared.store_check.record_header(&written.header);
                return Ok(written);
            }
            Ok(HeaderCas::Conflict(actual)) => return Err(shared.fence_for_header(&actual.header)),
            Err(error @ LogError::Corrupt { .. }) => return Err(shared.fence_if_corrupt(error)),
            Err(error) => tracing::warn!(%error, "retrying a write of the commit log header"),
        }
        backoff.sleep().await;
    }
}

async fn store_checkpoint(
    shared: Arc<SharedState>,
    bucket: Bucket,
    version: u64,
    mut runs: RunTable,
    relocations: Arc<Vec<Vec<Relocation>>>,
) -> Result<(), LogClosed> {
    relocations.iter().flatten().for_each(|relocation| runs.relocate_runs(relocation.clone()));
    shared.put_checked(&bucket, &encode_checkpoint(shared.log_id, version, &runs)).await
}

async fn delete_trimmed_objects(
    bucket: Bucket,
    header: LogHeader,
    retained_packs: RetainedPacks,
) -> Result<(), LogError> {
    let is_garbage = |name| match name {
        ObjectName::Header => false,
        ObjectName::Segment(position) => position < header.trim_position,
        ObjectName::Pack(sequence) => !retained_packs.contains(sequence),
        ObjectName::Checkpoint(version) => version < header.version,
    };
    Ok(delete_garbage(&bucket, header.log_id, is_garbage).await?)
}
