//! The index of a memory layer: for each page, its records as one slice.
//!
//! A busy layer has thousands of short lists that grow on one thread and are freed on another. As
//! allocations of their own they took a sixth of the ingest thread's time, so they share blocks.

use pagestore_arena::prefetch_value;
use pagestore_types::Lsn;

use crate::{PageHashState, PageMap};

/// The capacities of a list in a shared block. A longer list has a block to itself.
const SHARED_CAPACITIES: [u32; 4] = [1, 4, 16, 64];
const MAX_SHARED_LENGTH: u32 = SHARED_CAPACITIES[SHARED_CAPACITIES.len() - 1];
/// Shared blocks double in length within these bounds, so a layer with few records stays small.
const MIN_BLOCK_LENGTH: usize = 4;
const MAX_BLOCK_LENGTH: usize = 2048;
pub(crate) const CACHE_LINE_BYTES: usize = 64;
const LINE_COUNT_BITS: u32 = 5;
const MAX_LINE_COUNT: u32 = (1 << LINE_COUNT_BITS) - 1;
pub(crate) const MAX_BATCH_COUNT: usize = 1 << (u32::BITS - LINE_COUNT_BITS);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct RecordReference {
    pub lsn: Lsn,
    /// The index of the batch, shifted left, plus the number of cache lines to prefetch after the first.
    batch_and_line_count: u32,
    /// The offset of the record in its batch, shifted left, with 1 added for an image.
    offset_and_flag: u32,
}

impl RecordReference {
    /// `offset` must be below 2^31, and `batch_index` below [`MAX_BATCH_COUNT`].
    pub fn new(lsn: Lsn, batch_index: u32, offset: u32, is_image: bool) -> Self {
        let batch_and_line_count = batch_index << LINE_COUNT_BITS;
        Self { lsn, batch_and_line_count, offset_and_flag: offset << 1 | u32::from(is_image) }
    }

    /// Sets the size of the encoded record, which is only a hint for prefetches.
    #[inline]
    pub fn with_length(mut self, length: u16) -> Self {
        let line_count =
            (self.get_offset() % CACHE_LINE_BYTES + usize::from(length)) / CACHE_LINE_BYTES;
        self.batch_and_line_count |= (line_count as u32).min(MAX_LINE_COUNT);
        self
    }

    #[inline]
    pub fn get_batch_index(&self) -> usize {
        (self.batch_and_line_count >> LINE_COUNT_BITS) as usize
    }

    #[inline]
    pub fn count_cache_lines(&self) -> usize {
        (self.batch_and_line_count & MAX_LINE_COUNT) as usize + 1
    }

    #[inline]
    pub fn get_offset(&self) -> usize {
        (self.offset_and_flag >> 1) as usize
    }

    #[inline]
    pub fn is_image(&self) -> bool {
        self.offset_and_flag & 1 == 1
    }
}

/// Where a list starts.
#[derive(Clone, Copy, Debug, Default)]
struct ListAddress {
    block_index: u32,
    offset: u32,
}

#[derive(Clone, Copy, Debug, Default)]
struct RecordList {
    address: ListAddress,
    length: u32,
}

#[derive(Debug, Default)]
struct ListStorage {
    blocks: Vec<Vec<RecordReference>>,
    /// The sum of the capacities of `blocks`.
    capacity: usize,
    /// The block whose unused capacity the next shared list gets.
    shared_block_index: usize,
    /// For each shared capacity, the space that lists have outgrown.
    free_addresses: [Vec<ListAddress>; SHARED_CAPACITIES.len()],
}

impl ListStorage {
    #[inline]
    fn get_records(&self, RecordList { address, length }: RecordList) -> &[RecordReference] {
        &self.blocks[address.block_index as usize][address.offset as usize..][..length as usize]
    }

    fn add_block(&mut self, capacity: usize) -> usize {
        self.capacity += capacity;
        self.blocks.push(Vec::with_capacity(capacity));
        self.blocks.len() - 1
    }

    fn allocate_shared_list(&mut self, class_index: usize) -> ListAddress {
        if let Some(address) = self.free_addresses[class_index].pop() {
            return address;
        }
        let capacity = SHARED_CAPACITIES[class_index] as usize;
        let block = self.blocks.get(self.shared_block_index);
        if block.is_none_or(|block| block.len() + capacity > block.capacity()) {
            let length = block.map_or(MIN_BLOCK_LENGTH, |block| 2 * block.capacity());
            self.shared_block_index = self.add_block(length.clamp(capacity, MAX_BLOCK_LENGTH));
        }
        let block = &mut self.blocks[self.shared_block_index];
        let offset = block.len();
        block.resize(offset + capacity, RecordReference::default());
        ListAddress { block_index: self.shared_block_index as u32, offset: offset as u32 }
    }

