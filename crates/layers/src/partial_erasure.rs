//! Finds the expired data that garbage collection cannot drop with its file.
//!
//! A delta that also has retained commits is *split* at the boundary. A file that stays because of a
//! damaged page is *pruned* of what the other pages no longer need. Neither changes a retained version.

use std::{collections::BTreeMap, sync::Arc};

use pagestore_types::Lsn;

use crate::{BlockSource, CompactionJob, LayerHandle, LayerMap};

/// What the reads from `oldest_lsn` on need of one page in an expired file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageUse {
    /// A later image or shrink hides all its records.
    Unused,
    /// They are the last ones through `oldest_lsn`, so an image of the page can replace them.
    Replaceable,
    /// Later records apply to them, or they are only an image.
    Needed,
}

impl<L: LayerHandle> LayerMap<L> {
    /// Plans a split at `lsn` of each run that has commits on both sides of it. A damaged file stays
    /// whole, and [`Self::insert_files`] then separates its pages from the others. Recent deltas have no
    /// partitions for that, and are left to their merge unless earlier damage prevents it.
    pub fn plan_splits(&self, lsn: Lsn) -> impl Iterator<Item = CompactionJob<L>> + use<L> {
        let is_spanning = |layer: &Arc<L>| {
            layer.get_descriptor().end_lsn > lsn && layer.get_descriptor().start_lsn < lsn
        };
        let skips_recent_deltas = self.get_unmergeable_run().is_empty()
            || self.recent_deltas.iter().any(|layer| is_spanning(layer) && layer.is_damaged());
        let end_lsn = (self.recent_deltas.first().filter(|_| skips_recent_deltas))
            .map_or(Lsn::MAX, |layer| layer.get_descriptor().start_lsn);
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        for layer in self.iter_deltas_across(lsn) {
            let delta = layer.get_descriptor();
            if is_spanning(layer) && delta.start_lsn < end_lsn && !layer.is_damaged() {
                runs.entry((delta.start_lsn, delta.end_lsn)).or_default().push(layer.clone());
            }
        }
        runs.into_values().map(move |inputs| CompactionJob::Split { inputs, lsn })
    }

    /// Returns whether a merge of recent deltas may yet make a run that spans `lsn`.
    pub fn has_recent_delta_below(&self, lsn: Lsn) -> bool {
        self.recent_deltas.first().is_some_and(|layer| layer.get_descriptor().start_lsn < lsn)
    }

    /// Returns the expired files that damage keeps from being dropped, oldest first.
    pub fn list_blocked_files(&self, erasure_lsn: Lsn) -> Vec<Arc<L>> {
        let is_expired = |layer: &&Arc<L>| layer.get_descriptor().end_lsn <= self.oldest_lsn;
        let mut page_ranges = self.list_blocked_partitions(erasure_lsn);
        let mut files = Vec::new();
        if !self.get_unmergeable_run().is_empty() {
            files.extend(self.recent_deltas.iter().filter(is_expired));
            let deltas = files.iter().map(|layer| layer.get_descriptor());
            page_ranges.extend(deltas.map(|delta| delta.last_page).max().map(|page| 0..=page));
        }
        if !page_ranges.is_empty() {
            // A shrink stays while a file has a page that it dropped.
            files.extend(self.shrink_layers.values().take_while(is_expired));
        }
        for (_, partition) in page_ranges.into_iter().flat_map(|pages| self.iter_partitions(pages))
        {
            files.extend(partition.deltas.values().take_while(is_expired));
            files.extend(partition.images.values().take_while(is_expired));
        }
        files.sort_by_key(|layer| (layer.get_descriptor().end_lsn, layer.get_descriptor().name.id));
        files.dedup_by(|a, b| Arc::ptr_eq(a, b));
        files.into_iter().cloned().collect()
    }

    /// Returns the use of `page` in the expired `layer`, or `None` if `source` lacks a block.
    pub fn find_page_use(
        &self,
        source: &mut impl BlockSource<L>,
        layer: &Arc<L>,
        page: u64,
    ) -> Option<PageUse> {
        let (file, lsn, partition) =
            (layer.get_descriptor(), self.oldest_lsn, self.get_partition(page));
        let is_below_image = partition.find_image(lsn).is_some_and(|image| {
            !Arc::ptr_eq(image, layer) && image.get_descriptor().end_lsn >= file.end_lsn
        });
        if is_below_image {
            return Some(PageUse::Unused);
        }
        let (mut is_hidden, mut is_needed) = (false, file.is_image());
        let deltas =
            self.recent_deltas.iter().rev().chain(partition.iter_deltas(file.end_lsn, lsn));
        for later_layer in deltas {
            let delta = later_layer.get_descriptor();
            if delta.end_lsn > file.end_lsn
                && delta.start_lsn < lsn
                && delta.stored_page_count > 0
                && (delta.first_page..=delta.last_page).contains(&page)
            {
                let (summary, lsn) = (source.get_summary(later_layer)?, lsn.min(delta.end_lsn));
                source.visit_chunks(later_layer, &summary, page, lsn, |_, entry| {
                    is_hidden = entry.has_image() && entry.get_first_lsn() > file.end_lsn;
                    is_needed = true;
                    !is_hidden
                })?;
                if is_hidden {
                    return Some(PageUse::Unused);
                }
            }
        }
        let shrink_lsn = self.find_last_shrink(source, page, file.start_lsn, lsn)?;
        if shrink_lsn > file.end_lsn {
            return Some(PageUse::Unused);
        }
        // An image that follows other records, or that only the origin of a truncated file has, does not count.
        let (summary, mut is_only_image) = (source.get_summary(layer)?, true);
        source.visit_chunks(layer, &summary, page, file.end_lsn, |_, entry| {
            is_only_image = entry.is_final_image();
            is_hidden |= is_only_image && entry.get_first_lsn() < shrink_lsn;
            is_only_image
        })?;
        if is_hidden {
            return Some(PageUse::Unused);
        }
        Some(if is_needed || is_only_image { PageUse::Needed } else { PageUse::Replaceable })
    }
}
