//! Decides how deltas are partitioned, which ones are merged, and when images are made.
//!
//! Bytes are rewritten only where that shortens reads. A flush writes straight into the partitions
//! when it can. Small deltas are merged in size tiers. Large deltas are never rewritten: an image
//! on top of them ends the search of a read instead. See `journal/layer-map-and-compaction.md`.
//!
//! A *large* database has so many partitions that it needs wider merges, and staggered images. See
//! `journal/large-database-compaction.md`.

use std::{ops::RangeInclusive, sync::Arc};

use pagestore_manifest::LayerKind;
use pagestore_types::Lsn;

use crate::{
    LayerHandle, LayerMap,
    partition::{estimate_page_count, find_last_stored_page, split_runs, sum_bytes},
};

/// A file below this part of the target size costs more as a request than as bytes.
const SMALL_FILE_DIVISOR: u64 = 32;
/// Images add at most one part in this many to what a busy database writes.
pub const DELTA_BYTES_PER_IMAGE_BYTE: u64 = 3;
/// The recent deltas of a large database stay unpartitioned until each partition gets this part of
/// the target size. Otherwise the requests per byte would grow with the number of partitions.
const MIN_FILE_DIVISOR: u64 = 128;
/// A partition is *sparse* if its pages would fill this many layers. Its image searches every run for
/// each page and takes seconds, so flushes are merged before they enter it.
const SPARSE_PARTITION_FACTOR: u64 = 64;
/// A partition gets an image once that would have saved this many disk reads for each of its pages, which
/// is a few times its own cost. See `journal/page-directory.md`.
const AVOIDABLE_READS_PER_PAGE: u64 = 2;
/// The requests of an image cost about as much as this many disk reads.
const MIN_AVOIDABLE_READ_COUNT: u64 = 1024;

#[derive(Clone, Copy, Debug)]
pub struct CompactionPolicy {
    /// The size of a full memory layer, of a delta file, and of the image of a partition.
    pub target_layer_bytes: u64,
    /// This many small runs of similar size are merged, or twice as many in a large database.
    pub merge_run_count: usize,
    /// This many runs above an image get a new image, if they are three times its size.
    /// Three times as many get one regardless.
    pub image_run_count: usize,
}

pub enum CompactionJob<L> {
    /// Replace `inputs`, which are in LSN order, by one run of deltas.
    Merge { inputs: Vec<Arc<L>>, is_partitioned: bool },
    /// Add an image of one partition.
    Image { pages: RangeInclusive<u64>, lsn: Lsn },
    /// Replace `input` by a file with the same content in the current format.
    Rewrite { input: Arc<L> },
    /// Replace the run `inputs` by one through `lsn` and one above it.
    Split { inputs: Vec<Arc<L>>, lsn: Lsn },
    /// Replace `input` by what the retained versions need of it, if that is less.
    Prune { input: Arc<L> },
}

impl<L: LayerHandle> CompactionJob<L> {
    /// Returns an estimate of the bytes that the job reads or writes, whichever is more.
    pub fn estimate_bytes(&self, map: &LayerMap<L>) -> u64 {
        match self {
            Self::Merge { inputs, .. } | Self::Split { inputs, .. } => sum_bytes(inputs),
            Self::Rewrite { input } | Self::Prune { input } => input.get_descriptor().byte_count,
            Self::Image { pages, lsn } => {
                let inputs = map.list_visible_files(pages, *lsn);
                sum_bytes(&inputs)
                    .max(estimate_page_count(&inputs, pages) * u64::from(map.page_size))
            }
        }
    }
}

