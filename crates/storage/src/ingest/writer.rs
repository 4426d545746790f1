//! The writer protocol: epochs, and the checks on a commit.
//!
//! A commit that continues the log in the current epoch is admitted at once. Any other request
//! reveals where the log ends, so it is answered only after the entries before it are durable and
//! the commit log has confirmed that this server still owns the database.

use std::sync::Arc;

use pagestore_commit_log::LogPayload;
use pagestore_layer_store::LayerStore;
use pagestore_layers::{MemoryLayer, PreparedCommit};
use pagestore_manifest::{compute_epoch_bound, generate_first_epoch, has_had_no_writer};
use pagestore_platform::Environment;
use pagestore_types::{
    ApiError, Commit, DatabaseId, Lsn, WriterEpoch, WriterEpochStart, WriterToken,
};
use tokio::sync::oneshot;

use super::{
    backpressure::Backpressure,
    queue::{
        IngestQueue,
        admission::{AdmissionState, AdmittedEntry, NextWriter, PendingEpoch},
        commit_ticket::CommitTicket,
    },
    resend::ResendChecker,
    throttling::THROTTLED_RETRY_AFTER_MS,
};
use crate::{
    Result,
    context::DatabaseContext,
    metadata::{limits::LimitEnforcer, ownership::confirm_durable_state},
    services::AttachmentServices,
    view::{
        DatabaseView,
        epoch_history::{get_last_epoch, record_writer_epoch},
    },
};

/// The state in which a new writer may fence the current one.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriterCondition {
    pub expected_epoch: Option<WriterEpoch>,
    pub expected_lsn: Option<Lsn>,
}

impl WriterCondition {
    fn check_state(&self, database_id: DatabaseId, admission: &AdmissionState) -> Result<()> {
        let (epochs, lsn) = (&admission.writer_epochs, admission.last_lsn);
        let epoch = get_last_epoch(epochs);
        if let Some(expected) = self.expected_epoch.filter(|&expected| expected != epoch)
            && !(expected == WriterEpoch::ZERO && has_had_no_writer(database_id, epochs, lsn))
        {
            let message = format!("the writer epoch is {epoch}; expected_epoch is {expected}");
            return Err(ApiError::writer_fenced(message));
        }
        if let Some(expected) = self.expected_lsn.filter(|&expected| expected != lsn) {
            let message = format!("the log ends at lsn {lsn}; expected_lsn is {expected}");
            return Err(ApiError::lsn_conflict(message));
        }
        Ok(())
    }
}

/// Returns the first epoch of an attachment or a branch.
pub(crate) fn generate_epoch_above(
    environment: &Environment,
    last_epoch: WriterEpoch,
) -> WriterEpoch {
    generate_first_epoch(
        last_epoch,
        environment.get_cluster_time().earliest,
        environment.generate_u64(),
    )
}

/// Opens the writers of one database, and admits their commits.
pub struct CommitWriter {
    store: Arc<LayerStore>,
    view: Arc<DatabaseView>,
    services: Arc<AttachmentServices>,
    limits: Arc<LimitEnforcer>,
    queue: Arc<IngestQueue>,
    backpressure: Arc<Backpressure>,
    resends: Arc<ResendChecker>,
}

impl CommitWriter {
    pub(crate) fn new(
        context: &DatabaseContext,
        limits: &Arc<LimitEnforcer>,
        queue: &Arc<IngestQueue>,
        backpressure: &Arc<Backpressure>,
        resends: &Arc<ResendChecker>,
    ) -> Self {
        Self {
            store: context.store.clone(),
            view: context.view.clone(),
            services: context.services.clone(),
            limits: limits.clone(),
            queue: queue.clone(),
            backpressure: backpressure.clone(),
            resends: resends.clone(),
        }
    }

