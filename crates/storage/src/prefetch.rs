//! Warms the destination of a move while the source still serves.
//!
//! A prefetch owns nothing and writes no object. It loads layers into a spare directory, which
//! the next attachment of the database adopts, and into the block cache, whose keys do not depend
//! on the attachment.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use pagestore_layer_store::{FileServices, Layer, LayerStore, Priority};
use pagestore_manifest::{
    LayerCatalog, LayerDescriptor, LayerId, ManifestError, Ownership, read_manifest,
};
use pagestore_types::{DatabaseId, Lsn};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::timeout};

use crate::{Attachment, Result, attachment::followers::select_recent_layers, deadline::Deadline};

/// More would lengthen the move and load both disks, for layers that are read less and less.
const MAX_HOT_SET_BYTES: u64 = 384 << 20;
const MAX_HOT_LAYER_COUNT: usize = 1024;
/// Small layers are downloaded this many at a time.
const MAX_CONCURRENT_DOWNLOADS: usize = 8;
const MAX_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(20);

/// The layers that the destination of a move should have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotSet {
    /// The most important first.
    layers: Vec<LayerId>,
    /// Layers that end above this LSN were written after the list was made, and are hot too.
    #[serde(default)]
    flushed_lsn: Option<Lsn>,
    /// If the source is about to exit, how long it can still wait for the destination.
    #[serde(default)]
    pub(crate) remaining_time: Option<Duration>,
}

impl HotSet {
    /// Loads those of `layers` that are hot. After `load_timeout` it starts no further load.
    pub(crate) async fn load_layers(
        &self,
        layers: &[Arc<Layer>],
        priority: Priority,
        load_timeout: Duration,
    ) {
        let is_new = |layer: &&Arc<Layer>| {
            self.flushed_lsn.is_some_and(|lsn| layer.descriptor.end_lsn > lsn)
        };
        let new_ids =
            select_recent_layers(layers.iter().filter(is_new).collect(), MAX_HOT_SET_BYTES);
        let layers_by_id: BTreeMap<_, _> =
            layers.iter().map(|layer| (layer.get_id(), layer)).collect();
        let hot_layers: Vec<Arc<Layer>> = (new_ids.chain(self.layers.iter().copied()))
            .filter_map(|id| layers_by_id.get(&id).copied().cloned())
            .collect();
        let loads = stream::iter(hot_layers).for_each_concurrent(
            MAX_CONCURRENT_DOWNLOADS,
            |layer| async move {
                if layer.needs_load() {
                    layer.start_load(priority).wait_until_finished().await;
                }
            },
        );
        _ = timeout(load_timeout.min(MAX_DOWNLOAD_TIMEOUT), loads).await;
    }
}

impl Attachment {
    /// Flushes if the final flush of a move would be large, and returns the hot set.
    pub async fn prepare_move(self: &Arc<Self>) -> Result<HotSet> {
        if self.has_large_final_flush() {
            self.flusher.flush().await?;
        }
        let map = self.view.load_map()?;
        let mut layers = self.list_hot_layers(&map, MAX_HOT_SET_BYTES);
        layers.truncate(MAX_HOT_LAYER_COUNT);
        Ok(HotSet { layers, flushed_lsn: Some(map.flushed.lsn), remaining_time: None })
    }
}

/// It ends early once `cancellation` changes, and drops that after its last operation.
pub(crate) async fn prefetch_layers(
    files: Arc<FileServices>,
    database_id: DatabaseId,
    hot_set: HotSet,
    download_timeout: Duration,
    mut cancellation: watch::Receiver<()>,
) -> Result<()> {
    if hot_set.layers.is_empty() {
        return Ok(());
    }
    // A deletion that cannot reach this server waits for this timeout, so it covers every step.
    let start_time = tokio::time::Instant::now();
    let environment = files.process.environment.clone();
    let deadline = Deadline::new(&environment, download_timeout);
    let bucket = files.get_bucket(Priority::Prefetch);
    let read_catalog = async {
        let stored = read_manifest(bucket, database_id).await?;
        let manifest =
            stored.map(|it| it.manifest).filter(|it| it.owner.ownership != Ownership::Deleted);
        let Some(manifest) = manifest else { return Ok(None) };
        let catalog = match LayerCatalog::load(bucket, &manifest).await {
            // The source has replaced a list meanwhile. The newest layers are in the manifest itself.
            Err(ManifestError::MissingLayerList { .. }) => LayerCatalog::default(),
            outcome => outcome?,
        };
        Result::<_>::Ok(Some((manifest, catalog)))
    };
    let listing = tokio::select! {
        biased;
        _ = cancellation.changed() => None,
        listing = read_catalog => listing?,
        () = tokio::time::sleep(download_timeout) => None,
    };
    let Some((manifest, catalog)) = listing else { return Ok(()) };
    // Generation 0 never owns a manifest, so a layer that the source has compacted away meanwhile
    // is not reported as corruption.
    let store = LayerStore::new(files.clone(), database_id, Default::default(), manifest.page_size);
    store.require_lease(Arc::new(move || !deadline.has_passed(&environment)));
    let _cancel_guard = store.cancel_on_drop();
    let layers: Vec<_> = catalog
        .iter_layers(&manifest)
        .map(|d| Layer::new(&store, LayerDescriptor::clone(d), true))
        .collect();
    store.adopt_spare_directory(&layers).await;
    let download_timeout = download_timeout.saturating_sub(start_time.elapsed());
    let (priority, load_timeout) = match hot_set.remaining_time {
        Some(remaining_time) => (Priority::Handover, download_timeout.min(remaining_time)),
        None => (Priority::Prefetch, download_timeout),
    };
    let is_cancelled = tokio::select! {
        biased;
        _ = cancellation.changed() => true,
        () = hot_set.load_layers(&layers, priority, load_timeout) => false,
    };
    store.close().await;
    drop(layers);
    store.dispose_of_directory(!is_cancelled).await;
    Ok(())
}
