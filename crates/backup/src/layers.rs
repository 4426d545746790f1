//! Reads layer files from either bucket, and verifies every block against the manifest's checksum.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::TryStreamExt;
use pagestore_bucket::{Bucket, BucketError};
use pagestore_layers::{BlockAddress, LayerIdentity, verify_layer_file};
use pagestore_manifest::{LayerDescriptor, Manifest};
use pagestore_types::{ApiError, envelope::FormatError};
use tokio::sync::SemaphorePermit;

use crate::{BackupId, Job};

#[derive(Clone)]
pub(crate) struct LayerFile {
    pub descriptor: Arc<LayerDescriptor>,
    /// It names the database that wrote the file, so it is the same for all branches.
    pub identity: LayerIdentity,
}

impl LayerFile {
    /// `manifest` must have no layer lists.
    pub fn iter_files(manifest: &Manifest) -> impl Iterator<Item = Self> {
        manifest.layers.inline.iter().map(|descriptor| Self {
            descriptor: descriptor.clone(),
            identity: LayerIdentity {
                database_id: descriptor.get_database_id(manifest.database_id),
                name: descriptor.name,
                page_size: manifest.page_size,
            },
        })
    }

    pub fn get_cluster_key(&self) -> String {
        self.descriptor.get_key(self.identity.database_id)
    }

    pub fn get_backup_key(&self, location: &BackupId) -> String {
        location.get_prefix() + &self.get_cluster_key()
    }

    /// Returns `None` if `key` does not exist. The permit accounts for the memory of the content.
    pub async fn read_content<'a>(
        &self,
        bucket: &Bucket,
        key: &str,
        job: &'a Job,
    ) -> Result<Option<(Bytes, SemaphorePermit<'a>)>, ApiError> {
        let content = self.read_uncounted_content(bucket, key, job).await?;
        if content.is_some() {
            job.update_progress(|progress| {
                progress.transferred_bytes += self.descriptor.byte_count
            });
        }
        Ok(content)
    }

    /// Like [`Self::read_content`], without adding to the job's `transferred_bytes`.
    pub async fn read_uncounted_content<'a>(
        &self,
        bucket: &Bucket,
        key: &str,
        job: &'a Job,
    ) -> Result<Option<(Bytes, SemaphorePermit<'a>)>, ApiError> {
        let permit = job.reserve_transfer(self.descriptor.byte_count).await;
        let Some(object) = bucket.get(key).await? else { return Ok(None) };
        verify_layer_file(
            &object.content,
            BlockAddress::for_summary(&self.descriptor),
            &self.identity,
        )
        .map_err(|error| create_corruption_error(key, &error))?;
        Ok(Some((object.content, permit)))
    }
}

/// Fails unless `bucket` lists and serves all `keys`, which start with `prefix`. An upload succeeds also in a
/// copy that has replaced the store for a time. So may these requests, so the publication needs its own proof.
pub(crate) async fn verify_uploads(
    bucket: &Bucket,
    prefix: &str,
    keys: Vec<String>,
    job: &Job,
) -> Result<(), ApiError> {
    let listed_keys = BTreeSet::from_iter(bucket.list(prefix).await?.into_iter().map(|it| it.key));
    let verify_upload = |key: String| {
        let (bucket, is_listed) = (bucket.clone(), listed_keys.contains(&key));
        let job = job.clone();
        async move {
            let _permit = job.reserve_transfer(1).await;
            match bucket.get_range(&key, 0..1).await {
                Ok(_) if is_listed => Ok(()),
                Ok(_) | Err(BucketError::NotFound { .. }) => Err(ApiError::unavailable(format!(
                    "object {key} does not exist after its upload, which may have reached a copy of \
                     the store"
                ))),
                Err(error) => Err(error.into()),
            }
        }
    };
    job.run_tasks(keys, verify_upload).try_collect().await
}

pub(crate) fn create_corruption_error(key: &str, cause: &FormatError) -> ApiError {
    ApiError::data_corrupt(format!("object {key} is corrupt: {cause}"))
}

pub(crate) fn create_absence_error(key: &str) -> ApiError {
    ApiError::data_corrupt(format!("object {key} does not exist"))
}
