//! Converts between inodes and the attributes of FUSE.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{FileAttr, FileType, INodeNo, Mode, Owner, SetAttr, TimeOrNow};
use nix::{errno::Errno, libc};

use crate::{
    file_system::{
        NewFile, Outcome, Transaction,
        format::{EXTENT_SIZE, Inode, InodeNumber, PAGE_SIZE},
    },
    storage::convert_to_nanoseconds,
};

const PERMISSION_MASK: u16 = 0o7777;
/// The unit of `st_blocks`.
const SECTOR_SIZE: u64 = 512;
const FILE_TYPES: [(FileType, u32); 5] = [
    (FileType::RegularFile, libc::S_IFREG),
    (FileType::Directory, libc::S_IFDIR),
    (FileType::Symlink, libc::S_IFLNK),
    (FileType::NamedPipe, libc::S_IFIFO),
    (FileType::Socket, libc::S_IFSOCK),
];

pub fn decode_file_type(bits: u32) -> FileType {
    FILE_TYPES.iter().find(|entry| entry.1 == bits).map_or(FileType::RegularFile, |entry| entry.0)
}

/// Refuses devices.
pub fn describe_new_file(file_type: FileType, mode: Mode, owner: Owner) -> Outcome<NewFile> {
    let (_, bits) = FILE_TYPES.iter().find(|entry| entry.0 == file_type).ok_or(Errno::EPERM)?;
    Ok(NewFile { mode: *bits as u16 | mode.bits(), user_id: owner.uid, group_id: owner.gid })
}

/// Returns how long the kernel may cache the attributes of `inode`, if the volume allows `max_timeout`.
pub fn limit_cache_timeout(inode: &Inode, max_timeout: Duration) -> Duration {
    // The block count falls without a request.
    if inode.has_flag(Inode::NEEDS_TRIM) { Duration::ZERO } else { max_timeout }
}

pub fn convert_inode(number: InodeNumber, inode: &Inode) -> FileAttr {
    FileAttr {
        ino: INodeNo(number.into()),
        size: inode.size,
        blocks: u64::from(inode.extents.extent_count) * (EXTENT_SIZE / SECTOR_SIZE),
        atime: convert_to_time(inode.access_time_ns),
        mtime: convert_to_time(inode.modification_time_ns),
        ctime: convert_to_time(inode.change_time_ns),
        crtime: UNIX_EPOCH,
        kind: decode_file_type(inode.get_file_type()),
        perm: inode.mode & PERMISSION_MASK,
        nlink: inode.link_count,
        uid: inode.user_id,
        gid: inode.group_id,
        rdev: 0,
        blksize: PAGE_SIZE as u32,
        flags: 0,
    }
}

/// Returns whether `changes` only sets the mode that `inode` already has.
pub fn is_repeated_chmod(inode: &Inode, changes: &SetAttr) -> bool {
    let SetAttr { mode, size: None, uid: None, gid: None, atime: None, mtime: None, .. } = changes
    else {
        return false;
    };
    mode.is_some_and(|mode| mode.bits() == inode.mode & PERMISSION_MASK)
}

pub fn change_attributes(
    transaction: &mut Transaction<'_>,
    number: InodeNumber,
    changes: &SetAttr,
) -> Outcome<Inode> {
    if let Some(size) = changes.size {
        transaction.resize_file(number, size)?;
    }
    let current_time_ns = transaction.time_ns;
    let resolve_time = |time| match time {
        TimeOrNow::SpecificTime(time) => convert_to_nanoseconds(time),
        TimeOrNow::Now => current_time_ns,
    };
    transaction.update_inode(number, |inode| {
        inode.mode =
            changes.mode.map_or(inode.mode, |it| inode.mode & !PERMISSION_MASK | it.bits());
        inode.user_id = changes.uid.unwrap_or(inode.user_id);
        inode.group_id = changes.gid.unwrap_or(inode.group_id);
        inode.access_time_ns = changes.atime.map_or(inode.access_time_ns, resolve_time);
        inode.modification_time_ns = changes.mtime.map_or(inode.modification_time_ns, resolve_time);
    })
}

fn convert_to_time(time_ns: i64) -> SystemTime {
    let distance = Duration::from_nanos(time_ns.unsigned_abs());
    if time_ns < 0 { UNIX_EPOCH - distance } else { UNIX_EPOCH + distance }
}
