//! Selects the files that a branch shares with its parent.

use std::{collections::BTreeSet, sync::Arc};

use pagestore_types::Lsn;

use crate::{LayerHandle, LayerMap};

impl<L: LayerHandle> LayerMap<L> {
    /// Returns the files that reads at exactly `lsn` need. It must be flushed and retained.
    pub fn list_version_files(&self, lsn: Lsn) -> Vec<Arc<L>> {
        let mut version = self.clone();
        (version.oldest_lsn, version.collected_lsn) = (lsn, Lsn::ZERO);
        let garbage_ids: BTreeSet<_> =
            version.list_garbage().iter().map(|layer| layer.get_descriptor().name.id).collect();
        let is_needed = |layer: &&Arc<L>| {
            let descriptor = layer.get_descriptor();
            (descriptor.start_lsn < lsn || descriptor.end_lsn == lsn)
                && !garbage_ids.contains(&descriptor.name.id)
        };
        self.iter_files().filter(is_needed).cloned().collect()
    }

    /// Returns whether a version of this database itself has expired. The history below `branch_lsn`
    /// is in files that are shared with the parent, so rewriting them would only add a copy.
    pub fn has_expired_history(&self) -> bool {
        self.oldest_lsn > self.branch_lsn
    }
}
