//! Copies one manifest version of a database, with its layers.
//!
//! It pins no file, so an abandoned backup costs the cluster nothing. If compaction deletes a layer
//! first, the copy continues with a newer manifest, most of whose layers it already has.
//!
//! Invariant: each layer is copied once, however many branches list it concurrently.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::TryStreamExt;
use pagestore_client::{Database, DatabaseInfo};
use pagestore_layers::validate_descriptors;
use pagestore_manifest::{
    LayerCatalog, LayerId, LayerSet, Manifest, ManifestError, ObjectName, Ownership,
    get_manifest_key, read_existing_manifest,
};
use pagestore_types::{ApiError, CommitInfo, DatabaseId, ErrorCode, Lsn, VersionQuery};
use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::sleep};

use super::target_version::TargetVersion;
use crate::{
    BackedUpDatabase, BackupId, BackupStore, Cluster, Job,
    catalog::BackupRecord,
    index::DatabaseEntry,
    layers::{LayerFile, create_absence_error, create_corruption_error},
};

const MAX_ATTEMPT_COUNT: usize = 32;
/// Later attempts hold a version, which costs two writes of the manifest.
const UNHELD_ATTEMPT_COUNT: usize = 3;
const CONFIRMATION_DELAY: Duration = Duration::from_millis(100);

/// The backup that has uploaded a layer, or `None` if the cluster no longer had it.
type Location = Option<Arc<BackupId>>;

pub(super) struct DatabaseCopier {
    pub cluster: Cluster,
    store: BackupStore,
    pub job: Job,
    backup_id: Arc<BackupId>,
    /// The location and size of the objects that this backup may refer to without copying them.
    reusable_layers: BTreeMap<LayerId, (Arc<BackupId>, u64)>,
    copies: Mutex<BTreeMap<LayerId, Arc<OnceCell<Location>>>>,
}

impl DatabaseCopier {
    /// Finds what `bases` and earlier attempts have stored. What they have lost is copied again.
    pub async fn load(
        store: &BackupStore,
        cluster: &Cluster,
        job: &Job,
        backup_id: &BackupId,
        bases: &[BackupRecord],
    ) -> Result<Self, ApiError> {
        let backup_id = Arc::new(backup_id.clone());
        let mut layers_by_location = BTreeMap::from([(backup_id.clone(), BTreeSet::new())]);
        for base in bases {
            let Some(index) = store.read_intact_index(base).await? else { continue };
            for entry in index.entries {
                for (layer, location) in entry.manifest.layers.inline.iter().zip(entry.locations) {
                    layers_by_location.entry(location).or_default().insert(layer.name.id);
                }
            }
        }
        let mut reusable_layers = BTreeMap::new();
        for (location, layer_ids) in layers_by_location {
            for object in store.bucket.list(&location.get_prefix()).await? {
                if let Some(ObjectName { id, .. }) = ObjectName::parse(&object.key)
                    && (location == backup_id || layer_ids.contains(&id))
                {
                    reusable_layers.insert(id, (location.clone(), object.byte_count));
                }
            }
        }
        Ok(Self {
            cluster: cluster.clone(),
            store: store.clone(),
            job: job.clone(),
            backup_id,
            reusable_layers,
            copies: Mutex::default(),
        })
    }

    pub async fn copy_database(
        self: Arc<Self>,
        info: &DatabaseInfo,
    ) -> Result<DatabaseEntry, ApiError> {
        let database = self.cluster.client.open_database_from_info(info.clone());
        let mut target =
            TargetVersion::new(database.clone(), self.store.environment.generate_u64());
        let result = self.copy_version(info, &database, &mut target).await;
        target.release_hold().await;
        result
    }

    async fn copy_version(
        self: &Arc<Self>,
        info: &DatabaseInfo,
        database: &Database,
        target: &mut TargetVersion,
    ) -> Result<DatabaseEntry, ApiError> {
        let durable_lsn = database.get_status().await?.durable_lsn;
        let mut manifest = self.read_manifest(database).await?;
        if manifest.flushed.lsn < durable_lsn {
            database.flush().await?;
            manifest = self.read_manifest(database).await?;
        }
        let mut last_error = String::new();
        for attempt_index in 0..MAX_ATTEMPT_COUNT {
            if manifest.flushed.lsn < durable_lsn {
                return Err(ApiError::unavailable(format!(
                    "object {} ends below the durable LSN {durable_lsn} after a flush; the bucket \
                     may be a copy of the cluster's",
                    get_manifest_key(info.id)
                )));
            }
            if !has_commit(database, manifest.flushed).await? {
                // It may have expired since, or be a streamed commit that is not acknowledged yet.
                last_error = format!(
                    "the database lacks the last commit of object {}; the bucket may be a copy of \
                     the cluster's",
                    get_manifest_key(info.id)
                );
                sleep(CONFIRMATION_DELAY).await;
                manifest = self.read_manifest(database).await?;
                continue;
            }
            last_error = "compaction replaces the layers faster than they can be copied".into();
            if attempt_index >= UNHELD_ATTEMPT_COUNT {
                manifest = target.limit_manifest(manifest).await?;
            }
            let copies = target.hold_during(self.copy_layers(&manifest)).await?;
            let locations =
                manifest.layers.inline.iter().map(|layer| copies[&layer.name.id].clone());
            if let Some(locations) = locations.collect() {
                return Ok(DatabaseEntry {
                    database: describe_database(info, &manifest),
                    manifest,
                    locations,
                });
            }
            manifest = self.read_manifest(database).await?;
            let is_missing = |file: &LayerFile| copies.get(&file.identity.name.id) == Some(&None);
            if let Some(file) = LayerFile::iter_files(&manifest).find(is_missing) {
                let key = file.get_cluster_key();
                return Err(
                    confirm_corruption(database, create_absence_error(&key), Some(key)).await
                );
            }
        }
        Err(ApiError::unavailable(last_error))
    }

