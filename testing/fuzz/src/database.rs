//! Opens a database of which one object is damaged, reads from it and plans its maintenance.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use pagestore_layers::{
    BaseKey, Block, BlockAddress, BlockKind, BlockSource, CompactionPolicy, LayerIdentity,
    LayerMap, describe_layer_file, validate_descriptors,
};
use pagestore_manifest::{LayerDescriptor, LayerId, LayerList, Manifest};
use pagestore_types::{DatabaseId, Lsn, PageSize, envelope::StoredFormat};

use crate::{checksums::repair_envelope, corpus::CORPUS};

const POLICY: CompactionPolicy =
    CompactionPolicy { target_layer_bytes: 4096, merge_run_count: 2, image_run_count: 2 };

/// Returns whether the database could be opened and every block that a read needed was valid.
pub(crate) fn read_database(damaged_key: &str, damaged_content: Bytes) -> bool {
    let _ = describe_layer_file(&damaged_content);
    let directory = damaged_key.split_inclusive('/').take(2).collect();
    let objects = Objects { directory, damaged_key, damaged_content };
    let Some(map) = objects.load_map() else { return false };
    let mut source = RepairingSource {
        database_id: objects
            .decode_object::<Manifest>("manifest")
            .expect("it is loaded")
            .database_id,
        objects,
        page_size: map.page_size,
        cache: BTreeMap::new(),
        is_valid: true,
    };
    let boundary_lsns = map.iter_files().flat_map(|layer| [layer.start_lsn, layer.end_lsn]);
    let lsns = boundary_lsns.flat_map(|lsn| [lsn, Lsn(lsn.0.saturating_sub(1))]).take(24);
    for lsn in lsns.map(|lsn| lsn.clamp(map.oldest_lsn, map.flushed.lsn)) {
        map.get_min_page_count(lsn);
        map.find_commit(&mut source, |commit_lsn, _| commit_lsn <= lsn);
        map.find_changes(&mut source, (Lsn::ZERO, lsn), (map.flushed, Default::default()), 1000);
        for page in [0, 1, 2, 3, 7, u64::MAX - 1] {
            if let Some(content) = map.reconstruct_page(&mut source, page, lsn) {
                assert_eq!(content.len(), map.page_size.as_usize());
            }
        }
    }
    map.find_commit(&mut source, |_, time| time < map.flushed.time);
    map.find_retention_lsn(&mut source, map.flushed.time);
    map.list_garbage();
    map.plan_retention_images(map.oldest_lsn).for_each(drop);
    POLICY.plan_jobs(&map, None).for_each(drop);
    POLICY.plan_jobs(&map, Some(map.flushed.lsn)).for_each(drop);
    source.is_valid
}

struct Objects<'a> {
    /// `databases/<id>/`
    directory: String,
    damaged_key: &'a str,
    damaged_content: Bytes,
}

impl Objects<'_> {
    fn get_object(&self, name: &str) -> Option<&Bytes> {
        self.get_by_key(format!("{}{name}", self.directory))
    }

    fn get_by_key(&self, key: String) -> Option<&Bytes> {
        if key == self.damaged_key { Some(&self.damaged_content) } else { CORPUS.get(&key) }
    }

    fn decode_object<T: StoredFormat>(&self, name: &str) -> Option<T> {
        T::decode(&repair_envelope(self.get_object(name)?)).ok()
    }

    fn load_map(&self) -> Option<LayerMap<LayerDescriptor>> {
        let manifest: Manifest = self.decode_object("manifest")?;
        let mut layers = manifest.layers.inline.clone();
        for name in &manifest.layers.lists {
            layers.extend(self.decode_object::<LayerList>(&format!("layers/{name}.list"))?.layers);
        }
        validate_descriptors(&manifest, layers.iter().map(Arc::as_ref)).ok()?;
        let mut map = LayerMap::new(manifest.page_size, manifest.flushed, manifest.oldest_lsn);
        map.insert_files(layers);
        Some(map)
    }
}

/// Treats every checksum as correct, and caches blocks under the key that the server uses.
struct RepairingSource<'a> {
    objects: Objects<'a>,
    database_id: DatabaseId,
    page_size: PageSize,
    cache: BTreeMap<(LayerId, u64), Block>,
    is_valid: bool,
}

impl RepairingSource<'_> {
    fn decode_block(&self, layer: &LayerDescriptor, mut address: BlockAddress) -> Option<Block> {
        let database_id = layer.get_database_id(self.database_id);
        let file = match layer.origin {
            Some(_) => self
                .objects
                .get_by_key(format!("databases/{database_id}/layers/{}", layer.get_file_name()))?,
            None => self.objects.get_object(&format!("layers/{}", layer.get_file_name()))?,
        };
        let range = address.extent.get_range();
        let mut stored = file.slice_ref(file.get(range.start as usize..range.end as usize)?);
        if matches!(address.kind, BlockKind::Summary { .. }) {
            stored = repair_envelope(&stored);
        }
        address.extent.checksum = address.get_checksum_kind().compute_checksum(&stored);
        let identity = LayerIdentity { database_id, name: layer.name, page_size: self.page_size };
        Block::decode(address, &stored, &identity).ok()
    }
}

impl BlockSource<LayerDescriptor> for RepairingSource<'_> {
    fn get_block(&mut self, layer: &Arc<LayerDescriptor>, address: BlockAddress) -> Option<Block> {
        let key = (layer.name.id, address.get_cache_key());
        let block = self.cache.get(&key).cloned().or_else(|| self.decode_block(layer, address));
        self.is_valid &= block.is_some();
        block.inspect(|block| drop(self.cache.insert(key, block.clone())))
    }

    fn get_base(&mut self, _file: Option<&LayerDescriptor>, _key: BaseKey) -> Option<Bytes> {
        None
    }

    fn put_base(&mut self, _key: BaseKey, _page: &[u8], _work: usize) {}
}
