//! Changes of mapped files for which the volume has no space.
//!
//! A store into a mapping cannot fail, and the kernel forgets a page whose writeback has failed. So such
//! pages stay in memory, where reads find them, until there is space or their content is removed.
//!
//! Invariant: a deferred page starts below the size of its file, and is zeros from that size on.

use std::sync::Arc;

use nix::errno::Errno;
use pagestore_session::Page;

use super::{
    files::split_into_pages,
    format::{InodeNumber, PAGE_SIZE},
    page_cache::ZERO_PAGE,
    transaction::{Outcome, Transaction},
};

/// 64 MiB.
const MAX_DEFERRED_PAGE_COUNT: usize = 8192;

impl Transaction<'_> {
    /// Like [`Self::write_file`], but it allocates nothing. `ENOSPC` means that too many pages are deferred.
    pub fn defer_write(
        &mut self,
        number: InodeNumber,
        offset: u64,
        mut data: &[u8],
    ) -> Outcome<()> {
        if self.cache.deferred_pages.len() >= MAX_DEFERRED_PAGE_COUNT {
            return Err(Errno::ENOSPC.into());
        }
        let end = self.read_inode(number)?.size.min(offset + data.len() as u64);
        for (page_index, part) in split_into_pages(offset..end) {
            let (start, mut content) = (page_index * PAGE_SIZE as u64, ZERO_PAGE.to_vec());
            if let Some(bytes) =
                self.read_file(number, start..start + PAGE_SIZE as u64)?.list_slices().next()
            {
                content[..bytes.len()].copy_from_slice(bytes);
            }
            let (bytes, remainder) = data.split_at(part.len());
            content[part].copy_from_slice(bytes);
            self.deferred_changes.push(((number, page_index), Some(content.into())));
            data = remainder;
        }
        Ok(())
    }

    /// Writes one deferred page to its file. Returns `false` if there was none.
    pub fn store_deferred_page(&mut self) -> Outcome<bool> {
        let Some((&(number, page_index), content)) = self.cache.deferred_pages.first_key_value()
        else {
            return Ok(false);
        };
        // Any write to the page stores all of it.
        let first_byte = content[0];
        self.write_file(number, page_index * PAGE_SIZE as u64, &[first_byte]).map(|()| true)
    }

    pub(super) fn get_deferred_page(&self, number: InodeNumber, page_index: u64) -> Option<Page> {
        self.cache.deferred_pages.get(&(number, page_index)).cloned()
    }

    /// Removes the deferred content of a file from `size` on.
    pub(super) fn truncate_deferred_pages(&mut self, number: InodeNumber, size: u64) {
        let keys = (number, size / PAGE_SIZE as u64)..=(number, u64::MAX);
        for (&key, content) in self.cache.deferred_pages.range(keys) {
            let retained_size = size.saturating_sub(key.1 * PAGE_SIZE as u64) as usize;
            let content = (retained_size > 0).then(|| {
                let mut content = content.clone();
                Arc::make_mut(&mut content)[retained_size..].fill(0);
                content
            });
            self.deferred_changes.push((key, content));
        }
    }
}
