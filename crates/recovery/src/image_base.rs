//! Starts the history of a database without a manifest copy at images that cover all its pages.
//!
//! Only images of one LSN and whole flushes are used. Nothing but a manifest shows whether a partition
//! without a later file was unchanged, or whether that file is lost.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use pagestore_layers::RunPosition;
use pagestore_manifest::{LayerDescriptor, LayerSet, Manifest};
use pagestore_types::{CommitInfo, Lsn};

use crate::{
    flush_chain::append_flushes,
    layer_selection::{StoredLayer, check_no_streamed_commit, merge_commit_tables},
};

/// Returns `empty` with the oldest complete set of images from which flushes and the log lead to the
/// last commit, and the LSN of that commit. The error is for the operator.
pub(crate) fn rebuild_from_images(
    empty: &Manifest,
    layers: &[StoredLayer],
    logged_lsns: Option<RangeInclusive<Lsn>>,
) -> Result<(Manifest, Lsn), String> {
    check_no_streamed_commit(layers)?;
    let mut commits = merge_commit_tables(layers)?;
    let mut images_by_lsn = BTreeMap::<_, Vec<_>>::new();
    for layer in
        layers.iter().filter(|layer| layer.descriptor.is_image() && !layer.is_pruned_image())
    {
        let mut image = layer.descriptor.clone();
        if let Some(RunPosition::Image { first_page, last_page, lsn, commit }) = &layer.run_position
        {
            (image.first_page, image.last_page) = (*first_page, *last_page);
            (image.start_lsn, image.end_lsn) = (*lsn, *lsn);
            commits.extend(commit.as_deref().map(|commit| (*lsn, *commit)));
        } else if image.stored_page_count == 0 {
            continue;
        }
        images_by_lsn.entry(image.end_lsn).or_default().push(image);
    }
    let rebuild = |(lsn, images)| {
        let flushed = *commits.get(&lsn)?;
        let images = select_covering_images(images, flushed)?;
        let base = Manifest {
            flushed,
            oldest_lsn: lsn,
            layers: LayerSet::from_inline(images),
            ..empty.clone()
        };
        let (manifest, last_lsn) = append_flushes(base, layers, logged_lsns.clone()).ok()?;
        // Such a commit is known only from the summary of an empty image.
        commits.keys().all(|&lsn| lsn <= last_lsn).then_some((manifest, last_lsn))
    };
    images_by_lsn.into_iter().find_map(rebuild).ok_or_else(|| {
        "no whole flushes lead to the last commit from images that provably have every page".into()
    })
}

/// Returns adjacent images that cover the pages of `commit`. Jobs that did not finish may have left
/// overlapping ones.
fn select_covering_images(
    mut images: Vec<LayerDescriptor>,
    commit: CommitInfo,
) -> Option<Vec<Arc<LayerDescriptor>>> {
    images.sort_by_key(|image| image.first_page);
    let mut images_by_next_page = BTreeMap::new();
    for image in images {
        if image.first_page > 0 && !images_by_next_page.contains_key(&image.first_page) {
            continue;
        }
        if image.last_page.saturating_add(1) < commit.page_count {
            images_by_next_page.insert(image.last_page + 1, image);
            continue;
        }
        let last_image = LayerDescriptor { last_page: u64::MAX, ..image };
        let get_previous = |image: &LayerDescriptor| images_by_next_page.remove(&image.first_page);
        return Some(std::iter::successors(Some(last_image), get_previous).map(Arc::new).collect());
    }
    None
}
