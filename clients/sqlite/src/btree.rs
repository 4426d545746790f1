//! Decodes the B-tree pages and records of SQLite's file format.
//!
//! Any bytes can resemble such a page, so every offset is checked. Pages are numbered from 0.

use std::ops::Range;

pub const INDEX_INTERIOR_TYPE: u8 = 2;
pub const TABLE_INTERIOR_TYPE: u8 = 5;
pub const INDEX_LEAF_TYPE: u8 = 10;
pub const TABLE_LEAF_TYPE: u8 = 13;
/// The database header precedes the B-tree header of page 0.
pub const HEADER_BYTES: usize = 100;
pub const RESERVED_BYTES_OFFSET: usize = 20;
/// The index of `rootpage` in a row of the schema table.
pub const ROOT_PAGE_COLUMN: usize = 3;

#[derive(Clone, Copy)]
pub struct TreePage<'a> {
    content: &'a [u8],
    header_offset: usize,
    pub is_interior: bool,
    pub is_table: bool,
    pub cell_count: usize,
}

#[derive(Default)]
pub struct Cell<'a> {
    pub child: Option<u64>,
    /// The key in a table.
    pub row_id: i64,
    pub local_payload: &'a [u8],
    pub payload_bytes: usize,
    /// Starts at the first overflow page, and has the length of the chain.
    pub overflow_pages: Option<Range<u64>>,
}

impl<'a> TreePage<'a> {
    /// `reserved_bytes` affects only the payload of cells with overflow pages.
    pub fn parse(page: u64, content: &'a [u8], reserved_bytes: u8) -> Option<Self> {
        let content = &content[..content.len() - usize::from(reserved_bytes)];
        let header_offset = if page == 0 { HEADER_BYTES } else { 0 };
        let (is_interior, is_table) = match content[header_offset] {
            INDEX_INTERIOR_TYPE => (true, false),
            TABLE_INTERIOR_TYPE => (true, true),
            INDEX_LEAF_TYPE => (false, false),
            TABLE_LEAF_TYPE => (false, true),
            _ => return None,
        };
        let cell_count = read_u16(content, header_offset + 3)?;
        Some(Self { content, header_offset, is_interior, is_table, cell_count })
    }

    pub fn get_cell(self, index: usize) -> Option<Cell<'a>> {
        let pointer_offset = self.header_offset + if self.is_interior { 12 } else { 8 } + 2 * index;
        let mut input = self.content.get(read_u16(self.content, pointer_offset)?..)?;
        let mut cell = Cell::default();
        if self.is_interior {
            cell.child = Some(read_page_number(input.split_off(..4)?)?);
        }
        if !(self.is_interior && self.is_table) {
            cell.payload_bytes = read_varint(&mut input)? as usize;
        }
        if self.is_table {
            cell.row_id = read_varint(&mut input)? as i64;
        }
        let usable_size = self.content.len();
        let min_local_bytes = (usable_size - 12) * 32 / 255 - 23;
        let max_local_bytes =
            if self.is_table { usable_size - 35 } else { (usable_size - 12) * 64 / 255 - 23 };
        let mut local_bytes = cell.payload_bytes;
        if local_bytes > max_local_bytes {
            let bytes = min_local_bytes + (local_bytes - min_local_bytes) % (usable_size - 4);
            local_bytes = if bytes <= max_local_bytes { bytes } else { min_local_bytes };
            let page_count = (cell.payload_bytes - local_bytes).div_ceil(usable_size - 4) as u64;
            let first_page = input.get(local_bytes..).and_then(read_page_number);
            cell.overflow_pages = first_page.map(|page| page..page + page_count);
        }
        cell.local_payload = input.get(..local_bytes).unwrap_or_default();
        Some(cell)
    }

    /// Ends at the first malformed cell.
    pub fn iter_cells(self) -> impl Iterator<Item = Cell<'a>> {
        (0..self.cell_count).map_while(move |index| self.get_cell(index))
    }

    fn get_last_child(self) -> Option<u64> {
        read_page_number(&self.content[self.header_offset + 8..]).filter(|_| self.is_interior)
    }

    /// Yields the children in key order.
    pub fn iter_children(self) -> impl Iterator<Item = u64> {
        self.iter_cells().map_while(|cell| cell.child).chain(self.get_last_child())
    }

    /// Returns the child that covers `row_id`, if this is an interior page of a table.
    pub fn find_child(self, row_id: i64) -> Option<u64> {
        let mut child = self.get_last_child().filter(|_| self.is_table)?;
        let mut indexes = 0..self.cell_count;
        while !indexes.is_empty() {
            let index = indexes.start.midpoint(indexes.end);
            match self.get_cell(index)? {
                cell if cell.row_id >= row_id => (child, indexes.end) = (cell.child?, index),
                _ => indexes.start = index + 1,
            }
        }
        Some(child)
    }
}

