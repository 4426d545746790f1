//! The content that the written pages of a transaction have in its snapshot.
//!
//! A commit sends differences from that content. The cache alone would lose it in a transaction that
//! is larger than the cache.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::{error::Result, page_cache::Page, temporary_file::TemporaryFile};

/// A page is retained if it is written within this many bytes of reads after its own.
const MAX_RECENT_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct OriginalPages {
    recent_contents: FxHashMap<u64, Page>,
    /// The keys of `recent_contents`, oldest first.
    recent_pages: VecDeque<u64>,
    /// The offset in `file` of each retained page.
    offsets: FxHashMap<u64, u64>,
    file: TemporaryFile,
}

impl OriginalPages {
    pub fn record_read(&mut self, page: u64, content: Page) {
        let max_page_count = MAX_RECENT_BYTES / content.len();
        if self.recent_contents.insert(page, content).is_none() {
            self.recent_pages.push_back(page);
        }
        if self.recent_pages.len() > max_page_count
            && let Some(oldest_page) = self.recent_pages.pop_front()
        {
            self.recent_contents.remove(&oldest_page);
        }
    }

    /// Keeps the content of `page` until the transaction ends, if it has been read recently.
    pub fn retain_page(&mut self, page: u64) -> Result<()> {
        if let Some(content) = self.recent_contents.get(&page)
            && !self.offsets.contains_key(&page)
        {
            let offset = self.file.get_size();
            self.file.write_at(content, offset)?;
            self.offsets.insert(page, offset);
        }
        Ok(())
    }

    pub fn read_page(&mut self, page: u64, page_size: usize) -> Result<Option<Page>> {
        let Some(&offset) = self.offsets.get(&page) else { return Ok(None) };
        let mut content = vec![0; page_size];
        self.file.read_at(&mut content, offset)?;
        Ok(Some(content.into()))
    }
}
