//! Request counters for metrics.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use crate::RequestKind;

/// Totals for one kind of request. Every retry counts as a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestStatistics {
    pub request_count: u64,
    /// Errors and timeouts. A missing key and a failed precondition are not failures.
    pub failure_count: u64,
    /// The object bytes that successful requests transferred.
    pub byte_count: u64,
    /// The sum of the durations of the completed requests.
    pub duration_us: u64,
}

/// Totals for one [`Bucket`](crate::Bucket) and its clones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketStatistics {
    pub get: RequestStatistics,
    pub put: RequestStatistics,
    pub delete: RequestStatistics,
    pub list: RequestStatistics,
}

impl BucketStatistics {
    pub fn list_by_kind(&self) -> [(RequestKind, RequestStatistics); 4] {
        use RequestKind::{Delete, Get, List, Put};
        [(Get, self.get), (Put, self.put), (Delete, self.delete), (List, self.list)]
    }
}

#[derive(Default)]
pub(crate) struct RequestCounters {
    pub request_count: AtomicU64,
    pub failure_count: AtomicU64,
    pub byte_count: AtomicU64,
    pub duration_us: AtomicU64,
}

#[derive(Default)]
pub(crate) struct BucketCounters([RequestCounters; RequestKind::ALL.len()]);

impl BucketCounters {
    pub fn get_counters(&self, kind: RequestKind) -> &RequestCounters {
        &self.0[kind as usize]
    }

    pub fn get_statistics(&self) -> BucketStatistics {
        let [get, put, delete, list] = self.0.each_ref().map(|counters| RequestStatistics {
            request_count: counters.request_count.load(Relaxed),
            failure_count: counters.failure_count.load(Relaxed),
            byte_count: counters.byte_count.load(Relaxed),
            duration_us: counters.duration_us.load(Relaxed),
        });
        BucketStatistics { get, put, delete, list }
    }
}
