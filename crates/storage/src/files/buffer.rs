//! The copy of a whole layer in memory, and the choice between it and the other caches.

use std::sync::Arc;

use pagestore_layers::{Block, BlockAddress, FileContent, LayerHandle};

use super::Layer;
use crate::{cache::PageAdmission, memory_budget::Reservation, node::Priority};

pub(super) struct LayerBuffer {
    content: FileContent,
    _reservation: Reservation,
}

impl Layer {
    /// Makes a layer that was just built readable without object storage.
    pub(super) async fn cache_content(self: &Arc<Self>, content: FileContent) {
        let node = &self.store.node;
        if self.store.is_volatile()
            && let Some(reservation) = node.buffer_cache.try_reserve(content.get_byte_count())
        {
            let clock_s = node.disk_cache.get_clock_s();
            self.record_access(clock_s);
            self.buffer.store(Some(Arc::new(LayerBuffer { content, _reservation: reservation })));
            node.buffer_cache.register(self, clock_s);
        } else {
            self.fill_disk_and_block_cache(content).await;
        }
    }

    async fn fill_disk_and_block_cache(self: &Arc<Self>, content: FileContent) {
        let store = &self.store;
        self.write_local_file(content.clone()).await;
        let outcome = store.node.block_cache.insert_file(
            self.get_cache_id(),
            &self.descriptor,
            &content,
            &self.get_identity(),
            PageAdmission::Probation,
        );
        outcome.expect("a file that this process has built is valid");
    }

    /// Returns `None` if the layer has no buffer.
    #[inline]
    pub(super) fn read_buffer(&self, address: BlockAddress) -> Option<Block> {
        let buffer = self.buffer.load();
        let stored = buffer.as_ref()?.content.get_block(address.extent).ok()?;
        Block::decode(address, stored, &self.get_identity()).ok()
    }

    /// Drops the buffer. Unless only reads of older history need the layer, the other caches get
    /// it first.
    pub fn start_demotion(self: Arc<Self>) {
        let store = self.store.clone();
        let demotion = async move {
            if let Some(buffer) = self.buffer.load_full()
                && !self.is_obsolete(self.store.node.disk_cache.get_clock_s())
            {
                self.fill_disk_and_block_cache(buffer.content.clone()).await;
            }
            self.buffer.store(None);
        };
        let _ = store.spawn(&store.scope, Priority::Background, "eviction", demotion);
    }
}
