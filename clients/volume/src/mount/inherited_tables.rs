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
use rustc_hash::FxHashSet;
use tokio::task::block_in_place;

use super::{
    family_mounts::FamilyMounts,
    inherited_links::{Destination, find_destination, has_path_suffix, split_at_volume},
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

/// `table_links` are the `.isl` files, each after the directory of its database. They change last, so that an
/// interrupted start changes the logs again.
pub async fn isolate_tables(
    volume: &Volume,
    mounts: &FamilyMounts<'_>,
    table_links: &[(InodeNumber, InodeNumber)],
    log_directories: &[InodeNumber],
) -> RequestResult<()> {
    let (mut tables, mut present_path) = (Vec::new(), None);
    for &(database_directory, number) in table_links {
        let content = volume.execute(|it| it.read_file(number, 0..PATH_MAX as u64)).await?.to_vec();
        let path = PathBuf::from(OsStr::from_bytes(content.trim_ascii_end()));
        // The mount of another instance refuses the command anyway.
        if path.is_absolute()
            && let Destination::Foreign(target) =
                find_destination(volume, mounts, path.clone()).await?
            // During a rename of the table, only its directory exists.
            && let Some(directory) = target.parent().map(Path::to_owned)
            && let Destination::Foreign(_) = find_destination(volume, mounts, directory.clone()).await?
        {
            // A volume might not answer.
            if block_in_place(|| split_at_volume(&target).is_some() || target.exists()) {
                present_path = Some(target);
            } else if has_path_suffix(volume, &target, database_directory).await?
                || has_path_suffix(volume, &directory, database_directory).await?
            {
                // The table is on this volume, which can later be mounted at the original's path.
                continue;
            }
            tables.push((number, path));
        }
    }
    let locations = FxHashSet::from_iter(tables.iter().filter_map(|it| get_location(&it.1)));
    for &directory in log_directories {
        if !isolate_redo_log(volume, mounts, directory, &locations).await?
            && let Some(path) = &present_path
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

/// Returns the `DATA DIRECTORY` of a table's file, which a rename of the table keeps.
fn get_location(path: &Path) -> Option<&Path> {
    path.parent()?.parent()
}

/// Returns whether the directory of the file `path` exists on this machine, outside all volumes.
async fn has_local_directory(
    volume: &Volume,
    mounts: &FamilyMounts<'_>,
    path: &Path,
) -> RequestResult<bool> {
    let Some(directory) = path.parent().filter(|it| it.is_absolute()) else { return Ok(false) };
    let Destination::Foreign(target) =
        find_destination(volume, mounts, directory.to_owned()).await?
    else {
        return Ok(false);
    };
    Ok(block_in_place(|| split_at_volume(&target).is_none() && target.exists()))
}

/// Disables the paths in `locations`, and those of local tables whose creation has not reached the `.isl` file.
/// Returns `false` if `directory` has a log in an unknown format.
async fn isolate_redo_log(
    volume: &Volume,
    mounts: &FamilyMounts<'_>,
    directory: InodeNumber,
    locations: &FxHashSet<&Path>,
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
            let path = Path::new(OsStr::from_bytes(&group.content[range.clone()]));
            if get_location(path).is_some_and(|it| locations.contains(it))
                || has_local_directory(volume, mounts, path).await?
            {
                log.replace_byte(&mut group, range.start, DISABLED_PREFIX).await?;
            }
        }
    }
    Ok(true)
}
