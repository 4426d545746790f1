//! `fallocate`, which takes many transactions.

use std::ops::Range;

use nix::errno::Errno;

use super::instance::Instance;
use crate::{
    file_system::{
        MAX_ALLOCATION_SIZE,
        format::{EXTENT_SIZE, InodeNumber, MAX_FILE_SIZE},
    },
    process_status::read_process_status,
    storage::RequestResult,
};

/// Fills the holes in `range`. After a failure the file has its former size, which the kernel assumes.
pub async fn allocate_range(
    instance: &Instance,
    thread_id: u32,
    number: InodeNumber,
    range: Range<u64>,
) -> RequestResult<()> {
    let volume = &instance.volume;
    let inode = instance.run_request(thread_id, volume.execute(|it| it.read_inode(number))).await?;
    let available_count =
        volume.get_space_usage().free_extent_count + u64::from(inode.extents.extent_count);
    if range.end > MAX_FILE_SIZE {
        return Err(Errno::EFBIG);
    } else if (range.end - range.start) / EXTENT_SIZE > available_count
        && !volume.has_unreclaimed_files()
    {
        return Err(Errno::ENOSPC);
    }
    for start in range.clone().step_by(MAX_ALLOCATION_SIZE as usize) {
        let step = start..range.end.min(start + MAX_ALLOCATION_SIZE);
        // Not even `SIGKILL` ends a thread before the reply.
        let is_ending = start > range.start
            && read_process_status(thread_id as i32).is_ok_and(|it| it.has_fatal_signal);
        let allocate_step = volume.execute(|it| it.allocate_range(number, step.clone()));
        let result = if is_ending {
            Err(Errno::EINTR)
        } else {
            instance.run_request(thread_id, allocate_step).await
        };
        if result.is_err() {
            if start > inode.size.max(range.start) {
                volume.execute(|it| it.resize_file(number, inode.size)).await?;
            }
            return result;
        }
        tokio::task::consume_budget().await;
    }
    Ok(())
}
