//! Reads the chunks of several layers in page order, with memory that does not depend on their size.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    sync::Arc,
};

use pagestore_layers::{BlockSource, Chunk, IndexEntry};
use pagestore_platform::yield_after_time_slice;
use pagestore_types::{Lsn, Operation};

use super::provider::{BlockProvider, ScanProvider};
use crate::{Result, layer::Layer};

/// The index of a layer is fetched this many blocks at a time.
const INDEX_READ_AHEAD_BLOCK_COUNT: usize = 16;

/// A chunk with the position that its index entry gives it.
pub struct PageChunk {
    pub page: u64,
    first_lsn: Lsn,
    /// Later records are not part of the layer.
    end_lsn: Lsn,
    pub chunk: Chunk,
}

impl PageChunk {
    pub fn iter_operations(&self) -> impl Iterator<Item = (Lsn, Operation<'_>)> {
        let image = self.chunk.get_image().map(|data| (self.first_lsn, Operation::Image { data }));
        let operations = image.into_iter().chain(self.chunk.iter_records(self.first_lsn));
        operations.take_while(|&(lsn, _)| lsn <= self.end_lsn)
    }
}

#[derive(Clone, Default)]
struct Cursor {
    entries: VecDeque<IndexEntry>,
    next_block_index: usize,
}

pub struct ChunkMerger<'a> {
    provider: ScanProvider<'a>,
    layers: &'a [Arc<Layer>],
    cursors: Vec<Cursor>,
    /// A lower bound on the next page of each unfinished layer, and the index of that layer.
    next_pages: BinaryHeap<Reverse<(u64, usize)>>,
}

impl<'a> ChunkMerger<'a> {
    /// `layers` must be in log order.
    pub fn new(provider: ScanProvider<'a>, layers: &'a [Arc<Layer>]) -> Self {
        let first_pages = layers.iter().map(|layer| layer.descriptor.first_page);
        let next_pages = first_pages.zip(0..).map(Reverse).collect();
        Self { provider, layers, cursors: vec![Cursor::default(); layers.len()], next_pages }
    }

    /// Returns the next chunk. Those of one page come in log order.
    pub async fn read_chunk(&mut self) -> Result<Option<PageChunk>> {
        self.read_selected_chunk(|_| true).await
    }

    /// Like [`Self::read_chunk`], but does not fetch the chunks that `is_selected` rejects.
    pub async fn read_selected_chunk(
        &mut self,
        is_selected: impl Fn(&IndexEntry) -> bool,
    ) -> Result<Option<PageChunk>> {
        while let Some(Reverse((page, index))) = self.next_pages.pop() {
            let (layer, cursor) = (&self.layers[index], &mut self.cursors[index]);
            if cursor.entries.is_empty() {
                let start = cursor.next_block_index;
                cursor.next_block_index += INDEX_READ_AHEAD_BLOCK_COUNT;
                let end = cursor.next_block_index;
                let entries =
                    self.provider.resolve(|source| source.read_index_blocks(layer, start..end));
                cursor.entries = entries.await?.into();
            }
            let Some(&entry) = cursor.entries.front() else {
                self.provider.drop_window(layer);
                continue;
            };
            self.next_pages.push(Reverse((entry.get_page(), index)));
            if entry.get_page() == page {
                cursor.entries.pop_front();
                yield_after_time_slice().await;
                if !is_selected(&entry) {
                    continue;
                }
                let chunk = self.provider.resolve(|source| source.get_chunk(layer, &entry)).await?;
                let (first_lsn, end_lsn) = (entry.get_first_lsn(), layer.descriptor.end_lsn);
                return Ok(Some(PageChunk { page, first_lsn, end_lsn, chunk }));
            }
        }
        Ok(None)
    }
}