impl CompactionPolicy {
    /// Returns jobs that can run at the same time, the most useful first, or none if reads are cheap
    /// enough. With `forced_lsn`, there are jobs until every delta that starts below that LSN is
    /// below an image, and no others, so that later commits cannot prolong them.
    pub fn plan_jobs<L: LayerHandle>(
        mut self,
        map: &LayerMap<L>,
        forced_lsn: Option<Lsn>,
    ) -> impl Iterator<Item = CompactionJob<L>> {
        // With so many partitions, a merge of full flushes still gives each a small file. Wider
        // merges then save a whole tier. See `journal/large-database-compaction.md`.
        let is_large = map.partitions.len() > SMALL_FILE_DIVISOR as usize * self.merge_run_count;
        if is_large {
            self.merge_run_count *= 2;
        }
        let is_forced = move |oldest_delta: Option<&Arc<L>>| {
            oldest_delta.is_some_and(|layer| Some(layer.get_descriptor().start_lsn) < forced_lsn)
        };
        // The commit table of a streamed commit is rewritten now that the commit is durable.
        let is_in_scope = move |layer: Option<&Arc<L>>| forced_lsn.is_none() || is_forced(layer);
        let provisional = (map.provisional_layers.iter())
            .find(|layer| !layer.is_damaged() && is_in_scope(Some(layer)));
        let is_recent = |layer| map.recent_deltas.iter().any(|recent| Arc::ptr_eq(recent, layer));
        let is_urgent = provisional.is_some() || is_forced(map.recent_deltas.first());
        let first_job = match provisional.filter(|layer| !is_recent(layer)) {
            Some(layer) => {
                Some(CompactionJob::Merge { inputs: vec![layer.clone()], is_partitioned: true })
            }
            None if !is_in_scope(map.recent_deltas.first()) => None,
            None => self.plan_recent_merge(map, is_urgent, is_large),
        };
        let max_partition_count = if is_urgent && first_job.is_some() { 0 } else { usize::MAX };
        // Below the recent deltas, an image needs the files of its own partition only. Those that a
        // branch has inherited start below its oldest version.
        let image_lsn = (map.recent_deltas.first())
            .map_or(map.flushed.lsn, |layer| layer.get_descriptor().start_lsn.max(map.oldest_lsn));
        let min_run_count =
            if forced_lsn.is_some() { 1 } else { self.merge_run_count.min(self.image_run_count) };
        let deepest_first = map.partitions_by_depth.range((min_run_count, 0)..).rev();
        let partition_jobs =
            deepest_first.take(max_partition_count).filter_map(move |&(run_count, first_page)| {
                let pages = map.get_partition_pages(first_page);
                let (image, mut deltas) =
                    map.get_partition(first_page).list_visible_layers(Lsn::MAX);
                deltas.retain(|layer| is_in_scope(Some(layer)));
                let is_forced = deltas.last().map(|&layer| is_forced(Some(layer)))?;
                let layers = deltas.iter().copied().chain(image);
                let page_count = estimate_page_count(layers.clone(), &pages);
                let can_create_image = || {
                    image.is_none_or(|image| image.get_descriptor().end_lsn < image_lsn)
                        && map.is_intact(&pages, image_lsn)
                };
                let min_read_count = (AVOIDABLE_READS_PER_PAGE.saturating_mul(page_count))
                    .saturating_add(MIN_AVOIDABLE_READ_COUNT);
                if layers.map(|layer| layer.count_avoidable_reads()).sum::<u64>() >= min_read_count
                    && can_create_image()
                {
                    return Some(CompactionJob::Image { pages, lsn: image_lsn });
                }
                self.plan_partition_merge(map, &pages, &deltas, is_forced).or_else(|| {
                    let image_bytes = page_count * u64::from(map.page_size);
                    // A larger partition is sparse or compressible, and its image will divide it.
                    let image_bytes = image_bytes.min(2 * self.target_layer_bytes);
                    let mut max_run_count = 3 * self.image_run_count;
                    if is_large {
                        max_run_count = stagger_threshold(max_run_count, first_page);
                    }
                    let is_due = run_count >= max_run_count
                        || (run_count >= self.image_run_count
                            && sum_bytes(deltas.iter().copied())
                                >= DELTA_BYTES_PER_IMAGE_BYTE * image_bytes)
                        || is_forced;
                    (is_due && can_create_image())
                        .then(|| CompactionJob::Image { pages: pages.clone(), lsn: image_lsn })
                })
            });
        first_job.into_iter().chain(partition_jobs)
    }

