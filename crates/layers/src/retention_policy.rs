//! Decides which history has expired and which files garbage collection can drop.

use std::sync::Arc;

use pagestore_types::{Lsn, Timestamp};

use crate::{
    BlockSource, CompactionJob, LayerHandle, LayerMap,
    commit_search::{get_commit_range, search_commit_table},
    partition::{estimate_page_count, sum_bytes},
};

/// Returns a time by which every commit of a commit layer had become durable.
fn get_durable_time<L: LayerHandle>(layer: &Arc<L>) -> Timestamp {
    let commits = get_commit_range(layer);
    Timestamp(commits.end_time.0.saturating_add(commits.max_durability_delay_us))
}

impl<L: LayerHandle> LayerMap<L> {
    fn iter_retained_commit_layers(&self) -> impl Iterator<Item = &Arc<L>> {
        let first = self.commit_layers.get_prev(&self.oldest_lsn);
        let layers = self.commit_layers.range(first.map_or(Lsn::ZERO, |(&lsn, _)| lsn)..);
        layers
            .map(|(_, layer)| layer)
            .filter(|layer| layer.get_descriptor().end_lsn > self.oldest_lsn)
    }

    /// Returns the end of the oldest retained file if all of it was durable by `cutoff_time`.
    pub fn find_expired_file_end(&self, cutoff_time: Timestamp) -> Option<Lsn> {
        let layer = self.iter_retained_commit_layers().next()?;
        (get_durable_time(layer) <= cutoff_time).then(|| layer.get_descriptor().end_lsn)
    }

    /// Returns the highest flushed LSN that was certainly durable by `cutoff_time`, or
    /// `oldest_lsn`. No lower LSN has been the durable LSN since. `None` if `source` lacks a block.
    pub fn find_retention_lsn(
        &self,
        source: &mut impl BlockSource<L>,
        cutoff_time: Timestamp,
    ) -> Option<Lsn> {
        let mut layers = self.iter_retained_commit_layers();
        let Some(layer) = layers.find(|layer| get_durable_time(layer) > cutoff_time) else {
            return Some(self.flushed.lsn);
        };
        if layer.is_damaged() {
            return Some(layer.get_descriptor().start_lsn.max(self.oldest_lsn));
        }
        let delay_us = get_commit_range(layer).max_durability_delay_us;
        let was_durable = |_, time: Timestamp| time.0.saturating_add(delay_us) <= cutoff_time.0;
        Some(search_commit_table(layer, source, was_durable)?.lsn.max(self.oldest_lsn))
    }

    /// Returns the commit layers that have a shrink and lie wholly in expired history.
    fn iter_expired_shrink_layers(&self) -> impl Iterator<Item = &Arc<L>> {
        let layers = self.shrink_layers.values();
        layers.take_while(|layer| layer.get_descriptor().end_lsn <= self.oldest_lsn)
    }

    /// Returns whether dropping `shrink_layer` could make a page of `layer` reappear.
    fn is_hidden_by_shrink(layer: &Arc<L>, shrink_layer: &Arc<L>) -> bool {
        let descriptor = layer.get_descriptor();
        !Arc::ptr_eq(layer, shrink_layer)
            && descriptor.stored_page_count > 0
            && descriptor.start_lsn < shrink_layer.get_descriptor().end_lsn
            && Some(descriptor.last_stored_page)
                >= get_commit_range(shrink_layer).min_shrunk_page_count
    }

