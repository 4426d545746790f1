//! Keeps the newest files of *volatile* databases in memory, in place of a local copy.
//!
//! Such a database rewrites itself within seconds, so an image soon supersedes each of its files.
//! Most of them are then dropped without ever having been written to the local disk or split into
//! cached blocks. See `journal/disk-footprint.md`.
//!
//! Invariant: a layer is in `layers` from when it gets a buffer until its demotion starts.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::{
    StorageConfig,
    files::Layer,
    memory_budget::{ByteBudget, Reservation},
};

/// A layer that lasts this long gets a local copy and cached blocks, like any other.
const MAX_AGE_S: u32 = 30;

pub(crate) struct BufferCache {
    limit_bytes: u64,
    budget: Arc<ByteBudget>,
    /// Each layer with the clock at its creation.
    layers: Mutex<Vec<(u32, Weak<Layer>)>>,
}

impl BufferCache {
    pub fn new(config: &StorageConfig) -> Self {
        Self {
            limit_bytes: config.buffer_cache_bytes,
            budget: Arc::default(),
            layers: Mutex::default(),
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.budget.get_used_bytes()
    }

    pub fn try_reserve(&self, byte_count: u64) -> Option<Reservation> {
        self.budget.try_reserve(byte_count, self.limit_bytes)
    }

    pub fn register(&self, layer: &Arc<Layer>, clock_s: u32) {
        self.layers.lock().push((clock_s, Arc::downgrade(layer)));
    }

    /// Starts the demotion of the layers that are old or obsolete, and then of the least recently
    /// read ones until a sixteenth of the limit will be free.
    pub fn free_space(&self, clock_s: u32) {
        let layers = std::mem::take(&mut *self.layers.lock());
        let upgrade =
            |(creation_s, layer): (u32, Weak<Layer>)| Some((creation_s, layer.upgrade()?));
        let mut layers: Vec<_> = layers.into_iter().filter_map(upgrade).collect();
        layers.sort_by_cached_key(|(creation_s, layer)| (layer.get_last_access_s(), *creation_s));
        let mut free_bytes = self.limit_bytes - self.limit_bytes / 16;
        for (creation_s, layer) in layers.into_iter().rev() {
            let is_due = clock_s - creation_s >= MAX_AGE_S || layer.is_obsolete(clock_s);
            match free_bytes.checked_sub(layer.descriptor.byte_count).filter(|_| !is_due) {
                Some(remaining_bytes) => {
                    free_bytes = remaining_bytes;
                    self.register(&layer, creation_s);
                }
                None => layer.start_demotion(),
            }
        }
    }
}
