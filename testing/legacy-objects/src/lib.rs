//! Gives the databases of a test the layers and manifest copies of format level 1 or 2. A migrated cluster
//! still has those, but no node writes them.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use pagestore_layers::{
    BlockAddress, BlockKind, IndexEntry, LayerIdentity, Summary, describe_layer_file,
    rename_layer_file,
};
use pagestore_manifest::{Extent, LayerDescriptor, LayerList, ManifestCopy};
use pagestore_types::{
    compute_checksum,
    envelope::{FormatLevel, StoredFormat, encode_envelope},
};

/// The last 8 bytes of an index entry are its flags and its checksum.
const FLAGS_OFFSET: usize = 24;
const XXH3_FLAG: u32 = 1 << 28;

/// Converts `objects`, the content of a stopped cluster's bucket by key. From level 3 on it changes nothing.
pub fn downgrade_databases(objects: &mut BTreeMap<String, Bytes>, level: FormatLevel) {
    if level >= FormatLevel::V3 {
        return;
    }
    let mut files = BTreeMap::new();
    for content in objects.values_mut() {
        let Ok(file) = describe_layer_file(content) else { continue };
        *content = match level {
            FormatLevel::V1 => convert_to_version_1(content, file.summary),
            _ => {
                let (database_id, name, page_size) = (file.database_id, file.name, file.page_size);
                let identity = LayerIdentity { database_id, name, page_size };
                convert_to_version_2(content, file.summary, identity)
            }
        };
        let summary = describe_layer_file(content).expect("the converted layer is valid").summary;
        files.insert(file.name, (summary, content.len() as u64));
    }
    let update_descriptors = |layers: &mut Vec<Arc<LayerDescriptor>>| {
        for layer in layers.iter_mut().map(Arc::make_mut) {
            if let Some(&file) = files.get(&layer.name) {
                (layer.summary, layer.byte_count) = file;
            }
        }
    };
    for content in objects.values_mut() {
        if let Ok(mut list) = LayerList::decode(content) {
            update_descriptors(&mut list.layers);
            *content = list.encode();
        } else if let Ok(ManifestCopy { mut manifest, .. }) = ManifestCopy::decode(content) {
            update_descriptors(&mut manifest.layers.inline);
            manifest.commit_digests.clear();
            *content = manifest.encode();
        }
    }
}

fn convert_to_version_2(content: &[u8], extent: Extent, identity: LayerIdentity) -> Bytes {
    let address = BlockAddress { kind: BlockKind::Summary { needs_commit_table: false }, extent };
    let (blocks, rest) = content.split_at(extent.offset as usize);
    let summary = &rest[..extent.length as usize];
    let (_, trailer) =
        rename_layer_file(summary, address, &identity, identity.database_id, identity.name)
            .unwrap();
    [blocks, &trailer].concat().into()
}

/// Replaces every XXH3 checksum by a CRC-32C, and removes the run position.
fn convert_to_version_1(content: &[u8], extent: Extent) -> Bytes {
    let get_range = |extent: Extent| extent.offset as usize..extent.get_range().end as usize;
    let Summary {
        database_id,
        name,
        page_size,
        page_filter,
        mut index_blocks,
        commit_blocks,
        shrinks,
        ..
    } = Summary::decode(&content[get_range(extent)]).unwrap();
    let mut blocks = content[..extent.offset as usize].to_vec();
    for reference in &mut index_blocks {
        let block = &mut blocks[get_range(reference.extent)];
        for entry in block.chunks_mut(size_of::<IndexEntry>()) {
            let (start, end) = entry.split_at_mut(FLAGS_OFFSET);
            let offset = u64::from_le_bytes(*start.last_chunk().unwrap());
            let flags = u32::from_le_bytes(*end.first_chunk().unwrap());
            let chunk = &content[offset as usize..][..(flags % XXH3_FLAG) as usize];
            let fields = [flags & !XXH3_FLAG, compute_checksum(chunk)];
            end.copy_from_slice(fields.map(u32::to_le_bytes).as_flattened());
        }
        reference.extent.checksum = compute_checksum(block);
    }
    let fields = (database_id, name, page_size, page_filter, index_blocks, commit_blocks, shrinks);
    let summary = encode_envelope(Summary::MAGIC, 1, &fields);
    [&blocks[..], &summary, &(summary.len() as u32).to_le_bytes(), b"PSLF"].concat().into()
}
