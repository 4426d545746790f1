//! Reads the entries of one stream in batches, with memory that does not depend on the size of the
//! stream or of any commit.

use std::{collections::BTreeSet, panic::resume_unwind, sync::Arc};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use pagestore_types::{LogId, Lsn, WriterEpoch};
use tokio_util::task::AbortOnDropHandle;

use super::{LogRecovery, sealed_log::SealedLog};
use crate::{
    Coverage, LogClosed, LogError, RecoveredEntry,
    format::{EntryDecoder, Run, get_log_prefix},
};

/// A larger stream has runs that are far apart, so shared windows would waste bandwidth.
const MAX_WINDOWED_STREAM_BYTES: u64 = 1 << 20;
const MAX_CONCURRENT_BATCHES: usize = 2;

#[derive(Clone)]
pub(crate) enum RunSource {
    SealedLog(Arc<SealedLog>),
    /// The log of this process, which deletes none of these packs while the set exists.
    OwnLog {
        _pinned_packs: Arc<BTreeSet<u64>>,
    },
}

/// The runs of one stream that may have entries above `above_lsn`. None has been read yet.
pub struct EntryReader {
    downloader: Downloader,
    runs: Vec<Run>,
    above_lsn: Lsn,
    end_lsn: Lsn,
}

impl EntryReader {
    pub(crate) fn new<'a>(
        recovery: LogRecovery,
        log_id: LogId,
        source: RunSource,
        runs: impl IntoIterator<Item = &'a Run>,
        above_lsn: Lsn,
    ) -> Self {
        let downloader = Downloader { recovery, log_id, source, is_windowed: false };
        let runs = runs.into_iter().cloned().collect();
        let mut reader = Self { downloader, runs, above_lsn, end_lsn: Lsn::MAX };
        reader.skip_through(above_lsn);
        reader
    }

    /// Omits the commits through `lsn`, but no writer epoch.
    pub fn skip_through(&mut self, lsn: Lsn) {
        self.above_lsn = self.above_lsn.max(lsn);
        let coverage = Coverage::Through { flushed_lsn: lsn, writer_epoch: WriterEpoch::ZERO };
        self.runs.retain(|run| !run.bounds.is_covered_by(coverage));
        self.downloader.is_windowed = self.get_byte_count() <= MAX_WINDOWED_STREAM_BYTES;
    }

    /// Omits the commits above `lsn`, and the writer epochs that follow them.
    pub fn end_at(&mut self, lsn: Lsn) {
        self.end_lsn = lsn;
    }

    /// Returns the LSN of the last commit, which may be incomplete.
    pub fn get_max_lsn(&self) -> Lsn {
        self.runs.iter().map(|run| run.bounds.max_lsn).max().unwrap_or_default()
    }

    pub fn get_byte_count(&self) -> u64 {
        count_bytes(&self.runs)
    }

    /// Returns the most log content that [`Self::read_parts`] and one yielded batch hold together.
    pub fn estimate_buffer_bytes(&self, batch_bytes: u64) -> u64 {
        let max_run_bytes = self.runs.iter().map(Run::get_byte_count).max().unwrap_or(0);
        // The decoder holds up to one further batch of a commit that it has not split.
        let batch_count = MAX_CONCURRENT_BATCHES as u64 + 1;
        let limit = batch_bytes.saturating_add(max_run_bytes).saturating_mul(batch_count);
        self.get_byte_count().min(limit)
    }

    /// Sends the requests through the connections of `recovery`.
    #[must_use]
    pub fn with_recovery(mut self, recovery: LogRecovery) -> Self {
        self.downloader.recovery = recovery;
        self
    }

    /// Yields the writer epochs and the complete commits, in log order and without duplicates, in
    /// batches of about `batch_bytes`. Only a commit of at least that size has several parts.
    pub fn read_parts(
        self,
        batch_bytes: u64,
    ) -> impl Stream<Item = Result<Vec<RecoveredEntry>, LogError>> + Send {
        let Self { downloader, runs, above_lsn, end_lsn } = self;
        let last_run = runs.last().cloned();
        let batch_downloader = downloader.clone();
        let downloads = stream::iter(split_runs(runs, batch_bytes))
            .map(move |runs| batch_downloader.clone().download_in_task(runs))
            .buffered(MAX_CONCURRENT_BATCHES)
            .boxed();
        let decoder = EntryDecoder::new(above_lsn);
        let parts = PartStream { downloader, downloads, decoder, last_run, batch_bytes, end_lsn };
        stream::try_unfold(parts, |mut parts| async move {
            Ok(parts.read_batch().await?.map(|entries| (entries, parts)))
        })
    }
}

