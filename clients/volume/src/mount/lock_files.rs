//! Removes the lock files of PostgreSQL instances that no longer use the volume.
//!
//! PostgreSQL refuses to start if the process id in its lock file exists, but that id belongs to
//! another machine or container. The writer epoch provides the mutual exclusion instead.

use std::collections::VecDeque;

use nix::{errno::Errno, libc::S_IFDIR};

use crate::{
    file_system::format::ROOT_INODE,
    storage::{RequestResult, Volume},
};

const DATA_DIRECTORY_MARKER: &[u8] = b"PG_VERSION";
const LOCK_FILE: &[u8] = b"postmaster.pid";
/// Covers layouts such as `postgresql/15/main`.
const MAX_DEPTH: usize = 3;
/// Bounds the start time of a volume with other content.
const MAX_DIRECTORY_COUNT: usize = 64;

pub async fn remove_lock_files(volume: &Volume) -> RequestResult<()> {
    let mut directories = VecDeque::from([(ROOT_INODE, 0)]);
    for _ in 0..MAX_DIRECTORY_COUNT {
        let Some((directory, depth)) = directories.pop_front() else { break };
        if volume.execute(|it| it.find_entry(directory, DATA_DIRECTORY_MARKER)).await?.is_some() {
            match volume.execute(|it| it.remove_file(directory, LOCK_FILE, false)).await {
                Err(Errno::ENOENT | Errno::EISDIR) => {}
                result => result?,
            }
        } else if depth < MAX_DEPTH {
            let entries = volume.execute(|it| it.list_directory(directory, 0)).await?;
            let children = entries.iter().filter(|entry| entry.file_type == S_IFDIR);
            directories.extend(children.map(|entry| (entry.inode, depth + 1)));
        }
    }
    Ok(())
}
