//! Checks the layer descriptors of a stored manifest before a layer map is built from them.
//!
//! A checksum proves only that a manifest is what its writer wrote. The map indexes and searches
//! its files on the assumptions that are checked here, and would panic without them.

use pagestore_manifest::{LayerDescriptor, Manifest};
use pagestore_types::{Lsn, envelope::FormatError};

/// Far above any real file, and low enough that no sum of sizes overflows.
const MAX_FILE_BYTES: u64 = 1 << 36;

/// Returns an error unless `layers`, which are all the layers of `manifest`, fit together.
pub fn validate_descriptors<'a>(
    manifest: &Manifest,
    layers: impl IntoIterator<Item = &'a LayerDescriptor>,
) -> Result<(), FormatError> {
    let layers: Vec<_> = layers.into_iter().collect();
    let (oldest_lsn, flushed_lsn) = (manifest.oldest_lsn, manifest.flushed.lsn);
    let create_error = |layer: &LayerDescriptor, problem| {
        Err(FormatError::Malformed(format!("layer {} {problem}", layer.name)))
    };
    if let Some(layer) = layers.iter().find(|layer| !has_valid_bounds(layer, flushed_lsn)) {
        return create_error(layer, "has invalid bounds");
    }
    if let Some(layer) = find_conflict(&layers, |layer| layer.name.id, |_, _| true) {
        return create_error(layer, "is listed twice");
    }
    let get_start = |layer: &LayerDescriptor| (layer.is_image(), layer.start_lsn);
    if let Some(layer) = find_conflict(&layers, get_start, |a, b| a.last_page >= b.first_page) {
        return create_error(layer, "overlaps another layer");
    }

    let mut tables: Vec<_> = layers.into_iter().filter(|layer| layer.commits.is_some()).collect();
    tables.sort_by_key(|layer| layer.start_lsn);
    let first_index = tables.partition_point(|layer| layer.start_lsn <= oldest_lsn);
    let mut end_lsn =
        tables[..first_index].last().map_or(oldest_lsn, |layer| layer.end_lsn.max(oldest_lsn));
    for layer in &tables[first_index..] {
        if std::mem::replace(&mut end_lsn, layer.end_lsn) != layer.start_lsn {
            return create_error(layer, "does not continue the previous commit table");
        }
    }
    if end_lsn != flushed_lsn || flushed_lsn > Lsn::MAX {
        let message = format!("the commit tables end at lsn {end_lsn}; {flushed_lsn} is flushed");
        return Err(FormatError::Malformed(message));
    }
    Ok(())
}

fn has_valid_bounds(layer: &LayerDescriptor, flushed_lsn: Lsn) -> bool {
    let has_valid_lsns = match layer.is_image() {
        true => layer.start_lsn == layer.end_lsn && layer.commits.is_none(),
        false => layer.start_lsn < layer.end_lsn,
    };
    has_valid_lsns
        && layer.end_lsn <= flushed_lsn
        && layer.first_page <= layer.last_page
        && layer.stored_page_count <= layer.byte_count
        && layer.byte_count <= MAX_FILE_BYTES
}

/// Returns a layer that conflicts with the previous one in page order that has the same key.
fn find_conflict<'a, K: Ord>(
    layers: &[&'a LayerDescriptor],
    get_key: impl Fn(&LayerDescriptor) -> K,
    is_conflict: impl Fn(&LayerDescriptor, &LayerDescriptor) -> bool,
) -> Option<&'a LayerDescriptor> {
    let mut layers = layers.to_vec();
    layers.sort_by_key(|layer| (get_key(layer), layer.first_page));
    let mut pairs = layers.array_windows();
    pairs.find(|[a, b]| get_key(a) == get_key(b) && is_conflict(a, b)).map(|[_, b]| *b)
}
