//! Erases the expired data that shares a file with retained commits, or a partition with damage.

use std::{
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use pagestore_layer_store::{
    BlockProvider, ChunkMerger, FileMap, Layer, LayerStore, Priority, ScanProvider,
};
use pagestore_layers::{BlockSource, CompactionJob, LayerHandle};
use pagestore_manifest::LayerDescriptor;
use pagestore_types::{ErrorCode, Lsn};

use super::compaction::Compactor;
use crate::{Result, context::DatabaseContext, services::AttachmentServices, view::DatabaseView};

/// Runs the steps of an erasure.
pub(super) struct Eraser {
    store: Arc<LayerStore>,
    view: Arc<DatabaseView>,
    services: Arc<AttachmentServices>,
    compactor: Arc<Compactor>,
    /// No delta has commits on both sides of this LSN, and none will.
    split_lsn: AtomicU64,
    /// All inherited deltas through this LSN have been examined.
    examined_lsn: AtomicU64,
}

impl Eraser {
    pub(super) fn new(context: &DatabaseContext, compactor: &Arc<Compactor>) -> Self {
        Self {
            store: context.store.clone(),
            view: context.view.clone(),
            services: context.services.clone(),
            compactor: compactor.clone(),
            split_lsn: AtomicU64::new(0),
            examined_lsn: AtomicU64::new(0),
        }
    }

    /// Runs one step of splits at `erasure_lsn`, and returns whether there was one.
    pub(super) async fn split_expiring_deltas(&self, erasure_lsn: Lsn) -> Result<bool> {
        let (map, split_lsn) = (self.view.load_map()?, &self.split_lsn);
        let lsn = erasure_lsn.min(map.oldest_lsn);
        // The search visits every partition.
        if lsn.0 <= split_lsn.load(Relaxed) || !map.has_expired_history() {
            return Ok(false);
        }
        let is_complete = !map.has_recent_delta_below(lsn)
            && map.iter_deltas_across(lsn).all(|layer| layer.descriptor.start_lsn == lsn);
        drop(map);
        if is_complete {
            split_lsn.store(lsn.0, Relaxed);
            return Ok(false);
        }
        self.compactor.run_planned_jobs(|map| Box::new(map.plan_splits(lsn))).await
    }

    /// Finds the inherited deltas through `erasure_lsn` that overwrite nothing, so that they stay shared.
    /// One step examines `target_layer_bytes` of them. Returns whether there was one.
    pub(super) async fn examine_inherited_deltas(&self, erasure_lsn: Lsn) -> Result<bool> {
        if erasure_lsn.0 <= self.examined_lsn.load(Relaxed) {
            return Ok(false);
        }
        let map = self.view.load_map()?;
        if !map.has_expired_history() {
            return Ok(false);
        }
        let mut byte_count = 0;
        let layers = (map.iter_unexamined_deltas(erasure_lsn).cloned()).take_while(|layer| {
            let has_space = byte_count < self.store.config.compaction.target_layer_bytes;
            byte_count += layer.descriptor.byte_count;
            has_space
        });
        let layers = Vec::from_iter(layers);
        drop(map);
        if layers.is_empty() {
            self.examined_lsn.store(erasure_lsn.0, Relaxed);
            return Ok(false);
        }
        let consumer = self.store.get_consumer(Priority::Compaction);
        let _permit = self.services.compactions.acquire(consumer, 1).await;
        for layer in layers {
            let pages = match Box::pin(find_singly_written_pages(&self.store, &layer)).await {
                Err(error) if error.code == ErrorCode::DataCorrupt => None,
                result => result?,
            };
            self.view.update_map(|map| _ = map.examined_deltas.insert(layer.get_id(), pages));
        }
        Ok(true)
    }

    /// Returns the map as if garbage collection had examined no file.
    fn load_uncollected_map(&self) -> Result<Arc<FileMap>> {
        let mut map = self.view.load_map()?;
        Arc::make_mut(&mut map).collected_lsn = Lsn::ZERO;
        Ok(map)
    }

    /// Tries an image of each partition in which damage blocks garbage collection, and returns whether
    /// one succeeded. The files that an unreadable page needs stay, so a restored object repairs it.
    pub(super) async fn create_images_above_damage(&self, erasure_lsn: Lsn) -> Result<bool> {
        let map = self.load_uncollected_map()?;
        let (partitions, lsn) = (map.list_blocked_partitions(erasure_lsn), map.oldest_lsn);
        drop(map);
        let mut has_succeeded = false;
        for pages in partitions {
            let create_job = || CompactionJob::Image { pages: pages.clone(), lsn };
            match self.compactor.run_planned_jobs(|_| Box::new(std::iter::once(create_job()))).await
            {
                Err(error) if error.code == ErrorCode::DataCorrupt => {}
                outcome => has_succeeded |= outcome?,
            }
        }
        if has_succeeded {
            self.view.update_map(|map| map.collected_lsn = Lsn::ZERO);
        }
        Ok(has_succeeded)
    }

    /// Returns the arguments for [`Self::prune_file`], oldest first. They pin no object.
    pub(super) fn list_prunable_files(&self, erasure_lsn: Lsn) -> Result<Vec<LayerDescriptor>> {
        let map = self.load_uncollected_map()?;
        if !map.has_expired_history() {
            return Ok(Vec::new());
        }
        let files = map.list_blocked_files(erasure_lsn);
        Ok(files.iter().map(|layer| layer.descriptor.clone()).collect())
    }

    /// Later files go first, since their new images make the records in earlier ones unused.
    pub(super) async fn prune_file(&self, file: &LayerDescriptor) -> Result<()> {
        let step = self.compactor.run_planned_jobs(|map| {
            let input = map.find_file(file).filter(|layer| !layer.is_damaged()).cloned();
            Box::new(input.map(|input| CompactionJob::Prune { input }).into_iter())
        });
        match step.await {
            Err(error) if error.code != ErrorCode::DataCorrupt => Err(error),
            _ => Ok(()),
        }
    }
}

/// Returns the range of the pages of `delta` if it has only one record for each. For a page that
/// has only an image, it reads nothing but the index.
async fn find_singly_written_pages(
    store: &LayerStore,
    delta: &Arc<Layer>,
) -> Result<Option<RangeInclusive<u64>>> {
    let mut provider = ScanProvider::new(store, Priority::Compaction);
    let entries = provider.resolve(|source| source.list_index_entries(delta)).await?;
    if !entries.is_sorted_by(|entry, next| entry.get_page() < next.get_page()) {
        return Ok(None);
    }
    let pages = (entries.first().zip(entries.last()))
        .map(|(first, last)| first.get_page()..=last.get_page());
    drop(entries);
    let mut merger = ChunkMerger::new(provider, std::slice::from_ref(delta));
    while let Some(chunk) = merger.read_selected_chunk(|entry| !entry.is_final_image()).await? {
        if chunk.iter_operations().nth(1).is_some() {
            return Ok(None);
        }
    }
    Ok(pages)
}
