//! The reads that have started and not finished. They are entries of one slab per loop, and no futures.
//!
//! An *active* read looks its pages up in order. It stops at the end of a slice, and while it has many blocks
//! in flight. A page may lack any number of blocks, which the loop reads. A page that the local disk
//! cannot supply stays empty, and a future fetches it once the others are complete.
//!
//! Invariants:
//! - A [`PlannedPage`] exists until each of its disk reads has been returned and processed, even if its
//!   connection has left. The disk owns the buffer, the file and the gate guard of each until it completes.
//! - An active read has a block in flight, a block in `steps`, or [`Step::Lookup`] there. So it always continues.
//! - The cache gets a copy of a block, so the kernel never writes to its memory.

use bytes::Bytes;
use pagestore_storage::{BlockOutcome, PageRead, ReadPlan};
use pagestore_types::ApiError;
use slab::Slab;

use super::{
    DurableRead,
    blocks::{Block, BlockError, BlockKey, BlockReader},
    page_fetch::PageList,
};
use crate::{
    admission::BLOCK_COST_BYTES,
    connection::{Connection, SharedIo},
};

/// A read looks up no further page while it has this many blocks in flight. One long read thus cannot fill
/// the queue of the disk up to its timeout.
const MAX_BLOCKS_IN_FLIGHT: usize = 64;
/// An idle loop keeps the memory for this many reads.
const MAX_IDLE_CAPACITY: usize = 1024;

struct ActiveRead {
    connection_key: usize,
    read: DurableRead,
    /// Those that have been looked up. The missing ones are empty.
    pages: PageList,
    /// The disk reads that have been started and not processed.
    block_count: usize,
    /// Whether [`Step::Lookup`] is queued for it.
    is_paused: bool,
    /// Whether it has entered the fetch window of its connection.
    is_fetching: bool,
    /// Whether the disk has refused one of its blocks.
    is_refused: bool,
    error: Option<Box<ApiError>>,
}

struct PlannedPage {
    /// `None` once the connection has left the loop.
    read_key: Option<usize>,
    page_index: usize,
    /// `None` after a failure.
    plan: Option<ReadPlan>,
    /// The disk reads that have been started and not processed.
    block_count: usize,
    /// What is charged for the blocks beside the first.
    extra_bytes: usize,
}

/// Work of an active read that waits for a slice of its connection.
pub(super) enum Step {
    Lookup { read_key: usize },
    Block(Block),
}

#[derive(Default)]
pub(in crate::connection) struct ActiveReads {
    reads: Slab<ActiveRead>,
    pages: Slab<PlannedPage>,
    pub blocks: BlockReader,
}

impl ActiveReads {
    /// Passes each finished disk read to `accept_block`, with the key of its connection.
    #[inline]
    pub fn take_disk_results(&mut self, mut accept_block: impl FnMut(usize, Block)) {
        self.blocks.take_blocks(|block| match self.pages[block.key.page_key].read_key {
            Some(read_key) => accept_block(self.reads[read_key].connection_key, block),
            None => _ = release_block(&mut self.pages, block.key.page_key),
        });
        if self.pages.capacity().max(self.reads.capacity()) > MAX_IDLE_CAPACITY
            && self.pages.is_empty()
            && self.reads.is_empty()
        {
            (self.reads, self.pages) = Default::default();
        }
    }

    /// Starts a disk read for each block of `plan`. Returns the bytes that must be charged for them.
    fn start_blocks(&mut self, read_key: usize, plan: ReadPlan) -> usize {
        let (entry, active) = (self.pages.vacant_entry(), &mut self.reads[read_key]);
        let (page_key, mut block_count, mut extra_bytes) = (entry.key(), 0, 0);
        while block_count < plan.count_blocks()
            && let Some(disk_read) = plan.prepare_disk_read(block_count)
        {
            extra_bytes += if block_count > 0 { disk_read.length } else { 0 };
            self.blocks.add_block(disk_read, BlockKey { page_key, block_index: block_count });
            block_count += 1;
        }
        if block_count > 0 {
            let (read_key, page_index) = (Some(read_key), active.pages.len());
            let plan = (block_count == plan.count_blocks()).then_some(plan);
            entry.insert(PlannedPage { read_key, page_index, plan, block_count, extra_bytes });
            active.block_count += block_count;
        }
        extra_bytes
    }
}

