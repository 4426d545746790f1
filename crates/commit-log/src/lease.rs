//! How long the owner of a log may serve reads after a confirmation, and when that has ended for a sealed log.
//!
//! Invariants:
//! - A lease counts from the start of a check that has found the log unsealed, so none starts after a seal.
//! - The owner applies the shorter duration from before the CAS that names an ensemble until it knows that
//!   the header names none. The sealed header therefore bounds the duration.
//! - A deadline counts from an observation in this process, so it depends on no other machine's time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagestore_types::LogId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::LogHeader;

/// The lease of a log in object storage. It covers the interval between two checks, and 30 s of an outage.
pub const MAX_LEASE_DURATION: Duration = Duration::from_secs(32);
/// The lease of a log on log servers. Their quorum renews it in an outage of object storage.
pub const MIN_LEASE_DURATION: Duration = Duration::from_secs(6);
/// The monotonic clocks of two machines may differ in their rate by one part in this many.
const CLOCK_DRIFT_DIVISOR: u32 = 100;

pub(crate) fn select_lease_duration(has_ensemble: bool) -> Duration {
    if has_ensemble { MIN_LEASE_DURATION } else { MAX_LEASE_DURATION }
}

/// For each log that this process has seen sealed, or whose process has exited, a time after which its owner has no lease.
#[derive(Clone, Default)]
pub struct LeaseDeadlines(Arc<Mutex<BTreeMap<LogId, Instant>>>);

impl LeaseDeadlines {
    pub(crate) fn record_header(&self, header: &LogHeader) {
        if header.is_sealed() {
            self.lower_deadline(header.log_id, select_lease_duration(header.ensemble.is_some()));
        }
    }

    /// Returns the deadline of a log that the caller knows to be sealed. If this process has not read its
    /// header, the longest lease counts from the first call.
    pub fn record_seal(&self, log_id: LogId) -> Instant {
        self.lower_deadline(log_id, MAX_LEASE_DURATION)
    }

    /// Records that the process of the log has exited. Its lease has ended with it, even if the log is open.
    pub fn record_exit(&self, log_id: LogId) {
        self.lower_deadline(log_id, Duration::ZERO);
    }

    /// Returns false also if it is unknown whether the log is sealed.
    pub fn has_lease_ended(&self, log_id: LogId) -> bool {
        self.0.lock().get(&log_id).is_some_and(|&deadline| deadline <= Instant::now())
    }

    fn lower_deadline(&self, log_id: LogId, duration: Duration) -> Instant {
        let deadline = Instant::now() + duration + duration / CLOCK_DRIFT_DIVISOR;
        let mut deadlines = self.0.lock();
        *deadlines.entry(log_id).and_modify(|it| *it = deadline.min(*it)).or_insert(deadline)
    }
}
