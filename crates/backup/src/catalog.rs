//! The catalog: the one mutable object of a backup bucket. It changes only by compare-and-swap.
//!
//! Invariants, which let creations and deletions overlap without a lock or a clock:
//! - A backup is in the catalog before it has an object, and its id is never reused.
//! - It uploads only below its own prefix.
//! - It refers only to its own objects and to those that its *bases* refer to.
//! - Its bases stay in the catalog for as long as it is unfinished.

use std::{
    fmt,
    str::FromStr,
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use pagestore_bucket::{ObjectVersion, StoredObject, WriteOutcome};
use pagestore_platform::Environment;
use pagestore_store_identity::CLUSTER_KEY;
use pagestore_types::{ApiError, ClusterId, Timestamp, envelope::StoredFormat};
use serde::{Deserialize, Serialize};

use crate::{BackupStore, store::ClusterIdentity};

const CATALOG_KEY: &str = "backup-catalog";
const CATALOG_COPY_KEY: &str = "backup-catalog-copy";
pub(crate) const BACKUP_PREFIX: &str = "backups/";
const MAX_ID_BYTES: usize = 64;

pub(crate) fn format_time(time: Timestamp) -> String {
    humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(time.0)).to_string()
}

fn is_hexadecimal(text: &str, length: usize) -> bool {
    text.len() == length && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// The time of a backup's first start, random digits, and the checksum of the cluster's location. As
/// an argument it may be `latest`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BackupId(String);

impl BackupId {
    /// Returns the argument that selects the newest complete backup.
    pub fn select_latest() -> Self {
        Self("latest".into())
    }

    pub(crate) fn generate(environment: &Environment, cluster: ClusterIdentity) -> Self {
        let time = format_time(environment.get_wall_time()).replace(['-', ':'], "");
        let suffix = cluster.location_checksum.map(|checksum| format!("-{checksum:08x}"));
        let random_number = environment.generate_u64() as u32;
        Self(format!("{time:.15}Z-{random_number:08x}{}", suffix.unwrap_or_default()))
    }

    /// Returns the backup that has written `key`, or `None` if the key has no form that a backup writes.
    pub(crate) fn extract_from_key(key: &str) -> Option<Self> {
        let (id, path) = key.strip_prefix(BACKUP_PREFIX)?.split_once('/')?;
        let is_known_path = match path.split('/').collect::<Vec<_>>()[..] {
            ["index", hash] => is_hexadecimal(hash, 64),
            ["databases", database_id, _, ..] => is_hexadecimal(database_id, 32),
            _ => false,
        };
        Self::parse_generated(id).filter(|_| is_known_path)
    }

    /// Returns `None` unless `text` has the form of a result of [`Self::generate`].
    fn parse_generated(text: &str) -> Option<Self> {
        let (time, suffixes) = text.split_once("Z-")?;
        let is_generated =
            time.len() == 15 && suffixes.split('-').all(|suffix| is_hexadecimal(suffix, 8));
        text.parse().ok().filter(|_| is_generated)
    }

    pub(crate) fn get_prefix(&self) -> String {
        format!("{BACKUP_PREFIX}{self}/")
    }
}

impl fmt::Display for BackupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

impl FromStr for BackupId {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        if (1..=MAX_ID_BYTES).contains(&text.len())
            && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
        {
            return Ok(Self(text.into()));
        }
        Err(ApiError::invalid_argument(format!("{text:.80?} is neither a backup id nor `latest`")))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BackupState {
    /// It is running or was interrupted. The next backup of its cluster resumes it.
    Unfinished,
    /// It lacks the databases that have failed.
    Partial,
    Complete,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupInfo {
    pub id: BackupId,
    pub cluster_id: ClusterId,
    pub state: BackupState,
    /// Each database has every commit that was acknowledged before this RFC 3339 time.
    pub start_time: String,
    pub database_count: usize,
    /// The size of its layers, including those that it shares with other backups.
    pub stored_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BackupRecord {
    pub info: BackupInfo,
    /// Empty once the backup is finished.
    pub base_ids: Vec<BackupId>,
    /// The BLAKE3 hash of each part of the index. An unfinished backup has them while its uploads are checked.
    pub index_hashes: Vec<[u8; 32]>,
}

impl BackupRecord {
    pub fn is_finished(&self) -> bool {
        self.info.state != BackupState::Unfinished
    }

    pub fn get_cluster(&self) -> ClusterIdentity {
        let suffix = self.info.id.0.split('-').nth(2);
        let location_checksum = suffix.and_then(|digits| u32::from_str_radix(digits, 16).ok());
        ClusterIdentity { id: self.info.cluster_id, location_checksum }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Catalog {
    /// Increases with every write, so that no two versions have the same ETag.
    pub version: u64,
    /// Oldest first.
    pub backups: Vec<BackupRecord>,
}

impl StoredFormat for Catalog {
    const MAGIC: [u8; 4] = *b"PSBC";
    const FORMAT_VERSION: u32 = 1;
}

impl Catalog {
    pub fn find_backup(&self, id: &BackupId) -> Result<&BackupRecord, ApiError> {
        let mut records = self.backups.iter().rev();
        if *id != BackupId::select_latest() {
            let record = records.find(|record| record.info.id == *id);
            return record
                .ok_or_else(|| ApiError::invalid_argument(format!("backup {id} does not exist")));
        }
        let mut records = records.filter(|record| record.info.state == BackupState::Complete);
        let latest = (records.next()).ok_or_else(|| {
            ApiError::invalid_argument("the backup bucket has no complete backup")
        })?;
        if let Some(other) =
            records.find(|record| !record.get_cluster().may_equal(latest.get_cluster()))
        {
            return Err(ApiError::invalid_argument(format!(
                "`latest` is ambiguous, because the bucket has backups of several clusters, such \
                 as {} and {}; use an id",
                latest.info.id, other.info.id
            )));
        }
        Ok(latest)
    }
}

impl BackupStore {
    /// Returns all backups, oldest first.
    pub async fn list_backups(&self) -> Result<Vec<BackupInfo>, ApiError> {
        let catalog = self.read_catalog_for_lookup().await?;
        Ok(catalog.backups.into_iter().map(|record| record.info).collect())
    }

    /// Reads the catalog for a change. It needs the copy, because it must not be outdated.
    pub(crate) async fn read_catalog(&self) -> Result<(Catalog, Option<ObjectVersion>), ApiError> {
        self.read_catalog_after_copy(self.read_catalog_copy().await?).await
    }

    /// Does without a copy that the store cannot read, so that a restore does not depend on it.
    pub(crate) async fn read_catalog_for_lookup(&self) -> Result<Catalog, ApiError> {
        let copy = self.read_catalog_copy().await.unwrap_or(None);
        Ok(self.read_catalog_after_copy(copy).await?.0)
    }

    async fn read_catalog_copy(&self) -> Result<Option<StoredObject>, ApiError> {
        let error = match self.bucket.get(CATALOG_COPY_KEY).await {
            Ok(copy) => return Ok(copy),
            Err(error) => ApiError::from(error),
        };
        let message = format!(
            "{}; if the store fails only for object {CATALOG_COPY_KEY}, remove it, and the next \
             change writes it again",
            error.message
        );
        Err(ApiError { message, ..error })
    }

    async fn read_catalog_after_copy(
        &self,
        copy: Option<StoredObject>,
    ) -> Result<(Catalog, Option<ObjectVersion>), ApiError> {
        let create_damage_error = |cause: &dyn fmt::Display| {
            ApiError::data_corrupt(format!(
                "object {CATALOG_KEY} of the backup bucket is damaged ({cause}); replace it by \
                 {CATALOG_COPY_KEY}"
            ))
        };
        // The copy is written second and read first, so it is later only if the catalog has gone back.
        let copy = copy.and_then(|copy| Catalog::decode(&copy.content).ok());
        let mut object = self.bucket.get(CATALOG_KEY).await?;
        if object.is_none() && copy.is_none() {
            if self.bucket.get(CLUSTER_KEY).await?.is_some() {
                let message =
                    "the backup bucket belongs to a cluster; backups need their own bucket";
                return Err(ApiError::invalid_argument(message));
            }
            let names = self.bucket.list_directories(BACKUP_PREFIX).await?;
            if names.iter().all(|name| BackupId::parse_generated(name).is_none()) {
                return Ok((Catalog::default(), None));
            }
            // The first backup may have started since the first read.
            object = self.bucket.get(CATALOG_KEY).await?;
        }
        let object = object.ok_or_else(|| create_damage_error(&"it does not exist"))?;
        let catalog =
            Catalog::decode(&object.content).map_err(|error| create_damage_error(&error))?;
        if let Some(copy) = copy.filter(|copy| copy.version > catalog.version) {
            return Err(create_damage_error(&format!(
                "it has version {}, and its copy has version {}",
                catalog.version, copy.version
            )));
        }
        Ok((catalog, Some(object.version)))
    }

    /// Applies `change` atomically. After a lost response it may be applied to its own result.
    pub(crate) async fn update_catalog<T>(
        &self,
        mut change: impl FnMut(&mut Catalog) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        loop {
            let (current, object_version) = self.read_catalog().await?;
            let mut catalog = current.clone();
            let result = change(&mut catalog)?;
            if catalog == current {
                self.update_catalog_copy().await?;
                return Ok(result);
            }
            catalog.version += 1;
            let content = catalog.encode();
            if self.try_write_object(CATALOG_KEY, object_version, content).await? {
                self.update_catalog_copy().await?;
                return Ok(result);
            }
        }
    }

    /// The catalog is read after the copy that it replaces, so no delayed write sets the copy back.
    async fn update_catalog_copy(&self) -> Result<(), ApiError> {
        loop {
            let copy = self.read_catalog_copy().await?;
            let (catalog, Some(_)) = self.read_catalog_after_copy(copy.clone()).await? else {
                return Ok(());
            };
            let content = catalog.encode();
            if copy.as_ref().is_some_and(|copy| copy.content == content)
                || (self.try_write_object(CATALOG_COPY_KEY, copy.map(|it| it.version), content))
                    .await?
            {
                return Ok(());
            }
        }
    }

    /// Returns false if `key` no longer has `expected_version`, where `None` is its absence.
    async fn try_write_object(
        &self,
        key: &str,
        expected_version: Option<ObjectVersion>,
        content: Bytes,
    ) -> Result<bool, ApiError> {
        let outcome = match &expected_version {
            Some(version) => self.bucket.replace(key, version, content).await?,
            None => self.bucket.create(key, content).await?,
        };
        Ok(matches!(outcome, WriteOutcome::Written(_)))
    }
}
