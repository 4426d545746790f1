//! Decides which databases a backup has, and under which names.
//!
//! A database that is deleted before its copy may continue under another id, as a branch or after
//! an undelete. So each *pass* copies what a new listing adds, and the last listing gives the names.

use std::{collections::BTreeMap, sync::Arc};

use futures::StreamExt;
use pagestore_client::{DatabaseInfo, DatabaseState};
use pagestore_types::{ApiError, DatabaseId, ErrorCode};

use super::database::DatabaseCopier;
use crate::{
    DatabaseFailure,
    index::{DatabaseEntry, Index},
    report::OutageDetector,
};

/// A busy cluster has new databases in every listing. After this many passes, only a database that
/// has disappeared before its copy causes another.
const MAX_REGULAR_PASS_COUNT: usize = 3;
/// The databases that disappear in the last possible pass are failures.
const MAX_PASS_COUNT: usize = 32;

type Results = BTreeMap<DatabaseId, Result<DatabaseEntry, ApiError>>;

pub(super) async fn copy_all_databases(copier: &Arc<DatabaseCopier>) -> Result<Index, ApiError> {
    let (client, job) = (&copier.cluster.client, &copier.job);
    let (mut results, mut outage_detector) = (Results::new(), OutageDetector::new(job));
    let mut pass_count = 0;
    loop {
        pass_count += 1;
        let mut listing = client.list_all_databases(false).await?;
        listing.retain(|info| info.state != DatabaseState::Deleting);
        let mut new_databases = listing.clone();
        new_databases.retain(|info| !results.contains_key(&info.id));
        // Ids are random, so this order spreads the work over the servers.
        new_databases.sort_by_key(|info| info.id);
        let is_last_regular_pass =
            pass_count >= MAX_REGULAR_PASS_COUNT || (pass_count > 1 && new_databases.is_empty());
        job.update_progress(|progress| progress.database_count += new_databases.len());

        let mut copies = job.run_tasks(new_databases, |database| {
            let copier = copier.clone();
            async move { (database.id, copier.copy_database(&database).await) }
        });
        while let Some((id, result)) = copies.next().await {
            job.update_progress(|progress| progress.finished_database_count += 1);
            match result {
                Err(error) if error.code == ErrorCode::DatabaseNotFound => {}
                result => {
                    outage_detector.record_result(result.as_ref().err())?;
                    results.insert(id, result);
                }
            }
        }
        let is_whole = listing.iter().all(|info| results.contains_key(&info.id));
        if (is_whole && is_last_regular_pass) || pass_count == MAX_PASS_COUNT {
            return Ok(create_index(listing, results));
        }
    }
}

fn create_index(listing: Vec<DatabaseInfo>, mut results: Results) -> Index {
    let mut results_by_name = BTreeMap::new();
    for DatabaseInfo { id, name, is_protected, .. } in listing {
        let mut result = results.remove(&id).unwrap_or_else(|| {
            Err(ApiError::unavailable(format!("database {id} was deleted before it was copied")))
        });
        if let Ok(DatabaseEntry { database, .. }) = &mut result {
            (database.name, database.is_protected) = (name.clone(), is_protected);
        }
        results_by_name.insert(name, result);
    }
    // These were deleted after their copy. They stay if their name is free, in case of an undelete.
    for entry in results.into_values().flatten() {
        results_by_name.entry(entry.database.name.clone()).or_insert(Ok(entry));
    }
    let mut index = Index::default();
    for (name, result) in results_by_name {
        match result {
            Ok(entry) => index.entries.push(entry),
            Err(error) => index.failures.push(DatabaseFailure::new(name, &error)),
        }
    }
    index
}
