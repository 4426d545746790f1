//! Keeps a manifest small by moving the descriptors of older layers into immutable objects.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use pagestore_bucket::Bucket;
use pagestore_types::{
    DatabaseId,
    envelope::{FormatError, FormatLevel, StoredFormat},
};
use serde::{Deserialize, Serialize};

use crate::{LayerDescriptor, LayerId, Manifest, ManifestError, ObjectName, get_layer_prefix};

const LOAD_CONCURRENCY: usize = 64;

/// The layers that a manifest refers to. A [`LayerCatalog`] has the content of its lists.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LayerSet {
    /// Immutable objects that list the older layers.
    pub lists: Vec<ObjectName>,
    /// The layers that no object of `lists` has.
    pub inline: Vec<Arc<LayerDescriptor>>,
    /// Whether an earlier generation may have left objects that no manifest lists.
    pub may_have_orphans: bool,
    /// The inherited layers that the newest copy of the manifest may still list, by origin. They count as
    /// references, so that a lost manifest can be rebuilt from that copy. It is empty below format level 5.
    pub dropped_inherited_ids: BTreeMap<DatabaseId, BTreeSet<LayerId>>,
}

impl LayerSet {
    /// Returns a set without lists.
    pub fn from_inline(inline: Vec<Arc<LayerDescriptor>>) -> Self {
        Self { inline, ..Self::default() }
    }
}

/// An immutable object that lists layers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerList {
    /// The level of the manifest for which it was made.
    pub format_level: FormatLevel,
    /// No other object in the cluster has this name, so it proves the identity of the content.
    pub name: ObjectName,
    pub layers: Vec<Arc<LayerDescriptor>>,
}

impl LayerList {
    pub fn get_key(database_id: DatabaseId, name: ObjectName) -> String {
        format!("{}{name}.list", get_layer_prefix(database_id))
    }
}

/// A change to the set of layers.
#[derive(Clone, Debug, Default)]
pub struct LayerEdit {
    pub added: Vec<Arc<LayerDescriptor>>,
    pub removed: BTreeSet<LayerId>,
}

/// The content of the layer lists that one manifest version refers to.
#[derive(Clone, Debug, Default)]
pub struct LayerCatalog {
    lists: Vec<Arc<LayerList>>,
}

impl LayerCatalog {
    pub async fn load(bucket: &Bucket, manifest: &Manifest) -> Result<Self, ManifestError> {
        let load_list = async |name| {
            let key = LayerList::get_key(manifest.database_id, name);
            let Some(object) = bucket.get(&key).await? else {
                return Err(ManifestError::MissingLayerList { key });
            };
            LayerList::decode(&object.content)
                .and_then(|list| match list.name == name {
                    true => Ok(Arc::new(list)),
                    false => Err(FormatError::Malformed(format!("it is layer list {}", list.name))),
                })
                .map_err(|source| ManifestError::Corrupt { key, source })
        };
        let requests: Vec<_> = manifest.layers.lists.iter().map(|&name| load_list(name)).collect();
        Ok(Self { lists: stream::iter(requests).buffered(LOAD_CONCURRENCY).try_collect().await? })
    }

    /// Returns every layer of `manifest`, which must be the version that this catalog belongs to.
    pub fn iter_layers<'a>(
        &'a self,
        manifest: &'a Manifest,
    ) -> impl Iterator<Item = &'a Arc<LayerDescriptor>> {
        self.lists.iter().flat_map(|list| &list.layers).chain(&manifest.layers.inline)
    }

    /// Applies `edit` to `manifest` and to this catalog. Returns the new lists, which must be
    /// stored before the manifest is.
    ///
    /// A list that loses a layer is dissolved into the manifest. Whenever the manifest itself has
    /// twice `list_length` layers, the oldest `list_length` of them become a new list.
    pub fn apply(
        &mut self,
        manifest: &mut Manifest,
        edit: &LayerEdit,
        list_length: usize,
        mut allocate_name: impl FnMut() -> ObjectName,
    ) -> Vec<Arc<LayerList>> {
        let is_removed = |layer: &Arc<LayerDescriptor>| edit.removed.contains(&layer.name.id);
        let count_removed = |layers: &[_]| layers.iter().filter(|layer| is_removed(layer)).count();
        let mut found_count = count_removed(&manifest.layers.inline);
        // Lists that never change collect at the front, where the search rarely arrives.
        for index in (0..self.lists.len()).rev() {
            if found_count == edit.removed.len() {
                break;
            }
            if let removed_count @ 1.. = count_removed(&self.lists[index].layers) {
                found_count += removed_count;
                manifest.layers.inline.extend_from_slice(&self.lists.remove(index).layers);
            }
        }
        manifest.layers.inline.retain(|layer| !is_removed(layer));
        manifest.layers.inline.extend_from_slice(&edit.added);
        manifest.layers.inline.sort_by_key(|layer| layer.end_lsn);

        let spilled_list_count = (manifest.layers.inline.len() / list_length).saturating_sub(1);
        let spilled: Vec<_> =
            manifest.layers.inline.drain(..spilled_list_count * list_length).collect();
        let new_lists: Vec<_> = spilled
            .chunks(list_length)
            .map(|layers| {
                Arc::new(LayerList {
                    format_level: manifest.format_level,
                    name: allocate_name(),
                    layers: layers.to_vec(),
                })
            })
            .collect();
        self.lists.extend_from_slice(&new_lists);
        manifest.layers.lists = self.lists.iter().map(|list| list.name).collect();
        new_lists
    }
}
