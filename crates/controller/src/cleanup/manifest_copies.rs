//! Stores a manifest copy for each database that has none, such as one that only an earlier release
//! has attached. Without a copy, a lost manifest can seldom be rebuilt. It also removes late first copies.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use pagestore_bucket::ListedObject;
use pagestore_manifest::{ObjectName, Ownership, get_copy_key, parse_copy_version, store_copy};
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
    if manifest.ownership != Ownership::Deleted {
        store_copy(&term.bucket, &manifest).await?;
    }
    Ok(())
}

/// Removes the copies of version 0 that have a successor. No owner has uploaded them, so none knows that
/// an upload may land after its deletion.
pub(super) async fn remove_replaced_first_copies(
    term: &Term,
    objects: &[ListedObject],
) -> Result<(), ApiError> {
    let parse_copy =
        |it: &ListedObject| parse_copy_version(&it.key).zip(parse_database_id(&it.key));
    let (first, later): (Vec<_>, Vec<_>) =
        objects.iter().filter_map(parse_copy).partition(|&(version, _)| version == 0);
    let later_ids = BTreeSet::from_iter(later.into_iter().map(|(_, id)| id));
    let is_replaced =
        |id: &_| later_ids.contains(id) && term.catalog.get_state().databases.contains_key(id);
    let ids = first.into_iter().map(|(_, id)| id).filter(is_replaced);
    let keys = Vec::from_iter(ids.map(|id| get_copy_key(id, 0)));
    if !keys.is_empty() {
        term.bucket.delete(&keys).await?;
    }
    Ok(())
}