struct PartStream {
    downloader: Downloader,
    downloads: stream::BoxStream<'static, Result<Vec<Bytes>, LogError>>,
    decoder: EntryDecoder,
    last_run: Option<Run>,
    batch_bytes: u64,
    end_lsn: Lsn,
}

impl PartStream {
    async fn read_batch(&mut self) -> Result<Option<Vec<RecoveredEntry>>, LogError> {
        let log_id = self.downloader.log_id;
        let wrap_error = |error| LogError::corrupt(get_log_prefix(log_id), error);
        while let Some(contents) = self.downloads.try_next().await? {
            let mut entries = self.decoder.decode_runs(contents).map_err(wrap_error)?;
            if self.decoder.count_open_bytes() >= self.batch_bytes.max(1) {
                let last_run = self.read_last_run().await?;
                if self.decoder.is_open_commit_incomplete(last_run).map_err(wrap_error)? {
                    self.downloads = stream::empty().boxed();
                } else {
                    entries.extend(self.decoder.take_open_part());
                }
            }
            entries.retain(|entry| match entry {
                RecoveredEntry::CommitPart(part) => part.commit.lsn <= self.end_lsn,
                RecoveredEntry::WriterEpoch(start) => start.start_lsn <= self.end_lsn,
            });
            if !entries.is_empty() {
                return Ok(Some(entries));
            }
        }
        Ok(None)
    }

    /// Only the first call sends a request.
    async fn read_last_run(&mut self) -> Result<Bytes, LogError> {
        let run = self.last_run.as_mut().expect("a stream with an open commit has a run");
        if run.content.is_none() {
            run.content = self.downloader.download(std::slice::from_ref(run)).await?.pop();
        }
        Ok(run.content.clone().expect("a download returns the content of each run"))
    }
}

#[derive(Clone)]
struct Downloader {
    recovery: LogRecovery,
    log_id: LogId,
    source: RunSource,
    is_windowed: bool,
}

impl Downloader {
    /// In a task, the requests finish and release their permits while the consumer is not polling.
    async fn download_in_task(self, runs: Vec<Run>) -> Result<Vec<Bytes>, LogError> {
        let task = AbortOnDropHandle::new(tokio::spawn(async move { self.download(&runs).await }));
        task.await.map_err(|error| {
            error.try_into_panic().map_or(LogClosed, |panic| resume_unwind(panic))
        })?
    }

    async fn download(&self, runs: &[Run]) -> Result<Vec<Bytes>, LogError> {
        let Self { recovery, log_id, source, is_windowed } = self;
        let log = match source {
            RunSource::SealedLog(log) => Some(log),
            RunSource::OwnLog { .. } => None,
        };
        let windows = log.filter(|_| *is_windowed).map(|log| &log.windows);
        let result = recovery.fetcher.fetch_runs_through(windows, *log_id, runs).await;
        if let Err(LogError::Corrupt { .. }) = result {
            // An object is also missing if another process has trimmed the sealed log.
            recovery.scans.evict(*log_id);
            let header = recovery.get_header(*log_id).await?;
            if header.is_sealed() && log.is_none_or(|log| log.stored.header != header) {
                return Err(LogError::Changed(*log_id));
            }
        }
        result
    }
}

fn count_bytes(runs: &[Run]) -> u64 {
    runs.iter().map(Run::get_byte_count).sum()
}

/// Each batch but the last has at least `batch_bytes`.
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
