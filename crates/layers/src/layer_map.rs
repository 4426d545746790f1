//! The layer map: one immutable version of everything that a database stores.
//!
//! From newest to oldest it holds memory layers, a few recent delta files that span partitions,
//! and a stack of delta and image files for each partition of the page numbers. A read searches
//! one stack only, down to its newest image, however long the history is.
//!
//! Invariants, which [`LayerMap::check_invariants`] verifies:
//! - Commit tables and memory layers cover the LSNs from `oldest_lsn` without gap or overlap.
//! - No two deltas overlap in both pages and LSNs, so each record is in exactly one layer (I4).
//! - For each page, recent deltas are newer than the deltas of its partition.
//!
//! The collections are persistent: a clone takes constant time and a change takes O(log n).

use std::{ops::RangeInclusive, sync::Arc};

use imbl::{OrdMap, OrdSet};
use pagestore_manifest::{LayerDescriptor, LayerId, LayerKind};
use pagestore_types::{CommitInfo, Lsn, PageSize};

use crate::{
    MemoryLayer, Summary,
    checksum::is_version_1,
    partition::{Partition, overlaps},
};

/// A layer file as the owner of the map represents it.
pub trait LayerHandle: 'static {
    fn get_descriptor(&self) -> &LayerDescriptor;

    /// Returns the summary if the handle holds it, which saves a lookup in the block source.
    fn get_pinned_summary(&self) -> Option<&Arc<Summary>> {
        None
    }

    /// Returns the id under which the content of this file is cached.
    fn get_cache_id(&self) -> LayerId {
        self.get_descriptor().name.id
    }

    /// Returns how many disk reads an image would have saved the reads whose oldest chunk is in this file.
    fn count_avoidable_reads(&self) -> u64 {
        0
    }

    /// Returns whether the file is known to be corrupt or missing. No job is planned that reads it.
    fn is_damaged(&self) -> bool {
        false
    }
}

impl LayerHandle for LayerDescriptor {
    fn get_descriptor(&self) -> &LayerDescriptor {
        self
    }
}

pub struct LayerMap<L> {
    pub page_size: PageSize,
    /// Reads below this LSN are refused.
    pub oldest_lsn: Lsn,
    /// The LSN at which the database was branched from its parent, or 0.
    pub branch_lsn: Lsn,
    /// The inherited deltas that an erasure has examined. One that has at most one record for each
    /// page is paired with the range of those pages.
    pub examined_deltas: OrdMap<LayerId, Option<RangeInclusive<u64>>>,
    /// Garbage collection has examined the files that end at or below this LSN.
    pub collected_lsn: Lsn,
    /// No file that had a shrink above this LSN has been removed.
    pub(crate) removed_shrink_lsn: Lsn,
    /// The last commit that the files hold.
    pub flushed: CommitInfo,
    /// In LSN order. All but the last are frozen.
    pub memory_layers: Vec<Arc<MemoryLayer>>,
    /// In LSN order.
    pub(crate) recent_deltas: Vec<Arc<L>>,
    /// Keyed by first page. Page 0 always starts a partition.
    pub(crate) partitions: OrdMap<u64, Partition<L>>,
    /// The run count and the first page of each partition, so that planning need not visit all.
    pub(crate) partitions_by_depth: OrdSet<(usize, u64)>,
    /// The files that have a commit table, keyed by start LSN.
    pub(crate) commit_layers: OrdMap<Lsn, Arc<L>>,
    /// The commit layers that have a shrink, keyed by start LSN.
    pub(crate) shrink_layers: OrdMap<Lsn, Arc<L>>,
    /// The commit layers that were written before their commit was durable.
    pub(crate) provisional_layers: Vec<Arc<L>>,
    /// Keyed by end LSN, which is the order in which they expire.
    pub(crate) files: OrdMap<(Lsn, LayerId), Arc<L>>,
    stored_bytes: u64,
    version_1_file_count: usize,
}

impl<L> Clone for LayerMap<L> {
    fn clone(&self) -> Self {
        Self {
            examined_deltas: self.examined_deltas.clone(),
            memory_layers: self.memory_layers.clone(),
            recent_deltas: self.recent_deltas.clone(),
            partitions: self.partitions.clone(),
            partitions_by_depth: self.partitions_by_depth.clone(),
            commit_layers: self.commit_layers.clone(),
            shrink_layers: self.shrink_layers.clone(),
            provisional_layers: self.provisional_layers.clone(),
            files: self.files.clone(),
            ..*self
        }
    }
}

