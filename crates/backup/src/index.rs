//! The index of a finished backup: its databases, and the object that holds each of their layers.

use std::sync::Arc;

use futures::future::try_join_all;
use pagestore_layers::validate_descriptors;
use pagestore_manifest::Manifest;
use pagestore_types::{
    ApiError, DatabaseId, DatabaseName, ErrorCode, Lsn,
    envelope::{FormatError, StoredFormat},
};
use serde::{Deserialize, Serialize};

use crate::{
    BackupId, BackupInfo, BackupReport, BackupStore, DatabaseFailure, Progress,
    catalog::BackupRecord, layers::LayerFile,
};

/// A part ends with the database with which it exceeds this size.
const PART_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackedUpDatabase {
    pub name: DatabaseName,
    /// In the report of a restore, this is the new id.
    pub id: DatabaseId,
    /// The backup has exactly the commits through this LSN.
    pub lsn: Lsn,
    pub oldest_lsn: Lsn,
    pub stored_bytes: u64,
    pub is_protected: bool,
}

pub(crate) struct DatabaseEntry {
    pub database: BackedUpDatabase,
    /// It has no layer lists.
    pub manifest: Manifest,
    /// For each layer, the backup that has uploaded it.
    pub locations: Vec<Arc<BackupId>>,
}

impl DatabaseEntry {
    /// Returns each layer with its key in the backup bucket.
    pub fn iter_files(&self) -> impl Iterator<Item = (String, LayerFile)> {
        (LayerFile::iter_files(&self.manifest).zip(&self.locations))
            .map(|(file, location)| (file.get_backup_key(location), file))
    }

    fn encode(&self) -> StoredEntry {
        let runs = self.locations.chunk_by(|left, right| left == right);
        StoredEntry {
            database: self.database.clone(),
            manifest: self.manifest.encode().into(),
            location_runs: runs.map(|run| (run[0].clone(), run.len())).collect(),
        }
    }

    fn decode(stored: StoredEntry) -> Result<Self, FormatError> {
        let manifest = Manifest::decode(&stored.manifest)?;
        validate_descriptors(&manifest, manifest.layers.inline.iter().map(Arc::as_ref))?;
        let locations: Vec<_> = (stored.location_runs.into_iter())
            .flat_map(|(location, count)| std::iter::repeat_n(location, count))
            .take(manifest.layers.inline.len())
            .collect();
        if locations.len() < manifest.layers.inline.len() {
            return Err(FormatError::Truncated);
        }
        Ok(Self { database: stored.database, manifest, locations })
    }
}

#[derive(Serialize, Deserialize)]
struct StoredEntry {
    database: BackedUpDatabase,
    /// In its own envelope, because its format has its own versions.
    manifest: Vec<u8>,
    location_runs: Vec<(Arc<BackupId>, usize)>,
}

#[derive(Default, Serialize, Deserialize)]
struct IndexPart {
    entries: Vec<StoredEntry>,
    failures: Vec<DatabaseFailure>,
}

impl StoredFormat for IndexPart {
    const MAGIC: [u8; 4] = *b"PSBI";
    const FORMAT_VERSION: u32 = 1;
}

#[derive(Default)]
pub(crate) struct Index {
    pub entries: Vec<DatabaseEntry>,
    /// The databases that the backup lacks.
    pub failures: Vec<DatabaseFailure>,
}

impl Index {
    pub fn into_report(self, backup: BackupInfo, progress: Progress) -> BackupReport {
        let databases = self.entries.into_iter().map(|entry| entry.database).collect();
        BackupReport::new(backup, databases, self.failures, progress)
    }
}

pub(crate) fn get_part_key(id: &BackupId, hash: [u8; 32]) -> String {
    format!("{}index/{}", id.get_prefix(), blake3::Hash::from(hash))
}

impl BackupStore {
    /// Returns the databases of a finished backup, each with its LSN.
    pub async fn describe_backup(&self, id: &BackupId) -> Result<BackupReport, ApiError> {
        let (backup, index) = self.open_backup(id, None).await?;
        Ok(index.into_report(backup, Progress::default()))
    }

    /// Returns a finished backup with the part of its index that concerns `database`, or all of it.
    pub(crate) async fn open_backup(
        &self,
        id: &BackupId,
        database: Option<&DatabaseName>,
    ) -> Result<(BackupInfo, Index), ApiError> {
        let record = self.read_catalog_for_lookup().await?.find_backup(id)?.clone();
        let id = &record.info.id;
        if !record.is_finished() {
            return Err(ApiError::invalid_argument(format!("backup {id} is unfinished")));
        }
        let mut index = self.read_index(&record).await?;
        if let Some(name) = database {
            index.entries.retain(|entry| entry.database.name == *name);
            index.failures.retain(|failure| failure.name == *name);
            if index.entries.is_empty() && index.failures.is_empty() {
                return Err(ApiError::database_not_found(format!(
                    "backup {id} has no database {name}"
                )));
            }
        }
        Ok((record.info, index))
    }

    /// Returns `None` if the index is damaged.
    pub(crate) async fn read_intact_index(
        &self,
        record: &BackupRecord,
    ) -> Result<Option<Index>, ApiError> {
        match self.read_index(record).await {
            Err(error) if error.code == ErrorCode::DataCorrupt => Ok(None),
            result => result.map(Some),
        }
    }

    async fn read_index(&self, record: &BackupRecord) -> Result<Index, ApiError> {
        let (id, mut index) = (&record.info.id, Index::default());
        for &hash in &record.index_hashes {
            let key = get_part_key(id, hash);
            let Some(object) = self.bucket.get(&key).await? else {
                return Err(match self.read_catalog_for_lookup().await?.find_backup(id) {
                    Ok(_) => ApiError::data_corrupt(format!("object {key} does not exist")),
                    Err(_) => ApiError::unavailable(format!("backup {id} has just been deleted")),
                });
            };
            let mut decode_part = || {
                if blake3::hash(&object.content) != hash {
                    return Err(FormatError::ChecksumMismatch);
                }
                let part = IndexPart::decode(&object.content)?;
                index.failures.extend(part.failures);
                for entry in part.entries {
                    index.entries.push(DatabaseEntry::decode(entry)?);
                }
                Ok(())
            };
            decode_part().map_err(|error| {
                ApiError::data_corrupt(format!("object {key} is corrupt: {error}"))
            })?;
        }
        Ok(index)
    }

    /// Returns the hashes of the parts.
    pub(crate) async fn write_index(
        &self,
        id: &BackupId,
        index: &Index,
    ) -> Result<Vec<[u8; 32]>, ApiError> {
        let mut part = IndexPart { entries: Vec::new(), failures: index.failures.clone() };
        let (mut contents, mut byte_count) = (Vec::new(), 0);
        for entry in &index.entries {
            if byte_count > PART_BYTES {
                contents.push(std::mem::take(&mut part).encode());
                byte_count = 0;
            }
            let entry = entry.encode();
            byte_count += entry.manifest.len();
            part.entries.push(entry);
        }
        contents.push(part.encode());
        try_join_all(contents.into_iter().map(|content| async move {
            let hash = blake3::hash(&content).into();
            self.bucket.put(&get_part_key(id, hash), content).await?;
            Ok(hash)
        }))
        .await
    }
}
