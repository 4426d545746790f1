//! Decides which history has expired and which files garbage collection can drop.
//!
//! A partition has something new to collect only when one of its files has expired. So only the
//! partitions of the files between `collected_lsn` and `oldest_lsn` are examined.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

use pagestore_manifest::LayerId;
use pagestore_types::{LogId, Lsn, Timestamp};

use crate::{
    BlockSource, CompactionJob, LayerHandle, LayerMap,
    commit_search::{get_commit_range, search_commit_table},
    partition::{estimate_page_count, sum_bytes},
};

/// Returns the longest delay from the time of a commit of a commit layer until it was durable.
fn get_durability_delay_us<L: LayerHandle>(layer: &Arc<L>) -> u64 {
    // Compaction replaces a provisional layer by one that has the delay, unless it is unreadable.
    match layer.get_descriptor().name.is_provisional() && !layer.is_damaged() {
        true => u64::MAX,
        false => get_commit_range(layer).max_durability_delay_us,
    }
}

/// Returns a time by which every commit of a commit layer had become durable.
fn get_durable_time<L: LayerHandle>(layer: &Arc<L>) -> Timestamp {
    Timestamp(get_commit_range(layer).end_time.0.saturating_add(get_durability_delay_us(layer)))
}

impl<L: LayerHandle> LayerMap<L> {
    fn iter_retained_commit_layers(&self) -> impl Iterator<Item = &Arc<L>> {
        let first = self.commit_layers.get_prev(&self.oldest_lsn);
        let layers = self.commit_layers.range(first.map_or(Lsn::ZERO, |(&lsn, _)| lsn)..);
        layers
            .map(|(_, layer)| layer)
            .filter(|layer| layer.get_descriptor().end_lsn > self.oldest_lsn)
    }

    /// Returns when all of the oldest retained file was durable.
    pub fn find_oldest_file_time(&self) -> Option<Timestamp> {
        self.iter_retained_commit_layers().next().map(get_durable_time)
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
        let delay_us = get_durability_delay_us(layer);
        let was_durable = |_, time: Timestamp| time.0.saturating_add(delay_us) <= cutoff_time.0;
        Some(search_commit_table(layer, source, was_durable)?.lsn.max(self.oldest_lsn))
    }

    /// Returns the end of the last retained file in which a commit took longer than `max_delay_us`
    /// to become durable. That delay postpones the expiry of all commits of the file.
    pub fn find_last_delayed_lsn(&self, max_delay_us: u64) -> Option<Lsn> {
        let layers = self.iter_retained_commit_layers().map(|layer| layer.get_descriptor());
        let delayed_layers = layers.filter(|layer| {
            !layer.name.is_provisional()
                && layer.commits.is_some_and(|range| range.max_durability_delay_us > max_delay_us)
        });
        delayed_layers.last().map(|layer| layer.end_lsn)
    }

