//! The commits of one writer that are not known to be durable.
//!
//! Invariants:
//! - The entries form one `previous_lsn` chain from `durable_lsn` to `queued_lsn`. Only a streamed
//!   commit, which has no entry, can follow them.
//! - An entry leaves the queue only as durable, or because the writer has failed permanently. A
//!   timeout or a dropped acknowledgement leaves it in place, because its successors depend on it.
//! - `durable_lsn` only takes LSNs of this writer's own commits, so another writer's progress
//!   never acknowledges anything.
//! - `Writer` pushes a commit only while the queue holds less than `max_writer_buffer_bytes`.

use std::{
    collections::VecDeque,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use pagestore_protocol::{MAX_REQUEST_FRAME_BYTES, Response};
use pagestore_types::{
    ApiError, Commit, ErrorCode, Lsn, PageSize, Record, RecordBatch, RecordBatchBuilder, Secret,
};
use tokio::{sync::oneshot, time::Instant};

use crate::{
    backlog_limit::BacklogLimit, followers::directory::FollowerDirectory, retry::describe_timeout,
};

/// What an entry costs besides its records, so that empty commits are bounded too.
pub(crate) const ENTRY_OVERHEAD_BYTES: usize = 256;
pub(crate) const MAX_BATCH_BYTES: usize = MAX_REQUEST_FRAME_BYTES / 2;

/// Validates the records of a commit, and splits batches that exceed `max_batch_bytes`.
pub(crate) fn prepare_commit(
    mut commit: Commit,
    page_size: PageSize,
    max_batch_bytes: usize,
) -> Result<Commit, ApiError> {
    commit.validate_records(page_size)?;
    if commit.batches.iter().any(|batch| batch.0.len() > max_batch_bytes) {
        let mut builder = RecordBatchBuilder::default();
        for Record { page, operation } in
            commit.batches.iter().flat_map(RecordBatch::iter).flatten()
        {
            builder.push(page, operation);
        }
        commit.batches = builder.finish();
    }
    Ok(commit)
}

/// Returns the durable LSN in `response`, which must acknowledge the commit at `lsn`.
pub(crate) fn decode_acknowledgement(
    response: Response,
    lsn: Lsn,
    followers: &FollowerDirectory,
) -> Result<Lsn, ApiError> {
    match response {
        Response::Committed { durable_lsn } if durable_lsn >= lsn => Ok(durable_lsn),
        Response::Receipt(receipt) if receipt.lsn >= lsn => {
            followers.record_receipt(receipt);
            Ok(receipt.lsn)
        }
        _ => Err(Response::create_kind_error("Committed, at or above the commit's LSN")),
    }
}

/// Resolves to a commit's LSN once the commit is durable. Dropping it does not withdraw the commit.
///
/// | Error | The commit |
/// |---|---|
/// | retryable | is still being resent after `request_timeout`, until the writer is dropped |
/// | `unauthenticated` | is resent once the client has a new token, unless the writer is dropped first |
/// | `writer_fenced` with `final_lsn` | is not stored and never will be |
/// | any other | may be stored; a new writer's durable LSN tells |
#[derive(Debug)]
pub struct CommitAcknowledgement(oneshot::Receiver<Result<Lsn, ApiError>>);

impl Future for CommitAcknowledgement {
    type Output = Result<Lsn, ApiError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0)
            .poll(context)
            .map(|result| result.unwrap_or_else(|_| Err(create_stopped_error())))
    }
}

pub(crate) fn create_stopped_error() -> ApiError {
    ApiError::unavailable("the writer has stopped; its unacknowledged commits may be stored")
}

struct Entry {
    commit: Commit,
    submit_time: Instant,
    /// `None` after a timeout.
    acknowledgement: Option<oneshot::Sender<Result<Lsn, ApiError>>>,
}

impl Entry {
    fn deliver_result(&mut self, result: Result<Lsn, ApiError>) {
        if let Some(acknowledgement) = self.acknowledgement.take() {
            let _ = acknowledgement.send(result);
        }
    }
}

pub(crate) enum PendingStream {
    InProgress,
    /// It is not resent, so no commit can follow it. The entries before it are still sent.
    Failed(ApiError),
}

pub(crate) struct CommitQueue {
    entries: VecDeque<Entry>,
    buffered_bytes: usize,
    pub backlog_limit: BacklogLimit,
    /// Whether `wait_for_capacity` has returned since the last submission. A lower limit must not refute it.
    pub has_promised_capacity: bool,
    pub durable_lsn: Lsn,
    pub submitted_lsn: Lsn,
    /// The last commit that was submitted as an entry.
    pub queued_lsn: Lsn,
    /// The streamed commit at `submitted_lsn`, unless that is durable.
    pub stream: Option<PendingStream>,
    /// The error that ended the writer.
    pub failure: Option<ApiError>,
    /// The token that a server refused last, and its error.
    pub token_refusal: Option<(Secret, ApiError)>,
    /// The last retryable error since the last acknowledgement.
    pub last_error: Option<ApiError>,
    /// Whether the `Writer` has been dropped.
    pub is_closed: bool,
}

