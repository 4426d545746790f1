//! The handle through which one writer epoch submits commits.

use std::{fmt, sync::Arc, time::Duration};

use futures::Stream;
use pagestore_protocol::WriterState;
use pagestore_types::{ApiError, Commit, CommitHeader, ErrorCode, Lsn, RecordBatch, WriterEpoch};

use crate::{
    CommitAcknowledgement, Database,
    commit_queue::{CommitQueue, MAX_BATCH_BYTES, PendingStream, prepare_commit},
    commit_sender::CommitSender,
    commit_stream::StreamSource,
    retry::describe_timeout,
};

/// Leaves 600 ms of a second for the confirmation, which can take two object store requests.
const EPOCH_CHECK_INTERVAL: Duration = Duration::from_millis(400);

/// The writer of one epoch. Commits are pipelined, and resent until they are durable.
///
/// After `unauthenticated`, the writer keeps its commits and resumes once the client has a new
/// token. Any other error that is not retryable ends the writer; open a new one to continue. After
/// the writer is dropped, submitted commits are still sent until their `request_timeout`.
pub struct Writer(Arc<CommitSender>);

impl Writer {
    pub(crate) fn start(database: Database, state: WriterState) -> Self {
        let sender = Arc::new(CommitSender::new(database, state));
        tokio::spawn(sender.clone().run());
        Self(sender)
    }

    pub fn get_epoch(&self) -> WriterEpoch {
        self.0.epoch
    }

    /// Returns the LSN through which this writer's log is durable. It never decreases.
    pub fn get_durable_lsn(&self) -> Lsn {
        self.0.queue.lock().durable_lsn
    }

    /// Returns the `previous_lsn` of the next commit.
    pub fn get_submitted_lsn(&self) -> Lsn {
        self.0.queue.lock().submitted_lsn
    }

    /// Returns the LSN of the last commit of [`Self::submit_commit`], or else that at which the epoch
    /// began. Through it, the writer resends its commits by itself.
    pub fn get_queued_lsn(&self) -> Lsn {
        self.0.queue.lock().queued_lsn
    }

    /// Returns the memory that unacknowledged commits hold.
    pub fn get_buffered_bytes(&self) -> usize {
        self.0.queue.lock().get_buffered_bytes()
    }

    /// Appends a commit after the last submitted one. See [`Self::submit_commit`].
    pub fn submit(
        &self,
        lsn: Lsn,
        page_count: u64,
        batches: Vec<RecordBatch>,
    ) -> Result<CommitAcknowledgement, ApiError> {
        let previous_lsn = self.get_submitted_lsn();
        self.submit_commit(Commit { previous_lsn, lsn, page_count, batches })
    }

    /// Queues a commit without waiting. Commits become durable in call order.
    ///
    /// After an error, nothing has been queued. The error is `throttled` while the buffer is full,
    /// or exceeds `max_writer_queue_delay`; see [`Self::wait_for_capacity`].
    pub fn submit_commit(&self, commit: Commit) -> Result<CommitAcknowledgement, ApiError> {
        commit.validate_lsns()?;
        let commit = prepare_commit(commit, self.0.database.get_page_size(), MAX_BATCH_BYTES)?;
        let mut queue = self.0.queue.lock();
        queue.check_no_stream()?;
        self.0.check_usable(&queue)?;
        if !self.has_capacity(&queue) {
            queue.backlog_limit.has_refusal = true;
            let (byte_count, config) = (queue.get_buffered_bytes(), self.0.database.get_config());
            let limit = match config.max_writer_queue_delay {
                Some(delay) if byte_count < config.max_writer_buffer_bytes => {
                    format!(
                        "the server would not accept more within max_writer_queue_delay {delay:?}"
                    )
                }
                _ => format!("max_writer_buffer_bytes is {}", config.max_writer_buffer_bytes),
            };
            let message = format!("the writer holds {byte_count} unacknowledged bytes; {limit}");
            return Err(ApiError::throttled(message));
        }
        let acknowledgement = queue.push_commit(commit)?;
        drop(queue);
        self.0.submission_signal.notify_one();
        Ok(acknowledgement)
    }

    /// Sends a commit of any size after the submitted ones, and returns once it is durable. See
    /// [`Database::commit_stream`].
    ///
    /// Other commits are refused meanwhile. After an error or a cancellation the commit may be stored,
    /// and is not resent. That ends the writer, and a wait for `lsn` gets an error that is not retryable.
    pub async fn commit_stream<Records>(
        &self,
        lsn: Lsn,
        page_count: u64,
        read_records: impl FnMut() -> Records,
    ) -> Result<(), ApiError>
    where
        Records: Stream<Item = Result<Vec<RecordBatch>, ApiError>>,
    {
        let header = {
            let mut queue = self.0.queue.lock();
            queue.check_no_stream()?;
            let header = CommitHeader { previous_lsn: queue.submitted_lsn, lsn, page_count };
            header.with_batches(Vec::new()).validate_lsns()?;
            (queue.submitted_lsn, queue.stream) = (lsn, Some(PendingStream::InProgress));
            header
        };
        let cancellation = Err(ApiError::unavailable("the call was cancelled"));
        let mut outcome = StreamOutcome { sender: &self.0, result: cancellation };
        let send = async {
            self.wait_until_durable_or_stalled(header.previous_lsn).await?;
            self.0.check_usable(&self.0.queue.lock())?;
            self.0
                .database
                .send_stream(self.0.epoch, header, read_records, StreamSource::Writer)
                .await
                .map(drop)
        };
        outcome.result = send.await;
        outcome.result.clone()
    }

