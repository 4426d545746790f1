//! A hash of every page of a SQLite schema table. After a rewind, two schemas can have the same cookie.
//!
//! It covers the settings of FTS5 tables too. A connection caches them under a cookie of their own,
//! which can repeat in the same way, and drops them with the schema.

use std::{collections::BTreeSet, hash::Hasher};

use rustc_hash::FxHasher;

pub const HEADER_BYTES: usize = 100;
const PAGE_SIZE_OFFSET: usize = 16;
const INDEX_INTERIOR_PAGE_TYPE: u8 = 2;
const TABLE_INTERIOR_PAGE_TYPE: u8 = 5;
const INDEX_LEAF_PAGE_TYPE: u8 = 10;
const TABLE_LEAF_PAGE_TYPE: u8 = 13;
/// FTS5 keeps the settings of the table `x` in `x_config`, whose `CREATE TABLE` ends like this.
const FTS5_SETTINGS_COLUMNS: &[u8] = b"(k PRIMARY KEY, v) WITHOUT ROWID";
/// That row has the name three times. The limit bounds the memory for a malformed one.
const MAX_SETTINGS_ROW_BYTES: usize = 1 << 20;
const RESERVED_BYTES_OFFSET: usize = 20;
/// The last byte of the field: 1 for UTF-8, 2 for UTF-16le and 3 for UTF-16be.
const TEXT_ENCODING_OFFSET: usize = 59;
const MIN_PAGE_SIZE: u64 = 512;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SchemaHash(u64);

/// A page of a hashed table. SQLite counts pages from 1.
struct PageReference {
    number: u32,
    is_overflow: bool,
    /// The start and the length of the row of the schema table that this overflow page continues.
    partial_row: Option<(Vec<u8>, usize)>,
}

/// Returns the page size that the database `header` states.
pub fn get_page_size(header: &[u8]) -> u64 {
    match u16::from_be_bytes([header[PAGE_SIZE_OFFSET], header[PAGE_SIZE_OFFSET + 1]]) {
        1 => 65_536,
        page_size => page_size.into(),
    }
}

/// Asks for one page at a time, so that its caller can read them with or without blocking. It skips
/// what is malformed, which SQLite reports itself.
pub struct SchemaHasher {
    hasher: FxHasher,
    text_encoding: u8,
    usable_size: usize,
    page_count: u64,
    visited: BTreeSet<u32>,
    pending: Vec<PageReference>,
    /// The page that the caller is reading, and its content.
    current: Option<PageReference>,
    page: Vec<u8>,
}

impl SchemaHasher {
    /// Starts on a file of `file_size` bytes that begins with `header`.
    pub fn new(header: &[u8], file_size: u64) -> Self {
        let page_size = get_page_size(header).max(MIN_PAGE_SIZE);
        Self {
            hasher: FxHasher::default(),
            text_encoding: header[TEXT_ENCODING_OFFSET],
            usable_size: page_size as usize - usize::from(header[RESERVED_BYTES_OFFSET]),
            page_count: file_size / page_size,
            visited: BTreeSet::new(),
            pending: vec![PageReference { number: 1, is_overflow: false, partial_row: None }],
            current: None,
            page: vec![0; page_size as usize],
        }
    }

    /// Returns a buffer, and the file offset from which the caller must fill it before the next call.
    /// Returns `None` once all pages are hashed.
    pub fn request_page(&mut self) -> Option<(&mut [u8], u64)> {
        if let Some(reference) = self.current.take() {
            self.hash_page(reference);
        }
        loop {
            let reference @ PageReference { number, .. } = self.pending.pop()?;
            if (1..=self.page_count).contains(&number.into()) && self.visited.insert(number) {
                self.current = Some(reference);
                let offset = u64::from(number - 1) * self.page.len() as u64;
                return Some((&mut self.page, offset));
            }
        }
    }

    fn hash_page(&mut self, PageReference { number, is_overflow, partial_row }: PageReference) {
        let (page, pending) = (&self.page, &mut self.pending);
        let start = if number == 1 { HEADER_BYTES } else { 0 };
        self.hasher.write(&page[start..]);
        if is_overflow {
            let partial_row = partial_row.and_then(|(mut row, length)| {
                row.extend_from_slice(&page[4..self.usable_size]);
                let Some(whole_row) = row.get(..length) else { return Some((row, length)) };
                pending.extend(find_fts5_settings(whole_row, self.text_encoding));
                None
            });
            pending.extend(
                read_reference(page, 0, true).map(|it| PageReference { partial_row, ..it }),
            );
        } else {
            list_references(&page[..self.usable_size], start, self.text_encoding, pending);
        }
    }

