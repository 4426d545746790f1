//! Writes objects only into a store that still has this log.
//!
//! A store that comes back empty or older accepts every PUT, and the objects are gone again when it
//! gets its data back. The header is the evidence: it must exist, with at least the version that
//! this process wrote. A store cannot restart without a failed request or a pause, so a write is
//! accompanied by a header read after any failure, and whenever the last read is older than
//! [`HEADER_CHECK_INTERVAL`]. The two are concurrent, and are repeated together.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::TryFutureExt;
use pagestore_bucket::{Bucket, BucketError, LOG_PREFIX, RequestKind, RetryPolicy};
use tokio::time::Instant;

use super::shared::SharedState;
use crate::{
    LogClosed, LogError, LogHeader, LogState,
    format::{EncodedContainer, ObjectName, StoredHeader},
};

const HEADER_CHECK_INTERVAL: Duration = Duration::from_millis(50);

const RETRY_WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// It has no lock, because tasks of the background runtime use it.
pub(super) struct StoreCheck {
    /// The version of the last header that this process is known to have stored.
    header_version: AtomicU64,
    /// The highest version whose write this process has started.
    started_header_version: AtomicU64,
    start_time: Instant,
    /// Microseconds from `start_time` until which a write needs no header read.
    valid_until_us: AtomicU64,
    pub stored_object_count: AtomicU64,
    /// The attempts that are running, or that have ended without a success and may still land.
    unconfirmed_attempt_count: AtomicU64,
    /// Whether the attempt that ended last has failed.
    is_failing: AtomicBool,
    /// Each write that is waiting for the store holds a clone.
    pending_writes: Arc<()>,
}

impl StoreCheck {
    pub fn new() -> Self {
        Self {
            header_version: 0.into(),
            started_header_version: 0.into(),
            start_time: Instant::now(),
            valid_until_us: 0.into(),
            stored_object_count: 0.into(),
            unconfirmed_attempt_count: 0.into(),
            is_failing: false.into(),
            pending_writes: Arc::default(),
        }
    }

    pub fn record_header_write_start(&self, version: u64) {
        self.started_header_version.store(version, SeqCst);
    }

    pub fn record_header(&self, header: &LogHeader) {
        self.header_version.store(header.version, SeqCst);
    }

    /// Counts `write` as pending while it runs, and as stored if it succeeds.
    pub async fn count_write<T, E>(
        &self,
        write: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let _pending_write = self.pending_writes.clone();
        write.await.inspect(|_| _ = self.stored_object_count.fetch_add(1, SeqCst))
    }

    pub fn count_pending_writes(&self) -> u64 {
        Arc::strong_count(&self.pending_writes) as u64 - 1
    }

    pub fn may_have_late_writes(&self) -> bool {
        self.unconfirmed_attempt_count.load(SeqCst) > 0
    }

    pub fn is_failing(&self) -> bool {
        self.is_failing.load(SeqCst)
    }

    fn is_valid(&self) -> bool {
        (self.start_time.elapsed().as_micros() as u64) < self.valid_until_us.load(SeqCst)
    }

    fn set_valid_for(&self, duration: Duration) {
        let valid_until = self.start_time.elapsed() + duration;
        self.valid_until_us.store(valid_until.as_micros() as u64, SeqCst);
    }
}

impl SharedState {
    /// Reads the header, and fences the log if the store has lost it or the log is sealed.
    async fn check_header(&self, bucket: &Bucket) -> Result<LogHeader, LogError> {
        let min_version = self.store_check.header_version.load(SeqCst);
        let result = StoredHeader::read(bucket, self.log_id).await;
        // A fence would cancel the write before it replaces an altered upload. The write itself
        // fences the log if it fails, and so does the first check after its success.
        let has_concurrent_write =
            self.store_check.started_header_version.load(SeqCst) > min_version;
        if matches!(result, Err(LogError::Corrupt { .. }))
            && has_concurrent_write
            && !self.stopped.is_cancelled()
        {
            return Err(LogError::HeaderWriteInProgress(self.log_id));
        }
        let header = result.map_err(|error| self.fence_if_corrupt(error))?.header;
        if header.version < min_version || header.is_sealed() {
            return Err(self.fence_for_header(&header));
        }
        self.store_check.set_valid_for(HEADER_CHECK_INTERVAL);
        Ok(header)
    }

