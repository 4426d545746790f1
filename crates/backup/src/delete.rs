//! Deletes backups, and then every object of a backup that no remaining backup can need.

use std::{collections::BTreeSet, num::NonZeroUsize};

use pagestore_bucket::ListedObject;
use pagestore_types::ApiError;
use serde::Serialize;

use crate::{
    BackupId, BackupState, BackupStore,
    catalog::{BACKUP_PREFIX, BackupRecord, Catalog},
    index::{DatabaseEntry, get_part_key},
};

#[derive(Clone, Debug)]
pub enum DeletionScope {
    /// It must not be `latest`, which a repeated call would resolve to another backup.
    Backup(BackupId),
    /// Every backup whose cluster has this many newer complete ones with an intact index.
    AllButNewest(NonZeroUsize),
}

#[derive(Clone, Debug, Serialize)]
pub struct DeletionReport {
    pub deleted_ids: BTreeSet<BackupId>,
    pub freed_bytes: u64,
    /// The remaining backups whose index is damaged. Every object that they may need is kept.
    pub damaged_ids: BTreeSet<BackupId>,
}

impl DeletionScope {
    /// Only the backups in `intact_ids` supersede others.
    fn select_backups(&self, catalog: &Catalog, intact_ids: &BTreeSet<BackupId>) -> Vec<BackupId> {
        // Releases up to 0.4.0 could list an id twice. Its last record decides for both.
        let mut seen_ids = BTreeSet::new();
        let mut records = Vec::from_iter(catalog.backups.iter().rev());
        records.retain(|record| seen_ids.insert(&record.info.id));
        let is_selected = |&(index, record): &(usize, &&BackupRecord)| match self {
            Self::Backup(id) => record.info.id == *id,
            Self::AllButNewest(kept_count) => {
                let newer_backups = records[..index].iter().filter(|newer| {
                    newer.get_cluster() == record.get_cluster()
                        && intact_ids.contains(&newer.info.id)
                });
                newer_backups.count() >= kept_count.get()
            }
        };
        records
            .iter()
            .enumerate()
            .filter(is_selected)
            .map(|(_, record)| record.info.id.clone())
            .collect()
    }
}

impl BackupStore {
    /// Deletes backups. All others stay whole, and a backup may be running meanwhile.
    pub async fn delete_backups(&self, scope: &DeletionScope) -> Result<DeletionReport, ApiError> {
        let earlier_catalog = self.read_catalog().await?.0;
        let (mut deleted_ids, mut intact_ids) = (BTreeSet::new(), BTreeSet::new());
        match scope {
            DeletionScope::Backup(id) if *id == BackupId::select_latest() => {
                return Err(ApiError::invalid_argument(
                    "a deletion needs a backup id, because a retry with `latest` would delete a \
                     second backup",
                ));
            }
            DeletionScope::Backup(id) => {
                // An interrupted call may have removed it from the catalog, and left its objects.
                if !self.list_own_objects(&id.get_prefix()).await?.is_empty() {
                    deleted_ids.insert(id.clone());
                }
            }
            DeletionScope::AllButNewest(_) => {
                for record in &earlier_catalog.backups {
                    if record.info.state == BackupState::Complete
                        && self.read_intact_index(record).await?.is_some()
                    {
                        intact_ids.insert(record.info.id.clone());
                    }
                }
            }
        }
        self.update_catalog(|catalog| {
            let selected_ids = scope.select_backups(catalog, &intact_ids);
            catalog.backups.retain(|record| !selected_ids.contains(&record.info.id));
            for record in &catalog.backups {
                if let Some(base_id) = record.base_ids.iter().find(|id| selected_ids.contains(id)) {
                    return Err(ApiError::invalid_argument(format!(
                        "the unfinished backup {} needs backup {base_id}; finish or delete it first",
                        record.info.id
                    )));
                }
                deleted_ids.remove(&record.info.id);
            }
            deleted_ids.extend(selected_ids);
            Ok(())
        })
        .await?;
        let report = self.collect_garbage(deleted_ids, &earlier_catalog).await?;
        match scope {
            DeletionScope::Backup(id) if report.deleted_ids.is_empty() => {
                Err(ApiError::invalid_argument(format!("backup {id} does not exist")))
            }
            _ => Ok(report),
        }
    }