    /// Starts a new writer epoch, unless `token` has started one already. Returns the epoch and
    /// the durable LSN.
    pub async fn open_writer(&self, token: WriterToken) -> Result<(WriterEpoch, Lsn)> {
        self.open_writer_if(token, WriterCondition::default()).await
    }

    /// Like [`Self::open_writer`], but it starts no epoch unless `condition` holds.
    pub async fn open_writer_if(
        &self,
        token: WriterToken,
        condition: WriterCondition,
    ) -> Result<(WriterEpoch, Lsn)> {
        let (epoch, is_new, ticket) = {
            let mut admission = self.queue.lock_admission();
            if admission.is_closed || !self.view.is_active() {
                return Err(self.store.create_refusal());
            }
            admission.ensure_not_paused()?;
            admission.ensure_queue_capacity()?;
            if let Some(epoch) = admission.find_epoch(token) {
                (Ok(epoch), false, self.queue.enqueue(&mut admission, None))
            } else if let Err(error) = condition.check_state(self.store.database_id, &admission) {
                (Err(error), false, self.queue.enqueue(&mut admission, None))
            } else {
                let PendingEpoch { epoch, durability } = self.start_epoch(&mut admission, token);
                (Ok(epoch), true, durability)
            }
        };
        let durable_lsn = ticket.await?;
        if is_new {
            return Ok((epoch?, durable_lsn));
        }
        let (durable, epoch) =
            (confirm_durable_state(&self.view, &self.services.log).await?, epoch?);
        durable.check_epoch(epoch).map(|_| (epoch, durable.commit.lsn))
    }

    fn start_epoch(&self, admission: &mut AdmissionState, token: WriterToken) -> PendingEpoch {
        let last_epoch = get_last_epoch(&admission.writer_epochs);
        let epoch = match std::mem::replace(&mut admission.has_opened_writer, true) {
            true => last_epoch.next(),
            // A manifest that release 0.2.0 or 0.3.0 has rebuilt lacks the earlier epochs.
            false if last_epoch == WriterEpoch::ZERO => {
                let now = self.store.process.environment.get_cluster_time().earliest;
                generate_epoch_above(
                    &self.store.process.environment,
                    compute_epoch_bound(self.store.generation, now),
                )
            }
            false => generate_epoch_above(&self.store.process.environment, last_epoch),
        };
        let start = WriterEpochStart { epoch, start_lsn: admission.last_lsn, token };
        admission.end_stream();
        record_writer_epoch(Arc::make_mut(&mut admission.writer_epochs), start);
        let entry = AdmittedEntry {
            payload: LogPayload::WriterEpoch(start),
            charged_bytes: 0,
            locations: None,
        };
        let durability = self.queue.enqueue(admission, Some(entry));
        PendingEpoch { epoch, durability }
    }

    /// Returns the last admitted epoch, which may never become durable.
    pub fn get_admitted_epoch(&self) -> WriterEpoch {
        get_last_epoch(&self.queue.lock_admission().writer_epochs)
    }

    /// Returns the LSN of the last admitted commit, which may never become durable.
    pub fn get_admitted_lsn(&self) -> Lsn {
        self.queue.lock_admission().last_lsn
    }

    /// Returns the epoch that `token` has started. It may not be durable yet.
    pub fn find_writer_epoch(&self, token: WriterToken) -> Option<WriterEpoch> {
        self.queue.lock_admission().find_epoch(token)
    }

    /// Waits until a commit above `lsn` has been admitted, or until another call replaces this one.
    ///
    /// With a `token`, the admission of that commit may also start the token's epoch, so that one
    /// write to the commit log stores both.
    pub async fn wait_for_admission(
        &self,
        lsn: Lsn,
        token: Option<WriterToken>,
    ) -> Result<Option<PendingEpoch>> {
        let (reply, pending_epoch) = oneshot::channel();
        match &mut *self.queue.lock_admission() {
            admission if admission.last_lsn > lsn => return Ok(None),
            admission => admission.next_writer = Some(Box::new(NextWriter { token, reply })),
        }
        tokio::select! {
            biased;
            () = self.view.get_request_scope().cancelled() => Err(self.store.create_refusal()),
            pending_epoch = pending_epoch => Ok(pending_epoch.ok()),
        }
    }

