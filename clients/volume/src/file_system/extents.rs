//! Allocates extents, and maps the pages of a file to them.
//!
//! Invariants:
//! - A free extent is zeros, unless it holds a part of the free list. Freeing never allocates.
//! - No transaction both frees and allocates, so an extent that is taken from a slot of the free list
//!   is zeros in the cache too.

use std::ops::Range;

use super::{
    format::{
        ExtentMap, ExtentNumber, PAGES_PER_EXTENT, PAYLOAD_SIZE, ROOT_SLOT_COUNT, SLOTS_PER_EXTENT,
        SLOTS_PER_PAGE, get_first_page,
    },
    page_cache::ZERO_PAGE,
    transaction::{Abort, Outcome, PageKind, Transaction},
};

/// Slot 0 of an extent of the free list names the next one.
const FREE_LIST_CAPACITY: u32 = SLOTS_PER_EXTENT as u32 - 1;
/// Bounds the duration and the records of one transaction.
const MAX_TRIMMED_EXTENT_COUNT: u32 = 64;

struct Trim {
    retained_extent_count: u64,
    freed_extent_count: u32,
}

fn list_pages(extent: ExtentNumber) -> Range<u64> {
    get_first_page(extent)..get_first_page(extent) + PAGES_PER_EXTENT
}

/// Returns the page and the offset of a slot.
fn locate_slot(extent: ExtentNumber, slot: u64) -> (u64, usize) {
    let offset = (slot % SLOTS_PER_PAGE) as usize * size_of::<ExtentNumber>();
    (get_first_page(extent) + slot / SLOTS_PER_PAGE, offset)
}

/// Returns the number of a file's extents that a subtree of `height` covers.
fn compute_span(height: u32) -> u64 {
    SLOTS_PER_EXTENT.saturating_pow(height)
}

