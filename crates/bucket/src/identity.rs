//! Accepts a response only from a store that still has the data of the cluster.
//!
//! A store that comes back empty or older accepts writes that vanish when it gets its data back, and
//! reports objects as absent. The object server refuses such requests itself, because they name the
//! cluster and the write sequence. Any other store must have an object; see `store_check`. A store
//! cannot restart without a pause or a failed connection, so a result counts only with a check that
//! started after the last such failure, and shortly before the request or later.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use tokio::time::Instant;

use crate::{
    altered_upload::UnconfirmedUploads, confirmation::Confirmation, evidence::Evidence,
    sentinel::Sentinels,
};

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

/// What a process knows about one store. All its connection pools share it.
/// Times are microseconds since `creation_time`.
pub(crate) struct StoreIdentity {
    creation_time: Instant,
    /// The highest write sequence that the object server has reported.
    write_sequence: AtomicU64,
    /// The location that the object server has last reported with a write sequence, or 0.
    pub directory_location: AtomicU64,
    /// The write sequence and the directory location in the sentinel file at the start.
    pub recorded_sequence: OnceLock<(u64, u64)>,
    /// The last response had no write sequence, so the store does not check requests itself.
    needs_check: AtomicBool,
    pub sentinels: Sentinels,
    pub confirmation: parking_lot::Mutex<Confirmation>,
    pub evidence: Evidence,
    pub unconfirmed_uploads: UnconfirmedUploads,
    /// The last failure that a restart of the store may have caused.
    failure_time_us: AtomicU64,
    /// When the store last refused a write for lack of space, or 0.
    full_disk_time_us: AtomicU64,
    /// Such writes of a commit log.
    refused_log_write: RefusedWrites,
    /// The writes of databases' objects that the store has answered with an error.
    pub refused_database_writes: RefusedWrites,
    /// The bytes of objects sent and received so far, also by requests in progress.
    pub transferred_bytes: AtomicU64,
}

impl Default for StoreIdentity {
    fn default() -> Self {
        Self {
            creation_time: Instant::now(),
            write_sequence: 0.into(),
            directory_location: 0.into(),
            recorded_sequence: OnceLock::new(),
            needs_check: false.into(),
            sentinels: Sentinels::default(),
            confirmation: parking_lot::Mutex::default(),
            evidence: Evidence::default(),
            unconfirmed_uploads: UnconfirmedUploads::default(),
            failure_time_us: 0.into(),
            full_disk_time_us: 0.into(),
            refused_log_write: RefusedWrites::default(),
            refused_database_writes: RefusedWrites::default(),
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

    /// `log_write_bytes` is the size of the refused write, if that belongs to a commit log.
    pub fn record_full_disk(&self, log_write_bytes: Option<u64>) {
        self.full_disk_time_us.store(self.get_time_us(), SeqCst);
        if let Some(bytes) = log_write_bytes {
            self.refused_log_write.record_refusal(bytes);
        }
    }

    pub fn get_refused_log_write_bytes(&self) -> u64 {
        self.refused_log_write.get_max_bytes()
    }

    pub fn was_full_within(&self, max_age: Duration) -> bool {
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
