//! Applies the chunks of one page in slices of bounded work.
//!
//! A `copy` record of a few bytes can move a whole page, so even one chunk can take many
//! milliseconds.

use bytes::Bytes;
use pagestore_types::{Lsn, Operation};

use crate::Chunk;

/// The work of one slice, in bytes that are copied. It takes about half a millisecond.
pub(crate) const SLICE_WORK: usize = 16 << 20;
const RECORD_WORK: usize = 256;

pub(crate) static ZEROS: [u8; 65_536] = [0; 65_536];

/// The records of a chunk above `floor_lsn` through `lsn`.
#[derive(Clone)]
pub(crate) struct ChunkRecords {
    pub chunk: Chunk,
    pub first_lsn: Lsn,
    pub floor_lsn: Lsn,
    pub lsn: Lsn,
    pub applied_count: usize,
}

impl ChunkRecords {
    /// Applies the next records. Returns `false` if `remaining_work` does not suffice for all.
    #[inline]
    pub fn apply_records(&mut self, page: &mut PageBuffer, remaining_work: &mut usize) -> bool {
        let records = self.chunk.iter_records(self.first_lsn);
        let records = records.skip_while(|&(lsn, _)| lsn <= self.floor_lsn);
        for (_, operation) in
            records.take_while(|&(lsn, _)| lsn <= self.lsn).skip(self.applied_count)
        {
            let work = match operation {
                Operation::Copy { length, .. } => RECORD_WORK + length as usize,
                Operation::Discard => RECORD_WORK + page.as_slice().len(),
                _ => RECORD_WORK,
            };
            if work > *remaining_work {
                return false;
            }
            *remaining_work -= work;
            page.apply(operation);
            self.applied_count += 1;
        }
        true
    }
}

/// A replay that its owner runs one slice at a time.
pub struct PageReplay {
    pub(crate) page: PageBuffer,
    /// Newest first.
    pub(crate) chunks: Vec<ChunkRecords>,
}

impl PageReplay {
    /// Applies all of `chunk`, including its image, to `base`.
    pub fn new(base: Bytes, chunk: Chunk) -> Self {
        let page = PageBuffer::new(chunk.get_image().cloned().unwrap_or(base));
        let (first_lsn, floor_lsn, lsn) = (Lsn(1), Lsn::ZERO, Lsn(u64::MAX));
        Self {
            page,
            chunks: vec![ChunkRecords { chunk, first_lsn, floor_lsn, lsn, applied_count: 0 }],
        }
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
        Some(std::mem::take(&mut self.page).into_bytes())
    }
}

/// A page that is copied on its first change.
#[derive(Default)]
pub(crate) struct PageBuffer {
    base: Bytes,
    copy: Vec<u8>,
}

impl PageBuffer {
    #[inline]
    pub fn new(base: Bytes) -> Self {
        Self { base, copy: Vec::new() }
    }

    #[inline]
    pub fn apply(&mut self, operation: Operation<'_>) {
        if self.copy.is_empty() {
            // This copies nothing if the base was decompressed for this read.
            self.copy = std::mem::take(&mut self.base).into();
        }
        operation.apply(&mut self.copy);
    }

    #[inline]
    pub fn as_slice(&self) -> &[u8] {
        if self.copy.is_empty() { &self.base } else { &self.copy }
    }

    #[inline]
    pub fn into_bytes(self) -> Bytes {
        if self.copy.is_empty() { self.base } else { self.copy.into() }
    }
}