    /// Plans the merge of the oldest recent deltas into the partitions.
    fn plan_recent_merge<L: LayerHandle>(
        &self,
        map: &LayerMap<L>,
        is_forced: bool,
        is_large: bool,
    ) -> Option<CompactionJob<L>> {
        let deltas: Vec<_> = map.recent_deltas.iter().collect();
        let has_expired = deltas.first()?.get_descriptor().start_lsn < map.oldest_lsn
            && map.has_expired_history();
        if !is_forced && !has_expired && split_runs(&deltas).count() < self.merge_run_count {
            return None;
        }
        let page_count: u64 =
            deltas.iter().map(|layer| layer.get_descriptor().stored_page_count).sum();
        let file_count = page_count.min(map.partitions.len() as u64);
        let min_bytes = file_count * self.target_layer_bytes / MIN_FILE_DIVISOR;
        let is_intact = deltas.iter().all(|layer| !layer.is_damaged());
        let is_retained = deltas[0].get_descriptor().start_lsn >= map.oldest_lsn;
        if is_large
            && !is_forced
            && is_intact
            && is_retained
            && sum_bytes(deltas.iter().copied()) < min_bytes
        {
            return Some(Self::plan_unpartitioned_merge(&deltas));
        }
        let mut inputs = Vec::new();
        for run in split_runs(&deltas).take_while(|run| run.iter().all(|layer| !layer.is_damaged()))
        {
            if sum_bytes(&inputs) < min_bytes.max(8 * self.target_layer_bytes) {
                inputs.extend(run.iter().copied().cloned());
            }
            // Expired records could never be dropped from a file that also has retained ones.
            let layer = run[0].get_descriptor();
            if layer.end_lsn == map.oldest_lsn && (is_forced || layer.origin.is_some()) {
                break;
            }
        }
        if inputs.is_empty() {
            // No delta can pass a damaged one, so those above it are merged with each other.
            let newest_first: Vec<_> = deltas.into_iter().rev().collect();
            return self.plan_partition_merge(map, &(0..=u64::MAX), &newest_first, false);
        }
        Some(CompactionJob::Merge { inputs, is_partitioned: true })
    }

    /// Plans the merge of the newer half of the runs of `deltas`, which are oldest first, and of each
    /// older run that is no larger than all newer ones together.
    fn plan_unpartitioned_merge<L: LayerHandle>(deltas: &[&Arc<L>]) -> CompactionJob<L> {
        let (runs, mut inputs) = (Vec::from_iter(split_runs(deltas)), Vec::new());
        for (index, run) in runs.iter().rev().enumerate() {
            if index > runs.len() / 2 && sum_bytes(run.iter().copied()) > sum_bytes(&inputs) {
                break;
            }
            inputs.extend(run.iter().rev().copied().cloned());
        }
        inputs.reverse();
        CompactionJob::Merge { inputs, is_partitioned: false }
    }

    /// Plans the merge of the newest runs of a partition. `deltas` are newest first.
    fn plan_partition_merge<L: LayerHandle>(
        &self,
        map: &LayerMap<L>,
        pages: &RangeInclusive<u64>,
        deltas: &[&Arc<L>],
        is_forced: bool,
    ) -> Option<CompactionJob<L>> {
        let (mut inputs, mut run_count, mut total_bytes) = (Vec::new(), 0, 0);
        for run in split_runs(deltas) {
            let run_bytes = sum_bytes(run.iter().copied());
            // A delta that other partitions share cannot be replaced by this one alone. One that
            // is expiring would never be dropped if it kept absorbing newer records.
            let is_replaceable = run.iter().map(|layer| layer.get_descriptor()).all(|layer| {
                pages.contains(&layer.first_page)
                    && pages.contains(&layer.last_page)
                    && layer.start_lsn >= map.oldest_lsn
            });
            let is_in_tier = run_count == 0
                || run_bytes <= (total_bytes + total_bytes / 2).max(self.target_layer_bytes / 512);
            let is_small = run_bytes <= self.target_layer_bytes / 8;
            if !is_replaceable
                || run.iter().any(|layer| layer.is_damaged())
                || !(is_forced || (is_small && is_in_tier))
                || total_bytes + run_bytes > self.target_layer_bytes
            {
                break;
            }
            inputs.extend(run.iter().copied().cloned());
            run_count += 1;
            total_bytes += run_bytes;
        }
        inputs.reverse();
        let min_run_count = if is_forced { 2 } else { self.merge_run_count };
        (run_count >= min_run_count)
            .then_some(CompactionJob::Merge { inputs, is_partitioned: true })
    }

