//! Handles the flushes that a manifest does not list, and whose commits a damaged log may have lost.

use pagestore_manifest::{LayerCatalog, Manifest, read_manifest};

use super::{DatabaseRecovery, Failure};
use crate::{RecoveryError, flush_chain::append_complete_flushes};

impl DatabaseRecovery<'_> {
    /// Adds the provably complete flushes to `manifest` if they lead further than its log.
    pub(super) async fn append_unlogged_flushes(
        &self,
        manifest: Manifest,
    ) -> Result<Manifest, RecoveryError> {
        let streams = manifest.owner.list_log_streams();
        let extension = async {
            let mut unlisted = self.list_unlisted_objects(&manifest).await?;
            unlisted.retain(|key, _| key.ends_with(".delta"));
            let layers = self.read_intact_layers(unlisted, manifest.page_size).await?;
            let mut layers = Vec::from_iter(layers.into_values());
            layers.retain(|layer| {
                streams.iter().any(|it| it.generation == layer.descriptor.name.generation)
            });
            let extended =
                append_complete_flushes(manifest.clone(), &layers).map_err(Failure::Damage)?;
            self.list_unlisted_objects(&extended).await?;
            let last_lsn = self.find_last_logged_lsn(&manifest).await?;
            Ok::<_, Failure>(Some(extended).filter(|extended| extended.flushed.lsn > last_lsn))
        };
        match extension.await {
            Ok(extended) => Ok(extended.unwrap_or(manifest)),
            Err(failure) => failure.into_damage().map(|_| manifest),
        }
    }

    pub async fn move_stored_unfinished_flushes(&self) -> Result<(), RecoveryError> {
        match read_manifest(&self.cluster.bucket, self.id).await? {
            Some(stored) => self.move_unfinished_flushes(&stored.manifest).await,
            None => Ok(()),
        }
    }

    /// Moves the layers with commits that `manifest` lacks out of the database. An attach would take one
    /// whose commits the log has lost as proof of an outdated manifest.
    pub(super) async fn move_unfinished_flushes(
        &self,
        manifest: &Manifest,
    ) -> Result<(), RecoveryError> {
        let bucket = &self.cluster.bucket;
        let catalog = match LayerCatalog::load(bucket, manifest).await {
            Ok(catalog) => catalog,
            Err(error) => return Failure::from(error).into_damage().map(drop),
        };
        let mut unlisted = self.list_objects().await?;
        for layer in catalog.iter_layers(manifest) {
            unlisted.remove(&layer.get_key(self.id));
        }
        let mut layers = self.read_intact_layers(unlisted, manifest.page_size).await?;
        layers.retain(|_, layer| layer.descriptor.end_lsn > manifest.flushed.lsn);
        let keys = Vec::from_iter(layers.into_keys());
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
