//! Creates a backup, or resumes the unfinished one of the same cluster.

mod database;

use std::{collections::BTreeMap, sync::Arc};

use futures::StreamExt;
use pagestore_client::{Client, DatabaseInfo};
use pagestore_types::{ApiError, ErrorCode};

use self::database::DatabaseCopier;
use crate::{
    BackupId, BackupInfo, BackupReport, BackupState, BackupStore, Cluster, DatabaseFailure, Job,
    catalog::{BackupRecord, Catalog, format_time},
    index::{DatabaseEntry, Index},
};

impl BackupStore {
    /// Copies the layers that the previous backup of `cluster` lacks, or all of them if `is_full`.
    /// Each database has every commit that was acknowledged before the call.
    pub async fn create_backup(
        &self,
        cluster: &Cluster,
        is_full: bool,
        job: &Job,
    ) -> Result<BackupReport, ApiError> {
        let start_time = format_time(self.environment.get_wall_time());
        let databases = list_databases(&cluster.client).await?;
        let mut info = BackupInfo {
            id: BackupId::generate(&self.environment),
            cluster_id: cluster.read_id(&self.environment).await?,
            state: BackupState::Unfinished,
            start_time,
            database_count: 0,
            stored_bytes: 0,
        };
        job.update_progress(|progress| progress.database_count = databases.len());
        let (id, bases) =
            self.update_catalog(|catalog| begin_backup(catalog, &info, is_full)).await?;
        info.id = id;

        let copier = Arc::new(DatabaseCopier::load(self, cluster, job, &info.id, &bases).await?);
        let mut results = job.run_tasks(databases, |database| {
            let copier = copier.clone();
            async move { (copier.copy_database(&database).await, database.name) }
        });
        let mut index = Index::default();
        while let Some((result, name)) = results.next().await {
            match result {
                Ok(entry) => index.entries.push(entry),
                Err(error) if error.code == ErrorCode::DatabaseNotFound => {}
                Err(error) => DatabaseFailure::record_error(&mut index.failures, name, error)?,
            }
            job.update_progress(|progress| progress.finished_database_count += 1);
        }

        info.state =
            if index.failures.is_empty() { BackupState::Complete } else { BackupState::Partial };
        (info.database_count, info.stored_bytes) =
            (index.entries.len(), count_stored_bytes(&index));
        let index_hashes = self.write_index(&info.id, &index).await?;
        let record = BackupRecord { info, base_ids: Vec::new(), index_hashes };
        self.update_catalog(|catalog| finish_backup(catalog, &record)).await?;
        Ok(index.into_report(record.info, job.get_progress()))
    }
}

/// A rename can take a database past the cursor of a listing, so this merges two of them.
async fn list_databases(client: &Client) -> Result<Vec<DatabaseInfo>, ApiError> {
    let earlier_databases = client.list_all_databases(false).await?;
    let databases = client.list_all_databases(false).await?;
    let mut databases: BTreeMap<_, _> = databases.into_iter().map(|info| (info.id, info)).collect();
    for DatabaseInfo { id, .. } in earlier_databases {
        if databases.contains_key(&id) {
            continue;
        }
        match client.get_database(id).await {
            Err(error) if error.code == ErrorCode::DatabaseNotFound => {}
            result => _ = databases.insert(id, result?),
        }
    }
    // Ids are random, so this order spreads the work over the servers.
    Ok(databases.into_values().collect())
}

/// Returns the id of the backup to work on, and its bases.
fn begin_backup(
    catalog: &mut Catalog,
    info: &BackupInfo,
    is_full: bool,
) -> Result<(BackupId, Vec<BackupRecord>), ApiError> {
    let records =
        catalog.backups.iter().rev().filter(|record| record.info.cluster_id == info.cluster_id);
    let is_resumable =
        |record: &&BackupRecord| !record.is_finished() && (!is_full || record.base_ids.is_empty());
    let record = match records.clone().next().filter(is_resumable) {
        Some(record) => record.clone(),
        None => {
            // The last finished backup may be partial.
            let finished = records.clone().find(|record| record.is_finished());
            let complete =
                records.clone().find(|record| record.info.state == BackupState::Complete);
            let bases = [finished, complete].into_iter().flatten().filter(|_| !is_full);
            let mut base_ids: Vec<_> = bases.map(|base| base.info.id.clone()).collect();
            base_ids.dedup();
            let record = BackupRecord { info: info.clone(), base_ids, index_hashes: Vec::new() };
            catalog.backups.push(record.clone());
            record
        }
    };
    let bases = record.base_ids.iter().map(|id| catalog.find_backup(id).cloned());
    Ok((record.info.id, bases.collect::<Result<_, _>>()?))
}

fn finish_backup(catalog: &mut Catalog, finished: &BackupRecord) -> Result<(), ApiError> {
    let id = &finished.info.id;
    let record = (catalog.backups.iter_mut())
        .find(|record| record.info.id == *id && (!record.is_finished() || *record == finished))
        .ok_or_else(|| {
            ApiError::unavailable(format!("another process has finished or deleted backup {id}"))
        })?;
    record.clone_from(finished);
    Ok(())
}

fn count_stored_bytes(index: &Index) -> u64 {
    let files = index.entries.iter().flat_map(DatabaseEntry::iter_files);
    let sizes: BTreeMap<_, _> =
        files.map(|(_, file)| (file.identity.name.id, file.descriptor.byte_count)).collect();
    sizes.values().sum()
}
