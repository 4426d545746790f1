//! Turns one commit that does not fit in memory into layers, by an external merge sort.
//!
//! The deltas of one LSN range must have disjoint pages, while a commit's records come in any page
//! order. So each slice of the commit is stored as a sorted temporary run, and the runs are merged.
//! No manifest lists a temporary run, so it is deleted once its handles are dropped.

use std::sync::Arc;

use pagestore_layers::{CommitTable, MemoryLayer, PartitionPlanner};
use pagestore_types::{Commit, ErrorCode, Lsn, Operation, Timestamp};

use crate::{
    Result,
    files::{
        BlockProvider, ChunkMerger, FileMap, Layer, LayerStore, OutputOptions, PageChunk,
        RunWriter, ScanProvider, Uploader,
    },
};

pub(super) struct LargeCommit<'a> {
    store: &'a Arc<LayerStore>,
    options: OutputOptions,
    /// It has no history, so a [`RunWriter`] adds no image of a partly applied commit.
    empty_map: FileMap,
    commit_table: CommitTable,
    temporary_layers: Vec<Arc<Layer>>,
}

impl<'a> LargeCommit<'a> {
    /// Starts the commit that follows the flushed one of `map`.
    pub fn new(store: &'a Arc<LayerStore>, options: OutputOptions, map: &FileMap) -> Self {
        let empty_map = FileMap::new(map.page_size, map.flushed, Lsn(u64::MAX));
        Self {
            store,
            options,
            empty_map,
            commit_table: CommitTable::default(),
            temporary_layers: Vec::new(),
        }
    }

    /// Stores `slice`, which has the header of the commit and its next records.
    pub async fn add_slice(&mut self, slice: Commit, time: Timestamp) -> Result<()> {
        let (store, map) = (self.store, &self.empty_map);
        let layer = MemoryLayer::new(store.process.allocate_id(), map.page_size, map.flushed);
        layer.append(&slice, time, store.process.environment.get_cluster_time().latest);
        let content = layer.get_frozen_content();
        self.commit_table = content.get_commit_table().clone();
        let layers =
            RunWriter::write_memory_layers(store, self.options.clone(), map, &[content]).await?;
        self.temporary_layers.extend(layers);
        Ok(())
    }

    /// Writes the deltas of the whole commit, to be added to `map`.
    pub async fn merge_slices(self, map: &FileMap) -> Result<Vec<Arc<Layer>>> {
        let Self { store, options, empty_map, commit_table, temporary_layers } = self;
        let (priority, lsn) = (options.priority, commit_table.commits[1].lsn);
        let planner = PartitionPlanner::for_merge(map, &store.config.compaction, map.flushed.lsn);
        let uploader = Uploader::new(store, options);
        let mut writer =
            RunWriter::new(&empty_map, planner, uploader, (map.flushed.lsn, lsn), commit_table);
        let provider = ScanProvider::for_runs(store, priority, temporary_layers.len());
        let mut merger = ChunkMerger::new(provider, &temporary_layers);
        let mut base_provider = ScanProvider::new(store, priority);
        let mut next_chunk = merger.read_chunk().await?;
        while let Some(page) = next_chunk.as_ref().map(|chunk| chunk.page) {
            let mut change = PageChange::default();
            while let Some(chunk) = next_chunk.take_if(|chunk| chunk.page == page) {
                change.add_chunk(chunk, map, &mut base_provider).await?;
                next_chunk = merger.read_chunk().await?;
                tokio::task::coop::consume_budget().await;
            }
            if let Some(data) = &change.image {
                writer.push(page, lsn, Operation::Image { data }).await?;
            }
            for chunk in &change.chunks {
                writer.push_chunk(chunk).await?;
            }
        }
        writer.finish().await
    }
}

/// What the commit does to one page. Many records are replaced by their result, because one page
/// cannot be divided among files.
#[derive(Default)]
struct PageChange {
    image: Option<Vec<u8>>,
    chunks: Vec<PageChunk>,
    byte_count: usize,
}

impl PageChange {
    async fn add_chunk(
        &mut self,
        chunk: PageChunk,
        map: &FileMap,
        provider: &mut ScanProvider<'_>,
    ) -> Result<()> {
        let (page, max_bytes) = (chunk.page, 2 * map.page_size.as_usize());
        let was_short = self.byte_count <= max_bytes;
        self.byte_count += chunk.chunk.get_byte_count();
        self.chunks.push(chunk);
        if was_short && self.byte_count > max_bytes {
            match provider
                .resolve(|source| map.reconstruct_page(source, page, map.flushed.lsn))
                .await
            {
                Ok(base) => self.image = Some(base.into()),
                // A damaged page must not keep the rest of the database from being attached.
                Err(error) if error.code == ErrorCode::DataCorrupt => {}
                Err(error) => return Err(error),
            }
        }
        if let Some(image) = &mut self.image {
            for chunk in self.chunks.drain(..) {
                chunk.iter_operations().for_each(|(_, operation)| operation.apply(image));
            }
        }
        Ok(())
    }
}
