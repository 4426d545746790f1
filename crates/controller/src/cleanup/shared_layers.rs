//! The purged databases that still have layers, because their descendants list them.
//!
//! It exists only in memory. After a takeover, the audit finds those databases again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use pagestore_manifest::{BranchReferences, Manifest};
use pagestore_types::DatabaseId;
use tokio::time::Instant;

const MIN_SEARCH_INTERVAL: Duration = Duration::from_secs(30);
const SEARCH_INTERVAL_PER_HOLDER: Duration = Duration::from_millis(50);

struct Entry {
    tombstone: Arc<Manifest>,
    layer_count: usize,
    holder_ids: BTreeSet<DatabaseId>,
    /// `None` if the next search is due at once.
    search_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct SharedLayers(BTreeMap<DatabaseId, Entry>);

impl SharedLayers {
    /// Records a purge that has left the layers in `references`.
    pub fn record_purge(&mut self, tombstone: Arc<Manifest>, references: BranchReferences) {
        let BranchReferences { layer_ids, holder_ids, .. } = references;
        let (id, layer_count, search_time) =
            (tombstone.database_id, layer_ids.len(), Some(Instant::now()));
        match layer_count {
            0 => self.0.remove(&id),
            _ => self.0.insert(id, Entry { tombstone, layer_count, holder_ids, search_time }),
        };
    }

    /// Returns the number of layers that the last purge has left. References are never added, so the
    /// same number means the same layers.
    pub fn count_layers(&self, id: DatabaseId) -> usize {
        self.0.get(&id).map_or(0, |entry| entry.layer_count)
    }

    /// Makes a search due for the databases that have a holder among `purged_ids`.
    pub fn expedite_searches(&mut self, purged_ids: &BTreeSet<DatabaseId>) {
        for entry in self.0.values_mut() {
            entry.search_time.take_if(|_| !entry.holder_ids.is_disjoint(purged_ids));
        }
    }

    /// Returns the tombstones whose search is due, and the holders of their layers.
    pub fn start_due_searches(&mut self) -> (Vec<Arc<Manifest>>, BTreeSet<DatabaseId>) {
        let all_ids: BTreeSet<_> = self.0.values().flat_map(|entry| &entry.holder_ids).collect();
        let interval = MIN_SEARCH_INTERVAL.max(SEARCH_INTERVAL_PER_HOLDER * all_ids.len() as u32);
        let (mut tombstones, mut holder_ids) = (Vec::new(), BTreeSet::new());
        for entry in self.0.values_mut() {
            if entry.search_time.is_none_or(|time| time.elapsed() >= interval) {
                entry.search_time = Some(Instant::now());
                tombstones.push(entry.tombstone.clone());
                holder_ids.extend(&entry.holder_ids);
            }
        }
        (tombstones, holder_ids)
    }
}
