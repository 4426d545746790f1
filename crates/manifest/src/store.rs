//! Reads and conditional writes of manifests.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use pagestore_bucket::{Bucket, BucketError, ObjectVersion, StoredObject, WriteOutcome};
use pagestore_types::{
    ApiError, DatabaseId, LogId, PageSize, ServerAddress,
    envelope::{FormatError, StoredFormat},
};

use crate::{
    Manifest, Ownership,
    copy::{find_latest_copy_version, store_copy},
    get_manifest_key, read_manifest_copy,
    references::find_branch_ids,
};

#[derive(Debug, thiserror::Error)]
pub enum ManifestError {
    #[error(transparent)]
    Bucket(#[from] BucketError),
    #[error("object {key} is corrupt: {source}")]
    Corrupt { key: String, source: FormatError },
    /// This is corruption only if the manifest that names the list is still current.
    #[error("layer list {key} does not exist")]
    MissingLayerList { key: String },
    #[error("the manifest of branch {id} {PENDING_BRANCH_TEXT}")]
    PendingBranch { id: DatabaseId },
}

const PENDING_BRANCH_TEXT: &str = "has not been created yet, or keeps changing";

impl ManifestError {
    /// Returns whether `error` was converted from [`Self::PendingBranch`].
    pub fn is_pending_branch(error: &ApiError) -> bool {
        error.message.contains(PENDING_BRANCH_TEXT)
    }
}

impl From<ManifestError> for ApiError {
    fn from(error: ManifestError) -> Self {
        match error {
            ManifestError::Bucket(error) => error.into(),
            ManifestError::PendingBranch { .. } => Self::unavailable(error.to_string()),
            _ => Self::data_corrupt(error.to_string()),
        }
    }
}

/// A manifest with the object version that a CAS must name to replace it.
#[derive(Clone, Debug)]
pub struct StoredManifest {
    pub manifest: Manifest,
    pub object_version: ObjectVersion,
}

impl StoredManifest {
    /// Fails if the store has gone back to a manifest before `known_version`.
    pub fn check_version(&self, known_version: u64) -> Result<(), ManifestError> {
        let Manifest { database_id, version, .. } = self.manifest;
        if version < known_version {
            let key = get_manifest_key(database_id);
            let source = FormatError::Malformed(format!(
                "it has version {version}, although version {known_version} was stored"
            ));
            return Err(ManifestError::Corrupt { key, source });
        }
        Ok(())
    }
}

#[derive(Debug)]
pub enum CasOutcome {
    Written(StoredManifest),
    /// Another write won. This is the manifest that was read afterwards.
    Conflict(StoredManifest),
}

fn decode_manifest(
    database_id: DatabaseId,
    object: StoredObject,
) -> Result<StoredManifest, ManifestError> {
    let manifest = Manifest::decode(&object.content)
        .and_then(|manifest| match manifest.database_id {
            id if id == database_id => Ok(manifest),
            id => Err(FormatError::Malformed(format!("it belongs to database {id}"))),
        })
        .map_err(|source| ManifestError::Corrupt { key: get_manifest_key(database_id), source })?;
    Ok(StoredManifest { manifest, object_version: object.version })
}

fn decode_outcome(manifest: Manifest, outcome: WriteOutcome) -> Result<CasOutcome, ManifestError> {
    match outcome {
        WriteOutcome::Written(object_version) => {
            Ok(CasOutcome::Written(StoredManifest { manifest, object_version }))
        }
        WriteOutcome::Conflict(Some(object)) => {
            let stored = decode_manifest(manifest.database_id, object)?;
            // An earlier attempt of this write has other bytes if the level has risen since.
            let format_level = stored.manifest.format_level;
            let is_own_write = format_level < manifest.format_level
                && stored.manifest == Manifest { format_level, ..manifest.clone() };
            Ok(if is_own_write {
                let manifest = Manifest { format_level, ..manifest };
                CasOutcome::Written(StoredManifest { manifest, ..stored })
            } else {
                CasOutcome::Conflict(stored)
            })
        }
        WriteOutcome::Conflict(None) => Err(ManifestError::Corrupt {
            key: get_manifest_key(manifest.database_id),
            source: FormatError::Malformed("the object has been removed".into()),
        }),
    }
}

/// Reads the manifest of a database that has been created. Even a deleted one has a manifest, so
/// its absence is damage (I12).
pub async fn read_existing_manifest(
    bucket: &Bucket,
    database_id: DatabaseId,
) -> Result<StoredManifest, ApiError> {
    let stored = read_manifest(bucket, database_id).await?;
    stored.ok_or_else(|| {
        ApiError::data_corrupt(format!(
            "object {} does not exist: it is lost, or this cluster never had the database",
            get_manifest_key(database_id)
        ))
    })
}

/// Returns `None` if the database has never been created, or its manifest is lost.
pub async fn read_manifest(
    bucket: &Bucket,
    database_id: DatabaseId,
) -> Result<Option<StoredManifest>, ManifestError> {
    let object = bucket.get(&get_manifest_key(database_id)).await?;
    object.map(|object| decode_manifest(database_id, object)).transpose()
}

/// Stores the first manifest of a database unless one exists, and then its copy.
pub async fn create_manifest(
    bucket: &Bucket,
    mut manifest: Manifest,
) -> Result<CasOutcome, ManifestError> {
    manifest.raise_format_level(bucket.get_format_level());
    let outcome = bucket.create(&get_manifest_key(manifest.database_id), manifest.encode()).await?;
    let outcome = decode_outcome(manifest, outcome)?;
    let (CasOutcome::Written(stored) | CasOutcome::Conflict(stored)) = &outcome;
    // An earlier attempt may have ended before this. Later versions are copied by their owner.
    if stored.manifest.version == 0 && stored.manifest.owner.ownership != Ownership::Deleted {
        store_copy(bucket, &stored.manifest).await?;
    }
    Ok(outcome)
}

/// Stores the first manifest of a branch or an undeleted database, unless another attempt has. Fails
/// with `already_exists` if that attempt has abandoned the creation.
pub async fn create_derived_manifest(bucket: &Bucket, manifest: Manifest) -> Result<(), ApiError> {
    let (CasOutcome::Written(stored) | CasOutcome::Conflict(stored)) =
        create_manifest(bucket, manifest).await?;
    ensure_not_abandoned(&stored.manifest)
}

/// Checks the manifest that a branch or an undelete has found under its new id.
pub fn ensure_not_abandoned(manifest: &Manifest) -> Result<(), ApiError> {
    if manifest.owner.ownership == Ownership::Deleted {
        return Err(ApiError::already_exists(format!(
            "an earlier attempt has abandoned the creation of database id {}",
            manifest.database_id
        )));
    }
    Ok(())
}

/// Replaces `current` by `next`, which gets the next version number. After an error the write may
/// still take effect.
pub async fn replace_manifest(
    bucket: &Bucket,
    current: &StoredManifest,
    mut next: Manifest,
) -> Result<CasOutcome, ManifestError> {
    next.version = current.manifest.version + 1;
    next.raise_format_level(current.manifest.format_level.max(bucket.get_format_level()));
    let key = get_manifest_key(next.database_id);
    let outcome = bucket.replace(&key, &current.object_version, next.encode()).await?;
    let outcome = decode_outcome(next, outcome)?;
    if let CasOutcome::Conflict(winner) = &outcome {
        winner.check_version(current.manifest.version)?;
    }
    Ok(outcome)
}

/// Why an owner can acknowledge no further commit of a database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnerEnd {
    /// Its attachment has shut down, so it serves no read either.
    Confirmed,
    /// Its log is sealed. It may serve reads until its lease ends.
    Sealed,
}

