//! Adapts the data directories of PostgreSQL and MariaDB to the instance that starts.
//!
//! PostgreSQL refuses to start if the process id in its lock file exists, but that id belongs to
//! another machine or container. The writer epoch provides the mutual exclusion instead.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, path::PathBuf};

use futures::{StreamExt, TryStreamExt, stream};
use nix::{errno::Errno, libc::S_IFDIR};

use super::{
    inherited_links::{
        DirectoryKind, MAX_CONCURRENT_DIRECTORY_COUNT, OwnMount, REDO_LOG_FILE, isolate_links,
    },
    inherited_settings::{VERSION_FILE, override_settings},
    settings_file::LOCK_FILE,
    timelines::prepare_timeline,
};
use crate::{
    file_system::{
        Outcome, Transaction,
        format::{InodeNumber, ROOT_INODE, RewindState},
    },
    storage::{RequestResult, Volume},
};

/// The files by which a data directory is recognized. That of each database of PostgreSQL counts as one too.
const MARKERS: [(&[u8], DirectoryKind); 4] = [
    (VERSION_FILE, DirectoryKind::PostgresqlData),
    (b"aria_log_control", DirectoryKind::MariadbData),
    (b"ibdata1", DirectoryKind::MariadbData),
    (REDO_LOG_FILE, DirectoryKind::InnodbLog),
];
/// Covers layouts such as `postgresql/15/main`. The first start of a copy, and a start after a rewind,
/// search without a limit.
const MAX_DEPTH: usize = 3;

/// Returns whether the volume is a copy.
pub async fn prepare_directories(volume: &Volume, mount: &OwnMount<'_>) -> RequestResult<bool> {
    // A full volume must start, so that its command can delete files. No step changes anything twice.
    loop {
        let result = adapt_directories(volume, mount).await;
        if result != Err(Errno::ENOSPC) || volume.allow_extra_extent().await.is_err() {
            return result;
        }
    }
}

async fn adapt_directories(volume: &Volume, mount: &OwnMount<'_>) -> RequestResult<bool> {
    let previous_record = volume.execute(|it| it.read_instance_record()).await?;
    let is_new_copy = volume.backend.is_past_version()
        || previous_record.is_inherited(&volume.backend.database_ids);
    let lineage =
        volume.execute(|it| it.update_lineage_record(|it| it.is_copy |= is_new_copy)).await?;
    let needs_full_search = is_new_copy || lineage.rewind_state != RewindState::Complete;
    let data_directories =
        find_data_directories(volume, if needs_full_search { usize::MAX } else { MAX_DEPTH })
            .await?;
    let mut rewind_state = RewindState::Complete;
    for &(directory, ref path, _) in
        data_directories.iter().filter(|it| it.2 == DirectoryKind::PostgresqlData)
    {
        match volume.execute(|it| it.remove_file(directory, LOCK_FILE, false)).await {
            Err(Errno::ENOENT | Errno::EISDIR) => {}
            result => result?,
        }
        let path = mount.path.join(path);
        if is_new_copy {
            override_settings(volume, directory, &path).await?;
        }
        if prepare_timeline(volume, directory, &path).await? {
            rewind_state = RewindState::SwitchingTimelines;
        }
    }
    volume.execute(|it| it.update_lineage_record(|it| it.rewind_state = rewind_state)).await?;
    if is_new_copy {
        isolate_links(volume, mount, data_directories).await?;
    }
    Ok(lineage.is_copy)
}

fn classify_directory(
    transaction: &mut Transaction<'_>,
    directory: InodeNumber,
) -> Outcome<Option<DirectoryKind>> {
    for (name, kind) in MARKERS {
        if transaction.find_entry(directory, name)?.is_some() {
            return Ok(Some(kind));
        }
    }
    Ok(None)
}

/// Returns each with its path from the root directory. One can lie within another.
async fn find_data_directories(
    volume: &Volume,
    max_depth: usize,
) -> RequestResult<Vec<(InodeNumber, PathBuf, DirectoryKind)>> {
    let (mut level, mut data_directories) = (vec![(ROOT_INODE, PathBuf::new())], Vec::new());
    for depth in 0.. {
        if level.is_empty() {
            break;
        }
        let inspect_directory = async |(directory, path): (InodeNumber, PathBuf)| {
            let kind = volume.execute(|it| classify_directory(it, directory)).await?;
            // Each subdirectory adds a link.
            let has_children = volume.execute(|it| it.read_inode(directory)).await?.link_count > 2;
            let needs_entries = has_children && depth < max_depth;
            let entries =
                if needs_entries { volume.list_entries(directory).await? } else { Vec::new() };
            Ok::<_, Errno>((directory, path, kind, entries))
        };
        let mut results = stream::iter(std::mem::take(&mut level))
            .map(inspect_directory)
            .buffer_unordered(MAX_CONCURRENT_DIRECTORY_COUNT);
        while let Some((directory, path, kind, entries)) = results.try_next().await? {
            let children = entries.iter().filter(|entry| entry.file_type == S_IFDIR);
            level.extend(children.map(|it| (it.inode, path.join(OsStr::from_bytes(&it.name)))));
            data_directories.extend(kind.map(|kind| (directory, path, kind)));
        }
    }
    Ok(data_directories)
}
