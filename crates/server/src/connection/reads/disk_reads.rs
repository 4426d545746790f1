//! The short reads whose pages each lack at most one block, which is on the local disk.
//!
//! Such a read is searched once. It then is an entry in a slab and one disk submission per missing
//! page, with no future. After any failure it is repeated as an ordinary fetch, which knows the other
//! sources of a block.
//!
//! Invariants:
//! - The disk owns the buffer and the gate guard of a submission until it completes, even if the
//!   connection has closed. The cache gets a copy, so the kernel never writes to its memory.
//! - An entry of `reads` has `missing_page_count` entries in `blocks`.

use std::{
    io,
    task::{Context, Poll},
};

use bytes::Bytes;
use pagestore_platform::DiskReadSet;
use pagestore_protocol::ReadRequest;
use pagestore_storage::{LocalFilePin, PageLookup, PlannedRead, Replica};
use pagestore_types::ApiError;
use slab::Slab;
use smallvec::SmallVec;

use super::{Connection, DurableRead, page_fetch::PageList};

/// An idle connection keeps the memory for this many reads.
const MAX_IDLE_CAPACITY: usize = 4;

/// The result of looking up the pages of a short read.
pub(super) enum ReadLookup {
    Hit(PageList),
    Planned(ReadPlan),
    /// A page needs several blocks or a long replay.
    Slow,
}

pub(super) struct ReadPlan {
    /// The missing ones are empty.
    pages: PageList,
    /// Each with its index in `pages`.
    missing_pages: SmallVec<[(usize, PlannedRead); 1]>,
}

#[inline]
pub(super) fn look_up_pages(
    replica: &Replica,
    request: &ReadRequest,
) -> Result<ReadLookup, ApiError> {
    let view = replica.get_view();
    request.pages.iter().skip(1).for_each(|&page| view.prefetch_page(page));
    let mut pages = PageList::with_capacity(request.pages.len());
    let mut missing_pages = SmallVec::new();
    for (index, &page) in request.pages.iter().enumerate() {
        pages.push(match view.look_up_page(page, request.lsn)? {
            PageLookup::Hit(content) => content,
            PageLookup::DiskRead(planned_read) => {
                missing_pages.push((index, planned_read));
                Bytes::new()
            }
            PageLookup::Slow => return Ok(ReadLookup::Slow),
        });
    }
    Ok(match missing_pages.is_empty() {
        true => ReadLookup::Hit(pages),
        false => ReadLookup::Planned(ReadPlan { pages, missing_pages }),
    })
}

struct IncompleteRead {
    read: DurableRead,
    pages: PageList,
    missing_page_count: usize,
}

struct MissingBlock {
    read_key: usize,
    page_index: usize,
    planned_read: PlannedRead,
    _file: LocalFilePin,
}

#[derive(Default)]
pub(super) struct DiskReads {
    reads: Slab<IncompleteRead>,
    blocks: DiskReadSet<MissingBlock>,
    /// The turn ran out of time, and may have left results in `blocks`.
    pub has_deferred_results: bool,
}

impl DiskReads {
    pub fn count_reads(&self) -> usize {
        self.reads.len()
    }

    /// Frees the memory of a past burst.
    pub fn shrink_if_idle(&mut self) {
        if self.reads.is_empty() && self.reads.capacity() > MAX_IDLE_CAPACITY {
            *self = Self::default();
        }
    }

    /// Returns `read` unless all its blocks are in open local files.
    pub fn start_read(&mut self, read: DurableRead, plan: ReadPlan) -> Option<DurableRead> {
        let ReadPlan { pages, missing_pages } = plan;
        let disk_reads = (missing_pages.iter())
            .map(|(_, page)| page.get_layer().prepare_local_read(page.get_range()));
        let Some(disk_reads) = disk_reads.collect::<Option<SmallVec<[_; 1]>>>() else {
            return Some(read);
        };
        let missing_page_count = missing_pages.len();
        let read_key = self.reads.insert(IncompleteRead { read, pages, missing_page_count });
        for ((page_index, planned_read), (disk_read, _file)) in
            missing_pages.into_iter().zip(disk_reads)
        {
            let block = MissingBlock { read_key, page_index, planned_read, _file };
            self.blocks.start_read(disk_read, block);
        }
        None
    }
}

impl Connection {
    /// Answers the reads whose blocks have arrived, for about one quantum.
    #[inline]
    pub(in crate::connection) fn poll_disk_reads(&mut self, context: &mut Context<'_>) {
        self.reads.disk.has_deferred_results = false;
        let mut quota = None;
        while let Poll::Ready((block, result)) = self.reads.disk.blocks.poll_result(context) {
            let quota = quota.get_or_insert_with(|| self.turn.start_completion_quota());
            self.activity.record_progress(self.turn.start_time);
            self.complete_page(block, result);
            if !quota.record_page() {
                self.reads.disk.has_deferred_results = self.reads.disk.count_reads() > 0;
                break;
            }
        }
        self.reads.disk.shrink_if_idle();
    }

    fn complete_page(&mut self, block: MissingBlock, result: io::Result<Bytes>) {
        let is_refused = result.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::ResourceBusy);
        let entry = &mut self.reads.disk.reads[block.read_key];
        let view = entry.read.replica.get_view();
        let content =
            result.ok().and_then(|stored| view.complete_read(block.planned_read, &stored));
        entry.pages[block.page_index] = content.unwrap_or_default();
        entry.missing_page_count -= 1;
        if entry.missing_page_count > 0 {
            return;
        }
        let IncompleteRead { read, pages, .. } = self.reads.disk.reads.remove(block.read_key);
        if !pages.iter().any(Bytes::is_empty) {
            self.finish_fetch(read, Ok(pages));
        } else if is_refused && pages.len() == 1 {
            self.reads.window.fetch_bytes -= read.get_fetch_bytes();
            self.forward_disk_refusal(read.request_id);
            self.start_queued_fetches();
        } else {
            self.push_fetch_future(read);
        }
    }
}
