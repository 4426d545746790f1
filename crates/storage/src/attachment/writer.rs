//! The writer protocol: epochs, the checks on a commit, and resends.
//!
//! A commit that continues the log in the current epoch is admitted at once. Any other request
//! reveals where the log ends, so it is answered only after the entries before it are durable and
//! the commit log has confirmed that this server still owns the database.

use std::sync::Arc;

use pagestore_commit_log::LogPayload;
use pagestore_layers::MemoryLayer;
use pagestore_types::{
    ApiError, Commit, ErrorCode, Lsn, VersionQuery, WriterEpoch, WriterEpochStart, WriterToken,
};

use super::{Attachment, CommitTicket, DurableState};
use crate::{Result, node::Priority};

/// A writer that is more epochs behind than this is fenced without being told its final LSN.
const MAX_REMEMBERED_EPOCH_COUNT: usize = 32;
const THROTTLED_RETRY_AFTER_MS: u32 = 20;

/// Appends `start` to `epochs` unless they have it already.
pub(crate) fn record_writer_epoch(epochs: &mut Vec<WriterEpochStart>, start: WriterEpochStart) {
    if get_last_epoch(epochs) < start.epoch {
        epochs.push(start);
        epochs.drain(..epochs.len().saturating_sub(MAX_REMEMBERED_EPOCH_COUNT));
    }
}

fn get_last_epoch(epochs: &[WriterEpochStart]) -> WriterEpoch {
    epochs.last().map_or(WriterEpoch::ZERO, |start| start.epoch)
}

impl DurableState {
    pub(super) fn get_writer_epoch(&self) -> WriterEpoch {
        get_last_epoch(&self.writer_epochs)
    }

    /// Returns the start of `epoch` if it is the current one.
    fn check_epoch(&self, epoch: WriterEpoch) -> Result<WriterEpochStart> {
        let current_epoch = self.get_writer_epoch();
        if epoch == WriterEpoch::ZERO || epoch > current_epoch {
            return Err(ApiError::invalid_argument(format!(
                "epoch {epoch} has not been opened; the current writer epoch is {current_epoch}"
            )));
        }
        let find_start = |epoch| self.writer_epochs.iter().find(|start| start.epoch == epoch);
        find_start(epoch).filter(|_| epoch == current_epoch).copied().ok_or_else(|| ApiError {
            final_lsn: find_start(epoch.next()).map(|start| start.start_lsn),
            ..ApiError::writer_fenced(format!(
                "epoch {epoch} has been replaced by epoch {current_epoch}"
            ))
        })
    }
}

impl Attachment {
    /// Starts a new writer epoch, unless `token` has started one already. Returns the epoch and
    /// the durable LSN.
    pub async fn open_writer(self: &Arc<Self>, token: WriterToken) -> Result<(WriterEpoch, Lsn)> {
        let (epoch, is_new, ticket) = {
            let mut admission = self.admission.lock();
            if admission.is_closed || !self.is_active() {
                return Err(self.store.create_refusal());
            }
            match admission.writer_epochs.iter().find(|start| start.token == token) {
                Some(start) => (start.epoch, false, self.enqueue(&mut admission, None)),
                None => {
                    let epoch = get_last_epoch(&admission.writer_epochs).next();
                    let start = WriterEpochStart { epoch, start_lsn: admission.last_lsn, token };
                    record_writer_epoch(Arc::make_mut(&mut admission.writer_epochs), start);
                    (
                        epoch,
                        true,
                        self.enqueue(&mut admission, Some(LogPayload::WriterEpoch(start))),
                    )
                }
            }
        };
        let durable_lsn = ticket.await?;
        if is_new {
            return Ok((epoch, durable_lsn));
        }
        let durable = self.confirm_durable_state().await?;
        durable.check_epoch(epoch).map(|_| (epoch, durable.commit.lsn))
    }

