//! What the directory knows of one page. It fills one CPU cache line, together with its lock.
//!
//! Invariants:
//! - From `start_lsn` through `end_lsn`, the page is its *base* with the records of the tail through that
//!   LSN. The tail may begin with records at or below `start_lsn`.
//! - The tail has all records above `start_lsn` through `end_lsn`, and no later one. So the base may be
//!   unknown: a search at any LSN of the range replaces it and the records through that LSN.
//! - An entry is *open* if the applier has passed no record of its page above `end_lsn` to the directory.

use std::{
    any::Any,
    sync::{Arc, Weak},
};

use pagestore_arena::PackedBuffer;
use pagestore_layers::{BlockAddress, BlockKind, ChecksumKind, decompress_chunk_into};
use pagestore_manifest::Extent;
use pagestore_types::Lsn;

use super::{
    entry_memory::EntryMemory,
    tail::{Tail, TailRecord},
};

/// The indexes of [`Entry::read_counts`]: the reads that start from the last image of the tail, and the others.
pub(super) const BASE_READS: usize = 0;
pub(super) const IMAGE_READS: usize = 1;
/// The share of the reads that is expected to need the base after a newer image has arrived.
const HISTORY_READ_DIVISOR: u8 = 8;

const ZEROS_FLAG: u32 = 1 << 31;
const COMPRESSED_FLAG: u32 = 1 << 30;
const FINAL_FLAG: u32 = 1 << 29;

/// Refers to a layer in one word. A strong reference would delay the deletion of its object.
#[derive(Clone)]
pub struct LayerReference(Arc<Weak<dyn Any + Send + Sync>>);

impl LayerReference {
    pub fn new<L: Any + Send + Sync>(layer: &Arc<L>) -> Self {
        Self(Arc::new(Arc::<L>::downgrade(layer)))
    }

    #[inline]
    pub fn upgrade(&self) -> Option<Arc<dyn Any + Send + Sync>> {
        self.0.upgrade()
    }
}

/// The chunk whose image is the base. The default is unknown.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct BaseAddress {
    offset: u32,
    length_and_flags: u32,
    checksum: u32,
}

impl BaseAddress {
    /// The base is zeros, and has no chunk.
    pub const ZEROS: Self = Self { offset: 0, length_and_flags: ZEROS_FLAG, checksum: 0 };

    /// Returns `None` unless `address` is that of a chunk with an image, in the current format.
    pub fn new(BlockAddress { kind, extent }: BlockAddress) -> Option<Self> {
        let BlockKind::Chunk {
            has_image: true,
            checksum_kind: ChecksumKind::Xxh3,
            is_compressed,
            final_page,
        } = kind
        else {
            return None;
        };
        let flags = (u32::from(is_compressed) * COMPRESSED_FLAG)
            | (u32::from(final_page.is_some()) * FINAL_FLAG);
        Some(Self {
            offset: extent.offset.try_into().ok()?,
            length_and_flags: (extent.length < FINAL_FLAG).then_some(extent.length | flags)?,
            checksum: extent.checksum,
        })
    }

    #[inline]
    pub fn get_block_address(self, page: u64) -> BlockAddress {
        let kind = BlockKind::Chunk {
            has_image: true,
            is_compressed: self.length_and_flags & COMPRESSED_FLAG != 0,
            checksum_kind: ChecksumKind::Xxh3,
            final_page: (self.length_and_flags & FINAL_FLAG != 0).then_some(page),
        };
        let (offset, length) = (self.offset.into(), self.length_and_flags % FINAL_FLAG);
        BlockAddress { kind, extent: Extent { offset, length, checksum: self.checksum } }
    }
}

/// Writes a verified base to `output`. It is compressed exactly if it is shorter.
#[inline]
pub(super) fn decode_base(content: &[u8], output: &mut [u8]) -> bool {
    if content.len() != output.len() {
        return decompress_chunk_into(content, output).is_ok();
    }
    output.copy_from_slice(content);
    true
}

#[derive(Default)]
pub(super) struct Entry {
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    /// Empty unless the base is cached. See [`decode_base`].
    pub base: PackedBuffer,
    pub tail: Tail,
    /// The file of `address`.
    pub layer: Option<LayerReference>,
    pub address: BaseAddress,
    /// They are halved for each tick after `decay_tick`.
    pub read_counts: [u8; 2],
    decay_tick: u8,
    pub is_open: bool,
}

impl Entry {
    /// Returns an entry that will get the records above `lsn`.
    pub fn new(lsn: Lsn) -> Self {
        Self { start_lsn: lsn, end_lsn: lsn, is_open: true, ..Self::default() }
    }

