//! The task that trims an open log. It needs nothing from any database, so none can delay it.
//!
//! The steps of a checkpoint must stay in this order:
//! 1. Take a snapshot of the uncovered runs of all durable segments.
//! 2. Copy the runs that are inside segments into packs.
//! 3. Store a checkpoint object that lists every run of the snapshot.
//! 4. Advance `trim_position` and name the checkpoint, in one CAS of the header.
//! 5. Delete what that header does not need. The next checkpoint does not wait for this.
//!
//! It is the owner's only writer of the header, so it also changes the destination of the segments:
//! it prepares the new one before step 1, and names it in step 4.

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use pagestore_bucket::{Bucket, LOG_PREFIX, RequestKind, RequestPriority};
use pagestore_types::Ensemble;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{sleep, timeout},
};

use super::{
    batcher::Batcher,
    ledger::{CheckpointDemand, CheckpointSnapshot, RetainedPacks},
    replication::{Destination, ReplicatorCommand},
    rewrite::rewrite_runs,
    shared::SharedState,
};
use crate::{
    LogClosed, LogError, LogHeader,
    format::{HeaderCas, ObjectName, Run, StoredHeader, Watermark},
    garbage::delete_garbage,
    packing::{encode_checkpoint, plan_packs},
    run_table::{Relocation, RunTable},
};

/// A new destination that has not received the tail by then is tried again after a checkpoint.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(5);
const FAILURE_BACKOFF: Duration = Duration::from_millis(100);
/// The bounds of the intervals at which an idle log deletes objects whose PUT has landed late. The first two
/// end within the 45 s that a purge allows. The minimum exceeds the checkpoint interval, so a busy log has no sweep.
const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(10);
const MAX_SWEEP_INTERVAL: Duration = Duration::from_secs(60 * 60);

/// A stored header, the packs that it or a later one may need, and the number of its snapshot.
type Trim = (LogHeader, RetainedPacks, u64);

struct Checkpointer {
    shared: Arc<SharedState>,
    current: StoredHeader,
    commands: mpsc::Sender<ReplicatorCommand>,
    trims: watch::Sender<Option<Trim>>,
}

pub(super) async fn run_checkpointer(
    shared: Arc<SharedState>,
    current: StoredHeader,
    commands: mpsc::Sender<ReplicatorCommand>,
) {
    let (trims, trim_receiver) = watch::channel(None);
    let checkpointer = Checkpointer { shared: shared.clone(), current, commands, trims };
    tokio::join!(biased; checkpointer.run(), run_cleanup(&shared, trim_receiver));
}

impl Checkpointer {
    async fn run(mut self) {
        let shared = self.shared.clone();
        while let Some(destination) =
            shared.stopped.run_until_cancelled(self.wait_until_due()).await
        {
            match self.write_checkpoint(destination).await {
                Ok(()) => shared.merger_wakeup.notify_one(),
                Err(LogError::Closed(_) | LogError::HeaderLost { .. }) => return,
                Err(error) => {
                    tracing::warn!(log_id = %shared.log_id, %error, "a log checkpoint failed");
                    // No CAS was sent, so a prepared change can be cancelled.
                    self.apply_header().await;
                    shared.ledger.lock().request_checkpoint(CheckpointDemand::AfterInterval);
                    sleep(FAILURE_BACKOFF).await;
                }
            }
        }
    }

    /// Returns the destination that the next header may name.
    async fn wait_until_due(&self) -> Destination {
        let (config, current) =
            (&self.shared.config, Destination::from_header(&self.current.header));
        let interval = match current {
            Destination::Store => config.checkpoint_interval,
            Destination::Ensemble(_) => config.replicated_checkpoint_interval,
        };
        // `shared` owns both senders, so `wait_for` cannot fail.
        let mut demand = self.shared.ledger.lock().subscribe_to_demand();
        let mut desired = self.shared.desired_destination.subscribe();
        let wait_for_demand = async {
            _ = demand.wait_for(|demand| *demand != CheckpointDemand::None).await;
            _ = timeout(interval, demand.wait_for(|demand| *demand == CheckpointDemand::Immediate))
                .await;
        };
        tokio::select! {
            biased;
            _ = desired.wait_for(|desired| *desired != current) => {}
            () = wait_for_demand => {}
        }
        let next = desired.borrow().clone();
        if next == current {
            return current;
        }
        let is_ready = tokio::select! {
            biased;
            result = timeout(CHANGE_TIMEOUT, self.prepare_change(next.clone())) => result == Ok(true),
            _ = desired.wait_for(|desired| *desired != next) => false,
        };
        if is_ready {
            return next;
        }
        self.apply_header().await;
        current
    }

    /// Returns whether `destination` is ready to be named.
    async fn prepare_change(&self, destination: Destination) -> bool {
        // A prepared destination is required until the CAS. While the store refuses reads or
        // writes, that would only add a condition to commits.
        let position = *self.shared.durable_position.borrow();
        let write =
            Watermark { log_id: self.shared.log_id, position }.store_object(&self.shared.bucket);
        if !matches!(
            tokio::join!(biased; self.shared.ensure_header_open(), write),
            (Ok(()), Ok(()))
        ) {
            return false;
        }
        let (ready, result) = oneshot::channel();
        _ = self.commands.send(ReplicatorCommand::PrepareChange { destination, ready }).await;
        result.await.is_ok()
    }

    async fn apply_header(&self) {
        let header = &self.current.header;
        let (destination, trim_position) = (Destination::from_header(header), header.trim_position);
        // The writer has ended only if the log has stopped.
        _ = self.commands.send(ReplicatorCommand::ApplyHeader { destination, trim_position }).await;
    }

