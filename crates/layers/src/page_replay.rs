//! Applies the records of one page in slices of bounded work.
//!
//! A `copy` record of a few bytes can move a whole page, so even one chunk can take many
//! milliseconds.

use std::{borrow::Borrow, ops::Range, sync::Arc};

use bytes::Bytes;
use pagestore_types::{Lsn, Operation};

use crate::{Chunk, MemoryLayer};

/// The work of one slice, in bytes that are copied. It takes about half a millisecond.
pub(crate) const SLICE_WORK: usize = 16 << 20;
const RECORD_WORK: usize = 256;
/// The records of a page lie far apart in a memory layer, so each is a CPU cache miss.
const MEMORY_RECORD_WORK: usize = 2048;

pub(crate) static ZEROS: [u8; 65_536] = [0; 65_536];

/// Returns the work of `operation` that its encoded size does not bound.
#[inline]
fn compute_extra_work(operation: Operation<'_>, page: &PageBuffer) -> usize {
    match operation {
        Operation::Copy { length, .. } => length as usize,
        Operation::Discard => page.as_slice().len(),
        _ => 0,
    }
}

/// The records of a chunk above `floor_lsn` through `lsn`.
#[derive(Clone)]
pub(crate) struct ChunkRecords {
    pub chunk: Chunk,
    /// Set while `chunk` is a placeholder. See [`crate::BlockSource::defer_chunk`].
    pub deferred_index: Option<u32>,
    pub first_lsn: Lsn,
    pub floor_lsn: Lsn,
    pub lsn: Lsn,
    pub applied_count: usize,
}

impl ChunkRecords {
    #[inline]
    pub fn iter_records(&self) -> impl Iterator<Item = (Lsn, Operation<'_>)> {
        let records = self.chunk.iter_records(self.first_lsn);
        let records = records.skip_while(|&(lsn, _)| lsn <= self.floor_lsn);
        records.take_while(|&(lsn, _)| lsn <= self.lsn)
    }

    /// Applies the next records. Returns `false` if `remaining_work` does not suffice for all, or the chunk
    /// is deferred.
    #[inline]
    pub fn apply_records(&mut self, page: &mut PageBuffer, remaining_work: &mut usize) -> bool {
        if self.deferred_index.is_some() {
            return false;
        }
        let mut applied_count = self.applied_count;
        let is_complete = self.iter_records().skip(applied_count).all(|(_, operation)| {
            let work = RECORD_WORK + compute_extra_work(operation, page);
            if work > *remaining_work {
                return false;
            }
            *remaining_work -= work;
            page.apply(operation);
            applied_count += 1;
            true
        });
        self.applied_count = applied_count;
        is_complete
    }
}

/// Consecutive records of `page` in a memory layer.
pub(crate) struct MemoryRecords<L = Arc<MemoryLayer>> {
    pub layer: L,
    pub page: u64,
    /// The records that have not been applied.
    pub indexes: Range<usize>,
}

impl<L: Borrow<Arc<MemoryLayer>>> MemoryRecords<L> {
    pub fn to_owned(&self) -> MemoryRecords {
        MemoryRecords {
            layer: self.layer.borrow().clone(),
            page: self.page,
            indexes: self.indexes.clone(),
        }
    }

    /// Like [`ChunkRecords::apply_records`], and adds the replayed images that are due to the layer.
    /// `offer_base` gets every other state of the page, with the count of its applied records and
    /// whether the replay has started at an image record.
    #[inline]
    pub fn apply_records(
        &mut self,
        page: &mut PageBuffer,
        remaining_work: &mut usize,
        mut offer_base: impl FnMut(usize, bool, &[u8]),
    ) -> bool {
        let layer = self.layer.borrow();
        let content = layer.lock_content();
        let (earlier_records, records) =
            content.get_records(self.page)[..self.indexes.end].split_at(self.indexes.start);
        let has_image_base = earlier_records.last().is_some_and(|record| record.is_image());
        content.load_records(&records[..records.len().min(*remaining_work / MEMORY_RECORD_WORK)]);
        for record in records {
            let operation = content.get_operation(record);
            let work = MEMORY_RECORD_WORK + compute_extra_work(operation, page);
            if work > *remaining_work {
                return false;
            }
            *remaining_work -= work;
            page.apply(operation);
            self.indexes.start += 1;
            match layer.is_image_position(self.indexes.start) {
                true => layer.insert_replayed_image(self.page, self.indexes.start, page.as_slice()),
                false => offer_base(self.indexes.start, has_image_base, page.as_slice()),
            }
        }
        true
    }

