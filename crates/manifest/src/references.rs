//! Finds the layers of a database that its descendants still list.
//!
//! A layer that its own database has dropped may be deleted if this search does not find it. The
//! search needs no lock, because:
//! - A database inherits layers only when it is created, and only those that its parent lists then.
//! - Its id is in the parent's `branch_ids` from before that, and a tombstone keeps those ids.
//! - A parent is read before its branches. If it no longer lists a layer, it therefore names every
//!   branch that can have inherited it.
//! - A manifest names the inherited layers that it has dropped until its copy lacks them too.
//! - A branch whose manifest does not exist fails the search (I12). Every creation ends with a
//!   manifest, which is a tombstone if the creation is abandoned. So that failure is retryable, unless
//!   a copy proves that the manifest has existed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use pagestore_bucket::Bucket;
use pagestore_types::{DatabaseId, envelope::FormatError};
use tokio::time::sleep;

use crate::{
    LayerCatalog, LayerId, Manifest, ManifestError, ObjectName, StoredManifest, TombstoneCache,
    copy::find_latest_copy_version, get_layer_prefix, get_manifest_key, list_database_ids,
    may_precede_restore, read_latest_copy, read_manifest,
};

const MAX_CONCURRENT_READS: usize = 16;
/// A branch that is being created, or whose lists are being replaced, is read again after these delays.
const RETRY_DELAYS_MS: [u64; 5] = [20, 100, 400, 1500, 3000];
/// Repeated searches wait this long for each request that they make.
const REPETITION_DELAY_PER_REQUEST: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default)]
pub struct BranchReferences {
    /// The layers that the database has written and a descendant lists.
    pub layer_ids: BTreeSet<LayerId>,
    /// Some descendants that together list all of `layer_ids`. While they do, no search finds fewer.
    pub holder_ids: BTreeSet<DatabaseId>,
    /// The direct branches that have been purged, as have all their descendants.
    pub purged_branch_ids: BTreeSet<DatabaseId>,
    /// The least time until the next search, which bounds the request rate.
    pub repetition_delay: Duration,
}

impl BranchReferences {
    pub async fn load(
        bucket: &Bucket,
        cache: &TombstoneCache,
        manifest: &Manifest,
    ) -> Result<Self, ManifestError> {
        let mut references =
            Self { purged_branch_ids: manifest.branch_ids.clone(), ..Self::default() };
        let add_references = |branch_id, descendant: &Manifest, catalog: &LayerCatalog| {
            let id = descendant.database_id;
            // The id of a purged branch without descendants is removed, so no search reads it again.
            if id != branch_id || !descendant.is_purged() || !descendant.branch_ids.is_empty() {
                references.repetition_delay +=
                    REPETITION_DELAY_PER_REQUEST * (1 + descendant.layers.lists.len() as u32);
            }
            if !descendant.is_purged() {
                references.purged_branch_ids.remove(&branch_id);
            }
            let layers = iter_references(descendant, catalog)
                .filter(|&(origin_id, _)| origin_id == manifest.database_id);
            let known_count = references.layer_ids.len();
            references.layer_ids.extend(layers.map(|(_, layer_id)| layer_id));
            if references.layer_ids.len() > known_count {
                references.holder_ids.insert(id);
            }
        };
        visit_descendants(bucket, cache, manifest, |_| true, add_references).await?;
        Ok(references)
    }

    pub fn contains_key(&self, key: &str) -> bool {
        ObjectName::parse(key).is_some_and(|name| self.layer_ids.contains(&name.id))
    }
}

/// Returns the origin and the id of each inherited layer that `manifest` or its newest copy may need.
fn iter_references<'a>(
    manifest: &'a Manifest,
    catalog: &'a LayerCatalog,
) -> impl Iterator<Item = (DatabaseId, LayerId)> + 'a {
    let listed = (catalog.iter_layers(manifest))
        .filter_map(|layer| Some((layer.origin?.database_id, layer.name.id)));
    let dropped = (manifest.layers.dropped_inherited_ids.iter())
        .flat_map(|(&origin_id, ids)| ids.iter().map(move |&id| (origin_id, id)));
    listed.chain(dropped)
}

