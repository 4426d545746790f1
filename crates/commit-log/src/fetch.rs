//! Reads and verifies the content of runs, with one ranged GET for runs that are close together.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagestore_bucket::{Bucket, BucketError};
use pagestore_types::{LogId, compute_checksum, envelope::FormatError};
use tokio::sync::Semaphore;

use crate::{
    LogError,
    format::{ObjectRange, Run},
    recovery::WindowCache,
    retry::Hedge,
};

/// Reading this many unneeded bytes costs less than another request.
const MAX_GAP_BYTES: u64 = 256 << 10;

/// A response is one allocation, and a full heap has no room for a larger one.
const MAX_COALESCED_BYTES: u64 = 1 << 20;

/// Each concurrent request needs a connection, and all survivors of a failure open theirs at once.
const MAX_REQUESTS_PER_FETCHER: usize = 64;
const MAX_REQUESTS_PER_CALL: usize = MAX_REQUESTS_PER_FETCHER / 2;

/// One ranged GET, and the ranges that it contains, each with the index of its run.
struct RangeRequest {
    range: ObjectRange,
    parts: Vec<(ObjectRange, usize)>,
}

/// Divides a pass over the runs of a pack, which would delay the commits on its thread for milliseconds.
#[derive(Default)]
pub(crate) struct RunSlicer {
    slice_bytes: usize,
}

impl RunSlicer {
    const MAX_SLICE_BYTES: usize = 256 << 10;
    /// Handling a run takes as long as copying this much.
    const RUN_COST_BYTES: usize = 1 << 10;

    pub async fn yield_after_run(&mut self, content: &[u8]) {
        self.slice_bytes += content.len() + Self::RUN_COST_BYTES;
        if self.slice_bytes >= Self::MAX_SLICE_BYTES {
            self.slice_bytes = 0;
            tokio::task::yield_now().await;
        }
    }
}

#[derive(Clone)]
pub(crate) struct RunFetcher {
    bucket: Bucket,
    request_permits: Arc<Semaphore>,
    hedge: Hedge,
}

impl RunFetcher {
    pub fn new(bucket: Bucket) -> Self {
        Self {
            bucket,
            request_permits: Arc::new(Semaphore::new(MAX_REQUESTS_PER_FETCHER)),
            hedge: Hedge::for_reads(),
        }
    }

    /// Returns the content of each run. A missing object is reported as corrupt.
    pub async fn fetch_runs(&self, log_id: LogId, runs: &[Run]) -> Result<Vec<Bytes>, LogError> {
        self.fetch_runs_through(None, log_id, runs).await
    }

    /// Like [`Self::fetch_runs`], but reads short ranges through `windows`.
    pub async fn fetch_runs_through(
        &self,
        windows: Option<&WindowCache>,
        log_id: LogId,
        runs: &[Run],
    ) -> Result<Vec<Bytes>, LogError> {
        let mut contents = vec![Bytes::new(); runs.len()];
        let mut parts = Vec::new();
        for (index, run) in runs.iter().enumerate() {
            match &run.content {
                Some(content) => contents[index] = content.clone(),
                None => parts.push((run.range, index)),
            }
        }
        let mut responses = stream::iter(coalesce_ranges(parts))
            .map(|request| self.send_request(windows, log_id, request))
            .buffer_unordered(MAX_REQUESTS_PER_CALL);
        while let Some((request, content)) = responses.try_next().await? {
            let used_bytes: u64 = request.parts.iter().map(|(range, _)| range.length).sum();
            for (range, index) in request.parts {
                let start = (range.offset - request.range.offset) as usize;
                let end = (range.get_end() - request.range.offset) as usize;
                // A slice would keep the gaps of the response allocated.
                contents[index] = match used_bytes < request.range.length {
                    true => Bytes::copy_from_slice(&content[start..end]),
                    false => content.slice(start..end),
                };
            }
        }
        let mut slicer = RunSlicer::default();
        for (run, content) in runs.iter().zip(&contents) {
            slicer.yield_after_run(content).await;
            if compute_checksum(content) != run.checksum {
                let key = run.range.object.get_key(log_id);
                return Err(LogError::corrupt(key, FormatError::ChecksumMismatch));
            }
        }
        Ok(contents)
    }

    async fn send_request(
        &self,
        windows: Option<&WindowCache>,
        log_id: LogId,
        request: RangeRequest,
    ) -> Result<(RangeRequest, Bytes), LogError> {
        let range = request.range;
        let key = range.object.get_key(log_id);
        let content = match windows {
            Some(windows) => {
                windows.read_range(range, |range| self.read_range(&key, range)).await?
            }
            None => self.read_range(&key, range).await?,
        };
        if content.len() as u64 != range.length {
            return Err(LogError::corrupt(key, FormatError::Truncated));
        }
        Ok((request, content))
    }

    /// The result is shorter than `range` if the object ends within it.
    async fn read_range(&self, key: &str, range: ObjectRange) -> Result<Bytes, LogError> {
        let _permit = self.request_permits.acquire().await.expect("the semaphore is never closed");
        let get_range = || self.bucket.get_range(key, range.offset..range.get_end());
        self.hedge.run_request(get_range).await.value.map_err(|error| match error {
            BucketError::NotFound { .. } => LogError::missing(key),
            error => error.into(),
        })
    }
}

fn coalesce_ranges(mut parts: Vec<(ObjectRange, usize)>) -> Vec<RangeRequest> {
    parts.sort_unstable();
    let mut requests: Vec<RangeRequest> = Vec::new();
    for part @ (next, _) in parts {
        match requests.last_mut() {
            Some(RangeRequest { range, parts })
                if range.object == next.object
                    && next.offset.saturating_sub(range.get_end()) <= MAX_GAP_BYTES
                    && next.get_end() - range.offset <= MAX_COALESCED_BYTES =>
            {
                range.length = range.length.max(next.get_end() - range.offset);
                parts.push(part);
            }
            _ => requests.push(RangeRequest { range: next, parts: vec![part] }),
        }
    }
    requests
}
