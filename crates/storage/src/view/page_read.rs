//! Page reads that never wait: a hit, or a plan of disk reads and its completion.

use pagestore_layer_store::LocalFilePin;
use pagestore_platform::DiskRead;
use pagestore_types::Lsn;

use super::{
    DatabaseView,
    lookup::{PageLookup, PlannedRead},
};
use crate::Result;

/// No block of a [`ReadPlan`] is larger.
pub const MAX_PLANNED_BLOCK_BYTES: usize = 96 << 10;

/// The result of [`DatabaseView::read_page_into`].
pub enum PageRead {
    /// The output buffer has the page.
    Served,
    /// Pass each block of the plan to [`DatabaseView::supply_block`].
    Planned(ReadPlan),
    /// The LSN is not durable, or the page needs [`DatabaseView::read_page`].
    Slow,
}

/// The result of [`DatabaseView::supply_block`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockOutcome {
    /// The output buffer has the page.
    Served,
    /// The plan lacks further blocks.
    Pending,
    /// [`DatabaseView::read_page`] has the page or the error.
    Slow,
}

/// A read that lacks blocks. It may be dropped at any time.
pub struct ReadPlan(Option<PlannedRead>);

impl ReadPlan {
    pub fn count_blocks(&self) -> usize {
        1
    }

    pub fn count_missing_blocks(&self) -> usize {
        self.0.iter().len()
    }

    pub fn get_block_bytes(&self, _index: usize) -> usize {
        self.0.as_ref().map_or(0, |read| read.get_range().count())
    }

    /// Returns `None` unless the block is in an open local file.
    pub fn prepare_disk_read(&self, _index: usize) -> Option<(DiskRead, LocalFilePin)> {
        let read = self.0.as_ref()?;
        read.get_layer().prepare_local_read(read.get_range())
    }
}

impl DatabaseView {
    /// Writes `page` as of `lsn` to `output`, whose length is the page size, if that needs no I/O.
    #[inline]
    pub fn read_page_into(&self, page: u64, lsn: Lsn, output: &mut [u8]) -> Result<PageRead> {
        Ok(match self.look_up_page(page, lsn)? {
            PageLookup::Hit(content) => {
                output.copy_from_slice(&content);
                PageRead::Served
            }
            PageLookup::DiskRead(read) if read.get_range().count() <= MAX_PLANNED_BLOCK_BYTES => {
                PageRead::Planned(ReadPlan(Some(read)))
            }
            _ => PageRead::Slow,
        })
    }

    /// Adds the `stored` bytes of block `index` to `plan`. Only the last missing block writes `output`.
    pub fn supply_block(
        &self,
        plan: &mut ReadPlan,
        _index: usize,
        stored: &[u8],
        output: &mut [u8],
    ) -> BlockOutcome {
        match plan.0.take().and_then(|read| self.complete_read(read, stored)) {
            Some(content) => {
                output.copy_from_slice(&content);
                BlockOutcome::Served
            }
            None => BlockOutcome::Slow,
        }
    }
}
