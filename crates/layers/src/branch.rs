//! Selects the files that a branch shares with its parent.

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};

use pagestore_manifest::LayerKind;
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

    /// Yields the inherited deltas through `lsn` that `examined_deltas` lacks, unless their descriptors
    /// show that they may have data which no read at their end needs.
    pub fn iter_unexamined_deltas(&self, lsn: Lsn) -> impl Iterator<Item = &Arc<L>> {
        let files = self.iter_files().take_while(move |it| it.get_descriptor().end_lsn <= lsn);
        files.filter(|layer| {
            let delta = layer.get_descriptor();
            delta.origin.is_some_and(|origin| !origin.is_truncated)
                && matches!(delta.kind, LayerKind::Delta { .. })
                && delta.stored_page_count > 0
                && delta.commits.is_none_or(|commits| commits.min_shrunk_page_count.is_none())
                && !self.examined_deltas.contains_key(&delta.name.id)
        })
    }

    /// Returns whether `deltas` are inherited, lie within the partition `pages`, and overwrite nothing
    /// in themselves, each other or `image`. An image of them would erase nothing, and only add a copy.
    pub(crate) fn can_keep_sharing(
        &self,
        pages: &RangeInclusive<u64>,
        image: Option<&Arc<L>>,
        deltas: &[&Arc<L>],
    ) -> bool {
        let stored_ranges = (deltas.iter().map(|layer| layer.get_descriptor()))
            .filter(|delta| delta.stored_page_count > 0)
            .map(|delta| {
                // Otherwise it would keep what another partition has overwritten.
                let is_within =
                    pages.contains(&delta.first_page) && pages.contains(&delta.last_page);
                self.examined_deltas.get(&delta.name.id)?.clone().filter(|_| is_within)
            });
        let Some(mut ranges) = stored_ranges.collect::<Option<Vec<_>>>() else { return false };
        let image = image.map(|it| it.get_descriptor()).filter(|it| it.stored_page_count > 0);
        ranges.extend(image.map(|image| image.first_page..=image.last_stored_page));
        ranges.sort_by_key(|range| *range.start());
        ranges.windows(2).all(|pair| pair[0].end() < pair[1].start())
    }
}