/// Passes each descendant of `manifest` to `visit`, parents first, with the direct branch from which it
/// descends. It omits the databases that `is_selected` rejects, and their descendants.
pub async fn visit_descendants(
    bucket: &Bucket,
    cache: &TombstoneCache,
    manifest: &Manifest,
    is_selected: impl Fn(DatabaseId) -> bool,
    mut visit: impl FnMut(DatabaseId, &Manifest, &LayerCatalog),
) -> Result<(), ManifestError> {
    let read_through_cache = |branch_id, id| async move {
        if let Some(tombstone) = cache.get_tombstone(id) {
            return Ok((branch_id, tombstone, LayerCatalog::default()));
        }
        let (descendant, catalog) = read_descendant(bucket, id).await?;
        cache.insert_tombstone(&descendant);
        Ok::<_, ManifestError>((branch_id, Arc::new(descendant), catalog))
    };
    let mut unread: Vec<_> = manifest.branch_ids.iter().map(|&id| (id, id)).collect();
    // A tombstone that replaces a lost manifest also names databases that only may be its branches.
    let mut visited = BTreeSet::from_iter(unread.iter().copied());
    let mut reads = FuturesUnordered::new();
    loop {
        while reads.len() < MAX_CONCURRENT_READS
            && let Some((branch_id, id)) = unread.pop()
        {
            reads.extend(is_selected(id).then(|| read_through_cache(branch_id, id)));
        }
        let Some((branch_id, descendant, catalog)) = reads.try_next().await? else { return Ok(()) };
        let branches = descendant.branch_ids.iter().map(|&id| (branch_id, id));
        unread.extend(branches.filter(|&branch| visited.insert(branch)));
        visit(branch_id, &descendant, &catalog);
    }
}

/// Removes every object of a purged database, except its `tombstone` and the layers that its descendants list.
/// Returns those references. It reads no descendant if there is no object.
pub async fn purge_unreferenced_objects(
    bucket: &Bucket,
    cache: &TombstoneCache,
    tombstone: &Manifest,
) -> Result<BranchReferences, ManifestError> {
    let objects = bucket.list(&get_layer_prefix(tombstone.database_id)).await?;
    if objects.is_empty() {
        return Ok(BranchReferences::default());
    }
    let references = BranchReferences::load(bucket, cache, tombstone).await?;
    let mut keys: Vec<_> = objects.into_iter().map(|object| object.key).collect();
    keys.retain(|key| !references.contains_key(key));
    if !keys.is_empty() {
        bucket.delete(&keys).await?;
    }
    Ok(references)
}

/// Returns the layers that the databases `ids` have inherited, by origin. It omits unreadable manifests
/// and new branches, so it can prove only that a layer is still needed.
pub async fn list_inherited_layers(
    bucket: &Bucket,
    ids: BTreeSet<DatabaseId>,
) -> BTreeMap<DatabaseId, BTreeSet<LayerId>> {
    let mut layer_ids = BTreeMap::<_, BTreeSet<_>>::new();
    let mut reads = stream::iter(ids)
        .map(|id| read_descendant(bucket, id))
        .buffer_unordered(MAX_CONCURRENT_READS);
    while let Some(result) = reads.next().await {
        let Ok((manifest, catalog)) = result else { continue };
        for (origin_id, layer_id) in iter_references(&manifest, &catalog) {
            layer_ids.entry(origin_id).or_default().insert(layer_id);
        }
    }
    layer_ids
}

/// Returns the tombstones of the purged databases from which `manifest` descends directly, the nearest first.
/// They keep their layers only for their descendants.
pub async fn list_purged_origins(
    bucket: &Bucket,
    cache: &TombstoneCache,
    manifest: &Manifest,
) -> Result<Vec<Arc<Manifest>>, ManifestError> {
    let (mut tombstones, mut visited_ids) = (Vec::new(), BTreeSet::new());
    let mut origin_id = manifest.origin_id;
    while let Some(id) = origin_id.filter(|&id| visited_ids.insert(id)) {
        let origin = match cache.get_tombstone(id) {
            Some(tombstone) => Some(tombstone),
            None => read_manifest(bucket, id).await?.map(|stored| Arc::new(stored.manifest)),
        };
        let Some(tombstone) = origin.filter(|it| it.is_purged()) else { break };
        cache.insert_tombstone(&tombstone);
        origin_id = tombstone.origin_id;
        tombstones.push(tombstone);
    }
    Ok(tombstones)
}

