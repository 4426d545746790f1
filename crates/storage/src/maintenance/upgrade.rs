//! Rewrites the layer files of version 1.
//!
//! Their chunks have CRC-32C checksums, which are equal for all pages that end with their own
//! CRC-32C. One such page in the position of another would be served.

use std::sync::Arc;

use pagestore_layer_store::Layer;
use pagestore_layers::{CompactionJob, LayerHandle};

use super::compaction::Compactor;
use crate::{Result, metadata::manifest_update::ManifestWriter, view::DatabaseView};

pub(super) fn has_version_1_layer(view: &DatabaseView) -> bool {
    view.peek_map().as_ref().is_some_and(|map| map.iter_version_1_files().next().is_some())
}

/// Runs one step of rewrites, and returns whether there was one. Unless `is_forced`, the files of
/// a parent stay shared, because each of its branches would make a copy.
pub(super) async fn rewrite_version_1_layers(
    compactor: &Arc<Compactor>,
    manifest: &ManifestWriter,
    is_forced: bool,
) -> Result<bool> {
    let committed = manifest.load_committed();
    compactor
        .run_planned_jobs(|map| {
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
