//! Finds the databases that may have the data of a purged one.
//!
//! The members of a restored family are all branches of its origin, and only their `branch_point` has
//! their true parent. That never changes, so it is remembered, and later searches omit the siblings.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
};

use imbl::OrdMap;
use pagestore_manifest::{LayerCatalog, Manifest, visit_descendants};
use pagestore_types::{ApiError, DatabaseId};

use crate::term::Term;

/// [`KnownParents`] is emptied above this size.
const MAX_KNOWN_PARENT_COUNT: usize = 1 << 18;

/// The parents of the branches that searches have read, by the first id of the search and the branch.
/// A restored branch can name an id from before the restore, whose ancestry says nothing about this family.
pub(crate) type KnownParents = OrdMap<(DatabaseId, DatabaseId), DatabaseId>;

#[derive(Default)]
struct Descendants {
    unpurged_ids: BTreeSet<DatabaseId>,
    /// It also has the purged descendants.
    parent_ids: BTreeMap<DatabaseId, Option<DatabaseId>>,
}

impl Term {
    async fn read_descendants(
        &self,
        manifest: &Manifest,
        is_selected: impl Fn(DatabaseId) -> bool,
    ) -> Result<Descendants, ApiError> {
        let mut descendants = Descendants::default();
        let add_descendant = |_, descendant: &Manifest, _: &LayerCatalog| {
            let id = descendant.database_id;
            descendants.parent_ids.insert(id, descendant.branch_point.map(|it| it.parent_id));
            descendants.unpurged_ids.extend((!descendant.is_purged()).then_some(id));
        };
        let (bucket, cache) = (&self.bucket, &self.tombstones);
        let result = visit_descendants(bucket, cache, manifest, is_selected, add_descendant).await;
        self.classify_search_error(result).await.map(|()| descendants)
    }

    /// Returns whether the deleted database `id` continues under an id that has not been purged.
    pub async fn is_undeleted(&self, id: DatabaseId) -> Result<bool, ApiError> {
        let tombstone = self.read_manifest(id).await?;
        let Descendants { unpurged_ids, parent_ids } =
            self.read_descendants(&tombstone, |_| true).await?;
        // Unlike a branch, it has the parent of the deleted database.
        let parent_id = tombstone.branch_point.map(|point| point.parent_id);
        Ok(unpurged_ids.iter().any(|id| parent_ids[id] == parent_id))
    }

    /// Returns the databases, direct branches or not, that may have data of a purged one.
    pub async fn find_descendants(
        &self,
        tombstone: Manifest,
    ) -> Result<BTreeSet<DatabaseId>, ApiError> {
        // The branches from before an undelete have the data too.
        let own_parent_id = tombstone.branch_point.map(|point| point.parent_id);
        let (mut own_ids, mut first) = (BTreeSet::from([tombstone.database_id]), tombstone);
        while let Some(former_id) = first.get_former_id() {
            own_ids.insert(former_id);
            first = self.read_manifest(former_id).await?;
        }
        if own_ids.len() == 1 {
            return Ok(self.read_descendants(&first, |_| true).await?.unpurged_ids);
        }

        // After a restore, the first id is that of the layers which the whole family shares.
        let known_parents = self.known_parents.lock().clone();
        let get_known_parent =
            |id: &DatabaseId| known_parents.get(&(first.database_id, *id)).copied();
        let iter_known = |id| successors(id, get_known_parent).take(known_parents.len() + 1);
        let known_ancestor_ids = BTreeSet::from_iter(iter_known(own_parent_id));
        // Such a database descends from an ancestor of the purged one, but not through the purged one.
        let is_unrelated = |id| {
            !known_ancestor_ids.contains(&id)
                && (iter_known(Some(id)).take_while(|id| !own_ids.contains(id)))
                    .any(|id| known_ancestor_ids.contains(&id))
        };
        let Descendants { mut unpurged_ids, parent_ids } =
            self.read_descendants(&first, |id| !is_unrelated(id)).await?;
        self.record_parents(first.database_id, &parent_ids);

        let get_parent = |id: &DatabaseId| *parent_ids.get(id)?;
        let iter_ancestors = |id| successors(id, get_parent).take(parent_ids.len() + 1);
        let ancestor_ids = BTreeSet::from_iter(iter_ancestors(own_parent_id));
        let is_unknown =
            |id| !parent_ids.contains_key(&id) && !ancestor_ids.contains(&id) && !is_unrelated(id);
        unpurged_ids.retain(|id| {
            iter_ancestors(get_parent(id)).any(|id| own_ids.contains(&id) || is_unknown(id))
        });
        Ok(unpurged_ids)
    }

    /// It omits a database without a parent, which an unfinished restore may yet give one.
    fn record_parents(
        &self,
        first_id: DatabaseId,
        parent_ids: &BTreeMap<DatabaseId, Option<DatabaseId>>,
    ) {
        let mut known_parents = self.known_parents.lock();
        if known_parents.len() > MAX_KNOWN_PARENT_COUNT {
            known_parents.clear();
        }
        known_parents
            .extend(parent_ids.iter().filter_map(|(&id, &parent)| Some(((first_id, id), parent?))));
    }
}
