//! Moves new layers from memory to the local disk and the block cache, after their job has gone on.
//!
//! A new layer is read from its *buffer* until then. If a database's layers have lately been
//! superseded within seconds, its large ones keep their buffers while memory allows, and most are
//! never written. See `journal/disk-footprint.md`.
//!
//! Invariant: a layer with a buffer is either in `DelayedLayers` or has a task that writes it.

use std::{sync::Arc, time::Duration};

use pagestore_layers::{Block, BlockAddress, FileContent};
use pagestore_scheduler::Permit;

use super::Layer;
use crate::{
    cache::CachedLayer, disk_cache::evictable_layer::EvictableLayer,
    memory_pool::NEW_FILE_OVERHEAD_BYTES, process::Priority,
};

/// How long a job waits for earlier layers to be written. A disk that needs longer for one layer
/// would limit ingest, so the job's layer gets no local copy.
const BUFFER_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct LayerBuffer {
    content: FileContent,
    _memory: Permit,
}

impl Layer {
    /// Makes a layer that was just built readable without object storage.
    pub(crate) async fn cache_content(self: &Arc<Self>, content: FileContent) {
        let (store, byte_count) = (&self.store, content.get_byte_count());
        let consumer = store.get_consumer(Priority::Flush);
        let memory_bytes = byte_count + NEW_FILE_OVERHEAD_BYTES;
        let Ok(_memory) =
            store.memory.new_files.acquire_within(consumer, memory_bytes, BUFFER_TIMEOUT).await
        else {
            return self.cache_new_blocks(&content).await;
        };
        self.record_access(store.disk_cache.get_clock_s());
        self.buffer.store(Some(Arc::new(LayerBuffer { content, _memory })));
        if byte_count <= store.config.buffer_cache_bytes && store.has_short_lived_layers() {
            store.disk_cache.delayed_layers.add_layer(Arc::<Self>::downgrade(self));
        } else {
            self.clone().start_write();
        }
    }

    /// The files of a commit that does not fit in memory would only displace other blocks.
    async fn cache_new_blocks(&self, content: &FileContent) {
        if !self.descriptor.name.is_provisional() {
            self.fill_block_cache(content).await;
        }
    }

    /// Returns `None` if the layer has no buffer.
    #[inline]
    pub(crate) fn read_buffer(&self, address: BlockAddress) -> Option<Block> {
        let decode = |stored: &[u8]| Block::decode(address, stored, &self.get_identity()).ok();
        self.visit_buffered_block(address, decode)?
    }

    /// Passes the unverified bytes of a block to `visit`, if the layer has a buffer.
    #[inline]
    pub(crate) fn visit_buffered_block<T>(
        &self,
        address: BlockAddress,
        visit: impl FnOnce(&[u8]) -> T,
    ) -> Option<T> {
        Some(visit(self.buffer.load().as_ref()?.content.get_block(address.extent).ok()?))
    }

    /// Drops the buffer. Unless the layer is obsolete, the other caches get it first.
    pub(super) fn start_write(self: Arc<Self>) {
        let store = self.store.clone();
        let write = async move {
            if let Some(buffer) = self.buffer.load_full()
                && !self.is_obsolete(self.store.disk_cache.get_clock_s())
            {
                let write = self.write_local_file(buffer.content.clone(), Priority::Flush);
                tokio::join!(biased; write, self.cache_new_blocks(&buffer.content));
            }
            self.buffer.store(None);
        };
        let _ = store.spawn(&store.scope, Priority::Flush, "local copy", write);
    }
}