    #[inline]
    pub fn decay_counts(&mut self, tick: u8) {
        let shift = tick.wrapping_sub(std::mem::replace(&mut self.decay_tick, tick));
        self.read_counts = self.read_counts.map(|it| it.checked_shr(shift.into()).unwrap_or(0));
    }

    pub fn count_reads(&self) -> u8 {
        self.read_counts[BASE_READS].saturating_add(self.read_counts[IMAGE_READS])
    }

    /// Returns whether the page has not changed above `end_lsn`. No change above `gap_lsn` has bypassed
    /// the entry.
    #[inline]
    pub fn is_current(&self, gap_lsn: Lsn) -> bool {
        self.is_open && self.end_lsn >= gap_lsn
    }

    #[inline]
    pub fn covers_lsn(&self, lsn: Lsn) -> bool {
        self.start_lsn <= lsn && lsn <= self.end_lsn
    }

    /// Returns whether the page at `end_lsn` needs no block.
    pub fn has_content(&self, page_bytes: usize) -> bool {
        !self.base.is_empty()
            || self.address == BaseAddress::ZEROS
            || self.tail.get_last_image(page_bytes).is_some()
    }

    pub fn is_blank(&self) -> bool {
        self.base.is_empty() && self.tail.is_empty() && self.address == BaseAddress::default()
    }

    /// Writes the base to `output` if that needs no block.
    #[inline]
    pub fn load_base(&self, output: &mut [u8]) -> bool {
        if !self.base.is_empty() {
            assert!(decode_base(&self.base, output), "the base was decoded before it was cached");
        } else if self.address == BaseAddress::ZEROS {
            output.fill(0);
        } else {
            return false;
        }
        true
    }

    /// Writes the page at the covered `lsn` to `output` if that needs no block.
    pub fn load_page(&self, lsn: Lsn, output: &mut [u8]) -> bool {
        let image_offset = self.tail.find_image(lsn, output.len());
        let is_loaded = image_offset.is_some() || self.load_base(output);
        if is_loaded {
            self.tail.apply_records(image_offset.unwrap_or(0), lsn, output);
        }
        is_loaded
    }

    pub fn set_address(&mut self, layer: Option<&LayerReference>, address: BaseAddress) {
        (self.layer, self.address) = (layer.cloned(), address);
    }

    #[inline]
    pub fn has_address(&self, layer: &LayerReference, address: BlockAddress) -> bool {
        self.layer.as_ref().is_some_and(|it| Arc::ptr_eq(&it.0, &layer.0))
            && BaseAddress::new(address) == Some(self.address)
    }

    pub fn forget_base(&mut self, memory: EntryMemory<'_>) {
        memory.free_buffer(&mut self.base);
        self.set_address(None, BaseAddress::default());
    }

    /// Makes the entry blank at `lsn`. It keeps its read count.
    pub fn reset_to(&mut self, lsn: Lsn, memory: EntryMemory<'_>) {
        self.forget_base(memory);
        memory.free_buffer(&mut self.tail.0);
        (self.start_lsn, self.end_lsn) = (lsn, lsn);
        self.read_counts = [self.count_reads(), 0];
    }

    /// Drops all that precedes the last image of the tail. Returns whether that has removed a record.
    pub fn drop_history(&mut self, memory: EntryMemory<'_>) -> bool {
        let Some(image) = self.tail.get_last_image(memory.page_bytes) else { return false };
        let lsn = self.tail.get_lsn_at(image.start);
        let is_dropped = image.start > 0 && self.tail.replace_records(0..image.start, &[], memory);
        if is_dropped {
            self.forget_base(memory);
            self.start_lsn = self.start_lsn.max(lsn);
        }
        is_dropped
    }

    /// Records that the tail has got a new last image, from which most reads will start.
    pub fn move_reads_to_image(&mut self, had_image: bool) {
        if !had_image {
            let count = self.count_reads();
            self.read_counts = [count / HISTORY_READ_DIVISOR, count];
        }
    }

    /// Returns `false` if the tail is full or gets no memory. It then lacks `record`.
    pub fn append_record(&mut self, record: TailRecord<'_>, memory: EntryMemory<'_>) -> bool {
        let page_bytes = memory.page_bytes;
        let had_image = record.is_image && self.tail.get_last_image(page_bytes).is_some();
        let is_accepted = self.tail.accepts_record(record, page_bytes)
            || (self.drop_history(memory) && self.tail.accepts_record(record, page_bytes));
        if !(is_accepted && self.tail.push_record(record, memory)) {
            return false;
        }
        self.end_lsn = record.lsn;
        if record.is_image {
            self.move_reads_to_image(had_image);
        }
        true
    }
}
