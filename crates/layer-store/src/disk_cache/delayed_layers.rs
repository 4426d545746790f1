//! The new layers that stay in memory, because an image is likely to supersede them soon.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::evictable_layer::EvictableLayer;

/// The longest that a write is delayed.
pub(crate) const MAX_DELAY_S: u32 = 30;

#[derive(Default)]
pub(crate) struct DelayedLayers(Mutex<Vec<Weak<dyn EvictableLayer>>>);

impl DelayedLayers {
    pub fn add_layer(&self, layer: Weak<dyn EvictableLayer>) {
        self.0.lock().push(layer);
    }

    /// Ends the delay of the layers that are old or obsolete, and then of the least recently read
    /// ones until `limit_bytes` remain.
    pub fn start_due_writes(&self, clock_s: u32, mut limit_bytes: u64) {
        let layers = std::mem::take(&mut *self.0.lock());
        let mut layers: Vec<_> = layers.iter().filter_map(Weak::upgrade).collect();
        layers.sort_by_cached_key(|layer| (layer.get_last_access_s(), layer.get_creation_s()));
        for layer in layers.into_iter().rev() {
            let is_due =
                clock_s >= layer.get_creation_s() + MAX_DELAY_S || layer.is_obsolete(clock_s);
            match limit_bytes.checked_sub(layer.get_byte_count()).filter(|_| !is_due) {
                Some(remaining_bytes) => {
                    limit_bytes = remaining_bytes;
                    self.0.lock().push(Arc::downgrade(&layer));
                }
                None => layer.end_write_delay(),
            }
        }
    }
}
