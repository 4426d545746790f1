//! Stores a manifest copy for each database that has none, such as one that only an earlier release
//! has attached. Without a copy, a lost manifest can seldom be rebuilt. It also removes replaced copies.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use pagestore_bucket::ListedObject;
use pagestore_manifest::{
    ObjectName, Ownership, get_copy_key, parse_copy_version, read_manifest_copy, store_copy,
};
use pagestore_types::{ApiError, DatabaseId};

use super::purges::parse_database_id;
use crate::{
    budget::{StoreBudget, WorkKind},
    term::Term,
};

const COPY_CONCURRENCY: usize = 16;

/// `objects` must have all objects of each database of which they have one.
pub(super) async fn store_missing_copies(
    term: &Term,
    budget: &StoreBudget,
    objects: &[ListedObject],
) {
    let keys = || objects.iter().map(|object| object.key.as_str());
    let mut ids = BTreeSet::from_iter(keys().filter_map(parse_database_id));
    // Every streamed commit has had a copy. One of an outdated manifest would deny that it finished.
    let has_had_copy = |key: &&str| {
        parse_copy_version(key).is_some()
            || ObjectName::parse(key).is_some_and(ObjectName::is_provisional)
    };
    for id in keys().filter(has_had_copy).filter_map(parse_database_id) {
        ids.remove(&id);
    }
    let state = term.catalog.get_state();
    ids.retain(|id| {
        state.databases.get(id).is_some_and(|it| it.operation.is_none() && !it.is_importing)
    });
    let copy_manifest = async |id| {
        budget.acquire_permits(WorkKind::Cleanup, 1).await;
        if let Err(error) = store_missing_copy(term, id).await {
            tracing::warn!(%id, %error, "cannot store a copy of a manifest");
        }
    };
    stream::iter(ids).for_each_concurrent(COPY_CONCURRENCY, copy_manifest).await;
}

async fn store_missing_copy(term: &Term, id: DatabaseId) -> Result<(), ApiError> {
    let manifest = term.read_manifest(id).await?;
    if manifest.owner.ownership != Ownership::Deleted {
        store_copy(&term.bucket, &manifest).await?;
    }
    Ok(())
}

/// Removes the copies that have a successor. An owner deletes them too, but it can crash before, and an
/// upload can land after its deletion.
pub(super) async fn remove_replaced_copies(
    term: &Term,
    budget: &StoreBudget,
    objects: &[ListedObject],
) {
    let mut copy_versions = BTreeMap::<DatabaseId, BTreeSet<u64>>::new();
    for ListedObject { key, .. } in objects {
        if let Some((version, id)) = parse_copy_version(key).zip(parse_database_id(key)) {
            copy_versions.entry(id).or_default().insert(version);
        }
    }
    let state = term.catalog.get_state();
    copy_versions.retain(|id, versions| versions.len() > 1 && state.databases.contains_key(id));
    let remove_copies = async |(id, versions)| {
        budget.acquire_permits(WorkKind::Cleanup, 1).await;
        if let Err(error) = remove_earlier_copies(term, id, versions).await {
            tracing::warn!(%id, %error, "cannot remove the replaced copies of a manifest");
        }
    };
    stream::iter(copy_versions).for_each_concurrent(COPY_CONCURRENCY, remove_copies).await;
}

/// A recovery may need any copy, so all stay unless the manifest and the latest one are intact.
async fn remove_earlier_copies(
    term: &Term,
    id: DatabaseId,
    mut versions: BTreeSet<u64>,
) -> Result<(), ApiError> {
    let Some(latest_version) = versions.pop_last() else { return Ok(()) };
    if term.read_manifest(id).await?.version >= latest_version
        && read_manifest_copy(&term.bucket, id, latest_version).await?.is_some()
    {
        let keys = Vec::from_iter(versions.into_iter().map(|version| get_copy_key(id, version)));
        term.bucket.delete(&keys).await?;
    }
    Ok(())
}
