//! Fills an unfinished import by writing to the cluster's bucket.
//!
//! Invariants:
//! - A move or a failover may attach the empty database at any time. Its owner ignores the uploads,
//!   because their names have [`RESTORED_GENERATION`].
//! - A manifest is replaced only while it is released, so no server has another view of it.
//! - The name and content of each upload depend only on the backup and the ids of the target
//!   and its origin, so concurrent calls never store different content under one name.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use futures::TryStreamExt;
use pagestore_client::{
    CreateOptions, DatabaseInfo, DatabaseState, DatabaseUpdate, RestoredSettings,
};
use pagestore_layers::{BlockAddress, LayerIdentity, rename_layer_file};
use pagestore_manifest::{
    CasOutcome, Extent, LayerDescriptor, LayerId, Manifest, ObjectName, Ownership,
    RESTORED_GENERATION, StoredManifest, get_layer_prefix, read_manifest, replace_copies,
    replace_manifest,
};
use pagestore_types::{ApiError, DatabaseId, DatabaseName, ErrorCode, LogId, PageSize};
use tokio::time::sleep;

use crate::{
    BackupId, BackupStore, Cluster, Job,
    layers::{LayerFile, create_absence_error, create_corruption_error, verify_uploads},
};

const MAX_MANIFEST_ATTEMPT_COUNT: usize = 16;
/// The controller deletes an import after at least 10 minutes without progress.
const IMPORT_RENEWAL_INTERVAL: Duration = Duration::from_secs(120);

/// Layer files by their keys in the backup bucket.
pub(super) type FileSet = BTreeMap<String, LayerFile>;
/// Has the same keys. A damaged file fails only the databases that list it.
pub(super) type UploadedLayers = BTreeMap<String, Result<UploadedLayer, ApiError>>;

/// The fields of a descriptor that a restore changes.
#[derive(Clone)]
pub(super) struct UploadedLayer {
    pub name: ObjectName,
    pub summary: Extent,
    pub byte_count: u64,
}

/// A layer id must be unique in the cluster, which may still have the original layer.
pub(super) fn create_object_name(database_id: DatabaseId, sequence: usize) -> ObjectName {
    let id = LayerId { log_id: LogId(database_id.0 as u64), sequence: sequence as u64 };
    ObjectName { generation: RESTORED_GENERATION, id }
}

fn create_deletion_error(id: DatabaseId) -> ApiError {
    ApiError::unavailable(format!("database {id} was deleted during the restore"))
}

pub(super) struct Restorer {
    pub store: BackupStore,
    pub cluster: Cluster,
    pub job: Job,
    pub backup_id: BackupId,
    pub keeps_history: bool,
}

impl Restorer {
    /// Creates an unfinished import, or returns the database that was created from the same `source`.
    pub async fn create_target(
        &self,
        name: &DatabaseName,
        source: &str,
        page_size: PageSize,
        restored_settings: Option<RestoredSettings>,
    ) -> Result<DatabaseInfo, ApiError> {
        let retention_s = restored_settings.and_then(|settings| settings.retention_s);
        let options = CreateOptions {
            page_size: Some(page_size),
            restored_settings,
            import_key: Some(format!("{source} in backup {}", self.backup_id)),
            ..CreateOptions::default()
        };
        let create_database = |retention_s| {
            let options = CreateOptions { retention_s, ..options.clone() };
            self.cluster.client.create_database(name.clone(), options)
        };
        let target = match create_database(retention_s).await {
            // The database of an earlier call may have another retention.
            Err(error) if error.code == ErrorCode::AlreadyExists && retention_s.is_some() => {
                create_database(None).await?
            }
            result => result?,
        };
        match target.state {
            DatabaseState::Deleting => Err(create_deletion_error(target.id)),
            _ => Ok(target),
        }
    }

    /// Leaves a database unchanged that a concurrent call has published.
    pub async fn set_protection(
        self: Arc<Self>,
        id: DatabaseId,
        is_protected: bool,
    ) -> Result<(), ApiError> {
        let is_protected = Some(is_protected);
        let update = DatabaseUpdate { is_protected, if_importing: true, ..Default::default() };
        self.cluster.client.update_database(id, update).await.map(drop)
    }

    /// Keeps the controller from deleting the import `id` as abandoned. It takes a rewritten record for progress,
    /// whereas the verification of an earlier call's uploads changes no object.
    pub async fn renew_import(&self, id: DatabaseId) -> Infallible {
        loop {
            sleep(IMPORT_RENEWAL_INTERVAL).await;
            let update = DatabaseUpdate { if_importing: true, ..Default::default() };
            // The restore itself finds a deletion, or an outage that lasts.
            _ = self.cluster.client.update_database(id, update).await;
        }
    }

    pub async fn read_live_manifest(&self, id: DatabaseId) -> Result<StoredManifest, ApiError> {
        let stored = read_manifest(&self.cluster.bucket, id).await?.ok_or_else(|| {
            ApiError::permission_denied(format!(
                "the bucket is not that of the cluster: it lacks the new database {id}"
            ))
        })?;
        if stored.manifest.owner.ownership == Ownership::Deleted {
            return Err(create_deletion_error(id));
        }
        Ok(stored)
    }