    /// Admits a commit. Calls are ordered as they are made, not as their tickets are polled.
    pub fn submit_commit(
        self: &Arc<Self>,
        epoch: WriterEpoch,
        commit: Commit,
    ) -> Result<CommitTicket> {
        let node = self.get_node();
        let (byte_count, max_bytes) =
            (commit.get_byte_count() as u64, node.config.max_commit_bytes);
        if byte_count > max_bytes {
            let message = format!("the commit has {byte_count} bytes; the limit is {max_bytes}");
            return Err(ApiError::too_large(message));
        }
        // Such a commit is a resend or a conflict, even if its `lsn` is not above `previous_lsn`.
        let is_within_log = commit.lsn <= self.get_durable_lsn();
        if !is_within_log {
            commit.validate_lsns()?;
        }
        let record_count = commit.validate_records(self.get_page_size())?;
        let memory_bytes = MemoryLayer::estimate_bytes(&commit, record_count as u64);
        let wall_time = node.environment.get_wall_time();

        let mut admission = self.admission.lock();
        if admission.is_closed || !self.is_active() {
            return Err(self.store.create_refusal());
        }
        if is_within_log
            || epoch == WriterEpoch::ZERO
            || epoch != get_last_epoch(&admission.writer_epochs)
            || commit.previous_lsn != admission.last_lsn
        {
            let barrier = self.enqueue(&mut admission, None);
            drop(admission);
            return self.start_resend_check(barrier, epoch, (commit.previous_lsn, commit.lsn));
        }
        if let Some(cause) = self.find_throttling_cause(&admission, byte_count) {
            node.counters.throttled_commits.add(1);
            node.memory_pressure.notify_one();
            return Err(ApiError::throttled(cause).with_retry_after_ms(THROTTLED_RETRY_AFTER_MS));
        }
        let time = admission.last_time.max(wall_time);
        self.reserve_commit_memory(&mut admission, memory_bytes);
        node.ingest_pacer.record_commit(&mut admission.pace, byte_count);
        admission.last_lsn = commit.lsn;
        admission.last_time = time;
        Ok(self
            .enqueue(&mut admission, Some(LogPayload::Commit { commit: Arc::new(commit), time })))
    }

    fn start_resend_check(
        self: &Arc<Self>,
        barrier: CommitTicket,
        epoch: WriterEpoch,
        lsns: (Lsn, Lsn),
    ) -> Result<CommitTicket> {
        let (reply, ticket) = CommitTicket::create();
        let attachment = self.clone();
        let check = async move {
            let _ = reply.send(attachment.check_resend(barrier, epoch, lsns).await);
        };
        self.store.spawn(&self.scopes.requests, Priority::Foreground, "resend check", check)?;
        Ok(ticket)
    }

    /// Succeeds if the log has a commit of `epoch` with these LSNs.
    async fn check_resend(
        &self,
        barrier: CommitTicket,
        epoch: WriterEpoch,
        (previous_lsn, lsn): (Lsn, Lsn),
    ) -> Result<Lsn> {
        let end_lsn = barrier.await?;
        let durable = self.confirm_durable_state().await?;
        let epoch_start = durable.check_epoch(epoch)?;
        if (epoch_start.start_lsn..lsn).contains(&previous_lsn) && lsn <= durable.commit.lsn {
            let find_commit_lsn =
                async |lsn| match self.search_version(VersionQuery::Lsn(lsn)).await {
                    Ok(commit) => Ok(Some(commit.lsn)),
                    Err(error) if error.code == ErrorCode::LsnExpired => Ok(None),
                    Err(error) => Err(error),
                };
            // Expired history cannot be compared. A writer's own commits form a chain, though, so
            // a resend from it is the only likely cause of such a request.
            if find_commit_lsn(lsn).await?.is_none_or(|found_lsn| found_lsn == lsn)
                && find_commit_lsn(Lsn(lsn.0 - 1))
                    .await?
                    .is_none_or(|found_lsn| found_lsn == previous_lsn)
            {
                return Ok(durable.commit.lsn);
            }
        }
        Err(ApiError::lsn_conflict(format!(
            "the commit from previous_lsn {previous_lsn} to lsn {lsn} does not continue the log, \
             which ends at {end_lsn}, and is not a stored commit of epoch {epoch}"
        )))
    }
}
