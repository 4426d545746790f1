//! Starts the followers of an attachment, and lists the layers that they should cache.

use std::{cmp::Reverse, sync::Arc};

use pagestore_layer_store::{FileMap, Layer};
use pagestore_manifest::LayerId;
use pagestore_types::Lsn;

use super::Attachment;
use crate::{Result, feed::link::FollowerLink};

/// The limit for layers that only reads at past LSNs need. A busy database has gigabytes of them.
const MAX_HOT_HISTORY_BYTES: u64 = 16 << 20;
/// A layer that was read within this time is hot.
const HOT_PERIOD_S: u32 = 600;

impl Attachment {
    /// Starts a follower at the other end of `link`. Returns `false` if there is one, and otherwise
    /// [`Self::backfill_follower`] must follow. It waits for as long as a manifest update takes.
    pub(crate) async fn subscribe_follower(&self, link: &Arc<FollowerLink>) -> bool {
        let _updates = self.manifest.lock_updates().await;
        let committed = self.manifest.load_committed();
        self.feed.add_subscription(link, &committed.stored.manifest, &committed.catalog)
    }

    /// Sends a new follower the unflushed commits.
    pub(crate) async fn backfill_follower(&self, link: &Arc<FollowerLink>) -> Result<()> {
        // The feed has every later entry.
        let end_lsn = self.queue.wait_for_admitted_entries().await?;
        self.feed.send_backfill(link, end_lsn).await
    }

    /// Returns the cached layers that reads use, the most important first. Those for the latest LSN have
    /// at most `max_bytes`.
    pub(crate) fn list_hot_layers(&self, map: &FileMap, max_bytes: u64) -> Vec<LayerId> {
        let min_access_s = self.store.get_clock_s().saturating_sub(HOT_PERIOD_S);
        let (mut current_layers, mut history_layers): (Vec<_>, _) = map
            .iter_files()
            .filter(|layer| layer.is_cached())
            .partition(|layer| !is_below_image(map, layer));
        // A read that finds its page in the cache accesses no layer.
        let is_being_read = self.store.get_page_reads_per_s() > 0.0;
        current_layers.retain(|layer| is_being_read || layer.get_last_access_s() >= min_access_s);
        history_layers.retain(|layer| layer.get_last_access_s() >= min_access_s);
        select_recent_layers(current_layers, max_bytes)
            .chain(select_recent_layers(history_layers, MAX_HOT_HISTORY_BYTES))
            .collect()
    }
}

/// Returns whether reads at the latest LSN skip `layer`, at both ends of its page range.
fn is_below_image(map: &FileMap, layer: &Layer) -> bool {
    [layer.descriptor.first_page, layer.descriptor.last_stored_page].into_iter().all(|page| {
        let visible_layers = map.list_visible_files(&(page..=page), Lsn::MAX);
        visible_layers.iter().all(|visible| visible.get_id() != layer.get_id())
    })
}

/// Yields the most recently used of `layers`, up to `max_bytes`.
pub(crate) fn select_recent_layers(
    mut layers: Vec<&Arc<Layer>>,
    max_bytes: u64,
) -> impl Iterator<Item = LayerId> {
    layers
        .sort_by_cached_key(|layer| Reverse((layer.get_last_access_s(), layer.descriptor.end_lsn)));
    let mut byte_count = 0;
    let layers = layers.into_iter().take_while(move |layer| {
        byte_count += layer.descriptor.byte_count;
        byte_count <= max_bytes
    });
    layers.map(|layer| layer.get_id())
}
