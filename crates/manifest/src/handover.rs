//! The part of a manifest that passes the in-memory state of one attachment to the next.

use pagestore_types::{Generation, Lsn, Timestamp};
use serde::{Deserialize, Serialize};

use crate::LogStream;

/// What a release leaves for the next attach. A failover has none of it, except earlier `rate_debts`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HandoverState {
    /// Read it through [`Manifest::get_erasure_progress`](crate::Manifest::get_erasure_progress).
    pub erasure_progress: Option<ErasureProgress>,
    pub reservation: Option<Box<StoredReservation>>,
    pub rate_debts: Option<Box<StoredRateDebts>>,
    /// Present after a release to another server: the time after which the source has stored no hold.
    pub time: Option<Timestamp>,
    /// The next attach records it in the log that has the rejected commits.
    pub refusal: Option<Box<StoredRefusal>>,
}

impl HandoverState {
    /// Removes the fields that apply to one attach only. The other two have a generation or a time.
    pub fn clear_after_attach(&mut self) {
        (self.reservation, self.time, self.refusal) = (None, None, None);
    }
}

/// How far the erasure of expired history had come at a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureProgress {
    /// The generation of the released attachment. In any other generation, the record is void.
    pub generation: Generation,
    /// The last erasure period whose erasure has ended.
    pub period_index: u64,
    /// No layer has data that was overwritten at or below this LSN.
    pub erased_lsn: Lsn,
    /// The next expiry of a file or erasure. `None` if there is none without a further request.
    pub due_time: Option<Timestamp>,
}

/// The holder of the advisory lock on the next commit, from a release to the next attach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredReservation {
    pub holder_id: u64,
    pub previous_lsn: Lsn,
    /// It ends this long after the attach, or at `expiration_time` if that is earlier.
    pub duration_ms: u32,
    pub expiration_time: Timestamp,
    pub token: Option<ReservationToken>,
    /// Without `token`, it ends with the removal of this admin token.
    #[serde(default)]
    pub admin_key_id: Option<u32>,
}

/// A release has refused the commits above `lsn`, which `stream` may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRefusal {
    pub stream: LogStream,
    pub lsn: Lsn,
}

/// The work that a rate limit has admitted, and has not paid for yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateDebt {
    /// The limit per second.
    pub limit: u64,
    /// In the unit of the limit.
    pub cost: u64,
}

/// The debts of `max_reads_per_s` and `max_ingest_bytes_per_s`, which the next attach continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRateDebts {
    pub time: Timestamp,
    pub reads: Option<RateDebt>,
    pub ingest: Option<RateDebt>,
}

/// The database token with which a reservation ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReservationToken {
    pub generation: u64,
    pub expiration_time: Timestamp,
    pub signing_key_id: Option<u32>,
}