/// Returns the page if that was its last block.
#[inline]
fn release_block(pages: &mut Slab<PlannedPage>, page_key: usize) -> Option<PlannedPage> {
    pages[page_key].block_count -= 1;
    (pages[page_key].block_count == 0).then(|| pages.remove(page_key))
}

impl Connection {
    /// Continues `read`, whose lookup has stopped after `pages`, and at `miss` unless it ran out of time.
    /// With `is_fetching`, the fetch window has been found to have room for it.
    pub(super) fn activate_read(
        &mut self,
        io: &mut SharedIo,
        read: DurableRead,
        (pages, miss): (PageList, Option<PageRead>),
        is_fetching: bool,
    ) {
        if !self.buffer_account.try_reserve(read.get_fetch_bytes()) {
            return self.send_error(read.request_id, &self.buffer_account.record_refusal().into());
        }
        self.reads.active_count += 1;
        self.reads.window.charged_bytes += read.get_fetch_bytes();
        self.reads.window.fetch_count += usize::from(is_fetching);
        let read_key = io.active.reads.insert(ActiveRead {
            connection_key: self.key,
            read,
            pages,
            block_count: 0,
            is_paused: false,
            is_fetching,
            is_refused: false,
            error: None,
        });
        if miss.is_none_or(|miss| self.handle_miss(io, read_key, miss)) {
            self.continue_read(io, read_key);
        }
    }

    #[inline]
    pub(crate) fn accept_block(&mut self, block: Block) {
        self.reads.steps.push_back(Step::Block(block));
    }

    /// Runs the queued steps for about one quantum. Their memory is reserved, so they need no free socket.
    #[inline]
    pub(in crate::connection) fn continue_active_reads(&mut self, io: &mut SharedIo) {
        while self.slice.has_time_left()
            && let Some(step) = self.reads.steps.pop_front()
        {
            self.activity.record_progress(self.slice.start_time);
            match step {
                Step::Lookup { read_key } => {
                    io.active.reads[read_key].is_paused = false;
                    self.continue_read(io, read_key);
                }
                Step::Block(block) => self.supply_block(io, block),
            }
            if self.reads.steps.is_empty() {
                self.reads.steps = Default::default();
            }
        }
    }

    /// Looks up further pages of a read, and finishes it if all are complete.
    #[inline]
    fn continue_read(&mut self, io: &mut SharedIo, read_key: usize) {
        self.look_up_pages(io, read_key);
        io.active.blocks.end_transfer();
    }

    fn look_up_pages(&mut self, io: &mut SharedIo, read_key: usize) {
        loop {
            let active = &mut io.active.reads[read_key];
            let (request, view) = (&active.read.request, active.read.replica.get_view());
            let page_index = active.pages.len();
            if active.is_paused || active.block_count >= MAX_BLOCKS_IN_FLIGHT {
                return;
            } else if page_index == request.pages.len() || active.error.is_some() {
                break;
            } else if !self.slice.has_time_left() {
                active.is_paused = true;
                return self.reads.steps.push_back(Step::Lookup { read_key });
            }
            active.pages.reserve_exact(request.pages.len() - page_index);
            let output = io.send_buffer.get_content_space(active.read.page_size.as_usize());
            match super::look_up_page(view, request, page_index, output, &mut self.slice) {
                Ok(PageRead::Served) => active.pages.push(Bytes::copy_from_slice(output)),
                Ok(miss) => {
                    if !self.handle_miss(io, read_key, miss) {
                        return;
                    }
                }
                Err(error) => active.error = Some(Box::new(error)),
            }
        }
        if io.active.reads[read_key].block_count == 0 {
            self.finish_active_read(io, read_key);
        }
    }

    /// Starts the disk reads of the next page. Returns `false` if the read has to wait for the fetch window
    /// instead. It then keeps no page, and starts again later.
    fn handle_miss(&mut self, io: &mut SharedIo, read_key: usize, miss: PageRead) -> bool {
        if !io.active.reads[read_key].is_fetching {
            let database_id = io.active.reads[read_key].read.request.database_id;
            if !self.may_skip_fetch_queue(io, database_id) {
                let read = self.remove_active_read(io, read_key).read;
                self.queue_fetch(read);
                return false;
            }
            self.reads.window.fetch_count += 1;
            let active = &mut io.active.reads[read_key];
            active.is_fetching = true;
            self.reads.queue.record_service(&active.read, self.slice.start_time);
        }
        if let PageRead::Planned(plan) = miss {
            self.slice.response_cost_bytes += plan.count_blocks() * BLOCK_COST_BYTES;
            self.reads.window.charged_bytes += io.active.start_blocks(read_key, plan);
        }
        io.active.reads[read_key].pages.push(Bytes::new());
        true
    }

