//! Turns one commit that does not fit in memory into layers, by an external merge sort.
//!
//! The deltas of one LSN range must have disjoint pages, while a commit's records come in any page
//! order. So each slice of the commit is sorted and stored in temporary files, which are merged.
//! No manifest lists a temporary file, so it is deleted once its handle is dropped.

use std::sync::Arc;

use bytes::Bytes;
use pagestore_layers::{CommitTable, LayerFileWriter, MemoryLayer, PageReplay, PartitionPlanner};
use pagestore_manifest::LayerKind;
use pagestore_scheduler::Permit;
use pagestore_types::{Commit, CommitInfo, ErrorCode, Lsn, Operation, Timestamp};
use tokio::task::{coop::consume_budget, yield_now};

use super::run_writer::{OutputOptions, RunWriter, Uploader};
use crate::{
    Result,
    layer::{FileMap, Layer},
    read::{
        chunk_merger::{ChunkMerger, PageChunk},
        provider::{BlockProvider, ScanProvider, run_replay},
    },
    store::LayerStore,
};

/// What a merge buffers for each run, at least: part of its index, and a window of its chunks.
const MERGE_BYTES_PER_RUN: u64 = 96 << 10;
const MIN_MERGED_RUN_COUNT: usize = 4;

pub struct LargeCommit<'a> {
    store: &'a Arc<LayerStore>,
    options: OutputOptions,
    temporary_files: TemporaryFiles<'a>,
}

impl<'a> LargeCommit<'a> {
    /// Starts the commit from the first to the second of `lsn_range`.
    pub fn new(store: &'a Arc<LayerStore>, options: OutputOptions, lsn_range: (Lsn, Lsn)) -> Self {
        Self { store, temporary_files: TemporaryFiles::new(store, &options, lsn_range), options }
    }

    /// Like [`Self::add_slice`], and keeps `permits` until the slice has been uploaded.
    pub async fn add_charged_slice(&mut self, slice: Commit, permits: Vec<Permit>) -> Result<()> {
        self.temporary_files.uploader.next_file_memory = permits;
        let outcome = self.add_slice(slice).await;
        // A slice without records has no file.
        self.temporary_files.uploader.next_file_memory.clear();
        outcome
    }

    /// Stores `slice`, which has the header of the commit and its next, validated records.
    pub async fn add_slice(&mut self, slice: Commit) -> Result<()> {
        let previous_commit = CommitInfo { lsn: slice.previous_lsn, ..CommitInfo::default() };
        let layer = MemoryLayer::new(
            self.store.process.allocate_id(),
            self.store.page_size,
            previous_commit,
            &self.store.process.page_hash_state,
        );
        layer.append_in_slices(&slice, Timestamp(0), Timestamp(0), yield_now).await;
        let content = layer.get_frozen_content();
        let mut pages: Vec<_> = content.iter_pages().collect();
        pages.sort_unstable();
        for page in pages {
            for (lsn, operation) in content.iter_records(page) {
                self.temporary_files.file.push(page, lsn, operation);
                consume_budget().await;
            }
        }
        drop((content, layer, slice));
        self.temporary_files.end_file().await
    }

    /// Writes the deltas of the whole `commit` through `uploader`. It must follow the flushed commit
    /// of `map`.
    pub async fn merge_slices(
        self,
        map: &FileMap,
        commit: CommitInfo,
        uploader: Uploader<'_>,
    ) -> Result<Vec<Arc<Layer>>> {
        let (store, priority, lsn) = (self.store, self.options.priority, commit.lsn);
        let temporary_layers = self.reduce_run_count().await?;
        let now = store.process.environment.get_cluster_time().latest;
        let commit_table = CommitTable {
            commits: vec![map.flushed, commit],
            max_durability_delay_us: now.0.saturating_sub(commit.time.0),
        };
        let planner = PartitionPlanner::for_merge(map, &store.config.compaction, map.flushed.lsn);
        // It has no history, so the writer adds no image of its own.
        let empty_map = FileMap::new(map.page_size, map.flushed, Lsn(u64::MAX));
        let mut writer =
            RunWriter::new(&empty_map, planner, uploader, (map.flushed.lsn, lsn), commit_table);
        let provider =
            ScanProvider::for_runs(store, priority, list_runs(&temporary_layers).len().max(1));
        let mut merger = ChunkMerger::new(provider, &temporary_layers);
        let mut base_provider = ScanProvider::new(store, priority);
        let mut next_chunk = merger.read_chunk().await?;
        while let Some(page) = next_chunk.as_ref().map(|chunk| chunk.page) {
            let mut change = PageChange::default();
            while let Some(chunk) = next_chunk.take_if(|chunk| chunk.page == page) {
                change.add_chunk(chunk, map, &mut base_provider).await?;
                next_chunk = merger.read_chunk().await?;
            }
            if let Some(data) = &change.image {
                writer.push(page, lsn, Operation::Image { data }).await?;
            }
            for chunk in &change.chunks {
                writer.push_chunk(chunk).await?;
            }
        }
        writer.end_flush().await?.finish().await
    }

