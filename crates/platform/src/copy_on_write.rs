//! Makes overwrites happen in place on a file system that would copy the blocks.

use std::fs::File;

use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};

/// Sets the attribute `C` on `directory`, which its new files and directories inherit. On btrfs, an
/// overwrite then needs no free space and replaces the former content. Other file systems refuse or
/// ignore it.
pub fn disable_copy_on_write(directory: &File) {
    _ = ioctl_getflags(directory)
        .and_then(|flags| ioctl_setflags(directory, flags | IFlags::NOCOW));
}