    /// A store that fails only GETs must not stop commits, so a listed header is evidence too.
    async fn check_store(&self, bucket: &Bucket) -> Result<(), LogError> {
        match self.check_header(bucket).await {
            Err(error @ LogError::Bucket(_)) => {
                let listing = bucket.list(&ObjectName::Header.get_key(self.log_id)).await?;
                if listing.is_empty() {
                    return Err(error);
                }
                self.store_check.set_valid_for(HEADER_CHECK_INTERVAL);
                Ok(())
            }
            result => result.map(drop),
        }
    }

    /// Reads the header, and fences the log unless it is current and open.
    pub async fn ensure_header_open(&self) -> Result<(), LogError> {
        match self.check_header(&self.bucket).await? {
            LogHeader { state: LogState::Open, .. } => Ok(()),
            header => Err(self.fence_for_header(&header)),
        }
    }

    /// Fences the log because the store has `actual` instead of the header of this process.
    pub fn fence_for_header(&self, actual: &LogHeader) -> LogError {
        if actual.state != LogState::Open {
            self.fence("another process is sealing it");
            return LogClosed.into();
        }
        let expected_version = self.store_check.header_version.load(SeqCst);
        self.fence_if_corrupt(LogError::corrupt(
            ObjectName::Header.get_key(self.log_id),
            format!("it has version {} instead of {expected_version}", actual.version),
        ))
    }

    /// Fences the log if `error`, from an operation on the header, shows that it is lost.
    pub fn fence_if_corrupt(&self, error: LogError) -> LogError {
        let LogError::Corrupt { key, reason } = error else { return error };
        let error = LogError::HeaderLost { key, reason };
        if !self.stopped.is_cancelled() {
            tracing::error!(log_id = %self.log_id, %error, "no further commit is acknowledged");
        }
        self.fence(&error.to_string());
        error
    }

    /// Repeats `write` until it succeeds in a store that has the header. Every attempt must send
    /// identical bytes, because a failed one may still take effect.
    pub async fn write_checked<T, F: Future<Output = Result<T, BucketError>>>(
        &self,
        bucket: &Bucket,
        write: impl Fn(Bucket) -> F,
    ) -> Result<T, LogClosed> {
        self.store_check.count_write(self.retry_write(bucket, write)).await
    }

    async fn retry_write<T, F: Future<Output = Result<T, BucketError>>>(
        &self,
        bucket: &Bucket,
        write: impl Fn(Bucket) -> F,
    ) -> Result<T, LogClosed> {
        // A retry inside the bucket could reach another store than the header read did.
        let single_attempt = RetryPolicy { retry_period: Duration::ZERO, ..RetryPolicy::default() };
        let bucket = bucket.clone().with_retry_policy(single_attempt);
        let (mut retries, mut is_retry) =
            (bucket.start_retries(RequestKind::Put, LOG_PREFIX), false);
        let mut warning_time = Instant::now() + RETRY_WARNING_INTERVAL;
        loop {
            let needs_check = is_retry || !self.store_check.is_valid();
            let check = async {
                match needs_check {
                    true => Box::pin(self.check_store(&bucket)).await,
                    false => Ok(()),
                }
            };
            let attempt_count = &self.store_check.unconfirmed_attempt_count;
            attempt_count.fetch_add(1, SeqCst);
            let attempt =
                write(bucket.clone()).inspect_ok(|_| _ = attempt_count.fetch_sub(1, SeqCst));
            let error = match tokio::join!(biased; attempt, check) {
                (_, Err(LogError::Closed(_) | LogError::HeaderLost { .. })) => {
                    return Err(LogClosed);
                }
                (Ok(value), Ok(())) => {
                    self.store_check.is_failing.store(false, SeqCst);
                    retries.record_success();
                    return Ok(value);
                }
                (Ok(_), Err(error)) => error,
                (Err(error), _) => error.into(),
            };
            self.store_check.is_failing.store(true, SeqCst);
            self.store_check.set_valid_for(Duration::ZERO);
            if Instant::now() >= warning_time {
                tracing::warn!(%error, "retrying a commit log request");
                warning_time = Instant::now() + RETRY_WARNING_INTERVAL;
            }
            is_retry = true;
            retries.wait_for_retry().await;
        }
    }

    /// Stores a pack or a checkpoint with [`Self::write_checked`].
    pub async fn put_checked(
        &self,
        bucket: &Bucket,
        encoded: &EncodedContainer,
    ) -> Result<(), LogClosed> {
        let put =
            |bucket: Bucket| async move { bucket.put(&encoded.key, encoded.chunks.clone()).await };
        self.write_checked(bucket, put).await
    }
}
