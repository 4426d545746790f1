//! The content of regular files and symbolic links.
//!
//! The bytes between the size of a file and the end of its last extent are zeros.

use std::ops::Range;

use nix::errno::Errno;
use pagestore_session::Page;

use super::{
    format::{EXTENT_SIZE, Inode, InodeNumber, MAX_FILE_SIZE, PAGE_SIZE},
    page_cache::ZERO_PAGE,
    transaction::{Abort, Outcome, PageKind, Transaction},
};

/// The pages of a write of this size, as to a log or a copy, are unlikely to be changed in part.
const MIN_STREAMING_WRITE_SIZE: usize = 128 << 10;

/// The result of a read, which shares the cache's pages.
pub struct FileContent(Vec<(Page, Range<usize>)>);

impl FileContent {
    pub fn list_slices(&self) -> impl Iterator<Item = &[u8]> {
        self.0.iter().map(|(content, range)| &content[range.clone()])
    }

    pub fn to_vec(&self) -> Vec<u8> {
        self.list_slices().collect::<Vec<_>>().concat()
    }
}

/// Returns the index of each page that `range` overlaps, and the overlap within that page.
pub(super) fn split_into_pages(range: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    let page_size = PAGE_SIZE as u64;
    let end_index = if range.is_empty() { 0 } else { range.end.div_ceil(page_size) };
    (range.start / page_size..end_index).map(move |index| {
        let start = range.start.saturating_sub(index * page_size);
        (index, start as usize..page_size.min(range.end - index * page_size) as usize)
    })
}

impl Transaction<'_> {
    pub fn read_file(&mut self, number: InodeNumber, range: Range<u64>) -> Outcome<FileContent> {
        let inode = self.read_inode(number)?;
        let (mut parts, mut missing_pages) = (Vec::new(), Vec::new());
        for (page_index, part) in split_into_pages(range.start..range.end.min(inode.size)) {
            if let Some(content) = self.get_deferred_page(number, page_index) {
                parts.push((content, part));
                continue;
            }
            let page = self.find_page(&inode.extents, page_index)?;
            match page.map_or(Ok(&*ZERO_PAGE), |page| self.read_page(page, PageKind::Data)) {
                Err(Abort::NeedsPages(pages)) => missing_pages.extend(pages),
                content => parts.push((content?.clone(), part)),
            }
        }
        self.require_pages(missing_pages.into_iter()).map(|()| FileContent(parts))
    }

    /// Returns the pages of the database that hold `range` of a file.
    pub fn list_file_pages(&mut self, number: InodeNumber, range: Range<u64>) -> Outcome<Vec<u64>> {
        let inode = self.read_inode(number)?;
        split_into_pages(range.start..range.end.min(inode.size))
            .filter_map(|(page_index, _)| self.find_page(&inode.extents, page_index).transpose())
            .collect()
    }

    /// Lets the cache evict `range` of a file soon.
    pub fn release_range(&mut self, number: InodeNumber, range: Range<u64>) -> Outcome<()> {
        let pages = self.list_file_pages(number, range)?;
        self.released_pages.extend(pages);
        Ok(())
    }

    pub fn write_file(&mut self, number: InodeNumber, offset: u64, mut data: &[u8]) -> Outcome<()> {
        if data.is_empty() {
            return Ok(());
        }
        let range = offset..offset.saturating_add(data.len() as u64);
        let mut inode = self.read_extended_inode(number, range.end)?;
        let is_streaming = data.len() >= MIN_STREAMING_WRITE_SIZE;
        for (page_index, part) in split_into_pages(range) {
            let page = self.map_page(&mut inode.extents, page_index, PageKind::Data)?;
            if let Some(content) = self.get_deferred_page(number, page_index) {
                self.replace_page(page, content, PageKind::Data);
                self.deferred_changes.push(((number, page_index), None));
            }
            if is_streaming && part.len() == PAGE_SIZE {
                self.released_pages.push(page);
            }
            let (bytes, remainder) = data.split_at(part.len());
            self.write_data(page, part, bytes)?;
            data = remainder;
        }
        self.written_inode = Some(number);
        self.write_inode(number, inode)
    }

    /// Fills the holes in `range`, so that writes to it cannot fail with `ENOSPC`.
    pub fn allocate_range(&mut self, number: InodeNumber, range: Range<u64>) -> Outcome<()> {
        let mut inode = self.read_extended_inode(number, range.end)?;
        for (page_index, _) in split_into_pages(range) {
            self.map_page(&mut inode.extents, page_index, PageKind::Data)?;
        }
        self.write_inode(number, inode)
    }

    pub fn resize_file(&mut self, number: InodeNumber, size: u64) -> Outcome<()> {
        let mut inode = self.read_extended_inode(number, size)?;
        let extent_end = size.next_multiple_of(EXTENT_SIZE);
        for (page_index, part) in split_into_pages(size..extent_end) {
            if page_index * PAGE_SIZE as u64 + (part.start as u64) < inode.size
                && let Some(page) = self.find_page(&inode.extents, page_index)?
            {
                self.write_data(page, part.clone(), &ZERO_PAGE[part])?;
            }
        }
        self.truncate_deferred_pages(number, size);
        if inode.size > extent_end {
            inode.flags |= Inode::NEEDS_TRIM;
            self.schedule_reclaim(number, &mut inode);
        }
        self.write_inode(number, Inode { size, ..inode })
    }

    /// Returns the inode with a new modification time, and a size of at least `min_size`.
    fn read_extended_inode(&mut self, number: InodeNumber, min_size: u64) -> Outcome<Inode> {
        let mut inode = self.read_inode(number)?;
        if inode.is_directory() {
            return Err(Errno::EISDIR.into());
        } else if min_size > MAX_FILE_SIZE {
            return Err(Errno::EFBIG.into());
        } else if min_size > inode.size && inode.has_flag(Inode::NEEDS_TRIM) {
            return Err(Abort::NeedsTrim(number));
        }
        inode.size = inode.size.max(min_size);
        inode.record_modification(self.time_ns);
        Ok(inode)
    }

    fn write_data(&mut self, page: u64, part: Range<usize>, bytes: &[u8]) -> Outcome<()> {
        if part.len() < PAGE_SIZE {
            self.modify_page(page, PageKind::Data)?[part].copy_from_slice(bytes);
        } else {
            let content = if bytes == &ZERO_PAGE[..] { ZERO_PAGE.clone() } else { bytes.into() };
            self.replace_page(page, content, PageKind::Data);
        }
        Ok(())
    }
}