    /// Cancels the prepared change to `destination` once another is desired, so that commits do not
    /// depend on it while an outage delays the checkpoint. It never returns.
    async fn cancel_obsolete_change(&self, destination: &mut Destination) -> Infallible {
        let current = Destination::from_header(&self.current.header);
        if *destination != current {
            let mut desired = self.shared.desired_destination.subscribe();
            _ = desired.wait_for(|desired| desired != destination).await;
            *destination = current;
            self.apply_header().await;
        }
        pending().await
    }

    /// Stores the packs and the checkpoint object for the header with `version`.
    async fn store_objects(
        &self,
        snapshot: &Arc<CheckpointSnapshot>,
        version: u64,
    ) -> Result<RetainedPacks, LogError> {
        let shared = &self.shared;
        let pack_bytes = shared.config.rewritten_pack_bytes;
        let plan_checkpoint = move |snapshot: &CheckpointSnapshot| {
            let is_in_segment = |run: &Run| run.get_pack_sequence().is_none();
            (snapshot.list_retained_packs(), plan_packs(&snapshot.runs, is_in_segment, pack_bytes))
        };
        let (retained_packs, plans) = shared.analyze_snapshot(snapshot, plan_checkpoint).await?;
        let relocations = Arc::new(rewrite_runs(shared, plans, snapshot.next_pack_sequence).await?);

        // Nothing may fail between the PUT and the CAS: a later attempt would reuse the key.
        shared.environment.failpoints.reach("log.checkpoint.before_store", None).await?;
        if !snapshot.runs.is_empty() {
            let store = |bucket| {
                let (runs, relocations) = (snapshot.runs.clone(), relocations.clone());
                store_checkpoint(shared.clone(), bucket, version, runs, relocations)
            };
            shared.run_job(store).await??;
        }
        Ok(retained_packs)
    }

    async fn write_checkpoint(&mut self, mut destination: Destination) -> Result<(), LogError> {
        let shared = &self.shared.clone();
        let snapshot = Arc::new(shared.begin_checkpoint());
        let (trim_position, version) = (snapshot.trim_position, self.current.header.version + 1);
        let checkpoint = (!snapshot.runs.is_empty()).then_some(version);
        let retained_packs = tokio::select! {
            biased;
            result = self.store_objects(&snapshot, version) => result?,
            never = self.cancel_obsolete_change(&mut destination) => match never {},
        };
        let is_change = destination != Destination::from_header(&self.current.header);
        let edit = |header: &mut LogHeader| {
            header.trim_position = trim_position;
            header.checkpoint = checkpoint;
            if is_change {
                let members = destination.get_members().cloned();
                header.ensemble = members.map(|members| Ensemble { epoch: version, members });
            }
        };
        self.current =
            shared.store_check.count_write(update_header(shared, &self.current, edit)).await?;
        self.apply_header().await;
        shared.update_batcher(Batcher::record_trim);
        shared.ledger.lock().record_checkpoint(trim_position, &retained_packs);
        if is_change {
            shared.ledger.lock().statistics.ensemble_change_count += 1;
            let members = destination.get_members().into_iter().flatten();
            let log_servers: Vec<_> = members.map(|member| member.id.to_string()).collect();
            tracing::info!(log_id = %shared.log_id, ?log_servers, "the commit log changed its log servers");
        }
        self.trims.send_replace(Some((
            self.current.header.clone(),
            retained_packs,
            snapshot.number,
        )));
        Ok(shared.drop_snapshot(snapshot).await?)
    }
}

/// Repeats the CAS until its outcome is known. After an error the log is fenced.
async fn update_header(
    shared: &SharedState,
    current: &StoredHeader,
    edit: impl Fn(&mut LogHeader),
) -> Result<StoredHeader, LogError> {
    let mut retries = shared.bucket.start_retries(RequestKind::Put, LOG_PREFIX);
    shared.store_check.record_header_write_start(current.header.version + 1);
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
        retries.wait_for_retry().await;
    }
}

/// Deletes the garbage of the latest trim, until the checkpointer ends.
async fn run_cleanup(shared: &SharedState, mut trims: watch::Receiver<Option<Trim>>) {
    let mut sweep_interval = MIN_SWEEP_INTERVAL;
    loop {
        sweep_interval = match timeout(sweep_interval, trims.changed()).await {
            Ok(Ok(())) => MIN_SWEEP_INTERVAL,
            Ok(Err(_)) => return,
            Err(_) if !shared.store_check.may_have_late_writes() => continue,
            Err(_) => MAX_SWEEP_INTERVAL.min(2 * sweep_interval),
        };
        let Some((header, retained_packs, snapshot_number)) = trims.borrow_and_update().clone()
        else {
            continue;
        };
        let cleanup = async {
            shared.environment.failpoints.reach("log.checkpoint.before_delete", None).await?;
            let delete =
                |bucket| delete_trimmed_objects(bucket, header.clone(), retained_packs.clone());
            shared.run_job(delete).await?
        };
        let result = cleanup.await;
        _ = shared.last_cleanup.send_replace((snapshot_number, result.clone()));
        if let Err(error) = result {
            tracing::warn!(log_id = %shared.log_id, %error, "cannot delete trimmed log objects");
            shared.ledger.lock().request_checkpoint(CheckpointDemand::AfterInterval);
        }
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
        ObjectName::Segment(position) | ObjectName::SegmentCopy(position) => {
            position < header.trim_position
        }
        ObjectName::Pack(sequence) => !retained_packs.contains(sequence),
        ObjectName::Checkpoint(version) => version < header.version,
        ObjectName::Watermark(position) => position <= header.trim_position,
    };
    let bucket = bucket.with_priority(RequestPriority::LogTrim);
    Ok(delete_garbage(&bucket, header.log_id, is_garbage, false).await?)
}
