//! Which database was made from which, as far as any manifest, manifest copy or inherited layer shows it.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use pagestore_bucket::Bucket;
use pagestore_manifest::{
    LayerCatalog, Manifest, ManifestError, may_precede_restore, read_latest_copy, read_manifest,
};
use pagestore_types::{DatabaseId, LogId};

use crate::{RecoveryError, cluster::DATABASE_CONCURRENCY};

type Ids = BTreeSet<DatabaseId>;

/// What the manifest of a database states, or its copy if that is unreadable.
struct Entry {
    is_copy: bool,
    is_purged: bool,
    log_ids: Vec<LogId>,
    /// It is a copy that may be from before a restore, which has given the database an origin.
    is_origin_unknown: bool,
    origin_id: Option<DatabaseId>,
    branch_ids: Ids,
    /// The databases whose layers it lists, or `None` if a layer list is unreadable.
    layer_owner_ids: Option<Ids>,
}

#[derive(Default)]
pub(crate) struct BranchIndex {
    entries: BTreeMap<DatabaseId, Entry>,
    /// The links that either end states.
    branch_ids: BTreeMap<DatabaseId, Ids>,
    /// For each database, those that list its layers although no links lead to them.
    unlinked_ids: BTreeMap<DatabaseId, Ids>,
    /// The databases that may list the layers of any other.
    unknown_ids: Ids,
}

impl BranchIndex {
    pub async fn load(bucket: &Bucket, ids: &Ids) -> Result<Self, RecoveryError> {
        let load = async |&id| load_entry(bucket, id).await.map(|entry| (id, entry));
        let mut results = stream::iter(ids).map(load).buffered(DATABASE_CONCURRENCY);
        let (mut index, mut heir_ids) = (Self::default(), BTreeMap::<_, Ids>::new());
        while let Some((id, entry)) = results.try_next().await? {
            match entry.as_ref().and_then(|entry| entry.layer_owner_ids.as_ref()) {
                Some(ids) => {
                    ids.iter().for_each(|&it| _ = heir_ids.entry(it).or_default().insert(id))
                }
                None => _ = index.unknown_ids.insert(id),
            }
            let Some(entry) = entry else { continue };
            index.branch_ids.entry(id).or_default().extend(&entry.branch_ids);
            if let Some(origin_id) = entry.origin_id {
                index.branch_ids.entry(origin_id).or_default().insert(id);
            }
            index.entries.insert(id, entry);
        }
        for (owner_id, ids) in heir_ids {
            index.unlinked_ids.insert(owner_id, &ids - &index.list_subtree_ids(owner_id));
        }
        Ok(index)
    }

    /// Yields the databases whose manifest is readable, and is live or in its grace period.
    pub fn iter_unpurged_ids(&self) -> impl Iterator<Item = DatabaseId> {
        self.entries
            .iter()
            .filter(|(_, entry)| !entry.is_copy && !entry.is_purged)
            .map(|(&id, _)| id)
    }

    pub fn list_unknown_ids(&self) -> Ids {
        self.unknown_ids.clone()
    }

    /// Records that the database `id` lists no layer of another.
    pub fn mark_independent(&mut self, id: DatabaseId) {
        self.unknown_ids.remove(&id);
    }

    /// Yields both ends of every link.
    pub fn iter_linked_ids(&self) -> impl Iterator<Item = DatabaseId> {
        self.branch_ids.iter().flat_map(|(id, ids)| ids.iter().chain([id])).copied()
    }

    pub fn iter_owner_log_ids(&self) -> impl Iterator<Item = LogId> {
        self.entries.values().flat_map(|entry| entry.log_ids.iter().copied())
    }

    pub fn get_origin_id(&self, id: DatabaseId) -> Option<DatabaseId> {
        let find_parent = || Some(*self.branch_ids.iter().find(|(_, ids)| ids.contains(&id))?.0);
        let entry = self.entries.get(&id).filter(|entry| !entry.is_origin_unknown);
        entry.map_or_else(find_parent, |entry| entry.origin_id)
    }

    /// Returns the branches of `id`, and the descendants with its layers to which they do not lead.
    pub fn list_branch_ids(&self, id: DatabaseId) -> Ids {
        let sets = [&self.branch_ids, &self.unlinked_ids].map(|ids| ids.get(&id));
        sets.into_iter().flatten().flatten().copied().collect()
    }

    /// Also returns every database to which the lost manifest of `id` may have been the only link. Its
    /// ancestors delete the layers that they do not find through it.
    pub fn list_possible_branch_ids(
        &self,
        id: DatabaseId,
        may_exist: impl Fn(DatabaseId) -> bool,
    ) -> Ids {
        let unknown_ids = self.unknown_ids.iter().filter(|&&id| may_exist(id));
        let other_ids = self.unlinked_ids.values().flatten().chain(unknown_ids).copied();
        let other_ids =
            other_ids.filter(|&other_id| !self.list_subtree_ids(other_id).contains(&id));
        self.list_branch_ids(id).into_iter().chain(other_ids).collect()
    }

    /// Returns the branches that `manifest` lacks, although they or their descendants are not purged.
    pub fn list_omitted_branch_ids(&self, manifest: &Manifest) -> Ids {
        let is_unpurged = |id| self.entries.get(&id).is_some_and(|entry| !entry.is_purged);
        let ids = self.branch_ids.get(&manifest.database_id).into_iter().flatten().copied();
        ids.filter(|id| !manifest.branch_ids.contains(id))
            .filter(|&id| self.list_subtree_ids(id).into_iter().any(is_unpurged))
            .collect()
    }

    /// Returns `root_id` and every database to which links lead from it.
    fn list_subtree_ids(&self, root_id: DatabaseId) -> Ids {
        let (mut ids, mut unvisited_ids) = (Ids::new(), vec![root_id]);
        while let Some(id) = unvisited_ids.pop() {
            if ids.insert(id) {
                unvisited_ids.extend(self.branch_ids.get(&id).into_iter().flatten());
            }
        }
        ids
    }
}

async fn load_entry(bucket: &Bucket, id: DatabaseId) -> Result<Option<Entry>, ManifestError> {
    let (manifest, is_copy) = match read_manifest(bucket, id).await {
        Ok(Some(stored)) => (Some(stored.manifest), false),
        Ok(None) | Err(ManifestError::Corrupt { .. }) => {
            (read_latest_copy(bucket, id).await?, true)
        }
        Err(error) => return Err(error),
    };
    let Some(manifest) = manifest else { return Ok(None) };
    let is_origin_unknown = is_copy && may_precede_restore(&manifest);
    Ok(Some(Entry {
        is_origin_unknown,
        is_copy,
        is_purged: manifest.is_purged(),
        log_ids: manifest.owner.list_log_streams().iter().map(|stream| stream.log_id).collect(),
        layer_owner_ids: list_layer_owner_ids(bucket, &manifest)
            .await?
            .filter(|_| !is_origin_unknown),
        origin_id: manifest.origin_id,
        branch_ids: manifest.branch_ids,
    }))
}

async fn list_layer_owner_ids(
    bucket: &Bucket,
    manifest: &Manifest,
) -> Result<Option<Ids>, ManifestError> {
    if manifest.origin_id.is_none() {
        return Ok(Some(Ids::new()));
    }
    match LayerCatalog::load(bucket, manifest).await {
        Ok(catalog) => {
            let origins = catalog.iter_layers(manifest).filter_map(|layer| layer.origin);
            Ok(Some(origins.map(|origin| origin.database_id).collect()))
        }
        Err(error @ ManifestError::Bucket(_)) => Err(error),
        Err(_) => Ok(None),
    }
}
