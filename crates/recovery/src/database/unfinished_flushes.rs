//! Handles the flushes that a manifest does not list, and whose commits a damaged log may have lost.

use pagestore_manifest::{LayerCatalog, Manifest, read_manifest};

use super::{DatabaseRecovery, Failure};
use crate::{RecoveryError, flush_chain::append_complete_flushes};

impl DatabaseRecovery<'_> {
    /// Adds the provably complete flushes to `manifest` if they lead further than its damaged log.
    pub(super) async fn append_unlogged_flushes(
        &self,
        manifest: Manifest,
    ) -> Result<Manifest, RecoveryError> {
        let streams = manifest.list_log_streams();
        if self.logs.are_intact(&streams) {
            return Ok(manifest);
        }
        let extension = async {
            let unlisted = self.list_unlisted_objects(&manifest).await?;
            let deltas = self.read_intact_deltas(unlisted, manifest.page_size).await?;
            let mut layers = Vec::from_iter(deltas.into_values());
            layers.retain(|layer| {
                streams.iter().any(|it| it.generation == layer.descriptor.name.generation)
            });
            let extended =
                append_complete_flushes(manifest.clone(), &layers).map_err(Failure::Damage)?;
            self.list_unlisted_objects(&extended).await?;
            let (last_lsn, _) = self.find_last_logged_lsn(&manifest).await?;
            Ok::<_, Failure>(Some(extended).filter(|extended| extended.flushed.lsn > last_lsn))
        };
        match extension.await {
            Ok(extended) => Ok(extended.unwrap_or(manifest)),
            Err(failure) => failure.into_damage().map(|_| manifest),
        }
    }

    /// Moves the deltas of flushes that never finished out of the database. An attach would take one
    /// whose commits a damaged log has lost as proof of an outdated manifest.
    pub async fn move_unfinished_flushes(&self) -> Result<(), RecoveryError> {
        let bucket = &self.cluster.bucket;
        let Some(stored) = read_manifest(bucket, self.id).await? else { return Ok(()) };
        let manifest = stored.manifest;
        let catalog = match LayerCatalog::load(bucket, &manifest).await {
            Ok(catalog) => catalog,
            Err(error) => return Failure::from(error).into_damage().map(drop),
        };
        let mut unlisted = self.list_objects().await?;
        for layer in catalog.iter_layers(&manifest) {
            unlisted.remove(&layer.get_key(self.id));
        }
        let mut deltas = self.read_intact_deltas(unlisted, manifest.page_size).await?;
        deltas.retain(|_, layer| layer.descriptor.end_lsn > manifest.flushed.lsn);
        let keys = Vec::from_iter(deltas.into_keys());
        if keys.is_empty() {
            return Ok(());
        }
        self.cluster.ensure_stopped(self.logs, self.catalog).await?;
        for key in &keys {
            self.cluster.keep_copy(key).await?;
        }
        Ok(bucket.delete(&keys).await?)
    }
}
