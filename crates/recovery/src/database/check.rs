//! Looks for evidence that a manifest is damaged or outdated. It changes nothing.

use pagestore_manifest::{
    Manifest, Ownership, RESTORED_GENERATION, StoredManifest, get_copy_key, read_manifest,
};

use super::{DatabaseRecovery, Failure, find_copy_version, is_restored, is_superseded};
use crate::RecoveryError;

#[derive(Default)]
pub(super) struct ManifestCheck {
    /// Present if the manifest is readable, whether or not it passes.
    pub stored: Option<StoredManifest>,
    pub problem: Option<String>,
    /// A later version has provably been stored.
    pub is_outdated: bool,
    /// The only evidence is a layer with a later commit, and no copy of the manifest is later.
    pub has_unlisted_commit: bool,
}

impl DatabaseRecovery<'_> {
    pub(super) async fn check_manifest(&self) -> Result<ManifestCheck, RecoveryError> {
        let mut check = ManifestCheck::default();
        if let Err(failure) = self.run_checks(&mut check).await {
            check.problem = Some(failure.into_damage()?);
        }
        Ok(check)
    }

    async fn run_checks(&self, check: &mut ManifestCheck) -> Result<(), Failure> {
        let stored = read_manifest(&self.cluster.bucket, self.id).await?;
        let stored = stored.ok_or_else(|| Failure::Damage("it does not exist".into()))?;
        let manifest = &check.stored.insert(stored).manifest;
        if manifest.is_purged() {
            return Ok(());
        }
        let mut evidence = self.find_later_version(manifest).await?;
        if evidence.is_none() {
            evidence = self.find_later_commit(manifest).await?;
            check.has_unlisted_commit = evidence.is_some()
                && manifest.owner.ownership != Ownership::Deleted
                && !self.catalog.excludes_database(self.id)
                && find_copy_version(&self.list_objects().await?).is_some();
        }
        check.is_outdated = evidence.is_some();
        match evidence {
            Some(evidence) => Err(Failure::Damage(format!("it is older than {evidence}"))),
            None if manifest.deletion.is_none() && self.catalog.excludes_database(self.id) => Err(
                Failure::Damage("it is no tombstone, and the catalog lacks its database".into()),
            ),
            None => Ok(()),
        }
    }

    /// Describes what only a later version of `manifest` can have caused.
    async fn find_later_version(&self, manifest: &Manifest) -> Result<Option<String>, Failure> {
        let (id, catalog) = (self.id, self.catalog);
        if manifest.deletion.is_none()
            && (catalog.get_deletion(id).is_some() || catalog.is_purge_pending(id))
        {
            return Ok(Some("the deletion of its database".into()));
        }
        let objects = self.list_objects().await?;
        if let Some(version) = find_copy_version(&objects).filter(|&it| it > manifest.version) {
            return Ok(Some(get_copy_key(id, version)));
        }
        if manifest.owner.generation < RESTORED_GENERATION
            && catalog.is_published(id)
            && let Some(key) = objects.into_keys().find(|key| is_restored(key))
        {
            return Ok(Some(key));
        }
        Ok(None)
    }

    /// Returns the key of a layer that neither the layers of `manifest` nor its log reach. Fails if a layer is missing.
    async fn find_later_commit(&self, manifest: &Manifest) -> Result<Option<String>, Failure> {
        let mut unlisted = self.list_unlisted_objects(manifest).await?;
        unlisted.retain(|key, _| !is_superseded(key, manifest));
        // The commits of a flush that did not finish may be lost with a log. Its salvage reports that.
        if !self.logs.are_intact(&manifest.owner.list_log_streams()) {
            return Ok(None);
        }
        let last_lsn = self.find_last_logged_lsn(manifest).await?;
        let layers = self.read_intact_layers(unlisted, manifest.page_size).await?;
        Ok(layers.into_iter().rfind(|(_, it)| it.descriptor.end_lsn > last_lsn).map(|(key, _)| key))
    }
}