    /// Moves `list`, which fills the shared capacity of `class_index`, to a larger space.
    fn grow_list(&mut self, list: RecordList, class_index: usize) -> ListAddress {
        let mut buffer = [RecordReference::default(); MAX_SHARED_LENGTH as usize];
        let records = &mut buffer[..list.length as usize];
        records.copy_from_slice(self.get_records(list));
        self.free_addresses[class_index].push(list.address);
        if list.length == MAX_SHARED_LENGTH {
            let block_index = self.add_block(2 * records.len());
            self.blocks[block_index].extend_from_slice(records);
            return ListAddress { block_index: block_index as u32, offset: 0 };
        }
        let address = self.allocate_shared_list(class_index + 1);
        self.blocks[address.block_index as usize][address.offset as usize..][..records.len()]
            .copy_from_slice(records);
        address
    }

    #[inline]
    fn push_record(&mut self, list: &mut RecordList, record: RecordReference) {
        if list.length == 0 {
            list.address = self.allocate_shared_list(0);
        } else if let Some(class_index) = SHARED_CAPACITIES.iter().position(|&c| c == list.length) {
            list.address = self.grow_list(*list, class_index);
        }
        let block = &mut self.blocks[list.address.block_index as usize];
        if list.length < MAX_SHARED_LENGTH {
            block[(list.address.offset + list.length) as usize] = record;
        } else {
            self.capacity -= block.capacity();
            block.push(record);
            self.capacity += block.capacity();
        }
        list.length += 1;
    }
}

#[derive(Debug)]
pub(crate) struct RecordIndex {
    lists: PageMap<RecordList>,
    storage: ListStorage,
}

impl RecordIndex {
    pub fn new(hash_state: &PageHashState) -> Self {
        Self { lists: hash_state.create_map(), storage: ListStorage::default() }
    }

    pub fn get_byte_count(&self) -> usize {
        self.storage.capacity * size_of::<RecordReference>()
            + self.lists.capacity() * size_of::<(u64, RecordList)>() / 7 * 8
    }

    /// Returns the pages that have records, in no particular order.
    pub fn iter_pages(&self) -> impl ExactSizeIterator<Item = u64> {
        self.lists.keys().copied()
    }

    /// Returns each page that has records, and those, in no particular order.
    pub fn iter_lists(&self) -> impl Iterator<Item = (u64, &[RecordReference])> {
        self.lists.iter().map(|(&page, &list)| (page, self.storage.get_records(list)))
    }

    #[inline]
    pub fn get_records(&self, page: u64) -> &[RecordReference] {
        self.lists.get(&page).map_or(&[], |&list| self.storage.get_records(list))
    }

    /// Appends each record to the list of its page. Reports a page to `long_pages` whenever its list
    /// has grown by `interval` records, a power of two, and none of those is an image.
    pub fn push_records(
        &mut self,
        records: &[(u64, RecordReference)],
        interval: usize,
        long_pages: &mut Vec<u64>,
    ) {
        // These lookups are independent, so their CPU cache misses overlap.
        let lists = records.iter().filter_map(|(page, _)| self.lists.get(page));
        lists.for_each(|&list| prefetch_value(self.storage.get_records(list).as_ptr_range().end));
        for &(page, record) in records {
            let list = self.lists.entry(page).or_default();
            self.storage.push_record(list, record);
            if list.length as usize & (interval - 1) == 0 {
                let newest_records = self.storage.get_records(*list).iter().rev();
                if !newest_records.take(interval).any(RecordReference::is_image) {
                    long_pages.push(page);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_index() -> RecordIndex {
        RecordIndex::new(&PageHashState::new([0; 4]))
    }

    #[test]
    fn interleaved_lists_of_every_length_keep_their_records() {
        let (mut index, mut expected) = (create_index(), vec![Vec::new(); 300]);
        for round in 0..300 {
            // Page `n` starts in round `n`, and so reuses the space that earlier pages outgrew.
            let create_record = |page| (page, RecordReference::new(Lsn(page), round, round, false));
            let records: Vec<_> = (0..=u64::from(round)).map(create_record).collect();
            index.push_records(&records, 256, &mut Vec::new());
            records.iter().for_each(|&(page, record)| expected[page as usize].push(record));
        }
        for (page, records) in expected.iter().enumerate() {
            assert_eq!(index.get_records(page as u64), records);
        }
        assert!(index.get_records(300).is_empty());
        let slot_count: usize = index.storage.blocks.iter().map(Vec::capacity).sum();
        assert!(slot_count < 2 * expected.concat().len(), "{slot_count} slots");
    }

    #[test]
    fn a_page_is_reported_for_each_interval_without_an_image() {
        let (mut index, mut long_pages) = (create_index(), Vec::new());
        for position in 1..=13 {
            let create_record = |is_image| RecordReference::new(Lsn(position), 0, 0, is_image);
            let records = [(1, create_record(false)), (2, create_record(position == 5))];
            index.push_records(&records, 4, &mut long_pages);
        }
        assert_eq!(long_pages, [1, 2, 1, 1, 2]);
    }
}
