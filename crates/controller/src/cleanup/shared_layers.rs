//! The purged databases that still have layers, because their descendants list them.
//!
//! It exists only in memory. After a takeover, the audit finds those databases again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use pagestore_manifest::{
    BranchReferences, Manifest, list_inherited_layers, purge_unreferenced_objects,
};
use pagestore_types::{ApiError, DatabaseId};
use tokio::time::Instant;

use crate::term::Term;

const MIN_SEARCH_INTERVAL: Duration = Duration::from_secs(30);
const SEARCH_INTERVAL_PER_HOLDER: Duration = Duration::from_millis(50);
/// [`SharedLayers::searched_ids`] is emptied above this size.
const MAX_SEARCHED_ID_COUNT: usize = 1 << 18;

struct Entry {
    tombstone: Arc<Manifest>,
    layer_count: usize,
    holder_ids: BTreeSet<DatabaseId>,
    /// `None` if the next search is due at once.
    search_time: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct SharedLayers {
    entries: BTreeMap<DatabaseId, Entry>,
    /// The purged databases with branches for which this term has begun a search.
    searched_ids: BTreeSet<DatabaseId>,
}

impl Term {
    /// Removes the objects of a purged database, except the layers that its descendants list.
    pub async fn purge_unreferenced_objects(
        &self,
        tombstone: Arc<Manifest>,
    ) -> Result<(), ApiError> {
        self.shared_layers.lock().begin_search(&tombstone);
        let result = purge_unreferenced_objects(&self.bucket, &self.tombstones, &tombstone).await;
        let references = self.classify_search_error(result).await?;
        self.shared_layers.lock().record_purge(tombstone, references);
        Ok(())
    }

    /// Returns whether the last purge of `id` has left layers, and their holders still list them all.
    pub async fn are_all_layers_shared(&self, id: DatabaseId) -> bool {
        let get_holders = |entry: &Entry| (entry.holder_ids.clone(), entry.layer_count);
        let holders = self.shared_layers.lock().entries.get(&id).map(get_holders);
        let Some((holder_ids, layer_count)) = holders else { return false };
        let layer_ids = list_inherited_layers(&self.bucket, holder_ids).await;
        layer_ids.get(&id).is_some_and(|ids| ids.len() >= layer_count)
    }
}

impl SharedLayers {
    /// Returns whether this is the first search of the descendants of `tombstone`.
    pub fn begin_search(&mut self, tombstone: &Manifest) -> bool {
        if self.searched_ids.len() > MAX_SEARCHED_ID_COUNT {
            self.searched_ids.clear();
        }
        !tombstone.branch_ids.is_empty() && self.searched_ids.insert(tombstone.database_id)
    }

    /// Records a purge that has left the layers in `references`.
    fn record_purge(&mut self, tombstone: Arc<Manifest>, references: BranchReferences) {
        let BranchReferences { layer_ids, holder_ids, .. } = references;
        let (id, layer_count, search_time) =
            (tombstone.database_id, layer_ids.len(), Some(Instant::now()));
        match layer_count {
            0 => self.entries.remove(&id),
            _ => self.entries.insert(id, Entry { tombstone, layer_count, holder_ids, search_time }),
        };
    }

    /// Returns the number of layers that the last purge has left. References are never added, so the
    /// same number means the same layers.
    pub fn count_layers(&self, id: DatabaseId) -> usize {
        self.entries.get(&id).map_or(0, |entry| entry.layer_count)
    }

    /// Makes a search due for the databases that have a holder among `purged_ids`.
    pub fn expedite_searches(&mut self, purged_ids: &BTreeSet<DatabaseId>) {
        for entry in self.entries.values_mut() {
            entry.search_time.take_if(|_| !entry.holder_ids.is_disjoint(purged_ids));
        }
    }

    /// Returns the tombstones whose search is due, and the holders of their layers.
    pub fn start_due_searches(&mut self) -> (Vec<Arc<Manifest>>, BTreeSet<DatabaseId>) {
        let all_ids: BTreeSet<_> =
            self.entries.values().flat_map(|entry| &entry.holder_ids).collect();
        let interval = MIN_SEARCH_INTERVAL.max(SEARCH_INTERVAL_PER_HOLDER * all_ids.len() as u32);
        let (mut tombstones, mut holder_ids) = (Vec::new(), BTreeSet::new());
        for entry in self.entries.values_mut() {
            if entry.search_time.is_none_or(|time| time.elapsed() >= interval) {
                entry.search_time = Some(Instant::now());
                tombstones.push(entry.tombstone.clone());
                holder_ids.extend(&entry.holder_ids);
            }
        }
        (tombstones, holder_ids)
    }
}
