//! An in-memory data directory with injectable faults. It is deterministic under a paused clock.

use std::{collections::BTreeMap, io, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::JournalDisk;
use crate::{
    format::BLOCK_BYTES,
    sectors::{BLANK_FILE, BLANK_SECTOR, SECTOR_BYTES},
};

/// Stores blocks without their trailing blank sectors, so that preallocation costs no memory.
#[derive(Clone, Default)]
struct SparseFile {
    block_count: usize,
    blocks: BTreeMap<usize, Bytes>,
}

impl SparseFile {
    fn write_blocks(&mut self, offset: usize, content: &[u8]) {
        for (index, mut block) in (offset / BLOCK_BYTES..).zip(content.chunks(BLOCK_BYTES)) {
            if BLANK_FILE.starts_with(block) {
                self.blocks.remove(&index);
            } else {
                while let Some(rest) = block.strip_suffix(&BLANK_SECTOR) {
                    block = rest;
                }
                self.blocks.insert(index, Bytes::copy_from_slice(block));
            }
            self.block_count = self.block_count.max(index + 1);
        }
    }
}

#[derive(Default)]
struct State {
    files: BTreeMap<String, SparseFile>,
    sync_latency: Duration,
    fails_syncs: bool,
    lacks_descriptors: bool,
    protected_names: Vec<String>,
    capacity_bytes: Option<usize>,
    unerased_removal_count: usize,
}

/// A [`JournalDisk`] on which a write is torn until its sync has succeeded.
#[derive(Default)]
pub struct SimulatedJournalDisk {
    state: Mutex<State>,
}

impl SimulatedJournalDisk {
    /// Returns the disk that a power loss at this moment would leave, without injected faults
    /// other than the latency. The process that uses `self` cannot write to it.
    pub fn create_snapshot(&self) -> Self {
        let state = self.state.lock();
        let (files, sync_latency) = (state.files.clone(), state.sync_latency);
        Self { state: Mutex::new(State { files, sync_latency, ..State::default() }) }
    }

    pub fn set_sync_latency(&self, sync_latency: Duration) {
        self.state.lock().sync_latency = sync_latency;
    }

    /// Fails the writes to journal files, except first batches, as if they could not be opened.
    pub fn set_descriptor_shortage(&self, lacks_descriptors: bool) {
        self.state.lock().lacks_descriptors = lacks_descriptors;
    }

    /// Makes the overwrite of each journal file that has content fail permanently.
    pub fn protect_written_files(&self) {
        let state = &mut *self.state.lock();
        let files = state.files.iter().filter(|(_, file)| !file.blocks.is_empty());
        let names = files.map(|(name, _)| name.clone());
        state.protected_names = names.filter(|name| name.starts_with("journal")).collect();
    }

    pub fn set_sync_failure(&self, fails_syncs: bool) {
        self.state.lock().fails_syncs = fails_syncs;
    }

    /// Makes the creation of a file fail if all files together would exceed `capacity_bytes`.
    pub fn set_capacity(&self, capacity_bytes: Option<usize>) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// Flips one bit in each written block that `is_selected` accepts by file name and block index.
    pub fn corrupt_blocks(&self, mut is_selected: impl FnMut(&str, usize) -> bool) {
        for (name, file) in &mut self.state.lock().files {
            for (_, block) in file.blocks.iter_mut().filter(|entry| is_selected(name, *entry.0)) {
                let mut content = block.to_vec();
                // The end of a sector may be padding.
                content[block.len().min(64) / 2] ^= 1;
                *block = content.into();
            }
        }
    }

    /// Returns the name of the file and the content of each written block.
    pub fn list_blocks(&self) -> Vec<(String, Bytes)> {
        let state = self.state.lock();
        (state.files.iter())
            .flat_map(|(name, file)| file.blocks.values().map(|it| (name.clone(), it.clone())))
            .collect()
    }

    /// Returns how many files were removed with content, which a real device would keep.
    pub fn count_unerased_removals(&self) -> usize {
        self.state.lock().unerased_removal_count
    }

    /// Returns the total size of the files.
    pub fn count_bytes(&self) -> usize {
        self.state.lock().files.values().map(|file| file.block_count * BLOCK_BYTES).sum()
    }

    fn write_blocks(&self, name: &str, offset: usize, content: &[u8]) -> io::Result<()> {
        let mut state = self.state.lock();
        state.files.get_mut(name).ok_or(io::ErrorKind::NotFound)?.write_blocks(offset, content);
        Ok(())
    }
}

#[async_trait]
impl JournalDisk for SimulatedJournalDisk {
    async fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.state.lock().files.keys().cloned().collect())
    }

    async fn read_file(&self, name: &str) -> io::Result<Bytes> {
        let state = self.state.lock();
        let file = state.files.get(name).ok_or(io::ErrorKind::NotFound)?;
        let mut content = vec![BLANK_SECTOR[0]; file.block_count * BLOCK_BYTES];
        for (index, block) in &file.blocks {
            content[index * BLOCK_BYTES..][..block.len()].copy_from_slice(block);
        }
        Ok(content.into())
    }

    async fn write_file(&self, name: &str, content: Bytes) -> io::Result<()> {
        let required_bytes = self.count_bytes() + content.len();
        {
            let mut state = self.state.lock();
            if state.lacks_descriptors && name.starts_with("journal") {
                return Err(rustix::io::Errno::MFILE.into());
            }
            if state.protected_names.iter().any(|protected| protected == name) {
                return Err(io::ErrorKind::PermissionDenied.into());
            }
            let is_full = state.capacity_bytes.is_some_and(|capacity| required_bytes > capacity);
            if is_full && !state.files.contains_key(name) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            state.files.entry(name.to_owned()).or_default();
        }
        self.write_batch(name, 0, &content).await
    }

    async fn write_batch(&self, name: &str, offset: usize, content: &[u8]) -> io::Result<()> {
        if self.state.lock().lacks_descriptors && offset > 0 {
            return Err(rustix::io::Errno::MFILE.into());
        }
        // A state file is torn even within its only sector.
        let unit_bytes = if content.len() < BLOCK_BYTES { 1 } else { SECTOR_BYTES };
        let padding = content.rchunks(SECTOR_BYTES).take(BLOCK_BYTES / SECTOR_BYTES);
        let padding_bytes =
            padding.take_while(|&sector| sector == BLANK_SECTOR).count() * SECTOR_BYTES;
        let torn_bytes = (content.len() - padding_bytes) / 2 / unit_bytes * unit_bytes;
        self.write_blocks(name, offset, &content[..torn_bytes])?;
        let sync_latency = self.state.lock().sync_latency;
        if !sync_latency.is_zero() {
            sleep(sync_latency).await;
        }
        if self.state.lock().fails_syncs {
            return Err(io::Error::other("injected fdatasync failure"));
        }
        self.write_blocks(name, offset, content)
    }

    async fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.state.lock();
        let file = state.files.remove(name).ok_or(io::ErrorKind::NotFound)?;
        state.unerased_removal_count += usize::from(!file.blocks.is_empty());
        Ok(())
    }
}