    /// Merges adjacent runs until one merge can read all of them. Returns their files in log order.
    async fn reduce_run_count(self) -> Result<Vec<Arc<Layer>>> {
        let Self { store, options, mut temporary_files } = self;
        let max_run_count =
            (store.config.compaction.target_layer_bytes / MERGE_BYTES_PER_RUN) as usize;
        let (max_run_count, lsn_range) =
            (max_run_count.max(MIN_MERGED_RUN_COUNT), temporary_files.lsn_range);
        loop {
            let layers = temporary_files.uploader.finish().await?;
            let runs = list_runs(&layers);
            if runs.len() <= max_run_count {
                return Ok(layers);
            }
            temporary_files = TemporaryFiles::new(store, &options, lsn_range);
            for group in runs.chunks(max_run_count) {
                let (inputs, provider) =
                    (group.concat(), ScanProvider::for_runs(store, options.priority, group.len()));
                temporary_files.write_run(ChunkMerger::new(provider, &inputs)).await?;
            }
        }
    }
}

/// Groups files whose pages ascend from one to the next. A merge reads one of each group at a time.
fn list_runs(layers: &[Arc<Layer>]) -> Vec<&[Arc<Layer>]> {
    layers.chunk_by(|a, b| a.descriptor.last_page <= b.descriptor.first_page).collect()
}

/// Unlike deltas, these files have no commit table and may end within the records of a page.
struct TemporaryFiles<'a> {
    store: &'a LayerStore,
    uploader: Uploader<'a>,
    file: LayerFileWriter,
    lsn_range: (Lsn, Lsn),
}

impl<'a> TemporaryFiles<'a> {
    fn new(store: &'a Arc<LayerStore>, options: &OutputOptions, lsn_range: (Lsn, Lsn)) -> Self {
        let uploader = Uploader::new(store, options.clone()).into_provisional();
        Self { store, file: uploader.create_file_writer(), uploader, lsn_range }
    }

    async fn write_run(&mut self, mut merger: ChunkMerger<'_>) -> Result<()> {
        while let Some(chunk) = merger.read_chunk().await? {
            chunk
                .iter_operations()
                .for_each(|(lsn, operation)| self.file.push(chunk.page, lsn, operation));
            if self.file.get_byte_count() as u64 >= self.store.config.compaction.target_layer_bytes
            {
                self.end_file().await?;
            }
            consume_budget().await;
        }
        self.end_file().await
    }

    async fn end_file(&mut self) -> Result<()> {
        if self.file.get_byte_count() == 0 {
            return Ok(());
        }
        let file = std::mem::replace(&mut self.file, self.uploader.create_file_writer());
        let (name, kind) = (self.uploader.allocate_name(), LayerKind::UnpartitionedDelta);
        let (descriptor, content) = file.finish(
            self.store.database_id,
            name,
            kind,
            self.lsn_range,
            &CommitTable::default(),
        );
        self.uploader.push(descriptor, content).await
    }
}

/// What the commit does to one page. Many records are replaced by their result, because one page
/// cannot be divided among deltas.
#[derive(Default)]
struct PageChange {
    image: Option<Bytes>,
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
            provider.drop_windows_below(page);
            match provider
                .resolve(|source| map.reconstruct_page(source, page, map.flushed.lsn))
                .await
            {
                Ok(base) => self.image = Some(base),
                // A damaged page must not keep the rest of the database from being attached.
                Err(error) if error.code == ErrorCode::DataCorrupt => {}
                Err(error) => return Err(error),
            }
        }
        if let Some(image) = &mut self.image {
            for chunk in self.chunks.drain(..) {
                *image = run_replay(PageReplay::new(std::mem::take(image), chunk.chunk)).await;
            }
        }
        Ok(())
    }
}
