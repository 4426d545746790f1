//! Selects the reads whose latency is recorded for their database.

use pagestore_storage::Replica;
use tokio::time::Instant;

/// One read in this many is recorded, because that takes a clock read and a lock.
const SAMPLE_INTERVAL: u32 = 16;

#[derive(Default)]
pub(super) struct LatencySampler {
    read_count: u32,
}

impl LatencySampler {
    /// The first reads of a connection are all recorded, so that a nearly idle database has samples.
    #[inline]
    pub fn record_read(&mut self, replica: &Replica, arrival_time: Instant) {
        self.read_count = self.read_count.wrapping_add(1);
        // Fibonacci hashing, so that the samples do not follow a period of the requests.
        let is_sampled = self.read_count.wrapping_mul(0x9e37_79b9) < u32::MAX / SAMPLE_INTERVAL;
        if self.read_count <= SAMPLE_INTERVAL {
            replica.get_view().read_latency.record_request(arrival_time, 1);
        } else if is_sampled {
            replica.get_view().read_latency.record_request(arrival_time, SAMPLE_INTERVAL);
        }
    }
}