/// Marks a database as purged, even one whose creation has not reached its manifest. Returns the
/// `former_owners` of the tombstone, whose leases must end before the deletion is reported.
///
/// While the database is owned, `ensure_owner_stopped` gets the owner with each inherited log and with
/// its own, concurrently. It must return `Ok` only if no further commit of the database can be acknowledged from
/// that log: it is sealed, or the attachment has shut down. The followers of that owner and of earlier
/// ones must have ended too.
pub async fn write_tombstone<E, F>(
    bucket: &Bucket,
    database_id: DatabaseId,
    mut ensure_owner_stopped: impl FnMut(ServerAddress, LogId) -> F,
) -> Result<BTreeSet<LogId>, E>
where
    E: From<ManifestError>,
    F: Future<Output = Result<OwnerEnd, E>>,
{
    let (mut current, copy_version) = futures::try_join!(
        read_manifest(bucket, database_id),
        find_latest_copy_version(bucket, database_id)
    )?;
    loop {
        let outcome = match &current {
            None => {
                let mut tombstone = Manifest::new(database_id, PageSize::DEFAULT, None, None);
                tombstone.mark_deleted();
                tombstone.branch_ids = find_branch_ids(bucket, database_id).await?;
                create_manifest(bucket, tombstone).await?
            }
            Some(stored) => {
                let mut tombstone = stored.manifest.clone();
                match &stored.manifest.owner.ownership {
                    Ownership::Deleted if tombstone.is_purged() => {
                        return Ok(tombstone.owner.former_owners);
                    }
                    // No lease is renewed while this version of the manifest is current.
                    Ownership::Released { .. } if stored.manifest.owner.may_have_followers => {
                        tokio::time::sleep(crate::FOLLOWER_LEASE_DURATION).await;
                    }
                    Ownership::Deleted | Ownership::Released { .. } => {}
                    Ownership::Owned { server, log_id } => {
                        let streams = stored.manifest.owner.list_log_streams().into_iter();
                        let stops =
                            streams.map(|it| ensure_owner_stopped(server.clone(), it.log_id));
                        if try_join_all(stops).await?.last() == Some(&OwnerEnd::Sealed) {
                            let level = tombstone.format_level.max(bucket.get_format_level());
                            tombstone.owner.add_former_owner(*log_id, level);
                        }
                    }
                }
                tombstone.mark_deleted();
                // A manifest that has gone back lacks its later branches, whose layers must stay.
                if let Some(version) = copy_version.filter(|&it| it > stored.manifest.version) {
                    let later_ids = match read_manifest_copy(bucket, database_id, version).await {
                        Ok(Some(copy)) => copy.manifest.branch_ids,
                        Err(error @ ManifestError::Bucket(_)) => return Err(error.into()),
                        _ => find_branch_ids(bucket, database_id).await?,
                    };
                    tombstone.branch_ids.extend(later_ids);
                }
                replace_manifest(bucket, stored, tombstone).await?
            }
        };
        match outcome {
            CasOutcome::Written(stored) => return Ok(stored.manifest.owner.former_owners),
            CasOutcome::Conflict(stored) => current = Some(stored),
        }
    }
}

/// Returns, in ascending order, the ids of all databases that have an object, deleted ones included.
pub async fn list_database_ids(bucket: &Bucket) -> Result<Vec<DatabaseId>, BucketError> {
    let list_ids = |digit: u8| async move {
        let names = bucket.list_directories(&format!("databases/{digit:x}")).await?;
        let ids = names.into_iter().filter_map(|name| format!("{digit:x}{name}").parse().ok());
        Ok::<Vec<DatabaseId>, BucketError>(ids.collect())
    };
    Ok(futures::future::try_join_all((0..16).map(list_ids)).await?.concat())
}