    fn supply_block(&mut self, io: &mut SharedIo, Block { key, content }: Block) {
        let BlockKey { page_key, block_index } = key;
        let page = &mut io.active.pages[page_key];
        let read_key = page.read_key.expect("the steps of a connection leave the loop with it");
        let (active, page_index) = (&mut io.active.reads[read_key], page.page_index);
        let output = io.send_buffer.get_content_space(active.read.page_size.as_usize());
        let outcome = match (&mut page.plan, &content) {
            (Some(plan), Ok(stored)) => {
                active.read.replica.get_view().supply_block(plan, block_index, stored, output)
            }
            _ => BlockOutcome::Slow,
        };
        if outcome == BlockOutcome::Slow {
            page.plan = None;
            active.is_refused |= content == Err(BlockError::Refused);
        }
        active.block_count -= 1;
        if let Some(page) = release_block(&mut io.active.pages, page_key) {
            self.reads.window.charged_bytes -= page.extra_bytes;
        }
        self.slice.record_page(if outcome == BlockOutcome::Served { output.len() } else { 0 });
        self.slice.response_cost_bytes += BLOCK_COST_BYTES;
        if outcome == BlockOutcome::Served {
            if active.read.request.pages.len() == 1 {
                let read = self.remove_active_read(io, read_key).read;
                return self.send_fetched_page(io, &read);
            }
            active.pages[page_index] = Bytes::copy_from_slice(output);
        }
        // Otherwise each block that arrives would be replaced by a transfer of one.
        if active.block_count <= MAX_BLOCKS_IN_FLIGHT / 2 {
            self.continue_read(io, read_key);
        }
    }

    fn remove_active_read(&mut self, io: &mut SharedIo, read_key: usize) -> ActiveRead {
        let active = io.active.reads.remove(read_key);
        self.reads.active_count -= 1;
        self.reads.window.charged_bytes -= active.read.get_fetch_bytes();
        self.reads.window.fetch_count -= usize::from(active.is_fetching);
        active
    }

    fn finish_active_read(&mut self, io: &mut SharedIo, read_key: usize) {
        let ActiveRead { read, pages, is_fetching, is_refused, error, .. } =
            self.remove_active_read(io, read_key);
        let is_overloaded = self.reads.queue.is_overloaded(read.request.database_id);
        if let Some(error) = error {
            self.fail_read(read, *error);
        } else if !pages.iter().any(Bytes::is_empty) {
            self.send_pages(&read, pages, is_fetching);
        } else if is_refused && (pages.len() == 1 || is_overloaded) {
            self.forward_disk_refusal(read.request_id);
        } else {
            self.start_fetch_future(read, pages);
        }
    }

    /// Returns the active reads to the connection's queue, from which another loop can start them again.
    /// Their disk reads finish in this loop, which drops the results.
    pub(in crate::connection) fn deactivate_reads(&mut self, io: &mut SharedIo) {
        if self.reads.active_count == 0 {
            return;
        }
        let ActiveReads { reads, pages, blocks } = &mut io.active;
        // A panic can have left one open.
        blocks.end_transfer();
        for (_, page) in pages.iter_mut() {
            if page.read_key.take_if(|key| reads[*key].connection_key == self.key).is_some() {
                self.reads.window.charged_bytes -= page.extra_bytes;
            }
        }
        for step in std::mem::take(&mut self.reads.steps) {
            if let Step::Block(block) = step {
                release_block(pages, block.key.page_key);
            }
        }
        let own_reads = reads.iter().filter(|(_, active)| active.connection_key == self.key);
        for read_key in Vec::from_iter(own_reads.map(|(read_key, _)| read_key)) {
            let read = self.remove_active_read(io, read_key).read;
            self.requeue_read(read);
        }
    }
}
