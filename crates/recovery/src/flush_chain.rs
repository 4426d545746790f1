//! Continues an earlier version of a manifest with the flushes that followed it.
//!
//! The last file of a flush names all the files of its run, and together they have every record of
//! their LSN range. Only durable commits are flushed, so a complete run is valid even if no manifest
//! ever listed it. Merges and images are ignored, because compaction makes them again.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use pagestore_layers::RunPosition;
use pagestore_manifest::{LayerDescriptor, LayerId, Manifest};
use pagestore_types::{CommitInfo, Lsn};

use crate::layer_selection::{StoredLayer, merge_commit_tables};

struct Flush {
    previous_commit: CommitInfo,
    last_commit: CommitInfo,
    layers: Vec<Arc<LayerDescriptor>>,
}

/// Returns `base` with the longest chain of flushes among `layers`, which are the objects that it
/// does not list, and the last LSN of those and the log together. `logged_lsns` are those from and to
/// which the log leads. The error is for the operator.
pub(crate) fn append_flushes(
    base: Manifest,
    layers: &[StoredLayer],
    logged_lsns: Option<RangeInclusive<Lsn>>,
) -> Result<(Manifest, Lsn), String> {
    let manifest = append_complete_flushes(base, layers)?;
    let flushed_lsn = manifest.flushed.lsn;
    let (log_start_lsn, log_end_lsn) =
        logged_lsns.map(RangeInclusive::into_inner).unwrap_or_default();
    let last_lsn = flushed_lsn.max(log_end_lsn);
    if log_start_lsn > flushed_lsn || layers.iter().any(|layer| layer.descriptor.end_lsn > last_lsn)
    {
        return Err(format!("no complete flush and no log continues from LSN {flushed_lsn}"));
    }
    Ok((manifest, last_lsn))
}

/// Returns `base` with the longest chain of flushes among `layers`, whatever follows that.
pub(crate) fn append_complete_flushes(
    mut base: Manifest,
    layers: &[StoredLayer],
) -> Result<Manifest, String> {
    merge_commit_tables(layers)?;
    let layers_by_id = layers.iter().map(|layer| (layer.descriptor.name.id, layer)).collect();
    let mut flushes: Vec<_> =
        layers.iter().filter_map(|layer| assemble_flush(layer, &layers_by_id)).collect();
    flushes.sort_by_key(|flush| flush.previous_commit.lsn);
    let mut reachable = BTreeMap::new();
    for flush in flushes {
        if flush.previous_commit == base.flushed
            || reachable.contains_key(&flush.previous_commit.lsn)
        {
            reachable.insert(flush.last_commit.lsn, flush);
        }
    }
    let chain = Vec::from_iter(std::iter::successors(reachable.values().last(), |flush| {
        reachable.get(&flush.previous_commit.lsn)
    }));
    for flush in chain.into_iter().rev() {
        base.layers.inline.extend_from_slice(&flush.layers);
        base.flushed = flush.last_commit;
    }
    Ok(base)
}

/// Returns the flush that ends with `last_layer`, if all its files exist.
fn assemble_flush(
    last_layer: &StoredLayer,
    layers: &BTreeMap<LayerId, &StoredLayer>,
) -> Option<Flush> {
    let Some(RunPosition::LastOfFlush { files }) = &last_layer.run_position else { return None };
    let get_layer = |sequence| layers.get(&LayerId { sequence, ..last_layer.descriptor.name.id });
    let [previous_commit, .., last_commit] = get_layer(files.first()?.0)?.commits[..] else {
        return None;
    };
    let (start_lsn, end_lsn) = (previous_commit.lsn, last_commit.lsn);
    let layers = files.iter().map(|&(sequence, kind)| {
        let descriptor = get_layer(sequence)?.descriptor.clone();
        Some(Arc::new(LayerDescriptor { kind, start_lsn, end_lsn, ..descriptor }))
    });
    let layers = layers.collect::<Option<_>>().filter(|_| start_lsn < end_lsn)?;
    Some(Flush { previous_commit, last_commit, layers })
}