    pub fn finish(self) -> SchemaHash {
        SchemaHash(self.hasher.finish())
    }
}

/// Adds the children, the first overflow pages and the FTS5 settings tables that the B-tree page with
/// its header at `start` refers to. The formulas are those of SQLite's file format.
fn list_references(
    page: &[u8],
    start: usize,
    text_encoding: u8,
    references: &mut Vec<PageReference>,
) -> Option<()> {
    let read_u16 =
        |offset| Some(usize::from(u16::from_be_bytes(*page.get(offset..)?.first_chunk()?)));
    let (is_interior, is_table) = match page[start] {
        INDEX_INTERIOR_PAGE_TYPE => (true, false),
        TABLE_INTERIOR_PAGE_TYPE => (true, true),
        INDEX_LEAF_PAGE_TYPE => (false, false),
        TABLE_LEAF_PAGE_TYPE => (false, true),
        _ => return None,
    };
    if is_interior {
        references.push(read_reference(page, start + 8, false)?);
    }
    let usable_size = page.len();
    let min_local_bytes = (usable_size - 12) * 32 / 255 - 23;
    let max_local_bytes =
        if is_table { usable_size - 35 } else { (usable_size - 12) * 64 / 255 - 23 };
    for index in 0..read_u16(start + 3)? {
        let header_bytes = if is_interior { 12 } else { 8 };
        let mut cell = page.get(read_u16(start + header_bytes + 2 * index)?..)?;
        if is_interior {
            references.push(read_reference(cell.split_off(..4)?, 0, false)?);
            if is_table {
                continue;
            }
        }
        let payload_bytes = read_varint(&mut cell)?;
        if is_table {
            let _row_id = read_varint(&mut cell)?;
        }
        if payload_bytes > max_local_bytes {
            let bytes = min_local_bytes + (payload_bytes - min_local_bytes) % (usable_size - 4);
            let local_bytes = if bytes <= max_local_bytes { bytes } else { min_local_bytes };
            let partial_row = (cell.get(..local_bytes))
                .filter(|_| is_table && payload_bytes <= MAX_SETTINGS_ROW_BYTES)
                .map(|start| (start.to_vec(), payload_bytes));
            let reference = read_reference(cell, local_bytes, true);
            references.extend(reference.map(|it| PageReference { partial_row, ..it }));
        } else if is_table {
            let row = cell.get(..payload_bytes);
            references.extend(row.and_then(|row| find_fts5_settings(row, text_encoding)));
        }
    }
    Some(())
}

/// Returns the root page of the table that `row` of the schema table defines, if it has FTS5 settings.
fn find_fts5_settings(row: &[u8], text_encoding: u8) -> Option<PageReference> {
    let unit_bytes = if text_encoding >= 2 { 2 } else { 1 };
    let reversed_text = row.rchunks_exact(unit_bytes).map(|unit| match (unit, text_encoding) {
        (&[byte], _) | (&[byte, 0], 2) | (&[0, byte], 3) => Some(byte),
        _ => None,
    });
    let has_suffix = |skipped_count: usize, suffix: &[u8]| {
        let text = reversed_text.clone().skip(skipped_count).take(suffix.len());
        text.eq(suffix.iter().rev().copied().map(Some))
    };
    // A quote separates the table's name from its columns.
    if !has_suffix(0, FTS5_SETTINGS_COLUMNS)
        || !has_suffix(FTS5_SETTINGS_COLUMNS.len() + 1, b"_config")
    {
        return None;
    }
    let mut header = row;
    let mut offset = read_varint(&mut header)?;
    // The texts `type`, `name` and `tbl_name` precede the integer `rootpage`.
    for _ in 0..3 {
        offset = offset.checked_add(read_varint(&mut header)?.checked_sub(13)? / 2)?;
    }
    let bytes = row.get(offset..)?.get(..read_varint(&mut header)?)?;
    let number = bytes.iter().fold(0, |number, &byte| number << 8 | u32::from(byte));
    Some(PageReference { number, is_overflow: false, partial_row: None })
}

/// Removes a varint from the front of `input`. The value is exact below 2^56.
fn read_varint(input: &mut &[u8]) -> Option<usize> {
    let length = 1 + input.iter().take(8).take_while(|byte| **byte >= 0x80).count();
    let bytes = input.split_off(..length)?;
    Some(bytes.iter().fold(0, |value, byte| value << 7 | usize::from(byte & 0x7f)))
}

fn read_reference(content: &[u8], offset: usize, is_overflow: bool) -> Option<PageReference> {
    let number = u32::from_be_bytes(*content.get(offset..)?.first_chunk()?);
    Some(PageReference { number, is_overflow, partial_row: None })
}
