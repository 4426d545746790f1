//! The entries that an attach has replayed into the open layer, and that only inherited logs store.

use pagestore_manifest::INHERITED_FLUSH_DELAY;
use pagestore_scheduler::Permit;
use tokio::time::Instant;

use super::IngestQueue;
use crate::services::open_layers::OpenPeriod;

impl IngestQueue {
    /// Schedules the flush of the replayed entries, whose commits occupy `memory`.
    pub(crate) fn adopt_inherited_entries(&self, memory: Permit) {
        let store = &self.store;
        let delay = INHERITED_FLUSH_DELAY.min(store.config.max_unflushed_age);
        let deadline = Instant::now() + store.process.environment.apply_jitter(delay);
        let mut period = OpenPeriod::start(&self.services.open_layers, store.database_id, deadline);
        period.set_byte_count(memory.get_cost());
        self.applied.lock().open_period = Some(period);
        self.admission.lock().memory.adopt_permit(memory);
    }
}
