//! One read, with everything that must outlive its system call.
//!
//! Invariants:
//! - `buffer` is allocated once, so its address is stable when the operation moves.
//! - The guard is dropped before the result is sent, so a caller that is not polled holds none.

use std::{
    io::{self, ErrorKind},
    mem::MaybeUninit,
    ops::Range,
    os::fd::AsRawFd,
    sync::Arc,
};

use bytes::Bytes;
use io_uring::{opcode, squeue, types};
use tokio::sync::oneshot;

use super::file::Descriptor;
use crate::OperationGuard;

pub(super) struct ReadOperation {
    descriptor: Arc<Descriptor>,
    /// Padding up to an aligned address, then the bytes read so far. A queued read has none.
    buffer: Vec<u8>,
    alignment: usize,
    /// The part of `buffer` that the aligned read fills.
    aligned_range: Range<usize>,
    /// The part of `buffer` that the caller requested.
    requested_range: Range<usize>,
    /// The file offset of `aligned_range.start`.
    aligned_offset: u64,
    guard: OperationGuard,
    reply: oneshot::Sender<io::Result<Bytes>>,
}

impl ReadOperation {
    pub fn new(
        descriptor: Arc<Descriptor>,
        offset: u64,
        length: usize,
        alignment: usize,
        guard: OperationGuard,
    ) -> (Self, oneshot::Receiver<io::Result<Bytes>>) {
        let prefix_length = (offset % alignment as u64) as usize;
        let (reply, result) = oneshot::channel();
        let operation = Self {
            descriptor,
            buffer: Vec::new(),
            alignment,
            aligned_range: 0..(prefix_length + length).next_multiple_of(alignment),
            requested_range: prefix_length..prefix_length + length,
            aligned_offset: offset - prefix_length as u64,
            guard,
            reply,
        };
        (operation, result)
    }

    /// Returns whether the caller has dropped its future.
    pub fn is_cancelled(&self) -> bool {
        self.reply.is_closed()
    }

    fn allocate_buffer(&mut self) {
        if self.buffer.capacity() == 0 {
            self.buffer.reserve_exact(self.aligned_range.end + self.alignment - 1);
            let start = self.buffer.as_ptr().align_offset(self.alignment);
            self.buffer.resize(start, 0);
            for range in [&mut self.aligned_range, &mut self.requested_range] {
                *range = range.start + start..range.end + start;
            }
        }
    }

    /// Returns the file offset and the buffer space of the bytes that remain to be read.
    fn get_remainder(&mut self) -> (u64, &mut [MaybeUninit<u8>]) {
        self.allocate_buffer();
        let offset = self.aligned_offset + (self.buffer.len() - self.aligned_range.start) as u64;
        let length = self.aligned_range.end - self.buffer.len();
        (offset, &mut self.buffer.spare_capacity_mut()[..length])
    }

    fn is_complete(&self) -> bool {
        self.buffer.len() >= self.requested_range.end
    }

    /// Returns a submission that points to this operation's descriptor and buffer.
    pub fn create_submission(&mut self) -> squeue::Entry {
        let descriptor = types::Fd(self.descriptor.get_file().as_raw_fd());
        let (offset, space) = self.get_remainder();
        let length = u32::try_from(space.len()).unwrap_or(1 << 31);
        opcode::Read::new(descriptor, space.as_mut_ptr().cast(), length).offset(offset).build()
    }

    /// Delivers the outcome of a submission. `pread` finishes a short or failed read, and so
    /// determines the error that the caller sees.
    ///
    /// # Safety
    ///
    /// `result` must be the kernel's result for the entry from [`Self::create_submission`].
    pub unsafe fn complete_submission(mut self, result: i32) {
        let byte_count = usize::try_from(result).unwrap_or(0);
        // SAFETY: the kernel has initialized the first `byte_count` bytes of the spare capacity.
        unsafe { self.buffer.set_len(self.buffer.len() + byte_count) };
        if self.is_complete() { self.send_result(Ok(())) } else { self.run_on_blocking_pool() }
    }

    pub fn run_on_blocking_pool(mut self) {
        tokio::task::spawn_blocking(move || {
            if !self.is_cancelled() {
                let result = self.read_remainder();
                self.send_result(result);
            }
        });
    }

    fn read_remainder(&mut self) -> io::Result<()> {
        let descriptor = Arc::clone(&self.descriptor);
        while !self.is_complete() {
            let (offset, space) = self.get_remainder();
            let byte_count = match rustix::io::pread(descriptor.get_file(), space, offset) {
                Ok(([], _)) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok((data, _)) => data.len(),
                Err(rustix::io::Errno::INTR) => continue,
                Err(error) => return Err(error.into()),
            };
            // SAFETY: `pread` has initialized the first `byte_count` bytes of the spare capacity.
            unsafe { self.buffer.set_len(self.buffer.len() + byte_count) };
        }
        Ok(())
    }

    fn send_result(self, result: io::Result<()>) {
        drop((self.descriptor, self.guard));
        let content = result.map(|()| Bytes::from(self.buffer).slice(self.requested_range));
        // The send fails only if the caller has dropped its future.
        let _ = self.reply.send(content);
    }
}
