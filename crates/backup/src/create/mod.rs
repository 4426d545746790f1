//! Creates a backup, or resumes the unfinished one of the same cluster.

mod database;
mod passes;
mod target_version;

use std::{collections::BTreeMap, sync::Arc};

use pagestore_types::ApiError;

use self::{database::DatabaseCopier, passes::copy_all_databases};
use crate::{
    BackupId, BackupInfo, BackupReport, BackupState, BackupStore, Cluster, Job,
    catalog::{BackupRecord, Catalog, format_time},
    index::{DatabaseEntry, Index, get_part_key},
    layers::verify_uploads,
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
        let cluster_info = cluster.client.get_cluster().await?;
        let identity = cluster.verify_identity(&cluster_info, &self.environment).await?;
        let create_info = |id| BackupInfo {
            id,
            cluster_id: identity.id,
            state: BackupState::Unfinished,
            start_time: start_time.clone(),
            database_count: 0,
            stored_bytes: 0,
        };
        // After a lost response, another process may have finished or deleted the backup of an earlier attempt.
        let begin = |catalog: &mut Catalog| {
            let id = BackupId::generate(&self.environment, identity);
            begin_backup(catalog, &create_info(id), is_full)
        };
        let (id, bases) = self.update_catalog(begin).await?;
        let mut info = create_info(id);

        let copier = Arc::new(DatabaseCopier::load(self, cluster, job, &info.id, &bases).await?);
        let index = copy_all_databases(&copier).await?;
        // The address of the controller may have passed to another cluster meanwhile.
        cluster.verify_identity(&cluster.client.get_cluster().await?, &self.environment).await?;

        info.state =
            if index.failures.is_empty() { BackupState::Complete } else { BackupState::Partial };
        (info.database_count, info.stored_bytes) =
            (index.entries.len(), count_stored_bytes(&index));
        let index_hashes = self.write_index(&info.id, &index).await?;
        let record = BackupRecord { info, base_ids: Vec::new(), index_hashes };
        // Only a store that has this change can finish the backup, so the check cannot pass in a copy alone.
        self.update_catalog(|catalog| prepare_backup(catalog, &record)).await?;
        self.verify_uploads(&record, &index, job).await?;
        self.update_catalog(|catalog| finish_backup(catalog, &record)).await?;
        Ok(index.into_report(record.info, job.get_progress()))
    }

    /// Fails unless the store has the objects that `finished` adds.
    async fn verify_uploads(
        &self,
        finished: &BackupRecord,
        index: &Index,
        job: &Job,
    ) -> Result<(), ApiError> {
        let (id, prefix) = (&finished.info.id, finished.info.id.get_prefix());
        let files = index.entries.iter().flat_map(DatabaseEntry::iter_files);
        let mut keys =
            Vec::from_iter(files.map(|(key, _)| key).filter(|it| it.starts_with(&prefix)));
        keys.extend(finished.index_hashes.iter().map(|&hash| get_part_key(id, hash)));
        verify_uploads(&self.bucket, &prefix, keys, job).await
    }
}

/// Returns the id of the backup to work on, and its bases.
fn begin_backup(
    catalog: &mut Catalog,
    info: &BackupInfo,
    is_full: bool,
) -> Result<(BackupId, Vec<BackupRecord>), ApiError> {
    let mut new_record =
        BackupRecord { info: info.clone(), base_ids: Vec::new(), index_hashes: Vec::new() };
    let cluster = new_record.get_cluster();
    let records =
        catalog.backups.iter().rev().filter(|record| record.get_cluster().may_equal(cluster));
    let is_resumable = |record: &&BackupRecord| {
        !record.is_finished()
            && record.get_cluster() == cluster
            && (!is_full || record.base_ids.is_empty())
    };
    let record = match records.clone().next().filter(is_resumable) {
        Some(record) => record.clone(),
        None => {
            // The last finished backup may be partial.
            let finished = records.clone().find(|record| record.is_finished());
            let complete =
                records.clone().find(|record| record.info.state == BackupState::Complete);
            let bases = [finished, complete].into_iter().flatten().filter(|_| !is_full);
            new_record.base_ids = bases.map(|base| base.info.id.clone()).collect();
            new_record.base_ids.dedup();
            catalog.backups.push(new_record.clone());
            new_record
        }
    };
    let bases = record.base_ids.iter().map(|id| catalog.find_backup(id).cloned());
    Ok((record.info.id, bases.collect::<Result<_, _>>()?))
}

/// Gives the unfinished record all fields of `finished`, except its state and its bases.
fn prepare_backup(catalog: &mut Catalog, finished: &BackupRecord) -> Result<(), ApiError> {
    let id = &finished.info.id;
    let record = (catalog.backups.iter_mut())
        .find(|record| record.info.id == *id && !record.is_finished())
        .ok_or_else(|| {
            ApiError::unavailable(format!("another process has finished or deleted backup {id}"))
        })?;
    record.info = BackupInfo { state: BackupState::Unfinished, ..finished.info.clone() };
    record.index_hashes.clone_from(&finished.index_hashes);
    Ok(())
}

/// Fails unless [`prepare_backup`] has stored `finished`, whose `start_time` identifies the call.
fn finish_backup(catalog: &mut Catalog, finished: &BackupRecord) -> Result<(), ApiError> {
    let BackupInfo { id, start_time, .. } = &finished.info;
    let is_prepared = |record: &&mut BackupRecord| {
        (&record.info.id, &record.info.start_time, &record.index_hashes)
            == (id, start_time, &finished.index_hashes)
    };
    let record = catalog.backups.iter_mut().find(is_prepared).ok_or_else(|| {
        ApiError::unavailable(format!(
            "another process has continued or deleted backup {id}, or its uploads have reached a copy \
             of the store"
        ))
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