impl CommitQueue {
    pub fn new(durable_lsn: Lsn) -> Self {
        Self {
            entries: VecDeque::new(),
            buffered_bytes: 0,
            backlog_limit: BacklogLimit::default(),
            has_promised_capacity: false,
            durable_lsn,
            submitted_lsn: durable_lsn,
            queued_lsn: durable_lsn,
            stream: None,
            failure: None,
            token_refusal: None,
            last_error: None,
            is_closed: false,
        }
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    /// Returns the commit at `index`, counted from the oldest.
    pub fn get_commit(&self, index: usize) -> Option<&Commit> {
        self.entries.get(index).map(|entry| &entry.commit)
    }

    pub fn check_stream_failure(&self) -> Result<(), ApiError> {
        match &self.stream {
            Some(PendingStream::Failed(error)) => Err(error.clone()),
            _ => Ok(()),
        }
    }

    /// Fails if a streamed commit keeps others from being submitted.
    pub fn check_no_stream(&self) -> Result<(), ApiError> {
        self.check_stream_failure()?;
        match self.stream {
            Some(_) => Err(ApiError::lsn_conflict(format!(
                "the streamed commit at lsn {} is in progress",
                self.submitted_lsn
            ))),
            None => Ok(()),
        }
    }

    pub fn push_commit(&mut self, commit: Commit) -> Result<CommitAcknowledgement, ApiError> {
        if commit.previous_lsn != self.submitted_lsn {
            return Err(ApiError::lsn_conflict(format!(
                "previous_lsn {} is not the writer's last submitted LSN {}",
                commit.previous_lsn, self.submitted_lsn
            )));
        }
        let (sender, receiver) = oneshot::channel();
        (self.submitted_lsn, self.queued_lsn) = (commit.lsn, commit.lsn);
        self.buffered_bytes += commit.get_byte_count() + ENTRY_OVERHEAD_BYTES;
        self.has_promised_capacity = false;
        let submit_time = Instant::now();
        self.entries.push_back(Entry { commit, submit_time, acknowledgement: Some(sender) });
        Ok(CommitAcknowledgement(receiver))
    }

    /// Acknowledges the commits through `lsn`, which the server attributes to this writer's epoch.
    /// It does nothing and returns `false` if the writer has no such commit.
    pub fn acknowledge_through(&mut self, lsn: Lsn) -> bool {
        let Ok(index) = self.entries.binary_search_by_key(&lsn, |entry| entry.commit.lsn) else {
            return lsn == self.durable_lsn;
        };
        self.durable_lsn = lsn;
        self.last_error = None;
        for mut entry in self.entries.drain(..=index) {
            self.buffered_bytes -= entry.commit.get_byte_count() + ENTRY_OVERHEAD_BYTES;
            entry.deliver_result(Ok(entry.commit.lsn));
        }
        true
    }

    /// Ends the writer. A fence first acknowledges the commits that preceded it.
    pub fn fail_commits(&mut self, mut error: ApiError) {
        if error.code == ErrorCode::WriterFenced {
            error.final_lsn = error.final_lsn.filter(|&lsn| self.acknowledge_through(lsn));
        }
        let error = self.failure.get_or_insert(error);
        for mut entry in std::mem::take(&mut self.entries) {
            entry.deliver_result(Err(error.clone()));
        }
        self.buffered_bytes = 0;
    }

    /// Fails all acknowledgements, and keeps their commits for the next token.
    pub fn record_token_refusal(&mut self, token: Secret, error: ApiError) {
        self.entries.iter_mut().for_each(|entry| entry.deliver_result(Err(error.clone())));
        self.token_refusal = Some((token, error));
    }

    /// Fails the acknowledgements that are older than `timeout`. Returns when the next one expires.
    pub fn expire_acknowledgements(&mut self, timeout: Duration) -> Option<Instant> {
        let first_index = self.entries.partition_point(|entry| entry.acknowledgement.is_none());
        for entry in self.entries.range_mut(first_index..) {
            if entry.submit_time.elapsed() < timeout {
                return Some(entry.submit_time + timeout);
            }
            let default_cause = || ApiError::unavailable("the commit has not been acknowledged");
            let cause = self.last_error.clone().unwrap_or_else(default_cause);
            entry.deliver_result(Err(describe_timeout(timeout, &cause)));
        }
        None
    }
}
