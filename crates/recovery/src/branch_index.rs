//! Which database was made from which, as far as the manifest of either one still shows it.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use pagestore_bucket::Bucket;
use pagestore_manifest::{ManifestError, StoredManifest, list_database_ids, read_manifest};
use pagestore_types::DatabaseId;

use crate::{RecoveryError, cluster::DATABASE_CONCURRENCY};

pub(crate) struct BranchIndex {
    origin_ids: BTreeMap<DatabaseId, DatabaseId>,
}

impl BranchIndex {
    pub async fn load(bucket: &Bucket) -> Result<Self, RecoveryError> {
        let mut results = stream::iter(list_database_ids(bucket).await?)
            .map(|id| read_manifest(bucket, id))
            .buffered(DATABASE_CONCURRENCY);
        let mut origin_ids = BTreeMap::new();
        while let Some(result) = results.next().await {
            match result {
                Ok(Some(StoredManifest { manifest, .. })) => {
                    let id = manifest.database_id;
                    origin_ids.extend(manifest.origin_id.map(|origin_id| (id, origin_id)));
                    origin_ids.extend(manifest.branch_ids.iter().map(|&branch_id| (branch_id, id)));
                }
                Ok(None) | Err(ManifestError::Corrupt { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(Self { origin_ids })
    }

    pub fn get_origin_id(&self, id: DatabaseId) -> Option<DatabaseId> {
        self.origin_ids.get(&id).copied()
    }

    pub fn list_branch_ids(&self, id: DatabaseId) -> BTreeSet<DatabaseId> {
        let branches = self.origin_ids.iter().filter(|(_, origin_id)| **origin_id == id);
        branches.map(|(&branch_id, _)| branch_id).collect()
    }
}