    /// Omits the objects that other programs have stored below `prefix`.
    async fn list_own_objects(&self, prefix: &str) -> Result<Vec<ListedObject>, ApiError> {
        let mut objects = self.bucket.list(prefix).await?;
        objects.retain(|object| BackupId::extract_from_key(&object.key).is_some());
        Ok(objects)
    }

    /// `earlier_catalog` tells the clusters of backups that have just been deleted.
    async fn collect_garbage(
        &self,
        deleted_ids: BTreeSet<BackupId>,
        earlier_catalog: &Catalog,
    ) -> Result<DeletionReport, ApiError> {
        // In this order, the catalog has the backup of every listed object, unless it is deleted.
        let mut objects = self.list_own_objects(BACKUP_PREFIX).await?;
        let catalog = self.read_catalog().await?.0;
        if catalog.version < earlier_catalog.version {
            return Err(ApiError::unavailable(format!(
                "the backup catalog has gone back from version {} to {}; the store may be a copy",
                earlier_catalog.version, catalog.version
            )));
        }
        let (records, mut damaged_ids) = (catalog.backups, BTreeSet::new());
        for record in &records {
            let id = &record.info.id;
            if !record.is_finished() {
                let prefix = id.get_prefix();
                objects.retain(|object| !object.key.starts_with(&prefix));
            } else if let Some(index) = self.read_intact_index(record).await? {
                let layer_keys =
                    index.entries.iter().flat_map(DatabaseEntry::iter_files).map(|(key, _)| key);
                let part_keys = record.index_hashes.iter().map(|&hash| get_part_key(id, hash));
                let needed_keys: BTreeSet<_> = layer_keys.chain(part_keys).collect();
                objects.retain(|object| !needed_keys.contains(&object.key));
            } else {
                // A backup never refers to the objects of a cluster with another id.
                let unrelated_ids: BTreeSet<_> = (earlier_catalog.backups.iter().chain(&records))
                    .filter(|other| other.info.cluster_id != record.info.cluster_id)
                    .map(|other| &other.info.id)
                    .collect();
                objects.retain(|object| {
                    BackupId::extract_from_key(&object.key)
                        .is_some_and(|id| unrelated_ids.contains(&id))
                });
                damaged_ids.insert(id.clone());
            }
        }
        let freed_bytes = objects.iter().map(|object| object.byte_count).sum();
        let keys: Vec<_> = objects.into_iter().map(|object| object.key).collect();
        self.bucket.delete(&keys).await?;
        Ok(DeletionReport { deleted_ids, freed_bytes, damaged_ids })
    }
}

#[cfg(test)]
mod tests {
    use pagestore_types::ClusterId;

    use super::*;
    use crate::BackupInfo;

    #[test]
    fn an_id_that_is_listed_twice_counts_as_one_backup() {
        let create_record = |id: char| BackupRecord {
            info: BackupInfo {
                id: id.to_string().parse().unwrap(),
                cluster_id: ClusterId(1),
                state: BackupState::Complete,
                start_time: String::new(),
                database_count: 0,
                stored_bytes: 0,
            },
            base_ids: Vec::new(),
            index_hashes: Vec::new(),
        };
        for (ids, kept_count, expected_ids) in [("aa", 1, ""), ("aba", 1, "b"), ("cbaa", 2, "c")] {
            let catalog = Catalog { version: 1, backups: ids.chars().map(create_record).collect() };
            let intact_ids = catalog.backups.iter().map(|it| it.info.id.clone()).collect();
            let scope = DeletionScope::AllButNewest(kept_count.try_into().unwrap());
            let selected_ids = scope.select_backups(&catalog, &intact_ids);
            assert_eq!(
                String::from_iter(selected_ids.iter().map(ToString::to_string)),
                expected_ids
            );
        }
    }
}
