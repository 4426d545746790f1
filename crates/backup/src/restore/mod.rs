//! Restores databases into a running cluster.
//!
//! Each gets a new id, so no token, writer or cache of the original mistakes it for that one. It is
//! created as an unfinished import, which no client finds by name until it is whole.

mod family;
mod origin;
mod repair;
mod target;

use std::{collections::BTreeMap, sync::Arc};

use futures::StreamExt;
use pagestore_types::{ApiError, DatabaseId, DatabaseName, envelope::FormatLevel};

use self::{family::RestoredDatabase, target::Restorer};
use crate::{
    BackupId, BackupReport, BackupStore, Cluster, DatabaseFailure, Job, index::DatabaseEntry,
    report::OutageDetector,
};

#[derive(Clone, Debug, Default)]
pub struct RestoreOptions {
    /// The only database to restore. `None` restores all.
    pub database: Option<DatabaseName>,
    /// Another name for `database`.
    pub new_name: Option<DatabaseName>,
    /// Sets an unlimited retention. With the original one, the history in an old backup expires at once.
    pub keeps_history: bool,
}

impl BackupStore {
    /// Restores databases into `cluster`. It replaces no database: one whose name is taken is among the
    /// report's `failures`, unless an earlier call has restored it from the same backup.
    pub async fn restore_backup(
        &self,
        id: &BackupId,
        cluster: &Cluster,
        options: &RestoreOptions,
        job: &Job,
    ) -> Result<BackupReport, ApiError> {
        if options.new_name.is_some() && options.database.is_none() {
            return Err(ApiError::invalid_argument("new_name requires database"));
        }
        let cluster_info = cluster.client.get_cluster().await?;
        if cluster_info.format_level < FormatLevel::MIN_WRITABLE {
            let message =
                "a restore needs format level 4 or above; run `pagestore cluster finalize`";
            return Err(ApiError::invalid_argument(message));
        }
        cluster.verify_identity(&cluster_info, &self.environment).await?;
        let (backup, mut index) = self.open_backup(id, options.database.as_ref()).await?;
        if let Some(name) = &options.new_name {
            index.entries.iter_mut().for_each(|entry| entry.database.name = name.clone());
        }
        job.update_progress(|progress| progress.database_count = index.entries.len());

        let restorer = Arc::new(Restorer {
            store: self.clone(),
            cluster: cluster.clone(),
            job: job.clone(),
            backup_id: backup.id.clone(),
            keeps_history: options.keeps_history,
        });
        let mut results = job.run_tasks(group_families(index.entries), |family| {
            restorer.clone().restore_family(family)
        });
        let (mut databases, mut failures) = (Vec::new(), index.failures);
        let mut already_restored_names = Vec::new();
        let mut outage_detector = OutageDetector::new(job);
        while let Some(outcomes) = results.next().await {
            let error = outcomes.iter().find_map(|(_, result)| result.as_ref().err());
            outage_detector.record_result(error)?;
            job.update_progress(|progress| progress.finished_database_count += outcomes.len());
            for (name, result) in outcomes {
                match result {
                    Ok(RestoredDatabase { database, was_published }) => {
                        already_restored_names.extend(was_published.then_some(name));
                        databases.push(database);
                    }
                    Err(error) => failures.push(DatabaseFailure::new(name, &error)),
                }
            }
        }
        // After a failure the report matters more, and the repeated call purges them.
        restorer.purge_finished_origins().await.or_else(|error| match failures.is_empty() {
            true => Err(error),
            false => Ok(()),
        })?;
        already_restored_names.sort();
        let report = BackupReport::new(backup, databases, failures, job.get_progress());
        Ok(BackupReport { already_restored_names, ..report })
    }
}

/// Groups the databases that are connected by their parents, or by layers of a common origin.
fn group_families(entries: Vec<DatabaseEntry>) -> Vec<Vec<DatabaseEntry>> {
    // A disjoint-set forest. Ids are random, so linking by id keeps it shallow.
    let mut parent_ids = BTreeMap::new();
    let find_root = |parent_ids: &BTreeMap<DatabaseId, DatabaseId>, mut id| {
        while let Some(&parent_id) = parent_ids.get(&id) {
            id = parent_id;
        }
        id
    };
    for entry in &entries {
        let origin_ids =
            entry.manifest.layers.inline.iter().filter_map(|it| Some(it.origin?.database_id));
        for related_id in origin_ids.chain(entry.manifest.branch_point.map(|point| point.parent_id))
        {
            let [left, right] =
                [entry.database.id, related_id].map(|id| find_root(&parent_ids, id));
            if left != right {
                parent_ids.insert(left.max(right), left.min(right));
            }
        }
    }
    let mut families = BTreeMap::<_, Vec<_>>::new();
    for entry in entries {
        families.entry(find_root(&parent_ids, entry.database.id)).or_default().push(entry);
    }
    families.into_values().collect()
}
