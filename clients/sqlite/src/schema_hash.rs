//! A hash of every page of a SQLite schema table. After a rewind, two schemas can have the same cookie.
//!
//! It covers the settings of FTS5 tables too. A connection caches them under a cookie of their own,
//! which can repeat in the same way, and drops them with the schema.

use std::{collections::BTreeSet, hash::Hasher};

use rustc_hash::FxHasher;

use crate::btree::{
    HEADER_BYTES, RESERVED_BYTES_OFFSET, TreePage, find_root_page, read_page_number,
};

const PAGE_SIZE_OFFSET: usize = 16;
/// FTS5 keeps the settings of the table `x` in `x_config`, whose `CREATE TABLE` ends like this.
const FTS5_SETTINGS_COLUMNS: &[u8] = b"(k PRIMARY KEY, v) WITHOUT ROWID";
/// That row has the name three times. The limit bounds the memory for a malformed one.
const MAX_SETTINGS_ROW_BYTES: usize = 1 << 20;
/// The last byte of the field: 1 for UTF-8, 2 for UTF-16le and 3 for UTF-16be.
const TEXT_ENCODING_OFFSET: usize = 59;
const MIN_PAGE_SIZE: u64 = 512;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SchemaHash(u64);

/// A page of a hashed table.
struct PageReference {
    number: u64,
    is_overflow: bool,
    /// The start and the length of the row of the schema table that this overflow page continues.
    partial_row: Option<(Vec<u8>, usize)>,
}

impl PageReference {
    fn for_tree_page(number: u64) -> Self {
        Self { number, is_overflow: false, partial_row: None }
    }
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
    visited: BTreeSet<u64>,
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
            pending: vec![PageReference::for_tree_page(0)],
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
            if number < self.page_count && self.visited.insert(number) {
                self.current = Some(reference);
                let offset = number * self.page.len() as u64;
                return Some((&mut self.page, offset));
            }
        }
    }

    fn hash_page(&mut self, PageReference { number, is_overflow, partial_row }: PageReference) {
        let (page, pending) = (&self.page, &mut self.pending);
        let start = if number == 0 { HEADER_BYTES } else { 0 };
        self.hasher.write(&page[start..]);
        if is_overflow {
            let partial_row = partial_row.and_then(|(mut row, length)| {
                row.extend_from_slice(&page[4..self.usable_size]);
                let Some(whole_row) = row.get(..length) else { return Some((row, length)) };
                pending.extend(find_fts5_settings(whole_row, self.text_encoding));
                None
            });
            let to_reference = |number| PageReference { number, is_overflow, partial_row };
            pending.extend(read_page_number(page).map(to_reference));
        } else if let Some(page) = TreePage::parse(number, &page[..self.usable_size], 0) {
            list_references(page, self.text_encoding, pending);
        }
    }

    pub fn finish(self) -> SchemaHash {
        SchemaHash(self.hasher.finish())
    }
}

/// Adds the children, the first overflow pages and the FTS5 settings tables that `page` refers to.
fn list_references(page: TreePage<'_>, text_encoding: u8, references: &mut Vec<PageReference>) {
    references.extend(page.iter_children().map(PageReference::for_tree_page));
    for cell in page.iter_cells() {
        if let Some(pages) = cell.overflow_pages {
            let partial_row = (page.is_table && cell.payload_bytes <= MAX_SETTINGS_ROW_BYTES)
                .then(|| (cell.local_payload.to_vec(), cell.payload_bytes));
            references.push(PageReference { number: pages.start, is_overflow: true, partial_row });
        } else if page.is_table {
            references.extend(find_fts5_settings(cell.local_payload, text_encoding));
        }
    }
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
    find_root_page(row).map(PageReference::for_tree_page)
}