    /// Returns the current manifest with the content of its layer lists in `layers`.
    async fn read_manifest(&self, database: &Database) -> Result<Manifest, ApiError> {
        match self.read_stored_manifest(database.get_id()).await {
            Err(error) if error.code == ErrorCode::DataCorrupt => {
                Err(confirm_corruption(database, error, None).await)
            }
            result => result,
        }
    }

    async fn read_stored_manifest(&self, id: DatabaseId) -> Result<Manifest, ApiError> {
        let (bucket, mut suspect_version) = (&self.cluster.bucket, None);
        loop {
            let manifest = read_existing_manifest(bucket, id).await?.manifest;
            if manifest.owner.ownership == Ownership::Deleted {
                return Err(ApiError::database_not_found(format!("database {id} is deleted")));
            }
            let catalog = match LayerCatalog::load(bucket, &manifest).await {
                Err(ManifestError::MissingLayerList { .. })
                    if suspect_version.replace(manifest.version) != Some(manifest.version) =>
                {
                    continue;
                }
                result => result?,
            };
            let layers: Vec<_> = catalog.iter_layers(&manifest).cloned().collect();
            validate_descriptors(&manifest, layers.iter().map(Arc::as_ref))
                .map_err(|error| create_corruption_error(&get_manifest_key(id), &error))?;
            let may_have_orphans = manifest.layers.may_have_orphans;
            let layers = LayerSet { may_have_orphans, ..LayerSet::from_inline(layers) };
            return Ok(Manifest { layers, ..manifest });
        }
    }

    async fn copy_layers(
        self: &Arc<Self>,
        manifest: &Manifest,
    ) -> Result<BTreeMap<LayerId, Location>, ApiError> {
        let mut files: Vec<_> = LayerFile::iter_files(manifest).collect();
        // The newest layers are the first to be compacted.
        files.sort_by_key(|file| Reverse(file.descriptor.end_lsn));
        let copy_once = |file: LayerFile| {
            let (copier, id) = (self.clone(), file.identity.name.id);
            let copy = self.copies.lock().entry(id).or_default().clone();
            async move { Ok((id, copy.get_or_try_init(|| copier.copy_layer(&file)).await?.clone())) }
        };
        self.job.run_tasks(files, copy_once).try_collect().await
    }

    async fn copy_layer(&self, file: &LayerFile) -> Result<Location, ApiError> {
        if let Some((location, byte_count)) = self.reusable_layers.get(&file.identity.name.id)
            && *byte_count == file.descriptor.byte_count
            && self.is_intact(file, location).await
        {
            self.job.update_progress(|progress| progress.reused_bytes += byte_count);
            return Ok(Some(location.clone()));
        }
        let key = file.get_cluster_key();
        let Some((content, _permit)) =
            file.read_content(&self.cluster.bucket, &key, &self.job).await?
        else {
            return Ok(None);
        };
        self.store.bucket.put(&file.get_backup_key(&self.backup_id), content).await?;
        Ok(Some(self.backup_id.clone()))
    }

    /// Returns whether the backup `location` has a readable, undamaged copy of `file`.
    async fn is_intact(&self, file: &LayerFile, location: &BackupId) -> bool {
        let key = file.get_backup_key(location);
        let result = file.read_uncounted_content(&self.store.bucket, &key, &self.job).await;
        matches!(result, Ok(Some(_)))
    }
}

/// Returns `error` unless the owner disagrees. Unlike a backup, a server notices an older copy of the store.
async fn confirm_corruption(
    database: &Database,
    error: ApiError,
    layer_key: Option<String>,
) -> ApiError {
    apply_verification(error, database.verify_objects(layer_key).await)
}

fn apply_verification(error: ApiError, verification: Result<(), ApiError>) -> ApiError {
    let reason = match verification {
        Err(reply) if reply.code == ErrorCode::DataCorrupt => return error,
        // A server of release 0.5.0 lacks the request.
        Err(reply) if reply.code == ErrorCode::InvalidArgument => {
            "cannot confirm this error until it is upgraded"
        }
        Err(reply) => return reply,
        Ok(()) => "does not confirm this error",
    };
    ApiError::unavailable(format!(
        "the database's server {reason}, so the bucket may be a copy of the cluster's: {}",
        error.message
    ))
}

/// A cluster on a copy of the bucket reaches the same LSNs with other commits, whose times differ.
async fn has_commit(database: &Database, commit: CommitInfo) -> Result<bool, ApiError> {
    if commit.lsn == Lsn(0) {
        return Ok(true);
    }
    match database.find_version(VersionQuery::Lsn(commit.lsn)).await {
        Err(error) if error.code == ErrorCode::LsnExpired => Ok(false),
        result => Ok(result? == commit),
    }
}

fn describe_database(info: &DatabaseInfo, manifest: &Manifest) -> BackedUpDatabase {
    BackedUpDatabase {
        name: info.name.clone(),
        id: info.id,
        lsn: manifest.flushed.lsn,
        oldest_lsn: manifest.oldest_lsn,
        stored_bytes: manifest.layers.inline.iter().map(|layer| layer.byte_count).sum(),
        is_protected: info.is_protected,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_lacks_the_verification_confirms_no_damage() {
        let refusal = ApiError::new(ErrorCode::InvalidArgument, "unknown variant `verify_objects`");
        let error = apply_verification(create_absence_error("layer-key"), Err(refusal));
        assert_eq!(error.code, ErrorCode::Unavailable);
        assert!(error.message.contains("layer-key"), "{error}");
    }
}
