//! Buffers that meet the alignment rules of direct I/O.

use std::{fs::File, io, os::unix::fs::FileExt};

use bytes::Bytes;

/// The alignment of memory, file offsets and lengths. The header occupies the first block.
pub(super) const BLOCK_SIZE: usize = 4096;

/// A byte vector of fixed capacity whose content starts at a multiple of [`BLOCK_SIZE`].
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

/// Reads an unaligned range of a file whose length is a whole number of blocks.
pub(super) fn read_range(file: &File, offset: u64, length: usize) -> io::Result<Bytes> {
    let skipped_length = offset as usize % BLOCK_SIZE;
    let mut buffer =
        AlignedBuffer::with_zeros((skipped_length + length).next_multiple_of(BLOCK_SIZE));
    file.read_exact_at(buffer.as_mut(), offset - skipped_length as u64)?;
    Ok(Bytes::from_owner(buffer).slice(skipped_length..skipped_length + length))
}
