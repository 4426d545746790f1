//! Accepts a response only from a store that still has the data of the cluster.
//!
//! A store that comes back empty or older accepts writes that vanish when it gets its data back, and
//! reports objects as absent. The object server refuses such requests itself, because they name the
//! cluster and the write sequence. Any other store holds both as objects; see `store_check`. A store
//! cannot restart without a pause or a failed connection, so a result counts only with checks that
//! started after the last such failure, and shortly before the request or later.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    time::{Duration, SystemTime},
};

use tokio::time::Instant;

use crate::evidence::Evidence;

/// A longer pause between the checks of an object may hide a restart of the store.
const MAX_CHECK_PAUSE: Duration = Duration::from_secs(2);

/// The check of one object, and since when reads of that object have failed.
#[derive(Default)]
pub(crate) struct CheckedObject {
    pub evidence: Evidence,
    /// The first and the last of the consecutive checks in which only the listing has succeeded.
    listing_times: parking_lot::Mutex<Option<(Instant, Instant)>>,
}

impl CheckedObject {
    /// Records that a listing has succeeded after the failure of a read that began at
    /// `read_start_time`. Returns for how long every check has had that result.
    pub fn record_listing(&self, read_start_time: Instant) -> Duration {
        let (now, mut times) = (Instant::now(), self.listing_times.lock());
        let first_time = match *times {
            Some((first, last)) if read_start_time <= last + MAX_CHECK_PAUSE => first,
            _ => now,
        };
        *times = Some((first_time, now));
        now - first_time
    }

    pub fn clear_listings(&self) {
        *self.listing_times.lock() = None;
    }
}

/// What a process knows about one store. All its connection pools share it.
/// Times are microseconds since `creation_time`.
pub(crate) struct StoreIdentity {
    creation_time: Instant,
    /// The highest write sequence that the object server has reported.
    write_sequence: AtomicU64,
    /// The highest one that has been read from the object that other stores have for it.
    pub stored_sequence: AtomicU64,
    /// The modification time that the object had with `stored_sequence`.
    pub stored_sequence_time: parking_lot::Mutex<Option<SystemTime>>,
    has_written: AtomicBool,
    /// The last response had no write sequence, so the store does not check requests itself.
    needs_check: AtomicBool,
    pub marker: CheckedObject,
    pub sequence: CheckedObject,
    /// The last failure that a restart of the store may have caused.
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
            stored_sequence_time: None.into(),
            has_written: false.into(),
            needs_check: false.into(),
            marker: CheckedObject::default(),
            sequence: CheckedObject::default(),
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
