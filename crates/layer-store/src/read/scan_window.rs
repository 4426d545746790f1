//! The part of a layer that a scan has in memory.
//!
//! A scan of object storage requests the next windows in advance. Otherwise a merge would wait one
//! round trip for each window of each input, which is a few MB/s with many inputs.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;
use pagestore_layers::{Block, BlockAddress};
use pagestore_lifecycle::TaskHandle;

use crate::{Result, layer::Layer, process::Priority};

/// With a round trip of 30 ms, this many reads of `MAX_PENDING_READ_BYTES` carry 140 MB/s.
const MAX_PENDING_READ_COUNT: u64 = 8;
const MAX_PENDING_READ_BYTES: u64 = 512 << 10;

#[derive(Default)]
pub(super) struct ScanWindow {
    offset: u64,
    content: Bytes,
    /// The reads of the ranges that directly follow `content`, each with its end.
    pending_reads: VecDeque<(u64, TaskHandle<Result<Bytes>>)>,
}

#[derive(Clone, Copy)]
pub(super) struct ScanOptions {
    pub priority: Priority,
    pub window_bytes: u64,
    /// How much of one layer may be requested in advance.
    pub read_ahead_bytes: u64,
}

impl ScanOptions {
    /// Returns the size and the number of the reads that one window requests in advance.
    fn plan_pending_reads(&self) -> (u64, u64) {
        let read_bytes = self.read_ahead_bytes.min(MAX_PENDING_READ_BYTES).max(self.window_bytes);
        (read_bytes, (self.read_ahead_bytes / read_bytes.max(1)).clamp(1, MAX_PENDING_READ_COUNT))
    }

    /// Returns the memory of one window, unless a block is larger than it.
    pub fn compute_window_memory(&self) -> u64 {
        let (read_bytes, read_count) = self.plan_pending_reads();
        self.window_bytes + read_bytes * read_count
    }
}

impl ScanWindow {
    pub fn find_block(&self, layer: &Layer, address: BlockAddress) -> Option<Block> {
        layer.decode_block(self.offset, &self.content, address).ok()
    }

    fn get_content_end(&self) -> u64 {
        self.offset + self.content.len() as u64
    }

    fn get_requested_end(&self) -> u64 {
        self.pending_reads.back().map_or(self.get_content_end(), |&(end, _)| end)
    }

    /// Moves the window to the block at `address`, and returns that.
    pub async fn read_block(
        &mut self,
        layer: &Arc<Layer>,
        address: BlockAddress,
        options: ScanOptions,
    ) -> Result<Block> {
        let Range { start, end } = address.extent.get_range();
        let is_sequential = !self.content.is_empty()
            && (self.offset..self.get_requested_end() + options.window_bytes).contains(&start);
        if is_sequential && let Some(block) = self.take_pending_block(layer, address).await {
            self.start_reads(layer, options)?;
            return Ok(block);
        }
        let end = end.max((start + options.window_bytes).min(layer.descriptor.byte_count));
        let decode = |content: Bytes| {
            layer.decode_block(start, &content, address).map(|block| (block, content))
        };
        let (is_remote, (block, content)) =
            match layer.read_local(options.priority, start..end, decode).await {
                Ok(result) => (false, result),
                Err(_) => (true, layer.read_remote(options.priority, start..end, decode).await?),
            };
        layer.store.counters.scanned_bytes.add(end - start);
        *self = Self { offset: start, content, pending_reads: VecDeque::new() };
        if is_remote && is_sequential {
            self.start_reads(layer, options)?;
        }
        Ok(block)
    }

    /// Returns `None` if the pending reads lack the block or have failed. A direct read reports why.
    async fn take_pending_block(&mut self, layer: &Layer, address: BlockAddress) -> Option<Block> {
        let Range { start, end } = address.extent.get_range();
        while self.get_content_end() < end {
            let (_, read) = self.pending_reads.pop_front()?;
            let next_content = read.await.ok()?.ok()?;
            layer.store.counters.scanned_bytes.add(next_content.len() as u64);
            let offset = start.min(self.get_content_end());
            self.content =
                [&self.content[(offset - self.offset) as usize..], &next_content].concat().into();
            self.offset = offset;
        }
        self.find_block(layer, address)
    }

    fn start_reads(&mut self, layer: &Arc<Layer>, options: ScanOptions) -> Result<()> {
        let (store, byte_count, priority) =
            (&layer.store, layer.descriptor.byte_count, options.priority);
        let (read_bytes, read_count) = options.plan_pending_reads();
        while self.pending_reads.len() < read_count as usize
            && self.get_requested_end() < byte_count
        {
            let (layer, start) = (layer.clone(), self.get_requested_end());
            let end = byte_count.min(start + read_bytes);
            let read = async move { layer.read_remote(priority, start..end, Ok).await };
            self.pending_reads
                .push_back((end, store.spawn(&store.scope, priority, "read ahead", read)?));
        }
        Ok(())
    }
}
