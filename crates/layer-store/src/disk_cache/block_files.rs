//! The budgets and the read history that all block files of a server share.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use tokio::sync::Semaphore;

use crate::{
    byte_budget::{ByteBudget, Reservation},
    config::StorageConfig,
};

/// Blocks that arrive while this much waits for the disk are not kept.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// The other threads of the disk remain for new layers.
const MAX_CONCURRENT_APPENDS: usize = 4;
/// The history has one slot for each part of the disk of this size, which is that of a common page.
const DISK_BYTES_PER_HISTORY_SLOT: u64 = 8 << 10;

pub struct BlockFileServices {
    /// Recent reads from object storage: 16 bits of the block's hash, and 16 bits of the clock.
    history: OnceLock<(Box<[AtomicU32]>, Reservation)>,
    history_length: u64,
    pub memory: Arc<ByteBudget>,
    pub max_memory_bytes: u64,
    pub queued_bytes: Arc<Semaphore>,
    pub appends: Semaphore,
}

impl BlockFileServices {
    pub fn new(config: &StorageConfig) -> Self {
        let max_memory_bytes = config.file_buffer_bytes.max(config.shared_memory_bytes / 16) / 2;
        Self {
            history: OnceLock::new(),
            history_length: (config.local_disk_bytes / DISK_BYTES_PER_HISTORY_SLOT)
                .min(max_memory_bytes / 16)
                .max(1),
            memory: Arc::default(),
            max_memory_bytes,
            queued_bytes: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            appends: Semaphore::new(MAX_CONCURRENT_APPENDS),
        }
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.memory.get_used_bytes()
    }

    pub fn is_memory_short(&self) -> bool {
        self.get_memory_bytes() > self.max_memory_bytes - self.max_memory_bytes / 16
    }

    /// Records a read of the block with `hash`, and returns the seconds since the last, if known.
    pub fn record_remote_read(&self, hash: u64, clock_s: u32) -> Option<u16> {
        let (slots, _) = self.history.get_or_init(|| {
            let slots = Box::from_iter((0..self.history_length).map(|_| AtomicU32::new(0)));
            (slots, self.memory.reserve(4 * self.history_length))
        });
        let tag = (hash >> 48).max(1) as u32;
        let previous = slots[(hash % self.history_length) as usize]
            .swap(tag << 16 | clock_s & 0xffff, Relaxed);
        (previous >> 16 == tag).then(|| (clock_s as u16).wrapping_sub(previous as u16))
    }
}
