//! Finds the expired data that garbage collection cannot drop with its file.
//!
//! A delta that also has retained commits is *split* at the boundary. A file that stays because of a
//! damaged page is *pruned* of what the other pages no longer need. Neither changes a retained version.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use pagestore_types::{Lsn, Operation};

use crate::{BlockSource, Chunk, CompactionJob, LayerHandle, LayerMap};

/// Bounds the memory and time of [`compute_base`]. Longer histories normally have an image.
const MAX_INVERTED_CHUNK_COUNT: usize = 2;

/// What the reads from `oldest_lsn` on need of the expired records of one page in one file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PageUse {
    /// A later image or shrink hides all its records.
    Unused,
    /// This image can replace them.
    Replaceable(Bytes),
    /// Later records apply to them, or they are at most an image.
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

    /// Returns the files with expired records that damage keeps from being dropped or split, oldest first.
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
        let is_spanning = |layer: &&Arc<L>| {
            layer.get_descriptor().start_lsn < self.oldest_lsn && !is_expired(layer)
        };
        let spanning_run = self.recent_deltas.iter().filter(is_spanning);
        if spanning_run.clone().any(|layer| layer.is_damaged()) {
            files.extend(spanning_run);
        }
        files.sort_by_key(|layer| (layer.get_descriptor().end_lsn, layer.get_descriptor().name.id));
        files.dedup_by(|a, b| Arc::ptr_eq(a, b));
        files.into_iter().cloned().collect()
    }

    /// Returns the use of `page` in the expired part of `layer`, or `None` if `source` lacks a block.
    pub fn find_page_use(
        &self,
        source: &mut impl BlockSource<L>,
        layer: &Arc<L>,
        page: u64,
    ) -> Option<PageUse> {
        let (file, lsn, partition) =
            (layer.get_descriptor(), self.oldest_lsn, self.get_partition(page));
        let end_lsn = file.end_lsn.min(lsn);
        if end_lsn < file.end_lsn && list_chunks(source, layer, page, lsn, 1)?.is_empty() {
            return Some(PageUse::Needed);
        }
        let is_below_image = partition.find_image(lsn).is_some_and(|image| {
            !Arc::ptr_eq(image, layer) && image.get_descriptor().end_lsn >= end_lsn
        });
        if is_below_image {
            return Some(PageUse::Unused);
        }
        let (mut is_hidden, mut later_layers) = (false, Vec::new());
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
                    later_layers.push(later_layer);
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
        source.visit_chunks(layer, &summary, page, end_lsn, |_, entry| {
            is_only_image = entry.is_final_image();
            is_hidden |= is_only_image && entry.get_first_lsn() < shrink_lsn;
            is_only_image
        })?;
        if is_hidden {
            return Some(PageUse::Unused);
        }
        later_layers.dedup_by(|a, b| Arc::ptr_eq(a, b));
        let later_chunks = match later_layers[..] {
            [] if !file.is_image() && !is_only_image => Vec::new(),
            // With a second file, the page could change at the end of the first. Branches share the
            // cached result of a file. Of a delta that spans an image, only some records apply to that.
            [later_layer]
                if later_layer.is_damaged()
                    && later_layer.get_descriptor().start_lsn >= file.end_lsn =>
            {
                list_chunks(source, later_layer, page, lsn, MAX_INVERTED_CHUNK_COUNT + 1)?
            }
            _ => return Some(PageUse::Needed),
        };
        if later_chunks.len() > MAX_INVERTED_CHUNK_COUNT {
            return Some(PageUse::Needed);
        }
        let content = self.reconstruct_page(source, page, lsn)?;
        // The last two chunks show whether an earlier erasure has left only this image.
        let chunks = list_chunks(source, layer, page, lsn, 2)?;
        let stored_operations = list_operations(&chunks);
        let is_new = |data: &Bytes| match file.is_image() {
            // A sparse page is stored as writes.
            true => *data != apply_operations(vec![0; data.len()], &stored_operations),
            false => stored_operations != [Operation::Image { data }],
        };
        let base = compute_base(&content, &list_operations(&later_chunks)).filter(is_new);
        Some(base.map_or(PageUse::Needed, PageUse::Replaceable))
    }
}

/// A chunk with its first LSN, and the LSN above which its records are ignored.
type BoundedChunk = (Chunk, Lsn, Lsn);

/// Returns the last `max_count` chunks of `page` in `layer` through `lsn`, oldest first.
fn list_chunks<L: LayerHandle>(
    source: &mut impl BlockSource<L>,
    layer: &Arc<L>,
    page: u64,
    lsn: Lsn,
    max_count: usize,
) -> Option<Vec<BoundedChunk>> {
    let (summary, mut chunks) = (source.get_summary(layer)?, Vec::new());
    let lsn = lsn.min(layer.get_descriptor().end_lsn);
    source.visit_chunks(layer, &summary, page, lsn, |source, entry| {
        chunks.push(source.get_chunk(layer, entry).map(|it| (it, entry.get_first_lsn(), lsn)));
        chunks.len() < max_count
    })?;
    chunks.into_iter().rev().collect()
}

fn list_operations(chunks: &[BoundedChunk]) -> Vec<Operation<'_>> {
    let mut operations = Vec::new();
    for (chunk, first_lsn, last_lsn) in chunks {
        operations.extend(chunk.get_image().map(|data| Operation::Image { data }));
        let records = chunk.iter_records(*first_lsn).take_while(|(lsn, _)| lsn <= last_lsn);
        operations.extend(records.map(|(_, operation)| operation));
    }
    operations
}

/// Returns a page that `operations` turn into `content`. It is derived from these two alone, so it has
/// no byte that they have overwritten. `None` if an overwritten byte has carried into a remaining one.
fn compute_base(content: &Bytes, operations: &[Operation<'_>]) -> Option<Bytes> {
    // `None` marks a byte that a later operation overwrites.
    let mut bytes = Vec::from_iter(content.iter().copied().map(Some));
    for &operation in operations.iter().rev() {
        match operation {
            Operation::Image { .. } | Operation::Discard => bytes.fill(None),
            Operation::Write { offset, data } => bytes[offset as usize..][..data.len()].fill(None),
            Operation::Copy { source, destination, length } => {
                let copy = bytes[destination as usize..][..length as usize].iter_mut();
                let copy = Vec::from_iter(copy.map(Option::take));
                for (byte, copied_byte) in bytes[source as usize..].iter_mut().zip(copy) {
                    *byte = byte.or(copied_byte);
                }
            }
            Operation::Add { offset, value } => {
                let integer = &mut bytes[offset as usize..][..size_of::<u64>()];
                let sum = u64::from_le_bytes(std::array::from_fn(|it| integer[it].unwrap_or(0)));
                for (byte, old_byte) in
                    integer.iter_mut().zip(sum.wrapping_sub(value).to_le_bytes())
                {
                    *byte = byte.and(Some(old_byte));
                }
            }
        }
    }
    let base = Bytes::from_iter(bytes.into_iter().map(Option::unwrap_or_default));
    (*content == apply_operations(base.to_vec(), operations)).then_some(base)
}

fn apply_operations(mut page: Vec<u8>, operations: &[Operation<'_>]) -> Vec<u8> {
    operations.iter().for_each(|operation| operation.apply(&mut page));
    page
}