    /// Admits a commit. Calls are ordered as they are made, not as their tickets are polled.
    pub fn submit_commit(&self, epoch: WriterEpoch, commit: Commit) -> Result<CommitTicket> {
        let store = &self.store;
        let (byte_count, max_bytes) =
            (commit.get_byte_count() as u64, store.config.max_commit_bytes);
        if byte_count > max_bytes {
            let message = format!("the commit has {byte_count} bytes; the limit is {max_bytes}");
            return Err(ApiError::too_large(message));
        }
        // Such a commit is a resend or a conflict, even if its `lsn` is not above `previous_lsn`.
        let is_within_log = commit.lsn <= self.view.get_durable_lsn();
        if !is_within_log {
            commit.validate_lsns()?;
        }
        let digest = commit.compute_digest();
        let PreparedCommit { commit, record_count, locations } =
            PreparedCommit::new(commit, store.page_size, &store.memory.arena)?;
        let peak_bytes = MemoryLayer::estimate_max_bytes(&commit, record_count as u64);
        let max_memory_bytes = store.config.get_max_commit_memory_bytes();
        if peak_bytes > max_memory_bytes && !is_within_log {
            return Err(ApiError::too_large(format!(
                "the commit's {byte_count} bytes in {record_count} records need up to {peak_bytes} \
                 bytes of memory; the limit is {max_memory_bytes}"
            )));
        }
        let wall_time = store.process.environment.get_cluster_time().earliest;

        let mut admission = self.queue.lock_admission();
        if admission.is_closed || !self.view.is_active() {
            return Err(self.store.create_refusal());
        }
        admission.ensure_not_paused()?;
        if is_within_log || !admission.is_next_commit(epoch, commit.previous_lsn) {
            let check =
                self.resends.create_resend_check(&mut admission, epoch, commit.get_header())?;
            let may_be_stored = commit.lsn <= admission.last_lsn
                && epoch == get_last_epoch(&admission.writer_epochs);
            drop(admission);
            return self.resends.start_resend_check(check, commit, digest, may_be_stored);
        }
        self.limits.check_size_limit(admission.last_page_count, commit.get_header())?;
        self.limits.check_ingest_rate()?;
        let charge = match self.backpressure.find_throttling_cause(&admission, byte_count) {
            Some(cause) => Err(cause.to_string()),
            None => admission
                .memory
                .charge_commit(&store.memory, byte_count, peak_bytes)
                .map_err(|error| error.to_string()),
        };
        if let Err(cause) = charge {
            store.counters.throttled_commits.add(1);
            store.memory.pressure.notify_one();
            return Err(ApiError::throttled(cause).with_retry_after_ms(THROTTLED_RETRY_AFTER_MS));
        }
        admission.pacer.charge_cost(byte_count);
        self.limits.charge_ingest(byte_count);
        let time = admission.last_time.max(wall_time);
        admission.last_lsn = commit.lsn;
        admission.last_time = time;
        admission.last_page_count = commit.page_count;
        admission.digests.record_digest(commit.previous_lsn, digest);
        admission.end_stream();
        let payload = LogPayload::Commit { commit: Arc::new(commit), time };
        let entry = AdmittedEntry { payload, charged_bytes: peak_bytes, locations };
        let ticket = self.queue.enqueue(&mut admission, Some(entry));
        if let Some(writer) = admission.next_writer.take()
            && let Some(token) = writer.token.filter(|_| !writer.reply.is_closed())
            && admission.find_epoch(token).is_none()
        {
            let _ = writer.reply.send(self.start_epoch(&mut admission, token));
        }
        Ok(ticket)
    }
}