/// Yields each column of `record`: its value if it is an integer that lies within `record`.
pub fn iter_integer_columns(record: &[u8]) -> impl Iterator<Item = Option<i64>> {
    let mut input = record;
    let mut offset = read_varint(&mut input).unwrap_or(0) as usize;
    let mut serial_types = record.get(record.len() - input.len()..offset).unwrap_or_default();
    std::iter::from_fn(move || {
        let serial_type = read_varint(&mut serial_types)? as usize;
        let length = match serial_type {
            0..=4 => serial_type,
            5 => 6,
            6 | 7 => 8,
            _ => serial_type.saturating_sub(12) / 2,
        };
        let bytes = record.get(offset..).and_then(|rest| rest.get(..length));
        offset = offset.saturating_add(length);
        Some(match (serial_type, bytes) {
            (1..=6, Some([first, rest @ ..])) => Some(
                rest.iter().fold(i64::from(*first as i8), |it, &byte| it << 8 | i64::from(byte)),
            ),
            (8 | 9, _) => Some(serial_type as i64 - 8),
            _ => None,
        })
    })
}

/// Returns the root page of the tree that `row` of the schema table defines.
pub fn find_root_page(row: &[u8]) -> Option<u64> {
    u64::try_from(iter_integer_columns(row).nth(ROOT_PAGE_COLUMN)??).ok()?.checked_sub(1)
}

/// Reads the page number at the start of `input`. For an overflow page, that is its successor.
pub fn read_page_number(input: &[u8]) -> Option<u64> {
    u64::from(u32::from_be_bytes(*input.first_chunk()?)).checked_sub(1)
}

fn read_u16(content: &[u8], offset: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*content.get(offset..)?.first_chunk()?).into())
}

/// Removes a varint from the front of `input`.
fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *input.split_off_first()?;
        value = value << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | u64::from(*input.split_off_first()?))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn integer_columns_are_signed_and_follow_other_types() {
        let record = [6, 17, 2, 0, 9, 1, b'a', b'b', 0xff, 0xfe];
        let columns = Vec::from_iter(iter_integer_columns(&record));
        assert_eq!(columns, [None, Some(-2), None, Some(1), None]);
    }

    #[test]
    fn arbitrary_content_is_decoded_within_bounds() {
        let (mut random, mut cell_count) = (StdRng::seed_from_u64(1), 0);
        for page_type in [2, 5, 10, 13].into_iter().cycle().take(20_000) {
            let mut content = [0; 512].map(|_| [0, 1, 0xff][random.random_range(0..3)]);
            content[0] = page_type;
            let page = TreePage::parse(1, &content, random.random()).unwrap();
            page.find_child(random.random());
            for cell in page.iter_cells() {
                assert!(iter_integer_columns(cell.local_payload).count() <= 512);
                cell_count += 1;
            }
        }
        assert!(cell_count > 1000, "cell_count is {cell_count}");
    }
}
