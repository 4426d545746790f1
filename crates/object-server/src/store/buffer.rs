//! Buffers that meet the alignment rules of direct I/O.

use std::{
    fs::File,
    io,
    ops::{Deref, DerefMut},
    os::unix::fs::FileExt,
};

use bytes::Bytes;
use parking_lot::Mutex;

use super::scheduler::MAX_SMALL_TRANSFER_SIZE;

/// The alignment of memory, file offsets and lengths. The header occupies the first block.
pub(super) const BLOCK_SIZE: usize = 4096;

/// A byte vector of fixed capacity whose content starts at a multiple of [`BLOCK_SIZE`].
#[derive(Default)]
pub(super) struct AlignedBuffer {
    /// Padding, followed by the content. It is never reallocated.
    storage: Vec<u8>,
    padding_length: usize,
}

impl AlignedBuffer {
    pub fn with_capacity(capacity: usize) -> Self {
        let mut storage =
            Vec::<u8>::with_capacity(capacity.next_multiple_of(BLOCK_SIZE) + BLOCK_SIZE);
        let padding_length = storage.as_ptr().addr().wrapping_neg() % BLOCK_SIZE;
        storage.resize(padding_length, 0);
        Self { storage, padding_length }
    }

    pub fn with_zeros(length: usize) -> Self {
        let mut buffer = Self::with_capacity(length);
        buffer.set_length(length);
        buffer
    }

    /// Truncates, or extends with zeros.
    pub fn set_length(&mut self, length: usize) {
        assert!(self.padding_length + length <= self.storage.capacity());
        self.storage.resize(self.padding_length + length, 0);
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        assert!(self.storage.len() + bytes.len() <= self.storage.capacity());
        self.storage.extend_from_slice(bytes);
    }

    /// Extends the content with zeros to a whole number of blocks, and writes it at `offset`.
    pub fn write_blocks(&mut self, file: &File, offset: u64) -> io::Result<()> {
        self.set_length(self.as_ref().len().next_multiple_of(BLOCK_SIZE));
        file.write_all_at(self.as_ref(), offset)
    }
}

impl AsRef<[u8]> for AlignedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.storage[self.padding_length..]
    }
}

impl AsMut<[u8]> for AlignedBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.storage[self.padding_length..]
    }
}

/// Reuses upload buffers, because page faults on new memory can take longer than the disk write.
#[derive(Default)]
pub(super) struct BufferPool(Mutex<Vec<AlignedBuffer>>);

impl BufferPool {
    const BUFFER_CAPACITY: usize = BLOCK_SIZE + MAX_SMALL_TRANSFER_SIZE as usize;
    const MAX_BUFFER_COUNT: usize = 32;
    /// Smaller buffers are allocated, so that many small uploads use little memory.
    const MIN_POOLED_CAPACITY: usize = 32 << 10;

    /// Returns an empty buffer. `capacity` must not exceed a header block plus a small object.
    pub fn take_buffer(&self, capacity: usize) -> PooledBuffer<'_> {
        if capacity < Self::MIN_POOLED_CAPACITY {
            return PooledBuffer { buffer: AlignedBuffer::with_capacity(capacity), pool: None };
        }
        let buffer = self.0.lock().pop();
        let buffer = buffer.unwrap_or_else(|| AlignedBuffer::with_capacity(Self::BUFFER_CAPACITY));
        PooledBuffer { buffer, pool: Some(self) }
    }
}

pub(super) struct PooledBuffer<'a> {
    buffer: AlignedBuffer,
    pool: Option<&'a BufferPool>,
}

impl Deref for PooledBuffer<'_> {
    type Target = AlignedBuffer;

    fn deref(&self) -> &AlignedBuffer {
        &self.buffer
    }
}

impl DerefMut for PooledBuffer<'_> {
    fn deref_mut(&mut self) -> &mut AlignedBuffer {
        &mut self.buffer
    }
}

impl Drop for PooledBuffer<'_> {
    fn drop(&mut self) {
        if let Some(mut buffers) = self.pool.map(|pool| pool.0.lock())
            && buffers.len() < BufferPool::MAX_BUFFER_COUNT
        {
            self.buffer.set_length(0);
            buffers.push(std::mem::take(&mut self.buffer));
        }
    }
}

/// Reads an unaligned range of a file whose length is a whole number of blocks.
pub(super) fn read_range(file: &File, offset: u64, length: usize) -> io::Result<Bytes> {
    let skipped_length = offset as usize % BLOCK_SIZE;
    let mut buffer =
        AlignedBuffer::with_zeros((skipped_length + length).next_multiple_of(BLOCK_SIZE));
    file.read_exact_at(buffer.as_mut(), offset - skipped_length as u64)?;
    Ok(Bytes::from_owner(buffer).slice(skipped_length..skipped_length + length))
}
