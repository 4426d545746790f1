//! Keeps one recent copy of the manifest among the layers, from which a lost one can be rebuilt.

use std::sync::atomic::Ordering;

use pagestore_bucket::ListedObject;
use pagestore_manifest::{Manifest, ManifestCopy, get_copy_key, parse_copy_version};

use super::LayerStore;
use crate::{Result, process::Priority};

impl LayerStore {
    /// Ensures that `manifest`, which must have been stored, or a later version has a copy.
    pub async fn store_manifest_copy(&self, priority: Priority, manifest: &Manifest) -> Result<()> {
        if self.objects.lock().copy_versions.last() < Some(&manifest.version) {
            let key = get_copy_key(self.database_id, manifest.version);
            let content = ManifestCopy::encode_manifest(manifest, self.get_format_level());
            self.put_object(priority, &key, content).await?;
            self.objects.lock().copy_versions.insert(manifest.version);
        }
        self.has_generation_copy
            .fetch_or(manifest.generation == self.generation, Ordering::Release);
        Ok(())
    }

    /// Returns whether a copy exposes any manifest of an earlier generation. Such a manifest does not
    /// name this process's log, so no entry of that log is acknowledged before.
    pub fn has_generation_copy(&self) -> bool {
        self.has_generation_copy.load(Ordering::Acquire)
    }

    pub fn record_manifest_copies(&self, objects: &[ListedObject]) {
        let versions = objects.iter().filter_map(|object| parse_copy_version(&object.key));
        self.objects.lock().copy_versions.extend(versions);
    }

    /// Returns the versions of all known copies but the newest.
    pub fn list_obsolete_copies(&self) -> Vec<u64> {
        self.objects.lock().copy_versions.iter().rev().skip(1).copied().collect()
    }
}