    /// Continues from the last image that a concurrent replay has added, if that is ahead.
    fn skip_replayed_records(&mut self, page: &mut PageBuffer) {
        let layer = self.layer.borrow();
        let position = layer.find_last_image_position(self.page, self.indexes.end);
        if position > self.indexes.start
            && let Some(image) = layer.get_replayed_image(self.page, position)
        {
            (*page, self.indexes.start) = (PageBuffer::new(image), position);
        }
    }
}

/// A replay that its owner runs one slice at a time.
pub struct PageReplay {
    pub(crate) page: PageBuffer,
    /// Newest first.
    pub(crate) chunks: Vec<ChunkRecords>,
    /// Newest first. They follow `chunks`.
    pub(crate) memory_records: Vec<MemoryRecords>,
}

impl PageReplay {
    /// Applies all of `chunk`, including its image, to `base`.
    pub fn new(base: Bytes, chunk: Chunk) -> Self {
        let page = PageBuffer::new(chunk.get_image().cloned().unwrap_or(base));
        let (first_lsn, floor_lsn, lsn) = (Lsn(1), Lsn::ZERO, Lsn(u64::MAX));
        Self {
            page,
            chunks: vec![ChunkRecords {
                chunk,
                deferred_index: None,
                first_lsn,
                floor_lsn,
                lsn,
                applied_count: 0,
            }],
            memory_records: Vec::new(),
        }
    }

    /// Returns the index of the deferred chunk without which the replay cannot continue, if any.
    pub fn get_deferred_index(&self) -> Option<u32> {
        self.chunks.last()?.deferred_index
    }

    /// Adds the chunk of [`Self::get_deferred_index`].
    pub fn supply_chunk(&mut self, chunk: Chunk) {
        let records = self.chunks.last_mut().expect("the replay lacks a chunk");
        (records.chunk, records.deferred_index) = (chunk.without_image(), None);
    }

    /// Returns the page if this was the last slice.
    pub fn run_slice(&mut self) -> Option<Bytes> {
        let mut remaining_work = SLICE_WORK;
        while let Some(records) = self.chunks.last_mut() {
            if !records.apply_records(&mut self.page, &mut remaining_work) {
                return None;
            }
            self.chunks.pop();
        }
        while let Some(records) = self.memory_records.last_mut() {
            records.skip_replayed_records(&mut self.page);
            if !records.apply_records(&mut self.page, &mut remaining_work, |_, _, _| {}) {
                return None;
            }
            self.memory_records.pop();
        }
        Some(std::mem::take(&mut self.page).into_bytes())
    }
}

/// A page that is copied on its first change, unless nothing else refers to it.
pub(crate) enum PageBuffer {
    Shared(Bytes),
    Heap(Vec<u8>),
}

impl Default for PageBuffer {
    fn default() -> Self {
        Self::Shared(Bytes::new())
    }
}

impl PageBuffer {
    #[inline]
    pub fn new(base: Bytes) -> Self {
        Self::Shared(base)
    }

    #[inline]
    pub fn apply(&mut self, operation: Operation<'_>) {
        match self {
            Self::Shared(base) => {
                // This copies nothing if the base was decompressed for this read.
                let mut page = Vec::from(std::mem::take(base));
                operation.apply(&mut page);
                *self = Self::Heap(page);
            }
            Self::Heap(page) => operation.apply(page),
        }
    }

    #[inline]
    pub fn as_slice(&self) -> &[u8] {
        match self {
            Self::Shared(page) => page,
            Self::Heap(page) => page,
        }
    }

    #[inline]
    pub fn into_bytes(self) -> Bytes {
        match self {
            Self::Shared(page) => page,
            Self::Heap(page) => page.into(),
        }
    }
}
