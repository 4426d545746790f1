//! Executes the jobs that the compaction and retention policies plan.
//!
//! A job reads one version of the layer map and publishes its outputs with one manifest update.
//! The caller holds the maintenance lock, so only flushes, which add newer files, run beside it.

use std::{ops::RangeInclusive, sync::Arc};

use pagestore_layers::{BlockSource, CommitTable, CompactionJob, PartitionPlanner};
use pagestore_manifest::LayerKind;
use pagestore_types::{Lsn, Operation};

use super::Attachment;
use crate::{
    Result,
    files::{
        BlockProvider, ChunkMerger, FileMap, Layer, OutputOptions, RunWriter, ScanProvider,
        Uploader,
    },
    process::Priority,
};

impl Attachment {
    /// Runs the job that `plan` chooses, if any. Returns whether there was one.
    pub(super) async fn run_planned_job(
        self: &Arc<Self>,
        plan: impl Fn(&FileMap) -> Option<CompactionJob<Layer>>,
    ) -> Result<bool> {
        let store = &self.store;
        if plan(&*self.load_map()?).is_none() {
            return Ok(false);
        }
        // The job is planned again because the wait may be long, and a job pins its input.
        let _permit =
            self.services.compactions.acquire(store.get_consumer(Priority::Compaction), 1).await;
        let map = self.load_map()?;
        let Some(job) = plan(&map) else { return Ok(false) };
        self.store.reach_failpoint("compaction.before_upload").await?;
        let mut superseded = Vec::new();
        let (added, removed, counter) = match job {
            CompactionJob::Merge { inputs } => {
                (self.merge_deltas(&map, &inputs).await?, inputs, &store.counters.merges)
            }
            CompactionJob::Image { pages, lsn } => {
                superseded = map.list_visible_files(&pages, lsn);
                superseded.retain(|layer| {
                    layer.descriptor.end_lsn <= lsn
                        && pages.contains(&layer.descriptor.first_page)
                        && pages.contains(&layer.descriptor.last_page)
                });
                (self.create_images(&map, pages, lsn).await?, Vec::new(), &store.counters.images)
            }
        };
        drop(map);
        self.store.reach_failpoint("compaction.before_manifest").await?;
        self.update_manifest(Priority::Compaction, added, removed, |_| Ok(())).await?;
        superseded.iter().for_each(Layer::mark_as_superseded);
        counter.add(1);
        self.update_read_depth();
        Ok(true)
    }

    fn create_uploader(&self) -> Uploader<'_> {
        let scope = self.scopes.maintenance.clone();
        let options = OutputOptions {
            scope,
            priority: Priority::Compaction,
            is_urgent: false,
            is_cached: true,
        };
        Uploader::new(&self.store, options)
    }

    /// Rewrites `inputs`, which are in LSN order, as one run of partitioned deltas.
    async fn merge_deltas(&self, map: &FileMap, inputs: &[Arc<Layer>]) -> Result<Vec<Arc<Layer>>> {
        let store = &self.store;
        let byte_count = inputs.iter().map(|layer| layer.descriptor.byte_count).sum();
        let _buffer = store
            .memory
            .acquire_file_buffer(store.get_consumer(Priority::Compaction), byte_count)
            .await;
        let mut provider = ScanProvider::new(store, Priority::Compaction);
        let mut commit_table = CommitTable::default();
        for layer in inputs {
            if let Some(range) = &layer.descriptor.commits {
                let commits = provider.resolve(|source| source.list_commits(layer)).await?;
                commit_table.extend(&commits, range.max_durability_delay_us);
            }
        }

        let (first, last) = (&inputs[0], &inputs[inputs.len() - 1]);
        let lsn_range = (first.descriptor.start_lsn, last.descriptor.end_lsn);
        let planner = PartitionPlanner::for_merge(map, &store.config.compaction, lsn_range.0);
        let uploader = self.create_uploader();
        let mut writer = RunWriter::new(map, planner, uploader, lsn_range, commit_table);
        let mut merger = ChunkMerger::new(provider, inputs);
        while let Some(chunk) = merger.read_chunk().await? {
            writer.push_chunk(&chunk).await?;
        }
        writer.finish().await
    }

    /// Writes every page of one partition as of `lsn`. A partition that has outgrown one file is
    /// split into several of equal size.
    async fn create_images(
        &self,
        map: &FileMap,
        range: RangeInclusive<u64>,
        lsn: Lsn,
    ) -> Result<Vec<Arc<Layer>>> {
        let store = &self.store;
        let mut provider = ScanProvider::new(store, Priority::Compaction);
        let mut pages = Vec::new();
        for layer in map.list_visible_files(&range, lsn) {
            let index = provider.resolve(|source| source.list_index_entries(&layer)).await?;
            pages.extend(index.iter().map(|entry| entry.get_page()).filter(|p| range.contains(p)));
        }
        pages.sort_unstable();
        pages.dedup();

        let page_size = u64::from(store.page_size);
        let byte_count = pages.len() as u64 * page_size;
        let _buffer = store
            .memory
            .acquire_file_buffer(store.get_consumer(Priority::Compaction), byte_count)
            .await;
        let file_count = byte_count.div_ceil(store.config.compaction.target_layer_bytes * 5 / 4);
        let pages_per_file = pages.len().div_ceil(file_count.max(1) as usize);
        let mut uploader = self.create_uploader();
        let (mut first_page, mut remaining_pages) = (*range.start(), &pages[..]);
        loop {
            let file_pages;
            (file_pages, remaining_pages) =
                remaining_pages.split_at(pages_per_file.min(remaining_pages.len()));
            let mut file = uploader.create_file_writer();
            for &page in file_pages {
                let data =
                    provider.resolve(|source| map.reconstruct_page(source, page, lsn)).await?;
                if data.iter().any(|&byte| byte != 0) {
                    file.push(page, lsn, Operation::Image { data: &data });
                }
                tokio::task::coop::consume_budget().await;
            }
            let (name, no_commits) = (store.allocate_name(), CommitTable::default());
            let (mut descriptor, content) =
                file.finish(store.database_id, name, LayerKind::Image, (lsn, lsn), &no_commits);
            descriptor.first_page = first_page;
            descriptor.last_page = remaining_pages.first().map_or(*range.end(), |page| page - 1);
            uploader.push(descriptor, content).await?;
            match remaining_pages.first() {
                Some(&page) => first_page = page,
                None => return uploader.finish().await,
            }
        }
    }
}
