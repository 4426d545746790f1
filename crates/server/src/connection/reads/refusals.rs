//! Refuses the excess reads of an overload, which can be ten for each one that is served. A refusal is
//! therefore a copy of a frame that was encoded once, and shared counters change once per slice.

use pagestore_protocol::RequestId;
use pagestore_types::ErrorCode;

use super::Connection;
use crate::admission::Bottleneck;

impl Connection {
    pub(super) fn refuse_excess_read(&mut self, request_id: RequestId) {
        let bottleneck =
            if self.reads.window.is_full { Bottleneck::Disk } else { Bottleneck::Reactor };
        let refusal = &self.server.reactors[self.reactor_index].read_refusals[bottleneck as usize];
        self.output.writer.push_encoded_error(request_id, &refusal.error);
        self.slice.refusal_counts[bottleneck as usize] += 1;
    }

    /// Refuses a read that the disk has refused and counted.
    pub(super) fn forward_disk_refusal(&mut self, request_id: RequestId) {
        let refusals = &self.server.reactors[self.reactor_index].read_refusals;
        self.output
            .writer
            .push_encoded_error(request_id, &refusals[Bottleneck::Disk as usize].error);
        self.metrics.count_errors(ErrorCode::Throttled, 1);
    }

    #[inline]
    pub(in crate::connection) fn record_refusals(&self) {
        for (index, count) in self.slice.refusal_counts.into_iter().enumerate() {
            if count > 0 {
                let refusal = &self.server.reactors[self.reactor_index].read_refusals[index];
                refusal.resource.record_refusals(count);
                self.metrics.count_errors(ErrorCode::Throttled, count);
            }
        }
    }
}