    /// Returns the LSN of the last commit at or before `held_lsn` that is known without reading a
    /// damaged file. `None` if `source` lacks a block.
    pub fn find_held_commit_lsn(
        &self,
        source: &mut impl BlockSource<L>,
        held_lsn: Lsn,
    ) -> Option<Lsn> {
        match self.commit_layers.get_prev(&held_lsn) {
            Some((&start_lsn, layer)) if layer.is_damaged() => Some(start_lsn),
            _ => Some(self.find_commit(source, |lsn, _| lsn <= held_lsn)?.lsn),
        }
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

    /// Returns the first pages of the partitions that garbage collection must examine.
    fn list_uncollected_partitions(&self) -> BTreeSet<u64> {
        let first_key = (self.collected_lsn.next(), LayerId { log_id: LogId(0), sequence: 0 });
        let expired_ranges =
            (self.files.range(first_key..).map(|(_, layer)| layer.get_descriptor()))
                .take_while(|layer| layer.end_lsn <= self.oldest_lsn)
                .map(|layer| layer.first_page..=layer.last_page);
        // A shrink is in the first partition, and concerns all those with pages that it dropped.
        let shrunk_page_counts = self
            .iter_expired_shrink_layers()
            .filter_map(|layer| get_commit_range(layer).min_shrunk_page_count);
        let shrink_ranges = shrunk_page_counts.min().map(|page| [0..=0, page..=u64::MAX]);
        (expired_ranges.chain(shrink_ranges.into_iter().flatten()))
            .flat_map(|pages| self.iter_partitions(pages).map(|(pages, _)| *pages.start()))
            .collect()
    }

    /// Plans an image at `oldest_lsn` for each partition whose expired files are worth replacing.
    ///
    /// Garbage is tolerated up to a quarter of the retained files plus a sixteenth of the image, so
    /// that a small change does not rewrite a partition. No delta that ends at or below
    /// `erasure_lsn` is tolerated, except inherited ones that overwrite nothing.
    pub fn plan_retention_images(
        &self,
        erasure_lsn: Lsn,
    ) -> impl Iterator<Item = CompactionJob<L>> {
        self.plan_oldest_images(self.iter_due_partitions(erasure_lsn, false))
    }

    /// Plans only those of [`Self::plan_retention_images`] that erase data which is due, by the age of
    /// their last image. Busy partitions are due again in every period, and would otherwise keep the others waiting.
    pub fn plan_erasure_images(&self, erasure_lsn: Lsn) -> impl Iterator<Item = CompactionJob<L>> {
        let mut partitions = Vec::from_iter(self.iter_due_partitions(erasure_lsn, true));
        partitions.sort_by_cached_key(|pages| {
            let image = self.get_partition(*pages.start()).find_image(self.oldest_lsn);
            image.map(|image| image.get_descriptor().end_lsn)
        });
        self.plan_oldest_images(partitions.into_iter())
    }

    fn plan_oldest_images(
        &self,
        partitions: impl Iterator<Item = RangeInclusive<u64>>,
    ) -> impl Iterator<Item = CompactionJob<L>> {
        let lsn = self.oldest_lsn;
        partitions
            .filter(move |pages| self.is_intact(pages, lsn))
            .map(move |pages| CompactionJob::Image { pages, lsn })
    }

    /// Returns the partitions in which damage keeps expired files from being dropped. An image of one
    /// at `oldest_lsn` succeeds if none of its pages depends on the damaged bytes.
    pub fn list_blocked_partitions(&self, erasure_lsn: Lsn) -> Vec<RangeInclusive<u64>> {
        let lsn = self.oldest_lsn;
        let mut partitions = Vec::from_iter(
            self.iter_due_partitions(erasure_lsn, false)
                .filter(|pages| !self.is_intact(pages, lsn)),
        );
        for delta in self.get_unmergeable_run().iter().map(|layer| layer.get_descriptor()) {
            for (pages, partition) in self.iter_partitions(delta.first_page..=delta.last_page) {
                let image = partition.find_image(lsn);
                if image.is_none_or(|image| image.get_descriptor().end_lsn < delta.end_lsn) {
                    partitions.push(pages);
                }
            }
        }
        partitions.sort_by_key(|pages| *pages.start());
        partitions.dedup();
        partitions
    }

    /// Returns the oldest run of recent deltas if it has expired and is damaged.
    pub(crate) fn get_unmergeable_run(&self) -> &[Arc<L>] {
        (self.recent_deltas)
            .chunk_by(|a, b| a.get_descriptor().start_lsn == b.get_descriptor().start_lsn)
            .next()
            .filter(|run| run[0].get_descriptor().end_lsn <= self.oldest_lsn)
            .filter(|run| run.iter().any(|layer| layer.is_damaged()))
            .unwrap_or_default()
    }

    /// Returns whether a partition that shares `image` has a later one, which hides expired pages in it.
    fn is_partly_superseded(&self, image: &Arc<L>) -> bool {
        let descriptor = image.get_descriptor();
        self.iter_partitions(descriptor.first_page..=descriptor.last_page).any(|(_, partition)| {
            partition.find_image(self.oldest_lsn).is_some_and(|other| !Arc::ptr_eq(other, image))
        })
    }

    fn iter_due_partitions(
        &self,
        erasure_lsn: Lsn,
        ignores_size: bool,
    ) -> impl Iterator<Item = RangeInclusive<u64>> {
        let lsn = self.oldest_lsn;
        self.list_uncollected_partitions().into_iter().filter_map(move |first_page| {
            let (pages, partition) =
                (self.get_partition_pages(first_page), self.get_partition(first_page));
            let (image, mut expired) = partition.list_visible_layers(lsn);
            expired.retain(|layer| layer.get_descriptor().end_lsn <= lsn);
            let oldest_delta = expired
                .iter()
                .map(|&layer| layer.get_descriptor())
                .rfind(|delta| delta.stored_page_count > 0)
                .filter(|_| !self.can_keep_sharing(&pages, image, &expired));
            expired.extend(image);
            let has_dropped_pages = self.iter_expired_shrink_layers().any(|shrink_layer| {
                expired.iter().any(|layer| Self::is_hidden_by_shrink(layer, shrink_layer))
            });
            let is_due = has_dropped_pages
                || image.is_some_and(|image| {
                    image.get_descriptor().end_lsn < erasure_lsn && self.is_partly_superseded(image)
                })
                || oldest_delta.is_some_and(|oldest_delta| {
                    let image_bytes = estimate_page_count(expired.iter().copied(), &pages)
                        * u64::from(self.page_size);
                    let retained_bytes = sum_bytes(partition.iter_deltas(lsn, Lsn::MAX));
                    let tolerated_bytes = image_bytes + image_bytes / 16 + retained_bytes / 4;
                    oldest_delta.end_lsn <= erasure_lsn
                        || (!ignores_size && sum_bytes(expired.iter().copied()) > tolerated_bytes)
                });
            is_due.then_some(pages)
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
        let mut expired = BTreeMap::new();
        for first_page in self.list_uncollected_partitions() {
            let partition = self.get_partition(first_page);
            let deltas = partition.deltas.range(..(self.oldest_lsn, 0)).map(|(_, layer)| layer);
            let images = partition.images.range(..self.oldest_lsn).map(|(_, layer)| layer);
            expired
                .extend(deltas.chain(images).map(|layer| (layer.get_descriptor().name.id, layer)));
        }
        let unmergeable_run = Some(self.get_unmergeable_run()).filter(|run| {
            run.iter().all(|layer| is_superseded(&layer) && !is_shrink_needed(layer))
        });
        expired
            .into_values()
            .filter(is_superseded)
            .filter(|layer| !is_recent(layer))
            .filter(|layer| !is_shrink_needed(layer))
            .chain(unmergeable_run.unwrap_or_default())
            .cloned()
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use pagestore_manifest::{LayerDescriptor, LayerKind, ObjectName};
    use pagestore_types::{CommitInfo, DatabaseId, Generation, Operation, PageSize};

    use super::*;
    use crate::{CommitTable, LayerFileWriter};

    /// Counts how often the map looks at a file.
    struct CountedLayer(LayerDescriptor);

    thread_local!(static ACCESS_COUNT: Cell<u64> = const { Cell::new(0) });

    impl LayerHandle for CountedLayer {
        fn get_descriptor(&self) -> &LayerDescriptor {
            ACCESS_COUNT.set(ACCESS_COUNT.get() + 1);
            &self.0
        }
    }

    #[test]
    fn the_cost_of_a_collection_does_not_depend_on_the_partition_count() {
        let create_image = |page: u64, lsn: u64| {
            let mut file = LayerFileWriter::new(PageSize::MIN, false);
            file.push_page(page, Lsn(lsn), &[1; 512]);
            let name = ObjectName {
                generation: Generation(1),
                id: LayerId { log_id: LogId(1), sequence: page * 10 + lsn },
            };
            let (lsns, table) = ((Lsn(lsn), Lsn(lsn)), CommitTable::default());
            Arc::new(CountedLayer(
                file.finish(DatabaseId(1), name, LayerKind::Image, lsns, &table).0,
            ))
        };
        let count_accesses = |partition_count: u64| {
            let flushed =
                CommitInfo { lsn: Lsn(2), time: Timestamp(0), page_count: partition_count };
            let mut map = LayerMap::new(PageSize::MIN, flushed, Lsn(2));
            map.insert_files((0..partition_count).map(|page| create_image(page, 1)));
            map.collected_lsn = Lsn(1);
            map.insert_files([create_image(5, 2)]);
            ACCESS_COUNT.set(0);
            assert_eq!(map.plan_retention_images(Lsn::ZERO).count(), 0);
            let garbage = map.list_garbage();
            assert_eq!(Vec::from_iter(garbage.iter().map(|layer| layer.0.name.id.sequence)), [51]);
            ACCESS_COUNT.get()
        };
        assert_eq!(count_accesses(10_000), count_accesses(10));
    }

    #[test]
    fn erasure_starts_with_the_partition_that_has_the_oldest_image() {
        let create_file = |kind, page: u64, lsns: (u64, u64)| {
            let mut file = LayerFileWriter::new(PageSize::MIN, false);
            file.push_page(page, Lsn(lsns.1), &[1; 512]);
            let id = LayerId { log_id: LogId(1), sequence: page * 10 + lsns.1 };
            let name = ObjectName { generation: Generation(1), id };
            let (lsns, table) = ((Lsn(lsns.0), Lsn(lsns.1)), CommitTable::default());
            Arc::new(file.finish(DatabaseId(1), name, kind, lsns, &table).0)
        };
        let flushed = CommitInfo { lsn: Lsn(9), time: Timestamp(0), page_count: 4 };
        let mut map = LayerMap::new(PageSize::MIN, flushed, Lsn(9));
        for (page, image_lsn) in [(0, Some(7)), (1, Some(2)), (2, Some(5)), (3, None)] {
            map.insert_files(image_lsn.map(|lsn| create_file(LayerKind::Image, page, (lsn, lsn))));
            map.insert_files([create_file(
                LayerKind::Delta { partition_start: page },
                page,
                (8, 9),
            )]);
        }
        let first_pages = map.plan_erasure_images(Lsn(9)).map(|job| match job {
            CompactionJob::Image { pages, .. } => *pages.start(),
            _ => unreachable!("an erasure makes images"),
        });
        assert_eq!(Vec::from_iter(first_pages), [3, 1, 2, 0]);
    }

    #[test]
    fn expired_empty_delta_between_recent_deltas_is_kept() {
        let create_commit = |lsn| CommitInfo { lsn: Lsn(lsn), time: Timestamp(0), page_count: 1 };
        let create_delta = |lsn: u64| {
            let mut file = LayerFileWriter::new(PageSize::MIN, false);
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

    #[test]
    fn expired_empty_delta_is_garbage_but_the_newest_empty_image_is_not() {
        let delta_kind = LayerKind::Delta { partition_start: 0 };
        for (kind, start_lsn, expected_count) in [(delta_kind, 0, 1), (LayerKind::Image, 1, 0)] {
            let file = LayerFileWriter::new(PageSize::MIN, false);
            let id = LayerId { log_id: LogId(1), sequence: 1 };
            let name = ObjectName { generation: Generation(1), id };
            let (lsns, table) = ((Lsn(start_lsn), Lsn(1)), CommitTable::default());
            let flushed = CommitInfo { lsn: Lsn(2), time: Timestamp(0), page_count: 1 };
            let mut map = LayerMap::new(PageSize::MIN, flushed, Lsn(2));
            map.insert_files([Arc::new(file.finish(DatabaseId(1), name, kind, lsns, &table).0)]);
            assert_eq!(map.list_garbage().len(), expected_count, "{kind:?}");
        }
    }
}
