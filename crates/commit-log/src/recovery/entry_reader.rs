//! Reads the entries of one stream of a sealed log, in batches.

use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use pagestore_types::Lsn;

use super::{
    LogRecovery,
    sealed_log::{SealedLog, has_header_changed},
};
use crate::{
    LogError, LogPayload,
    format::{PayloadDecoder, Run, get_log_prefix},
};

/// A larger stream has runs that are far apart, so shared windows would waste bandwidth.
const MAX_WINDOWED_STREAM_BYTES: u64 = 1 << 20;
const MAX_CONCURRENT_BATCHES: usize = 2;

/// The runs of one stream that may have entries above `above_lsn`. None has been read yet.
pub struct EntryReader {
    pub(super) recovery: LogRecovery,
    pub(super) log: Arc<SealedLog>,
    pub(super) runs: Vec<Run>,
    pub(super) above_lsn: Lsn,
}

impl EntryReader {
    pub fn get_byte_count(&self) -> u64 {
        self.runs.iter().map(Run::get_byte_count).sum()
    }

    /// Sends the requests through the connections of `recovery`.
    #[must_use]
    pub fn with_recovery(self, recovery: LogRecovery) -> Self {
        Self { recovery, ..self }
    }

    /// Yields the whole commits and the writer epochs, in log order and without duplicates. Each
    /// batch but the last comes from at least `batch_bytes` of the log.
    pub fn read_batches(
        self,
        batch_bytes: u64,
    ) -> impl Stream<Item = Result<Vec<LogPayload>, LogError>> + Send {
        let is_windowed = self.get_byte_count() <= MAX_WINDOWED_STREAM_BYTES;
        let Self { recovery, log, runs, above_lsn } = self;
        let log_id = log.stored.header.log_id;
        let fetch_batch = {
            let (fetcher, log) = (recovery.fetcher.clone(), log.clone());
            move |runs: Vec<Run>| {
                let (fetcher, log) = (fetcher.clone(), log.clone());
                async move {
                    let windows = is_windowed.then_some(&log.windows);
                    fetcher.fetch_runs_through(windows, log_id, &runs).await
                }
            }
        };
        let mut decoder = PayloadDecoder::new(above_lsn);
        stream::iter(split_runs(runs, batch_bytes))
            .map(fetch_batch)
            .buffered(MAX_CONCURRENT_BATCHES)
            .map(move |contents| {
                let payloads = decoder.decode_runs(contents?);
                payloads.map_err(|error| LogError::corrupt(get_log_prefix(log_id), error))
            })
            .then(move |result| {
                let (recovery, log) = (recovery.clone(), log.clone());
                async move {
                    if let Err(LogError::Corrupt { .. }) = result {
                        recovery.scans.evict(log_id);
                        if has_header_changed(&recovery.bucket, &log.stored).await? {
                            return Err(LogError::Changed(log_id));
                        }
                    }
                    result
                }
            })
    }
}

fn split_runs(runs: Vec<Run>, batch_bytes: u64) -> Vec<Vec<Run>> {
    let mut batches: Vec<Vec<Run>> = Vec::new();
    let mut last_batch_bytes = 0;
    for run in runs {
        if batches.is_empty() || last_batch_bytes >= batch_bytes {
            batches.push(Vec::new());
            last_batch_bytes = 0;
        }
        last_batch_bytes += run.get_byte_count();
        batches.last_mut().expect("the first run starts a batch").push(run);
    }
    batches
}
