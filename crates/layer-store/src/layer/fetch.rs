//! Reads bytes of a layer from its local file or, failing that, from object storage.
//!
//! A local file that cannot be read or fails a checksum is dropped and costs one retry. An object
//! that fails a checksum is an error, never a page.

use std::{
    io::ErrorKind,
    ops::Range,
    pin::pin,
    sync::{Arc, atomic::Ordering},
};

use bytes::Bytes;
use futures::future::try_join_all;
use pagestore_bucket::{Bucket, BucketError};
use pagestore_layers::{Block, BlockAddress, BlockKind};
use pagestore_manifest::{LayerCatalog, Manifest, Ownership, read_existing_manifest};
use pagestore_platform::is_disk_unavailable;
use pagestore_scheduler::{Overloaded, Permit};
use pagestore_types::{ApiError, envelope::FormatError};

use super::{Layer, shared_window::WindowRole};
use crate::{Result, cache::CachedLayer, memory_pool::NEW_FILE_OVERHEAD_BYTES, process::Priority};

/// Reading this much from object storage costs about as much as reading one block.
pub(super) const REQUEST_EQUIVALENT_BYTES: u64 = 256 * 1024;
/// A download that clients wait for has a connection for each such part. One carries about 90 MB/s.
const URGENT_PART_BYTES: u64 = 8 << 20;
/// While the disk has free space, a layer is downloaded after this many reads of single blocks.
const READS_BEFORE_DOWNLOAD: u32 = 4;
/// A download or a block evicts others only if they are read this many times less often.
pub(super) const MIN_READ_RATE_RATIO: f32 = 4.0;

/// Why the local file cannot supply a block.
pub(crate) enum LocalMiss {
    /// There is no local file, it was bad, or the disk is stalled.
    Unreadable,
    Overloaded(Overloaded),
}

impl Layer {
    /// Fetches a block that the cache does not have, and caches it.
    pub(crate) async fn fetch_block(
        self: &Arc<Self>,
        priority: Priority,
        address: BlockAddress,
    ) -> Result<Block> {
        if priority == Priority::Foreground && self.needs_load() {
            return Box::pin(self.fetch_cold_block(address)).await;
        }
        self.fetch_single_block(priority, address).await
    }

    pub(super) async fn fetch_single_block(
        self: &Arc<Self>,
        priority: Priority,
        address: BlockAddress,
    ) -> Result<Block> {
        let store = &self.store;
        let decode =
            |stored: Bytes| Ok((Block::decode(address, &stored, &self.get_identity())?, stored));
        match self.read_local(priority, address.extent.get_range(), decode).await {
            Ok((block, stored)) => {
                store.counters.disk_block_reads.add(1);
                self.cache_block(address, block.clone(), Some(&stored));
                Ok(block)
            }
            // A read from the store costs ten times the CPU, so redirecting would spread the overload.
            Err(LocalMiss::Overloaded(error)) if priority == Priority::Foreground => {
                Err(error.into())
            }
            Err(_) => {
                // The fetch can wait for the task of another one, which may be stuck.
                let fetch = async {
                    tokio::select! {
                        biased;
                        block = self.fetch_remote_block(priority, address) => block,
                        () = store.scope.cancelled() => Err(store.create_refusal()),
                    }
                };
                Box::pin(fetch).await
            }
        }
    }

