//! Keeps a copy of a MariaDB data directory from using the InnoDB tables that its original has on local storage.
//!
//! The absolute path of such a table is in its `.isl` file, and in the redo log, from which crash recovery
//! opens it without reading that file. Both get the same relative path, which has the same length.

use std::{
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use nix::{
    errno::Errno,
    libc::{PATH_MAX, S_IFREG},
};
use tokio::task::block_in_place;

use super::{
    family_mounts::FamilyMounts,
    inherited_links::{Destination, find_destination, split_at_volume},
    redo_log::RedoLog,
};
use crate::{
    file_system::format::InodeNumber,
    storage::{RequestResult, Volume},
};

pub const TABLE_LINK_EXTENSION: &[u8] = b".isl";
pub const REDO_LOG_FILE: &[u8] = b"ib_logfile0";
/// Replaces the first slash.
const DISABLED_PREFIX: u8 = b'#';

/// `table_links` are the `.isl` files. They change last, so that an interrupted start changes the logs again.
pub async fn isolate_tables(
    volume: &Volume,
    mounts: &FamilyMounts<'_>,
    table_links: &[InodeNumber],
    log_directories: &[InodeNumber],
) -> RequestResult<()> {
    let mut tables = Vec::new();
    for &number in table_links {
        let content = volume.execute(|it| it.read_file(number, 0..PATH_MAX as u64)).await?.to_vec();
        let path = find_foreign_path(volume, mounts, content.trim_ascii_end()).await?;
        tables.extend(path.map(|path| (number, path)));
    }
    // A volume might not answer.
    let is_present =
        |path: &Path| block_in_place(|| split_at_volume(path).is_some() || path.exists());
    for &directory in log_directories.iter().filter(|_| !tables.is_empty()) {
        if !isolate_redo_log(volume, mounts, directory).await?
            && let Some((_, path)) = tables.iter().find(|it| is_present(&it.1))
        {
            tracing::error!(
                "crash recovery could change {}, which belongs to the original of this volume, because the \
                 redo log is encrypted or from before MariaDB 10.8; start this copy where that file is absent",
                path.display()
            );
            return Err(Errno::EOPNOTSUPP);
        }
    }
    for (number, path) in tables {
        tracing::warn!(
            "the InnoDB table {} is disabled, because it belongs to the original of this volume",
            path.display()
        );
        volume.execute(|it| it.write_file(number, 0, &[DISABLED_PREFIX])).await?;
    }
    Ok(())
}

/// Returns `None` for a path into the mount of another instance too, which refuses the command.
async fn find_foreign_path(
    volume: &Volume,
    mounts: &FamilyMounts<'_>,
    path: &[u8],
) -> RequestResult<Option<PathBuf>> {
    let path = Path::new(OsStr::from_bytes(path));
    if path.is_absolute()
        && let Destination::Foreign(path) =
            find_destination(volume, mounts, path.to_owned()).await?
    {
        return Ok(Some(path));
    }
    Ok(None)
}

/// Returns `false` if `directory` has a log in an unknown format.
async fn isolate_redo_log(
    volume: &Volume,
    mounts: &FamilyMounts<'_>,
    directory: InodeNumber,
) -> RequestResult<bool> {
    let number = volume.execute(|it| it.find_entry(directory, REDO_LOG_FILE)).await?;
    let Some(number) = number else { return Ok(true) };
    let inode = volume.execute(|it| it.read_inode(number)).await?;
    if inode.get_file_type() != S_IFREG || inode.size == 0 {
        return Ok(true);
    }
    let Some(mut log) = RedoLog::open(volume, number, inode.size).await? else { return Ok(false) };
    while let Some(mut group) = log.read_group().await? {
        for range in group.list_paths() {
            if find_foreign_path(volume, mounts, &group.content[range.clone()]).await?.is_some() {
                log.replace_byte(&mut group, range.start, DISABLED_PREFIX).await?;
            }
        }
    }
    Ok(true)
}
