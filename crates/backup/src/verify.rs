//! Reads a backup back and verifies every block. It needs no cluster.

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, TryStreamExt};
use pagestore_types::{ApiError, DatabaseName};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{
    BackupId, BackupReport, BackupStore, DatabaseFailure, Job,
    index::DatabaseEntry,
    layers::{LayerFile, create_absence_error},
    report::OutageDetector,
};

/// Has an initialized cell for each key that has passed, so that branches share the work.
type VerifiedKeys = Mutex<BTreeMap<String, Arc<OnceCell<()>>>>;

impl BackupStore {
    /// Verifies one database of a backup, or all of them. The report's `failures` are those that cannot
    /// be restored from it.
    pub async fn verify_backup(
        &self,
        id: &BackupId,
        database: Option<&DatabaseName>,
        job: &Job,
    ) -> Result<BackupReport, ApiError> {
        let (backup, mut index) = self.open_backup(id, database).await?;
        index.entries.sort_by_key(|entry| entry.database.id);
        job.update_progress(|progress| progress.database_count = index.entries.len());
        let verified_keys = Arc::<VerifiedKeys>::default();
        let mut results =
            job.run_tasks(index.entries, |entry| {
                let (store, verified_keys, job) =
                    (self.clone(), verified_keys.clone(), job.clone());
                async move {
                    (store.verify_database(&entry, &verified_keys, &job).await, entry.database)
                }
            });
        let (mut databases, mut failures) = (Vec::new(), index.failures);
        let mut outage_detector = OutageDetector::new(job);
        while let Some((result, database)) = results.next().await {
            outage_detector.record_result(result.as_ref().err())?;
            match result {
                Ok(()) => databases.push(database),
                Err(error) => failures.push(DatabaseFailure::new(database.name, &error)),
            }
            job.update_progress(|progress| progress.finished_database_count += 1);
        }
        Ok(BackupReport::new(backup, databases, failures, job.get_progress()))
    }

    async fn verify_database(
        &self,
        entry: &DatabaseEntry,
        verified_keys: &VerifiedKeys,
        job: &Job,
    ) -> Result<(), ApiError> {
        let verify_once = |(key, file): (String, LayerFile)| {
            let cell = verified_keys.lock().entry(key.clone()).or_default().clone();
            let (bucket, job) = (self.bucket.clone(), job.clone());
            let verification = async move {
                let content = file.read_content(&bucket, &key, &job).await?;
                content.map(drop).ok_or_else(|| create_absence_error(&key))
            };
            async move { cell.get_or_try_init(|| verification).await.copied() }
        };
        let files = entry.iter_files().collect();
        job.run_tasks(files, verify_once).try_collect().await
    }
}
