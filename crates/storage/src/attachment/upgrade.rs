//! Rewrites the layer files of version 1 once the cluster has been finalized.
//!
//! Their chunks have CRC-32C checksums, which are equal for all pages that end with their own
//! CRC-32C. One such page in the position of another would be served.

use std::sync::Arc;

use pagestore_layers::{BlockSource, CommitTable, CompactionJob, LayerHandle};
use pagestore_types::envelope::FormatLevel;

use super::Attachment;
use crate::{
    Result,
    files::{BlockProvider, ChunkMerger, Layer, ScanProvider, Uploader},
    process::Priority,
};

impl Attachment {
    pub(super) fn has_version_1_layer(&self) -> bool {
        self.map.load().as_ref().is_some_and(|map| map.iter_version_1_files().next().is_some())
    }

    /// Runs one step of rewrites, and returns whether there was one. Unless `is_forced`, the files of
    /// a parent stay shared, because each of its branches would make a copy.
    pub(super) async fn rewrite_version_1_layers(
        self: &Arc<Self>,
        is_forced: bool,
    ) -> Result<bool> {
        if self.store.get_format_level() < FormatLevel::V2 {
            return Ok(false);
        }
        let committed = self.manifest.load_full();
        self.run_planned_jobs(|map| {
            let committed = committed.clone();
            let is_due = move |layer: &&Arc<Layer>| {
                let descriptor = &layer.descriptor;
                // A merge rewrites a provisional commit table, and corrects its durability delay.
                let awaits_merge = descriptor.name.is_provisional() && descriptor.commits.is_some();
                !(layer.is_damaged() || awaits_merge)
                    && (is_forced || committed.stored.manifest.is_own_layer(descriptor))
            };
            let layers = map.iter_version_1_files().filter(is_due).cloned();
            Box::new(layers.map(|input| CompactionJob::Rewrite { input }))
        })
        .await
    }

    pub(super) async fn rewrite_layer(
        &self,
        layer: &Arc<Layer>,
        uploader: &mut Uploader<'_>,
    ) -> Result<()> {
        let (store, input) = (&self.store, &layer.descriptor);
        let mut provider = ScanProvider::new(store, Priority::Compaction);
        let mut commit_table = CommitTable::default();
        if let Some(range) = &input.commits {
            let commits = provider.resolve(|source| source.list_commits(layer)).await?;
            commit_table.extend(&commits, range.max_durability_delay_us);
        }
        let mut file = uploader.create_file_writer();
        let mut merger = ChunkMerger::new(provider, std::slice::from_ref(layer));
        while let Some(chunk) = merger.read_chunk().await? {
            chunk
                .iter_operations()
                .for_each(|(lsn, operation)| file.push(chunk.page, lsn, operation));
            tokio::task::coop::consume_budget().await;
        }
        if file.get_byte_count() == 0 && input.commits.is_none() && !input.is_image() {
            // All records of this truncated delta are above its end.
            return Ok(());
        }
        let (name, lsns) = (uploader.allocate_name(), (input.start_lsn, input.end_lsn));
        let (mut output, content) =
            file.finish(store.database_id, name, input.kind, lsns, &commit_table);
        if input.is_image() {
            (output.first_page, output.last_page) = (input.first_page, input.last_page);
        }
        uploader.push(output, content).await
    }
}
