//! The finite bandwidth of one host.

use std::time::Duration;

use tokio::time::Instant;

/// A longer write arrives in several parts, as with segmentation offload.
pub(super) const MAX_PACKET_BYTES: usize = 64 << 10;

/// The capacity of a host's network interface, or of the thread that handles its packets.
#[derive(Clone, Copy, Debug)]
pub struct LinkCapacity {
    pub bytes_per_s: u64,
    /// What each packet costs besides its content: headers, acknowledgements and CPU time.
    pub packet_overhead_bytes: usize,
}

/// One queue for both directions and all connections. It drops nothing, so only the buffers of the
/// streams bound its delay.
pub(super) struct LinkQueue {
    capacity: LinkCapacity,
    drain_time: Instant,
}

impl LinkQueue {
    pub fn new(capacity: LinkCapacity) -> Self {
        Self { capacity, drain_time: Instant::now() }
    }

    pub fn measure_delay(&self) -> Duration {
        self.drain_time - Instant::now()
    }

    /// Appends a packet, and returns the time until it has been transmitted.
    pub fn enqueue_packet(&mut self, byte_count: usize) -> Duration {
        let LinkCapacity { bytes_per_s, packet_overhead_bytes } = self.capacity;
        let duration_s = (byte_count + packet_overhead_bytes) as f64 / bytes_per_s as f64;
        self.drain_time = self.drain_time.max(Instant::now()) + Duration::from_secs_f64(duration_s);
        self.measure_delay()
    }
}
