//! What the requests of a streamed commit share with its task.

use std::time::Duration;

use futures::future::OptionFuture;
use pagestore_types::{ApiError, CommitHeader, RecordBatch, StreamId, StreamState, WriterEpoch};
use tokio::{
    sync::{Mutex, Notify, mpsc, watch},
    time::timeout,
};

use super::stream_memory::{Part, StreamMemory};
use crate::Result;

/// A part waits this long for an earlier one that has not arrived. Otherwise the parts behind refused ones
/// would fill the server's memory for waiting requests.
const GAP_TIMEOUT: Duration = Duration::from_millis(100);

pub(crate) struct CommitStream {
    pub id: StreamId,
    pub epoch: WriterEpoch,
    pub header: CommitHeader,
    /// That of the database token that has begun the stream.
    pub token_generation: Option<u64>,
    /// `None` follows the last part.
    pub parts: mpsc::Sender<Option<Part>>,
    pub progress: watch::Sender<Progress>,
    /// Held while the next part waits for a slot of `parts` and for memory.
    pub next_part_lock: Mutex<()>,
    pub replacement_signal: Notify,
}

#[derive(Default)]
pub(crate) struct Progress {
    pub part_count: u64,
    pub is_complete: bool,
    pub is_merge_queued: bool,
    pub outcome: Option<Result<StreamState>>,
}

impl CommitStream {
    pub fn get_state(&self) -> Result<StreamState> {
        self.progress.borrow().outcome.clone().unwrap_or(Ok(StreamState::Open))
    }

    /// Queues a part, or the end of the stream, once all earlier parts are queued.
    /// Only the next part waits for memory, so that no later one takes what it needs.
    pub async fn queue_part(
        &self,
        memory: StreamMemory<'_>,
        index: u64,
        batch: Option<RecordBatch>,
    ) -> Result<()> {
        let is_due =
            |it: &Progress| it.part_count >= index || it.is_complete || it.outcome.is_some();
        let (mut progress, is_end) = (self.progress.subscribe(), batch.is_none());
        while timeout(GAP_TIMEOUT, progress.wait_for(is_due)).await.is_err() {
            if !is_end && self.next_part_lock.try_lock().is_ok() {
                return Err(create_part_refusal(index));
            }
        }
        let is_next = |it: &Progress| it.part_count == index && !it.is_complete;
        if is_next(&self.progress.borrow()) {
            let _guard = self.next_part_lock.lock().await;
            let Ok(slot) = self.parts.reserve().await else { return Ok(()) };
            let part = OptionFuture::from(batch.map(|it| memory.acquire_for_part(it))).await;
            self.progress.send_modify(|progress| {
                // After the outcome, nothing would take the part and its memory out of the queue.
                if is_next(progress) && progress.outcome.is_none() {
                    progress.part_count += u64::from(!is_end);
                    progress.is_complete = is_end;
                    slot.send(part);
                }
            });
        }
        let Progress { part_count, ref outcome, .. } = *self.progress.borrow();
        match is_end {
            _ if outcome.is_some() => Ok(()),
            true if index != part_count => Err(ApiError::invalid_argument(format!(
                "part_count is {index}, but the stream has {part_count} parts"
            ))),
            false if index >= part_count => Err(ApiError::invalid_argument(format!(
                "part_index is {index}, but the stream has ended with part_count {part_count}"
            ))),
            _ => Ok(()),
        }
    }
}

pub(crate) fn create_part_refusal(index: u64) -> ApiError {
    ApiError::throttled(format!(
        "part_index {index} waits for the earlier parts, or for the memory of streams"
    ))
}
