//! The records of one page, in log order and in one buffer.
//!
//! A buffer has a [`Header`] and then the records. Each is its LSN, its length with [`IMAGE_FLAG`], and
//! either the whole page or the encoded operation. A replay starts at the last image through its LSN.

use std::ops::Range;

use pagestore_arena::{MAX_EXTENT_BYTES, PackedBuffer};
use pagestore_types::{Lsn, Operation};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::entry_memory::EntryMemory;

const HEADER_BYTES: usize = size_of::<Header>();
const RECORD_HEADER_BYTES: usize = 12;
const IMAGE_FLAG: u32 = 1 << 31;
/// A tail holds at most this many times the page size.
const MAX_PAGE_COUNT: usize = 16;
/// Bounds a replay to about 50 µs. Applying a record is one unit of work.
pub(super) const MAX_WORK: u32 = 4096;
const COPIED_BYTES_PER_WORK: usize = 256;

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    /// The size of the records. Offsets are relative to the first.
    byte_count: u32,
    /// The work of applying all records.
    work: u32,
    /// The end of the last image, or zero.
    image_end: u32,
    /// Nonzero if a read has added that image, so that the other records do not need it.
    is_folded: u32,
}

/// One change of a page.
#[derive(Clone, Copy)]
pub(crate) struct TailRecord<'a> {
    pub lsn: Lsn,
    pub is_image: bool,
    pub content: &'a [u8],
}

pub(super) fn compute_work(operation: Operation<'_>, page_bytes: usize) -> u32 {
    let byte_count = match operation {
        Operation::Copy { length, .. } => length as usize,
        Operation::Discard => page_bytes,
        _ => 0,
    };
    1 + (byte_count / COPIED_BYTES_PER_WORK) as u32
}

impl<'a> TailRecord<'a> {
    pub fn get_byte_count(&self) -> usize {
        RECORD_HEADER_BYTES + self.content.len()
    }

    #[inline]
    fn get_operation(&self) -> Operation<'a> {
        match self.is_image {
            true => Operation::Image { data: self.content },
            false => Operation::decode(&mut { self.content }).expect("the record was validated"),
        }
    }

    fn encode(&self, output: &mut [u8]) {
        let length = self.content.len() as u32 | (u32::from(self.is_image) * IMAGE_FLAG);
        output[..8].copy_from_slice(&self.lsn.0.to_le_bytes());
        output[8..RECORD_HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
        output[RECORD_HEADER_BYTES..].copy_from_slice(self.content);
    }

    /// Appends the record to `records`, which [`Tail::replace_records`] accepts.
    pub fn append_to(&self, records: &mut Vec<u8>) {
        let start = records.len();
        records.resize(start + self.get_byte_count(), 0);
        self.encode(&mut records[start..]);
    }
}

/// Returns each record from `offset` on, with its range in `records`.
#[inline]
fn iter_records(
    records: &[u8],
    mut offset: usize,
) -> impl Iterator<Item = (Range<usize>, TailRecord<'_>)> {
    std::iter::from_fn(move || {
        let (lsn, input) = records[offset..].split_first_chunk()?;
        let (length, input) = input.split_first_chunk()?;
        let (lsn, length) = (Lsn(u64::from_le_bytes(*lsn)), u32::from_le_bytes(*length));
        let content = &input[..(length & !IMAGE_FLAG) as usize];
        let record = TailRecord { lsn, is_image: length & IMAGE_FLAG != 0, content };
        let range = offset..offset + record.get_byte_count();
        offset = range.end;
        Some((range, record))
    })
}

/// Returns the size of the buffer for `record_bytes`. It leaves room for about an eighth more.
pub(super) fn compute_capacity(record_bytes: usize) -> usize {
    let byte_count = HEADER_BYTES + record_bytes;
    byte_count.next_multiple_of((byte_count.next_power_of_two() / 8).max(64))
}

/// It has a buffer exactly if it has a record.
#[derive(Default)]
pub(super) struct Tail(pub PackedBuffer);

impl Tail {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    fn get_header(&self) -> Header {
        Header::read_from_prefix(&self.0).map_or_else(|_| Header::default(), |(header, _)| header)
    }

    fn set_header(&mut self, header: Header) {
        self.0[..HEADER_BYTES].copy_from_slice(header.as_bytes());
    }

