//! The version holds that have arrived but may not be stored, as in an outage of the store.
//!
//! They restrain the retention like stored ones. One stays after its request was cancelled or has failed
//! retryably, since otherwise its version could expire between the outage and the client's next attempt.

use pagestore_manifest::{Manifest, VersionHold};
use pagestore_types::{Lsn, Timestamp};
use parking_lot::Mutex;

use super::revocation::check_token_generation;

/// Each with the generation of its database token.
#[derive(Default)]
pub(super) struct PendingHolds(Mutex<Vec<(VersionHold, Option<u64>)>>);

impl PendingHolds {
    /// Replaces the hold with the same id. It is ignored if `max_count` others exist.
    pub fn insert_hold(
        &self,
        hold: VersionHold,
        token_generation: Option<u64>,
        max_count: usize,
        now: Timestamp,
    ) {
        let mut holds = self.0.lock();
        holds.retain(|(other, _)| other.id != hold.id && other.expiration_time > now);
        if holds.len() < max_count {
            holds.push((hold, token_generation));
        }
    }

    pub fn remove_hold(&self, hold_id: u64) {
        self.0.lock().retain(|(hold, _)| hold.id != hold_id);
    }

    /// Returns the lowest LSN of the holds that `manifest` would accept, or `Lsn::MAX`.
    pub fn get_held_lsn(&self, manifest: &Manifest, now: Timestamp) -> Lsn {
        let is_valid = |(hold, token_generation): &&(VersionHold, Option<u64>)| {
            hold.expiration_time > now
                && hold.lsn >= manifest.oldest_lsn
                && check_token_generation(manifest, *token_generation).is_ok()
        };
        self.0.lock().iter().filter(is_valid).map(|(hold, _)| hold.lsn).min().unwrap_or(Lsn::MAX)
    }
}
