//! The locations that are known to name one object store.
//!
//! A copy of a bucket has the marker of every controller that ran when it was made, so a server on
//! it accepts the original's clients. Only the configuration differs. A *location* is a checksum of a
//! node's endpoints and bucket names. Nodes that have verified each other exchange their locations,
//! so a client recognizes the servers of its controller without asking that controller.

use std::sync::Arc;

use pagestore_platform::sync::Mutex;
use pagestore_types::compute_checksum;

/// Keeps `Welcome` within the size of a handshake frame.
const MAX_PRESENTED_COUNT: usize = 128;

/// Clones share the locations, which are in the order of their arrival.
#[derive(Clone, Default)]
pub(crate) struct StoreLocations(Arc<Mutex<Vec<u32>>>);

/// `description` is the result of `BucketConfig::describe_location`.
pub fn compute_location_checksum(description: &str) -> u32 {
    compute_checksum(description.as_bytes())
}

impl StoreLocations {
    pub fn add_locations(&self, new_locations: &[u32]) {
        let mut locations = self.0.lock();
        for location in new_locations {
            if !locations.contains(location) {
                locations.push(*location);
            }
        }
    }

    pub fn contains_any(&self, other_locations: &[u32]) -> bool {
        self.0.lock().iter().any(|location| other_locations.contains(location))
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub fn list_presented_locations(&self) -> Vec<u32> {
        self.0.lock().iter().copied().take(MAX_PRESENTED_COUNT).collect()
    }
}