impl Transaction<'_> {
    /// Returns the page of the database that holds a file's page, or `None` for a hole.
    pub(super) fn find_page(&mut self, map: &ExtentMap, page_index: u64) -> Outcome<Option<u64>> {
        let extent_index = page_index / PAGES_PER_EXTENT;
        let root_index = (extent_index / compute_span(map.height)) as usize;
        let mut extent = map.roots.get(root_index).copied().unwrap_or(0);
        for height in (0..map.height).rev() {
            if extent == 0 {
                break;
            }
            extent =
                self.read_slot(extent, extent_index / compute_span(height) % SLOTS_PER_EXTENT)?;
        }
        Ok((extent != 0).then(|| get_first_page(extent) + page_index % PAGES_PER_EXTENT))
    }

    /// Like [`Self::find_page`], for a page of the inode table or of a directory, which is no hole.
    pub(super) fn find_metadata_page(&mut self, map: &ExtentMap, page_index: u64) -> Outcome<u64> {
        self.find_page(map, page_index)?.ok_or_else(|| {
            Abort::Damaged(format!("a metadata file has a hole at page index {page_index}"))
        })
    }

    /// Like [`Self::find_page`], but it fills a hole with an extent of `kind`.
    pub(super) fn map_page(
        &mut self,
        map: &mut ExtentMap,
        page_index: u64,
        kind: PageKind,
    ) -> Outcome<u64> {
        let extent_index = page_index / PAGES_PER_EXTENT;
        while extent_index / compute_span(map.height) >= ROOT_SLOT_COUNT as u64 {
            if map.extent_count > 0 {
                let extent = self.allocate_extent(map, PageKind::Metadata)?;
                self.write_value(get_first_page(extent), 0, std::mem::take(&mut map.roots))?;
                map.roots[0] = extent;
            }
            map.height += 1;
        }
        let get_kind = |height| if height == 0 { kind } else { PageKind::Metadata };
        let root_index = (extent_index / compute_span(map.height)) as usize;
        if map.roots[root_index] == 0 {
            map.roots[root_index] = self.allocate_extent(map, get_kind(map.height))?;
        }
        let mut extent = map.roots[root_index];
        for height in (0..map.height).rev() {
            let (parent, slot) = (extent, extent_index / compute_span(height) % SLOTS_PER_EXTENT);
            extent = self.read_slot(parent, slot)?;
            if extent == 0 {
                extent = self.allocate_extent(map, get_kind(height))?;
                self.write_slot(parent, slot, extent)?;
            }
        }
        Ok(get_first_page(extent) + page_index % PAGES_PER_EXTENT)
    }

    /// Frees some of the extents from index `retained_extent_count` on, last first, so that they are
    /// reused in ascending order. Returns whether none is left.
    pub(super) fn trim_extents(
        &mut self,
        map: &mut ExtentMap,
        retained_extent_count: u64,
    ) -> Outcome<bool> {
        let mut trim = Trim { retained_extent_count, freed_extent_count: 0 };
        for (index, root) in map.roots.iter_mut().enumerate().rev() {
            let first_index = index as u64 * compute_span(map.height);
            if *root != 0 && self.trim_subtree(*root, map.height, first_index, &mut trim)? {
                *root = 0;
            }
        }
        map.extent_count -= trim.freed_extent_count;
        if map.extent_count == 0 {
            map.height = 0;
        }
        Ok(trim.freed_extent_count < MAX_TRIMMED_EXTENT_COUNT)
    }

    /// Returns whether `extent` has been freed.
    fn trim_subtree(
        &mut self,
        extent: ExtentNumber,
        height: u32,
        first_index: u64,
        trim: &mut Trim,
    ) -> Outcome<bool> {
        if first_index + compute_span(height) <= trim.retained_extent_count
            || trim.freed_extent_count >= MAX_TRIMMED_EXTENT_COUNT
        {
            return Ok(false);
        }
        if height > 0 {
            for (slot, child) in self.list_children(extent)?.into_iter().rev() {
                let child_index = first_index + slot * compute_span(height - 1);
                if !self.trim_subtree(child, height - 1, child_index, trim)? {
                    return Ok(false);
                }
                self.write_slot(extent, slot, 0)?;
            }
        }
        self.free_extent(extent)?;
        trim.freed_extent_count += 1;
        Ok(true)
    }

    fn list_children(&mut self, extent: ExtentNumber) -> Outcome<Vec<(u64, ExtentNumber)>> {
        self.require_pages(list_pages(extent))?;
        let mut children = Vec::new();
        for (page_index, page) in (0..).zip(list_pages(extent)) {
            let slots = self.read_page(page, PageKind::Metadata)?[..PAYLOAD_SIZE].as_chunks().0;
            let extents = slots.iter().map(|&bytes| ExtentNumber::from_le_bytes(bytes));
            children.extend((page_index * SLOTS_PER_PAGE..).zip(extents).filter(|it| it.1 != 0));
        }
        Ok(children)
    }

    fn allocate_extent(&mut self, map: &mut ExtentMap, kind: PageKind) -> Outcome<ExtentNumber> {
        let (head, length) =
            (self.superblock.free_list_head, self.superblock.free_list_head_length);
        let extent = if head == 0 {
            if self.superblock.extent_count >= self.max_extent_count {
                return Err(Abort::NeedsExtent);
            }
            self.superblock.extent_count += 1;
            self.superblock.extent_count - 1
        } else if length > 0 {
            self.superblock.free_list_head_length -= 1;
            self.read_slot(head, length.into())?
        } else {
            let next = self.read_slot(head, 0)?;
            self.superblock.free_list_head = next;
            self.superblock.free_list_head_length = if next == 0 { 0 } else { FREE_LIST_CAPACITY };
            head
        };
        self.superblock.free_extent_count -= u32::from(head != 0);
        if extent != head {
            self.allocated_pages.extend(list_pages(extent));
        }
        if extent == head || kind == PageKind::Metadata {
            self.clear_extent(extent, kind);
        }
        map.extent_count += 1;
        Ok(extent)
    }

    fn free_extent(&mut self, extent: ExtentNumber) -> Outcome<()> {
        let (head, length) =
            (self.superblock.free_list_head, self.superblock.free_list_head_length);
        self.superblock.free_extent_count += 1;
        if head == 0 || length == FREE_LIST_CAPACITY {
            (self.superblock.free_list_head, self.superblock.free_list_head_length) = (extent, 0);
            self.clear_extent(extent, PageKind::Metadata);
            self.write_slot(extent, 0, head)
        } else {
            self.superblock.free_list_head_length += 1;
            self.clear_extent(extent, PageKind::Data);
            self.write_slot(head, u64::from(length) + 1, extent)
        }
    }

    fn clear_extent(&mut self, extent: ExtentNumber, kind: PageKind) {
        list_pages(extent).for_each(|page| self.replace_page(page, ZERO_PAGE.clone(), kind));
    }

    fn read_slot(&mut self, extent: ExtentNumber, slot: u64) -> Outcome<ExtentNumber> {
        let (page, offset) = locate_slot(extent, slot);
        self.read_value(page, offset)
    }

    fn write_slot(&mut self, extent: ExtentNumber, slot: u64, value: ExtentNumber) -> Outcome<()> {
        let (page, offset) = locate_slot(extent, slot);
        self.write_value(page, offset, value)
    }
}
