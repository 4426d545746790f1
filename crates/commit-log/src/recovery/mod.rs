//! Sealing, reading and trimming the log of any process.

mod request_cache;
mod seal;
mod sealed_log;

use std::sync::Arc;

use pagestore_bucket::{Bucket, LOG_PREFIX};
use pagestore_platform::Environment;
use pagestore_types::{DatabaseId, Generation, LogId, Lsn, WriterEpoch};

use self::{
    request_cache::RequestCache,
    sealed_log::{SealedLog, has_header_changed},
};
pub(crate) use self::{seal::seal_log, sealed_log::discard_sealed_log};
use crate::{
    Coverage, LogError, LogHeader, LogPayload,
    fetch::RunFetcher,
    format::{StoredHeader, StreamId},
};

/// Access to the logs of other processes. A process needs one; all the databases that it recovers
/// from a log then share one seal and one scan.
#[derive(Clone)]
pub struct LogRecovery {
    bucket: Bucket,
    environment: Environment,
    fetcher: RunFetcher,
    seals: Arc<RequestCache<()>>,
    scans: Arc<RequestCache<Arc<SealedLog>>>,
}

impl LogRecovery {
    pub fn new(bucket: Bucket, environment: Environment) -> Self {
        Self {
            fetcher: RunFetcher::new(bucket.clone()),
            bucket,
            environment,
            seals: Arc::new(RequestCache::new()),
            scans: Arc::new(RequestCache::new()),
        }
    }

    /// Returns every log that has ever been created, in ascending order.
    pub async fn list_logs(&self) -> Result<Vec<LogId>, LogError> {
        let names = self.bucket.list_directories(LOG_PREFIX).await?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// Reads the current header. It is never cached.
    pub async fn get_header(&self, log_id: LogId) -> Result<LogHeader, LogError> {
        Ok(StoredHeader::read(&self.bucket, log_id).await?.header)
    }

    /// Seals a log. Every entry that its owner has acknowledged, or ever will, is then readable.
    pub async fn seal(&self, log_id: LogId) -> Result<(), LogError> {
        let (bucket, environment) = (self.bucket.clone(), self.environment.clone());
        let seal = async move { seal_log(&bucket, &environment, log_id).await.map(drop) };
        self.seals.get_or_run(log_id, seal).await
    }

    /// Returns the whole commits above `above_lsn` and the writer epochs of one generation, in log
    /// order and without duplicates.
    ///
    /// Entries that a manifest has covered may be absent. The result is therefore complete only if
    /// `above_lsn` is the `flushed_lsn` of a manifest that the caller then replaces by CAS.
    pub async fn read_entries(
        &self,
        log_id: LogId,
        database_id: DatabaseId,
        generation: Generation,
        above_lsn: Lsn,
    ) -> Result<Vec<LogPayload>, LogError> {
        let log = self.get_sealed_log(log_id).await?;
        let coverage =
            Coverage::Through { flushed_lsn: above_lsn, writer_epoch: WriterEpoch::ZERO };
        let runs: Vec<_> = (log.runs.iter_stream_runs(StreamId { database_id, generation }))
            .filter(|run| !run.bounds.is_covered_by(coverage))
            .cloned()
            .collect();
        let result = self.fetcher.fetch_payloads(log_id, &runs, above_lsn).await;
        if let Err(LogError::Corrupt { .. }) = result {
            self.scans.evict(log_id);
            if has_header_changed(&self.bucket, &log.stored).await? {
                return Err(LogError::Changed(log_id));
            }
        }
        result
    }

    /// Returns the sorted databases that have entries in a sealed log. It reads no manifest, so
    /// the result is a superset of [`Self::list_uncovered_databases`].
    pub async fn list_databases(&self, log_id: LogId) -> Result<Vec<DatabaseId>, LogError> {
        let log = self.get_sealed_log(log_id).await?;
        let mut ids: Vec<_> = log.runs.iter_streams().map(|(id, _)| id.database_id).collect();
        ids.dedup();
        Ok(ids)
    }

    /// Returns the sorted databases that must be attached or deleted before a sealed log can be
    /// trimmed. It reads the manifest of each database in the log.
    pub async fn list_uncovered_databases(
        &self,
        log_id: LogId,
    ) -> Result<Vec<DatabaseId>, LogError> {
        self.get_sealed_log(log_id).await?.list_uncovered_databases(&self.bucket).await
    }

    /// If manifests cover every entry of a sealed log, deletes all its objects except the header
    /// and the final seal, and returns true. A repeated call removes objects that appeared since.
    pub async fn trim_sealed_log(&self, log_id: LogId) -> Result<bool, LogError> {
        let log = self.get_sealed_log(log_id).await?;
        if !log.list_uncovered_databases(&self.bucket).await?.is_empty() {
            return Ok(false);
        }
        discard_sealed_log(&self.bucket, log.stored.clone()).await?;
        self.scans.evict(log_id);
        Ok(true)
    }

    async fn get_sealed_log(&self, log_id: LogId) -> Result<Arc<SealedLog>, LogError> {
        let scan_log = || {
            let bucket = self.bucket.clone();
            let scan = async move { SealedLog::scan(&bucket, log_id).await.map(Arc::new) };
            self.scans.get_or_run(log_id, scan)
        };
        match scan_log().await {
            // The shared scan may have read the header before this call; the next one cannot have.
            Err(LogError::NotSealed(_)) => scan_log().await,
            result => result,
        }
    }
}
