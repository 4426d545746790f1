//! Warms the destination of a move while the source still serves.
//!
//! A prefetch owns nothing and writes no object. It downloads layers into a spare directory, which
//! the next attachment of the database adopts, and into the block cache, whose keys do not depend
//! on the attachment.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use pagestore_manifest::{LayerCatalog, LayerDescriptor, LayerId, ManifestError, read_manifest};
use pagestore_types::DatabaseId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    Attachment, Result,
    files::{Layer, LayerStore},
    node::{Node, Priority, Resources},
};

/// More would lengthen the move and load both disks, for layers that are read less and less.
const MAX_HOT_SET_BYTES: u64 = 384 << 20;
const MAX_HOT_LAYER_COUNT: usize = 1024;
const DOWNLOAD_CONCURRENCY: usize = 8;
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(20);

/// The layers that the destination of a move should have, the most important first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotSet {
    layers: Vec<LayerId>,
}

impl Attachment {
    /// Flushes, so that the final flush of a move is small, and returns the hot set.
    pub async fn prepare_move(self: &Arc<Self>) -> Result<HotSet> {
        self.flush().await?;
        let mut layers = self.list_hot_layers(MAX_HOT_SET_BYTES);
        layers.truncate(MAX_HOT_LAYER_COUNT);
        Ok(HotSet { layers })
    }
}

pub(crate) async fn prefetch_layers(
    node: Arc<Node>,
    resources: Arc<Resources>,
    database_id: DatabaseId,
    hot_set: HotSet,
) -> Result<()> {
    if hot_set.layers.is_empty() {
        return Ok(());
    }
    let bucket = resources.get_bucket(Priority::Background);
    let Some(stored) = read_manifest(bucket, database_id).await? else { return Ok(()) };
    let manifest = stored.manifest;
    let catalog = match LayerCatalog::load(bucket, &manifest).await {
        // The source has replaced a list meanwhile. The newest layers are in the manifest itself.
        Err(ManifestError::MissingLayerList { .. }) => LayerCatalog::default(),
        outcome => outcome?,
    };
    // Generation 0 never owns a manifest, so a layer that the source has compacted away meanwhile
    // is not reported as corruption.
    let store = LayerStore::new(
        node,
        resources.clone(),
        database_id,
        Default::default(),
        manifest.page_size,
    );
    let layers: Vec<_> = catalog
        .iter_layers(&manifest)
        .map(|d| Layer::new(&store, LayerDescriptor::clone(d), true))
        .collect();
    store.adopt_spare_directory(&layers).await;

    let layers_by_id: BTreeMap<_, _> = layers.iter().map(|layer| (layer.get_id(), layer)).collect();
    let hot_layers: Vec<Arc<Layer>> =
        hot_set.layers.iter().filter_map(|id| layers_by_id.get(id).copied().cloned()).collect();
    let downloads = stream::iter(hot_layers).map(|layer| async move { layer.download().await });
    let downloads =
        downloads.buffer_unordered(DOWNLOAD_CONCURRENCY).filter(|r| std::future::ready(r.is_err()));
    let outcome = timeout(PREFETCH_TIMEOUT, downloads.collect::<Vec<_>>()).await;
    tracing::debug!(%database_id, ?outcome, "prefetch ended");

    store.close().await;
    drop(layers);
    store.dispose_of_directory(true).await;
    Ok(())
}
