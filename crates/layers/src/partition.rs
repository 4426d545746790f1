//! The layer files that overlap one range of pages.

use std::{ops::RangeInclusive, sync::Arc};

use imbl::OrdMap;
use pagestore_manifest::LayerDescriptor;
use pagestore_types::Lsn;

use crate::LayerHandle;

/// A stack of files. The LSN ranges of two of its deltas are disjoint, or they are equal and the
/// page ranges are disjoint. The deltas with one LSN range are called a run.
pub(crate) struct Partition<L> {
    /// Keyed by start LSN and first page.
    pub deltas: OrdMap<(Lsn, u64), Arc<L>>,
    /// Each image covers the whole partition.
    pub images: OrdMap<Lsn, Arc<L>>,
}

impl<L> Clone for Partition<L> {
    fn clone(&self) -> Self {
        Self { deltas: self.deltas.clone(), images: self.images.clone() }
    }
}

impl<L> Default for Partition<L> {
    fn default() -> Self {
        Self { deltas: OrdMap::new(), images: OrdMap::new() }
    }
}

pub(crate) fn overlaps(descriptor: &LayerDescriptor, pages: &RangeInclusive<u64>) -> bool {
    descriptor.first_page <= *pages.end() && descriptor.last_page >= *pages.start()
}

impl<L: LayerHandle> Partition<L> {
    pub fn insert(&mut self, layer: &Arc<L>) {
        let descriptor = layer.get_descriptor();
        let replaced = if descriptor.is_image() {
            self.images.insert(descriptor.end_lsn, layer.clone())
        } else {
            self.deltas.insert((descriptor.start_lsn, descriptor.first_page), layer.clone())
        };
        assert!(replaced.is_none(), "layer {} duplicates another layer", descriptor.name);
    }

    pub fn remove(&mut self, descriptor: &LayerDescriptor) {
        if descriptor.is_image() {
            self.images.remove(&descriptor.end_lsn);
        } else {
            self.deltas.remove(&(descriptor.start_lsn, descriptor.first_page));
        }
    }

    /// Returns the stack of a narrower range of pages.
    pub fn restrict(&self, pages: &RangeInclusive<u64>) -> Self {
        let deltas =
            self.deltas.iter().filter(|(_, layer)| overlaps(layer.get_descriptor(), pages));
        let deltas = deltas.map(|(key, layer)| (*key, layer.clone())).collect();
        Self { deltas, images: self.images.clone() }
    }

    /// Returns the newest image at or before `lsn`.
    #[inline]
    pub fn find_image(&self, lsn: Lsn) -> Option<&Arc<L>> {
        self.images.get_prev(&lsn).map(|(_, image)| image)
    }

    /// Returns the deltas that may have records above `floor_lsn` through `lsn`, newest first.
    #[inline]
    pub fn iter_deltas(&self, floor_lsn: Lsn, lsn: Lsn) -> impl Iterator<Item = &Arc<L>> {
        let deltas = self.deltas.range(..(lsn, 0)).rev().map(|(_, layer)| layer);
        deltas.take_while(move |layer| layer.get_descriptor().end_lsn > floor_lsn)
    }

    /// Returns what a read at `lsn` may need: the newest image, and the deltas above it.
    pub fn list_visible_layers(&self, lsn: Lsn) -> (Option<&Arc<L>>, Vec<&Arc<L>>) {
        let image = self.find_image(lsn);
        let floor_lsn = image.map_or(Lsn::ZERO, |image| image.get_descriptor().end_lsn);
        (image, self.iter_deltas(floor_lsn, lsn).collect())
    }

    /// Returns the number of runs above the newest image.
    pub fn count_runs(&self) -> usize {
        split_runs(&self.list_visible_layers(Lsn::MAX).1).count()
    }
}

/// Groups deltas that are sorted by LSN, in either direction, into runs.
pub(crate) fn split_runs<'a, 'b, L: LayerHandle>(
    deltas: &'a [&'b Arc<L>],
) -> impl Iterator<Item = &'a [&'b Arc<L>]> {
    deltas.chunk_by(|a, b| a.get_descriptor().start_lsn == b.get_descriptor().start_lsn)
}

/// Returns the highest page within `pages` for which one of `layers` may have data.
pub(crate) fn find_last_stored_page<'a, L: LayerHandle>(
    layers: impl IntoIterator<Item = &'a Arc<L>>,
    pages: &RangeInclusive<u64>,
) -> Option<u64> {
    let descriptors = layers.into_iter().map(|layer| layer.get_descriptor());
    let last_page = descriptors.filter(|d| d.stored_page_count > 0).map(|d| d.last_stored_page);
    last_page.max().filter(|page| page >= pages.start()).map(|page| page.min(*pages.end()))
}

/// Returns an upper bound on the number of pages in an image of `pages` made from `layers`.
pub(crate) fn estimate_page_count<'a, L: LayerHandle>(
    layers: impl IntoIterator<Item = &'a Arc<L>> + Clone,
    pages: &RangeInclusive<u64>,
) -> u64 {
    let Some(last_page) = find_last_stored_page(layers.clone(), pages) else { return 0 };
    let sum: u64 = layers.into_iter().map(|layer| layer.get_descriptor().stored_page_count).sum();
    sum.min((last_page - pages.start()).saturating_add(1))
}

pub(crate) fn sum_bytes<'a, L: LayerHandle>(layers: impl IntoIterator<Item = &'a Arc<L>>) -> u64 {
    layers.into_iter().map(|layer| layer.get_descriptor().byte_count).sum()
}
