//! Defers the flush of a small open layer, whose commits the log's checkpoints store for far fewer requests.
//! See `journal/rare-flushes.md`.

use std::time::Duration;

use tokio::time::Instant;

use super::IngestQueue;
use crate::{services::open_layers::OpenPeriod, view::durable_state::DurableState};

impl IngestQueue {
    /// `frozen` is the durable state at the previous freeze.
    pub(super) fn start_open_period(&self, frozen: &DurableState) -> OpenPeriod {
        let (store, deadline) = (&self.store, self.generate_flush_deadline());
        let mut period = OpenPeriod::start(&self.services.open_layers, store.database_id, deadline);
        // The log can join this entry with unflushed earlier ones in one run. Those are then erased only
        // after the flush of this layer.
        if self.manifest.peek_committed().stored.manifest.flushed.lsn >= frozen.commit.lsn {
            let jitter = store.process.environment.apply_jitter(Duration::from_secs(1));
            period.max_age_fraction = jitter.as_secs_f64();
        }
        period
    }

    /// Returns `false` if the open layer, whose deadline has passed, must be flushed. It waits for no lock.
    ///
    /// Each deferral is for at most `max_unflushed_age`, so a shortened retention applies within that time.
    pub(crate) fn try_defer_flush(&self) -> bool {
        let Some(mut applied) = self.applied.try_lock() else { return true };
        let Some(admission) = self.admission.try_lock() else { return true };
        // The next outage needs the memory that the commits of the previous one have borrowed.
        if admission.memory.has_outage_memory() {
            return false;
        }
        drop(admission);
        let config = &self.store.config;
        // Only flushed commits can expire.
        let retention_s = self.manifest.peek_committed().stored.manifest.retention_s;
        let retention = retention_s.map_or(Duration::MAX, Duration::from_secs);
        applied.open_period.as_mut().is_some_and(|period| {
            let max_age = config.max_small_layer_age.min(retention);
            period.get_byte_count() <= config.max_small_layer_bytes
                && period.try_extend_deadline(self.generate_flush_deadline(), max_age)
        })
    }

    fn generate_flush_deadline(&self) -> Instant {
        let store = &self.store;
        Instant::now() + store.process.environment.apply_jitter(store.config.max_unflushed_age)
    }
}
