//! Verifies the layers of an import whose restored manifest an earlier call has stored.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use pagestore_manifest::{LayerCatalog, RESTORED_GENERATION};
use pagestore_types::{ApiError, DatabaseId, ErrorCode};

use super::target::Restorer;
use crate::{index::DatabaseEntry, layers::LayerFile};

impl Restorer {
    /// Uploads the damaged layers of the import `id` again. Returns the key of a damaged layer of its
    /// origin, which this cannot replace. The layers of `verified_origin_id` are not read.
    pub async fn repair_layers(
        &self,
        id: DatabaseId,
        entry: &DatabaseEntry,
        verified_origin_id: Option<DatabaseId>,
    ) -> Result<Option<String>, ApiError> {
        let mut files = self.list_restored_files(id).await?;
        files.retain(|file| Some(file.identity.database_id) != verified_origin_id);
        let damaged_keys = self.find_damaged_keys(files).await?;
        if damaged_keys.is_empty() {
            return Ok(None);
        }
        // A server may have attached and compacted the import meanwhile.
        let mut files = self.list_restored_files(id).await?;
        files.retain(|file| damaged_keys.contains(&file.get_cluster_key()));
        if let Some(file) = files.iter().find(|file| file.identity.database_id != id) {
            return Ok(Some(file.get_cluster_key()));
        }
        let is_damaged = |_: &str, name| files.iter().any(|file| file.descriptor.name == name);
        let uploads = self.upload_layers(id, entry.iter_files().collect(), is_damaged).await?;
        uploads.into_values().try_for_each(|result| result.map(drop)).map(|()| None)
    }

    /// Returns the layers in the manifest of `id` that a restore has uploaded.
    async fn list_restored_files(&self, id: DatabaseId) -> Result<Vec<LayerFile>, ApiError> {
        let mut manifest = self.read_live_manifest(id).await?.manifest;
        let catalog = LayerCatalog::load(&self.cluster.bucket, &manifest).await?;
        manifest.layers.inline = catalog.iter_layers(&manifest).cloned().collect();
        manifest.layers.inline.retain(|layer| layer.name.generation == RESTORED_GENERATION);
        Ok(LayerFile::iter_files(&manifest).collect())
    }

    async fn find_damaged_keys(&self, files: Vec<LayerFile>) -> Result<BTreeSet<String>, ApiError> {
        let verify_file = |file: LayerFile| {
            let (bucket, job) = (self.cluster.bucket.clone(), self.job.clone());
            async move {
                let key = file.get_cluster_key();
                match file.read_uncounted_content(&bucket, &key, &job).await {
                    Ok(Some(_)) => Ok(None),
                    Err(error) if error.code != ErrorCode::DataCorrupt => Err(error),
                    _ => Ok(Some(key)),
                }
            }
        };
        let keys: Vec<_> = self.job.run_tasks(files, verify_file).try_collect().await?;
        Ok(keys.into_iter().flatten().collect())
    }
}
