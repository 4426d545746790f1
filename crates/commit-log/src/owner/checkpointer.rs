//! The task that trims an open log. It needs nothing from any database, so none can delay it.
//!
//! The steps of a checkpoint must stay in this order:
//! 1. Take a snapshot of the uncovered runs of all durable segments.
//! 2. Copy the runs that are inside segments into packs.
//! 3. Store a checkpoint object that lists every run of the snapshot.
//! 4. Advance `trim_position` and name the checkpoint, in one CAS of the header.
//! 5. Delete what that header does not need.

use std::sync::Arc;

use tokio::time::timeout;

use super::{
    ledger::{CheckpointDemand, CheckpointSnapshot, RetainedPacks},
    rewrite::rewrite_runs,
    shared::SharedState,
    upload::retry_until_success,
};
use crate::{
    LogClosed, LogError,
    format::{ContainerBuilder, ContainerKind, HeaderCas, ObjectName, Run, StoredHeader},
    garbage::delete_garbage,
    run_table::RunTable,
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
            Err(LogError::Closed(_)) => return,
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
    let CheckpointSnapshot { trim_position, mut runs, retained_packs } =
        shared.ledger.lock().begin_checkpoint(&shared.config);

    let is_in_segment = |run: &Run| run.get_pack_sequence().is_none();
    let group = retained_packs.first_unallocated_sequence;
    for relocation in rewrite_runs(shared, &runs, is_in_segment, group).await? {
        runs.relocate_runs(relocation);
    }

    // Nothing may fail between the PUT and the CAS: a later attempt would reuse the key.
    failpoints.reach("log.checkpoint.before_store", None).await?;
    let version = current.header.version + 1;
    let checkpoint = (!runs.is_empty()).then_some(version);
    if checkpoint.is_some() {
        shared.background.run_job(store_checkpoint(shared.clone(), version, runs)).await?;
    }
    let update_header = || {
        current.update(&shared.bucket, |header| {
            header.trim_position = trim_position;
            header.checkpoint = checkpoint;
        })
    };
    match retry_until_success(&shared.environment, update_header).await {
        HeaderCas::Written(written) => *current = written,
        HeaderCas::Conflict(_) => {
            shared.fence("another process has changed the header");
            return Err(LogClosed.into());
        }
    }
    shared.ledger.lock().record_checkpoint(trim_position);

    failpoints.reach("log.checkpoint.before_delete", None).await?;
    let deletion = delete_trimmed_objects(shared.clone(), version, trim_position, retained_packs);
    shared.background.run_job(deletion).await?
}

async fn store_checkpoint(shared: Arc<SharedState>, version: u64, runs: RunTable) {
    let kind = ContainerKind::Checkpoint { version };
    let mut builder = ContainerBuilder::new(shared.log_id, kind, 0);
    runs.iter_runs().for_each(|run| builder.add_reference(run));
    let encoded = builder.finish();
    let put = || shared.background.bucket.put(&encoded.key, encoded.chunks.clone());
    retry_until_success(&shared.environment, put).await;
}

async fn delete_trimmed_objects(
    shared: Arc<SharedState>,
    header_version: u64,
    trim_position: u64,
    retained_packs: RetainedPacks,
) -> Result<(), LogError> {
    let is_garbage = |name| match name {
        ObjectName::Header => false,
        ObjectName::Segment(position) => position < trim_position,
        ObjectName::Pack(sequence) => !retained_packs.contains(sequence),
        ObjectName::Checkpoint(version) => version < header_version,
    };
    Ok(delete_garbage(&shared.background.bucket, shared.log_id, is_garbage).await?)
}
