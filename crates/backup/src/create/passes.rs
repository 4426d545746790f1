//! Decides which databases a backup has, and under which names.
//!
//! A database that is deleted before its copy may continue under another id, as a branch or after
//! an undelete. So each *pass* copies what a new listing adds, and the last listing gives the names.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::StreamExt;
use pagestore_client::{DatabaseInfo, DatabaseState};
use pagestore_manifest::read_existing_manifest;
use pagestore_types::{ApiError, DatabaseId, ErrorCode};

use super::database::DatabaseCopier;
use crate::{
    Cluster, DatabaseFailure,
    index::{DatabaseEntry, Index},
    report::OutageDetector,
};

/// A busy cluster has new databases in every listing. After this many passes, only a database that
/// was deleted before its copy and has a successor causes another.
const MAX_REGULAR_PASS_COUNT: usize = 3;
/// Such databases are failures in the last possible pass.
const MAX_PASS_COUNT: usize = 32;

type Results = BTreeMap<DatabaseId, Result<DatabaseEntry, ApiError>>;

enum CopyOutcome {
    Copied(Box<DatabaseEntry>),
    Deleted,
    /// A branch or an undelete has given its data another id.
    DeletedWithSuccessor,
}

async fn copy_database(
    copier: Arc<DatabaseCopier>,
    info: &DatabaseInfo,
) -> Result<CopyOutcome, ApiError> {
    match copier.clone().copy_database(info).await {
        Err(error) if error.code == ErrorCode::DatabaseNotFound => {}
        result => return result.map(|entry| CopyOutcome::Copied(entry.into())),
    }
    let Cluster { client, bucket } = &copier.cluster;
    match client.get_catalog_entry(info.id).await {
        Ok(info) if info.state != DatabaseState::Deleting => {
            return Err(ApiError::unavailable(format!(
                "database {} has a tombstone, but the catalog has not deleted it",
                info.id
            )));
        }
        Err(error) if error.code != ErrorCode::DatabaseNotFound => return Err(error),
        _ => {}
    }
    Ok(match read_existing_manifest(bucket, info.id).await?.manifest.branch_ids.is_empty() {
        true => CopyOutcome::Deleted,
        false => CopyOutcome::DeletedWithSuccessor,
    })
}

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
            async move { (database.id, copy_database(copier, &database).await) }
        });
        let (mut ended_ids, mut has_successors) = (BTreeSet::new(), false);
        while let Some((id, result)) = copies.next().await {
            job.update_progress(|progress| progress.finished_database_count += 1);
            outage_detector.record_result(result.as_ref().err())?;
            match result {
                Ok(CopyOutcome::Copied(entry)) => _ = results.insert(id, Ok(*entry)),
                Ok(CopyOutcome::DeletedWithSuccessor) => has_successors = true,
                Ok(CopyOutcome::Deleted) => _ = ended_ids.insert(id),
                Err(error) => _ = results.insert(id, Err(error)),
            }
        }
        if (is_last_regular_pass && !has_successors) || pass_count == MAX_PASS_COUNT {
            listing.retain(|info| !ended_ids.contains(&info.id));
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