    /// Like [`Self::wait_until_durable`], but it fails after `request_timeout` without any
    /// acknowledgement. The commits are still resent then.
    pub async fn wait_until_durable_or_stalled(&self, lsn: Lsn) -> Result<(), ApiError> {
        let timeout = self.0.database.get_config().request_timeout;
        while let durable_lsn = self.get_durable_lsn()
            && durable_lsn < lsn
        {
            let progress = self.wait_until_durable(durable_lsn.next());
            tokio::time::timeout(timeout, progress).await.map_err(|_| {
                let message = format!("lsn {lsn} has not been acknowledged");
                let cause = self.0.queue.lock().last_error.clone();
                describe_timeout(timeout, &cause.unwrap_or(ApiError::unavailable(message)))
            })??;
        }
        Ok(())
    }

    /// Waits, without a timeout, until the writer accepts another commit or has failed.
    pub async fn wait_for_capacity(&self) -> Result<(), ApiError> {
        self.wait_until(|queue| {
            queue.check_stream_failure()?;
            let has_capacity = self.has_capacity(queue);
            queue.backlog_limit.has_refusal |= !has_capacity;
            queue.has_promised_capacity = has_capacity;
            Ok(queue.failure.is_none() && queue.stream.is_none() && has_capacity)
        })
        .await
    }

    /// Waits, without a timeout, until `lsn` is durable or the writer has failed.
    pub async fn wait_until_durable(&self, lsn: Lsn) -> Result<(), ApiError> {
        self.wait_until(|queue| {
            if lsn > queue.queued_lsn.max(queue.durable_lsn) {
                queue.check_stream_failure()?;
            }
            Ok(queue.durable_lsn >= lsn)
        })
        .await
    }

    /// Succeeds if no later writer had been opened when the call started, so that everything this
    /// writer has cached was current. Otherwise the error is `writer_fenced`.
    pub async fn check_epoch(&self) -> Result<(), ApiError> {
        let (status, epoch) = (self.0.database.get_status().await?, self.0.epoch);
        if status.writer_epoch == epoch {
            return Ok(());
        }
        let error = ApiError::writer_fenced(format!(
            "epoch {epoch} is not the current writer epoch, which is {}",
            status.writer_epoch
        ));
        // Unacknowledged commits get their own answers, which say whether they are stored.
        self.0.update_queue(|queue| {
            if queue.get_commit(0).is_none() {
                queue.fail_commits(error.clone());
            }
        });
        Err(error)
    }

    /// Returns within a second after a later writer is opened, also if this one is idle.
    ///
    /// An error means that the epoch cannot be confirmed, as after `request_timeout` in an outage.
    pub async fn wait_until_fenced(&self) -> Result<(), ApiError> {
        loop {
            let interval = tokio::time::sleep(EPOCH_CHECK_INTERVAL);
            match self.check_epoch().await {
                Ok(()) => interval.await,
                Err(error) if error.code == ErrorCode::WriterFenced => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }

    fn has_capacity(&self, queue: &CommitQueue) -> bool {
        let backlog_limit = queue.backlog_limit.max_bytes.filter(|_| !queue.has_promised_capacity);
        let max_bytes = self.0.database.get_config().max_writer_buffer_bytes;
        queue.get_buffered_bytes() < max_bytes.min(backlog_limit.unwrap_or(usize::MAX)).max(1)
    }

    async fn wait_until(
        &self,
        condition: impl Fn(&mut CommitQueue) -> Result<bool, ApiError>,
    ) -> Result<(), ApiError> {
        loop {
            let progress = self.0.progress_signal.notified();
            {
                let mut queue = self.0.queue.lock();
                if condition(&mut queue)? {
                    return Ok(());
                }
                self.0.check_usable(&queue)?;
            }
            progress.await;
        }
    }
}

/// Records the outcome of the streamed commit when it is dropped, so also after a cancellation.
struct StreamOutcome<'a> {
    sender: &'a CommitSender,
    result: Result<(), ApiError>,
}

impl Drop for StreamOutcome<'_> {
    fn drop(&mut self) {
        self.sender.update_queue(|queue| {
            let lsn = queue.submitted_lsn;
            let error = match &self.result {
                Ok(()) => return (queue.durable_lsn, queue.stream) = (lsn, None),
                // These would say that the commit is still being resent.
                Err(error) if error.is_retryable() || error.code == ErrorCode::Unauthenticated => {
                    ApiError::lsn_conflict(format!(
                        "the writer has ended, because its streamed commit at lsn {lsn} failed and \
                         may be stored; open a new writer. The cause was {error}"
                    ))
                }
                Err(error) => error.clone(),
            };
            queue.stream = Some(PendingStream::Failed(error));
        });
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.queue.lock().is_closed = true;
        self.0.submission_signal.notify_one();
    }
}

impl fmt::Debug for Writer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("Writer"))
            .field("database_id", &self.0.database.get_id())
            .field("epoch", &self.0.epoch)
            .finish_non_exhaustive()
    }
}
