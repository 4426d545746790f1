//! A hash of every page of the schema table. After a rewind, two schemas can have the same cookie.

use std::{collections::BTreeSet, hash::Hasher};

use rustc_hash::FxHasher;

use crate::{
    error::Result,
    header::{HEADER_BYTES, get_page_size},
};

const INTERIOR_PAGE_TYPE: u8 = 5;
const LEAF_PAGE_TYPE: u8 = 13;
const RESERVED_BYTES_OFFSET: usize = 20;
const MIN_PAGE_SIZE: u64 = 512;

/// A page of the table. SQLite counts pages from 1.
#[derive(Clone, Copy)]
struct PageReference {
    number: u32,
    is_overflow: bool,
}

/// `read_at` reads from a file of `file_size` bytes that starts with `header`. The search skips
/// what is malformed, which SQLite reports itself.
pub fn compute_schema_hash(
    header: &[u8],
    file_size: u64,
    mut read_at: impl FnMut(&mut [u8], u64) -> Result<()>,
) -> Result<u64> {
    let page_size = get_page_size(header).max(MIN_PAGE_SIZE);
    let usable_size = page_size as usize - usize::from(header[RESERVED_BYTES_OFFSET]);
    let (mut hasher, mut visited, mut page) =
        (FxHasher::default(), BTreeSet::new(), vec![0; page_size as usize]);
    let mut pending = vec![PageReference { number: 1, is_overflow: false }];
    while let Some(PageReference { number, is_overflow }) = pending.pop() {
        if !(1..=file_size / page_size).contains(&number.into()) || !visited.insert(number) {
            continue;
        }
        read_at(&mut page, u64::from(number - 1) * page_size)?;
        let start = if number == 1 { HEADER_BYTES } else { 0 };
        hasher.write(&page[start..]);
        if is_overflow {
            pending.extend(read_reference(&page, 0, true));
        } else {
            list_references(&page[..usable_size], start, &mut pending);
        }
    }
    Ok(hasher.finish())
}

/// Adds the children or the first overflow pages of the B-tree page whose header is at `start`.
fn list_references(page: &[u8], start: usize, references: &mut Vec<PageReference>) -> Option<()> {
    let read_u16 =
        |offset| Some(usize::from(u16::from_be_bytes(*page.get(offset..)?.first_chunk()?)));
    let cell_count = read_u16(start + 3)?;
    match page[start] {
        INTERIOR_PAGE_TYPE => {
            references.push(read_reference(page, start + 8, false)?);
            for index in 0..cell_count {
                references.push(read_reference(page, read_u16(start + 12 + 2 * index)?, false)?);
            }
        }
        LEAF_PAGE_TYPE => {
            for index in 0..cell_count {
                let cell = page.get(read_u16(start + 8 + 2 * index)?..)?;
                references.extend(find_overflow_page(cell, page.len()));
            }
        }
        _ => {}
    }
    Some(())
}

/// The formulas are those of SQLite's file format, for the cell of a table leaf.
fn find_overflow_page(mut cell: &[u8], usable_size: usize) -> Option<PageReference> {
    let (payload_bytes, _row_id) = (read_varint(&mut cell)?, read_varint(&mut cell)?);
    let (max_local_bytes, min_local_bytes) = (usable_size - 35, (usable_size - 12) * 32 / 255 - 23);
    if payload_bytes <= max_local_bytes {
        return None;
    }
    let local_bytes = min_local_bytes + (payload_bytes - min_local_bytes) % (usable_size - 4);
    let local_bytes = if local_bytes <= max_local_bytes { local_bytes } else { min_local_bytes };
    read_reference(cell, local_bytes, true)
}

/// Removes a varint from the front of `input`. The value is exact below 2^56.
fn read_varint(input: &mut &[u8]) -> Option<usize> {
    let length = 1 + input.iter().take(8).take_while(|byte| **byte >= 0x80).count();
    let bytes = input.split_off(..length)?;
    Some(bytes.iter().fold(0, |value, byte| value << 7 | usize::from(byte & 0x7f)))
}

fn read_reference(content: &[u8], offset: usize, is_overflow: bool) -> Option<PageReference> {
    let number = u32::from_be_bytes(*content.get(offset..)?.first_chunk()?);
    Some(PageReference { number, is_overflow })
}
