//! What a process has learned about one store from its responses.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use tokio::time::Instant;

use crate::altered_upload::UnconfirmedUploads;

/// A write that the store refuses is sent again within this time.
const MAX_REFUSAL_AGE: Duration = Duration::from_secs(5);

/// The time and the size of the largest recent write of one kind that a store has refused.
#[derive(Default)]
pub(crate) struct RefusedWrites(parking_lot::Mutex<Option<(Instant, u64)>>);

impl RefusedWrites {
    pub fn record_refusal(&self, byte_count: u64) {
        if byte_count >= self.get_max_bytes() {
            *self.0.lock() = Some((Instant::now(), byte_count));
        }
    }

    /// Returns 0 if there is none.
    pub fn get_max_bytes(&self) -> u64 {
        let write = *self.0.lock();
        write.filter(|(time, _)| time.elapsed() < MAX_REFUSAL_AGE).map_or(0, |(_, bytes)| bytes)
    }
}

/// The refusals of a log's write, and of those that are at least as large.
#[derive(Clone, Copy)]
struct RefusalSeries {
    byte_count: u64,
    first_time: Instant,
    last_time: Instant,
}

/// What a process knows about one store. All its connection pools share it.
/// Times are microseconds since `creation_time`.
pub struct StoreState {
    creation_time: Instant,
    /// The highest write sequence that the object server has reported.
    write_sequence: AtomicU64,
    /// The last response had no write sequence, so the store does not check requests itself.
    needs_check: AtomicBool,
    pub(crate) unconfirmed_uploads: UnconfirmedUploads,
    /// Whether the start-up probe has seen the store refuse an upload for its CRC-64 alone.
    pub(crate) verifies_crc: OnceLock<bool>,
    /// It is never cleared, because a bucket cannot become unversioned again.
    has_versioning: AtomicBool,
    /// The last failure that a restart of the store may have caused.
    failure_time_us: AtomicU64,
    /// When the store last refused a write for lack of space, or 0.
    full_disk_time_us: AtomicU64,
    /// Such writes of a commit log.
    refused_log_write: RefusedWrites,
    /// It ends once a log's write of its size succeeds, as the retry of a random refusal does.
    log_refusal_series: parking_lot::Mutex<Option<RefusalSeries>>,
    /// The writes of databases' objects that the store has answered with an error.
    pub(crate) refused_database_writes: RefusedWrites,
    /// Such a write has timed out, and neither one of them nor a probe has succeeded since.
    pub(crate) has_stalled_database_write: AtomicBool,
    /// A listing has failed, or there is another reason to find out whether listings work.
    needs_listing_probe: AtomicBool,
    /// The bytes of objects sent and received so far, also by requests in progress.
    pub(crate) transferred_bytes: AtomicU64,
}

impl Default for StoreState {
    fn default() -> Self {
        Self {
            creation_time: Instant::now(),
            write_sequence: 0.into(),
            needs_check: false.into(),
            unconfirmed_uploads: UnconfirmedUploads::default(),
            verifies_crc: OnceLock::new(),
            has_versioning: false.into(),
            failure_time_us: 0.into(),
            full_disk_time_us: 0.into(),
            refused_log_write: RefusedWrites::default(),
            log_refusal_series: Default::default(),
            refused_database_writes: RefusedWrites::default(),
            has_stalled_database_write: false.into(),
            needs_listing_probe: false.into(),
            transferred_bytes: 0.into(),
        }
    }
}

impl StoreState {
    pub fn get_write_sequence(&self) -> u64 {
        self.write_sequence.load(SeqCst)
    }

    pub fn raise_write_sequence(&self, write_sequence: u64) {
        self.write_sequence.fetch_max(write_sequence, SeqCst);
    }

    pub fn reset_write_sequence(&self) {
        self.write_sequence.store(0, SeqCst);
    }

    pub fn needs_check(&self) -> bool {
        self.needs_check.load(SeqCst)
    }

    pub fn set_needs_check(&self, needs_check: bool) {
        self.needs_check.store(needs_check, SeqCst);
    }

    pub fn request_listing_probe(&self) {
        self.needs_listing_probe.store(true, SeqCst);
    }

    pub fn take_listing_probe_request(&self) -> bool {
        self.needs_listing_probe.swap(false, SeqCst)
    }

    /// Returns whether the CRC-64 in a response is evidence. A store may only echo that of the request.
    pub(crate) fn is_crc_trusted(&self) -> bool {
        self.verifies_crc.get().copied().unwrap_or_else(|| !self.needs_check())
    }

    pub(crate) fn has_versioning(&self) -> bool {
        self.has_versioning.load(SeqCst)
    }

    /// Returns whether this is the first evidence.
    pub(crate) fn record_versioning(&self) -> bool {
        !self.has_versioning.swap(true, SeqCst)
    }

    /// `log_write_bytes` is the size of the refused write, if that belongs to a commit log.
    pub(crate) fn record_full_disk(&self, log_write_bytes: Option<u64>) {
        self.full_disk_time_us.store(self.get_time_us(), SeqCst);
        if let Some(bytes) = log_write_bytes {
            self.refused_log_write.record_refusal(bytes);
            let (series, now) = (&mut *self.log_refusal_series.lock(), Instant::now());
            series.take_if(|it| now - it.last_time >= MAX_REFUSAL_AGE);
            let first = RefusalSeries { byte_count: bytes, first_time: now, last_time: now };
            let series = series.get_or_insert(first);
            if bytes >= series.byte_count {
                series.last_time = now;
            }
        }
    }

    pub(crate) fn record_log_write(&self, byte_count: u64) {
        self.log_refusal_series.lock().take_if(|series| byte_count >= series.byte_count);
    }

    /// Returns for how long after `start_time` the store has refused every log write from some size on.
    pub fn measure_log_refusals(&self, start_time: Instant) -> Duration {
        self.log_refusal_series.lock().map_or(Duration::ZERO, |series| {
            series.last_time.saturating_duration_since(series.first_time.max(start_time))
        })
    }

    pub(crate) fn get_refused_log_write_bytes(&self) -> u64 {
        self.refused_log_write.get_max_bytes()
    }

    pub(crate) fn get_refused_database_write_bytes(&self) -> u64 {
        let stalled_bytes = self.has_stalled_database_write.load(SeqCst).into();
        self.refused_database_writes.get_max_bytes().max(stalled_bytes)
    }

    pub(crate) fn was_full_within(&self, max_age: Duration) -> bool {
        let time_us = self.full_disk_time_us.load(SeqCst);
        time_us > 0 && self.compute_age(time_us) < max_age
    }

    pub fn record_failure(&self) {
        self.failure_time_us.fetch_max(self.get_time_us(), SeqCst);
    }

    /// Returns the time of the last failure, or else of the creation.
    pub fn get_failure_time(&self) -> Instant {
        self.creation_time + Duration::from_micros(self.failure_time_us.load(SeqCst))
    }

    fn compute_age(&self, time_us: u64) -> Duration {
        Duration::from_micros(self.get_time_us().saturating_sub(time_us))
    }

    fn get_time_us(&self) -> u64 {
        self.creation_time.elapsed().as_micros() as u64
    }
}
