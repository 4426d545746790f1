//! Accepts a response only from a store that still has the data of the cluster.
//!
//! A store that comes back empty or older accepts writes that vanish when it gets its data back, and
//! reports objects as absent. The object server refuses such requests itself, because they name the
//! cluster and the write sequence. Any other store holds both as objects; see `store_check`. A store
//! cannot restart without a failed request or a pause, so those are read:
//! - before a request, if any request has failed since the last read;
//! - beside a request, if the last read is older than [`CHECK_INTERVAL`];
//! - after a response, if a request has failed meanwhile or the last read is older than
//!   [`MAX_EVIDENCE_AGE`].
//!
//! There is no lock, and a request waits only for its own reads. All connection pools of a process
//! can therefore share the state, whatever the priorities of their runtimes.

use std::{
    pin::pin,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use tokio::time::Instant;

use crate::backend::RequestError;

/// Shorter than any restart of a store.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A request that takes longer may have waited for a restart without failing.
const MAX_EVIDENCE_AGE: Duration = Duration::from_secs(1);

/// What a process knows about one store. Times are microseconds since `creation_time`.
pub(crate) struct StoreIdentity {
    creation_time: Instant,
    /// The highest write sequence that the object server has reported.
    write_sequence: AtomicU64,
    /// The highest one that has been read from the object that other stores have for it.
    pub stored_sequence: AtomicU64,
    has_written: AtomicBool,
    /// The last response had no write sequence, so the store does not check requests itself.
    needs_check: AtomicBool,
    last_check_time_us: AtomicU64,
    /// The start of the latest check that has succeeded.
    verification_time_us: AtomicU64,
    failure_time_us: AtomicU64,
    /// When the store last refused a write for lack of space, or 0.
    full_disk_time_us: AtomicU64,
    /// The bytes of objects sent and received so far, also by requests in progress.
    pub transferred_bytes: AtomicU64,
}

impl Default for StoreIdentity {
    fn default() -> Self {
        Self {
            creation_time: Instant::now(),
            write_sequence: 0.into(),
            stored_sequence: 0.into(),
            has_written: false.into(),
            needs_check: false.into(),
            last_check_time_us: 0.into(),
            verification_time_us: 0.into(),
            failure_time_us: 0.into(),
            full_disk_time_us: 0.into(),
            transferred_bytes: 0.into(),
        }
    }
}

impl StoreIdentity {
    pub fn get_write_sequence(&self) -> u64 {
        self.write_sequence.load(SeqCst)
    }

    pub fn raise_write_sequence(&self, write_sequence: u64) {
        self.write_sequence.fetch_max(write_sequence, SeqCst);
    }

    pub fn needs_check(&self) -> bool {
        self.needs_check.load(SeqCst)
    }

    pub fn set_needs_check(&self, needs_check: bool) {
        self.needs_check.store(needs_check, SeqCst);
    }

    pub fn record_write(&self) {
        self.has_written.store(true, SeqCst);
    }

    /// Returns whether a write has been recorded since the previous call.
    pub fn take_has_written(&self) -> bool {
        self.has_written.swap(false, SeqCst)
    }

    pub fn record_full_disk(&self) {
        self.full_disk_time_us.store(self.get_time_us(), SeqCst);
    }

    pub fn was_full_within(&self, max_age: Duration) -> bool {
        let time_us = self.full_disk_time_us.load(SeqCst);
        time_us > 0 && self.compute_age(time_us) < max_age
    }

    pub fn record_failure(&self) {
        self.failure_time_us.fetch_max(self.get_time_us(), SeqCst);
    }

    /// Runs `request`, and fails unless a recent `check` has succeeded.
    pub async fn run_verified<T, F: Future<Output = Result<(), RequestError>>>(
        &self,
        request: impl Future<Output = Result<T, RequestError>>,
        check: impl Fn() -> F,
    ) -> Result<T, RequestError> {
        let request = pin!(request);
        let value = if !self.needs_check() {
            request.await?
        } else if !self.is_verified_within(Duration::MAX) {
            self.run_check(&check).await?;
            request.await?
        } else if self.is_check_due() {
            let (check_result, result) = futures::join!(self.run_check(&check), request);
            check_result.and(result)?
        } else {
            request.await?
        };
        if self.needs_check() && !self.is_verified_within(MAX_EVIDENCE_AGE) {
            self.run_check(&check).await?;
        }
        Ok(value)
    }

    /// Under load one request renews the evidence before it expires, so that the others need not.
    fn is_check_due(&self) -> bool {
        !self.is_verified_within(CHECK_INTERVAL)
            || self.compute_age(self.last_check_time_us.load(SeqCst)) >= CHECK_INTERVAL / 2
    }

    async fn run_check<F: Future<Output = Result<(), RequestError>>>(
        &self,
        check: &impl Fn() -> F,
    ) -> Result<(), RequestError> {
        let start_time_us = self.get_time_us();
        self.last_check_time_us.store(start_time_us, SeqCst);
        Box::pin(check()).await.inspect_err(|_| self.record_failure())?;
        self.verification_time_us.fetch_max(start_time_us, SeqCst);
        Ok(())
    }

    fn is_verified_within(&self, max_age: Duration) -> bool {
        let time_us = self.verification_time_us.load(SeqCst);
        time_us > self.failure_time_us.load(SeqCst) && self.compute_age(time_us) < max_age
    }

    fn compute_age(&self, time_us: u64) -> Duration {
        Duration::from_micros(self.get_time_us().saturating_sub(time_us))
    }

    fn get_time_us(&self) -> u64 {
        self.creation_time.elapsed().as_micros() as u64
    }
}