    pub(crate) async fn read_local<T>(
        &self,
        priority: Priority,
        range: Range<u64>,
        decode: impl FnOnce(Bytes) -> Result<T, FormatError>,
    ) -> Result<T, LocalMiss> {
        let (file, range) = self.locate_range(range).ok_or(LocalMiss::Unreadable)?;
        let error = match file.read_range(priority, range).await.map(decode) {
            Ok(Ok(value)) => return Ok(value),
            Ok(Err(error)) => error.to_string(),
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                return Err(error.downcast().map_or(LocalMiss::Unreadable, LocalMiss::Overloaded));
            }
            Err(error)
                if is_disk_unavailable(&error)
                    || self.store.scope.get_gate().is_closed()
                    || self.store.is_lease_expired() =>
            {
                return Err(LocalMiss::Unreadable);
            }
            Err(error) => error.to_string(),
        };
        tracing::warn!(layer = self.get_key(), error, "dropping a bad local layer file");
        self.store.counters.local_file_errors.add(1);
        self.local_file.compare_and_swap(&Some(file), None);
        self.block_file.store(None);
        self.remote_read_count.store(0, Ordering::Relaxed);
        Err(LocalMiss::Unreadable)
    }

    /// Waits for a permit, and reads `range` of the object. The caller runs on the executor of `priority`.
    pub(crate) async fn read_remote<T>(
        &self,
        priority: Priority,
        range: Range<u64>,
        decode: impl Fn(Bytes) -> Result<T, FormatError>,
    ) -> Result<T> {
        let _permit = self.store.acquire_store_read(priority).await?;
        self.read_range(priority, range, decode).await
    }

    /// Waits for a `permit` of `store_reads` if there is none, and runs `read` as a task that holds it.
    ///
    /// The permit precedes the task, so that a refusal costs no task. The run queue would otherwise fill
    /// with tasks that are about to be refused, and those with a permit would wait behind them.
    ///
    /// The refusal of one block drops the fetches of its whole read. A task that has begun still caches
    /// its block, so that a retry makes progress.
    async fn run_remote_read<T: Send + 'static>(
        &self,
        priority: Priority,
        permit: Option<Permit>,
        read: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let store = &self.store;
        let permit = match permit {
            Some(permit) => permit,
            None => store.acquire_store_read(priority).await?,
        };
        let task = async move {
            let _permit = permit;
            read.await
        };
        store.run_task(&store.scope, priority, "remote read", task).await
    }

    /// Reads `range` of the object, for a caller with a permit of `store_reads`. A failed checksum is
    /// retried once, since the network may have caused it.
    async fn read_range<T>(
        &self,
        priority: Priority,
        range: Range<u64>,
        decode: impl Fn(Bytes) -> Result<T, FormatError>,
    ) -> Result<T> {
        self.store.run_under_lease(pin!(self.request_range(priority, range, decode))).await
    }

    async fn request_range<T>(
        &self,
        priority: Priority,
        range: Range<u64>,
        decode: impl Fn(Bytes) -> Result<T, FormatError>,
    ) -> Result<T> {
        let (store, key) = (&self.store, self.get_key());
        let mut is_retry = false;
        let problem = loop {
            store.reach_failpoint("download.before_request").await?;
            let (bucket, _guard) = store.enter_bucket(priority, "read object")?;
            match bucket.get_range(&key, range.clone()).await.map(&decode) {
                Ok(Ok(value)) => return Ok(value),
                Ok(Err(error)) if is_retry => break format!("is corrupt: {error}"),
                Ok(Err(_)) => is_retry = true,
                Err(BucketError::NotFound { .. }) => {
                    // A later owner may have compacted the layer away, and the origin of an
                    // inherited layer does not wait for the readers of other databases.
                    let stored = read_existing_manifest(bucket, store.database_id).await?;
                    // Competing attaches have the same generation, and the winner sweeps the others' layers.
                    let is_owner = stored.manifest.owner.generation == store.generation
                        && matches!(stored.manifest.owner.ownership,
                            Ownership::Owned { log_id, .. } if log_id == store.process.log_id);
                    if (self.descriptor.origin.is_some() || !is_owner)
                        && !self.is_listed_in(bucket, &stored.manifest).await
                    {
                        return Err(store.create_refusal());
                    }
                    break "does not exist".to_owned();
                }
                Err(error) => return Err(error.into()),
            }
        };
        self.set_damaged(true);
        store.counters.corrupt_objects.add(1);
        tracing::error!(key, problem, "a layer object is unusable");
        Err(ApiError::data_corrupt(format!("layer object {key} {problem}")))
    }

    /// Returns whether `manifest` is that of a live database and certainly needs this layer.
    async fn is_listed_in(&self, bucket: &Bucket, manifest: &Manifest) -> bool {
        manifest.owner.ownership != Ownership::Deleted
            && LayerCatalog::load(bucket, manifest).await.is_ok_and(|catalog| {
                catalog.iter_layers(manifest).any(|layer| layer.name == self.descriptor.name)
            })
    }

    /// Runs in the caller's task. Only a request to object storage has a task of its own.
    async fn fetch_remote_block(
        self: &Arc<Self>,
        priority: Priority,
        address: BlockAddress,
    ) -> Result<Block> {
        let store = &self.store;
        let (range, byte_count) = (address.extent.get_range(), self.descriptor.byte_count);
        if byte_count <= REQUEST_EQUIVALENT_BYTES {
            let download_guard = self.download_lock.clone().lock_owned().await;
            if let Some(block) = store.block_cache.get(&**self, address) {
                return Ok(block);
            }
            if self.remote_read_count.fetch_add(1, Ordering::Relaxed) == 0 {
                let layer = self.clone();
                let download = async move {
                    let _download_guard = download_guard;
                    layer.download_small_object(priority, address).await
                };
                if let Some(block) =
                    self.run_remote_read(priority, None, Box::pin(download)).await?
                {
                    return Ok(block);
                }
            }
        }
        self.count_remote_read();
        store.counters.remote_block_reads.add(1);

        let role = self.shared_windows.enter_window(&range, byte_count);
        let mut permit = None;
        if matches!(role, WindowRole::First(_)) {
            permit = Some(store.acquire_store_read(priority).await?);
        }
        // The read of a summary also caches the index before it.
        let is_own_summary = permit.is_some() && matches!(address.kind, BlockKind::Summary { .. });
        if let Some(window) = role.get_shared_window().filter(|_| !is_own_summary) {
            drop(permit.take());
            let read_window = || {
                let (layer, range) = (self.clone(), window.range.clone());
                let read = async move { layer.read_range(priority, range, Ok).await };
                self.run_remote_read(priority, None, Box::pin(read))
            };
            let content = window.content.get_or_init(read_window).await.clone()?;

            // A block that fails its checksum is read again by itself.
            let [start, end] =
                [range.start, range.end].map(|it| (it - window.range.start) as usize);
            let decode = |stored| self.decode_remote_block(address, stored);
            if let Some(Ok(block)) = content.get(start..end).map(decode) {
                self.cache_block(address, block.clone(), None);
                return Ok(block);
            }
        }
        let layer = self.clone();
        let read = async move {
            let decode = |stored: Bytes| layer.decode_remote_block(address, &stored);
            let block = match address.kind {
                BlockKind::Summary { .. } => layer.fetch_remote_summary(priority, address).await?,
                _ => layer.read_range(priority, range, decode).await?,
            };
            layer.cache_block(address, block.clone(), None);
            Ok(block)
        };
        self.run_remote_read(priority, permit, Box::pin(read)).await
    }

    fn decode_remote_block(
        self: &Arc<Self>,
        address: BlockAddress,
        stored: &[u8],
    ) -> Result<Block, FormatError> {
        Block::decode(address, stored, &self.get_identity())
            .inspect(|_| self.offer_remote_block(address, stored))
    }

    /// Reads the whole object into the caches. Returns the block at `address`, unless that is corrupt.
    async fn download_small_object(
        self: Arc<Self>,
        priority: Priority,
        address: BlockAddress,
    ) -> Result<Option<Block>> {
        let (store, byte_count) = (&self.store, self.descriptor.byte_count);
        store.counters.remote_block_reads.add(1);
        let check_length = |content| check_content_length(content, byte_count);
        let content = self.read_range(priority, 0..byte_count, check_length).await?;
        store.counters.downloaded_bytes.add(byte_count);
        self.fill_block_cache(&content.clone().into()).await;
        let block = self.decode_block(0, &content, address).ok();
        block.iter().for_each(|block| self.cache_block(address, block.clone(), None));
        // On a full disk, only repeated reads earn a layer a local copy.
        let consumer = store.get_consumer(Priority::Prefetch);
        if store.disk_cache.has_room_for_download(byte_count)
            && let Some(memory) =
                store.memory.new_files.try_acquire(consumer, byte_count + NEW_FILE_OVERHEAD_BYTES)
        {
            let layer = self.clone();
            let write = async move {
                layer.write_local_file(content.into(), Priority::Prefetch).await;
                drop(memory);
            };
            store.spawn(&store.scope, Priority::Prefetch, "download", write)?;
        }
        Ok(block)
    }

    /// Reads the summary together with the index and commit blocks that lie just before it, which
    /// saves a cold read one round trip.
    async fn fetch_remote_summary(
        &self,
        priority: Priority,
        address: BlockAddress,
    ) -> Result<Block> {
        let summary_range = address.extent.get_range();
        let start = summary_range.start.saturating_sub(REQUEST_EQUIVALENT_BYTES);

        let decode = |content: Bytes| {
            self.decode_block(start, &content, address).map(|block| (block, content))
        };
        let (block, content) = self.read_range(priority, start..summary_range.end, decode).await?;
        if let Block::Summary(summary) = &block {
            let index_addresses = summary.index_blocks.iter().map(|block| block.get_address());
            let commit_addresses = summary.commit_blocks.iter().map(|block| block.get_address());
            for address in index_addresses.chain(commit_addresses) {
                if let Ok(block) = self.decode_block(start, &content, address) {
                    self.cache_block(address, block, None);
                }
            }
        }
        Ok(block)
    }

    /// Decodes a block from `content`, the bytes of this layer from `offset` on.
    pub(crate) fn decode_block(
        &self,
        offset: u64,
        content: &[u8],
        address: BlockAddress,
    ) -> Result<Block, FormatError> {
        let start = address.extent.offset.checked_sub(offset).ok_or(FormatError::Truncated)?;
        let stored = content
            .get(start as usize..)
            .and_then(|rest| rest.get(..address.extent.length as usize));
        Block::decode(address, stored.ok_or(FormatError::Truncated)?, &self.get_identity())
    }

    /// Starts a download once single reads have shown the layer to be in use. If that evicts
    /// another layer, they must first have cost as much as the download will, and come at a
    /// higher rate than those of the victim. See `journal/disk-eviction.md`.
    fn count_remote_read(self: &Arc<Self>) {
        let byte_count = self.descriptor.byte_count;
        let (disk_cache, mut threshold) = (&self.store.disk_cache, READS_BEFORE_DOWNLOAD);
        let has_room = disk_cache.has_room_for_download(byte_count);
        let is_urgent = self.load_state.is_cold() && has_room;
        if !has_room {
            let min_reads_per_s =
                MIN_READ_RATE_RATIO / disk_cache.get_victim_estimate().read_interval_s;
            // The clock cannot measure a rate over less than a second.
            threshold = (threshold + (byte_count / REQUEST_EQUIVALENT_BYTES) as u32)
                .max(min_reads_per_s as u32);
            let clock_s = disk_cache.get_clock_s();
            let elapsed_s =
                clock_s.saturating_sub(self.remote_read_start_s.load(Ordering::Relaxed));
            if elapsed_s as f32 * min_reads_per_s > threshold as f32 {
                self.remote_read_start_s.store(clock_s, Ordering::Relaxed);
                self.remote_read_count.fetch_min(1, Ordering::Relaxed);
            }
        }
        if self.remote_read_count.fetch_add(1, Ordering::Relaxed) >= threshold && !self.is_local() {
            self.remote_read_count.store(1, Ordering::Relaxed);
            self.start_load(if is_urgent { Priority::Handover } else { Priority::Prefetch });
        }
    }

    pub(super) async fn read_whole_object(&self, priority: Priority) -> Result<Bytes> {
        let byte_count = self.descriptor.byte_count;
        let part_bytes =
            if priority == Priority::Handover { URGENT_PART_BYTES } else { byte_count.max(1) };
        let read_part = |start: u64| {
            let end = byte_count.min(start + part_bytes);
            let check_length = move |content| check_content_length(content, end - start);
            self.read_remote(priority, start..end, check_length)
        };
        let mut parts =
            try_join_all((0..byte_count).step_by(part_bytes as usize).map(read_part)).await?;
        self.store.counters.downloaded_bytes.add(byte_count);
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
    }
}

fn check_content_length(content: Bytes, byte_count: u64) -> Result<Bytes, FormatError> {
    if content.len() as u64 == byte_count { Ok(content) } else { Err(FormatError::Truncated) }
}
