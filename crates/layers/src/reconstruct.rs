//! Page reconstruction: find the newest base image of a page, then replay the records above it.
//!
//! The search goes from the newest layer to the oldest. It continues past a missing block, so that
//! one attempt requests the blocks of all layers and they can be fetched concurrently.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use pagestore_types::{Lsn, Operation};
use smallvec::SmallVec;

use crate::{BaseKey, BlockSource, Chunk, LayerHandle, LayerMap, MemoryLayer};

/// A read that replays a page's records in memory leaves a base after every so many of them.
const MEMORY_BASE_INTERVAL: usize = 32;
/// A read that needs this many chunks leaves a base in front of the newest one.
const MIN_CHUNK_COUNT_FOR_BASE: usize = 3;

static ZEROS: [u8; 65_536] = [0; 65_536];

struct MemoryStep<'a> {
    layer: &'a MemoryLayer,
    record_indexes: Range<usize>,
}

struct ChunkStep {
    chunk: Chunk,
    first_lsn: Lsn,
    base_key: BaseKey,
}

/// The search for the changes to `page` above `floor_lsn` through `lsn`. Steps are newest first.
struct Search<'a> {
    page: u64,
    floor_lsn: Lsn,
    lsn: Lsn,
    memory_steps: SmallVec<[MemoryStep<'a>; 2]>,
    chunk_steps: SmallVec<[ChunkStep; 4]>,
    base: Option<Bytes>,
    /// Set once older layers cannot affect the page, even if the base itself is still missing.
    has_ended: bool,
    is_incomplete: bool,
}

impl<L: LayerHandle> LayerMap<L> {
    /// Returns `page` as of `lsn`, or `None` if `source` lacks a block. `lsn` must be between
    /// `oldest_lsn` and the durable LSN. A page at or above the page count is zeros.
    pub fn reconstruct_page(
        &self,
        source: &mut impl BlockSource<L>,
        page: u64,
        lsn: Lsn,
    ) -> Option<Bytes> {
        let partition = self.get_partition(page);
        let image = partition.find_image(lsn);
        let image_lsn = image.map_or(Lsn::ZERO, |image| image.get_descriptor().end_lsn);
        let shrink_lsn = self.find_last_shrink(source, page, image_lsn, lsn);
        let floor_lsn = shrink_lsn.unwrap_or(image_lsn);
        let mut search = Search {
            page,
            floor_lsn,
            lsn,
            memory_steps: SmallVec::new(),
            chunk_steps: SmallVec::new(),
            base: None,
            has_ended: false,
            is_incomplete: shrink_lsn.is_none(),
        };

        for layer in self.memory_layers.iter().rev() {
            if !search.has_ended && layer.start_lsn < lsn {
                search.search_memory_layer(self, layer, source);
            }
        }
        for layer in self.recent_deltas.iter().rev().chain(partition.iter_deltas(floor_lsn, lsn)) {
            if search.has_ended {
                break;
            }
            let descriptor = layer.get_descriptor();
            if descriptor.start_lsn < lsn && descriptor.end_lsn > floor_lsn {
                search.search_file(layer, floor_lsn, source);
            }
        }
        if let Some(image) = image.filter(|_| !search.has_ended && floor_lsn == image_lsn) {
            search.search_file(image, Lsn::ZERO, source);
        }
        (!search.is_incomplete).then(|| search.replay(self.page_size.as_usize(), source))
    }
}

impl<'a> Search<'a> {
    fn search_memory_layer<L: LayerHandle>(
        &mut self,
        map: &LayerMap<L>,
        layer: &'a MemoryLayer,
        source: &mut impl BlockSource<L>,
    ) {
        let content = layer.lock_content();
        let records = content.get_records(self.page);
        let end = records.partition_point(|record| record.lsn <= self.lsn);
        let mut start = end;
        while let Some(record) = records[..start].last() {
            if record.lsn <= self.floor_lsn {
                break;
            }
            if record.is_image() {
                self.base = content.get_image(record, map.page_size);
            } else if start % MEMORY_BASE_INTERVAL == 0 {
                let key = BaseKey { layer_id: layer.id, page: self.page, position: start as u64 };
                self.base = source.get_base(key);
            }
            if self.base.is_some() {
                self.has_ended = true;
                break;
            }
            start -= 1;
        }
        if start < end {
            self.memory_steps.push(MemoryStep { layer, record_indexes: start..end });
        }
    }

