//! The timeout of an upload, which follows its progress.
//!
//! A sender sees only what its socket has accepted. Socket buffers and proxies hold megabytes, so a
//! slow link looks stalled while they drain. The timeout allows for that time, at a rate that is
//! measured on this upload and on earlier ones.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::{backend::RequestError, request_context::REQUEST_TARGET, store_state::StoreState};

tokio::task_local! {
    /// Set during a PUT or a listing.
    static UPLOAD_PROGRESS: Arc<UploadProgress>;
}

/// The largest socket buffers of Linux are 4 MiB for sending and 6 MiB for receiving by default.
/// This is their sum over two connections, as with a proxy.
const MAX_BUFFERED_BYTES: u64 = 20 << 20;
/// The bounds of the assumed rate of one connection, in bytes per second.
const MAX_ASSUMED_RATE: u64 = 4 << 20;
pub(crate) const MIN_ASSUMED_RATE: u64 = 32 << 10;

/// The bytes of an upload that the transport has accepted, and when it last accepted any.
pub(crate) struct UploadProgress(Mutex<(u64, Instant)>, Option<Arc<StoreState>>);

impl UploadProgress {
    /// Returns the progress of the upload that the current task is sending.
    pub fn get_current() -> Option<Arc<Self>> {
        UPLOAD_PROGRESS.try_with(Arc::clone).ok()
    }

    /// Extends the timeout of the upload or listing that the current task is running.
    pub fn record_activity() {
        _ = UPLOAD_PROGRESS.try_with(|progress| progress.record_bytes(0));
    }

    pub fn record_bytes(&self, byte_count: u64) {
        let mut state = self.0.lock();
        *state = (state.0 + byte_count, Instant::now());
        if let Some(state) = &self.1 {
            state.transferred_bytes.fetch_add(byte_count, Relaxed);
        }
    }
}

pub(crate) struct UploadTimer {
    /// Halved by a timeout, and raised to half the rate of a completed upload.
    assumed_rate: AtomicU64,
}

impl Default for UploadTimer {
    fn default() -> Self {
        Self { assumed_rate: MAX_ASSUMED_RATE.into() }
    }
}

impl UploadTimer {
    /// Runs `upload` until `request_timeout` after the buffered bytes should have arrived.
    pub async fn run_upload<T>(
        &self,
        request_timeout: Duration,
        upload: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let (start_time, assumed_rate) = (Instant::now(), self.assumed_rate.load(Relaxed));
        let state = REQUEST_TARGET.try_with(|(_, state)| state.clone()).ok();
        let progress = Arc::new(UploadProgress(Mutex::new((0, start_time)), state));
        let get_sent_bytes = || progress.0.lock().0;
        let compute_deadline = || {
            let (sent_bytes, progress_time) = *progress.0.lock();
            let rate = compute_rate(sent_bytes, progress_time - start_time);
            let rate = rate.clamp(MIN_ASSUMED_RATE, assumed_rate);
            let drain_time = compute_transfer_time(sent_bytes.min(MAX_BUFFERED_BYTES), rate);
            progress_time + drain_time + request_timeout
        };
        let mut upload = pin!(UPLOAD_PROGRESS.scope(progress.clone(), upload));
        loop {
            match timeout_at(compute_deadline(), upload.as_mut()).await {
                Ok(result) => {
                    let rate = compute_rate(get_sent_bytes(), start_time.elapsed()) / 2;
                    return result.inspect(|_| {
                        self.assumed_rate.fetch_max(rate.min(MAX_ASSUMED_RATE), Relaxed);
                    });
                }
                Err(_) if Instant::now() < compute_deadline() => {}
                Err(_) => break,
            }
        }
        let sent_bytes = get_sent_bytes();
        // A smaller upload has not timed out because of the rate.
        if compute_transfer_time(sent_bytes, MIN_ASSUMED_RATE) > request_timeout {
            self.assumed_rate.fetch_min((assumed_rate / 2).max(MIN_ASSUMED_RATE), Relaxed);
        }
        Err(RequestError::Transient(format!(
            "timeout after {:.1?}, with {sent_bytes} bytes sent",
            start_time.elapsed()
        )))
    }
}

pub(crate) fn compute_transfer_time(byte_count: u64, bytes_per_second: u64) -> Duration {
    Duration::from_millis(byte_count.saturating_mul(1000) / bytes_per_second)
}

fn compute_rate(byte_count: u64, duration: Duration) -> u64 {
    (byte_count.saturating_mul(1000)).checked_div(duration.as_millis() as u64).unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const MIB: u64 = 1 << 20;
    const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);

    /// Sends `size_mib` through a buffer of 8 MiB that drains 1 MiB per `interval`.
    async fn send_upload(size_mib: u32, interval: Duration) -> Result<(), RequestError> {
        for index in 0..size_mib {
            sleep(interval * u32::from(index >= 8)).await;
            UploadProgress::get_current().unwrap().record_bytes(MIB);
        }
        sleep(interval * size_mib.min(8)).await;
        Ok(())
    }

    async fn measure_stall_timeout(timer: &UploadTimer) -> u64 {
        let start_time = Instant::now();
        let upload = send_upload(8, Duration::from_secs(3600));
        timer.run_upload(REQUEST_TIMEOUT, upload).await.unwrap_err();
        start_time.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn upload_that_makes_progress_does_not_time_out() {
        for interval_s in [1, 5] {
            let upload = send_upload(64, Duration::from_secs(interval_s));
            UploadTimer::default().run_upload(REQUEST_TIMEOUT, upload).await.unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn timeout_grows_after_a_timeout_and_shrinks_after_a_fast_upload() {
        let timer = UploadTimer::default();
        for expected_s in [6, 8, 12, 20] {
            assert_eq!(measure_stall_timeout(&timer).await, expected_s);
        }
        let upload = send_upload(8, Duration::from_millis(10));
        timer.run_upload(REQUEST_TIMEOUT, upload).await.unwrap();
        assert_eq!(measure_stall_timeout(&timer).await, 6);
    }
}
