//! Receives the content of one object into a spare file.
//!
//! A small object is buffered and written together with its header. A large one is written in
//! pieces and made durable first. In both cases the header is what creates the object.
//!
//! Invariant: the file of an object has nothing of the object that it held before.

use std::{fs::File, io};

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use pagestore_types::compute_checksum;
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};

use super::{
    MAX_CACHED_OBJECT_SIZE, Metadata, Object, Store,
    buffer::{BLOCK_SIZE, PooledBuffer},
    header::Header,
    pool::FileLease,
    scheduler::{BULK_PIECE_SIZE, DiskScheduler, MAX_SMALL_TRANSFER_SIZE},
};

/// Returns the length of the file of an object with `byte_count` bytes.
pub(super) fn compute_file_size(byte_count: u64) -> u64 {
    BLOCK_SIZE as u64 + byte_count.next_multiple_of(BLOCK_SIZE as u64)
}

pub(crate) struct Upload<'a> {
    lease: FileLease,
    file: File,
    byte_count: u64,
    /// The header block, followed by the content of a small object.
    first_blocks: PooledBuffer<'a>,
    bulk_writer: Option<BulkWriter<'a>>,
    digest: Digest,
}

struct BulkWriter<'a> {
    scheduler: &'a DiskScheduler,
    piece: PooledBuffer<'a>,
    piece_offset: u64,
}

impl BulkWriter<'_> {
    async fn write_piece(&mut self, file: &File) -> io::Result<()> {
        self.scheduler.run_bulk_piece(|| self.piece.write_blocks(file, self.piece_offset)).await?;
        self.piece_offset += BULK_PIECE_SIZE as u64;
        self.piece.set_length(0);
        Ok(())
    }
}

impl<'a> Upload<'a> {
    pub(super) fn start(store: &'a Store, byte_count: u64) -> io::Result<Self> {
        let file_size = compute_file_size(byte_count);
        let mut lease = store.files.lease_spare_file(file_size)?;
        let file = lease.open_file()?;
        // A smaller file is filled with zeros instead, which changes no file system metadata.
        if lease.get_capacity() > compute_file_size(MAX_SMALL_TRANSFER_SIZE) {
            lease.truncate_file(&file, file_size)?;
        }
        let bulk_writer = (byte_count > MAX_SMALL_TRANSFER_SIZE).then(|| BulkWriter {
            scheduler: &store.scheduler,
            piece: store.buffers.take_buffer(BULK_PIECE_SIZE),
            piece_offset: BLOCK_SIZE as u64,
        });
        if bulk_writer.is_some() {
            // Otherwise each piece would allocate blocks and extend the file.
            match fallocate(&file, FallocateFlags::empty(), 0, file_size) {
                Ok(()) | Err(Errno::OPNOTSUPP) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let buffered_size =
            if bulk_writer.is_some() { BLOCK_SIZE } else { lease.get_capacity() as usize };
        let mut first_blocks = store.buffers.take_buffer(buffered_size);
        first_blocks.set_length(BLOCK_SIZE);
        let digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        Ok(Self { lease, file, byte_count, first_blocks, bulk_writer, digest })
    }

    /// The chunks must add up to the `byte_count` that the upload was started with.
    pub async fn append_chunk(&mut self, mut chunk: &[u8]) -> io::Result<()> {
        self.digest.update(chunk);
        let Some(writer) = &mut self.bulk_writer else {
            self.first_blocks.append_bytes(chunk);
            return Ok(());
        };
        while let Some((head, tail)) =
            chunk.split_at_checked(BULK_PIECE_SIZE - writer.piece.as_ref().len())
        {
            writer.piece.append_bytes(head);
            writer.write_piece(&self.file).await?;
            chunk = tail;
        }
        writer.piece.append_bytes(chunk);
        Ok(())
    }

    /// Does the work that needs no lock on the key.
    pub async fn finish_content(self) -> io::Result<CompleteUpload<'a>> {
        let Self { lease, file, byte_count, mut first_blocks, bulk_writer, digest } = self;
        let content_checksum = compute_checksum(&first_blocks.as_ref()[BLOCK_SIZE..]);
        if let Some(mut writer) = bulk_writer {
            writer.write_piece(&file).await?;
            file.sync_data()?;
        } else {
            first_blocks.set_length(lease.get_capacity() as usize);
        }
        let content_digest = digest.finalize();
        Ok(CompleteUpload {
            lease,
            file,
            byte_count,
            first_blocks,
            content_checksum,
            content_digest,
        })
    }
}

/// An upload that lacks only its header.
pub(crate) struct CompleteUpload<'a> {
    lease: FileLease,
    file: File,
    byte_count: u64,
    first_blocks: PooledBuffer<'a>,
    content_checksum: u32,
    content_digest: u64,
}

impl CompleteUpload<'_> {
    pub(super) fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub(super) fn get_content_checksum(&self) -> u32 {
        self.content_checksum
    }

    /// Returns the CRC-64/NVME of the content.
    pub fn get_content_digest(&self) -> u64 {
        self.content_digest
    }

    pub(super) fn write_header(&mut self, header: &Header, key: &str) -> io::Result<()> {
        header.encode(key, self.first_blocks.as_mut());
        self.lease.write_header(&self.file, &mut self.first_blocks)
    }

    pub(super) fn remove_file(&self) -> io::Result<()> {
        self.lease.remove_file()
    }

    pub(super) fn into_object(self, metadata: Metadata) -> Object {
        let cached_content = (self.byte_count <= MAX_CACHED_OBJECT_SIZE).then(|| {
            Bytes::copy_from_slice(
                &self.first_blocks.as_ref()[BLOCK_SIZE..][..self.byte_count as usize],
            )
        });
        Object { metadata, file: Some(self.lease), is_damaged: false, cached_content }
    }
}