/// Returns the `branch_ids` of a database whose manifest is lost, by reading every other manifest.
///
/// They include every database that may descend from it: one without a readable manifest or copy,
/// and one whose origin has neither.
pub(crate) async fn find_branch_ids(
    bucket: &Bucket,
    database_id: DatabaseId,
) -> Result<BTreeSet<DatabaseId>, ManifestError> {
    let read_origin = |id| async move {
        let manifest = match read_manifest(bucket, id).await {
            Ok(Some(stored)) => Some(stored.manifest),
            Ok(None) | Err(ManifestError::Corrupt { .. }) => {
                read_latest_copy(bucket, id).await?.filter(|copy| !may_precede_restore(copy))
            }
            Err(error) => return Err(error),
        };
        Ok((id, manifest.map(|manifest| manifest.origin_id)))
    };
    let mut ids = list_database_ids(bucket).await?;
    ids.retain(|&id| id != database_id);
    let reads = stream::iter(ids).map(read_origin).buffer_unordered(8 * MAX_CONCURRENT_READS);
    let origin_ids: BTreeMap<_, _> = reads.try_collect().await?;
    let is_unknown = |id: &DatabaseId| origin_ids.get(id).is_none_or(Option::is_none);
    let may_descend = |id: &DatabaseId| {
        origin_ids[id].is_none_or(|origin| origin.as_ref().is_some_and(is_unknown))
    };
    Ok(origin_ids.keys().copied().filter(may_descend).collect())
}

async fn read_descendant(
    bucket: &Bucket,
    id: DatabaseId,
) -> Result<(Manifest, LayerCatalog), ManifestError> {
    let mut delays_ms = RETRY_DELAYS_MS.into_iter();
    let mut previous_version = None;
    loop {
        let mut stored = read_manifest(bucket, id).await?;
        // Any earlier manifest of a branch lists all that the current one inherits, except the empty one
        // with which a restore begins. That has no origin.
        if stored.as_ref().is_some_and(|stored| may_precede_restore(&stored.manifest)) {
            let version = find_latest_copy_version(bucket, id).await?;
            stored = read_manifest(bucket, id).await?;
            if let Some(version) = version {
                stored.iter().try_for_each(|stored| stored.check_version(version))?;
            } else if stored.as_ref().is_some_and(|stored| may_precede_restore(&stored.manifest)) {
                // A purge removes the copies, so it may have replaced a tombstone that has branches.
                let reason = "it is empty and has no copy, so it may be outdated".into();
                let (key, source) = (get_manifest_key(id), FormatError::Malformed(reason));
                return Err(ManifestError::Corrupt { key, source });
            }
        }
        let Some(StoredManifest { manifest, .. }) = stored else {
            match delays_ms.next() {
                Some(delay_ms) => sleep(Duration::from_millis(delay_ms)).await,
                None => return Err(classify_missing_manifest(bucket, id).await?),
            }
            continue;
        };
        let is_unchanged = previous_version.replace(manifest.version) == Some(manifest.version);
        let error = match LayerCatalog::load(bucket, &manifest).await {
            Err(error @ ManifestError::MissingLayerList { .. }) if is_unchanged => error,
            Err(ManifestError::MissingLayerList { .. }) => ManifestError::PendingBranch { id },
            result => return Ok((manifest, result?)),
        };
        sleep(Duration::from_millis(delays_ms.next().ok_or(error)?)).await;
    }
}

/// A copy is stored after its manifest, so a manifest that is missing after a copy was listed is lost.
async fn classify_missing_manifest(
    bucket: &Bucket,
    id: DatabaseId,
) -> Result<ManifestError, ManifestError> {
    if find_latest_copy_version(bucket, id).await?.is_none()
        || read_manifest(bucket, id).await?.is_some()
    {
        return Ok(ManifestError::PendingBranch { id });
    }
    let source = FormatError::Malformed("the manifest of a branch does not exist".into());
    Ok(ManifestError::Corrupt { key: get_manifest_key(id), source })
}
