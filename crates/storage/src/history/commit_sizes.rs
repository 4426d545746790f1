//! Counts the pages that commits have changed.
//!
//! The commit table has no sizes, so this reads the layers that have those commits.

use std::{collections::BTreeMap, slice, sync::Arc};

use pagestore_layer_store::{ChunkMerger, LayerStore, Priority, ScanProvider};
use pagestore_manifest::LayerKind;
use pagestore_platform::yield_after_time_slice;
use pagestore_types::Lsn;

use crate::{Result, view::DatabaseView};

/// One call reads only the newest layer files that have this size together.
const MAX_SCANNED_BYTES: u64 = 256 << 20;

/// For each selected commit, the number of its pages so far, and the last of them.
struct PageCounts(BTreeMap<Lsn, (u64, Option<u64>)>);

impl PageCounts {
    /// The records of one page and commit must be consecutive.
    fn add_records(&mut self, page: u64, lsns: impl Iterator<Item = Lsn>) {
        for lsn in lsns {
            if let Some((page_count, last_page)) = self.0.get_mut(&lsn) {
                *page_count += u64::from(last_page.replace(page) != Some(page));
            }
        }
    }
}

/// Returns the number of pages that have records at each of `lsns`. It is `None` for an LSN that is not
/// durable, whose records may have been pruned, or whose layers exceed [`MAX_SCANNED_BYTES`].
pub(super) async fn count_changed_pages(
    store: &LayerStore,
    view: &DatabaseView,
    lsns: &[Lsn],
) -> Result<Vec<Option<u64>>> {
    let (durable_lsn, map) = (view.get_durable_lsn(), view.load_map()?);
    let known_lsns = lsns.iter().filter(|&&lsn| map.oldest_lsn < lsn && lsn <= durable_lsn);
    let mut counts = PageCounts(known_lsns.map(|&lsn| (lsn, (0, None))).collect());
    for layer in &map.memory_layers {
        let pages = Vec::from_iter(layer.lock_content().iter_pages());
        for page in pages {
            counts.add_records(page, layer.lock_content().iter_records(page).map(|(lsn, _)| lsn));
            yield_after_time_slice().await;
        }
    }
    let mut deltas = Vec::from_iter(map.iter_files().map(Arc::clone));
    deltas.retain(|layer| layer.descriptor.kind != LayerKind::Image);
    deltas.sort_unstable_by_key(|layer| layer.descriptor.end_lsn);
    let mut remaining_bytes = MAX_SCANNED_BYTES;
    for layer in deltas.iter().rev() {
        let (start_lsn, end_lsn) = (layer.descriptor.start_lsn, layer.descriptor.end_lsn);
        let last_lsn = counts.0.range(..=end_lsn).next_back().map(|(&lsn, _)| lsn);
        let Some(last_lsn) = last_lsn.filter(|&lsn| lsn > start_lsn) else { continue };
        let Some(byte_count) = remaining_bytes.checked_sub(layer.descriptor.byte_count) else {
            counts.0.retain(|&lsn, _| lsn <= start_lsn || lsn > end_lsn);
            continue;
        };
        remaining_bytes = byte_count;
        let provider = ScanProvider::new(store, Priority::Foreground);
        let mut merger = ChunkMerger::new(provider, slice::from_ref(layer));
        while let Some(chunk) =
            merger.read_selected_chunk(|entry| entry.get_first_lsn() <= last_lsn).await?
        {
            // A redundant image can have the LSN of an earlier layer's record.
            let lsns = chunk.iter_operations().map(|(lsn, _)| lsn).filter(|&lsn| lsn > start_lsn);
            counts.add_records(chunk.page, lsns);
        }
    }
    Ok(lsns.iter().map(|lsn| counts.0.get(lsn).map(|(page_count, _)| *page_count)).collect())
}