    /// Plans an image at `oldest_lsn` for a partition whose expired files are worth replacing.
    ///
    /// Garbage is tolerated up to a quarter of the retained files plus a sixteenth of the image, so
    /// that a small change does not rewrite a partition. No delta that ends at or below
    /// `erasure_lsn` is tolerated.
    pub fn plan_retention_image(&self, erasure_lsn: Lsn) -> Option<CompactionJob<L>> {
        let lsn = Some(self.oldest_lsn).filter(|&lsn| lsn > Lsn::ZERO)?;
        self.iter_partitions(0..=u64::MAX).find_map(|(pages, partition)| {
            let (image, mut expired) = partition.list_visible_layers(lsn);
            expired.retain(|layer| layer.get_descriptor().end_lsn <= lsn);
            let oldest_delta = expired
                .iter()
                .map(|&layer| layer.get_descriptor())
                .rfind(|delta| delta.stored_page_count > 0);
            expired.extend(image);
            let has_dropped_pages = self.iter_expired_shrink_layers().any(|shrink_layer| {
                expired.iter().any(|layer| Self::is_hidden_by_shrink(layer, shrink_layer))
            });
            let is_due = has_dropped_pages
                || oldest_delta.is_some_and(|oldest_delta| {
                    let image_bytes = estimate_page_count(expired.iter().copied(), &pages)
                        * u64::from(self.page_size);
                    let retained_bytes = sum_bytes(partition.iter_deltas(lsn, Lsn::MAX));
                    let tolerated_bytes = image_bytes + image_bytes / 16 + retained_bytes / 4;
                    oldest_delta.end_lsn <= erasure_lsn
                        || sum_bytes(expired.iter().copied()) > tolerated_bytes
                });
            (is_due && self.is_intact(&pages, lsn)).then_some(CompactionJob::Image { pages, lsn })
        })
    }

    /// Returns the files that no read at or above `oldest_lsn` needs.
    pub fn list_garbage(&self) -> Vec<Arc<L>> {
        let is_superseded = |layer: &&Arc<L>| {
            let descriptor = layer.get_descriptor();
            let is_empty_delta = descriptor.stored_page_count == 0 && !descriptor.is_image();
            // A delta is superseded by an image at its end, and an image only by a later one.
            let min_image_lsn = descriptor.end_lsn.0 + u64::from(descriptor.is_image());
            let pages = descriptor.first_page..=descriptor.last_page;
            descriptor.end_lsn <= self.oldest_lsn
                && (is_empty_delta
                    || self.iter_partitions(pages).all(|(_, partition)| {
                        let image = partition.find_image(self.oldest_lsn);
                        image.is_some_and(|image| image.get_descriptor().end_lsn.0 >= min_image_lsn)
                    }))
        };
        // A shrink must stay as long as a read can reach a file with a page that it dropped.
        let is_shrink_needed = |layer: &Arc<L>| {
            let commits = layer.get_descriptor().commits;
            commits.and_then(|commits| commits.min_shrunk_page_count).is_some_and(|page_count| {
                self.iter_partitions(page_count..=u64::MAX).any(|(pages, _)| {
                    let files = self.list_visible_files(&pages, self.oldest_lsn);
                    files.iter().any(|file| Self::is_hidden_by_shrink(file, layer))
                })
            })
        };
        // Recent deltas are merged as one LSN range, so dropping an empty one would leave a gap.
        let is_recent =
            |layer: &Arc<L>| self.recent_deltas.iter().any(|recent| Arc::ptr_eq(recent, layer));
        self.iter_files()
            .filter(is_superseded)
            .filter(|layer| !is_recent(layer))
            .filter(|layer| !is_shrink_needed(layer))
            .cloned()
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use pagestore_manifest::{LayerId, LayerKind, ObjectName};
    use pagestore_types::{
        CommitInfo, DatabaseId, Generation, LogId, Operation, PageSize, envelope::FormatLevel,
    };

    use super::*;
    use crate::{CommitTable, LayerFileWriter};

    #[test]
    fn expired_empty_delta_between_recent_deltas_is_kept() {
        let create_commit = |lsn| CommitInfo { lsn: Lsn(lsn), time: Timestamp(0), page_count: 1 };
        let create_delta = |lsn: u64| {
            let mut file = LayerFileWriter::new(PageSize::MIN, false, FormatLevel::LATEST);
            if lsn != 2 {
                file.push(0, Lsn(lsn), Operation::Add { offset: 0, value: 1 });
            }
            let id = LayerId { log_id: LogId(1), sequence: lsn };
            let name = ObjectName { generation: Generation(1), id };
            let commits = vec![create_commit(lsn - 1), create_commit(lsn)];
            let table = CommitTable { commits, max_durability_delay_us: 0 };
            let (kind, lsns) = (LayerKind::UnpartitionedDelta, (Lsn(lsn - 1), Lsn(lsn)));
            Arc::new(file.finish(DatabaseId(1), name, kind, lsns, &table).0)
        };
        let mut map = LayerMap::new(PageSize::MIN, create_commit(3), Lsn(3));
        map.insert_files([1, 2, 3].map(create_delta));
        assert_eq!(map.list_garbage(), []);
    }
}
