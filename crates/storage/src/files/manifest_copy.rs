//! Keeps one recent copy of the manifest among the layers, from which a lost one can be rebuilt.

use pagestore_bucket::ListedObject;
use pagestore_manifest::{Manifest, get_copy_key, parse_copy_version};
use pagestore_types::envelope::StoredFormat;

use super::LayerStore;
use crate::{Result, process::Priority};

impl LayerStore {
    /// Ensures that `manifest`, which must have been stored, or a later version has a copy.
    pub async fn store_manifest_copy(&self, priority: Priority, manifest: &Manifest) -> Result<()> {
        if self.objects.lock().copy_versions.last() < Some(&manifest.version) {
            let key = get_copy_key(self.database_id, manifest.version);
            self.put_object(priority, &key, manifest.encode()).await?;
            self.objects.lock().copy_versions.insert(manifest.version);
        }
        Ok(())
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