    /// Returns the policy for a database whose runs will be below an image within seconds, so that
    /// merging them would gain nothing.
    pub fn postpone_merges<L: LayerHandle>(self, map: &LayerMap<L>) -> Self {
        // A deeper stack shows that no image is coming, as above a damaged file.
        match map.recent_deltas.is_empty() && map.get_read_depth() <= 3 * self.image_run_count {
            true => Self { merge_run_count: self.get_max_read_depth(), ..self },
            false => self,
        }
    }

    pub fn get_max_read_depth(&self) -> usize {
        6 * self.image_run_count
    }

    /// Returns whether compaction is so far behind that the sender must wait. Runs that it cannot
    /// remove, because they are above a damaged file, do not count.
    pub fn is_in_debt<L: LayerHandle>(&self, map: &LayerMap<L>) -> bool {
        let recent_run_count = split_runs(&Vec::from_iter(&map.recent_deltas)).count();
        let min_run_count = self.get_max_read_depth().saturating_sub(recent_run_count);
        let mut deep_partitions = map.partitions_by_depth.range((min_run_count, 0)..);
        map.recent_deltas.iter().all(|layer| !layer.is_damaged())
            && deep_partitions
                .any(|&(_, page)| map.is_intact(&map.get_partition_pages(page), Lsn::MAX))
    }
}

/// Returns two thirds to all of `run_count`, depending on `first_page`. With one threshold, uniform
/// writes would make the images of all partitions due at once.
fn stagger_threshold(run_count: usize, first_page: u64) -> usize {
    let hash_byte = (first_page.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as usize;
    run_count - run_count * hash_byte / (3 * 255)
}

impl<L: LayerHandle> LayerMap<L> {
    /// Returns whether no file is damaged that an image of one partition at `lsn` would read.
    pub(crate) fn is_intact(&self, pages: &RangeInclusive<u64>, lsn: Lsn) -> bool {
        // The commit table with a shrink may be in a file of another partition.
        let image = self.get_partition(*pages.start()).find_image(lsn);
        let image_lsn = image.map_or(Lsn::ZERO, |image| image.get_descriptor().end_lsn);
        let files = self.list_visible_files(pages, lsn);
        let shrink_layers = self.iter_shrink_layers(*pages.end(), image_lsn, lsn);
        files.iter().chain(shrink_layers).all(|layer| !layer.is_damaged())
    }

    /// Returns the most runs that a read of the latest version may have to search.
    pub fn get_read_depth(&self) -> usize {
        let partition_depth = self.partitions_by_depth.get_max().map_or(0, |&(depth, _)| depth);
        partition_depth + split_runs(&Vec::from_iter(&self.recent_deltas)).count()
    }
}

/// Assigns the ascending pages of one run to files.
pub struct PartitionPlanner<'a, L> {
    map: &'a LayerMap<L>,
    target_layer_bytes: u64,
    /// The kind of the current file.
    kind: LayerKind,
    /// The current file cannot hold pages above this one.
    last_page: u64,
    /// The pages from this one on have never been stored in the current partition.
    first_new_page: u64,
}

impl<'a, L: LayerHandle> PartitionPlanner<'a, L> {
    /// Plans partitioned deltas, starting with the file of page 0.
    fn new(map: &'a LayerMap<L>, policy: &CompactionPolicy) -> Self {
        let mut planner = Self {
            map,
            target_layer_bytes: policy.target_layer_bytes,
            kind: LayerKind::UnpartitionedDelta,
            last_page: u64::MAX,
            first_new_page: u64::MAX,
        };
        planner.start_file(0, false);
        planner
    }