    /// Applies the idempotent `change` to the manifest of `target`.
    pub async fn update_manifest(
        &self,
        target: &DatabaseInfo,
        change: impl Fn(&mut Manifest),
    ) -> Result<(), ApiError> {
        let Cluster { client, bucket } = &self.cluster;
        let mut stored = self.read_live_manifest(target.id).await?;
        for _ in 0..MAX_MANIFEST_ATTEMPT_COUNT {
            let mut manifest = stored.manifest.clone();
            change(&mut manifest);
            if manifest == stored.manifest {
                // The copy exposes a store that goes back to the manifest of the empty database.
                return Ok(replace_copies(bucket, &manifest).await?);
            }
            if let Ownership::Owned { .. } = manifest.owner.ownership {
                client.open_database(target.id).await?.detach().await?;
            } else if let CasOutcome::Written(written) =
                replace_manifest(bucket, &stored, manifest).await?
            {
                stored = written;
                continue;
            }
            stored = self.read_live_manifest(target.id).await?;
        }
        Err(ApiError::unavailable(format!("the manifest of database {} keeps changing", target.id)))
    }

    /// Uploads those `files` as layers of `database_id` for whose key and new name `is_required` holds, unless
    /// an earlier call has. That call may have shared other layers, so a name depends on the index in `files`.
    pub async fn upload_layers(
        &self,
        database_id: DatabaseId,
        files: FileSet,
        is_required: impl Fn(&str, ObjectName) -> bool,
    ) -> Result<UploadedLayers, ApiError> {
        let assign_name = |(sequence, (source_key, file)): (usize, (String, LayerFile))| {
            let mut name = create_object_name(database_id, sequence);
            // Its durability delay is unknown until a server rewrites it.
            if file.descriptor.name.is_provisional() {
                name = name.into_provisional();
            }
            is_required(&source_key, name).then_some((name, source_key, file))
        };
        let files: Vec<_> = files.into_iter().enumerate().filter_map(assign_name).collect();
        if files.is_empty() {
            return Ok(UploadedLayers::new());
        }
        let prefix = get_layer_prefix(database_id);
        let objects = self.cluster.bucket.list(&prefix).await?;
        let sizes: BTreeMap<_, _> =
            objects.into_iter().map(|object| (object.key, object.byte_count)).collect();
        let upload_layer = |(name, source_key, file): (ObjectName, String, LayerFile)| {
            let key = format!("{prefix}{name}.{}", file.descriptor.get_extension());
            let existing_byte_count = sizes.get(&key).copied();
            let upload = LayerUpload { file, source_key, database_id, name, key };
            let (store, cluster, job) =
                (self.store.clone(), self.cluster.clone(), self.job.clone());
            async move {
                match upload.transfer_file(&store, &cluster, &job, existing_byte_count).await {
                    Err(error) if error.is_retryable() => Err(error),
                    result => Ok((upload, result)),
                }
            }
        };
        let uploads: Vec<_> = self.job.run_tasks(files, upload_layer).try_collect().await?;
        let stored_uploads = uploads.iter().filter(|(_, result)| result.is_ok());
        let keys = stored_uploads.map(|(upload, _)| upload.key.clone()).collect();
        self.verify_uploads(database_id, keys).await?;
        Ok(uploads.into_iter().map(|(upload, result)| (upload.source_key, result)).collect())
    }

    /// Fails unless the store that has the manifest of `id` has its layers or layer lists `keys`.
    pub async fn verify_uploads(&self, id: DatabaseId, keys: Vec<String>) -> Result<(), ApiError> {
        if keys.is_empty() {
            return Ok(());
        }
        self.read_live_manifest(id).await?;
        verify_uploads(&self.cluster.bucket, &get_layer_prefix(id), keys, &self.job).await
    }
}

struct LayerUpload {
    file: LayerFile,
    source_key: String,
    database_id: DatabaseId,
    name: ObjectName,
    key: String,
}

impl LayerUpload {
    async fn transfer_file(
        &self,
        store: &BackupStore,
        cluster: &Cluster,
        job: &Job,
        existing_byte_count: Option<u64>,
    ) -> Result<UploadedLayer, ApiError> {
        let Self { file, source_key, .. } = self;
        let address = BlockAddress::for_summary(&file.descriptor);
        let range = address.extent.get_range();
        let create_tail = |stored_summary: &[u8]| {
            let (summary, tail) = rename_layer_file(
                stored_summary,
                address,
                &file.identity,
                self.database_id,
                self.name,
            )
            .map_err(|error| create_corruption_error(source_key, &error))?;
            let byte_count = range.start + tail.len() as u64;
            Ok::<_, ApiError>((UploadedLayer { name: self.name, summary, byte_count }, tail))
        };
        if let Some(byte_count) = existing_byte_count {
            let permit = job.reserve_transfer(address.extent.length.into()).await;
            let (layer, _) =
                create_tail(&store.bucket.get_range(source_key, range.clone()).await?)?;
            drop(permit);
            if layer.byte_count == byte_count && self.is_intact(&layer, cluster, job).await {
                job.update_progress(|progress| progress.reused_bytes += byte_count);
                return Ok(layer);
            }
        }
        let content = file.read_content(&store.bucket, source_key, job).await?;
        let (content, _permit) = content.ok_or_else(|| create_absence_error(source_key))?;
        let (layer, tail) = create_tail(&content[range.start as usize..range.end as usize])?;
        cluster.bucket.put(&self.key, vec![content.slice(..range.start as usize), tail]).await?;
        Ok(layer)
    }

    /// Returns whether the object that an earlier call has uploaded is a readable, undamaged `layer`.
    async fn is_intact(&self, layer: &UploadedLayer, cluster: &Cluster, job: &Job) -> bool {
        let UploadedLayer { name, summary, byte_count } = *layer;
        let source = LayerDescriptor::clone(&self.file.descriptor);
        let file = LayerFile {
            descriptor: Arc::new(LayerDescriptor { name, summary, byte_count, ..source }),
            identity: LayerIdentity { database_id: self.database_id, name, ..self.file.identity },
        };
        matches!(file.read_uncounted_content(&cluster.bucket, &self.key, job).await, Ok(Some(_)))
    }
}