    /// Collects the chunks of one file. Its images at or below `floor_lsn` are ignored.
    fn search_file<L: LayerHandle>(
        &mut self,
        layer: &Arc<L>,
        floor_lsn: Lsn,
        source: &mut impl BlockSource<L>,
    ) {
        let descriptor = layer.get_descriptor();
        let (page, layer_id) = (self.page, descriptor.name.id);
        if descriptor.stored_page_count == 0
            || !(descriptor.first_page..=descriptor.last_stored_page).contains(&page)
        {
            return;
        }
        let outcome = source.visit_chunks(layer, page, self.lsn, |source, entry| {
            let first_lsn = entry.get_first_lsn();
            let base_key = BaseKey { layer_id, page, position: entry.get_address().extent.offset };
            let chunk = source.get_chunk(layer, entry);
            if first_lsn > floor_lsn {
                self.base = match entry.has_image() {
                    true => chunk.as_ref().and_then(Chunk::get_image).cloned(),
                    false => source.get_base(base_key),
                };
                self.has_ended = entry.has_image() || self.base.is_some();
            }
            match chunk {
                Some(chunk) => self.chunk_steps.push(ChunkStep { chunk, first_lsn, base_key }),
                None => self.is_incomplete = true,
            }
            !self.has_ended && first_lsn > floor_lsn
        });
        self.is_incomplete |= outcome.is_none();
    }

    fn replay<L: LayerHandle>(self, page_size: usize, source: &mut impl BlockSource<L>) -> Bytes {
        let base = self.base.unwrap_or(Bytes::from_static(&ZEROS[..page_size]));
        let mut page = PageBuffer { base, copy: Vec::new() };
        for (index, step) in self.chunk_steps.iter().enumerate().rev() {
            if index == 0 && self.chunk_steps.len() >= MIN_CHUNK_COUNT_FOR_BASE {
                source.put_base(step.base_key, page.as_slice());
            }
            let records = step.chunk.iter_records(step.first_lsn);
            let records = records.skip_while(|&(lsn, _)| lsn <= self.floor_lsn);
            for (_, operation) in records.take_while(|&(lsn, _)| lsn <= self.lsn) {
                page.apply(operation);
            }
        }
        for MemoryStep { layer, record_indexes } in self.memory_steps.into_iter().rev() {
            let content = layer.lock_content();
            let records = content.get_records(self.page);
            content.load_records(&records[record_indexes.clone()]);
            for index in record_indexes.clone() {
                page.apply(content.get_operation(&records[index]));
                let position = index + 1;
                if position % MEMORY_BASE_INTERVAL == 0
                    && position - record_indexes.start >= MEMORY_BASE_INTERVAL / 2
                {
                    let key =
                        BaseKey { layer_id: layer.id, page: self.page, position: position as u64 };
                    source.put_base(key, page.as_slice());
                }
            }
        }
        if page.copy.is_empty() { page.base } else { page.copy.into() }
    }
}

/// A page that is copied on its first change.
struct PageBuffer {
    base: Bytes,
    copy: Vec<u8>,
}

impl PageBuffer {
    #[inline]
    fn apply(&mut self, operation: Operation<'_>) {
        if self.copy.is_empty() {
            self.copy = self.base.to_vec();
        }
        operation.apply(&mut self.copy);
    }

    fn as_slice(&self) -> &[u8] {
        if self.copy.is_empty() { &self.base } else { &self.copy }
    }
}
