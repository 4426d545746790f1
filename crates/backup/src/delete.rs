//! Deletes backups, and then every object that no remaining backup can need.

use std::{collections::BTreeSet, num::NonZeroUsize};

use pagestore_types::ApiError;
use serde::Serialize;

use crate::{
    BackupId, BackupState, BackupStore,
    catalog::{BACKUP_PREFIX, BackupRecord, Catalog},
    index::{DatabaseEntry, get_part_key},
};

#[derive(Clone, Debug)]
pub enum DeletionScope {
    Backup(BackupId),
    /// Every backup whose cluster has this many newer complete ones.
    AllButNewest(NonZeroUsize),
}

#[derive(Clone, Debug, Serialize)]
pub struct DeletionReport {
    pub deleted_ids: BTreeSet<BackupId>,
    pub freed_bytes: u64,
}

impl DeletionScope {
    fn select_backups(&self, catalog: &Catalog) -> Result<BTreeSet<BackupId>, ApiError> {
        let kept_count = match self {
            Self::Backup(id) => return Ok([catalog.find_backup(id)?.info.id.clone()].into()),
            Self::AllButNewest(count) => count.get(),
        };
        let is_superseded = |&(index, record): &(usize, &BackupRecord)| {
            let newer_backups = catalog.backups[index + 1..].iter().filter(|newer| {
                newer.info.cluster_id == record.info.cluster_id
                    && newer.info.state == BackupState::Complete
            });
            newer_backups.count() >= kept_count
        };
        let records = catalog.backups.iter().enumerate().filter(is_superseded);
        Ok(records.map(|(_, record)| record.info.id.clone()).collect())
    }
}

impl BackupStore {
    /// Deletes backups. All others stay whole, and a backup may be running meanwhile.
    pub async fn delete_backups(&self, scope: &DeletionScope) -> Result<DeletionReport, ApiError> {
        let deleted_ids = scope.select_backups(&self.read_catalog().await?.0)?;
        self.update_catalog(|catalog| {
            catalog.backups.retain(|record| !deleted_ids.contains(&record.info.id));
            for record in &catalog.backups {
                if let Some(base_id) = record.base_ids.iter().find(|id| deleted_ids.contains(id)) {
                    return Err(ApiError::invalid_argument(format!(
                        "the unfinished backup {} needs backup {base_id}; finish or delete it first",
                        record.info.id
                    )));
                }
            }
            Ok(())
        })
        .await?;
        Ok(DeletionReport { deleted_ids, freed_bytes: self.collect_garbage().await? })
    }

    async fn collect_garbage(&self) -> Result<u64, ApiError> {
        // In this order, the catalog has the backup of every listed object, unless it is deleted.
        let mut objects = self.bucket.list(BACKUP_PREFIX).await?;
        for record in self.read_catalog().await?.0.backups {
            let id = &record.info.id;
            if !record.is_finished() {
                let prefix = id.get_prefix();
                objects.retain(|object| !object.key.starts_with(&prefix));
                continue;
            }
            let index = self.read_index(&record).await?;
            let layer_keys =
                index.entries.iter().flat_map(DatabaseEntry::iter_files).map(|(key, _)| key);
            let part_keys = record.index_hashes.iter().map(|&hash| get_part_key(id, hash));
            let needed_keys: BTreeSet<_> = layer_keys.chain(part_keys).collect();
            objects.retain(|object| !needed_keys.contains(&object.key));
        }
        let freed_bytes = objects.iter().map(|object| object.byte_count).sum();
        let keys: Vec<_> = objects.into_iter().map(|object| object.key).collect();
        self.bucket.delete(&keys).await?;
        Ok(freed_bytes)
    }
}