    /// Plans the output of a merge that starts at `start_lsn`.
    pub fn for_merge(map: &'a LayerMap<L>, policy: &CompactionPolicy, start_lsn: Lsn) -> Self {
        let planner = Self::new(map, policy);
        match map.recent_deltas.first() {
            Some(oldest) if oldest.get_descriptor().start_lsn < start_lsn => {
                planner.into_unpartitioned()
            }
            _ => planner,
        }
    }

    pub fn into_unpartitioned(self) -> Self {
        Self { kind: LayerKind::UnpartitionedDelta, last_page: u64::MAX, ..self }
    }

    /// Plans the flush of `byte_count` bytes to the sorted `pages`. The files are partitioned
    /// unless that would make many small ones, or put them below recent deltas.
    pub fn for_flush(
        map: &'a LayerMap<L>,
        policy: &CompactionPolicy,
        pages: &[u64],
        byte_count: u64,
    ) -> Self {
        let (mut partition_count, mut remaining_pages) = (0, pages);
        let mut has_sparse_partition = false;
        while let Some(&page) = remaining_pages.first() {
            let range = map.get_partition_pages(page);
            let (image, deltas) = map.get_partition(page).list_visible_layers(Lsn::MAX);
            let page_count = estimate_page_count(deltas.iter().copied().chain(image), &range);
            has_sparse_partition |= page_count * u64::from(map.page_size)
                > SPARSE_PARTITION_FACTOR * policy.target_layer_bytes;
            let last_page = *range.end();
            remaining_pages =
                &remaining_pages[remaining_pages.partition_point(|&p| p <= last_page)..];
            partition_count += 1;
        }
        let planner = Self::new(map, policy);
        let has_large_files =
            byte_count >= partition_count * (policy.target_layer_bytes / SMALL_FILE_DIVISOR);
        if map.recent_deltas.is_empty()
            && !has_sparse_partition
            && (partition_count <= 2 || has_large_files)
        {
            return planner;
        }
        planner.into_unpartitioned()
    }

    pub fn get_kind(&self) -> LayerKind {
        self.kind
    }

    /// If `page` must start a new file after one of `file_bytes`, returns the kind of the file
    /// that ends.
    #[inline]
    pub fn advance(&mut self, page: u64, file_bytes: u64) -> Option<LayerKind> {
        // Flushes are serial, and one connection needs most of a flush's time for a whole layer. The
        // short-lived unpartitioned files are therefore small, and uploaded while the next is built.
        let quarter_count = if self.kind == LayerKind::UnpartitionedDelta { 1 } else { 5 };
        let is_full = file_bytes >= self.target_layer_bytes * quarter_count / 4;
        if page <= self.last_page && !is_full {
            return None;
        }
        let ended_kind = self.kind;
        if ended_kind != LayerKind::UnpartitionedDelta {
            self.start_file(page, is_full && page <= self.last_page);
        }
        Some(ended_kind)
    }

    /// Appended pages start a new partition once the current one is full, so a growing database
    /// is partitioned without rewriting anything.
    fn start_file(&mut self, page: u64, follows_full_file: bool) {
        if follows_full_file {
            if page >= self.first_new_page {
                self.kind = LayerKind::Delta { partition_start: page };
            }
            return;
        }
        let pages = self.map.get_partition_pages(page);
        let (image, mut layers) = self.map.get_partition(page).list_visible_layers(Lsn::MAX);
        layers.extend(image);
        let image_bytes =
            estimate_page_count(layers.iter().copied(), &pages) * u64::from(self.map.page_size);
        let is_partition_full =
            image_bytes >= self.target_layer_bytes - self.target_layer_bytes / 4;
        let last_stored_page = find_last_stored_page(layers, &pages);
        self.first_new_page = last_stored_page.map_or(0, |page| page.saturating_add(1));
        let (partition_start, last_page) = match last_stored_page.filter(|_| is_partition_full) {
            Some(last_stored_page) if page <= last_stored_page => {
                (*pages.start(), last_stored_page)
            }
            Some(last_stored_page) => (last_stored_page + 1, *pages.end()),
            None => pages.into_inner(),
        };
        self.kind = LayerKind::Delta { partition_start };
        self.last_page = last_page;
    }
}
