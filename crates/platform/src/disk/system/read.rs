//! One read, with everything that must outlive its system calls.
//!
//! Invariant: `buffer` is allocated once, so its address is stable when the operation moves.

use std::{
    io::{self, ErrorKind},
    mem::MaybeUninit,
    ops::Range,
    os::fd::AsRawFd,
    sync::Arc,
};

use bytes::{Buf, Bytes};
use io_uring::{opcode, squeue, types};
use pagestore_scheduler::Permit;
use rustix::io::{pread, retry_on_intr};

use super::{cost_model::PIECE_BYTES, device::Device, file::Descriptor, thread_pool::JobContext};

/// A read that has no buffer yet.
pub struct RingRequest {
    pub(super) descriptor: Arc<Descriptor>,
    pub(super) offset: u64,
    pub(super) length: usize,
    pub(super) alignment: usize,
}

impl RingRequest {
    pub(super) fn get_device(&self) -> &Arc<Device> {
        &self.descriptor.device
    }
}

pub(super) struct ReadOperation {
    descriptor: Arc<Descriptor>,
    /// Padding up to an aligned address, then the bytes read so far.
    buffer: Vec<u8>,
    /// The part of `buffer` that the aligned read fills.
    aligned_range: Range<usize>,
    /// The part of `buffer` that the caller requested.
    requested_range: Range<usize>,
    /// The file offset of `aligned_range.start`.
    aligned_offset: u64,
}

impl ReadOperation {
    pub fn new(RingRequest { descriptor, offset, length, alignment }: RingRequest) -> Self {
        let prefix_length = (offset % alignment as u64) as usize;
        let aligned_length = (prefix_length + length).next_multiple_of(alignment);
        // The server's allocator usually aligns such a size, which saves the padding.
        let mut buffer = Vec::<u8>::with_capacity(aligned_length);
        if buffer.as_ptr().align_offset(alignment) > 0 {
            buffer = Vec::with_capacity(aligned_length + alignment - 1);
        }
        let start = buffer.as_ptr().align_offset(alignment);
        buffer.resize(start, 0);
        Self {
            descriptor,
            buffer,
            aligned_range: start..start + aligned_length,
            requested_range: start + prefix_length..start + prefix_length + length,
            aligned_offset: offset - prefix_length as u64,
        }
    }

    pub fn get_device(&self) -> &Arc<Device> {
        &self.descriptor.device
    }

    /// Returns the file offset and the buffer space of the bytes that remain to be read.
    fn get_remainder(&mut self) -> (u64, &mut [MaybeUninit<u8>]) {
        let offset = self.aligned_offset + (self.buffer.len() - self.aligned_range.start) as u64;
        let length = self.aligned_range.end - self.buffer.len();
        (offset, &mut self.buffer.spare_capacity_mut()[..length])
    }

    pub fn is_complete(&self) -> bool {
        self.buffer.len() >= self.requested_range.end
    }

    /// Returns the requested bytes of a complete read.
    pub fn into_content(self) -> Bytes {
        let mut content = Bytes::from(self.buffer);
        content.advance(self.requested_range.start);
        content.truncate(self.requested_range.len());
        content
    }

    /// Returns a submission that points to this operation's descriptor and buffer.
    pub fn create_submission(&mut self) -> squeue::Entry {
        let descriptor = types::Fd(self.descriptor.get_file().as_raw_fd());
        let (offset, space) = self.get_remainder();
        let length = u32::try_from(space.len()).unwrap_or(1 << 31);
        opcode::Read::new(descriptor, space.as_mut_ptr().cast(), length).offset(offset).build()
    }

    /// # Safety
    ///
    /// The kernel must have read `byte_count` bytes into the remainder of the buffer.
    pub unsafe fn advance(&mut self, byte_count: usize) {
        // SAFETY: the kernel has initialized the first `byte_count` bytes of the spare capacity.
        unsafe { self.buffer.set_len(self.buffer.len() + byte_count) };
    }

    /// Reads the remainder with `pread`, a piece at a time. `permit` covers the first piece.
    pub fn read_remainder(
        mut self,
        job: &JobContext<'_>,
        mut permit: Option<Permit>,
    ) -> io::Result<Bytes> {
        let descriptor = Arc::clone(&self.descriptor);
        let (file, device) = (descriptor.get_file(), &descriptor.device);
        while !self.is_complete() {
            let (offset, space) = self.get_remainder();
            let length = space.len().min(if permit.is_some() {
                PIECE_BYTES
            } else {
                device.get_piece_bytes()
            });
            let _permit =
                permit.take().map_or_else(|| device.acquire_time_blocking(job, length), Ok)?;
            let read = || pread(file, &mut space[..length], offset).map(|(data, _)| data.len());
            match device.make_transfer(job, length, || Ok(retry_on_intr(read)?))? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                // SAFETY: `pread` has read `byte_count` bytes into the remainder.
                byte_count => unsafe { self.advance(byte_count) },
            }
        }
        Ok(self.into_content())
    }
}