impl<L: LayerHandle> LayerMap<L> {
    pub fn new(page_size: PageSize, flushed: CommitInfo, oldest_lsn: Lsn) -> Self {
        Self {
            page_size,
            oldest_lsn,
            branch_lsn: Lsn::ZERO,
            examined_deltas: OrdMap::new(),
            collected_lsn: Lsn::ZERO,
            removed_shrink_lsn: oldest_lsn,
            flushed,
            memory_layers: Vec::new(),
            recent_deltas: Vec::new(),
            partitions: OrdMap::unit(0, Partition::default()),
            partitions_by_depth: OrdSet::unit((0, 0)),
            commit_layers: OrdMap::new(),
            shrink_layers: OrdMap::new(),
            provisional_layers: Vec::new(),
            files: OrdMap::new(),
            stored_bytes: 0,
            version_1_file_count: 0,
        }
    }

    pub fn iter_files(&self) -> impl ExactSizeIterator<Item = &Arc<L>> {
        self.files.values()
    }

    pub fn find_file(&self, descriptor: &LayerDescriptor) -> Option<&Arc<L>> {
        self.files.get(&(descriptor.end_lsn, descriptor.name.id))
    }

    /// Returns the files whose checksums do not tell all pages apart, newest first.
    pub fn iter_version_1_files(&self) -> impl Iterator<Item = &Arc<L>> {
        let files = self.files.values().rev().filter(|layer| is_version_1(layer.get_descriptor()));
        files.take(self.version_1_file_count)
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    /// Advances the flushed commit, and drops the memory layers that the files now hold.
    pub fn set_flushed(&mut self, flushed: CommitInfo) {
        self.flushed = flushed;
        self.memory_layers.retain(|layer| layer.start_lsn >= flushed.lsn);
    }

    /// Records that files which this map has never had may have been removed, with their shrinks
    /// through `lsn`.
    pub fn record_unknown_removals(&mut self, lsn: Lsn) {
        self.removed_shrink_lsn = self.removed_shrink_lsn.max(lsn);
    }

    pub fn insert_files(&mut self, layers: impl IntoIterator<Item = Arc<L>>) {
        let mut layers: Vec<_> = layers.into_iter().collect();
        layers.sort_by_key(|layer| layer.get_descriptor().start_lsn);
        for layer in layers {
            self.insert_file(layer);
        }
    }

    fn insert_file(&mut self, layer: Arc<L>) {
        let descriptor = layer.get_descriptor();
        let is_above_recent = (self.recent_deltas.first())
            .is_some_and(|oldest| oldest.get_descriptor().start_lsn <= descriptor.start_lsn);
        match descriptor.kind {
            LayerKind::Image => {
                self.split_partition(descriptor.first_page);
                if let Some(next_page) = descriptor.last_page.checked_add(1) {
                    self.split_partition(next_page);
                }
                self.update_partitions(descriptor, |partition| partition.insert(&layer));
            }
            LayerKind::Delta { partition_start } if !is_above_recent => {
                self.split_partition(partition_start);
                while let Some(page) = self.find_lost_boundary(descriptor) {
                    self.split_partition(page);
                }
                self.update_partitions(descriptor, |partition| partition.insert(&layer));
            }
            _ => {
                let is_not_newer =
                    |other: &Arc<L>| other.get_descriptor().start_lsn <= descriptor.start_lsn;
                let index = self.recent_deltas.partition_point(is_not_newer);
                self.recent_deltas.insert(index, layer.clone());
            }
        }
        if let Some(commits) = &descriptor.commits {
            self.commit_layers.insert(descriptor.start_lsn, layer.clone());
            if descriptor.name.is_provisional() {
                self.provisional_layers.push(layer.clone());
            }
            if commits.min_shrunk_page_count.is_some() {
                self.shrink_layers.insert(descriptor.start_lsn, layer.clone());
            }
        }
        self.stored_bytes += descriptor.byte_count;
        self.version_1_file_count += usize::from(is_version_1(descriptor));
        self.collected_lsn = self.collected_lsn.min(Lsn(descriptor.end_lsn.0.saturating_sub(1)));
        let replaced = self.files.insert((descriptor.end_lsn, descriptor.name.id), layer.clone());
        assert!(replaced.is_none(), "layer name {} is reused", descriptor.name);
    }

    /// Returns a page that separates `delta` from a delta that cannot be in one stack with it.
    ///
    /// A boundary is stored only in the files that start or end there. Once they are dropped, the next
    /// attach lacks it, although the deltas on its two sides may have been merged independently.
    fn find_lost_boundary(&self, delta: &LayerDescriptor) -> Option<u64> {
        let (pages, lsns) = (delta.first_page..=delta.last_page, (delta.start_lsn, delta.end_lsn));
        self.iter_partitions(pages.clone())
            .flat_map(|(_, partition)| partition.iter_deltas(delta.start_lsn, delta.end_lsn))
            .map(|other| other.get_descriptor())
            .find(|other| (other.start_lsn, other.end_lsn) != lsns && !overlaps(other, &pages))
            .map(|other| other.first_page.max(delta.first_page))
    }

    pub fn remove_file(&mut self, descriptor: &LayerDescriptor) -> Option<Arc<L>> {
        let layer = self.files.remove(&(descriptor.end_lsn, descriptor.name.id))?;
        match self.recent_deltas.iter().position(|recent| Arc::ptr_eq(recent, &layer)) {
            Some(index) => drop(self.recent_deltas.remove(index)),
            None => self.update_partitions(descriptor, |partition| partition.remove(descriptor)),
        }
        if descriptor.commits.is_some() {
            self.commit_layers.remove(&descriptor.start_lsn);
            if self.shrink_layers.remove(&descriptor.start_lsn).is_some() {
                self.removed_shrink_lsn = self.removed_shrink_lsn.max(descriptor.end_lsn);
            }
            self.provisional_layers.retain(|other| !Arc::ptr_eq(other, &layer));
        }
        self.examined_deltas.remove(&descriptor.name.id);
        self.stored_bytes -= descriptor.byte_count;
        self.version_1_file_count -= usize::from(is_version_1(descriptor));
        Some(layer)
    }

    #[inline]
    pub(crate) fn get_partition(&self, page: u64) -> &Partition<L> {
        self.partitions.get_prev(&page).expect("page 0 starts a partition").1
    }

    pub(crate) fn get_partition_pages(&self, page: u64) -> RangeInclusive<u64> {
        let (&first_page, _) = self.partitions.get_prev(&page).expect("page 0 starts a partition");
        let next = page.checked_add(1).and_then(|next_page| self.partitions.get_next(&next_page));
        first_page..=next.map_or(u64::MAX, |(next_first_page, _)| next_first_page - 1)
    }

    pub(crate) fn iter_partitions(
        &self,
        pages: RangeInclusive<u64>,
    ) -> impl Iterator<Item = (RangeInclusive<u64>, &Partition<L>)> {
        let first_page = *self.get_partition_pages(*pages.start()).start();
        let partitions = self.partitions.range(first_page..=*pages.end());
        partitions.map(|(&page, partition)| (self.get_partition_pages(page), partition))
    }

    fn split_partition(&mut self, page: u64) {
        let (first_page, last_page) = self.get_partition_pages(page).into_inner();
        if first_page != page {
            let partition = self.get_partition(page).clone();
            self.set_partition(first_page, partition.restrict(&(first_page..=page - 1)));
            self.set_partition(page, partition.restrict(&(page..=last_page)));
        }
    }

    fn update_partitions(&mut self, layer: &LayerDescriptor, update: impl Fn(&mut Partition<L>)) {
        let partitions = self.iter_partitions(layer.first_page..=layer.last_page);
        for first_page in partitions.map(|(pages, _)| *pages.start()).collect::<Vec<_>>() {
            let mut partition = self.partitions[&first_page].clone();
            update(&mut partition);
            self.set_partition(first_page, partition);
        }
    }

    fn set_partition(&mut self, first_page: u64, partition: Partition<L>) {
        let run_count = partition.count_runs();
        if let Some(previous) = self.partitions.insert(first_page, partition) {
            self.partitions_by_depth.remove(&(previous.count_runs(), first_page));
        }
        self.partitions_by_depth.insert((run_count, first_page));
    }

    /// Returns the files from which the pages of one partition can be reconstructed at `lsn`.
    pub fn list_visible_files(&self, pages: &RangeInclusive<u64>, lsn: Lsn) -> Vec<Arc<L>> {
        let (image, deltas) = self.get_partition(*pages.start()).list_visible_layers(lsn);
        let image_lsn = image.map(|image| image.get_descriptor().end_lsn);
        let recent_deltas = self.recent_deltas.iter().filter(|layer| {
            let delta = layer.get_descriptor();
            overlaps(delta, pages) && delta.start_lsn < lsn && Some(delta.end_lsn) > image_lsn
        });
        image.into_iter().chain(deltas).chain(recent_deltas).cloned().collect()
    }

    /// Returns the deltas that cover the LSN after `lsn`, each once.
    pub fn iter_deltas_across(&self, lsn: Lsn) -> impl Iterator<Item = &Arc<L>> {
        let stacks = self.partitions.iter().flat_map(move |(&first_page, partition)| {
            let deltas = partition.iter_deltas(lsn, lsn.next());
            deltas.filter(move |layer| layer.get_descriptor().first_page >= first_page)
        });
        stacks.chain(self.recent_deltas.iter().filter(move |layer| {
            let delta = layer.get_descriptor();
            (delta.start_lsn..delta.end_lsn).contains(&lsn)
        }))
    }

    /// Panics if an invariant of this module does not hold. It takes O(n) time.
    pub fn check_invariants(&self) {
        let mut end_lsn = None;
        for layer in self.commit_layers.values().map(|layer| layer.get_descriptor()) {
            if layer.end_lsn > self.oldest_lsn {
                match end_lsn.replace(layer.end_lsn) {
                    Some(previous_end_lsn) => assert_eq!(layer.start_lsn, previous_end_lsn),
                    None => assert!(layer.start_lsn <= self.oldest_lsn, "history is missing"),
                }
            }
        }
        assert_eq!(end_lsn.unwrap_or(self.oldest_lsn), self.flushed.lsn);
        let mut end_lsn = self.flushed.lsn;
        for layer in &self.memory_layers {
            assert_eq!(layer.start_lsn, end_lsn, "memory layers must continue the files");
            end_lsn = layer.lock_content().get_last_commit().lsn;
        }
        assert_eq!(self.partitions_by_depth.len(), self.partitions.len());
        for (&first_page, partition) in &self.partitions {
            assert!(self.partitions_by_depth.contains(&(partition.count_runs(), first_page)));
            let deltas = partition.deltas.values().chain(&self.recent_deltas);
            let deltas: Vec<_> = deltas.map(|layer| layer.get_descriptor()).collect();
            for [older, newer] in deltas.array_windows() {
                let is_same_run = (older.start_lsn, older.end_lsn)
                    == (newer.start_lsn, newer.end_lsn)
                    && !overlaps(older, &(newer.first_page..=newer.last_page));
                assert!(is_same_run || older.end_lsn <= newer.start_lsn, "{older:?} {newer:?}");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use pagestore_manifest::ObjectName;
    use pagestore_types::{DatabaseId, Generation, LogId, Operation, Timestamp};

    use super::*;
    use crate::{CommitTable, LayerFileWriter};

    fn create_file(kind: LayerKind, page: u64, start_lsn: u64, end_lsn: u64) -> LayerDescriptor {
        let mut file = LayerFileWriter::new(PageSize::MIN, false);
        file.push(page, Lsn(end_lsn), Operation::Image { data: &[1; 512] });
        let id = LayerId { log_id: LogId(1), sequence: end_lsn };
        let name = ObjectName { generation: Generation(1), id };
        let lsns = (Lsn(start_lsn), Lsn(end_lsn));
        file.finish(DatabaseId(1), name, kind, lsns, &CommitTable::default()).0
    }

    #[test]
    fn deltas_that_were_merged_across_a_lost_boundary_stay_visible() {
        for (merged_page, other_page) in [(15, 16), (16, 15)] {
            let kind = LayerKind::Delta { partition_start: 15 };
            let merged = create_file(kind, merged_page, 57, 79);
            let other = create_file(kind, other_page, 62, 74);
            let image = create_file(LayerKind::Image, 15, 75, 75);
            let image = LayerDescriptor { last_page: 16, ..image };
            let flushed = CommitInfo { lsn: Lsn(79), time: Timestamp(0), page_count: 17 };
            let mut map = LayerMap::new(PageSize::MIN, flushed, Lsn(79));
            map.insert_files([&merged, &other, &image].map(|file| Arc::new(file.clone())));

            let files = map.list_visible_files(&(merged_page..=merged_page), Lsn(79));
            assert_eq!(files, [image, merged].map(Arc::new));
            map.check_invariants();
        }
    }

    #[test]
    fn the_invariant_check_accepts_overlapping_lsns_only_within_one_run() {
        for (page, start_lsn, end_lsn, is_valid) in
            [(0, 5, 8, true), (1, 0, 5, true), (0, 0, 5, false), (1, 3, 8, false)]
        {
            let mut older = create_file(LayerKind::UnpartitionedDelta, 0, 0, 5);
            older.name.id.sequence = 0;
            let newer = create_file(LayerKind::UnpartitionedDelta, page, start_lsn, end_lsn);
            let flushed = CommitInfo { lsn: Lsn(8), time: Timestamp(0), page_count: 2 };
            let mut map = LayerMap::new(PageSize::MIN, flushed, Lsn(8));
            map.insert_files([older, newer].map(Arc::new));
            let result = catch_unwind(AssertUnwindSafe(|| map.check_invariants()));
            assert_eq!(result.is_ok(), is_valid, "page {page}, LSNs {start_lsn} to {end_lsn}");
        }
    }
}
