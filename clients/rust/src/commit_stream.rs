//! Sends a commit as a stream of parts, of which only a few are in memory at a time.

use std::pin::pin;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use pagestore_protocol::{Request, control::ServerRequest};
use pagestore_types::{
    ApiError, CommitHeader, Lsn, MAX_STREAM_PART_BYTES, RecordBatch, StreamId, StreamState,
    WriterEpoch,
};

use crate::{Database, commit_queue::prepare_commit};

const MAX_PARTS_IN_FLIGHT: usize = 4;
/// Each move, restart or failover of the database costs one attempt.
const MAX_ATTEMPT_COUNT: usize = 8;

impl Database {
    /// Like [`Self::commit`], for a commit that need not fit in the memory of the client or the
    /// server. Its latency is several object store requests, so it suits commits of many megabytes.
    ///
    /// `read_records` returns all the records in order. It is called again if the server loses
    /// the stream, and the records must then have the same effect.
    pub async fn commit_stream<Records>(
        &self,
        epoch: WriterEpoch,
        header: CommitHeader,
        mut read_records: impl FnMut() -> Records,
    ) -> Result<Lsn, ApiError>
    where
        Records: Stream<Item = Result<Vec<RecordBatch>, ApiError>>,
    {
        let call_server = |request| self.call_server(request, self.get_config().request_timeout);
        for _ in 0..MAX_ATTEMPT_COUNT {
            let stream_id = StreamId(self.get_config().environment.generate_u128());
            let mut state =
                call_server(ServerRequest::BeginStream { stream_id, epoch, header }).await?;
            let mut part_count = 0;
            if state == StreamState::Open {
                (state, part_count) = self.send_parts(stream_id, header, read_records()).await?;
            }
            while state == StreamState::Open {
                state = call_server(ServerRequest::FinishStream { stream_id, part_count }).await?;
            }
            if let StreamState::Committed { durable_lsn } = state {
                self.record_durable_lsn(durable_lsn);
                return Ok(durable_lsn);
            }
        }
        Err(ApiError::unavailable(format!(
            "the stream of the commit at lsn {} was interrupted {MAX_ATTEMPT_COUNT} times",
            header.lsn
        )))
    }

    /// Returns the state and the part count. The state is `Open` only if all parts were accepted.
    async fn send_parts(
        &self,
        stream_id: StreamId,
        header: CommitHeader,
        records: impl Stream<Item = Result<Vec<RecordBatch>, ApiError>>,
    ) -> Result<(StreamState, u64), ApiError> {
        let split_batches = |batches: Result<_, ApiError>| {
            let commit = prepare_commit(
                header.with_batches(batches?),
                self.get_page_size(),
                MAX_STREAM_PART_BYTES,
            );
            commit.map(|commit| stream::iter(commit.batches).map(Ok))
        };
        let send_part = |(index, batch): (usize, Result<RecordBatch, ApiError>)| async move {
            let (database_id, part_index, batch) = (self.get_id(), index as u64, batch?);
            let request = Request::StreamPart { database_id, stream_id, part_index, batch };
            self.send_request(&request).await?.decode_json::<StreamState>()
        };
        let batches = records.map(split_batches).try_flatten();
        let mut states = pin!(batches.enumerate().map(send_part).buffered(MAX_PARTS_IN_FLIGHT));
        let mut part_count = 0;
        loop {
            match states.try_next().await? {
                Some(StreamState::Open) => part_count += 1,
                state => return Ok((state.unwrap_or(StreamState::Open), part_count)),
            }
        }
    }
}
