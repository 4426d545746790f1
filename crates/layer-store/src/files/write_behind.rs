//! Moves new layers from memory to the local disk and the block cache, after their job has gone on.
//!
//! A new layer is read from its *buffer* until then. If a database's layers have lately been
//! superseded within seconds, its large ones keep their buffers while memory allows, and most are
//! never written. See `journal/disk-footprint.md`.
//!
//! Invariant: a layer with a buffer is either in [`DelayedLayers`] or has a task that writes it.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use pagestore_layers::{Block, BlockAddress, FileContent};
use pagestore_scheduler::Permit;
use parking_lot::Mutex;

use super::Layer;
use crate::{cache::CachedLayer, process::Priority};

/// The longest that a write is delayed.
pub(super) const MAX_DELAY_S: u32 = 30;
/// How long a job waits for earlier layers to be written. A disk that needs longer for one layer
/// would limit ingest, so the job's layer gets no local copy.
const BUFFER_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct LayerBuffer {
    content: FileContent,
    _memory: Permit,
}

impl Layer {
    /// Makes a layer that was just built readable without object storage.
    pub(super) async fn cache_content(self: &Arc<Self>, content: FileContent) {
        let (store, byte_count) = (&self.store, content.get_byte_count());
        let consumer = store.get_consumer(Priority::Flush);
        let Ok(_memory) =
            store.memory.new_files.acquire_within(consumer, byte_count, BUFFER_TIMEOUT).await
        else {
            return self.cache_new_blocks(&content);
        };
        self.record_access(store.disk_cache.get_clock_s());
        self.buffer.store(Some(Arc::new(LayerBuffer { content, _memory })));
        if byte_count <= store.config.buffer_cache_bytes && store.has_short_lived_layers() {
            store.disk_cache.delayed_layers.0.lock().push(Arc::downgrade(self));
        } else {
            self.clone().start_write();
        }
    }

    /// The files of a commit that does not fit in memory would only displace other blocks.
    fn cache_new_blocks(&self, content: &FileContent) {
        if !self.descriptor.name.is_provisional() {
            self.fill_block_cache(content);
        }
    }

    /// Returns `None` if the layer has no buffer.
    #[inline]
    pub(super) fn read_buffer(&self, address: BlockAddress) -> Option<Block> {
        let buffer = self.buffer.load();
        let stored = buffer.as_ref()?.content.get_block(address.extent).ok()?;
        Block::decode(address, stored, &self.get_identity()).ok()
    }

    /// Drops the buffer. Unless the layer is obsolete, the other caches get it first.
    fn start_write(self: Arc<Self>) {
        let store = self.store.clone();
        let write = async move {
            if let Some(buffer) = self.buffer.load_full()
                && !self.is_obsolete(self.store.disk_cache.get_clock_s())
            {
                let write = self.write_local_file(buffer.content.clone(), Priority::Flush);
                tokio::join!(biased; write, async { self.cache_new_blocks(&buffer.content) });
            }
            self.buffer.store(None);
        };
        let _ = store.spawn(&store.scope, Priority::Flush, "local copy", write);
    }
}

/// The layers whose write is delayed.
#[derive(Default)]
pub struct DelayedLayers(Mutex<Vec<Weak<Layer>>>);

impl DelayedLayers {
    /// Ends the delay of the layers that are old or obsolete, and then of the least recently read
    /// ones until `limit_bytes` remain.
    pub fn start_due_writes(&self, clock_s: u32, mut limit_bytes: u64) {
        let layers = std::mem::take(&mut *self.0.lock());
        let mut layers: Vec<_> = layers.iter().filter_map(Weak::upgrade).collect();
        layers.sort_by_cached_key(|layer| (layer.get_last_access_s(), layer.creation_s));
        for layer in layers.into_iter().rev() {
            let is_due = clock_s >= layer.creation_s + MAX_DELAY_S || layer.is_obsolete(clock_s);
            match limit_bytes.checked_sub(layer.descriptor.byte_count).filter(|_| !is_due) {
                Some(remaining_bytes) => {
                    limit_bytes = remaining_bytes;
                    self.0.lock().push(Arc::downgrade(&layer));
                }
                None => layer.start_write(),
            }
        }
    }
}