    #[inline]
    fn get_records(&self) -> &[u8] {
        let byte_count = self.get_header().byte_count as usize;
        self.0.get(HEADER_BYTES..HEADER_BYTES + byte_count).unwrap_or_default()
    }

    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.get_header().byte_count as usize
    }

    /// Returns the range of the last image. It does not touch a buffer that is too small for one.
    #[inline]
    pub fn get_last_image(&self, page_bytes: usize) -> Option<Range<usize>> {
        let end = (self.0.len() > page_bytes).then(|| self.get_header().image_end as usize)?;
        Some(end.checked_sub(RECORD_HEADER_BYTES + page_bytes)?..end)
    }

    pub fn is_folded(&self) -> bool {
        self.get_header().is_folded != 0
    }

    /// `offset` must be that of a record.
    #[inline]
    pub fn get_lsn_at(&self, offset: usize) -> Lsn {
        iter_records(self.get_records(), offset).next().expect("offset is that of a record").1.lsn
    }

    /// Returns the offset of the last image through `lsn`.
    #[inline]
    pub fn find_image(&self, lsn: Lsn, page_bytes: usize) -> Option<usize> {
        let last_offset = self.get_last_image(page_bytes)?.start;
        if self.get_lsn_at(last_offset) <= lsn {
            return Some(last_offset);
        }
        let records = iter_records(self.get_records(), 0).take_while(|(_, it)| it.lsn <= lsn);
        records.filter(|(_, record)| record.is_image).last().map(|(range, _)| range.start)
    }

    /// Returns the size of the records through `lsn`.
    pub fn count_bytes_through(&self, lsn: Lsn) -> usize {
        let records = iter_records(self.get_records(), 0).take_while(|(_, it)| it.lsn <= lsn);
        records.last().map_or(0, |(range, _)| range.end)
    }

    /// Applies the records from `offset` through `lsn`. If no later one exists, returns their number
    /// and the last LSN.
    #[inline]
    pub fn apply_records(&self, offset: usize, lsn: Lsn, page: &mut [u8]) -> Option<(usize, Lsn)> {
        let mut applied = None;
        for (index, (_, record)) in iter_records(self.get_records(), offset).enumerate() {
            if record.lsn > lsn {
                return None;
            }
            record.get_operation().apply(page);
            applied = Some((index + 1, record.lsn));
        }
        applied
    }

    /// Returns whether `record` is within the limits of a tail.
    pub fn accepts_record(&self, record: TailRecord<'_>, page_bytes: usize) -> bool {
        let max_bytes = (MAX_PAGE_COUNT * page_bytes).min(MAX_EXTENT_BYTES) - HEADER_BYTES;
        let header = self.get_header();
        header.byte_count as usize + record.get_byte_count() <= max_bytes
            && header.work + compute_work(record.get_operation(), page_bytes) <= MAX_WORK
    }

    /// Returns the size of the new buffer that `added_bytes` need, unless they fit.
    pub fn compute_growth(&self, added_bytes: usize) -> Option<usize> {
        let record_bytes = self.get_byte_count() + added_bytes;
        (HEADER_BYTES + record_bytes > self.0.len()).then(|| compute_capacity(record_bytes))
    }

    /// Returns `false`, and changes nothing, if there is no memory.
    pub fn push_record(&mut self, record: TailRecord<'_>, memory: EntryMemory<'_>) -> bool {
        let mut header = self.get_header();
        let start = HEADER_BYTES + header.byte_count as usize;
        if let Some(capacity) = self.compute_growth(record.get_byte_count()) {
            let Some(mut buffer) = memory.allocate_buffer(capacity) else { return false };
            buffer[HEADER_BYTES..start].copy_from_slice(self.get_records());
            memory.replace_buffer(&mut self.0, buffer);
        }
        record.encode(&mut self.0[start..][..record.get_byte_count()]);
        header.byte_count += record.get_byte_count() as u32;
        header.work += compute_work(record.get_operation(), memory.page_bytes);
        if record.is_image {
            (header.image_end, header.is_folded) = (header.byte_count, 0);
        }
        self.set_header(header);
        true
    }

    /// Appends the result of all records as an image, and removes the one that the last call has added.
    pub fn fold_records(&mut self, lsn: Lsn, page: &[u8], memory: EntryMemory<'_>) -> bool {
        let record = TailRecord { lsn, is_image: true, content: page };
        if let Some(image) = self.get_last_image(page.len()).filter(|_| self.is_folded()) {
            let mut header = self.get_header();
            let records = &mut self.0[HEADER_BYTES..][..header.byte_count as usize];
            records.copy_within(image.end.., image.start);
            let start = records.len() - image.len();
            record.encode(&mut records[start..]);
            header.image_end = header.byte_count;
            self.set_header(header);
            return true;
        }
        let is_added = self.accepts_record(record, page.len()) && self.push_record(record, memory);
        if is_added {
            self.set_header(Header { is_folded: 1, ..self.get_header() });
        }
        is_added
    }

    /// Replaces the records in `range` by `records`, in a buffer of the new size. Returns `false`, and
    /// changes nothing, if there is no memory or the result exceeds [`MAX_WORK`].
    pub fn replace_records(
        &mut self,
        range: Range<usize>,
        records: &[u8],
        memory: EntryMemory<'_>,
    ) -> bool {
        let (previous_header, previous) = (self.get_header(), self.get_records());
        let parts = [&previous[..range.start], records, &previous[range.end..]];
        let mut header = Header::default();
        for (_, record) in parts.into_iter().flat_map(|part| iter_records(part, 0)) {
            header.byte_count += record.get_byte_count() as u32;
            header.work += compute_work(record.get_operation(), memory.page_bytes);
            header.image_end = if record.is_image { header.byte_count } else { header.image_end };
        }
        if header.byte_count == 0 {
            memory.free_buffer(&mut self.0);
            return true;
        }
        // An image that is the first record replaces the removed ones.
        let image_start = (previous_header.image_end as usize)
            .checked_sub(RECORD_HEADER_BYTES + memory.page_bytes);
        header.is_folded = previous_header.is_folded * u32::from(image_start > Some(range.end));
        let capacity = compute_capacity(header.byte_count as usize);
        let buffer = (header.work <= MAX_WORK).then(|| memory.allocate_buffer(capacity));
        let Some(mut buffer) = buffer.flatten() else { return false };
        let mut offset = HEADER_BYTES;
        for part in parts {
            buffer[offset..][..part.len()].copy_from_slice(part);
            offset += part.len();
        }
        memory.replace_buffer(&mut self.0, buffer);
        self.set_header(header);
        true
    }
}
