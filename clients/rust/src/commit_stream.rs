//! Sends a commit as a stream of parts, of which only a few are in memory at a time.

use std::{pin::pin, time::Duration};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use pagestore_protocol::{
    Request,
    control::{ServerRequest, StreamProgress},
};
use pagestore_types::{
    ApiError, CommitHasher, CommitHeader, ErrorCode, Lsn, MAX_STREAM_PART_BYTES, RecordBatch,
    StreamId, StreamState, WriterEpoch,
};

use tokio::time::Instant;

use crate::{Database, commit_queue::prepare_commit, retry::describe_timeout};

const MAX_PARTS_IN_FLIGHT: usize = 4;
/// Each move, restart or failover of the database costs one attempt.
const MAX_ATTEMPT_COUNT: usize = 8;
/// After the last part the server merges the records and reports no progress. It has
/// `request_timeout` for that, plus the time that they take at this rate. The time starts again whenever
/// the merge of another stream, for which this one waits, has succeeded.
const MIN_MERGE_BYTES_PER_S: u64 = 1 << 20;

#[derive(Default)]
struct SentParts {
    part_count: u64,
    byte_count: u64,
}

/// What sends a streamed commit.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum StreamSource {
    SharedEpoch,
    Writer,
    Rewind { target_lsn: Lsn },
}

impl Database {
    /// Like [`Self::commit`], for a commit that need not fit in the memory of the client or the
    /// server. Its latency is several object store requests, so it suits commits of many megabytes.
    ///
    /// `read_records` returns all the records in order. It is called again if the server loses
    /// the stream, and the records must then be the same. Its errors are returned too,
    /// without a `final_lsn`.
    pub async fn commit_stream<Records>(
        &self,
        epoch: WriterEpoch,
        header: CommitHeader,
        read_records: impl FnMut() -> Records,
    ) -> Result<Lsn, ApiError>
    where
        Records: Stream<Item = Result<Vec<RecordBatch>, ApiError>>,
    {
        self.send_stream(epoch, header, read_records, StreamSource::SharedEpoch).await
    }

    /// Unless `source` is `SharedEpoch`, nothing else commits in `epoch`. A log that has reached the
    /// commit's LSN in that epoch then shows that an earlier attempt is stored.
    pub(crate) async fn send_stream<Records>(
        &self,
        epoch: WriterEpoch,
        header: CommitHeader,
        mut read_records: impl FnMut() -> Records,
        source: StreamSource,
    ) -> Result<Lsn, ApiError>
    where
        Records: Stream<Item = Result<Vec<RecordBatch>, ApiError>>,
    {
        let request_timeout = self.get_config().request_timeout;
        let has_reached_lsn = |error: &ApiError| {
            error.code == ErrorCode::LsnExpired || error.final_lsn == Some(header.lsn)
        };
        let is_only_writer = source != StreamSource::SharedEpoch;
        let rewind_target_lsn = match source {
            StreamSource::Rewind { target_lsn } => Some(target_lsn),
            _ => None,
        };
        // The digest of the last attempt that may be stored.
        let mut digest = None;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let stream_id = StreamId(self.get_config().environment.generate_u128());
            let request = ServerRequest::BeginStream {
                stream_id,
                epoch,
                header,
                digest,
                has_stable_records: true,
                rewind_target_lsn,
            };
            let mut state = match self.call_server(request, request_timeout).await {
                Err(error) if is_only_writer && digest.is_some() && has_reached_lsn(&error) => {
                    StreamState::Committed { durable_lsn: header.lsn }
                }
                result => result?,
            };
            let (mut sent_parts, mut hasher) = (SentParts::default(), CommitHasher::new(header));
            if state == StreamState::Open {
                (state, sent_parts) =
                    self.send_parts(stream_id, header, read_records(), &mut hasher).await?;
            }
            let SentParts { part_count, byte_count } = sent_parts;
            let (mut start_time, mut queue_progress) = (Instant::now(), None);
            let merge_time = Duration::from_secs(byte_count / MIN_MERGE_BYTES_PER_S);
            while state == StreamState::Open {
                if start_time.elapsed() > request_timeout.saturating_add(merge_time) {
                    let cause = ApiError::unavailable(format!(
                        "the streamed commit at lsn {} is not durable, and may still become so",
                        header.lsn
                    ));
                    return Err(describe_timeout(start_time.elapsed(), &cause));
                }
                digest = Some(hasher.compute_digest().hash);
                let request = ServerRequest::FinishStream { stream_id, part_count };
                let progress: StreamProgress = self.call_server(request, request_timeout).await?;
                state = progress.state;
                if progress.merge_queue_progress != queue_progress {
                    (start_time, queue_progress) = (Instant::now(), progress.merge_queue_progress);
                }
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

    /// The state is `Open` only if all parts were accepted.
    async fn send_parts(
        &self,
        stream_id: StreamId,
        header: CommitHeader,
        records: impl Stream<Item = Result<Vec<RecordBatch>, ApiError>>,
        hasher: &mut CommitHasher,
    ) -> Result<(StreamState, SentParts), ApiError> {
        let split_batches = |batches: Result<_, ApiError>| {
            // A `final_lsn` would be taken for the outcome of this commit.
            let batches = batches.map_err(|error| ApiError { final_lsn: None, ..error })?;
            let commit = prepare_commit(
                header.with_batches(batches),
                self.get_page_size(),
                MAX_STREAM_PART_BYTES,
            );
            commit.map(|commit| stream::iter(commit.batches).map(Ok))
        };
        let send_part = |(index, batch): (usize, Result<RecordBatch, ApiError>)| async move {
            let (database_id, part_index, batch) = (self.get_id(), index as u64, batch?);
            let byte_count = batch.0.len() as u64;
            let request = Request::StreamPart { database_id, stream_id, part_index, batch };
            let state = self.send_request(&request).await?.decode_json::<StreamState>();
            state.map(|state| (state, byte_count))
        };
        let batches =
            records.map(split_batches).try_flatten().inspect_ok(|batch| hasher.add_batch(batch));
        let mut states = pin!(batches.enumerate().map(send_part).buffered(MAX_PARTS_IN_FLIGHT));
        let mut sent_parts = SentParts::default();
        while let Some((state, byte_count)) = states.try_next().await? {
            if state != StreamState::Open {
                return Ok((state, sent_parts));
            }
            sent_parts.part_count += 1;
            sent_parts.byte_count += byte_count;
        }
        Ok((StreamState::Open, sent_parts))
    }
}
